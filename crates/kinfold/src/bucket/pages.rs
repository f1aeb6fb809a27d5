//! Listings that go on by `marker`. The S3 client knows only continuation tokens, and takes a page with none for the last.

use std::error::Error;

use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};
use reqwest::Url;

use super::dialects::foreign;

/// It begins a token that no server has made. The rest is the last key of the page before.
const OWN_TOKEN: &str = "kinfold-marker:";
const END: &str = "</ListBucketResult>";

/// Signs a request again once its query has changed.
#[derive(Clone, Debug)]
pub(super) struct Signer {
    pub credentials: AwsCredentialProvider,
    pub region: String,
}

impl Signer {
    /// Turns a token that [`mend`] has made into a marker, and returns that. It leaves any other request alone.
    pub async fn ask_by_marker(
        &self,
        request: &mut HttpRequest,
    ) -> Result<Option<String>, HttpError> {
        if !request.uri().query().is_some_and(|it| it.contains("continuation-token=")) {
            return Ok(None);
        }
        let mut url = Url::parse(&request.uri().to_string()).map_err(unsendable)?;
        let (tokens, rest): (Vec<_>, Vec<_>) =
            url.query_pairs().into_owned().partition(|(name, _)| name == "continuation-token");
        let Some(marker) = tokens.iter().find_map(|(_, it)| it.strip_prefix(OWN_TOKEN)) else {
            return Ok(None);
        };
        // Each of the two versions of listings has its own word.
        let after = [("marker", marker), ("start-after", marker)];
        url.query_pairs_mut().clear().extend_pairs(rest).extend_pairs(after);
        *request.uri_mut() = url.as_str().parse().map_err(unsendable)?;
        let credential = self.credentials.get_credential().await.map_err(unsendable)?;
        let authorizer = AwsAuthorizer::new(&credential, "s3", &self.region);
        authorizer.try_authorize(request, None).map_err(unsendable)?;
        Ok(Some(marker.into()))
    }
}

/// Gives a token to a page that is not the last and has none. `marker` is where the page was asked to begin.
pub(super) fn mend(page: &str, marker: Option<String>) -> Result<String, HttpError> {
    if !page.contains("ListBucketResult") {
        return Err(foreign());
    }
    let has_token = last_text(page, "NextContinuationToken").is_some_and(|it| !it.is_empty());
    if has_token || last_text(page, "IsTruncated") != Some("true") {
        return Ok(page.into());
    }
    let last =
        last_text(page, "Key").filter(|last| marker.as_deref() < Some(*last)).ok_or_else(|| {
            let why = "it cuts a listing short, and goes on neither by a token nor by a marker";
            HttpError::new(HttpErrorKind::Decode, std::io::Error::other(why))
        })?;
    let (start, end) = ("<NextContinuationToken>", "</NextContinuationToken>");
    let page = page.replace(&format!("{start}{end}"), "").replace("<NextContinuationToken/>", "");
    Ok(page.replace(END, &format!("{start}{OWN_TOKEN}{last}{end}{END}")))
}

/// What the last element of this name holds.
fn last_text<'a>(page: &'a str, name: &str) -> Option<&'a str> {
    Some(page.rsplit_once(&format!("<{name}>"))?.1.split_once('<')?.0.trim())
}

fn unsendable(error: impl Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::InvalidRequest, error)
}
