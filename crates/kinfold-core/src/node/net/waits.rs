//! What a phone's duties wait for: a first answer, the end of a fetch, or a moment more.

use super::channel::{Channel, State};
use super::{Net, Topic};
use crate::journal::Journal;
use crate::node::Home;
use crate::node::home::timers::Timer;
use crate::statement::Statement;
use crate::sync::BEAT_MS;
use crate::wire::{Chunks, Gap};
use crate::{Cause, JournalId, Lane, LinkId, LogId, PeerKey, Result};

/// How long a phone goes on waiting for what a lost peer had.
const LOST_MS: u64 = 30_000;
/// The longest that a closing waits for facts on their way, so that a flood cannot put it off.
const CLOSING_PATIENCE_MS: u64 = 1_000;
/// A long fetch is committed on each beat, and its receipts are given on every second one.
const RECEIPT_BEAT_MS: u64 = 2 * BEAT_MS;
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
    /// When a closing stops waiting for a fetch, and for each lane a receipt.
    closing_ms: Option<u64>,
    receipt_ms: [Option<u64>; 2],
}

/// A phone that stays open looks at its waits this often. Its timers stand still while it sleeps.
const LOOK_EVERY_S: u64 = 3600;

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

impl Net {
    pub fn has_fetched(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.waits.has_fetched)
    }

    /// Whether a peer has answered in this wake, and has been given all that it lacked.
    pub fn has_level_peer(&self, id: JournalId) -> bool {
        self.has_fetched(id) && self.channels_of(id).any(|it| it.is_level() && !it.is_outdated)
    }

    /// Whether each mailbox in reach denies this phone a seat, and one holds more than `chain` commits.
    pub fn is_denied_beyond(&self, id: JournalId, chain: u64) -> bool {
        let is_later = |it: &Channel| it.trouble == Some(Cause::Denied) && it.denied_chain > chain;
        self.is_denied(id) && self.channels_of(id).any(is_later)
    }

    /// Whether each mailbox in reach has said that it knows of no seat of this phone's.
    pub fn is_denied(&self, id: JournalId) -> bool {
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
    pub fn has_drained(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.waits.has_drained)
    }

    /// Whether a peer that can no longer be reached has named facts of `log` that this phone lacks.
    pub fn was_cut_off_from(&self, id: JournalId, log: LogId) -> bool {
        let mut lacking = self.topics.get(&id).into_iter().flat_map(|it| &it.evidence.lacking);
        lacking.any(|(head, _, cause)| head.log == log && *cause == Cause::Unreachable)
    }

    /// Whether a fetch is under way that has more facts of `lane` to bring.
    pub fn expects(&self, journal: &Journal, lane: Lane) -> bool {
        self.channels_of(journal.id).any(|channel| match &channel.state {
            State::Fetching(question) if question.chunks == Chunks::All || lane == Lane::Main => {
                let mut heads = question.has.iter().flat_map(|has| &has.heads);
                heads.any(|head| head.log.lane == lane && journal.highest(head.log) < head.seq)
            }
            _ => false,
        })
    }
}

impl Net {
    /// Lets no answer so far count, as in a new wake, and asks each peer again. A link can be dead
    /// for days before that shows, so only a new answer proves that this phone is in touch.
    pub(in crate::node) fn hear_afresh(&mut self, home: &mut Home, id: JournalId) {
        let since_s = Some(home.steady_s());
        let Some(Topic { waits, channels, .. }) = self.topics.get_mut(&id) else { return };
        *waits = Waits { since_s, lost_until_ms: waits.lost_until_ms, ..Waits::default() };
        channels.iter_mut().for_each(Channel::ask_afresh);
        self.stirred.insert(id);
    }

    /// The same, if any answer that counts may be to a question from before the steady time `at_s`.
    pub(in crate::node) fn hear_since(&mut self, home: &mut Home, id: JournalId, at_s: u64) {
        let since_s = self.topics.get(&id).and_then(|topic| topic.waits.since_s);
        if since_s.is_some_and(|since_s| since_s < at_s) {
            self.hear_afresh(home, id);
        }
    }

    /// Whether a peer has answered that the owner's devices dial too: a shared mailbox, or a phone.
    pub(in crate::node) fn has_heard_shared_peer(
        &mut self,
        home: &mut Home,
        id: JournalId,
    ) -> bool {
        let Some(topic) = self.topics.get(&id) else { return false };
        let shared = self.shared_mailboxes(home, id, topic).surely;
        let has_heard = topic.waits.has_met_phone
            || topic.waits.answered.iter().any(|mailbox| shared.contains(mailbox));
        self.topics.entry(id).or_default().waits.needs_all |= !has_heard;
        has_heard
    }

