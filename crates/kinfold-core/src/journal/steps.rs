//! Long jobs that commit as they go.

use super::Journal;
use crate::rows::Rows;
use crate::{DiskError, Result};

/// A long job commits its rows after this much, because they stay in memory until then.
pub(crate) const STEP_BYTES: u64 = 1 << 20;

/// How far a relay has come with the bodies that have been released.
#[derive(PartialEq)]
pub(crate) enum Compacted {
    All,
    /// It holds a fact without its body, which no release names.
    FoundStripped,
}

impl Journal {
    /// As [`try_compact`](Self::try_compact), but stripped facts are damage, so members fill the mailbox again.
    pub fn compact(&mut self, rows: &mut Rows) -> Result<()> {
        match self.try_compact(rows)? {
            Compacted::All => Ok(()),
            Compacted::FoundStripped => {
                Err(DiskError::Damaged("a fact lacks its body".into()).into())
            }
        }
    }

    /// Drops the bodies that have been released, and commits as it goes.
    pub fn try_compact(&mut self, rows: &mut Rows) -> Result<Compacted> {
        loop {
            let mut bytes = STEP_BYTES;
            if !self.drop_some(rows, &mut bytes)?.is_empty() {
                return Ok(Compacted::FoundStripped);
            }
            if bytes > 0 {
                return Ok(Compacted::All);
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
