//! Which bodies of a journal are still needed, and which a compaction may name (R17).

use std::collections::BTreeMap;

use super::writes::{AllWrites, Write};
use crate::journal::{Journal, Place, Spans};
use crate::limits::{CHUNK_BYTES, COMPACTION_SPANS_MAX};
use crate::node::Node;
use crate::proposal::{Compaction, Span};
use crate::{Head, Lane, LogId, Result};

/// What a device's index says of the bodies that have not been released.
pub(super) struct Survey {
    /// By branch: what can go, each piece with the length of its value.
    dead: Vec<Vec<(Span, u64)>>,
    /// Each write that no settled write has replaced, and its chunks.
    needed: BTreeMap<LogId, Spans>,
}

/// Positions that compactions name.
pub(super) type Named = BTreeMap<LogId, Spans>;

impl Survey {
    /// Whether `compaction` names nothing that is needed.
    pub fn allows(&self, compaction: &Compaction) -> bool {
        let mut named = compaction.named();
        named.all(|(head, spans)| self.needed.get(&head.log).is_none_or(|it| !spans.meets(it)))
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
        let kept = [named.get(&log), self.needed.get(&log)];
        let pieces = self.dead[branch].iter().copied();
        pieces.filter(move |(span, _)| kept.iter().flatten().all(|kept| !kept.has(span.first)))
    }
}

impl Node {
    /// Reads the whole index, which must have seen every settled fact.
    pub(super) fn survey(&mut self, journal: &Journal) -> Result<Survey> {
        let log_of = |place: Place| journal.root.branches[place.branch].tip.log;
        let mut dead = vec![Vec::new(); journal.root.branches.len()];
        let mut bury = |Write { place, chunks, bytes, .. }| {
            let (start, pieces) =
                (journal.root.branches[place.branch].start, &mut dead[place.branch]);
            let mut left_bytes = bytes.unwrap_or(0);
            for span in chunks {
                let bytes = left_bytes.min(span.count.saturating_mul(CHUNK_BYTES as u64));
                left_bytes -= bytes;
                pieces.extend(
                    (span.first > start && span.end() <= place.seq).then_some((span, bytes)),
                );
            }
            pieces.push((Span { first: place.seq, count: 1 }, left_bytes));
        };
        let mut kept = vec![Vec::new(); journal.root.branches.len()];
        let mut keep = |Write { place, chunks, .. }| {
            let own = Span { first: place.seq, count: 1 };
            kept[place.branch].extend(chunks.into_iter().chain([own]));
        };
        let closed = self.closed_bulk_logs(journal)?;
        let mut used: BTreeMap<usize, Vec<Span>> =
            closed.iter().map(|last| (last.branch, Vec::new())).collect();
        let mut writes = AllWrites::new(journal, &mut self.rows)?;
        // One key's last settled write in each branch.
        let mut settled = Vec::<Write>::new();
        while writes.visit_key(&mut self.rows, |write| {
            let Place { branch, seq } = write.place;
            if let Some(used) = used.get_mut(&branch) {
                used.extend(write.chunks.iter().copied().chain([Span { first: seq, count: 1 }]));
            }
            if !journal.root.settled.has(write.place) {
                keep(write);
            } else if settled.last().is_some_and(|later| later.place.branch == branch) {
                bury(write);
            } else {
                settled.push(write);
            }
        })? {
            if settled.len() > 1 {
                let (current, replaced) = self.rank(journal, std::mem::take(&mut settled))?;
                replaced.into_iter().for_each(&mut bury);
                settled = current;
            }
            settled.drain(..).for_each(&mut keep);
        }
        // Chunks that have no value: their device was lost while it sent them, or ran 0.5.0.
        for last in closed {
            let settled = Span::between(journal.root.branches[last.branch].start + 1, last.seq + 1);
            let used = used.remove(&last.branch).into_iter().flatten().collect();
            let released = journal.released(&mut self.rows, log_of(last))?;
            let unused = Spans::from_iter([settled]).without(&used).without(&released);
            let pieces = unused.iter().map(|span| (span, span.count * CHUNK_BYTES as u64));
            dead[last.branch].extend(pieces);
        }
        for (branch, pieces) in dead.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let released =
                journal.released(&mut self.rows, journal.root.branches[branch].tip.log)?;
            pieces.retain(|(span, _)| !released.has(span.first));
        }
        let mut needed: BTreeMap<LogId, Vec<Span>> = BTreeMap::new();
        for (branch, spans) in journal.root.branches.iter().zip(kept) {
            needed.entry(branch.tip.log).or_default().extend(spans);
        }
        let needed = needed.into_iter().map(|(log, spans)| (log, spans.into_iter().collect()));
        Ok(Survey { dead, needed: needed.collect() })
    }

    /// What the waiting compactions name. With `asked`, only those that have yeses.
    pub(super) fn named_by_waiting(&mut self, journal: &Journal, asked: bool) -> Result<Named> {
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
    ) -> Result<Vec<(Head, Vec<Span>)>> {
        let log_of = |place: &Place| journal.root.branches[place.branch].tip.log;
        let mut places: Vec<_> = journal.root.settled.places().collect();
        places.sort_by_key(|place| log_of(place).lane == Lane::Main);
        let (mut logs, mut room) = (BTreeMap::new(), COMPACTION_SPANS_MAX);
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

    /// The last settled fact of each bulk log for whose chunks no value can still come: the one that
    /// this device writes, and those of removed devices.
    fn closed_bulk_logs(&mut self, journal: &Journal) -> Result<Vec<Place>> {
        let stream = self.keeper.record(journal.id)?.device.stream;
        let own = self.device(journal).map(|device| (device.number, stream));
        let mut closed = Vec::new();
        for last in journal.root.settled.places() {
            let tip = journal.root.branches[last.branch].tip;
            if tip.log.lane == Lane::Bulk
                && journal.root.local.indexed.has(Place { seq: tip.seq, ..last })
                && (own == Some((tip.log.seat, tip.log.stream))
                    || journal.removal_of(&mut self.rows, tip.log.seat)?.is_some())
            {
                closed.push(last);
            }
        }
        Ok(closed)
    }
}
