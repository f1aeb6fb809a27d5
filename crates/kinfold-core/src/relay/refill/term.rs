//! The time for which a mailbox has surely lost nothing. A link can outlast it.

use crate::Result;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Generation;

/// A store cannot tell a start from a restore, so each of its runs begins a term, as does each loss that it knows of.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::relay) struct Term {
    run: u64,
    since: Option<Generation>,
}

impl Term {
    pub fn of(rows: &mut Rows, run: u64) -> Result<Self> {
        Ok(Self { run, since: rows.get(&row())? })
    }

    /// `since` must be new, as the generation after a loss is.
    pub(super) fn begin(rows: &mut Rows, since: Generation) -> Result<()> {
        rows.put(&row(), &since)
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Term)
}
