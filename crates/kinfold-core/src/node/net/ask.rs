//! Asking peers about a journal, and acting on their answers.

use super::Net;
use super::channel::{Channel, Effort, LastAnswer, Question, State};
use super::chunks::may_use_reserve;
use super::link::Notice;
use crate::journal::{Holding, Journal};
use crate::limits::{BUSY_MS_MAX, RUN_BYTES_FULL};
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::sync::{Access, BEAT_MS, BUSY_MS, Quota, UNHURRIED_MS, describe, next_page};
use crate::wire::{Ask, Awaits, Chunks, Class, Detail, Digest, Done, Message};
use crate::{Cause, Hash, Lane, LinkId, Result};

/// A journal's turn passes on once the peer that has it has done nothing useful for this long.
const TURN_STALL_MS: u64 = 3_000;
/// The same while another link is bringing facts, since all links share one path.
const TURN_QUEUED_MS: u64 = 30_000;
/// How long a phone lets another's news come from its source before it asks, and how soon it tries
/// a crowded link again.
const SOON_MS: u64 = 100;
/// The wait after `busy` doubles this many times.
const BUSY_DOUBLINGS_MAX: u32 = 4;

impl Net {
    /// Asks each peer whose comparison is due, and notes when the next one is.
    pub(in crate::node) fn ask_due(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        let (id, now_ms, hurry) = (journal.id, env.now.monotonic_ms, self.hurry);
        let (digest, follows) = (journal.digest(), self.follows(env, id));
        let is_overdue = self.count_upload_wake(env, journal)?;
        env.timers.cancel(Timer::Ask(id));
        let mut channels = Vec::from_iter(self.channels_of(id));
        channels.sort_by_key(|channel| channel.effort.has_only_pages());
        for link in Vec::from_iter(channels.into_iter().map(|channel| channel.link)) {
            let (turn_ms, path_ms) = (self.turn_free_ms(id), self.path_free_ms(env, link));
            let first_ms = self.first_ask_ms(env, journal, link);
            let Some((channel, state)) = self.ends(id, link) else { continue };
            if channel.take_owed_change() {
                state.session.send(id, &Message::Changed(digest));
            }
            // The peer that has the turn has stalled, and may be the one that this phone listens to.
            if (1..=now_ms).contains(&turn_ms) && !channel.is_live() {
                channel.make_live();
                channel.ask_for_news();
            }
            channel.note_own(digest);
            if !follows || channel.is_foreign() {
                channel.due = None;
            }
            let Some(due) = channel.due.filter(|_| !channel.is_at_work()) else { continue };
            let is_new = matches!(channel.state, State::New);
            let goes_at_once = is_overdue && channel.is_mailbox();
            let (first_ms, turn_ms) = if goes_at_once { (0, 0) } else { (first_ms, turn_ms) };
            let at_ms = [
                if due.is_lazy && hurry { 0 } else { due.at_ms },
                channel.rests_until_ms,
                path_ms,
                first_ms,
                if state.session.is_crowded() { now_ms + SOON_MS } else { 0 },
                if is_new { 0 } else { turn_ms },
            ];
            match at_ms.into_iter().max().filter(|at_ms| *at_ms > now_ms) {
                Some(at_ms) => env.timers.arm(Timer::Ask(id), at_ms),
                None => self.ask(env, journal, link, is_new && turn_ms > now_ms)?,
            }
        }
        if let turn_ms = self.turn_free_ms(id)
            && turn_ms > now_ms
        {
            env.timers.arm(Timer::Ask(id), turn_ms);
        }
        self.give_meanwhile(env, journal)
    }

