//! Saving again the writes that are parked for good.
//!
//! A [copy](super::copy) stands for its original, so it is harmless if a peer brings that back. But
//! until then it would show a value that a quorum may know to be replaced. The device therefore saves
//! a *marker* first, and waits until that is acknowledged. A receipt is stored only with all the facts
//! of its lane that its guardian holds, so by then the device has all that a quorum had in that lane.
//! A draft has no peers, and needs no marker.

use std::collections::{BTreeMap, BTreeSet};

use super::{chunks_of, is_write, well_formed};
use crate::fact::Run;
use crate::journal::{Ancestry, Journal, Segment};
use crate::limits::SEAT_BRANCHES_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{Mutation, lists};
use crate::roster::Device;
use crate::rows::{RowKey, Rows, missing};
use crate::{FactId, Hash, Head, Key, Lane, LogId, Result};

/// The markers take two logs and the copies two. As many again are left for the user's saves.
pub(super) const LOGS_NEEDED: usize = 8;

/// What there is to save again.
#[derive(Default)]
pub(in crate::node) struct Plan {
    pub seat: u32,
    /// That seat, and the phone's earlier ones of which the vault still remembers saves.
    own: BTreeSet<u32>,
    /// The ranges of the parked branches' rows.
    pub branches: Vec<(RowKey, RowKey)>,
    /// The runs with writes, each after all that it names: where its branch starts, its row, and
    /// its parents with those of the chunks before it.
    pub runs: Vec<(RowKey, RowKey, Vec<Head>)>,
    /// By log: the ancestors of its runs so far.
    pub ancestries: BTreeMap<LogId, Ancestry>,
    /// By the hash of their key: the writes with whole values that no later one of them descends from,
    /// and whether one dismisses it. No other is saved again.
    last: BTreeMap<Hash, BTreeMap<(LogId, u64), bool>>,
    /// The logs in which a value has chunks before an earlier write's run. 0.5.0 could write such.
    pub interleaved: BTreeSet<LogId>,
    /// By log: the facts of its last run that are not lost. They count once that run is deleted, so
    /// that a kill does not count them twice.
    pub rescued: BTreeMap<LogId, u64>,
    /// The positions of the facts so far that are not lost.
    pub sound: BTreeSet<(LogId, u64)>,
}

