//! One link's frames, credit and transfers. It holds no journal.

mod aside;
mod bars;
mod probe;
mod repeats;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use self::aside::Aside;
use self::aside::Asides;
use self::bars::Bars;
use self::probe::Probes;
use super::gate::{Pace, Permit, TRIAL_BYTES, TURN_MS};
use super::versions::{Mismatches, Sifted};
use super::{BEAT_MS, BUSY_MS, Gate, Transfer, on_beat};
use crate::journal::Supply;
use crate::limits::{
    CREDIT_BYTES_FIRST, FRAME_BYTES_FULL, FRAME_BYTES_MAX, LINK_CHANNELS_MAX, LINK_SMALL_BYTES_MAX,
    LINK_SMALL_BYTES_MIN, LINK_SWAMPED_BYTES, Limits, PARKED_HEADS_MAX, RUN_BYTES_FULL,
};
use crate::shed::Shed;
use crate::statement::Statement;
use crate::wire::{Awaits, Class, Header, Message, short_name};
use crate::{Counters, Head, JournalId, PeerKey};

/// A link is closed once its peer has owed an answer for this long and made no progress.
const STALL_MS: u64 = 30_000;
/// How long a confirmation that nothing waits for is kept for a frame that leaves anyway.
const CONFIRM_MS: u64 = 2_000;
/// The first credit, and the least of a node that keeps up. What is on its way cannot be overtaken.
pub(crate) const CREDIT_BYTES_MIN: usize = 4 * FRAME_BYTES_FULL;
/// A transfer goes behind the others of its rank after this many pages.
const TURN_PAGES: u32 = 4;
/// Credit is twice what arrived in a period of this length.
const CREDIT_PERIOD_MS: u64 = 500;

/// The messages of one frame that are about one journal, or about none.
pub(crate) type Batch = (Option<JournalId>, Vec<Message>);

/// All offsets count the bytes of frames since the link began.
pub(crate) struct Session {
    pub peer: PeerKey,
    /// On a relay: the old key that the peer has dialled, if it has dialled one.
    pub old_key: Option<PeerKey>,
    /// Receipts from the peer that wait for the facts that they name.
    pub parked: Vec<(JournalId, Statement)>,
    /// When the peer last confirmed or sent anything, or else began to owe a confirmation.
    pub heard_ms: u64,
    gate: Arc<Gate>,
    named: BTreeMap<[u8; 4], JournalId>,
    mismatches: Mismatches,
    sending: Sending,
    receiving: Receiving,
    line: VecDeque<Waiting>,
    permit: Permit,
    pace: Pace,
    asides: Asides,
    bars: Bars,
    probes: Probes,
}

#[derive(Default)]
struct Sending {
    /// The frame that is being written, the journal that it last named, and what it awaits.
    open: Vec<u8>,
    journal: Option<JournalId>,
    awaits: Awaits,
    /// What the first frame starts with.
    greeting: Vec<u8>,
    sealed: Vec<Vec<u8>>,
    sent: u64,
    confirmed: u64,
    /// The ends of the last frame that awaits a confirmation, and of the last that does so at once.
    awaited: u64,
    urged: u64,
    /// The end of the last page of backlog, and how much up to there the gate counts.
    backlog: u64,
    charged_bytes: usize,
    /// Where the full frames lie that are not wholly confirmed.
    full: VecDeque<Range<u64>>,
    /// The peer's credit, and the most of it that this node uses.
    credit_bytes: usize,
    credit_bytes_max: usize,
}

#[derive(Default)]
struct Receiving {
    arrived: u64,
    /// What may be confirmed. It passes `arrived` by the part that has come of a slow frame.
    handled: u64,
    /// What the last frame out has confirmed.
    told: u64,
    /// What is added to the credit, because it has left the path and is not yet confirmed.
    lent_bytes: usize,
    /// How long it keeps a confirmation that nothing waits for, and when the present one is due.
    keep_ms: u64,
    confirm_ms: Option<u64>,
    is_urged: bool,
    credit_bytes: usize,
    credit_bytes_max: usize,
    /// When the period began, and what had arrived by then.
    period: (u64, u64),
}

