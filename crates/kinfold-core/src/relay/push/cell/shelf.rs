//! The copies on this relay's disk.

use std::collections::BTreeMap;

use super::copy::Copy;
use crate::relay::{Cells, Mailboxes, RecordSwap, lock};
use crate::{PeerKey, Result};

/// What has been read and changed since the last sync. Only the holder of the plan's lock writes records.
pub(super) struct Shelf<'a> {
    store: &'a dyn Cells,
    /// Each with the bytes that the disk has.
    open: BTreeMap<PeerKey, (Copy, Vec<u8>)>,
}

impl<'a> Shelf<'a> {
    pub fn new(store: &'a dyn Cells) -> Self {
        Self { store, open: BTreeMap::new() }
    }

    pub fn store(&self) -> &'a dyn Cells {
        self.store
    }

    pub fn copy(&mut self, phone: PeerKey) -> Result<&mut Copy> {
        if !self.open.contains_key(&phone) {
            let (bytes, _) = self.store.records(&[phone]).pop().transpose()?.unwrap_or_default();
            self.open.insert(phone, (Copy::read(&bytes), bytes));
        }
        Ok(&mut self.open.entry(phone).or_default().0)
    }

    pub fn sync(&mut self) -> Result<()> {
        let all = std::mem::take(&mut self.open).into_iter();
        let all = all.map(|(phone, (copy, from))| RecordSwap { phone, from, to: copy.bytes() });
        let swaps = Vec::from_iter(all.filter(|swap| swap.from != swap.to));
        let swapped = if swaps.is_empty() { Vec::new() } else { self.store.swap_records(&swaps) };
        swapped.into_iter().try_for_each(|swapped| Ok(swapped.map(drop)?))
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
        let phones = self.depot.recorded_phones(0, last, count)?;
        let records = self.depot.records(&phones);
        phones.into_iter().zip(records).map(|(phone, it)| Ok((phone, it?.0))).collect()
    }

    /// Joins such records, or those of a lone relay or a service on PostgreSQL, with what this relay of a cell has. They are
    /// durable on return, and it then passes them on to its twins.
    pub fn take_push_records(&self, records: &[(PeerKey, Vec<u8>)]) -> Result<()> {
        let mut plan = self.waking.get().map(|waking| lock(&waking.plan));
        let mut shelf = Shelf::new(&*self.depot);
        for (phone, bytes) in records {
            let own = shelf.copy(*phone)?;
            *own = own.join(&Copy::read(bytes));
        }
        plan.iter_mut().for_each(|plan| plan.round.hurry());
        shelf.sync()
    }
}