    /// The closings with which this phone takes over epoch `number` (R10). After a removal, a late
    /// closing may name what the removed device wrote afterwards. So none stands in for one of the
    /// commit's own while the facts of that may still come.
    pub(in crate::node) fn closings_to_take_over(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        number: u64,
    ) -> Result<Option<Vec<Statement>>> {
        let closings = journal.take_over(&mut home.rows, number)?;
        if closings.is_none()
            || number == 0
            || journal.epoch_at(&mut home.rows, number)?.removal < number
        {
            return Ok(closings);
        }
        let lacking = journal.lacking_of_commit(&mut home.rows, number)?;
        let (topic, is_drained) = (self.topics.get(&journal.id), self.has_drained(journal.id));
        let may_come =
            topic.into_iter().flat_map(|it| &it.evidence.lacking).any(|(tip, _, cause)| {
                (!is_drained || *cause == Cause::Metered)
                    && lacking.iter().any(|head| head.log == tip.log && head.seq <= tip.seq)
            });
        let waits = may_come || (!lacking.is_empty() && self.awaits_mailbox(home, journal.id));
        Ok(closings.filter(|_| !waits))
    }

    /// Whether a closing should wait a moment more, to cover the facts that are being fetched.
    pub(in crate::node) fn awaits_fetch(&mut self, home: &mut Home, id: JournalId) -> bool {
        let now_ms = home.now.monotonic_ms;
        let Some(topic) = self.topics.get_mut(&id) else { return false };
        let due_ms = topic.waits.closing_ms.take().unwrap_or(now_ms + CLOSING_PATIENCE_MS);
        let waits = now_ms < due_ms && topic.channels.iter().any(Channel::is_fetching);
        if waits {
            topic.waits.closing_ms = Some(due_ms);
            home.timers.arm(Timer::Due(id), due_ms);
        }
        waits
    }

    /// Whether a receipt should wait for more facts. Each one costs two syncs here, and a check by
    /// every replica. All journals wait for the same beat, so that they share those syncs.
    pub(in crate::node) fn delays_receipt(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        lane: Lane,
    ) -> bool {
        let (expects, now_ms) = (self.expects(journal, lane), home.now.monotonic_ms);
        let Some(topic) = self.topics.get_mut(&journal.id) else { return false };
        let due_ms = &mut topic.waits.receipt_ms[lane as usize];
        if due_ms.take_if(|due_ms| !expects || *due_ms <= now_ms).is_some() || !expects {
            return false;
        }
        let beat_ms = (now_ms + 1).next_multiple_of(RECEIPT_BEAT_MS);
        home.timers.arm(Timer::Due(journal.id), *due_ms.get_or_insert(beat_ms));
        true
    }

    /// Whether a vote should wait for another mailbox, which may be the only one to hold a vote that
    /// this phone has forgotten (R15).
    pub(in crate::node) fn awaits_mailbox(&mut self, home: &mut Home, id: JournalId) -> bool {
        self.review_mailboxes(home, id);
        let Some(Topic { waits, .. }) = self.topics.get_mut(&id) else { return false };
        let vote_ms = waits.vote_ms(home.now.monotonic_ms);
        waits.has_put_off_vote |= vote_ms.is_some();
        vote_ms.inspect(|at_ms| home.timers.arm(Timer::Due(id), *at_ms)).is_some()
            || !waits.has_fetched
    }

    /// Whether the slower peers have had their chance in this wake, and no vote waits for them.
    pub(super) fn has_waited_for_all(&self, home: &Home, id: JournalId) -> bool {
        let Some(Topic { waits, .. }) = self.topics.get(&id) else { return false };
        let now_ms = home.now.monotonic_ms;
        waits.has_fetched
            && waits.fetched_ms.max(self.wake_began_ms.unwrap_or(0)) + LAG_MS <= now_ms
            && !(waits.has_put_off_vote && waits.vote_ms(now_ms).is_some())
    }

    /// Notes when each mailbox has answered or failed. One with the digest of another has too.
    fn review_mailboxes(&mut self, home: &mut Home, id: JournalId) {
        let Some(topic) = self.topics.get_mut(&id) else { return };
        // One that was only asked for its digest is level once this phone has fetched the same elsewhere.
        for it in topic.channels.iter().filter(|it| it.is_mailbox && it.is_level()) {
            if topic.waits.note_answer(it.reader.peer) {
                home.due.insert(id);
            }
        }
        let topic = &*topic;
        let has_answered = |it: &Channel| topic.waits.answered.contains(&it.reader.peer);
        let is_heard = |it: &Channel| {
            let mut answered = topic.channels.iter().filter(|other| has_answered(other));
            it.trouble.is_some()
                || it.is_unfit
                || (it.theirs.is_some() && answered.any(|other| other.theirs == it.theirs))
        };
        let has_heard = |mailbox: &PeerKey| {
            topic.waits.answered.contains(mailbox)
                || topic.channels.iter().any(|it| it.reader.peer == *mailbox && is_heard(it))
                || self.peers.get(mailbox).is_none_or(|peer| peer.evidence.failures > 0)
        };
        if topic.waits.has_fetched
            && !topic.waits.has_heard_all
            && topic.mailboxes.iter().all(has_heard)
        {
            self.topics.entry(id).or_default().waits.has_heard_all = true;
            home.due.insert(id);
        }
    }