struct Waiting {
    id: JournalId,
    transfer: Transfer,
    pages: u32,
}

/// What to do next about the backlog.
pub(crate) enum Turn {
    /// Write a page of this journal with [`Session::continue_transfer`].
    Page(JournalId),
    /// The gate is shut, so an answer has ended with `busy`.
    Refused,
    /// The same for a gift, which may be tried again after this long.
    Withheld(JournalId, u32),
}

impl Session {
    pub fn new(peer: PeerKey, gate: &Arc<Gate>, limits: &Limits, now_ms: u64) -> Self {
        let sending = Sending {
            credit_bytes: CREDIT_BYTES_MIN,
            credit_bytes_max: limits.link_window_bytes,
            ..Sending::default()
        };
        let receiving = Receiving {
            credit_bytes: CREDIT_BYTES_MIN,
            credit_bytes_max: limits.link_window_bytes.max(limits.window_bytes),
            period: (now_ms, 0),
            keep_ms: CONFIRM_MS,
            ..Receiving::default()
        };
        let (parked, named, mismatches, line) = Default::default();
        let gate = gate.clone();
        Self {
            peer,
            old_key: None,
            parked,
            heard_ms: now_ms,
            gate,
            named,
            mismatches,
            sending,
            receiving,
            line,
            permit: Permit::None,
            pace: Pace::NEW,
            asides: Asides::default(),
            bars: Bars::default(),
            probes: Probes::default(),
        }
    }

    /// Reads a frame. `None` means that the peer has broken the protocol, so the link must end.
    pub fn receive(&mut self, frame: &[u8], now_ms: u64) -> Option<Vec<Batch>> {
        self.weigh(frame, now_ms).map(|(batches, _)| batches)
    }

    /// The same, with what the batches take of memory.
    pub fn weigh(&mut self, frame: &[u8], now_ms: u64) -> Option<(Vec<Batch>, usize)> {
        (frame.len() <= FRAME_BYTES_MAX).then_some(())?;
        let (header, messages, weight_bytes) = Header::weigh(frame)?;
        let Sending { confirmed, sent, .. } = self.sending;
        let newly = u64::from(header.received_bytes.wrapping_sub(confirmed as u32));
        // A peer that asks on and on without reading would let the answers pile up.
        if newly > sent - confirmed || self.small_bytes() > newly + 4 * FRAME_BYTES_MAX as u64 {
            return None;
        }
        // Small frames that confirm nothing must not let a peer keep its share of the gate.
        if newly > 0 || self.is_confirmed() || frame.len() > LINK_SMALL_BYTES_MIN {
            self.heard_ms = now_ms;
        }
        if newly > 0 && confirmed < self.sending.backlog {
            self.pace.note_confirmed(newly, now_ms);
        }
        self.sending.confirmed += newly;
        self.pace.review_trial(self.sending.confirmed, now_ms);
        while self.sending.full.pop_front_if(|it| it.end <= confirmed + newly).is_some() {}
        self.sending.credit_bytes = usize::from(header.credit_kib) << 10;
        self.charge();
        self.receiving.note(frame.len(), header.awaits, now_ms);

        let mut batches: Vec<Batch> = Vec::new();
        for message in messages {
            match message {
                // Most batches are one question, and a vector would make room for four.
                Message::For(id) => batches.push((Some(self.name(id)?), Vec::with_capacity(1))),
                Message::ForKnown(name) => {
                    batches.push((Some(*self.named.get(&name)?), Vec::with_capacity(1)))
                }
                Message::Filler(filler) => self.on_filler(&filler, now_ms),
                Message::Next(next) => self.bars.their_next = next,
                Message::Bar(bar) => self.bars.theirs = bar,
                message => match batches.last_mut() {
                    Some((_, messages)) => messages.push(message),
                    None => batches.push((None, vec![message])),
                },
            }
        }
        repeats::drop_repeats(&mut batches);
        let Sifted { batches, replies } =
            self.mismatches.sift(batches, self.named.values().copied())?;
        self.line.retain(|waiting| !self.mismatches.has(waiting.id));
        for waiting in &mut self.line {
            let theirs = batches.iter().filter(|(id, _)| *id == Some(waiting.id));
            let runs = theirs.flat_map(|(_, messages)| messages).filter_map(Message::run);
            runs.for_each(|run| waiting.transfer.note_sent_by_peer(run));
        }
        for (id, reply) in replies {
            match id {
                Some(id) => self.send(id, &reply),
                None => self.send_general(&reply),
            }
        }
        Some((batches, weight_bytes))
    }

