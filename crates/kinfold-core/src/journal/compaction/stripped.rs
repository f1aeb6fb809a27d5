//! Facts that a peer has stripped of their bodies (R17).
//!
//! A release names positions below a head, and hashes prove only from the head downwards. So until a
//! replica has that head, it cannot tell a released fact from its rival in a fork. It vouches for
//! neither meanwhile. If one then turns out to be the rival, the replica fetches it again.

use std::collections::BTreeSet;

use super::Spans;
use crate::fact::FactBody;
use crate::journal::{Cut, Journal, Place};
use crate::proposal::{Change, Compaction};
use crate::rows::{RowKey, Rows, Table};
use crate::{FactId, LogId, Result};

impl Journal {
    /// Whether it holds a fact without its body that is not known to be settled. A receipt or closing
    /// could get that fact acknowledged, though no guardian has the body.
    pub fn has_unproven_gap(&self, rows: &mut Rows) -> Result<bool> {
        let mut settled = self.root.settled.clone();
        for &epoch in &self.root.compactions.released {
            let heads = self.compaction(rows, epoch)?.logs.into_iter().map(|(head, _)| head);
            settled.join(&self.find_held(rows, &Vec::from_iter(heads))?.ancestors);
        }
        for &epoch in &self.root.compactions.released {
            for (head, spans) in self.compaction(rows, epoch)?.named() {
                if !self.gaps(rows, head.log, &spans, &settled)?.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Notes that these facts are taken only with their bodies from now on.
    pub fn demand_bodies(&self, rows: &mut Rows, facts: &[FactId]) -> Result<()> {
        facts.iter().try_for_each(|fact| rows.put(&self.stripped_key(*fact), &()))
    }

    pub(super) fn demands_body(&self, rows: &mut Rows, fact: FactId) -> Result<bool> {
        Ok(rows.get::<()>(&self.stripped_key(fact))?.is_some())
    }

    /// Some of the facts that lack their bodies at the positions that `compaction` names, though no
    /// release names them. None are found in a log whose head is not held.
    pub(super) fn stripped(&self, rows: &mut Rows, compaction: &Compaction) -> Result<Vec<FactId>> {
        for (head, spans) in compaction.named() {
            if spans.is_empty() || !self.is_forked(head.log) {
                continue;
            }
            let (mut released, mut next) = (Cut::default(), self.find(rows, &head)?);
            if next.is_none() {
                continue;
            }
            while let Some(top) = next {
                released.raise(top);
                next = self.below(top, self.root.branches[top.branch].start);
            }
            loop {
                let mut gaps = self.gaps(rows, head.log, &spans, &released)?;
                let Some((last, _)) = gaps.last() else { break };
                released.raise(*last);
                self.drop_released_gaps(rows, head.log, &mut gaps)?;
                if !gaps.is_empty() {
                    return Ok(gaps.into_iter().map(|(_, fact)| fact).collect());
                }
            }
        }
        Ok(Vec::new())
    }

    /// Leaves in `gaps` those that no release names, nor may name below a head that is still to come.
    fn drop_released_gaps(
        &self,
        rows: &mut Rows,
        log: LogId,
        gaps: &mut Vec<(Place, FactId)>,
    ) -> Result<()> {
        let mut epochs = BTreeSet::new();
        for epoch in 1..self.root.chain {
            let proposal = self.winner(rows, epoch - 1)?;
            epochs.extend(proposal.change().into_iter().flat_map(Change::released));
            epochs.extend(proposal.is_outdated().then_some(epoch));
        }
        for epoch in epochs {
            let Some(Change::Compact(compaction)) =
                self.winner(rows, epoch.saturating_sub(1))?.change().cloned()
            else {
                continue;
            };
            for (head, spans) in compaction.named().filter(|(head, _)| head.log == log) {
                let top = self.find(rows, &head)?;
                let is_below =
                    |at: Place| top.is_none_or(|top| self.below(top, at.seq) == Some(at));
                gaps.retain(|(at, _)| !(spans.has(at.seq) && is_below(*at)));
            }
        }
        Ok(())
    }

    /// The first few facts of one branch of `log` that are in `spans`, beyond `cut` and without a body.
    fn gaps(
        &self,
        rows: &mut Rows,
        log: LogId,
        spans: &Spans,
        cut: &Cut,
    ) -> Result<Vec<(Place, FactId)>> {
        for (tip, branch) in self.branches().filter(|(_, branch)| branch.tip.log == log) {
            let pruned = self.root.pruned.get(tip.branch);
            let mut seq = branch.start.max(pruned).max(cut.get(tip.branch)) + 1;
            for span in spans.iter() {
                seq = seq.max(span.first);
                while seq < span.end() && seq <= tip.seq {
                    let segment = self.run_from(rows, Place { seq, ..tip })?;
                    let mut gaps = Vec::new();
                    for (body, fact) in segment.run.bodies.iter().zip(segment.index.ids) {
                        let is_gap = matches!(body, FactBody::Dropped(_)) && spans.has(seq);
                        gaps.extend(is_gap.then_some((Place { seq, ..tip }, fact)));
                        seq += 1;
                    }
                    if !gaps.is_empty() {
                        return Ok(gaps);
                    }
                }
            }
        }
        Ok(Vec::new())
    }

    fn stripped_key(&self, fact: FactId) -> RowKey {
        self.key(Table::Stripped).bytes(&fact.0)
    }
}
