//! The one gate, by which a node takes on only the backlog that it will soon finish (R16).
//!
//! A count of peers cannot say what is too much, because nodes and links differ a thousandfold in
//! speed. So the gate goes by the bytes that peers have not confirmed, and by how long work waits.
//! Small answers, saves, votes and receipts never pass through it.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crate::limits::{FRAME_BYTES_FULL, Limits};

/// A node is behind if, for a whole period, all its work has waited for longer than this.
const BEHIND_MS: u64 = 100;
const PERIOD_MS: u64 = 200;
/// While others are being refused, a peer has this long before it gives way.
pub(crate) const TURN_MS: u64 = 3_000;
/// A trial is part of a page, and must be confirmed within that part of a turn.
pub(crate) const TRIAL_BYTES: usize = FRAME_BYTES_FULL * 3 / 8;
const TRIAL_MS: u64 = TURN_MS * 3 / 8;

/// All links of a node share one, on any number of threads. A race only blurs a bound by one page.
#[derive(Default)]
pub(crate) struct Gate {
    bytes_max: usize,
    links_max: usize,
    /// Backlog that has been sent and not confirmed, and the links that have any.
    bytes: AtomicUsize,
    links: AtomicUsize,
    /// Until when somebody who was refused is expected back.
    contested_until_ms: AtomicU64,
    /// Since when all work has waited, and when it last did.
    waiting_since_ms: AtomicU64,
    waited_ms: AtomicU64,
}

/// Where one link stands with the gate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Permit {
    None,
    Since(u64),
    /// It has had its turn while others were refused, or is too slow for the room that is left. It stays
    /// away for a turn.
    Spent,
}

/// How much backlog a link's peer has lately confirmed, and how long it took over that.
pub(crate) struct Pace {
    bytes: u64,
    took_ms: u64,
    since_ms: u64,
    trial: Trial,
}

/// A small frame of filler, which shows whether a new link is worth a page of a gate that is nearly full.
#[derive(Clone, Copy, PartialEq)]
enum Trial {
    Open,
    /// It has left, and ends at this offset.
    Until(u64),
    Over,
}

impl Gate {
    pub fn new(limits: &Limits) -> Self {
        Self { bytes_max: limits.window_bytes, links_max: limits.transfers_max, ..Self::default() }
    }

    /// Notes how long a frame waited for the node.
    pub fn note_wait(&self, now_ms: u64, waited_ms: u64) {
        if waited_ms <= BEHIND_MS {
            if self.waited_ms.load(Relaxed) != 0 {
                self.waited_ms.store(0, Relaxed);
            }
        } else if self.waited_ms.swap(now_ms, Relaxed) + PERIOD_MS < now_ms {
            self.waiting_since_ms.store(now_ms, Relaxed);
        }
    }

    /// Whether the node's processors or its disk cannot keep up.
    pub fn is_behind(&self, now_ms: u64) -> bool {
        let waited_ms = self.waited_ms.load(Relaxed);
        now_ms <= waited_ms + PERIOD_MS
            && self.waiting_since_ms.load(Relaxed) + PERIOD_MS <= waited_ms
    }

    /// Whether a link that has `own_bytes` here may send another page. It may take as much as it
    /// leaves free, so that links that stall never hold it all. Newcomers stop short of the bound,
    /// which leaves the rest to those who are in: a few peers finish, rather than all being slow.
    ///
    /// A page that its `pace` would not deliver within a turn comes out of the first quarter, or the first half
    /// if the link has no other on its way. So the second half is left to those who soon give it back.
    pub fn admits(&self, now_ms: u64, own_bytes: usize, pace: &Pace, permit: &mut Permit) -> bool {
        let spare_bytes = self.bytes_max / if own_bytes == 0 { 2 } else { 4 };
        let is_too_slow =
            own_bytes + FRAME_BYTES_FULL > pace.turn_bytes() && self.bytes() > spare_bytes;
        let free_bytes = self.bytes_max.saturating_sub(self.bytes());
        let is_contested = now_ms < self.contested_until_ms.load(Relaxed);
        *permit = match *permit {
            Permit::Since(since_ms) if is_contested && since_ms + TURN_MS <= now_ms => {
                Permit::Spent
            }
            _ if is_too_slow && own_bytes == 0 => Permit::Spent,
            Permit::None if self.has_room() && !self.is_behind(now_ms) => Permit::Since(now_ms),
            same => same,
        };
        matches!(permit, Permit::Since(_)) && own_bytes < free_bytes && !is_too_slow
    }

