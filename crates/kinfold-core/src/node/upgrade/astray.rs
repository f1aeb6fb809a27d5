//! Saves that 0.6.0 made under the key of a genesis that never left the phone (R13).
//!
//! Guardians have acknowledged them, but no other device could ever open them. The phone keeps that
//! key and reads with it, and saves them again under the right one as far as the quota has room.

use crate::crypto::DataKey;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::{Envelope, Mutation};
use crate::node::owner::values::write::Lost;
use crate::rows::{RowKey, Table};
use crate::{Error, JournalId, Key, LogId, Result};

impl Owner<'_> {
    /// That key, if `log` may be under it. Only the founder can have had that genesis.
    pub(in crate::node) fn key_of_other_genesis(
        &mut self,
        journal: &Journal,
        log: LogId,
    ) -> Result<Option<DataKey>> {
        if log.seat == 0 {
            self.stored_key(journal, &RowKey::of_astray_key(journal.id))
        } else {
            Ok(None)
        }
    }

    /// Saves again each such write that is still its key's last word, the smallest first.
    pub(in crate::node) fn save_astray(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(key) = self.stored_key(journal, &RowKey::of_astray_key(journal.id))? else {
            return Ok(());
        };
        // After a first try, this row has the length of the smallest value that is left, if any.
        let row = RowKey::of_astray_key(journal.id).number(1);
        match self.env.rows.get::<Option<u64>>(&row)? {
            Some(None) => return Ok(()),
            Some(Some(bytes)) => self.check_value_fits(journal, bytes)?,
            None => {}
        }
        if !self.sees_newer_writes(journal)? || !journal.root.local.waiting.is_empty() {
            return Ok(());
        }
        self.writer(journal)?;
        let own = journal.branches().filter(|(_, branch)| branch.tip.log.seat == 0);
        let mut writes = Vec::new();
        for (tip, start) in Vec::from_iter(own.map(|(tip, branch)| (tip, branch.start))) {
            for place in (start + 1..=tip.seq).map(|seq| Place { seq, ..tip }) {
                writes.extend(self.open_astray(journal, &key, place)?.map(|it| (it, place)));
            }
        }
        writes.sort_by_key(|((bytes, _), _)| *bytes);
        for ((bytes, name), place) in writes {
            let ancestors = journal.closure(&mut self.env.rows, place)?.ancestors;
            if self.newest(journal, &name)?.iter().all(|other| ancestors.has(other.place)) {
                match self.write_again(journal, &name, place, Lost::Dismiss) {
                    Err(Error::Full { .. }) => return self.env.rows.put(&row, &Some(bytes)),
                    saved => saved.and_then(|_| self.seal(journal))?,
                }
            }
        }
        self.env.rows.put(&row, &None::<u64>)
    }

    /// The length and the key of the write at `place`, if that is one and is under `key`.
    fn open_astray(
        &mut self,
        journal: &Journal,
        key: &DataKey,
        place: Place,
    ) -> Result<Option<(u64, Key)>> {
        let (body, log) =
            (journal.body(&mut self.env.rows, place)?, journal.root.branches[place.branch].tip.log);
        let parts = Envelope::split(body.bytes()).filter(|(envelope, _)| !envelope.chunk);
        let plain = parts.and_then(|(it, cipher)| it.open(key, journal.id, log, place.seq, cipher));
        Ok(plain
            .as_deref()
            .and_then(Mutation::checked)
            .map(|write| (write.value.bytes().unwrap_or(0), Key::new(write.context, write.name))))
    }
}

impl RowKey {
    /// The row that keeps that key.
    pub(in crate::node) fn of_astray_key(id: JournalId) -> Self {
        Self::new(0, Table::Astray).bytes(&id.0)
    }
}
