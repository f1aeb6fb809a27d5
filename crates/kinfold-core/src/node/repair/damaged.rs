//! Mending a damaged store (R14).
//!
//! The store cuts out what it cannot read. Each journal that lost a row is then made again from the
//! rows that it has left, in short steps, and takes part in no sync meanwhile. Peers supply the rest,
//! and [what cannot be placed](super::parked) until then is kept.
//! The list of those journals is committed with the cut, so a kill costs one step.

use std::collections::{BTreeMap, BTreeSet};

use super::parked::STEP;
use crate::ids::decode;
use crate::journal::{Journal, Segment};
use crate::node::env::standing::Repair;
use crate::node::{Env, Repairer, Totals};
use crate::rows::{RowKey, Table};
use crate::statement::Statement;
use crate::{DiskError, Error, JournalId, KeyRange, Result};

/// The time of one step, between which a phone answers calls and frames.
pub(in crate::node) const STEP_WORK: u64 = STEP.units;

impl Env {
    /// Has a journal made again though none of its rows was damaged.
    pub(in crate::node) fn make_again(&mut self, journal: &mut Journal) -> Result<()> {
        if journal.root.number != 0 {
            self.park(journal.id, journal.root.number)?;
            journal.set_aside(&mut self.rows)?;
        }
        for number in self.parked(journal.id)? {
            self.park(journal.id, number)?;
        }
        self.list_repair(journal.id);
        self.renew_second_copies(journal.id)
    }

    pub(in crate::node) fn list_repair(&mut self, journal: JournalId) {
        if !self.standing(journal).is_repairing() {
            self.totals.repairs.push(Repair { journal, old: None });
        }
    }
}

