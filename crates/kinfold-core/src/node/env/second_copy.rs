//! The second copy of a device's pending runs (R14).
//!
//! Until a run is acknowledged, its device may be the only one to hold it, and all its later saves
//! descend from it. So each run of the main lane is written twice in one commit: with its journal,
//! and across the [border](crate::BORDER_KEY) under the vault's key. A repair mends one from the other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Env;
use crate::fact::Run;
use crate::ids::{decode, encode};
use crate::journal::{Journal, Place, Segment};
use crate::rows::{Dirty, RowKey, Table};
use crate::{Head, JournalId, Lane, LogId, Result};

/// Up to this many copies are deleted one by one, which spares the store a checkpoint.
const SINGLE_DELETES_MAX: usize = 256;
/// An earlier release wrote no second copies. This much of each log that it left pending gets them,
/// so that a phone with little room can still send the rest.
const UPGRADE_BYTES_MAX: u64 = 4 << 20;
/// As a checked position: this device has signed all that comes later, and so has copied it.
const ALL: u64 = u64::MAX;

/// The row before a journal's second copies. With it, no wake reads one in order to find it.
#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// By log: the first position at which one may end.
    logs: BTreeMap<LogId, u64>,
    /// By log: the position up to which none is lacking.
    checked: BTreeMap<LogId, u64>,
    /// Whether the store has ever been repaired, made again or put back.
    was_doubted: bool,
}

impl Env {
    /// Writes the second copy of a run that this device has signed.
    pub(in crate::node) fn write_second_copy(&mut self, id: JournalId, run: &Run) -> Result<()> {
        match run.log.lane {
            Lane::Main => self.write_copy(id, run, run.first == 1),
            Lane::Bulk => Ok(()),
        }
    }

    /// A log that `is_new` has nothing to check.
    fn write_copy(&mut self, id: JournalId, run: &Run, is_new: bool) -> Result<()> {
        let mut contents = self.contents(id)?;
        if contents.logs.get(&run.log).is_none_or(|first| run.last() < *first) {
            contents.logs.insert(run.log, run.last());
            contents.checked.extend(is_new.then_some((run.log, ALL)));
            self.rows.put(&journal_key(id), &contents)?;
        }
        self.rows.put_sealed(&RowKey::of_second_copy(id, run.log, run.last()), &encode(run))
    }

    /// Drops the second copies of settled runs, and writes those that are lacking. Those of an
    /// earlier release wait until the device `has_drained` a peer, so that opening needs no room.
    pub(in crate::node) fn tend_second_copies(
        &mut self,
        journal: &Journal,
        has_drained: bool,
    ) -> Result<()> {
        let (id, dirty) = (journal.id, self.rows.dirty);
        let mut contents = self.contents(id)?;
        let before = contents.logs.clone();
        for (&log, &first) in &before {
            let next = self.last_settled(journal, log)? + 1;
            if first < next {
                let rest = RowKey::of_second_copy(id, log, next);
                self.delete_copies(&RowKey::of_second_copy(id, log, first), &rest)?;
                match self.rows.first_bytes(&rest, &log_key(id, log).end())? {
                    Some(_) => contents.logs.insert(log, next),
                    None => contents.logs.remove(&log),
                };
            }
        }
        if contents.logs != before {
            self.rows.put(&journal_key(id), &contents)?;
        }
        if (contents.was_doubted || has_drained) && !self.vault.record(id)?.is_behind() {
            self.write_lacking_copies(journal, contents)?;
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
        let Contents { logs, was_doubted, .. } = self.contents(id)?;
        if logs.is_empty() && !was_doubted {
            return Ok(());
        }
        self.drop_second_copies(id, None)?;
        self.doubt_second_copies(id)
    }

    /// After a salvage: parks each second copy of journal `id` whose first
    /// is under none of its `prefixes`. The repair then takes it in like any other row.
    pub(in crate::node) fn mend_from_second_copies(
        &mut self,
        id: JournalId,
        prefixes: &[u64],
    ) -> Result<()> {
        let (table, mut branches) = (journal_key(id), Vec::new());
        for &number in prefixes {
            branches.extend(Journal::logs_under(&mut self.rows, number)?);
        }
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
        self.rows.put(&table, &Contents { logs, checked: BTreeMap::new(), was_doubted: true })?;
        number.map_or(Ok(()), |number| self.park(id, number))
    }

    /// Has those that are lacking written again, once the device has caught up and as their runs return.
    pub(in crate::node) fn doubt_second_copies(&mut self, id: JournalId) -> Result<()> {
        let contents =
            Contents { logs: self.contents(id)?.logs, checked: BTreeMap::new(), was_doubted: true };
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
            self.vault.local_key().decrypt(&Vec::from(row.clone()), &cipher)
        });
        Ok(plain.and_then(|plain| decode(&plain)).filter(Run::is_well_formed))
    }

    /// Checks each pending run once, as soon as the journal holds it below a head that the vault remembers.
    fn write_lacking_copies(&mut self, journal: &Journal, contents: Contents) -> Result<()> {
        let Contents { mut checked, was_doubted, .. } = contents;
        let (before, written) =
            (checked.clone(), self.vault.record(journal.id)?.device.written.clone());
        for head in written.iter().filter(|head| head.log.lane == Lane::Main) {
            let done = checked.get(&head.log).copied().unwrap_or(0);
            if head.seq <= done.max(self.last_settled(journal, head.log)?) {
                continue;
            }
            let Some(tip) = journal.find(&mut self.rows, head)? else { continue };
            let mut seq = journal.root.settled.get(tip.branch).max(done);
            seq = seq.max(journal.root.branches[tip.branch].start) + 1;
            let mut room_bytes = if was_doubted { u64::MAX } else { UPGRADE_BYTES_MAX };
            while seq <= tip.seq && room_bytes > 0 {
                let run = journal.segment(&mut self.rows, Place { seq, ..tip })?.run;
                let row = RowKey::of_second_copy(journal.id, run.log, run.last());
                // A peer may have sent several runs as one.
                if self.open_second_copy(&row)?.is_none_or(|copy| copy.first > run.first) {
                    self.write_copy(journal.id, &run, false)?;
                    room_bytes = room_bytes.saturating_sub(run.weight_bytes());
                }
                seq = run.last() + 1;
            }
            let is_last = written.iter().all(|it| it.log != head.log || it.seq <= head.seq);
            checked.insert(head.log, if is_last { ALL } else { head.seq });
        }
        if checked == before {
            return Ok(());
        }
        checked.retain(|log, _| written.iter().any(|head| head.log == *log));
        let contents = Contents { checked, ..self.contents(journal.id)? };
        self.rows.put(&journal_key(journal.id), &contents)
    }

    /// The last settled position of `log`, unless this device's own fork of it has pending runs before that.
    fn last_settled(&mut self, journal: &Journal, log: LogId) -> Result<u64> {
        let forks = journal.branches().filter(|(_, branch)| branch.tip.log == log);
        let mut last =
            forks.map(|(tip, _)| journal.root.settled.get(tip.branch)).max().unwrap_or(0);
        for tip in &self.vault.record(journal.id)?.device.written {
            if tip.log == log
                && let Some(place) = journal.find(&mut self.rows, tip)?
                && !journal.root.settled.has(place)
            {
                let start = journal.root.branches[place.branch].start;
                last = last.min(journal.root.settled.get(place.branch).max(start));
            }
        }
        Ok(last)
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
