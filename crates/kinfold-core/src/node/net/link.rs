//! A phone's links: frames in, frames out, and noticing a peer that has stopped.

mod push_token;
mod receive;
mod stance;

pub(in crate::node) use self::receive::Notice;
use super::Net;
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::sync::{BUSY_MS, SPARE_AFTER_MS, Session};
use crate::wire::Message;
use crate::{JournalId, LinkId, Output, PeerKey};

pub(in crate::node) struct Link {
    pub session: Session,
    /// The journals that have a channel on it.
    pub journals: Vec<JournalId>,
    /// How many of them wait for an answer.
    pub asked: usize,
    /// When it began.
    pub up_ms: u64,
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
    /// The peer is a relay, and of a release after 0.8.0.
    pub takes_warnings: bool,
    registering: push_token::Registering,
}

impl Link {
    pub fn is_idle(&self) -> bool {
        self.asked == 0 && self.session.is_idle() && self.registering.awaited_ms.is_none()
    }
}

impl Net {
    pub fn link_up(&mut self, env: &mut Env, link: LinkId, peer: PeerKey) {
        if !self.online {
            return env.outputs.push(Output::Close(link));
        }
        let is_over = self.links.len() >= env.config.limits.links_max && !self.make_room(env);
        let now_ms = env.now.monotonic_ms;
        let state = Link {
            session: Session::new(peer, &self.gate, &env.config.limits, now_ms),
            journals: Vec::new(),
            asked: 0,
            up_ms: now_ms,
            frame_ms: None,
            used_ms: now_ms,
            useful_ms: now_ms,
            given_ms: now_ms,
            retry_ms: 0,
            bytes_per_s: None,
            takes_warnings: false,
            registering: Default::default(),
        };
        self.links.insert(link, state);
        if is_over {
            self.turn_away(env, link);
            self.dial_next(env, peer, false);
        } else {
            self.connected(env, link, peer);
        }
    }

    pub fn link_down(&mut self, env: &mut Env, link: LinkId) {
        self.note_parting(env, link);
        let Some(state) = self.links.remove(&link) else { return };
        self.channels -= state.journals.len();
        env.timers.cancel(Timer::Link(link));
        for id in state.journals {
            let Some(topic) = self.topics.get_mut(&id) else { continue };
            let gone = topic.channels.extract_if(.., |channel| channel.link == link).next();
            if gone.is_some_and(|gone| gone.is_mailbox() && gone.is_live()) {
                let others = topic.channels.iter_mut().filter(|it| !it.is_live());
                others.for_each(|it| it.ask_for_news());
            }
            env.due.insert(id);
        }
        self.disconnected(env, link, state.session.peer, state.frame_ms.is_some());
    }

    /// Hands every link's frames to the runtime.
    pub(in crate::node) fn write_frames(&mut self, env: &mut Env) {
        self.review_bars(env);
        let now_ms = env.now.monotonic_ms;
        for (link, Link { session, asked, registering, .. }) in &mut self.links {
            if self.hurry {
                session.urge(now_ms);
            }
            let frames = session.take_frames(now_ms, &mut env.counters);
            env.outputs.extend(frames.into_iter().map(|frame| Output::Send(*link, frame)));
            registering.awaited_ms.take_if(|until_ms| *until_ms <= now_ms);
            let waits =
                [session.stall_ms(*asked > 0), session.confirm_ms(), registering.awaited_ms];
            env.timers.set(Timer::Link(*link), waits.into_iter().flatten().min());
        }
    }

    pub(in crate::node) fn check_link(&mut self, env: &mut Env, link: LinkId) {
        let stall_ms = self.links.get(&link).and_then(|it| it.session.stall_ms(it.asked > 0));
        if stall_ms.is_some_and(|at_ms| at_ms <= env.now.monotonic_ms) {
            self.close_link(env, link);
        }
    }

    /// Ends one link that has long had nothing to do, if there is one. Otherwise the peers that came
    /// first, and those that vanished, would keep the rest out for good.
    pub(in crate::node) fn make_room(&mut self, env: &mut Env) -> bool {
        let idle = self.links.iter().filter(|(_, state)| state.is_idle());
        let oldest = idle.map(|(link, state)| (state.used_ms, *link)).min();
        let spare = oldest.filter(|(used_ms, _)| used_ms + SPARE_AFTER_MS <= env.now.monotonic_ms);
        spare.inspect(|(_, link)| self.turn_away(env, *link)).is_some()
    }

    /// Says `busy` and ends the link.
    pub(in crate::node) fn turn_away(&mut self, env: &mut Env, link: LinkId) {
        if let Some(Link { session, .. }) = self.links.get_mut(&link) {
            env.counters.busy_sent += 1;
            session.send_general(&Message::Busy { retry_ms: BUSY_MS });
            let frames = session.take_frames(env.now.monotonic_ms, &mut env.counters);
            env.outputs.extend(frames.into_iter().map(|frame| Output::Send(link, frame)));
        }
        self.close_link(env, link);
    }

    pub(in crate::node) fn close_link(&mut self, env: &mut Env, link: LinkId) {
        self.link_down(env, link);
        env.outputs.push(Output::Close(link));
    }
}
