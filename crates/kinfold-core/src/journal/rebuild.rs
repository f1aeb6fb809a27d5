//! Making a journal again from its own rows, as if they came from a peer.

use super::{Admission, Journal, Segment, Verdict};
use crate::chain::Beginning;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::Statement;
use crate::{JournalId, Result};

/// What it costs to check and store a commit, in units of about 50 µs.
const COMMIT_WORK: u64 = 100;
const STATEMENT_WORK: u64 = 10;
/// A run costs this, and a unit for each [`WORK_BYTES`].
const RUN_WORK: u64 = 2;
const WORK_BYTES: u64 = 16 << 10;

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
        let Some(id) = Self::id_under(rows, old)? else {
            return rows.drop_journal(old).map(|()| None);
        };
        let mut journal = Self::empty(id);
        journal.replay(rows, old, || new, kept, &mut { u64::MAX })?;
        journal.tally(rows);
        journal.save(rows)?;
        Ok(Some(journal))
    }

    /// The journal whose genesis lies under prefix `number`.
    pub fn id_under(rows: &mut Rows, number: u64) -> Result<Option<JournalId>> {
        Ok(match rows.get(&RowKey::new(number, Table::Beginning).number(0))? {
            Some(Beginning::Genesis(genesis)) => Some(JournalId::of(genesis.founding_key)),
            _ => None,
        })
    }

    /// Takes in the rows under prefix `old` until `work` runs out, and says whether all are gone.
    /// Each run and statement goes as it is taken, so a later call goes on where this one stopped.
    pub fn replay(
        &mut self,
        rows: &mut Rows,
        old: u64,
        mut allocate: impl FnMut() -> u64,
        kept: Kept<'_>,
        work: &mut u64,
    ) -> Result<bool> {
        while let number = self.root.chain
            && number < kept.chain
            && *work > 0
            && let Some(next) = rows.get(&RowKey::new(old, Table::Beginning).number(number))?
            && kept.has_all_closings(&next)
            && self.offer_beginning(rows, number, &next, &mut allocate)? == Verdict::Stored
        {
            self.spend(work, COMMIT_WORK);
        }
        if let Some(keeps) = kept.rest {
            self.replay_runs(rows, old, work)?;
            self.replay_statements(rows, old, keeps, work)?;
        }
        self.news.clear();
        if *work > 0 {
            rows.drop_journal(old)?;
        }
        Ok(*work > 0)
    }

    pub(super) fn replay_runs(&mut self, rows: &mut Rows, old: u64, work: &mut u64) -> Result<()> {
        let table = RowKey::new(old, Table::Segment);
        let (mut cursors, mut from) = (Vec::new(), table.clone());
        while let Some((key, ())) = rows.scan(&from, &table.clone().end(), 1)?.pop() {
            from = table.clone().bytes(key.after(&table).get(..4).unwrap_or(&[u8::MAX])).end();
            cursors.push((key, from.clone()));
        }
        // A branch waits at a run whose parents are in another, until no branch moves.
        let (mut moved, terms) = (true, Admission { owed: true, ..Admission::UNLIMITED });
        while std::mem::take(&mut moved) {
            for (from, to) in &mut cursors {
                while *work > 0
                    && let Some((key, Segment { run, .. })) = rows.scan(from, to, 1)?.pop()
                    && run.is_well_formed()
                    && let (ids, bytes) = (run.ids(self.id), run.weight_bytes())
                    && let Verdict::Stored | Verdict::Known =
                        self.offer_run(rows, run, ids, terms)?
                {
                    (*from, moved) = (key.clone().next(), true);
                    rows.delete_range(&key, from)?;
                    self.spend(work, RUN_WORK + bytes / WORK_BYTES);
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
        work: &mut u64,
    ) -> Result<()> {
        let mut from = RowKey::new(old, Table::Statement);
        let to = from.clone().end();
        while *work > 0
            && let Some((key, statement)) = rows.scan::<Statement>(&from, &to, 1)?.pop()
        {
            if keeps(&statement) {
                self.offer_statement(rows, &statement)?;
            }
            from = key.clone().next();
            rows.delete_range(&key, &from)?;
            self.spend(work, STATEMENT_WORK);
        }
        Ok(())
    }

    /// Counts a row that was taken in. It is no news to anyone.
    fn spend(&mut self, work: &mut u64, cost: u64) {
        *work = work.saturating_sub(cost);
        self.news.clear();
    }
}
