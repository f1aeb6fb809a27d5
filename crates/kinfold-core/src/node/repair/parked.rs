//! The rows that a repair could not place yet (R14).
//!
//! A fact needs its ancestors and a commit the one before it, so one lost row strands many sound
//! ones. They may be the last copy. So they stay under their old prefix, *parked*, and are offered
//! again whenever the journal has grown. A row goes only once the journal holds what it says.

use crate::journal::{Journal, Work};
use crate::node::env::record::Record;
use crate::node::{Env, Repairer, owner};
use crate::rows::{Dirty, RowKey, Table};
use crate::{JournalId, Result};

/// One step, after which a phone commits. A repair needs little more free room than its bytes.
pub(in crate::node) const STEP: Work = Work { units: 2_000, bytes: 1 << 20 };

/// The tables whose rows cannot be made again from others.
const SOURCES: [Table; 5] =
    [Table::Beginning, Table::Statement, Table::Segment, Table::DataKey, Table::WrapKey];

/// A journal's commits and facts when it was last offered a prefix, and whether it was behind.
type Offered = Option<(u64, u64, bool)>;

impl Repairer<'_> {
    /// Those, and the prefix of the rows that it holds.
    pub(in crate::node) fn prefixes(&mut self, journal: &Journal) -> Result<Vec<u64>> {
        let mut prefixes = self.env.parked(journal.id)?;
        prefixes.extend(Some(journal.root.number).filter(|number| *number != 0));
        Ok(prefixes)
    }

    /// Deletes what a user had agreed to in a data folder that is old, or was another vault's. A later
    /// acceptance or request may have replaced it, or it may be from a seat that has since been removed.
    pub(in crate::node) fn forget_consents(&mut self, journal: &Journal) -> Result<()> {
        let is_draft = self.env.is_draft(journal.id);
        for number in self.prefixes(journal)? {
            for table in [Table::Awaited].into_iter().chain((!is_draft).then_some(Table::Admitted))
            {
                let table = RowKey::new(number, table);
                self.env.rows.delete_range(&table, &table.clone().end())?;
            }
        }
        Ok(())
    }

    /// Has a journal made again if its keys and its index are another vault's.
    pub(in crate::node) fn shed_foreign_keys(&mut self, journal: &mut Journal) -> Result<()> {
        let keys = journal.key(Table::DataKey);
        match self.env.rows.first_bytes(&keys, &keys.clone().end())? {
            Some((_, key)) if !self.env.opens_key(journal.id, &key) => {
                self.env.vault.record_mut(journal.id)?.fall_behind();
                self.forget_consents(journal)?;
                self.env.make_again(journal)
            }
            _ => Ok(()),
        }
    }

    /// Each parked prefix, with its journal.
    pub(in crate::node) fn all_parked(&mut self) -> Result<Vec<(u64, JournalId)>> {
        let table = RowKey::new(0, Table::Parked);
        let rows = self.env.rows.scan::<()>(&table, &table.clone().end(), usize::MAX)?;
        let entry = |key: &RowKey| {
            let (id, number) = key.after(&table).split_first_chunk()?;
            Some((u64::from_be_bytes(number.try_into().ok()?), JournalId(*id)))
        };
        Ok(rows.iter().filter_map(|(key, ())| entry(key)).collect())
    }

    /// Takes in parked rows until `work` runs out, and says whether all that are left must wait.
    pub(in crate::node) fn offer_parked(
        &mut self,
        journal: &mut Journal,
        work: &mut Work,
    ) -> Result<bool> {
        self.erase_parked(journal)?;
        let is_behind = self.env.vault.record(journal.id).map_or(true, |record| record.is_behind());
        let state = |it: &Journal| Some((it.root.chain, it.fact_count(), is_behind));
        loop {
            let before = state(journal);
            for old in self.env.parked(journal.id)? {
                let row = list_key(journal.id).number(old);
                if self.env.rows.need::<Offered>(&row)? == state(journal) {
                    continue;
                }
                let dirty = self.env.rows.dirty;
                journal.take_commits(
                    &mut self.env.rows,
                    old,
                    || self.env.totals.allocate(),
                    work,
                )?;
                self.take_keys(journal, old)?;
                let taken = journal.take_runs(&mut self.env.rows, old, work)?;
                owner(self.env, self.net, self.state).remember_unparked(journal, old, &taken)?;
                journal.take_statements(&mut self.env.rows, old, !is_behind, work)?;
                if !work.is_left() {
                    return Ok(false);
                }
                self.env.rows.put(&row, &state(journal))?;
                self.env.unpark_if_empty(journal.id, old)?;
                // A crash costs only doing this again, so it forces no sync amid a long fetch.
                self.env.rows.dirty = if dirty == Dirty::Yes { dirty } else { Dirty::Hearsay };
            }
            if state(journal) == before {
                return Ok(true);
            }
        }
    }

    /// A phone that keeps only a journal's commits keeps no other parked row of it.
    pub(in crate::node) fn erase_parked(&mut self, journal: &Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id);
        let has_let_go = |it: &Record| it.is_deleted() || it.has_let_go();
        if !journal.epoch.has_ended() && !record.is_ok_and(has_let_go) {
            return Ok(());
        }
        self.env.rows.has_dropped |= self.env.drop_second_copies(journal.id, None)?;
        self.env.forget_parked_writes(journal.id)?;
        let astray = RowKey::of_astray_key(journal.id);
        if self.env.rows.first_bytes(&astray, &astray.clone().next())?.is_some() {
            self.env.rows.delete(&astray)?;
        }
        for old in self.env.parked(journal.id)? {
            let commits = RowKey::new(old, Table::Beginning);
            let (before, after) = (RowKey::journal(old), RowKey::journal(old + 1));
            for (from, to) in [(before, commits.clone()), (commits.end(), after)] {
                if self.env.rows.first_bytes(&from, &to)?.is_some() {
                    self.env.rows.delete_range(&from, &to)?;
                    self.env.rows.has_dropped = true;
                }
            }
            self.env.unpark_if_empty(journal.id, old)?;
        }
        Ok(())
    }

    /// Moves a device's keys, which it may have no way to get again. Those of another vault stay
    /// parked, in case that comes back, unless the whole journal is that vault's.
    fn take_keys(&mut self, journal: &mut Journal, old: u64) -> Result<()> {
        if journal.root.number == 0 {
            return Ok(());
        }
        let is_foreign = self.env.vault.record(journal.id).is_err();
        for table in
            [Table::DataKey, Table::WrapKey, Table::Admitted, Table::Awaited, Table::Stripped]
        {
            let (start, is_key) =
                (RowKey::new(old, table), matches!(table, Table::DataKey | Table::WrapKey));
            let mut from = start.clone();
            // Its notes are overtaken by whatever it does after the repair.
            while (is_key || self.env.standing(journal.id).is_repairing())
                && let Some((key, value)) =
                    self.env.rows.first_bytes(&from, &start.clone().end())?
            {
                from = key.clone().next();
                if is_key && !is_foreign && !self.env.opens_key(journal.id, &value) {
                    continue;
                }
                let (rest, local) = (key.after(&start), &mut journal.root.local);
                if let (Table::DataKey, Ok(number)) = (table, rest.try_into()) {
                    local.newest_key = local.newest_key.max(Some(u64::from_be_bytes(number)));
                    journal.dirty = true;
                }
                self.env.rows.put_bytes(&journal.key(table).bytes(rest), &value)?;
                self.env.rows.delete(&key)?;
                // A draft of 0.5.0 has another first key than the one that it was just given.
                self.state.reader = Default::default();
            }
        }
        Ok(())
    }
}

