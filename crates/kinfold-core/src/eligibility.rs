//! When the approvals of a proposal are enough, given that a guardian's seat can be revoked (R6).
//!
//! A revoked seat's approval cannot start anything. But a guardian that has accepted a proposal
//! cannot take that back, and the proposal may have been decided already. The others must then be
//! free to follow, or the agreement would never end.

/// What speaks for one proposal, in the statements that a replica holds.
#[derive(Clone, Copy, Debug)]
pub struct Support {
    /// The approvals of seats that are not revoked.
    pub approvals: usize,
    /// Those of seats that are.
    pub revoked_approvals: usize,
    /// Whether a seat that is not revoked has accepted it, or closed for it.
    pub is_accepted: bool,
}

impl Support {
    /// Whether it amounts to `threshold` approvals.
    pub fn is_enough(self, threshold: usize) -> bool {
        self.approvals + if self.is_accepted { self.revoked_approvals } else { 0 } >= threshold
    }
}
