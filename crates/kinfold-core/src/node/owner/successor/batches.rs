//! A pass brings a batch whole (R1, R20).
//!
//! The copies and ends of a batch's keys are a batch again: one run behind all their chunks, with the notes of
//! any other. Where they cannot be one run, only the pass's list ends what the batch has deleted, and that follows
//! all the copies.

use std::collections::{BTreeMap, BTreeSet};

use super::planning::Plan;
use super::{Copying, latest};
use crate::journal::Place;
use crate::limits::{BATCH_KEYS_MAX, VALUE_BYTES_MAX};
use crate::node::owner::values::body::Mutation;
use crate::node::owner::values::index::RESERVED;
use crate::{Key, Result};

impl Copying<'_, '_> {
    /// Whether `plan` brings a part of a batch.
    pub(super) fn brings_batch(&self, key: &Key, plan: &Plan) -> bool {
        !plan.batches.is_empty() && plan.has_writes() && !self.pass.parted.contains(key)
    }

    /// Copies `key` with all that its batches tie to it, if that can be one run.
    pub(super) fn copy_batch(&mut self, key: &Key) -> Result<()> {
        self.review_live()?;
        let (mut plans, mut runs) = (BTreeMap::<Key, Plan>::new(), BTreeSet::new());
        let (mut next, mut bytes) = (BTreeSet::from([key.clone()]), 0);
        while let Some(key) = next.pop_first() {
            let shown = self.read(|owner, former| latest(owner, former, &key))?;
            let plan = self.plan(&key, shown)?;
            for place in &plan.batches {
                let keys = self.keys_of_batch(*place, &mut runs)?.into_iter();
                next.extend(keys.filter(|it| *it != key && !plans.contains_key(it)));
            }
            bytes += plan.values.iter().map(|it| it.version.bytes).sum::<u64>();
            let is_one_run = plan.is_one_write()
                && !self.pass.parted.contains(&key)
                && plans.len() + next.len() < BATCH_KEYS_MAX
                && bytes <= VALUE_BYTES_MAX;
            plans.insert(key, plan);
            if !is_one_run {
                self.pass.parted.extend(plans.into_keys().chain(next));
                return Ok(());
            }
        }
        plans.retain(|_, plan| plan.has_writes());
        let Some(stream) = self.stream_for(&plans)? else {
            self.pass.parted.extend(plans.into_keys());
            return Ok(());
        };
        self.write_together(stream, &plans)?;
        for plan in plans.into_values() {
            self.pass.count += u64::from(!plan.values.is_empty() || !plan.outdated.is_empty());
            self.pass.replaced.extend(plan.outdated);
        }
        self.review_live()
    }

    /// The keys of the batch with a write at `place`, unless it is among the `runs` that have been read.
    fn keys_of_batch(
        &mut self,
        place: Place,
        runs: &mut BTreeSet<(usize, u64)>,
    ) -> Result<Vec<Key>> {
        let run = self.former.segment_index(&mut self.owner.env.rows, place)?;
        let mut keys = Vec::new();
        if runs.insert((place.branch, run.first)) {
            for seq in (run.first..).take(run.ids.len()) {
                let plain = self.read(|owner, it| owner.plaintext(it, Place { seq, ..place }))?;
                let write = plain.as_deref().and_then(Mutation::decode);
                let write =
                    write.filter(|it| it.is_of_batch() && !it.context.starts_with(RESERVED));
                keys.extend(write.map(|it| Key::new(it.context, it.name)));
            }
        }
        Ok(keys)
    }

    /// Lets the plans that follow see this pass's own copies.
    fn review_live(&mut self) -> Result<()> {
        self.owner.seal(self.successor)?;
        self.pass.live = self.owner.live(self.successor)?;
        Ok(())
    }
}
