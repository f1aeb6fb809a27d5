//! Asking members for [bypasses](Bypass), and taking them.

use super::{Caller, Mailbox, Replica};
use crate::Result;
use crate::journal::{Bypass, Journal};
use crate::relay::Mailboxes;
use crate::rows::Rows;
use crate::sync::Access;
use crate::wire::{Message, Stretch};

impl Replica {
    /// Says whether any phone has wanted it.
    pub fn keep_bypass(&mut self, relay: &Mailboxes, bypass: &Bypass) -> Result<bool> {
        let Self { journal, rows, .. } = self;
        Ok(bypass.run.weight_bytes() <= relay.quota().fact_terms(journal, rows).disk_bytes
            && journal.offer_bypass(rows, bypass)?)
    }
}

impl Mailbox {
    /// A member that lacks a fact may now get it, and the giver may have more.
    pub(super) fn on_bypasses(
        &mut self,
        replica: &mut Replica,
        caller: &mut Caller,
        messages: impl Iterator<Item = Message>,
    ) -> Result<()> {
        let access = self.listener(&replica.journal, &mut replica.rows, caller)?.reader.access;
        let mut has_kept = false;
        for message in messages.filter(|_| access == Access::Full) {
            if let Message::Bypass(bypass) = message
                && replica.keep_bypass(caller.relay, &bypass)?
            {
                caller.relay.give_twins_bypass(self.id, bypass);
                has_kept = true;
            }
        }
        if has_kept {
            self.await_commit();
            self.have_others_compare(caller);
            let Replica { journal, rows, .. } = replica;
            self.ask_for_bypasses(journal, caller, journal.wanted_bypasses(rows)?);
        }
        Ok(())
    }

    /// Call it once a phone that has named heads is answered. Until then these bypasses were wanted.
    pub(super) fn spread_wants(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
        before: &[Stretch],
    ) -> Result<Vec<Stretch>> {
        let (phone, wanted) = (caller.session.peer, journal.wanted_bypasses(rows)?);
        wanted.iter().any(|it| !before.contains(it)).then(|| self.have_others_compare(caller));
        let own = Journal::bypasses_wanted_by(rows, phone)?;
        caller.relay.ask_twins_for_bypasses((self.id, journal.root.chain), phone, own);
        Ok(wanted)
    }

    pub(super) fn ask_for_bypasses(
        &self,
        journal: &Journal,
        caller: &mut Caller,
        wanted: Vec<Stretch>,
    ) {
        if !wanted.is_empty() {
            let chain = journal.root.chain;
            caller.session.send(self.id, &Message::BypassesWanted { chain, wanted });
        }
    }
}
