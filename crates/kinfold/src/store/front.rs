//! The store as a node sees it: the recent commits on top of the database.

use std::collections::BTreeMap;
use std::path::Path;

use kinfold_core::{DiskError, Row, Store};

use super::Engine;
use super::recent::Recent;

/// A [`Store`] in one folder. A commit costs one sync, or two if it has large values. Opening,
/// reading and closing cost none.
pub struct SqliteStore {
    /// It also keeps the first error of either, which every later call reports.
    engine: Engine,
    recent: Recent,
}

impl SqliteStore {
    /// Opens the store in `dir`, making both if they are missing. It keeps about `cache_bytes` of
    /// pages in memory, or a quarter of that while rows [only pass through](Store::set_passing).
    ///
    /// Fails with [`DiskError::InUse`] if it is open already, here or in another process. A damaged
    /// store opens, and every call but [`Store::salvage`] then reports the damage.
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Self, DiskError> {
        let mut store = Self { engine: Engine::open(dir, cache_bytes)?, recent: Recent::default() };
        match store.read_recent() {
            Ok(()) | Err(DiskError::Damaged(_)) => Ok(store),
            Err(error) => Err(error),
        }
    }

    fn read_recent(&mut self) -> Result<(), DiskError> {
        let (edition, marked) = (self.engine.edition()?, self.engine.is_marked());
        self.recent = self.engine.in_folder(|folder| Recent::open(folder, edition, marked))?;
        Ok(())
    }

    /// Notes a change among the recent ones, if they have room.
    fn set_recent(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<bool, DiskError> {
        self.engine.check()?;
        Ok(self.recent.set(key, value))
    }

    /// The engine, once it has the recent changes too. Its next commit ends their records.
    fn direct(&mut self) -> Result<&mut Engine, DiskError> {
        for (key, value) in self.recent.take() {
            match value {
                Some(value) => self.engine.put(&key, &value)?,
                None => self.engine.delete(&key, &[&key[..], &[0]].concat())?,
            }
        }
        Ok(&mut self.engine)
    }
}

impl Store for SqliteStore {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        match self.recent.get(key) {
            Some(value) => self.engine.check().map(|()| value.clone()),
            None => self.engine.get(key),
        }
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let changes = self.recent.range(from, to);
        if changes.clone().next().is_none() {
            return self.engine.scan(from, to, count);
        }
        // Rows can be large, so it reads on only in place of those that turn out to be deleted.
        let (mut rows, mut next) = (BTreeMap::new(), Some(from.to_vec()));
        while let Some(from) = next {
            let wanted = count - rows.len();
            let older = self.engine.scan(&from, to, wanted)?;
            let last = older.last().filter(|_| older.len() == wanted);
            next = last.map(|(key, _)| [key, &[0][..]].concat());
            rows.extend(older.into_iter().filter(|(key, _)| self.recent.get(key) != Some(&None)));
            next.take_if(|_| rows.len() == count);
        }
        let newer = changes.filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        rows.extend(newer.take(count));
        Ok(rows.into_iter().take(count).collect())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        if self.set_recent(key, Some(value))? { Ok(()) } else { self.direct()?.put(key, value) }
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        let is_one_key = to.strip_suffix(&[0]) == Some(from);
        if is_one_key && self.set_recent(from, None)? {
            return Ok(());
        }
        self.direct()?.delete(from, to)
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if self.engine.is_writing()? {
            let edition = self.engine.in_folder(|_| self.recent.draw_edition())?;
            self.engine.set_edition(edition)?;
            self.engine.commit()?;
            self.recent.restart(edition);
        } else if self.recent.is_writing() {
            self.engine.mark()?;
            self.engine.in_folder(|folder| self.recent.commit(folder))?;
        }
        Ok(())
    }

    /// Needs room for a second copy of the rows. A crash leaves the old store or the new one.
    fn salvage(&mut self) -> Result<(), DiskError> {
        self.engine.salvage()?;
        self.read_recent()
    }

    fn set_passing(&mut self, passing: bool) -> Result<(), DiskError> {
        self.engine.set_passing(passing)
    }
}
