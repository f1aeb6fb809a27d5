//! Frames on one link: flow control, fair turns and noticing a peer that has stopped.

use std::collections::VecDeque;

use super::evidence::Comparison;
use super::pace::Size;
use super::window::Window;
use crate::ids::encode;
use crate::journal::Cut;
use crate::limits::{
    FRAME_BYTES_FULL, FRAME_BYTES_MAX, HELD_MS_MAX, LINK_QUEUE_BYTES_FULL, LINK_WINDOW_BYTES_FIRST,
    Limits,
};
use crate::node::Node;
use crate::node::timers::{Timer, on_beat};
use crate::wire::{Addressed, Awaits, Header, WIRE_VERSION};
use crate::{JournalId, LinkId, Output, PeerKey, Result};

/// A link is closed once its peer has owed an answer for this long and made no progress.
const STALL_MS: u64 = 30_000;
/// At its limit, a node gives a link's place to another peer once it has been idle for this long.
const SPARE_AFTER_MS: u64 = 5_000;
/// How many links it looks at, in turn, to find one.
const SWEEP_LINKS: usize = 32;
/// How long a confirmation that nothing waits for is kept for a frame that leaves anyway.
const CONFIRM_MS: u64 = 2_000;
/// A node asks for a confirmation at once when this much is unconfirmed.
const UNCONFIRMED_BYTES_MAX: u64 = 16 << 10;
/// However small its window, a node has this much more for small transfers. Otherwise its `busy`
/// answers and the comparisons that follow them could fill the window for good.
const RESERVE_BYTES_MIN: usize = 8 << 10;
/// A peer that lets this much pile up is asking without reading.
const QUEUE_BYTES_MAX: usize = 16 * LINK_QUEUE_BYTES_FULL;

/// All counts are of frame bytes since the link began.
#[derive(Default)]
pub(super) struct Link {
    pub peer: PeerKey,
    pub journals: Vec<JournalId>,
    /// Transfers, which take turns after the queue is empty.
    pub serving: VecDeque<Serving>,
    /// This node's pulls.
    pub pulls: usize,
    /// When the peer was last told to return.
    pub retry_ms: u64,
    /// When facts last arrived.
    pub facts_ms: u64,
    /// When some of them were last new.
    pub stored_ms: u64,
    /// When a frame last arrived.
    pub frame_ms: u64,
    /// When a channel of it last took a message or sent facts. Asking in vain for another is no use.
    pub used_ms: u64,
    /// Encoded messages, each with the journal that waits for its answer.
    queue: VecDeque<(Vec<u8>, Option<JournalId>)>,
    queued_bytes: usize,
    /// The part of it that is this node's newest pull.
    pub pull_bytes: usize,
    /// The journals that wait for answers, each with the end of the frame that asked.
    asked: VecDeque<(u64, JournalId)>,
    sent: u64,
    /// The end of the last frame that asked for a confirmation.
    awaited: u64,
    /// The end of the last frame of a transfer.
    served: u64,
    confirmed: u64,
    window: Window,
    answered: u64,
    received: u64,
    /// When a confirmation is due.
    confirm_ms: Option<u64>,
    /// A frame was confirmed while some answers were still queued.
    owes_answer: bool,
    /// This node now waits for a confirmation that it said could come later.
    nudges: bool,
    /// When the peer last confirmed or sent much, or else began to owe an answer.
    pub heard_ms: u64,
    /// Its next frame is [urgent](super::urgency).
    pub urgent: bool,
    ready: bool,
    in_line: bool,
}

/// A peer's pull.
pub(super) struct Serving {
    pub id: JournalId,
    /// What the peer holds or has been sent.
    pub theirs: Cut,
    /// The facts of the bulk lane that it may have, or `None` for all.
    pub chunks: Option<Cut>,
    /// If small, its next message may pass the line.
    pub size: Size,
    pub since_ms: u64,
}

/// What all links have sent and their peers have not confirmed.
#[derive(Clone, Copy, Default)]
pub(super) struct InFlight {
    bytes: usize,
    /// The part that transfers have sent, with whatever went before on their links.
    served_bytes: usize,
}

