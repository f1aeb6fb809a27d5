//! Everything that a phone does for one journal without being asked, and how it signs.

use super::env::calm::Dutiful;
use super::env::record::Notice;
use super::env::standing::{MaySign, Standing};
use super::env::timers::Timer;
use super::owner::values::wards::{CONTEXT, Note};

use super::{Env, Node};
use crate::journal::Journal;
use crate::rows::{Dirty, RowKey, Table};
use crate::statement::{Body, Statement};
use crate::{Event, Invitation, JournalId, Result, Role, Scope, SeatKey};

impl Dutiful for Node {
    fn env(&mut self) -> &mut Env {
        &mut self.env
    }

    fn was_calm(&self, journal: &Journal) -> bool {
        self.net.is_calm(journal.id)
    }
}

impl Node {
    /// Does the duties of a journal that is due, or the few of one that was only nudged.
    pub(super) fn pass_over_duties(&mut self, id: JournalId) -> Result<()> {
        self.net.nudged.remove(&id);
        if !self.env.due.remove(&id)
            && self.net.is_calm(id)
            && self.cache.get(id).is_some_and(|it| self.env.has_nothing_open(it))
        {
            return self.tend(id);
        }
        self.net.set_calm(id, false);
        self.tend(id)?;
        let is_calm = self.has_calmed(id)?;
        self.net.set_calm(id, is_calm);
        Ok(())
    }

    /// Whether a journal is calm, now that all its duties are done.
    fn has_calmed(&mut self, id: JournalId) -> Result<bool> {
        let Some(journal) = self.cache.get(id) else { return Ok(false) };
        if !self.heard(id).has_fetched
            || self.env.due.contains(&id)
            || !self.env.has_nothing_open(journal)
        {
            return Ok(false);
        }
        if self.env.own_journal() == Some(id) {
            for row in [RowKey::of_astray_key(id), RowKey::new(0, Table::ParkedWrites).bytes(&id.0)]
            {
                if self.env.rows.first_bytes(&row, &row.clone().end())?.is_some() {
                    return Ok(false);
                }
            }
        }
        Ok(journal.poll(&mut self.env.rows)?.proposals.is_empty()
            && !journal.opposition(&mut self.env.rows)?.objects
            && self.env.parked(id)?.is_empty())
    }

    /// Does every step that what the phone holds allows.
    pub(super) fn do_duties(&mut self, journal: &mut Journal) -> Result<()> {
        if self.env.standing(journal.id).is_repairing() {
            return Ok(());
        }
        self.drop_released(journal)?;
        if self.env.own_journal() == Some(journal.id) {
            self.owner().replace_stuck_base(journal)?;
        }
        if !self.env.standing(journal.id).takes_part() {
            return Ok(());
        }
        if journal.epoch.has_ended() || self.env.vault.record(journal.id)?.is_deleted() {
            return self.keep_deleted(journal);
        }
        let record = self.env.vault.record(journal.id)?;
        // It left, and then its data folder was put back. Nobody would ever tell it to let go again.
        if record.has_let_go() && journal.fact_count() > 0 {
            self.guardian(journal.id).keep_only_commits(journal)?;
        }
        self.unless_calm(journal, |node, journal| {
            node.follow_roster(journal)?;
            node.notice_forgotten_seat(journal)
        })?;
        self.net.stirred.insert(journal.id);
        if self.env.own_journal() == Some(journal.id) {
            self.owner().gather_keys(journal)?;
            self.index_hearsay(journal)?;
            self.net.note_waiting_values(&mut self.env, journal)?;
        }
        self.repairer().catch_up(journal)?;
        self.unless_calm(journal, Self::heed_removal)?;

        if self.env.standing(journal.id) == Standing::Behind {
            self.guard_while_behind(journal)?;
        }
        if journal.epoch.has_ended() {
            return self.keep_deleted(journal);
        }
        if self.env.standing(journal.id) == Standing::Behind {
            return self.act_while_behind(journal);
        }
        let may_sign = self.may_sign(journal);
        self.unless_calm(journal, |node, journal| {
            node.keep_cards(journal, may_sign)?;
            if let Some(proof) = may_sign {
                node.report_lost_seat(journal, proof)?;
                node.report_behind(journal, proof)?;
            }
            Ok(())
        })?;
        if let Some(proof) = may_sign {
            self.answer_report(journal, proof)?;
            let mut guardian = self.guardian(journal.id);
            guardian.report_room(journal, proof)?;
            guardian.guard(journal, proof)?;
        }
        if journal.epoch.has_ended() {
            return self.keep_deleted(journal);
        }
        self.unless_calm(journal, |node, it| node.guardian(it.id).keep_grounds(it))?;
        if self.env.own_journal() == Some(journal.id) {
            let challenged = self.env.vault.record(journal.id)?.device.challenged;
            self.owner().serve_owner(journal, may_sign)?;
            self.state.has_new_view |= self.net.online;
            self.deliver_revocations(journal)?;
            if self.env.vault.record(journal.id).is_ok_and(|it| it.device.challenged != challenged)
            {
                self.warn_of_margin(journal)?;
            }
        }
        self.unless_calm(journal, |node, it| node.guardian(it.id).retire_if_free(it))
    }

