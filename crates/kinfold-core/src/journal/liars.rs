//! What follows when a guardian closes one epoch for two proposals (R9).
//!
//! It counts as failed. Only a second commit stops the journal.

use super::{Journal, News};
use crate::agreement::Closings;
use crate::proposal::ProposalId;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Kind, Section, Statement};
use crate::{Result, SeatKey};

impl Journal {
    /// Whether `guardian` is known to have closed some epoch for two proposals.
    pub fn is_liar(&self, rows: &mut Rows, guardian: SeatKey) -> Result<bool> {
        Ok(rows.get::<()>(&self.liar_key(guardian))?.is_some())
    }

    /// Notes who closed epoch `number` twice, and stops the journal if two proposals have won it.
    pub(super) fn judge_closings(&mut self, rows: &mut Rows, number: u64) -> Result<()> {
        let closings = tally(&self.statements(rows, Section::of(number), Kind::Closing)?);
        for liar in closings.0.iter().map(|(by, _)| *by).filter(|by| closings.is_liar(*by)) {
            rows.put(&self.liar_key(liar), &())?;
        }
        if self.has_two_winners(rows, number, &closings)? {
            self.halt();
        }
        Ok(())
    }

    /// If the journal has halted: the closings of the epoch that two proposals have won.
    pub fn proof_of_halt(&self, rows: &mut Rows) -> Result<Vec<Statement>> {
        for number in (0..self.root.chain).rev().take_while(|_| self.root.halted) {
            let closings = self.statements(rows, Section::of(number), Kind::Closing)?;
            if self.has_two_winners(rows, number, &tally(&closings))? {
                return Ok(closings);
            }
        }
        Ok(Vec::new())
    }

    fn has_two_winners(
        &self,
        rows: &mut Rows,
        number: u64,
        closings: &Closings<SeatKey, ProposalId>,
    ) -> Result<bool> {
        let winner = (number < self.epoch.number).then(|| self.winner(rows, number));
        let winner = winner.transpose()?.map(|proposal| proposal.id());
        Ok(closings.show_two_commits(self.epoch_at(rows, number)?.quorum(), winner))
    }

    /// Two closings prove a lie. A further one is kept only if it could complete a commit, or a
    /// liar could hide a second commit behind two that mean nothing.
    pub(super) fn has_room_for_closing(&self, rows: &mut Rows, new: &Statement) -> Result<bool> {
        let held = tally(&self.statements(rows, Section::of(new.epoch), Kind::Closing)?);
        Ok(!held.is_liar(new.author)
            || new.closing().is_some_and(|closing| held.support(closing.proposal) > 0))
    }

    pub(super) fn halt(&mut self) {
        if !std::mem::replace(&mut self.root.halted, true) {
            self.news.push(News::Halted);
            self.dirty = true;
        }
    }

    fn liar_key(&self, guardian: SeatKey) -> RowKey {
        self.key(Table::Liar).bytes(&guardian.0)
    }
}

/// Who closed for what in `statements`, which are all of one epoch.
pub(super) fn tally(statements: &[Statement]) -> Closings<SeatKey, ProposalId> {
    let closed = |said: &Statement| Some((said.author, said.closing()?.proposal));
    Closings(statements.iter().filter_map(closed).collect())
}
