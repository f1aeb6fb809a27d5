//! What only a relay does with a journal: forgetting the facts that every member holds, and
//! starting again for a member that lacks them after all.
//!
//! Of the forgotten facts in a branch, only the hash and the ancestors of the last one stay. A head
//! below that one is taken on trust, which is safe because phones check everything themselves.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rebuild::Work;
use super::retired::Gone;
use super::{Cut, Journal, Kept, Place, Verdict};
use crate::fact::FactBody;
use crate::limits::HEADS_MAX;
use crate::rows::{RowKey, Rows, Table, missing};
use crate::statement::Kind;
use crate::{Head, Lane, LogId, PeerKey, Result};

/// Times are noted to within this, so that a member who only asks costs one write a day.
const DAY_S: u64 = 24 * 3600;
/// A relay that is nearly full waits this long for a silent member. One that a mailbox has not heard
/// from since it began counts as silent for longer, or a lost guardian would hold up every refill.
pub(crate) const SILENT_S_CRAMPED: u64 = 7 * DAY_S;
/// A long job commits its rows after this much, because they stay in memory until then.
const STEP_BYTES: u64 = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mailbox {
    /// The facts up to here are forgotten.
    pub pruned: Cut,
    pub(super) members: Vec<Member>,
    /// When a member first asked for the journal.
    pub(super) asked_s: Option<u64>,
    /// After starting again: the prefix of the facts that came after the forgotten ones. They wait
    /// there until members have given those back.
    pub(super) tail: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Member {
    pub(super) phone: PeerKey,
    pub(super) holds: Cut,
    pub(super) seen_s: u64,
}

impl Member {
    /// One that holds nothing until it says more, and that was last seen at `seen_s` or earlier.
    fn unheard(phone: PeerKey, wall_s: u64, seen_s: u64) -> Self {
        let seen_s = seen_s.min(wall_s.saturating_sub(SILENT_S_CRAMPED + 1));
        Self { phone, holds: Cut::default(), seen_s }
    }
}

impl Journal {
    pub fn note_asked(&mut self, wall_s: u64) {
        if self.root.mailbox.asked_s.is_none() {
            (self.root.mailbox.asked_s, self.dirty) = (Some(wall_s), true);
        }
    }

    /// Whether this replica is a relay's. A member's question is noted before it is answered.
    pub fn is_mailbox(&self) -> bool {
        self.root.mailbox.asked_s.is_some()
    }

    /// Notes that a phone with full access has asked, and what it `holds` if that is known. One
    /// outside the roster, such as a new guardian, counts as a member from then on.
    pub fn note_member(&mut self, phone: PeerKey, holds: Option<Cut>, wall_s: u64) {
        self.list_members(wall_s);
        let members = &mut self.root.mailbox.members;
        let Some(member) = members.iter_mut().find(|it| it.phone == phone) else {
            self.dirty |= holds.is_some();
            return members.extend(holds.map(|holds| Member { phone, holds, seen_s: wall_s }));
        };
        if let Some(holds) = holds.filter(|holds| *holds != member.holds) {
            (member.holds, member.seen_s, self.dirty) = (holds, wall_s, true);
        } else if member.seen_s.abs_diff(wall_s) > DAY_S {
            (member.seen_s, self.dirty) = (wall_s, true);
        }
    }

    /// Notes that a member `holds` these facts too, without its having asked again.
    pub fn add_to_member(&mut self, phone: PeerKey, holds: &Cut) {
        for member in self.root.mailbox.members.iter_mut().filter(|it| it.phone == phone) {
            self.dirty |= member.holds.join(holds);
        }
    }

    /// The members that have no seat in the roster.
    pub fn unseated_members(&self) -> Vec<PeerKey> {
        let phones = self.root.mailbox.members.iter().map(|member| member.phone);
        phones.filter(|it| self.epoch.seats().all(|(_, seat)| seat.phone() != *it)).collect()
    }

    pub fn drop_member(&mut self, phone: PeerKey) {
        self.root.mailbox.members.retain(|member| member.phone != phone);
        self.dirty = true;
    }

    /// How many of the facts here a member is known to hold.
    pub fn facts_held_by(&self, phone: PeerKey) -> u64 {
        self.holds_of(phone).map_or(0, |holds| self.count(holds))
    }

    /// Forgets the facts that are safe with the guardians, and that every member holds. One that has
    /// been silent for over `silent_s` does not count.
    pub fn forget_held(&mut self, rows: &mut Rows, wall_s: u64, silent_s: u64) -> Result<()> {
        self.list_members(wall_s);
        let (mailbox, mut floor) = (&self.root.mailbox, self.held_by_a_quorum(rows)?);
        let awake =
            mailbox.members.iter().filter(|it| wall_s <= it.seen_s.saturating_add(silent_s));
        awake.for_each(|member| floor.meet(&member.holds));
        if mailbox.pruned.covers(&floor) {
            return Ok(());
        }
        // Once the refill is over, what is still in the tail follows from nothing that members hold.
        if mailbox.tail.is_some() && self.still_forgotten(rows)?.is_empty() {
            self.drop_tail(rows)?;
        }
        floor.places().try_for_each(|floor| self.forget_up_to(rows, floor))
    }

    /// Drops the facts that wait for a refill, and says whether there were any.
    pub fn drop_tail(&mut self, rows: &mut Rows) -> Result<bool> {
        let Some(tail) = self.root.mailbox.tail.take() else { return Ok(false) };
        self.dirty = true;
        rows.drop_journal(tail).map(|()| true)
    }

    /// Adds the logs that are retired for a member with this `latest_base`, while that base has yet
    /// to come. The member names none of them, and they may be too large to wait for it.
    pub fn add_retired(&self, rows: &mut Rows, holds: &mut Cut, latest_base: u64) -> Result<()> {
        if (self.latest_base() + 1..=self.epoch.number).contains(&latest_base) {
            let gone = Gone::by(&self.epoch_at(rows, latest_base)?);
            let retired = self.branches().filter(|(_, branch)| gone.has(branch.tip.log.seat));
            retired.for_each(|(tip, _)| _ = holds.raise(tip));
        }
        Ok(())
    }

    /// Whether the hash of the fact at `place` is forgotten.
    pub fn has_forgotten(&self, place: Place) -> bool {
        place.seq < self.root.mailbox.pruned.get(place.branch)
    }

    pub fn has_forgotten_any(&self) -> bool {
        self.root.mailbox.pruned.places().next().is_some()
    }

    /// What may be forgotten for a member that seems to hold `holds` and has these `tips`. A tip
    /// amid a branch may be a fork, which can be stored only while the facts before it are known.
    pub fn spare_for(&self, holds: &Cut, tips: &[(LogId, u64)]) -> Cut {
        let is_known = |log: LogId, seq: u64| {
            self.branches().any(|(tip, it)| (it.tip.log, tip.seq) == (log, seq) && holds.has(tip))
        };
        let mut spare = Cut::default();
        for last in holds.places() {
            let branch = &self.root.branches[last.branch];
            let forks = tips.iter().filter(|(log, seq)| {
                *log == branch.tip.log && *seq > branch.start && !is_known(*log, *seq)
            });
            spare.raise(Place { seq: forks.fold(last.seq, |seq, fork| seq.min(fork.1)), ..last });
        }
        spare
    }

    /// Whether more is forgotten than a member can `spare`.
    pub fn has_forgotten_beyond(&self, spare: &Cut) -> bool {
        !spare.covers(&self.root.mailbox.pruned)
    }

    /// Becomes a mailbox that has the commits and the open agreement, but no facts, so that members
    /// refill it as they would a wiped one.
    pub fn start_again(&mut self, rows: &mut Rows, wall_s: u64) -> Result<()> {
        let (old, mut new) = (self.root.number, Self::empty(self.id));
        // The acknowledged facts in the tail are out of reach too, until the others are back.
        let mut safe = self.root.settled.clone();
        safe.join(&self.root.mailbox.pruned);
        // What an earlier refill has yet to bring back lies beyond all that is held of its log.
        let mut forgotten = self.still_forgotten(rows)?;
        for head in self.heads(rows, &safe)? {
            if forgotten.iter().all(|it| it.log != head.log || it.seq <= head.seq) {
                forgotten.push(head);
            }
        }
        forgotten.truncate(HEADS_MAX);
        rows.put(&RowKey::new(0, Table::Forgotten), &forgotten)?;
        for number in 0..self.root.chain {
            let beginning = self.beginning(rows, number)?;
            if new.offer_beginning(rows, number, &beginning, || old + 1)? != Verdict::Stored {
                return Err(missing());
            }
            new.news.clear();
        }
        for item in self.root.recent.iter().filter(|item| item.slot.kind != Kind::Receipt) {
            let statement = rows.need(&self.slot_key(item.slot))?;
            rows.delete(&self.slot_key(item.slot))?;
            new.keep_statement(rows, &statement)?;
        }
        for last in self.root.mailbox.pruned.places() {
            let first = self.segment_key(Place { seq: 0, ..last });
            rows.delete_range(&first, &self.segment_key(last).next())?;
        }
        if let Some(tail) = self.root.mailbox.tail {
            rows.drop_journal(tail)?;
        }
        rows.delete_range(&RowKey::journal(old), &self.key(Table::Statement))?;
        rows.take_growth(old);
        new.news.clear();
        let Mailbox { members, asked_s, .. } = &self.root.mailbox;
        let unheard = |it: &Member| Member::unheard(it.phone, wall_s, it.seen_s);
        let (members, pruned) = (members.iter().map(unheard).collect(), Cut::default());
        new.root.mailbox = Mailbox { pruned, members, asked_s: *asked_s, tail: Some(old) };
        *self = new;
        Ok(())
    }

    /// Call it before starting again for a metered member that needs `chunks`. The facts that show
    /// that need are out of reach until the refill ends, and by then the chunks would be let go again.
    pub fn note_needed(&self, rows: &mut Rows, chunks: &Cut) -> Result<()> {
        let positions = chunks.places().map(|it| (self.root.branches[it.branch].tip.log, it.seq));
        raise_positions(rows, &needed_row(), positions.filter(|(log, _)| log.lane == Lane::Bulk))
    }

    /// Notes a guardian's word that these `heads` are settled. The receipts that show it may not fit.
    pub fn note_settled(rows: &mut Rows, heads: &[Head]) -> Result<()> {
        raise_positions(rows, &settled_row(), heads.iter().map(|head| (head.log, head.seq)))
    }

    /// The chunks that facts which are not here will make a metered member fetch: those that it has
    /// needed before, and those of the devices that left, if their base has yet to come.
    pub fn soon_needed(&self, rows: &mut Rows) -> Result<Cut> {
        let (mut needed, gone) =
            (self.up_to(positions(rows, &needed_row())?), Gone::by(&self.epoch));
        for (tip, branch) in self.branches() {
            let LogId { seat, lane, .. } = branch.tip.log;
            if lane == Lane::Bulk && gone.has(seat) && !self.has_base_for(seat) {
                needed.raise(tip);
            }
        }
        Ok(needed)
    }

    /// After starting again: the heads of the acknowledged facts that have yet to come back.
    pub fn still_forgotten(&self, rows: &mut Rows) -> Result<Vec<Head>> {
        let row = RowKey::new(0, Table::Forgotten);
        let Some(heads) = rows.get::<Vec<Head>>(&row)? else { return Ok(Vec::new()) };
        let heads = self.not_held(rows, &heads)?;
        if heads.is_empty() {
            rows.delete(&row)?;
        }
        Ok(heads)
    }

    /// Takes back as much of the tail as follows from what is held. Says whether that was anything.
    pub fn take_back_tail(&mut self, rows: &mut Rows) -> Result<bool> {
        let (Some(tail), before) = (self.root.mailbox.tail, self.digest()) else {
            return Ok(false);
        };
        loop {
            let mut work = Work { bytes: STEP_BYTES, ..Work::UNLIMITED };
            self.take_runs(rows, tail, &mut work)?;
            self.news.clear();
            if work.is_left() {
                break;
            }
            self.commit_step(rows)?;
        }
        let segments = RowKey::new(tail, Table::Segment);
        if rows.first_bytes(&segments, &segments.clone().end())?.is_none() {
            self.replay(rows, tail, || tail + 1, Kept::ALL)?;
            self.root.mailbox.tail = None;
        }
        Ok(self.digest() != before)
    }

    /// Drops the bodies that have been released, and commits as it goes.
    pub fn compact(&mut self, rows: &mut Rows) -> Result<()> {
        loop {
            let mut bytes = STEP_BYTES;
            self.compact_some(rows, &mut bytes)?;
            if bytes > 0 {
                return Ok(());
            }
            self.commit_step(rows)?;
        }
    }

    /// Commits what a long job has done so far. On a relay that does not wait for the disk.
    pub fn commit_step(&mut self, rows: &mut Rows) -> Result<()> {
        self.dirty = true;
        self.tally(rows);
        self.save(rows)?;
        rows.commit()
    }

    /// Adds the phones that the roster has newly seated.
    fn list_members(&mut self, wall_s: u64) {
        let members = &mut self.root.mailbox.members;
        for phone in self.epoch.seats().map(|(_, seat)| seat.phone()) {
            if members.iter().all(|member| member.phone != phone) {
                members.push(Member::unheard(phone, wall_s, wall_s));
                self.dirty = true;
            }
        }
    }

    fn holds_of(&self, phone: PeerKey) -> Option<&Cut> {
        self.root.mailbox.members.iter().find(|it| it.phone == phone).map(|member| &member.holds)
    }

    /// The facts that are settled here or on a guardian, and those that a quorum of guardians have said that they hold, now or before
    /// the mailbox started again. Receipts name only the tips, so nothing is settled in a mailbox that
    /// has part of a journal.
    pub fn held_by_a_quorum(&self, rows: &mut Rows) -> Result<Cut> {
        let (mut held, guardians) = (self.root.settled.clone(), &self.epoch.circle.guardians);
        let forgotten = rows.get::<Vec<Head>>(&RowKey::new(0, Table::Forgotten))?;
        held.join(&self.up_to(forgotten.iter().flatten().map(|head| (head.log, head.seq))));
        held.join(&self.up_to(positions(rows, &settled_row())?));
        let holds = Vec::from_iter(guardians.iter().filter_map(|it| self.holds_of(it.phone())));
        for (Place { branch, .. }, _) in self.branches() {
            let mut seqs = Vec::from_iter(holds.iter().map(|holds| holds.get(branch)));
            seqs.sort_unstable();
            let seq = seqs.into_iter().nth_back(self.epoch.quorum().saturating_sub(1));
            held.raise(Place { branch, seq: seq.unwrap_or(0) });
        }
        Ok(held)
    }

    /// What is held of each log up to these positions, in any branch.
    pub fn up_to(&self, positions: impl IntoIterator<Item = (LogId, u64)>) -> Cut {
        let mut cut = Cut::default();
        for (log, seq) in positions {
            let branches = self.branches().filter(|(_, it)| it.tip.log == log && it.start < seq);
            branches.for_each(|(tip, _)| _ = cut.raise(Place { seq: seq.min(tip.seq), ..tip }));
        }
        cut
    }

    /// Forgets the runs that end at `floor` or before it. It deletes them as one range, so that the
    /// store need not keep them in memory.
    fn forget_up_to(&mut self, rows: &mut Rows, floor: Place) -> Result<()> {
        let before = Place { seq: self.root.mailbox.pruned.get(floor.branch), ..floor };
        let mut last =
            Place { seq: before.seq.max(self.root.branches[floor.branch].start), ..floor };
        let (mut last_segment, mut fact_bytes) = (None, 0);
        while last.seq < floor.seq
            && let segment = self.segment(rows, Place { seq: last.seq + 1, ..floor })?
            && segment.run.last() <= floor.seq
        {
            last.seq = segment.run.last();
            self.root.bytes = self.root.bytes.saturating_sub(segment.run.weight_bytes());
            fact_bytes += self.segment_key(last).row_bytes(&segment);
            last_segment = Some(segment);
        }
        let Some(mut segment) = last_segment else { return Ok(()) };
        let (index, run) = (&mut segment.index, &mut segment.run);
        index.ids.drain(..index.ids.len() - 1);
        run.skip(0, run.previous);
        (index.first, run.first, run.bodies) =
            (last.seq, last.seq, vec![FactBody::Held(Vec::new())]);
        rows.delete(&self.segment_key(before))?;
        rows.delete_range(&self.segment_key(before), &self.segment_key(last).next())?;
        rows.put(&self.segment_key(last), &segment)?;
        self.tally(rows);
        self.root.fact_bytes = self.root.fact_bytes.saturating_sub(fact_bytes);
        self.dirty |= self.root.mailbox.pruned.raise(last);
        Ok(())
    }
}

fn needed_row() -> RowKey {
    RowKey::new(0, Table::Forgotten).bytes(b"needed")
}

fn settled_row() -> RowKey {
    RowKey::new(0, Table::Forgotten).bytes(b"settled")
}

fn positions(rows: &mut Rows, row: &RowKey) -> Result<Vec<(LogId, u64)>> {
    Ok(rows.get(row)?.unwrap_or_default())
}

fn raise_positions(
    rows: &mut Rows,
    row: &RowKey,
    new: impl Iterator<Item = (LogId, u64)>,
) -> Result<()> {
    let mut highest = BTreeMap::from_iter(positions(rows, row)?);
    for (log, seq) in new {
        let known = highest.entry(log).or_default();
        *known = seq.max(*known);
    }
    rows.put(row, &Vec::from_iter(highest.into_iter().rev().take(HEADS_MAX)))
}