    /// Notes that the next frame is still arriving, and has `bytes` so far. Confirming those tells its
    /// sender that the path is slow, and not stalled.
    pub fn note_arriving(&mut self, bytes: usize, now_ms: u64) {
        self.heard_ms = now_ms;
        let Receiving { arrived, handled, confirm_ms, .. } = &mut self.receiving;
        if (*arrived..*arrived + bytes as u64).contains(handled) {
            (*handled, *confirm_ms) = (*arrived + bytes as u64, Some(now_ms));
        }
    }

    /// Notes that every frame so far has been handled, so that the next one out confirms them.
    pub fn note_handled(&mut self) {
        self.note_handled_to(None);
    }

    /// The same for the frames before the one that began at `offset`, if there is one.
    pub fn note_handled_to(&mut self, offset: Option<u64>) {
        let Receiving { arrived, handled, .. } = &mut self.receiving;
        *handled = offset.unwrap_or(*arrived).max(*handled);
    }

    /// While frames are kept unconfirmed on purpose, they do not count against the peer's credit.
    pub fn lend_credit(&mut self, keeps_frames: bool) {
        let Receiving { arrived, handled, lent_bytes, .. } = &mut self.receiving;
        let kept_bytes = if keeps_frames { arrived.saturating_sub(*handled) as usize } else { 0 };
        if std::mem::replace(lent_bytes, kept_bytes) / RUN_BYTES_FULL < kept_bytes / RUN_BYTES_FULL
        {
            self.open_frame();
        }
    }

    /// Where the next frame begins.
    pub fn arrived_bytes(&self) -> u64 {
        self.receiving.arrived
    }

    /// The frame to which to append whole messages about journal `id`.
    pub fn writer(&mut self, id: JournalId) -> &mut Vec<u8> {
        if self.asides.open.is_some() {
            return &mut self.asides.open.get_or_insert_default().bytes;
        }
        if self.sending.open.len() >= FRAME_BYTES_FULL {
            self.seal();
        }
        self.open_frame();
        if self.sending.journal.replace(id) != Some(id) {
            let is_known = self.named.get(&short_name(id)) == Some(&id);
            let naming =
                if is_known { Message::ForKnown(short_name(id)) } else { Message::For(id) };
            naming.write(&mut self.sending.open);
            self.name(id);
        }
        &mut self.sending.open
    }

    pub fn send(&mut self, id: JournalId, message: &Message) {
        message.write(self.writer(id));
    }

    /// Has its first frame, whenever that leaves, start with `greeting`.
    pub fn with_greeting(mut self, greeting: &Message) -> Self {
        greeting.write(&mut self.sending.greeting);
        self
    }

    /// Has it confirm by the next beat. A service's phone probes after half a second of silence, which costs more.
    pub fn confirm_promptly(&mut self) {
        self.receiving.keep_ms = BEAT_MS;
    }