    pub(in crate::node) fn mark_fetched(&mut self, home: &mut Home, id: JournalId, link: LinkId) {
        let (now_s, channel) = (home.steady_s(), self.channel(id, link));
        if channel.as_ref().is_some_and(|it| it.is_outdated) {
            return;
        }
        let serves = channel.as_ref().is_some_and(|it| it.gap != Some(Gap::Moved));
        let peer = channel.map(|it| (it.reader.peer, it.is_mailbox));
        peer.filter(|_| serves)
            .into_iter()
            .for_each(|(relay, _)| self.note_serving(home, id, relay));
        let is_phone = peer.is_some_and(|(peer, _)| !self.is_relay_of(home, id, peer));
        let peer = peer.and_then(|(peer, is_mailbox)| is_mailbox.then_some(peer));
        let Some(waits) = self.topics.get_mut(&id).map(|topic| &mut topic.waits) else {
            return;
        };
        if is_phone && !std::mem::replace(&mut waits.has_met_phone, true) && waits.needs_all {
            home.due.insert(id);
        }
        if peer.is_some_and(|peer| waits.note_answer(peer)) {
            home.due.insert(id);
        }
        if !std::mem::replace(&mut waits.has_fetched, true) {
            waits.fetched_ms = home.now.monotonic_ms;
            home.due.insert(id);
            waits.since_s.get_or_insert(now_s);
        }
        self.review_mailboxes(home, id);
    }

    /// Waits a while for what a peer that has gone was known to have, as a new wake would not.
    pub(super) fn await_lost(&mut self, home: &mut Home, id: JournalId) {
        let until_ms = home.now.monotonic_ms + LOST_MS;
        self.topics.get_mut(&id).into_iter().for_each(|it| it.waits.lost_until_ms = until_ms);
    }

    pub(in crate::node) fn review_drained(&mut self, home: &mut Home, id: JournalId) {
        self.review_mailboxes(home, id);
        let (now_ms, is_denied) = (home.now.monotonic_ms, self.is_denied(id));
        let now_s = home.steady_s();
        let Some(topic) = self.topics.get_mut(&id) else { return };
        topic.waits.since_s.get_or_insert(now_s);
        if !std::mem::replace(&mut topic.waits.was_denied, is_denied) && is_denied {
            home.due.insert(id);
        }
        let mut causes = topic.evidence.lacking.iter().map(|(.., cause)| *cause);
        let is_lost = causes.clone().any(|cause| cause == Cause::Unreachable);
        let awaits_lost = is_lost && now_ms < topic.waits.lost_until_ms;
        let may_bring = |it: &Channel| it.is_asking() || it.due.is_some_and(|due| !due.is_lazy);
        let has_drained = topic.waits.has_fetched
            && !awaits_lost
            && !causes.any(|cause| [Cause::Busy, Cause::OutOfTime].contains(&cause))
            && !topic.channels.iter().any(|it| {
                it.is_fetching() || (!topic.waits.has_drained && it.is_mailbox && may_bring(it))
            });
        if awaits_lost {
            home.timers.arm(Timer::Ask(id), topic.waits.lost_until_ms);
        }
        if has_drained && !topic.waits.has_drained {
            home.due.insert(id);
        }
        topic.waits.has_drained = has_drained;
    }
}

impl Net {
    /// Whether the wait that ends at `until_s` is over. If not, the phone keeps counting, and does
    /// its duties for `journal` again in time. If so, it must fetch again before it votes or leaves,
    /// since what peers said during the wait may lack a cancel.
    pub(in crate::node) fn has_waited(
        &mut self,
        home: &mut Home,
        journal: JournalId,
        until_s: u64,
    ) -> bool {
        let left_s = until_s.saturating_sub(home.steady_s());
        if left_s > 0 {
            home.keeper.keep_clock();
            home.arm(Timer::Due(journal), left_s.min(LOOK_EVERY_S) * 1000);
        } else {
            self.hear_since(home, journal, until_s);
        }
        left_s == 0
    }
}
