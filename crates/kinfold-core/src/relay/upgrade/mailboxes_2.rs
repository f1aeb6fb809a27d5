//! Moving the mailboxes of a 0.5.0 relay, which had one store for all, into a depot.

use crate::journal::Journal;
use crate::rows::{RowKey, Rows, Table};
use crate::sync::proposed_phones;
use crate::{Bin, DiskError, Error, JournalId, Mailboxes, Result, Store};

/// The layout of 0.5.0's rows.
const ROWS_VERSION: u32 = 2;
/// A bin is committed each time that this much has been copied.
const STEP_BYTES: usize = 4 << 20;

impl Mailboxes {
    /// Copies every mailbox of `old`, and makes that durable. A damaged one is left to be refilled.
    /// Call it before the first visit. If it is cut short, call it again: it keeps what it has copied.
    pub fn migrate_from_2(&self, old: Box<dyn Store>) -> Result<()> {
        let mut old = Rows::new(old);
        if old.get::<u32>(&RowKey::new(0, Table::Version))?.is_some_and(|it| it != ROWS_VERSION) {
            let why = "this relay's data is older than 0.5.0, so open it once with 0.5.0";
            return Err(Error::Invalid(why.into()));
        }
        let roots = RowKey::new(0, Table::Root);
        let (mut from, to) = (roots.clone(), roots.clone().end());
        while let Some((key, number)) = old.scan::<u64>(&from, &to, 1)?.pop() {
            if let Ok(id) = key.after(&roots).try_into().map(JournalId) {
                match self.copy(&mut old, id, [key.clone(), RowKey::journal(number)]) {
                    Err(Error::Disk(DiskError::Damaged(_))) => drop(self.emptied(id)?),
                    result => result?,
                }
            }
            from = key.end();
        }
        Ok(self.depot.sync()?)
    }

    fn copy(&self, old: &mut Rows, id: JournalId, prefixes: [RowKey; 2]) -> Result<()> {
        let (journal, mut rows) = match self.copied(id) {
            Ok(Some(copied)) => copied,
            Ok(None) => self.copy_rows(old, id, prefixes)?,
            Err(Error::Disk(DiskError::Damaged(_))) => {
                // The half copy gives its room back before the next one is made.
                self.emptied(id)?;
                self.depot.purge().and_then(|()| self.depot.tidy())?;
                self.copy_rows(old, id, prefixes)?
            }
            Err(error) => return Err(error),
        };
        let seats = journal.epoch.seats().map(|(_, seat)| seat.phone());
        let mut phones = seats.chain(proposed_phones(&journal, &mut rows)?);
        drop(rows);
        Ok(phones.try_for_each(|phone| self.depot.seat(id, phone, true))?)
    }

    fn emptied(&self, id: JournalId) -> Result<Rows> {
        Ok(Rows::new(self.depot.emptied(id)?))
    }

    /// The mailbox, if the depot has all of it. The summary of a half copy has the old layout, so it
    /// reads as damaged.
    fn copied(&self, id: JournalId) -> Result<Option<(Journal, Rows)>> {
        let mut rows = Rows::new(self.depot.open(Bin::Mailbox(id))?);
        let journal = Journal::load(&mut rows, id)?;
        Ok((journal.root.chain > 0).then_some((journal, rows)))
    }

    fn copy_rows(
        &self,
        old: &mut Rows,
        id: JournalId,
        prefixes: [RowKey; 2],
    ) -> Result<(Journal, Rows)> {
        let (mut rows, mut bytes) = (self.emptied(id)?, 0);
        for mut from in prefixes {
            let to = from.clone().end();
            while let Some((key, value)) = old.first_bytes(&from, &to)? {
                rows.put_bytes(&key, &value)?;
                bytes += value.len();
                if bytes > STEP_BYTES {
                    rows.commit()?;
                    bytes = 0;
                }
                from = key.next();
            }
            rows.take_growth(from.journal_number());
        }
        let mut journal = Journal::migrate_from_2(&mut rows, id)?;
        // It kept the hashes of what it pruned, and copies of the runs that it took back.
        let refills = journal.key(Table::Refill);
        rows.delete_range(&refills, &refills.clone().end())?;
        for last in journal.root.pruned.places() {
            let first = journal.key(Table::Segment).index(last.branch);
            rows.delete_range(&first, &first.clone().number(last.seq))?;
        }
        journal.recount(&mut rows)?;
        rows.commit().map(|()| (journal, rows))
    }
}
