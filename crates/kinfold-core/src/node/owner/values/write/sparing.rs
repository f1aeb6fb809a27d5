//! The values that a new write leaves to a batch (R1, R5).
//!
//! A write may settle, or reach a metered device, without a batch that it does not descend from. If it ended a value
//! that the batch has deleted, a renamed photo would then have neither name. So it need not name such a value. If it
//! descends from it or lists it, it **spares** it: an entry in its list says that the value ends only with that batch.

use std::collections::BTreeSet;

use crate::journal::{Cut, Journal};
use crate::limits::{DISMISSED_STRETCHES_MAX, SPARED_FEW, SPARED_MAX};
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::node::owner::values::body::Dismissed;
use crate::node::owner::values::ending::Target;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Error, Key, Lane, LogId, Result, Scope};

const TOO_MANY: &str = "too many values of this key wait for another device's batches that have moved them: sync that device first";

/// The next write of a key, beside the batches that have deleted it.
pub(super) struct Beside<'a> {
    pub key: &'a Key,
    pub newest: &'a [Write],
    /// Its ancestors.
    pub below: &'a Cut,
    /// The last write that has vacated it so in each branch.
    deletes: Vec<Write>,
    /// What those spare, as far as it does not show.
    spares: Vec<Spare>,
    /// The key's last write in each branch of `below`.
    pub ancestors: Vec<Write>,
}

impl Beside<'_> {
    pub fn has_batches(&self) -> bool {
        !self.deletes.is_empty()
    }
}

