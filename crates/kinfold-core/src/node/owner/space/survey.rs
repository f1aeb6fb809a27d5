//! Which bodies of a journal a compaction may name (R17).
//!
//! Only a write that a settled write has replaced may go, with its chunks. What the index does not
//! show as replaced stays: chunks may get their value years later, and a fact that this device cannot
//! open may be one that another device can.

mod hiding;
mod packed;
mod positions;
mod steps;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::hiding::Hiding;
use self::positions::Positions;
use crate::journal::{Cut, Journal, Place, Spans};
use crate::limits::COMPACTION_SPANS_MAX;
use crate::node::{Env, Owner};
use crate::proposal::{Compaction, Span};
use crate::rows::Rows;
use crate::{Head, Lane, LogId, Result};

/// What a device's index says of the bodies that have not been released.
pub(in crate::node) struct Survey {
    pub finds: Finds,
    released: ByLog,
    /// What was settled and in the index when it began. It may know of later facts too.
    pub covered: Cut,
}

/// What a survey has read from the index.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Finds {
    /// By branch: what has been replaced.
    dead: BTreeMap<usize, Positions>,
    /// The writes that have not, with their chunks, where a replaced one may have the same position.
    needed: ByLog,
    /// The length of the values that can go.
    pub reclaimable_bytes: u64,
    /// That of those which no waiting compaction named, if there are any such writes.
    pub unnamed_bytes: Option<u64>,
    /// Whether those lengths are being summed a second time, now that all of `needed` is known.
    is_recount: bool,
    /// By branch: the last copy from a former identity that is settled or pending (R20).
    pub copies: Cut,
    /// Each replaced write whose list is all that [hides](hiding) a settled one, and that one.
    hides: Vec<[Place; 2]>,
    /// Those among them that hold in any view, and not only by a spare whose batch has settled.
    hides_outright: Vec<[Place; 2]>,
}

type ByLog = BTreeMap<LogId, Positions>;

/// Positions that compactions name.
pub(in crate::node::owner) type Named = BTreeMap<LogId, Spans>;

impl Survey {
    /// Whether all that `compaction` names has been replaced, and none of it is needed.
    pub fn allows(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        compaction: &Compaction,
    ) -> Result<bool> {
        for (head, spans) in compaction.named().filter(|(_, spans)| !spans.is_empty()) {
            let Some(top) = journal.find(rows, &head)? else { return Ok(false) };
            let is_forked = journal.is_forked(head.log);
            let may_go = |seq| {
                let dead = journal.below(top, seq).and_then(|it| self.finds.dead.get(&it.branch));
                !has(&self.finds.needed, head.log, seq)
                    && (dead.is_some_and(|dead| dead.has(seq))
                        || (!is_forked && has(&self.released, head.log, seq)))
            };
            if !spans.iter().flat_map(|span| span.first..span.end()).all(may_go) {
                return Ok(false);
            }
        }
        self.leaves_an_ender(journal, rows, compaction)
    }

    /// Whether the fact at `place` in a bulk lane is a write in the index, a chunk of one, or released.
    pub fn knows(&self, journal: &Journal, Place { branch, seq }: Place) -> bool {
        let log = journal.root.branches[branch].tip.log;
        [&self.finds.needed, &self.released].into_iter().any(|it| has(it, log, seq))
            || self.finds.dead.get(&branch).is_some_and(|dead| dead.has(seq))
    }

    /// Whether the fact at `place` is replaced and still held. Of the copies, only those that are `free` count.
    fn can_go(&self, journal: &Journal, Place { branch, seq }: Place, free: &Cut) -> bool {
        let log = journal.root.branches[branch].tip.log;
        self.finds.dead.get(&branch).is_some_and(|dead| dead.has(seq))
            // A thief's write may share its chunks with a value that is needed.
            && !has(&self.finds.needed, log, seq)
            && !has(&self.released, log, seq)
            && (seq <= free.get(branch) || self.finds.copies.get(branch) < seq)
    }

