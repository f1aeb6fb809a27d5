//! Dividing a phone's pushes among relays that never talk to each other.
//!
//! A phone's key cuts time into periods, each with one *turn* for each push of its budget. The turns
//! go round the relays in the order of their keys, so every relay can work out which are its own.
//! A phone that uses only some of the relays tells those their places, and has no turns elsewhere.

use serde::{Deserialize, Serialize};

use crate::{Contact, PeerKey};

/// How often phones may be pushed. All relays of an app must have the same `pushes` and `period_s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PushBudget {
    /// The most pushes that all relays together send one phone in a period: 2.
    pub pushes: u32,
    /// The period: 3,600.
    pub period_s: u32,
    /// The least time between two pushes from this relay to one phone: 300.
    pub phone_gap_s: u32,
    /// The most pushes from this relay in a second: 500. At it, agreements go first.
    pub pushes_per_s_max: u32,
    /// The phones that it keeps track of, about 350 bytes each and 2.5 KiB at worst: 2,097,152. A
    /// further one gets no push.
    pub phones_max: usize,
}

/// A relay's place among those that share a phone's pushes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turns {
    place: u16,
    relays: u16,
}

/// One period of one phone, in seconds since 1970.
pub(super) struct Period {
    pub start_s: u64,
    pub end_s: u64,
    /// How many turns this relay has, and how many others come before its first.
    pub turns: usize,
    pub earlier_turns: u64,
}

impl Default for PushBudget {
    fn default() -> Self {
        Self {
            pushes: 2,
            period_s: 3600,
            phone_gap_s: 300,
            pushes_per_s_max: 500,
            phones_max: 1 << 21,
        }
    }
}

impl Turns {
    /// One that is not among `relays` cannot know the others, and takes itself for one of two.
    pub fn of(own: PeerKey, relays: &[Contact]) -> Self {
        Self::among(own, &Vec::from_iter(relays.iter().map(|relay| relay.key)))
    }

    pub(crate) fn among(own: PeerKey, relays: &[PeerKey]) -> Self {
        let relays = if relays.contains(&own) { relays } else { &[] };
        let place = relays.iter().filter(|key| **key < own).count();
        Self { place: place as u16, relays: relays.len() as u16 }
    }

    pub(super) fn period(self, budget: &PushBudget, phone: PeerKey, wall_s: u64) -> Period {
        // A key is as good as random, and a phone that chooses its own only moves its own periods.
        let draw =
            |at: usize| u64::from(u32::from_le_bytes(std::array::from_fn(|i| phone.0[at + i])));
        let (pushes, period_s) = (u64::from(budget.pushes), u64::from(budget.period_s).max(1));
        let shifted_s = wall_s.saturating_add(draw(0) % period_s);
        let (turns, earlier_turns) = match u64::from(self.relays) {
            0 => (pushes.div_ceil(2), 0),
            relays => {
                let first = (draw(4) + shifted_s / period_s % relays * pushes) % relays;
                let earlier = (u64::from(self.place) + relays - first) % relays;
                (pushes.saturating_sub(earlier).div_ceil(relays), earlier)
            }
        };
        let start_s = wall_s.saturating_sub(shifted_s % period_s);
        let end_s = wall_s.saturating_add(period_s - shifted_s % period_s);
        Period { start_s, end_s, turns: turns as usize, earlier_turns }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_turns_of_all_relays_add_up_to_the_budget(
            phone: [u8; 32], count in 1..30u8, pushes in 1..10u32, wall_s in 0..1u64 << 40,
        ) {
            let budget = PushBudget { pushes, ..PushBudget::default() };
            let relays = Vec::from_iter((0..count).map(|it| Contact { key: PeerKey([it; 32]), address: None }));
            let period = |relay: &Contact| Turns::of(relay.key, &relays).period(&budget, PeerKey(phone), wall_s);
            prop_assert_eq!(relays.iter().map(|it| period(it).turns).sum::<usize>(), pushes as usize);
            prop_assert!((period(&relays[0]).start_s..period(&relays[0]).end_s).contains(&wall_s));
        }
    }
}
