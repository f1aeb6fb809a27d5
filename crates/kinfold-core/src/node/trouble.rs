//! Why an owner should not count on a seat: what its phone reports, and what it leaves unanswered.

use super::{DAY_S, Node};
use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::rows::{RowKey, Table};
use crate::statement::{Body, Kind, Slot, Stance};
use crate::{Member, Result, Role, SeatKey, Trouble};

/// A guardian that leaves challenges unanswered for longer than this counts as silent.
const ANSWER_WITHIN_S: u64 = 7 * DAY_S;

/// For each guardian, when this device made the oldest challenge that it may not have met.
type Unanswered = Vec<(SeatKey, u64)>;

impl Node {
    /// The roster, with what is wrong with each seat as far as this phone knows.
    pub(super) fn members(&mut self, journal: &Journal) -> Result<Vec<Member>> {
        self.check_roster(journal)?;
        self.note_proofs(journal)?;
        let (stances, mut members) = (journal.stances(&mut self.rows)?, Vec::new());
        for (role, seat) in journal.epoch.seats() {
            let stance = stances.iter().find(|(by, _)| *by == seat.key).map(|(_, stance)| stance);
            let trouble = self.trouble(journal, seat.key, role, stance)?;
            let guardian = journal.epoch.circle.guardian(seat.key);
            members.push(Member {
                phone: seat.phone(),
                name: self.card_of(journal, seat)?.name,
                role,
                receipted_facts: guardian.map(|index| journal.count(&journal.root.covers[index])),
                needs_seat: matches!(
                    trouble,
                    Some(
                        Trouble::Revoked
                            | Trouble::SeatLost
                            | Trouble::BadShare
                            | Trouble::DataLost
                    )
                ),
                trouble,
                proved_s: self.proved(journal, seat.key)?.map(|at| at.wall_s),
            });
        }
        Ok(members)
    }

    /// Says that this guardian has fetched all that a peer has and is still behind, or that it no
    /// longer is. It cannot know whether the rest exists anywhere, so it names what it needs.
    pub(super) fn report_behind(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.keeper.record(journal.id)?;
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        if record.behind && !self.net.has_drained(journal.id) {
            return Ok(());
        }
        let needs = record.behind.then(|| [&record.guardian.held[..], &record.shown].concat());
        let said = journal.statement(&mut self.rows, behind_slot(seat))?.map(|said| said.body);
        if said.unwrap_or(Body::Behind(None)) != Body::Behind(needs.clone()) {
            self.say(journal, seat, 0, Body::Behind(needs))?;
        }
        Ok(())
    }

    /// Starts the clock of each guardian that has met all earlier challenges.
    pub(super) fn expect_answers(&mut self, journal: &Journal) -> Result<()> {
        let mut unanswered = Unanswered::new();
        for seat in &journal.epoch.circle.guardians {
            let since_s = self.unanswered_s(journal, seat.key)?;
            unanswered.push((seat.key, since_s.unwrap_or(self.now.wall_s)));
        }
        self.rows.put(&unanswered_key(), &unanswered)
    }

    /// Forgets the challenges that this phone made in an earlier seat.
    pub(super) fn expect_no_answers(&mut self) -> Result<()> {
        self.rows.delete(&unanswered_key())
    }

    fn trouble(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
        role: Role,
        stance: Option<&Stance>,
    ) -> Result<Option<Trouble>> {
        if journal.is_liar(&mut self.rows, seat)? {
            return Ok(Some(Trouble::Lied));
        }
        if journal.is_revoked(seat) {
            return Ok(Some(Trouble::Revoked));
        }
        if journal.item(&mut self.rows, Slot::new(0, Kind::SeatLost, seat, 0))?.is_some() {
            return Ok(Some(Trouble::SeatLost));
        }
        if stance.is_some_and(|stance| stance.bad_share) {
            return Ok(Some(Trouble::BadShare));
        }
        if let Some(said) = journal.statement(&mut self.rows, behind_slot(seat))?
            && let Body::Behind(Some(needs)) = said.body
        {
            // What this phone holds, it will pass on.
            let held = journal.find_all(&mut self.rows, &needs)?.is_some();
            return Ok(Some(if held { Trouble::CatchingUp } else { Trouble::DataLost }));
        }
        let until_s = stance.and_then(|stance| stance.resigned_until_s);
        let left = until_s.is_some_and(|until_s| until_s <= self.now.wall_s);
        let silent = role == Role::Guardian && !left && self.is_silent(journal, seat)?;
        Ok(silent.then_some(Trouble::Silent).or(until_s.map(|_| Trouble::Resigned)))
    }

    /// Only a device challenges, so only a device can tell.
    fn is_silent(&mut self, journal: &Journal, seat: SeatKey) -> Result<bool> {
        let wall_s = self.now.wall_s;
        let is_overdue = |since_s: u64| wall_s.abs_diff(since_s) > ANSWER_WITHIN_S;
        Ok(self.device(journal).is_some()
            && (self.proved(journal, seat)?.is_some_and(|at| self.age_s(at) > GRACE_S)
                || self.unanswered_s(journal, seat)?.is_some_and(is_overdue)))
    }

    /// The time of the oldest challenge since the last one that a guardian met.
    fn unanswered_s(&mut self, journal: &Journal, seat: SeatKey) -> Result<Option<u64>> {
        let challenged = self.keeper.record(journal.id)?.device.challenged;
        let proved = self.proved(journal, seat)?;
        let unanswered = self.rows.get::<Unanswered>(&unanswered_key())?.unwrap_or_default();
        let since_s = unanswered.iter().find(|(of, _)| *of == seat).map(|(_, since_s)| *since_s);
        Ok(since_s.filter(|_| proved != Some(challenged)))
    }
}

fn behind_slot(seat: SeatKey) -> Slot {
    Slot::new(0, Kind::Behind, seat, 0)
}

/// Under no journal's number, so that it outlasts a repair.
fn unanswered_key() -> RowKey {
    RowKey::new(0, Table::Unanswered)
}
