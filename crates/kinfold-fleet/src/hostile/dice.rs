//! The random choices of a trial.

use std::ops::RangeInclusive;

use kinfold_core::Hash;
use kinfold_core::crypto::Rng;

/// One stream of choices.
pub(super) struct Dice(Rng);

impl Dice {
    /// Streams for different purposes are independent, so a change to one leaves the others.
    pub(super) fn new(purpose: &str, seed: u64) -> Self {
        Self(Rng::new(Hash::of(purpose, &seed).0))
    }

    pub(super) fn any(&mut self) -> u64 {
        self.0.u64()
    }

    pub(super) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.0.below(range.end() - range.start() + 1)
    }

    pub(super) fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.0.below(100) < chance
    }

    /// One of `items`, which must not be empty.
    pub(super) fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.0.below(items.len() as u64) as usize].clone()
    }

    /// Up to `count` different items, in a random order.
    pub(super) fn sample<T: Clone>(&mut self, items: &[T], count: usize) -> Vec<T> {
        let mut left = items.to_vec();
        let draw = |_| left.swap_remove(self.0.below(left.len() as u64) as usize);
        (0..count.min(items.len())).map(draw).collect()
    }
}
