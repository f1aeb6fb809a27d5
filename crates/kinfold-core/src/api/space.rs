//! How full the owner's journal is.

use serde::{Deserialize, Serialize};

/// How much of its quota a journal uses, and how much of that can come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What counts against the quota.
    pub used_bytes: u64,
    /// Past this, saves are answered `full`.
    pub quota_bytes: u64,
    /// The overwritten and deleted values that are still held.
    pub reclaimable_bytes: u64,
    /// The part of those that a compaction names, and that goes once its wait is over.
    pub waiting_bytes: u64,
    /// About the wall time at which the first of those waits is over.
    pub release_s: Option<u64>,
    /// Whether two devices were seated at the last guardian change. If not, replaced values stay
    /// until the guardians say yes, for which a device asks from three fifths of the quota.
    pub frees_unasked: bool,
}
