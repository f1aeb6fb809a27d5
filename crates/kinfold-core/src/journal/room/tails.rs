//! The room for tails of a phone that is catching up (R14, R16).
//!
//! It may be the only one that held a named fact, so that nobody can sign a [bypass](crate::journal::Bypass) for it.
//! A bad relay may choose what it takes here, and a guardian passes that on. So the tails' bytes have a bound, and so
//! has their number, since each can cost a branch.

use crate::fact::{FACT_OVERHEAD_BYTES, Run};
use crate::journal::Journal;
use crate::limits::GENERATION_BRANCHES_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{FactId, Result};

impl Journal {
    /// What all tails take with that of `run`, if it begins with a proven fact and they fit in `most_bytes`.
    pub(super) fn tails_with(
        &self,
        rows: &mut Rows,
        (run, ids): (&Run, &[FactId]),
        most_bytes: u64,
    ) -> Result<Option<u64>> {
        if most_bytes == 0 || !self.is_proven(rows, ids[0])? {
            return Ok(None);
        }
        let mut bytes = 0;
        for (body, id) in run.bodies.iter().zip(ids) {
            if !self.is_proven(rows, *id)? {
                bytes += body.weight_bytes() as u64 + FACT_OVERHEAD_BYTES;
            }
        }
        let taken_bytes: u64 = rows.get(&self.tails_key())?.unwrap_or(0);
        let bytes = bytes.max(most_bytes / GENERATION_BRANCHES_MAX as u64);
        Ok(taken_bytes.checked_add(bytes).filter(|it| *it <= most_bytes))
    }

    pub(in crate::journal) fn note_tails(&self, rows: &mut Rows, bytes: u64) -> Result<()> {
        rows.put(&self.tails_key(), &bytes)
    }

    /// It follows the two stages of the proofs.
    fn tails_key(&self) -> RowKey {
        self.key(Table::Proven).bytes(&[2])
    }
}