impl Repairer<'_> {
    /// Lists the journals that have no summary or had rows in `lost`. With `None`, any row may be
    /// missing or wrong.
    pub(in crate::node) fn begin_repairs(&mut self, lost: Option<&[KeyRange]>) -> Result<()> {
        let key = RowKey::new(0, Table::Totals);
        let totals = lost.map(|_| unless_damaged(self.env.rows.get::<Totals>(&key))).transpose()?;
        let (totals, parked) =
            (totals.flatten().flatten(), BTreeMap::from_iter(self.all_parked()?));
        // A journal that was being mended has a sound summary, and its vault may not know yet.
        let unfinished: Vec<_> = match &totals {
            Some(totals) => totals.repairs.iter().map(|repair| repair.journal).collect(),
            None => parked.values().copied().collect(),
        };
        self.env.totals = totals.unwrap_or(self.env.totals.clone());
        let named = self.named_prefixes()?;
        let sound = self.keep_sound_summaries(lost)?;
        let (mut hit, mut unnamed) = (BTreeSet::from_iter(unfinished), Vec::new());
        while let from = RowKey::journal(self.env.totals.numbers + 1)
            && let Some((key, ())) = self.env.rows.scan(&from, &RowKey::journal(u64::MAX), 1)?.pop()
        {
            let number = key.journal_number();
            self.env.totals.numbers = number;
            if !sound.contains_key(&number) && !parked.contains_key(&number) {
                match self.owner_of(number)?.or(named.get(&number).copied()) {
                    Some(id) => self.env.park(id, number).map(|()| _ = hit.insert(id))?,
                    None => unnamed.push(number),
                }
            }
        }
        let numbers = sound.keys().chain(parked.keys());
        self.env.totals.numbers = numbers.copied().fold(self.env.totals.numbers, u64::max);
        let mut known: BTreeSet<_> = sound.values().copied().collect();
        // One that was being mended has a sound summary, and may have no other rows left.
        known.retain(|id| !self.env.vault.record(*id).is_ok_and(|record| record.is_behind()));
        let emptied = self.env.journals().into_iter().filter(|id| !known.contains(id));
        let emptied = Vec::from_iter(emptied.filter(|id| !hit.contains(id)));
        for number in unnamed {
            match emptied[..] {
                [only] => self.env.park(only, number)?,
                _ => self.env.rows.drop_journal(number)?,
            }
        }
        for (number, id) in parked {
            // What it was offered to may be gone.
            self.env.park(id, number)?;
            hit.extend((!known.contains(&id)).then_some(id));
        }
        if let Some(own) = self.env.own_journal() {
            let mut prefixes = self.env.parked(own)?;
            prefixes.extend(sound.iter().filter(|(_, id)| **id == own).map(|(number, _)| *number));
            self.env.mend_from_second_copies(own, &prefixes)?;
        }
        self.env.totals.repairs.clear();
        hit.into_iter().chain(emptied).for_each(|id| self.env.list_repair(id));
        self.env.rows.put(&key, &self.env.totals)
    }

    /// The journals that summaries name, by their prefixes.
    fn named_prefixes(&mut self) -> Result<BTreeMap<u64, JournalId>> {
        let (mut named, roots) = (BTreeMap::new(), RowKey::new(0, Table::Root));
        let mut from = roots.clone();
        while let Some((key, value)) = self.env.rows.first_bytes(&from, &roots.clone().end())? {
            // The prefix is a summary's first field, in every layout.
            let number = postcard::take_from_bytes::<u64>(&value).ok().map(|(it, _)| it);
            named.extend(number.zip(key.after(&roots).try_into().map(JournalId).ok()));
            from = key.end();
        }
        Ok(named)
    }

    /// The journal that the rows under a prefix show themselves to be of: by its genesis, or else
    /// by a key, a statement or a log's first fact, each of which fits only one.
    fn owner_of(&mut self, number: u64) -> Result<Option<JournalId>> {
        if let Some(id) = unless_damaged(Journal::id_under(&mut self.env.rows, number))?.flatten() {
            return Ok(Some(id));
        }
        let mut first = |table| {
            let table = RowKey::new(number, table);
            let row = self.env.rows.first_bytes(&table, &table.clone().end());
            row.map(|row| row.map(|(_, value)| value).unwrap_or_default())
        };
        let (key, statement, segment) =
            (first(Table::DataKey)?, first(Table::Statement)?, first(Table::Segment)?);
        let statement = decode::<Statement>(&statement);
        let segment = decode::<Segment>(&segment).filter(|it| it.run.first == 1);
        Ok(self.env.journals().into_iter().find(|id| {
            let is_signed = |it: &Statement| it.signature.verify(&it.author.0, &it.digest(*id));
            self.env.opens_key(*id, &key)
                || statement.as_ref().is_some_and(is_signed)
                || segment.as_ref().is_some_and(|it| it.run.ids(*id) == it.index.ids)
        }))
    }

    /// Deletes the summaries of the journals that were hit. Counts the others' bytes, and returns
    /// them by their prefixes.
    fn keep_sound_summaries(
        &mut self,
        lost: Option<&[KeyRange]>,
    ) -> Result<BTreeMap<u64, JournalId>> {
        let (mut sound, roots) = (BTreeMap::new(), RowKey::new(0, Table::Root));
        (self.env.totals.numbers, self.env.totals.bytes) = (0, 0);
        let Some(lost) = lost else {
            return self.env.rows.delete_range(&roots, &roots.clone().end()).map(|()| sound);
        };
        let mut from = roots.clone();
        while let Some((key, ())) = self.env.rows.scan(&from, &roots.clone().end(), 1)?.pop() {
            from = key.clone().end();
            let id = key.after(&roots).try_into().map(JournalId).ok();
            let journal = id.map(|id| unless_damaged(Journal::load(&mut self.env.rows, id)));
            if let Some(journal) = journal.transpose()?.flatten() {
                let prefix = RowKey::journal(journal.root.number);
                if !lost.iter().any(|range| prefix.starts_any_of(range)) {
                    self.env.totals.bytes += journal.total_bytes();
                    sound.insert(journal.root.number, journal.id);
                    continue;
                }
            }
            self.env.rows.delete_range(&key, &from)?;
        }
        Ok(sound)
    }
}

/// `None` for a row that is missing or cannot be decoded.
pub(in crate::node) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Disk(DiskError::Damaged(_))) => Ok(None),
        result => result.map(Some),
    }
}
