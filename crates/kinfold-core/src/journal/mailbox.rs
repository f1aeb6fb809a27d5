//! What only a relay does with a journal: forgetting the facts that every member holds, and
//! starting again for a member that lacks them after all.
//!
//! Of the forgotten facts in a branch, only the hash and the ancestors of the last one stay. A head
//! below that one is taken on trust, which is safe because phones check everything themselves.

use serde::{Deserialize, Serialize};

use super::{Cut, Journal, Kept, Place, Verdict};
use crate::fact::FactBody;
use crate::limits::{GRACE_S, LACKING_HEADS_MAX};
use crate::rows::{RowKey, Rows, Table, missing};
use crate::statement::Kind;
use crate::{Head, Lane, LogId, PeerKey, Result};

/// Times are noted to within this, so that a member who only asks costs one write a day.
const DAY_S: u64 = 24 * 3600;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mailbox {
    /// The facts up to here are forgotten.
    pub pruned: Cut,
    pub(super) members: Vec<Member>,
    /// When a member last asked for the journal.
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

impl Journal {
    pub fn note_asked(&mut self, wall_s: u64) {
        if self.root.mailbox.asked_s.is_none_or(|asked_s| asked_s.abs_diff(wall_s) > DAY_S) {
            (self.root.mailbox.asked_s, self.dirty) = (Some(wall_s), true);
        }
    }

    /// For how long no member has asked. If none ever has, that counts from the first look.
    pub fn unasked_s(&mut self, wall_s: u64) -> u64 {
        self.dirty |= self.root.mailbox.asked_s.is_none();
        wall_s.saturating_sub(*self.root.mailbox.asked_s.get_or_insert(wall_s))
    }

    /// Notes what a member has said that it holds.
    pub fn note_member(&mut self, phone: PeerKey, holds: Cut, wall_s: u64) {
        self.list_members(wall_s);
        if let Some(member) = self.root.mailbox.members.iter_mut().find(|it| it.phone == phone)
            && (member.holds != holds || member.seen_s.abs_diff(wall_s) > DAY_S)
        {
            (member.holds, member.seen_s, self.dirty) = (holds, wall_s, true);
        }
    }

    /// Forgets the settled facts that every member holds. One that has been silent for 30 days does
    /// not count.
    pub fn forget_held(&mut self, rows: &mut Rows, wall_s: u64) -> Result<()> {
        self.list_members(wall_s);
        let (mailbox, mut floor) = (&self.root.mailbox, self.root.settled.clone());
        let awake = mailbox.members.iter().filter(|it| wall_s <= it.seen_s.saturating_add(GRACE_S));
        awake.for_each(|member| floor.meet(&member.holds));
        // An open agreement may be about to seat a phone that holds nothing.
        if mailbox.pruned.covers(&floor) || !self.poll(rows)?.proposals.is_empty() {
            return Ok(());
        }
        // All members hold the same and have said so, so what is still in the tail has no use.
        if let Some(tail) = self.root.mailbox.tail.take() {
            rows.drop_journal(tail)?;
        }
        floor.places().try_for_each(|floor| self.forget_up_to(rows, floor))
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

    /// Whether more is forgotten than a member can `spare`, in the main lane or with `bulk` in any.
    pub fn has_forgotten_beyond(&self, spare: &Cut, bulk: bool) -> bool {
        self.root.mailbox.pruned.places().any(|last| {
            (bulk || self.root.branches[last.branch].tip.log.lane == Lane::Main) && !spare.has(last)
        })
    }

    /// Becomes a mailbox that has the commits and the open agreement, but no facts, so that members
    /// refill it as they would a wiped one.
    pub fn start_again(&mut self, rows: &mut Rows) -> Result<()> {
        let (old, mut new) = (self.root.number, Self::empty(self.id));
        // The acknowledged facts in the tail are out of reach too, until the others are back.
        let mut forgotten = self.heads(rows, &self.root.settled)?;
        forgotten.truncate(LACKING_HEADS_MAX);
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
        new.root.mailbox =
            Mailbox { asked_s: self.root.mailbox.asked_s, tail: Some(old), ..Mailbox::default() };
        *self = new;
        Ok(())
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
        self.replay_runs(rows, tail)?;
        let segments = RowKey::new(tail, Table::Segment);
        if rows.first_bytes(&segments, &segments.clone().end())?.is_none() {
            self.replay(rows, tail, || tail + 1, Kept::ALL)?;
            self.root.mailbox.tail = None;
        }
        Ok(self.digest() != before)
    }

    /// Brings the members in line with the roster. A new one holds nothing until it says more.
    fn list_members(&mut self, wall_s: u64) {
        let (members, epoch) = (&mut self.root.mailbox.members, &self.epoch);
        members.retain(|member| epoch.seats().any(|(_, seat)| seat.phone() == member.phone));
        for phone in epoch.seats().map(|(_, seat)| seat.phone()) {
            if members.iter().all(|member| member.phone != phone) {
                members.push(Member { phone, holds: Cut::default(), seen_s: wall_s });
                self.dirty = true;
            }
        }
    }

    /// Forgets the runs that end at `floor` or before it.
    fn forget_up_to(&mut self, rows: &mut Rows, floor: Place) -> Result<()> {
        let start = self.root.branches[floor.branch].start;
        while let before = self.root.mailbox.pruned.get(floor.branch)
            && let seq = before.max(start) + 1
            && seq <= floor.seq
            && let mut segment = self.segment(rows, Place { seq, ..floor })?
            && let last = (Place { seq: segment.run.last(), ..floor })
            && last.seq <= floor.seq
        {
            self.root.bytes = self.root.bytes.saturating_sub(segment.run.weight_bytes());
            let (index, run) = (&mut segment.index, &mut segment.run);
            index.ids.drain(..index.ids.len() - 1);
            run.skip(0, run.previous);
            (index.first, run.first, run.bodies) =
                (last.seq, last.seq, vec![FactBody::Held(Vec::new())]);
            rows.delete(&self.segment_key(Place { seq: before, ..floor }))?;
            rows.put(&self.segment_key(last), &segment)?;
            self.dirty |= self.root.mailbox.pruned.raise(last);
        }
        Ok(())
    }
}