    /// The first `most` spans of `branch` that can go and are not in `named`.
    fn spans(
        &self,
        journal: &Journal,
        branch: usize,
        (named, free, hiding): (&Named, &Cut, &Hiding),
        most: usize,
    ) -> Vec<Span> {
        let (log, mut spans) = (journal.root.branches[branch].tip.log, Vec::<Span>::new());
        let goes = |&seq: &u64| {
            self.can_go(journal, Place { branch, seq }, free)
                && !hiding.staying.contains(&(branch, seq))
                && (named.get(&log).is_none_or(|named| !named.has(seq))
                    || hiding.again.contains(&(branch, seq)))
        };
        let dead = self.finds.dead.get(&branch).into_iter().flat_map(Positions::iter);
        for seq in dead.filter(goes) {
            if let Some(last) = spans.last_mut().filter(|last| last.end() == seq) {
                last.count += 1;
            } else if spans.len() < most {
                spans.push(Span { first: seq, count: 1 });
            } else {
                break;
            }
        }
        spans
    }
}

fn has(positions: &ByLog, log: LogId, seq: u64) -> bool {
    positions.get(&log).is_some_and(|positions| positions.has(seq))
}

impl Env {
    /// What the waiting compactions name. With `asked`, only those that have yeses.
    pub(in crate::node) fn named_by_waiting(
        &mut self,
        journal: &Journal,
        asked: bool,
    ) -> Result<Named> {
        let mut named: BTreeMap<LogId, Vec<Span>> = BTreeMap::new();
        for waiting in journal
            .root
            .compactions
            .waiting
            .iter()
            .filter(|it| !(it.deletes || (asked && it.unasked)))
        {
            for (head, spans) in journal.compaction(&mut self.rows, waiting.epoch)?.named() {
                named.entry(head.log).or_default().extend(spans.iter());
            }
        }
        Ok(named.into_iter().map(|(log, spans)| (log, spans.into_iter().collect())).collect())
    }
}

impl Owner<'_> {
    /// A compaction of what can go and is not in `named`. If that is too much for one, it takes
    /// the large values first, and the next one takes the rest.
    pub(in crate::node::owner) fn plan_compaction(
        &mut self,
        journal: &Journal,
        survey: &Survey,
        named: &Named,
        terms: u64,
    ) -> Result<Compaction> {
        let free = self.without_unsent_twins(journal, survey)?;
        let (mut room, mut hiding) = (COMPACTION_SPANS_MAX, survey.hiding(journal, named, &free));
        loop {
            let logs = self.plan_logs(journal, survey, (named, &free, &hiding), room)?;
            let compaction = Compaction { terms, logs };
            match compaction.spans_that_fit() {
                Some(fewer) if room > 0 => room = fewer,
                _ if survey.leaves_hidden(journal, &mut self.env.rows, &compaction)? => {
                    return Ok(compaction);
                }
                _ => hiding = survey.hiding_as_it_is(journal),
            }
        }
    }

    /// The settled heads, with up to `room` spans below them.
    fn plan_logs(
        &mut self,
        journal: &Journal,
        survey: &Survey,
        bounds: (&Named, &Cut, &Hiding),
        mut room: usize,
    ) -> Result<Vec<(Head, Vec<Span>)>> {
        let log_of = |place: &Place| journal.root.branches[place.branch].tip.log;
        let mut places: Vec<_> = journal.root.settled.places().collect();
        places.sort_by_key(|place| log_of(place).lane == Lane::Main);
        let mut logs = BTreeMap::new();
        // With these heads, a replica drops nothing before it has what replaced it.
        logs.extend(
            journal
                .heads(&mut self.env.rows, &journal.root.settled)?
                .into_iter()
                .map(|head| (head, Vec::new())),
        );
        for place in places {
            let spans = survey.spans(journal, place.branch, bounds, room);
            if !spans.is_empty() {
                room -= spans.len();
                logs.insert(journal.head_at(&mut self.env.rows, place)?, spans);
            }
        }
        Ok(logs.into_iter().collect())
    }
}
