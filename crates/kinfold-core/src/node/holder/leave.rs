//! Leaving a roster: when a phone may stop following a journal and drop its data (R10).

use crate::journal::{Journal, Kept};
use crate::limits::GRACE_S;
use crate::node::Node;
use crate::node::questions::UNTIMED;
use crate::node::record::{GuardianRecord, Record};
use crate::{Error, JournalId, Result, Role, SeatKey};

impl Node {
    /// Tells the owner that this guardian is leaving. It keeps its duties and the data until it is
    /// replaced, or for 30 days from the wake that passes this on. A friend promises nothing, so it
    /// leaves at once and tells nobody.
    pub fn resign(&mut self, journal: JournalId) -> Result<()> {
        let record = self.keeper.record(journal)?;
        let until_s = match record.role {
            Role::Device => {
                let why = "a device cannot resign; another device can remove it";
                return Err(Error::Refused(why.into()));
            }
            _ if record.retired => return self.keeper.record_mut(journal).map(Record::retire),
            Role::Friend => 0,
            // It has vouched for nothing, and there may be no journal to fetch.
            Role::Guardian if record.chain == 0 => self.end_of_wait(GRACE_S),
            Role::Guardian => UNTIMED,
        };
        self.keeper.record_mut(journal)?.guardian.resigned_until_s.get_or_insert(until_s);
        self.due.insert(journal);
        Ok(())
    }

    /// Starts a notice once a peer is there to hear of it, so that none runs out unheard.
    pub(in crate::node) fn start_notice(&mut self, id: JournalId) -> Result<()> {
        if self.keeper.record(id)?.guardian.resigned_until_s == Some(UNTIMED)
            && self.net.is_in_touch(id)
        {
            self.keeper.record_mut(id)?.guardian.resigned_until_s = Some(self.end_of_wait(GRACE_S));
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
        let until_s = self.keeper.record(journal.id)?.guardian.resigned_until_s;
        let Some(until_s) = until_s.filter(|until_s| *until_s != UNTIMED) else {
            return Ok(until_s);
        };
        let own = journal.stances(&mut self.rows)?.into_iter().find(|(by, _)| *by == seat);
        let said_s =
            own.and_then(|(_, stance)| stance.resigned_until_s).filter(|at_s| *at_s != UNTIMED);
        Ok(said_s.or(Some(self.wall_of(until_s))))
    }

    pub(in crate::node) fn retire_if_free(&mut self, journal: &mut Journal) -> Result<()> {
        let notice = self.keeper.record(journal.id)?.guardian.resigned_until_s;
        let resigned = notice.is_some_and(|until_s| self.has_waited(journal.id, until_s));
        let record = self.keeper.record(journal.id)?;
        let has_seat = record.unseated.is_some() || record.seat_in(&journal.epoch).is_some();
        if has_seat && record.guardian.free_at_s.is_some() {
            // It is back, so the days since it last left count for nothing when it leaves again.
            self.keeper.record_mut(journal.id)?.guardian.free_at_s = None;
        }
        let record = self.keeper.record(journal.id)?;
        let stays = journal.root.chain == 0
            || has_seat
            // The roster that a stale vault came with may be from before a later seat.
            || record.is_stale() && !self.net.has_drained(journal.id)
            || !record.lost.is_empty()
                && journal.epoch.seats().any(|(_, seat)| record.lost.contains(&seat.key));
        if record.retired || (stays && !resigned) {
            return Ok(());
        }
        if record.role == Role::Guardian && !resigned && !self.is_relieved(journal)? {
            return Ok(());
        }
        let record = self.keeper.record_mut(journal.id)?;
        record.retire();
        (record.unseated, record.contacts) = (None, Vec::new());
        record.guardian = GuardianRecord::default();
        if record.role != Role::Device {
            // Only the commits stay, so this phone can no longer show the view that it showed.
            record.behind = true;
            if journal.root.number != 0 {
                self.keep_only_commits(journal)?;
            }
            self.due.extend(self.own_journal());
        } else {
            self.forget_admitted(journal)?;
            // The seats that it holds for others end with this one.
            self.due.extend(self.journals());
        }
        self.review_access(journal)
    }

    /// Drops every fact and statement of the journal.
    pub(in crate::node) fn keep_only_commits(&mut self, journal: &mut Journal) -> Result<()> {
        let (old, new) = (journal.root.number, self.totals.allocate());
        let rebuilt = Journal::rebuild(&mut self.rows, old, new, Kept::COMMITS)?;
        *journal = rebuilt.unwrap_or_else(|| Journal::empty(journal.id));
        Ok(())
    }

    /// Whether all of the new guardians hold the data, or a quorum has for 30 days.
    fn is_relieved(&mut self, journal: &Journal) -> Result<bool> {
        if journal.root.leavers_free {
            return Ok(true);
        }
        if self.keeper.record(journal.id)?.guardian.free_at_s.is_none()
            && journal.taken_over_count(&mut self.rows)? >= journal.epoch.quorum()
        {
            self.keeper.record_mut(journal.id)?.guardian.free_at_s =
                Some(self.end_of_wait(GRACE_S));
        }
        let free_at_s = self.keeper.record(journal.id)?.guardian.free_at_s;
        Ok(free_at_s.is_some_and(|at_s| self.has_waited(journal.id, at_s)))
    }
}
