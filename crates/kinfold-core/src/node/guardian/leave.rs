//! Leaving a roster: when a phone may stop following a journal and drop its data (R10).
//!
//! What a phone owes follows from the chain and its own keys, and never from the role that it last
//! noted: it may have slept through any number of guardian changes.

use crate::journal::{Journal, Kept};
use crate::limits::GRACE_S;
use crate::node::Guardian;
use crate::node::home::record::GuardianRecord;
use crate::node::questions::UNTIMED;
use crate::{Result, Role, SeatKey};

impl Guardian<'_> {
    /// Starts a notice once a peer is there to hear of it, so that none runs out unheard. A phone
    /// that has confirmed no seat, or whose mailboxes know of none, has nobody to tell. It begins
    /// again if it gets one.
    pub(in crate::node) fn start_notice(&mut self, journal: &Journal) -> Result<()> {
        let (id, record) = (journal.id, self.home.keeper.record(journal.id)?);
        let is_seatless = (journal.root.chain >= record.chain
            || self.net.is_turned_away(self.home, id))
            && record.seat_in(&journal.epoch).is_none();
        let is_seatless = is_seatless && (record.version == 0 || self.net.is_denied(id));
        if record.guardian.resigned_until_s == Some(UNTIMED)
            && (is_seatless || (self.is_heard(id)? && self.net.is_in_touch(id)))
        {
            self.home.keeper.record_mut(id)?.guardian.resigned_until_s =
                Some(self.home.end_of_wait(GRACE_S));
        }
        Ok(())
    }

    /// The end of this guardian's notice as a wall time. It says that once, or each change to its
    /// clock would be news.
    pub(super) fn notice_to_publish(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<Option<u64>> {
        let until_s = self.home.keeper.record(journal.id)?.guardian.resigned_until_s;
        let Some(until_s) = until_s.filter(|until_s| *until_s != UNTIMED) else {
            return Ok(until_s);
        };
        let own = journal.stances(&mut self.home.rows)?.into_iter().find(|(by, _)| *by == seat);
        let said_s =
            own.and_then(|(_, stance)| stance.resigned_until_s).filter(|at_s| *at_s != UNTIMED);
        Ok(said_s.or(Some(self.home.wall_of(until_s))))
    }

    pub(in crate::node) fn retire_if_free(&mut self, journal: &mut Journal) -> Result<()> {
        if self.home.keeper.record(journal.id)?.retired || !self.is_free(journal)? {
            return Ok(());
        }
        let record = self.home.keeper.record_mut(journal.id)?;
        record.retire();
        (record.unseated, record.contacts) = (None, Vec::new());
        record.guardian = GuardianRecord::default();
        if record.role != Role::Device {
            // Only the commits stay, so this phone can no longer show the view that it showed.
            record.behind = true;
            if journal.root.number != 0 {
                self.keep_only_commits(journal)?;
            }
            self.home.due.extend(self.home.own_journal());
        } else {
            self.home.forget_admitted(journal)?;
            // The seats that it holds for others end with this one.
            self.home.due.extend(self.home.journals());
        }
        self.net.review_access(self.home, journal)
    }

    /// Drops every fact and statement of the journal.
    pub(in crate::node) fn keep_only_commits(&mut self, journal: &mut Journal) -> Result<()> {
        let (old, new) = (journal.root.number, self.home.totals.allocate());
        let rebuilt = Journal::rebuild(&mut self.home.rows, old, new, Kept::COMMITS)?;
        *journal = rebuilt.unwrap_or_else(|| Journal::empty(journal.id));
        Ok(())
    }

    /// Whether this phone has no seat or has given it up, and nobody counts on its keys or facts.
    fn is_free(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.home.keeper.record(journal.id)?;
        let notice = record.guardian.resigned_until_s;
        let stays = journal.root.chain == 0
            || record.unseated.is_some()
            || record.seat_in(&journal.epoch).is_some()
            // The roster that a stale vault came with may be from before a later seat.
            || record.is_stale() && !self.net.has_drained(journal.id)
            || journal.epoch.seats().any(|(_, seat)| record.lost.contains(&seat.key));
        if stays && notice.is_none() {
            return Ok(false);
        }
        let is_relieved = !self.has_been_replaced(journal)? || self.is_relieved(journal)?;
        let Some(until_s) = notice.filter(|_| stays) else { return Ok(is_relieved) };
        let is_over = self.net.has_waited(self.home, journal.id, until_s);
        let is_long_over =
            is_over && self.net.has_waited(self.home, journal.id, until_s.saturating_add(GRACE_S));

        let record = self.home.keeper.record(journal.id)?;
        // A guardian change may have given such a key a seat since this phone last heard. It has
        // confirmed none if it has never said anything.
        let (mut may_be_seated, has_spoken) = (false, record.version > 0);
        for key in &record.seats {
            may_be_seated |= has_spoken && !journal.was_seated(&mut self.home.rows, *key)?;
        }
        // A genesis needs no word of its guardians.
        let may_be_founded = journal.root.chain == 0
            && (record.seats.len() > 1 || matches!(record.invited, Some((Role::Guardian, _))));
        let is_only_friend =
            record.role == Role::Friend && !may_be_seated && !may_be_founded && !record.is_stale();
        // It may also have been replaced since, so it asks first, unless no peer is there for long.
        let has_asked = self.net.has_fetched(journal.id) || self.net.is_denied(journal.id);
        Ok(is_relieved
            && (is_only_friend
                || (is_over && (has_asked || !has_spoken))
                || (is_long_over && !may_be_seated)))
    }

    /// Whether a guardian change has ended a guardian's seat of this phone.
    fn has_been_replaced(&mut self, journal: &Journal) -> Result<bool> {
        let (role, phone) =
            (self.home.keeper.record(journal.id)?.role, self.home.keeper.phone().public());
        let mut dealt = journal.epoch.dealt;
        while dealt > 0 && role != Role::Device {
            let leavers = journal.epoch_at(&mut self.home.rows, dealt)?.leavers;
            if leavers.iter().any(|seat| seat.phone().0 == phone) {
                return Ok(true);
            }
            dealt = journal.epoch_at(&mut self.home.rows, dealt - 1)?.dealt;
        }
        Ok(false)
    }

    /// Whether all of the new guardians hold the data, or a quorum has for 30 days.
    fn is_relieved(&mut self, journal: &Journal) -> Result<bool> {
        if journal.root.leavers_free {
            return Ok(true);
        }
        let free_at_s = self.home.keeper.record(journal.id)?.guardian.free_at_s;
        // The days of an earlier guardian change count for nothing in a later one.
        let due_s = (journal.taken_over_count(&mut self.home.rows)? >= journal.epoch.quorum())
            .then(|| free_at_s.unwrap_or(self.home.end_of_wait(GRACE_S)));
        if due_s != free_at_s {
            self.home.keeper.record_mut(journal.id)?.guardian.free_at_s = due_s;
        }
        Ok(due_s.is_some_and(|at_s| self.net.has_waited(self.home, journal.id, at_s)))
    }
}
