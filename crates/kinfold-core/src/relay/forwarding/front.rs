//! The side of a relay that a phone sees. It holds no mailbox.
//!
//! It gives each cell its part of each frame under a header of that leg's own, and gives the phone each leg's frames
//! under the link's. A frame is confirmed once all its parts are, and so after all that any cell has said against it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use super::cutting::{self, Cut, Part};
use super::search::Gathering;
use super::tally::{Down, Unconfirmed, Up};
use super::{Berth, Call, Dialler, Forwarder, LOST_AFTER_MS, Pipe, Unserved};
use crate::layout::Layout;
use crate::limits::{FRAME_BYTES_MAX, FRONT_FRAMES_MAX, LINK_SMALL_BYTES_MIN};
use crate::relay::budget::{Claim, Lease};
use crate::relay::{Cell, Inbox, lock};
use crate::sync::{BUSY_MS, CREDIT_BYTES_MIN, CROWD_MS};
use crate::wire::{Awaits, Header, Message, Urgency};
use crate::{JournalId, PeerKey, Time};

/// How often a leg hears that its phone is alive, while the phone is busy with other legs.
const ALIVE_EVERY_MS: u64 = 1_000;

/// One phone's link to a relay of a service of cells.
///
/// Give it each frame. Then have the relay do what [`take_calls`](Self::take_calls) returns, and send what
/// [`take_frames`](Self::take_frames) does. Do the last also when its waker is woken, and at
/// [`next_timer`](Self::next_timer). Dropping it ends its legs, after the frames that it has given them.
pub struct Front {
    forwarder: Arc<Forwarder>,
    /// It ends with this, since no visit could join a link halfway.
    layout: Arc<Layout>,
    dialler: Dialler,
    waker: Option<Waker>,
    /// Its place among the relay's fronts, unless it was turned away.
    number: Option<u64>,
    inbox: Arc<Inbox>,
    /// For its notes of unconfirmed frames.
    lease: Lease,
    /// Boxed, since the tree has room for eleven, and many phones have one.
    legs: BTreeMap<Cell, Box<Leg>>,
    /// The lost cells whose journals it answers `busy` itself, and since when.
    refused: BTreeMap<Cell, u64>,
    search: Option<Gathering>,
    /// What the phone has said about no journal, and what holds for legs to come too.
    standing: Standing,
    uploads: Uploads,
    downloads: Unconfirmed<Cell>,
    /// The phone's credit, and what it has last been told in `Next`.
    credit_kib: u16,
    told_next: Option<Urgency>,
    /// The phone's home has been greeted, and no leg has sent anything since.
    owes_book: bool,
    frames: Vec<Vec<u8>>,
    calls: Vec<Call>,
    used_ms: u64,
    is_over: bool,
}

struct Leg {
    pipe: Pipe,
    holder: PeerKey,
    up: Up,
    down: Down,
    /// What its visit has last said in `Next`.
    next: Option<Urgency>,
    /// When it was last sent anything.
    sent_ms: u64,
}

#[derive(Default)]
struct Standing {
    bar: Option<Urgency>,
    /// It has sent a kind that this release does not know, or has said the same of one that it was sent.
    mismatch: Option<Message>,
}

/// The phone's frames.
struct Uploads {
    arrived: u64,
    /// What may be confirmed. It passes `arrived` by the part that has come of a slow frame.
    handled: u64,
    told: u64,
    /// The end of the last frame that awaits a confirmation.
    awaited: u64,
    /// The cell that has had the last large part, if any has. Its credit is the phone's.
    receiver: Option<Cell>,
    credit_kib: u16,
}

