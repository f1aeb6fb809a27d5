//! Which counts of a vault's changes can be compared (R15).
//!
//! A vault that is found stale begins an era, named at random by the upper half of its count. Its
//! original may live on, or may have gone further, so a count says nothing about another era.

use serde::{Deserialize, Serialize};

use crate::limits::ERAS_MAX;

const ERA_SHIFT: u32 = 32;

/// Where a new era starts. Earlier releases counted in era 0.
pub(super) fn first_count(random: u64) -> u64 {
    era(random).max(1) << ERA_SHIFT
}

fn era(count: u64) -> u64 {
    count >> ERA_SHIFT
}

/// The highest count that is known of each era, with the one that was noted last at the end.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Reached(Vec<u64>);

impl Reached {
    pub fn note(&mut self, count: u64) {
        let highest = self.of(count).map_or(count, |known| known.max(count));
        self.forget(count);
        self.0.push(highest);
        self.0.drain(..self.0.len().saturating_sub(ERAS_MAX));
    }

    pub fn add(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier);
        later.0.into_iter().for_each(|count| self.note(count));
    }

    /// Forgets the era of `count`.
    pub fn forget(&mut self, count: u64) {
        self.0.retain(|known| era(*known) != era(count));
    }

    /// Whether the era of `count` has gone further, so that a vault with that count is stale.
    pub fn is_past(&self, count: u64) -> bool {
        self.of(count).is_some_and(|known| known > count)
    }

    fn of(&self, count: u64) -> Option<u64> {
        self.0.iter().copied().find(|known| era(*known) == era(count))
    }
}
