//! Saving again the writes that are parked for good.
//!
//! A copy dismisses its original, which a peer may yet bring back. But it is a new fact, so a write
//! that has replaced the original would not replace it. The device therefore makes sure first that
//! no original was acknowledged: it saves a *marker*, and waits until that is. A receipt is stored
//! only with all the facts of its lane that its guardian holds, so by then the device has all that a
//! quorum had in that lane. A draft has no peers, and needs no marker.

use std::collections::{BTreeMap, BTreeSet};

use super::{chunks_of, is_write, well_formed};
use crate::fact::Run;
use crate::journal::{Journal, Place, Segment};
use crate::limits::SEAT_BRANCHES_MAX;
use crate::node::Node;
use crate::node::owner::body::{DISMISSED_MAX, Dismissed, Mutation, Value};
use crate::node::owner::read::gone;
use crate::node::parked::STEP;
use crate::proposal::Span;
use crate::roster::Device;
use crate::rows::{RowKey, Rows, missing};
use crate::{Error, FactId, Hash, Head, JournalId, Key, Lane, LogId, Result};

/// The markers take two logs and the copies two. As many again are left for the user's saves.
const LOGS_NEEDED: usize = 8;

/// What there is to save again.
#[derive(Default)]
struct Plan {
    seat: u32,
    /// That seat, and the phone's earlier ones of which the vault still remembers saves.
    own: BTreeSet<u32>,
    /// The ranges of the parked branches' rows.
    branches: Vec<(RowKey, RowKey)>,
    /// The runs with writes, each after all that it names, and where their branches start.
    runs: Vec<(RowKey, RowKey)>,
    /// By the hash of their key: the writes with whole values that no later one of them replaces.
    /// No other is saved again.
    last: BTreeMap<Hash, Vec<Original>>,
    /// The logs in which a value has chunks before an earlier write's run. 0.5.0 could write such.
    interleaved: BTreeSet<LogId>,
    /// What the runs so far have named and is held, by their log and then the log that they name.
    seen: BTreeMap<LogId, BTreeMap<LogId, Head>>,
    /// The same for the phone's own facts that are not held: the last position in each log.
    lacked: BTreeMap<LogId, BTreeMap<LogId, u64>>,
    /// The keys that have a copy in the device's stream.
    copied: BTreeSet<Hash>,
    /// By log: the facts of its last run that are not lost. They count once that run is deleted, so
    /// that a kill does not count them twice.
    rescued: BTreeMap<LogId, u64>,
}

/// A parked write.
struct Original {
    /// The prefix of its row. Each repair parks rows under a higher one.
    prefix: u64,
    log: LogId,
    seq: u64,
}

impl Node {
    /// Does all that is possible now, and commits after each megabyte.
    pub(in crate::node) fn rescue_saves(&mut self, id: JournalId) -> Result<()> {
        if self.own_journal() != Some(id) {
            return Ok(());
        }
        match self.try_rescue(id).and_then(|()| self.with(id, Self::save_astray)) {
            Err(error @ Error::Disk(_)) => Err(error),
            // It cannot save just now, so they stay parked.
            _ => self.seal_own(),
        }
    }

    fn try_rescue(&mut self, id: JournalId) -> Result<()> {
        if self.parked(id)?.is_empty() {
            return Ok(());
        }
        let Some(mut plan) = self.with(id, Self::plan_rescue)? else { return Ok(()) };
        let below = (plan.seat, self.keeper.record(id)?.device.stream);
        let mut committed_bytes = self.totals.bytes;
        for (start, row) in std::mem::take(&mut plan.runs) {
            self.with(id, |node, journal| {
                let Segment { run, .. } = node.rows.need(&row)?;
                let facts = node.rescue_run(journal, &run, &mut plan)?;
                if plan.interleaved.contains(&run.log) {
                    *plan.rescued.entry(run.log).or_default() += facts;
                    return Ok(());
                }
                let earlier = plan.rescued.insert(run.log, facts).unwrap_or(0);
                node.count_as_rescued(journal, run.log, earlier)?;
                // This run's last chunks may be those of the next value.
                node.rows.delete_range(&start, &row)
            })?;
            if self.totals.bytes >= committed_bytes + STEP.bytes {
                self.seal_own().and_then(|()| self.commit())?;
                committed_bytes = self.totals.bytes;
            }
        }
        for (log, facts) in plan.rescued {
            self.with(id, |node, journal| node.count_as_rescued(journal, log, facts))?;
        }
        for (start, end) in plan.branches {
            self.rows.delete_range(&start, &end)?;
        }
        self.parked(id)?.into_iter().try_for_each(|old| self.unpark_if_empty(id, old))?;
        self.seal_own().and_then(|()| self.commit())?;
        // A backup may bring the same rows back.
        self.keeper.note_rescued(id, below);
        Ok(())
    }

