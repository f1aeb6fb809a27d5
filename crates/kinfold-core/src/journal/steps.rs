//! Long jobs that commit as they go.

use super::Journal;
use crate::Result;
use crate::rows::Rows;

/// A long job commits its rows after this much, because they stay in memory until then.
pub(crate) const STEP_BYTES: u64 = 1 << 20;

impl Journal {
    /// Drops the bodies that have been released, and commits as it goes.
    pub fn compact(&mut self, rows: &mut Rows) -> Result<()> {
        loop {
            let mut bytes = STEP_BYTES;
            self.compact_some(rows, &mut bytes)?;
            if bytes > 0 {
                return Ok(());
            }
            self.commit_step(rows)?;
        }
    }

    /// Commits what a long job has done so far. On a relay that does not wait for the disk.
    pub fn commit_step(&mut self, rows: &mut Rows) -> Result<()> {
        self.dirty = true;
        self.tally(rows);
        self.save(rows)?;
        rows.commit()
    }
}
