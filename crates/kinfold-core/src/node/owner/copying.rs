//! Copying the values of a former identity into its successor (R20).
//!
//! A copy is an ordinary fact with the original's date. A device that has copied all that it holds
//! then writes a *mark* with its place in each log of the former journal. So another device copies only what lies
//! beyond the marks, and never brings back what the owner has since replaced or deleted.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::values::body::{Mutation, Value};
use super::values::index::RESERVED;
use super::values::wards::{self, Note};
use super::values::write::Lost;
use super::{Owner, OwnerState};
use crate::ids::{decode, encode};
use crate::journal::{Journal, Place};
use crate::limits::{CHUNK_BYTES, COPIED_HISTORY_MAX, COPIED_VALUES_MAX};
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::proposal::Span;
use crate::{Entry, Head, JournalId, Key, Lane, LogId, Result, SaveState, Scope, Version};

const MARKS: &str = "kinfold:copied";
/// How many keys are listed at a time.
const PAGE_KEYS: usize = 4096;
/// A step takes no further key once it has written this much. The store holds it in memory.
const STEP_BYTES: u64 = 4 << 20;

/// How far devices have copied each log of the former journal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node) struct Copied(BTreeMap<LogId, u64>);

/// One pass over the former journal, in steps that are each committed.
pub(in crate::node) struct Pass {
    /// What the device keeps in memory is of one journal, so the former one has its own.
    reading: OwnerState,
    copied: Copied,
    /// The stream for copies that replace their key's values. Those above it follow nothing, so
    /// that a copy there stands beside the key's other values.
    stream: u32,
    /// The last fact that it has written in each stream and lane.
    tips: BTreeMap<(u32, Lane), Head>,
    last_log: Option<(u32, Lane)>,
    stage: Stage,
    /// The keys of that stage that are listed and not yet copied, and the last that was listed.
    page: VecDeque<Entry>,
    listed: Option<Key>,
    /// How many values and deletes it has copied.
    pub count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It goes through the successor's keys, for those that the former journal has deleted.
    Deletes,
    Values,
    Notes,
}

/// One step of a pass.
struct Copying<'a, 'b> {
    owner: &'a mut Owner<'b>,
    former: &'a mut Journal,
    successor: &'a mut Journal,
    pass: &'a mut Pass,
}

impl Copied {
    pub fn has(&self, head: &Head) -> bool {
        self.0.get(&head.log).is_some_and(|seq| *seq >= head.seq)
    }

    fn raise(&mut self, log: LogId, seq: u64) {
        self.0.entry(log).and_modify(|last| *last = seq.max(*last)).or_insert(seq);
    }

    /// Whether that is all that this phone holds of the `former` journal.
    pub fn covers(&self, former: &Journal) -> bool {
        former.branches().all(|(tip, branch)| tip.seq == branch.start || self.has(&branch.tip))
    }
}

impl Owner<'_> {
    /// What the marks in `successor` within `scope` say, if it has any.
    pub(in crate::node) fn copied_from(
        &mut self,
        successor: &Journal,
        former: JournalId,
        scope: Scope,
    ) -> Result<Option<Copied>> {
        let (prefix, mut copied) = (former.to_string(), None);
        for entry in self.entries(successor, MARKS, &prefix, None, usize::MAX, scope)? {
            for mark in entry.versions.iter().filter(|it| it.state != SaveState::Orphaned) {
                let Copied(logs) = decode(&self.value(successor, mark)?).unwrap_or_default();
                let all: &mut Copied = copied.get_or_insert_default();
                logs.into_iter().for_each(|(log, seq)| all.raise(log, seq));
            }
        }
        Ok(copied)
    }

    /// Opens what it can of a journal that is no longer this phone's own.
    pub(in crate::node) fn open_former(&mut self, former: &mut Journal) -> Result<()> {
        let state = &mut OwnerState::new();
        let mut owner = reader_of(former, self.home, state);
        owner.gather_keys(former)?;
        owner.index(former)
    }

    /// Begins to copy what is [open](Self::open_former) and not yet `copied`. A pass that is cut
    /// short does no harm, since the next copies no value twice.
    pub(in crate::node) fn begin_pass(&self, successor: JournalId, copied: Copied) -> Result<Pass> {
        Ok(Pass {
            reading: OwnerState::new(),
            copied,
            stream: self.home.keeper.record(successor)?.device.stream,
            tips: BTreeMap::new(),
            last_log: None,
            stage: Stage::Deletes,
            page: VecDeque::new(),
            listed: None,
            count: 0,
        })
    }

    /// Does the next step of `pass`, and says whether that was the last.
    pub(in crate::node) fn copy_some(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        pass: &mut Pass,
    ) -> Result<bool> {
        let is_done = Copying { owner: self, former, successor, pass }.step();
        let last = pass.tips.keys().map(|(stream, _)| *stream).fold(pass.stream, u32::max);
        self.home.keeper.record_mut(successor.id)?.device.stream = last;
        self.seal(successor).and(is_done)
    }
}

