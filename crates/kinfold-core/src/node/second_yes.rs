//! The second yes, which ends a wait that lacks the devices' consent (R17, R18).

use crate::journal::{Journal, Poll};
use crate::node::{Home, Node};
use crate::proposal::{Change, Proposal};
use crate::roster::Device;
use crate::rows::missing;
use crate::{DeviceNote, Hash, Result, Subject};

impl Home {
    /// Whether this phone has counted out each wait that `change` would end.
    pub(super) fn are_waits_over(&self, journal: &Journal, change: &Change) -> bool {
        journal.root.compactions.timed_by == Some(Hash(self.keeper.phone().public()).short())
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
        let answers = &self.keeper.record(journal.id)?.guardian.answers;
        Ok(self.are_waits_over(journal, change)
            && (answers.contains(&(proposal.question_id(), false))
                || journal.lacks_consent(&mut self.rows, change)?))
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
            let named = journal.compaction(&mut self.home.rows, *epoch)?.fact_count();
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
        let rows = &mut self.home.rows;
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
                    Some(_) => self.home.card_of(journal, &last.seat)?.name,
                    None => self.home.first_card(journal.id, &last.seat).name,
                },
                phone: last.seat.phone(),
                is_new: !journal.is_established(&mut self.home.rows, last)?,
                is_removed: index.is_none(),
                is_silent: index.is_some_and(|at| cases.iter().any(|it| !it.devices[at].consents)),
                objects: seats.iter().any(|it| objectors.contains(&it.seat.key)),
            });
        }
        Ok(notes)
    }
}
