//! Things to look at later. A timer paces work and never decides an outcome.

use std::collections::{BTreeMap, BTreeSet};

use crate::{JournalId, LinkId, PeerKey};

/// Work that is in no hurry is done on a beat of this length, so that it shares a wake-up.
const BEAT_MS: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Commit,
    Scrub,
    Search,
    Pace,
    Due(JournalId),
    Dial(PeerKey),
    Stall(LinkId),
    Send(LinkId),
    Pull(JournalId),
    Missed(JournalId),
    Refill(JournalId),
    Reopen(JournalId, LinkId),
    Offer(JournalId, LinkId),
}

#[derive(Default)]
pub(super) struct Timers {
    by_time: BTreeSet<(u64, Timer)>,
    by_timer: BTreeMap<Timer, u64>,
}

impl Timers {
    /// Sets `timer`, unless it is set for an earlier time.
    pub fn arm(&mut self, timer: Timer, at_ms: u64) {
        if self.by_timer.get(&timer).is_none_or(|armed_ms| at_ms < *armed_ms) {
            self.cancel(timer);
            self.by_timer.insert(timer, at_ms);
            self.by_time.insert((at_ms, timer));
        }
    }

    pub fn cancel(&mut self, timer: Timer) {
        if let Some(at_ms) = self.by_timer.remove(&timer) {
            self.by_time.remove(&(at_ms, timer));
        }
    }

    pub fn is_armed(&self, timer: Timer) -> bool {
        self.by_timer.contains_key(&timer)
    }

    pub fn next(&self) -> Option<u64> {
        self.by_time.first().map(|(at_ms, _)| *at_ms)
    }

    pub fn pop(&mut self, now_ms: u64) -> Option<Timer> {
        let (_, timer) = *self.by_time.first().filter(|(at_ms, _)| *at_ms <= now_ms)?;
        self.cancel(timer);
        Some(timer)
    }
}

/// The last beat that is not after `at_ms`.
pub(super) fn on_beat(at_ms: u64) -> u64 {
    at_ms - at_ms % BEAT_MS
}
