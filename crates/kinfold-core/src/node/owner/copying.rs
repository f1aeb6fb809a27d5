//! Copying the values of a former identity into its successor (R20).
//!
//! A copy has its original's date, and names it. A device that has copied all that it holds then
//! writes a *mark* with its heads of the former journal. So another device copies only what lies
//! beyond the marks, and never brings back what the owner has since replaced or deleted.

mod doubts;
pub(in crate::node) mod origin;
mod outdated;
mod twins;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use self::doubts::Doubt;
use self::origin::{ENDS_MAX, Origin, Original, SaveId};
use super::values::body::{Mutation, UNDATED, Value};
use super::values::index::RESERVED;
use super::values::wards::{self, Note};
use super::values::write::Lost;
use super::values::writes::{Keys, Write};
use super::{Owner, OwnerState};
use crate::ids::{decode, encode, encode_into};
use crate::journal::{Cut, Journal, Place};
use crate::limits::{CHUNK_BYTES, COPIED_VALUES_MAX};
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::proposal::Span;
use crate::rows::Rows;
use crate::{Entry, Head, JournalId, Key, Lane, Result, SaveState, Scope, Version};

const MARKS: &str = "kinfold:copied";
/// How many keys are listed at a time.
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
    /// What the successor's marks say, if it has any.
    copied: Option<Copied>,
    /// The stream for copies that replace their key's values. Those above it follow nothing, so
    /// that a copy there stands beside the key's other values.
    stream: u32,
    /// The last fact that it has written in each stream and lane.
    tips: BTreeMap<(u32, Lane), Head>,
    last_log: Option<(u32, Lane)>,
    stages: &'static [Stage],
    /// The keys of the first of those that are listed and not yet copied, and the last that was listed.
    page: VecDeque<Entry>,
    listed: Option<Key>,
    /// How many values and deletes it has copied.
    pub count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Deletes,
    Values,
    /// One of the library's own contexts.
    Reserved(&'static str),
}

const STAGES: [Stage; 5] = [
    Stage::Deletes,
    Stage::Values,
    Stage::Reserved(doubts::NOTES),
    Stage::Reserved(doubts::VALUES),
    Stage::Reserved(wards::CONTEXT),
];

/// How far the marks reach into the former journal that this phone holds.
#[derive(Default)]
struct Reach {
    covered: Cut,
    /// Their heads that it lacks.
    lacked: Vec<Head>,
}

/// One step of a pass.
struct Copying<'a, 'b> {
    owner: &'a mut Owner<'b>,
    former: &'a mut Journal,
    successor: &'a mut Journal,
    pass: &'a mut Pass,
    reach: Reach,
}

impl Reach {
    fn of(copied: Option<&Copied>, former: &Journal, rows: &mut Rows) -> Result<Self> {
        let mut reach = Self::default();
        for head in copied.iter().flat_map(|it| &it.0) {
            let Some(place) = former.find(rows, head)? else {
                reach.lacked.push(*head);
                continue;
            };
            // The start of a fork lies in another branch of the same log.
            let below = former.closure(rows, place)?.ancestors;
            let is_in_log = |it: &Place| former.root.branches[it.branch].tip.log == head.log;
            below.places().filter(is_in_log).for_each(|it| _ = reach.covered.raise(it));
        }
        Ok(reach)
    }

