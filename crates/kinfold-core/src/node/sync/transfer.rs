//! Pulling facts from one peer at a time, and serving the pulls of others.

use std::cmp::Reverse;

use super::link::Serving;
use super::pace::Size;
use super::{Access, BUSY_MS, Net, Topic};
use crate::fact::Run;
use crate::ids::encode;
use crate::journal::{Holding, Journal, Verdict};
use crate::limits::{FRAME_BYTES_FULL, OFFERED_HEADS_MAX};
use crate::node::Node;
use crate::node::timers::Timer;
use crate::rows::{Dirty, Rows};
use crate::wire::{Chunks, Message};
use crate::{Cause, Head, JournalId, Lane, LinkId, Result};

/// A pull moves to another peer once its link has brought no facts for this long.
const PULL_STALL_MS: u64 = 10_000;
/// A phone waits up to this long while its other links are bringing facts, since they share a path.
const PULL_QUEUED_MS: u64 = 30_000;
/// They count as bringing facts for this long after a part of a pull.
const FLOWING_MS: u64 = 3_000;
/// How long a phone's duties wait for what a lost peer offered.
const MISSED_MS: u64 = 30_000;
/// While a pull has more of a lane to bring, that lane's receipts and syncs wait this long at most.
const RECEIPT_WAIT_MS: u64 = 250;

/// The longest that a closing waits for facts on their way, so that a flood cannot put it off.
const CLOSING_PATIENCE_MS: u64 = 1_000;

pub(super) struct Pull {
    link: LinkId,
    since_ms: u64,
    exact: bool,
    progress: bool,
    /// A run was left out for want of room.
    full: bool,
    /// For each lane, when the receipt that waits for this pull is due.
    receipt_ms: [Option<u64>; 2],
}

impl Net {
    /// Whether a pull is under way that has more facts of `lane` to bring.
    pub fn expects(&self, journal: &Journal, lane: Lane) -> bool {
        let Some(Topic { pull: Some(pull), channels, .. }) = self.topics.get(&journal.id) else {
            return false;
        };
        let mut offered = channels.iter().filter(|c| c.link == pull.link).flat_map(|c| &c.offered);
        offered.any(|head| head.log.lane == lane && highest_held(journal, head) < Some(head.seq))
    }
}

impl Node {
    pub(super) fn on_have(
        &mut self,
        journal: &Journal,
        link: LinkId,
        heads: &[Head],
    ) -> Result<()> {
        self.note_offered(journal.id, link, heads);
        if let Some(channel) = self.net.channel(journal.id, link) {
            channel
                .offered
                .retain(|old| heads.iter().all(|new| new.log != old.log || new.seq < old.seq));
            channel.offered.extend(heads);
        }
        self.wants(journal, link)?;
        if let Some(channel) = self.net.channel(journal.id, link)
            && channel.offered.len() > OFFERED_HEADS_MAX
        {
            channel.offered = channel.offered[..OFFERED_HEADS_MAX].to_vec();
            channel.incomplete = true;
        }
        self.pull_next(journal)?;
        if self.pulled_link(journal.id) == Some(link)
            && self.offered_size(journal, link) == Size::Large
        {
            self.urge(link);
        }
        Ok(())
    }

