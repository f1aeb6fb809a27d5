//! Retiring the logs below a base (R11).
//!
//! A base has as ancestors all that was ever acknowledged of the devices that left before it. So
//! whoever names the base need not name their logs. What is retired follows from the facts held
//! alone, so replicas that hold the same facts name the same logs.

use serde::{Deserialize, Serialize};

use super::{Branch, Cut, Folded, Journal, Place, Root};
use crate::roster::Epoch;
use crate::rows::{Rows, Table, unreadable};
use crate::{Head, Result};

/// What the bases held have retired. It has a row of its own, which only a base changes, or a late
/// fact of a retired log.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Retired {
    /// The devices that had left by the latest base.
    gone: Gone,
    /// How `cut` rose, in order. A stored cut names a number of these steps.
    steps: Vec<Place>,
    /// The ancestors of each base, in the logs of the devices that had left by then.
    #[serde(skip)]
    cut: Cut,
}

/// The device seats that had ended by some epoch.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gone {
    /// The epoch that began with the last of those removals, or 0.
    removal: u64,
    seated: u32,
    staying: Vec<u32>,
}

impl Gone {
    pub fn by(epoch: &Epoch) -> Self {
        let staying = epoch.devices.iter().map(|device| device.number).collect();
        Self { removal: epoch.removal, seated: epoch.devices_seated, staying }
    }

    pub fn has(&self, seat: u32) -> bool {
        seat < self.seated && !self.staying.contains(&seat)
    }
}

impl Journal {
    /// The latest removal for which this replica holds a base, by its epoch, or 0.
    pub fn latest_base(&self) -> u64 {
        self.retired.gone.removal
    }

    /// Whether a base held here follows the end of `seat`.
    pub fn has_base_for(&self, seat: u32) -> bool {
        self.retired.gone.has(seat)
    }

    /// Those of `heads` that are not held, and may be acknowledged. What a removed device wrote beyond
    /// a base is an orphan, which no peer need keep.
    pub fn still_needed(&self, rows: &mut Rows, heads: &[Head]) -> Result<Vec<Head>> {
        let mut heads = self.not_held(rows, heads)?;
        heads.retain(|head| !self.has_base_for(head.log.seat));
        Ok(heads)
    }

    /// Whether the fact at `place` is below a base that followed the end of its author's seat.
    pub fn is_retired(&self, place: Place) -> bool {
        self.retired.cut.has(place)
    }

    /// Retires what is below a base for `epoch`.
    pub(crate) fn retire(&mut self, rows: &mut Rows, epoch: u64, ancestors: &Cut) -> Result<()> {
        let (gone, retired) = (Gone::by(&self.epoch_at(rows, epoch)?), &mut self.retired);
        let before = (retired.steps.len(), retired.gone.removal);
        for place in ancestors.places() {
            let branch = &mut self.root.branches[place.branch];
            if gone.has(branch.tip.log.seat) && retired.cut.raise(place) {
                retired.steps.push(place);
                branch.forget_lineage();
            }
        }
        if gone.removal > retired.gone.removal {
            retired.gone = gone;
        }
        if before == (retired.steps.len(), retired.gone.removal) {
            return Ok(());
        }
        self.save_retired(rows)
    }

    /// Stores the retired branches, with a gap for each that the summary holds.
    pub(super) fn save_retired(&mut self, rows: &mut Rows) -> Result<()> {
        self.dirty = true;
        let branches = self.branches().map(|(tip, branch)| self.is_retired(tip).then_some(branch));
        rows.put(&self.key(Table::Retired), &(&self.retired, Vec::from_iter(branches)))
    }

    /// The summary for its row, if that must leave out retired branches.
    pub(super) fn folded_root(&self) -> Option<Root> {
        if self.retired.steps.is_empty() {
            return None;
        }
        let (mut root, mut tips) = (self.root.clone(), self.branches());
        root.branches.retain(|_| tips.next().is_some_and(|(tip, _)| !self.is_retired(tip)));
        root.cuts_mut().for_each(|cut| *cut = self.fold(cut).0);
        Some(root)
    }

    /// Completes a summary that was read from its row.
    pub(super) fn unfold_root(&mut self, rows: &mut Rows) -> Result<()> {
        let row = (self.epoch.removal > 0).then(|| rows.get(&self.key(Table::Retired)));
        let (retired, slots): (Retired, Vec<Option<Branch>>) =
            row.transpose()?.flatten().unwrap_or_default();
        let mut root = std::mem::take(&mut self.root);
        let mut named = std::mem::take(&mut root.branches).into_iter();
        let branches = slots.into_iter().map(|slot| slot.or_else(|| named.next()));
        root.branches = branches.collect::<Option<_>>().ok_or_else(unreadable)?;
        root.branches.extend(named);

        let branches = root.branches.len();
        self.retired = retired;
        self.retired.cut = Cut::of(&self.retired.steps, branches).ok_or_else(unreadable)?;
        for cut in root.cuts_mut() {
            *cut = self.retired.unfold(&Folded(std::mem::take(cut)), branches)?;
        }
        self.root = root;
        self.contains(&self.retired.cut).then_some(()).ok_or_else(unreadable)
    }

    /// `cut` for a row, in a size that does not grow with the retired logs.
    pub(super) fn fold(&self, cut: &Cut) -> Folded {
        cut.fold(self.retired.steps.len(), &self.retired.cut)
    }

    pub(super) fn unfold(&self, folded: &Folded) -> Result<Cut> {
        let cut = self.retired.unfold(folded, self.root.branches.len())?;
        self.contains(&cut).then_some(cut).ok_or_else(unreadable)
    }
}

impl Retired {
    pub(super) fn unfold(&self, folded: &Folded, branches: usize) -> Result<Cut> {
        folded.unfold(&self.steps, &self.cut, branches).ok_or_else(unreadable)
    }
}