    /// Indexes the new facts. If they wait for a commit, then so does their index, until it is read.
    fn index_hearsay(&mut self, journal: &mut Journal) -> Result<()> {
        let before = self.env.rows.dirty;
        self.owner().index_in_batches(journal)?;
        if before == Dirty::Hearsay && self.env.rows.dirty == Dirty::Yes {
            (self.env.rows.dirty, self.env.index_unsynced) = (before, true);
        }
        Ok(())
    }

    /// What a phone may do though it lacks what its seat vouched for, and may never get it: take a
    /// fresh seat, which has vouched for nothing, hold no deal up, and notice that it has no seat left (R14).
    fn act_while_behind(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if journal.root.chain < record.chain.max(1) || record.has_left() {
            // Nobody gives the commits back to a phone that never got its seat, but it may resign.
            let drops = record.guardian.notice == Some(Notice::DropsNow);
            return if drops || self.net.is_turned_away(&self.env, journal.id) {
                self.guardian(journal.id).retire_if_free(journal)
            } else {
                Ok(())
            };
        }
        let seated = record.seat_in(&journal.epoch).is_some();
        if let Some(proof) = self.may_sign(journal) {
            self.guardian(journal.id).confirm_deals(journal, proof)?;
            self.guardian(journal.id).give_bare_seal_keys(journal, proof)?;
            self.report_lost_seat(journal, proof)?;
            self.report_behind(journal, proof)?;
            self.guardian(journal.id).report_room(journal, proof)?;
            self.owner().object_while_behind(journal, proof)?;
            self.owner().remove_while_behind(journal, proof)?;
            self.owner().publish_dropping(journal, proof)?;
        }
        if !seated && self.env.own_journal() == Some(journal.id) {
            self.owner().serve_owner(journal, None)?;
        }
        self.guardian(journal.id).retire_if_free(journal)
    }

    /// A seat that this phone took after its vault was copied is lost too.
    fn notice_forgotten_seat(&mut self, journal: &Journal) -> Result<()> {
        let (record, phone) = (self.env.vault.record(journal.id)?, self.env.vault.phone().public());
        let mut seats = journal.epoch.seats().map(|(_, seat)| seat);
        if let Some(seat) = seats.find(|seat| seat.phone().0 == phone)
            && journal.root.chain >= record.chain
            && !record.has_left()
            && !record.seats.contains(&seat.key)
            && !record.lost.contains(&seat.key)
        {
            self.env
                .vault
                .record_mut(journal.id)?
                .lose_forgotten_seat(seat.key, journal.root.chain);
            self.env.emit(Event::SeatLost(journal.id));
        }
        Ok(())
    }

