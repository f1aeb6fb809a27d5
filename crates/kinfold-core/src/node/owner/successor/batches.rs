//! A pass brings a batch whole (R1, R20).
//!
//! The copies and ends of a batch's keys are a batch again: one run behind all their chunks, with the notes of
//! any other. Batches that share keys are one run if they fit. If not, the latest goes first, and each
//! descends from the copies of whatever has replaced a part of it.
//!
//! A key that cannot be in such a run is *parted* from its batch. Only the pass's list then ends what a batch
//! has deleted there, and that follows all the copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::placing::WRITE_BYTES_MAX;
use super::planning::Plan;
use super::{Copying, latest};
use crate::journal::Place;
use crate::limits::{BATCH_KEYS_MAX, CHUNK_BYTES, RUN_BYTES_FULL, VALUE_BYTES_MAX};
use crate::node::owner::values::body::Mutation;
use crate::node::owner::values::index::RESERVED;
use crate::{Head, Key, Result, Version};

/// How far a pass has come with the batches that share keys.
#[derive(Default)]
pub(super) struct Batches {
    /// Keys with the values that they show. Each waits for those that come after it here.
    pub waiting: Vec<(Key, Vec<Version>)>,
    /// A key that is needed while it waits is in a circle, and all of that is one run.
    has_waited: BTreeSet<Key>,
    /// The keys whose batches are not all one run.
    loose: BTreeSet<Key>,
    /// Those of them that are copied or parted, with the facts that make each safe if a run may follow those.
    ahead: BTreeMap<Key, Option<Vec<Head>>>,
}

/// Which of its batches a key ties to its run.
#[derive(Clone, Copy, PartialEq)]
enum Ties {
    All,
    Last,
}

/// The keys of one run.
#[derive(Default)]
struct Group {
    plans: BTreeMap<Key, Plan>,
    /// Those that are still to plan.
    next: BTreeSet<Key>,
    /// The other keys of its batches that must go ahead, each with the length of its history.
    needed: BTreeMap<Key, usize>,
    /// The facts of those that have.
    behind: Vec<Head>,
    is_parted: bool,
}

impl Group {
    fn into_keys(self) -> impl Iterator<Item = Key> {
        self.plans.into_keys().chain(self.next)
    }
}

impl Copying<'_, '_> {
    /// Whether `plan` brings a part of a batch.
    pub(super) fn brings_batch(&self, key: &Key, plan: &Plan) -> bool {
        !plan.batches.is_empty() && plan.has_writes() && !self.pass.batches.ahead.contains_key(key)
    }

    /// Copies `key` with all that its batches tie to it, or has it wait for the keys that must go ahead.
    pub(super) fn copy_batch(&mut self, key: Key, shown: Vec<Version>) -> Result<()> {
        let is_ahead = !self.pass.batches.waiting.is_empty();
        if is_ahead && self.pass.batches.ahead.contains_key(&key) {
            return Ok(());
        }
        self.review_live()?;
        let mut group = self.gather(&key, Ties::All)?;
        let is_loose = group.is_parted || is_ahead;
        if is_loose {
            self.pass.batches.loose.extend(group.into_keys());
            group = self.gather(&key, Ties::Last)?;
        }
        if !(group.is_parted || group.needed.is_empty())
            && self.pass.batches.has_waited.insert(key.clone())
        {
            self.pass.batches.waiting.push((key, shown));
            // An app's index is in every batch, and would be planned for each until it has gone.
            let mut needed = Vec::from_iter(group.needed);
            needed.sort_by_key(|(_, writes)| *writes);
            for (key, _) in needed {
                let shown = self.read(|owner, former| latest(owner, former, &key))?;
                self.pass.batches.waiting.push((key, shown));
            }
            return Ok(());
        }
        let is_whole = self.write_group(group, is_loose)?;
        let mut rest = self.plan(&key, shown.clone())?;
        match is_ahead {
            // Its own turn lists them.
            true => rest.orphans.clear(),
            false => self.pass.batches.has_waited.clear(),
        }
        self.copy_key(&key, rest)?;
        if !is_whole {
            let facts = self.facts_of_parted(&key, shown)?;
            self.pass.batches.ahead.insert(key, facts);
        }
        Ok(())
    }

