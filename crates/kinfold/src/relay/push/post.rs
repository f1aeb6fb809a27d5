//! Posting pushes to the operator's service in batches, one request at a time.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::PushFate;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{Client, RequestBuilder};
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep_until};

use super::queue::{Queue, Queued, UNDELIVERED};
use super::web;
use crate::{Error, Result};

/// The most pushes in a request, which is then about 110 KB.
const BATCH_MAX: usize = 1_000;
/// The waits after the first failures in a row. The last one repeats.
const BACKOFF_S: [u64; 3] = [1, 4, 15];

struct Poster {
    client: Client,
    url: String,
    /// The token's file, and the last sound token in it.
    token: Option<(PathBuf, HeaderValue)>,
    queue: Receiver<Queued>,
    /// Failures in a row, and when the service may be asked again.
    failures: usize,
    quiet_until: Instant,
}

pub fn start(url: String, token_file: Option<&Path>) -> Result<Queue> {
    let token =
        token_file.map(|path| bearer(path).map(|token| (path.into(), token))).transpose()?;
    let (client, quiet_until) = (web::client(|usual| usual)?, Instant::now());
    Ok(Queue::start(|queue| Poster { client, url, token, queue, failures: 0, quiet_until }.serve()))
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
    async fn serve(mut self) {
        let mut batch = Vec::new();
        while self.queue.recv_many(&mut batch, BATCH_MAX).await > 0 && !self.queue.is_closed() {
            // Those that cannot wait for the service are planned again, for when it is back.
            let quiet = self.quiet_until - Instant::now();
            batch
                .extract_if(.., |it| it.time_left() <= quiet)
                .for_each(|mut it| it.fate = self.untaken());
            batch.sort_by_key(|queued| queued.push.reason);
            batch.iter_mut().for_each(|queued| queued.fate = PushFate::Unknown);
            let fate = self.deliver(&batch).await;
            batch.drain(..).for_each(|mut queued| queued.fate = fate);
        }
    }

    /// Tries for as long as all may leave. Every try has the same id, since one that timed out may have been carried out.
    async fn deliver(&mut self, batch: &[Queued]) -> PushFate {
        let oldest = batch.iter().min_by_key(|queued| queued.time_left());
        let (Some(oldest), Ok(id)) = (oldest, getrandom::u64()) else { return UNDELIVERED };
        let pushes = Vec::from_iter(batch.iter().map(|queued| &queued.push));
        let body = serde_json::json!({ "id": format!("{id:016x}"), "pushes": pushes });
        let mut may_have_left = false;
        while self.quiet_until < Instant::now() + oldest.time_left() {
            sleep_until(self.quiet_until).await;
            let request = self.request().json(&body);
            if self.queue.is_closed() || !oldest.may_leave() {
                break;
            }
            let answer = web::send(request).await;
            let status = answer.as_ref().map(|answer| answer.status);
            if let Ok(200..300) = status {
                self.failures = 0;
                return PushFate::Delivered;
            }
            oldest.desk.counts.push_requests_failed.fetch_add(1, Relaxed);
            tracing::warn!(?status, pushes = batch.len(), "the push service did not take a batch");
            may_have_left |= match status {
                Ok(408 | 429 | 503) => false,
                Ok(..500) => break,
                Ok(_) => true,
                Err(silence) => silence.may_have_left,
            };
            let backoff = Duration::from_secs(BACKOFF_S[self.failures.min(BACKOFF_S.len() - 1)]);
            let asked = answer.ok().and_then(|answer| answer.asked).unwrap_or_default();
            self.failures = self.failures.saturating_add(1);
            self.quiet_until = Instant::now() + backoff.max(asked);
        }
        if may_have_left { PushFate::Unknown } else { self.untaken() }
    }

    fn untaken(&self) -> PushFate {
        PushFate::Undelivered { retry_ms: (self.quiet_until - Instant::now()).as_millis() as u64 }
    }

    fn request(&mut self) -> RequestBuilder {
        let request = self.client.post(&self.url);
        let Some((path, token)) = &mut self.token else { return request };
        match bearer(path) {
            Ok(newest) => *token = newest,
            Err(error) => tracing::warn!(%error, "keeping the last token"),
        }
        request.header(AUTHORIZATION, &*token)
    }
}