impl Env {
    pub(in crate::node) fn park(&mut self, id: JournalId, number: u64) -> Result<()> {
        self.forget_parked_writes(id)?;
        self.rows.put(&list_key(id).number(number), &Offered::None)
    }

    /// The prefixes under which journal `id` has parked rows.
    pub(in crate::node) fn parked(&mut self, id: JournalId) -> Result<Vec<u64>> {
        let list = list_key(id);
        let rows = self.rows.scan::<()>(&list, &list.clone().end(), usize::MAX)?;
        let numbers = rows.iter().filter_map(|(key, ())| key.after(&list).try_into().ok());
        Ok(numbers.map(u64::from_be_bytes).collect())
    }

    /// Drops a prefix in which only rows are left that the journal has made anew.
    pub(in crate::node) fn unpark_if_empty(&mut self, id: JournalId, old: u64) -> Result<()> {
        for table in SOURCES.map(|table| RowKey::new(old, table)) {
            if self.rows.first_bytes(&table, &table.clone().end())?.is_some() {
                return Ok(());
            }
        }
        self.rows.drop_journal(old)?;
        self.forget_parked_writes(id)?;
        self.rows.delete(&list_key(id).number(old))
    }

    /// Whether `row` holds a key of journal `id` that this vault has encrypted.
    pub(in crate::node) fn opens_key(&self, id: JournalId, row: &[u8]) -> bool {
        let cipher = crate::ids::decode::<Vec<u8>>(row);
        let plain = cipher.and_then(|cipher| self.vault.local_key().decrypt(&id.0, &cipher));
        plain.map(zeroize::Zeroizing::new).is_some()
    }
}

fn list_key(id: JournalId) -> RowKey {
    RowKey::new(0, Table::Parked).bytes(&id.0)
}