    /// Plans `key`, and the keys that it `ties` to its run.
    fn gather(&mut self, key: &Key, ties: Ties) -> Result<Group> {
        let mut group = Group { next: BTreeSet::from([key.clone()]), ..Group::default() };
        let (mut batches, mut bytes, mut run_bytes) = (BTreeSet::new(), 0, 0);
        while !group.is_parted
            && let Some(key) = group.next.pop_first()
        {
            let Batches { loose, ahead, .. } = &self.pass.batches;
            if ties == Ties::All && loose.contains(&key) {
                return Ok(Group { is_parted: true, ..group });
            } else if let Some(facts) = ahead.get(&key) {
                group.behind.extend(facts.iter().flatten());
                group.is_parted = facts.is_none();
                continue;
            }
            let shown = self.read(|owner, former| latest(owner, former, &key))?;
            let plan = self.plan(&key, shown)?;
            let tied = match ties == Ties::All || self.may_end_moved(&plan) {
                true => &plan.batches[..],
                false => &plan.last_batches,
            };
            let is_tied = tied.iter().any(|it| batches.contains(&(it.branch, it.seq)))
                || self.pass.batches.has_waited.contains(&key);
            if ties == Ties::Last && !group.plans.is_empty() && !(is_tied && plan.is_one_write()) {
                group.needed.insert(key, plan.verdict.history.len());
                continue;
            }
            for batch in tied.iter().filter(|_| plan.is_one_write()) {
                if batches.insert((batch.branch, batch.seq)) {
                    let keys = self.keys_of_batch(*batch)?.into_iter();
                    group
                        .next
                        .extend(keys.filter(|it| *it != key && !group.plans.contains_key(it)));
                }
            }
            if plan.has_writes() {
                let value_bytes = plan.values.first().map_or(0, |it| it.version.bytes);
                bytes += value_bytes;
                run_bytes += (key.context.len() + key.name.len()) as u64 + WRITE_BYTES_MAX;
                run_bytes += if value_bytes > CHUNK_BYTES as u64 { 0 } else { value_bytes };
            }
            let fits = group.plans.len() + group.next.len() < BATCH_KEYS_MAX
                && bytes <= VALUE_BYTES_MAX
                && run_bytes <= RUN_BYTES_FULL as u64;
            group.is_parted = !plan.is_one_write() || (batches.len() > 1 && !fits);
            group.needed.remove(&key);
            group.plans.insert(key, plan);
        }
        Ok(group)
    }

    /// Whether an end may wait for any of the key's batches, since that may have given its value a new name.
    /// A draft's first pass has no copy to end.
    fn may_end_moved(&self, plan: &Plan) -> bool {
        plan.has_moved && (self.successor.root.chain > 0 || self.pass.copied.is_some())
    }

    /// Writes the run of `group`, or parts its keys and returns false. Other runs may need one that `is_loose`.
    fn write_group(&mut self, group: Group, is_loose: bool) -> Result<bool> {
        let stream = match group.is_parted || !group.needed.is_empty() {
            true => None,
            false => self.stream_for(&group.plans, &group.behind)?,
        };
        let Some(stream) = stream else {
            for key in group.into_keys() {
                self.pass.batches.ahead.entry(key).or_default();
            }
            return Ok(false);
        };
        let Group { mut plans, mut behind, .. } = group;
        let keys = Vec::from_iter(plans.keys().filter(|_| is_loose).cloned());
        plans.retain(|_, plan| plan.has_writes());
        if !plans.is_empty() {
            behind = Vec::from_iter(self.write_together(stream, &plans, &behind)?);
        }
        for plan in plans.into_values() {
            self.pass.count += u64::from(!plan.values.is_empty() || !plan.outdated.is_empty());
            self.pass.replaced.extend(plan.outdated);
        }
        behind.sort_by_key(|it| Reverse(*it));
        behind.dedup_by_key(|it| it.log);
        self.pass.batches.ahead.extend(keys.into_iter().map(|it| (it, Some(behind.clone()))));
        self.review_live().map(|()| true)
    }

    /// The facts that make a parted `key` safe, if a run may descend from them and they alone do.
    fn facts_of_parted(&mut self, key: &Key, shown: Vec<Version>) -> Result<Option<Vec<Head>>> {
        self.review_live()?;
        let plan = self.plan(key, shown)?;
        if !plan.is_copied() || plan.verdict.current.is_empty() || self.may_end_moved(&plan) {
            return Ok(None);
        }
        let mut facts = Vec::new();
        for place in plan.held.iter().map(|it| it.place) {
            if !self.successor.root.settled.has(place) && self.may_follow(place) {
                facts.push(self.owner.end_of_batch(self.successor, place)?);
            }
        }
        Ok(Some(facts))
    }

    /// The keys of the batch that ends at `last`.
    fn keys_of_batch(&mut self, last: Place) -> Result<Vec<Key>> {
        let writes = self.read(|owner, former| owner.batch_up_to(former, last))?;
        let writes = writes.iter().filter_map(|(_, plain)| Mutation::decode(plain));
        let writes = writes.filter(|it| !it.context.starts_with(RESERVED));
        Ok(writes.map(|it| Key::new(it.context, it.name)).collect())
    }

    /// Lets the plans that follow see this pass's own copies.
    fn review_live(&mut self) -> Result<()> {
        self.owner.seal(self.successor)?;
        self.pass.live = self.owner.live(self.successor)?;
        Ok(())
    }
}
