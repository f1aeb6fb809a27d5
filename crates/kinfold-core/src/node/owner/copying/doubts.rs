//! Former values that another device may have replaced before it copied (R20).
//!
//! A device that cannot know does not guess. It saves such a value under a reserved key of the
//! successor, with a note. That makes it an orphan, until the owner or the former journal decides.
//! A value for which its key has no place beside the others is kept in the same way.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::judging::Source;
use super::origin::{Original, SaveId};
use super::placing::ENDING;
use super::planning::Plan;
use super::{Copying, PAGE_KEYS, latest};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::ORPHANS_COUNTED_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::write::Lost;
use crate::node::owner::values::writes::Keys;
use crate::{Entry, Hash, Head, Key, Lane, Orphan, PeerKey, Result, SaveState, Scope, Version};

pub(super) const VALUES: &str = "kinfold:doubted";
pub(super) const NOTES: &str = "kinfold:doubts";
/// About what keeping a value takes besides its bytes: its save, and the deletes of it and its note.
const SAVE_OVERHEAD_BYTES: u64 = 1 << 10;

/// The note of a value that is in doubt.
#[derive(Serialize, Deserialize)]
pub(super) struct Doubt {
    key: Key,
    original: Head,
    device: PeerKey,
    device_name: String,
    /// The marks' heads that may descend from the original. Only 0.8.0 wrote any, and goes by them.
    above: Vec<Head>,
}

impl Doubt {
    pub fn new(key: &Key, original: &Version) -> Self {
        let Version { save, device, device_name, .. } = original.clone();
        Self { key: key.clone(), original: save, device, device_name, above: Vec::new() }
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

    /// About how much room it would take to keep all the values in doubt.
    pub(super) fn doubted_bytes(&mut self, journal: &Journal) -> Result<u64> {
        let (mut bytes, mut after) = (0, None);
        loop {
            let page = self.doubted(journal, "", after.as_deref(), PAGE_KEYS)?;
            let Some(last) = page.last() else { return Ok(bytes) };
            after = Some(last.key.name.clone());
            bytes += page.iter().map(|it| it.versions[0].bytes + SAVE_OVERHEAD_BYTES).sum::<u64>();
        }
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

    /// The values of `key` that are or were in doubt, until a compaction drops them, each with the
    /// name of its original. The one that was set aside last is first.
    pub(in crate::node::owner) fn set_aside_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<(SaveId, Version)>> {
        let (mut found, mut ranked) = (Vec::new(), Vec::new());
        if !key.context.starts_with(RESERVED) {
            self.visit_set_aside(journal, &prefix_of(key), |doubt, it| found.push((doubt, it)))?;
        }
        for (doubt, value) in found {
            // A large value's chunks count as its ancestors, so the notes give the order.
            let note = self.note_of(journal, &doubt.name())?;
            let rank = note.map(|it| self.rank_of_save(journal, &it.save)).transpose()?;
            ranked.push((rank, (SaveId::of(doubt.original.fact), value)));
        }
        ranked.sort_by_key(|it| std::cmp::Reverse(it.0));
        Ok(ranked.into_iter().map(|it| it.1).collect())
    }

    /// The first `count` keys that have any, from `first` on.
    pub(in crate::node::owner) fn keys_set_aside(
        &mut self,
        journal: &Journal,
        first: &Key,
        count: usize,
    ) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        self.visit_set_aside(journal, "", |Doubt { key, .. }, _| {
            if key >= *first && keys.insert(key) && keys.len() > count {
                keys.pop_last();
            }
        })?;
        Ok(keys)
    }

    fn visit_set_aside(
        &mut self,
        journal: &Journal,
        prefix: &str,
        mut visit: impl FnMut(Doubt, Version),
    ) -> Result<()> {
        let mut keys = Keys::at(journal, VALUES, prefix);
        while let Some(aside) = keys.key(&mut self.home.rows)?
            && aside.context == VALUES
            && aside.name.starts_with(prefix)
        {
            let newest = keys.newest(&mut self.home.rows)?;
            if let Some(value) = self.history(journal, &aside, newest, None, 1)?.pop()
                && let Some(doubt) = self.doubt(journal, &aside.name)?
            {
                let (device, device_name) = (doubt.device, doubt.device_name.clone());
                visit(doubt, Version { state: SaveState::Orphaned, device, device_name, ..value });
            }
            keys.skip();
        }
        Ok(())
    }

    /// Deletes the values of `key` that are in doubt. That settles only with the save that has just `kept` one.
    /// Returns the last delete.
    pub(in crate::node) fn end_doubts(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        kept: Option<Head>,
    ) -> Result<Option<Head>> {
        let mut last = None;
        for value in self.doubted(journal, &prefix_of(key), None, usize::MAX)? {
            last = Some(self.end_doubt_behind(journal, &value.key.name, kept)?);
        }
        Ok(last)
    }

    /// Whether `delete` ends a value that a pending save has set aside or kept. It must not settle first.
    pub(in crate::node::owner) fn awaits_moved_value(
        &mut self,
        journal: &Journal,
        delete: &Mutation<'_>,
    ) -> Result<bool> {
        let mut moved = Vec::new();
        if [VALUES, NOTES].contains(&delete.context) {
            if let Some(Doubt { key, .. }) = self.doubt(journal, delete.name)?
                && self.may_be_keeping(journal, &key)?
            {
                moved = latest(self, journal, &key)?;
            }
        } else if delete.is_of_pass() {
            let prefix = prefix_of(&Key::new(delete.context, delete.name));
            let aside = self.doubted(journal, &prefix, None, usize::MAX)?;
            moved.extend(aside.into_iter().flat_map(|it| it.versions));
        }
        Ok(moved.iter().any(|it| it.state != SaveState::Acknowledged))
    }

    /// Whether an unsettled put of `key` has the length of one of its values that were set aside.
    fn may_be_keeping(&mut self, journal: &Journal, key: &Key) -> Result<bool> {
        let (newest, mut lengths) = (self.newest(journal, key)?, BTreeSet::new());
        self.visit_history(journal, key, newest, |write| {
            lengths.extend(write.bytes.filter(|_| !journal.root.settled.has(write.place)));
        })?;
        Ok(self.set_aside_of(journal, key)?.iter().any(|it| lengths.contains(&it.1.bytes)))
    }

    /// Deletes each value in doubt that the `former` journal shows to be replaced.
    pub(in crate::node) fn settle_doubts(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
    ) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.doubted(successor, "", after.as_deref(), PAGE_KEYS)?;
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.key.name.clone());
            self.reviewing(former, successor, |copying| {
                page.iter().try_for_each(|it| copying.settle_doubt(&it.key.name))
            })?;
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