impl InFlight {
    /// Whether `link` has used its window. That grows only into the first half of the node's, so
    /// that a few peers which vanish do not hold all of it.
    fn is_full(&self, link: &Link, limits: &Limits) -> bool {
        let is_spare = self.served_bytes - link.served_bytes() < limits.window_bytes / 2;
        let bytes = if is_spare { link.window.bytes() } else { LINK_WINDOW_BYTES_FIRST };
        link.in_flight_bytes() >= bytes.min(limits.link_window_bytes)
    }

    /// Changes a link's counts, and these sums with them.
    fn track(&mut self, link: &mut Link, change: impl FnOnce(&mut Link)) {
        self.bytes -= link.in_flight_bytes();
        self.served_bytes -= link.served_bytes();
        change(link);
        self.bytes += link.in_flight_bytes();
        self.served_bytes += link.served_bytes();
    }
}

impl Link {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.serving.is_empty() && self.answered >= self.awaited
    }

    pub fn has_answered_since(&self, since_ms: u64) -> bool {
        self.received > 0 && self.frame_ms >= since_ms
    }

    fn in_flight_bytes(&self) -> usize {
        self.awaited.saturating_sub(self.confirmed) as usize
    }

    fn served_bytes(&self) -> usize {
        self.served.saturating_sub(self.confirmed) as usize
    }
}

impl Node {
    /// Takes a link that was dialled or accepted, once its peer has proved `peer`.
    pub fn link_up(&mut self, link: LinkId, peer: PeerKey) {
        if !self.net.online && !self.is_relay() {
            return self.outputs.push(Output::Close(link));
        }
        let over = self.net.links.len() >= self.config.limits.links_max && !self.make_room();
        let now_ms = self.now.monotonic_ms;
        self.net.links.insert(
            link,
            Link { peer, heard_ms: now_ms, frame_ms: now_ms, used_ms: now_ms, ..Link::default() },
        );
        if over {
            self.turn_away(link);
            self.dial_failed(peer);
        } else {
            self.connected(link, peer);
        }
    }

    /// Reports that a gateway is keeping a new link waiting, so that its silence is no failure yet.
    pub fn link_held(&mut self, link: LinkId) {
        if let Some(state) = self.net.links.get_mut(&link).filter(|state| state.received == 0) {
            state.heard_ms = self.now.monotonic_ms + HELD_MS_MAX;
        }
    }

