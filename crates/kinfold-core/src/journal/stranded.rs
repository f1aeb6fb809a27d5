//! Settled chunks whose value never came (R16).
//!
//! A phone that is lost or damaged amid an upload leaves them at the end of a log. No compaction may name
//! them, since the rest may yet turn up. So devices count them with the orphans, outside the quota.
//! Holders need not: they have room for the next saves in each device's allotment.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Journal, Place};
use crate::fact::{Envelope, FACT_OVERHEAD_BYTES};
use crate::rows::{Rows, Table};
use crate::{Lane, LogId, Result};

/// The chunks that end each branch. A row keeps this, so that they are weighed once.
#[derive(Default)]
pub(super) struct Stranded {
    branches: BTreeMap<usize, End>,
    is_unsaved: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct End {
    last: u64,
    bytes: u64,
}

impl Journal {
    /// What the stranded chunks of the seats that `counts` accepts weigh.
    pub fn stranded_bytes(&self, counts: impl Fn(u32) -> bool) -> u64 {
        let ends = self.stranded.branches.iter().filter(|(branch, _)| {
            self.root.branches.get(**branch).is_some_and(|it| counts(it.tip.log.seat))
        });
        ends.fold(0, |sum, (_, end)| sum.saturating_add(end.bytes))
    }

    /// What the first fact of `next` would add to those of its seat.
    pub fn stranded_by(&self, rows: &mut Rows, next: LogId) -> Result<u64> {
        let ends = self.ends_of_bulk_logs(|log| is_later(next, log));
        let ends = ends.filter(|last| !self.stranded.branches.contains_key(&last.branch));
        ends.map(|last| self.weigh_chunks_up_to(rows, last)).sum()
    }

    pub(super) fn load_stranded(&mut self, rows: &mut Rows) -> Result<()> {
        if self.ends_of_left_logs().next().is_some() {
            self.stranded.branches = rows.get(&self.key(Table::Stranded))?.unwrap_or_default();
        }
        Ok(())
    }

    pub(super) fn save_stranded(&mut self, rows: &mut Rows) -> Result<()> {
        match std::mem::take(&mut self.stranded.is_unsaved) {
            true => rows.put(&self.key(Table::Stranded), &self.stranded.branches),
            false => Ok(()),
        }
    }

    pub(super) fn weigh_stranded(&mut self, rows: &mut Rows) -> Result<()> {
        let mut branches = BTreeMap::new();
        for last in self.ends_of_left_logs() {
            let bytes = match self.stranded.branches.get(&last.branch) {
                Some(known) if known.last == last.seq => known.bytes,
                _ => self.weigh_chunks_up_to(rows, last)?,
            };
            branches.insert(last.branch, End { last: last.seq, bytes });
        }
        self.stranded.is_unsaved |= branches != self.stranded.branches;
        self.stranded.branches = branches;
        Ok(())
    }

    /// On a device: the last settled fact of each bulk log that its author has given up.
    fn ends_of_left_logs(&self) -> impl Iterator<Item = Place> {
        self.ends_of_bulk_logs(|log| {
            self.has_base_for(log.seat)
                || self.live_branches().any(|(_, it)| is_later(it.tip.log, log))
        })
    }

    fn ends_of_bulk_logs(&self, is_meant: impl Fn(LogId) -> bool) -> impl Iterator<Item = Place> {
        let settled = self.root.local.newest_key.iter().flat_map(|_| self.root.settled.places());
        settled.filter(move |last| {
            let log = self.root.branches[last.branch].tip.log;
            log.lane == Lane::Bulk && is_meant(log)
        })
    }

    fn weigh_chunks_up_to(&self, rows: &mut Rows, mut last: Place) -> Result<u64> {
        let mut bytes = 0;
        while last.seq > self.root.branches[last.branch].start {
            let body = self.body(rows, last)?;
            if !Envelope::split(body.bytes()).is_some_and(|(envelope, _)| envelope.chunk) {
                break;
            }
            bytes += body.weight_bytes() as u64 + FACT_OVERHEAD_BYTES;
            last.seq -= 1;
        }
        Ok(bytes)
    }
}

fn is_later(log: LogId, than: LogId) -> bool {
    log.seat == than.seat && log.device_stream() > than.device_stream()
}
