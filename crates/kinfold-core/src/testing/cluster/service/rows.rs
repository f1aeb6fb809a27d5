//! A mailbox's rows in the shared store, and one relay's draft of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Service, partition};
use crate::journal::Journal;
use crate::rows::Rows;
use crate::{Bin, DiskError, Draft, Edit, JournalId, KeyRange, PeerKey, Row, Store, Wish};

/// A mailbox that is larger has its facts in leaves.
const HEAD_BYTES_FULL: u64 = 16 << 10;

type Bytes = Arc<[u8]>;

/// One state of a mailbox. A clone costs nothing until it is changed.
#[derive(Clone, Default)]
pub(super) struct Content {
    rows: Arc<BTreeMap<Bytes, Bytes>>,
    bytes: u64,
    seats: Arc<BTreeSet<PeerKey>>,
}

/// The rows of an open mailbox.
struct Open {
    draft: Staging,
    content: Content,
    /// What was read, if any of it is in leaves.
    leaves: Option<Content>,
    /// The logs whose leaves have been fetched.
    fetched: BTreeSet<Vec<u8>>,
}

#[derive(Clone)]
struct Staging {
    service: Service,
    site: usize,
    id: JournalId,
    staged: Arc<Mutex<Staged>>,
}

struct Staged {
    seats: Arc<BTreeSet<PeerKey>>,
    /// One for each commit of the rows that has yet to be taken.
    states: Vec<Content>,
}

impl Content {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn seats(&self, phone: PeerKey) -> bool {
        self.seats.contains(&phone)
    }

    /// The same rows in other leaves.
    pub fn copied(&self) -> Self {
        let rows = self.rows.iter().map(|(key, value)| (key.clone(), Bytes::from(&value[..])));
        Self { rows: Arc::new(rows.collect()), ..self.clone() }
    }

    pub fn journal(&self, id: JournalId) -> Option<(Journal, Rows)> {
        let mut rows = Rows::new(Box::new(self.clone()));
        Some((Journal::load(&mut rows, id).ok()?, rows))
    }

    /// Makes `store`, which has the rows of `before`, have these.
    pub fn write_changes(&self, before: &Self, store: &mut dyn Store) -> Result<(), DiskError> {
        for key in before.rows.keys().filter(|key| !self.rows.contains_key(*key)) {
            store.delete(key, &[&key[..], &[0]].concat())?;
        }
        let mut changed = self.rows.iter().filter(|(key, _)| !self.shares(before, key));
        changed.try_for_each(|(key, value)| store.put(key, value))
    }

    /// Opens it for a relay in `site`.
    pub fn open(
        self,
        (service, site): (Service, usize),
        id: JournalId,
    ) -> (Box<dyn Store>, Box<dyn Draft>) {
        let staged = Arc::new(Mutex::new(Staged { seats: self.seats.clone(), states: Vec::new() }));
        let draft = Staging { service, site, id, staged };
        let leaves = (self.bytes > HEAD_BYTES_FULL).then(|| self.clone());
        let rows = Open { draft: draft.clone(), content: self, leaves, fetched: BTreeSet::new() };
        (Box::new(rows), Box::new(draft))
    }

    fn range(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.rows.range::<[u8], _>((Included(from), Excluded(to.max(from))))
    }

    fn shares(&self, other: &Self, key: &[u8]) -> bool {
        self.rows.get(key).zip(other.rows.get(key)).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
    }
}

impl Store for Content {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.rows.get(key).map(|value| value.to_vec()))
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        Ok(self.range(from, to).take(count).map(|(key, it)| (key.to_vec(), it.to_vec())).collect())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let before = Arc::make_mut(&mut self.rows).insert(key.into(), value.into());
        self.bytes += (key.len() + value.len()) as u64;
        self.bytes -= before.map_or(0, |old| key.len() + old.len()) as u64;
        Ok(())
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        for key in Vec::from_iter(self.range(from, to).map(|(key, _)| key.clone())) {
            let value = Arc::make_mut(&mut self.rows).remove(&key).unwrap_or_default();
            self.bytes -= (key.len() + value.len()) as u64;
        }
        Ok(())
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        Ok(None)
    }
}

impl Open {
    /// Fetches the leaf of a row, if it is in one. A leaf goes as soon as no head names it.
    fn fetch(&mut self, key: &[u8]) -> Result<(), DiskError> {
        let Staging { ref service, site, id, .. } = self.draft;
        let is_in_leaf = self.leaves.as_ref().is_some_and(|it| it.shares(&self.content, key));
        let Some(log) = Bin::Mailbox(id).log_of(key).filter(|_| is_in_leaf) else { return Ok(()) };
        let mut state = service.state();
        state.trips.reads += u64::from(self.fetched.insert(log.into()));
        let (_, heads) = state.reader(site, state.partitions[partition(&id.0)].0)?;
        let is_there = heads.get(&id).is_some_and(|head| head.content.shares(&self.content, key));
        is_there.then_some(()).ok_or(DiskError::Replaced)
    }
}

impl Store for Open {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.fetch(key).and_then(|()| self.content.get(key))
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let rows = self.content.scan(from, to, count)?;
        rows.iter().try_for_each(|(key, _)| self.fetch(key)).map(|()| rows)
    }

    fn is_resident(&self) -> bool {
        self.leaves.is_none()
    }

    fn wish(&mut self, from: &[u8], _: &[u8]) -> Option<Wish> {
        let log = Bin::Mailbox(self.draft.id).log_of(from)?;
        self.fetched.insert(log.into()).then(|| Box::new(()) as Wish)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.content.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.content.delete(from, to)
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let staged = &mut *self.draft.staged();
        staged.states.push(Content { seats: staged.seats.clone(), ..self.content.clone() });
        Ok(())
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        Ok(None)
    }
}

impl Staging {
    fn staged(&self) -> MutexGuard<'_, Staged> {
        self.staged.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Draft for Staging {
    fn seat(&mut self, phone: PeerKey, is_seated: bool) -> Result<(), DiskError> {
        let mut staged = self.staged();
        let seats = Arc::make_mut(&mut staged.seats);
        seats.remove(&phone);
        seats.extend(is_seated.then_some(phone));
        Ok(())
    }

    fn forget(&mut self) -> Result<Box<dyn Store>, DiskError> {
        let (content, leaves, fetched) = Default::default();
        Ok(Box::new(Open { draft: self.clone(), content, leaves, fetched }))
    }

    fn take(&mut self) -> Option<Edit> {
        let states = std::mem::take(&mut self.staged().states);
        (!states.is_empty()).then(|| Box::new(states) as Edit)
    }
}
