//! How a device consents to the end of a wait (R17, R18).
//!
//! The owner's cancel lies in the vault and withholds that consent. So it holds even if it never
//! leaves the phone.

use crate::consent::{Consent, Signed};
use crate::journal::{Check, Journal, Waiting};
use crate::node::env::heard::Want;
use crate::node::env::record::{Consenting, Intent};
use crate::node::env::standing::MaySign;
use crate::node::{Env, Owner};
use crate::statement::Letter;
use crate::{JournalId, OperationId, OperationState, Result};

impl Env {
    /// Notes that the app has read or saved.
    pub(in crate::node) fn note_use(&mut self, journal: &Journal) -> Result<()> {
        let used_in = self.consenting(journal.id).used_in;
        if journal.root.compactions.waiting.iter().any(|it| it.epoch > used_in) {
            self.change_consenting(journal.id, |it| it.used_in = journal.epoch.number)?;
            self.due.insert(journal.id);
        }
        Ok(())
    }

    /// Whether this device has an open cancel that its own consent, or guardians' approvals, may outrun.
    pub(in crate::node) fn is_cancel_late(&self, id: JournalId) -> bool {
        self.consenting(id).signed_up_to.is_some() && self.open_cancel_in(id).is_some()
    }

    pub(super) fn consenting(&self, id: JournalId) -> Consenting {
        self.vault.record(id).map(|record| record.device.consenting).unwrap_or_default()
    }

    /// Writes the vault only if `change` changes anything.
    pub(super) fn change_consenting(
        &mut self,
        id: JournalId,
        change: impl FnOnce(&mut Consenting),
    ) -> Result<()> {
        let mut consenting = self.consenting(id);
        change(&mut consenting);
        if consenting != self.consenting(id) {
            self.vault.device_mut(id)?.review_consenting(consenting);
        }
        Ok(())
    }
}

