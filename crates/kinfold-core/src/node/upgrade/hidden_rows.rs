//! Giving the rows that 0.7.0 kept under another table's number their own tables.
//!
//! They move in memory, and ask for no commit. So they land whole with the next one, and until then
//! each opening moves them again. A full disk still serves reads, and a crash leaves one layout or the other.

use crate::journal::Journal;
use crate::node::Totals;
use crate::rows::{RowKey, Rows, Table};
use crate::{DiskError, Error, JournalId, Result};

/// A row's table in 0.7.0, the rest of its key there, and its table today.
type Move = (Table, &'static [u8], Table);

const OF_MAILBOX: [Move; 5] = [
    (Table::Forgotten, b"gaps", Table::Gaps),
    (Table::Forgotten, b"idle", Table::Idle),
    (Table::Forgotten, b"needed", Table::NeededChunks),
    (Table::Forgotten, b"placing", Table::Placing),
    (Table::Forgotten, b"settled", Table::SaidSettled),
];
const OF_PHONE: [Move; 2] =
    [(Table::Totals, &[0], Table::OwnJournal), (Table::Ungiven, b"empty", Table::EmptyUntil)];
const OF_JOURNAL: [Move; 3] = [
    (Table::Yeses, b"pending", Table::SaidPending),
    (Table::Handovers, &0u64.to_be_bytes(), Table::HandedOver),
    (Table::Handovers, &1u64.to_be_bytes(), Table::HandoversAwaited),
];

/// Call it on the rows of a mailbox before any is read.
pub(crate) fn move_in_mailbox(rows: &mut Rows) -> Result<()> {
    let table = RowKey::new(0, Table::Forgotten);
    match rows.first_bytes(&table.clone().next(), &table.end())? {
        Some(_) => rows.with_next_commit(|rows| move_all(rows, 0, &OF_MAILBOX)),
        None => Ok(()),
    }
}

/// Call it in the commit that raises the layout's version. A `repair` makes a damaged journal
/// again without these rows, and counts the totals afresh.
pub(in crate::node) fn move_in_phone(rows: &mut Rows, repair: bool) -> Result<()> {
    move_all(rows, 0, &OF_PHONE)?;
    let roots = RowKey::new(0, Table::Root);
    let mut from = roots.clone();
    while let Some((key, root)) = rows.first_bytes(&from, &roots.clone().end())? {
        if let Ok(id) = key.after(&roots).try_into()
            && let Ok((number, _)) = postcard::take_from_bytes(&root)
        {
            match move_in_journal(rows, JournalId(id), number) {
                Err(Error::Disk(DiskError::Damaged(_))) if repair => {}
                moved => moved?,
            }
        }
        from = key.end();
    }
    Ok(())
}

/// The keys count toward the journal's size, and get shorter.
fn move_in_journal(rows: &mut Rows, id: JournalId, number: u64) -> Result<()> {
    let mut has_any = false;
    for it in &OF_JOURNAL {
        has_any |= find(rows, number, it)?.is_some();
    }
    if !has_any {
        return Ok(());
    }
    let mut journal = Journal::load(rows, id)?;
    let bytes_before = journal.total_bytes();
    move_all(rows, number, &OF_JOURNAL)?;
    journal.tally(rows);
    journal.save(rows)?;
    let key = RowKey::new(0, Table::Totals);
    let mut totals: Totals = rows.need(&key)?;
    totals.bytes = totals.bytes.saturating_add(journal.total_bytes()).saturating_sub(bytes_before);
    rows.put(&key, &totals)
}

fn move_all(rows: &mut Rows, number: u64, moves: &[Move]) -> Result<()> {
    for it @ (.., table) in moves {
        if let Some((key, value)) = find(rows, number, it)? {
            rows.put_bytes(&RowKey::new(number, *table), &value)?;
            rows.delete(&key)?;
        }
    }
    Ok(())
}

fn find(
    rows: &mut Rows,
    number: u64,
    (table, rest, _): &Move,
) -> Result<Option<(RowKey, Vec<u8>)>> {
    let key = RowKey::new(number, *table).bytes(rest);
    rows.first_bytes(&key, &key.clone().next())
}
