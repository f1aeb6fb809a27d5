//! How far a put has come. The S3 client hides that, so a large put's body is handed to the network here.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::body::Body;
use object_store::PutPayload;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::dialects::bounded;

/// The HTTP client takes up to 16 pieces ahead of its socket.
const PIECE_BYTES: usize = 8 << 10;

/// When the network last took a piece of one put. It travels among the request's extensions.
#[derive(Clone)]
pub(super) struct Progress {
    began: Instant,
    moved: Arc<Mutex<Instant>>,
}

impl Progress {
    pub fn begin() -> Self {
        let began = Instant::now();
        Self { began, moved: Arc::new(Mutex::new(began)) }
    }

    /// Ends once the put has stood still for `wait`, and for as long again as it had been moving. Its last pieces
    /// lie in buffers, which need longer to drain on a slower path.
    pub async fn stall(&self, wait: Duration) {
        let deadline = || {
            let moved = *self.moved.lock();
            moved + (moved - self.began) + wait
        };
        while Instant::now() < deadline() {
            tokio::time::sleep_until(deadline()).await;
        }
    }

    /// Sends the put, and reads its whole answer.
    pub async fn send(
        self,
        client: &reqwest::Client,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let request = request.map(|mut body| {
            let frames = stream::poll_fn(move |context| Pin::new(&mut body).poll_frame(context));
            reqwest::Body::wrap_stream(frames.map_ok(move |frame| {
                *self.moved.lock() = Instant::now();
                frame.into_data().unwrap_or_default()
            }))
        });
        // The S3 client tries again after an error of this kind.
        let failed = |it: reqwest::Error| HttpError::new(HttpErrorKind::Request, it);
        let answer = client.execute(request.try_into().map_err(failed)?).await.map_err(failed)?;
        let (head, body) = http::Response::from(answer).into_parts();
        Ok(HttpResponse::from_parts(head, bounded(body.map_err(failed)).bytes().await?.into()))
    }
}

/// This copies nothing.
pub(super) fn in_pieces(bytes: Vec<u8>) -> PutPayload {
    let bytes = Bytes::from(bytes);
    bytes.chunks(PIECE_BYTES).map(|piece| bytes.slice_ref(piece)).collect()
}
