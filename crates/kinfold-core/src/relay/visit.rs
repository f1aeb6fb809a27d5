//! A relay's side of one link.

mod holding;
mod questions;
mod serving;
mod uploading;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;

use super::cache::Shared;
use super::disk_waits::{DiskWait, Working};
use super::held::Held;
use super::lateness::{LASTING_MS, LONG_MS};
use super::line::Ticket;
use super::push::Presence;
use super::stake::Tick;
use super::{CELL_WAIT_MS, Inbox, Mailboxes, TEND_MS, lock};
use crate::shed::Shed;
use crate::sync::{BEAT_MS, BUSY_MS, Batch, CROWD_MS, Session};
use crate::wire::Message;
use crate::{Counters, DialRank, JournalId, Lane, PeerKey, Result, Time};

/// A frame that only asks about more journals than this is in no hurry.
const HURRIED_JOURNALS_MAX: usize = 2;
/// Work on more mailboxes than this would keep a thread from its other links for several milliseconds.
const LENGTHY_JOURNALS_MAX: usize = 64;
/// A link waits in line with no more than this weight of questions, which is that of about 400.
const PUT_OFF_BYTES_MAX: usize = 640 << 10;
/// What a frame weighs besides its messages, and so does each of its batches.
const BATCH_BYTES: usize = 256;
/// How long a link has to show that it is alive, once its phone has made another.
const REDIALLED_STALL_MS: u64 = 5_000;

/// One phone's link to a relay.
///
/// Give it a frame, [`work`](Self::work) until that is done, and send what
/// [`take_frames`](Self::take_frames) returns. Do the last two also when its waker is woken, and at
/// [`next_timer`](Self::next_timer). It keeps back what waits for a commit, so then
/// make any commit that is [due](Mailboxes::take_due_commit).
pub struct Visit {
    relay: Arc<Mailboxes>,
    /// Its place among the relay's links, unless it was turned away.
    number: Option<u64>,
    inbox: Arc<Inbox>,
    session: Session,
    channels: BTreeMap<JournalId, Shared>,
    /// After the session, so that the line sees the room that the session leaves when both are dropped.
    ticket: Ticket,
    batches: VecDeque<Arrived>,
    questions: questions::Questions,
    uploading: uploading::Uploading,
    /// When the link was opened, and when its last frame came.
    opened_at: Tick,
    came_at: Tick,
    held: Held,
    holding: holding::Holding,
    /// The weight of the frames that have come since nothing was held.
    unconfirmed_bytes: usize,
    /// Questions that need a place, and the weight of the frames that have come since the first.
    put_off: BTreeMap<JournalId, Vec<Message>>,
    put_off_bytes: usize,
    /// The journals whose last question met with a backlog, in either direction, that is still there.
    backlogs: BTreeSet<JournalId>,
    /// Whether anything was refused for the load since its frames were last taken.
    was_refused: bool,
    has_saved: bool,
    has_given_genesis: bool,
    has_fetched_backlog: bool,
    used_ms: u64,
    is_over: bool,
    /// When its frames were last taken.
    answered_ms: u64,
    counters: Counters,
    presence: Option<Presence>,
}

/// The messages of one frame about one journal, or about none.
struct Arrived {
    id: Option<JournalId>,
    messages: Vec<Message>,
    /// Whether it passes the line.
    is_hurried: bool,
    /// Where its frame began.
    offset: u64,
}

/// Whether the calling thread may wait for the disk, for a lock or for a slow check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocking {
    /// It may.
    Allowed,
    /// It serves other links too.
    Avoided,
    /// The same, but those have just had their turn. So it may work at length on what the store has at hand.
    Lengthy,
}

impl Visit {
    /// Says that the phone has dialled a key that the relay [answers for](Mailboxes::answer_for).
    pub fn under_old_key(mut self, key: Option<PeerKey>) -> Self {
        self.session.old_key = key;
        self
    }

