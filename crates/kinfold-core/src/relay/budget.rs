//! The one budget for all that links make a relay hold (R16).
//!
//! Frames and answers pass by themselves, so a link is refused when it wants more of those than is left. What a link
//! keeps for as long as its phone likes would never pass, so there the heaviest link ends. Nobody can then fill the
//! budget and sit on it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use super::{Inbox, lock};
use crate::limits::LINK_FREE_BYTES;

/// Any number of threads share one. A race only blurs its bound by one frame for each.
pub(super) struct Budget {
    bytes_max: AtomicUsize,
    bytes: AtomicUsize,
    leases: Mutex<Leases>,
}

/// What bytes are wanted for. Each may be taken until so many eighths of the budget are.
#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// A [`Lease`], or a frame that could as well wait in its socket.
    Spare = 4,
    /// A large frame on its way to a cell. That stops first, so that what was forwarded is seldom refused.
    Forwarded = 5,
    Large = 6,
    /// A save, a vote, a receipt or a short wake.
    Small = 8,
}

/// A part of the budget, until it is dropped.
pub(super) struct Share {
    budget: Arc<Budget>,
    bytes: usize,
}

/// A link's share for what lasts as long as its phone likes.
pub(super) struct Lease {
    share: Share,
    inbox: Arc<Inbox>,
}

/// Those whose links go on, by their bytes and the address of their inbox.
#[derive(Default)]
struct Leases {
    links: BTreeMap<(usize, usize), Arc<Inbox>>,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max: bytes_max.into(), bytes: 0.into(), leases: Mutex::default() })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn admits(&self, bytes: usize, claim: Claim) -> bool {
        self.bytes() + bytes <= self.bytes_max_for(claim)
    }

    /// A share for bytes that have been admitted, or that have a bound of their own.
    pub fn share(self: &Arc<Self>, bytes: usize) -> Share {
        let mut share = Share { budget: self.clone(), bytes: 0 };
        share.set(bytes);
        share
    }

    #[cfg(test)]
    pub fn shrink_to(&self, bytes_max: usize) {
        self.bytes_max.store(bytes_max, Relaxed);
    }

    fn bytes_max_for(&self, claim: Claim) -> usize {
        self.bytes_max.load(Relaxed) / 8 * claim as usize
    }
}

impl Share {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts `bytes` from now on. Says whether it may, which it always may if they are no more than before.
    #[must_use]
    pub fn resize(&mut self, bytes: usize, claim: Claim) -> bool {
        let is_admitted = bytes <= self.bytes || self.budget.admits(bytes - self.bytes, claim);
        self.set(bytes);
        is_admitted
    }

    fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.budget.bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Lease {
    pub fn new(budget: &Arc<Budget>, inbox: &Arc<Inbox>) -> Self {
        Self { share: budget.share(0), inbox: inbox.clone() }
    }

    /// Counts `bytes` from now on, and evicts the heaviest links until the leases of the rest fit.
    pub fn resize(&mut self, bytes: usize) {
        // In whole steps, so that most links never take the lock, and the others seldom.
        let (before, bytes) = (self.share.bytes, bytes / LINK_FREE_BYTES * LINK_FREE_BYTES);
        if bytes == before {
            return;
        }
        self.share.set(bytes);
        let (budget, address) = (&self.share.budget, Arc::as_ptr(&self.inbox).addr());
        let (mut leases, mut evicted) = (lock(&budget.leases), Vec::new());
        if leases.links.remove(&(before, address)).is_some() {
            leases.bytes -= before;
        }
        if bytes > 0 {
            leases.links.insert((bytes, address), self.inbox.clone());
            leases.bytes += bytes;
        }
        while leases.bytes > budget.bytes_max_for(Claim::Spare)
            && let Some(((bytes, _), inbox)) = leases.links.pop_last()
        {
            leases.bytes -= bytes;
            evicted.push(inbox);
        }
        drop(leases);
        evicted.iter().for_each(|inbox| inbox.evict());
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_claims_pass_longest_and_a_share_may_always_shrink() {
        let budget = Budget::new(800);
        let (mut large, mut small) = (budget.share(0), budget.share(0));
        assert!(large.resize(600, Claim::Large) && !budget.admits(1, Claim::Large));
        assert!(small.resize(200, Claim::Small) && !small.resize(201, Claim::Small));
        assert!(large.resize(599, Claim::Large));
        drop((large, small));
        assert_eq!(budget.bytes(), 0);
    }

    #[test]
    fn the_heaviest_lease_ends_for_a_lighter_one() {
        let budget = Budget::new(16 * LINK_FREE_BYTES);
        let inboxes = [(); 3].map(|()| Inbox::new(None));
        let mut leases = inboxes.each_ref().map(|inbox| Lease::new(&budget, inbox));
        for (lease, steps) in leases.iter_mut().zip([3, 5, 1]) {
            lease.resize(steps * LINK_FREE_BYTES);
        }
        assert_eq!(inboxes.each_ref().map(|inbox| inbox.report(None)), [false, true, false]);
        drop(leases);
        assert_eq!((budget.bytes(), lock(&budget.leases).bytes), (0, 0));
    }
}
