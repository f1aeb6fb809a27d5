//! Leaving a roster: when a phone may stop following a journal and drop its data (R10).
//!
//! What a phone owes follows from the chain and its own keys, and never from the role that it last
//! noted: it may have slept through any number of guardian changes.

use crate::journal::{Journal, Kept};
use crate::limits::GRACE_S;
use crate::node::Guardian;
use crate::node::env::heard::Want;
use crate::node::env::record::{Notice, Record};
use crate::proposal::{Change, Proposal};
use crate::roster::Seat;
use crate::{Error, JournalId, Result, Role};

impl Notice {
    /// The wall time until which its stance says that it keeps the data.
    pub(super) fn until_s(self) -> u64 {
        if self.drops() { 0 } else { u64::MAX }
    }

    fn drops(self) -> bool {
        matches!(self, Self::Drops | Self::DropsNow)
    }
}

impl Guardian<'_> {
    /// Gives notice. A second notice to drop the data no longer waits to be heard, and one to keep
    /// it takes that back.
    pub(in crate::node) fn resign(&mut self, id: JournalId, drops: bool) -> Result<()> {
        let record = self.env.vault.record(id)?;
        if record.role == Role::Device {
            let why = "a device cannot resign; another device can remove it";
            return Err(Error::Refused(why.into()));
        }
        if record.has_left() {
            return self.env.vault.record_mut(id).map(Record::retire);
        }
        let notice = match (record.guardian.notice, drops) {
            (_, false) => Notice::Keeps,
            (None | Some(Notice::Keeps | Notice::StaysAsFriend), true) => Notice::Drops,
            (Some(_), true) => Notice::DropsNow,
        };
        self.env.vault.guardian_mut(id)?.give_notice(notice);
        self.env.due.insert(id);
        Ok(())
    }

    /// Whether this phone is about to drop its copy. It then vouches for nothing more: it gives no
    /// receipt, closing or proof, and takes nothing over.
    pub(super) fn is_to_drop(&self, id: JournalId) -> Result<bool> {
        Ok(self.env.vault.record(id)?.guardian.notice.is_some_and(Notice::drops))
    }

    pub(in crate::node) fn retire_if_free(&mut self, journal: &mut Journal) -> Result<()> {
        if self.env.vault.record(journal.id)?.has_left() || !self.wait_to_be_free(journal)? {
            return Ok(());
        }
        if self.env.own_journal() == Some(journal.id) && !self.has_had_seat(journal)? {
            self.forget_notes()?;
        }
        let record = self.env.vault.record_mut(journal.id)?;
        let has_accepted = record.unseated.is_some();
        record.be_relieved();
        if record.role != Role::Device {
            // A change that has yet to leave the owner's phone may name it.
            if has_accepted {
                self.env.disown_erased_keys(journal.id)?;
            }
            if journal.root.number != 0 {
                self.keep_only_commits(journal)?;
            }
            self.env.due.extend(self.env.own_journal());
        } else {
            self.env.forget_admitted(journal)?;
            // The seats that it holds for others end with this one.
            self.env.due.extend(self.env.journals());
        }
        self.heard.want(self.env, Want::ReviewAccess);
        Ok(())
    }

    fn has_had_seat(&mut self, journal: &Journal) -> Result<bool> {
        for key in self.env.vault.record(journal.id)?.keys() {
            if journal.was_seated(&mut self.env.rows, *key)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A phone that leaves its own journal revokes the seats that it has noted there. If it never had a
    /// seat, the notes are those of an earlier identity, and nobody has removed it.
    fn forget_notes(&mut self) -> Result<()> {
        for id in self.env.journals() {
            self.env.vault.record_mut(id)?.write_note(None);
        }
        Ok(())
    }

    /// Drops every fact and statement of the journal.
    pub(in crate::node) fn keep_only_commits(&mut self, journal: &mut Journal) -> Result<()> {
        let (old, new) = (journal.root.number, self.env.totals.allocate());
        match Journal::rebuild(&mut self.env.rows, old, new, Kept::COMMITS)? {
            Some(rebuilt) => *journal = rebuilt,
            // Without a genesis no row is left, so no summary may name one.
            None => journal.set_aside(&mut self.env.rows)?,
        }
        Ok(())
    }

    /// Whether this phone has no seat or has given it up, and nobody counts on its keys or facts.
    fn wait_to_be_free(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        let notice = record.guardian.notice;
        if self.is_to_drop(journal.id)? {
            return Ok(notice == Some(Notice::DropsNow) || !self.owes_notice(journal)?);
        }
        let stays = journal.root.chain == 0
            || record.unseated.is_some()
            || record.seat_in(&journal.epoch).is_some()
            // The roster that a stale vault came with may be from before a later seat.
            || record.is_stale() && !self.heard.has_drained
            || journal.epoch.seats().any(|(_, seat)| record.lost.contains(&seat.key));
        if stays && !record.has_resigned() {
            return Ok(false);
        }
        let is_relieved = !self.has_been_replaced(journal)? || self.wait_for_relief(journal)?;
        Ok(is_relieved && !(stays && self.may_be_guardian(journal)?))
    }

    /// Whether the owner has yet to be told that this guardian drops its copy. Only a seat in the
    /// roster can say that for good, so a phone that may still get one keeps its keys until it knows.
    fn owes_notice(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        let seat = record.guardian_in(&journal.epoch.circle).map(|(_, seat)| seat);
        let has_other_key =
            record.unseated.is_some() || (seat.is_none() && !record.seats.is_empty());
        if has_other_key && self.may_be_newcomer(journal)? {
            return Ok(true);
        }
        let Some(seat) = seat.filter(|seat| !journal.is_revoked(*seat)) else { return Ok(false) };
        let mut stances = journal.stances(&mut self.env.rows)?.into_iter();
        let is_said = stances
            .any(|(by, said)| by == seat && said.resigned_until_s == Some(Notice::Drops.until_s()));
        let devices = journal.epoch.devices.iter().map(|device| device.seat.phone());
        let is_heard = (self.env.home_of(journal.id).chain(devices))
            .any(|it| self.heard.level_peers.contains(&it));
        if !is_heard {
            self.heard.want(self.env, Want::SharedPeer);
        }
        Ok(!(is_said && is_heard))
    }

    /// Whether this phone has a guardian's seat, or may have been given one that it has not heard of.
    fn may_be_guardian(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        let is_seated = record.keys().any(|key| journal.epoch.circle.guardian(*key).is_some());
        Ok(is_seated || self.may_be_newcomer(journal)?)
    }

    /// Whether a genesis or a guardian change that this phone does not hold yet may seat it.
    fn may_be_newcomer(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        let is_own = |seat: &Seat| {
            record.keys().any(|key| *key == seat.key)
                && journal.epoch.circle.guardian(seat.key).is_none()
        };
        // A guardian change needs a newcomer's word, but a genesis needs none.
        let mut may_be_seated = journal.root.chain == 0
            && (record.seats.len() > 1 || matches!(record.invited, Some((Role::Guardian, _))));
        for key in record.seats.iter().filter(|_| record.version > 0) {
            may_be_seated |= !journal.was_seated(&mut self.env.rows, *key)?;
        }
        // A change that has yet to leave the owner's phone would wait for that word in vain.
        let is_awaited = record.unseated.is_some()
            && record.seat_in(&journal.epoch).is_some()
            && matches!(record.invited, Some((Role::Guardian, _)));
        let is_recent = record.invited.is_some_and(|(_, chain)| chain >= journal.root.chain);
        if is_awaited && is_recent && !self.is_to_drop(journal.id)? {
            return Ok(true);
        }
        if record.role == Role::Friend && !(may_be_seated || is_awaited) && !record.is_stale() {
            return Ok(false);
        }
        // Only a later commit shows that no change which it has confirmed can still win.
        let known = record.chain.max(record.invited.map_or(0, |(_, chain)| chain));
        if self.heard.denied_chain.is_some_and(|chain| chain > known) {
            return Ok(false);
        }
        let seats_it = |it: &Proposal| matches!(it.change(), Some(Change::Deal { circle, .. }) if circle.guardians.iter().any(is_own));
        // Unless it is behind, it holds each change that it has confirmed in this epoch.
        let is_current = journal.root.chain >= record.chain.max(1) + u64::from(record.is_behind())
            && self.heard.has_drained;
        // One that is to drop its copy takes the word of a peer that has all the commits it knows of.
        let shown_chain =
            self.heard.denied_chain.or(self.heard.has_drained.then_some(journal.root.chain));
        let has_asked = self.is_to_drop(journal.id)? && shown_chain >= Some(known.max(1));
        Ok(!(is_current || has_asked)
            || journal.poll(&mut self.env.rows)?.proposals.values().any(seats_it))
    }

    /// Whether a guardian change has ended a guardian's seat of this phone.
    fn has_been_replaced(&mut self, journal: &Journal) -> Result<bool> {
        let (role, phone) =
            (self.env.vault.record(journal.id)?.role, self.env.vault.phone().public());
        let mut dealt = journal.epoch.dealt;
        while dealt > 0 && role != Role::Device {
            let leavers = journal.epoch_at(&mut self.env.rows, dealt)?.leavers;
            if leavers.iter().any(|seat| seat.phone().0 == phone) {
                return Ok(true);
            }
            dealt = journal.epoch_at(&mut self.env.rows, dealt - 1)?.dealt;
        }
        Ok(false)
    }

    /// Whether a peer has answered since this leaver cleared the waits, if it has cleared any (R17).
    fn wait_for_parting_word(&mut self, journal: &Journal) -> Result<bool> {
        if self.env.parting_word(journal)?.is_none() {
            return Ok(true);
        }
        let before = self.env.vault.record(journal.id)?.guardian.free_at_s;
        let at_s = before.unwrap_or(u64::MAX).min(self.env.end_of_wait(0));
        if before != Some(at_s) {
            self.env.vault.guardian_mut(journal.id)?.wait_for_relief(Some(at_s));
        }
        Ok(self.heard.wait_until(self.env, at_s) && self.wait_to_be_heard(journal.id)?)
    }

    /// Whether a quorum of the new guardians holds the data, and either all have taken over or it has
    /// held the data for 30 days.
    fn wait_for_relief(&mut self, journal: &Journal) -> Result<bool> {
        let relievers = journal.relievers(&mut self.env.rows)?;
        // From then on a leaver is not told who has caught up.
        if journal.root.leavers_free {
            return Ok(
                relievers.len() >= journal.epoch.quorum() && self.wait_for_parting_word(journal)?
            );
        }
        let mut holders = 0;
        for seat in relievers {
            holders += usize::from(journal.needs_of(&mut self.env.rows, seat)?.is_none());
        }
        let free_at_s = self.env.vault.record(journal.id)?.guardian.free_at_s;
        // The days of an earlier guardian change count for nothing in a later one.
        let due_s = (holders >= journal.epoch.quorum())
            .then(|| free_at_s.unwrap_or(self.env.end_of_wait(GRACE_S)));
        if due_s != free_at_s {
            self.env.vault.guardian_mut(journal.id)?.wait_for_relief(due_s);
        }
        // One of them may have failed while this phone slept.
        Ok(due_s.is_some_and(|at_s| self.heard.wait_until(self.env, at_s))
            && self.wait_to_be_heard(journal.id)?
            && !self.heard.put_off_vote(self.env))
    }
}
