//! Bringing a store that an earlier release wrote up to this one's layout.

use super::Node;
use crate::journal::{Cut, Journal, Room};
use crate::rows::{RowKey, Table, unreadable};
use crate::{JournalId, Result};

impl Node {
    /// Layout 1 guessed at the size of a journal's chain, and did not count the rows of its facts.
    /// This reads every row once. It lands whole with the next commit, or not at all.
    pub(super) fn migrate_from_1(&mut self) -> Result<()> {
        self.totals.bytes = 0;
        self.for_each_root(|node, key, id| {
            let rows = &mut node.rows;
            rows.append(key, &(0u64, Room::default()))?;
            Journal::move_roster(rows, id)?;
            let mut journal = Journal::load(rows, id)?;
            journal.review_halt(rows)?;
            // A device's index had a row for each write. It is made again from the facts.
            rows.delete_range(&journal.key(Table::Newest), &journal.key(Table::Older).end())?;
            journal.root.local.indexed = Cut::default();
            journal.recount(rows)?;
            node.totals.bytes += journal.total_bytes();
            Ok(())
        })?;
        self.rows.put(&RowKey::new(0, Table::Totals), &self.totals)
    }

    /// Visits each stored journal, with the key of its summary. A key that names no journal is
    /// damage, and the repair writes all of them afresh.
    pub(super) fn for_each_root(
        &mut self,
        mut visit: impl FnMut(&mut Self, &RowKey, JournalId) -> Result<()>,
    ) -> Result<()> {
        let roots = RowKey::new(0, Table::Root);
        let (mut from, to) = (roots.clone(), roots.clone().end());
        while let Some((key, ())) = self.rows.scan(&from, &to, 1)?.pop() {
            let id = key.after(&roots).try_into().map_err(|_| unreadable())?;
            visit(self, &key, JournalId(id))?;
            from = key.end();
        }
        Ok(())
    }
}
