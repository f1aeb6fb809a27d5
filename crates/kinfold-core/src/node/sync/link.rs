//! A phone's links: frames in, frames out, and noticing a peer that has stopped.

use crate::node::Node;
use crate::node::timers::Timer;
use crate::sync::{BUSY_MS, SPARE_AFTER_MS, Session};
use crate::wire::Message;
use crate::{JournalId, LinkId, Output, PeerKey, Result};

pub(super) struct Link {
    pub session: Session,
    /// The journals that have a channel on it.
    pub journals: Vec<JournalId>,
    /// How many of them wait for an answer.
    pub asked: usize,
    /// When a frame last arrived.
    pub frame_ms: Option<u64>,
    /// When a channel of it last took a message or sent facts. Asking in vain for another is no use.
    pub used_ms: u64,
    /// When it last brought something new, ended an answer, or began to owe one.
    pub useful_ms: u64,
    /// When it last took a page.
    pub given_ms: u64,
    /// When to return after the peer's last `busy`.
    pub retry_ms: u64,
    /// Its pace when it last had a turn for which another waited.
    pub bytes_per_s: Option<u64>,
}

impl Link {
    pub fn is_idle(&self) -> bool {
        self.asked == 0 && self.session.is_idle()
    }
}

impl Node {
    /// Takes a link that was dialled or accepted, once its peer has proved `peer`.
    pub fn link_up(&mut self, link: LinkId, peer: PeerKey) {
        if !self.net.online {
            return self.outputs.push(Output::Close(link));
        }
        let is_over = self.net.links.len() >= self.config.limits.links_max && !self.make_room();
        let now_ms = self.now.monotonic_ms;
        let state = Link {
            session: Session::new(peer, &self.net.gate, &self.config.limits, now_ms),
            journals: Vec::new(),
            asked: 0,
            frame_ms: None,
            used_ms: now_ms,
            useful_ms: now_ms,
            given_ms: now_ms,
            retry_ms: 0,
            bytes_per_s: None,
        };
        self.net.links.insert(link, state);
        if is_over {
            self.turn_away(link);
            self.dial_failed(peer);
        } else {
            self.connected(link, peer);
        }
    }

    /// Forgets a link that has ended.
    pub fn link_down(&mut self, link: LinkId) {
        self.note_parting(link);
        let Some(state) = self.net.links.remove(&link) else { return };
        self.net.channels -= state.journals.len();
        self.timers.cancel(Timer::Link(link));
        for id in state.journals {
            let Some(topic) = self.net.topics.get_mut(&id) else { continue };
            let gone = topic.channels.extract_if(.., |channel| channel.link == link).next();
            if gone.is_some_and(|gone| gone.is_mailbox && gone.is_live) {
                topic.channels.iter_mut().filter(|it| !it.is_live).for_each(|it| it.doubt());
            }
            self.due.insert(id);
        }
        self.disconnected(link, state.session.peer, state.frame_ms.is_some());
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let now_ms = self.now.monotonic_ms;
        let Some(state) = self.net.links.get_mut(&link) else { return Ok(()) };
        self.counters.frames_received += 1;
        self.counters.bytes_received += frame.len() as u64;
        let Some(batches) = state.session.receive(frame, now_ms) else {
            self.counters.refused += 1;
            self.close_link(link);
            return Ok(());
        };
        state.frame_ms = Some(now_ms);
        for (id, messages) in batches {
            match id {
                Some(id) => self.handle(link, id, messages)?,
                None => messages.into_iter().try_for_each(|it| self.handle_general(link, it))?,
            }
        }
        self.net.links.get_mut(&link).into_iter().for_each(|state| state.session.note_handled());
        self.note_leaving(link);
        Ok(())
    }

    /// Says how long the next frame has waited for this phone since it arrived. While all frames
    /// wait, backlogs are answered `busy`.
    pub fn note_wait(&mut self, waited_ms: u64) {
        self.net.gate.note_wait(self.now.monotonic_ms, waited_ms);
    }

    /// Hands every link's frames to the runtime.
    pub(in crate::node) fn write_frames(&mut self) {
        let now_ms = self.now.monotonic_ms;
        for (link, Link { session, asked, .. }) in &mut self.net.links {
            if self.net.hurry {
                session.urge(now_ms);
            }
            let frames = session.take_frames(now_ms, &mut self.counters);
            self.outputs.extend(frames.into_iter().map(|frame| Output::Send(*link, frame)));
            self.timers.set(
                Timer::Link(*link),
                session.stall_ms(*asked > 0).into_iter().chain(session.confirm_ms()).min(),
            );
        }
    }

    pub(in crate::node) fn check_link(&mut self, link: LinkId) {
        let stall_ms = self.net.links.get(&link).and_then(|it| it.session.stall_ms(it.asked > 0));
        if stall_ms.is_some_and(|at_ms| at_ms <= self.now.monotonic_ms) {
            self.close_link(link);
        }
    }

    /// Ends one link that has long had nothing to do, if there is one. Otherwise the peers that came
    /// first, and those that vanished, would keep the rest out for good.
    pub(super) fn make_room(&mut self) -> bool {
        let idle = self.net.links.iter().filter(|(_, state)| state.is_idle());
        let oldest = idle.map(|(link, state)| (state.used_ms, *link)).min();
        let spare = oldest.filter(|(used_ms, _)| used_ms + SPARE_AFTER_MS <= self.now.monotonic_ms);
        spare.inspect(|(_, link)| self.turn_away(*link)).is_some()
    }

    fn handle_general(&mut self, link: LinkId, message: Message) -> Result<()> {
        match message {
            Message::Busy { retry_ms } => {
                self.counters.busy_received += 1;
                self.back_off(link, retry_ms.into());
            }
            Message::Seek(from) => self.on_seek(link, from)?,
            Message::Found { seatings, next } => self.on_found(link, &seatings, next),
            _ => self.counters.refused += 1,
        }
        Ok(())
    }

    /// Says `busy` and ends the link.
    fn turn_away(&mut self, link: LinkId) {
        if let Some(Link { session, .. }) = self.net.links.get_mut(&link) {
            self.counters.busy_sent += 1;
            session.send_general(&Message::Busy { retry_ms: BUSY_MS });
            let frames = session.take_frames(self.now.monotonic_ms, &mut self.counters);
            self.outputs.extend(frames.into_iter().map(|frame| Output::Send(link, frame)));
        }
        self.close_link(link);
    }
}