    /// Takes a link whose peer has proved `peer`. With too many links, it says `busy` and is over.
    pub fn new(
        relay: &Arc<Mailboxes>,
        (peer, rank): (PeerKey, DialRank),
        waker: Option<Waker>,
        now: Time,
    ) -> Self {
        let (inbox, now_ms) = (Inbox::new(waker.clone()), now.monotonic_ms);
        let number = lock(&relay.visits).enter(peer, &inbox, relay.limits.links_max, now_ms);
        let mut visit = Self {
            number,
            ticket: Ticket::new(&relay.line, (peer, rank), number.unwrap_or(0), waker),
            session: Session::new(peer, &relay.gate, &relay.limits, now_ms)
                .with_greeting(&Message::TakesWarnings),
            relay: relay.clone(),
            holding: holding::Holding::new(&relay.budget, &inbox),
            inbox,
            channels: BTreeMap::new(),
            batches: VecDeque::new(),
            questions: Default::default(),
            uploading: Default::default(),
            opened_at: relay.tick(),
            came_at: 0,
            held: Held::default(),
            unconfirmed_bytes: 0,
            put_off: BTreeMap::new(),
            put_off_bytes: 0,
            backlogs: BTreeSet::new(),
            was_refused: false,
            has_saved: false,
            has_given_genesis: false,
            has_fetched_backlog: false,
            used_ms: now_ms,
            is_over: false,
            answered_ms: now_ms,
            counters: Counters::default(),
            presence: Presence::new(relay),
        };
        (!relay.is_alone()).then(|| visit.session.confirm_promptly());
        if visit.number.is_none() {
            visit.turn_away(Message::Busy { retry_ms: BUSY_MS });
        }
        visit
    }

    /// Takes one frame. A malformed one ends the visit.
    pub fn receive(&mut self, frame: &[u8], now: Time) {
        self.presence.iter_mut().for_each(|it| it.note_frame(&mut self.session, now));
        self.counters.frames_received += 1;
        self.counters.bytes_received += frame.len() as u64;
        let offset = self.session.arrived_bytes();
        if self.is_over || !self.has_room_for(frame.len()) {
            return;
        }
        let Some((batches, weight_bytes)) = self.session.weigh(frame, now.monotonic_ms) else {
            self.counters.refused += 1;
            self.is_over = true;
            return;
        };
        let weight_bytes = weight_bytes + (1 + batches.len()) * BATCH_BYTES;
        if !self.has_room_for(weight_bytes) {
            return;
        }
        self.holding.note_frame(offset, weight_bytes);
        self.count_passing();
        self.put_off_bytes =
            weight_bytes + if self.put_off.is_empty() { 0 } else { self.put_off_bytes };
        self.unconfirmed_bytes =
            weight_bytes + if self.keeps_frames() { self.unconfirmed_bytes } else { 0 };
        self.came_at = self.relay.tick();
        let only_asks =
            |(_, messages): &Batch| messages.iter().all(|it| matches!(it, Message::Ask(_)));
        let is_few = batches.iter().filter(|it| only_asks(it)).count() <= HURRIED_JOURNALS_MAX;
        let threshold = self.relay.line.door.threshold(now.monotonic_ms);
        for batch in batches {
            let is_backlog = batch.0.is_some_and(|id| self.backlogs.contains(&id));
            let is_hurried = !only_asks(&batch) || (is_few && !is_backlog);
            self.has_saved |= batch.1.iter().any(|it| matches!(it, Message::Run(_)));
            self.has_given_genesis |= batch.1.iter().any(is_genesis);
            let (id, messages) = batch;
            self.line_up(Arrived { id, messages, is_hurried, offset }, threshold, now);
        }
    }

    /// Says that a frame is still arriving, and has `bytes` so far.
    pub fn note_arriving(&mut self, bytes: usize, now: Time) {
        self.session.note_arriving(bytes, now.monotonic_ms);
    }

    /// Handles what has arrived, and sends what may leave. Returns false if it has to be called
    /// again with more leave to block. The link has its place until its frames are taken.
    pub fn work(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        let is_timed = blocking == Blocking::Allowed && !self.relay.is_alone();
        let _working = is_timed.then(|| Working::begin(&self.relay, now));
        self.ticket.begin_work();
        self.settle(now);
        if blocking == Blocking::Lengthy && !self.may_work_at_length(now) {
            return Ok(false);
        }
        let is_done = self.is_over
            || (self.handle(now, blocking)?
                && self.answer_put_off(now, blocking)?
                && self.send_backlog(now, blocking)?);
        self.count_lasting();
        self.count_passing();
        match blocking {
            Blocking::Allowed | Blocking::Lengthy => self.relay.shrink(now).map(|()| is_done),
            Blocking::Avoided => Ok(is_done && !self.relay.cache.is_over()),
        }
    }

    /// Take it before the visit goes to a thread that may wait.
    pub fn disk_wait(&self) -> DiskWait {
        DiskWait {
            relay: self.relay.clone(),
            phone: self.session.peer,
            journals: self.channels.len(),
        }
    }

