//! A relay's side of one link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};
use std::task::Waker;

use super::cache::Shared;
use super::line::{DialRank, Need, Ticket, Verdict};
use super::mailbox::Caller;
use super::waking::Heard;
use super::{Inbox, Mailbox, Mailboxes, lock};
use crate::limits::LINK_CHANNELS_MAX;
use crate::statement::{Kind, Statement};
use crate::sync::{BUSY_MS, Batch, CROWD_MS, Session, Turn};
use crate::wire::Message;
use crate::{Counters, DiskError, Error, JournalId, Lane, PeerKey, Result, Time};

/// A frame that only asks about more journals than this is in no hurry.
const HURRIED_JOURNALS_MAX: usize = 2;
/// A link waits in line with no more than this of questions, each of which takes this much besides its bytes.
const PUT_OFF_BYTES_MAX: usize = 256 << 10;
const MESSAGE_BYTES: usize = 512;
/// How long a link has to show that it is alive, once its phone has made another.
const REDIALLED_STALL_MS: u64 = 5_000;

/// One phone's link to a relay.
///
/// Give it a frame, [`work`](Self::work) until that is done, and send what
/// [`take_frames`](Self::take_frames) returns. Do the last two also when its waker is woken, and at
/// [`next_timer`](Self::next_timer). While it [awaits a sync](Self::awaits_sync), frames must not leave.
pub struct Visit {
    relay: Arc<Mailboxes>,
    /// Its place among the relay's links, unless it was turned away.
    number: Option<u64>,
    inbox: Arc<Inbox>,
    session: Session,
    channels: BTreeMap<JournalId, Shared>,
    /// After the session, so that the line sees the room that the session leaves when both are dropped.
    ticket: Ticket,
    /// What has arrived, and whether it passes the line.
    batches: VecDeque<(Batch, bool)>,
    /// Questions that need a place, and the weight of the frames that have come since the first.
    put_off: BTreeMap<JournalId, Vec<Message>>,
    put_off_bytes: usize,
    /// The journals whose last question met with a backlog, in either direction, that is still there.
    backlogs: BTreeSet<JournalId>,
    has_saved: bool,
    used_ms: u64,
    is_over: bool,
    /// The sync that covers all frames that were taken.
    awaited_sync: u64,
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
    pub fn new(
        relay: &Arc<Mailboxes>,
        (peer, rank): (PeerKey, DialRank),
        waker: Option<Waker>,
        now: Time,
    ) -> Self {
        let (inbox, now_ms) = (Inbox::new(waker.clone()), now.monotonic_ms);
        let number = relay.enter(peer, &inbox, now_ms);
        let mut visit = Self {
            number,
            ticket: Ticket::new(&relay.line, (peer, rank), number.unwrap_or(0), waker),
            session: Session::new(peer, &relay.gate, &relay.limits, now_ms),
            relay: relay.clone(),
            inbox,
            channels: BTreeMap::new(),
            batches: VecDeque::new(),
            put_off: BTreeMap::new(),
            put_off_bytes: 0,
            backlogs: BTreeSet::new(),
            has_saved: false,
            used_ms: now_ms,
            is_over: false,
            awaited_sync: 0,
            counters: Counters::default(),
            heard: relay.waking.get().map(|waking| waking.note_link(peer, now_ms)),
        };
        if visit.number.is_none() {
            visit.turn_away(BUSY_MS);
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
        self.put_off_bytes =
            frame.len() + if self.put_off.is_empty() { 0 } else { self.put_off_bytes };
        let only_asks =
            |(_, messages): &Batch| messages.iter().all(|it| matches!(it, Message::Ask(_)));
        let is_few = batches.iter().filter(|it| only_asks(it)).count() <= HURRIED_JOURNALS_MAX;
        for batch in batches {
            self.put_off_bytes += batch.1.len() * MESSAGE_BYTES;
            let is_backlog = batch.0.is_some_and(|id| self.backlogs.contains(&id));
            let is_hurried = !only_asks(&batch) || (is_few && !is_backlog);
            self.has_saved |= batch.1.iter().any(|it| matches!(it, Message::Run(_)));
            self.batches.push_back((batch, is_hurried));
        }
    }

    /// Says that a frame is still arriving, and has `bytes` so far.
    pub fn note_arriving(&mut self, bytes: usize, now: Time) {
        self.session.note_arriving(bytes, now.monotonic_ms);
    }

    /// Handles what has arrived, and sends what may leave. Returns false if it has to be called
    /// again with [`Blocking::Allowed`]. The link has its place until its frames are taken.
    pub fn work(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        self.ticket.begin_work();
        let is_done = self.is_over
            || (self.handle(now, blocking)?
                && self.answer_put_off(now, blocking)?
                && self.send_backlog(now, blocking)?);
        match blocking {
            Blocking::Allowed => self.relay.shrink(now).map(|()| is_done),
            Blocking::Avoided => Ok(is_done && !self.relay.cache.is_over()),
        }
    }

    /// Whether what is left of the work has a save, a vote, a receipt or one phone's own journal.
    /// That should pass the work that has not.
    pub fn is_hurried(&self) -> bool {
        let is_bulk = |it: &Message| matches!(it, Message::Run(run) if run.log.lane == Lane::Bulk);
        let mut hurried = self.batches.iter().filter(|(_, is_hurried)| *is_hurried);
        hurried.next().is_some_and(|((_, messages), _)| !messages.iter().any(is_bulk))
    }

    /// The frames to send, in order.
    pub fn take_frames(&mut self, now: Time) -> Vec<Vec<u8>> {
        let has_questions = !self.put_off.is_empty() && !self.awaits_reader();
        let (now_ms, session) = (now.monotonic_ms, &mut self.session);
        let wants_place = has_questions || (self.put_off.is_empty() && session.wants_permit());
        self.ticket.end_work(wants_place, now_ms);
        self.inbox.deliver(session, now_ms);
        let mut frames = session.take_frames(now_ms, &mut self.counters);
        self.is_over |= self.stall_ms().is_some_and(|at_ms| at_ms <= now_ms);
        let is_idle = self.session.is_idle() && self.batches.is_empty() && self.put_off.is_empty();
        if self.inbox.report(is_idle.then_some(self.used_ms)) && !self.is_over {
            self.turn_away(BUSY_MS);
            frames.extend(self.session.take_frames(now_ms, &mut self.counters));
        }
        if !frames.is_empty() {
            self.awaited_sync = self.inbox.awaited_sync();
        }
        if self.counters != Counters::default() {
            lock(&self.relay.counters).add(std::mem::take(&mut self.counters));
        }
        frames
    }

    /// Whether the frames that were taken may show something that is not yet on the disk. If so,
    /// call [`Mailboxes::sync`] before they are sent.
    pub fn awaits_sync(&self) -> bool {
        !self.relay.syncs.has_done(self.awaited_sync)
    }

    /// The monotonic time at which to work again.
    pub fn next_timer(&self) -> Option<u64> {
        [self.inbox.due_ms(), self.ticket.due_ms(), self.session.confirm_ms(), self.stall_ms()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether the link must be closed, after the frames that were taken.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// When to give up on the phone. A link that has been silent since its phone made another is most
    /// likely dead, and its backlog would keep that one out of the gate.
    fn stall_ms(&self) -> Option<u64> {
        let stall_ms = self.session.stall_ms(false)?;
        let redialled_ms = self.inbox.redialled_ms().filter(|it| self.session.heard_ms <= *it);
        Some(redialled_ms.map_or(stall_ms, |it| stall_ms.min(it + REDIALLED_STALL_MS)))
    }

    /// Takes what is in a hurry or costs next to nothing, and puts off the other questions.
    fn handle(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        while let Some(&((id, ref messages), is_hurried)) = self.batches.front() {
            if blocking == Blocking::Avoided && messages.iter().any(is_slow) {
                return Ok(false);
            }
            let Some(id) = id else {
                for message in self.next_messages() {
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
            let mailbox = match is_hurried {
                true => acquire(&shared, blocking, Mailbox::is_loaded),
                false => acquire(&shared, Blocking::Avoided, |it| {
                    it.is_loaded() && !self.backlogs.contains(&id) && !self.awaits_reader()
                }),
            };
            if is_hurried && mailbox.is_none() {
                return Ok(false);
            }
            let mut messages = self.next_messages();
            messages.splice(..0, self.put_off.remove(&id).unwrap_or_default());
            match mailbox {
                Some(mut mailbox) => {
                    self.serve(id, &mut mailbox, now, |it, caller| it.handle(caller, messages))?
                }
                None => drop(self.put_off.insert(id, messages)),
            }
        }
        self.session.note_handled();
        Ok(true)
    }

    /// Whether questions should wait until the phone has confirmed the answers so far. That takes a
    /// round trip, so it is no reason to say `busy`, unless the relay is.
    fn awaits_reader(&self) -> bool {
        self.session.is_crowded()
            && !self.relay.gate.is_full()
            && (self.put_off.is_empty() || self.put_off_bytes <= PUT_OFF_BYTES_MAX)
    }

    fn next_messages(&mut self) -> Vec<Message> {
        self.batches.pop_front().map(|((_, messages), _)| messages).unwrap_or_default()
    }

    /// The first backlog sends the link back in line, so a phone that is refused costs one mailbox.
    fn answer_put_off(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        while let Some(&id) = self.put_off.keys().next()
            && !self.awaits_reader()
            && let need = if self.backlogs.is_empty() { Need::Look } else { Need::Load }
            && (self.session.has_permit() || self.gets_place(need, now))
            && let Some(shared) = self.channel(id, now)
        {
            let Some(mut mailbox) = acquire(&shared, blocking, Mailbox::is_loaded) else {
                return Ok(false);
            };
            let messages = self.put_off.remove(&id).unwrap_or_default();
            self.serve(id, &mut mailbox, now, |it, caller| it.handle(caller, messages))?;
        }
        Ok(true)
    }

    fn send_backlog(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        if !self.put_off.is_empty() {
            return Ok(true);
        }
        // With too many links in the gate, the session refuses at once.
        if self.session.wants_permit() && self.relay.gate.takes_link() {
            if !self.gets_place(Need::Send, now) {
                return Ok(true);
            }
            self.session.take_permit(now.monotonic_ms);
        }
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

    /// If not, the link waits, or all that it has asked for is refused.
    fn gets_place(&mut self, need: Need, now: Time) -> bool {
        let may_wait = self.put_off.is_empty() || self.put_off_bytes <= PUT_OFF_BYTES_MAX;
        let (retry_ms, is_crowd) = match self.ticket.ask(need, now.monotonic_ms) {
            Verdict::Go => return true,
            Verdict::Wait if may_wait => return false,
            Verdict::Wait => (BUSY_MS, false),
            Verdict::Refused { retry_ms, is_crowd } => (retry_ms, is_crowd),
        };
        let mut refused = BTreeSet::from_iter(self.session.drop_backlog());
        refused.extend(std::mem::take(&mut self.put_off).into_keys());
        // Or the crowd would take every connection, and leave none for saves.
        if is_crowd && !self.has_saved {
            self.turn_away(CROWD_MS);
            return false;
        }
        for id in refused {
            self.counters.busy_sent += 1;
            self.session.send(id, &Message::Busy { retry_ms });
        }
        false
    }

    /// A damaged mailbox is forgotten, and the phone asks again.
    fn serve(
        &mut self,
        id: JournalId,
        mailbox: &mut Mailbox,
        now: Time,
        work: impl FnOnce(&mut Mailbox, &mut Caller) -> Result<()>,
    ) -> Result<()> {
        let Self { relay, inbox, session, counters, ticket, .. } = self;
        self.used_ms = now.monotonic_ms;
        let takes_backlog = ticket.may(Need::Load) || !relay.gate.is_behind(now.monotonic_ms);
        let busy_before = counters.busy_sent;
        let served =
            work(mailbox, &mut Caller { relay, now, inbox, session, counters, takes_backlog });
        match session.is_sending(id) || counters.busy_sent > busy_before {
            true => self.backlogs.insert(id),
            false => self.backlogs.remove(&id),
        };
        match served {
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

    fn turn_away(&mut self, retry_ms: u32) {
        self.counters.busy_sent += 1;
        self.session.send_general(&Message::Busy { retry_ms });
        self.is_over = true;
    }
}

/// It waits for no mailbox, since the thread that has one may be stuck on the disk.
impl Drop for Visit {
    fn drop(&mut self) {
        let relay = &self.relay;
        self.number.inspect(|number| relay.leave(self.session.peer, *number));
        relay.channels.fetch_sub(self.channels.len(), Relaxed);
        self.inbox.end();
        for (id, mailbox) in std::mem::take(&mut self.channels) {
            match mailbox.try_lock() {
                Ok(mut mailbox) => mailbox.drop_ended_links(),
                Err(_) => _ = lock(&relay.deserted).insert(id),
            }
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
