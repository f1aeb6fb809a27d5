//! Replaced writes whose lists are all that hides another (R5, R17).
//!
//! The hidden write would show again without that list. So a compaction names such a write only together with
//! all that it hides, and one wait frees both.
//!
//! A write can come to hide another after that was planned, as when a batch settles. So the devices that check a
//! compaction ask for less: one write that hides it must outlast each hidden one.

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
        let names = names_of(journal, rows, compaction)?;
        Ok(self.unreleased_hides(journal).all(|[by, hidden]| !names(by) || names(hidden)))
    }

    /// Whether each write that `compaction` leaves hidden stays so, in whatever order the waits end.
    pub(super) fn leaves_an_ender(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        compaction: &Compaction,
    ) -> Result<bool> {
        let names = names_of(journal, rows, compaction)?;
        let exposed = self.unreleased_hides(journal).filter(|it| names(it[0]) && !names(it[1]));
        let exposed = Places::from_iter(exposed.map(|[_, hidden]| at(hidden)));
        let mut lasting = Vec::from_iter(self.unreleased(journal, &self.finds.hides_outright));
        lasting.retain(|&[by, hidden]| exposed.contains(&at(hidden)) && !names(by));
        for waiting in journal.root.compactions.waiting.iter().filter(|it| !it.deletes) {
            if !lasting.is_empty() {
                let other = journal.compaction(rows, waiting.epoch)?;
                let names = names_of(journal, rows, &other)?;
                lasting.retain(|&[by, hidden]| !names(by) || names(hidden));
            }
        }
        Ok(exposed == lasting.into_iter().map(|[_, hidden]| at(hidden)).collect())
    }

    fn unreleased_hides(&self, journal: &Journal) -> impl Iterator<Item = [Place; 2]> {
        self.unreleased(journal, &self.finds.hides)
    }

    fn unreleased(
        &self,
        journal: &Journal,
        pairs: &[[Place; 2]],
    ) -> impl Iterator<Item = [Place; 2]> {
        pairs.iter().copied().filter(|pair| {
            pair.iter()
                .all(|it| !has(&self.released, journal.root.branches[it.branch].tip.log, it.seq))
        })
    }
}

/// Tells whether `compaction` names a fact.
fn names_of<'a>(
    journal: &'a Journal,
    rows: &mut Rows,
    compaction: &Compaction,
) -> Result<impl Fn(Place) -> bool + use<'a>> {
    let mut named = Vec::new();
    for (head, spans) in compaction.named().filter(|(_, spans)| !spans.is_empty()) {
        named.extend(journal.find(rows, &head)?.map(|top| (top, spans)));
    }
    Ok(move |place: Place| {
        let mut at_seq = named.iter().filter(|(_, spans)| spans.has(place.seq));
        at_seq.any(|(top, _)| journal.below(*top, place.seq) == Some(place))
    })
}

fn at(place: Place) -> (usize, u64) {
    (place.branch, place.seq)
}
