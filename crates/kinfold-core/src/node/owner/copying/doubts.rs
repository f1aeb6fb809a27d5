//! Former values that another device may have replaced before it copied (R20).
//!
//! A device that cannot know does not guess. It saves such a value under a reserved key of the
//! successor, with a note. That makes it an orphan, until the owner or the former journal decides.
//! A value for which its key has no place beside the others is kept in the same way.

use serde::{Deserialize, Serialize};

use super::latest;
use crate::ids::decode;
use crate::journal::Journal;
use crate::limits::ORPHANS_COUNTED_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::write::Lost;
use crate::{Entry, Hash, Head, Key, Lane, Orphan, PeerKey, Result, Scope, Version};

pub(super) const VALUES: &str = "kinfold:doubted";
pub(super) const NOTES: &str = "kinfold:doubts";

/// The note of a value that is in doubt.
#[derive(Serialize, Deserialize)]
pub(super) struct Doubt {
    key: Key,
    original: Head,
    device: PeerKey,
    device_name: String,
    /// The marks' heads that may descend from the original. If one does, the value was replaced.
    above: Vec<Head>,
}

impl Doubt {
    pub fn new(key: &Key, original: &Version, above: Vec<Head>) -> Self {
        let Version { save, device, device_name, .. } = original.clone();
        Self { key: key.clone(), original: save, device, device_name, above }
    }

    /// The name of both the note and the value.
    pub fn name(&self) -> String {
        format!("{}{}", prefix_of(&self.key), self.original.fact)
    }
}

impl Owner<'_> {
    pub(in crate::node) fn count_doubted(&mut self, journal: &Journal) -> Result<u64> {
        Ok(self.doubted(journal, "", None, ORPHANS_COUNTED_MAX)?.len() as u64)
    }

    /// Up to `count` orphans that come `after` one. Those in doubt are the last.
    pub(in crate::node) fn page_of_orphans(
        &mut self,
        journal: &Journal,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Orphan>> {
        let name = after.map(|save| self.name_if_doubted(journal, save)).transpose()?.flatten();
        let mut found = match name {
            Some(_) => Vec::new(),
            None => self.find_orphans(journal, after, count)?,
        };
        let values = self.doubted(journal, "", name.as_deref(), count - found.len())?;
        found.extend(self.as_orphans(journal, values)?);
        Ok(found)
    }

    /// The values of `key` that are in doubt, the latest first.
    pub(in crate::node) fn doubted_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<Orphan>> {
        let values = self.doubted(journal, &prefix_of(key), None, usize::MAX)?;
        let mut orphans = self.as_orphans(journal, values)?;
        orphans.sort_by_key(|it| std::cmp::Reverse(it.saved_s));
        Ok(orphans)
    }

    /// Deletes the values of `key` that are in doubt. Returns the last delete.
    pub(in crate::node) fn end_doubts(
        &mut self,
        journal: &mut Journal,
        key: &Key,
    ) -> Result<Option<Head>> {
        let mut last = None;
        for value in self.doubted(journal, &prefix_of(key), None, usize::MAX)? {
            last = Some(self.end_doubt(journal, &value.key.name)?);
        }
        Ok(last)
    }

    /// Deletes each value in doubt that the `former` journal shows to be covered by a mark.
    pub(in crate::node) fn settle_doubts(
        &mut self,
        former: &Journal,
        successor: &mut Journal,
    ) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.doubted(successor, "", after.as_deref(), super::PAGE_KEYS)?;
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.key.name.clone());
            for Entry { key, .. } in &page {
                let Some(doubt) = self.doubt(successor, &key.name)? else { continue };
                let below = former.find_held(&mut self.home.rows, &doubt.above)?.ancestors;
                let original = former.find(&mut self.home.rows, &doubt.original)?;
                if original.is_some_and(|it| below.has(it)) {
                    self.end_doubt(successor, &key.name)?;
                }
            }
        }
    }

    fn doubted(
        &mut self,
        journal: &Journal,
        prefix: &str,
        after: Option<&str>,
        count: usize,
    ) -> Result<Vec<Entry>> {
        self.entries(journal, VALUES, prefix, after, count, Scope::Latest)
    }

    fn doubt(&mut self, journal: &Journal, name: &str) -> Result<Option<Doubt>> {
        let notes = latest(self, journal, &Key::new(NOTES, name))?;
        let note = notes.first().map(|it| self.value(journal, it)).transpose()?;
        Ok(note.and_then(|it| decode(&it)))
    }

    fn as_orphans(&mut self, journal: &Journal, values: Vec<Entry>) -> Result<Vec<Orphan>> {
        let mut orphans = Vec::new();
        for value in values {
            let Version { save, bytes, saved_s, .. } = value.versions[0];
            let doubt = self.doubt(journal, &value.key.name)?;
            orphans.extend(doubt.map(|Doubt { key, device, device_name, .. }| Orphan {
                key,
                save,
                bytes: Some(bytes),
                device,
                device_name,
                saved_s,
            }));
        }
        Ok(orphans)
    }

    fn name_if_doubted(&mut self, journal: &Journal, save: &Head) -> Result<Option<String>> {
        let Some(place) = journal.find(&mut self.home.rows, save)? else { return Ok(None) };
        let plain = self.plaintext(journal, place)?.unwrap_or_default();
        Ok(Mutation::decode(&plain).filter(|it| it.context == VALUES).map(|it| it.name.into()))
    }

    /// The note comes first and goes last, so no value is ever without one.
    fn end_doubt(&mut self, journal: &mut Journal, name: &str) -> Result<Head> {
        let mut delete = |context| {
            let key = Key::new(context, name);
            self.write_mutation(journal, &key, Lane::Main, Value::Deleted, Lost::Keep)
        };
        delete(VALUES)?;
        delete(NOTES)
    }
}

fn prefix_of(key: &Key) -> String {
    format!("{:.32}/", Hash::of("kinfold 1 doubt", key))
}
