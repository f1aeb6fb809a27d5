//! Mending a damaged store (R14).
//!
//! The store cuts out what it cannot read. Each journal that lost a row is then made again from the
//! rows that it has left, in short steps, and takes part in no sync meanwhile. Peers supply the rest.
//! The list of those journals is committed with the cut, so a kill costs one step.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Node;
use crate::journal::{Journal, Kept};
use crate::rows::{RowKey, Table};
use crate::{DiskError, Error, JournalId, KeyRange, Result};

/// The [work](Journal::replay) of one step, between which a phone answers calls and frames.
pub(super) const STEP_WORK: u64 = 2_000;
/// A phone does this much as it opens, which mends most journals before anyone asks for them.
const OPENING_WORK: u64 = 5 * STEP_WORK;

/// A journal that is being made again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Repair {
    journal: JournalId,
    /// The prefix of the rows that it had, if any are left. It takes the last of its entries first.
    old: Option<u64>,
}

impl Node {
    /// Whether the journal is still being made again from its own rows.
    pub(super) fn is_repairing(&self, id: JournalId) -> bool {
        self.totals.repairs.iter().any(|repair| repair.journal == id)
    }

    /// Lists the journals that have no summary or had rows in `lost`. With `None`, any row may be
    /// missing or wrong.
    pub(super) fn begin_repairs(&mut self, lost: Option<&[KeyRange]>) -> Result<()> {
        let key = RowKey::new(0, Table::Totals);
        if lost.is_some()
            && let Some(Some(totals)) = unless_damaged(self.rows.get(&key))?
        {
            self.totals = totals;
        }
        let sound = self.keep_sound_summaries(lost)?;
        let mut repairs = Vec::new();
        while let from = RowKey::journal(self.totals.numbers + 1)
            && let Some((key, ())) = self.rows.scan(&from, &RowKey::journal(u64::MAX), 1)?.pop()
        {
            let number = key.journal_number();
            self.totals.numbers = number;
            if !sound.contains_key(&number) {
                match Journal::id_under(&mut self.rows, number)? {
                    Some(journal) => repairs.push(Repair { journal, old: Some(number) }),
                    None => self.rows.drop_journal(number)?,
                }
            }
        }
        self.totals.numbers = sound.keys().copied().fold(self.totals.numbers, u64::max);
        let mut known: BTreeSet<_> = sound.into_values().collect();
        // One that was being mended has a sound summary, and may have no other rows left.
        known.retain(|id| !self.keeper.record(*id).is_ok_and(|record| record.behind));
        known.extend(repairs.iter().map(|repair| repair.journal));
        let emptied = self.journals().into_iter().filter(|id| !known.contains(id));
        repairs.extend(emptied.map(|journal| Repair { journal, old: None }));
        self.totals.repairs = repairs;
        self.rows.put(&key, &self.totals)
    }

    /// Keeps a phone from acting on the journals that are being mended, and mends what it quickly can.
    pub(super) fn resume_repairs(&mut self) -> Result<()> {
        for Repair { journal, .. } in self.totals.repairs.clone() {
            if self.keeper.record(journal).is_ok_and(|record| !record.behind) {
                self.keeper.record_mut(journal)?.behind = true;
            }
        }
        self.repair(OPENING_WORK)
    }

    /// Mends journals until `work` runs out.
    pub(super) fn repair(&mut self, mut work: u64) -> Result<()> {
        while let Some(&Repair { journal: id, old }) =
            self.totals.repairs.last().filter(|_| work > 0)
        {
            self.with(id, |node, journal| {
                let allocate = || node.totals.allocate();
                if let Some(old) = old
                    && !journal.replay(&mut node.rows, old, allocate, Kept::ALL, &mut work)?
                {
                    return Ok(());
                }
                node.totals.repairs.pop();
                if node.keeper.record(id).is_ok() && !node.is_repairing(id) {
                    node.fall_behind(journal)?;
                    node.due.insert(id);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Deletes the summaries of the journals that were hit. Counts the others' bytes, and returns
    /// them by their prefixes.
    fn keep_sound_summaries(
        &mut self,
        lost: Option<&[KeyRange]>,
    ) -> Result<BTreeMap<u64, JournalId>> {
        let (mut sound, roots) = (BTreeMap::new(), RowKey::new(0, Table::Root));
        (self.totals.numbers, self.totals.bytes) = (0, 0);
        let Some(lost) = lost else {
            return self.rows.delete_range(&roots, &roots.clone().end()).map(|()| sound);
        };
        let mut from = roots.clone();
        while let Some((key, ())) = self.rows.scan(&from, &roots.clone().end(), 1)?.pop() {
            from = key.clone().end();
            let id = key.after(&roots).try_into().map(JournalId).ok();
            let journal = id.map(|id| unless_damaged(Journal::load(&mut self.rows, id)));
            match journal.transpose()?.flatten().filter(|journal| {
                !lost.iter().any(|range| RowKey::journal(journal.root.number).starts_any_of(range))
            }) {
                Some(journal) => {
                    self.totals.bytes += journal.total_bytes();
                    sound.insert(journal.root.number, journal.id);
                }
                None => self.rows.delete_range(&key, &from)?,
            }
        }
        Ok(sound)
    }
}

/// `None` for a row that is missing or cannot be decoded.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Disk(DiskError::Damaged(_))) => Ok(None),
        result => result.map(Some),
    }
}
