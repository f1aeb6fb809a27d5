//! What a relay has taken and a shared store does not count yet (R16).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::Mailboxes;
use super::checkout::Stake;

#[derive(Default)]
pub(super) struct Uncommitted(Arc<AtomicU64>);

/// Counts until it is dropped.
struct Share {
    all_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Uncommitted {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Counts `bytes` until `stake` is won or lost.
    pub fn count_until(&self, stake: &Stake, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
        let share = Share { all_bytes: self.0.clone(), bytes };
        stake.post(vec![Box::new(move || drop(share))]);
    }
}

/// What a relay knows of a shared store's room as it begins some work. Other relays may be taking that room too.
pub(super) struct Room {
    held_bytes: u64,
    /// What is left until the next step of `total_bytes_max`, at which it would refuse more.
    free_bytes: u64,
}

impl Room {
    pub fn of(relay: &Mailboxes) -> Option<Self> {
        let (held_bytes, total) = (relay.depot.held_bytes(), relay.limits.total_bytes_max);
        let used_bytes = held_bytes + relay.uncommitted.bytes();
        let steps = [total, total.saturating_add(total / 8), relay.limits.reserved_bytes_max()];
        let step = steps.into_iter().find(|step| *step > used_bytes)?;
        Some(Self { held_bytes, free_bytes: step - used_bytes })
    }

    /// The most that the store may hold by the commit, for work that has taken this much to fit still.
    pub fn held_bytes_max(&self, growth_bytes: u64) -> u64 {
        self.held_bytes + self.free_bytes.saturating_sub(growth_bytes)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
