//! Former writes that a pass *sets aside*, where they show as orphans (R20).
//!
//! It saves each under a reserved key of the successor, with a note. There are two kinds:
//!
//! - A write that is not firm. Its orphan accounts for nothing, and ends once a pass has found it firm.
//! - A firm value *in doubt*: another device may have replaced it before it copied, or its key has no
//!   place for it. Its orphan accounts for it, until the owner or the former journal decides.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::judging::{Kind, Source};
use super::kept::Kept;
use super::origin::{Origin, Original, Rank, SaveId};
use super::placing::ENDING;
use super::planning::Plan;
use super::ties::{TIES, Ties};
use super::{Copied, Copying, PAGE_KEYS, latest};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::ORPHANS_COUNTED_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::write::{Budget, Lost};
use crate::node::owner::values::writes::Keys;
use crate::{
    Entry, FactId, Hash, Head, Key, Lane, Orphan, PeerKey, Result, SaveState, Scope, Version,
};

pub(super) const VALUES: &str = "kinfold:doubted";
/// An empty value here stands for a delete.
pub(super) const DELETES: &str = "kinfold:doubted-deletes";
pub(super) const NOTES: &str = "kinfold:doubts";
/// In the name of a write that is not firm, it stands before the hash.
pub(super) const OPEN: &str = "open/";

/// The note of a write that is set aside. Both have the same name.
#[derive(Serialize, Deserialize)]
struct Doubt {
    key: Key,
    original: Head,
    device: PeerKey,
    device_name: String,
    /// The marks' heads that may descend from the original. Only 0.8.0 wrote any, and goes by them.
    above: Vec<Head>,
}

/// A value that is or was set aside.
pub(in crate::node::owner) struct Aside {
    pub original: SaveId,
    pub rank: Option<Rank>,
    pub value: Version,
}

impl Doubt {
    fn new(key: &Key, original: &Version) -> Self {
        let Version { save, device, device_name, .. } = original.clone();
        Self { key: key.clone(), original: save, device, device_name, above: Vec::new() }
    }
}