    /// Forgets a link that has ended.
    pub fn link_down(&mut self, link: LinkId) {
        self.note_parting(link);
        let Some(mut state) = self.net.links.remove(&link) else { return };
        self.net.pace.senders -= usize::from(state.pulls > 0);
        self.net.queued_bytes -= state.queued_bytes;
        self.net.in_flight.track(&mut state, |state| state.confirmed = state.sent);
        self.net.servings -= state.serving.len();
        self.net.channels -= state.journals.len();
        self.timers.cancel(Timer::Stall(link));
        self.timers.cancel(Timer::Send(link));
        let relay = self.is_relay();
        for id in state.journals {
            self.timers.cancel(Timer::Reopen(id, link));
            self.timers.cancel(Timer::Offer(id, link));
            self.miss_offer(id, link);
            if self.drop_pull(id, link) {
                self.arm(Timer::Pull(id), 0);
            }
            if let Some(topic) = self.net.topics.get_mut(&id) {
                topic.channels.retain(|channel| channel.link != link);
                if topic.channels.is_empty() && relay {
                    self.net.parked -= topic.parked.len();
                    self.net.topics.remove(&id);
                }
            }
        }
        self.disconnected(link, state.peer, state.received > 0);
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let Some(state) = self.net.links.get_mut(&link) else { return Ok(()) };
        self.counters.frames_received += 1;
        self.counters.bytes_received += frame.len() as u64;
        let valid = |(header, _): &(Header, &[u8])| {
            header.version == WIRE_VERSION
                && frame.len() <= FRAME_BYTES_MAX
                && (state.confirmed..=state.sent).contains(&header.received_bytes)
        };
        let Some((header, mut rest)) = postcard::take_from_bytes(frame).ok().filter(valid) else {
            self.reject(link);
            return Ok(());
        };
        // Small frames that confirm nothing must not let a peer keep its share of the window.
        if header.received_bytes > state.confirmed || frame.len() as u64 > UNCONFIRMED_BYTES_MAX {
            state.heard_ms = self.now.monotonic_ms;
        }
        if header.received_bytes > state.confirmed {
            state.window.confirm(self.now.monotonic_ms, header.received_bytes);
        }
        self.net.in_flight.track(state, |state| state.confirmed = header.received_bytes);
        state.received += frame.len() as u64;
        state.frame_ms = self.now.monotonic_ms;
        let now_ms = self.now.monotonic_ms;
        match header.awaits {
            Awaits::No => {}
            Awaits::Now => state.confirm_ms = Some(now_ms),
            Awaits::Soon => {
                state.confirm_ms = state.confirm_ms.or(Some(on_beat(now_ms + CONFIRM_MS)))
            }
        }
        self.wake_link(link);

        while !rest.is_empty() && self.net.links.contains_key(&link) {
            match postcard::take_from_bytes::<Addressed>(rest) {
                Ok(((id, message), after)) if message.is_well_formed() => {
                    self.handle(link, id, message)?;
                    rest = after;
                }
                _ => self.reject(link),
            }
            if self.net.links.get(&link).is_some_and(|state| state.queued_bytes > QUEUE_BYTES_MAX) {
                self.reject(link);
            }
        }
        while header.answered
            && let Some(state) = self.net.links.get_mut(&link)
        {
            state.answered = header.received_bytes;
            if state.answered >= state.awaited {
                self.timers.cancel(Timer::Stall(link));
            }
            let Some((_, id)) = state.asked.pop_front_if(|(end, _)| *end <= header.received_bytes)
            else {
                break;
            };
            if let Some(channel) = self.net.channel(id, link) {
                channel.asking = channel.asking.saturating_sub(1);
                if channel.asking == 0 && !channel.declined {
                    if channel.evidence.comparison == Comparison::Asked {
                        channel.evidence.comparison = Comparison::Answered;
                    }
                    self.mark_fetched(id);
                }
            }
        }
        Ok(())
    }

    /// Asks for the confirmations that peers may be keeping back.
    pub(super) fn nudge_links(&mut self) {
        let owed = self.net.links.iter_mut().filter(|(_, state)| state.answered < state.awaited);
        let nudged = owed.map(|(link, state)| {
            state.nudges = true;
            *link
        });
        nudged.collect::<Vec<_>>().into_iter().for_each(|link| self.wake_link(link));
    }

    /// Ends one link that has long had nothing to do, if it finds one. Otherwise the peers that came
    /// first, and those that vanished, would keep the rest out for good.
    pub(super) fn make_room(&mut self) -> bool {
        let (links, from) = (&self.net.links, self.net.swept);
        let mut spare = None;
        for (link, state) in
            links.range(LinkId(from)..).chain(links.range(..LinkId(from))).take(SWEEP_LINKS)
        {
            self.net.swept = link.0.wrapping_add(1);
            if state.is_idle() && state.used_ms + SPARE_AFTER_MS <= self.now.monotonic_ms {
                spare = Some(*link);
                break;
            }
        }
        spare.inspect(|link| self.turn_away(*link)).is_some()
    }

    pub(super) fn mark_fetched(&mut self, id: JournalId) {
        if let Some(topic) = self.net.topics.get_mut(&id)
            && !std::mem::replace(&mut topic.fetched, true)
        {
            self.due.insert(id);
        }
    }

    /// The message leaves once the link is woken.
    pub(super) fn enqueue(&mut self, link: LinkId, id: JournalId, message: Vec<u8>, asks: bool) {
        let is_live = self.is_live(id);
        if let Some(state) = self.net.links.get_mut(&link) {
            state.urgent |= is_live;
            state.queued_bytes += message.len();
            self.net.queued_bytes += message.len();
            state.queue.push_back((message, asks.then_some(id)));
        }
    }