    fn plan_rescue(&mut self, journal: &mut Journal) -> Result<Option<Plan>> {
        let device = self.writer(journal)?;
        let (seat, is_draft) = (device.number, self.keeper.record(journal.id)?.founding.is_some());
        let rescued_below = self.keeper.landmarks(journal.id).map_or((0, 0), |it| it.rescued_below);
        let mut plan = Plan { seat, own: [seat].into(), ..Plan::default() };
        for head in &self.keeper.record(journal.id)?.device.written {
            if is_own_seat(journal, &mut self.rows, &device, head.log.seat)? {
                plan.own.insert(head.log.seat);
            }
        }
        let (mut lanes, mut has_earlier) = (&[Lane::Main][..], false);
        for (start, end) in self.parked_branches(journal)? {
            let (_, Segment { run, .. }) =
                self.rows.scan(&start, &end, 1)?.pop().ok_or_else(missing)?;
            if plan.own.contains(&run.log.seat) && (is_draft || order(run.log) >= rescued_below) {
                plan.branches.push((start, end));
                has_earlier |= run.log.seat != seat;
                // What follows a main fact that no quorum had cannot have been acknowledged either.
                // Only so does a metered link, which carries no bulk marker, hold nothing up.
                let lacking = journal.not_held(&mut self.rows, &run.parents)?;
                if run.log.lane == Lane::Bulk && lacking.iter().all(|it| it.log.lane == Lane::Bulk)
                {
                    lanes = &[Lane::Main, Lane::Bulk];
                }
            }
        }
        let logs = journal.branches().filter(|(_, branch)| branch.tip.log.seat == seat).count();
        if plan.branches.is_empty()
            || logs + LOGS_NEEDED > SEAT_BRANCHES_MAX
            || journal.root.local.keys <= journal.root.chain
            || !(is_draft || self.has_all_acknowledged(journal, seat, lanes)?)
            // Only closings name what a quorum had of a seat that has left.
            || (has_earlier && journal.take_over(&mut self.rows, device.joined)?.is_none())
        {
            return Ok(None);
        }
        self.index(journal)?;
        let (mut next, mut run_before) = (Vec::new(), BTreeMap::new());
        for (start, end) in &plan.branches {
            next.extend(self.next_with_writes(start, end)?.map(|it| (start, end, it)));
        }
        while let Some(first) = earliest(next.iter().map(|(.., (_, run))| run)) {
            let (start, end, (row, run)) = next.swap_remove(first);
            // A metered link may have left the missing fact unfetched.
            let waits = |log| journal.root.local.waiting.iter().any(|it| it.log == log);
            let lacking = journal.not_held(&mut self.rows, &run.parents)?;
            if waits(run.log) || lacking.iter().any(|head| waits(head.log)) {
                return Ok(None);
            }
            for seq in (run.first..=run.last()).filter(|seq| is_write(&run, *seq)) {
                let plain = self.open_parked(journal, &run, seq)?.unwrap_or_default();
                if let Some(write) = well_formed(&plain)
                    && self.has_chunks(journal, run.log, &write.value)?
                {
                    let later = Original { prefix: row.journal_number(), log: run.log, seq };
                    let last = plan.last.entry(key_hash(&write)).or_default();
                    // It descends from no write that an earlier repair had parked.
                    last.retain(|it| {
                        it.prefix < later.prefix
                            && !dismisses(journal, write.dismissed.as_ref(), it.log)
                    });
                    last.push(later);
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
            plan.runs.push((start.clone(), row));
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
        let (stream, mut has_all) = (self.keeper.record(journal.id)?.device.stream, true);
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

    fn next_with_writes(&mut self, from: &RowKey, end: &RowKey) -> Result<Option<(RowKey, Run)>> {
        let mut from = from.clone();
        while let Some((row, Segment { run, .. })) = self.rows.scan(&from, end, 1)?.pop() {
            if run.is_well_formed() && (run.first..=run.last()).any(|seq| is_write(&run, seq)) {
                return Ok(Some((row, run)));
            }
            from = row.next();
        }
        Ok(None)
    }

    /// Returns how many facts its writes have that are saved again, or that a later write replaces.
    fn rescue_run(&mut self, journal: &mut Journal, run: &Run, plan: &mut Plan) -> Result<u64> {
        let lacking = journal.not_held(&mut self.rows, &run.parents)?;
        let held = run.parents.iter().filter(|head| !lacking.contains(head));
        plan.seen.entry(run.log).or_default().extend(held.map(|head| (head.log, *head)));
        let own = lacking.iter().filter(|head| plan.own.contains(&head.log.seat));
        plan.lacked.entry(run.log).or_default().extend(own.map(|head| (head.log, head.seq)));
        let mut facts = 0;
        for seq in (run.first..=run.last()).filter(|seq| is_write(run, *seq)) {
            let plain = self.open_parked(journal, run, seq)?.unwrap_or_default();
            let Some(write) = well_formed(&plain) else { continue };
            let Some(last) = plan.last.get(&key_hash(&write)) else { continue };
            if self.has_chunks(journal, run.log, &write.value)? {
                let chunks = chunks_of(&write.value).filter(|seq| *seq > journal.highest(run.log));
                facts += 1 + chunks.count() as u64;
                if last.iter().any(|it| (it.log, it.seq) == (run.log, seq)) {
                    self.copy(journal, (run.log, seq), write, plan)?;
                }
            }
        }
        Ok(facts)
    }

    /// Saves `write` again as the successor of just what it followed, so that a write which it never
    /// saw stays beside it. It does not if this phone has since made one that dismisses it.
    fn copy(
        &mut self,
        journal: &mut Journal,
        (log, position): (LogId, u64),
        write: Mutation<'_>,
        plan: &mut Plan,
    ) -> Result<()> {
        self.seal(journal)?;
        let (key, mut follows) = (Key::new(write.context, write.name), Vec::new());
        let device = self.writer(journal)?;
        for other in self.newest(journal, &key)? {
            let head = other.head(journal);
            let is_own = is_own_seat(journal, &mut self.rows, &device, head.log.seat)?;
            match (is_own, order(head.log) > order(log)) {
                (true, true) if dismisses(journal, other.dismissed.as_ref(), log) => return Ok(()),
                (true, false) => follows.push(head),
                _ => {}
            }
        }
        follows.extend(plan.seen.get(&log).into_iter().flat_map(BTreeMap::values));
        follows.extend(journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == log));
        let parents = self.live_part(journal, &follows)?;
        // In the stream of another copy of this key, it would replace that.
        if plan.copied.is_empty() || plan.copied.contains(&key_hash(&write)) {
            self.keeper.record_mut(journal.id)?.device.take_unused_stream();
            plan.copied.clear();
        }
        plan.copied.insert(key_hash(&write));
        let (slack_bytes, mut spans) = (self.slack_bytes(), Vec::new());
        for seq in chunks_of(&write.value) {
            let chunk = self.plain_at(journal, log, seq)?.ok_or_else(gone)?;
            let copy =
                self.write_fact(journal, Lane::Bulk, true, &chunk, Vec::new(), slack_bytes)?;
            Span::extend(&mut spans, copy.seq);
            self.announce(journal, None)?;
        }
        let value = match write.value {
            Value::Chunks { bytes, .. } => Value::Chunks { bytes, spans },
            value => value,
        };
        let saved_s = write.saved_s.unwrap_or(self.now.wall_s);
        let mut logs = plan.lacked.get(&log).cloned().unwrap_or_default();
        for (log, seq) in write.dismissed.into_iter().flatten().chain([(log, position)]) {
            logs.entry(log).and_modify(|last| *last = seq.max(*last)).or_insert(seq);
        }
        let dismissed = (logs.len() <= DISMISSED_MAX).then(|| logs.into_iter().collect());
        let plain = Mutation::encode(&key, value, saved_s, dismissed.as_ref());
        self.write_fact(journal, log.lane, false, &plain, parents, slack_bytes).map(drop)
    }

    /// The last live fact at or below each of `heads`. A copy must settle no orphan (R11).
    fn live_part(&mut self, journal: &Journal, heads: &[Head]) -> Result<Vec<Head>> {
        let (live, mut part) = (self.live(journal)?, Vec::new());
        for head in heads {
            let place = journal.find(&mut self.rows, head)?.ok_or_else(missing)?;
            let last = Place { seq: place.seq.min(live.get(place.branch)), ..place };
            if last.seq > journal.root.branches[place.branch].start {
                part.push(journal.head_at(&mut self.rows, last)?);
            }
        }
        Ok(part)
    }

    /// They had their room when they were first saved.
    fn slack_bytes(&self) -> u64 {
        self.config.limits.journal_bytes_max
    }

    /// Lowers the tip that the vault remembers, so that only the facts that are gone count as lost.
    fn count_as_rescued(&mut self, journal: &Journal, log: LogId, facts: u64) -> Result<()> {
        let held = journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == log).max();
        let written = &mut self.keeper.record_mut(journal.id)?.device.written;
        // A log's last tip comes first, ahead of the one that was held when the rest went missing.
        if let Some(index) = written.iter().position(|head| head.log == log).filter(|_| facts > 0) {
            let seq = written.remove(index).seq.saturating_sub(facts);
            let lost = Head { log, seq, fact: FactId::default() };
            let tip = (seq > journal.highest(log)).then_some(lost).or(held);
            let tip = tip.filter(|tip| !written.contains(tip));
            written.splice(index..index, tip);
        }
        Ok(())
    }
}

/// Whether `seat` is that of `device`, or one that its phone has given up itself for a new key.
fn is_own_seat(journal: &Journal, rows: &mut Rows, device: &Device, seat: u32) -> Result<bool> {
    match journal.tenure(rows, seat)?.filter(|tenure| tenure.left.is_some()) {
        Some(tenure) => journal.has_replaced(rows, device, tenure.key),
        None => Ok(seat == device.number),
    }
}

/// Which of `runs` was written first: the one of the earliest stream that names none of the others.
fn earliest<'a>(runs: impl Iterator<Item = &'a Run> + Clone) -> Option<usize> {
    let is_ahead = |head: &Head| runs.clone().any(|it| head.log == it.log && head.seq >= it.first);
    let ready = runs.clone().enumerate().filter(|(_, run)| !run.parents.iter().any(is_ahead));
    ready.min_by_key(|(_, run)| order(run.log)).map(|(index, _)| index)
}

/// Whether a later write with that list stands in for what is parked of `log`. Any position past
/// those held will do: a rescue lowers the tip that a write lists.
fn dismisses(journal: &Journal, list: Option<&Dismissed>, log: LogId) -> bool {
    let is_lost = |&(listed, seq): &(LogId, u64)| listed == log && seq > journal.highest(log);
    list.is_none_or(|list| list.iter().any(is_lost))
}

/// Orders the logs of one phone by when it wrote them.
fn order(log: LogId) -> (u32, u32) {
    (log.seat, log.device_stream())
}

fn key_hash(write: &Mutation<'_>) -> Hash {
    Hash::of("kinfold 1 parked key", &(write.context, write.name))
}
