//! What a journal's orphans weigh (R16).
//!
//! No compaction can name a fact that never settles, so orphans would fill the quota for good. Up to
//! one quota of them for each writer of a seat that has left, and 7 at most, therefore count against the reserve.
//! That starts once a settled base follows the end of their seat, since no guardian acknowledges them after that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Journal, Place, Shares};
use crate::Result;
use crate::fact::FACT_OVERHEAD_BYTES;
use crate::limits::{DEVICES_MAX, Limits};
use crate::rows::{Rows, Table};

/// The orphans of each branch. A row keeps this, so that each run is weighed once.
#[derive(Default)]
pub(super) struct Orphaned {
    branches: BTreeMap<usize, Stretch>,
    is_unsaved: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stretch {
    /// The position before the first orphan.
    after: u64,
    last: u64,
    bytes: u64,
}

impl Journal {
    /// What its facts cost against the quota.
    pub fn used_bytes(&self, limits: &Limits) -> u64 {
        let orphans = self.orphaned.branches.values();
        let orphan_bytes =
            orphans.fold(self.stranded_bytes(|_| true), |sum, it| sum.saturating_add(it.bytes));
        let departed =
            (self.epoch.devices_seated as usize).saturating_sub(self.epoch.devices.len());
        let quota_bytes = Shares::of(limits).quota_bytes;
        let further = match orphan_bytes > quota_bytes {
            true => self.further_writers(|seat| !self.epoch.has_device(seat), None),
            false => 0,
        };
        let quotas = (departed as u64 + further).clamp(1, DEVICES_MAX as u64 - 1);
        self.root.bytes.saturating_sub(orphan_bytes.min(quota_bytes.saturating_mul(quotas)))
    }

    /// What the orphans of one branch weigh.
    pub fn orphan_bytes(&self, branch: usize) -> u64 {
        self.orphaned.branches.get(&branch).map_or(0, |it| it.bytes)
    }

    pub(super) fn load_orphaned(&mut self, rows: &mut Rows) -> Result<()> {
        if self.unsettled_below_base().next().is_some() {
            self.orphaned.branches = rows.get(&self.key(Table::Orphaned))?.unwrap_or_default();
        }
        self.load_stranded(rows)?;
        self.weigh_orphans(rows)
    }

    pub(super) fn save_orphaned(&mut self, rows: &mut Rows) -> Result<()> {
        self.save_stranded(rows)?;
        match std::mem::take(&mut self.orphaned.is_unsaved) {
            true => rows.put(&self.key(Table::Orphaned), &self.orphaned.branches),
            false => Ok(()),
        }
    }

    /// Catches up with the facts that have come or settled.
    pub(super) fn weigh_orphans(&mut self, rows: &mut Rows) -> Result<()> {
        let mut branches = BTreeMap::new();
        for (after, tip) in self.unsettled_below_base() {
            let known = self.orphaned.branches.get(&tip.branch);
            if known.is_none() && !self.has_settled_base_for(rows, tip)? {
                continue;
            }
            let known =
                known.filter(|it| it.after == after && (after..=tip.seq).contains(&it.last));
            let mut stretch = known.copied().unwrap_or(Stretch { after, last: after, bytes: 0 });
            while stretch.last < tip.seq {
                let run = self.run_from(rows, Place { seq: stretch.last + 1, ..tip })?.run;
                let bodies =
                    run.bodies.iter().map(|it| it.weight_bytes() as u64 + FACT_OVERHEAD_BYTES);
                (stretch.last, stretch.bytes) =
                    (run.last(), stretch.bytes.saturating_add(bodies.sum()));
            }
            branches.insert(tip.branch, stretch);
        }
        self.orphaned.is_unsaved |= branches != self.orphaned.branches;
        self.orphaned.branches = branches;
        self.weigh_stranded(rows)
    }

    /// Each branch of a seat below a base that has unsettled facts: the position before those, and its tip.
    fn unsettled_below_base(&self) -> impl Iterator<Item = (u64, Place)> {
        let below = self.branches().filter(|(_, it)| self.has_base_for(it.tip.log.seat));
        let stretches = below.map(|(tip, branch)| {
            let cuts = [&self.root.settled, &self.root.pruned];
            (cuts.map(|cut| cut.get(tip.branch)).into_iter().fold(branch.start, u64::max), tip)
        });
        stretches.filter(|(after, tip)| *after < tip.seq)
    }

    fn has_settled_base_for(&self, rows: &mut Rows, tip: Place) -> Result<bool> {
        let seat = self.root.branches[tip.branch].tip.log.seat;
        let Some(left) = self.tenure(rows, seat)?.and_then(|it| it.left) else { return Ok(false) };
        for place in self.root.settled.places() {
            if self.root.branches[place.branch].lineage.based >= left
                && self.closure(rows, place)?.based >= left
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
