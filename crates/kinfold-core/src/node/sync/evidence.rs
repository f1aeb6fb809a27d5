//! What peers have shown since a wake began, and how that becomes [`Findings`].

use super::outcome::{Findings, Standing, judge};
use super::{Access, Channel, Topic};
use crate::limits::OFFERED_HEADS_MAX;
use crate::node::Node;
use crate::node::timers::Timer;
use crate::{Cause, Contact, Head, JournalId, LinkId, Outcome, PeerKey};

/// What a wake has seen of one journal on one link.
#[derive(Default)]
pub(super) struct ChannelEvidence {
    pub comparison: Comparison,
    /// Why the peer last declined.
    pub declined: Option<Cause>,
    /// Why the peer will not hold what this phone does, unless it pulls after all.
    pub unsent: Option<Cause>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Comparison {
    #[default]
    Unasked,
    Asked,
    Answered,
}

/// What a wake has seen of one journal.
#[derive(Default)]
pub(super) struct TopicEvidence {
    /// Heads that this phone lacks and no pull is bringing, with who holds each and why it waits.
    pub lacking: Vec<(Head, PeerKey, Cause)>,
    /// This phone has turned something away for want of room.
    pub is_full: bool,
    /// A peer that was level when its link ended. It counts until the journal changes.
    pub parted: Option<PeerKey>,
}

/// What a wake has seen of one peer.
#[derive(Default)]
pub(super) struct PeerEvidence {
    /// Dials and links that have failed since it last answered.
    pub failures: u32,
    /// It has answered on a link that then ended.
    pub has_answered: bool,
    /// That link ended with work left.
    pub was_cut: bool,
    /// Why the last dial failed, if more is known than that it did.
    pub fault: Option<Cause>,
}

impl Node {
    /// Forgets what peers have shown so far, and asks each of them again. Going online does the
    /// same, so this is for a wake that begins while the phone is online already.
    pub fn begin_wake(&mut self) {
        self.net.wake_began_ms = self.now.monotonic_ms;
        let mut channels = Vec::new();
        for (id, topic) in &mut self.net.topics {
            topic.evidence = TopicEvidence::default();
            for channel in &mut topic.channels {
                channel.evidence.comparison = Comparison::Unasked;
                channels.push((*id, channel.link));
            }
        }
        for (id, link) in channels {
            if self.follows(id) {
                self.reopen_soon(id, link, 0);
            }
        }
        self.dial_afresh();
    }

    /// What the present wake has come to. Ask after a flush.
    pub fn outcome(&self) -> Outcome {
        let followed = self.keeper.records().keys().filter(|id| self.follows(**id));
        let contact = |key| Contact { key, address: self.address_of(key) };
        judge(followed.map(|id| (*id, self.findings(*id))), self.is_idle(), contact)
    }

    /// Reports why a dial of `peer` failed, if the runtime knows more than that it did.
    pub fn note_fault(&mut self, peer: PeerKey, cause: Cause) {
        self.net.peers.get_mut(&peer).into_iter().for_each(|it| it.evidence.fault = Some(cause));
    }

    /// Notes that the peer on `link` holds `heads`, which this phone lacks and will not get for now.
    pub(super) fn note_lacking(&mut self, id: JournalId, link: LinkId, heads: &[Head], why: Cause) {
        if let Some(peer) = self.net.links.get(&link).map(|link| link.peer)
            && !self.is_relay()
            && let Some(topic) = self.net.topics.get_mut(&id)
        {
            let lacking = &mut topic.evidence.lacking;
            lacking.splice(..0, heads.iter().map(|head| (*head, peer, why)));
            lacking.truncate(OFFERED_HEADS_MAX);
        }
    }

    /// Notes that the peer on `link` offers `heads`, which take the place of its earlier ones.
    pub(super) fn note_offered(&mut self, id: JournalId, link: LinkId, heads: &[Head]) {
        if let Some((state, topic)) = self.net.links.get(&link).zip(self.net.topics.get_mut(&id)) {
            let is_stale =
                |old: &Head| heads.iter().any(|new| new.log == old.log && new.seq >= old.seq);
            topic.evidence.lacking.retain(|(old, peer, _)| *peer != state.peer || !is_stale(old));
        }
    }

    /// Keeps what a link that is about to be forgotten has shown.
    pub(super) fn note_parting(&mut self, link: LinkId) {
        let Some(state) = self.net.links.get(&link).filter(|_| !self.is_relay()) else { return };
        let (peer, journals) = (state.peer, state.journals.clone());
        let has_answered = state.has_answered_since(self.net.wake_began_ms);
        let mut was_cut = false;
        for id in journals {
            let Some(topic) = self.net.topics.get(&id) else { continue };
            let Some(channel) = topic.channels.iter().find(|c| c.link == link) else { continue };
            let (standing, offered) = (self.standing(id, topic, channel), channel.offered.clone());
            self.note_lacking(id, link, &offered, Cause::Unreachable);
            was_cut |= standing == Some(Standing::Working);
            if standing == Some(Standing::Level) {
                self.net.topics.entry(id).or_default().evidence.parted = Some(peer);
            }
        }
        if let Some(state) = self.net.peers.get_mut(&peer).filter(|_| has_answered) {
            state.evidence = PeerEvidence { failures: 0, has_answered, was_cut, fault: None };
        }
    }

