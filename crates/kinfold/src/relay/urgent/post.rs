//! Posting pushes to the operator's service in batches, one request at a time.

use std::io::ErrorKind::ConnectionRefused;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use kinfold_core::Waking;
use tokio::sync::mpsc::Receiver;
use ureq::Agent;
use ureq::http::{HeaderValue, Uri, header};
use ureq::tls::{Certificate, TlsConfig};

use super::{Counts, Queued, WAIT_MAX};
use crate::files::cannot;
use crate::{Error, Result};

/// The most pushes in a request, which is then about 110 KB.
const BATCH_MAX: usize = 1_000;
const REQUEST_MAX: Duration = Duration::from_secs(10);
/// The waits after the first failures in a row. The last one repeats.
const BACKOFF_S: [u64; 3] = [1, 4, 15];
/// The longest `Retry-After` that is kept to.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3600);

struct Poster {
    agent: Agent,
    url: String,
    /// The token's file, and the last sound token in it.
    token: Option<(PathBuf, HeaderValue)>,
    counts: Arc<Counts>,
    /// The plan, unless pushes also go another way that may have delivered them.
    waking: Option<Arc<Waking>>,
    /// Failures in a row, and when the service may be asked again.
    failures: usize,
    quiet_until: Instant,
}

/// What became of a request, or of a batch.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Taken,
    /// The service will never take it.
    Rejected,
    /// The service has surely not carried it out.
    Untaken,
    Unknown,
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
    waking: Option<Arc<Waking>>,
) -> Result<()> {
    // Pushes go to the address that the operator gave, and to no other.
    let config =
        Agent::config_builder().timeout_global(Some(REQUEST_MAX)).max_redirects(0).proxy(None);
    let agent = config.tls_config(tls()).http_status_as_error(false).build().into();
    let token =
        token_file.map(|path| bearer(path).map(|token| (path.into(), token))).transpose()?;
    let poster =
        Poster { agent, url, token, counts, waking, failures: 0, quiet_until: Instant::now() };
    let thread = std::thread::Builder::new().name("kinfold-pushes".into());
    thread.spawn(move || poster.serve(queue)).map(drop).map_err(cannot("start a thread"))
}

/// It trusts the machine's authorities, and the public ones even if the machine has none.
#[expect(deprecated, reason = "links use this provider, and a second would need another C library")]
fn tls() -> TlsConfig {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let machines = rustls_native_certs::load_native_certs().certs;
    let roots = machines.iter().chain(webpki_root_certs::TLS_SERVER_ROOT_CERTS);
    let roots = roots.map(|root| Certificate::from_der(root).to_owned());
    TlsConfig::builder()
        .root_certs(roots.into())
        .unversioned_rustls_crypto_provider(provider)
        .build()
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

/// How long a `Retry-After` asks to wait. It gives seconds or a date.
fn asked_wait(value: &HeaderValue, now: SystemTime) -> Option<Duration> {
    let text = value.to_str().ok()?.trim();
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date).map(|it| it.min(RETRY_AFTER_MAX))
}

impl Poster {
    fn serve(mut self, mut queue: Receiver<Queued>) {
        let mut batch = Vec::new();
        while queue.blocking_recv_many(&mut batch, BATCH_MAX) > 0 && self.wait_for_turn(&queue) {
            let (stale, mut fresh): (Vec<_>, Vec<_>) =
                batch.drain(..).partition(|(_, planned)| planned.elapsed() > WAIT_MAX);
            self.note(&stale, Fate::Untaken);
            if let Some(oldest) = fresh.iter().map(|(_, planned)| *planned).min() {
                fresh.sort_by_key(|(push, _)| push.reason);
                let fate = self.deliver(&fresh, oldest.into_std() + WAIT_MAX, &queue);
                self.note(&fresh, fate);
            }
        }
    }

    /// Says whether the relay still runs.
    fn wait_for_turn(&self, queue: &Receiver<Queued>) -> bool {
        while let Some(left) = self.quiet_until.checked_duration_since(Instant::now())
            && !queue.is_closed()
        {
            std::thread::sleep(left.min(Duration::from_secs(1)));
        }
        !queue.is_closed()
    }

