//! The chunks of a parked value (R14).
//!
//! A value names its chunks by position. But a device that was put back from a snapshot has forked its
//! log, and other values' chunks then have the same positions. So they are found by the runs' hashes.

use super::catalog::Catalog;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::body::{Mutation, Value};
use crate::proposal::Span;
use crate::{Head, Result};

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
