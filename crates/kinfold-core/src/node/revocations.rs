//! Ending the seats that a phone holds for other people, once its own owner has removed it.
//!
//! The phone may be in a thief's hands, so this cannot wait for it. It has left each seat's
//! revocation in its owner's journal, and the owner's other devices deliver those.

use std::collections::BTreeMap;

use super::env::timers::Timer;
use super::net::errands::Load;
use super::{Env, Node};
use crate::crypto::Signature;
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::HOLDERS_MAX;
use crate::proposal::Change;
use crate::statement::{Body, Kind, Section, Statement};
use crate::{Contact, Error, Invitation, JournalId, PeerKey, Result, Revocation, Role, SeatKey};

/// A device that stays online delivers the revocations again this often.
const ROUND_S: u64 = 10 * 60;

impl Node {
    /// Notes a list of relays that `peer` has handed over, and that this phone has no operator's key to
    /// check. It only takes revocations there, which are no secret.
    pub fn hear_of_relays(&mut self, peer: PeerKey, mut relays: Vec<Contact>) {
        relays.retain(Contact::is_dialable);
        self.net.hear_of_relays(&mut self.env, peer, relays);
    }

    /// On a device: the revocations that removed phones have left. It delivers them in each wake, but
    /// nobody confirms that, so each can also be handed to its journal's owner.
    pub fn revocations(&mut self) -> Result<Vec<Revocation>> {
        self.inspecting(|node, journal| {
            let (mut all, mut first) = (BTreeMap::new(), 0);
            loop {
                let (saves, _) = node.owner().removed_notes(journal, first)?;
                if saves.is_empty() {
                    return Ok(Vec::from_iter(all.into_values()));
                }
                first += saves.len() as u64;
                for save in &saves {
                    let Some(note) = node.owner().note(journal, save)? else { continue };
                    let (Invitation { journal, owner, .. }, seats) =
                        (note.invitation, note.revocations);
                    let name = (journal, encode(&seats));
                    all.entry(name).or_insert(Revocation { journal, owner, seats });
                }
            }
        })
    }

    /// On any member of its journal: takes a revocation that came by hand, and passes it on.
    pub fn take_revocation(&mut self, revocation: &Revocation) -> Result<()> {
        self.env.vault.record(revocation.journal)?;
        self.with(revocation.journal, |node, journal| {
            node.check_roster(journal)?;
            for seat in &revocation.seats {
                journal.offer_statement(&mut node.env.rows, &statement_of(*seat))?;
            }
            if !revocation.seats.iter().any(|(seat, _)| journal.is_revoked(*seat)) {
                return Err(Error::Refused(
                    "no seat in the roster has signed that revocation".into(),
                ));
            }
            node.env.due.insert(journal.id);
            node.keep_revocations(journal)
        })
    }

    /// On a device: delivers the revocations of removed phones, in each wake. Nobody confirms them:
    /// a mailbox may be wiped, or a ward may seat the phone at any later time.
    pub(super) fn deliver_revocations(&mut self, journal: &Journal) -> Result<()> {
        let device = &self.env.vault.record(journal.id)?.device;
        if !device.ready || self.env.device(journal).is_none() {
            return Ok(());
        }
        let before = device.revoking;
        let mut revoking = before;
        let looked = revoking.epoch.unwrap_or(0);
        if looked < journal.epoch.removal {
            revoking.epoch = Some(journal.epoch.removal);
            if self.env.has_removed_since(journal, looked)? {
                revoking = revoking.begun();
            }
        }
        let round = (journal.epoch.removal, self.env.steady_s() / ROUND_S);
        if revoking.has_begun()
            && self.net.errands.round != Some(round)
            && self.heard(journal.id).has_all_on_offer()
            && self.owner().has_opened(journal, &journal.root.settled)?
            && self.send_revocations(journal, round)?
        {
            self.env.arm(Timer::Due(journal.id), ROUND_S * 1000);
        }
        self.net.retry_errands(&mut self.env, journal.id);
        if revoking != before {
            self.env.vault.device_mut(journal.id)?.advance_revoking(revoking);
        }
        Ok(())
    }

    /// On a successor's device: begins to deliver those that it has inherited, as after a removal (R20).
    pub(super) fn inherit_revocations(&mut self, journal: &Journal) -> Result<()> {
        let revoking = self.env.vault.record(journal.id)?.device.revoking;
        if !revoking.has_begun() && self.owner().has_inherited_notes(journal)? {
            self.env.vault.device_mut(journal.id)?.advance_revoking(revoking.begun());
            self.env.due.insert(journal.id);
        }
        Ok(())
    }

    /// Sends those of the notes whose turn it is, so that no number of a thief's notes keeps another
    /// out. Returns whether there are any notes.
    fn send_revocations(&mut self, journal: &Journal, round: (u64, u64)) -> Result<bool> {
        let first = self.env.vault.record(journal.id)?.device.next_note;
        let ((saves, count), mut load) =
            (self.owner().removed_notes(journal, first)?, Load::default());
        let mut next = first;
        for save in &saves {
            if load.is_full() {
                break;
            }
            next += 1;
            if let Some(note) = self.owner().note(journal, save)? {
                let revocations = note.revocations.into_iter().map(statement_of).collect();
                self.net.add_errand(&self.env, &mut load, (revocations, note.invitation));
            }
        }
        let next = if next < count { next } else { 0 };
        if next != first {
            self.env.vault.device_mut(journal.id)?.send_notes_up_to(next);
        }
        self.net.begin_errands(&mut self.env, round, load);
        Ok(count > 0)
    }

