//! Taking a journal's turn from a mailbox whose link is slow, while another waits for it.
//!
//! Letting both run would fetch everything twice if it is the phone's own path that is slow. So the
//! slow one is stopped, and the other shows its pace. The turn then stays unless the first is twice
//! as fast. A pace counts only while no other link has a turn, since all share the phone's path.
//! An upload would start again from nothing, so it moves only if a probe shows the other link to be twice as fast.
//! A download on the same link moves without it.
//! What the slow one has queued cannot be called back, so its link ends once none of that is needed.

use super::channel::{Channel, State};
use super::{Net, Topic};
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::wire::Message;
use crate::{JournalId, LinkId};

/// How long a link's pace is measured.
const MEASURE_MS: u64 = 2_000;
/// A link that is faster keeps every turn.
const SLOW_BYTES_PER_S: u64 = 1 << 20;
/// A probe takes this long at the pace of the upload, and is repeated this seldom.
const PROBE_MS: u64 = 40;
const PROBE_EVERY_MS: u64 = 30_000;
/// How long an answer that has been stopped may take to end.
const STOPPING_MS: u64 = 10_000;

/// A turn for which another mailbox waits.
#[derive(Clone, Copy)]
pub(in crate::node) enum Contest {
    /// Since when it is measured, and what its link had moved by then.
    Measured { since_ms: u64, moved_bytes: u64 },
    /// It passes on by this time, whatever the mailbox goes on sending.
    Lost { at_ms: u64 },
}

impl Channel {
    /// When its turn ends at the latest.
    pub fn turn_ends_ms(&self) -> u64 {
        if let Some(Contest::Lost { at_ms }) = self.contest { at_ms } else { u64::MAX }
    }
}

impl Net {
    pub(in crate::node) fn review_pace(&mut self, env: &mut Env, id: JournalId) {
        if let Some(link) =
            self.outrun_link(id).or_else(|| self.repeating_link(id, env.now.monotonic_ms))
        {
            return self.reconnect(env, link);
        }
        let now_ms = env.now.monotonic_ms;
        let mailboxes = || self.channels_of(id).filter(|it| it.is_mailbox());
        let holder = mailboxes().find(|it| it.has_turn() && it.turn_ends_ms() == u64::MAX);
        let waiting = mailboxes().filter(|it| {
            let is_due = it.due.is_some_and(|due| due.is_lazy || due.at_ms <= now_ms);
            is_due && !it.is_at_work() && it.trouble.is_none() && it.rests_until_ms <= now_ms
        });
        let waiting = Vec::from_iter(waiting.map(|it| it.link));
        let paces = waiting.iter().filter_map(|link| self.links.get(link));
        let best = paces.map(|state| state.bytes_per_s.unwrap_or(u64::MAX)).max();
        let Some((link, best)) = holder.map(|it| it.link).zip(best) else { return };
        let others = waiting.iter().filter_map(|link| self.links.get(link));
        let probed = others
            .filter_map(|it| {
                it.session.probed_bytes_per_s().map(|pace| it.bytes_per_s.unwrap_or(pace))
            })
            .max();
        let mut channels = self.topics.values().flat_map(|topic| &topic.channels);
        let is_shared = channels.any(|it| it.link != link && it.has_turn());
        let Some((channel, state)) = self.ends(id, link) else { return };
        let (moved_bytes, mut filler_bytes) = (state.session.moved_bytes(), None);
        let gives = state.session.gift_class(id).is_some();
        if gives
            && state
                .bytes_per_s
                .is_some_and(|pace| pace < SLOW_BYTES_PER_S && Some(2 * pace) < probed)
        {
            return self.give_way(env, id, link);
        }
        if let Some(Contest::Measured { since_ms, moved_bytes: before }) = channel.contest
            && !is_shared
        {
            if now_ms < since_ms + MEASURE_MS {
                return env.timers.arm(Timer::Ask(id), since_ms + MEASURE_MS);
            }
            let pace = (moved_bytes - before) * 1_000 / (now_ms - since_ms);
            state.bytes_per_s = Some(pace);
            let is_slow = pace < SLOW_BYTES_PER_S && 2 * pace < best;
            if is_slow && (pace == 0 || !gives) {
                return self.give_way(env, id, link);
            }
            if is_slow && channel.is_fetching() {
                // The word to stop queues behind the upload, so nobody waits for the answer's end.
                return self.stop_answer(id, link, now_ms);
            }
            filler_bytes = is_slow.then_some(pace * PROBE_MS / 1_000);
        }
        channel.contest = Some(Contest::Measured { since_ms: now_ms, moved_bytes });
        env.timers.arm(Timer::Ask(id), now_ms + MEASURE_MS);
        let Some(filler_bytes) = filler_bytes else { return };
        for (_, other) in self.links.iter_mut().filter(|(link, _)| waiting.contains(link)) {
            other.session.probe(filler_bytes, now_ms.saturating_sub(PROBE_EVERY_MS), now_ms);
        }
    }

