//! Moving bodies out of a relay's rows and into objects, and back. [`crate::relay`] says when.
//!
//! A row keeps all else of its run, with the hash and the length of each body. So the journal takes
//! facts, receipts and votes, and compacts, without reading an object.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Cut, Journal, Place, Segment};
use crate::fact::FactBody;
use crate::ids::decode;
use crate::limits::OBJECT_BYTES_MAX;
use crate::rows::{RowKey, Rows, Table, unreadable};
use crate::wire::Stretch;
use crate::{Hash, Head, LogId, Result};

/// A shorter body takes less room than the word on where it has gone.
const BODY_BYTES_MIN: usize = 64;

impl FactBody {
    /// Whether an object takes it. An upload and a haul must agree, or a twin could not borrow what another has kept in its rows.
    pub(crate) fn may_leave(&self) -> bool {
        self.bytes().len() >= BODY_BYTES_MIN
    }
}

/// Names one object of one journal. It is random, and each is written once at most.
pub type ObjectName = [u8; 8];

/// A body that lies in an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Away {
    pub hash: Hash,
    pub object: ObjectName,
    pub at: u32,
    pub bytes: u32,
}

/// An object that is being filled, and the rows that will name it.
pub(crate) struct Load {
    object: ObjectName,
    pub bytes: Vec<u8>,
    /// The facts that it has gone through.
    pub reached: Cut,
    rows: Vec<(usize, Segment)>,
    /// What the rows take that those will replace.
    replaced_bytes: u64,
}

/// What a journal's rows still name of one object.
#[derive(Default)]
pub(crate) struct Usage {
    pub bytes: u64,
    /// By branch, the positions from the first to the last. The rows that wait for a refill have none.
    pub spans: BTreeMap<usize, Range<u64>>,
}

impl Away {
    /// Whether it lies in `object`, and is not among the `bytes` that a read of that has brought.
    pub fn is_lost_from(&self, (object, bytes): (ObjectName, &[u8])) -> bool {
        self.object == object && self.find_in(bytes, 0).is_none()
    }

    pub fn range(&self) -> Range<usize> {
        self.at as usize..self.at as usize + self.bytes as usize
    }

    /// The body, if it is sound in these `bytes`, which begin `at` that place in the object.
    pub fn find_in<'a>(&self, bytes: &'a [u8], at: usize) -> Option<&'a [u8]> {
        let body = bytes.get((self.at as usize).checked_sub(at)?..)?.get(..self.bytes as usize)?;
        self.is(body).then_some(body)
    }

    pub fn is(&self, body: &[u8]) -> bool {
        blake3::hash(body) == self.hash.0
    }
}

impl Segment {
    /// Puts back each body that `find` has, and says whether there was any.
    fn bring_back<'a>(&mut self, find: impl Fn(u64, &Away) -> Option<&'a [u8]>) -> bool {
        let mut has_changed = false;
        for (seq, body) in (self.run.first..).zip(&mut self.run.bodies) {
            if let Some(found) = body.away().and_then(|away| find(seq, away)) {
                (*body, has_changed) = (FactBody::Held(found.into()), true);
            }
        }
        has_changed
    }
}

impl Load {
    /// An empty one, which goes on after the facts `from`.
    pub fn new(object: ObjectName, from: Cut) -> Self {
        Self { object, bytes: Vec::new(), reached: from, rows: Vec::new(), replaced_bytes: 0 }
    }

    /// Neighbours become one row, as they would travel, so that a small fact leaves little behind.
    fn add(&mut self, branch: usize, mut segment: Segment) {
        for body in &mut segment.run.bodies {
            if body.may_leave() {
                let (at, bytes) = (self.bytes.len() as u32, body.bytes().len() as u32);
                self.bytes.extend_from_slice(body.bytes());
                *body = FactBody::Away(Away { hash: body.hash(), object: self.object, at, bytes });
            }
        }
        let Segment { index, run } = &mut segment;
        match self.rows.last_mut() {
            Some((of, last))
                if (*of, last.run.last() + 1) == (branch, run.first)
                    && !run.names_others()
                    && (last.run).has_room(
                        last.run.weight_bytes() + run.weight_bytes(),
                        run.bodies.len(),
                    ) =>
            {
                last.index.ids.append(&mut index.ids);
                last.run.bodies.append(&mut run.bodies);
                last.run.signature = run.signature;
            }
            _ => self.rows.push((branch, segment)),
        }
    }
}

impl Journal {
    /// The first fact of each branch that is held, in `to` and not in `from`.
    pub fn firsts_between(&self, from: &Cut, to: &Cut) -> impl Iterator<Item = Place> {
        self.branches().filter_map(move |(tip, branch)| {
            let done = [from, &self.root.pruned].map(|cut| cut.get(tip.branch));
            let next = Place { seq: done.into_iter().fold(branch.start, u64::max) + 1, ..tip };
            (next.seq <= tip.seq && to.has(next)).then_some(next)
        })
    }