impl Copying<'_, '_> {
    fn step(&mut self) -> Result<bool> {
        let phone = self.owner.home.card()?.contact.key;
        let mark = Key::new(MARKS, format!("{}/{phone}", self.former.id));
        if self.successor.fact_count() == 0 {
            // The preferred value is the one with the most ancestors, and the first would have none.
            let (owner, successor) = (&mut *self.owner, &mut *self.successor);
            owner.write_mutation(successor, &mark, Lane::Main, Value::Deleted, Lost::Keep)?;
            owner.seal(successor)?;
        }
        let full_bytes = self.successor.root.bytes + STEP_BYTES;
        while self.successor.root.bytes < full_bytes {
            let Some(Entry { key, versions, .. }) = self.next_entry()? else {
                return self.write_mark(&mark).map(|()| true);
            };
            match self.pass.stage {
                Stage::Notes => self.copy_note(&key, versions)?,
                _ if key.context.starts_with(RESERVED) => {}
                Stage::Deletes => self.copy_delete(&key)?,
                Stage::Values => self.copy_values(&key, versions)?,
            }
        }
        Ok(false)
    }

    fn next_entry(&mut self) -> Result<Option<Entry>> {
        while self.pass.page.is_empty() {
            let (listed, stage) = (self.pass.listed.take(), self.pass.stage);
            let after = listed.as_ref();
            let page = match stage {
                Stage::Deletes => self.owner.all_entries(self.successor, after, PAGE_KEYS),
                Stage::Values => self.read(|owner, it| owner.all_entries(it, after, PAGE_KEYS)),
                Stage::Notes => self.read(|owner, former| {
                    let after = after.map(|key| key.name.as_str());
                    owner.entries(former, wards::CONTEXT, "", after, PAGE_KEYS, Scope::Latest)
                }),
            }?;
            match (page.last(), stage) {
                (Some(last), _) => self.pass.listed = Some(last.key.clone()),
                (None, Stage::Deletes) => self.pass.stage = Stage::Values,
                (None, Stage::Values) => self.pass.stage = Stage::Notes,
                (None, Stage::Notes) => break,
            }
            self.pass.page = page.into();
        }
        Ok(self.pass.page.pop_front())
    }

    fn write_mark(&mut self, mark: &Key) -> Result<()> {
        let mut copied = self.pass.copied.clone();
        // Another device may open what this one cannot, such as the other side of a halted journal.
        let unreadable = self.read(|owner, former| owner.unreadable(former))?;
        for Place { branch, seq } in self.former.root.local.indexed.places() {
            let seq = unreadable.get(&branch).map_or(seq, |(first, _)| seq.min(first - 1));
            copied.raise(self.former.root.branches[branch].tip.log, seq);
        }
        // It follows every copy. In the main lane, later saves would wait for the large ones.
        let (now_s, copies) =
            (self.owner.home.now.wall_s, self.pass.tips.values().copied().collect());
        self.write(
            (self.pass.stream, Lane::Bulk),
            mark,
            Value::Whole(&encode(&copied)),
            now_s,
            copies,
        )
    }

