//! In a cell, what a phone says waits for a round that began after it came. Only goods are taken before that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::{Arrived, Visit, is_genesis};
use crate::relay::CELL_WAIT_MS;
use crate::relay::lateness::LONG_MS;
use crate::relay::line::door::{Entry, Errand, Threshold};
use crate::relay::stake::{Outcome, Stake, Tick};
use crate::relay::twins::Passed;
use crate::shed::Shed;
use crate::sync::{BUSY_MS, UNREACHED_MS};
use crate::wire::Message;
use crate::{JournalId, Time};

#[derive(Default)]
pub(super) struct Questions {
    /// Each journal's questions that wait, with whatever came behind them.
    waiting: BTreeMap<JournalId, VecDeque<Waiting>>,
    /// The last that has passed. Its round stands for all before it.
    passed: BTreeMap<JournalId, Passed>,
}

struct Waiting {
    batch: Arrived,
    /// Without one, it waits only for those before it.
    stake: Option<Arc<Stake>>,
    entry: Option<Entry>,
    came_at: Tick,
    came_ms: u64,
}

impl Questions {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// How many journals have any.
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn shed(&mut self) {
        self.waiting.shed();
    }

    pub fn last_passed(&self, id: JournalId) -> Option<Passed> {
        self.passed.get(&id).copied()
    }

    /// Where their frames began.
    pub fn offsets(&self) -> impl Iterator<Item = u64> {
        self.waiting.values().filter_map(|line| Some(line.front()?.batch.offset))
    }

    /// When the oldest came that the door has let in.
    pub fn since_ms(&self) -> Option<u64> {
        let firsts = self.waiting.values().filter_map(VecDeque::front);
        firsts.filter(|it| it.entry.is_some()).map(|it| it.came_ms).min()
    }

    /// When the oldest came.
    pub fn oldest_ms(&self) -> Option<u64> {
        self.waiting.values().filter_map(|line| Some(line.front()?.came_ms)).min()
    }
}

impl Visit {
    /// Has a batch handled at once, or after its round. The door may refuse a question, but no goods ahead of it.
    pub(super) fn line_up(&mut self, mut batch: Arrived, threshold: Threshold, now: Time) {
        let Some(id) = batch.id.filter(|_| self.relay.twins.is_some()) else {
            return self.batches.push_back(batch);
        };
        let first = batch.messages.iter().position(needs_round);
        if !self.questions.waiting.contains_key(&id) {
            let Some(first) = first else { return self.batches.push_back(batch) };
            let is_refused =
                self.errand(id, &batch).is_some_and(|errand| !threshold.admits(errand));
            if first > 0 {
                let messages = batch.messages.drain(..first).collect();
                self.batches.push_back(Arrived { messages, is_hurried: true, ..batch });
            }
            if is_refused {
                self.note_refusal(now);
                return self.refuse(id, BUSY_MS);
            }
        }
        // The channel keeps the mailbox in the cache, which so remembers the round.
        if self.channel(id, now).is_none() {
            return self.session.send_busy(id, &mut self.counters);
        }
        let stake = first.and_then(|_| self.relay.join_round(id));
        if let Some(stake) = &stake {
            stake.tell(&self.inbox);
            stake.count_in(&self.relay.budget);
        }
        // The rounds of a partition that is between two cells wait for that, and take no room from others.
        let entry = (stake.is_some() && self.relay.ends_rounds_of(id))
            .then(|| self.relay.line.door.enter());
        let waiting =
            Waiting { batch, stake, entry, came_at: self.came_at, came_ms: now.monotonic_ms };
        // Most have one, and a queue would make room for four.
        let line = self.questions.waiting.entry(id).or_insert_with(|| VecDeque::with_capacity(1));
        line.push_back(waiting);
    }

    /// Lets those pass whose rounds have ended, and says `busy` for those that have waited too long.
    pub(super) fn settle_questions(&mut self, now: Time) {
        let long_ms = self.questions.since_ms().filter(|it| it + LONG_MS <= now.monotonic_ms);
        long_ms.inspect(|since_ms| self.relay.note_long_wait(*since_ms, now));
        let is_ready = |it: &mut Waiting| {
            it.stake.as_ref().is_none_or(|stake| stake.outcome() == Some(Outcome::Kept))
        };
        let mut late = Vec::new();
        self.questions.waiting.retain(|id, line| {
            while let Some(Waiting { batch, stake, entry, came_at, .. }) =
                line.pop_front_if(is_ready)
            {
                entry.into_iter().for_each(|entry| entry.pass(now.monotonic_ms));
                let passed = stake.map(|it| Passed { came_at, is_doubted: it.is_doubted() });
                self.questions.passed.extend(passed.map(|passed| (*id, passed)));
                self.batches.push_back(batch);
            }
            let Some(Waiting { stake, entry, came_ms, .. }) = line.front() else { return false };
            // A slow disk takes no longer for more questions.
            if let Some(entry) = entry
                && came_ms + CELL_WAIT_MS <= now.monotonic_ms
                && !self.relay.has_slow_syncs(now)
            {
                entry.note_late(now.monotonic_ms);
            }
            let is_late = stake.as_ref().is_some_and(|it| it.outcome() == Some(Outcome::Unknown))
                || self.relay.is_overdue(*came_ms, now);
            late.extend(is_late.then_some(*id));
            !is_late
        });
        self.was_refused |= long_ms.is_some() && !late.is_empty();
        late.into_iter().for_each(|id| self.refuse(id, UNREACHED_MS));
    }

    /// What the door takes it for, if it has a question. A phone sends nothing else again after `busy`.
    fn errand(&self, id: JournalId, batch: &Arrived) -> Option<Errand> {
        let has_begun = self.questions.passed.contains_key(&id) && !self.held.is_refused(id);
        let errand = match batch.messages.iter().any(Message::is_goods) {
            true => Errand::Goods,
            false if batch.is_hurried || has_begun => Errand::Question,
            false => Errand::Survey,
        };
        batch.messages.iter().any(|it| matches!(it, Message::Ask(_))).then_some(errand)
    }
}

/// Whether its handling decides anything from what the mailbox holds. A genesis does: whether the journal is new here.
fn needs_round(message: &Message) -> bool {
    use Message::{Disown, Full, Identity, NeedsUpgrade, Pass};
    is_genesis(message)
        || !(message.is_goods()
            || matches!(message, Disown(_) | Identity(_) | Pass(_) | Full { .. } | NeedsUpgrade(_)))
}
