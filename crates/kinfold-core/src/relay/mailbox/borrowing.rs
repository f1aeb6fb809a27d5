//! A mailbox's part in [loans](crate::relay::twins), by which a twin's round stands for goods that the twin has offered.

use super::{Mailbox, Replica};
use crate::relay::Mailboxes;
use crate::relay::slip::Slip;
use crate::relay::stake::Stake;
use crate::relay::twins::Terms;
use crate::wire::Digest;
use crate::{Hash, Result, Time};

impl Replica {
    /// Stands for all that decides who may read it. Saves, receipts and proofs leave it as it is, so they may cross.
    fn access_digest(&mut self) -> Result<Digest> {
        let (root, slip) = (&self.journal.root, Slip::bytes(&mut self.rows)?);
        let steps = root.recent.iter().filter(|it| it.slot.kind.may_change_access());
        let steps = steps.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        let all = (self.journal.epoch.state, root.halted, root.leavers_free, steps, slip);
        Ok(Hash::of("kinfold 1 access", &all).short().to_le_bytes())
    }
}

impl Mailbox {
    /// That of its replica, if it is loaded and sound.
    pub fn access_digest(&mut self, relay: &Mailboxes, now: Time) -> Result<Option<Digest>> {
        match self.is_loaded() {
            true => self.look(relay, now, |_, replica| replica.access_digest()),
            false => Ok(None),
        }
    }

    /// Lets the goods that `take` stores be shown under these `terms`.
    pub fn under_terms<T>(&mut self, terms: Option<Terms>, take: impl FnOnce(&mut Self) -> T) -> T {
        self.terms = terms.map(Box::new);
        let taken = take(self);
        self.terms = None;
        taken
    }

    /// Call it before a piece of work. A loan covers only what that adds, and spares nothing if a round is due anyway.
    pub(super) fn take_terms(&mut self) -> Option<Box<Terms>> {
        let terms = self.terms.take()?;
        (!self.lacks_cover() && !self.changed.as_deref().is_some_and(Stake::is_unsent))
            .then_some(terms)
    }

    /// Call it after that work, once the mailbox is saved. If it gets no loan, it goes on lacking cover.
    pub(super) fn borrow(&mut self, relay: &Mailboxes, terms: Terms) -> Result<()> {
        if let Some(replica) = &mut self.replica
            && replica.access_digest()? == terms.access
            && let Some(stake) = relay.borrow(self.id, terms, self.stake())
        {
            self.cover_with(Some(stake));
        }
        Ok(())
    }
}