    pub(super) fn on_facts(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        runs: Vec<Run>,
        done: bool,
    ) -> Result<()> {
        let (id, mut progress, mut full, mut offered) = (journal.id, false, false, Vec::new());
        let dirty = self.rows.dirty;
        if !done && self.pulled_link(id) == Some(link) && !self.is_relay() {
            self.net.flowing = Some((link, self.now.monotonic_ms + FLOWING_MS));
        }
        for run in runs {
            let ids = run.ids(id);
            let last = Head { log: run.log, seq: run.last(), fact: ids[ids.len() - 1] };
            let mut terms = self.admission(journal, link);
            terms.owed |= self.is_vouched_for(journal, &run);
            let verdict = journal.offer_run(&mut self.rows, run, ids, terms)?;
            match self.count(verdict) {
                Verdict::Stored => progress = true,
                Verdict::NeedsFacts => offered.push(last),
                Verdict::NeedsCommits => self.reopen_soon(id, link, super::REOPEN_MS),
                // Later runs may still be ones that the reserve is for.
                Verdict::Full
                    if journal.root.waiting > 0 || journal.based() < journal.epoch.removal =>
                {
                    full = true;
                }
                Verdict::Full => {
                    self.answer_full(link, id);
                    self.abandon_pull(journal, link)?;
                    break;
                }
                Verdict::Known => {}
                // A mailbox that forges runs cannot serve.
                Verdict::Refused => {
                    self.net.channel(id, link).into_iter().for_each(|channel| channel.full = true);
                    self.due.insert(id);
                }
            }
        }
        if progress {
            self.unpark(journal, link)?;
            // What another peer offered may have come from this one.
            let channels = self.net.topics.get(&id).into_iter().flat_map(|topic| &topic.channels);
            let others = channels.filter(|c| c.link != link && !c.offered.is_empty());
            for other in others.map(|c| c.link).collect::<Vec<_>>() {
                // It needs no time to hear of them, so the comparison can leave with the receipt.
                if !self.wants(journal, other)? && !self.is_relay() {
                    self.reopen_soon(id, other, 0);
                }
            }
            if let Some(topic) = self.net.topics.get_mut(&id) {
                drop_held(journal, &mut self.rows, &mut topic.missed, |head| head)?;
                drop_held(journal, &mut self.rows, &mut topic.evidence.lacking, |(head, ..)| head)?;
            }
            if dirty < Dirty::Yes {
                self.delay_sync(journal);
            }
        }
        if let Some(state) = self.net.links.get_mut(&link) {
            state.facts_ms = self.now.monotonic_ms;
            state.stored_ms = if progress { state.facts_ms } else { state.stored_ms };
        }
        let pull = self.net.topics.get_mut(&id).and_then(|topic| topic.pull.as_mut());
        let Some(pull) = pull.filter(|pull| pull.link == link) else {
            // A pull that was given up has ended after all, so its peer need not be left alone.
            let is_open = self.net.channel(id, link).is_some_and(|channel| !channel.paused);
            if done && is_open && !self.is_relay() {
                self.reopen_soon(id, link, super::REOPEN_MS);
            }
            return self.on_have(journal, link, &offered);
        };
        pull.progress |= progress;
        pull.full |= full;
        let Pull { exact, progress, full, .. } = *pull;
        if !done {
            return self.on_have(journal, link, &offered);
        }
        self.end_pull(id);
        self.net.pace.count_finished(self.now.monotonic_ms);

        if !self.wants(journal, link)? || progress {
            self.pull_next(journal)
        } else if exact {
            if full {
                self.answer_full(link, id);
            } else {
                self.give_up_offer(id, link, Cause::Missing);
            }
            self.abandon_pull(journal, link)
        } else {
            // The logs may have forked, so that neither side knows the other's tip.
            self.net.channel(id, link).into_iter().for_each(|channel| channel.incomplete = true);
            self.start_pull(journal, link, true, self.chunks_to_pull(journal)?)
        }
    }

