//! Making a journal again from its own rows, as if they came from a peer.

use std::collections::BTreeMap;

use super::{Admission, Away, Journal, ObjectName, Segment, Verdict};
use crate::chain::Beginning;
use crate::fact::{FactBody, Run};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Statement};
use crate::{Head, JournalId, LogId, Result};

/// What it costs to check and store a row, in units of about 50 µs.
const COMMIT_UNITS: u64 = 100;
const STATEMENT_UNITS: u64 = 10;
/// A run costs this, and a unit for each [`UNIT_BYTES`].
const RUN_UNITS: u64 = 2;
const UNIT_BYTES: u64 = 16 << 10;

/// What a rebuild keeps, of all that still checks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Kept {
    /// The facts and statements, besides the commits.
    rest: bool,
}

/// What is left of one step.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Work {
    /// Time, in units of about 50 µs.
    pub units: u64,
    /// Facts, which take room twice until the next commit.
    pub bytes: u64,
}

impl Kept {
    pub const ALL: Self = Self { rest: true };
    pub const COMMITS: Self = Self { rest: false };
}

impl Work {
    pub const UNLIMITED: Self = Self { units: u64::MAX, bytes: u64::MAX };

    pub fn is_left(self) -> bool {
        self.units > 0 && self.bytes > 0
    }

    fn spend(&mut self, units: u64, bytes: u64) {
        self.units = self.units.saturating_sub(units + bytes / UNIT_BYTES);
        self.bytes = self.bytes.saturating_sub(bytes);
    }
}