    /// Whether what is left of the work has a save, a vote, a receipt or one phone's own journal.
    /// That should pass the work that has not.
    pub fn is_hurried(&self) -> bool {
        let is_bulk = |it: &Message| matches!(it, Message::Run(run) if run.log.lane == Lane::Bulk);
        let first = self.batches.iter().find(|batch| batch.is_hurried);
        first.is_some_and(|batch| !batch.messages.iter().any(is_bulk))
    }

    /// The frames to send, in order.
    pub fn take_frames(&mut self, now: Time) -> Vec<Vec<u8>> {
        self.settle(now);
        let has_questions = !self.put_off.is_empty() && !self.awaits_reader();
        let unhandled = self.first_unhandled();
        let (now_ms, session) = (now.monotonic_ms, &mut self.session);
        let wants_place = has_questions || (self.put_off.is_empty() && session.wants_permit());
        self.ticket.end_work(wants_place, now_ms);
        self.inbox.deliver(session, &mut self.held, now_ms);
        if !self.is_over {
            session.note_handled_to(unhandled);
        }
        session.lend_credit(self.uploading.is_waiting());
        let is_awaited =
            session.expected_ms().is_some_and(|at_ms| at_ms <= now_ms) || !self.takes_frames();
        let link = (&self.session, &self.inbox);
        self.held.urge(&self.relay, link, is_awaited || !self.relay.is_alone());
        let mut frames = self.session.take_frames(now_ms, &mut self.counters);
        self.answered_ms = now_ms;
        self.count_lasting();
        self.count_passing();
        self.is_over |= self.stall_ms().is_some_and(|at_ms| at_ms <= now_ms)
            || (self.keeps_frames() && self.relay.is_disk_hung(now));
        let is_idle = self.session.is_idle()
            && (self.batches.is_empty() && self.put_off.is_empty() && !self.keeps_frames());
        if is_idle {
            self.shed();
        }
        let is_evicted = self.inbox.report(is_idle.then_some(self.used_ms));
        let goes_elsewhere = self.relay.is_cut_off(now)
            || (self.relay.is_leaving() && !self.may_take_again())
            || self.is_shed(now);
        if (is_evicted || goes_elsewhere) && !self.is_over {
            let word = if goes_elsewhere { Message::Elsewhere } else { self.evict(now_ms) };
            self.turn_away(word);
        }
        if self.is_over && self.session.has_unsent() {
            frames.extend(self.session.take_frames(now_ms, &mut self.counters));
        }
        if self.counters != Counters::default() {
            lock(&self.relay.counters).add(std::mem::take(&mut self.counters));
        }
        frames
    }

    /// Whether to give it another frame. Frames that wait for a commit are kept, so there is a bound.
    pub fn takes_frames(&self) -> bool {
        !self.keeps_frames()
            || (self.unconfirmed_bytes < self.relay.limits.link_window_bytes
                && !self.should_hold_back()
                && !self.relay.is_leaving())
    }

    /// The monotonic time at which to work again.
    pub fn next_timer(&self) -> Option<u64> {
        let held_ms = self.held.since_ms().map(|since_ms| match self.relay.is_alone() {
            true => self.answered_ms + 2 * TEND_MS,
            false => self.review_ms(since_ms),
        });
        let expected_ms = self.session.expected_ms().filter(|at_ms| *at_ms > self.answered_ms);
        let (confirm_ms, stall_ms) = (self.session.confirm_ms(), self.stall_ms());
        [self.inbox.due_ms(), self.ticket.due_ms(), confirm_ms, expected_ms, stall_ms, held_ms]
            .into_iter()
            .flatten()
            .chain(self.questions.oldest_ms().map(|since_ms| self.review_ms(since_ms)))
            .chain(self.long_wait_ms())
            .chain(self.uploading.due_ms(self.answered_ms))
            .min()
    }

    /// Whether the link must be closed, after the frames that were taken.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Frees the room that its work has needed.
    fn shed(&mut self) {
        self.session.shed();
        self.batches.shed();
        self.questions.shed();
        self.held.shed();
        self.put_off.shed();
        self.backlogs.shed();
    }

    /// Since when it has waited for a round.
    fn waiting_ms(&self) -> Option<u64> {
        let held_ms = self.held.since_ms().filter(|_| !self.relay.is_alone());
        held_ms.into_iter().chain(self.questions.since_ms()).min()
    }

