//! Delivering a relay's pushes: to APNs, FCM or Web Push, or to the operator's service, command or callback.

mod apns;
mod command;
mod fcm;
mod keys;
mod post;
mod provider;
mod queue;
mod settings;
mod web;
mod web_push;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kinfold_core::{
    Hash, MailboxRank, PeerKey, PhonePush, PushFate, PushToken, PushWays, Turns, Waking,
};

use self::provider::Providers;
use self::queue::{Desk, Queue};
pub use self::settings::{ApnsOptions, FcmOptions, UrgentMail, WebPushOptions};
use super::RelayOptions;
use super::supervisor::{Service, Stop};
use crate::driver::Clock;
use crate::net::Directory;
use crate::{Hook, Result, files};

/// How often the relay stores its notes, and works out which pushes are due.
const PLAN_EVERY: Duration = Duration::from_millis(100);

/// What became of the pushes since the relay started.
#[derive(Default)]
pub(super) struct Counts {
    pub pushes_planned: AtomicU64,
    pub pushes_delivered: AtomicU64,
    pub pushes_dropped: AtomicU64,
    pub push_requests_failed: AtomicU64,
    pub push_tokens_dead: AtomicU64,
}

/// A relay's plan of pushes, and the queues that they go into.
pub(super) struct Pusher {
    pub waking: Arc<Waking>,
    pub counts: Arc<Counts>,
    desk: Arc<Desk>,
    providers: Arc<Providers>,
    post: Option<Queue>,
    command: Option<Queue>,
    callback: Option<Hook<PeerKey>>,
}

impl Pusher {
    /// There is none if the options name nobody to hand pushes to.
    pub fn start(
        options: &RelayOptions,
        key: PeerKey,
        directory: Arc<Directory>,
        clock: Clock,
    ) -> Result<Option<Self>> {
        let callback = options.on_urgent_mail.clone();
        let usual = callback.as_ref().map(|_| UrgentMail::default());
        let Some(mail) = options.urgent_mail.clone().or(usual) else { return Ok(None) };
        let providers = Arc::new(Providers::start(&mail, options.settings_file.clone())?);
        let post =
            mail.url.clone().map(|url| post::start(url, mail.token_file.as_deref())).transpose()?;
        let gap = Duration::from_millis(mail.gap_ms.into());
        let command = (!mail.command.is_empty())
            .then(|| Queue::start(|queue| command::serve(mail.command.clone(), gap, queue)));

        // Queued pushes hold the plan, which must not hold their queues open in turn.
        let asked = Arc::downgrade(&providers);
        let check =
            move |token: &PushToken| asked.upgrade().map_or(Ok(()), |it| it.queue(token).map(drop));
        let listed = directory.clone();
        let list = move || {
            let keys = BTreeSet::from_iter(listed.relays().iter().map(|relay| relay.key));
            u32::from_le_bytes(Hash::of("kinfold 1 listed relays", &keys).0.as_chunks().0[0])
        };
        let ways = PushWays {
            by_token: (!providers.is_empty()).then(|| Box::new(check) as _),
            wakes_by_key: post.is_some() || command.is_some() || callback.is_some(),
            shows_by_key: post.is_some(),
            rank: Some(Box::new(move |id| MailboxRank::of(key, id, &directory.relays()))),
            list: Some(Box::new(list)),
        };
        let seed = u32::from_le_bytes(files::entropy()?.as_chunks().0[0]);
        let (waking, counts) = (Waking::new(mail.budget(), ways, seed), Arc::<Counts>::default());
        let desk = Arc::new(Desk { waking: waking.clone(), counts: counts.clone(), clock });
        Ok(Some(Self { waking, counts, desk, providers, post, command, callback }))
    }

    fn hand_over(&self, push: PhonePush, planned_ms: u64) {
        self.counts.pushes_planned.fetch_add(1, Relaxed);
        let planned = self.desk.admit(push, planned_ms);
        let PhonePush { phone, reason, token, .. } = &planned.push;
        if let Some(token) = token {
            return self.providers.queue(token).into_iter().for_each(|queue| queue.add(&planned));
        }
        self.post.iter().for_each(|queue| queue.add(&planned));
        // These get only a key, so they would take a visible push for a silent one.
        if !reason.is_visible() {
            self.command.iter().for_each(|queue| queue.add(&planned));
            if let Some(callback) = self.callback.as_ref().filter(|_| planned.may_leave()) {
                callback.call(phone);
                planned.note(PushFate::Delivered);
            }
        }
    }
}

/// Hands over the pushes that are due, for as long as the relay runs.
pub(super) async fn plan(service: Weak<Service>) {
    loop {
        tokio::time::sleep(PLAN_EVERY).await;
        let Some(service) = service.upgrade() else { return };
        let Some(pusher) = &service.pusher else { return };
        let Ok(opening) = service.opening() else { continue };
        let turns = Turns::of(service.credentials.key, &service.settings.directory.relays());
        let now = service.clock.now();
        let stop = service.stop.clone();
        let planned = service.waits.spawn(move || {
            let planned = match &opening.forwarder {
                Some(forwarder) => forwarder.plan_pushes(turns, now),
                None => opening.mailboxes.plan_pushes(turns, now),
            };
            planned.map_err(|error| stop.send(Stop::Disk(error))).unwrap_or_default()
        });
        for push in planned.await.unwrap_or_default() {
            pusher.hand_over(push, now.monotonic_ms);
        }
    }
}