impl Owner<'_> {
    /// Queues a deletion to whose end this device consents in advance.
    pub(in crate::node) fn queue_final_deletion(
        &mut self,
        journal: &Journal,
    ) -> Result<OperationId> {
        let mut open = self.env.vault.own().open.iter();
        let asked = open.find(|it| matches!(it.intent, Intent::Delete)).map(|it| it.id);
        let id = asked.unwrap_or_else(|| self.queue(Intent::Delete));
        self.env.change_consenting(journal.id, |it| it.final_operation = Some(id))?;
        self.env.due.insert(journal.id);
        Ok(id)
    }

    /// Whether operation `id` is such a deletion, and another waits already. It then consents to that,
    /// and is done once a peer has the consent.
    pub(in crate::node::owner) fn joins_deletion(
        &mut self,
        journal: &mut Journal,
        id: OperationId,
        may_sign: Option<MaySign>,
    ) -> Result<bool> {
        let is_final = self.env.consenting(journal.id).final_operation == Some(id);
        let Some(&deletion) = journal.deletion().filter(|_| is_final) else { return Ok(false) };
        if may_sign.is_none() {
            return Ok(true);
        }
        self.env.change_consenting(journal.id, |it| it.in_advance = Some(deletion.epoch))?;
        if !self.has_consented_to(journal, &deletion)? {
            self.publish_consent(journal)?;
            if self.has_consented_to(journal, &deletion)? {
                self.heard.want(self.env, Want::AskAgain);
            }
        } else if !self.heard.level_peers.is_empty() {
            let prior = journal.winner(&mut self.env.rows, deletion.epoch - 1)?.prior;
            self.env.set_state(id, OperationState::Done(prior));
        }
        Ok(true)
    }

    fn has_consented_to(&mut self, journal: &Journal, waiting: &Waiting) -> Result<bool> {
        let own = self.env.device(journal);
        let index = journal.epoch.devices.iter().position(|it| Some(it) == own.as_ref());
        let case = journal.consents(&mut self.env.rows)?.case(waiting);
        Ok(index.is_some_and(|index| case.devices[index].consents))
    }

    /// The owner gives up operation `id`. If it came with a consent, only a commit can undo that.
    pub(in crate::node) fn withdraw_final_consent(
        &mut self,
        journal: &Journal,
        id: OperationId,
    ) -> Result<()> {
        let Consenting { final_operation, in_advance, .. } = self.env.consenting(journal.id);
        if final_operation == Some(id) && in_advance.is_some() {
            self.queue_cancel(journal)?;
        }
        Ok(())
    }

    /// Says to which ends this device consents, if that has changed.
    pub(in crate::node::owner) fn publish_consent(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(seat) = self.env.device(journal).map(|it| it.seat.key) else { return Ok(()) };
        self.review_consenting(journal)?;
        let is_open = |it: &Consent| {
            it.epoch > journal.epoch.number || journal.waiting_compaction(it.epoch).is_some()
        };
        let consents = Vec::from_iter(self.own_consents(journal)?.into_iter().filter(is_open));
        let said = journal.letter::<Signed>(&mut self.env.rows, seat, None)?;
        if !said.into_iter().flat_map(|it| it.0).filter(is_open).eq(consents.iter().copied()) {
            let last = consents.iter().map(|it| it.epoch).max();
            self.env
                .change_consenting(journal.id, |it| it.signed_up_to = it.signed_up_to.max(last))?;
            self.env.say(journal, seat, 0, Signed(consents).body())?;
        }
        Ok(())
    }

    /// The waits that are over, and against whose end this device has nothing.
    pub(super) fn waits_to_end<'a>(&mut self, journal: &'a Journal) -> Result<Vec<&'a Waiting>> {
        let waiting = &journal.root.compactions.waiting;
        if !waiting.iter().any(|it| it.is_agreed)
            || !self.env.vault.record(journal.id)?.device.ready
            || self.withholds_consent(journal)?
        {
            return Ok(Vec::new());
        }
        let compactions = waiting.iter().filter(|it| !it.deletes);
        let checked = compactions.take_while(|it| it.check == Check::Passed);
        let over = journal.deletion().into_iter().chain(checked).filter(|it| it.is_agreed);
        Ok(over.filter(|it| !self.must_start_again(journal, it)).collect())
    }

    fn own_consents(&mut self, journal: &Journal) -> Result<Vec<Consent>> {
        let Consenting { used_in, in_advance, .. } = self.env.consenting(journal.id);
        let mut consents = Vec::new();
        if let Some(epoch) = in_advance
            && !self.withholds_consent(journal)?
        {
            consents.push(Consent { epoch, deletes: true, is_used: false });
        }
        for &Waiting { epoch, deletes, .. } in self.waits_to_end(journal)? {
            let consent = Consent { epoch, deletes, is_used: used_in >= epoch };
            consents.extend((!deletes || in_advance != Some(epoch)).then_some(consent));
        }
        Ok(consents)
    }

    /// Whether it cancels or objects. It does the same while it removes a device, which may be a thief's.
    fn withholds_consent(&mut self, journal: &Journal) -> Result<bool> {
        let mut open = self.env.vault.own().open.iter();
        Ok(open.any(|it| matches!(it.intent, Intent::RemoveDevice(_)))
            || self.objects_to_waits(journal)?)
    }

    /// The last wait whose end a guardian has approved. No approval can be withdrawn.
    fn last_approved_wait(&mut self, journal: &Journal) -> Result<Option<u64>> {
        let poll = journal.poll(&mut self.env.rows)?;
        let approved = poll.proposals.iter().filter(|(id, _)| poll.approvals(**id) > 0);
        let ended = approved.filter_map(|(_, it)| it.change()).flat_map(|it| journal.ended_by(it));
        Ok(ended.map(|it| it.epoch).max())
    }

    /// Follows its final deletion from epoch to epoch, and forgets the consents that are spent.
    pub(in crate::node) fn review_consenting(&mut self, journal: &Journal) -> Result<()> {
        let (number, is_cancelling) =
            (journal.epoch.number, self.env.open_cancel_in(journal.id).is_some());
        let wanted = self.env.consenting(journal.id).final_operation;
        let open = self.env.vault.own().open.iter().find(|it| Some(it.id) == wanted);
        let proposed_in = open.and_then(|it| it.proposed).map(|(epoch, _)| epoch);
        let approved = if is_cancelling { self.last_approved_wait(journal)? } else { None };
        let has_fetched = self.heard.journal == journal.id && self.heard.has_fetched;
        self.env.change_consenting(journal.id, |it| {
            if has_fetched && it.signed_up_to == Consenting::ANY_WAIT {
                it.signed_up_to = Some(number);
            }
            it.signed_up_to = it.signed_up_to.max(approved);
            it.in_advance = proposed_in.map(|epoch| epoch + 1).max(it.in_advance);
            let is_spent = |last: &mut u64| {
                *last <= number && journal.first_wait().is_none_or(|first| first > *last)
            };
            it.in_advance.take_if(is_spent);
            it.signed_up_to.take_if(|last| !is_cancelling && is_spent(last));
        })
    }
}
