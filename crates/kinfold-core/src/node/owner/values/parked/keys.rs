//! The parked writes by key.
//!
//! They come from the [catalog](super::catalog)'s map. A disk that has no room for that must still serve
//! reads. The device then reads all parked runs again for each *window* of keys, which it keeps in memory.

use std::collections::BTreeMap;

use super::catalog::{ParkedWrite, map_key};
use crate::ids::decode;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::writes::Keys;
use crate::rows::unreadable;
use crate::{Head, Key, Result};

/// A window takes about this much memory.
const WINDOW_BYTES: usize = 4 << 20;
/// What an entry takes there besides its key's text, with a short list.
const ENTRY_BYTES: usize = 1 << 10;

/// A way through the keys that have parked writes, which only moves forward.
pub(in crate::node::owner) struct ParkedKeys<'a> {
    map: Keys<'a>,
    from: Key,
}

/// All parked writes of the keys from one on, and before `end`: each branch's last, by its number.
pub(super) struct Window {
    from: Key,
    end: Option<Key>,
    writes: BTreeMap<Key, Vec<(usize, ParkedWrite)>>,
}

impl<'a> ParkedKeys<'a> {
    pub(super) fn at(journal: &'a Journal, context: &str, name: &str) -> Self {
        let map = Keys::in_map(journal, map_key(journal.id), context, name);
        Self { map, from: Key::new(context, name) }
    }

    /// Moves to the nearest key, and returns it.
    pub fn key(&mut self, owner: &mut Owner, journal: &Journal) -> Result<Option<Key>> {
        loop {
            let Some(window) = owner.window(journal, &self.from)? else {
                return self.map.key(&mut owner.env.rows);
            };
            if let Some((key, _)) = window.writes.range(&self.from..).next() {
                self.from = key.clone();
                return Ok(Some(key.clone()));
            }
            let Some(end) = window.end.clone() else { return Ok(None) };
            self.from = end;
        }
    }

    /// Moves past this key.
    pub fn skip(&mut self) {
        self.map.skip();
        self.from.name.push('\0');
    }
}

impl Window {
    fn has(&self, key: &Key) -> bool {
        self.from <= *key && self.end.as_ref().is_none_or(|end| key < end)
    }
}

impl Owner<'_> {
    /// The last write of `key` in each parked branch, unless the journal has taken that in since.
    pub(super) fn parked_writes(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<ParkedWrite>> {
        let all: Vec<ParkedWrite> = match self.window(journal, key)? {
            Some(it) => it.writes.get(key).into_iter().flatten().map(|it| it.1.clone()).collect(),
            None => {
                let mut map = ParkedKeys::at(journal, &key.context, &key.name).map;
                let values = map.values(&mut self.env.rows)?;
                values.iter().map(|it| decode(it).ok_or_else(unreadable)).collect::<Result<_>>()?
            }
        };
        let mut writes = Vec::<ParkedWrite>::new();
        for write in all {
            if journal.find(&mut self.env.rows, &write.save)?.is_none()
                && writes.iter().all(|it| it.save != write.save)
            {
                writes.push(write);
            }
        }
        Ok(writes)
    }

    /// The parked writes of `key` by `seat` that vacate it. The map has only last writes, so this reads all runs once.
    pub(in crate::node::owner) fn parked_vacating(
        &mut self,
        journal: &Journal,
        key: &Key,
        seat: u32,
    ) -> Result<Vec<Head>> {
        let catalog = self.own_catalog(journal)?.filter(|it| it.is_listed && !it.is_cleared());
        let Some(mut catalog) = catalog else { return Ok(Vec::new()) };
        if self.reader(journal).parked.vacating.is_none() {
            let mut all = BTreeMap::<Key, Vec<Head>>::new();
            self.visit_parked(journal, &mut catalog, &mut |_, key, _, write| {
                write.vacates().then(|| all.entry(key).or_default().push(write.save));
                Ok(())
            })?;
            self.reader(journal).parked.vacating = Some(all);
        }
        let all = self.reader(journal).parked.vacating.iter().filter_map(|it| it.get(key));
        let saves = Vec::from_iter(all.flatten().filter(|it| it.log.seat == seat).copied());
        journal.not_held(&mut self.env.rows, &saves)
    }

    /// A window that has `key`, if there was no room for the map.
    fn window(&mut self, journal: &Journal, key: &Key) -> Result<Option<&Window>> {
        let cache = &self.reader(journal).parked;
        if cache.lacks_room
            && !cache.window.as_ref().is_some_and(|window| window.has(key))
            && let Some(mut catalog) = self.catalog(journal)?
        {
            let mut window = Window { from: key.clone(), end: None, writes: BTreeMap::new() };
            let weight = |key: &Key| key.context.len() + key.name.len() + ENTRY_BYTES;
            let mut bytes = 0;
            self.visit_parked(journal, &mut catalog, &mut |_, key, branch, write| {
                if window.has(&key) {
                    bytes += if window.writes.contains_key(&key) { 0 } else { weight(&key) };
                    let writes = window.writes.entry(key).or_default();
                    writes.retain(|(its, _)| *its != branch);
                    writes.push((branch, write));
                }
                while bytes > WINDOW_BYTES
                    && let Some((last, _)) = window.writes.pop_last()
                {
                    (bytes, window.end) = (bytes - weight(&last), Some(last));
                }
                Ok(())
            })?;
            self.reader(journal).parked.window = Some(window);
        }
        let cache = &self.reader(journal).parked;
        Ok(cache.window.as_ref().filter(|window| window.has(key)))
    }
}