    /// Whether messages for `link` should wait. When the node's queues are full, each link still
    /// gets a small share, so that one slow peer cannot silence the rest.
    pub(super) fn is_crowded(&self, link: LinkId) -> bool {
        // If a pull counted, a large one would crowd out the summary behind it at every try.
        let queued_bytes =
            self.net.links.get(&link).map_or(0, |it| it.queued_bytes.saturating_sub(it.pull_bytes));
        let window_bytes = self.config.limits.window_bytes;
        queued_bytes > LINK_QUEUE_BYTES_FULL
            || (self.net.queued_bytes > window_bytes
                && queued_bytes > window_bytes / self.net.links.len())
    }

    pub(in crate::node) fn wake_link(&mut self, link: LinkId) {
        if self
            .net
            .links
            .get_mut(&link)
            .is_some_and(|state| !std::mem::replace(&mut state.ready, true))
        {
            self.net.ready.push_back(link);
        }
    }

    pub(in crate::node) fn can_write_frames(&self) -> bool {
        !self.net.ready.is_empty() || (!self.net.line.is_empty() && self.has_window())
    }

    /// Turns queues and transfers into frames. Links that waited for the window go first, and each
    /// sends all that its own window takes, so that a few peers finish rather than all being slow.
    pub(in crate::node) fn write_frames(&mut self) -> Result<()> {
        loop {
            let has_window = self.has_window();
            let waited = self.net.line.pop_front_if(|_| has_window).map(|(_, link)| link);
            let Some(link) = waited.or_else(|| self.net.ready.pop_front()) else { return Ok(()) };
            if let Some(state) = self.net.links.get_mut(&link) {
                *(if waited.is_some() { &mut state.in_line } else { &mut state.ready }) = false;
                while self.write_frame(link, has_window)? {}
            }
        }
    }

    /// Ends the transfers of a link that has been taken from the line.
    pub(super) fn leave_line(&mut self, link: LinkId) -> VecDeque<Serving> {
        let Some(state) = self.net.links.get_mut(&link) else { return VecDeque::new() };
        state.in_line = false;
        self.net.servings -= state.serving.len();
        std::mem::take(&mut state.serving)
    }

    pub(in crate::node) fn check_link(&mut self, link: LinkId) {
        let Some(state) = self.net.links.get(&link).filter(|s| s.answered < s.awaited) else {
            return;
        };
        match (state.heard_ms + STALL_MS).checked_sub(self.now.monotonic_ms + 1) {
            Some(left_ms) => self.arm(Timer::Stall(link), left_ms + 1),
            None => self.close_link(link),
        }
    }

    /// Returns whether the frame was full, so that another may follow.
    fn write_frame(&mut self, link: LinkId, has_turn: bool) -> Result<bool> {
        let (mut frame, open) = self.take_queue(link);
        let (now_ms, mut serves) = (self.now.monotonic_ms, false);
        let window_bytes = self.config.limits.window_bytes;
        let reserve_bytes = (window_bytes / 4).max(RESERVE_BYTES_MIN);
        let has_reserve = self.window_used_bytes() < window_bytes.saturating_add(reserve_bytes);
        while open
            && frame.len() < FRAME_BYTES_FULL
            && let Some(state) =
                self.net.links.get_mut(&link).filter(|state| state.queue.is_empty())
            && !state.serving.is_empty()
        {
            let may_go =
                |serving: &mut Serving| has_turn || (serving.size == Size::Small && has_reserve);
            let Some(mut serving) = state.serving.pop_front_if(may_go) else {
                if !std::mem::replace(&mut state.in_line, true) {
                    self.net.line.push_back((now_ms, link));
                    self.watch_line();
                }
                break;
            };
            state.urgent |= serving.size == Size::Large;
            let (message, done) = self.serve(link, &mut serving)?;
            frame.extend(message);
            (serves, serving.size) = (true, serving.size.max(Size::Middling));
            let gives_way = !done && self.must_give_way(&serving);
            if gives_way {
                self.defer_serving(link, serving.id);
            }
            match self.net.links.get_mut(&link) {
                Some(state) if !done && !gives_way => state.serving.push_back(serving),
                _ => self.end_transfer(),
            }
        }
        let full = frame.len() >= FRAME_BYTES_FULL;
        self.finish_frame(link, frame, serves);
        Ok(full)
    }