impl<'a> Mutation<'a> {
    /// What a save has that repeats this one, and the former write that it then takes the place of.
    pub(in crate::node::owner) fn into_kept(self) -> (Value<'a>, Option<Kept>) {
        match self.context {
            DELETES => (Value::Deleted, None),
            VALUES => {
                (self.value, open_name(self.name).map(|it| Kept::new(it, self.origin.as_ref())))
            }
            _ => (self.value, None),
        }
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

    /// The writes of `key` that are set aside, the latest first.
    pub(in crate::node) fn doubted_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<Orphan>> {
        let values = self.doubted(journal, &prefix_of(key), None, usize::MAX)?;
        let mut ranked = Vec::new();
        for orphan in self.as_orphans(journal, values)? {
            ranked.push((self.original_of(journal, &orphan.save)?.and_then(|it| it.rank), orphan));
        }
        ranked.sort_by_key(|(rank, it)| Reverse((*rank, it.saved_s)));
        Ok(ranked.into_iter().map(|it| it.1).collect())
    }

    /// The values of `key` that are or were set aside, until a compaction drops them. The one that was
    /// set aside last is first.
    pub(in crate::node::owner) fn set_aside_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<Aside>> {
        let (mut found, mut all) = (Vec::new(), Vec::new());
        if !key.context.starts_with(RESERVED) {
            self.visit_set_aside(journal, &prefix_of(key), |name, doubt, value| {
                found.push((name.to_owned(), doubt.original.fact, value));
            })?;
        }
        for (name, fact, value) in found {
            // A large value's chunks count as its ancestors, so the notes give the order.
            let note = self.note_of(journal, &name)?;
            let turn = note.map(|it| self.rank_of_save(journal, &it.save)).transpose()?;
            let original = open_name(&name).unwrap_or(SaveId::of(fact));
            let rank = self.original_of(journal, &value.save)?.and_then(|it| it.rank);
            all.push((turn, Aside { original, rank, value }));
        }
        all.sort_by_key(|it| Reverse(it.0));
        Ok(all.into_iter().map(|it| it.1).collect())
    }

    /// The former save that `save` stands for, if it is a copy.
    pub(in crate::node::owner) fn original_of(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Original>> {
        let Some(place) = journal.find(&mut self.env.rows, save)? else { return Ok(None) };
        Ok(self.copy_at(journal, place)?.and_then(|it| it.origin.original))
    }

    /// The first `count` keys that have any, from `first` on.
    pub(in crate::node::owner) fn keys_set_aside(
        &mut self,
        journal: &Journal,
        first: &Key,
        count: usize,
    ) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        self.visit_set_aside(journal, "", |_, Doubt { key, .. }, _| {
            if key >= *first && keys.insert(key) && keys.len() > count {
                keys.pop_last();
            }
        })?;
        Ok(keys)
    }

    /// The phones whose puts and deletes are or were set aside under names with that `part`.
    pub(super) fn authors_set_aside(
        &mut self,
        journal: &Journal,
        part: &str,
    ) -> Result<BTreeSet<PeerKey>> {
        let mut authors = BTreeSet::new();
        for Entry { key, .. } in
            self.entries(journal, NOTES, "", None, usize::MAX, Scope::History)?
        {
            if key.name.contains(part) {
                authors.extend(self.doubt(journal, &key.name)?.map(|it| it.device));
            }
        }
        Ok(authors)
    }

    /// The room that the orphans of writes which were not firm still take. Such a value needs its room again as
    /// it is copied or kept, and may be a thief's. So saves may pass the quota by that much.
    pub(in crate::node::owner) fn open_bytes(&mut self, journal: &Journal) -> Result<u64> {
        let (mut keys, mut puts, mut bytes) = (Keys::at(journal, VALUES, ""), Vec::new(), 0);
        while let Some(aside) = keys.key(&mut self.env.rows)?.filter(|it| it.context == VALUES) {
            if open_name(&aside.name).is_some() {
                let newest = keys.newest(&mut self.env.rows)?;
                self.visit_history(journal, &aside, newest, |it| {
                    puts.extend(it.bytes.map(|bytes| (it.place, bytes)));
                })?;
            }
            keys.skip();
        }
        for (place, its_bytes) in puts {
            bytes += if journal.is_released(&mut self.env.rows, place)? { 0 } else { its_bytes };
        }
        Ok(bytes)
    }

    fn visit_set_aside(
        &mut self,
        journal: &Journal,
        prefix: &str,
        mut visit: impl FnMut(&str, Doubt, Version),
    ) -> Result<()> {
        let mut keys = Keys::at(journal, VALUES, prefix);
        while let Some(aside) = keys.key(&mut self.env.rows)?
            && aside.context == VALUES
            && aside.name.starts_with(prefix)
        {
            let newest = keys.newest(&mut self.env.rows)?;
            if let Some(value) = self.history(journal, &aside, newest, None, 1)?.pop()
                && let Some(doubt) = self.doubt(journal, &aside.name)?
            {
                let (device, device_name) = (doubt.device, doubt.device_name.clone());
                visit(
                    &aside.name,
                    doubt,
                    Version { state: SaveState::Orphaned, device, device_name, ..value },
                );
            }
            keys.skip();
        }
        Ok(())
    }

    /// Deletes the writes of `key` that are set aside. That settles only with the save that has just `kept` one.
    /// Returns the last delete.
    pub(in crate::node) fn end_doubts(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        kept: Option<Head>,
    ) -> Result<Option<Head>> {
        let mut last = None;
        for value in self.doubted(journal, &prefix_of(key), None, usize::MAX)? {
            last = Some(self.end_doubt_behind(journal, &value.key, kept)?);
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
        if [VALUES, DELETES, NOTES, TIES].contains(&delete.context) {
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
        Ok(self.set_aside_of(journal, key)?.iter().any(|it| lengths.contains(&it.value.bytes)))
    }

    /// Deletes each orphan of a write that a pass has since found firm or replaced, and each value in
    /// doubt that the owner has replaced, here or in the `former` journal.
    pub(in crate::node) fn settle_doubts(
        &mut self,
        mut former: Option<&mut Journal>,
        successor: &mut Journal,
    ) -> Result<()> {
        let (mut after, mut lists, mut marks) = (None, None, None);
        loop {
            let page = self.doubted(successor, "", after.as_deref(), PAGE_KEYS)?;
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.key.name.clone());
            let mut doubted = Vec::new();
            for Entry { key, versions, .. } in page {
                let is_over = match open_name(&key.name) {
                    Some(name) => {
                        let lists = match &mut lists {
                            Some(lists) => lists,
                            none => none.insert(self.read_lists(successor, Vec::new())?),
                        };
                        lists.state_of(&[name]) == Some(SaveState::Acknowledged)
                            || self.has_owner_saved_since(successor, &key.name)?
                            || (key.context == DELETES && {
                                let marks = match &mut marks {
                                    Some(marks) => marks,
                                    none => none.insert(
                                        self.read_marks(successor, "", Scope::Settled)?
                                            .unwrap_or_default(),
                                    ),
                                };
                                self.is_brought(successor, marks, (&key.name, name), &versions[0])?
                            })
                    }
                    None => self.has_owner_replaced(successor, &key.name)?,
                };
                if is_over {
                    let ended = self.end_doubt(successor, &key);
                    self.seal(successor).and(ended)?;
                } else if open_name(&key.name).is_none() || key.context == DELETES {
                    // The lists of 0.9.0 have no deletes, so the former journal must tell.
                    doubted.push(key);
                }
            }
            if let Some(former) = former.as_mut().filter(|_| !doubted.is_empty()) {
                self.reviewing(former, successor, |copying| {
                    doubted.iter().try_for_each(|it| copying.settle_doubt(it))
                })?;
            }
        }
    }

    /// Whether its phone [has brought](Copied::has_brought) the delete of that `orphan`. One that this journal has inherited from
    /// the former is of other logs than those that the `marks` name.
    fn is_brought(
        &mut self,
        journal: &Journal,
        marks: &Copied,
        (name, delete): (&str, SaveId),
        orphan: &Version,
    ) -> Result<bool> {
        let Some(Doubt { device, original, .. }) = self.doubt(journal, name)? else {
            return Ok(false);
        };
        let is_hidden = delete == SaveId::of_hidden(original.fact);
        Ok((marks.has_brought(journal, device, original)
            || (is_hidden && marks.reaches(device, original)))
            && self.original_of(journal, &orphan.save)?.is_some_and(|it| it.id == delete.alias()))
    }

    /// Whether the owner has written an orphan's key after it was listed, and that is settled. As in R11, that ends it.
    fn has_owner_saved_since(&mut self, journal: &Journal, name: &str) -> Result<bool> {
        let (Some(doubt), Some(note)) = (self.doubt(journal, name)?, self.note_of(journal, name)?)
        else {
            return Ok(false);
        };
        let Some(listed) = journal.find(&mut self.env.rows, &note.save)? else { return Ok(false) };
        let (newest, mut saves) = (self.newest(journal, &doubt.key)?, Vec::new());
        self.visit_history(journal, &doubt.key, newest, |write| {
            let is_save = write.is_owners() && journal.root.settled.has(write.place);
            saves.extend(is_save.then_some(write.place));
        })?;
        // Each branch's latest is first, and descends from the rest.
        saves.dedup_by_key(|it| it.branch);
        for save in saves {
            if journal.closure(&mut self.env.rows, save)?.ancestors.has(listed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the owner's settled save has replaced another device's copy of a value in doubt, while that showed.
    fn has_owner_replaced(&mut self, journal: &Journal, name: &str) -> Result<bool> {
        let Some(Doubt { key, original, .. }) = self.doubt(journal, name)? else {
            return Ok(false);
        };
        let (newest, of) = (self.newest(journal, &key)?, SaveId::of(original.fact));
        let (mut copies, mut saves, mut is_ended) = (Vec::new(), Vec::new(), false);
        self.visit_history(journal, &key, newest, |write| {
            is_ended |= !write.is_owners() && write.ends(false).any(|it| it == of);
            if write.originals().any(|it| it == of) {
                copies.push(write.clone());
            } else if write.is_owners() && journal.root.settled.has(write.place) {
                saves.push(write.clone());
            }
        })?;
        for save in saves.iter().filter(|_| !is_ended && !copies.is_empty()) {
            let below = journal.closure(&mut self.env.rows, save.place)?.ancestors;
            if copies.iter().any(|it| below.has(it.place) || save.lists_hash(it.fact)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A page of the puts and deletes that are set aside, by name.
    pub(super) fn doubted(
        &mut self,
        journal: &Journal,
        prefix: &str,
        after: Option<&str>,
        count: usize,
    ) -> Result<Vec<Entry>> {
        let mut all = self.entries(journal, VALUES, prefix, after, count, Scope::Latest)?;
        all.extend(self.entries(journal, DELETES, prefix, after, count, Scope::Latest)?);
        all.sort_by(|a, b| a.key.name.cmp(&b.key.name));
        all.truncate(count);
        Ok(all)
    }

    fn note_of(&mut self, journal: &Journal, name: &str) -> Result<Option<Version>> {
        self.last_saved(journal, &Key::new(NOTES, name))
    }

    /// The value of a `key` that tells of an orphan. A delete that is not firm may have hidden it.
    pub(super) fn last_saved(&mut self, journal: &Journal, key: &Key) -> Result<Option<Version>> {
        let newest = self.newest(journal, key)?;
        Ok(self.reduce(journal, key, newest, Scope::History, 1)?.pop())
    }

    fn doubt(&mut self, journal: &Journal, name: &str) -> Result<Option<Doubt>> {
        let note = self.note_of(journal, name)?.map(|it| self.value(journal, &it)).transpose()?;
        Ok(note.and_then(|it| decode(&it)))
    }

    pub(super) fn as_orphans(
        &mut self,
        journal: &Journal,
        values: Vec<Entry>,
    ) -> Result<Vec<Orphan>> {
        let mut orphans = Vec::new();
        for value in values {
            let Version { save, bytes, saved_s, .. } = value.versions[0];
            let doubt = self.doubt(journal, &value.key.name)?;
            orphans.extend(doubt.map(|Doubt { key, device, device_name, .. }| Orphan {
                key,
                save,
                bytes: (value.key.context == VALUES).then_some(bytes),
                device,
                device_name,
                saved_s,
            }));
        }
        Ok(orphans)
    }

    pub(super) fn name_if_doubted(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<String>> {
        let Some(place) = self.find_save(journal, save)? else { return Ok(None) };
        let plain = self.plaintext(journal, place)?.unwrap_or_default();
        let key = Mutation::decode(&plain).map(|it| Key::new(it.context, it.name));
        Ok(key.filter(is_aside).map(|it| it.name))
    }

    pub(super) fn end_doubt(&mut self, journal: &mut Journal, aside: &Key) -> Result<Head> {
        self.end_doubt_behind(journal, aside, None)
    }

    /// The note comes first and goes last, so no value is ever without one.
    fn end_doubt_behind(
        &mut self,
        journal: &mut Journal,
        aside: &Key,
        kept: Option<Head>,
    ) -> Result<Head> {
        let has_ties = !latest(self, journal, &Key::new(TIES, &aside.name))?.is_empty();
        let mut delete = |context: &str| {
            let key = Key::new(context, &aside.name);
            match kept {
                Some(kept) => self.delete_behind(journal, &key, kept.log.lane),
                None => self.write_mutation(journal, &key, Lane::Main, Value::Deleted, Lost::Keep),
            }
        };
        delete(&aside.context)?;
        has_ties.then(|| delete(TIES)).transpose()?;
        delete(NOTES)
    }
}

impl Copying<'_, '_> {
    /// Saves a value of `key` as one in doubt, unless that has been done.
    pub(super) fn set_aside(&mut self, key: &Key, value: &Source) -> Result<()> {
        let doubt = Doubt::new(key, &value.version);
        self.write_doubt(
            &key_in_doubt(key, value),
            value,
            (&doubt, &Ties::default()),
            Origin::default(),
        )
    }

    /// Saves an orphan for a write of `key` that is not firm. If this device `knows_all` that the key shows, the
    /// orphan [notes that](super::kept).
    pub(super) fn set_open_aside(
        &mut self,
        key: &Key,
        write: &Source,
        knows_all: bool,
    ) -> Result<()> {
        let mut alias = Original::of(write.version.save, None);
        alias.id = write.first_name().alias();
        let mut origin = Origin { original: Some(alias), ends: Vec::new() };
        if knows_all && write.kind == Kind::Put {
            self.owner.seal(self.successor)?;
            origin.ends.push(self.owner.digest_of_shown(self.successor, key)?);
        }
        let (doubt, ties) = (Doubt::new(key, &write.version), self.ties_of(key, write)?);
        self.write_doubt(&key_of_open(key, write), write, (&doubt, &ties), origin)
    }

    /// Copies what the former journal has set aside under `key`.
    pub(super) fn copy_doubt(&mut self, key: &Key, plan: &Plan) -> Result<()> {
        // Its first original may have a copy that shows, so neither is ended with the other.
        let mut own = Vec::new();
        self.visit_former(key, |it| own.push(SaveId::of(it.fact)))?;
        self.pass.replaced.extend(plan.verdict.replaced.iter().filter(|it| own.contains(it)));
        self.pass.replaced.extend(&plan.outdated);
        if let Some(value) = plan.values.iter().chain(&plan.doubted).chain(&plan.orphans).next()
            && let Some(doubt) = self.read(|owner, former| owner.doubt(former, &key.name))?
        {
            let original = Some(Original::of(value.version.save, None));
            let ties = self.read(|owner, former| owner.ties_named(former, &key.name))?;
            self.write_doubt(key, value, (&doubt, &ties), Origin { original, ends: Vec::new() })?;
            self.pass.count += 1;
        }
        Ok(())
    }

    fn write_doubt(
        &mut self,
        aside: &Key,
        source: &Source,
        doubt: (&Doubt, &Ties),
        origin: Origin,
    ) -> Result<()> {
        if self.relies_on_key(aside)? {
            return Ok(());
        }
        self.owner.state.budget = Budget::Left;
        let written = self.write_with_note(aside, source, doubt, origin);
        self.owner.state.budget = Budget::Quota;
        written
    }

    fn write_with_note(
        &mut self,
        aside: &Key,
        source: &Source,
        (doubt, ties): (&Doubt, &Ties),
        origin: Origin,
    ) -> Result<()> {
        if aside.context == VALUES {
            self.owner.check_value_fits(self.successor, source.version.bytes)?;
        }
        self.write_ties(&aside.name, ties)?;
        let note = Key::new(NOTES, &aside.name);
        let note = self.write_own_in((ENDING, Lane::Main), &note, &encode(doubt), Vec::new())?;
        self.copy(ENDING, aside, source, origin, vec![note]).map(drop)
    }

    fn settle_doubt(&mut self, aside: &Key) -> Result<()> {
        let heeds_releases = self.pass.heeds_releases;
        if let Some(Doubt { key, original, .. }) = self.owner.doubt(self.successor, &aside.name)?
            // One from an earlier identity is ended only with the former journal's own value in doubt.
            && self.former.find(&mut self.owner.env.rows, &original)?.is_some()
            && let Some(plan) = self.plan_unasked(&key)?
            && let of = Original::of(original, None)
            && match aside.context == DELETES {
                true if open_name(&aside.name) == Some(SaveId::of_hidden(original.fact)) => {
                    plan.verdict.current.is_empty() && plan.outdated.is_empty()
                }
                true => plan.verdict.deletes.contains(&of.id) && plan.outdated.is_empty(),
                false => self.read(|owner, it| owner.is_replaced(it, &plan.verdict, &of, heeds_releases))?,
            }
        {
            self.owner.end_doubt(self.successor, aside)?;
        }
        Ok(())
    }
}

pub(super) fn is_aside(key: &Key) -> bool {
    [VALUES, DELETES].contains(&key.context.as_str())
}

/// Where a `value` of `key` is while it is in doubt.
pub(super) fn key_in_doubt(key: &Key, value: &Source) -> Key {
    Key::new(VALUES, format!("{}{}", prefix_of(key), value.version.save.fact))
}

/// Where a `write` of `key` is while it is not firm.
pub(super) fn key_of_open(key: &Key, write: &Source) -> Key {
    let context = if write.kind == Kind::Delete { DELETES } else { VALUES };
    Key::new(context, format!("{}{OPEN}{}", prefix_of(key), write.first_name()))
}

/// The write for which [`key_of_open`] gives that `name`.
fn open_name(name: &str) -> Option<SaveId> {
    name.split_once(OPEN)?.1.parse().ok()
}

fn prefix_of(key: &Key) -> String {
    format!("{:.32}/", hash_of(key))
}

/// The start of that.
pub(super) fn digest_of(key: &Key) -> SaveId {
    SaveId::of(FactId(hash_of(key).0))
}

fn hash_of(key: &Key) -> Hash {
    Hash::of("kinfold 1 doubt", key)
}
