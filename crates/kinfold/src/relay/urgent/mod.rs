//! Handing a relay's pushes to the operator: over HTTP, to a command or to a callback.

mod command;
mod post;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kinfold_core::{PhonePush, PushBudget, PushReason, Time, Turns, Waking};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::RelayOptions;
use super::keeper::Service;
use crate::Result;

/// How often the relay works out which pushes are due.
const PLAN_EVERY: Duration = Duration::from_millis(250);
/// Pushes that wait for the service, or for the command. The last quarter is kept for agreements.
/// Further ones are dropped, and the phone gets its next push or wakes by itself.
const WAITING_MAX: usize = 16_384;
/// A push that has waited this long is dropped, so that a service that comes back meets no flood.
const WAIT_MAX: Duration = Duration::from_secs(60);

/// How a relay has phones woken, when a save or an agreement waits for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UrgentMail {
    /// The push service, to which batches are posted as JSON: none.
    pub url: Option<String>,
    /// A file with a bearer token for that service, read for each request: none.
    pub token_file: Option<PathBuf>,
    /// A program and its arguments, run for each push with no shell. The phone's key in hex is
    /// added last.
    pub command: Vec<String>,
    /// The least time between any two runs of it: 20.
    pub gap_ms: u32,
    /// The most pushes that all relays together send one phone in `period_s`: 2.
    pub pushes: u32,
    /// The period of that budget: 3,600. Both must be the same on all relays.
    pub period_s: u32,
    /// The least time between two pushes from this relay to one phone: 300.
    pub phone_gap_s: u32,
    /// The most pushes from this relay in a second: 500.
    pub pushes_per_s_max: u32,
}

/// What became of the pushes since the relay started.
#[derive(Default, Serialize)]
pub(super) struct Counts {
    pushes_planned: AtomicU64,
    pushes_delivered: AtomicU64,
    pushes_dropped: AtomicU64,
    push_requests_failed: AtomicU64,
}

/// A relay's plan of pushes, and the queues that they go into.
pub(super) struct Pusher {
    pub waking: Arc<Waking>,
    pub counts: Arc<Counts>,
    queues: Vec<mpsc::Sender<Queued>>,
}

/// A push, and when it was planned.
type Queued = (PhonePush, Instant);

impl Default for UrgentMail {
    fn default() -> Self {
        let PushBudget { pushes, period_s, phone_gap_s, pushes_per_s_max, .. } =
            PushBudget::default();
        let (url, token_file, command) = Default::default();
        Self {
            url,
            token_file,
            command,
            gap_ms: 20,
            pushes,
            period_s,
            phone_gap_s,
            pushes_per_s_max,
        }
    }
}

impl UrgentMail {
    /// Says what is wrong with these settings. With a callback, they need name no other way out.
    pub(super) fn check(&self, has_callback: bool) -> Result<(), &'static str> {
        if self.command.is_empty() && self.url.is_none() && !has_callback {
            Err("`urgent_mail` needs a `url` or a `command`")
        } else if self.url.as_deref().is_some_and(|url| !post::is_url(url)) {
            Err("`url` must start with http:// or https://, and name a host")
        } else if !(1..=60).contains(&self.pushes) {
            Err("`pushes` must be from 1 to 60")
        } else if self.period_s == 0 || self.pushes_per_s_max == 0 {
            Err("`period_s` and `pushes_per_s_max` must be at least 1")
        } else {
            Ok(())
        }
    }
}

impl Pusher {
    /// There is none if the options name nobody to hand pushes to.
    pub fn start(options: &RelayOptions, now: Time) -> Result<Option<Self>> {
        let usual = options.on_urgent_mail.as_ref().map(|_| UrgentMail::default());
        let Some(mail) = options.urgent_mail.clone().or(usual) else { return Ok(None) };
        let UrgentMail { pushes, period_s, phone_gap_s, pushes_per_s_max, .. } = mail;
        let budget =
            PushBudget { pushes, period_s, phone_gap_s, pushes_per_s_max, ..PushBudget::default() };
        let (counts, mut queues) = (Arc::<Counts>::default(), Vec::new());
        let mut queue = || {
            let (sender, receiver) = mpsc::channel(WAITING_MAX);
            queues.push(sender);
            receiver
        };
        let is_restart = options.data.read_dir().is_ok_and(|mut files| files.next().is_some());
        let waking = Waking::new(budget, is_restart, now);
        if let Some(url) = mail.url {
            let is_only_way = mail.command.is_empty() && options.on_urgent_mail.is_none();
            let waking = is_only_way.then(|| waking.clone());
            post::start(url, mail.token_file.as_deref(), queue(), counts.clone(), waking)?;
        }
        if !mail.command.is_empty() {
            let gap = Duration::from_millis(mail.gap_ms.into());
            tokio::spawn(command::serve(mail.command, gap, queue(), counts.clone()));
        }
        Ok(Some(Self { waking, counts, queues }))
    }

    fn hand_over(&self, push: PhonePush) {
        self.counts.pushes_planned.fetch_add(1, Relaxed);
        let kept = if push.reason == PushReason::Agreement { 0 } else { WAITING_MAX / 4 };
        for queue in &self.queues {
            if queue.capacity() <= kept || queue.try_send((push, Instant::now())).is_err() {
                self.counts.pushes_dropped.fetch_add(1, Relaxed);
            }
        }
    }
}

/// Hands over the pushes that are due, for as long as the relay has its mailboxes open.
pub(super) async fn plan(service: Weak<Service>) {
    loop {
        tokio::time::sleep(PLAN_EVERY).await;
        let Some(service) = service.upgrade() else { return };
        let Some(pusher) = &service.pusher else { return };
        if service.opening().is_ok() {
            let turns = Turns::of(service.credentials.key, &service.settings.directory.relays());
            for push in pusher.waking.take(turns, service.clock.now()) {
                service.options.on_urgent_mail.iter().for_each(|hook| hook.call(&push.phone));
                pusher.hand_over(push);
            }
        }
    }
}

impl Counts {
    fn note(&self, pushes: usize, are_delivered: bool) {
        let count = if are_delivered { &self.pushes_delivered } else { &self.pushes_dropped };
        count.fetch_add(pushes as u64, Relaxed);
    }
}