    /// The heads that cover `save` unless their log has forked, which this phone cannot see.
    fn above(&self, save: Head) -> Vec<Head> {
        let may_cover = |it: &Head| *it == save || (it.log == save.log && it.seq > save.seq);
        self.lacked.iter().copied().filter(may_cover).collect()
    }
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
    pub(in crate::node) fn begin_pass(
        &self,
        successor: JournalId,
        copied: Option<Copied>,
    ) -> Result<Pass> {
        Ok(Pass {
            reading: OwnerState::new(),
            copied,
            stream: self.home.keeper.record(successor)?.device.stream,
            tips: BTreeMap::new(),
            last_log: None,
            stages: &STAGES,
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
        self.copying(former, successor, pass, |copying| copying.step())
    }

    fn copying<T>(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        pass: &mut Pass,
        work: impl FnOnce(&mut Copying<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let reach = Reach::of(pass.copied.as_ref(), former, &mut self.home.rows)?;
        let done = work(&mut Copying { owner: self, former, successor, pass, reach });
        let last = pass.tips.keys().map(|(stream, _)| *stream).fold(pass.stream, u32::max);
        self.home.keeper.device_mut(successor.id)?.turn_to_stream(last);
        self.seal(successor).and(done)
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
            match self.pass.stages[0] {
                Stage::Reserved(wards::CONTEXT) => self.copy_note(&key, versions)?,
                Stage::Reserved(_) => self.copy_key(&key, &versions)?,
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
        while self.pass.page.is_empty()
            && let [stage, later @ ..] = self.pass.stages
        {
            let listed = self.pass.listed.take();
            let after = listed.as_ref();
            let page = self.read(|owner, former| match stage {
                Stage::Deletes => keys_with_deletes(former, &mut owner.home.rows, after),
                Stage::Values => owner.all_entries(former, after, PAGE_KEYS),
                Stage::Reserved(context) => {
                    let after = after.map(|key| key.name.as_str());
                    owner.entries(former, context, "", after, PAGE_KEYS, Scope::Latest)
                }
            })?;
            match page.last() {
                Some(last) => self.pass.listed = Some(last.key.clone()),
                None => self.pass.stages = later,
            }
            self.pass.page = page.into();
        }
        Ok(self.pass.page.pop_front())
    }

    fn is_covered(&mut self, save: &Head) -> Result<bool> {
        let (covered, rows) = (&self.reach.covered, &mut self.owner.home.rows);
        Ok(covered.places().next().is_some()
            && self.former.find(rows, save)?.is_some_and(|it| covered.has(it)))
    }

    fn write_mark(&mut self, mark: &Key) -> Result<()> {
        // Another device may open what this one cannot, such as the other side of a halted journal.
        let unreadable = self.read(|owner, former| owner.unreadable(former))?;
        // This mark replaces the device's last, which may have named what its data folder has lost.
        let last_of_logs = BTreeMap::from_iter(self.reach.lacked.iter().map(|it| (it.log, *it)));
        let mut copied = Copied(last_of_logs.into_values().collect());
        for Place { branch, seq } in self.former.root.local.indexed.places() {
            let seq = unreadable.get(&branch).map_or(seq, |(first, _)| seq.min(first - 1));
            if seq > self.former.root.branches[branch].start {
                copied
                    .0
                    .insert(self.former.head_at(&mut self.owner.home.rows, Place { branch, seq })?);
            }
        }
        // It follows every copy. In the main lane, later saves would wait for the large ones.
        let copies = self.pass.tips.values().copied().collect();
        self.write_own(Lane::Bulk, mark, &encode(&copied), copies)
    }

    /// Brings a key in line with its `current` values in the former journal, if that has any write
    /// of it beyond the marks.
    fn copy_key(&mut self, key: &Key, current: &[Version]) -> Result<()> {
        let mut uncovered = Vec::new();
        for version in current {
            uncovered.extend((!self.is_covered(&version.save)?).then_some(version));
        }
        if uncovered.is_empty() && !self.has_uncovered_write(key)? {
            return Ok(());
        }
        let (newest, mut known) = (self.owner.newest(self.successor, key)?, BTreeSet::new());
        self.owner.visit_history(self.successor, key, newest.clone(), |write| {
            known.extend(write.ends(true));
        })?;
        let (held, orphans) = self.owner.current(self.successor, key, newest, Scope::Latest)?;
        let shown = BTreeSet::from_iter(held.iter().chain(&orphans).filter_map(Write::copy_of));
        let mut outdated = BTreeSet::new();
        for original in held.iter().chain(&orphans).filter_map(|it| it.origin.as_ref()?.original) {
            outdated.extend(self.is_replaced(key, &original, true)?.then_some(original.id));
        }
        let (ends, is_behind) = self.compare(key, current, &(&known - &outdated), &shown)?;
        let mut ends = Vec::from_iter(&ends | &outdated);
        let mut values = Vec::new();
        for version in uncovered.into_iter().filter(|it| !known.contains(&SaveId::of(it.save.fact)))
        {
            let above = self.reach.above(version.save);
            match above.is_empty() && !is_behind {
                true => values.push(version),
                false => self.set_aside(version, &Doubt::new(key, version, above))?,
            }
        }
        // Those that show come last, and so go in one fact with what replaces them.
        ends.sort_by_key(|it| shown.contains(it));
        let ends_shown = ends.last().is_some_and(|it| shown.contains(it));
        self.pass.count += values.len().max(ends_shown.into()) as u64;
        self.write_copies(key, &held, &values, &ends)
    }

    fn has_uncovered_write(&mut self, key: &Key) -> Result<bool> {
        let newest = self.read(|owner, former| owner.newest(former, key))?;
        Ok(newest.iter().any(|write| !self.reach.covered.has(write.place)))
    }

    /// Compares the former history of `key` with the saves that are `known` to the successor.
    ///
    /// Returns the replaced puts to end: those that are `shown` there, and those that another device
    /// may be copying now. Also whether a device that has left no mark held saves that this one lacks.
    fn compare(
        &mut self,
        key: &Key,
        current: &[Version],
        known: &BTreeSet<SaveId>,
        shown: &BTreeSet<SaveId>,
    ) -> Result<(BTreeSet<SaveId>, bool)> {
        let (has_mark, mut ends, mut lacked) =
            (self.pass.copied.is_some(), BTreeSet::new(), known.clone());
        // The others wait for the first mark.
        if !has_mark && known.is_empty() {
            return Ok((ends, false));
        }
        current.iter().for_each(|it| _ = lacked.remove(&SaveId::of(it.save.fact)));
        let (former, reach) = (&*self.former, &self.reach);
        let mut reader = reader_of(former, self.owner.home, &mut self.pass.reading);
        let newest = reader.newest(former, key)?;
        reader.visit_history(former, key, newest, |write| {
            let (id, save) = (SaveId::of(write.fact), write.head(former));
            let is_new = !lacked.remove(&id) && !reach.covered.has(write.place);
            if write.bytes.is_some()
                && current.iter().all(|it| it.save != save)
                && (shown.contains(&id) || (is_new && has_mark))
            {
                ends.insert(id);
            }
        })?;
        Ok((ends, !has_mark && !lacked.is_empty()))
    }

    /// Adds `values` to those `held` for `key`, and `ends` some former saves. The first is preferred.
    fn write_copies(
        &mut self,
        key: &Key,
        held: &[Write],
        values: &[&Version],
        ends: &[SaveId],
    ) -> Result<()> {
        let (first, now_s) = (self.pass.stream, self.owner.home.now.wall_s);
        // A write in the device's own stream replaces all that the key has, and dismisses nothing.
        let replaces_all = held.iter().all(|it| {
            (it.bytes.is_none() || it.copy_of().is_some_and(|of| ends.contains(&of)))
                && it.dismissed.as_ref().is_some_and(Vec::is_empty)
        });
        let stream_of = |index: usize| {
            first + (index + usize::from(!replaces_all)).min(COPIED_VALUES_MAX - 1) as u32
        };
        let mut lists = ends.rchunks(ENDS_MAX).map(|it| Origin { original: None, ends: it.into() });
        let Some(origin) = lists.next().or(values.first().map(|_| Origin::default())) else {
            return Ok(());
        };
        for more in lists {
            self.write((first + 1, Lane::Main), (key, Value::Deleted), now_s, &more, Vec::new())?;
        }
        let (mut parents, mut below) = (self.owner.seen(self.successor)?, BTreeMap::new());
        parents.extend(held.iter().map(|it| it.head(self.successor)));
        for (index, value) in values.iter().enumerate().skip(1).rev() {
            let stream = stream_of(index);
            below.insert(stream, self.copy(stream, key, value, Vec::new(), Vec::new())?);
        }
        // It stays preferred, since it follows all that the others do.
        parents.extend(below.into_values().flatten());
        parents.retain(|_| replaces_all);
        match values.first() {
            Some(value) => self.copy(stream_of(0), key, value, origin.ends, parents).map(drop),
            None => self.write(
                (stream_of(0), Lane::Main),
                (key, Value::Deleted),
                now_s,
                &origin,
                parents,
            ),
        }
    }

    /// Saves a value that is in `doubt` where no read of its key finds it, unless that has been done.
    fn set_aside(&mut self, value: &Version, doubt: &Doubt) -> Result<()> {
        let [note, key] = [doubts::NOTES, doubts::VALUES].map(|it| Key::new(it, doubt.name()));
        if self.owner.newest(self.successor, &key)?.is_empty() {
            self.write_own(Lane::Main, &note, &encode(doubt), Vec::new())?;
            let note = self.pass.tips[&(self.pass.stream, Lane::Main)];
            self.copy(self.pass.stream, &key, value, Vec::new(), vec![note])?;
        }
        Ok(())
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
            let parents = self.owner.seen(self.successor)?;
            self.write_own(Lane::Main, key, &note, parents)?;
        }
        Ok(())
    }

    /// Copies one value into `stream`. Returns the fact before its last, if this pass wrote that.
    fn copy(
        &mut self,
        stream: u32,
        key: &Key,
        version: &Version,
        ends: Vec<SaveId>,
        parents: Vec<Head>,
    ) -> Result<Option<Head>> {
        let chunks = version.bytes.div_ceil(CHUNK_BYTES as u64);
        let is_large = chunks > 1;
        let log = (stream, if is_large { Lane::Bulk } else { Lane::Main });
        let (mut spans, mut whole) = (Vec::new(), Vec::new());
        for index in 0..chunks {
            let chunk = self.read(|owner, former| owner.chunk(former, &version.save, index))?;
            whole = chunk.unwrap_or_default();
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
        let origin = Origin { original: Some(Original::of(version.save)), ends };
        self.write(log, (key, value), version.saved_s.unwrap_or(UNDATED), &origin, parents)?;
        Ok(before)
    }

    /// Saves a value of the library's own, which is no copy.
    fn write_own(&mut self, lane: Lane, key: &Key, value: &[u8], parents: Vec<Head>) -> Result<()> {
        let (log, now_s) = ((self.pass.stream, lane), self.owner.home.now.wall_s);
        self.write(log, (key, Value::Whole(value)), now_s, &Origin::default(), parents)
    }

    fn write(
        &mut self,
        log: (u32, Lane),
        (key, value): (&Key, Value<'_>),
        saved_s: u64,
        origin: &Origin,
        parents: Vec<Head>,
    ) -> Result<()> {
        let imprint = self.owner.home.imprint(saved_s);
        let mut plain = Mutation::encode(key, value, imprint, Some(&Vec::new()));
        encode_into(&mut plain, origin);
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
            self.owner.home.keeper.device_mut(self.successor.id)?.turn_to_stream(stream);
        }
        // A parent must be stored, and the last log's run may still wait for its signature.
        if self.pass.last_log.replace(log) != Some(log) {
            self.owner.seal(self.successor)?;
        }
        let head = self.owner.write_fact(self.successor, lane, is_chunk, plain, parents, 0)?;
        self.pass.tips.insert(log, head);
        Ok(head)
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

/// A page of the keys whose last write in some branch is a delete, without their values.
fn keys_with_deletes(
    journal: &Journal,
    rows: &mut Rows,
    after: Option<&Key>,
) -> Result<Vec<Entry>> {
    let (context, name) = after.map_or(("", ""), |it| (&it.context, &it.name));
    let (mut keys, mut page) = (Keys::at(journal, context, name), Vec::new());
    while page.len() < PAGE_KEYS
        && let Some(key) = keys.key(rows)?
    {
        if Some(&key) != after && keys.newest(rows)?.iter().any(|it| it.bytes.is_none()) {
            page.push(Entry { key, versions: Vec::new(), more: false });
        }
        keys.skip();
    }
    Ok(page)
}