    fn findings(&self, id: JournalId) -> Findings {
        if self.is_repairing(id) {
            return Findings { peers: Vec::new(), lacks: vec![(None, Cause::OutOfTime)] };
        }
        let Some(topic) = self.net.topics.get(&id) else { return Findings::default() };
        let TopicEvidence { lacking, is_full, parted } = &topic.evidence;
        let mut peers = Vec::from_iter(parted.map(|peer| (peer, Standing::Level)));
        let mut lacks: Vec<_> = lacking.iter().map(|(_, peer, why)| (Some(*peer), *why)).collect();
        for channel in &topic.channels {
            let Some(link) = self.net.links.get(&channel.link) else { continue };
            let Some(standing) = self.standing(id, topic, channel) else { continue };
            peers.push((link.peer, standing));
            if let Standing::Failed(cause) = standing {
                lacks.extend((!channel.offered.is_empty()).then_some((Some(link.peer), cause)));
            }
        }
        for peer in &topic.wanted {
            if peers.iter().all(|(met, _)| met != peer) {
                peers.push((*peer, self.standing_unmet(*peer)));
            }
        }
        // Of the many phones that it tried instead of its mailboxes, most are simply asleep.
        peers.retain(|(peer, standing)| {
            *standing != Standing::Failed(Cause::Unreachable)
                || topic.mailboxes.is_empty()
                || topic.mailboxes.contains(peer)
        });
        lacks.extend(is_full.then_some((None, Cause::Full)));
        lacks.extend(self.due.contains(&id).then_some((None, Cause::OutOfTime)));
        let is_behind = self.keeper.record(id).is_ok_and(|record| record.behind);
        if is_behind && lacks.is_empty() && peers.iter().any(|(_, it)| *it == Standing::Level) {
            lacks.push((None, Cause::Missing));
        }
        Findings { peers, lacks }
    }

    /// `None` for a peer that may not write the journal, and so says nothing about it.
    fn standing(&self, id: JournalId, topic: &Topic, channel: &Channel) -> Option<Standing> {
        let (link, evidence) = (self.net.links.get(&channel.link)?, &channel.evidence);
        if channel.access < Access::Full && !topic.wanted.contains(&link.peer) {
            return None;
        }
        if !link.has_answered_since(0) {
            return Some(self.standing_unmet(link.peer));
        }
        let is_working = channel.asking > 0
            || !link.is_idle()
            || self.pulled_link(id) == Some(channel.link)
            || self.awaits_channel(id, topic, channel);
        // A device leaves what is settled to its guardians.
        let unsent = evidence.unsent.filter(|cause| !topic.is_settled || *cause == Cause::Full);
        Some(match evidence.declined.filter(|_| channel.declined) {
            Some(Cause::Denied) if is_working => Standing::Working,
            Some(Cause::Denied) if self.is_only_invited(id) => Standing::Level,
            Some(cause) => Standing::Failed(cause),
            None if is_working => Standing::Working,
            None if channel.deferred && !channel.offered.is_empty() => Standing::Working,
            None if evidence.comparison < Comparison::Answered => Standing::Failed(Cause::Denied),
            None => unsent.map_or(Standing::Level, Standing::Failed),
        })
    }

    /// The standing of a peer that has said nothing on any link that is up.
    fn standing_unmet(&self, key: PeerKey) -> Standing {
        let Some(peer) = self.net.peers.get(&key) else {
            return Standing::Failed(Cause::Unreachable);
        };
        let PeerEvidence { failures, has_answered, was_cut, fault } = peer.evidence;
        match fault.unwrap_or(Cause::Unreachable) {
            Cause::Unreachable if failures <= u32::from(was_cut) => Standing::Working,
            // A relay is always up, so one that has answered will be back. Any gets a second dial.
            cause @ (Cause::Unreachable | Cause::Busy)
                if self.is_mailbox(key) && (has_answered || failures < 2) =>
            {
                Standing::Redialling(cause)
            }
            cause => Standing::Failed(cause),
        }
    }

    /// Whether the channel is to be compared again, or waits for its peer to pull.
    pub(super) fn awaits_channel(&self, id: JournalId, topic: &Topic, channel: &Channel) -> bool {
        self.timers.is_armed(Timer::Reopen(id, channel.link))
            || (!topic.is_settled && self.timers.is_armed(Timer::Offer(id, channel.link)))
    }

    /// Until the owner uses its acceptance, there is nothing for an invited phone to fetch.
    fn is_only_invited(&self, id: JournalId) -> bool {
        self.keeper.own().request_for(id).is_none()
            && self.keeper.record(id).is_ok_and(|record| record.unseated.is_some())
    }
}