    /// The peer holds `digest`, and has sent nothing else.
    pub(in crate::node) fn on_holds(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        digest: Digest,
    ) {
        let Some(asked) = self.end_question(env, journal.id, link) else { return };
        let held_then = matches!(asked, State::Fetching(question) if question.holds == digest);
        let Some(channel) = self.channel(journal.id, link) else { return };
        let is_level = held_then || digest == journal.digest();
        (channel.theirs, channel.trouble) = (Some(digest), None);
        if is_level {
            channel.effort = Default::default();
            self.note_lacking(journal.id, link, Vec::new());
            self.mark_fetched(env, journal.id, link);
        } else {
            channel.expect(0, false);
        }
    }

    /// The peer has news that it did not push.
    pub(in crate::node) fn on_changed(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        digest: Digest,
    ) {
        let now_ms = env.now.monotonic_ms;
        let Some(channel) = self.channel(journal.id, link) else { return };
        channel.theirs = Some(digest);
        channel.effort.note_unpushed_news();
        if !channel.is_mailbox() {
            channel.expect(now_ms + SOON_MS, true);
        } else if channel.is_live() || channel.trouble.is_some() {
            channel.expect(now_ms, false);
        } else {
            // The live mailbox may be holding the same news back, for up to this long.
            channel.expect(now_ms + UNHURRIED_MS + BEAT_MS, true);
        }
    }

    /// The peer has sent its statements, and names its facts.
    pub(in crate::node) fn on_has(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        has: Holding,
    ) -> Result<()> {
        if self.channel(journal.id, link).and_then(Channel::question).is_none() {
            return Ok(());
        }
        self.check_facts_had(env, journal, link, &has)?;
        let lacking = journal.not_held(&mut env.rows, &has.heads)?;
        self.note_lacking(journal.id, link, lacking);
        self.mark_fetched(env, journal.id, link);
        if let Some(question) = self.channel(journal.id, link).and_then(Channel::question) {
            question.has = Some(has);
        }
        Ok(())
    }

    pub(super) fn on_done(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        done: &Done,
        notices: &mut Vec<Notice>,
    ) -> Result<()> {
        let id = journal.id;
        // A `busy` that was meant for a push ends a question whose answer may still be on its way.
        let Some(open) = self.channel(id, link).and_then(Channel::question) else {
            return Ok(());
        };
        if open.salt != done.salt {
            open.has = None;
            return Ok(());
        }
        let traces = self.begin_tracing(env, journal, link, done)?;
        let Some(State::Fetching(question)) = self.end_question(env, id, link) else {
            return Ok(());
        };
        self.check_commits_had(env, journal, link, done.chain)?;
        if let Some(channel) = self.channel(id, link).filter(|_| traces) {
            // The facts that it has not come to may be forks.
            channel.effort.is_exact = true;
            channel.effort.wants_closed = question.chunks == Chunks::Closed;
            channel.effort.shelves = question.shelves;
            channel.doubt();
            return Ok(());
        }
        let has = question.has.as_ref().map_or(&[][..], |has| &has.heads);
        let mut lacking = journal.not_held(&mut env.rows, has)?;
        // This phone's own want of room is reported once, and not for each peer. An orphan that did
        // not fit counts only if it has kept other facts out.
        // A fork may still fit, and only an exact question brings that.
        let is_full =
            question.is_full || (question.has_no_room && question.is_exact && !question.has_stored);
        let mut lacks_room = false;
        for head in lacking.iter().filter(|it| is_full && !question.leaves_out(it)) {
            lacks_room = lacks_room || !journal.is_passed_over(&mut env.rows, head)?;
        }
        self.topics.entry(id).or_default().evidence.is_full |= lacks_room;
        lacking.retain(|head| !is_full || question.leaves_out(head));
        let lacks_wanted = lacking.iter().any(|head| !question.leaves_out(head));
        self.note_lacking(id, link, lacking);
        if let Some(channel) = self.channel(id, link).filter(|_| lacks_room) {
            channel.offer_fit = Some(false);
            env.due.insert(id);
        }
        let is_peer_metered = !matches!(done.chunks, Chunks::All | Chunks::OnlyCommits);
        self.blame_lacking(id, link, |head| match question.chunks {
            // A small fact may follow from chunks.
            Chunks::None => Cause::Metered,
            _ if question.leaves_out(head) => Cause::Metered,
            _ if is_peer_metered && head.log.lane == Lane::Bulk => Cause::Metered,
            _ => Cause::Missing,
        });
        self.mark_fetched(env, id, link);
        notices.push(Notice::Pending(done.pending.clone()));
        let has_given = self.given_meanwhile(id, question.salt).is_some();
        let Some(channel) = self.channel(id, link) else { return Ok(()) };
        (channel.theirs, channel.trouble) = (Some(done.holds), None);
        channel.effort.refusals = 0;
        if done.holds == journal.digest() {
            return Ok(());
        }
        let wants = lacks_wanted || question.has_missed || done.chain > journal.root.chain;
        if wants && !question.is_full && (question.has_stored || !question.is_exact) {
            channel.effort.is_exact = !question.has_stored;
            channel.effort.wants_closed = question.chunks == Chunks::Closed;
            channel.effort.shelves = question.shelves;
            channel.expect(0, false);
            return Ok(());
        }
        // What it has named is out of date, or the upload stays where it is.
        if (channel.is_mailbox() && self.yield_to_upload(id, link)) || has_given {
            self.channel(id, link).into_iter().for_each(Channel::doubt);
            return Ok(());
        }
        if !self.give(env, journal, link, &question, done, notices)? || question.shelves.is_some() {
            self.turn_to_shelves(env, journal, link, &question, done)?;
        }
        // A question about shelves leaves out the recent statements, and may have taken the place of
        // one that was due for those.
        if let Some(channel) = self.channel(id, link).filter(|_| question.shelves.is_some()) {
            channel.expect(0, false);
        }
        Ok(())
    }