    /// Sends a message that is about no one journal.
    pub fn send_general(&mut self, message: &Message) {
        if self.sending.journal.is_some() || self.sending.open.len() >= FRAME_BYTES_FULL {
            self.seal();
        }
        self.open_frame();
        message.write(&mut self.sending.open);
    }

    pub fn send_busy(&mut self, id: JournalId, counters: &mut Counters) {
        counters.busy_sent += 1;
        self.send(id, &Message::Busy { retry_ms: BUSY_MS });
    }

    /// Asks the peer to confirm the frame that is being written.
    pub fn await_confirmation(&mut self, awaits: Awaits, now_ms: u64) {
        if self.is_confirmed() {
            self.heard_ms = now_ms;
        }
        self.open_frame();
        self.sending.awaits = self.sending.awaits.max(awaits);
    }

    /// Asks now for a confirmation that the peer may be keeping back.
    pub fn urge(&mut self, now_ms: u64) {
        let Sending { confirmed, awaited, urged, awaits, .. } = self.sending;
        if awaited > confirmed.max(urged) || awaits == Awaits::Soon {
            self.await_confirmation(Awaits::Now, now_ms);
        }
    }

    /// Writes the first page of `transfer` with `write`, at once, and lines up the rest as backlog.
    /// On a crowded link all of it is backlog. Returns whether that page was all.
    pub fn start_transfer<E>(
        &mut self,
        id: JournalId,
        mut transfer: Transfer,
        write: impl FnOnce(&mut Transfer, &mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<bool, E> {
        transfer.peer = Some(self.peer);
        self.line.retain(|it| it.id != id || it.transfer.is_answer() != transfer.is_answer());
        let is_done = !self.is_crowded() && write(&mut transfer, self.writer(id))?;
        self.line.extend((!is_done).then_some(Waiting { id, transfer, pages: 0 }));
        Ok(is_done)
    }

    /// Whether the gate has let this link in, for a backlog that is not yet confirmed.
    pub fn has_permit(&self) -> bool {
        matches!(self.permit, Permit::Since(_))
    }

    /// Whether it has a backlog that has yet to pass the gate.
    pub fn wants_permit(&self) -> bool {
        self.permit == Permit::None && self.first_ready().is_some()
    }

    /// Passes the gate, for a link whose turn in a relay's line has come.
    pub fn take_permit(&mut self, now_ms: u64) {
        self.permit = Permit::Since(now_ms);
    }

    /// Drops every transfer that waits, and returns their journals.
    pub fn drop_backlog(&mut self) -> Vec<JournalId> {
        self.line.drain(..).map(|waiting| waiting.id).collect()
    }

    /// What the backlog is ready for, if anything.
    pub fn next_turn(&mut self, now_ms: u64, counters: &mut Counters) -> Option<Turn> {
        self.tell_next();
        let Some(first) = self.first_ready() else {
            if self.sending.charged_bytes == 0 {
                self.permit = Permit::None;
            }
            return None;
        };
        if self.pace.is_on_trial() {
            return None;
        }
        self.line.rotate_left(first);
        let (id, rank) = self.line.front().map(|it| (it.id, it.transfer.rank))?;
        let charged_bytes = self.sending.charged_bytes;
        let has_credit =
            charged_bytes < self.credit_bytes() || (rank.chunks == 0 && self.sending.has_advance());
        if has_credit && self.gate.admits(now_ms, charged_bytes, &self.pace, &mut self.permit) {
            if self.gate.needs_trial(&self.pace) {
                self.send_general(&Message::Filler(vec![0; TRIAL_BYTES]));
                self.await_confirmation(Awaits::Now, now_ms);
                self.pace.begin_trial(self.sending.end(), now_ms);
                return None;
            }
            return Some(Turn::Page(id));
        }
        if charged_bytes > 0 {
            self.urge(now_ms);
            return None;
        }
        let Waiting { transfer, .. } = self.line.pop_front()?;
        let retry_ms = if self.permit == Permit::Spent { TURN_MS as u32 } else { BUSY_MS };
        if self.permit != Permit::Spent {
            self.gate.note_refusal(now_ms);
        }
        if !transfer.is_answer() {
            return Some(Turn::Withheld(id, retry_ms));
        }
        counters.busy_sent += 1;
        self.send(id, &Message::Busy { retry_ms });
        Some(Turn::Refused)
    }

    /// Writes the page that [`Turn::Page`] allowed. Returns the transfer if that was its last.
    pub fn continue_transfer<E>(
        &mut self,
        now_ms: u64,
        write: impl FnOnce(&mut Transfer, &mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<Option<Transfer>, E> {
        let Some(mut waiting) = self.line.pop_front() else { return Ok(None) };
        let is_done =
            self.write_page(waiting.id, now_ms, |out| write(&mut waiting.transfer, out))?;
        if is_done {
            if self.line.is_empty() {
                self.urge(now_ms);
            }
            return Ok(Some(waiting.transfer));
        }
        waiting.pages += 1;
        match waiting.pages % TURN_PAGES == 0 || waiting.transfer.supply.wanted.is_some() {
            true => self.line.push_back(waiting),
            false => self.line.push_front(waiting),
        }
        Ok(None)
    }

    /// Takes the transfers of journal `id` out of the line.
    pub fn stop_transfers(&mut self, id: JournalId) -> Vec<Transfer> {
        let (stopped, rest) = self.line.drain(..).partition::<VecDeque<_>, _>(|it| it.id == id);
        self.line = rest;
        stopped.into_iter().map(|waiting| waiting.transfer).collect()
    }

    /// The same for the one that is no answer.
    pub fn stop_giving(&mut self, id: JournalId) {
        self.line.retain(|waiting| waiting.id != id || waiting.transfer.is_answer());
    }

    /// The class of the most urgent backlog, if there is any.
    pub fn backlog_class(&self) -> Option<Class> {
        self.line.iter().map(|waiting| waiting.transfer.rank.urgency.class).min()
    }

    /// The class of what is being given of journal `id`, if anything is.
    pub fn gift_class(&self, id: JournalId) -> Option<Class> {
        let gift = self.line.iter().find(|it| it.id == id && !it.transfer.is_answer())?;
        Some(gift.transfer.rank.urgency.class)
    }

    pub fn is_answering(&self, id: JournalId) -> bool {
        self.line.iter().any(|it| it.id == id && it.transfer.is_answer())
    }

    pub fn is_sending(&self, id: JournalId) -> bool {
        self.line.iter().any(|waiting| waiting.id == id)
    }

    /// Whether even small things should wait, because the peer has left so many unconfirmed.
    pub fn is_crowded(&self) -> bool {
        let most = if self.gate.is_full() { LINK_SMALL_BYTES_MIN } else { LINK_SMALL_BYTES_MAX };
        self.small_bytes() > most as u64
    }

    /// Whether it has left far more unconfirmed than answers that heed [`is_crowded`](Self::is_crowded) come to.
    pub fn is_swamped(&self) -> bool {
        self.small_bytes() > LINK_SWAMPED_BYTES as u64
    }

    /// The small things that have been written, and have yet to be taken. The gate counts the backlog.
    pub fn unsent_bytes(&self) -> usize {
        let sealed = self.sending.sealed.iter().map(Vec::len).sum::<usize>();
        let unsent = (sealed + self.sending.open.len()).saturating_sub(self.sending.charged_bytes);
        unsent + self.asides.small_bytes
    }

    /// What it keeps for as long as the peer likes, besides the names of journals.
    pub fn lasting_bytes(&self) -> usize {
        let transfers = self.line.iter().map(|it| it.transfer.memory_bytes()).sum::<usize>();
        let receipt_bytes = size_of::<Statement>() + PARKED_HEADS_MAX * size_of::<Head>();
        transfers + self.line.len() * size_of::<Waiting>() + self.parked.len() * receipt_bytes
    }

    /// How many journals it remembers.
    pub fn named_count(&self) -> usize {
        self.named.len().max(self.mismatches.len())
    }

    /// The frames that may leave now.
    pub fn take_frames(&mut self, now_ms: u64, counters: &mut Counters) -> Vec<Vec<u8>> {
        let Sending { confirmed, urged, .. } = self.sending;
        if self.small_bytes().min(self.sending.end() - confirmed.max(urged))
            > LINK_SMALL_BYTES_MIN as u64
        {
            self.await_confirmation(Awaits::Now, now_ms);
        }
        if self.confirm_ms().is_some_and(|at_ms| at_ms <= now_ms) {
            self.open_frame();
        }
        self.receiving.review_credit(self.gate.is_behind(now_ms), now_ms);
        self.seal();
        for frame in &self.sending.sealed {
            counters.frames_sent += 1;
            counters.bytes_sent += frame.len() as u64;
        }
        std::mem::take(&mut self.sending.sealed)
    }

    /// Whether the peer has confirmed all that it was asked to.
    pub fn is_confirmed(&self) -> bool {
        self.sending.awaited <= self.sending.confirmed && self.sending.awaits == Awaits::No
    }

    /// Whether nothing waits to be sent or confirmed.
    pub fn is_idle(&self) -> bool {
        self.is_confirmed() && self.line.is_empty() && !self.has_unsent()
    }

    /// Frees the room that its transfers have needed.
    pub fn shed(&mut self) {
        self.line.shed();
        self.parked.shed();
        self.sending.full.shed();
        self.asides.shed();
    }

    /// Whether [`take_frames`](Self::take_frames) has anything to return.
    pub fn has_unsent(&self) -> bool {
        !self.sending.open.is_empty() || !self.sending.sealed.is_empty()
    }

    /// When to give up on the peer. `is_asked` says whether it owes an answer.
    pub fn stall_ms(&self, is_asked: bool) -> Option<u64> {
        (is_asked || !self.is_confirmed()).then_some(self.heard_ms + STALL_MS)
    }

    /// The bytes that have crossed the link, in either direction.
    pub fn moved_bytes(&self) -> u64 {
        self.sending.confirmed + self.receiving.handled
    }

    /// How much the peer has confirmed of a full frame that has yet to arrive whole. It confirms a
    /// part only if the frame is slow.
    pub fn leaving_bytes(&self) -> Option<usize> {
        let Sending { full, confirmed, .. } = &self.sending;
        full.front().map(|frame| confirmed.saturating_sub(frame.start) as usize)
    }

    /// When a confirmation must leave. One of only some frames waits a while for the rest, unless
    /// the peer waits for it.
    pub fn confirm_ms(&self) -> Option<u64> {
        let Receiving { arrived, handled, told, confirm_ms, is_urged, .. } = self.receiving;
        let wait_ms = if handled >= arrived || is_urged { 0 } else { CONFIRM_MS };
        confirm_ms.filter(|_| handled >= arrived || handled > told).map(|at_ms| at_ms + wait_ms)
    }

    /// When the peer expects all its frames to be confirmed.
    pub fn expected_ms(&self) -> Option<u64> {
        self.receiving.confirm_ms
    }

    /// The credit that this side gives.
    pub fn given_credit_bytes(&self) -> usize {
        self.receiving.credit_bytes
    }

    /// Whether the peer urges a confirmation of less than the least credit, as when its own window is full.
    pub fn is_peer_held_up(&self) -> bool {
        let Receiving { arrived, told, is_urged, .. } = self.receiving;
        is_urged && arrived < told + CREDIT_BYTES_MIN as u64
    }

    /// How much backlog may be unconfirmed.
    pub fn credit_bytes(&self) -> usize {
        self.sending.credit_bytes.min(self.sending.credit_bytes_max).max(1)
    }

    /// The place in line of the most urgent transfer that may go on. A link has one read from a bucket at a
    /// time, and sends what that has brought before all else.
    fn first_ready(&self) -> Option<usize> {
        let may_read = !self.line.iter().any(|it| it.transfer.supply.is_waiting());
        let first = |can_go: &dyn Fn(&Supply) -> bool| {
            let line =
                self.line.iter().enumerate().filter(|(_, it)| self.bars.admits(&it.transfer));
            let ready = line.filter(|(_, it)| can_go(&it.transfer.supply));
            ready.min_by_key(|(_, it)| it.transfer.rank).map(|(place, _)| place)
        };
        first(&Supply::is_ready)
            .or_else(|| first(&|it| !it.is_waiting() && (may_read || it.wanted.is_none())))
    }

    /// Appends a page of backlog with `write`.
    fn write_page<T>(
        &mut self,
        id: JournalId,
        now_ms: u64,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        if let Some(aside) = &mut self.asides.open {
            aside.is_page = true;
            return write(&mut aside.bytes);
        }
        // A frame is of use only once it is whole, so small things do not share one with a page.
        if self.sending.backlog <= self.sending.sent && self.sending.open.len() > Header::BYTES {
            self.seal();
        }
        let out = self.writer(id);
        // Room for a full frame and its last run, so that it never has to move.
        out.reserve_exact((FRAME_BYTES_FULL + RUN_BYTES_FULL).saturating_sub(out.len()));
        let written = write(out);
        if self.sending.backlog <= self.sending.confirmed {
            self.pace.resume(now_ms);
        }
        self.sending.backlog = self.sending.end();
        self.charge();
        self.await_confirmation(Awaits::Soon, now_ms);
        written
    }

    /// The unconfirmed bytes that no credit covers.
    fn small_bytes(&self) -> u64 {
        let sent = self.sending.end() - self.sending.confirmed.max(self.sending.backlog);
        let open = self.asides.open.as_ref().filter(|it| !it.is_page);
        sent + (self.asides.small_bytes + open.map_or(0, |it| it.bytes.len())) as u64
    }

    fn charge(&mut self) {
        let sent = self.sending.backlog.saturating_sub(self.sending.confirmed) as usize;
        let bytes = sent + self.asides.page_bytes;
        self.gate.charge(std::mem::replace(&mut self.sending.charged_bytes, bytes), bytes);
    }

    fn name(&mut self, id: JournalId) -> Option<JournalId> {
        self.named.entry(short_name(id)).or_insert(id);
        (self.named.len() <= 2 * LINK_CHANNELS_MAX).then_some(id)
    }

    fn open_frame(&mut self) {
        if self.sending.open.is_empty() {
            self.sending.open.reserve(512);
            self.sending.open.resize(Header::BYTES, 0);
            self.sending.open.append(&mut self.sending.greeting);
        }
    }

    fn seal(&mut self) {
        let (sending, receiving) = (&mut self.sending, &mut self.receiving);
        let mut frame = std::mem::take(&mut sending.open);
        let Some(start) = frame.first_chunk_mut() else { return };
        let mut awaits = std::mem::take(&mut sending.awaits);
        let header = |awaits| Header {
            awaits,
            received_bytes: receiving.handled as u32,
            credit_kib: u16::try_from((receiving.credit_bytes + receiving.lent_bytes) >> 10)
                .unwrap_or(u16::MAX),
        };
        *start = header(awaits).encode();
        let start = sending.sent;
        sending.sent += frame.len() as u64;
        sending.full.extend((frame.len() >= FRAME_BYTES_FULL).then_some(start..sending.sent));
        if awaits == Awaits::Soon
            && sending.sent - sending.urged.max(sending.confirmed) > sending.confirm_bytes()
        {
            awaits = Awaits::Now;
            frame[..Header::BYTES].copy_from_slice(&header(awaits).encode());
        }
        if awaits > Awaits::No {
            sending.awaited = sending.sent;
        }
        if awaits == Awaits::Now {
            sending.urged = sending.sent;
        }
        receiving.confirm_ms.take_if(|_| receiving.handled >= receiving.arrived);
        receiving.is_urged &= receiving.confirm_ms.is_some();
        (receiving.told, sending.journal) = (receiving.handled, None);
        sending.sealed.push(frame);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.gate.charge(self.sending.charged_bytes, 0);
    }
}

impl Sending {
    /// Whether notes may pass the credit. A link's first ones do, since nothing would overtake them anyway.
    fn has_advance(&self) -> bool {
        self.credit_bytes >= CREDIT_BYTES_MIN
            && self.end() < CREDIT_BYTES_FIRST.min(self.credit_bytes_max) as u64
    }

    /// A confirmation must come back while the rest of the credit keeps the path busy.
    fn confirm_bytes(&self) -> u64 {
        (self.credit_bytes.min(self.credit_bytes_max) / 4).max(CREDIT_BYTES_MIN / 2) as u64
    }

    fn end(&self) -> u64 {
        self.sent + self.open.len() as u64
    }
}

impl Receiving {
    fn note(&mut self, bytes: usize, awaits: Awaits, now_ms: u64) {
        self.arrived += bytes as u64;
        self.is_urged |= awaits == Awaits::Now;
        let due_ms = match awaits {
            Awaits::No => return,
            Awaits::Soon => on_beat(now_ms + self.keep_ms),
            Awaits::Now => now_ms,
        };
        self.confirm_ms = Some(self.confirm_ms.map_or(due_ms, |at_ms| at_ms.min(due_ms)));
    }

    /// A fixed credit would cap a copy at that much for each round trip, and a large one lets votes
    /// queue behind facts on a slow path. So it is what the path delivers in about a second.
    fn review_credit(&mut self, is_behind: bool, now_ms: u64) {
        let (since_ms, before) = self.period;
        let (took_ms, bytes) = (now_ms.saturating_sub(since_ms), self.arrived - before);
        let wanted_bytes = (2 * bytes * CREDIT_PERIOD_MS / took_ms.max(CREDIT_PERIOD_MS)) as usize;
        if took_ms >= CREDIT_PERIOD_MS {
            self.period = (now_ms, self.arrived);
            // A link that was idle says nothing about its path.
            if bytes >= FRAME_BYTES_FULL as u64 {
                self.credit_bytes /= 2;
            }
        }
        let most_bytes = if is_behind { FRAME_BYTES_FULL } else { self.credit_bytes_max };
        self.credit_bytes =
            self.credit_bytes.max(wanted_bytes).max(CREDIT_BYTES_MIN).min(most_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_side_gives_up_on_a_frame_that_keeps_arriving() {
        let (limits, counters) = (Limits::phone(), &mut Counters::default());
        let gate = Arc::new(Gate::new(&limits));
        let [mut sender, mut receiver] =
            [0; 2].map(|_| Session::new(PeerKey([1; 32]), &gate, &limits, 0));
        (0..100).for_each(|_| sender.send(JournalId::default(), &Message::Missed));
        sender.await_confirmation(Awaits::Now, 0);
        let frame = sender.take_frames(0, counters).remove(0);
        for (bytes, now_ms) in (1..frame.len()).zip((0..).step_by(STALL_MS as usize / 2)) {
            receiver.note_arriving(bytes, now_ms);
            sender.receive(&receiver.take_frames(now_ms, counters)[0], now_ms).unwrap();
            let stalls = [&sender, &receiver].map(|side| side.stall_ms(true));
            assert!(stalls == [Some(now_ms + STALL_MS); 2] && !sender.is_confirmed());
        }
        receiver.receive(&frame, 0).unwrap();
        receiver.note_handled();
        sender.receive(&receiver.take_frames(0, counters)[0], 0).unwrap();
        assert!(sender.is_confirmed());
    }
}
