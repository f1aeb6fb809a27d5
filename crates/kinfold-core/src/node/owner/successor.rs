//! Copying the values of a former identity into its successor (R20).
//!
//! A copy has its original's date, and names it. A device copies each [firm](judging) value whose hash the
//! successor does not name, and so never brings back what the owner has since replaced or deleted. Any
//! other write becomes an orphan. The device then writes a *mark* with its heads of the former journal.

mod audit;
mod batches;
pub(in crate::node::owner) mod doubts;
mod grounds;
mod judging;
pub(in crate::node::owner) mod kept;
mod leftovers;
mod look;
mod marks;
mod notes;
pub(in crate::node) mod origin;
mod outdated;
mod placing;
mod planning;
mod replaced;
mod tallies;
pub(in crate::node::owner) mod ties;
mod twins;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(in crate::node) use self::audit::Audit;
use self::batches::Batches;
use self::doubts::is_aside;
use self::judging::Source;
pub(in crate::node) use self::marks::Copied;
use self::marks::Reach;
use self::origin::SaveId;
use self::placing::Log;
use self::planning::Plan;
use self::replaced::Lists;
use self::ties::Ties;
use super::carry::STEP_BYTES;
use super::values::index::RESERVED;
use super::values::wards;
use super::values::writes::{Keys, Write};
use super::{Owner, OwnerState};
use crate::journal::{Cut, Journal};
use crate::node::Env;
use crate::node::env::heard::Heard;
use crate::node::succession::if_readable;
use crate::rows::Rows;
use crate::{Entry, Error, Head, Key, Lane, LogId, Result, SaveState, Scope, Version};

/// Where a successor keeps its founder's claim.
pub(in crate::node) const CLAIMS: &str = "kinfold:succeeds";
/// How many keys are listed at a time. A wake's step plans as many, in about a twentieth of a second.
const PAGE_KEYS: usize = 4096;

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
    /// Whether it has left out a write that may yet turn firm.
    has_passed_over: bool,
    /// The keys whose delete is not firm, or is of a batch. Their values take room, and so wait for [`Stage::Values`].
    undeleted: Vec<Entry>,
    batches: Batches,
    /// The writes that are not firm. They may be a thief's, and so get room last. Each has its plan's `knows_all`.
    orphans: VecDeque<(Key, Source, bool)>,
    /// What the orphans of each batch need, unless their keys are vacated.
    ties: BTreeMap<Head, Ties>,
    /// The lists of tied keys that it has saved.
    tied_keys: BTreeSet<SaveId>,
    /// The keys that it plans, if a [`look`] has spared it the others.
    only: Option<BTreeSet<Key>>,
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
    /// What the former journal has set aside in this context.
    Aside(&'static str),
    Wards,
}

const STAGES: [Stage; 5] = [
    Stage::Deletes,
    Stage::Values,
    Stage::Aside(doubts::VALUES),
    Stage::Aside(doubts::DELETES),
    Stage::Wards,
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
        let mut owner = reader_of(former, self.env, state);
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
            reader_of(former, self.env, &mut OwnerState::new()).firmly_listed(former)?;
        let lists = self.read_lists(successor, inherited)?;
        let heeds_releases = former.has_settled_releases(&mut self.env.rows)?;
        Ok(Pass { lists, heeds_releases, ..self.begin_review(successor, copied)? })
    }

    /// Begins work that copies no value, and so needs no lists.
    fn begin_review(&mut self, successor: &Journal, copied: Option<Copied>) -> Result<Pass> {
        let stream = self.env.vault.record(successor.id)?.device.stream;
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
            has_passed_over: false,
            undeleted: Vec::new(),
            batches: Batches::default(),
            orphans: VecDeque::new(),
            ties: BTreeMap::new(),
            tied_keys: BTreeSet::new(),
            only: None,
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
            // The owner will make room, maybe by deleting what has just been copied. No compaction drops a copy
            // before it is tallied, so if this fails too, that only waits for the next survey's tally.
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
            reader_of(former, self.env, &mut pass.reading).reach(former, pass.copied.as_ref())?;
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
        if self.env.vault.record(journal.id)?.device.stream != stream {
            self.env.vault.device_mut(journal.id)?.turn_to_stream(stream);
        }
        Ok(())
    }
}

