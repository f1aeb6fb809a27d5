//! The highest position that a mailbox has noted of each log, for some purpose.

use std::collections::BTreeMap;

use crate::limits::HEADS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{LogId, Result};

/// The table of their row.
#[derive(Clone, Copy)]
pub(crate) struct Positions(pub Table);

impl Positions {
    pub fn get(self, rows: &mut Rows) -> Result<Vec<(LogId, u64)>> {
        Ok(rows.get(&self.row())?.unwrap_or_default())
    }

    pub fn raise(self, rows: &mut Rows, new: impl Iterator<Item = (LogId, u64)>) -> Result<()> {
        let mut highest = BTreeMap::from_iter(self.get(rows)?);
        for (log, seq) in new {
            let known = highest.entry(log).or_default();
            *known = seq.max(*known);
        }
        rows.put(&self.row(), &Vec::from_iter(highest.into_iter().rev().take(HEADS_MAX)))
    }

    fn row(self) -> RowKey {
        RowKey::new(0, self.0)
    }
}
