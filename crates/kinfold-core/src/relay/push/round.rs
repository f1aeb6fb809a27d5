//! Going through all records, for the pushes that a relay planned before it died, and for old tokens.

use std::collections::BTreeMap;

use super::budget::Pace;
use crate::relay::{Cell, Cells, Stint};
use crate::{DiskError, PeerKey};

/// How many records of one cell it takes at a time, and how often.
const PAGE_PHONES: usize = 1_000;
const PAGE_MS: u64 = 250;

#[derive(Default)]
pub(super) struct Round {
    /// When it has more to do.
    pub next_ms: u64,
    stint: Stint,
    /// The cells whose lease this relay holds.
    places: BTreeMap<Cell, Place>,
    repeat: Repeat,
}

#[derive(Default)]
struct Place {
    last: Option<PeerKey>,
    next_ms: u64,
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

    fn repeat_after(&mut self, repeat: Repeat) {
        (self.repeat, self.next_ms) = (repeat.max(self.repeat), 0);
    }

    /// The phones to look at now.
    pub fn take(
        &mut self,
        store: &dyn Cells,
        pace: &Pace,
        now_ms: u64,
    ) -> Result<Vec<PeerKey>, DiskError> {
        if store.stint() != self.stint {
            *self = Self { stint: store.stint(), ..Self::default() };
        }
        let mut phones = Vec::new();
        if now_ms < self.next_ms {
            return Ok(phones);
        }
        // A relay with a store of its own has a timer for every push, once it has been round.
        let rest_ms = if store.is_shared() { pace.turn_ms.max(PAGE_MS) } else { pace.tried_ms };
        let mut places = std::mem::take(&mut self.places);
        self.next_ms = now_ms + rest_ms;
        for cell in store.cells().into_iter().filter(|cell| store.leads(*cell)) {
            let mut place = places.remove(&cell).unwrap_or_default();
            if place.last.is_none() {
                place.next_ms = place.next_ms.min(match std::mem::take(&mut self.repeat) {
                    Repeat::Usual => u64::MAX,
                    Repeat::Soon => now_ms + pace.turn_ms.max(PAGE_MS),
                    Repeat::AtOnce => now_ms,
                });
            }
            if place.next_ms <= now_ms {
                match store.recorded_phones(cell, place.last, PAGE_PHONES) {
                    Ok(page) => {
                        place.last = page.get(PAGE_PHONES - 1).copied();
                        place.next_ms = now_ms + place.last.map_or(rest_ms, |_| PAGE_MS);
                        phones.extend(page);
                    }
                    Err(DiskError::Unavailable(_)) => place.next_ms = now_ms + 2 * pace.grace_ms,
                    Err(error) => return Err(error),
                }
            }
            let next_ms = if self.repeat == Repeat::Usual { u64::MAX } else { now_ms + PAGE_MS };
            self.next_ms = self.next_ms.min(place.next_ms).min(next_ms);
            self.places.insert(cell, place);
        }
        Ok(phones)
    }
}
