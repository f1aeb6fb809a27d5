//! The journals that a phone keeps decoded.

use std::collections::BTreeMap;

use crate::journal::Journal;
use crate::rows::Rows;
use crate::{JournalId, Result};

/// A journal with many logs takes one more place for each this much of its summary.
const PLACE_BYTES: usize = 6 << 10;

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<JournalId, Entry>,
    places: usize,
    tick: u64,
    /// The journals whose summary may not be in the store yet.
    unsaved: Vec<JournalId>,
}

#[derive(Default)]
struct Entry {
    /// `None` while it is being worked on.
    journal: Option<Box<Journal>>,
    places: usize,
    used_at: u64,
    is_unsaved: bool,
}

impl Cache {
    pub fn get(&self, id: JournalId) -> Option<&Journal> {
        self.entries.get(&id)?.journal.as_deref()
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// Takes a journal out, or loads it.
    pub fn take(&mut self, rows: &mut Rows, id: JournalId) -> Result<Box<Journal>> {
        let cached = self.entries.get_mut(&id).and_then(|entry| {
            self.places -= std::mem::take(&mut entry.places);
            entry.journal.take()
        });
        cached.map_or_else(|| Journal::load(rows, id).map(Box::new), Ok)
    }

    /// Puts it back. Those that were used longest ago make room for it.
    pub fn put(&mut self, rows: &mut Rows, journal: Box<Journal>, places_max: usize) -> Result<()> {
        let entry = self.entries.entry(journal.id).or_default();
        if journal.is_unsaved() && !std::mem::replace(&mut entry.is_unsaved, true) {
            self.unsaved.push(journal.id);
        }
        let places = 1 + journal.branch_memory_bytes() / PLACE_BYTES;
        (self.places, self.tick) = (self.places + places - entry.places, self.tick + 1);
        (entry.journal, entry.places, entry.used_at) = (Some(journal), places, self.tick);
        while self.places > places_max
            && let Some(mut oldest) = self.remove_oldest()
        {
            oldest.save(rows)?;
        }
        Ok(())
    }

    pub fn save(&mut self, rows: &mut Rows) -> Result<()> {
        for id in self.unsaved.drain(..) {
            if let Some(entry) = self.entries.get_mut(&id) {
                entry.is_unsaved = false;
                entry.journal.iter_mut().try_for_each(|journal| journal.save(rows))?;
            }
        }
        Ok(())
    }

    fn remove_oldest(&mut self) -> Option<Box<Journal>> {
        let idle = self.entries.iter().filter(|(_, entry)| entry.journal.is_some());
        let (&id, _) = idle.min_by_key(|(_, entry)| entry.used_at)?;
        let entry = self.entries.remove(&id)?;
        self.places -= entry.places;
        entry.journal
    }
}