impl Copying<'_, '_> {
    fn step(&mut self) -> Result<bool> {
        let full_bytes = self.successor.root.bytes + STEP_BYTES;
        while self.successor.root.bytes < full_bytes {
            if self.step_batches()? {
                continue;
            }
            match self.next_key()? {
                Some((Stage::Wards, key, shown)) => self.copy_note(&key, &shown[0])?,
                Some((stage, key, shown)) => {
                    let plan = self.plan(&key, shown)?;
                    self.pass.has_passed_over |= plan.passes_over;
                    let brings_batch = plan.brings_batch();
                    if is_aside(&key) {
                        self.copy_doubt(&key, &plan)?;
                    } else if stage == Stage::Deletes && (brings_batch || !plan.values.is_empty()) {
                        self.pass.undeleted.push(Entry { key, versions: Vec::new(), more: false });
                    } else if brings_batch {
                        self.begin_batches(key)?;
                    } else {
                        self.copy_key(&key, plan)?;
                    }
                }
                None => match self.pass.orphans.pop_front() {
                    Some((key, write, knows_all)) => {
                        self.set_open_aside(&key, &write, knows_all)?
                    }
                    None => {
                        self.copy_removed_notes()?;
                        self.write_tallies()?;
                        self.write_lists()?;
                        return self.write_mark().map(|()| true);
                    }
                },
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
                    (!is_reserved || is_aside(&key))
                        && self.read(|owner, former| latest(owner, former, &key))?.is_empty()
                }
                Stage::Values => !is_reserved,
                Stage::Aside(_) | Stage::Wards => true,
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
            let listed = self.pass.listed.take();
            let after = listed.as_ref();
            let only =
                self.pass.only.as_ref().map(|keys| {
                    Vec::from_iter(keys.iter().filter(|it| Some(*it) > after).cloned())
                });
            let page = self.read(|owner, former| {
                if let (Some(keys), Stage::Deletes | Stage::Values) = (only, stage) {
                    return entries_of(owner, former, keys, *stage == Stage::Values);
                }
                let context = match stage {
                    Stage::Deletes => {
                        return keys_with_deletes(former, &mut owner.env.rows, after);
                    }
                    Stage::Values => return owner.all_entries(former, after, PAGE_KEYS),
                    Stage::Aside(context) => context,
                    Stage::Wards => wards::CONTEXT,
                };
                let after = after.map(|key| key.name.as_str());
                owner.entries(former, context, "", after, PAGE_KEYS, Scope::Latest)
            })?;
            self.pass.listed = page.last().map(|last| last.key.clone());
            self.pass.page = page.into();
            if self.pass.listed.is_none() {
                self.pass.stages = later;
                self.pass.page.extend(self.pass.undeleted.drain(..));
            }
        }
        Ok(self.pass.page.pop_front())
    }

    fn copy_key(&mut self, key: &Key, mut plan: Plan) -> Result<()> {
        for value in &plan.doubted {
            self.set_aside(key, value)?;
        }
        self.pass
            .orphans
            .extend(plan.orphans.into_iter().map(|it| (key.clone(), it, plan.knows_all)));
        self.pass.replaced.extend(&plan.verdict.replaced);
        self.pass.replaced.extend(plan.verdict.deletes.iter().chain(&plan.outdated));
        // Nothing ends before the values that take its place are safe.
        if plan.values.is_empty() && !plan.is_safe {
            return Ok(());
        }
        if plan.awaits_doubts || !plan.vacating.is_empty() {
            (plan.outdated, plan.unheard) = Default::default();
        }
        self.pass.count += plan.values.len().max((!plan.outdated.is_empty()).into()) as u64;
        self.write_copies(key, &plan.held, &plan.values, &[plan.outdated, plan.unheard].concat())
    }

    /// Visits each write of `key` in the former journal.
    fn visit_former(&mut self, key: &Key, visit: impl FnMut(&Write)) -> Result<()> {
        self.read(|owner, former| {
            let newest = owner.newest(former, key)?;
            owner.visit_history(former, key, newest, visit)
        })
    }

    fn read<T>(&mut self, read: impl FnOnce(&mut Owner<'_>, &mut Journal) -> T) -> T {
        read(&mut reader_of(self.former, self.owner.env, &mut self.pass.reading), self.former)
    }
}

/// The phone as a device that only reads the `former` journal, and so needs nothing from its peers.
fn reader_of<'a>(former: &Journal, env: &'a mut Env, state: &'a mut OwnerState) -> Owner<'a> {
    Owner { env, heard: Heard { journal: former.id, ..Heard::default() }, state }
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
    let page = page_of_keys(journal, rows, after, |it| it.iter().any(|it| it.bytes.is_none()))?;
    Ok(page.into_iter().map(|(key, _)| Entry { key, versions: Vec::new(), more: false }).collect())
}

/// A page of the keys that come `after` one, with their last write in each branch if that `is_wanted`.
fn page_of_keys(
    journal: &Journal,
    rows: &mut Rows,
    after: Option<&Key>,
    is_wanted: impl Fn(&[Write]) -> bool,
) -> Result<Vec<(Key, Vec<Write>)>> {
    let (context, name) = after.map_or(("", ""), |it| (&it.context, &it.name));
    let (mut keys, mut page) = (Keys::at(journal, context, name), Vec::new());
    while page.len() < PAGE_KEYS
        && let Some(key) = keys.key(rows)?
    {
        if Some(&key) != after
            && let newest = keys.newest(rows)?
            && is_wanted(&newest)
        {
            page.push((key, newest));
        }
        keys.skip();
    }
    Ok(page)
}

/// Those of `keys` that have values, or else those that have none.
fn entries_of(
    owner: &mut Owner<'_>,
    journal: &Journal,
    keys: Vec<Key>,
    have_values: bool,
) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for key in keys {
        let versions = latest(owner, journal, &key)?;
        if versions.is_empty() != have_values {
            entries.push(Entry { key, versions, more: false });
        }
    }
    Ok(entries)
}