    fn report_lost_seat(&mut self, journal: &mut Journal, _: MaySign) -> Result<()> {
        let lost = self.env.vault.record(journal.id)?.lost.iter();
        if let Some(seat) = lost.copied().find(|seat| journal.epoch.seat(*seat).is_some())
            && let Some(version) = journal.unreported_version(&mut self.env.rows, seat)?
        {
            let statement = Statement::new(seat, 0, version, Body::SeatLost);
            journal.keep_statement(
                &mut self.env.rows,
                &statement.sign(journal.id, self.env.vault.phone()),
            )?;
        }
        Ok(())
    }

    /// Keeps the record's role in line with the roster.
    fn follow_roster(&mut self, journal: &Journal) -> Result<()> {
        let (record, epoch) = (self.env.vault.record(journal.id)?, &journal.epoch);
        if journal.root.chain == 0 || journal.root.chain < record.chain {
            return Ok(());
        }
        let seated = match record.unseated {
            Some(seat) => journal.was_seated(&mut self.env.rows, seat)?,
            None => false,
        };
        let seat = record.seat_in(epoch);
        let role = seat.map_or(record.role, |(role, _)| role);
        // It took this seat after it was found stale, so all that it showed came before.
        let is_renewed = record.is_stale() && (seated || seat.is_some());
        if seated || is_renewed || role != record.role || record.identity.is_none() {
            let record = self.env.vault.record_mut(journal.id)?;
            let fresh = record.follow_roster(role, epoch.identity, seated);
            if seat.is_some() || is_renewed {
                record.recall_all(journal.root.chain);
            }
            if role != Role::Device {
                self.env.due.extend(self.env.own_journal());
                fresh
                    .into_iter()
                    .try_for_each(|fresh| self.guardian(journal.id).begin_seat(journal, fresh))?;
            }
        }
        Ok(())
    }

    /// Gives out again what it has signed, and goes back to its duties as soon as it holds all that
    /// it has vouched for. Only its view waits for more.
    pub(super) fn guard_while_behind(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if !record.is_holder() {
            return Ok(());
        }
        self.guardian(journal.id).restore_vote(journal)?;
        journal.try_commit(&mut self.env.rows)?;
        self.repairer().catch_up(journal)?;
        if self.env.standing(journal.id) == Standing::Behind
            && let Some(proof) = self.may_sign(journal)
            && self.guardian(journal.id).holds_all_vouched(journal)?
        {
            self.guardian(journal.id).guard(journal, proof)?;
            self.guardian(journal.id).keep_grounds(journal)?;
            self.repairer().catch_up(journal)?;
        }
        self.net.fetch_vouched(&mut self.env, journal)
    }

    /// Tells the owner that this guardian is leaving. It keeps its duties and the data until it has
    /// been replaced, and the new guardians have taken over. A phone that is only a friend promises
    /// nothing, so it leaves at once and tells nobody.
    pub fn resign(&mut self, journal: JournalId) -> Result<()> {
        self.guardian(journal).resign(journal, false)
    }

    /// The same, but it drops the data and its keys in the wake that passes this on, though the
    /// owner may then be left with too few guardians. A second call drops them at once.
    pub fn resign_and_drop(&mut self, journal: JournalId) -> Result<()> {
        self.guardian(journal).resign(journal, true)
    }

    /// The journal of the identity of which this phone is, or is becoming, a device.
    pub fn own_journal(&self) -> Option<JournalId> {
        self.env.own_journal()
    }