impl Owner<'_> {
    pub(in crate::node) fn plan_rescue(&mut self, journal: &mut Journal) -> Result<Option<Plan>> {
        let device = self.writer(journal)?;
        let (seat, is_draft) =
            (device.number, self.home.keeper.record(journal.id)?.founding.is_some());
        let mut plan = Plan { seat, own: [seat].into(), ..Plan::default() };
        for head in &self.home.keeper.record(journal.id)?.device.written {
            if is_own_seat(journal, &mut self.home.rows, &device, head.log.seat)? {
                plan.own.insert(head.log.seat);
            }
        }
        let (mut lanes, mut has_earlier) = (&[Lane::Main][..], false);
        for (start, end) in self.parked_branches(journal)? {
            let (row, segment) =
                self.home.rows.scan::<Segment>(&start, &end, 1)?.pop().ok_or_else(missing)?;
            let run = &segment.run;
            if plan.own.contains(&run.log.seat) {
                plan.branches.push((start, end));
                has_earlier |= run.log.seat != seat;
                // What follows a main fact that no quorum had cannot have been acknowledged either.
                // Only so does a metered link, which carries no bulk marker, hold nothing up.
                let lacking = journal.not_held(&mut self.home.rows, &run.parents)?;
                if run.log.lane == Lane::Bulk && lacking.iter().all(|it| it.log.lane == Lane::Bulk)
                {
                    // A rescue that was killed may have deleted the chunk that named such a fact.
                    let mut ancestry = Ancestry::default();
                    journal.trace(
                        &mut self.home.rows,
                        row.journal_number(),
                        &segment,
                        &mut ancestry,
                    )?;
                    let is_own_main =
                        |log: &LogId| log.lane == Lane::Main && plan.own.contains(&log.seat);
                    if !ancestry.lacked.keys().any(is_own_main) {
                        lanes = &[Lane::Main, Lane::Bulk];
                    }
                }
            }
        }
        let logs = journal.branches().filter(|(_, branch)| branch.tip.log.seat == seat).count();
        if plan.branches.is_empty()
            || logs + LOGS_NEEDED > SEAT_BRANCHES_MAX
            || journal.root.local.keys <= journal.root.chain
            || !(is_draft || self.has_all_acknowledged(journal, seat, lanes)?)
            // Only closings name what a quorum had of a seat that has left.
            || (has_earlier && journal.take_over(&mut self.home.rows, device.joined)?.is_none())
        {
            return Ok(None);
        }
        self.index(journal)?;
        let (mut next, mut run_before) = (Vec::new(), BTreeMap::new());
        let mut ancestries = BTreeMap::<_, Ancestry>::new();
        for (start, end) in &plan.branches {
            next.extend(self.next_with_writes(start, end)?.map(|it| (start, end, it)));
        }
        while let Some(first) = earliest(next.iter().map(|(.., (_, segment))| &segment.run)) {
            let (start, end, (row, segment)) = next.swap_remove(first);
            let (run, prefix) = (&segment.run, row.journal_number());
            let ancestry = ancestries.entry(run.log).or_default();
            journal.trace(&mut self.home.rows, prefix, &segment, ancestry)?;
            if ancestry.lacked.keys().chain([&run.log]).any(|log| may_come(journal, seat, *log)) {
                return Ok(None);
            }
            for seq in (run.first..=run.last()).filter(|seq| is_write(run, *seq)) {
                let plain = self.open_parked(journal, run, seq)?.unwrap_or_default();
                if let Some(write) = well_formed(&plain)
                    && self.has_chunks(journal, run.log, &write.value)?
                {
                    let last = plan.last.entry(key_hash(&write)).or_default();
                    last.retain(|&(log, earlier), is_overtaken| {
                        *is_overtaken |= lists(write.dismissed.as_ref(), log, earlier);
                        !(ancestry.lacks(log, earlier) || (log == run.log && earlier <= seq))
                    });
                    last.insert((run.log, seq), false);
                    let before = run_before.get(&run.log).copied().unwrap_or(0);
                    if chunks_of(&write.value).any(|seq| seq < before) {
                        plan.interleaved.insert(run.log);
                    }
                }
            }
            run_before.insert(run.log, run.first);
            next.extend(
                self.next_with_writes(&row.clone().next(), end)?.map(|it| (start, end, it)),
            );
            plan.runs.push((start.clone(), row, segment.run.parents));
        }
        Ok(next.is_empty().then_some(plan))
    }

    /// Whether a save of each lane from since the repair is acknowledged. Makes any that is lacking.
    fn has_all_acknowledged(
        &mut self,
        journal: &mut Journal,
        seat: u32,
        lanes: &[Lane],
    ) -> Result<bool> {
        let (stream, mut has_all) = (self.home.keeper.record(journal.id)?.device.stream, true);
        for &lane in lanes {
            let log = LogId { seat, stream, lane };
            let tip = journal.branches().find(|(_, it)| it.tip.log == log).map(|(tip, _)| tip);
            has_all &= tip.is_some_and(|tip| journal.root.settled.get(tip.branch) > 0);
            if tip.is_none() && self.net.has_drained(journal.id) {
                self.write_fact(journal, lane, true, &[], Vec::new(), self.slack_bytes())?;
                self.seal(journal)?;
            }
        }
        Ok(has_all)
    }

    /// The run also gets the parents of the chunks before it, since a value's first chunk names them.
    fn next_with_writes(
        &mut self,
        from: &RowKey,
        end: &RowKey,
    ) -> Result<Option<(RowKey, Segment)>> {
        let (mut from, mut parents) = (from.clone(), Vec::new());
        while let Some((row, mut segment)) = self.home.rows.scan::<Segment>(&from, end, 1)?.pop() {
            let run = &segment.run;
            if run.is_well_formed() {
                parents.extend_from_slice(&run.parents);
                if (run.first..=run.last()).any(|seq| is_write(run, seq)) {
                    segment.run.parents = parents;
                    return Ok(Some((row, segment)));
                }
            }
            from = row.next();
        }
        Ok(None)
    }

    /// Returns how many facts its writes have that are saved again, or that a later write replaces.
    pub(in crate::node) fn rescue_run(
        &mut self,
        journal: &mut Journal,
        segment: &Segment,
        plan: &mut Plan,
    ) -> Result<u64> {
        let (Segment { run, index }, mut facts) = (segment, 0);
        for (seq, &fact) in (run.first..).zip(&index.ids).filter(|it| is_write(run, it.0)) {
            let plain = self.open_parked(journal, run, seq)?.unwrap_or_default();
            let Some(write) = well_formed(&plain) else { continue };
            let parked = Head { log: run.log, seq, fact };
            let chunks = chunks_of(&write.value).filter(|seq| *seq > journal.highest(run.log));
            let positions = Vec::from_iter(chunks.chain([seq]).map(|seq| (run.log, seq)));
            if self.has_chunks(journal, run.log, &write.value)? {
                let last = plan.last.get(&key_hash(&write));
                if let Some(&is_overtaken) = last.and_then(|it| it.get(&(run.log, seq))) {
                    self.copy(journal, parked, write, &plan.ancestries[&run.log], is_overtaken)?;
                }
            } else {
                // A rescue that was killed had deleted the chunks of its last copy.
                let newest = self.newest(journal, &Key::new(write.context, write.name))?;
                let original = Some(write.original.unwrap_or(parked));
                if newest.iter().all(|it| it.original != original) {
                    continue;
                }
            }
            facts += positions.len() as u64;
            plan.sound.extend(positions);
        }
        Ok(facts)
    }

    /// They had their room when they were first saved.
    pub(super) fn slack_bytes(&self) -> u64 {
        self.home.config.limits.journal_bytes_max
    }

    /// Lowers the tip that the vault remembers, so that only the facts that are gone count as lost.
    pub(in crate::node) fn count_as_rescued(
        &mut self,
        journal: &Journal,
        log: LogId,
        facts: u64,
    ) -> Result<()> {
        let held = journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == log).max();
        let below = self.home.keeper.landmarks(journal.id).map_or((0, 0), |it| it.rescued_below);
        let written = &mut self.home.keeper.record_mut(journal.id)?.device.written;
        // A log's last tip comes first, ahead of the one that was held when the rest went missing.
        if let Some(index) = written.iter().position(|head| head.log == log).filter(|_| facts > 0)
            && (order(log) >= below || written[index].fact != FactId::default())
        {
            let before = written.remove(index).seq;
            let seq = before.saturating_sub(facts);
            let lost = Head { log, seq, fact: FactId::default() };
            let tip = (seq > journal.highest(log)).then_some(lost).or(held);
            let tip = tip.filter(|tip| !written.contains(tip));
            written.splice(index..index, tip);
            self.home.keeper.note_real_tip(journal.id, log, before);
        }
        Ok(())
    }
}

