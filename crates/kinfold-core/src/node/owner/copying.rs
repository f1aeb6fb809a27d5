//! Copying the values of a former identity into its successor (R20).
//!
//! A copy is an ordinary fact with the original's date. A device that has copied all that it holds
//! then writes a *mark* with its heads of the former journal. So another device copies only what lies
//! beyond the marks, and never brings back what the owner has since replaced or deleted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::values::body::{Mutation, UNDATED, Value};
use super::values::index::RESERVED;
use super::values::wards::{self, Note};
use super::values::write::Lost;
use super::{Owner, OwnerState};
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal, Place};
use crate::limits::{CHUNK_BYTES, COPIED_VALUES_MAX};
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::proposal::Span;
use crate::{Entry, Head, JournalId, Key, Lane, Result, SaveState, Scope, Version};

const MARKS: &str = "kinfold:copied";
/// A mark names this many facts below its tips at most, for a device that does not hold those tips.
const LOWER_HEADS_MAX: usize = 512;
/// How many keys, or versions of one, are listed at a time.
const PAGE_KEYS: usize = 4096;
/// A step takes no further key once it has written this much. The store holds it in memory.
const STEP_BYTES: u64 = 4 << 20;

/// Facts of the former journal up to which a device has copied their logs. A position would not do,
/// since a log may have forked (R2).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node) struct Copied(BTreeSet<Head>);