    /// A push that has surely woken nobody spends no turn, so it is planned again.
    fn note(&self, pushes: &[Queued], fate: Fate) {
        self.counts.note(pushes.len(), fate == Fate::Taken);
        if let (Some(waking), Fate::Untaken) = (&self.waking, fate) {
            pushes.iter().for_each(|(push, _)| waking.give_back(push.phone));
        }
    }

    /// Tries until `stale`. Every try has the same id, since one that timed out may have been carried out.
    fn deliver(&mut self, pushes: &[Queued], stale: Instant, queue: &Receiver<Queued>) -> Fate {
        let Ok(id) = getrandom::u64() else { return Fate::Rejected };
        let pushes = Vec::from_iter(pushes.iter().map(|(push, _)| push));
        let body = serde_json::json!({ "id": format!("{id:016x}"), "pushes": pushes }).to_string();
        let mut so_far = Fate::Untaken;
        loop {
            let answer = self.post(&body);
            let fate = match &answer {
                Ok((200..300, _)) => Fate::Taken,
                Ok((408 | 429 | 503, _)) | Err(ureq::Error::HostNotFound) => Fate::Untaken,
                Err(ureq::Error::Io(error)) if error.kind() == ConnectionRefused => Fate::Untaken,
                Ok((..500, _)) => Fate::Rejected,
                Ok(_) | Err(_) => Fate::Unknown,
            };
            if fate != Fate::Taken {
                self.counts.push_requests_failed.fetch_add(1, Relaxed);
                let status = answer.as_ref().map(|(status, _)| status);
                tracing::warn!(
                    ?status,
                    pushes = pushes.len(),
                    "the push service did not take a batch"
                );
            }
            match fate {
                Fate::Taken | Fate::Rejected => {
                    self.failures = 0;
                    return fate;
                }
                Fate::Unknown => so_far = fate,
                Fate::Untaken => {}
            }
            let backoff = Duration::from_secs(BACKOFF_S[self.failures.min(BACKOFF_S.len() - 1)]);
            let asked = answer.ok().and_then(|(_, asked)| asked).unwrap_or_default();
            self.failures = self.failures.saturating_add(1);
            self.quiet_until = Instant::now() + backoff.max(asked);
            if self.quiet_until > stale || !self.wait_for_turn(queue) {
                return so_far;
            }
        }
    }

    /// The answer's status, and how long it asks to wait.
    fn post(&mut self, body: &str) -> Result<(u16, Option<Duration>), ureq::Error> {
        let mut request = self.agent.post(&self.url).content_type("application/json");
        if let Some((path, token)) = &mut self.token {
            match bearer(path) {
                Ok(newest) => *token = newest,
                Err(error) => tracing::warn!(%error, "keeping the last token"),
            }
            request = request.header(header::AUTHORIZATION, &*token);
        }
        // ureq panics if it cannot start a thread for the look-up, as at a limit on tasks.
        let sent = catch_unwind(AssertUnwindSafe(|| request.send(body)));
        let mut response = sent.unwrap_or(Err(ureq::Error::ConnectionFailed))?;
        // Only a connection whose answer was read to its end is used again.
        response.body_mut().with_config().limit(64 << 10).read_to_vec().ok();
        let asked = response.headers().get(header::RETRY_AFTER);
        Ok((response.status().as_u16(), asked.and_then(|it| asked_wait(it, SystemTime::now()))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_after_gives_seconds_or_a_date_and_is_bounded() {
        let now = httpdate::parse_http_date("Fri, 08 Jan 2027 12:00:00 GMT").unwrap();
        let wait_s = |text| asked_wait(&HeaderValue::from_static(text), now).map(|it| it.as_secs());
        assert_eq!(wait_s("20"), Some(20));
        assert_eq!(wait_s("Fri, 08 Jan 2027 12:00:30 GMT"), Some(30));
        assert_eq!(wait_s("18446744073709551615"), Some(3600));
        assert_eq!([wait_s("Fri, 08 Jan 2027 11:00:00 GMT"), wait_s("soon")], [None; 2]);
    }
}
