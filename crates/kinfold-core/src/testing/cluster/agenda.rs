//! Virtual time: what is due, in an order that depends on nothing but the order of adding.

use std::collections::BTreeMap;

/// A millisecond of virtual time.
pub const MILLISECOND_US: u64 = 1_000;
/// A second of it.
pub const SECOND_US: u64 = 1_000_000;

/// A clock and the items that it has still to reach.
pub struct Agenda<T> {
    now_us: u64,
    added: u64,
    items: BTreeMap<(u64, u64), T>,
}

impl<T> Agenda<T> {
    /// The time since the start.
    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    /// Adds an item. One in the past is due now.
    pub fn add(&mut self, at_us: u64, item: T) {
        self.added += 1;
        self.items.insert((at_us.max(self.now_us), self.added), item);
    }

    /// Moves the clock to the next item and returns it, if it is due before `until_us`.
    pub fn next_before(&mut self, until_us: u64) -> Option<T> {
        let entry = self.items.first_entry().filter(|entry| entry.key().0 < until_us)?;
        self.now_us = self.now_us.max(entry.key().0);
        Some(entry.remove())
    }

    /// When the next item is due.
    pub fn next_us(&self) -> Option<u64> {
        self.items.first_key_value().map(|((at_us, _), _)| *at_us)
    }

    /// Moves the clock on. What was due before `to_us` is due then.
    pub fn skip_to(&mut self, to_us: u64) {
        self.now_us = self.now_us.max(to_us);
    }
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { now_us: 0, added: 0, items: BTreeMap::new() }
    }
}
