//! Making a journal again from its own rows, as if they came from a peer.

use std::collections::BTreeMap;

use super::{Admission, Journal, Segment, Verdict};
use crate::chain::Beginning;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::Statement;
use crate::{JournalId, Result};

/// What a rebuild keeps, of all that still checks.
#[derive(Clone, Copy)]
pub(crate) struct Kept<'a> {
    /// How many of the genesis and commits.
    pub chain: u64,
    /// If set, the facts, and the statements for which it holds.
    pub rest: Option<&'a dyn Fn(&Statement) -> bool>,
}

impl Kept<'_> {
    pub const ALL: Self = Self { chain: u64::MAX, rest: Some(&|_| true) };
    pub const COMMITS: Self = Self { chain: u64::MAX, rest: None };

    /// A commit carries its closings, so one that must not be kept takes the commit with it.
    fn has_all_closings(&self, beginning: &Beginning) -> bool {
        match (beginning, self.rest) {
            (Beginning::Commit(commit), Some(keeps)) => commit.closings.iter().all(keeps),
            _ => true,
        }
    }
}

impl Journal {
    /// Rebuilds under prefix `new` the journal under prefix `old`, whose rows go.
    pub fn rebuild(rows: &mut Rows, old: u64, new: u64, kept: Kept<'_>) -> Result<Option<Self>> {
        let mut rebuilt = None;
        let beginning = |number| RowKey::new(old, Table::Beginning).number(number);
        if let Some(Beginning::Genesis(genesis)) = rows.get(&beginning(0))? {
            let mut journal = Self::empty(JournalId::of(genesis.founding_key));
            while let number = journal.root.chain
                && number < kept.chain
                && let Some(next) = rows.get(&beginning(number))?
                && kept.has_all_closings(&next)
                && journal.offer_beginning(rows, number, &next, || new)? == Verdict::Stored
            {
                journal.news.clear();
            }
            if let Some(keeps) = kept.rest {
                journal.replay_runs(rows, old)?;
                journal.replay_statements(rows, old, keeps)?;
            }
            journal.news.clear();
            journal.tally(rows);
            journal.save(rows)?;
            rebuilt = Some(journal);
        }
        rows.take_growth(old);
        rows.delete_range(&RowKey::journal(old), &RowKey::journal(old + 1))?;
        Ok(rebuilt)
    }

    fn replay_runs(&mut self, rows: &mut Rows, old: u64) -> Result<()> {
        let table = RowKey::new(old, Table::Segment);
        let mut cursors = BTreeMap::new();
        let mut from = table.clone();
        while let Some((key, ())) = rows.scan(&from, &table.clone().end(), 1)?.pop() {
            from = table.clone().bytes(key.after(&table).get(..4).unwrap_or(&[u8::MAX])).end();
            cursors.insert(cursors.len(), (key, from.clone()));
        }
        // A branch waits at a run whose parents are in another, until no branch moves.
        let (mut moved, terms) = (true, Admission { owed: true, ..Admission::UNLIMITED });
        while std::mem::take(&mut moved) {
            for (from, to) in cursors.values_mut() {
                while let Some((key, Segment { run, .. })) = rows.scan(from, to, 1)?.pop()
                    && run.is_well_formed()
                    && let ids = run.ids(self.id)
                    && self.offer_run(rows, run, ids, terms)? == Verdict::Stored
                {
                    (*from, moved) = (key.next(), true);
                    self.news.clear();
                }
            }
        }
        Ok(())
    }

    fn replay_statements(
        &mut self,
        rows: &mut Rows,
        old: u64,
        keeps: &dyn Fn(&Statement) -> bool,
    ) -> Result<()> {
        let mut from = RowKey::new(old, Table::Statement);
        let to = from.clone().end();
        while let Some((key, statement)) = rows.scan::<Statement>(&from, &to, 1)?.pop() {
            if keeps(&statement) {
                self.offer_statement(rows, &statement)?;
            }
            self.news.clear();
            from = key.next();
        }
        Ok(())
    }
}
