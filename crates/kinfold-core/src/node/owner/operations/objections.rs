//! How a device says no: its objections and the owner's cancel (R12, R17, R18).
//!
//! A proposal dies with its epoch, and a device may sleep before it can make another. So whatever
//! must stop a release or the end is also said in the device's standing objections.

use crate::journal::{Check, Journal, Opposition, Waiting};
use crate::limits::{OBJECTIONS_MAX, OPERATIONS_MAX, REQUESTS_MAX};
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::node::{Env, Owner};
use crate::proposal::Proposal;
use crate::statement::{Body, Kind, Slot};
use crate::{Hash, JournalId, OperationId, OperationState, Result};

impl Owner<'_> {
    /// Queues the owner's cancel. The phone may not have heard yet of what waits, so it is never
    /// refused here, and ends only with a commit.
    pub(in crate::node) fn queue_cancel(&mut self, journal: &Journal) -> Result<OperationId> {
        let is_crowded = self.env.vault.own().open.len() >= OPERATIONS_MAX;
        for open in self.env.vault.own().open.clone() {
            let why = match open.intent {
                Intent::Delete | Intent::Compact if !has_won(&open) => "it was cancelled",
                Intent::CancelCompactions if is_crowded => "a later cancel took its place",
                _ => continue,
            };
            self.env.set_state(open.id, OperationState::Refused(why.into()));
        }
        self.forget_kept_cancel(journal)?;
        self.object_to_destruction(journal)?;
        self.env.vault.device_mut(journal.id)?.withdraw_advance_consent();
        self.env.due.insert(journal.id);
        Ok(self.queue(Intent::CancelCompactions))
    }

    /// Ends a cancel that the chain has no room to commit. A wait may have begun unheard, so the vault
    /// keeps it as an objection, which cancels the next wait that the devices hear of.
    pub(super) fn keep_cancel(&mut self, journal: &Journal, cancel: &OpenOperation) -> Result<()> {
        self.add_objection(
            journal,
            Opposition::name_of_cancel(cancel.first_epoch(), cancel.nonce),
        )?;
        let why = "the identity's commits have no room for it, since no wait is known, but this device still objects to any that turns up";
        self.env.set_state(cancel.id, OperationState::Refused(why.into()));
        Ok(())
    }

    /// Call it when the owner cancels again, or asks for a deletion after all.
    pub(in crate::node) fn forget_kept_cancel(&mut self, journal: &Journal) -> Result<()> {
        self.env.vault.device_mut(journal.id)?.forget_cancel();
        Ok(())
    }

    /// The owner objects to `proposal`. Any commit lets its proposer ask again under a new code, so
    /// only a cancel is sure to stop a deletion or a compaction. Returns whether it has cancelled.
    pub(in crate::node) fn cancel_if_destructive(
        &mut self,
        journal: &Journal,
        proposal: &Proposal,
    ) -> Result<bool> {
        let ends_waits = proposal.change().is_some_and(|it| journal.ended_by(it).next().is_some());
        if (proposal.destroys() || ends_waits) && self.env.device(journal).is_some() {
            return self.queue_cancel(journal).map(|_| true);
        }
        Ok(false)
    }

    /// Objects to each deletion and compaction that guardians are being asked about.
    pub(in crate::node::owner) fn object_to_destruction(
        &mut self,
        journal: &Journal,
    ) -> Result<()> {
        let poll = journal.poll(&mut self.env.rows)?;
        let destroying = poll.proposals.values().filter(|it| it.destroys());
        for question in destroying.filter_map(Proposal::question) {
            self.add_objection(journal, question)?;
        }
        Ok(())
    }

    /// Objects to the proposal of a deletion or compaction that this device no longer wants.
    pub(in crate::node) fn object_to_own(
        &mut self,
        journal: &Journal,
        open: &OpenOperation,
    ) -> Result<()> {
        let Some((epoch, seat)) = open.proposed else { return Ok(()) };
        let poll = journal.poll(&mut self.env.rows)?;
        let made = poll.made_by(seat).find(|(nonce, _)| *nonce == open.nonce);
        let question = made.and_then(|(_, proposal)| proposal.question());
        if !self.add_objection(journal, question.unwrap_or(Waiting::id_in(epoch + 1)))? {
            self.queue_cancel(journal)?;
        }
        Ok(())
    }

    /// Objects to a question, or to a compaction or deletion that waits. Returns whether there was room,
    /// since none that stands makes way. A cancel always fits, in the place of an earlier one.
    pub(in crate::node) fn add_objection(&mut self, journal: &Journal, id: Hash) -> Result<bool> {
        let (asked, waits) =
            (self.env.asked(journal)?, journal.names_of_waits(&mut self.env.rows)?);
        let record = self.env.vault.record(journal.id)?;
        // A store that is behind does not show all that is open.
        let is_open = |old: &Hash| {
            record.is_behind()
                || Opposition::is_cancel(old)
                || waits.contains(old)
                || *old == Waiting::id_in(journal.epoch.number + 1)
                || asked.iter().any(|(it, _)| it.question() == Some(*old))
        };
        let others =
            record.device.objections.iter().copied().filter(|old| *old != id && is_open(old));
        let mut objections = Vec::from_iter(others);
        if Opposition::is_cancel(&id) {
            objections.retain(|old| !Opposition::is_cancel(old));
        } else if objections.iter().filter(|old| !Opposition::is_cancel(old)).count()
            >= OBJECTIONS_MAX
        {
            return Ok(record.device.objections.contains(&id));
        }
        self.env.vault.device_mut(journal.id)?.object(id, objections);
        self.env.due.insert(journal.id);
        self.env.emit(crate::Event::Asked(journal.id));
        Ok(true)
    }

    /// The name of each device that has objections, with those. One that has been removed is marked,
    /// since guardians cannot tell whether a thief had it or removed it.
    pub(in crate::node) fn objectors(
        &mut self,
        journal: &Journal,
    ) -> Result<Vec<(String, Vec<Hash>)>> {
        let mut objectors = Vec::new();
        for (author, to) in journal.objections(&mut self.env.rows)? {
            if let Some(device) = journal.epoch.device(author) {
                objectors.push((self.env.card_of(journal, &device.seat)?.name, to));
            } else if let Some(former) = journal.former_device(&mut self.env.rows, author, &to)? {
                let mut phones = journal.epoch.devices.iter().map(|device| device.seat.phone());
                let is_seated = phones.any(|phone| phone == former.seat.phone());
                let name = self.env.first_card(journal.id, &former.seat).name;
                // A phone that was removed and added again is back in its owner's hands.
                match (is_seated, journal.removal_of(&mut self.env.rows, former.number)?) {
                    (true, Some(_)) => {}
                    (true, None) => objectors.push((name, to)),
                    (false, _) => objectors.push((format!("{name} (removed since)"), to)),
                }
            }
        }
        Ok(objectors)
    }

    /// Whether this device cancels, or objects to anything that waits.
    pub(in crate::node::owner) fn objects_to_waits(&mut self, journal: &Journal) -> Result<bool> {
        let named = self.own_objections(journal)?;
        journal.opposes_waits(&mut self.env.rows, &named)
    }

    /// The same, or to a compaction or deletion that is proposed.
    pub(in crate::node) fn opposes_destruction(&mut self, journal: &Journal) -> Result<bool> {
        let objections = self.own_objections(journal)?;
        if objections.is_empty() {
            return Ok(false);
        }
        let poll = journal.poll(&mut self.env.rows)?;
        let asked =
            poll.proposals.values().filter(|it| it.destroys()).filter_map(Proposal::question);
        let mut open = asked.chain([Waiting::id_in(journal.epoch.number + 1)]);
        Ok(open.any(|name| objections.contains(&name)) || self.objects_to_waits(journal)?)
    }

    /// Notes whether it does, since a wake must then reach all the journal's mailboxes.
    pub(in crate::node) fn note_objecting(&mut self, journal: &Journal) -> Result<()> {
        match self.env.device(journal).is_some() && self.opposes_destruction(journal)? {
            true => self.env.objecting.insert(journal.id),
            false => self.env.objecting.remove(&journal.id),
        };
        Ok(())
    }

    /// Says what this device objects to, if that has changed. It vouches for no fact, so a device
    /// that is catching up does it too.
    pub(in crate::node) fn publish_objections(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        self.note_objecting(journal)?;
        let Some(device) = self.env.device(journal) else { return Ok(()) };
        let (named, seat) = (self.own_objections(journal)?, device.seat.key);
        let said =
            journal.statement(&mut self.env.rows, Slot::new(0, Kind::Objections, seat, 0))?;
        // Until a new key has spoken, others go by what an earlier one said.
        let is_due = !named.is_empty()
            || (said.is_none() && journal.speaker(&mut self.env.rows, &device)?.is_some());
        let body = Body::Objections(named);
        if said.map_or(is_due, |said| said.body != body) {
            self.env.say(journal, seat, 0, body)?;
        }
        Ok(())
    }

    /// Its cancel, a compaction that has failed its check, and what its owner has objected to.
    fn own_objections(&self, journal: &Journal) -> Result<Vec<Hash>> {
        let name = |it: &OpenOperation| Opposition::name_of_cancel(it.first_epoch(), it.nonce);
        let mut named = Vec::from_iter(self.env.open_cancel_in(journal.id).map(name));
        let failed = journal.root.compactions.waiting.iter().find(|it| it.check == Check::Failed);
        named.extend(failed.map(Waiting::id));
        named.extend(&self.env.vault.record(journal.id)?.device.objections);
        named.truncate(REQUESTS_MAX);
        Ok(named)
    }
}

impl Env {
    /// Whether this device cancels or objects to a compaction or a deletion in journal `id`.
    pub(in crate::node) fn says_no_in(&self, id: JournalId) -> bool {
        self.objecting.contains(&id) || self.open_cancel_in(id).is_some()
    }

    /// The owner's last cancel, unless that has won.
    pub(in crate::node) fn open_cancel(&self) -> Option<&OpenOperation> {
        self.open_cancel_in(self.own_journal()?)
    }

    /// The same for journal `id`, which may be that of a former identity.
    pub(in crate::node) fn open_cancel_in(&self, id: JournalId) -> Option<&OpenOperation> {
        let open = match self.former().filter(|former| former.journal == id) {
            Some(former) => &former.open,
            None => self.own_journal().filter(|own| *own == id).map(|_| &self.vault.own().open)?,
        };
        open.iter().rfind(|it| matches!(it.intent, Intent::CancelCompactions) && !has_won(it))
    }
}

fn has_won(operation: &OpenOperation) -> bool {
    matches!(operation.state, OperationState::Committed(_))
}
