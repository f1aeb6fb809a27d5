//! What a phone's duties wait for: a first answer, the end of a fetch, or a moment more.

use super::channel::{Channel, State};
use super::{Net, Topic};
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::heard::{Heard, Step, Want};
use crate::node::env::timers::Timer;
use crate::sync::Push;
use crate::{Cause, JournalId, LinkId, LogId, PeerKey, Result, Role};

/// How long a phone goes on waiting for what a lost peer had.
const LOST_MS: u64 = 30_000;
/// The longest that a vote waits for a second mailbox, so that a bad relay cannot put it off.
const VOTE_PATIENCE_MS: u64 = 5_000;
/// A wake that ends sooner than this after the first answer has not given the other peers a chance.
const LAG_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Waits {
    /// The steady time from which answers count.
    since_s: Option<u64>,
    /// Whether a step waits for the answer of a peer that the devices dial too.
    needs_all: bool,
    /// The mailboxes that have sent the statements that this phone lacked, in this wake.
    answered: Vec<PeerKey>,
    /// Whether no mailbox is still to do so, and whether a vote has waited for that.
    has_heard_all: bool,
    has_put_off_vote: bool,
    /// Whether a peer has sent the statements that this phone lacked, in this wake, and when.
    has_fetched: bool,
    fetched_ms: u64,
    /// Whether one of those peers was a phone.
    has_met_phone: bool,

    has_drained: bool,
    was_denied: bool,
    /// Until when the facts of a peer that has gone are awaited.
    lost_until_ms: u64,
    put_off_ms: [Option<u64>; Step::COUNT],
    is_calm: bool,
}

impl Waits {
    /// Notes that `mailbox` has answered. Returns whether a step was waiting for that.
    fn note_answer(&mut self, mailbox: PeerKey) -> bool {
        let is_new = !self.answered.contains(&mailbox);
        self.answered.extend(is_new.then_some(mailbox));
        is_new && self.needs_all
    }

    /// Until when a vote waits for a mailbox, if it does.
    fn vote_ms(&self, now_ms: u64) -> Option<u64> {
        let until_ms = self.fetched_ms + VOTE_PATIENCE_MS;
        (self.has_fetched && !self.has_heard_all && now_ms < until_ms).then_some(until_ms)
    }
}

impl Topic {
    /// The logs of which a peer that has gone had more, for as long as that peer is awaited.
    fn awaited_logs(&self, env: &Env) -> impl Iterator<Item = LogId> {
        let is_awaited = env.now.monotonic_ms < self.waits.lost_until_ms;
        let lost = self.evidence.lacking.iter().filter(|(.., cause)| *cause == Cause::Unreachable);
        lost.filter(move |_| is_awaited).map(|(head, ..)| head.log)
    }

    fn has_answered(&self, mailbox: PeerKey) -> bool {
        let is_level = |it: &Channel| it.reader.peer == mailbox && it.is_mailbox() && it.is_level();
        self.waits.answered.contains(&mailbox) || self.channels.iter().any(is_level)
    }
}

impl Net {
    /// What peers have shown of journal `id`, less what the wants in the outbox have voided.
    pub fn heard(&self, env: &Env, id: JournalId) -> Heard {
        let Some(topic @ Topic { waits, channels, .. }) = self.topics.get(&id) else {
            return Heard { journal: id, is_metered: self.metered, ..Heard::default() };
        };
        let has_shared_mailbox = || env.home_of(id).any(|it| waits.answered.contains(&it));
        let denials = channels.iter().filter(|it| it.trouble == Some(Cause::Denied));
        let questions = channels.iter().filter_map(|channel| match &channel.state {
            State::Fetching(question) => Some(question),
            _ => None,
        });
        let coming = questions.flat_map(|question| {
            let heads = question.has.iter().flat_map(|has| &has.heads);
            heads.filter(|head| !question.leaves_out(head)).copied()
        });
        let level = channels.iter().filter(|it| it.is_level() && !it.is_outdated());
        let mut heard = Heard {
            journal: id,
            since_s: waits.since_s,
            has_fetched: waits.has_fetched,
            has_drained: waits.has_drained,
            level_peers: level.filter(|_| waits.has_fetched).map(|it| it.reader.peer).collect(),
            has_shared_peer: env.vault.record(id).is_ok_and(|record| record.role != Role::Device)
                && (waits.has_met_phone || has_shared_mailbox()),
            vote_ms: waits.vote_ms(env.now.monotonic_ms).filter(|_| !self.has_heard_all(topic)),
            put_off_ms: waits.put_off_ms,
            denied_chain: denials.map(|it| it.denied_chain).max().filter(|_| self.is_denied(id)),
            is_turned_away: self.is_turned_away(env, id),
            offers_fit: self.offers_fit(id),
            is_calm: waits.is_calm,
            is_metered: self.metered,
            is_fetching: channels.iter().any(Channel::is_fetching),
            coming: coming.collect(),
            lacking: topic.evidence.lacking.iter().map(|(head, _, why)| (*head, *why)).collect(),
        };
        env.wants.get(&id).into_iter().flatten().for_each(|want| heard.foresee(env, *want));
        heard
    }