    fn note_of(&mut self, journal: &Journal, name: &str) -> Result<Option<Version>> {
        // A delete that is not firm may have hidden it.
        let key = Key::new(NOTES, name);
        let newest = self.newest(journal, &key)?;
        Ok(self.reduce(journal, &key, newest, Scope::History, 1)?.pop())
    }

    fn doubt(&mut self, journal: &Journal, name: &str) -> Result<Option<Doubt>> {
        let note = self.note_of(journal, name)?.map(|it| self.value(journal, &it)).transpose()?;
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

    pub(super) fn end_doubt(&mut self, journal: &mut Journal, name: &str) -> Result<Head> {
        self.end_doubt_behind(journal, name, None)
    }

    /// The note comes first and goes last, so no value is ever without one.
    fn end_doubt_behind(
        &mut self,
        journal: &mut Journal,
        name: &str,
        kept: Option<Head>,
    ) -> Result<Head> {
        let mut delete = |context| {
            let key = Key::new(context, name);
            match kept {
                Some(kept) => self.delete_behind(journal, &key, kept.log.lane),
                None => self.write_mutation(journal, &key, Lane::Main, Value::Deleted, Lost::Keep),
            }
        };
        delete(VALUES)?;
        delete(NOTES)
    }
}

impl Copying<'_, '_> {
    /// Saves a value of `key` where only its history shows it, unless that has been done. Returns those saves.
    pub(super) fn set_aside(&mut self, key: &Key, value: &Source) -> Result<Vec<Head>> {
        self.write_doubt(value, &Doubt::new(key, &value.version))
    }

    /// Copies a value that is in doubt in the former journal, under `key`.
    pub(super) fn copy_doubt(&mut self, key: &Key, plan: &Plan) -> Result<()> {
        // Its first original may have a copy that shows, so neither is ended with the other.
        let is_own =
            |name: &SaveId| plan.verdict.history.iter().any(|it| SaveId::of(it.fact) == *name);
        self.pass.replaced.extend(plan.verdict.replaced.iter().map(|it| it.0).filter(is_own));
        self.pass.replaced.extend(&plan.outdated);
        let withheld = plan.withheld.iter().filter(|_| self.pass.sets_aside);
        let value = plan.values.iter().chain(&plan.doubted).chain(withheld).next();
        if let Some(value) = value
            && let Some(doubt) = self.read(|owner, former| owner.doubt(former, &key.name))?
        {
            self.write_doubt(&Source { first: None, ..value.clone() }, &doubt)?;
            self.pass.count += 1;
        }
        Ok(())
    }

    fn write_doubt(&mut self, value: &Source, doubt: &Doubt) -> Result<Vec<Head>> {
        let [note, key] = [NOTES, VALUES].map(|it| Key::new(it, doubt.name()));
        let saves = self.rely_on_key(&key)?;
        if !saves.is_empty() {
            return Ok(saves);
        }
        self.owner.check_value_fits(self.successor, value.version.bytes)?;
        let note = self.write_own_in((ENDING, Lane::Main), &note, &encode(doubt), Vec::new())?;
        self.copy(ENDING, &key, value, &[], vec![note])?;
        self.pass.doubted_bytes += value.version.bytes + SAVE_OVERHEAD_BYTES;
        Ok(Vec::from_iter(self.pass.last_log.map(|it| self.pass.tips[&it])))
    }

    fn settle_doubt(&mut self, name: &str) -> Result<()> {
        let heeds_releases = self.pass.heeds_releases;
        if let Some(Doubt { key, original, .. }) = self.owner.doubt(self.successor, name)?
            // One from an earlier identity is ended only with the former journal's own value in doubt.
            && self.former.find(&mut self.owner.home.rows, &original)?.is_some()
            && let Some(plan) = self.plan_unasked(&key)?
            && let of = Original::of(original, None)
            && self.read(|owner, it| owner.is_replaced(it, &plan.verdict, &of, heeds_releases))?
        {
            self.owner.end_doubt(self.successor, name)?;
        }
        Ok(())
    }
}

fn prefix_of(key: &Key) -> String {
    format!("{:.32}/", Hash::of("kinfold 1 doubt", key))
}