impl Journal {
    /// Rebuilds under prefix `new` the journal under prefix `old`, whose rows all go.
    pub fn rebuild(rows: &mut Rows, old: u64, new: u64, kept: Kept) -> Result<Option<Self>> {
        let Some(id) = Self::id_under(rows, old)? else {
            return rows.drop_journal(old).map(|()| None);
        };
        let mut journal = Self::empty(id);
        journal.replay(rows, old, || new, kept)?;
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

    /// Forgets the summary, and leaves all other rows where they are.
    pub fn set_aside(&mut self, rows: &mut Rows) -> Result<()> {
        *self = Self::empty(self.id);
        let summary = Self::root_key(self.id);
        rows.delete_range(&summary, &summary.clone().end())
    }

    /// Takes in what it can of the rows under prefix `old`, and drops the rest.
    pub fn replay(
        &mut self,
        rows: &mut Rows,
        old: u64,
        allocate: impl FnMut() -> u64,
        kept: Kept,
    ) -> Result<()> {
        self.take_commits(rows, old, allocate, &mut { Work::UNLIMITED })?;
        if kept == Kept::ALL {
            self.replay_runs(rows, old)?;
            self.take_statements(rows, old, false, &mut { Work::UNLIMITED })?;
        }
        self.news.clear();
        rows.drop_journal(old)
    }

    /// Takes in the runs under prefix `old` that follow from what is held. They are no news.
    pub(super) fn replay_runs(&mut self, rows: &mut Rows, old: u64) -> Result<()> {
        loop {
            let mut work = Work { bytes: 1 << 20, ..Work::UNLIMITED };
            self.take_runs(rows, old, &mut work)?;
            self.news.clear();
            if work.is_left() {
                return Ok(());
            }
        }
    }

    /// Moves here the genesis and commits under prefix `old` that come next. Like the two below, it
    /// deletes only what the journal then holds, and stops when `work` runs out.
    pub fn take_commits(
        &mut self,
        rows: &mut Rows,
        old: u64,
        mut allocate: impl FnMut() -> u64,
        work: &mut Work,
    ) -> Result<()> {
        let table = RowKey::new(old, Table::Beginning);
        while let number = self.root.chain
            && work.is_left()
            && let Some(next) = rows.get(&table.clone().number(number))?
            && self.offer_beginning(rows, number, &next, &mut allocate)? == Verdict::Stored
        {
            work.spend(COMMIT_UNITS, 0);
        }
        rows.delete_range(&table, &table.clone().number(self.root.chain))
    }

    /// Returns the last fact that it took of each log.
    pub fn take_runs(&mut self, rows: &mut Rows, old: u64, work: &mut Work) -> Result<Vec<Head>> {
        self.take_runs_before(rows, old, &[], work)
    }

    /// The same, but it leaves the runs that end with these `stops`, and all that follow from them.
    pub fn take_runs_before(
        &mut self,
        rows: &mut Rows,
        old: u64,
        stops: &[Head],
        work: &mut Work,
    ) -> Result<Vec<Head>> {
        let (mut cursors, mut taken) = (Self::branches_under(rows, old)?, BTreeMap::new());
        // A branch waits at a run whose parents are in another, until no branch moves.
        let (mut moved, terms) = (true, Admission { owed: true, ..Admission::UNLIMITED });
        while std::mem::take(&mut moved) {
            for (from, to) in &mut cursors {
                while work.is_left()
                    && let Some((key, Segment { run, .. })) = rows.scan(from, to, 1)?.pop()
                    && run.is_well_formed()
                    // No signature covers the places of a scrap's bodies.
                    && (run.is_whole() || key != from.clone().number(0))
                    && let (ids, bytes) = (run.ids(self.id), run.weight_bytes())
                    && let Some(&fact) = ids.last()
                    && let last = (Head { log: run.log, seq: run.last(), fact })
                    && !stops.contains(&last)
                    && let Verdict::Stored | Verdict::Known =
                        self.offer_run(rows, run, ids, terms)?
                {
                    taken.insert(last.log, last);
                    (*from, moved) = (key.clone().next(), true);
                    rows.delete_range(&key, from)?;
                    work.spend(RUN_UNITS, bytes);
                }
            }
        }
        Ok(taken.into_values().collect())
    }

    /// Where a run that may be garbled lies under prefix `number`. No sound row has such a key.
    pub fn scrap_key(number: u64, branch: usize) -> RowKey {
        RowKey::new(number, Table::Segment).index(branch).number(0)
    }

    /// Those in its tails.
    fn scraps(&self, rows: &mut Rows) -> Result<Vec<(RowKey, Segment)>> {
        let mut scraps = Vec::new();
        for tail in self.tails() {
            for (branch, _) in Self::branches_under(rows, tail)? {
                scraps.extend(rows.get(&branch.clone().number(0))?.map(|scrap| (branch, scrap)));
            }
        }
        Ok(scraps)
    }

    /// The objects that they name.
    pub fn objects_of_scraps(&self, rows: &mut Rows) -> Result<Vec<ObjectName>> {
        let object = |run: &Run| Some(run.bodies.iter().find_map(FactBody::away)?.object);
        Ok(self.scraps(rows)?.iter().filter_map(|(_, scrap)| object(&scrap.run)).collect())
    }

    /// Makes ordinary rows of those whose places are all sound. Says whether there were any.
    pub fn trust_scraps(&self, rows: &mut Rows, is_sound: impl Fn(&Away) -> bool) -> Result<bool> {
        let mut is_any = false;
        for (branch, scrap) in self.scraps(rows)? {
            let run = &scrap.run;
            if !run.is_whole() && run.bodies.iter().filter_map(FactBody::away).all(&is_sound) {
                let key = branch.clone().number(0);
                rows.delete_range(&key, &key.clone().next())?;
                rows.put(&branch.number(run.last()), &scrap)?;
                is_any = true;
            }
        }
        Ok(is_any)
    }

    /// Deletes those that their device has not signed, and those whose facts it holds.
    pub fn drop_useless_scraps(&self, rows: &mut Rows) -> Result<()> {
        for (branch, Segment { run, .. }) in self.scraps(rows)? {
            let key = branch.number(0);
            if let Some(tenure) = self.tenure(rows, run.log.seat)?
                && let Some(&fact) = run.ids(self.id).last()
                && let last = (Head { log: run.log, seq: run.last(), fact })
                && (self.find(rows, &last)?.is_some()
                    || !run.signature.verify(&tenure.key.0, &last.digest(self.id)))
            {
                rows.delete_range(&key, &key.clone().next())?;
            }
        }
        Ok(())
    }

    /// One that is refused may rest on something that is still to come, unless the journal `is_whole`.
    pub fn take_statements(
        &mut self,
        rows: &mut Rows,
        old: u64,
        is_whole: bool,
        work: &mut Work,
    ) -> Result<()> {
        let mut from = RowKey::new(old, Table::Statement);
        let to = from.clone().end();
        while work.is_left()
            && let Some((key, statement)) = rows.scan::<Statement>(&from, &to, 1)?.pop()
        {
            from = key.clone().next();
            // This spares the check of its signature, each time that it is tried in vain.
            if let Body::Receipt { heads, .. } = &statement.body
                && !self.not_held(rows, heads)?.is_empty()
            {
                continue;
            }
            let verdict = self.offer_statement(rows, &statement)?;
            if matches!(verdict, Verdict::Stored | Verdict::Known)
                || (is_whole && verdict == Verdict::Refused)
            {
                rows.delete_range(&key, &from)?;
                work.spend(STATEMENT_UNITS, 0);
            }
        }
        Ok(())
    }

    /// The log of each branch that has runs under prefix `number`, and the start of its keys.
    pub fn logs_under(rows: &mut Rows, number: u64) -> Result<Vec<(LogId, RowKey)>> {
        let mut logs = Vec::new();
        for (start, end) in Self::branches_under(rows, number)? {
            let first = rows.scan::<Segment>(&start, &end, 1)?.pop();
            logs.extend(first.map(|(_, segment)| (segment.run.log, start)));
        }
        Ok(logs)
    }

    /// The range of keys of each branch that has runs under prefix `number`.
    pub fn branches_under(rows: &mut Rows, number: u64) -> Result<Vec<(RowKey, RowKey)>> {
        let table = RowKey::new(number, Table::Segment);
        let (mut ranges, mut from) = (Vec::new(), table.clone());
        while let Some((key, ())) = rows.scan(&from, &table.clone().end(), 1)?.pop() {
            let branch = table.join(key.after(&table).get(..4).unwrap_or(&[u8::MAX]));
            from = branch.clone().end();
            ranges.push((branch, from.clone()));
        }
        Ok(ranges)
    }
}
