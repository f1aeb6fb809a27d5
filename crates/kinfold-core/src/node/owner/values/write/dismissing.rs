//! Which writes of its key a new write lists, besides naming its parents (R5).

use std::collections::{BTreeMap, BTreeSet};

use super::Lost;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::home::stretches::{Imprint, SITTINGS_MAX, Stretch, Which, add};
use crate::node::owner::values::body::{DISMISSED_MAX, Dismissed, Mutation};
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{FactId, Head, Key, LogId, Result};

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
        for write in writes.iter().filter(|write| must_list(journal, log, write.place)) {
            all.extend(self.unsettled_up_to(journal, key, write, previous)?);
        }
        let earlier = writes.iter().flat_map(|write| write.dismissed.iter().flatten().copied());
        let lost = if own == Lost::Dismiss { self.lost_writes(journal, key)? } else { Vec::new() };
        for stretch in earlier.chain(lost) {
            all.extend((!self.has_settled(journal, &stretch)?).then_some(stretch));
        }
        let (mut logs, mut list) = (BTreeSet::new(), Vec::new());
        for stretch in all {
            // A thief's list must not crowd out the orphans that this write can name.
            let fits = logs.len() < DISMISSED_MAX || writes.len() > DISMISSED_MAX;
            if fits || logs.contains(&stretch.log) {
                logs.insert(stretch.log);
                add(&mut list, (stretch, 0), SITTINGS_MAX);
            }
        }
        Ok((logs.len() <= DISMISSED_MAX).then(|| list.into_iter().map(|it| it.0).collect()))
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
            let listed = previous.dismissed.iter().flatten();
            return Ok(listed.filter(|it| it.log == last.log).copied().collect());
        }
        let mut list = vec![(last, 0)];
        visit_older(journal, &mut self.home.rows, key, newest.place, |write| {
            let is_unsettled = !journal.root.settled.has(write.place);
            if is_unsettled {
                add(&mut list, (write.stretch(journal), 0), SITTINGS_MAX);
            }
            is_unsettled
        })?;
        Ok(list.into_iter().map(|it| it.0).collect())
    }

    /// Whether the writes of `stretch` are settled, so that a new write descends from them. A
    /// snapshot's saves at their positions do not count.
    fn has_settled(&mut self, journal: &Journal, stretch: &Stretch) -> Result<bool> {
        let tips = journal.branches().filter(|(_, it)| it.tip.log == stretch.log);
        let ends = Vec::from_iter(tips.map(|(tip, _)| Place { seq: stretch.last, ..tip }));
        if !ends.iter().all(|end| journal.root.settled.has(*end)) {
            return Ok(false);
        }
        if !matches!(stretch.which, Which::Imprinted { .. }) {
            return Ok(!ends.is_empty());
        }
        let head = Head { log: stretch.log, seq: stretch.last, fact: FactId::default() };
        for end in ends.into_iter().filter(|it| it.seq > journal.root.branches[it.branch].start) {
            let plain = self.plaintext(journal, end)?.unwrap_or_default();
            let imprint = Mutation::decode(&plain).map(|it| Imprint::of(it.sitting, it.saved_s));
            if imprint.is_none_or(|imprint| stretch.covers(&Stretch::of(head, imprint))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where this phone may have written `key` in the logs of which it lacks the end.
    fn lost_writes(&mut self, journal: &Journal, key: &Key) -> Result<Dismissed> {
        let ends = self.lost_logs(journal)?.into_iter().rev().take(DISMISSED_MAX / 2);
        let device = &self.home.keeper.record(journal.id)?.device;
        Ok(ends.flat_map(|end| device.writes_up_to(end, key)).collect())
    }

    /// This phone's logs of which it lacks the end, each with a position that covers all of it.
    /// Those that matter most come last.
    fn lost_logs(&mut self, journal: &Journal) -> Result<Vec<(LogId, u64)>> {
        let written = &self.home.keeper.record(journal.id)?.device.written;
        // A backup may bring back the parked saves whose tip a repair of 0.7.0 has lowered or dropped.
        let rescued =
            self.home.keeper.landmarks(journal.id).into_iter().flat_map(|it| &it.rescued_logs);
        let mut ends = BTreeMap::from_iter(rescued.map(|(log, it)| (*log, it.real_tip)));
        for head in written {
            let end = ends.entry(head.log).or_default();
            *end = head.seq.max(*end);
        }
        let mut lost = Vec::new();
        for (log, end) in ends.into_iter().filter(|(log, end)| journal.highest(*log) < *end) {
            if journal.removal_of(&mut self.home.rows, log.seat)?.is_none() {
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

/// Whether a write in `log` lists a write of its key at `place`, which it holds. An orphan cannot be
/// its parent. Its device's own pending write in another log is an ancestor, but damage may take the
/// run that shows this, and park both (R14).
pub(super) fn must_list(journal: &Journal, log: LogId, place: Place) -> bool {
    let its = journal.root.branches[place.branch].tip.log;
    its != log
        && (its.seat == log.seat || !journal.epoch.has_device(its.seat))
        && !journal.root.settled.has(place)
}
