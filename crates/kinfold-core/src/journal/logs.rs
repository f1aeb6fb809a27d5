//! Finding facts in a journal's logs. A log is a tree of branches if it forked (R2).

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Cut, Folded, Journal, Place};
use crate::fact::{FactBody, Run};
use crate::rows::{RowKey, Rows, Table, missing};
use crate::{FactId, Head, JournalId, LogId, Result};

/// An unforked stretch of one log. Its tip is all the replay state that its facts need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub tip: Head,
    /// The position before its first fact: 0, or the fork.
    pub start: u64,
    /// The branch that holds that position.
    pub parent: Option<usize>,
    /// The lineage of its facts from `lineage_from` to the tip. `based` always holds for the tip.
    pub lineage: Lineage,
    pub lineage_from: u64,
}

/// What a fact follows from, besides the earlier facts of its branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub ancestors: Cut,
    /// The latest epoch that it or an ancestor is a base for, or 0.
    pub based: u64,
}

/// A stored run.
#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    pub index: SegmentIndex,
    pub run: Run,
}

/// The start of a [`Segment`], which can be decoded without its bodies.
#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentIndex {
    pub first: u64,
    pub ids: Vec<FactId>,
    /// The [`Lineage`] of its facts.
    pub(super) ancestors: Folded,
    pub(super) based: u64,
}

impl Branch {
    /// Leaves its ancestors to be read from its segments.
    pub(super) fn forget_lineage(&mut self) {
        (self.lineage.ancestors, self.lineage_from) = (Cut::default(), u64::MAX);
    }
}

impl Segment {
    /// The row of a run that is to be parked. Its lineage is found when it is taken in.
    pub fn unplaced(journal: JournalId, run: Run) -> Self {
        let (ancestors, based) = (Folded(Cut::default()), 0);
        Self {
            index: SegmentIndex { first: run.first, ids: run.ids(journal), ancestors, based },
            run,
        }
    }
}

impl SegmentIndex {
    fn offset(&self, place: Place) -> Result<usize> {
        let offset = place.seq.checked_sub(self.first);
        Ok(offset.filter(|offset| *offset < self.ids.len() as u64).ok_or_else(missing)? as usize)
    }
}

impl Lineage {
    pub fn join(&mut self, other: &Self) {
        self.ancestors.join(&other.ancestors);
        self.based = self.based.max(other.based);
    }
}

impl Journal {
    /// Each branch with the place of its tip.
    pub fn branches(&self) -> impl Iterator<Item = (Place, &Branch)> {
        let branches = self.root.branches.iter().enumerate();
        branches.map(|(branch, held)| (Place { branch, seq: held.tip.seq }, held))
    }

    /// The branches of current devices.
    pub fn live_branches(&self) -> impl Iterator<Item = (Place, &Branch)> {
        self.branches().filter(|(_, branch)| self.epoch.has_device(branch.tip.log.seat))
    }

    /// The seat of the device that wrote the fact at `place`.
    pub fn seat_at(&self, place: Place) -> u32 {
        self.root.branches[place.branch].tip.log.seat
    }

    /// Where this replica holds `head`. Failing that, a mailbox takes a forgotten place on trust.
    pub fn find(&self, rows: &mut Rows, head: &Head) -> Result<Option<Place>> {
        let mut trusted = None;
        for (tip, branch) in self.branches() {
            let place = Place { seq: head.seq, ..tip };
            if branch.tip.log != head.log || !(branch.start + 1..=tip.seq).contains(&head.seq) {
                continue;
            }
            if self.has_forgotten(place) {
                trusted = trusted.or(Some(place));
            } else if self.head_at(rows, place)? == *head {
                return Ok(Some(place));
            }
        }
        Ok(trusted)
    }

    /// Those of `heads` that are not held.
    pub fn not_held(&self, rows: &mut Rows, heads: &[Head]) -> Result<Vec<Head>> {
        let mut lacking = Vec::new();
        for head in heads {
            lacking.extend(self.find(rows, head)?.is_none().then_some(*head));
        }
        Ok(lacking)
    }

    /// The highest position that is held in any branch of `log`, or 0.
    pub fn highest(&self, log: LogId) -> u64 {
        let tips = self.root.branches.iter().map(|branch| branch.tip);
        tips.filter(|tip| tip.log == log).map(|tip| tip.seq).max().unwrap_or(0)
    }

    /// All facts held.
    pub fn whole_cut(&self) -> Cut {
        let mut cut = Cut::default();
        self.branches().for_each(|(tip, _)| _ = cut.raise(tip));
        cut
    }

    /// `heads` and all their ancestors, if they are all held.
    pub fn find_all(&self, rows: &mut Rows, heads: &[Head]) -> Result<Option<Lineage>> {
        let mut all = Lineage::default();
        for head in heads {
            let Some(place) = self.find(rows, head)? else { return Ok(None) };
            all.join(&self.closure(rows, place)?);
        }
        Ok(Some(all))
    }