    /// Whether a link must pass a trial before its first page. Otherwise a crowd of slow newcomers would shut the gate.
    pub fn needs_trial(&self, pace: &Pace) -> bool {
        pace.trial == Trial::Open && self.bytes() > self.bytes_max / 4 * 3
    }

    /// Whether a newcomer fits.
    pub fn has_room(&self) -> bool {
        self.bytes_max.saturating_sub(self.bytes()) > self.bytes_max / 8 && self.takes_link()
    }

    pub fn takes_link(&self) -> bool {
        self.links.load(Relaxed) < self.links_max
    }

    /// Notes that a peer was answered `busy`.
    pub fn note_refusal(&self, now_ms: u64) {
        self.contested_until_ms.store(now_ms + TURN_MS, Relaxed);
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= self.bytes_max
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Changes one link's share from `before` to `after`.
    pub fn charge(&self, before: usize, after: usize) {
        if before != after {
            self.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
        if (before > 0) != (after > 0) {
            self.links.fetch_add(if after > 0 { 1 } else { usize::MAX }, Relaxed);
        }
    }
}

impl Pace {
    /// A new link is trusted with one page.
    pub const NEW: Self =
        Self { bytes: FRAME_BYTES_FULL as u64, took_ms: 0, since_ms: 0, trial: Trial::Open };

    /// Notes that backlog is on its way again. The time without any does not count.
    pub fn resume(&mut self, now_ms: u64) {
        (self.since_ms, self.trial) = (now_ms, Trial::Over);
    }

    pub fn begin_trial(&mut self, end: u64, now_ms: u64) {
        (self.since_ms, self.trial) = (now_ms, Trial::Until(end));
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.trial, Trial::Until(_))
    }

    /// Ends the trial, if the peer has `confirmed` that far. A slow one loses its trust.
    pub fn review_trial(&mut self, confirmed: u64, now_ms: u64) {
        if matches!(self.trial, Trial::Until(end) if end <= confirmed) {
            self.trial = Trial::Over;
            if now_ms > self.since_ms + TRIAL_MS {
                self.bytes = TRIAL_BYTES as u64;
            }
        }
    }

    pub fn note_confirmed(&mut self, bytes: u64, now_ms: u64) {
        // All that came before counts as one turn at most.
        self.bytes = self.turn_bytes() as u64 + bytes;
        self.took_ms = self.took_ms.min(TURN_MS) + now_ms.saturating_sub(self.since_ms);
        self.since_ms = now_ms;
    }

    /// What the peer has shown that it takes within one turn.
    fn turn_bytes(&self) -> usize {
        (self.bytes * TURN_MS / self.took_ms.max(TURN_MS)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newcomers_stop_short_and_a_long_turn_ends_only_if_somebody_waits() {
        let gate = Gate::new(&Limits { window_bytes: 100, ..Limits::phone() });
        let ([mut first, mut second], fast) =
            ([Permit::None; 2], Pace { bytes: 1 << 30, ..Pace::NEW });
        let admits =
            |now_ms, own_bytes, permit: &mut _| gate.admits(now_ms, own_bytes, &fast, permit);
        assert!(admits(0, 0, &mut first));
        gate.charge(0, 90);
        assert!(!admits(0, 0, &mut second) && !admits(0, 10, &mut first));
        assert!(admits(60_000, 9, &mut first));
        gate.note_refusal(60_000);
        assert!(!admits(60_001, 0, &mut first));
        gate.charge(90, 0);
        assert!(admits(60_002, 0, &mut second) && first == Permit::Spent);
    }

    #[test]
    fn it_is_behind_only_while_no_work_is_prompt() {
        let gate = Gate::new(&Limits { window_bytes: 100, ..Limits::phone() });
        (1_000..2_000).for_each(|now_ms| gate.note_wait(now_ms, 900 * (now_ms % 2)));
        assert!(!gate.is_behind(2_000));
        (2_000..2_300).for_each(|now_ms| gate.note_wait(now_ms, 900));
        assert!(gate.is_behind(2_300) && !gate.admits(2_300, 0, &Pace::NEW, &mut Permit::None));
        assert!(!gate.is_behind(2_600));
    }
}
