//! Copying the values of a former identity into its successor (R20).
//!
//! A copy has its original's date, and names it. A device copies each value whose hash the successor
//! does not name, and so never brings back what the owner has since replaced or deleted. It then
//! writes a *mark* with its heads of the former journal.

mod audit;
mod doubts;
mod judging;
mod leftovers;
mod marks;
mod notes;
pub(in crate::node) mod origin;
mod outdated;
mod placing;
mod planning;
mod replaced;
mod tallies;
mod twins;

use std::collections::{BTreeMap, VecDeque};

pub(in crate::node) use self::audit::Audit;
use self::judging::Source;
pub(in crate::node) use self::marks::Copied;
use self::marks::Reach;
use self::origin::SaveId;
use self::placing::Log;
use self::planning::Plan;
use self::replaced::Lists;
use super::values::index::RESERVED;
use super::values::wards;
use super::values::writes::{Keys, Write};
use super::{Owner, OwnerState};
use crate::chain::Beginning;
use crate::journal::{Cut, Journal};
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::node::succession::if_readable;
use crate::rows::Rows;
use crate::{Entry, Error, Head, Key, Lane, LogId, Result, SaveState, Scope, Version};

/// Where a successor keeps its founder's claim.
pub(in crate::node) const CLAIMS: &str = "kinfold:succeeds";
/// How many keys are listed at a time.
const PAGE_KEYS: usize = 4096;
/// A step takes no further key once it has written this much. The store holds it in memory.
const STEP_BYTES: u64 = 4 << 20;
/// A value that fits this many times in the free room crowds out no value in doubt.
const SMALL_VALUE_FITS: u64 = 1000;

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
    lists: Lists,
    /// The former saves that it has found to be replaced.
    replaced: Vec<SaveId>,
    /// Whether a save counts as replaced because a compaction has dropped it.
    heeds_releases: bool,
    /// Whether it sets aside the values that only another phone's pending write has replaced.
    /// Otherwise it leaves those until that phone joins.
    pub sets_aside: bool,
    /// Whether it has left out a put that may yet show again.
    has_passed_over: bool,
    /// The room that it would take to keep the successor's values in doubt.
    doubted_bytes: u64,
    /// How it will fail, if it has left out a new value for want of room to take back the old copy.
    crowded: Option<Error>,
    /// The keys that wait for [`Stage::TakingBack`]. The last goes first, so new values get room before deleted ones.
    deferred: Vec<Entry>,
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
    Doubts,
    Wards,
    /// Taking a copy back takes room, so it comes last.
    TakingBack,
}

