//! Giving the rows that 0.7.0 kept under another table's number their own tables.
//!
//! They move in memory, and ask for no commit. So they land whole with the next one, and until then
//! each opening moves them again. A full disk still serves reads, and a crash leaves one layout or the other.

use crate::Result;
use crate::rows::{RowKey, Rows, Table};

/// A row's table in 0.7.0, the rest of its key there, and its table today.
pub(crate) type Move = (Table, &'static [u8], Table);

const OF_MAILBOX: [Move; 5] = [
    (Table::Forgotten, b"gaps", Table::Gaps),
    (Table::Forgotten, b"idle", Table::Idle),
    (Table::Forgotten, b"needed", Table::NeededChunks),
    (Table::Forgotten, b"placing", Table::Placing),
    (Table::Forgotten, b"settled", Table::SaidSettled),
];

/// Call it on the rows of a mailbox before any is read.
pub(crate) fn move_in_mailbox(rows: &mut Rows) -> Result<()> {
    let table = RowKey::new(0, Table::Forgotten);
    match rows.first_bytes(&table.clone().next(), &table.end())? {
        Some(_) => rows.with_next_commit(|rows| move_all(rows, 0, &OF_MAILBOX)),
        None => Ok(()),
    }
}

pub(crate) fn move_all(rows: &mut Rows, number: u64, moves: &[Move]) -> Result<()> {
    for it @ (.., table) in moves {
        if let Some((key, value)) = find(rows, number, it)? {
            rows.put_bytes(&RowKey::new(number, *table), &value)?;
            rows.delete(&key)?;
        }
    }
    Ok(())
}

pub(crate) fn find(
    rows: &mut Rows,
    number: u64,
    (table, rest, _): &Move,
) -> Result<Option<(RowKey, Vec<u8>)>> {
    let key = RowKey::new(number, *table).bytes(rest);
    rows.first_bytes(&key, &key.clone().next())
}
