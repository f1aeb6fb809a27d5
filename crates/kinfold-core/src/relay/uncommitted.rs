//! What a relay has taken and a shared store does not count yet (R16).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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

impl Drop for Share {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