    pub(super) fn on_pull(
        &mut self,
        journal: &Journal,
        link: LinkId,
        have: &Holding,
        exact: bool,
        asked: Chunks,
    ) -> Result<()> {
        self.stop_serving(link, journal.id);
        self.end_offer(journal.id, link);
        // A peer that said `busy` and now pulls has room again.
        if self.net.channel(journal.id, link).is_some_and(|c| c.declined && c.deferred) {
            self.arm(Timer::Reopen(journal.id, link), BUSY_MS);
        }
        let theirs = journal.held_by(&mut self.rows, have, exact)?;
        let chunks = self.chunks_to_serve(journal, &theirs, asked)?;
        let mut withholds = false;
        let size = Size::of(journal.branches().map(|(tip, branch)| {
            let (lane, from) = (branch.tip.log.lane, theirs.get(tip.branch).max(branch.start));
            let limit = chunks.as_ref().filter(|_| lane == Lane::Bulk);
            let to = limit.map_or(tip.seq, |chunks| chunks.get(tip.branch));
            withholds |= to.max(from) < tip.seq;
            (lane, to.saturating_sub(from))
        }));
        if let Some(channel) = self.net.channel(journal.id, link) {
            channel.evidence.unsent = withholds.then_some(Cause::Metered);
        }
        let small = size == Size::Small;
        if !self.may_serve(link, small) || !self.offer_place(journal.id, link) {
            self.defer_serving(link, journal.id);
        } else if !small && self.fills_other_mailbox(journal.id, link) {
            self.answer_busy(link, journal.id);
            self.arm(Timer::Reopen(journal.id, link), BUSY_MS);
        } else if let Some(state) = self.net.links.get_mut(&link) {
            let place = state.serving.iter().take_while(|it| it.size == Size::Small).count();
            let since_ms = self.now.monotonic_ms;
            state.serving.insert(place, Serving { id: journal.id, theirs, chunks, size, since_ms });
            self.net.servings += 1;
            self.wake_link(link);
        }
        Ok(())
    }

    /// The next message of a transfer, and whether it is the last.
    pub(super) fn serve(&mut self, link: LinkId, serving: &mut Serving) -> Result<(Vec<u8>, bool)> {
        self.with(serving.id, |node, journal| {
            let (mut runs, mut bytes, mut done) = (Vec::new(), 0, false);
            while bytes < FRAME_BYTES_FULL as u64 / 2 && !done {
                let run = journal.next_run(
                    &mut node.rows,
                    &mut serving.theirs,
                    serving.chunks.as_ref(),
                )?;
                bytes += run.as_ref().map_or(0, Run::weight_bytes);
                done = run.is_none();
                runs.extend(run);
            }
            for run in &runs {
                node.note_sent(journal.id, link, run.log, run.first..run.last() + 1);
            }
            node.ask_refill(journal)?;
            Ok((encode(&(journal.id, Message::Facts { runs, done })), done))
        })
    }

    pub(super) fn end_transfer(&mut self) {
        self.net.servings -= 1;
        self.net.pace.count_finished(self.now.monotonic_ms);
    }

    /// Drops the peer's pull of this journal, and says whether there was one.
    pub(super) fn stop_serving(&mut self, link: LinkId, id: JournalId) -> bool {
        let Some(state) = self.net.links.get_mut(&link) else { return false };
        let stopped = state.serving.iter().position(|serving| serving.id == id);
        if let Some(index) = stopped {
            state.serving.remove(index);
            self.net.servings -= 1;
        }
        stopped.is_some()
    }

    /// Forgets what `link` offered, and turns to another peer.
    pub(super) fn abandon_pull(&mut self, journal: &Journal, link: LinkId) -> Result<()> {
        if let Some(channel) = self.net.channel(journal.id, link) {
            (channel.offered, channel.incomplete) = (Vec::new(), false);
        }
        self.drop_pull(journal.id, link);
        self.pull_next(journal)
    }

    fn give_up_offer(&mut self, id: JournalId, link: LinkId, why: Cause) {
        let offered = self.net.channel(id, link).map(|channel| channel.offered.clone());
        self.keep_back(id, link, &offered.unwrap_or_default(), why);
    }

    /// Leaves `heads` with the peer, unless a duty turns out to need them.
    fn keep_back(&mut self, id: JournalId, link: LinkId, heads: &[Head], why: Cause) {
        if !heads.is_empty() && !self.is_relay() {
            self.note_lacking(id, link, heads, why);
            self.net.channel(id, link).into_iter().for_each(|channel| channel.pulled_closed = None);
            self.due.insert(id);
        }
    }

