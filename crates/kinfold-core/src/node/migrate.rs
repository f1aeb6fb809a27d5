//! Bringing a store that an earlier release wrote up to this one's layout.

use super::Node;
use crate::journal::{Cut, Journal, Room};
use crate::rows::{RowKey, Table};
use crate::{JournalId, Result};

impl Node {
    /// Layout 1 guessed at the size of a journal's chain, and did not count the rows of its facts.
    /// This reads every row once. It lands whole with the next commit, or not at all.
    pub(super) fn migrate_from_1(&mut self) -> Result<()> {
        let table = RowKey::new(0, Table::Root);
        let mut from = table.clone();
        self.totals.bytes = 0;
        while let Some((key, ())) = self.rows.scan(&from, &table.clone().end(), 1)?.pop() {
            let id = key.after(&table).try_into().map_err(|_| crate::rows::missing())?;
            self.rows.append(&key, &(0u64, Room::default()))?;
            Journal::move_roster(&mut self.rows, JournalId(id))?;
            let mut journal = Journal::load(&mut self.rows, JournalId(id))?;
            journal.review_halt(&mut self.rows)?;
            // A device's index had a row for each write. It is made again from the facts.
            self.rows
                .delete_range(&journal.key(Table::Newest), &journal.key(Table::Older).end())?;
            journal.root.local.indexed = Cut::default();
            journal.recount(&mut self.rows)?;
            self.totals.bytes += journal.total_bytes();
            from = key.end();
        }
        self.rows.put(&RowKey::new(0, Table::Totals), &self.totals)
    }
}
