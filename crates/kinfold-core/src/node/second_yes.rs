//! The second yes, which ends a wait that lacks the devices' consent (R17, R18).

use crate::consent::{Answers, Bar, Barred};
use crate::journal::{Journal, Poll, Waiting};
use crate::node::{Env, Node};
use crate::proposal::{Change, Proposal};
use crate::roster::Device;
use crate::rows::missing;
use crate::statement::{Body, Kind, Section};
use crate::{DeviceNote, Hash, Result, SeatKey, Subject};

impl Env {
    /// Whether this phone has counted out each wait that `change` would end.
    pub(super) fn are_waits_over(&self, journal: &Journal, change: &Change) -> bool {
        journal.root.compactions.timed_by == Some(Hash(self.vault.phone().public()).short())
            && journal.ended_by(change).all(|it| it.left_s(self.steady_s()) == 0)
    }

    /// Whether `proposal` would end waits that are over, and only a person's yes can allow that. A
    /// guardian that has said no stays asked, since no consent overrules it.
    pub(super) fn needs_second_yes(
        &mut self,
        journal: &Journal,
        proposal: &Proposal,
    ) -> Result<bool> {
        let ends_waits = |change: &&Change| journal.ended_by(change).next().is_some();
        let Some(change) = proposal.change().filter(ends_waits) else { return Ok(false) };
        if !self.are_waits_over(journal, change) {
            return Ok(false);
        }
        let waits = journal.waits_of(proposal);
        let is_barred = match self.vault.record(journal.id)?.guardian_in(&journal.epoch.circle) {
            Some(_) => self.answers(journal)?.bars(&waits),
            None => journal.barred_waits(&mut self.rows)?.iter().any(|it| waits.contains(it)),
        };
        Ok(is_barred || journal.lacks_consent(&mut self.rows, change)?)
    }

    /// This guardian's answers, brought in line with the journal's waits.
    pub(super) fn answers(&mut self, journal: &Journal) -> Result<Answers> {
        let record = self.vault.record(journal.id)?;
        let mut answers = record.guardian.answers.clone();
        // A data folder that lacks commits may lack waits too.
        let me = record.guardian_in(&journal.epoch.circle);
        let Some((_, seat)) = me.filter(|_| journal.root.chain >= record.chain) else {
            return Ok(answers);
        };
        answers.forget_waits(|wait| journal.waiting_compaction(wait).is_none());
        self.review_new_waits(journal, seat, &mut answers)?;
        let (waits, dealt) = (journal.root.compactions.waiting.iter(), journal.epoch.dealt);
        let waits = Vec::from_iter(waits.map(|it| it.epoch).filter(|wait| *wait < dealt));
        if waits.is_empty() {
            return Ok(answers);
        }
        let former = journal.epoch_at(&mut self.rows, dealt - 1)?;
        let lowers = journal.epoch.quorum() < former.quorum();
        answers.review_change(&waits, self.earlier_lowering(journal)?, dealt, lowers);
        for wait in Vec::from_iter(waits.into_iter().filter(|wait| answers.bars(&[*wait]))) {
            let cleared = self.clearers(journal, wait)?;
            let count =
                former.circle.guardians.iter().filter(|it| cleared.contains(&it.key)).count();
            if count >= former.quorum() {
                answers.hear_quorum(wait);
                if former.circle.guardian(seat).is_none()
                    && journal.epoch.leavers.iter().all(|it| cleared.contains(&it.key))
                {
                    answers.hear_leavers(wait);
                }
            }
        }
        Ok(answers)
    }

    /// Adds to the `answers` of `seat` what it finds on its first look at each wait.
    pub(super) fn review_new_waits(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
        answers: &mut Answers,
    ) -> Result<()> {
        let before = answers.clone();
        for waiting in journal.root.compactions.waiting.iter().filter(|it| before.is_new(it.epoch))
        {
            let first = journal.epoch_at(&mut self.rows, waiting.epoch)?.circle;
            let inherited = match first.guardian(seat) {
                Some(_) => None,
                None if self.may_be_over(journal, waiting)? => Some(Bar::Doubt),
                None => Some(Bar::Unheard),
            };
            let old = self.bar_of_old_answers(journal, waiting, &before)?;
            answers.review(waiting.epoch, old.or(inherited));
        }
        Ok(())
    }

    /// The epoch that the last fall of the threshold began amid a wait, before the last guardian change. Or else 0.
    pub(super) fn earlier_lowering(&mut self, journal: &Journal) -> Result<u64> {
        let mut after = journal.epoch_at(&mut self.rows, journal.epoch.dealt.saturating_sub(1))?;
        while journal.root.compactions.waiting.iter().any(|it| it.epoch < after.dealt) {
            let before = journal.epoch_at(&mut self.rows, after.dealt - 1)?;
            if after.quorum() < before.quorum() {
                return Ok(after.dealt);
            }
            after = before;
        }
        Ok(0)
    }

