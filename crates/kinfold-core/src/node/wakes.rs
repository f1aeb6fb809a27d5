//! The calls that have a phone woken, begin a wake and say what it came to.

use super::Node;
use super::net::Net;
use super::net::channel::{Channel, State};
use super::net::evidence::TopicEvidence;
use crate::{Cause, Contact, Outcome, PeerKey, PushStatus, PushToken, Result, Shortfall};

impl Node {
    /// Sets or replaces the token to which relays send this phone's pushes. They get it in this wake or
    /// the next. The same token again costs nothing.
    pub fn set_push_token(&mut self, token: &PushToken) -> Result<()> {
        self.net.set_push_token(&mut self.env, Some(token))
    }

    /// Has the relays drop this phone's push token, in this wake or the next.
    pub fn remove_push_token(&mut self) -> Result<()> {
        self.net.set_push_token(&mut self.env, None)
    }

    /// Which relays have taken the push token, and why any has refused it.
    pub fn push_status(&mut self) -> Result<PushStatus> {
        Net::push_status(&mut self.env)
    }

    /// Forgets what peers have shown so far, and asks each of them again. Going online does the
    /// same, so this is for a wake that begins while the phone is online already.
    pub fn begin_wake(&mut self) {
        self.net.wake_began_ms = Some(self.env.now.monotonic_ms);
        self.net.alone = None;
        for id in Vec::from_iter(self.net.topics.keys().copied()) {
            let topic = self.net.topics.entry(id).or_default();
            topic.evidence = TopicEvidence::default();
            let asked =
                topic.channels.iter_mut().filter(|channel| !matches!(channel.state, State::New));
            asked.for_each(Channel::ask_afresh);
            self.net.stirred.insert(id);
        }
        if self.net.errands.round.take().is_some() {
            self.env.due.extend(self.env.own_journal());
        }
        self.net.dial_afresh(&mut self.env);
    }

    /// What the present wake has come to. Ask after a flush.
    pub fn outcome(&self) -> Outcome {
        self.net.judge_wake(&self.env).outcome
    }

    /// The mailboxes that it is not level with, where another peer has made up for that. News that
    /// only they hold has not arrived.
    pub fn excused(&self) -> Vec<Shortfall> {
        self.net.judge_wake(&self.env).excused
    }

    /// The mailboxes that have shown in this wake that they hold what this phone does, and that know of
    /// no gap in that.
    pub fn level_mailboxes(&self) -> Vec<Contact> {
        self.net.judge_wake(&self.env).level
    }

    /// Reports why a dial of `peer` failed, if the runtime knows more than that it did.
    pub fn note_fault(&mut self, peer: PeerKey, cause: Cause) {
        self.net.peers.get_mut(&peer).into_iter().for_each(|it| it.evidence.fault = Some(cause));
    }
}