    /// Deletes a key whose values are all copies of ones that the former journal has deleted.
    fn copy_delete(&mut self, key: &Key) -> Result<()> {
        if self.former_versions(key, Scope::Latest)?.is_empty()
            && let held = versions(self.owner, self.successor, key, Scope::Latest)?
            && !held.is_empty()
            && self.are_outdated(key, &held, &[])?
        {
            let (parents, now_s) = (self.parents_to_replace(&held)?, self.owner.home.now.wall_s);
            self.write((self.pass.stream, Lane::Main), key, Value::Deleted, now_s, parents)?;
            self.pass.count += 1;
        }
        Ok(())
    }

    /// Copies those of a key's `current` values that the successor has never had.
    fn copy_values(&mut self, key: &Key, current: Vec<Version>) -> Result<()> {
        let mut new = Vec::from_iter(current.iter().filter(|it| !self.pass.copied.has(&it.save)));
        if new.is_empty() {
            return Ok(());
        }
        for earlier in versions(self.owner, self.successor, key, Scope::History)? {
            if let Some(index) = self.original_of(&earlier, new.iter().copied())? {
                new.remove(index);
            }
        }
        let held = versions(self.owner, self.successor, key, Scope::Latest)?;
        let replacing = match !new.is_empty() && self.are_outdated(key, &held, &current)? {
            true => Some((new.remove(0), self.parents_to_replace(&held)?)),
            false => None,
        };
        let mut below = Vec::new();
        for (index, version) in new.into_iter().enumerate().rev() {
            let stream = self.pass.stream + 1 + index.min(COPIED_VALUES_MAX - 2) as u32;
            let before = self.copy(stream, key, version, Vec::new())?;
            below.retain(|(earlier, _)| *earlier != stream);
            below.extend(before.map(|head| (stream, head)));
        }
        if let Some((preferred, mut parents)) = replacing {
            // It stays preferred, since it follows all that the others do.
            parents.extend(below.into_iter().map(|(_, head)| head));
            self.copy(self.pass.stream, key, preferred, parents)?;
        }
        Ok(())
    }

    /// Copies another phone's note of a ward. Its revocations would be delivered once this phone
    /// is removed, so they stay behind.
    fn copy_note(&mut self, key: &Key, current: Vec<Version>) -> Result<()> {
        let is_own = key.name.ends_with(&self.owner.home.card()?.contact.key.to_string());
        if !is_own
            && !self.pass.copied.has(&current[0].save)
            && self.owner.newest(self.successor, key)?.is_empty()
            && let Some(note) = Note::read(&self.read(|owner, it| owner.value(it, &current[0]))?)
        {
            let note = encode(&Note { revocations: Vec::new(), ..note });
            let (parents, now_s) = (self.parents_to_replace(&[])?, self.owner.home.now.wall_s);
            self.write((self.pass.stream, Lane::Main), key, Value::Whole(&note), now_s, parents)?;
        }
        Ok(())
    }