    /// Has the duties done that facts, receipts and answers can give work.
    pub(super) fn nudge(&mut self, env: &mut Env, id: JournalId) {
        if self.is_calm(id) {
            self.nudged.insert(id);
            self.stirred.insert(id);
        } else {
            env.due.insert(id);
        }
    }

    pub fn is_calm(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.waits.is_calm)
    }

    pub fn set_calm(&mut self, id: JournalId, is_calm: bool) {
        self.topics.get_mut(&id).into_iter().for_each(|topic| topic.waits.is_calm = is_calm);
    }

    /// Does what the roles have asked for in this journal.
    pub fn meet_wants(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        let id = journal.id;
        for want in env.wants.remove(&id).unwrap_or_default() {
            let Some(Topic { waits, channels, evidence, .. }) = self.topics.get_mut(&id) else {
                continue;
            };
            match want {
                Want::AskAgain => {
                    let (since_s, lost_until_ms) = (Some(env.steady_s()), waits.lost_until_ms);
                    *waits = Waits { since_s, lost_until_ms, ..Waits::default() };
                    channels.iter_mut().for_each(Channel::ask_afresh);
                    self.stirred.insert(id);
                }
                Want::SharedPeer => waits.needs_all = true,
                Want::AllMailboxes => waits.has_put_off_vote = true,
                Want::PutOff(step, until_ms) => waits.put_off_ms[step as usize] = until_ms,
                Want::FetchClosed => self.fetch_closed(env, journal)?,
                Want::Compare => {
                    evidence.parted = None;
                    self.push(env, journal, &Push::too_large());
                }
                Want::ReviewAccess => self.review_access(env, journal)?,
                Want::CloseLinks => self.close_links_of(env, id),
            }
        }
        Ok(())
    }

    /// Whether each mailbox in reach has said that it knows of no seat of this phone's.
    fn is_denied(&self, id: JournalId) -> bool {
        let Some(topic) = self.topics.get(&id) else { return false };
        let denies = |mailbox: &PeerKey| {
            let mut channels = topic.channels.iter().filter(|it| it.reader.peer == *mailbox);
            channels.any(|it| it.trouble == Some(Cause::Denied))
        };
        let has_failed =
            |it: &PeerKey| self.peers.get(it).is_none_or(|it| it.evidence.failures > 0);
        topic.mailboxes.iter().any(denies)
            && topic.mailboxes.iter().all(|mailbox| denies(mailbox) || has_failed(mailbox))
    }

    /// Whether a peer has sent all that it has of this journal, and none is known to have more.
    pub(super) fn has_drained(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.waits.has_drained)
    }

    /// Whether facts of `log` that this phone lacks may still come from a peer that has just gone.
    pub fn awaits_lost(&self, env: &Env, id: JournalId, log: LogId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.awaited_logs(env).any(|it| it == log))
    }

    /// Whether the slower peers have had their chance in this wake, and no vote waits for them.
    pub(super) fn has_waited_for_all(&self, env: &Env, id: JournalId) -> bool {
        let Some(Topic { waits, .. }) = self.topics.get(&id) else { return false };
        let now_ms = env.now.monotonic_ms;
        waits.has_fetched
            && waits.fetched_ms.max(self.wake_began_ms.unwrap_or(0)) + LAG_MS <= now_ms
            && !(waits.has_put_off_vote && waits.vote_ms(now_ms).is_some())
    }

    /// Notes when each mailbox has answered or failed. One with the digest of another has too.
    fn review_mailboxes(&mut self, env: &mut Env, id: JournalId) {
        let Some(topic) = self.topics.get_mut(&id) else { return };
        // One that was only asked for its digest is level once this phone has fetched the same elsewhere.
        let mut is_news = false;
        for it in topic.channels.iter().filter(|it| it.is_mailbox() && it.is_level()) {
            is_news |= topic.waits.note_answer(it.reader.peer);
        }
        let topic = &self.topics[&id];
        if topic.waits.has_fetched && !topic.waits.has_heard_all && self.has_heard_all(topic) {
            self.topics.entry(id).or_default().waits.has_heard_all = true;
            is_news = true;
        }
        if is_news {
            self.nudge(env, id);
        }
    }

    fn has_heard_all(&self, topic: &Topic) -> bool {
        let has_answered = |it: &Channel| topic.has_answered(it.reader.peer);
        let is_heard = |it: &Channel| {
            let mut answered = topic.channels.iter().filter(|other| has_answered(other));
            it.trouble.is_some()
                || it.is_unfit()
                || (it.theirs.is_some() && answered.any(|other| other.theirs == it.theirs))
        };
        topic.mailboxes.iter().all(|mailbox| {
            topic.has_answered(*mailbox)
                || topic.channels.iter().any(|it| it.reader.peer == *mailbox && is_heard(it))
                || self.peers.get(mailbox).is_none_or(|peer| peer.evidence.failures > 0)
        })
    }

    pub(super) fn mark_fetched(&mut self, env: &mut Env, id: JournalId, link: LinkId) {
        let (now_s, channel) = (env.steady_s(), self.channel(id, link));
        if channel.as_ref().is_some_and(|it| it.is_outdated()) {
            return;
        }
        let peer = channel.map(|it| (it.reader.peer, it.is_mailbox()));
        let is_phone = peer.is_some_and(|(peer, _)| !self.is_relay_of(env, id, peer));
        let peer = peer.and_then(|(peer, is_mailbox)| is_mailbox.then_some(peer));
        let Some(waits) = self.topics.get_mut(&id).map(|topic| &mut topic.waits) else {
            return;
        };
        if is_phone && !std::mem::replace(&mut waits.has_met_phone, true) && waits.needs_all {
            env.due.insert(id);
        }
        if peer.is_some_and(|peer| waits.note_answer(peer)) {
            env.due.insert(id);
        }
        if !std::mem::replace(&mut waits.has_fetched, true) {
            waits.fetched_ms = env.now.monotonic_ms;
            env.due.insert(id);
            waits.since_s.get_or_insert(now_s);
        }
        self.review_mailboxes(env, id);
    }

    /// Waits a while for what a peer that has gone was known to have, as a new wake would not.
    pub(super) fn await_lost(&mut self, env: &mut Env, id: JournalId) {
        let until_ms = env.now.monotonic_ms + LOST_MS;
        self.topics.get_mut(&id).into_iter().for_each(|it| it.waits.lost_until_ms = until_ms);
    }

    pub(in crate::node) fn review_drained(&mut self, env: &mut Env, id: JournalId) {
        self.review_mailboxes(env, id);
        let (now_s, is_denied) = (env.steady_s(), self.is_denied(id));
        let Some(topic) = self.topics.get_mut(&id) else { return };
        topic.waits.since_s.get_or_insert(now_s);
        if !std::mem::replace(&mut topic.waits.was_denied, is_denied) && is_denied {
            env.due.insert(id);
        }
        let mut causes = topic.evidence.lacking.iter().map(|(.., cause)| *cause);
        let awaits_lost = topic.awaited_logs(env).next().is_some();
        let may_bring = |it: &Channel| it.is_asking() || it.due.is_some_and(|due| !due.is_lazy);
        let has_drained = topic.waits.has_fetched
            && !awaits_lost
            && !causes.any(|cause| [Cause::Busy, Cause::OutOfTime].contains(&cause))
            && !topic.channels.iter().any(|it| {
                it.is_fetching() || (!topic.waits.has_drained && it.is_mailbox() && may_bring(it))
            });
        if awaits_lost {
            env.timers.arm(Timer::Ask(id), topic.waits.lost_until_ms);
        }
        if !std::mem::replace(&mut topic.waits.has_drained, has_drained) && has_drained {
            self.nudge(env, id);
        }
    }
}
