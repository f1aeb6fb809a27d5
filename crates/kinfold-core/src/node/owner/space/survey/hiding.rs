//! Replaced writes whose lists are all that hides another (R5, R17).
//!
//! The hidden write would show again without that list. So a compaction names such a write only together with
//! all that it hides, and one wait frees both.

use std::collections::BTreeSet;

use super::{Named, Survey, has};
use crate::Result;
use crate::journal::{Cut, Journal, Place};
use crate::proposal::Compaction;
use crate::rows::Rows;

type Places = BTreeSet<(usize, u64)>;

/// What those lists change about the plan of a compaction.
#[derive(Default)]
pub(super) struct Hiding {
    /// The writes that stay for their lists.
    pub staying: Places,
    /// The hidden writes that it names even if a waiting compaction does, since it may end first.
    pub again: Places,
}

impl Survey {
    /// Lets each such write go whose hidden ones can. Of the copies, only those that are `free` can.
    pub(super) fn hiding(&self, journal: &Journal, named: &Named, free: &Cut) -> Hiding {
        let (mut hiding, mut count) = (Hiding::default(), usize::MAX);
        while std::mem::replace(&mut count, hiding.staying.len()) != hiding.staying.len() {
            for [by, hidden] in self.unreleased_hides(journal) {
                if !self.can_go(journal, hidden, free) || hiding.staying.contains(&at(hidden)) {
                    hiding.staying.insert(at(by));
                }
            }
        }
        count = usize::MAX;
        while std::mem::replace(&mut count, hiding.again.len()) != hiding.again.len() {
            for [by, hidden] in self.unreleased_hides(journal) {
                let log = journal.root.branches[by.branch].tip.log;
                let is_new = named.get(&log).is_none_or(|it| !it.has(by.seq));
                if (is_new || hiding.again.contains(&at(by)))
                    && self.can_go(journal, by, free)
                    && !hiding.staying.contains(&at(by))
                {
                    hiding.again.insert(at(hidden));
                }
            }
        }
        hiding
    }

    /// Keeps them all, for a compaction that has no room for all that they hide.
    pub(super) fn hiding_as_it_is(&self, journal: &Journal) -> Hiding {
        let staying = self.unreleased_hides(journal).map(|[by, _]| at(by)).collect();
        Hiding { staying, again: Places::new() }
    }

    /// Whether `compaction` names no such write without all that it hides.
    pub(super) fn leaves_hidden(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        compaction: &Compaction,
    ) -> Result<bool> {
        let mut named = Vec::new();
        for (head, spans) in compaction.named().filter(|(_, spans)| !spans.is_empty()) {
            named.extend(journal.find(rows, &head)?.map(|top| (top, spans)));
        }
        let names = |place: Place| {
            let mut at_seq = named.iter().filter(|(_, spans)| spans.has(place.seq));
            at_seq.any(|(top, _)| journal.below(*top, place.seq) == Some(place))
        };
        Ok(self.unreleased_hides(journal).all(|[by, hidden]| !names(by) || names(hidden)))
    }

    fn unreleased_hides(&self, journal: &Journal) -> impl Iterator<Item = [Place; 2]> {
        self.finds.hides.iter().copied().filter(|pair| {
            pair.iter()
                .all(|it| !has(&self.released, journal.root.branches[it.branch].tip.log, it.seq))
        })
    }
}

fn at(place: Place) -> (usize, u64) {
    (place.branch, place.seq)
}