    /// Whether each of the successor's `held` values is a copy of one that is no longer `current`.
    fn are_outdated(&mut self, key: &Key, held: &[Version], current: &[Version]) -> Result<bool> {
        if held.is_empty() {
            return Ok(true);
        }
        let history = self.former_versions(key, Scope::History)?;
        for version in held {
            // To name an orphan would settle it (R11).
            if version.state == SaveState::Orphaned
                || self.original_of(version, current)?.is_some()
                || self.original_of(version, &history)?.is_none()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Which of some values of the former journal has the date and the bytes of `copy`.
    fn original_of<'v>(
        &mut self,
        copy: &Version,
        among: impl IntoIterator<Item = &'v Version>,
    ) -> Result<Option<usize>> {
        for (index, it) in among.into_iter().enumerate() {
            let mut is_same =
                it.bytes == copy.bytes && it.saved_s.is_none_or(|at| Some(at) == copy.saved_s);
            for chunk in 0..chunks(it) {
                is_same = is_same
                    && self.former_chunk(it, chunk)?
                        == self.owner.chunk(self.successor, &copy.save, chunk)?.unwrap_or_default();
            }
            if is_same {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    fn parents_to_replace(&mut self, held: &[Version]) -> Result<Vec<Head>> {
        Ok([self.owner.seen(self.successor)?, held.iter().map(|it| it.save).collect()].concat())
    }

    /// Copies one value into `stream`. Returns the fact before its last, if this pass wrote that.
    fn copy(
        &mut self,
        stream: u32,
        key: &Key,
        version: &Version,
        parents: Vec<Head>,
    ) -> Result<Option<Head>> {
        let saved_s = version.saved_s.unwrap_or(self.owner.home.now.wall_s);
        let is_large = chunks(version) > 1;
        let log = (stream, if is_large { Lane::Bulk } else { Lane::Main });
        let (mut spans, mut whole) = (Vec::new(), Vec::new());
        for index in 0..chunks(version) {
            whole = self.former_chunk(version, index)?;
            if is_large {
                let parents = if index == 0 { parents.clone() } else { Vec::new() };
                Span::extend(&mut spans, self.write_fact(log, true, &whole, parents)?.seq);
            }
        }
        let value = match is_large {
            true => Value::Chunks { bytes: version.bytes, spans },
            false => Value::Whole(&whole),
        };
        let before = self.pass.tips.get(&log).copied();
        self.write(log, key, value, saved_s, parents)?;
        self.pass.count += 1;
        Ok(before)
    }

    fn write(
        &mut self,
        log: (u32, Lane),
        key: &Key,
        value: Value<'_>,
        saved_s: u64,
        parents: Vec<Head>,
    ) -> Result<()> {
        let plain = Mutation::encode(key, value, saved_s, Some(&Vec::new()));
        self.write_fact(log, false, &plain, parents).map(drop)
    }

    fn write_fact(
        &mut self,
        log @ (stream, lane): (u32, Lane),
        is_chunk: bool,
        plain: &[u8],
        parents: Vec<Head>,
    ) -> Result<Head> {
        if self.owner.home.keeper.record(self.successor.id)?.device.stream != stream {
            self.owner.home.keeper.record_mut(self.successor.id)?.device.stream = stream;
        }
        // A parent must be stored, and the last log's run may still wait for its signature.
        if self.pass.last_log.replace(log) != Some(log) {
            self.owner.seal(self.successor)?;
        }
        let head = self.owner.write_fact(self.successor, lane, is_chunk, plain, parents, 0)?;
        self.pass.tips.insert(log, head);
        Ok(head)
    }

    fn former_versions(&mut self, key: &Key, scope: Scope) -> Result<Vec<Version>> {
        self.read(|owner, former| versions(owner, former, key, scope))
    }

    fn former_chunk(&mut self, version: &Version, index: u64) -> Result<Vec<u8>> {
        Ok(self
            .read(|owner, former| owner.chunk(former, &version.save, index))?
            .unwrap_or_default())
    }

    fn read<T>(&mut self, read: impl FnOnce(&mut Owner<'_>, &mut Journal) -> T) -> T {
        read(&mut reader_of(self.former, self.owner.home, &mut self.pass.reading), self.former)
    }
}

/// The phone as a device that only reads the `former` journal, and so needs nothing from its peers.
fn reader_of<'a>(former: &Journal, home: &'a mut Home, state: &'a mut OwnerState) -> Owner<'a> {
    Owner { home, heard: Heard { journal: former.id, ..Heard::default() }, state }
}

fn versions(
    owner: &mut Owner<'_>,
    journal: &Journal,
    key: &Key,
    scope: Scope,
) -> Result<Vec<Version>> {
    let newest = owner.newest(journal, key)?;
    owner.reduce(journal, key, newest, scope, COPIED_HISTORY_MAX)
}

fn chunks(version: &Version) -> u64 {
    version.bytes.div_ceil(CHUNK_BYTES as u64)
}
