//! A relay's own disk, as a store of one cell that never loses a swap.

use std::sync::{Arc, Mutex};

use super::{
    Bin, Cell, Cells, Committed, Depot, Draft, Edit, HeadVersion, Opened, RecordSwap, Stint, Swap,
    Swapped, Term, lock,
};
use crate::{DiskError, JournalId, PeerKey, Store};

/// A phone's record is in the bin of its seats, behind the id of any journal.
const RECORD_KEY: [u8; 33] = [u8::MAX; 33];
/// The relay's own note is behind that, in the bin of a key that no phone can prove.
const NOBODY: PeerKey = PeerKey([u8::MAX; 32]);
const NOTE_KEY: [u8; 34] = [u8::MAX; 34];

#[derive(Clone)]
pub(super) struct Alone {
    depot: Arc<dyn Depot>,
    /// Only one thread may have a phone's bin open. Phones share these locks.
    phones: Arc<[Mutex<()>; 32]>,
    /// A failed sync. No later one shows that anything is on the disk.
    failure: Arc<Mutex<Option<DiskError>>>,
}

/// It writes straight to the depot, so there is never anything to take.
struct Direct(Alone, JournalId);

impl Alone {
    pub fn new(depot: Box<dyn Depot>) -> Self {
        Self { depot: depot.into(), phones: Arc::default(), failure: Arc::default() }
    }

    pub fn disk(&self) -> &dyn Depot {
        &*self.depot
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

    fn opened(&self, id: JournalId, rows: Result<Box<dyn Store>, DiskError>) -> Opened {
        let (cell, term, version) = Default::default();
        Opened { cell, term, version, rows, draft: Box::new(Direct(self.clone(), id)) }
    }

    pub fn sync(&self) -> Result<(), DiskError> {
        let mut failure = lock(&self.failure);
        *failure = failure.take().or_else(|| self.depot.sync().err());
        failure.clone().map_or(Ok(()), Err)
    }

    /// A damaged bin is forgotten, and the phone has only the other relays to ask.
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

impl Cells for Alone {
    fn is_shared(&self) -> bool {
        false
    }

    fn cells(&self) -> Vec<Cell> {
        vec![0]
    }

    fn cell_of(&self, _: JournalId) -> Cell {
        0
    }

    fn open(&self, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        ids.iter().map(|id| Ok(self.opened(*id, self.depot.open(Bin::Mailbox(*id))))).collect()
    }

    fn open_at_hand(&self, id: JournalId) -> Option<Opened> {
        Some(self.opened(id, Ok(self.depot.open_at_hand(Bin::Mailbox(id))?)))
    }

    fn commit(&self, _: Cell, swaps: Vec<Swap>) -> Result<Committed, DiskError> {
        let swapped = swaps.iter().map(|_| Swapped::Won(HeadVersion::default())).collect();
        self.sync().map(|()| Committed { term: Term::default(), swapped, relays: 1 })
    }

    fn seats(
        &self,
        phone: PeerKey,
        from: JournalId,
        count: usize,
    ) -> Result<Vec<(JournalId, u64)>, DiskError> {
        let rows = self.with_phone(phone, |bin| bin.scan(&from.0, &RECORD_KEY, count))?;
        let ids = rows.into_iter().filter_map(|(key, _)| key.try_into().ok());
        Ok(ids.map(|id| (JournalId(id), 0)).collect())
    }

    fn records(&self, phones: &[PeerKey]) -> Vec<Result<(Vec<u8>, u64), DiskError>> {
        phones.iter().map(|phone| Ok((self.with_phone(*phone, record)?, 0))).collect()
    }

    fn swap_records(&self, swaps: &[RecordSwap]) -> Vec<Result<bool, DiskError>> {
        let swap = |RecordSwap { phone, from, to }: &RecordSwap| {
            self.with_phone(*phone, |bin| {
                if record(bin)? != *from {
                    return Ok(false);
                }
                set(bin, &RECORD_KEY, (!to.is_empty()).then_some(to)).map(|()| true)
            })
        };
        let swapped = Vec::from_iter(swaps.iter().map(swap));
        let synced = self.sync();
        swapped.into_iter().map(|has_won| synced.clone().and(has_won)).collect()
    }

    fn recorded_phones(
        &self,
        _: Cell,
        last: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<PeerKey>, DiskError> {
        let mut phones = Vec::new();
        while phones.len() < count
            && let Some(next) = self.depot.next_phone(phones.last().copied().or(last))?
        {
            phones.push(next);
        }
        Ok(phones)
    }

    fn leads(&self, _: Cell) -> bool {
        true
    }

    fn stint(&self) -> Stint {
        self.depot.stint()
    }

    fn tidy(&self) -> Result<(), DiskError> {
        self.depot.tidy()
    }

    fn purge(&self) -> Result<(), DiskError> {
        self.depot.purge()
    }

    fn is_full(&self) -> bool {
        self.depot.is_full()
    }

    fn next_mailbox(
        &self,
        _: &[Cell],
        id: Option<JournalId>,
    ) -> Result<Option<JournalId>, DiskError> {
        self.depot.next_mailbox(id)
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        self.depot.mailbox_count()
    }

    fn held_bytes(&self) -> u64 {
        self.depot.held_bytes()
    }
}

impl Draft for Direct {
    fn seat(&mut self, phone: PeerKey, is_seated: bool) -> Result<(), DiskError> {
        let Self(alone, JournalId(key)) = self;
        alone.with_phone(phone, |bin| match bin.get(key)?.is_some() == is_seated {
            true => Ok(()),
            false => set(bin, key, is_seated.then_some(&[])),
        })
    }

    fn forget(&mut self) -> Result<Box<dyn Store>, DiskError> {
        let (depot, bin) = (&self.0.depot, Bin::Mailbox(self.1));
        depot.forget(bin).and_then(|()| depot.open(bin))
    }

    fn take(&mut self) -> Option<Edit> {
        None
    }
}

fn record(bin: &mut dyn Store) -> Result<Vec<u8>, DiskError> {
    bin.get(&RECORD_KEY).map(Option::unwrap_or_default)
}

fn set(bin: &mut dyn Store, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
    write(bin, key, value).and_then(|()| bin.commit())
}

fn write(bin: &mut dyn Store, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
    match value {
        Some(value) => bin.put(key, value),
        None => bin.delete(key, &[key, &[0]].concat()),
    }
}
