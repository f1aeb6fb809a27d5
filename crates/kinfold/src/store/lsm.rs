//! A relay's disk on the fjall LSM tree, with each key behind its bin.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use kinfold_core::{Bin, Depot, DiskError, JournalId, KeyRange, Row, Store, Visitor};

/// A [`Depot`] for comparison. It counts the bytes held only since it was opened.
#[derive(Clone)]
pub struct LsmDepot {
    database: Database,
    rows: Keyspace,
    held_bytes: Arc<AtomicU64>,
}

struct OpenBin {
    depot: LsmDepot,
    prefix: Vec<u8>,
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl LsmDepot {
    /// Opens the depot in `dir`, with a cache of 64 MiB.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        let builder = Database::builder(dir).cache_size(64 << 20).manual_journal_persist(true);
        let database = builder.open().map_err(failed)?;
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).map_err(failed)?;
        Ok(Self { database, rows, held_bytes: Arc::default() })
    }
}

impl Depot for LsmDepot {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        Ok(Box::new(OpenBin { depot: self.clone(), prefix: prefix(bin), changes: BTreeMap::new() }))
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        let mut store = Depot::open(self, bin)?;
        store.delete(&[], &[u8::MAX; 64]).and_then(|()| store.commit())
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.database.persist(PersistMode::SyncData).map_err(failed)
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        let from = id.map_or(Vec::new(), |id| [prefix(Bin::Mailbox(id)), vec![u8::MAX]].concat());
        let first = self.rows.range(from..vec![1]).next().map(|row| row.key());
        Ok(first
            .transpose()
            .map_err(failed)?
            .and_then(|key| Some(JournalId(*key[1..].first_chunk()?))))
    }

    fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }
}

impl OpenBin {
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
        let bytes = |value: Option<&[u8]>| value.map_or(0, |it| (key.len() + it.len()) as u64);
        let before = bytes(self.get(key)?.as_deref());
        self.depot.held_bytes.fetch_add(bytes(value).wrapping_sub(before), Relaxed);
        self.changes.insert(key.to_vec(), value.map(<[u8]>::to_vec));
        Ok(())
    }
}

impl Store for OpenBin {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        match self.changes.get(key) {
            Some(value) => Ok(value.clone()),
            None => Ok(self
                .depot
                .rows
                .get([&self.prefix, key].concat())
                .map_err(failed)?
                .map(|it| it.to_vec())),
        }
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let mut rows = Vec::new();
        self.visit(from, if count == 0 { from } else { to }, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            rows.len() < count
        })?;
        Ok(rows)
    }

    fn visit(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        let to = to.max(from);
        let newer = self.changes.range::<[u8], _>((Included(from), Excluded(to)));
        let mut newer = newer.filter_map(|(key, value)| Some((key, value.as_ref()?))).peekable();
        for row in self.depot.rows.range([&self.prefix, from].concat()..[&self.prefix, to].concat())
        {
            let (key, value) = row.into_inner().map_err(failed)?;
            let key = &key[self.prefix.len()..];
            while let Some((key, value)) = newer.next_if(|(newer, _)| &newer[..] <= key) {
                if !visit(key, value) {
                    return Ok(());
                }
            }
            if !self.changes.contains_key(key) && !visit(key, &value) {
                return Ok(());
            }
        }
        newer.all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.set(key, Some(value))
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.scan(from, to, usize::MAX)?.iter().try_for_each(|(key, _)| self.set(key, None))
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let mut batch = self.depot.database.batch();
        for (key, value) in std::mem::take(&mut self.changes) {
            let key = [&self.prefix[..], &key].concat();
            match value {
                Some(value) => batch.insert(&self.depot.rows, key, value),
                None => batch.remove(&self.depot.rows, key),
            }
        }
        batch.commit().map_err(failed)
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        Ok(None)
    }
}

fn prefix(bin: Bin) -> Vec<u8> {
    match bin {
        Bin::Mailbox(id) => [&[0][..], &id.0].concat(),
        Bin::Seats(phone) => [&[1][..], &phone.0].concat(),
    }
}

fn failed(error: fjall::Error) -> DiskError {
    DiskError::Failed(error.to_string())
}
