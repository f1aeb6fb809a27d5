//! Getting [bypasses](Bypass) from guardians that come to another site than the phone that wants them.
//!
//! Both messages may be lost. A phone's next question has its relay say again what it still wants.

use super::wire::TwinMessage;
use super::{TwinLane, TwinLink};
use crate::journal::Bypass;
use crate::limits::BYPASS_QUEUE_BYTES_FULL;
use crate::relay::mailbox::{Mailbox, Replica};
use crate::relay::{Mailboxes, Revision};
use crate::wire::Stretch;
use crate::{JournalId, PeerKey, Result, Time};

impl Mailboxes {
    pub(in crate::relay) fn ask_twins_for_bypasses(
        &self,
        (id, chain): (JournalId, u64),
        phone: PeerKey,
        wanted: Vec<Stretch>,
    ) {
        self.hint_to_twins(&TwinMessage::BypassesWanted { id, chain, phone, wanted });
    }

    pub(in crate::relay) fn give_twins_bypass(&self, id: JournalId, bypass: Box<Bypass>) {
        self.hint_to_twins(&TwinMessage::Bypass { id, bypass });
    }

    /// A member can cause these without end, and a full queue would end the link.
    fn hint_to_twins(&self, message: &TwinMessage) {
        let Some(twins) = &self.twins else { return };
        let encoded = crate::ids::encode(message);
        for twin in twins.state().twins.values_mut() {
            if twin.revision >= Some(Revision::SECOND)
                && twin.queued_bytes(TwinLane::Bulk) < BYPASS_QUEUE_BYTES_FULL
            {
                twin.send_encoded(TwinLane::Bulk, &encoded);
            }
        }
    }
}

impl TwinLink {
    pub(super) fn on_bypasses_wanted(
        &self,
        (id, chain): (JournalId, u64),
        (phone, wanted): (PeerKey, &[Stretch]),
        now: Time,
    ) -> Result<()> {
        self.change_bypasses(id, now, |mailbox, Replica { journal, rows, .. }| {
            if chain > 0 && journal.root.chain == chain {
                let before = journal.wanted_bypasses(rows)?;
                journal.note_twins_wants(rows, phone, wanted)?;
                wanted.iter().any(|it| !before.contains(it)).then(|| mailbox.have_all_compare());
            }
            Ok(())
        })
    }

    pub(super) fn on_bypass(&self, id: JournalId, bypass: &Bypass, now: Time) -> Result<()> {
        self.change_bypasses(id, now, |mailbox, replica| {
            replica.keep_bypass(&self.relay, bypass)?.then(|| mailbox.have_all_compare());
            Ok(())
        })
    }

    fn change_bypasses(
        &self,
        id: JournalId,
        now: Time,
        work: impl FnOnce(&mut Mailbox, &mut Replica) -> Result<()>,
    ) -> Result<()> {
        self.relay.locked(id, |mailbox| {
            mailbox.look(&self.relay, now, work)?;
            mailbox.save_or_forget(&self.relay, now)
        })
    }
}