const STAGES: [Stage; 5] =
    [Stage::Deletes, Stage::Values, Stage::Doubts, Stage::Wards, Stage::TakingBack];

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
        former: &Journal,
        successor: &Journal,
        copied: Option<Copied>,
    ) -> Result<Pass> {
        let inherited =
            reader_of(former, self.home, &mut OwnerState::new()).firmly_listed(former)?;
        let lists = self.read_lists(successor, inherited)?;
        let heeds_releases = former.has_settled_releases(&mut self.home.rows)?;
        let doubted_bytes = self.doubted_bytes(successor)?;
        Ok(Pass { lists, heeds_releases, doubted_bytes, ..self.begin_review(successor, copied)? })
    }

    /// Begins work that copies no value, and so needs no lists.
    fn begin_review(&mut self, successor: &Journal, copied: Option<Copied>) -> Result<Pass> {
        let stream = self.home.keeper.record(successor.id)?.device.stream;
        Ok(Pass {
            reading: OwnerState::new(),
            copied,
            own: LogId { seat: self.writer(successor)?.number, stream, lane: Lane::Main },
            tips: BTreeMap::new(),
            last_log: None,
            live: self.live(successor)?,
            relied: Cut::default(),
            lists: Lists::default(),
            replaced: Vec::new(),
            heeds_releases: false,
            sets_aside: false,
            has_passed_over: false,
            doubted_bytes: 0,
            crowded: None,
            deferred: Vec::new(),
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
        self.copying(former, successor, pass, |copying| match copying.step() {
            // The owner will make room, maybe by deleting what has just been copied.
            Err(full @ Error::Full { .. }) => if_readable(copying.write_tallies()).and(Err(full)),
            step => step,
        })
    }

    fn copying<T>(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        pass: &mut Pass,
        work: impl FnOnce(&mut Copying<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let reach =
            reader_of(former, self.home, &mut pass.reading).reach(former, pass.copied.as_ref())?;
        let done = work(&mut Copying { owner: self, former, successor, pass, reach });
        self.turn_to_stream(successor, pass.own.stream)?;
        self.seal(successor).and(done)
    }

    /// The values in one of the library's own contexts that are no orphans.
    fn unorphaned(
        &mut self,
        journal: &Journal,
        context: &str,
        prefix: &str,
        scope: Scope,
    ) -> Result<Vec<Version>> {
        let entries = self.entries(journal, context, prefix, None, usize::MAX, scope)?;
        let versions = entries.into_iter().flat_map(|it| it.versions);
        Ok(versions.filter(|it| it.state != SaveState::Orphaned).collect())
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
            match self.next_key()? {
                Some((Stage::Wards, key, current)) => self.copy_note(&key, &current[0])?,
                Some((stage, key, current)) => {
                    let plan = self.plan(&key, current)?;
                    self.pass.has_passed_over |= plan.verdict.has_hidden
                        || !(self.pass.sets_aside || plan.withheld.is_empty());
                    match key.context == doubts::VALUES {
                        true => self.copy_doubt(&key, &plan)?,
                        false => self.copy_key(stage, &key, plan)?,
                    }
                }
                None => {
                    self.copy_removed_notes()?;
                    self.write_tallies()?;
                    self.pass.crowded.take().map_or(Ok(()), Err)?;
                    self.write_lists()?;
                    return self.write_mark().map(|()| true);
                }
            }
        }
        Ok(false)
    }

    /// The next key of the former journal that a successor takes over, with its values.
    fn next_key(&mut self) -> Result<Option<(Stage, Key, Vec<Version>)>> {
        while let Some(Entry { key, versions, .. }) = self.next_entry()? {
            let (stage, is_reserved) = (self.pass.stages[0], key.context.starts_with(RESERVED));
            if match stage {
                Stage::Deletes => {
                    (!is_reserved || key.context == doubts::VALUES)
                        && self.read(|owner, former| latest(owner, former, &key))?.is_empty()
                }
                Stage::Values => !is_reserved,
                Stage::Doubts | Stage::Wards | Stage::TakingBack => true,
            } {
                return Ok(Some((stage, key, versions)));
            }
        }
        Ok(None)
    }

    fn next_entry(&mut self) -> Result<Option<Entry>> {
        while self.pass.page.is_empty()
            && let [stage, later @ ..] = self.pass.stages
        {
            if *stage == Stage::TakingBack {
                return Ok(self.pass.deferred.pop());
            }
            let listed = self.pass.listed.take();
            let after = listed.as_ref();
            let page = self.read(|owner, former| match stage {
                Stage::Deletes => keys_with_deletes(former, &mut owner.home.rows, after),
                Stage::Values => owner.all_entries(former, after, PAGE_KEYS),
                Stage::Doubts | Stage::Wards => {
                    let context =
                        if *stage == Stage::Wards { wards::CONTEXT } else { doubts::VALUES };
                    let after = after.map(|key| key.name.as_str());
                    owner.entries(former, context, "", after, PAGE_KEYS, Scope::Latest)
                }
                Stage::TakingBack => Ok(Vec::new()),
            })?;
            match page.last() {
                Some(last) => self.pass.listed = Some(last.key.clone()),
                None => self.pass.stages = later,
            }
            self.pass.page = page.into();
        }
        Ok(self.pass.page.pop_front())
    }

    fn copy_key(&mut self, stage: Stage, key: &Key, mut plan: Plan) -> Result<()> {
        let stale = self.copies_to_take_back(&plan)?;
        if !stale.is_empty() && stage != Stage::TakingBack {
            let versions = plan.verdict.current.into_iter().map(|it| it.version).collect();
            self.pass.deferred.push(Entry { key: key.clone(), versions, more: false });
            return Ok(());
        }
        let sets_aside = self.pass.sets_aside || !plan.outdated.is_empty();
        let withheld = if sets_aside { std::mem::take(&mut plan.withheld) } else { Vec::new() };
        for source in plan.doubted.iter().chain(&withheld) {
            self.set_aside(key, source)?;
        }
        // Nothing ends before the values that take its place are safe.
        if !plan.withheld.is_empty() {
            (plan.verdict.replaced, plan.outdated, plan.unheard) = Default::default();
        }
        self.pass.replaced.extend(plan.verdict.replaced.iter().map(|it| it.0));
        self.pass.replaced.extend(&plan.outdated);
        if plan.values.is_empty() && !plan.is_safe {
            return Ok(());
        }
        if plan.awaits_doubts {
            (plan.outdated, plan.unheard) = Default::default();
        }
        let parents = match self.check_room_to_take_back(&plan, &stale) {
            Ok(()) => self.take_back_copies(key, &mut plan, stale)?,
            Err(Error::Full { .. } | Error::Refused(_)) if plan.values.is_empty() => Vec::new(),
            // Beside the new value, the old copy would be the one that a read gives.
            Err(full @ Error::Full { .. }) => {
                // A pass that nobody has asked for would be tried again after a refusal.
                let error = if self.pass.sets_aside { no_room_for(key) } else { full };
                self.pass.crowded.get_or_insert(error);
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        self.pass.count += plan.values.len().max((!plan.outdated.is_empty()).into()) as u64;
        let ends = [plan.outdated, plan.unheard].concat();
        self.write_copies(key, &plan.held, &plan.values, &ends, parents)
    }

    /// The copies of values that writes which are not firm have replaced since, each with its original.
    /// Unless such a put is to be copied now, those are only this phone's, and only if the owner has asked.
    fn copies_to_take_back(&mut self, plan: &Plan) -> Result<Vec<(Write, Source)>> {
        let is_new = |put: &Write| plan.values.iter().any(|it| it.version.save.fact == put.fact);
        let (brings_edit, mut stale) = (plan.verdict.infirm.iter().any(is_new), Vec::new());
        let is_asked = self.pass.sets_aside && !plan.awaits_doubts;
        for copy in &plan.held {
            let is_meant = |name: &SaveId| copy.originals().any(|it| it == *name);
            let current = plan.verdict.current.iter().flat_map(|it| &it.names);
            if current.chain(&plan.outdated).any(is_meant)
                || !match self.is_own(copy)? {
                    true => brings_edit || is_asked,
                    false => brings_edit && !self.may_have_missed_removal()?,
                }
            {
                continue;
            }
            let original = plan.verdict.history.iter().find(|it| is_meant(&SaveId::of(it.fact)));
            let original = Vec::from_iter(original.cloned());
            for version in self.read(|owner, former| owner.versions(former, original))? {
                stale.push((copy.clone(), plan.verdict.source(version)));
            }
        }
        Ok(stale)
    }

    /// Whether the successor's founder knew of a former commit that this phone lacks.
    fn may_have_missed_removal(&mut self) -> Result<bool> {
        let claimed = match self.successor.beginning(&mut self.owner.home.rows, 0)? {
            Beginning::Genesis(genesis) => genesis.former,
            Beginning::Commit(_) => None,
        };
        Ok(claimed.is_none_or(|it| it.epoch > self.former.epoch.number))
    }

    fn is_own(&mut self, copy: &Write) -> Result<bool> {
        let mut phone_of = |seat| self.owner.author(self.successor, seat).map(|it| it.0);
        Ok(phone_of(self.successor.seat_at(copy.place))? == phone_of(self.pass.own.seat)?)
    }

    /// Fails unless every value in doubt could still be kept, or the `stale` copies are too small to matter.
    /// The successor holds the value of one twice once it is taken back, and keeping it takes room for a third.
    fn check_room_to_take_back(&mut self, plan: &Plan, stale: &[(Write, Source)]) -> Result<()> {
        if stale.is_empty() {
            return Ok(());
        }
        let stale_bytes: u64 = stale.iter().map(|it| it.1.version.bytes).sum();
        let new_bytes: u64 = plan.values.iter().map(|it| it.version.bytes).sum();
        let spare_bytes = self.pass.doubted_bytes.min(stale_bytes * SMALL_VALUE_FITS);
        self.owner.check_value_fits(self.successor, 2 * stale_bytes + new_bytes + spare_bytes)
    }

    /// Sets aside the originals of the `stale` copies. Plans to end those copies, and returns what that
    /// end must follow.
    fn take_back_copies(
        &mut self,
        key: &Key,
        plan: &mut Plan,
        stale: Vec<(Write, Source)>,
    ) -> Result<Vec<Head>> {
        let mut parents = Vec::new();
        for (copy, original) in stale {
            let doubted = self.owner.doubted_of(self.successor, key)?;
            let mut saves = self.set_aside(key, &original)?;
            // The end cannot overtake a save that is settled, in whatever log.
            for value in doubted {
                let place = self.successor.find(&mut self.owner.home.rows, &value.save)?;
                if place.is_some_and(|it| self.successor.root.settled.has(it)) {
                    saves.retain(|it| *it != value.save);
                }
            }
            if saves.iter().all(|it| self.replaces_nothing(it)) {
                parents.extend(saves);
                plan.outdated.extend(copy.originals());
            }
        }
        Ok(parents)
    }

    fn read<T>(&mut self, read: impl FnOnce(&mut Owner<'_>, &mut Journal) -> T) -> T {
        read(&mut reader_of(self.former, self.owner.home, &mut self.pass.reading), self.former)
    }
}

fn no_room_for(Key { context, name }: &Key) -> Error {
    let context = if context.is_empty() { String::new() } else { format!(" in {context:?}") };
    Error::Refused(format!(
        "a phone that has not joined has replaced {name:?}{context}, and there is no room to set \
         the old value aside: let that phone join, make room, or export all of that key's \
         values and then delete it here"
    ))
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