    /// On a holder: gives up its seats if it has heard of its own removal, in case that left no
    /// revocations behind. Once its seat is revoked, it leaves as if it had resigned.
    pub(super) fn heed_removal(&mut self, journal: &mut Journal) -> Result<()> {
        if self.env.own_journal() == Some(journal.id) {
            self.revoke_if_removed(journal)?;
        }
        self.keep_revocations(journal)?;
        let record = self.env.vault.record(journal.id)?;
        if record.role == Role::Device {
            return Ok(());
        }
        let own = self.env.own_journal().map(|own| self.env.vault.record(own)).transpose()?;
        if own.is_some_and(|own| own.has_left() && !own.is_deleted()) {
            self.revoke_own_seats(journal.id)?;
            self.keep_revocations(journal)?;
        }
        let record = self.env.vault.record(journal.id)?;
        let stays = journal.root.chain < record.chain.max(1)
            || record.unseated.is_some()
            || record.has_resigned();
        if !stays && record.role == Role::Guardian && self.is_revoked_in(journal)? {
            self.resign(journal.id)?;
        }
        Ok(())
    }

    /// A removed device does not retire while it has accepted a seat that it may still get. It gives up
    /// its seats as a holder all the same, but not one that it may have accepted for the time after.
    fn revoke_if_removed(&mut self, own: &Journal) -> Result<()> {
        let record = self.env.vault.record(own.id)?;
        if record.unseated.is_none()
            || record.seat_in(&own.epoch).is_some()
            || own.root.chain < record.chain
        {
            return Ok(());
        }
        let mut is_removed = false;
        for seat in &record.seats {
            is_removed |= own.was_seated(&mut self.env.rows, *seat)?;
        }
        for id in self.env.journals().into_iter().filter(|_| is_removed) {
            let record = self.env.vault.record(id)?;
            if record.role != Role::Device && (record.invited.is_none() || record.is_noted()) {
                self.revoke_own_seats(id)?;
            }
        }
        Ok(())
    }

    fn revoke_own_seats(&mut self, id: JournalId) -> Result<()> {
        let record = self.env.vault.record(id)?;
        if record.noted.is_some() {
            let seats = record.seats.clone();
            let signed = seats.into_iter().map(|seat| self.owner().revocation(id, seat));
            let signed = signed.collect::<Result<Vec<_>>>()?;
            self.env.vault.record_mut(id)?.revoke_own_seats(signed);
            self.env.due.insert(id);
        }
        Ok(())
    }

    /// Keeps the journal's revocations in the vault, and puts them back in a store that has lost them.
    /// A stolen phone's yes would otherwise count again, until they are next delivered.
    fn keep_revocations(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if record.has_left() || journal.root.chain == 0 {
            return Ok(());
        }
        let mut kept = Vec::new();
        for revocation in &record.revoked {
            if !journal.is_revoked(revocation.author) {
                journal.keep_statement(&mut self.env.rows, revocation)?;
            }
            // A commit that is still to come may seat it.
            if journal.is_revoked(revocation.author)
                || !journal.was_seated(&mut self.env.rows, revocation.author)?
            {
                kept.push(revocation.clone());
            }
        }
        // A thief could propose and revoke seats without end, so the oldest of those go.
        let is_spare =
            |it: &Statement| !journal.is_revoked(it.author) && !record.seats.contains(&it.author);
        let excess = kept.iter().filter(|it| is_spare(it)).count().saturating_sub(HOLDERS_MAX);
        if journal.root.chain >= record.chain {
            kept.extract_if(.., |it| is_spare(it)).take(excess).for_each(drop);
        }
        for said in journal.statements(&mut self.env.rows, Section::STANDING, Kind::Revoked)? {
            kept.extend(kept.iter().all(|it| it.author != said.author).then_some(said));
        }
        if kept != record.revoked {
            self.env.vault.record_mut(journal.id)?.keep_revocations(kept);
        }
        Ok(())
    }

    /// Whether this phone's seat in the roster is revoked.
    pub(super) fn is_revoked_in(&self, journal: &Journal) -> Result<bool> {
        let seat = self.env.vault.record(journal.id)?.seat_in(&journal.epoch);
        Ok(seat.is_some_and(|(_, seat)| journal.is_revoked(seat)))
    }
}

impl Env {
    /// Whether a commit since `epoch` took a phone out, and did not only replace its key.
    pub(super) fn has_removed_since(&mut self, journal: &Journal, epoch: u64) -> Result<bool> {
        for number in (epoch..journal.epoch.removal).rev() {
            let winner = journal.winner(&mut self.rows, number)?;
            if matches!(winner.change(), None | Some(Change::RemoveDevice(_))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn statement_of((seat, signature): (SeatKey, Signature)) -> Statement {
    Statement { signature, ..Statement::new(seat, 0, 0, Body::Revoked) }
}