    pub(in crate::node) fn on_denied(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        chain: u64,
    ) -> Result<()> {
        self.end_question(env, journal.id, link);
        self.note_lacking(journal.id, link, Vec::new());
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        (channel.theirs, channel.trouble) = (None, Some(Cause::Denied));
        // A phone that does not hold the journal says the highest number.
        channel.denied_chain = if chain == u64::MAX { 0 } else { chain };
        self.time_empty_mailboxes(env, journal.id, link)?;
        self.give_commits(env, journal, link, chain)
    }

    /// The peer is busy, or this phone's own gate is shut.
    pub(in crate::node) fn on_busy(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        retry_ms: u32,
    ) {
        let (id, now_ms) = (journal.id, env.now.monotonic_ms);
        let asked = self.end_question(env, id, link);
        self.stop_giving(id, link);
        if self.blame_lacking(id, link, |_| Cause::Busy) {
            // A duty may wait only so long for those.
            self.nudge(env, id);
        }
        let Some((channel, state)) = self.ends(id, link) else { return };
        if asked.is_some() {
            channel.owe_question();
        }
        // A turn that has ended is no refusal, and a longer wait that a peer names is not doubled.
        if matches!(asked, Some(State::Fetching(question)) if question.has_stored) {
            channel.effort.refusals = 0;
        }
        let wait_ms = channel.effort.note_refusal(retry_ms);
        // All journals of a link return together, in one frame.
        if state.retry_ms < now_ms + wait_ms / 2 {
            state.retry_ms = now_ms + wait_ms + env.rng.below(wait_ms);
        }
        (channel.rests_until_ms, channel.trouble) = (state.retry_ms, Some(Cause::Busy));
        (channel.effort.gave, channel.effort.traced) = (None, None);
        channel.doubt();
    }