    /// The guardians and leavers who have said since the last guardian change that they had no bar against `wait`.
    fn clearers(&mut self, journal: &Journal, wait: u64) -> Result<Vec<SeatKey>> {
        let dealt = journal.epoch.dealt;
        let said = journal.statements(&mut self.rows, Section::STANDING, Kind::Waits)?;
        let leavers = said.iter().filter(|it| {
            journal.epoch.circle.guardian(it.author).is_none()
                && matches!(&it.body, Body::Waits { epoch, left_s }
                    if *epoch >= dealt && left_s.iter().any(|(of, _)| *of == wait))
        });
        let mut clearers = Vec::from_iter(leavers.map(|it| it.author));
        for seat in &journal.epoch.circle.guardians {
            let said = journal.letter::<Barred>(&mut self.rows, seat.key, None)?;
            clearers
                .extend(said.filter(|it| it.cleared.contains(&(wait, dealt))).map(|_| seat.key));
        }
        Ok(clearers)
    }

    /// Writes `answers` to the vault if they have changed.
    pub(super) fn keep_answers(&mut self, journal: &Journal, answers: Answers) -> Result<()> {
        if answers != self.vault.record(journal.id)?.guardian.answers {
            self.vault.record_mut(journal.id)?.rely_on_commits(journal.root.chain);
            self.vault.guardian_mut(journal.id)?.keep_answers(answers);
        }
        Ok(())
    }

    /// Whether this phone or any guardian has counted `waiting` out, so that one may have said no.
    fn may_be_over(&mut self, journal: &Journal, waiting: &Waiting) -> Result<bool> {
        let said = journal.statements(&mut self.rows, Section::STANDING, Kind::Waits)?;
        Ok(waiting.left_s(self.steady_s()) == 0
            || said.iter().any(|it| {
                matches!(&it.body, Body::Waits { left_s, .. } if left_s.contains(&(waiting.epoch, 0)))
            }))
    }

    /// What the answers of 0.8.0 say against `waiting`. They name only proposals. Each end can be
    /// derived again, but a release of a past epoch is gone, so any no may have been to one.
    fn bar_of_old_answers(
        &mut self,
        journal: &Journal,
        waiting: &Waiting,
        answers: &Answers,
    ) -> Result<Option<Bar>> {
        if !answers.may_have_old_no() {
            return Ok(None);
        }
        let open = journal.poll(&mut self.rows)?.proposals.into_values();
        let open = open.filter(|it| journal.waits_of(it).contains(&waiting.epoch));
        let mut asked = Vec::from_iter(open.map(|it| it.question_id()));
        for number in (waiting.epoch..journal.epoch.number).filter(|_| waiting.deletes) {
            asked
                .extend(journal.epoch_at(&mut self.rows, number)?.end().map(|it| it.question_id()));
        }
        Ok(match answers.last_to(&asked) {
            Some(yes) => (!yes).then_some(Bar::No),
            None => (!waiting.deletes && self.may_be_over(journal, waiting)?).then_some(Bar::Doubt),
        })
    }

    /// The open proposals that need a second yes.
    pub(super) fn second_questions<'a>(
        &mut self,
        journal: &Journal,
        poll: &'a Poll,
    ) -> Result<Vec<&'a Proposal>> {
        let mut asked = Vec::new();
        for proposal in poll.proposals.values() {
            asked.extend(self.needs_second_yes(journal, proposal)?.then_some(proposal));
        }
        Ok(asked)
    }
}

impl Node {
    /// What a release or the end asks for.
    pub(super) fn describe_end_of_waits(
        &mut self,
        journal: &Journal,
        change: &Change,
    ) -> Result<Subject> {
        if *change == Change::End {
            return Ok(Subject::End);
        }
        let (waits, mut facts) = (Vec::from_iter(journal.ended_by(change).map(|it| it.epoch)), 0);
        for epoch in &waits {
            let named = journal.compaction(&mut self.env.rows, *epoch)?.fact_count();
            facts = named.saturating_add(facts);
        }
        Ok(Subject::Release { waits, facts })
    }

    /// The devices of this generation and of the waits that `proposal` would end.
    pub(super) fn describe_devices(
        &mut self,
        journal: &Journal,
        proposal: &Proposal,
    ) -> Result<Vec<DeviceNote>> {
        let Some(change) = proposal.change() else { return Ok(Vec::new()) };
        let rows = &mut self.env.rows;
        let first = journal.ended_by(change).fold(journal.epoch.generation, |a, b| b.epoch.min(a));
        let (consents, mut objectors) = (journal.consents(rows)?, Vec::new());
        for (author, to) in journal.objections(rows)? {
            objectors.extend(journal.opposes_waits(rows, &to)?.then_some(author));
        }
        let cases = Vec::from_iter(journal.ended_by(change).map(|it| consents.case(it)));
        let mut notes = Vec::new();
        for seats in journal.devices_since(rows, first)? {
            let last: &Device = seats.last().ok_or_else(missing)?;
            let index = journal.epoch.devices.iter().position(|it| it == last);
            notes.push(DeviceNote {
                name: match index {
                    Some(_) => self.env.card_of(journal, &last.seat)?.name,
                    None => self.env.first_card(journal.id, &last.seat).name,
                },
                phone: last.seat.phone(),
                is_new: !journal.is_established(&mut self.env.rows, last)?,
                is_removed: index.is_none(),
                is_silent: index.is_some_and(|at| cases.iter().any(|it| !it.devices[at].consents)),
                objects: seats.iter().any(|it| objectors.contains(&it.seat.key)),
            });
        }
        Ok(notes)
    }
}
