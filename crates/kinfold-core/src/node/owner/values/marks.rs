//! Where a batch begins and ends (R1).
//!
//! A peer may join a batch's run with its neighbours, so only the signed facts can tell. Each write of a batch with
//! puts has a **mark**, and a count of the writes that are left. The first release with batches wrote no count. Such a
//! batch goes on for as long as the marked writes of its run look like those of one call.

use super::body::{Dismissed, Mutation};
use super::index::RESERVED;
use super::writes::Write;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::Stretch;
use crate::{Head, Key, Result};

/// A write of a batch.
pub(in crate::node::owner) struct Member {
    pub save: Head,
    pub key: Key,
    pub bytes: Option<u64>,
}

impl Owner<'_> {
    /// The last write of the batch that `save` is of, if any. It is held or parked.
    pub(in crate::node::owner) fn batch_of(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Head>> {
        let Some(place) = self.find_save(journal, save)? else {
            return Ok(self.parked_batch(journal, *save)?.last().map(|it| it.0));
        };
        let last = self.last_of_batch(journal, place)?;
        last.map(|it| journal.head_at(&mut self.env.rows, it)).transpose()
    }

    /// The writes of the batch that ends at `last`, which is held or parked.
    pub(in crate::node::owner) fn members(
        &mut self,
        journal: &Journal,
        last: &Head,
    ) -> Result<Vec<Member>> {
        let mut writes = Vec::new();
        match journal.find(&mut self.env.rows, last)? {
            Some(last) => {
                for (place, plain) in self.batch_up_to(journal, last)? {
                    writes.push((journal.head_at(&mut self.env.rows, place)?, plain));
                }
            }
            None => writes = self.parked_batch(journal, *last)?,
        }
        let member = |(save, plain): &(Head, Vec<u8>)| {
            let Mutation { context, name, value, .. } = Mutation::checked(plain)?;
            let key = Some(Key::new(context, name)).filter(|_| !context.starts_with(RESERVED))?;
            Some(Member { save: *save, key, bytes: value.bytes() })
        };
        Ok(writes.iter().filter_map(member).collect())
    }

    /// Those of them that are not settled. An edit by a device of 0.9.0 may have settled the first few.
    pub(in crate::node::owner) fn unsettled_of_batch(
        &mut self,
        journal: &Journal,
        last: &Head,
    ) -> Result<Vec<Member>> {
        let place = journal.find(&mut self.env.rows, last)?;
        let settled = place.map_or(0, |it| journal.root.settled.get(it.branch));
        let mut members = self.members(journal, last)?;
        members.retain(|it| it.save.seq > settled);
        Ok(members)
    }

    /// The last write of the batch that the one at `place` is of, if any.
    pub(in crate::node::owner) fn last_of_batch(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<Place>> {
        let run = self.take_run_at(journal, place)?;
        let end = run.first.seq + run.bodies.len() as u64;
        self.reader(journal).keep(run);
        let last =
            last_of_batch(place.seq, end, |seq| self.write_at(journal, Place { seq, ..place }))?;
        Ok(last.map(|seq| Place { seq, ..place }))
    }

    /// The head by which a fact descends from the write at `place`: the last of its batch, which must settle whole.
    pub(in crate::node::owner) fn end_of_batch(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Head> {
        let last = self.last_of_batch(journal, place)?.unwrap_or(place);
        let (settled, indexed) = (&journal.root.settled, &journal.root.local.indexed);
        let bound = if settled.has(place) { settled } else { indexed }.get(place.branch);
        journal
            .head_at(&mut self.env.rows, Place { seq: last.seq.min(bound).max(place.seq), ..place })
    }

    /// The writes of the batch that ends at `last`, but for those that a compaction has dropped.
    pub(in crate::node::owner) fn batch_up_to(
        &mut self,
        journal: &Journal,
        last: Place,
    ) -> Result<Vec<(Place, Vec<u8>)>> {
        let (run, mut writes) = (journal.segment_index(&mut self.env.rows, last)?, Vec::new());
        for place in (run.first..=last.seq).rev().map(|seq| Place { seq, ..last }) {
            let Some(plain) = self.write_at(journal, place)? else { continue };
            if self.last_of_batch(journal, place)? != Some(last) {
                break;
            }
            writes.push((place, plain));
        }
        writes.reverse();
        Ok(writes)
    }
}

/// The position of the last write in the batch of the one at `seq`, if that is of any. `open` gives the plain text
/// of the writes in its run, which ends before `end`.
pub(super) fn last_of_batch(
    seq: u64,
    end: u64,
    mut open: impl FnMut(u64) -> Result<Option<Vec<u8>>>,
) -> Result<Option<u64>> {
    let plain = open(seq)?.unwrap_or_default();
    let Some(write) = Mutation::decode(&plain).filter(Mutation::is_of_batch) else {
        return Ok(None);
    };
    if let Some(left) = left_of(write.dismissed.as_ref()) {
        // A thief's count may point anywhere.
        return Ok(Some(seq.saturating_add(left).min(end) - 1));
    }
    let (mut last, mut is_past_puts) = (seq, write.is_bound());
    for seq in seq + 1..end {
        let Some(plain) = open(seq)? else { continue };
        let Some(next) = Mutation::decode(&plain).filter(|next| {
            (next.is_of_batch() && left_of(next.dismissed.as_ref()).is_none())
                && (next.is_bound() || !is_past_puts)
                && next.sitting == write.sitting
                // A successor's copies have the dates of their originals.
                && (next.saved_s == write.saved_s || next.origin.is_some() || write.origin.is_some())
        }) else {
            break;
        };
        (last, is_past_puts) = (seq, next.is_bound());
    }
    Ok(Some(last))
}

impl Mutation<'_> {
    pub(in crate::node::owner) fn is_of_batch(&self) -> bool {
        has_mark(self.dismissed.as_ref())
    }

    /// Whether it is a delete that must never count without the puts of its batch: it may be the old name of a
    /// value that has moved.
    pub(in crate::node::owner) fn is_bound(&self) -> bool {
        self.value.bytes().is_none() && self.vacates()
    }

    pub(in crate::node::owner) fn vacates(&self) -> bool {
        vacates(self.value.bytes(), self.dismissed.as_ref())
    }
}

impl Write {
    pub(in crate::node::owner) fn is_of_batch(&self) -> bool {
        has_mark(self.dismissed.as_ref())
    }

    pub(in crate::node::owner) fn vacates(&self) -> bool {
        vacates(self.bytes, self.dismissed.as_ref())
    }

    /// Whether the fact before it may be of its batch, and whether the one after it may.
    pub(super) fn neighbours_in_batch(&self) -> [bool; 2] {
        let is_first = self.dismissed.iter().flatten().any(|it| *it == Stretch::opening(it.log));
        match left_of(self.dismissed.as_ref()) {
            Some(left) => [!is_first, left > 1],
            None => [self.is_of_batch(); 2],
        }
    }
}

/// Whether a write with that length and `list` **vacates** its key: the value that it replaces may have moved. A
/// batch's delete always does, and any other write if it says so.
pub(super) fn vacates(bytes: Option<u64>, list: Option<&Dismissed>) -> bool {
    (bytes.is_none() && has_mark(list))
        || list.into_iter().flatten().any(|it| *it == Stretch::vacating(it.log))
}

fn has_mark(list: Option<&Dismissed>) -> bool {
    list.into_iter().flatten().any(|it| *it == Stretch::of_batch(it.log))
}

fn left_of(list: Option<&Dismissed>) -> Option<u64> {
    list?.iter().find_map(Stretch::left_of_batch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::env::stretches::{Imprint, Sitting};
    use crate::node::owner::values::body::Value;
    use crate::{Key, Lane, LogId};

    const LOG: LogId = LogId { seat: 0, stream: 0, lane: Lane::Main };

    fn write(is_put: bool, saved_s: u64, notes: &[Stretch]) -> Option<Vec<u8>> {
        let value = if is_put { Value::Whole(b"value") } else { Value::Deleted };
        let imprint = Imprint { sitting: Sitting([0; 3]), saved_s };
        Some(Mutation::encode(&Key::new("", "key"), value, imprint, Some(&notes.into())))
    }

    fn ends(run: &[Option<Vec<u8>>]) -> Vec<Option<u64>> {
        let end = run.len() as u64;
        (0..end)
            .map(|seq| last_of_batch(seq, end, |at| Ok(run[at as usize].clone())).unwrap())
            .collect()
    }

    #[test]
    fn a_count_ends_a_batch_within_its_run() {
        let counted =
            |left| write(true, 1, &[Stretch::of_batch(LOG), Stretch::counting(LOG, left)]);
        let run = [counted(2), counted(1), write(true, 1, &[]), counted(9), counted(8)];
        assert_eq!(ends(&run), [Some(1), Some(1), None, Some(4), Some(4)]);
    }

    #[test]
    fn a_batch_without_a_count_ends_with_the_marked_writes_of_its_call() {
        // As the first release with batches wrote it.
        let mark = [Stretch {
            log: LOG,
            first: 1,
            last: 0,
            which: crate::node::env::stretches::Which::Bare,
        }];
        let [put, delete] = [true, false].map(|it| write(it, 1, &mark));
        let later = write(true, 2, &mark);
        let run = [&put, &None, &delete, &put, &put, &later, &later, &write(true, 2, &[])];
        let expected = [Some(2), None, Some(2), Some(4), Some(4), Some(6), Some(6), None];
        assert_eq!(ends(&run.map(Clone::clone)), expected);
    }
}
