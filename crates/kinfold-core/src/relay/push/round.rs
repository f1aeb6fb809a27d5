//! Going through all records, for the pushes that a relay planned before it died, and for old tokens.

use super::budget::Pace;
use crate::relay::{Alone, Stint};
use crate::{DiskError, PeerKey};

/// How many records it takes at a time, and how often.
const PAGE_PHONES: usize = 1_000;
const PAGE_MS: u64 = 250;

#[derive(Default)]
pub(super) struct Round {
    /// When it has more to do.
    pub next_ms: u64,
    stint: Stint,
    /// The last phone of the present round, and when the next page is due.
    last: Option<PeerKey>,
    page_ms: u64,
    repeat: Repeat,
    /// Whether one has begun since the last was asked for.
    has_begun: bool,
}

/// When the round after the present one begins, the soonest last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Repeat {
    #[default]
    Usual,
    Soon,
    AtOnce,
}

impl Round {
    /// Has a whole round begin as soon as none is under way.
    pub fn hurry(&mut self) {
        self.repeat_after(Repeat::AtOnce);
    }

    /// The same after a short rest.
    pub fn repeat_soon(&mut self) {
        self.repeat_after(Repeat::Soon);
    }

    /// Whether a whole round has passed in which no further one was asked for.
    pub fn is_done(&self) -> bool {
        self.has_begun && self.last.is_none()
    }

    fn repeat_after(&mut self, repeat: Repeat) {
        (self.repeat, self.next_ms, self.has_begun) = (repeat.max(self.repeat), 0, false);
    }

    /// The phones to look at now.
    pub fn take(
        &mut self,
        depot: &Alone,
        pace: &Pace,
        now_ms: u64,
    ) -> Result<Vec<PeerKey>, DiskError> {
        if depot.stint() != self.stint {
            *self = Self { stint: depot.stint(), ..Self::default() };
        }
        let mut phones = Vec::new();
        if now_ms < self.next_ms {
            return Ok(phones);
        }
        if self.last.is_none() {
            self.page_ms = self.page_ms.min(match std::mem::take(&mut self.repeat) {
                Repeat::Usual => u64::MAX,
                Repeat::Soon => now_ms + pace.turn_ms.max(PAGE_MS),
                Repeat::AtOnce => now_ms,
            });
        }
        if self.page_ms <= now_ms {
            self.has_begun |= self.last.is_none();
            phones = depot.phones(self.last, PAGE_PHONES)?;
            self.last = phones.get(PAGE_PHONES - 1).copied();
            // Once it has been round, a relay has a timer for every push.
            self.page_ms = now_ms + self.last.map_or(pace.tried_ms, |_| PAGE_MS);
        }
        let rest_ms = if self.repeat == Repeat::Usual { pace.tried_ms } else { PAGE_MS };
        self.next_ms = self.page_ms.min(now_ms + rest_ms);
        Ok(phones)
    }
}
