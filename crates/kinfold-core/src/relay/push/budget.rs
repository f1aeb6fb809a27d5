//! A phone's budget of silent pushes, the waits that follow from it, and its division among separate
//! relays, which never talk to each other. A service counts as one relay.
//!
//! A phone's key cuts time into periods, each with one *turn* for each push of its budget. The turns
//! go round the relays in the order of their keys, so every relay can work out which are its own.
//! A phone that uses only some of the relays tells those their places, and has no turns elsewhere.

use super::record::{Kind, Need};
use crate::{PeerKey, Turns};

/// The longest `Retry-After` that is kept to.
const RETRY_MS_MAX: u64 = 3_600_000;

/// How often phones may be pushed. All relays of an app must have the same `pushes` and `period_s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PushBudget {
    /// The most silent pushes that all relays together send one phone in a period: 2.
    pub pushes: u32,
    /// The period: 3,600.
    pub period_s: u32,
    /// The least time between two of them from one relay or service: 65.
    pub phone_gap_s: u32,
    /// The most pushes from this relay in a second: 500. At it, agreements go first.
    pub pushes_per_s_max: u32,
    /// The phones that it keeps a timer for, about 200 bytes each: 2,097,152. A further one's push waits
    /// until a round finds it in the store.
    pub phones_max: usize,
}

/// The waits that follow from a budget. Each doc gives the default.
pub(super) struct Pace {
    pub pushes: u64,
    pub period_ms: u64,
    /// The period with some slack, since a push may take longer on its way than the one after it.
    pub window_ms: u64,
    /// Between two pushes to one phone: 65 s.
    pub gap_ms: u64,
    /// For a phone that is connected to do its part unasked: 5 s.
    pub grace_ms: u64,
    /// For what one relay has noted to be in the store: 1.5 s.
    pub settle_ms: u64,
    /// For a push to wake its phone, before a separate relay tries: 90 s.
    pub turn_ms: u64,
    /// Before the guardians that a quorum can do without are pushed too: 3 minutes.
    pub spare_ms: u64,
    /// From one beat of a phone to its next, and how late a push may be for one: 30 and 3 minutes.
    pub beat_ms: u64,
    pub late_ms: u64,
    /// For which silent pushes go on with nothing new: a day.
    pub tried_ms: u64,
    /// For which they go unanswered before a reminder: 3 days.
    pub asleep_ms: u64,
    /// For which a provider keeps a visible push: a week.
    pub shown_ms: u64,
    /// No time in a record is further ahead than this, unless a clock was wrong.
    pub ahead_ms_max: u64,
}

/// One period of one phone.
pub(super) struct Period {
    pub end_ms: u64,
    /// How many turns this relay has, and how many others come before its first.
    pub turns: usize,
    pub earlier_turns: u64,
}

impl Default for PushBudget {
    fn default() -> Self {
        Self {
            pushes: 2,
            period_s: 3600,
            phone_gap_s: 65,
            pushes_per_s_max: 500,
            phones_max: 1 << 21,
        }
    }
}

impl Pace {
    pub fn new(budget: &PushBudget) -> Self {
        let pushes = u64::from(budget.pushes.max(1));
        let period_ms = u64::from(budget.period_s.max(1)) * 1000;
        let grace_ms = (period_ms / 720).clamp(1_000, 5_000);
        // Or each push would be later for its beat than the last, until one missed it.
        let beat_ms = (period_ms + grace_ms * 3 / 2) / pushes;
        let turn_ms = (period_ms / 40).min(90_000);
        Self {
            pushes,
            period_ms,
            window_ms: period_ms + grace_ms,
            gap_ms: u64::from(budget.phone_gap_s.max(1)) * 1000,
            grace_ms,
            settle_ms: grace_ms * 3 / 10,
            turn_ms,
            spare_ms: 2 * turn_ms,
            beat_ms,
            late_ms: (beat_ms / 10).max(grace_ms),
            tried_ms: 24 * period_ms,
            asleep_ms: 3 * 24 * period_ms,
            shown_ms: 7 * 24 * period_ms,
            ahead_ms_max: 2 * period_ms.max(RETRY_MS_MAX),
        }
    }

    /// How long a need is kept with nothing new: a week for a question, and 30 days for reminders.
    pub fn kept_ms(&self, need: Need) -> u64 {
        match need {
            Need::Agreement | Need::Acknowledgement => self.tried_ms,
            Need::Question(_) => 7 * 24 * self.period_ms,
            Need::Receipt { .. } | Need::Receipts => 30 * 24 * self.period_ms,
        }
    }