    /// A frame's worth of queued messages, and whether the link's window is open.
    fn take_queue(&mut self, link: LinkId) -> (Vec<u8>, bool) {
        let (in_flight, limits) = (self.net.in_flight, &self.config.limits);
        let mut frame = Vec::new();
        let Some(state) = self.net.links.get_mut(&link).filter(|s| !in_flight.is_full(s, limits))
        else {
            return (frame, false);
        };
        while frame.len() < FRAME_BYTES_FULL
            && let Some((message, asks)) = state.queue.pop_front()
        {
            state.queued_bytes -= message.len();
            self.net.queued_bytes -= message.len();
            // Any count above what was sent before stands for this frame.
            state.asked.extend(asks.map(|id| (state.sent + 1, id)));
            frame.extend(message);
        }
        if state.queue.is_empty() {
            state.queue.shrink_to(16);
            state.pull_bytes = 0;
        }
        (frame, true)
    }

    fn finish_frame(&mut self, link: LinkId, messages: Vec<u8>, serves: bool) {
        let (relay, now_ms) = (self.is_relay(), self.now.monotonic_ms);
        let hurry = self.net.hurry || !self.has_window();
        let Some(state) = self.net.links.get_mut(&link) else { return };
        let (answered, nudges) = (state.queue.is_empty(), std::mem::take(&mut state.nudges));
        if messages.is_empty() && !nudges && !(state.owes_answer && answered) {
            match state.confirm_ms {
                Some(at_ms) if at_ms <= now_ms => {}
                Some(at_ms) => return self.timers.arm(Timer::Send(link), at_ms),
                None => return,
            }
        }
        let unconfirmed = state.sent - state.confirmed + messages.len() as u64;
        let asks = state.asked.back().is_some_and(|(end, _)| *end > state.sent);
        let waits = serves || unconfirmed > UNCONFIRMED_BYTES_MAX || (!relay && (asks || hurry));
        let awaits = if nudges || (waits && !messages.is_empty()) {
            Awaits::Now
        } else if relay || messages.is_empty() {
            Awaits::No
        } else {
            Awaits::Soon
        };
        let header =
            Header { version: WIRE_VERSION, received_bytes: state.received, answered, awaits };
        let frame = [encode(&header), messages].concat();
        state.sent += frame.len() as u64;
        if serves {
            state.used_ms = self.now.monotonic_ms;
            self.net.in_flight.track(state, |state| state.served = state.sent);
        }
        let urgent = std::mem::take(&mut state.urgent);
        state.owes_answer = (state.confirm_ms.take().is_some() || state.owes_answer) && !answered;
        if awaits != Awaits::No {
            if state.answered >= state.awaited {
                state.heard_ms = self.now.monotonic_ms;
            }
            self.net.in_flight.track(state, |state| state.awaited = state.sent);
        }
        let fills = serves && self.net.in_flight.is_full(state, &self.config.limits);
        state.window.sent(now_ms, state.sent, fills.then_some(state.in_flight_bytes()));
        if awaits != Awaits::No {
            self.arm(Timer::Stall(link), STALL_MS);
        }
        if answered {
            self.timers.cancel(Timer::Send(link));
        }
        self.counters.frames_sent += 1;
        self.counters.bytes_sent += frame.len() as u64;
        self.outputs.push(Output::Send(link, frame));
        self.outputs.extend(urgent.then_some(Output::Urge(link)));
    }

    /// Says `busy` and ends the link.
    fn turn_away(&mut self, link: LinkId) {
        self.answer_busy(link, JournalId::default());
        let (frame, _) = self.take_queue(link);
        self.finish_frame(link, frame, false);
        self.close_link(link);
    }

    fn has_window(&self) -> bool {
        self.window_used_bytes() < self.config.limits.window_bytes
    }

    /// Pushes and answers never wait for the window, so they count for half of it at most.
    /// Otherwise a steady stream of them would keep every transfer in line for good.
    fn window_used_bytes(&self) -> usize {
        let InFlight { bytes, served_bytes } = self.net.in_flight;
        bytes.min(served_bytes + self.config.limits.window_bytes / 2)
    }

    fn reject(&mut self, link: LinkId) {
        self.counters.refused += 1;
        self.close_link(link);
    }
}
