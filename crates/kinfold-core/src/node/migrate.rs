//! Bringing a store that 0.5.0 wrote, in layout 2, up to today's layout.

use serde::Deserialize;

use super::{Node, Totals};
use crate::journal::Journal;
use crate::rows::{RowKey, Table, unreadable};
use crate::{JournalId, Result};

/// The totals as 0.5.0 stored them. This type is frozen.
#[derive(Deserialize)]
struct Totals2 {
    numbers: u64,
    _bytes: u64,
    _scrubbed_s: u64,
    _scrub_from: Vec<u8>,
}

impl Node {
    /// Rewrites a few rows for each journal, which takes a phone milliseconds. It lands whole with
    /// the next commit, or not at all.
    pub(super) fn migrate_from_2(&mut self) -> Result<()> {
        let key = RowKey::new(0, Table::Totals);
        let numbers = self.home.rows.get::<Totals2>(&key)?.map_or(0, |totals| totals.numbers);
        self.home.totals = Totals { numbers, is_untidy: true, ..self.home.totals.clone() };
        self.for_each_root(|node, _, id| {
            node.home.totals.bytes +=
                Journal::migrate_from_2(&mut node.home.rows, id)?.total_bytes();
            Ok(())
        })?;
        self.home.rows.put(&key, &self.home.totals)
    }

    /// Visits each stored journal, with the key of its summary. A key that names no journal is
    /// damage, and the repair writes all of them afresh.
    pub(super) fn for_each_root(
        &mut self,
        mut visit: impl FnMut(&mut Self, &RowKey, JournalId) -> Result<()>,
    ) -> Result<()> {
        let roots = RowKey::new(0, Table::Root);
        let (mut from, to) = (roots.clone(), roots.clone().end());
        while let Some((key, ())) = self.home.rows.scan(&from, &to, 1)?.pop() {
            let id = key.after(&roots).try_into().map_err(|_| unreadable())?;
            visit(self, &key, JournalId(id))?;
            from = key.end();
        }
        Ok(())
    }
}