impl Front {
    /// Takes a link. With too many, it says `busy` and is over.
    pub fn new(
        forwarder: &Arc<Forwarder>,
        dialler: Dialler,
        waker: Option<Waker>,
        now: Time,
    ) -> Self {
        let (inbox, now_ms) = (Inbox::new(waker.clone()), now.monotonic_ms);
        let number =
            lock(&forwarder.fronts).enter(dialler.peer, &inbox, forwarder.links_max, now_ms);
        let credit_kib = (CREDIT_BYTES_MIN >> 10) as u16;
        let mut front = Self {
            forwarder: forwarder.clone(),
            layout: forwarder.layout(),
            dialler,
            waker,
            number,
            lease: Lease::new(&forwarder.relay.budget, &inbox),
            inbox,
            legs: BTreeMap::new(),
            refused: BTreeMap::new(),
            search: None,
            standing: Standing::default(),
            uploads: Uploads {
                arrived: 0,
                handled: 0,
                told: 0,
                awaited: 0,
                receiver: None,
                credit_kib,
            },
            downloads: Unconfirmed::default(),
            credit_kib,
            told_next: None,
            owes_book: false,
            frames: Vec::new(),
            calls: Vec::new(),
            used_ms: now_ms,
            is_over: false,
        };
        if number.is_none() {
            front.end_with(&Message::Busy { retry_ms: BUSY_MS });
        }
        front
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn receive(&mut self, frame: &[u8], now: Time) {
        self.receive_in(frame, None, now);
    }

    /// The same for a frame that has a place in a bound for which further ones wait. Its part for this relay's own cell
    /// keeps that, so a crowd waits in its sockets, as at a lone relay, and need not hear `busy`.
    pub fn receive_in(&mut self, frame: &[u8], berth: Option<Berth>, now: Time) {
        self.check_layout();
        let claim =
            if frame.len() > LINK_SMALL_BYTES_MIN { Claim::Forwarded } else { Claim::Small };
        if !self.forwarder.relay.budget.admits(frame.len(), claim) {
            self.end_with(&Message::Busy { retry_ms: BUSY_MS });
        }
        if !self.is_over && self.forward(frame, berth, now).is_none() {
            lock(&self.forwarder.relay.counters).refused += 1;
            self.is_over = true;
        }
    }

    /// Says that a frame is still arriving, and has `bytes` so far.
    pub fn note_arriving(&mut self, bytes: usize, now: Time) {
        self.settle();
        let Uploads { arrived, handled, awaited, .. } = &mut self.uploads;
        if (*arrived..*arrived + bytes as u64).contains(handled) {
            (*handled, *awaited) = (*arrived + bytes as u64, *arrived + bytes as u64);
        }
        self.legs.values_mut().for_each(|leg| leg.note_alive(now));
    }

    /// The work that it has for this relay's own mailboxes.
    pub fn take_calls(&mut self) -> Vec<Call> {
        std::mem::take(&mut self.calls)
    }

    /// The frames to send, in order.
    pub fn take_frames(&mut self, now: Time) -> Vec<Vec<u8>> {
        self.check_layout();
        if let Some(found) = self.search.as_mut().and_then(|search| search.poll(now)) {
            self.search = None;
            if !found.is_empty() {
                self.say(&found);
            }
        }
        let mut cells = self.legs.first_key_value().map(|(cell, _)| *cell);
        while let Some(cell) = cells {
            self.follow(cell, now);
            cells = self.legs.range(cell..).nth(1).map(|(cell, _)| *cell);
        }
        self.settle();
        let Uploads { arrived, handled, told, awaited, .. } = self.uploads;
        if told < awaited && awaited <= handled {
            self.say(&[]);
        }
        let is_idle = awaited <= handled && !self.legs.values().any(|leg| leg.down.is_awaited());
        let parts_bytes = self.legs.values().map(|leg| leg.up.memory_bytes()).sum::<usize>();
        self.lease.resize(self.downloads.memory_bytes() + parts_bytes);
        let is_evicted = self.inbox.report(is_idle.then_some(self.used_ms));
        let is_leaving = self.forwarder.relay.is_leaving();
        if (is_leaving && arrived <= handled)
            || self.retry_ms().is_some_and(|it| it <= now.monotonic_ms)
        {
            self.end_with(&Message::Elsewhere);
        } else if is_evicted {
            self.end_with(&Message::Busy { retry_ms: BUSY_MS });
        } else if is_leaving {
            self.send_parts((BTreeMap::new(), None), (Awaits::Now, arrived), now);
        }
        std::mem::take(&mut self.frames)
    }

    /// Whether to give it another frame. It is woken when that may have changed.
    pub fn takes_frames(&self) -> bool {
        !self.forwarder.relay.is_leaving() && self.legs.values().all(|leg| leg.pipe.has_room())
    }

    /// The monotonic time at which to take frames again.
    pub fn next_timer(&self) -> Option<u64> {
        self.search.iter().map(|search| search.due_ms).chain(self.retry_ms()).min()
    }

    /// Whether the link must be closed, after the frames that were taken.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// The own key of the relay that answers for journal `id` on this link, once there is a leg to its cell.
    pub(super) fn holder_of(&self, id: JournalId) -> Option<PeerKey> {
        self.legs.get(&self.layout.cell_of(&id.0)).map(|leg| leg.holder)
    }

    fn check_layout(&mut self) {
        if self.layout.number() != self.forwarder.layout().number() {
            self.end_with(&Message::Elsewhere);
        }
    }

    /// When to send the phone elsewhere for a cell that is refused. No visit could join in halfway, since it would not
    /// know the names that the link has used.
    fn retry_ms(&self) -> Option<u64> {
        self.refused.values().min().map(|since_ms| since_ms + 2 * LOST_AFTER_MS)
    }

    /// `None` means that the phone has broken the protocol.
    fn forward(&mut self, frame: &[u8], berth: Option<Berth>, now: Time) -> Option<()> {
        let (header, messages) = Header::read(frame).filter(|_| frame.len() <= FRAME_BYTES_MAX)?;
        let Cut { general, cells } = cutting::cut(messages, &self.layout)?;
        let has_moved = self.downloads.note_confirmed(header, |cell, offset| {
            self.legs.entry(cell).and_modify(|leg| leg.down.note_confirmed(offset));
        })?;
        let start = self.uploads.arrived;
        (self.credit_kib, self.used_ms) = (header.credit_kib, now.monotonic_ms);

        let (mut parts, mut refusals) = (self.sort_general(general, start, now), Vec::new());
        for (cell, part) in cells {
            match self.has_leg(cell, now) {
                true => self.add_part(parts.entry(cell).or_insert_with(new_frame), cell, &part),
                false => part.answer_each(&Message::Busy { retry_ms: BUSY_MS }, &mut refusals),
            }
        }
        if self.is_over {
            return Some(());
        }
        self.send_parts((parts, berth), (header.awaits, start), now);
        if has_moved || frame.len() > LINK_SMALL_BYTES_MIN {
            self.legs.values_mut().for_each(|leg| leg.note_alive(now));
        }
        self.uploads.arrived += frame.len() as u64;
        if header.awaits > Awaits::No {
            self.uploads.awaited = self.uploads.arrived;
        }
        if !refusals.is_empty() {
            let mut first = new_frame();
            std::mem::take(&mut self.owes_book).then(|| Message::BookFollows.write(&mut first));
            self.send([first, refusals].concat(), Awaits::No, None);
        }
        Some(())
    }

    fn add_part(&mut self, frame: &mut Vec<u8>, cell: Cell, Part { batches }: &Part) {
        let bytes = batches.iter().map(|batch| batch.len()).sum();
        frame.reserve_exact(bytes);
        batches.iter().for_each(|batch| frame.extend_from_slice(batch));
        if bytes > LINK_SMALL_BYTES_MIN {
            self.uploads.receiver = Some(cell);
        }
    }

    /// Begins a frame for each leg that has to hear any of these messages. Most are for the phone's **home**: the cell
    /// of its own key, which has its push record.
    fn sort_general(
        &mut self,
        general: Vec<Message>,
        start: u64,
        now: Time,
    ) -> BTreeMap<Cell, Vec<u8>> {
        let (mut for_all, mut for_home, mut has_bar) = (Vec::new(), Vec::new(), false);
        for message in general {
            match message {
                // The search that is under way leads on to all further pages.
                Message::Seek(_) if self.search.is_some() => {}
                Message::Seek(from) => {
                    let (question, out) =
                        ((self.dialler.peer, from, start), (&self.waker, &mut self.calls));
                    self.search = Some(Gathering::begin(&self.forwarder, question, out, now));
                }
                // Each leg gets a copy of these, so a frame has one of each kind.
                Message::Bar(bar) => (self.standing.bar, has_bar) = (bar, true),
                Message::NeedsUpgrade(_) if for_all.is_empty() => {
                    message.write(&mut for_all);
                    message.write(&mut for_home);
                    self.standing.mismatch.get_or_insert(message);
                }
                Message::Register(_) | Message::Filler(_) => message.write(&mut for_home),
                // Nothing else about no journal means anything to a relay.
                _ => {}
            }
        }
        if has_bar {
            Message::Bar(self.standing.bar).write(&mut for_all);
        }
        let all = self.legs.keys().filter(|_| !for_all.is_empty());
        let mut parts =
            BTreeMap::from_iter(all.map(|cell| (*cell, [&new_frame(), &for_all[..]].concat())));
        // The home says whether it takes tokens, and spares a phone that is online its pushes.
        let home = self.layout.cell_of(&self.dialler.peer.0);
        let is_due = |leg: &Leg| leg.sent_ms + ALIVE_EVERY_MS <= now.monotonic_ms;
        let (waking, leg) = (self.forwarder.relay.waking.get(), self.legs.get(&home));
        let greets = waking.is_some() && leg.map(Box::as_ref).is_none_or(is_due);
        let brings_book = leg.is_none() && waking.is_some_and(|it| it.takes_tokens);
        if (greets || !for_home.is_empty()) && self.has_leg(home, now) {
            self.owes_book |= brings_book;
            parts.entry(home).or_insert_with(new_frame).append(&mut for_home);
        }
        parts
    }

    /// Makes one if need be. Without one, the link has ended or the cell is refused.
    fn has_leg(&mut self, cell: Cell, now: Time) -> bool {
        if self.legs.contains_key(&cell) {
            return true;
        }
        if self.refused.contains_key(&cell) {
            let is_back = self.forwarder.route(cell, now).is_some();
            is_back.then(|| self.end_with(&Message::Elsewhere));
            return false;
        }
        let out = (self.waker.clone(), &mut self.calls);
        match self.forwarder.open_leg((cell, self.dialler), out, now) {
            Ok((pipe, holder)) => {
                let (up, down, next) = Default::default();
                let mut leg = Leg { pipe, holder, up, down, next, sent_ms: now.monotonic_ms };
                let Standing { bar, mismatch } = &self.standing;
                let (bar, mut frame) = (bar.map(|it| Message::Bar(Some(it))), new_frame());
                bar.iter().chain(mismatch).for_each(|message| message.write(&mut frame));
                if frame.len() > Header::BYTES {
                    leg.send((frame, None), (Awaits::No, self.credit_kib), None, now);
                }
                self.legs.insert(cell, Box::new(leg));
            }
            Err(Unserved::Lost) => _ = self.refused.insert(cell, now.monotonic_ms),
            Err(Unserved::Here) => self.fail(),
        }
        self.legs.contains_key(&cell)
    }

    /// Sends the parts of the phone's frame that began at `start`, and an empty frame to each other leg that has to
    /// hear of its header. The legs that may be sending a backlog share the phone's credit equally.
    fn send_parts(
        &mut self,
        (mut parts, mut berth): (BTreeMap<Cell, Vec<u8>>, Option<Berth>),
        (awaits, start): (Awaits, u64),
        now: Time,
    ) {
        let is_active = |cell: &Cell, leg: &Leg| {
            parts.contains_key(cell) || leg.down.is_awaited() || leg.down.has_news()
        };
        let active = self.legs.iter().filter(|(cell, leg)| is_active(cell, leg)).count().max(1);
        let share_kib = usize::from(self.credit_kib).div_ceil(active) as u16;
        for (cell, leg) in &mut self.legs {
            let part = parts.remove(cell);
            let has_messages = part.as_ref().is_some_and(|frame| frame.len() > Header::BYTES);
            let awaits = if has_messages || leg.up.needs(awaits) { awaits } else { Awaits::No };
            if part.is_some() || awaits > Awaits::No || leg.down.has_news() {
                let frame = part.unwrap_or_else(new_frame);
                let berth = berth.take_if(|_| leg.holder == self.forwarder.own.key);
                leg.send((frame, berth), (awaits, share_kib), has_messages.then_some(start), now);
            }
        }
    }

    /// Passes on what one leg has sent. One that ends or breaks the protocol ends the link.
    fn follow(&mut self, cell: Cell, now: Time) {
        while !self.is_over {
            let pipe = &self.legs[&cell].pipe;
            let goes_on = match pipe.take() {
                Some(frame) => self.pass_on(cell, frame, now).is_some(),
                None if pipe.has_ended() => false,
                None => return,
            };
            self.used_ms = now.monotonic_ms;
            if !goes_on || self.downloads.len() > FRONT_FRAMES_MAX {
                self.fail();
            }
        }
    }

    fn pass_on(&mut self, cell: Cell, mut frame: Vec<u8>, now: Time) -> Option<()> {
        let (header, messages) = Header::read(&frame)?;
        let (mut general, rest) = cutting::split_general(messages)?;
        if std::mem::take(&mut self.owes_book) && cell != self.layout.cell_of(&self.dialler.peer.0)
        {
            general.insert(0, Message::BookFollows);
        }
        let leg = self.legs.get_mut(&cell)?;
        leg.up.note_confirmed(header)?;
        let end = leg.down.note_received(frame.len(), header.awaits);
        let mut is_last = false;
        if !general.is_empty() {
            let mut joined = new_frame();
            for message in general {
                // Only this relay can spare itself the next such handshake. Its own visits have told it already.
                if matches!(message, Message::Busy { retry_ms: CROWD_MS })
                    && self.forwarder.own.cell != Some(cell)
                {
                    self.forwarder.relay.line.note_sent_off(now.monotonic_ms);
                }
                is_last |= matches!(message, Message::Busy { .. } | Message::Elsewhere);
                self.join_general(cell, message).inspect(|it| it.write(&mut joined));
            }
            joined.extend_from_slice(rest);
            frame = joined;
        }
        let has_new_credit = self.uploads.receiver.is_none_or(|it| it == cell)
            && std::mem::replace(&mut self.uploads.credit_kib, header.credit_kib)
                != header.credit_kib;
        self.settle();
        let confirms = self.uploads.told < self.uploads.handled;
        if frame.len() > Header::BYTES || header.awaits > Awaits::No || confirms || has_new_credit {
            self.send(frame, header.awaits, Some((cell, end)));
        }
        self.is_over = is_last;
        Some(())
    }

    /// What the phone is told of a leg's message about no journal.
    fn join_general(&mut self, cell: Cell, message: Message) -> Option<Message> {
        match message {
            Message::Next(next) => {
                self.legs.get_mut(&cell)?.next = next;
                let next = self.legs.values().filter_map(|leg| leg.next).min();
                (std::mem::replace(&mut self.told_next, next) != next)
                    .then_some(Message::Next(next))
            }
            Message::TakesTokens { .. } => {
                (cell == self.layout.cell_of(&self.dialler.peer.0)).then_some(message)
            }
            _ => Some(message),
        }
    }

    fn settle(&mut self) {
        let legs = self.legs.values().filter_map(|leg| leg.up.first_unconfirmed());
        let first = legs.chain(self.search.as_ref().map(|search| search.start)).min();
        let Uploads { arrived, handled, .. } = &mut self.uploads;
        *handled = first.unwrap_or(*arrived).max(*handled);
    }

    /// Gives `frame` the link's header. It stands for what a leg has sent up to an offset, if it has an `origin`.
    fn send(&mut self, mut frame: Vec<u8>, awaits: Awaits, origin: Option<(Cell, u64)>) {
        if self.is_over {
            return;
        }
        self.settle();
        let Uploads { handled, told, credit_kib, .. } = &mut self.uploads;
        let header = Header { awaits, received_bytes: *handled as u32, credit_kib: *credit_kib };
        *told = *handled;
        frame[..Header::BYTES].copy_from_slice(&header.encode());
        self.downloads.note_sent(frame.len(), origin);
        self.frames.push(frame);
    }

    /// Sends a frame of its own with these messages about no journal.
    fn say(&mut self, messages: &[Message]) {
        let mut frame = new_frame();
        messages.iter().for_each(|message| message.write(&mut frame));
        self.send(frame, Awaits::No, None);
    }

    fn fail(&mut self) {
        lock(&self.forwarder.counts).failed_links += u64::from(!self.is_over);
        self.end_with(&Message::Elsewhere);
    }

    fn end_with(&mut self, word: &Message) {
        self.say(std::slice::from_ref(word));
        self.is_over = true;
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        self.number
            .inspect(|number| lock(&self.forwarder.fronts).leave(self.dialler.peer, *number));
    }
}

impl Leg {
    fn send(
        &mut self,
        (mut frame, berth): (Vec<u8>, Option<Berth>),
        (awaits, credit_kib): (Awaits, u16),
        part_of: Option<u64>,
        now: Time,
    ) {
        let header = Header { awaits, received_bytes: self.down.tell(), credit_kib };
        frame[..Header::BYTES].copy_from_slice(&header.encode());
        self.up.note_sent(frame.len(), awaits, part_of);
        self.sent_ms = now.monotonic_ms;
        self.pipe.send_in(frame, berth);
    }

    /// A visit gives up on a phone that owes it a confirmation, though that may only be behind other legs' frames.
    fn note_alive(&mut self, now: Time) {
        if self.down.is_awaited() && self.sent_ms + ALIVE_EVERY_MS <= now.monotonic_ms {
            self.sent_ms = now.monotonic_ms;
            self.pipe.send(Vec::new());
        }
    }
}

/// With room for its header.
fn new_frame() -> Vec<u8> {
    vec![0; Header::BYTES]
}
