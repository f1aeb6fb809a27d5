//! Which parked facts a parked run descends from.
//!
//! A run names no parent that an earlier one of its log has named or descends from. That one may lie
//! under another prefix, and may name a third log. So the order takes the parents of all parked runs.

use std::collections::{BTreeMap, BTreeSet};

use crate::LogId;
use crate::fact::Run;

/// By log, and by a parked log that it names: from which position on it follows which one there.
#[derive(Default)]
pub(super) struct Descent(BTreeMap<LogId, BTreeMap<LogId, BTreeMap<u64, u64>>>);

impl Descent {
    /// Notes the parents of `run` in the `parked` logs. A held fact descends from no parked one.
    pub fn add(&mut self, run: &Run, parked: &BTreeSet<LogId>) {
        for parent in run.parents.iter().filter(|parent| parked.contains(&parent.log)) {
            let steps = self.0.entry(run.log).or_default().entry(parent.log).or_default();
            let last = steps.entry(run.first).or_default();
            *last = parent.seq.max(*last);
        }
    }

    /// By other log: the last position that the fact at `seq` of `log` is known to descend from.
    pub fn below(&self, log: LogId, seq: u64) -> BTreeMap<LogId, u64> {
        let (mut below, mut due) = (BTreeMap::from([(log, seq)]), BTreeSet::from([log]));
        while let Some(child) = due.pop_first() {
            let last = below[&child];
            for (parent, steps) in self.0.get(&child).into_iter().flatten() {
                if let Some((_, &named)) = steps.range(..=last).next_back()
                    && below.get(parent).is_none_or(|known| *known < named)
                {
                    below.insert(*parent, named);
                    due.insert(*parent);
                }
            }
        }
        below.remove(&log);
        below
    }
}
