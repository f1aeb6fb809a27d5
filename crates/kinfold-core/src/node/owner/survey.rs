//! Which bodies of a journal a compaction may name (R17).
//!
//! Only a write that a settled write has replaced may go, with its chunks. What the index does not
//! show as replaced stays: chunks may get their value years later, and a fact that this device cannot
//! open may be one that another device can.

mod packed;
mod steps;

use std::collections::BTreeMap;

use crate::journal::{Cut, Journal, Place, Spans};
use crate::limits::COMPACTION_SPANS_MAX;
use crate::node::Node;
use crate::proposal::{Compaction, Span};
use crate::rows::Rows;
use crate::{Head, Lane, LogId, Result};

/// What a device's index says of the bodies that have not been released.
pub(in crate::node) struct Survey {
    /// By branch: what has been replaced, each piece with the length of its value.
    dead: Vec<Vec<(Span, u64)>>,
    /// The writes that have not, with their chunks, where a replaced one may have the same position.
    needed: Named,
    released: Named,
    /// What was settled and in the index when it began. It may know of later facts too.
    pub covered: Cut,
}

/// Positions that compactions name.
pub(super) type Named = BTreeMap<LogId, Spans>;

impl Survey {
    /// Whether all that `compaction` names has been replaced, and none of it is needed.
    pub fn allows(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        compaction: &Compaction,
    ) -> Result<bool> {
        for (head, mut spans) in compaction.named().filter(|(_, spans)| !spans.is_empty()) {
            if self.needed.get(&head.log).is_some_and(|needed| spans.meets(needed)) {
                return Ok(false);
            }
            if let Some(gone) =
                self.released.get(&head.log).filter(|_| !journal.is_forked(head.log))
            {
                spans = spans.without(gone);
            }
            let mut next = journal.find(rows, &head)?;
            while let Some(top) = next {
                let dead = self.dead[top.branch].iter().map(|(span, _)| *span);
                spans = spans.without(&dead.filter(|span| span.first <= top.seq).collect());
                next = journal.below(top, journal.root.branches[top.branch].start);
            }
            if !spans.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The length of each piece that can go and that is not in `named`.
    pub fn pieces_bytes<'a>(
        &'a self,
        journal: &Journal,
        named: &'a Named,
    ) -> impl Iterator<Item = u64> {
        let branches = 0..self.dead.len();
        branches.flat_map(|branch| self.pieces(journal, branch, named)).map(|(_, bytes)| bytes)
    }

    fn pieces<'a>(
        &'a self,
        journal: &Journal,
        branch: usize,
        named: &'a Named,
    ) -> impl Iterator<Item = (Span, u64)> {
        let log = journal.root.branches[branch].tip.log;
        let kept = [named, &self.needed, &self.released].map(|spans| spans.get(&log));
        let pieces = self.dead[branch].iter().copied();
        pieces.filter(move |(span, _)| kept.iter().flatten().all(|kept| !kept.has(span.first)))
    }
}

impl Node {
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

    /// A compaction of what can go and is not in `named`. If that is too much for one, it takes
    /// the large values first, and the next one takes the rest.
    pub(super) fn plan_compaction(
        &mut self,
        journal: &Journal,
        survey: &Survey,
        named: &Named,
        terms: u64,
    ) -> Result<Compaction> {
        let mut room = COMPACTION_SPANS_MAX;
        loop {
            let compaction =
                Compaction { terms, logs: self.plan_logs(journal, survey, named, room)? };
            match compaction.spans_that_fit() {
                Some(fewer) if room > 0 => room = fewer,
                _ => return Ok(compaction),
            }
        }
    }

    /// The settled heads, with up to `room` spans below them.
    fn plan_logs(
        &mut self,
        journal: &Journal,
        survey: &Survey,
        named: &Named,
        mut room: usize,
    ) -> Result<Vec<(Head, Vec<Span>)>> {
        let log_of = |place: &Place| journal.root.branches[place.branch].tip.log;
        let mut places: Vec<_> = journal.root.settled.places().collect();
        places.sort_by_key(|place| log_of(place).lane == Lane::Main);
        let mut logs = BTreeMap::new();
        // With these heads, a replica drops nothing before it has what replaced it.
        logs.extend(
            journal
                .heads(&mut self.rows, &journal.root.settled)?
                .into_iter()
                .map(|head| (head, Vec::new())),
        );
        for place in places {
            let dead: Spans =
                survey.pieces(journal, place.branch, named).map(|(span, _)| span).collect();
            // A thief's write may share its chunks with a value that is needed.
            let dead =
                dead.without(survey.needed.get(&log_of(&place)).unwrap_or(&Spans::default()));
            let spans: Vec<_> = dead.iter().take(room).collect();
            if !spans.is_empty() {
                room -= spans.len();
                logs.insert(journal.head_at(&mut self.rows, place)?, spans);
            }
        }
        Ok(logs.into_iter().collect())
    }
}
