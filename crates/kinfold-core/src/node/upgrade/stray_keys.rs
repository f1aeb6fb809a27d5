//! Checking, once for each data folder, that the keys which it counts on are the journal's.
//!
//! 0.5.0 drew a draft's first key at random, so a backup of a draft can hold a **stray key** in place
//! of the one that the genesis wraps. No recovery could open what was saved under it, so the device
//! saves that again. And 0.6.0 could count keys of an earlier identity as held, and store none.

use crate::crypto::DataKey;
use crate::ids::encode;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::env::shares::{Label, Wrapped};
use crate::node::owner::keys::key_row;
use crate::node::owner::values::body::{Envelope, Mutation};
use crate::node::owner::values::index::check_key;
use crate::node::owner::values::reader::KeyCheck;
use crate::node::owner::values::write::Lost;
use crate::rows::{RowKey, Table};
use crate::{Error, Key, Result};

impl Owner<'_> {
    /// Takes the check as far as the keys allow. Returns whether there are keys to make again.
    pub(in crate::node) fn check_keys(&mut self, journal: &mut Journal) -> Result<bool> {
        if self.reader(journal).key_check == KeyCheck::Due {
            let is_checked = self.env.rows.get::<()>(&journal.key(Table::KeysChecked))?.is_some();
            self.reader(journal).key_check =
                if is_checked { KeyCheck::Done } else { KeyCheck::Counted };
            for number in (0..journal.root.local.keys).take_while(|_| !is_checked) {
                if self.data_key(journal, number)?.is_none() {
                    journal.root.local.keys = number;
                    return self.forget_index(journal).map(|()| true);
                }
            }
        }
        if self.reader(journal).key_check == KeyCheck::Counted
            && let Some(wrap_key) = self.stored_key(journal, &key_row(journal, Label::Wrap(0)))?
            && let Some(Wrapped { keys, .. }) = self.unwrap_deal(journal, 0, &wrap_key)?
        {
            let row = journal.key(Table::DataKey).number(0);
            if let Some((first, held)) = keys.first().zip(self.stored_key(journal, &row)?)
                && encode(first) != encode(&held)
            {
                self.store_key(journal, &stray_row(journal), &held)?;
                self.store_key(journal, &row, first)?;
                self.forget_index(journal)?;
            }
            match self.stray_key(journal)? {
                Some(_) => self.reader(journal).key_check = KeyCheck::Stray,
                // A read must not fail for the mark, so the next opening checks again.
                None if self.env.is_disk_full() => self.reader(journal).key_check = KeyCheck::Done,
                None => self.end_key_check(journal)?,
            }
        }
        Ok(false)
    }

    pub(in crate::node) fn stray_key(&mut self, journal: &Journal) -> Result<Option<DataKey>> {
        self.stored_key(journal, &stray_row(journal))
    }

    /// Saves again each key's last write under the stray key, unless the key has been written since.
    pub(in crate::node) fn save_strays(&mut self, journal: &mut Journal) -> Result<()> {
        if self.reader(journal).key_check != KeyCheck::Stray || !self.sees_newer_writes(journal)? {
            return Ok(());
        }
        // In each branch, the next fact to look at on the way down, and the last.
        let unreadable = self.unreadable(journal)?;
        let tips = journal.branches().map(|(tip, _)| tip);
        let mut fronts =
            Vec::from_iter(tips.filter_map(|tip| Some((tip, unreadable.get(&tip.branch)?.0))));
        while !fronts.is_empty() {
            let mut latest = (0, 0);
            for (index, (place, _)) in fronts.iter().enumerate() {
                latest = latest.max((self.ancestors(journal, *place)?, index));
            }
            let (place, first) = fronts.swap_remove(latest.1);
            fronts.extend(
                (place.seq > first).then(|| (Place { seq: place.seq - 1, ..place }, first)),
            );
            match self.save_stray(journal, place) {
                Ok(()) | Err(Error::NotFound(_)) => {}
                Err(error @ Error::Disk(_)) => return Err(error),
                // It is tried again on the next wake.
                Err(_) => return self.seal(journal),
            }
        }
        self.env.rows.delete(&stray_row(journal))?;
        self.end_key_check(journal)
    }

    fn save_stray(&mut self, journal: &mut Journal, place: Place) -> Result<()> {
        let body = journal.body(&mut self.env.rows, place)?;
        let is_drafted = |(envelope, _): (Envelope, _)| envelope.key_number == 0 && !envelope.chunk;
        if Envelope::split(body.bytes()).is_some_and(is_drafted)
            && let Some(plain) = self.plaintext(journal, place)?
            && let Some(Mutation { context, name, .. }) = Mutation::decode(&plain)
            && check_key(context, name).is_ok()
            && let key = Key::new(context, name)
            && self.newest(journal, &key)?.is_empty()
        {
            self.write_again(journal, &key, place, Lost::Dismiss)?;
            self.seal(journal)?;
            self.env.shed_news(journal)?;
        }
        Ok(())
    }

    fn end_key_check(&mut self, journal: &Journal) -> Result<()> {
        self.reader(journal).key_check = KeyCheck::Done;
        self.env.rows.put(&journal.key(Table::KeysChecked), &())
    }
}

fn stray_row(journal: &Journal) -> RowKey {
    journal.key(Table::StrayKey)
}