    /// Those of `heads` that are held, and all their ancestors.
    pub fn find_held(&self, rows: &mut Rows, heads: &[Head]) -> Result<Lineage> {
        let mut held = Lineage::default();
        for head in heads {
            if let Some(place) = self.find(rows, head)? {
                held.join(&self.closure(rows, place)?);
            }
        }
        Ok(held)
    }

    pub fn head_at(&self, rows: &mut Rows, place: Place) -> Result<Head> {
        let tip = self.root.branches[place.branch].tip;
        if place.seq == tip.seq {
            return Ok(tip);
        }
        let index = self.segment_index(rows, place)?;
        Ok(Head { seq: place.seq, fact: index.ids[index.offset(place)?], ..tip })
    }

    /// The fact at `place` and all its ancestors.
    pub fn closure(&self, rows: &mut Rows, place: Place) -> Result<Lineage> {
        let branch = &self.root.branches[place.branch];
        let mut lineage = if place.seq >= branch.lineage_from {
            branch.lineage.clone()
        } else {
            let seq = place.seq.max(self.root.pruned.get(place.branch));
            let SegmentIndex { ancestors, based, .. } =
                self.segment_index(rows, Place { seq, ..place })?;
            Lineage { ancestors: self.unfold(&ancestors)?, based }
        };
        lineage.ancestors.raise(place);
        Ok(lineage)
    }

    /// How many facts are in `cut`.
    pub fn count(&self, cut: &Cut) -> u64 {
        cut.places().map(|place| place.seq - self.root.branches[place.branch].start).sum()
    }

    /// The hash of every fact, but for those that a relay has forgotten.
    pub fn fact_ids(&self, rows: &mut Rows) -> Result<Vec<FactId>> {
        let mut ids = Vec::new();
        for (tip, branch) in self.branches() {
            let mut seq = branch.start.max(self.root.pruned.get(tip.branch)) + 1;
            while seq <= tip.seq {
                let index = self.segment_index(rows, Place { seq, ..tip })?;
                seq = index.first + index.ids.len() as u64;
                ids.extend(index.ids);
            }
        }
        Ok(ids)
    }

    pub fn fact_count(&self) -> u64 {
        self.root.branches.iter().map(|branch| branch.tip.seq - branch.start).sum()
    }

    /// The place of position `seq` on the way down from `place` to the start of its log.
    pub fn below(&self, mut place: Place, seq: u64) -> Option<Place> {
        if seq == 0 || seq > place.seq {
            return None;
        }
        while seq <= self.root.branches[place.branch].start {
            place.branch = self.root.branches[place.branch].parent?;
        }
        Some(Place { seq, ..place })
    }

    /// The segment that holds `place`.
    pub fn segment(&self, rows: &mut Rows, place: Place) -> Result<Segment> {
        let segment: Segment = self.segment_row(rows, place)?;
        let Segment { index, run } = &segment;
        self.check_index(index, place)?;
        let matches = (run.first, run.bodies.len()) == (index.first, index.ids.len());
        matches.then_some(segment).ok_or_else(missing)
    }

    /// The start of the segment that holds `place`.
    pub fn segment_index(&self, rows: &mut Rows, place: Place) -> Result<SegmentIndex> {
        let index = self.segment_row(rows, place)?;
        self.check_index(&index, place).map(|()| index)
    }

    /// The run from `place` to the end of its segment.
    pub fn run_from(&self, rows: &mut Rows, place: Place) -> Result<Segment> {
        let mut segment = self.segment(rows, place)?;
        let skipped = segment.index.offset(place)?;
        if let Some(previous) = segment.index.ids.drain(..skipped).next_back() {
            segment.run.skip(skipped, previous);
            segment.index.first = place.seq;
        }
        Ok(segment)
    }

    pub fn body(&self, rows: &mut Rows, place: Place) -> Result<FactBody> {
        self.run_from(rows, place)?.run.bodies.into_iter().next().ok_or_else(missing)
    }

    pub(super) fn segment_key(&self, last: Place) -> RowKey {
        self.key(Table::Segment).index(last.branch).number(last.seq)
    }

    /// Whether every place in `cut` is in a branch.
    pub(super) fn contains(&self, cut: &Cut) -> bool {
        cut.places().all(|Place { branch, seq }| {
            self.root.branches.get(branch).is_some_and(|b| b.start < seq && seq <= b.tip.seq)
        })
    }

    fn segment_row<T: DeserializeOwned>(&self, rows: &mut Rows, place: Place) -> Result<T> {
        let end = self.key(Table::Segment).index(place.branch).end();
        rows.first(&self.segment_key(place), &end)?.ok_or_else(missing)
    }

    /// A walk along a log relies on each segment to take it further, and no further than the tip.
    fn check_index(&self, index: &SegmentIndex, place: Place) -> Result<()> {
        index.offset(place)?;
        let last = index.first + index.ids.len() as u64 - 1;
        let fits = last <= self.root.branches[place.branch].tip.seq;
        fits.then_some(()).ok_or_else(missing)
    }
}
