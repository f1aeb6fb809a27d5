//! What a relay keeps in its depot besides mailboxes: each phone's seats and record, and a note of its own.

use std::ops::Deref;
use std::sync::{Arc, Mutex};

use super::{Bin, Depot, lock};
use crate::{DiskError, JournalId, PeerKey, Store};

/// A phone's record is in the bin of its seats, behind the id of any journal.
const RECORD_KEY: [u8; 33] = [u8::MAX; 33];
/// The relay's own note is behind that, in the bin of a key that no phone can prove.
pub(super) const NOBODY: PeerKey = PeerKey([u8::MAX; 32]);
const NOTE_KEY: [u8; 34] = [u8::MAX; 34];

#[derive(Clone)]
pub(super) struct Alone {
    depot: Arc<dyn Depot>,
    /// Only one thread may have a phone's bin open. Phones share these locks.
    phones: Arc<[Mutex<()>; 32]>,
    /// A failed sync. No later one shows that anything is on the disk.
    failure: Arc<Mutex<Option<DiskError>>>,
}

impl Alone {
    pub fn new(depot: Box<dyn Depot>) -> Self {
        Self { depot: depot.into(), phones: Arc::default(), failure: Arc::default() }
    }

    /// What the relay has noted of the disk itself. It is empty if that is damaged.
    pub fn own_note(&self) -> Result<Vec<u8>, DiskError> {
        self.with_phone(NOBODY, |bin| bin.get(&NOTE_KEY).map(Option::unwrap_or_default))
    }

    /// It is durable on return, and never before all that was committed earlier.
    pub fn set_own_note(&self, note: Option<&[u8]>) -> Result<(), DiskError> {
        self.sync()?;
        self.with_phone(NOBODY, |bin| set(bin, &NOTE_KEY, note))?;
        self.sync()
    }

    /// Drops all rows of a mailbox, even damaged ones, and returns empty rows in their place.
    pub fn emptied(&self, id: JournalId) -> Result<Box<dyn Store>, DiskError> {
        self.depot.forget(Bin::Mailbox(id)).and_then(|()| self.depot.open(Bin::Mailbox(id)))
    }

    /// The first `count` journals from `from` on that name `phone` (R15).
    pub fn seats(
        &self,
        phone: PeerKey,
        from: JournalId,
        count: usize,
    ) -> Result<Vec<JournalId>, DiskError> {
        let rows = self.with_phone(phone, |bin| bin.scan(&from.0, &RECORD_KEY, count))?;
        Ok(rows.into_iter().filter_map(|(key, _)| key.try_into().ok()).map(JournalId).collect())
    }

    /// Adds a journal to those, or takes it from them.
    pub fn seat(&self, id: JournalId, phone: PeerKey, is_seated: bool) -> Result<(), DiskError> {
        self.with_phone(phone, |bin| match bin.get(&id.0)?.is_some() == is_seated {
            true => Ok(()),
            false => set(bin, &id.0, is_seated.then_some(&[])),
        })
    }

    /// What is kept about a phone, such as where and how often it was pushed. No bytes stand for no record.
    pub fn record(&self, phone: PeerKey) -> Result<Vec<u8>, DiskError> {
        self.with_phone(phone, |bin| bin.get(&RECORD_KEY).map(Option::unwrap_or_default))
    }

    /// They are durable on return.
    pub fn set_records(&self, records: &[(PeerKey, Vec<u8>)]) -> Result<(), DiskError> {
        for (phone, record) in records {
            let record = Some(&record[..]).filter(|it| !it.is_empty());
            self.with_phone(*phone, |bin| set(bin, &RECORD_KEY, record))?;
        }
        if records.is_empty() { Ok(()) } else { self.sync() }
    }

    /// The first `count` phones after `last` that have seats or a record.
    pub fn phones(&self, last: Option<PeerKey>, count: usize) -> Result<Vec<PeerKey>, DiskError> {
        let mut phones = Vec::new();
        while phones.len() < count
            && let Some(next) = self.depot.next_phone(phones.last().copied().or(last))?
        {
            phones.push(next);
        }
        Ok(phones)
    }

    pub fn sync(&self) -> Result<(), DiskError> {
        let mut failure = lock(&self.failure);
        *failure = failure.take().or_else(|| self.depot.sync().err());
        failure.clone().map_or(Ok(()), Err)
    }

    /// Drops a phone's bin that is damaged.
    pub fn forget_phone(&self, phone: PeerKey) -> Result<(), DiskError> {
        self.with_phone(phone, |_| Err(DiskError::Damaged(String::new())))
    }

    /// A damaged bin is forgotten. The phone has the other relays to ask, until the sweep has listed its seats again.
    fn with_phone<T: Default>(
        &self,
        phone: PeerKey,
        work: impl FnOnce(&mut dyn Store) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let _only = lock(&self.phones[usize::from(phone.0[0]) % self.phones.len()]);
        match self.depot.open(Bin::Seats(phone)).and_then(|mut it| work(&mut *it)) {
            Err(DiskError::Damaged(_)) => {
                self.depot.forget(Bin::Seats(phone)).map(|()| T::default())
            }
            result => result,
        }
    }
}

impl Deref for Alone {
    type Target = dyn Depot;

    fn deref(&self) -> &Self::Target {
        &*self.depot
    }
}

fn set(bin: &mut dyn Store, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
    match value {
        Some(value) => bin.put(key, value)?,
        None => bin.delete(key, &[key, &[0]].concat())?,
    }
    bin.commit()
}
