//! A relay's side of one link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};
use std::task::Waker;

use super::cache::Shared;
use super::mailbox::Caller;
use super::waking::Heard;
use super::{Inbox, Mailbox, Mailboxes, lock};
use crate::limits::LINK_CHANNELS_MAX;
use crate::statement::{Kind, Statement};
use crate::sync::{BUSY_MS, Batch, Session, Turn};
use crate::wire::Message;
use crate::{Counters, DiskError, Error, JournalId, Lane, PeerKey, Result, Time};

/// A frame that asks about more journals than this, and brings nothing, is in no hurry.
const HURRIED_JOURNALS_MAX: usize = 2;

/// One phone's link to a relay.
///
/// Give it a frame, [`work`](Self::work) until that is done, and send what
/// [`take_frames`](Self::take_frames) returns. Do the last two also when its waker is woken, and at
/// [`next_timer`](Self::next_timer).
pub struct Visit {
    relay: Arc<Mailboxes>,
    /// Its place among the relay's links, unless it was turned away.
    number: Option<u64>,
    inbox: Arc<Inbox>,
    session: Session,
    channels: BTreeMap<JournalId, Shared>,
    batches: VecDeque<Batch>,
    is_hurried: bool,
    /// Whether the gate let in the frame that is being handled, to read mailboxes from the disk.
    may_load: bool,
    used_ms: u64,
    is_over: bool,
    counters: Counters,
    heard: Option<Heard>,
}

/// Whether the calling thread may wait for the disk, for a lock or for a slow check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocking {
    /// It may.
    Allowed,
    /// It serves other links too.
    Avoided,
}

impl Visit {
    /// Takes a link whose peer has proved `peer`. With too many links, it says `busy` and is over.
    pub fn new(relay: &Arc<Mailboxes>, peer: PeerKey, waker: Option<Waker>, now: Time) -> Self {
        let (inbox, now_ms) = (Inbox::new(waker), now.monotonic_ms);
        let mut visit = Self {
            number: relay.enter(&inbox, now_ms),
            session: Session::new(peer, &relay.gate, &relay.limits, now_ms),
            relay: relay.clone(),
            inbox,
            channels: BTreeMap::new(),
            batches: VecDeque::new(),
            is_hurried: true,
            may_load: true,
            used_ms: now_ms,
            is_over: false,
            counters: Counters::default(),
            heard: relay.waking.get().map(|waking| waking.note_link(peer, now_ms)),
        };
        if visit.number.is_none() {
            visit.turn_away();
        }
        visit
    }

    /// Takes one frame. A malformed one ends the visit.
    pub fn receive(&mut self, frame: &[u8], now: Time) {
        self.heard.iter().for_each(|heard| heard.set(now.monotonic_ms));
        self.counters.frames_received += 1;
        self.counters.bytes_received += frame.len() as u64;
        let Some(batches) = self.session.receive(frame, now.monotonic_ms).filter(|_| !self.is_over)
        else {
            self.counters.refused += u64::from(!self.is_over);
            self.is_over = true;
            return;
        };
        let brings = batches.iter().flat_map(|(_, messages)| messages).any(Message::is_goods);
        self.is_hurried = brings || batches.len() <= HURRIED_JOURNALS_MAX;
        self.may_load = self.is_hurried || !self.relay.gate.is_behind(now.monotonic_ms);
        self.batches.extend(batches);
    }

    /// Handles what has arrived, and sends what may leave. Returns false if it has to be called
    /// again with [`Blocking::Allowed`].
    pub fn work(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        let is_done =
            self.is_over || (self.handle(now, blocking)? && self.send_backlog(now, blocking)?);
        self.relay.cache.shrink()?;
        Ok(is_done)
    }

    /// Whether what is left of the work is a save, a vote, a receipt or one phone's own journal.
    /// That should pass the work that is not.
    pub fn is_hurried(&self) -> bool {
        self.batches.front().is_some_and(|(_, messages)| {
            let is_bulk =
                |it: &Message| matches!(it, Message::Run(run) if run.log.lane == Lane::Bulk);
            self.is_hurried && !messages.iter().any(is_bulk)
        })
    }

    /// The frames to send, in order.
    pub fn take_frames(&mut self, now: Time) -> Vec<Vec<u8>> {
        let (now_ms, session) = (now.monotonic_ms, &mut self.session);
        self.inbox.deliver(session, now_ms);
        let mut frames = session.take_frames(now_ms, &mut self.counters);
        self.is_over |= session.stall_ms(false).is_some_and(|at_ms| at_ms <= now_ms);
        let is_idle = session.is_idle() && self.batches.is_empty();
        if self.inbox.report(is_idle.then_some(self.used_ms)) && !self.is_over {
            self.turn_away();
            frames.extend(self.session.take_frames(now_ms, &mut self.counters));
        }
        if self.counters != Counters::default() {
            lock(&self.relay.counters).add(std::mem::take(&mut self.counters));
        }
        frames
    }

