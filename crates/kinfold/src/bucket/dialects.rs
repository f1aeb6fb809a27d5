//! Between the S3 client and the network. That client expects Amazon's own answers, and believes any with the status 200.

use std::error::Error;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, RANGE};
use http::{HeaderValue, Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Body;
use kinfold_core::limits::OBJECT_BYTES_MAX;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};

use super::pages::{self, Signer};
use super::progress::Progress;
use super::trouble;

/// A client that mends or refuses what a server says in another way than Amazon.
#[derive(Clone, Debug)]
pub(super) struct Interpreter(pub reqwest::Client, pub Signer);

impl HttpConnector for Interpreter {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Interpreter {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(progress) = request.extensions_mut().remove::<Progress>() {
            return progress.send(&self.0, request).await;
        }
        let is_get = request.method() == Method::GET;
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
        let range = request.headers().get(RANGE).and_then(range_in);
        let marker = self.1.ask_by_marker(&mut request).await?;
        let mut answer = self.0.call(request).await?;
        // Only the relay's own notes are read whole, and those have no bound.
        if !is_get || is_listing || range.is_some() || answer.status() != StatusCode::OK {
            answer = answer.map(bounded);
        }
        if is_get && range.is_some() && answer.status() == StatusCode::NOT_FOUND {
            let (head, body) = answer.into_parts();
            let body = body.bytes().await?;
            let is_clear = says_no_such_object(&String::from_utf8_lossy(&body));
            return is_clear
                .then(|| HttpResponse::from_parts(head, body.into()))
                .ok_or_else(foreign);
        }
        if !is_get || answer.status() != StatusCode::OK {
            return Ok(answer);
        }
        let (mut head, body) = answer.into_parts();
        if is_listing {
            let page = pages::mend(&String::from_utf8_lossy(&body.bytes().await?), marker)?;
            head.headers.remove(CONTENT_LENGTH);
            return Ok(HttpResponse::from_parts(head, page.into()));
        }
        let kind = head.headers.get(CONTENT_TYPE).map(HeaderValue::as_bytes);
        if kind.is_some_and(|it| it.starts_with(b"text/html")) || !head.headers.contains_key(ETAG) {
            return Err(foreign());
        }
        let Some(range) = range else { return Ok(HttpResponse::from_parts(head, body)) };
        head.status = StatusCode::PARTIAL_CONTENT;
        if head.headers.contains_key(CONTENT_RANGE) {
            return Ok(HttpResponse::from_parts(head, body));
        }
        // It has sent the whole object.
        let whole = body.bytes().await?;
        let range = range.start..range.end.min(whole.len());
        if range.is_empty() {
            head.status = StatusCode::RANGE_NOT_SATISFIABLE;
            return Ok(HttpResponse::from_parts(head, Bytes::new().into()));
        }
        let said = format!("bytes {}-{}/{}", range.start, range.end - 1, whole.len());
        head.headers.insert(CONTENT_RANGE, said.try_into().map_err(|_| foreign())?);
        head.headers.insert(CONTENT_LENGTH, range.len().into());
        Ok(HttpResponse::from_parts(head, whole.slice(range).into()))
    }
}

/// Fails once an answer has more than any object or page of a listing.
pub(super) fn bounded<B>(body: B) -> HttpResponseBody
where
    B: Body<Data = Bytes, Error = HttpError> + Send + Sync + 'static,
{
    let cause =
        |error: Box<dyn Error + Send + Sync>| error.downcast().map_or_else(|_| foreign(), |it| *it);
    HttpResponseBody::new(Limited::new(body, OBJECT_BYTES_MAX).map_err(cause))
}

/// Whether a 404 for a part of an object shows a loss. A gateway has pages of its own with that status.
fn says_no_such_object(body: &str) -> bool {
    body.is_empty() || !["", "NoSuchBucket"].contains(&trouble::code_in(body))
}

fn range_in(header: &HeaderValue) -> Option<Range<usize>> {
    let (first, last) = header.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<usize>().ok()?.checked_add(1)?)
}

pub(super) fn foreign() -> HttpError {
    let why = "something else answers for it, such as a gateway's page";
    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(why))
}