    /// Remembers that what `link` offered exists, though it will not come from there.
    pub(super) fn miss_offer(&mut self, id: JournalId, link: LinkId) {
        let offered = self.net.channel(id, link).map(|c| std::mem::take(&mut c.offered));
        if let Some(offered) = offered.filter(|offered| !offered.is_empty() && !self.is_relay())
            && let Some(topic) = self.net.topics.get_mut(&id)
        {
            topic.missed.splice(..0, offered);
            topic.missed.truncate(OFFERED_HEADS_MAX);
            self.timers.cancel(Timer::Missed(id));
            self.arm(Timer::Missed(id), MISSED_MS);
        }
    }

    /// Stops waiting for facts that may exist nowhere else, as a new wake would.
    pub(in crate::node) fn forget_missed(&mut self, id: JournalId) {
        self.net.topics.get_mut(&id).into_iter().for_each(|topic| topic.missed.clear());
        self.due.insert(id);
    }

    /// Ends the journal's pull if it is from `link`, and says whether it was.
    pub(super) fn drop_pull(&mut self, id: JournalId, link: LinkId) -> bool {
        let pulled = self.pulled_link(id) == Some(link);
        if pulled {
            self.end_pull(id);
        }
        pulled
    }

    /// Whether a closing should wait a moment more, to cover the facts that are being pulled.
    pub(in crate::node) fn awaits_pull(&mut self, id: JournalId) -> bool {
        let Some(topic) = self.net.topics.get_mut(&id) else { return false };
        let now_ms = self.now.monotonic_ms;
        let due_ms = topic.closing_due_ms.take().unwrap_or(now_ms + CLOSING_PATIENCE_MS);
        let waits = topic.pull.is_some() && now_ms < due_ms;
        if waits {
            topic.closing_due_ms = Some(due_ms);
            self.arm(Timer::Due(id), due_ms - now_ms);
        }
        waits
    }

    /// Starts a pull if there is none, and moves one that has stalled.
    pub(in crate::node) fn check_pull(&mut self, journal: &mut Journal) -> Result<()> {
        let pull = self.net.topics.get(&journal.id).and_then(|topic| topic.pull.as_ref());
        let Some(&Pull { link, since_ms, .. }) = pull else { return self.pull_next(journal) };
        // A peer can keep a pull alive with nothing new, so while another waits only news counts.
        let mut channels = self.net.topics.get(&journal.id).into_iter().flat_map(|t| &t.channels);
        let rival = channels.any(|c| c.link != link && !c.paused && !c.offered.is_empty());
        let facts_ms = (self.net.links.get(&link))
            .map_or(0, |link| if rival { link.stored_ms } else { link.facts_ms });
        let flows_ms = self.net.flowing.filter(|(other, _)| *other != link).map_or(0, |it| it.1);
        let queued_ms = flows_ms.min(facts_ms.max(since_ms) + PULL_QUEUED_MS);
        let due_ms = queued_ms.max(facts_ms + PULL_STALL_MS);
        if self.now.monotonic_ms < due_ms {
            self.timers.arm(Timer::Pull(journal.id), due_ms);
            return Ok(());
        }
        self.give_up_offer(journal.id, link, Cause::Busy);
        self.miss_offer(journal.id, link);
        self.arm(Timer::Reopen(journal.id, link), PULL_STALL_MS);
        self.abandon_pull(journal, link)
    }

