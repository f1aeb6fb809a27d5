//! The chunks of a parked value (R14).
//!
//! A value names its chunks by position. But a device that was put back from a snapshot has forked its
//! log, and other values' chunks then have the same positions. So they are found by the runs' hashes.

use super::catalog::Catalog;
use crate::journal::{Journal, Segment};
use crate::node::Owner;
use crate::node::owner::values::body::{Envelope, Mutation, Value};
use crate::node::owner::values::marks::last_of_batch;
use crate::proposal::Span;
use crate::rows::missing;
use crate::{Head, Lane, Result};

/// The last fact of each run from a save back to its first chunk, or to a fact that is held.
pub(super) type Trail = Vec<Head>;

impl Owner<'_> {
    /// Whether each chunk of the parked `write` is held or parked.
    pub(super) fn has_all_chunks(
        &mut self,
        journal: &Journal,
        catalog: &Catalog,
        (save, write): (Head, &Mutation<'_>),
    ) -> Result<bool> {
        let Value::Chunks { spans, .. } = &write.value else { return Ok(true) };
        Ok(self.trail(journal, catalog, save, spans)?.is_some())
    }

    /// Whether the parked `save` is of a batch that lacks a chunk of one of its values. Its deletes then count
    /// for nothing, since one may be the old name of that value. Its other puts are only ever orphans.
    pub(in crate::node::owner) fn is_of_broken_batch(
        &mut self,
        journal: &Journal,
        save: Head,
    ) -> Result<bool> {
        match self.catalog(journal)? {
            Some(catalog) => self.is_batch_broken(journal, &catalog, save),
            None => Ok(false),
        }
    }

    /// The same while the `catalog` may still be in the making.
    pub(super) fn is_batch_broken(
        &mut self,
        journal: &Journal,
        catalog: &Catalog,
        save: Head,
    ) -> Result<bool> {
        if save.log.lane != Lane::Bulk {
            return Ok(false);
        }
        for (save, plain) in self.batch_in(journal, catalog, save)? {
            if let Some(write) = Mutation::checked(&plain)
                && !self.has_all_chunks(journal, catalog, (save, &write))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The writes of the batch that the parked `save` is of, if any.
    pub(in crate::node::owner) fn parked_batch(
        &mut self,
        journal: &Journal,
        save: Head,
    ) -> Result<Vec<(Head, Vec<u8>)>> {
        self.catalog(journal)?.map_or(Ok(Vec::new()), |it| self.batch_in(journal, &it, save))
    }

    fn batch_in(
        &mut self,
        journal: &Journal,
        catalog: &Catalog,
        save: Head,
    ) -> Result<Vec<(Head, Vec<u8>)>> {
        let (mut plains, mut writes) = (Vec::new(), Vec::new());
        let Some(Segment { run, index }) = self.parked_run(catalog, &save)? else {
            return Ok(writes);
        };
        for (seq, body) in (run.first..).zip(&run.bodies) {
            let is_write = Envelope::split(body.bytes()).is_some_and(|(it, _)| !it.chunk);
            plains.push(if is_write { self.open_body(journal, run.log, seq, body)? } else { None });
        }
        let open = |seq: u64| {
            plains.get(seq.wrapping_sub(run.first) as usize).cloned().ok_or_else(missing)
        };
        let last_of = |seq| last_of_batch(seq, run.first + plains.len() as u64, open);
        let Some(last) = last_of(save.seq)? else { return Ok(writes) };
        for ((seq, plain), fact) in (run.first..=last).zip(&plains).zip(index.ids) {
            if last_of(seq)? == Some(last) {
                writes.extend(plain.clone().map(|plain| (Head { seq, fact, ..save }, plain)));
            }
        }
        Ok(writes)
    }

    /// The chunk at `seq` of the parked `save`, whose chunks are in `spans`.
    pub(in crate::node::owner) fn parked_chunk(
        &mut self,
        journal: &Journal,
        (save, spans): (Head, &[Span]),
        seq: u64,
    ) -> Result<Option<Vec<u8>>> {
        let Some(catalog) = self.catalog(journal)? else { return Ok(None) };
        let trail = self.trail(journal, &catalog, save, spans)?.unwrap_or_default();
        let Some(above) = trail.iter().rfind(|head| head.seq >= seq) else { return Ok(None) };
        match journal.find(&mut self.env.rows, above)?.and_then(|it| journal.below(it, seq)) {
            Some(place) => self.plaintext(journal, place),
            None => self.open_parked(journal, above, seq),
        }
    }

    /// There is none if a run on the way is lost.
    fn trail(
        &mut self,
        journal: &Journal,
        catalog: &Catalog,
        save: Head,
        spans: &[Span],
    ) -> Result<Option<Trail>> {
        if self.reader(journal).parked.trail.first() != Some(&save) {
            let first = spans.iter().map(|span| span.first).min().unwrap_or(save.seq);
            let (mut head, mut trail) = (save, vec![save]);
            while journal.find(&mut self.env.rows, &head)?.is_none() {
                let Some(segment) = self.parked_run(catalog, &head)? else { return Ok(None) };
                if segment.run.first <= first.max(1) {
                    break;
                }
                head = Head { seq: segment.run.first - 1, fact: segment.run.previous, ..head };
                trail.push(head);
            }
            self.reader(journal).parked.trail = trail;
        }
        Ok(Some(self.reader(journal).parked.trail.clone()))
    }
}
