//! How long a phone waits for a round before it hears `busy`.
//!
//! It would only ask again, and wait for another round. So while rounds end, however slowly, the wait grows with them.

use crate::Time;
use crate::relay::lateness::Share;
use crate::relay::{CELL_WAIT_MS, Mailboxes};

/// A question may see one round out and wait for the next, which may be slower than the last.
const ROUNDS: u64 = 3;
const WAIT_MS_MAX: u64 = 5 * CELL_WAIT_MS;
/// After a slow round, the wait shrinks by a millisecond in so many.
const FADING_MS: u64 = 4;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Patience {
    /// When the wait would have shrunk to nothing.
    spent_ms: u64,
}

impl Patience {
    /// Call it for each round that has ended well.
    pub fn note_round(&mut self, began_ms: u64, now_ms: u64) {
        let wait_ms = (ROUNDS * now_ms.saturating_sub(began_ms)).min(WAIT_MS_MAX);
        if wait_ms > self.wait_ms(now_ms) {
            self.spent_ms = now_ms + wait_ms * FADING_MS;
        }
    }

    pub fn wait_ms(self, now_ms: u64) -> u64 {
        (self.spent_ms.saturating_sub(now_ms) / FADING_MS).clamp(CELL_WAIT_MS, WAIT_MS_MAX)
    }
}

impl Mailboxes {
    /// Whether to refuse what has waited for a round since `since_ms`. Nobody waits on while a twin is in time.
    pub(in crate::relay) fn is_overdue(&self, since_ms: u64, now: Time) -> bool {
        let waited_ms = now.monotonic_ms.saturating_sub(since_ms);
        self.twins.as_ref().filter(|_| waited_ms >= CELL_WAIT_MS).is_some_and(|twins| {
            waited_ms >= twins.standing().patience.wait_ms(now.monotonic_ms)
                || self.twins_share(now) == Some(Share::ALL)
        })
    }
}
