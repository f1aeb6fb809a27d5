//! Facts that no key of this device opens. A thief can write such facts, so they hold nothing up.
//! They are counted, and never compacted, since another device's keys may open them.

use std::collections::BTreeMap;

use crate::Result;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::rows::Table;

/// By branch: the position of the first such fact, and how many there are.
pub(in crate::node::owner) type Unreadable = BTreeMap<usize, (u64, u64)>;

pub(in crate::node::owner) fn add(all: &mut Unreadable, first: Place, count: u64) {
    let (_, sum) = all.entry(first.branch).or_insert((first.seq, 0));
    *sum = sum.saturating_add(count);
}

impl Owner<'_> {
    /// How many there are, in the branches where one is settled.
    pub(in crate::node) fn count_unreadable(&mut self, journal: &Journal) -> Result<u64> {
        if self.env.own_journal() != Some(journal.id) {
            return Ok(0);
        }
        let settled = self.unreadable(journal)?.into_iter().map(|(branch, (seq, count))| {
            count.min(journal.root.settled.get(branch).saturating_add(1).saturating_sub(seq))
        });
        Ok(settled.sum())
    }

    pub(in crate::node) fn unreadable(&mut self, journal: &Journal) -> Result<Unreadable> {
        Ok(self.env.rows.get(&journal.key(Table::Unreadable))?.unwrap_or_default())
    }

    /// Adds those that are about to count as indexed.
    pub(in crate::node::owner) fn note_unreadable(
        &mut self,
        journal: &Journal,
        new: Unreadable,
    ) -> Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        // Its keys may be false ones, which it then makes again.
        self.env.due.insert(journal.id);
        let mut all = self.unreadable(journal)?;
        for (branch, (seq, count)) in new {
            add(&mut all, Place { branch, seq }, count);
        }
        self.env.rows.put(&journal.key(Table::Unreadable), &all)
    }
}
