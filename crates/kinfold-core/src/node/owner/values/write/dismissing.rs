//! Which writes of its key a new write lists, besides naming its parents (R5).

use std::collections::{BTreeMap, BTreeSet};

use super::{Lost, Writing};
use crate::journal::{Cut, Journal, Place};
use crate::limits::{DISMISSED_MAX, SITTINGS_MAX};
use crate::node::Owner;
use crate::node::env::stretches::{Imprint, Keyed, Stretch, Which, add, count_sittings};
use crate::node::owner::values::body::{Dismissed, Mutation};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Busy, Error, FactId, Head, Key, Lane, LogId, Result};

const TOO_MANY_LOST: &str =
    "too many saves that may be of this key were lost to tell them from later ones";

impl Owner<'_> {
    /// What a write in `log` dismisses, given its key's newest `writes`: those that it [must
    /// list](must_list), all that any of them dismissed, since a compaction may drop them, and this
    /// phone's own lost saves, which may yet turn up.
    pub(super) fn dismissed(
        &mut self,
        journal: &Journal,
        key: &Key,
        log: LogId,
        writes: &[Write],
        own: Lost,
    ) -> Result<Option<Dismissed>> {
        let mut all = self.parked_to_dismiss(journal, key)?;
        let previous = writes.iter().find(|write| write.head(journal).log == log);
        let held = writes.iter().filter(|write| must_list(journal, log, write.place));
        for write in held.clone() {
            all.extend(self.unsettled_up_to(journal, key, write, previous)?);
        }
        let earlier = writes.iter().flat_map(Write::stretches);
        let lost = if own == Lost::Dismiss { self.lost_writes(journal, key)? } else { Vec::new() };
        for stretch in lost.iter().filter(|it| it.is_joined() && may_wait(key)) {
            if !writes.iter().any(|write| write.lists(stretch))
                && !self.is_within(journal, stretch, &journal.root.settled)?
                && !journal.epoch.has_device(stretch.log.seat)
                && let Some(device) = journal.first_to_upgrade(&mut self.env.rows)?
            {
                // If it has missed that seat's end, it could get a snapshot's save there acknowledged.
                let (_, name) = self.author(journal, device.number)?;
                return Err(Error::Refused(format!(
                    "{TOO_MANY_LOST}: upgrade {name:?} and sync it, or remove it, or make a \
                     conditional save"
                )));
            }
        }
        for stretch in earlier.chain(lost) {
            let is_settled = self.is_within(journal, &stretch, &journal.root.settled)?;
            all.extend((!is_settled).then_some(stretch));
        }
        let mut logs = BTreeSet::new();
        all.retain(|stretch| {
            // A thief's list must not crowd out the orphans that this write can name.
            if logs.len() < DISMISSED_MAX || writes.len() > DISMISSED_MAX {
                logs.insert(stretch.log);
            }
            logs.contains(&stretch.log)
        });
        if logs.len() > DISMISSED_MAX {
            return Ok(None);
        }
        let (seated, left): (Dismissed, Dismissed) =
            all.into_iter().partition(|it| journal.epoch.has_device(it.log.seat));
        let seated = self.name_exactly(journal, key, writes, seated)?;
        let left = gather(left, SITTINGS_MAX.saturating_sub(count_sittings(&seated)));
        let mut list = Dismissed::from_iter(left.into_iter().chain(seated).map(|it| it.0));
        // A joined stretch does not end an orphan on the phone that made it.
        let parked = self.parked_orphans(journal, key, None)?;
        for last in held.map(|it| it.stretch(journal)).chain(parked.iter().map(|it| it.stretch())) {
            if logs.contains(&last.log)
                && !list.iter().any(|it| !it.is_joined() && it.covers(&last))
            {
                list.push(last);
            }
        }
        Ok(Some(list))
    }

    /// Fails where a large value of `key` would at its end, so that no chunk is written in vain.
    pub(in crate::node) fn check_can_dismiss(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        own: Lost,
    ) -> Result<()> {
        self.place_write(journal, (key, Writing::Put), Lane::Bulk, own).map(drop)
    }

    /// The lost saves of this phone's that a restored value of `key` lists.
    pub(in crate::node) fn restored_list(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Option<Dismissed>> {
        let device = self.writer(journal)?;
        let log = self.own_log(journal, &device, Lane::Main)?;
        self.dismissed(journal, key, log, &[], Lost::Dismiss).map_err(|error| match error {
            Error::Refused(_) => Error::Refused(
                "this draft has lost too many saves with its data folder: abandon it, and restore again".into(),
            ),
            error => error,
        })
    }

    /// The list for `stretches` of current seats. Such a seat's snapshot can still have a save
    /// acknowledged, so this fails rather than join any that the key's newest `writes` have not.
    fn name_exactly(
        &mut self,
        journal: &Journal,
        key: &Key,
        writes: &[Write],
        stretches: Dismissed,
    ) -> Result<Vec<Keyed>> {
        let is_exact = |list: &[Keyed]| {
            list.iter().all(|(it, _)| !it.is_joined() || writes.iter().any(|write| write.lists(it)))
        };
        let list = gather(stretches.clone(), SITTINGS_MAX);
        if is_exact(&list) || !may_wait(key) {
            return Ok(list);
        }
        // The new write descends from those that are held, or lists their hashes.
        let (held, mut lost) = (journal.whole_cut(), Vec::new());
        for stretch in stretches {
            lost.extend((!self.is_within(journal, &stretch, &held)?).then_some(stretch));
        }
        let way_out = "replace the key of the device that lost them, or make a conditional save";
        let list = gather(lost, SITTINGS_MAX);
        if is_exact(&list) {
            Ok(list)
        } else if self.env.vault.record(journal.id)?.device.saves_meanwhile {
            // A peer has some of them still.
            Err(Error::Busy(Busy::CatchingUp))
        } else {
            Err(Error::Refused(format!("{TOO_MANY_LOST}: {way_out}")))
        }
    }

    /// The unsettled writes of `key` in the branch of `newest`. Any of them may settle without the
    /// later ones. The `previous` write of the key in this log may have found them already.
    fn unsettled_up_to(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &Write,
        previous: Option<&Write>,
    ) -> Result<Dismissed> {
        let last = newest.stretch(journal);
        if let Some(previous) = previous.filter(|it| it.lists(&last)) {
            return Ok(previous.stretches().filter(|it| it.log == last.log).collect());
        }
        let mut list = vec![(last, 0)];
        visit_older(journal, &mut self.env.rows, key, newest.place, |write| {
            let is_unsettled = !journal.root.settled.has(write.place);
            if is_unsettled {
                add(&mut list, (write.stretch(journal), 0), SITTINGS_MAX);
            }
            is_unsettled
        })?;
        Ok(list.into_iter().map(|it| it.0).collect())
    }

    /// Whether `cut` has the writes of `stretch`. A snapshot's saves at their positions do not count.
    pub(in crate::node::owner) fn is_within(
        &mut self,
        journal: &Journal,
        stretch: &Stretch,
        cut: &Cut,
    ) -> Result<bool> {
        let tips = journal.branches().filter(|(_, it)| it.tip.log == stretch.log);
        let ends = Vec::from_iter(tips.map(|(tip, _)| Place { seq: stretch.last, ..tip }));
        if !ends.iter().all(|end| cut.has(*end)) {
            return Ok(false);
        }
        if !matches!(stretch.which, Which::Imprinted { .. }) {
            return Ok(!ends.is_empty());
        }
        // A chunk or a dropped body has no imprint. It may be any fork's if this device's tip is lost.
        let device = &self.env.vault.record(journal.id)?.device;
        let reaches = |tip: &&Head| tip.log == stretch.log && tip.seq <= journal.highest(tip.log);
        let mut is_other_fork = false;
        for tip in device.written.iter().filter(reaches) {
            is_other_fork |= !journal.holds_tip(&mut self.env.rows, tip)?;
        }
        let head = Head { log: stretch.log, seq: stretch.last, fact: FactId::default() };
        for end in ends.into_iter().filter(|it| it.seq > journal.root.branches[it.branch].start) {
            let plain = self.plaintext(journal, end)?.unwrap_or_default();
            let imprint = Mutation::decode(&plain).map(|it| Imprint::of(it.sitting, it.saved_s));
            if imprint.map_or(!is_other_fork, |imprint| stretch.covers(&Stretch::of(head, imprint)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether this phone may have a lost or parked save of `key` that no write has dismissed.
    pub(in crate::node) fn may_have_lost(&mut self, journal: &Journal, key: &Key) -> Result<bool> {
        let mut lost = self.lost_writes(journal, key)?;
        // Any key may have one of an earlier release, unless today's has gone on in that log.
        let device = &self.env.vault.record(journal.id)?.device;
        lost.retain(|it| {
            it.which != Which::Bare || device.at_risk.iter().all(|known| known.0.log != it.log)
        });
        for stretch in lost {
            if !self.is_within(journal, &stretch, &journal.whole_cut())?
                && !self.newest(journal, key)?.iter().any(|write| write.lists(&stretch))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where this phone may have written `key` in the logs of which it lacks the end.
    fn lost_writes(&mut self, journal: &Journal, key: &Key) -> Result<Dismissed> {
        let ends = self.lost_logs(journal)?.into_iter().rev().take(DISMISSED_MAX / 2);
        let device = &self.env.vault.record(journal.id)?.device;
        Ok(ends.flat_map(|end| device.writes_up_to(end, key)).collect())
    }

    /// This phone's logs of which it lacks the end, each with a position that covers all of it.
    /// Those that matter most come last.
    fn lost_logs(&mut self, journal: &Journal) -> Result<Vec<(LogId, u64)>> {
        let written = &self.env.vault.record(journal.id)?.device.written;
        // A backup may bring back the parked saves whose tip a repair of 0.7.0 has lowered or dropped.
        let rescued =
            self.env.vault.landmarks(journal.id).into_iter().flat_map(|it| &it.rescued_logs);
        let mut ends = BTreeMap::from_iter(rescued.map(|(log, it)| (*log, it.real_tip)));
        for head in written {
            let end = ends.entry(head.log).or_default();
            *end = head.seq.max(*end);
        }
        let mut lost = Vec::new();
        for (log, end) in ends {
            let mut is_lost = journal.highest(log) < end;
            for tip in written.iter().filter(|tip| tip.log == log) {
                is_lost |= !journal.holds_tip(&mut self.env.rows, tip)?;
            }
            if is_lost && journal.removal_of(&mut self.env.rows, log.seat)?.is_none() {
                // 0.7.0 has lowered such a tip, so a lost save may be at any later position.
                let is_lowered =
                    written.iter().any(|it| it.log == log && it.fact == FactId::default());
                lost.push((log, if is_lowered { u32::MAX.into() } else { end }));
            }
        }
        lost.sort_by_key(|(log, _)| written.iter().rposition(|it| it.log == *log));
        Ok(lost)
    }
}

/// The library's own notes must not wait for the owner.
fn may_wait(key: &Key) -> bool {
    !key.context.starts_with(RESERVED)
}

/// A list that covers `stretches`, and tells up to `sittings_max` sittings apart.
fn gather(stretches: Dismissed, sittings_max: usize) -> Vec<Keyed> {
    let mut list = Vec::new();
    stretches.into_iter().for_each(|stretch| add(&mut list, (stretch, 0), sittings_max));
    list
}

/// Whether a write in `log` lists a write of its key at `place`, which it holds. An orphan cannot be
/// its parent. Its device's own pending write in another log is an ancestor, but damage may take the
/// run that shows this, and park both (R14).
pub(super) fn must_list(journal: &Journal, log: LogId, place: Place) -> bool {
    let its = journal.root.branches[place.branch].tip.log;
    its != log
        && (its.seat == log.seat || !journal.epoch.has_device(its.seat))
        && !journal.root.settled.has(place)
}