/// One pass over the former journal, in steps that are each committed.
pub(in crate::node) struct Pass {
    /// What the device keeps in memory is of one journal, so the former one has its own.
    reading: OwnerState,
    copied: Copied,
    /// The facts held here that those marks cover, once the first step has looked.
    covered: Option<Cut>,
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

/// Which journal a value is in.
#[derive(Clone, Copy)]
enum Side {
    Former,
    Successor,
}

/// One step of a pass.
struct Copying<'a, 'b> {
    owner: &'a mut Owner<'b>,
    former: &'a mut Journal,
    successor: &'a mut Journal,
    pass: &'a mut Pass,
}

impl Copied {
    /// Whether a mark names this very fact. A device's own mark names each tip that it has copied.
    pub fn has(&self, head: &Head) -> bool {
        self.0.contains(head)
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
                let Copied(heads) = decode(&self.value(successor, mark)?).unwrap_or_default();
                let Copied(all) = copied.get_or_insert_default();
                all.extend(heads);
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
            covered: None,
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
        if self.pass.covered.is_none() {
            self.pass.covered = Some(self.find_covered()?);
        }
        let full_bytes = self.successor.root.bytes + STEP_BYTES;
        while self.successor.root.bytes < full_bytes {
            let Some(Entry { key, versions, .. }) = self.next_entry()? else {
                return self.write_mark(&mark).map(|()| true);
            };
            match self.pass.stage {
                Stage::Notes => self.copy_note(&key, versions)?,
                _ if key.context.starts_with(RESERVED) => {}
                Stage::Values => self.copy_key(&key, &versions)?,
                Stage::Deletes => {
                    if self.read(|owner, former| latest(owner, former, &key))?.is_empty() {
                        self.copy_key(&key, &[])?;
                    }
                }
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

    fn find_covered(&mut self) -> Result<Cut> {
        let (former, rows, mut covered) =
            (&*self.former, &mut self.owner.home.rows, Cut::default());
        for head in &self.pass.copied.0 {
            let Some(place) = former.find(rows, head)? else { continue };
            // The start of a fork lies in another branch of the same log.
            let below = former.closure(rows, place)?.ancestors;
            let is_in_log = |it: &Place| former.root.branches[it.branch].tip.log == head.log;
            below.places().filter(is_in_log).for_each(|it| _ = covered.raise(it));
        }
        Ok(covered)
    }

    fn is_covered(&mut self, save: &Head) -> Result<bool> {
        let Some(covered) = self.pass.covered.as_ref().filter(|it| it.places().next().is_some())
        else {
            return Ok(false);
        };
        Ok(self.former.find(&mut self.owner.home.rows, save)?.is_some_and(|it| covered.has(it)))
    }

    fn write_mark(&mut self, mark: &Key) -> Result<()> {
        // Another device may open what this one cannot, such as the other side of a halted journal.
        let unreadable = self.read(|owner, former| owner.unreadable(former))?;
        let (former, rows) = (&*self.former, &mut self.owner.home.rows);
        let (mut tips, mut lower) = (Vec::new(), Vec::new());
        for Place { branch, seq } in former.root.local.indexed.places() {
            let top = unreadable.get(&branch).map_or(seq, |(first, _)| seq.min(first - 1));
            let start = former.root.branches[branch].start;
            let settled = former.root.settled.get(branch).clamp(start, top.max(start));
            // Another device most likely holds a log up to its settled part, or to a fact near its tip.
            let depths =
                (1..=LOWER_HEADS_MAX as u64).map(|depth| (depth, top.saturating_sub(depth)));
            let below = [(0, settled)].into_iter().chain(depths).filter(|(_, seq)| *seq > start);
            lower.extend(below.map(|(depth, seq)| (depth, Place { branch, seq })));
            tips.extend((top > start).then_some(Place { branch, seq: top }));
        }
        lower.sort_by_key(|(depth, _)| *depth);
        tips.extend(lower.into_iter().take(LOWER_HEADS_MAX).map(|(_, place)| place));
        let heads = tips.into_iter().map(|place| former.head_at(rows, place));
        let mut copied = Copied(heads.collect::<Result<_>>()?);
        // This mark replaces the device's last, which may have named what its data folder has lost.
        let lacked = former.not_held(rows, &Vec::from_iter(self.pass.copied.0.iter().copied()))?;
        let last_of_logs = BTreeMap::from_iter(lacked.into_iter().map(|head| (head.log, head)));
        copied.0.extend(last_of_logs.into_values());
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

    /// Brings a key in line with its `current` values in the former journal, if that has any write
    /// of it beyond the marks.
    fn copy_key(&mut self, key: &Key, current: &[Version]) -> Result<()> {
        let mut values = Vec::new();
        for version in current {
            if !self.is_covered(&version.save)? {
                values.push((Side::Former, version));
            }
        }
        if values.is_empty() && !self.has_uncovered_write(key)? {
            return Ok(());
        }
        for index in (0..values.len()).rev() {
            if self.is_in_history(Side::Successor, key, values[index])? {
                values.remove(index);
            }
        }
        let (held, mut kept) = (latest(self.owner, self.successor, key)?, Vec::new());
        for version in &held {
            let copy = (Side::Successor, version);
            if self.has_twin(Side::Former, current, copy)?
                || !self.is_in_history(Side::Former, key, copy)?
            {
                kept.push(copy);
            }
        }
        // To name an orphan would settle it (R11).
        let has_orphan = held.iter().any(|it| it.state == SaveState::Orphaned);
        let is_outdated = kept.len() < held.len() && !has_orphan;
        self.pass.count += values.len().max(is_outdated.into()) as u64;
        if is_outdated {
            // A write replaces all of a key's values or none, so those that stay are saved again.
            let is_preferred = kept.first().is_some_and(|(_, it)| it.save == held[0].save);
            let place = if is_preferred { 0 } else { values.len() };
            values.splice(place..place, kept);
        }
        match is_outdated || (held.is_empty() && !values.is_empty()) {
            true => self.replace(key, &held, &values),
            false => self.add_beside(key, &values).map(drop),
        }
    }

    fn has_uncovered_write(&mut self, key: &Key) -> Result<bool> {
        let newest = self.read(|owner, former| owner.newest(former, key))?;
        Ok(newest
            .iter()
            .any(|write| !self.pass.covered.as_ref().is_some_and(|it| it.has(write.place))))
    }

    /// Gives `key` these `values` in place of those `held`. The first is preferred.
    fn replace(&mut self, key: &Key, held: &[Version], values: &[(Side, &Version)]) -> Result<()> {
        let (mut parents, stream) = (self.parents_to_replace(held)?, self.pass.stream);
        let Some((preferred, others)) = values.split_first() else {
            let now_s = self.owner.home.now.wall_s;
            return self.write((stream, Lane::Main), key, Value::Deleted, now_s, parents);
        };
        // It stays preferred, since it follows all that the others do.
        parents.extend(self.add_beside(key, others)?);
        self.copy(stream, key, *preferred, parents).map(drop)
    }

    /// Adds `values` in logs that follow nothing. Returns the facts that come before them there.
    fn add_beside(&mut self, key: &Key, values: &[(Side, &Version)]) -> Result<Vec<Head>> {
        let mut below = BTreeMap::new();
        for (index, value) in values.iter().enumerate().rev() {
            let stream = self.pass.stream + 1 + index.min(COPIED_VALUES_MAX - 2) as u32;
            below.insert(stream, self.copy(stream, key, *value, Vec::new())?);
        }
        Ok(below.into_values().flatten().collect())
    }

    /// Copies another phone's note of a ward. Its revocations would be delivered once this phone
    /// is removed, so they stay behind.
    fn copy_note(&mut self, key: &Key, current: Vec<Version>) -> Result<()> {
        let is_own = key.name.ends_with(&self.owner.home.card()?.contact.key.to_string());
        if !is_own
            && !self.is_covered(&current[0].save)?
            && self.owner.newest(self.successor, key)?.is_empty()
            && let Some(note) = Note::read(&self.read(|owner, it| owner.value(it, &current[0]))?)
        {
            let note = encode(&Note { revocations: Vec::new(), ..note });
            let (parents, now_s) = (self.parents_to_replace(&[])?, self.owner.home.now.wall_s);
            self.write((self.pass.stream, Lane::Main), key, Value::Whole(&note), now_s, parents)?;
        }
        Ok(())
    }

    /// Whether the history of `key` on that `side` has a twin of `value`.
    fn is_in_history(&mut self, side: Side, key: &Key, value: (Side, &Version)) -> Result<bool> {
        let mut after = None;
        loop {
            let page = self.read_on(side, |owner, journal| {
                let newest = owner.newest(journal, key)?;
                let puts = owner.earlier_puts(journal, key, newest, after.as_ref(), PAGE_KEYS)?;
                owner.versions(journal, puts)
            })?;
            let is_found = self.has_twin(side, &page, value)?;
            if is_found || page.len() < PAGE_KEYS {
                return Ok(is_found);
            }
            after = page.last().map(|last| last.save);
        }
    }

    /// Whether one of some `versions` on that `side` has the date and the bytes of `value`.
    fn has_twin(
        &mut self,
        side: Side,
        versions: &[Version],
        value: (Side, &Version),
    ) -> Result<bool> {
        for version in versions {
            let mut is_same = (version.bytes, version.saved_s) == (value.1.bytes, value.1.saved_s);
            for index in 0..chunks(version) {
                is_same =
                    is_same && self.chunk((side, version), index)? == self.chunk(value, index)?;
            }
            if is_same {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn parents_to_replace(&mut self, held: &[Version]) -> Result<Vec<Head>> {
        Ok([self.owner.seen(self.successor)?, held.iter().map(|it| it.save).collect()].concat())
    }

    /// Copies one value into `stream`. Returns the fact before its last, if this pass wrote that.
    fn copy(
        &mut self,
        stream: u32,
        key: &Key,
        (side, version): (Side, &Version),
        parents: Vec<Head>,
    ) -> Result<Option<Head>> {
        let saved_s = version.saved_s.unwrap_or(UNDATED);
        let is_large = chunks(version) > 1;
        let log = (stream, if is_large { Lane::Bulk } else { Lane::Main });
        let (mut spans, mut whole) = (Vec::new(), Vec::new());
        for index in 0..chunks(version) {
            whole = self.chunk((side, version), index)?;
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
        let imprint = self.owner.home.imprint(saved_s);
        let plain = Mutation::encode(key, value, imprint, Some(&Vec::new()));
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

    fn chunk(&mut self, (side, version): (Side, &Version), index: u64) -> Result<Vec<u8>> {
        let chunk = self.read_on(side, |owner, journal| owner.chunk(journal, &version.save, index));
        Ok(chunk?.unwrap_or_default())
    }

    fn read_on<T>(
        &mut self,
        side: Side,
        read: impl FnOnce(&mut Owner<'_>, &mut Journal) -> T,
    ) -> T {
        match side {
            Side::Former => self.read(read),
            Side::Successor => read(self.owner, self.successor),
        }
    }

    fn read<T>(&mut self, read: impl FnOnce(&mut Owner<'_>, &mut Journal) -> T) -> T {
        read(&mut reader_of(self.former, self.owner.home, &mut self.pass.reading), self.former)
    }
}

/// The phone as a device that only reads the `former` journal, and so needs nothing from its peers.
fn reader_of<'a>(former: &Journal, home: &'a mut Home, state: &'a mut OwnerState) -> Owner<'a> {
    Owner { home, heard: Heard { journal: former.id, ..Heard::default() }, state }
}

fn latest(owner: &mut Owner<'_>, journal: &Journal, key: &Key) -> Result<Vec<Version>> {
    let newest = owner.newest(journal, key)?;
    owner.reduce(journal, key, newest, Scope::Latest, 0)
}

fn chunks(version: &Version) -> u64 {
    version.bytes.div_ceil(CHUNK_BYTES as u64)
}
