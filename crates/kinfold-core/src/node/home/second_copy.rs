//! The second copy of a device's pending runs (R14).
//!
//! Until a run is acknowledged, its device may be the only one to hold it, and all its later saves
//! descend from it. So each run of the main lane is written twice in one commit: with its journal,
//! and across the [border](crate::BORDER_KEY) under the vault's key. A repair mends one from the other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Home;
use crate::fact::Run;
use crate::ids::{decode, encode};
use crate::journal::{Journal, Place, Segment};
use crate::rows::{Dirty, RowKey, Table};
use crate::{Head, JournalId, KeyRange, Lane, LogId, Result};

/// Up to this many copies are deleted one by one, which spares the store a checkpoint.
const SINGLE_DELETES_MAX: usize = 256;

/// The row before a journal's second copies. With it, no wake reads one in order to find it.
#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// By log: the first position at which one may end.
    logs: BTreeMap<LogId, u64>,
    /// Whether some may be lacking.
    is_doubted: bool,
}

impl Home {
    /// Writes the second copy of a run that this device has signed.
    pub(in crate::node) fn write_second_copy(&mut self, id: JournalId, run: &Run) -> Result<()> {
        if run.log.lane == Lane::Bulk {
            return Ok(());
        }
        let mut contents = self.contents(id)?;
        if contents.logs.get(&run.log).is_none_or(|first| run.last() < *first) {
            contents.logs.insert(run.log, run.last());
            self.rows.put(&journal_key(id), &contents)?;
        }
        self.rows.put_sealed(&RowKey::of_second_copy(id, run.log, run.last()), &encode(run))
    }

    /// Drops the second copies of settled runs, and writes those again that may have been lost.
    pub(in crate::node) fn tend_second_copies(&mut self, journal: &Journal) -> Result<()> {
        let (id, dirty) = (journal.id, self.rows.dirty);
        let mut contents = self.contents(id)?;
        let (renews, before) =
            (contents.is_doubted && !self.keeper.record(id)?.behind, contents.logs.clone());
        for (&log, &first) in &before {
            let own = journal.branches().filter(|(_, branch)| branch.tip.log == log);
            let next =
                own.map(|(tip, _)| journal.root.settled.get(tip.branch)).max().unwrap_or(0) + 1;
            if first < next {
                let rest = RowKey::of_second_copy(id, log, next);
                self.delete_copies(&RowKey::of_second_copy(id, log, first), &rest)?;
                match self.rows.first_bytes(&rest, &log_key(id, log).end())? {
                    Some(_) => contents.logs.insert(log, next),
                    None => contents.logs.remove(&log),
                };
            }
        }
        if renews || contents.logs != before {
            contents.is_doubted &= !renews;
            self.rows.put(&journal_key(id), &contents)?;
        }
        if renews {
            self.write_lacking_copies(journal)?;
        }
        // A crash costs only doing this again.
        if dirty < self.rows.dirty {
            self.rows.dirty = Dirty::Hearsay;
        }
        Ok(())
    }

    /// Drops the second copies of one log, or of all. Says whether there were any.
    pub(in crate::node) fn drop_second_copies(
        &mut self,
        id: JournalId,
        log: Option<LogId>,
    ) -> Result<bool> {
        let from = log.map_or(journal_key(id), |log| log_key(id, log));
        self.delete_copies(&from, &from.clone().end())
    }

    /// Has the second copies made afresh, since runs may have been deleted on purpose.
    pub(in crate::node) fn renew_second_copies(&mut self, id: JournalId) -> Result<()> {
        let Contents { logs, is_doubted } = self.contents(id)?;
        if logs.is_empty() && !is_doubted {
            return Ok(());
        }
        self.drop_second_copies(id, None)?;
        self.doubt_second_copies(id)
    }

