//! Dropping the bodies that a committed compaction names (R17).
//!
//! Bodies go only after a second commit, the release. So the chain alone shows whether a recovery
//! came in time to cancel a compaction, and no replica has to take a peer's word for it.

use serde::{Deserialize, Serialize};

use super::{Journal, Place};
use crate::fact::{FactBody, Run};
use crate::limits::GRACE_S;
use crate::proposal::{Change, Compaction, Motion, Proposal, Span};
use crate::rows::{Rows, missing};
use crate::{Head, LogId, Result};

/// The time of a compaction that has been released, for which no clock matters.
const RELEASED: Option<u64> = Some(0);

/// A committed compaction whose bodies this replica still holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Due {
    pub epoch: u64,
    /// The wall time at which its 30 days are over, once this replica has started to count.
    pub(super) at_s: Option<u64>,
}

impl Journal {
    /// Drops the bodies of each compaction that has been released, and whose heads are settled here.
    pub fn compact(&mut self, rows: &mut Rows, wall_s: u64) -> Result<()> {
        while let Some(index) = self.root.compactions.iter().position(|due| due.at_s.is_none()) {
            let compaction = self.compaction(rows, self.root.compactions[index].epoch)?;
            let at_s = earliest_s(&compaction).max(wall_s.saturating_add(GRACE_S));
            (self.root.compactions[index].at_s, self.dirty) = (Some(at_s), true);
        }
        while let Some(index) =
            self.root.compactions.iter().position(|due| {
                due.at_s <= Some(wall_s) && self.root.compacted.contains(&due.epoch)
            })
        {
            let logs = self.compaction(rows, self.root.compactions[index].epoch)?.logs;
            let heads: Vec<Head> = logs.iter().map(|(head, _)| *head).collect();
            let named = self.find_all(rows, &heads)?;
            if !named.is_some_and(|named| self.root.settled.covers(&named.ancestors)) {
                break;
            }
            for (head, spans) in logs {
                let top = self.find(rows, &head)?.ok_or_else(missing)?;
                self.drop_bodies(rows, top, &spans)?;
            }
            self.root.compactions.remove(index);
            self.dirty = true;
        }
        Ok(())
    }

    /// The compactions that have waited 30 days for their release by this node's clock.
    pub fn releasable(&self, wall_s: u64) -> impl Iterator<Item = u64> {
        let over = move |due: &&Due| due.at_s.is_some_and(|at_s| at_s <= wall_s);
        self.unreleased().filter(over).map(|due| due.epoch)
    }

    pub(super) fn unreleased(&self) -> impl Iterator<Item = &Due> {
        self.root.compactions.iter().filter(|due| !self.root.compacted.contains(&due.epoch))
    }

    /// Notes a proposal that has just won. A recovery cancels the compactions that still wait.
    pub(super) fn note_compaction(&mut self, proposal: &Proposal) {
        let root = &mut self.root;
        match proposal.change() {
            None => root.compactions.retain(|due| due.at_s == RELEASED),
            Some(Change::Compact(compaction)) => {
                root.compactions.push(Due { epoch: self.epoch.number, at_s: None });
                root.compacted.extend((!compaction.needs_release()).then_some(self.epoch.number));
            }
            Some(Change::Release(epoch)) => {
                for due in root.compactions.iter_mut().filter(|due| due.epoch == *epoch) {
                    due.at_s = RELEASED;
                    root.compacted.push(*epoch);
                }
            }
            Some(_) => {}
        }
    }

    /// Whether every body that `run` lacks is named by a compaction whose time has come.
    pub(super) fn may_lack_bodies(&self, rows: &mut Rows, run: &Run, wall_s: u64) -> Result<bool> {
        let dropped =
            (run.first..).zip(&run.bodies).filter(|(_, b)| matches!(b, FactBody::Dropped(_)));
        self.are_compacted(rows, run.log, dropped.map(|(seq, _)| seq).collect(), wall_s)
    }

    /// Whether a compaction names the body of `head`.
    pub fn is_compacted(&self, rows: &mut Rows, head: &Head) -> Result<bool> {
        self.are_compacted(rows, head.log, vec![head.seq], u64::MAX)
    }

    fn are_compacted(
        &self,
        rows: &mut Rows,
        log: LogId,
        mut dropped: Vec<u64>,
        wall_s: u64,
    ) -> Result<bool> {
        for epoch in self.root.compacted.iter().rev() {
            if dropped.is_empty() {
                break;
            }
            let compaction = self.compaction(rows, *epoch)?;
            for (head, spans) in &compaction.logs {
                if head.log == log && earliest_s(&compaction) <= wall_s {
                    dropped.retain(|seq| *seq > head.seq || !includes(spans, *seq));
                }
            }
        }
        Ok(dropped.is_empty())
    }

    fn compaction(&self, rows: &mut Rows, epoch: u64) -> Result<Compaction> {
        match self.winner(rows, epoch - 1)?.motion {
            Motion::Change { change: Change::Compact(compaction), .. } => Ok(compaction),
            _ => Err(missing()),
        }
    }

    fn drop_bodies(&mut self, rows: &mut Rows, top: Place, spans: &[Span]) -> Result<()> {
        let mut seq = 1;
        for span in spans {
            seq = seq.max(span.first);
            while let Some(place) = self.below(top, seq).filter(|_| seq < span.end()) {
                let mut segment = self.segment(rows, place)?;
                let key = self.segment_key(Place { seq: segment.run.last(), ..place });
                for (at, body) in (segment.run.first..).zip(&mut segment.run.bodies) {
                    // Past a fork, the rest of this segment is not below `top`.
                    if self.below(top, at) == Some(Place { seq: at, ..place }) {
                        seq = seq.max(at + 1);
                        if includes(spans, at) && !self.root.mailbox.pruned.has(place) {
                            self.root.bytes -= body.bytes().len() as u64;
                            self.root.room.refund(body.bytes().len() as u64);
                            *body = FactBody::Dropped(body.hash());
                        }
                    }
                }
                rows.put(&key, &segment)?;
            }
        }
        Ok(())
    }
}

fn earliest_s(compaction: &Compaction) -> u64 {
    if compaction.needs_release() { 0 } else { compaction.after_s }
}

fn includes(spans: &[Span], seq: u64) -> bool {
    spans.get(spans.partition_point(|span| span.end() <= seq)).is_some_and(|span| span.first <= seq)
}
