//! What APNs, FCM and Web Push have in common: one request for each push, several at a time.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::{PhonePush, PushFate, PushReason, PushRefusal, PushToken};
use parking_lot::Mutex;
use reqwest::RequestBuilder;
use reqwest::header::HeaderMap;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::UrgentMail;
use super::apns::Apns;
use super::fcm::Fcm;
use super::queue::{Queue, Queued, UNDELIVERED};
use super::web::{self, Answer};
use super::web_push::{Host, Subscription, WebPush};
use crate::Result;

/// A queue's failures are logged at most this often.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// A queue for each provider, and for each listed host of Web Push, so that a slow one holds up no other.
pub struct Providers {
    apns: Option<Queue>,
    fcm: Option<Queue>,
    web_push: Vec<(Host, Queue)>,
}

pub trait Provider: Send + Sync + 'static {
    /// How many of its requests may be open at once.
    const REQUESTS_MAX: usize;

    /// `wall_s` is the time by which credentials are dated.
    fn request(
        &self,
        token: &PushToken,
        content: Content,
        wall_s: u64,
    ) -> impl Future<Output = Result<RequestBuilder, Failure>> + Send;

    /// It has taken a push that had these headers.
    fn note_taken(&self, _: &HeaderMap) {}

    /// What an answer other than a 2xx means.
    fn judge(&self, answer: &Answer, wall_s: u64) -> Failure;
}

/// All that a push says. It names nobody.
#[derive(Clone, Copy)]
pub struct Content<'a> {
    /// `sync`, `question` or `reminder`. A push replaces a waiting one of its own kind.
    pub kind: &'static str,
    /// What the phone shows, unless the push is silent.
    pub text: Option<&'a str>,
    /// How long the provider should keep it for a phone that is offline.
    pub kept_s: u64,
    pub follows_visible: bool,
}

/// Why a push was not taken.
#[derive(Debug, PartialEq)]
pub struct Failure {
    pub fate: PushFate,
    /// How long the provider must be left alone, whatever the phone.
    pub pause: Duration,
    /// For the log, so it holds no token.
    pub why: String,
}

struct Sender<P> {
    provider: P,
    name: String,
    mail: UrgentMail,
    quiet_until: Mutex<Instant>,
    next_warning: Mutex<Instant>,
}

impl Providers {
    pub fn start(mail: &UrgentMail, settings_file: Option<PathBuf>) -> Result<Self> {
        let apns = mail.apns.as_ref().map(|it| Apns::new(it, settings_file)).transpose()?;
        let fcm = mail.fcm.as_ref().map(Fcm::start).transpose()?;
        let mut web_push = Vec::new();
        if let Some(options) = &mail.web_push {
            let provider = WebPush::new(options)?;
            for name in &options.hosts {
                web_push
                    .extend(Host::parse(name).map(|it| (it, start(provider.clone(), name, mail))));
            }
        }
        let (apns, fcm) =
            (apns.map(|it| start(it, "APNs", mail)), fcm.map(|it| start(it, "FCM", mail)));
        Ok(Self { apns, fcm, web_push })
    }

    pub fn is_empty(&self) -> bool {
        self.apns.is_none() && self.fcm.is_none() && self.web_push.is_empty()
    }

    pub fn queue(&self, token: &PushToken) -> Result<&Queue, PushRefusal> {
        match token {
            PushToken::Apns { .. } => self.apns.as_ref().ok_or(PushRefusal::NoProvider),
            PushToken::Fcm { .. } => self.fcm.as_ref().ok_or(PushRefusal::NoProvider),
            PushToken::WebPush { .. } if self.web_push.is_empty() => Err(PushRefusal::NoProvider),
            PushToken::WebPush { .. } => {
                let endpoint = Subscription::of(token).ok_or(PushRefusal::Malformed)?.endpoint;
                let listed = self.web_push.iter().find(|(host, _)| host.has(&endpoint));
                listed.map(|(_, queue)| queue).ok_or(PushRefusal::UnlistedHost)
            }
        }
    }
}

impl Failure {
    /// The push has not left, and others need not wait.
    pub fn because(why: impl ToString) -> Self {
        Self { fate: UNDELIVERED, pause: Duration::ZERO, why: why.to_string() }
    }