    /// When the journal's turn is free, or may be taken from a peer that has stalled or is slow.
    fn turn_free_ms(&self, id: crate::JournalId) -> u64 {
        let free_ms = |channel: &Channel| {
            let link = self.links.get(&channel.link).filter(|_| channel.has_turn())?;
            // A further copy keeps nobody waiting.
            (link.session.gift_class(id) != Some(Class::Further)).then_some(())?;
            let useful_ms = if channel.is_fetching() { link.useful_ms } else { link.given_ms };
            let flows_ms = self.fetched_ms.min(useful_ms + TURN_QUEUED_MS - TURN_STALL_MS);
            Some(channel.turn_ends_ms().min(useful_ms.max(flows_ms) + TURN_STALL_MS))
        };
        self.channels_of(id).filter_map(free_ms).max().unwrap_or(0)
    }

    fn ask(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        is_check: bool,
    ) -> Result<()> {
        self.give_refused(env, journal, link)?;
        self.give_parting_word(env, journal, link)?;
        let is_check = is_check || self.trace(env, journal, link)?;
        let (id, now_ms, chunks) =
            (journal.id, env.now.monotonic_ms, self.chunks_to_ask(env, journal)?);
        let channels = self.topics.get(&id).into_iter().flat_map(|topic| &topic.channels);
        let mut sources = channels.filter(|it| it.link != link && it.is_mailbox() && it.is_live());
        let has_source = sources.any(|source| source.trouble.is_none());
        let claim = env.vault.own().request_for(id).cloned();
        let (wants_pass, turns) = (self.wants_pass(env, id, link)?, self.turns_of(env, link));
        let seen = self.last_stamp(env, journal, link)?;
        let (has_no_room, is_metered) = (self.has_no_room(env, journal), self.metered);
        let Some((channel, state)) = self.ends(id, link) else { return Ok(()) };
        let is_new = matches!(channel.state, State::New);
        if !has_source {
            channel.make_live();
        }
        (channel.due, channel.contest, channel.has_spoken) = (None, None, false);
        (channel.state, channel.answer) = (State::Checking, LastAnswer::Counts);
        let (mut detail, mut named) = (None, Vec::new());
        if !(is_check || (is_new && !channel.is_live())) {
            // Named facts come first, and an orphan that is refused would end the answer.
            named = match may_use_reserve(env, journal) {
                true => journal.not_held(&mut env.rows, &channel.effort.named)?,
                false => journal.still_needed(&mut env.rows, &channel.effort.named)?,
            };
            let is_exact = channel.effort.is_exact || !named.is_empty();
            let shelves = channel.effort.take_next_page();
            let chunks = match std::mem::take(&mut channel.effort.wants_closed) {
                // Whatever else it sent would be refused, and fetched again at each comparison.
                _ if channel.reader.access == Access::Commits => Chunks::OnlyCommits,
                // It helps only if one side is metered, which a mailbox never is.
                true if is_metered || !channel.is_mailbox() => Chunks::Closed,
                _ => chunks,
            };
            let (salt, rows) = (env.rng.bytes(), &mut env.rows);
            let (described, items) = describe(journal, rows, salt, (is_exact, chunks), shelves)?;
            (detail, channel.effort.is_exact) = (Some(Detail { has_no_room, ..described }), false);
            channel.state = State::Fetching(Box::new(Question {
                salt,
                holds: journal.digest(),
                facts: journal.whole_cut(),
                items,
                shelves,
                is_exact,
                chunks,
                has_no_room,
                has: None,
                early: Default::default(),
                wanted: Vec::new(),
                has_stored: false,
                has_missed: false,
                is_full: false,
                lacks_proof: false,
            }));
        }
        if state.asked == 0 {
            state.useful_ms = now_ms;
        }
        state.asked += 1;
        let ask = Ask {
            holds: journal.digest(),
            is_live: channel.is_live(),
            wants_pass,
            turns,
            claim,
            seen,
            detail,
        };
        // Both must be in one frame.
        let out = state.session.writer(id);
        (!named.is_empty()).then(|| Message::Named(named).write(out));
        Message::Ask(Box::new(ask)).write(out);
        state.session.await_confirmation(Awaits::Now, now_ms);
        Ok(())
    }