    /// The journals that one of this person's devices held and this phone does not. Accept each
    /// invitation again, and hand the acceptance to its owner, who seats this phone.
    pub fn wards(&mut self) -> Result<Vec<Invitation>> {
        let noted = self.inspecting(|node, journal| {
            let mut wards = Vec::new();
            for entry in
                node.owner().entries(journal, CONTEXT, "", None, usize::MAX, Scope::Latest)?
            {
                // Another of this person's devices still has the seat that it noted.
                let mut devices = journal.epoch.devices.iter();
                if devices.any(|device| entry.key.name.ends_with(&device.seat.phone().to_string()))
                {
                    continue;
                }
                let note = Note::read(&node.owner().value(journal, &entry.versions[0])?);
                wards.extend(note);
            }
            Ok(wards)
        })?;
        let mut wards: Vec<Invitation> = Vec::new();
        for note in noted {
            let is_new = wards.iter().all(|it| it.journal != note.invitation.journal);
            if is_new && self.lacks_seat_for(&note)? {
                wards.push(note.invitation);
            }
        }
        Ok(wards)
    }

    /// Whether this phone neither has nor awaits a seat that is as good as the noted one, nor has outlasted that.
    fn lacks_seat_for(&mut self, Note { invitation: ward, revocations }: &Note) -> Result<bool> {
        let Ok(record) = self.env.vault.record(ward.journal) else { return Ok(true) };
        if record.is_deleted() {
            return Ok(false);
        }
        if record.has_left() {
            return self.with(ward.journal, |node, journal| {
                let mut was_seated = false;
                for (seat, _) in revocations {
                    was_seated |= journal.was_seated(&mut node.env.rows, *seat)?;
                }
                Ok(!was_seated || revocations.iter().any(|it| journal.epoch.seat(it.0).is_some()))
            });
        }
        self.with(ward.journal, |node, journal| {
            let record = node.env.vault.record(journal.id)?;
            Ok(record.unseated.is_none()
                && journal.root.chain >= record.chain
                && record.seat_in(&journal.epoch).is_none_or(|(role, _)| role > ward.role))
        })
    }
}

impl Env {
    /// Signs and stores a statement. It leaves only after the vault remembers its version.
    pub(super) fn say(
        &mut self,
        journal: &mut Journal,
        author: SeatKey,
        epoch: u64,
        body: Body,
    ) -> Result<Statement> {
        // Key shares bind nobody, so they may be given again and need no write to the vault.
        let version = if let Body::KeyShares { .. } = body {
            0
        } else {
            self.vault.note_statement(journal.id, journal.root.chain)?
        };
        let statement = Statement::new(author, epoch, version, body);
        let statement = statement.sign(journal.id, self.vault.secret(author)?);
        journal.keep_statement(&mut self.rows, &statement)?;
        Ok(statement)
    }

    /// The vault is stale, and there is one for all journals (R15).
    pub(super) fn lose_all_seats(&mut self) -> Result<()> {
        self.journals().into_iter().try_for_each(|id| self.lose_seats(id))
    }

    /// The same, since a peer has shown it in the journal `shown`. Such a proof must take one of the vault's own keys
    /// to make, or a ward could cost this phone its seats for others. A draft may be younger than the snapshot,
    /// and nobody could seat it again, so it needs a proof of its own.
    pub(super) fn heed_proof(&mut self, shown: JournalId) -> Result<()> {
        let mut ids = self.journals();
        ids.retain(|id| *id == shown || !self.is_draft(*id));
        ids.into_iter().try_for_each(|id| self.lose_seats(id))
    }

    pub(super) fn lose_seats(&mut self, id: JournalId) -> Result<()> {
        let record = self.vault.record_mut(id)?;
        let had_seats = !record.seats.is_empty();
        // With none, it may still have had one since, and shown more.
        record.lose_seats();
        if had_seats {
            self.vault.begin_search();
            self.arm(Timer::Search, 0);
            self.emit(Event::SeatLost(id));
            self.due.insert(id);
        }
        if self.own_journal() == Some(id) {
            self.refuse_all("this phone's vault was stale, so it cannot follow this to its end; another device shows whether it took effect");
        }
        Ok(())
    }
}
