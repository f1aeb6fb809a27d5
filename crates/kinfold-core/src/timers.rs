//! Things to look at later. A timer paces work and never decides an outcome.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Timers<T> {
    by_time: BTreeSet<(u64, T)>,
    by_timer: BTreeMap<T, u64>,
}

impl<T> Default for Timers<T> {
    fn default() -> Self {
        Self { by_time: BTreeSet::new(), by_timer: BTreeMap::new() }
    }
}

impl<T: Copy + Ord> Timers<T> {
    /// Sets `timer`, unless it is set for an earlier time.
    pub fn arm(&mut self, timer: T, at_ms: u64) {
        if self.by_timer.get(&timer).is_none_or(|armed_ms| at_ms < *armed_ms) {
            self.cancel(timer);
            self.by_timer.insert(timer, at_ms);
            self.by_time.insert((at_ms, timer));
        }
    }

    /// Sets `timer` for just that time, or cancels it.
    pub fn set(&mut self, timer: T, at_ms: Option<u64>) {
        if self.by_timer.get(&timer) != at_ms.as_ref() {
            self.cancel(timer);
            at_ms.into_iter().for_each(|at_ms| self.arm(timer, at_ms));
        }
    }

    pub fn cancel(&mut self, timer: T) {
        if let Some(at_ms) = self.by_timer.remove(&timer) {
            self.by_time.remove(&(at_ms, timer));
        }
    }

    pub fn is_armed(&self, timer: T) -> bool {
        self.by_timer.contains_key(&timer)
    }

    pub fn len(&self) -> usize {
        self.by_timer.len()
    }

    pub fn next(&self) -> Option<u64> {
        self.by_time.first().map(|(at_ms, _)| *at_ms)
    }

    pub fn pop(&mut self, now_ms: u64) -> Option<T> {
        let (_, timer) = *self.by_time.first().filter(|(at_ms, _)| *at_ms <= now_ms)?;
        self.cancel(timer);
        Some(timer)
    }
}