    pub(in crate::node) fn on_probed(&mut self, link: LinkId, gap_ms: u32) {
        if let Some(state) = self.links.get_mut(&link) {
            state.session.on_probed(gap_ms);
            self.stirred.extend(&state.journals);
        }
    }

    /// A link that has lost its turn and still answers, though another mailbox has brought all the
    /// facts that it named. The wake would wait for the end of that answer.
    fn outrun_link(&self, id: JournalId) -> Option<LinkId> {
        let Topic { channels, evidence, .. } = self.topics.get(&id)?;
        channels.iter().find(|it| it.is_mailbox() && it.is_level())?;
        let is_outrun = |it: &&Channel| {
            matches!(it.contest, Some(Contest::Lost { .. }))
                && matches!(&it.state, State::Fetching(question) if question.has.is_some())
                && evidence.lacking.iter().all(|(_, holder, _)| *holder != it.reader.peer)
        };
        channels.iter().find(is_outrun).map(|it| it.link)
    }

    /// A link that brings only the chunks that another has just brought. When the phone's own path jams, the
    /// turn passes from peer to peer, and all their answers go on. Phones that see nothing move also give unasked.
    /// Two mailboxes settle that by their pace. A gift ends even if it leads a phone's answer, which would be asked for again.
    fn repeating_link(&self, id: JournalId, now_ms: u64) -> Option<LinkId> {
        let bringing = |is_new| {
            self.channels_of(id).filter(move |it| {
                it.brought.is_some_and(|it| it.is_new == is_new && now_ms < it.at_ms + MEASURE_MS)
            })
        };
        let pairs = bringing(false).flat_map(|it| bringing(true).map(move |leader| (it, leader)));
        let mut needless = pairs.filter_map(|(it, leader)| {
            if it.is_fetching() && !leader.is_fetching() {
                (!it.is_mailbox()).then_some(leader.link)
            } else {
                (!(it.is_mailbox() && leader.is_mailbox())).then_some(it.link)
            }
        });
        needless.find(|link| {
            let state = self.links.get(link);
            state.is_some_and(|it| it.journals.iter().all(|id| !it.session.is_sending(*id)))
        })
    }

    fn give_way(&mut self, env: &mut Env, id: JournalId, link: LinkId) {
        self.stop_answer(id, link, env.now.monotonic_ms + STOPPING_MS);
        self.stop_giving(id, link);
    }

    /// Gives the turn back to a mailbox whose upload has gone on without it, and says whether there is one.
    pub(super) fn yield_to_upload(&mut self, id: JournalId, link: LinkId) -> bool {
        let uploads = |it: &&Channel| {
            it.link != link
                && matches!(it.contest, Some(Contest::Lost { .. }))
                && self.links.get(&it.link).is_some_and(|it| it.session.gift_class(id).is_some())
        };
        let other = self.channels_of(id).find(uploads).map(|it| it.link);
        let Some(other) = other.and_then(|link| self.channel(id, link)) else { return false };
        other.contest = None;
        if matches!(other.state, State::Idle) {
            other.state = State::Giving;
        }
        true
    }

    /// Passes the turn on by `at_ms`. An upload on that link goes on meanwhile.
    fn stop_answer(&mut self, id: JournalId, link: LinkId, at_ms: u64) {
        let Some((channel, state)) = self.ends(id, link) else { return };
        (channel.contest, channel.effort.gave) = (Some(Contest::Lost { at_ms }), None);
        // An answer that ends before it has named its heads would look complete.
        if channel.question().is_some_and(|question| question.has.is_some()) {
            state.session.send(id, &Message::Full { is_final: true });
            channel.doubt();
        }
        let topic = self.topics.entry(id).or_default();
        topic.channels.sort_by_key(|channel| channel.link == link);
        self.stirred.insert(id);
    }
}