    /// Adds about `step_bytes` of the facts in `to`, and says whether the load could take more.
    pub fn gather(
        &self,
        rows: &mut Rows,
        load: &mut Load,
        to: &Cut,
        mut step_bytes: u64,
    ) -> Result<bool> {
        while step_bytes > 0 {
            let Some(next) = self.firsts_between(&load.reached, to).next() else {
                return Ok(false);
            };
            let segment = self.segment(rows, next)?;
            let last = Place { seq: segment.run.last(), ..next };
            let row_bytes = self.segment_key(last).row_bytes(&segment);
            // So a row never names two objects.
            if segment.run.is_whole() {
                if load.replaced_bytes + row_bytes > OBJECT_BYTES_MAX as u64 {
                    return Ok(false);
                }
                load.replaced_bytes += row_bytes;
                load.add(next.branch, segment);
            }
            load.reached.raise(last);
            step_bytes = step_bytes.saturating_sub(row_bytes);
        }
        Ok(true)
    }

    /// Has the rows name the load's object. They must be as they were gathered, and go unread.
    pub fn send_away(&mut self, rows: &mut Rows, load: &Load) -> Result<()> {
        let neighbours = load.rows.chunk_by(|(branch, one), (of, next)| {
            (*branch, one.run.last() + 1) == (*of, next.run.first)
        });
        for span in neighbours {
            let key = |seq| self.segment_key(Place { branch: span[0].0, seq });
            let (first, last) = (span[0].1.run.first, span[span.len() - 1].1.run.last());
            rows.delete_range(&key(first), &key(last).next())?;
            span.iter().try_for_each(|(_, row)| rows.put(&key(row.run.last()), row))?;
        }
        self.tally(rows);
        self.root.fact_bytes = self.root.fact_bytes.saturating_sub(load.replaced_bytes);
        self.dirty = true;
        Ok(())
    }

    /// Puts back each body at these positions of `log` that `find` has. Returns the first place of
    /// each row that has changed.
    pub fn bring_back<'a>(
        &mut self,
        rows: &mut Rows,
        (log, positions): (LogId, Range<u64>),
        find: impl Fn(u64, &Away) -> Option<&'a [u8]>,
    ) -> Result<Vec<Place>> {
        let (from, to) = (positions.start - 1, positions.end - 1);
        let (from, to) = (self.up_to([(log, from)]), self.up_to([(log, to)]));
        let mut changed = Vec::new();
        for mut next in self.firsts_between(&from, &to) {
            while to.has(next) {
                let mut segment = self.segment(rows, next)?;
                let last = Place { seq: segment.run.last(), ..next };
                if segment.bring_back(&find) {
                    rows.put(&self.segment_key(last), &segment)?;
                    changed.push(Place { seq: segment.run.first, ..next });
                }
                next.seq = last.seq + 1;
            }
        }
        Ok(changed)
    }

    /// Shows each body of a stretch that lies in an object, for as long as `visit` says to go on.
    pub fn visit_away(
        &self,
        rows: &mut Rows,
        Stretch { first, last }: &Stretch,
        mut visit: impl FnMut(&Away) -> bool,
    ) -> Result<()> {
        let [from, to] = [first.saturating_sub(1), last.seq].map(|it| self.up_to([(last.log, it)]));
        for mut next in self.firsts_between(&from, &to) {
            while to.has(next) {
                let run = self.run_from(rows, next)?.run;
                if !run.bodies.iter().filter_map(FactBody::away).all(&mut visit) {
                    return Ok(());
                }
                next.seq = run.last() + 1;
            }
        }
        Ok(())
    }

    /// The first run from `next` up to position `end` with a body in `object` that is not among its `bytes`.
    pub fn first_unsound(
        &self,
        rows: &mut Rows,
        (mut next, end): (Place, u64),
        is_lost: impl Fn(&Away) -> bool,
    ) -> Result<Option<(Head, Away)>> {
        while next.seq < end {
            let run = self.run_from(rows, next)?.run;
            let mut away = run.bodies.iter().filter_map(FactBody::away);
            if let Some(body) = away.find(|it| is_lost(it)) {
                return Ok(Some((self.head_at(rows, Place { seq: run.last(), ..next })?, *body)));
            }
            next.seq = run.last() + 1;
        }
        Ok(None)
    }

    /// Reads all runs, and says which objects they name.
    pub fn objects(&self, rows: &mut Rows) -> Result<BTreeMap<ObjectName, Usage>> {
        let (mut objects, mut is_readable) = (BTreeMap::<_, Usage>::new(), true);
        for number in self.tails().chain([self.root.number]) {
            let table = RowKey::new(number, Table::Segment);
            let mut count = |key: &[u8], row: &[u8]| {
                let branch = *RowKey::from(key).after(&table).first_chunk()?;
                let Segment { run, .. } = decode(row)?;
                for (seq, body) in (run.first..).zip(&run.bodies) {
                    let Some(away) = body.away() else { continue };
                    let usage = objects.entry(away.object).or_default();
                    usage.bytes += u64::from(away.bytes);
                    if number == self.root.number {
                        let span = usage.spans.entry(u32::from_be_bytes(branch) as usize);
                        span.or_insert(seq..seq).end = seq + 1;
                    }
                }
                Some(())
            };
            rows.visit(&table, &table.clone().end(), &mut |key, row| {
                is_readable &= count(key, row).is_some();
                is_readable
            })?;
        }
        is_readable.then_some(objects).ok_or_else(unreadable)
    }
}
