//! The rows of a phone that 0.7.0 kept under [another table's number](crate::upgrade::hidden_rows).

use crate::journal::Journal;
use crate::node::Totals;
use crate::rows::{RowKey, Rows, Table};
use crate::upgrade::hidden_rows::{Move, find, move_all};
use crate::{DiskError, Error, JournalId, Result};

const OF_PHONE: [Move; 2] =
    [(Table::Totals, &[0], Table::OwnJournal), (Table::Ungiven, b"empty", Table::EmptyUntil)];
const OF_JOURNAL: [Move; 3] = [
    (Table::Yeses, b"pending", Table::SaidPending),
    (Table::Handovers, &0u64.to_be_bytes(), Table::HandedOver),
    (Table::Handovers, &1u64.to_be_bytes(), Table::HandoversAwaited),
];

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
