//! The room that holders keep for each device (R16).
//!
//! An offline device cannot know what the others are saving, but it always counts its own facts. So it
//! signs no more than its allotment, and a holder takes that much of it whatever the others have used.
//!
//! A device that has lost its data folder, or was put back, no longer knows what it had signed. It then
//! writes a further stream or a fork, and counts as a further *writer* of its seat, with a quota of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Journal, Place};
use crate::limits::SEAT_WRITERS_MAX;
use crate::rows::{Rows, Table};
use crate::{Head, LogId, Result};

/// What a branch weighs up to `last`. A row keeps these, from when the journal first passes its quota.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Weighed {
    /// The position before the first fact that is held.
    after: u64,
    last: Head,
    bytes: u64,
}

impl Journal {
    /// What is used of the allotment of `log`. A seat has one for its spare logs, and one for the others.
    pub fn allotted_bytes(&self, rows: &mut Rows, log: LogId) -> Result<u64> {
        let key = self.key(Table::Allotments).index(log.seat as usize);
        let known: BTreeMap<usize, Weighed> = rows.get(&key)?.unwrap_or_default();
        let mut branches = BTreeMap::new();
        for (tip, _) in self.branches().filter(|(_, branch)| branch.tip.log.seat == log.seat) {
            branches.insert(tip.branch, self.weigh_branch(rows, tip, known.get(&tip.branch))?);
        }
        if branches != known {
            rows.put(&key, &branches)?;
        }
        let alike = branches.values().filter(|it| it.last.log.is_spare() == log.is_spare());
        Ok(alike.fold(0, |sum, it| sum.saturating_add(it.bytes)))
    }

    /// How many writers beyond their first the seats have had that `counts` accepts, once the log `starting`
    /// has one more branch.
    pub fn further_writers(&self, counts: impl Fn(u32) -> bool, starting: Option<LogId>) -> u64 {
        let logs = self.root.branches.iter().map(|branch| branch.tip.log).chain(starting);
        let mut logs: SmallVec<[LogId; 16]> = logs.filter(|log| counts(log.seat)).collect();
        logs.sort_unstable_by_key(|log| (log.seat, log.device_stream(), *log));
        // One writer has one branch in each log of its stream.
        let of_stream = |logs: &[LogId]| logs.chunk_by(LogId::eq).map(<[LogId]>::len).max();
        let of_seat = |logs: &[LogId]| {
            let streams = logs.chunk_by(|a, b| a.device_stream() == b.device_stream());
            streams.filter_map(of_stream).sum::<usize>().min(SEAT_WRITERS_MAX) as u64 - 1
        };
        logs.chunk_by(|a, b| a.seat == b.seat).map(of_seat).sum()
    }

    /// Has `seat` weighed afresh, after some of its facts have lost their bodies.
    pub(super) fn forget_weights(&self, rows: &mut Rows, seat: u32) -> Result<()> {
        rows.delete(&self.key(Table::Allotments).index(seat as usize))
    }

    fn weigh_branch(
        &self,
        rows: &mut Rows,
        tip: Place,
        known: Option<&Weighed>,
    ) -> Result<Weighed> {
        let branch = &self.root.branches[tip.branch];
        let after = branch.start.max(self.root.pruned.get(tip.branch));
        let (mut seq, mut bytes) = (after, 0u64);
        if let Some(known) = known.filter(|it| it.after == after)
            && self.find(rows, &known.last)? == Some(Place { seq: known.last.seq, ..tip })
        {
            (seq, bytes) = (known.last.seq, known.bytes);
        }
        while seq < tip.seq {
            let run = self.run_from(rows, Place { seq: seq + 1, ..tip })?.run;
            (seq, bytes) = (run.last(), bytes.saturating_add(run.weight_bytes()));
        }
        Ok(Weighed { after, last: branch.tip, bytes })
    }
}