    /// What `answer` means by HTTP alone. `code` is the provider's word for the error.
    pub fn of(answer: &Answer, code: &str) -> Self {
        let is_word =
            code.len() <= 40 && code.bytes().all(|it| it.is_ascii_alphabetic() || it == b'_');
        let why = format!("status {} {}", answer.status, if is_word { code } else { "" });
        let (failure, asked) = (Self::because(why.trim_end()), answer.asked.unwrap_or_default());
        match answer.status {
            // A gateway does not know what became of it.
            502 | 504 => Self { fate: PushFate::Unknown, ..failure.pausing(asked) },
            500.. => failure.pausing(asked),
            400.. if !matches!(answer.status, 408 | 429) => failure.rejecting(asked),
            _ => failure.retrying(asked),
        }
    }

    /// The same push would be refused again, so the phone hears of it. Its next waits that long.
    pub fn rejecting(self, wait: Duration) -> Self {
        Self { fate: PushFate::Rejected { retry_ms: wait.as_millis() as u64 }, ..self }
    }

    /// This phone's next push waits that long.
    pub fn retrying(self, wait: Duration) -> Self {
        Self { fate: PushFate::Undelivered { retry_ms: wait.as_millis() as u64 }, ..self }
    }

    /// Every phone's does.
    pub fn pausing(self, pause: Duration) -> Self {
        Self { pause, ..self.retrying(pause) }
    }
}

fn start<P: Provider>(provider: P, name: &str, mail: &UrgentMail) -> Queue {
    let [quiet_until, next_warning] = [Instant::now(); 2].map(Mutex::new);
    let sender =
        Sender { provider, name: name.into(), mail: mail.clone(), quiet_until, next_warning };
    Queue::start(|queue| Arc::new(sender).serve(queue))
}

impl<P: Provider> Sender<P> {
    async fn serve(self: Arc<Self>, mut queue: Receiver<Queued>) {
        let mut running = JoinSet::new();
        while let Some(queued) = queue.recv().await.filter(|_| !queue.is_closed()) {
            if running.len() >= P::REQUESTS_MAX {
                running.join_next().await;
            }
            running.spawn(self.clone().deliver(queued));
        }
    }

    async fn deliver(self: Arc<Self>, mut queued: Queued) {
        let Err(Failure { fate, pause, why }) = self.send(&mut queued).await else { return };
        queued.fate = fate;
        queued.desk.counts.push_requests_failed.fetch_add(1, Relaxed);
        let (now, mut quiet_until) = (Instant::now(), self.quiet_until.lock());
        *quiet_until = (now + pause).max(*quiet_until);
        let mut next_warning = self.next_warning.lock();
        if *next_warning <= now && !matches!(fate, PushFate::Dead { .. }) {
            *next_warning = now + WARN_EVERY;
            tracing::warn!(provider = self.name, why, pause_s = pause.as_secs(), "a push failed");
        }
    }

    async fn send(&self, queued: &mut Queued) -> Result<(), Failure> {
        let (quiet, wall_s) =
            (*self.quiet_until.lock() - Instant::now(), queued.desk.clock.now().wall_s);
        queued.fate = PushFate::Undelivered { retry_ms: quiet.as_millis() as u64 };
        let Some(token) = queued.push.token.as_ref().filter(|_| quiet.is_zero()) else {
            return Ok(());
        };
        let request = self.provider.request(token, self.content(&queued.push), wall_s).await?;
        if !queued.may_leave() {
            return Ok(());
        }
        let sent = request.try_clone().and_then(|it| it.build().ok());
        queued.fate = PushFate::Unknown;
        match web::send(request).await {
            Ok(Answer { status: 200..300, .. }) => {
                queued.fate = PushFate::Delivered;
                sent.inspect(|it| self.provider.note_taken(it.headers()));
            }
            Ok(answer) => return Err(self.provider.judge(&answer, wall_s)),
            Err(silence) => {
                let fate = if silence.may_have_left { PushFate::Unknown } else { UNDELIVERED };
                return Err(Failure { fate, ..Failure::because(silence) });
            }
        }
        Ok(())
    }

    fn content(&self, push: &PhonePush) -> Content<'_> {
        let (kind, text, days) = match push.reason {
            PushReason::Question => ("question", Some(&*self.mail.question_text), 7),
            PushReason::Reminder => ("reminder", Some(&*self.mail.reminder_text), 7),
            _ => ("sync", None, 1),
        };
        Content { kind, text, kept_s: days * 24 * 3600, follows_visible: push.follows_visible }
    }
}
