//! Every part of the quota that has a meaning (R16, R17).

use crate::Error;
use crate::journal::Journal;
use crate::limits::Limits;

/// A quota, and the sizes that follow from it.
#[derive(Clone, Copy)]
pub(crate) struct Shares {
    pub quota_bytes: u64,
}

/// How much of its quota a journal uses.
#[derive(Clone, Copy)]
pub(crate) struct Fill {
    pub used_bytes: u64,
    pub quota_bytes: u64,
}

impl Shares {
    pub fn of(limits: &Limits) -> Self {
        Self { quota_bytes: limits.journal_bytes_max }
    }

    /// What a new large value must leave free, so that notes still fit. Deleting large values frees
    /// nothing for months, and the deletes of all that fit take less than this.
    pub fn kept_for_small_bytes(self) -> u64 {
        self.quota_bytes / 32
    }

    /// What the devices since a recovery may save even if earlier ones have filled the quota.
    pub fn recovery_bytes(self) -> u64 {
        self.quota_bytes / 4
    }

    /// What holders keep for deletes beyond the quota.
    pub fn spare_bytes(self) -> u64 {
        self.quota_bytes / 4
    }

    /// The part of that which one device uses, so that holders take what several delete at once.
    pub fn own_spare_bytes(self) -> u64 {
        self.quota_bytes / 16 * 3
    }

    /// Holders allow a little more than the `bytes` that devices write, so that saves made at the same time fit.
    pub fn for_holders(self, bytes: u64) -> u64 {
        bytes.saturating_add(self.quota_bytes / 8)
    }

    /// The most that a phone takes in tails, past its share. It is a quarter of the largest share.
    pub fn tail_bytes(self) -> u64 {
        self.for_holders(self.quota_bytes).saturating_mul(2)
    }

    /// Replaced values of this weight are worth a compaction at once.
    pub fn compaction_bytes(self) -> u64 {
        self.quota_bytes / 64
    }
}

impl Journal {
    pub fn fill(&self, limits: &Limits) -> Fill {
        Fill { used_bytes: self.used_bytes(limits), quota_bytes: Shares::of(limits).quota_bytes }
    }

    /// Whether its facts pass the quota if all orphans count.
    pub fn may_be_past_quota(&self, limits: &Limits) -> bool {
        self.root.bytes > Shares::of(limits).quota_bytes
    }
}

impl Fill {
    pub fn with(self, bytes: u64) -> Self {
        Self { used_bytes: self.used_bytes.saturating_add(bytes), ..self }
    }

    pub fn without(self, bytes: u64) -> Self {
        Self { used_bytes: self.used_bytes.saturating_sub(bytes), ..self }
    }

    /// Whether the journal can afford to start a compaction's wait again.
    pub fn is_roomy(self) -> bool {
        self.used_bytes < self.quota_bytes / 3
    }

    /// Whether other devices may be using up the rest, so that deletes go into the spare log.
    pub fn is_half_full(self) -> bool {
        self.used_bytes >= self.quota_bytes / 2
    }

    /// Whether the owner should ask the guardians for a release.
    pub fn is_filling(self) -> bool {
        self.used_bytes >= self.quota_bytes / 5 * 3
    }

    /// Whether the app is warned.
    pub fn is_low(self) -> bool {
        self.used_bytes >= self.quota_bytes / 5 * 4
    }

    pub fn is_past_quota(self) -> bool {
        self.used_bytes > self.quota_bytes
    }

    /// Whether it is more than a holder takes on a device's word.
    pub fn is_overfilled(self) -> bool {
        let Self { used_bytes, quota_bytes } = self;
        used_bytes > Shares { quota_bytes }.for_holders(quota_bytes)
    }

    /// The answer to a save that does not fit.
    pub fn refusal(self) -> Error {
        Error::Full { used_bytes: self.used_bytes, quota_bytes: self.quota_bytes }
    }
}