    /// Whether a receipt should wait for more facts. Each one costs a write to the vault here, and
    /// a check by every replica.
    pub(in crate::node) fn delays_receipt(&mut self, journal: &Journal, lane: Lane) -> bool {
        let (expects, now_ms) = (self.net.expects(journal, lane), self.now.monotonic_ms);
        let pull = self.net.topics.get_mut(&journal.id).and_then(|topic| topic.pull.as_mut());
        let Some(pull) = pull.filter(|_| expects) else { return false };
        let due_ms = &mut pull.receipt_ms[lane as usize];
        if due_ms.take_if(|due_ms| *due_ms <= now_ms).is_some() {
            return false;
        }
        self.timers.arm(Timer::Due(journal.id), *due_ms.get_or_insert(now_ms + RECEIPT_WAIT_MS));
        true
    }

    /// Facts bind nobody until a receipt or a view names them, and that syncs them. So they wait
    /// like hearsay, but not for long while a pull has many more to bring.
    fn delay_sync(&mut self, journal: &Journal) {
        if !self.is_relay() && !journal.root.halted {
            self.rows.dirty = Dirty::Hearsay;
            if [Lane::Main, Lane::Bulk].iter().any(|lane| self.net.expects(journal, *lane)) {
                self.arm(Timer::Commit, RECEIPT_WAIT_MS);
            }
        }
    }

    pub(super) fn answer_full(&mut self, link: LinkId, id: JournalId) {
        self.net.topics.get_mut(&id).into_iter().for_each(|topic| topic.evidence.is_full = true);
        if let Some(channel) = self.net.channel(id, link)
            && !std::mem::replace(&mut channel.paused, true)
        {
            self.counters.full_sent += 1;
            self.send(link, id, &Message::Full);
        }
    }

    /// The last free place is left to the offers that wait. Otherwise a journal that always has more
    /// to pull, or another peer to try, would keep its place for good.
    pub(super) fn pull_next(&mut self, journal: &Journal) -> Result<()> {
        let is_last = self.net.pulls + 1 == self.config.limits.transfers_max;
        self.pull_or_defer(journal, !is_last || self.net.turned_away.is_empty())
    }

    fn pull_or_defer(&mut self, journal: &Journal, has_turn: bool) -> Result<()> {
        let Some(topic) = self.net.topics.get(&journal.id).filter(|topic| topic.pull.is_none())
        else {
            return Ok(());
        };
        let open = topic.channels.iter().filter(|c| !c.paused && c.access == Access::Full);
        let links = open.filter(|c| c.incomplete || !c.offered.is_empty()).map(|c| c.link);
        // Phones vanish without a goodbye, so the peer that spoke last is the likeliest to answer.
        let mut links: Vec<_> = links.collect();
        links.sort_by_key(|link| Reverse(self.net.links.get(link).map(|link| link.frame_ms)));
        for link in links {
            if !self.wants(journal, link)? {
                if self.net.channel(journal.id, link).is_some_and(|channel| channel.incomplete) {
                    self.reopen(journal, link)?;
                }
            } else if let small = self.offered_size(journal, link) == Size::Small
                && has_turn
                && self.may_pull(link, small)
            {
                return self.start_pull(journal, link, false, self.chunks_to_pull(journal)?);
            } else if let Some(channel) = self.net.channel(journal.id, link) {
                (channel.paused, channel.deferred) = (true, true);
                self.defer(link, journal.id);
                if self.net.turned_away.len() < self.net.channels {
                    self.net.turned_away.push_back((journal.id, link));
                }
                self.arm(Timer::Pace, 0);
            }
        }
        Ok(())
    }

    pub(in crate::node) fn can_resume(&self) -> bool {
        !self.net.turned_away.is_empty()
            && self.net.pulls < self.config.limits.transfers_max
            && self.net.pace.has_room_for_sender()
    }

