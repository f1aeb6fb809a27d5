//! Copying the values of a former identity into its successor (R20).
//!
//! A copy has its original's date, and names it. A device that has copied all that it holds then
//! writes a *mark* with its heads of the former journal. So another device copies only what lies
//! beyond the marks, and never brings back what the owner has since replaced or deleted.

mod doubts;
mod marks;
pub(in crate::node) mod origin;
mod outdated;
mod placing;
mod replaced;
mod twins;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::doubts::Doubt;
pub(in crate::node) use self::marks::Copied;
use self::marks::Reach;
use self::origin::SaveId;
use self::placing::{Log, OWN};
use super::values::index::RESERVED;
use super::values::wards::{self, Note};
use super::values::writes::{Keys, Write};
use super::{Owner, OwnerState};
use crate::ids::encode;
use crate::journal::{Cut, Journal};
use crate::limits::WARD_NOTES_MAX;
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::rows::Rows;
use crate::{Entry, Head, Key, Lane, LogId, Result, Scope, Version};

/// Where a successor keeps its founder's claim.
pub(in crate::node) const CLAIMS: &str = "kinfold:succeeds";
/// How many keys are listed at a time.
const PAGE_KEYS: usize = 4096;
/// A step takes no further key once it has written this much. The store holds it in memory.
const STEP_BYTES: u64 = 4 << 20;

/// One pass over the former journal, in steps that are each committed.
pub(in crate::node) struct Pass {
    /// What the device keeps in memory is of one journal, so the former one has its own.
    reading: OwnerState,
    /// What the successor's marks say, if it has any.
    copied: Option<Copied>,
    /// The device's own main log.
    own: LogId,
    /// The last fact that it has written in each log.
    tips: BTreeMap<Log, Head>,
    last_log: Option<Log>,
    /// The successor's facts that are no orphans.
    live: Cut,
    /// Those of them that have spared it a copy.
    relied: Cut,
    /// The former saves beyond the marks that it has found to be replaced.
    replaced: Vec<SaveId>,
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

/// One step of a pass.
struct Copying<'a, 'b> {
    owner: &'a mut Owner<'b>,
    former: &'a mut Journal,
    successor: &'a mut Journal,
    pass: &'a mut Pass,
    reach: Reach,
}

impl Owner<'_> {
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
        &mut self,
        successor: &Journal,
        copied: Option<Copied>,
    ) -> Result<Pass> {
        let stream = self.home.keeper.record(successor.id)?.device.stream;
        Ok(Pass {
            reading: OwnerState::new(),
            copied,
            own: LogId { seat: self.writer(successor)?.number, stream, lane: Lane::Main },
            tips: BTreeMap::new(),
            last_log: None,
            live: self.live(successor)?,
            relied: Cut::default(),
            replaced: Vec::new(),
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
        self.turn_to_stream(successor, pass.own.stream)?;
        self.seal(successor).and(done)
    }

    fn turn_to_stream(&mut self, journal: &Journal, stream: u32) -> Result<()> {
        if self.home.keeper.record(journal.id)?.device.stream != stream {
            self.home.keeper.device_mut(journal.id)?.turn_to_stream(stream);
        }
        Ok(())
    }
}

impl Copying<'_, '_> {
    fn step(&mut self) -> Result<bool> {
        let full_bytes = self.successor.root.bytes + STEP_BYTES;
        while self.successor.root.bytes < full_bytes {
            let Some(Entry { key, versions, .. }) = self.next_entry()? else {
                self.copy_removed_notes()?;
                self.write_lists()?;
                return self.write_mark().map(|()| true);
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
        self.note_replaced(key, current)?;
        let newest = self.owner.newest(self.successor, key)?;
        let (held, orphans) =
            self.owner.current(self.successor, key, newest.clone(), Scope::Latest)?;
        let known = self.rely_on_copies(key, newest, &held)?;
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

    /// The former saves of `key` that the successor has copied or ended, given its `newest` writes
    /// there and those `held`. An orphan never settles, so it counts only if the owner has dismissed it.
    fn rely_on_copies(
        &mut self,
        key: &Key,
        newest: Vec<Write>,
        held: &[Write],
    ) -> Result<BTreeSet<SaveId>> {
        let (successor, pass, mut known) = (&*self.successor, &mut *self.pass, BTreeSet::new());
        self.owner.visit_history(successor, key, newest, |write| {
            let ground = match pass.live.has(write.place) {
                true => Some(write),
                false => held.iter().find(|it| it.lists(&write.stretch(successor))),
            };
            if let Some(ground) = ground.filter(|_| write.origin.is_some()) {
                known.extend(write.ends(true));
                pass.relied.raise(ground.place);
            }
        })?;
        Ok(known)
    }

    /// Whether the successor has a write of `key` that is no orphan. If so, the mark will follow it.
    fn rely_on_key(&mut self, key: &Key) -> Result<bool> {
        let mut is_written = false;
        for newest in self.owner.newest(self.successor, key)? {
            let live = self.owner.write_within(self.successor, key, &newest, &self.pass.live)?;
            is_written |= live.inspect(|it| _ = self.pass.relied.raise(it.place)).is_some();
        }
        Ok(is_written)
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

    /// Saves a value that is in `doubt` where no read of its key finds it, unless that has been done.
    fn set_aside(&mut self, value: &Version, doubt: &Doubt) -> Result<()> {
        let [note, key] = [doubts::NOTES, doubts::VALUES].map(|it| Key::new(it, doubt.name()));
        if !self.rely_on_key(&key)? {
            self.owner.check_value_fits(self.successor, value.bytes)?;
            let note = self.write_own(Lane::Main, &note, &encode(doubt), Vec::new())?;
            self.copy(OWN, &key, value, &[], vec![note])?;
        }
        Ok(())
    }

    /// Copies another phone's note of a ward. Its revocations would be delivered once this phone
    /// is removed, so they stay behind.
    fn copy_note(&mut self, key: &Key, current: Vec<Version>) -> Result<()> {
        let is_own = key.name.ends_with(&self.owner.home.card()?.contact.key.to_string());
        if !is_own
            && !self.is_covered(&current[0].save)?
            && !self.rely_on_key(key)?
            && let Some(note) = Note::read(&self.read(|owner, it| owner.value(it, &current[0]))?)
        {
            let note = encode(&Note { revocations: Vec::new(), ..note });
            let parents = self.owner.seen(self.successor)?;
            self.write_own(Lane::Main, key, &note, parents)?;
        }
        Ok(())
    }

    /// Copies the notes of removed devices whole, so that the successor goes on revoking their seats.
    fn copy_removed_notes(&mut self) -> Result<()> {
        for first in (0..).step_by(WARD_NOTES_MAX) {
            let (saves, _) = self.read(|owner, former| owner.removed_notes(former, first))?;
            if saves.is_empty() {
                break;
            }
            for save in saves {
                let Some(note) = self.read(|owner, former| owner.note(former, &save))? else {
                    continue;
                };
                let key = Key::new(wards::INHERITED, format!("{:.32}", save.fact));
                if !note.revocations.is_empty() && !self.rely_on_key(&key)? {
                    self.write_own(Lane::Main, &key, &encode(&note), Vec::new())?;
                }
            }
        }
        Ok(())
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
