//! Why an owner should not count on a seat: what its phone reports, and what it leaves unanswered.

use super::Node;
use super::env::record::Intent;
use super::env::standing::MaySign;
use super::env::timers::Timer;
use crate::journal::Journal;
use crate::statement::{Body, Stance};
use crate::{Member, PeerKey, Result, Role, SeatKey, Trouble};

/// The time between two answers to a copy that stays online.
const ANSWER_GAP_MS_MIN: u64 = 5_000;
const ANSWER_GAP_MS_MAX: u64 = 600_000;

impl Node {
    /// The roster, with what is wrong with each seat as far as this phone knows.
    pub(super) fn members(&mut self, journal: &Journal) -> Result<Vec<Member>> {
        self.check_roster(journal)?;
        self.env.read_proofs(journal)?;
        let (stances, mut members) = (journal.stances(&mut self.env.rows)?, Vec::new());
        let leaving = self.leaving(journal)?;
        for (role, seat) in journal.epoch.seats() {
            let stance = stances.iter().find(|(by, _)| *by == seat.key).map(|(_, stance)| stance);
            let trouble = self.trouble(journal, seat.key, role, stance)?;
            let guardian = journal.epoch.circle.guardian(seat.key);
            members.push(Member {
                phone: seat.phone(),
                kid: seat.key,
                name: self.env.card_of(journal, seat)?.name,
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
                leaving: role == Role::Device && leaving.contains(&seat.phone()),
                proved_s: self.env.proved(journal, seat.key)?.map(|at| self.env.dated_s(at)),
            });
        }
        Ok(members)
    }

    /// The phones whose removal this phone has queued, or any device has asked for.
    fn leaving(&mut self, journal: &Journal) -> Result<Vec<PeerKey>> {
        let asked = journal.removals(&mut self.env.rows)?.into_iter().map(|it| it.of);
        let own = self.env.vault.own();
        let open = own.open.iter().filter(|_| own.journal == Some(journal.id));
        let queued = open.filter_map(|operation| match operation.intent {
            Intent::RemoveDevice(phone) => Some(phone),
            _ => None,
        });
        Ok(asked.chain(queued).collect())
    }

    /// Says that this guardian has fetched all that a peer has and is still behind, or that it no
    /// longer is. It cannot know whether the rest exists anywhere, so it names what it needs.
    pub(super) fn report_behind(&mut self, journal: &mut Journal, _: MaySign) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        if record.is_behind() && !self.heard(journal.id).has_drained {
            return Ok(());
        }
        let needs = record.is_behind().then(|| [&record.guardian.held[..], &record.shown].concat());
        if journal.needs_of(&mut self.env.rows, seat)? != needs {
            self.env.say(journal, seat, 0, Body::Behind(needs))?;
        }
        Ok(())
    }

    /// Says that this phone has its seat, if a copy of its vault has said otherwise. The copy then reports
    /// again, so each answer of a wake waits twice as long as the last.
    pub(super) fn answer_report(&mut self, journal: &mut Journal, _: MaySign) -> Result<()> {
        if let Some((_, seat)) = self.env.vault.record(journal.id)?.seat_in(&journal.epoch)
            && let Some(answer) = journal.answer_to_report(&mut self.env.rows, seat)?
        {
            let now_ms = self.env.now.monotonic_ms;
            let (first_ms, due_ms) =
                self.env.upkeep.answered.entry(journal.id).or_insert((now_ms, now_ms));
            if now_ms < *due_ms {
                self.env.timers.arm(Timer::Due(journal.id), *due_ms);
            } else {
                *due_ms = now_ms + (now_ms - *first_ms).clamp(ANSWER_GAP_MS_MIN, ANSWER_GAP_MS_MAX);
                self.env.say(journal, seat, 0, answer)?;
            }
        }
        Ok(())
    }

    fn trouble(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
        role: Role,
        stance: Option<&Stance>,
    ) -> Result<Option<Trouble>> {
        if journal.is_liar(&mut self.env.rows, seat)? {
            return Ok(Some(Trouble::Lied));
        }
        if journal.is_revoked(seat) {
            return Ok(Some(Trouble::Revoked));
        }
        if self.is_lost(journal, seat)? {
            return Ok(Some(Trouble::SeatLost));
        }
        // A phone that has left gets only some statements, and each alone can mislead.
        if self.env.vault.record(journal.id)?.has_left() {
            return Ok(None);
        }
        if stance.is_some_and(|stance| stance.bad_share) {
            return Ok(Some(Trouble::BadShare));
        }
        if let Some(needs) = journal.needs_of(&mut self.env.rows, seat)? {
            // What this phone holds, it will pass on.
            let held = journal.find_all(&mut self.env.rows, &needs)?.is_some();
            return Ok(Some(if held { Trouble::CatchingUp } else { Trouble::DataLost }));
        }
        let until_s = stance.and_then(|stance| stance.resigned_until_s);
        let left = until_s.is_some_and(|until_s| until_s <= self.env.now.wall_s);
        let silent = role == Role::Guardian && !left && self.is_silent(journal, seat)?;
        let is_full = self.env.is_full(journal, seat)?;
        let trouble = silent.then_some(Trouble::Silent).or(until_s.map(|_| Trouble::Resigned));
        Ok(trouble.or(is_full.then_some(Trouble::Full)))
    }
}
