//! The copies on this relay's disk.

use std::collections::BTreeMap;

use super::copy::Copy;
use crate::relay::{Alone, Mailboxes, lock};
use crate::{PeerKey, Result};

/// What has been read and changed since the last sync. Only the holder of the plan's lock writes records.
pub(super) struct Shelf<'a> {
    store: &'a Alone,
    /// Each with the bytes that the disk has.
    open: BTreeMap<PeerKey, (Copy, Vec<u8>)>,
}

impl<'a> Shelf<'a> {
    pub fn new(store: &'a Alone) -> Self {
        Self { store, open: BTreeMap::new() }
    }

    pub fn store(&self) -> &'a Alone {
        self.store
    }

    pub fn copy(&mut self, phone: PeerKey) -> Result<&mut Copy> {
        if !self.open.contains_key(&phone) {
            let bytes = self.store.record(phone)?;
            self.open.insert(phone, (Copy::read(&bytes), bytes));
        }
        Ok(&mut self.open.entry(phone).or_default().0)
    }

    pub fn sync(&mut self) -> Result<()> {
        let all = std::mem::take(&mut self.open).into_iter();
        let all = all.map(|(phone, (copy, from))| (phone, from, copy.bytes()));
        let changed = all.filter(|(_, from, to)| from != to).map(|(phone, _, to)| (phone, to));
        Ok(self.store.set_records(&Vec::from_iter(changed))?)
    }
}

impl Mailboxes {
    /// For a backup: the first `count` phones after `last` that this disk knows, each with its push record. That is empty if
    /// it has none.
    pub fn push_records(
        &self,
        last: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<(PeerKey, Vec<u8>)>> {
        let phones = self.depot.phones(last, count)?.into_iter();
        phones.map(|phone| Ok((phone, self.depot.record(phone)?))).collect()
    }

    /// Joins such records, or those of a lone relay or a service on PostgreSQL, with what this relay of a cell has. They are
    /// durable on return, and it then passes them on to its twins.
    pub fn take_push_records(&self, records: &[(PeerKey, Vec<u8>)]) -> Result<()> {
        let mut plan = self.waking.get().map(|waking| lock(&waking.plan));
        let mut shelf = Shelf::new(&self.depot);
        for (phone, bytes) in records {
            let own = shelf.copy(*phone)?;
            *own = own.join(&Copy::read(bytes));
        }
        plan.iter_mut().for_each(|plan| plan.round.hurry());
        shelf.sync()
    }
}