impl Owner<'_> {
    /// The live batches that a write with the ancestors `below` stands beside, given the `newest` writes of its `key`.
    pub(super) fn beside<'a>(
        &mut self,
        journal: &Journal,
        key: &'a Key,
        newest: &'a [Write],
        below: &'a Cut,
    ) -> Result<Beside<'a>> {
        let mut deletes = Vec::new();
        let apart = Vec::from_iter(newest.iter().filter(|it| !below.has(it.place)).cloned());
        for last in self.last_writes(journal, key, apart, Scope::Latest)?.0 {
            let place = last.place;
            let mut goes_on = |write: Write| {
                let is_apart = !below.has(write.place);
                let is_found = write.vacates();
                deletes.extend((is_apart && is_found).then_some(write));
                is_apart && !is_found
            };
            if goes_on(last) {
                visit_older(journal, &mut self.env.rows, key, place.before(), goes_on)?;
            }
        }
        let mut spares = Vec::from_iter(deletes.iter().flat_map(Write::spares));
        if !spares.is_empty() {
            let (shown, orphans) = self.current(journal, key, newest.into(), Scope::Latest)?;
            spares
                .retain(|spare| shown.iter().chain(&orphans).all(|it| it.fact != spare.value.fact));
        }
        let ancestors = self.last_within(journal, key, newest, below)?;
        Ok(Beside { key, newest, below, deletes, spares, ancestors })
    }

    /// The batch to which that write leaves `value`, if any. It leaves nothing that one of its ancestors has ended.
    pub(super) fn left_to(
        &mut self,
        journal: &Journal,
        beside: &Beside,
        value: &Target,
    ) -> Result<Option<Spare>> {
        let mut spare = beside.spares.iter().find(|it| it.value == value.head).copied();
        // A copy that is replaced ends its twins, so each of them is left if any is (R20).
        let mut twins = vec![*value];
        if let Some(of) = value.original {
            self.visit_history(journal, beside.key, beside.newest.into(), |write| {
                let is_twin = write.originals().any(|name| of.names().any(|it| it == name));
                twins.extend(is_twin.then(|| write.target(journal)));
            })?;
        }
        for delete in &beside.deletes {
            for twin in twins.iter().filter(|it| it.head.fact != delete.fact) {
                if twin.original.is_some_and(|of| delete.ends_copies_of(of))
                    || self.ends(journal, delete, twin, beside.below)?
                {
                    spare = Some(Spare { value: value.head, batch: delete.head(journal) });
                }
            }
        }
        let is_left = spare.is_some()
            && !self.is_ended(journal, beside.key, &beside.ancestors, (value, beside.below))?;
        Ok(spare.filter(|_| is_left))
    }

    /// The same for a write that is held. A delete has no value to leave.
    pub(super) fn write_left_to(
        &mut self,
        journal: &Journal,
        beside: &Beside,
        write: &Write,
    ) -> Result<Option<Spare>> {
        match beside.has_batches() && write.bytes.is_some() {
            true => self.left_to(journal, beside, &write.target(journal)),
            false => Ok(None),
        }
    }

    /// Whether one of the `moved` puts ends `value` without following the batch of its `spare`. Each has its ancestors,
    /// and the latest of each branch is first.
    pub(super) fn is_earlier_version(
        &mut self,
        journal: &Journal,
        beside: &Beside,
        (value, spare): (&Target, &Spare),
        moved: &[(&Write, Cut)],
    ) -> Result<bool> {
        if moved.is_empty() {
            return Ok(false);
        }
        let (batch, mut branches) =
            (journal.find(&mut self.env.rows, &spare.batch)?, BTreeSet::new());
        for (put, ancestors) in moved {
            if batch.is_none_or(|it| !ancestors.has(it))
                && branches.insert(put.place.branch)
                && (value.original.is_some()
                    || self.ender(journal, beside.key, put, (value, beside.below))?.is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The spares without which that write would end a value that it leaves: by descent, or by a stretch of its
    /// `list`. In a batch or in the spare log, it may come to descend from any settled value.
    pub(super) fn needed_spares(
        &mut self,
        journal: &Journal,
        beside: &Beside,
        list: Option<&Dismissed>,
    ) -> Result<Vec<Spare>> {
        let (key, newest, mut values) = (beside.key, beside.newest, Vec::new());
        if !beside.has_batches() {
            return Ok(Vec::new());
        }
        for view in [&journal.root.settled, beside.below] {
            let last = self.last_within(journal, key, newest, view)?;
            values.extend(self.standing(journal, key, last, view)?.0);
        }
        let stretches = list.into_iter().flatten().filter(|it| !it.is_empty());
        let stretches = Vec::from_iter(stretches.filter(|it| has_ended(journal, it.log)));
        let is_in_reach =
            |write: &&Write| stretches.iter().any(|it| it.log == write.head(journal).log);
        self.visit_history(
            journal,
            key,
            newest.iter().filter(is_in_reach).cloned().collect(),
            |write| {
                let is_covered = stretches.iter().any(|it| it.covers(&write.stretch(journal)));
                values.extend(is_covered.then(|| write.clone()));
            },
        )?;
        let mut spares = Vec::new();
        for value in &values {
            let spare = self.write_left_to(journal, beside, value)?;
            spares.extend(spare.filter(|it| !spares.contains(it)));
        }
        // A stretch may also cover a save that this device has lost.
        let mut named = if stretches.is_empty() { Vec::new() } else { self.ridden(journal)? };
        named.extend(beside.deletes.iter().flat_map(Write::hashes));
        named.extend(beside.spares.iter().map(|it| it.value));
        named.retain(|head| {
            stretches
                .iter()
                .any(|it| it.log == head.log && (it.first..=it.last).contains(&head.seq))
        });
        for head in journal.not_held(&mut self.env.rows, &named)? {
            let spare = self.left_to(journal, beside, &Target::unread(head, None))?;
            spares.extend(spare.filter(|it| !spares.contains(it)));
        }
        Ok(spares)
    }

    /// Keeps only a few `spares` for values that settled batches have moved. A quorum has their new names, and to
    /// descend from those batches would hold up every later note. It fails if `list` has no room for the rest.
    pub(super) fn fit_spares(
        &mut self,
        journal: &Journal,
        beside: &Beside,
        spares: &mut Vec<Spare>,
        list: Option<&Dismissed>,
    ) -> Result<()> {
        let (room, settled) = (room_for_spares(list), &journal.root.settled);
        if spares.len() <= room.min(SPARED_FEW) {
            return Ok(());
        }
        let (last, mut safe) =
            (self.last_within(journal, beside.key, beside.newest, settled)?, Vec::new());
        for spare in std::mem::take(spares) {
            let target = self.target(journal, beside.key, spare.value)?;
            let is_safe = self.is_ended(journal, beside.key, &last, (&target, settled))?;
            if is_safe { &mut safe } else { &mut *spares }.push(spare);
        }
        let left = room.checked_sub(spares.len()).ok_or_else(|| Error::Refused(TOO_MANY.into()))?;
        spares.extend(safe.into_iter().take(left.min(SPARED_FEW)));
        Ok(())
    }

    /// Whether a write that has met `error` in `lane` should try the bulk lane, behind this device's own batches.
    pub(super) fn may_go_behind(&self, journal: &Journal, lane: Lane, error: &Error) -> bool {
        matches!(error, Error::Refused(why) if why == TOO_MANY)
            && lane == Lane::Main
            && self.has_pending_bulk(journal)
    }
}

pub(super) fn room_for_spares(list: Option<&Dismissed>) -> usize {
    list.map_or(0, |it| SPARED_MAX.min(DISMISSED_STRETCHES_MAX.saturating_sub(it.len()) / 2))
}

/// Whether its seat has left, or has begun a later log. Only then can a stretch of `log` count.
fn has_ended(journal: &Journal, log: LogId) -> bool {
    let is_later = |it: LogId| it.seat == log.seat && it.device_stream() > log.device_stream();
    !journal.epoch.has_device(log.seat) || journal.branches().any(|(_, it)| is_later(it.tip.log))
}
