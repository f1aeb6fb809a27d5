//! Whether a phone has left a journal, and whether it holds all that it remembers.

use serde::{Deserialize, Serialize};

use super::{GuardianRecord, Recall, Record, RecordFields};
use crate::{Hash, IdentityId, Role};

/// A flag that only this folder can read. [`Standing`](crate::node::env::standing::Standing) says
/// what the marks allow.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(in crate::node) struct Mark(pub(super) bool);

impl From<bool> for Mark {
    fn from(is_set: bool) -> Self {
        Self(is_set)
    }
}

/// Flags in one byte, of which releases up to 0.9.0 wrote only the first.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(in crate::node) struct Flags(u8);

impl Flags {
    /// It has left the roster and only serves the commits.
    pub(super) const RETIRED: u8 = 1;
    /// As a guardian, it has seen an epoch in which every device reads lists (R5).
    const LISTS_BEGUN: u8 = 2;
    /// It showed its data until it asked to recover.
    pub(super) const WAS_READY: u8 = 4;

    pub fn retired_if(is_retired: bool) -> Self {
        Self(if is_retired { Self::RETIRED } else { 0 })
    }

    pub(super) fn set(&mut self, flag: u8) {
        self.0 |= flag;
    }

    /// Returns whether it was set.
    pub(super) fn clear(&mut self, flag: u8) -> bool {
        let was_set = self.0 & flag != 0;
        self.0 &= !flag;
        was_set
    }
}

impl Record {
    /// Whether writes may list hashes.
    pub fn has_seen_lists_begin(&self) -> bool {
        self.flags.0 & Flags::LISTS_BEGUN != 0
    }

    pub fn see_lists_begin(&mut self) {
        self.0.flags.set(Flags::LISTS_BEGUN);
    }

    /// Whether the data folder holds less than this record says. That goes on during a repair.
    pub fn is_behind(&self) -> bool {
        self.behind.0
    }

    /// The facts that it has shown, vouched for or written, and would take back after a loss.
    pub fn remembered_heads(&self) -> impl Iterator<Item = &crate::Head> {
        self.shown.iter().chain(&self.guardian.held).chain(self.device.saves())
    }

    /// Whether it is out of the roster. A holder that has dropped the data is behind as well.
    pub fn has_left(&self) -> bool {
        self.flags.0 & Flags::RETIRED != 0
    }

    /// Whether it was a holder, and keeps only the commits.
    pub fn has_let_go(&self) -> bool {
        self.has_left() && self.role != Role::Device
    }

    /// Whether it holds the journal for another person, or is about to.
    pub fn is_holder(&self) -> bool {
        !self.has_left() && self.role != Role::Device
    }

    /// Whether it has been ready as a device, and still holds all that it has shown.
    pub fn has_its_data(&self) -> bool {
        self.device.ready && !self.is_behind()
    }

    /// Whether it is ready as a device, or was until it asked to recover.
    pub fn has_been_ready(&self) -> bool {
        self.device.ready || self.flags.0 & Flags::WAS_READY != 0
    }

    pub fn is_deleted(&self) -> bool {
        self.told_of_end_s.is_some()
    }

    /// The data folder no longer holds all that this record says (R14).
    pub fn fall_behind(&mut self) {
        self.0.behind = Mark(true);
    }

    /// The data folder is not the vault's latest, and the latest may have gone further than the vault.
    pub fn distrust_folder(&mut self) {
        self.fall_behind();
        self.skip_versions();
        self.0.guardian.0.stance = self.guardian.stance.map(|_| Hash::default());
        // Even if nothing seems to be missing: a lost folder may hold facts that the vault never knew.
        self.0.device.0.stream = self.device.stream.wrapping_add(1);
        self.0.device.outdate_proofs();
    }

    pub fn catch_up(&mut self) {
        self.0.behind = Mark(false);
    }

    /// Notes that it is out of the roster, and has no more to do with the journal.
    pub fn retire(&mut self) {
        self.0.flags.set(Flags::RETIRED);
        self.0.flags.clear(Flags::WAS_READY);
        (self.0.seats, self.0.revoked) = (Vec::new(), Vec::new());
        if self.is_stale() {
            self.0.recall = Recall::StaleAndLeft;
        }
    }

    /// It retires, and nobody counts on what it has promised any more.
    pub fn be_relieved(&mut self) {
        self.retire();
        (self.0.unseated, self.0.contacts) = (None, Vec::new());
        let disowns_until_s = self.guardian.free_at_s.filter(|_| self.role == Role::Device);
        self.0.guardian = GuardianRecord::default();
        self.0.guardian.0.free_at_s = disowns_until_s;
        if self.role != Role::Device {
            // Only the commits stay, so this phone can no longer show the view that it showed.
            self.fall_behind();
        }
    }

    /// It has erased a key that it had given out, which the owner can use until `until_s`.
    pub fn disown_until(&mut self, until_s: u64) {
        self.0.guardian.0.free_at_s = Some(until_s);
    }

    /// Whether it looks for seats with such keys. It goes on while it tries to be a device.
    pub fn disowns(&self, now_s: u64) -> bool {
        !self.is_holder() && self.guardian.free_at_s > Some(now_s)
    }

    /// The identity is no longer this phone's own.
    pub fn abandon(&mut self) {
        self.0.founding = None;
        self.retire();
    }

    /// It was a device, and now keeps no more than a friend who has left.
    pub fn let_go(&mut self) {
        (self.0.role, self.0.device) = (Role::Friend, Default::default());
        self.be_relieved();
    }

    /// The identity has been deleted. Forgets all but how to find the mailboxes.
    pub fn forget_identity(&mut self, identity: IdentityId, chain: u64, told_s: u64) {
        self.0 = RecordFields {
            owner: std::mem::take(&mut self.0.owner),
            identity: Some(identity),
            home: std::mem::take(&mut self.0.home),
            mailboxes: std::mem::take(&mut self.0.mailboxes),
            noted: self.noted,
            chain,
            flags: Flags(Flags::RETIRED),
            told_of_end_s: Some(told_s),
            ..RecordFields::new(self.role)
        };
    }

    pub fn begin_telling_of_end(&mut self, now_s: u64) {
        self.0.told_of_end_s = Some(now_s);
    }
}
