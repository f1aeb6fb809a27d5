//! Keeping in the vault what a guardian's vote rests on, so that the vote never outlives it (R13).
//!
//! A guardian that has accepted a proposal can help no other to win. If that proposal were lost with
//! a data folder, or no longer known to be eligible, the guardian would be of no use in its epoch.

use std::collections::BTreeSet;

use crate::Result;
use crate::journal::Journal;
use crate::node::Guardian;
use crate::node::env::record::Grounds;
use crate::proposal::{Change, Compaction, Motion, ProposalId};
use crate::rows::unreadable;
use crate::statement::{Body, Kind, Section, Statement};

impl Guardian<'_> {
    /// Copies to the vault the proposals that this guardian's vote and closing need, with the
    /// statements that make them eligible. It holds all that it has vouched for.
    pub(in crate::node) fn keep_grounds(&mut self, journal: &Journal) -> Result<()> {
        self.drop_spent_grounds(journal)?;
        let (record, epoch) = (self.env.vault.record(journal.id)?, journal.epoch.number);
        let mut proposals = BTreeSet::new();
        let said = record.guardian.vote.iter().chain(&record.guardian.closing);
        for statement in said.filter(|statement| statement.epoch == epoch) {
            match &statement.body {
                Body::Vote { vote, .. } => proposals.extend(vote.rests_on()),
                _ => proposals.extend(statement.closing().map(|closing| closing.proposal)),
            }
        }
        let kept = self.env.vault.grounds(journal.id).filter(|kept| kept.epoch == epoch);
        if proposals.iter().all(|id| kept.is_some_and(|kept| kept.proposals.contains(id))) {
            return Ok(());
        }
        let poll = journal.poll(&mut self.env.rows)?;
        let eligible = poll.eligible(journal);
        // 0.5.0 kept no grounds, so they may have yet to come back from a peer.
        proposals.retain(|id| eligible.contains(id));
        if proposals.iter().all(|id| kept.is_some_and(|kept| kept.proposals.contains(id))) {
            return Ok(());
        }
        let requests = proposals.iter().filter_map(|id| match &poll.proposal(*id)?.motion {
            Motion::Recover(request) => Some((request.clone(), Some(true))),
            Motion::Change { .. } => None,
        });
        let yeses: Vec<_> = requests.collect();
        let is_needed = |id: &ProposalId| proposals.contains(id);
        let is_ground = |statement: &Statement| match &statement.body {
            Body::Stance(stance) => stance.requests.iter().any(|answer| yeses.contains(answer)),
            Body::Vote { approved, .. } => approved.iter().any(is_needed),
            Body::Proposal(proposal) => is_needed(&proposal.id()),
            Body::Ready(id) => is_needed(id),
            _ => false,
        };
        let mut statements =
            journal.statements(&mut self.env.rows, Section::STANDING, Kind::Stance)?;
        for kind in [Kind::Vote, Kind::Proposal, Kind::Ready] {
            statements.extend(journal.statements(&mut self.env.rows, Section::of(epoch), kind)?);
        }
        statements.retain(is_ground);
        let mut spans = Vec::new();
        for compaction in statements.iter_mut().filter_map(compaction_in) {
            spans.push(compaction.packed_spans());
            compaction.logs.iter_mut().for_each(|(_, named)| named.clear());
        }
        self.env
            .vault
            .set_grounds(journal.id, Some(Grounds { epoch, proposals, statements, spans }));
        Ok(())
    }

    /// Drops the grounds of a past epoch once so many others have closed it that any quorum has one
    /// of them. Until then the commit may be lost with this data folder, and have to be made again.
    fn drop_spent_grounds(&mut self, journal: &Journal) -> Result<()> {
        let epoch = self.env.vault.grounds(journal.id).map(|grounds| grounds.epoch);
        let Some(epoch) = epoch.filter(|epoch| *epoch < journal.epoch.number) else {
            return Ok(());
        };
        let circle = journal.epoch_at(&mut self.env.rows, epoch)?.circle;
        let closings = journal.statements(&mut self.env.rows, Section::of(epoch), Kind::Closing)?;
        let seats = &self.env.vault.record(journal.id)?.seats;
        let others = closings.iter().filter(|closing| !seats.contains(&closing.author)).count();
        if epoch + 1 < journal.epoch.number || others + circle.quorum() > circle.guardians.len() {
            self.env.vault.record_mut(journal.id)?.rely_on_commits(journal.root.chain);
            self.env.vault.set_grounds(journal.id, None);
        }
        Ok(())
    }

    /// Puts this guardian's vote and closings back in a store that lost them, with their grounds.
    pub(in crate::node) fn restore_vote(&mut self, journal: &mut Journal) -> Result<()> {
        let guardian = &self.env.vault.record(journal.id)?.guardian;
        let mut grounds = Vec::new();
        if let Some(Grounds { statements, spans, .. }) = self.env.vault.grounds(journal.id) {
            grounds.clone_from(statements);
            for (compaction, packed) in grounds.iter_mut().filter_map(compaction_in).zip(spans) {
                compaction.unpack_spans(packed).ok_or_else(unreadable)?;
            }
        }
        let closings = guardian.late_closings.iter().chain(&guardian.closing);
        for statement in grounds.iter().chain(&guardian.vote).chain(closings) {
            journal.keep_statement(&mut self.env.rows, statement)?;
        }
        Ok(())
    }
}

fn compaction_in(statement: &mut Statement) -> Option<&mut Compaction> {
    let Body::Proposal(proposal) = &mut statement.body else { return None };
    match &mut proposal.motion {
        Motion::Change { change: Change::Compact(compaction), .. } => Some(compaction),
        _ => None,
    }
}