    /// After a salvage that has `lost` some rows: parks each second copy of journal `id` whose first
    /// is under none of its `prefixes`. The repair then takes it in like any other row.
    pub(in crate::node) fn mend_from_second_copies(
        &mut self,
        id: JournalId,
        prefixes: &[u64],
        lost: &[KeyRange],
    ) -> Result<()> {
        let (table, mut branches) = (journal_key(id), Vec::new());
        for &number in prefixes {
            branches.extend(Journal::logs_under(&mut self.rows, number)?);
        }
        let is_hit = lost.iter().any(|range| table.starts_any_of(range));
        let was_doubted = self
            .rows
            .first_bytes(&table, &table.clone().next())?
            .is_some_and(|(_, row)| decode::<Contents>(&row).is_none_or(|it| it.is_doubted));
        let (mut from, mut number, mut logs) = (table.clone(), None, BTreeMap::new());
        while let Some((row, ())) = self.rows.scan(&from, &table.clone().end(), 1)?.pop() {
            from = row.clone().next();
            let Some((log, last)) = parse(row.after(&table)) else { continue };
            logs.entry(log).or_insert(last);
            let mut has_first = false;
            for (_, start) in branches.iter().filter(|(held, _)| *held == log) {
                let first = start.clone().number(last);
                has_first |= self.rows.first_bytes(&first, &first.clone().next())?.is_some();
            }
            if !has_first && let Some(run) = self.open_second_copy(&row)? {
                let number = *number.get_or_insert_with(|| self.totals.allocate());
                let first = RowKey::new(number, Table::Segment).index(logs.len()).number(last);
                self.rows.put(&first, &Segment::unplaced(id, run))?;
            }
        }
        self.rows.put(&table, &Contents { logs, is_doubted: is_hit || was_doubted })?;
        number.map_or(Ok(()), |number| self.park(id, number))
    }

    /// Has those that are lacking written again, once the device has caught up.
    pub(in crate::node) fn doubt_second_copies(&mut self, id: JournalId) -> Result<()> {
        let contents = Contents { is_doubted: true, ..self.contents(id)? };
        self.rows.put(&journal_key(id), &contents)
    }

    fn contents(&mut self, id: JournalId) -> Result<Contents> {
        Ok(self.rows.get(&journal_key(id))?.unwrap_or_default())
    }

    /// Whether a second copy ends in `head`, which shows that this phone has signed that.
    pub(in crate::node) fn has_second_copy(&mut self, id: JournalId, head: &Head) -> Result<bool> {
        let run = self.open_second_copy(&RowKey::of_second_copy(id, head.log, head.seq))?;
        Ok(run.is_some_and(|run| run.ids(id).last() == Some(&head.fact)))
    }

    /// The run in `row`, unless another vault has sealed it.
    fn open_second_copy(&mut self, row: &RowKey) -> Result<Option<Run>> {
        let found = self.rows.first_bytes(row, &row.clone().next())?;
        let plain = found.and_then(|(_, cipher)| {
            self.keeper.local_key().decrypt(&Vec::from(row.clone()), &cipher)
        });
        Ok(plain.and_then(|plain| decode(&plain)).filter(Run::is_well_formed))
    }

    fn write_lacking_copies(&mut self, journal: &Journal) -> Result<()> {
        let written = self.keeper.record(journal.id)?.device.written.clone();
        for head in written.iter().filter(|head| head.log.lane == Lane::Main) {
            let Some(tip) = journal.find(&mut self.rows, head)? else { continue };
            let start = journal.root.branches[tip.branch].start;
            let mut seq = journal.root.settled.get(tip.branch).max(start) + 1;
            while seq <= tip.seq {
                let run = journal.segment(&mut self.rows, Place { seq, ..tip })?.run;
                let row = RowKey::of_second_copy(journal.id, run.log, run.last());
                if self.rows.first_bytes(&row, &row.clone().next())?.is_none() {
                    self.write_second_copy(journal.id, &run)?;
                }
                seq = run.last() + 1;
            }
        }
        Ok(())
    }

    fn delete_copies(&mut self, from: &RowKey, to: &RowKey) -> Result<bool> {
        let mut rows = Vec::new();
        if from < to {
            self.rows.visit(from, to, &mut |key, _| {
                rows.push(RowKey::from(key));
                rows.len() <= SINGLE_DELETES_MAX
            })?;
        }
        match rows.len() {
            0..=SINGLE_DELETES_MAX => rows.iter().try_for_each(|row| self.rows.delete(row))?,
            _ => self.rows.delete_range(from, to)?,
        }
        Ok(!rows.is_empty())
    }
}

impl RowKey {
    /// The row of the second copy of the run that ends at position `last`.
    pub(crate) fn of_second_copy(id: JournalId, log: LogId, last: u64) -> Self {
        log_key(id, log).number(last)
    }
}

/// Where a journal's second copies start, with their [`Contents`].
fn journal_key(id: JournalId) -> RowKey {
    RowKey::new(0, Table::SecondCopy).bytes(&id.0)
}

fn log_key(id: JournalId, log: LogId) -> RowKey {
    journal_key(id).bytes(&encode(&log))
}

/// A copy's log and last position, from the end of its key.
fn parse(end: &[u8]) -> Option<(LogId, u64)> {
    let (log, last) = end.split_last_chunk()?;
    Some((decode(log)?, u64::from_be_bytes(*last)))
}