    /// Takes up the oldest offer that was answered `busy`, rather than idle until its peer retries.
    pub(in crate::node) fn resume(&mut self) -> Result<()> {
        let Some((id, link)) = self.net.turned_away.pop_front() else { return Ok(()) };
        match self.net.channel(id, link) {
            Some(channel) if !channel.declined => {
                (channel.paused, channel.deferred) = (false, false);
            }
            _ => return Ok(()),
        }
        // Its peer may have vanished, so the journal's turn is open to those that came later too.
        let spoke_ms = self.net.links.get(&link).map_or(0, |link| link.frame_ms);
        if spoke_ms + PULL_STALL_MS <= self.now.monotonic_ms {
            let channels = self.net.topics.get_mut(&id).into_iter().flat_map(|t| &mut t.channels);
            for channel in channels.filter(|c| c.deferred && !c.declined && !c.offered.is_empty()) {
                (channel.paused, channel.deferred) = (false, false);
            }
        }
        self.with(id, |node, journal| node.pull_or_defer(journal, true))
    }

    /// Whether `link` has offered facts that this node still lacks.
    fn wants(&mut self, journal: &Journal, link: LinkId) -> Result<bool> {
        let metered = self.net.metered;
        let Some(channel) = self.net.channel(journal.id, link) else { return Ok(false) };
        drop_held(journal, &mut self.rows, &mut channel.offered, |head| head)?;
        let waits = |head: &mut Head| metered && head.log.lane == Lane::Bulk;
        let waiting: Vec<_> = channel.offered.extract_if(.., waits).collect();
        let wants = !channel.offered.is_empty();
        self.keep_back(journal.id, link, &waiting, Cause::Metered);
        Ok(wants)
    }

    fn offered_size(&mut self, journal: &Journal, link: LinkId) -> Size {
        let offered = self.net.channel(journal.id, link).into_iter().flat_map(|c| &c.offered);
        Size::of(offered.map(|head| {
            (head.log.lane, head.seq.saturating_sub(highest_held(journal, head).unwrap_or(0)))
        }))
    }

    pub(super) fn start_pull(
        &mut self,
        journal: &Journal,
        link: LinkId,
        exact: bool,
        chunks: Chunks,
    ) -> Result<()> {
        let have = if exact { journal.exact_holding(&mut self.rows)? } else { journal.holding() };
        if let Some(topic) = self.net.topics.get_mut(&journal.id) {
            let since_ms = self.now.monotonic_ms;
            topic.pull = Some(Pull {
                link,
                since_ms,
                exact,
                progress: false,
                full: false,
                receipt_ms: [None; 2],
            });
            self.net.pulls += 1;
            if let Some(state) = self.net.links.get_mut(&link) {
                self.net.pace.senders += usize::from(state.pulls == 0);
                state.pulls += 1;
            }
            self.arm(Timer::Pull(journal.id), PULL_STALL_MS);
            self.send(link, journal.id, &Message::Pull { have, exact, chunks });
        }
        Ok(())
    }

    fn end_pull(&mut self, id: JournalId) {
        if let Some(pull) = self.net.topics.get_mut(&id).and_then(|topic| topic.pull.take()) {
            self.net.pulls -= 1;
            if let Some(state) = self.net.links.get_mut(&pull.link) {
                state.pulls -= 1;
                self.net.pace.senders -= usize::from(state.pulls == 0);
            }
            self.timers.cancel(Timer::Pull(id));
            self.due.insert(id);
        }
    }

    pub(super) fn pulled_link(&self, id: JournalId) -> Option<LinkId> {
        Some(self.net.topics.get(&id)?.pull.as_ref()?.link)
    }
}

fn drop_held<T>(
    journal: &Journal,
    rows: &mut Rows,
    items: &mut Vec<T>,
    head: fn(&T) -> &Head,
) -> Result<()> {
    for item in std::mem::take(items) {
        if journal.find(rows, head(&item))?.is_none() {
            items.push(item);
        }
    }
    Ok(())
}

/// The highest position that the journal holds in any branch of `head`'s log.
fn highest_held(journal: &Journal, head: &Head) -> Option<u64> {
    let branches = journal.branches().filter(|(_, branch)| branch.tip.log == head.log);
    branches.map(|(tip, _)| tip.seq).max()
}
