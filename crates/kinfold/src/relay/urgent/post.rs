//! Posting pushes to the operator's service in batches, one request at a time.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::PhonePush;
use tokio::sync::mpsc::Receiver;
use ureq::Agent;
use ureq::http::{HeaderValue, Uri, header};
use ureq::tls::TlsConfig;

use super::{Counts, Queued, WAIT_MAX};
use crate::files::cannot;
use crate::{Error, Result};

/// The most pushes in a request, which is then about 110 KB.
const BATCH_MAX: usize = 1_000;
const REQUEST_MAX: Duration = Duration::from_secs(10);
/// The waits before the second and the third try. After that the batch is dropped.
const RETRY_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

struct Poster {
    agent: Agent,
    url: String,
    authorization: Option<HeaderValue>,
    counts: Arc<Counts>,
}

pub fn is_url(text: &str) -> bool {
    let is_web =
        |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.host().is_some();
    text.parse().is_ok_and(is_web)
}

/// Posts the pushes that are queued, on a thread that ends when the queue's sender is dropped.
pub fn start(
    url: String,
    token_file: Option<&Path>,
    queue: Receiver<Queued>,
    counts: Arc<Counts>,
) -> Result<()> {
    // Pushes go to the address that the operator gave, and to no other.
    let config =
        Agent::config_builder().timeout_global(Some(REQUEST_MAX)).max_redirects(0).proxy(None);
    let agent = config.tls_config(tls()).http_status_as_error(false).build().into();
    let poster = Poster { agent, url, authorization: token_file.map(bearer).transpose()?, counts };
    let thread = std::thread::Builder::new().name("kinfold-pushes".into());
    thread.spawn(move || poster.serve(queue)).map(drop).map_err(cannot("start a thread"))
}

#[expect(deprecated, reason = "links use this provider, and a second would need another C library")]
fn tls() -> TlsConfig {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    TlsConfig::builder().unversioned_rustls_crypto_provider(provider).build()
}

fn bearer(path: &Path) -> Result<HeaderValue> {
    let invalid = |why: String| Error::Invalid(format!("`token_file` {}: {why}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| invalid(error.to_string()))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    let value = HeaderValue::try_from(format!("Bearer {token}")).ok().filter(|_| !token.is_empty());
    let mut value = value.ok_or_else(|| invalid("it must hold one token, on one line".into()))?;
    value.set_sensitive(true);
    Ok(value)
}

impl Poster {
    fn serve(self, mut queue: Receiver<Queued>) {
        let mut batch = Vec::new();
        while queue.blocking_recv_many(&mut batch, BATCH_MAX) > 0 && !queue.is_closed() {
            let count = batch.len();
            let fresh = batch.drain(..).filter(|(_, planned)| planned.elapsed() <= WAIT_MAX);
            let mut pushes: Vec<PhonePush> = fresh.map(|(push, _)| push).collect();
            self.counts.note(count - pushes.len(), false);
            if !pushes.is_empty() {
                pushes.sort_by_key(|push| push.reason);
                self.counts.note(pushes.len(), self.deliver(&pushes));
            }
        }
    }

    /// Every try has the same id, since one that timed out may have been carried out.
    fn deliver(&self, pushes: &[PhonePush]) -> bool {
        let Ok(id) = getrandom::u64() else { return false };
        let body = serde_json::json!({ "id": format!("{id:016x}"), "pushes": pushes }).to_string();
        for wait in [Duration::ZERO].into_iter().chain(RETRY_AFTER) {
            std::thread::sleep(wait);
            let status = self.post(&body);
            if status.as_ref().is_ok_and(|status| (200..300).contains(status)) {
                return true;
            }
            self.counts.push_requests_failed.fetch_add(1, Relaxed);
            tracing::warn!(?status, pushes = pushes.len(), "the push service did not take a batch");
            if status.is_ok_and(|status| status < 500 && ![408, 429].contains(&status)) {
                break;
            }
        }
        false
    }

    fn post(&self, body: &str) -> Result<u16, ureq::Error> {
        let mut request = self.agent.post(&self.url).content_type("application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        let mut response = request.send(body)?;
        // Only a connection whose answer was read to its end is used again.
        response.body_mut().with_config().limit(64 << 10).read_to_vec().ok();
        Ok(response.status().as_u16())
    }
}