/// Whether `seat` is that of `device`, or one that its phone has given up itself for a new key.
pub(super) fn is_own_seat(
    journal: &Journal,
    rows: &mut Rows,
    device: &Device,
    seat: u32,
) -> Result<bool> {
    match journal.tenure(rows, seat)?.filter(|tenure| tenure.left.is_some()) {
        Some(tenure) => journal.has_replaced(rows, device, tenure.key),
        None => Ok(seat == device.number),
    }
}

/// Which of `runs` was written first: the one of the earliest stream that names none of the others.
fn earliest<'a>(runs: impl Iterator<Item = &'a Run> + Clone) -> Option<usize> {
    let is_ahead = |head: &Head| runs.clone().any(|it| head.log == it.log && head.seq >= it.first);
    // Two repairs may each have parked a part of one log.
    let is_first = |run: &Run| runs.clone().all(|it| it.log != run.log || it.first >= run.first);
    let is_ready = |run: &Run| is_first(run) && !run.parents.iter().any(is_ahead);
    let ready = runs.clone().enumerate().filter(|(_, run)| is_ready(run));
    ready.min_by_key(|(_, run)| order(run.log)).map(|(index, _)| index)
}

/// Whether the facts that are missing of `log` are still to be waited for, by the device in `seat`.
/// A metered link may have left them unfetched. Another device has them unless it has begun a later
/// stream, and no copy could replace those that its original replaced.
fn may_come(journal: &Journal, seat: u32, log: LogId) -> bool {
    journal.root.local.waiting.iter().any(|it| it.log == log)
        || (log.seat != seat
            && journal.epoch.has_device(log.seat)
            && !has_later_stream(journal, log))
}

/// Whether a log is held that the seat of `log` began after it.
pub(super) fn has_later_stream(journal: &Journal, log: LogId) -> bool {
    journal.branches().any(|(_, it)| it.tip.log.seat == log.seat && order(it.tip.log) > order(log))
}

/// Orders the logs of one phone by when it wrote them.
pub(super) fn order(log: LogId) -> (u32, u32) {
    (log.seat, log.device_stream())
}

fn key_hash(write: &Mutation<'_>) -> Hash {
    Hash::of("kinfold 1 parked key", &(write.context, write.name))
}