    /// The monotonic time at which to work again.
    pub fn next_timer(&self) -> Option<u64> {
        let session = &self.session;
        [self.inbox.due_ms(), session.confirm_ms(), session.stall_ms(false)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether the link must be closed, after the frames that were taken.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    fn handle(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        while let Some((id, messages)) = self.batches.front() {
            if blocking == Blocking::Avoided && messages.iter().any(is_slow) {
                return Ok(false);
            }
            let Some(id) = *id else {
                for message in self.batches.pop_front().into_iter().flat_map(|batch| batch.1) {
                    if let Message::Seek(from) = message {
                        self.relay.answer_seek(&mut self.session, from, now)?;
                    }
                }
                continue;
            };
            let Some(shared) = self.channel(id, now) else {
                self.session.send_busy(id, &mut self.counters);
                self.batches.pop_front();
                continue;
            };
            let ready = |mailbox: &Mailbox| mailbox.is_loaded() || !self.may_load;
            let Some(mut mailbox) = acquire(&shared, blocking, ready) else { return Ok(false) };
            let messages = self.batches.pop_front().map(|batch| batch.1).unwrap_or_default();
            if self.may_load || mailbox.is_loaded() {
                self.serve(id, &mut mailbox, now, |it, caller| it.handle(caller, messages))?;
            } else {
                self.session.send_busy(id, &mut self.counters);
            }
        }
        self.session.note_handled();
        Ok(true)
    }

    fn send_backlog(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        while let Some(turn) = self.session.next_turn(now.monotonic_ms, &mut self.counters) {
            if let Turn::Page(id) = turn
                && let Some(shared) = self.channel(id, now)
            {
                let Some(mut mailbox) = acquire(&shared, blocking, Mailbox::is_resident) else {
                    return Ok(false);
                };
                self.serve(id, &mut mailbox, now, Mailbox::send_page)?;
            }
        }
        Ok(true)
    }

    /// A damaged mailbox is forgotten, and the phone asks again.
    fn serve(
        &mut self,
        id: JournalId,
        mailbox: &mut Mailbox,
        now: Time,
        work: impl FnOnce(&mut Mailbox, &mut Caller) -> Result<()>,
    ) -> Result<()> {
        let Self { relay, inbox, session, counters, .. } = self;
        self.used_ms = now.monotonic_ms;
        match work(mailbox, &mut Caller { relay, now, inbox, session, counters }) {
            Err(Error::Disk(DiskError::Damaged(_))) => {
                session.stop_transfers(id);
                session.send_busy(id, counters);
                mailbox.forget(relay, now)
            }
            result => result,
        }
    }

    /// The mailbox of journal `id`, unless a bound forbids this link another.
    fn channel(&mut self, id: JournalId, now: Time) -> Option<Shared> {
        if !self.channels.contains_key(&id)
            && self.channels.len() < LINK_CHANNELS_MAX
            && self.relay.take_channel(now.monotonic_ms)
        {
            self.channels.insert(id, self.relay.cache.mailbox(id));
        }
        self.channels.get(&id).cloned()
    }

    fn turn_away(&mut self) {
        self.counters.busy_sent += 1;
        self.session.send_general(&Message::Busy { retry_ms: BUSY_MS });
        self.is_over = true;
    }
}

/// It may wait for the mailboxes that are being read from the disk.
impl Drop for Visit {
    fn drop(&mut self) {
        let relay = &self.relay;
        self.number.and_then(|number| lock(&relay.visits).inboxes.remove(&number));
        relay.channels.fetch_sub(self.channels.len(), Relaxed);
        for (id, mailbox) in std::mem::take(&mut self.channels) {
            lock(&mailbox).leave(&self.inbox);
            relay.cache.release(id, mailbox);
        }
        lock(&relay.counters).add(self.counters);
    }
}

/// Locks a mailbox, unless that or its use would block and must not.
fn acquire(
    shared: &Shared,
    blocking: Blocking,
    is_ready: impl FnOnce(&Mailbox) -> bool,
) -> Option<MutexGuard<'_, Mailbox>> {
    match blocking {
        Blocking::Allowed => Some(lock(shared)),
        Blocking::Avoided => shared.try_lock().ok().filter(|mailbox| is_ready(mailbox)),
    }
}

/// Whether handling it may take a pairing, the lists of seats, or a large write.
fn is_slow(message: &Message) -> bool {
    let is_step =
        |statement: &Statement| [Kind::Closing, Kind::Proposal].contains(&statement.slot().kind);
    match message {
        Message::Commit(..) | Message::Seek(_) => true,
        Message::Statement(statement) => is_step(statement),
        Message::Run(run) => run.log.lane == Lane::Bulk,
        _ => false,
    }
}
