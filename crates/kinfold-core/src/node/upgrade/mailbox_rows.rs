//! The rows in which a guardian of 0.7.0 noted the mailboxes that might hold a cancel.

use crate::Result;
use crate::journal::Journal;
use crate::rows::{Rows, Table};

/// Nothing reads them, so it does no harm if a crash leaves one behind.
pub(in crate::node) fn drop(journal: &Journal, rows: &mut Rows) -> Result<()> {
    [Table::Missed, Table::Mailboxes].into_iter().try_for_each(|table| {
        let row = journal.key(table);
        rows.first_bytes(&row, &row.clone().next())?.map_or(Ok(()), |_| rows.delete(&row))
    })
}
