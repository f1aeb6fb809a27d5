//! Whether a twin ends rounds in time. One that speaks may still be too slow to confirm anything.

use crate::layout::Site;
use crate::relay::lateness::LONG_MS;
use crate::relay::{CELL_WAIT_MS, Mailboxes};

/// A twin counts as slow for this long after a round was late, so it does throughout if each is.
const SLOW_MS: u64 = 3 * CELL_WAIT_MS;

/// It times one round at a time. The twin need not answer each, so a late one counts only for a while.
#[derive(Default)]
pub(super) struct Pace {
    /// That round, and when it is late.
    timed: Option<(u64, u64)>,
    slow_until_ms: u64,
    /// How long the last round that was timed took, at least.
    last_ms: u64,
}

impl Pace {
    pub fn note_offer(&mut self, round: u64, now_ms: u64) {
        if self.timed.is_none_or(|(_, late_ms)| late_ms <= now_ms) {
            self.stop_timing(now_ms);
            self.timed = Some((round, now_ms + CELL_WAIT_MS));
        }
    }

    /// The twin has synced a mailbox of this round.
    pub fn note_synced(&mut self, round: u64, now_ms: u64) {
        if self.timed.is_some_and(|(timed, _)| timed <= round) {
            self.stop_timing(now_ms);
        }
    }

    /// Call it when the link ends, since no reply can follow.
    pub fn forget_round(&mut self) {
        self.timed = None;
    }

    pub fn is_slow(&self, now_ms: u64) -> bool {
        let is_late = |(_, late_ms)| (late_ms..late_ms + SLOW_MS).contains(&now_ms);
        now_ms < self.slow_until_ms || self.timed.is_some_and(is_late)
    }

    fn stop_timing(&mut self, now_ms: u64) {
        let Some((_, late_ms)) = self.timed.take() else { return };
        self.last_ms = now_ms.saturating_sub(late_ms - CELL_WAIT_MS);
        if late_ms <= now_ms {
            self.slow_until_ms = now_ms + SLOW_MS;
        }
    }
}

impl Mailboxes {
    /// The less of the times that its twins took over the last rounds that were timed.
    pub(in crate::relay) fn quickest_twin_ms(&self) -> u64 {
        let twins = self.twins.as_ref();
        twins
            .and_then(|it| it.state().twins.values().map(|twin| twin.pace.last_ms).min())
            .unwrap_or(0)
    }

    /// Whether the twin in `site` took long over the last round that was timed.
    pub(in crate::relay) fn is_twin_late(&self, site: Site) -> bool {
        let twins = self.twins.as_ref();
        twins.is_some_and(|it| {
            it.state().twins.get(&site).is_some_and(|twin| twin.pace.last_ms >= LONG_MS)
        })
    }
}