    /// How long a push is remembered: two hours if it is silent, 8 for a question, and a week for a reminder.
    pub fn remembered_ms(&self, kind: Kind) -> u64 {
        match kind {
            Kind::Silent => 2 * self.window_ms,
            Kind::Question(_) => 8 * self.period_ms,
            Kind::Reminder => 7 * 24 * self.period_ms,
        }
    }

    /// The wait after an undelivered push: 10 s, doubling up to the period, or what the service asked
    /// for. Each phone adds up to a quarter, so that they do not all return at once.
    pub fn backoff_ms(&self, failures: u8, asked_ms: u64, phone: PeerKey) -> u64 {
        let own_ms = ((2 * self.grace_ms) << failures.min(16)).min(self.period_ms);
        let wait_ms = own_ms.max(asked_ms.min(RETRY_MS_MAX));
        wait_ms + wait_ms * u64::from(phone.0[8]) / 1024
    }
}

impl Turns {
    /// A service that is in no list is taken for the only one.
    pub(super) fn or_all(self) -> Self {
        if self.relays == 0 { Self::ALL } else { self }
    }

    pub(super) fn period(self, pace: &Pace, phone: PeerKey, at_ms: u64) -> Period {
        let (pushes, period_ms) = (pace.pushes, pace.pushes * pace.beat_ms);
        let shifted_ms = at_ms + shift_ms(pace, phone);
        let earlier_turns = self.beats_before_own(phone, shifted_ms / period_ms * pushes);
        let turns = match self.relays {
            0 => pushes.div_ceil(2),
            relays => pushes.saturating_sub(earlier_turns).div_ceil(relays.into()),
        };
        let end_ms = at_ms + period_ms - shifted_ms % period_ms;
        Period { end_ms, turns: turns as usize, earlier_turns }
    }

    /// The first beat from `from_ms` on that is this relay's. Each turn has one.
    pub(super) fn beat_from(self, pace: &Pace, phone: PeerKey, from_ms: u64) -> u64 {
        let first = (from_ms + shift_ms(pace, phone)).div_ceil(pace.beat_ms);
        (first + self.beats_before_own(phone, first)) * pace.beat_ms - shift_ms(pace, phone)
    }

    /// The first time from `from_ms` on at which this relay may remind a phone that has been due a
    /// reminder since `asleep_ms`. Separate relays take turns, each a few hours long and a week apart.
    pub(super) fn reminder_from(
        self,
        pace: &Pace,
        phone: PeerKey,
        asleep_ms: u64,
        from_ms: u64,
    ) -> u64 {
        if self.relays < 2 {
            return from_ms;
        }
        // Each counts from its own first silent push, and those are up to two periods apart.
        let (open_ms, skew_ms) = (2 * pace.period_ms, 2 * pace.period_ms);
        let turn_ms = pace.remembered_ms(Kind::Reminder) + open_ms + skew_ms;
        let first = from_ms.saturating_sub(asleep_ms + open_ms).div_ceil(turn_ms);
        from_ms.max(asleep_ms + (first + self.beats_before_own(phone, first)) * turn_ms)
    }

    fn beats_before_own(self, phone: PeerKey, beat: u64) -> u64 {
        let relays = u64::from(self.relays.max(1));
        (u64::from(self.place) + relays - (draw(phone, 1) + beat) % relays) % relays
    }
}

fn shift_ms(pace: &Pace, phone: PeerKey) -> u64 {
    draw(phone, 0) % (pace.pushes * pace.beat_ms)
}

/// A key is as good as random, and a phone that chooses its own only moves its own periods.
fn draw(phone: PeerKey, index: usize) -> u64 {
    u32::from_le_bytes(phone.0.as_chunks().0[index]).into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Contact;

    proptest! {
        #[test]
        fn the_turns_of_all_relays_add_up_to_the_budget(
            phone: [u8; 32], count in 1..30u8, pushes in 1..10u32, at_ms in 0..1u64 << 50,
        ) {
            let pace = Pace::new(&PushBudget { pushes, ..PushBudget::default() });
            let relays = Vec::from_iter((0..count).map(|it| Contact { key: PeerKey([it; 32]), address: None }));
            let period = |relay: &Contact| Turns::of(relay.key, &relays).period(&pace, PeerKey(phone), at_ms);
            prop_assert_eq!(relays.iter().map(|it| period(it).turns).sum::<usize>(), pushes as usize);
            prop_assert!((1..=pace.beat_ms * pace.pushes).contains(&(period(&relays[0]).end_ms - at_ms)));
        }
    }
}
