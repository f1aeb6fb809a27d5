//! When the approvals of a proposal are enough, given that a guardian's seat can be revoked (R6), and
//! when a deal may get them (R10).
//!
//! A revoked seat's approval cannot start anything. But a guardian that has accepted a proposal
//! cannot take that back, and the proposal may have been decided already. The others must then be
//! free to follow, or the agreement would never end.

use serde::{Deserialize, Serialize};

use crate::crypto::SealKey;
use crate::proposal::ProposalId;
use crate::statement::{Letter, Topic};
use crate::{Hash, Role};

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

/// What a guardian has heard from the guardians whom a proposed deal gives shares (R10).
#[derive(Clone, Copy, Debug)]
pub struct Readiness {
    /// Whether one has said that its share does not open, or a newcomer has failed.
    pub has_refusal: bool,
    /// Whether one who stays has said nothing.
    pub has_silence: bool,
    /// Whether a guardian has accepted the deal. It may then have won, and must not lack approvals.
    pub is_accepted: bool,
}

impl Readiness {
    /// Whether the guardian may approve the deal. `is_week_over` says whether it has held the
    /// proposal for 7 days, and has fetched since.
    pub fn allows_approval(self, is_week_over: bool) -> bool {
        self.is_accepted || (!self.has_refusal && (!self.has_silence || is_week_over))
    }
}

/// What a deal needs from a guardian that cannot give a proof or a `Ready`, as when it lacks a photo
/// on a metered link.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum Aside {
    /// For one device: the seal key that its proof would have held.
    SealKey { nonce: Hash, seal: SealKey },
    /// Its shares of these proposed deals are good.
    Opens(Vec<ProposalId>),
}

impl Letter for Aside {
    const TOPIC: Topic = Topic(4);
    const AUTHORS: &[Role] = &[Role::Guardian];
}