    /// Whether this phone's disk may have no room for the next run. While it lacks what it has vouched
    /// for, what closings name or a base, that includes the reserve (R16).
    pub(in crate::node) fn has_no_room(&self, env: &Env, journal: &Journal) -> bool {
        let quota = Quota::of_phone(&env.config.limits, env.totals.bytes);
        let terms = quota.fact_terms(journal, &env.rows);
        let room_bytes = match may_use_reserve(env, journal) {
            true => terms.disk_bytes,
            false => quota.total_room_bytes(&env.rows),
        };
        // Its app may have lowered the quota since the phone took its seat.
        let run_bytes = 2 * RUN_BYTES_FULL as u64;
        room_bytes < run_bytes || terms.reserve_bytes < run_bytes.min(journal.root.bytes)
    }

    /// Ends the question that `link` was asked, if any, and returns it. A peer whose answers go on
    /// bringing nothing gains no time by them, and goes behind the others that wait for the turn.
    pub(in crate::node) fn end_question(
        &mut self,
        env: &mut Env,
        id: crate::JournalId,
        link: LinkId,
    ) -> Option<State> {
        let (channel, state) = self.ends(id, link).filter(|(it, _)| it.is_asking())?;
        let is_vain = channel.question().is_some_and(|question| !question.has_stored);
        let gives_way = std::mem::replace(&mut channel.was_vain, is_vain) && is_vain;
        channel.brought = None;
        state.asked -= 1;
        state.session.parked.retain(|(of, _)| *of != id);
        let had_turn = channel.has_turn();
        let gift = state.session.gift_class(id).filter(|_| channel.turn_ends_ms() == u64::MAX);
        let next = gift.map_or(State::Idle, |_| State::Giving);
        let asked = std::mem::replace(&mut channel.state, next);
        if gives_way {
            self.topics.get_mut(&id)?.channels.sort_by_key(|channel| channel.link == link);
        } else {
            state.useful_ms = env.now.monotonic_ms;
        }
        if had_turn {
            self.nudge(env, id);
        }
        Some(asked)
    }

    /// Goes through the older epochs' statements, newest first, until the sums agree.
    pub(in crate::node) fn turn_to_shelves(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        asked: &Question,
        done: &Done,
    ) -> Result<()> {
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        let (ours, effort) = (journal.root.shelved.to_le_bytes(), &mut channel.effort);
        let both = Hash::of("kinfold 1 shelves", &(ours, done.shelved, journal.tips()));
        if done.shelved.is_none_or(|theirs| theirs == ours)
            || done.chain != journal.root.chain
            || channel.reader.access < Access::Full
            || effort.shelved == Some(both)
        {
            return Ok(());
        }
        if effort.shelves.is_none() {
            effort.shelves = next_page(journal, &mut env.rows, asked.shelves, &done.pages)?;
        }
        if effort.shelves.is_some() {
            channel.expect(0, false);
        } else {
            effort.shelved = Some(both);
        }
        Ok(())
    }
}

impl Effort {
    /// Counts one more `busy`, and returns how long to wait.
    fn note_refusal(&mut self, retry_ms: u32) -> u64 {
        let base_ms = retry_ms.min(BUSY_MS);
        // The short waits of a failover do not count against the crowd's longer ones after it.
        if std::mem::replace(&mut self.refused_for_ms, base_ms) < base_ms {
            self.refusals = 0;
        }
        let doubled_ms = base_ms << self.refusals.min(BUSY_DOUBLINGS_MAX);
        self.refusals += 1;
        u64::from(retry_ms.max(doubled_ms)).clamp(SOON_MS, BUSY_MS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_after_a_failover_starts_with_its_own_first_wait() {
        let mut effort = Effort::default();
        let waits = [64, 64, 64, 64, 64, 64, BUSY_MS, BUSY_MS].map(|it| effort.note_refusal(it));
        assert_eq!(waits, [100, 128, 256, 512, 1024, 1024, 500, 1000]);
    }
}