    /// When next to look whether a wait that began at `since_ms` is [overdue](Mailboxes::is_overdue).
    fn review_ms(&self, since_ms: u64) -> u64 {
        let first_ms = since_ms + CELL_WAIT_MS;
        if self.answered_ms < first_ms { first_ms } else { self.answered_ms + BEAT_MS }
    }

    /// When the wait for a round becomes long, and when it makes the relay late.
    fn long_wait_ms(&self) -> Option<u64> {
        let since_ms = self.waiting_ms()?;
        [since_ms + LONG_MS, since_ms + LASTING_MS].into_iter().find(|it| *it > self.answered_ms)
    }

    /// Whether the phone is kept waiting here, and may go to a twin. One that only listens costs little, and stays.
    /// So does a founder until it is refused, since it can give its genesis as new only once.
    fn is_shed(&mut self, now: Time) -> bool {
        let waiting_ms = self.waiting_ms().filter(|_| !self.has_given_genesis);
        let is_kept_waiting = std::mem::take(&mut self.was_refused)
            || waiting_ms.is_some_and(|since_ms| since_ms + LONG_MS <= now.monotonic_ms);
        let journals = self.channels.len().max(self.held.refused_count());
        is_kept_waiting && !self.is_over && self.relay.sheds(self.session.peer, journals, now)
    }

    fn note_refusal(&mut self, now: Time) {
        self.was_refused = true;
        self.relay.note_strain(now.monotonic_ms, now);
    }

    /// Whether any frame waits for a commit.
    fn keeps_frames(&self) -> bool {
        !self.held.is_empty() || !self.questions.is_empty()
    }

    /// Where the first frame begins that may not be confirmed.
    fn first_unhandled(&self) -> Option<u64> {
        let offsets = self.batches.iter().map(|batch| batch.offset);
        offsets.chain(self.questions.offsets()).chain(self.held.first_offset()).min()
    }

    /// Not while most guardians are turned away unseen. Their dials would then take this thread's time from those who are in.
    fn may_work_at_length(&self, now: Time) -> bool {
        self.batches.len() + self.put_off.len() <= LENGTHY_JOURNALS_MAX
            && self.relay.line.takes_dial(DialRank::new(false, u8::MAX / 2), now.monotonic_ms)
    }

    /// When to give up on the phone. A link that has been silent since its phone made another is most
    /// likely dead, and its backlog would keep that one out of the gate.
    fn stall_ms(&self) -> Option<u64> {
        let stall_ms = self.session.stall_ms(false)?;
        let redialled_ms = self.inbox.redialled_ms().filter(|it| self.session.heard_ms <= *it);
        Some(redialled_ms.map_or(stall_ms, |it| stall_ms.min(it + REDIALLED_STALL_MS)))
    }

    /// Its last word when there is no room to keep it. A guardian that was refused leaves with the crowd. It would
    /// otherwise forget how often that was, dial again within a second, and push out the next one.
    fn evict(&self, now_ms: u64) -> Message {
        if self.held.refused_count() == 0 || self.has_saved || self.ticket.is_of_waiting_phone() {
            return Message::Busy { retry_ms: BUSY_MS };
        }
        self.relay.line.note_sent_off(now_ms);
        Message::Busy { retry_ms: CROWD_MS }
    }

    fn turn_away(&mut self, word: Message) {
        self.counters.busy_sent += 1;
        self.session.send_general(&word);
        self.is_over = true;
    }
}

/// It waits for no mailbox, since the thread that has one may be stuck on the disk.
impl Drop for Visit {
    fn drop(&mut self) {
        let relay = &self.relay;
        self.number.inspect(|number| lock(&relay.visits).leave(self.session.peer, *number));
        relay.channels.fetch_sub(self.channels.len(), Relaxed);
        self.inbox.end();
        // A storm would push all others out of the cache, and come back to none of its own in time.
        let is_passing_through = self.has_fetched_backlog && relay.cache.is_nearly_full();
        for (id, mailbox) in std::mem::take(&mut self.channels) {
            match mailbox.try_lock() {
                Ok(mut mailbox) => {
                    mailbox.drop_ended_links();
                    if is_passing_through {
                        mailbox.unload_if_idle(relay);
                    }
                }
                Err(_) => _ = lock(&relay.deserted).insert(id),
            }
            relay.cache.release(id, mailbox);
        }
        lock(&relay.counters).add(self.counters);
    }
}

fn is_genesis(message: &Message) -> bool {
    matches!(message, Message::Commit(0, _))
}
