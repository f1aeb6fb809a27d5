//! Whether a phone has left a journal, and whether it holds all that it remembers.

use super::{GuardianRecord, Recall, Record, RecordFields};
use crate::{Hash, IdentityId, Role};

impl Record {
    pub fn is_deleted(&self) -> bool {
        self.told_of_end_s.is_some()
    }

    /// The data folder no longer holds all that this record says (R14).
    pub fn fall_behind(&mut self) {
        self.0.behind = true;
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
        self.0.behind = false;
    }

    /// Notes that it is out of the roster, and has no more to do with the journal.
    pub fn retire(&mut self) {
        (self.0.retired, self.0.seats, self.0.revoked) = (true, Vec::new(), Vec::new());
        if self.is_stale() {
            self.0.recall = Recall::StaleAndLeft;
        }
    }

    /// It retires, and nobody counts on what it has promised any more.
    pub fn be_relieved(&mut self) {
        self.retire();
        (self.0.unseated, self.0.contacts) = (None, Vec::new());
        self.0.guardian = GuardianRecord::default();
        if self.role != Role::Device {
            // Only the commits stay, so this phone can no longer show the view that it showed.
            self.fall_behind();
        }
    }

    /// The identity is no longer this phone's own.
    pub fn abandon(&mut self) {
        self.0.founding = None;
        self.retire();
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
            retired: true,
            told_of_end_s: Some(told_s),
            ..RecordFields::new(self.role)
        };
    }

    pub fn begin_telling_of_end(&mut self, now_s: u64) {
        self.0.told_of_end_s = Some(now_s);
    }
}
