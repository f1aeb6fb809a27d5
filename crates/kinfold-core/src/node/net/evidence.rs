//! What peers have shown since a wake began, and how that becomes [`Findings`].

use std::collections::BTreeMap;

use super::channel::{Channel, Fitness, State};
use super::outcome::{Findings, Judgement, PeerState, judge};
use super::{Net, Topic};
use crate::journal::Journal;
use crate::limits::HEADS_MAX;
use crate::node::Env;
use crate::sync::Access;
use crate::wire::Message;
use crate::{Cause, Contact, Head, JournalId, Lane, LinkId, LogId, PeerKey, Result};

/// What a wake has seen of one journal.
#[derive(Default)]
pub(in crate::node) struct TopicEvidence {
    /// Heads that this phone is known to lack, with who holds each and why it waits. None may be
    /// left out. A peer names at most [`HEADS_MAX`].
    pub lacking: Vec<(Head, PeerKey, Cause)>,
    /// Heads that it lacks too, and that each mailbox has let go. Only members can bring them.
    forgotten: BTreeMap<PeerKey, Vec<Head>>,
    /// Heads that it lacks too, and that each peer has named and then left out, as after damage to
    /// its disk. They exist all the same. The last of each log is enough.
    withdrawn: BTreeMap<(PeerKey, LogId), Head>,
    /// The guardians that say that they have lost facts, which this phone lacks too.
    behind: Vec<PeerKey>,
    /// This phone has turned something away for want of room.
    pub is_full: bool,
    /// What it lacked was room on its disk, and not under a limit.
    pub is_disk_full: bool,
    /// It is behind, but had only an unused acceptance or a revoked seat when a peer last spoke.
    awaits_seat: bool,
    /// A peer that was level when its link ended. It counts until the journal changes.
    pub(super) parted: Option<(PeerKey, PeerState)>,
}

impl TopicEvidence {
    /// Each head that this phone is known to lack, with who named it and why it waits.
    pub fn lacks(&self, is_metered: bool) -> impl Iterator<Item = (Head, PeerKey, Cause)> {
        let forgotten = self.forgotten.iter().flat_map(move |(mailbox, heads)| {
            heads.iter().map(move |head| {
                let waits = is_metered && head.log.lane == Lane::Bulk;
                (*head, *mailbox, if waits { Cause::Metered } else { Cause::Missing })
            })
        });
        let withdrawn =
            self.withdrawn.iter().map(|((peer, _), head)| (*head, *peer, Cause::Missing));
        self.lacking.iter().copied().chain(forgotten).chain(withdrawn)
    }
}

/// What a wake has seen of one peer.
#[derive(Default)]
pub(in crate::node) struct PeerEvidence {
    /// Dials and links that have failed since it last answered.
    pub failures: u32,
    /// It has answered on a link that then ended.
    pub has_answered: bool,
    /// That link ended with work left.
    pub was_cut: bool,
    /// Why the last dial failed, if more is known than that it did.
    pub fault: Option<Cause>,
}

impl Net {
    pub(in crate::node) fn judge_wake(&self, env: &Env) -> Judgement {
        let is_alone = |id| env.is_draft(id) && env.has_saved_in(id);
        let followed = env.vault.records().keys().filter(|id| {
            self.has_part(env, **id) || self.checks_draft(env, **id) || is_alone(**id)
        });
        // A former journal may have no peer left, so it counts only while a no has to go out.
        let followed = followed.filter(|id| !env.is_former(**id) || env.says_no_in(**id));
        let contact = |key| Contact { key, address: self.address_of(env, key) };
        let findings = followed.map(|id| {
            let mut findings = self.findings(env, *id);
            // It takes no relay to know that.
            let is_said = findings.peers.iter().any(|it| it.1 == PeerState::Failed(Cause::Draft));
            findings.lacks.extend((is_alone(*id) && !is_said).then_some((None, Cause::Draft)));
            (*id, findings)
        });
        judge(findings, self.is_idle(env), contact)
    }

    /// Notes that of the heads that the peer on `link` holds, this phone lacks these.
    pub(in crate::node) fn note_lacking(&mut self, id: JournalId, link: LinkId, heads: Vec<Head>) {
        if let Some(channel) = self.channel(id, link) {
            channel.offer_fit = heads.is_empty().then_some(true);
        }
        if let Some((state, topic)) = self.links.get(&link).zip(self.topics.get_mut(&id)) {
            let TopicEvidence { lacking, withdrawn, is_full, .. } = &mut topic.evidence;
            let peer = state.session.peer;
            for (head, ..) in lacking.extract_if(.., |(_, holder, _)| *holder == peer) {
                // A phone with no room has stopped counting what it lacks, and says that instead.
                if !*is_full && withdrawn.len() < HEADS_MAX {
                    let last = withdrawn.entry((peer, head.log)).or_insert(head);
                    *last = if head.seq > last.seq { head } else { *last };
                }
            }
            for head in &heads {
                if withdrawn.get(&(peer, head.log)).is_some_and(|it| it.seq <= head.seq) {
                    withdrawn.remove(&(peer, head.log));
                }
            }
            lacking.splice(..0, heads.into_iter().map(|head| (head, peer, Cause::OutOfTime)));
        }
    }

    /// Whether this phone holds all that its peers offer (true), or had no room for some (false).
    pub(in crate::node) fn offers_fit(&self, id: JournalId) -> Option<bool> {
        // A peer that has yet to answer may have more than the others.
        let all_fit = self.channels_of(id).filter_map(|channel| channel.offer_fit).min();
        all_fit.filter(|fit| !fit || self.has_drained(id))
    }

    /// Keeps the withdrawn heads that still matter. Nobody need name a log that a base has retired.
    pub(in crate::node) fn review_withdrawn(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        if let Some(topic) = self.topics.get_mut(&journal.id) {
            let TopicEvidence { lacking, forgotten, withdrawn, .. } = &mut topic.evidence;
            // No peer will give it these any more.
            if is_revoked(env, journal) && env.vault.record(journal.id)?.unseated.is_none() {
                (*lacking, *forgotten, *withdrawn) = Default::default();
            }
            let heads = Vec::from_iter(withdrawn.values().copied());
            let mut needed = Vec::new();
            for head in journal.not_held(&mut env.rows, &heads)? {
                needed.extend((!journal.is_passed_over(&mut env.rows, &head)?).then_some(head));
            }
            withdrawn.retain(|_, head| needed.contains(head));
        }
        Ok(())
    }

    /// Notes with whom it proves nothing to be level. Other peers still count, since what those guardians
    /// have lost may be gone for good.
    pub(in crate::node) fn review_behind(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let Some(Topic { channels, evidence, .. }) = self.topics.get_mut(&journal.id) else {
            return Ok(());
        };
        evidence.behind.clear();
        for seat in &journal.epoch.circle.guardians {
            let peers = channels.iter().map(|it| it.reader.peer);
            if peers.chain(evidence.parted.map(|it| it.0)).any(|it| it == seat.phone())
                && let Some(needs) = journal.needs_of(&mut env.rows, seat.key)?
                && !journal.still_needed(&mut env.rows, &needs)?.is_empty()
            {
                evidence.behind.push(seat.phone());
                evidence.parted.take_if(|it| it.0 == seat.phone());
            }
        }
        Ok(())
    }

    /// Notes whether `message` shows that its sender may hold more than this phone, or says what.
    pub(in crate::node) fn note_word(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        message: &Message,
    ) {
        let is_behind = env.vault.record(journal.id).is_ok_and(|record| record.is_behind());
        let awaits_seat = is_behind
            && (is_revoked(env, journal) || self.only_awaits_seat(env, journal) == Ok(true));
        if let Some(topic) = self.topics.get_mut(&journal.id) {
            topic.evidence.awaits_seat = awaits_seat;
        }
        let Some(channel) = self.channel(journal.id, link) else { return };
        let has_named = channel.question().is_some_and(|question| question.has.is_some());
        channel.may_have_more = match message {
            Message::Ask(ask) => ask.holds != journal.digest(),
            Message::Holds(digest) | Message::Changed(digest) => *digest != journal.digest(),
            // An answer's commits and statements come before its heads, which count as lacking.
            Message::Has(_) => false,
            Message::Done(done) => {
                done.chain > journal.root.chain
                    || done.shelved.is_some_and(|it| it != journal.root.shelved.to_le_bytes())
            }
            goods => channel.may_have_more || (goods.is_goods() && !has_named),
        };
    }

    /// Notes why those heads are not coming for now. Returns whether there are any.
    pub(in crate::node) fn blame_lacking(
        &mut self,
        id: JournalId,
        link: LinkId,
        why: impl Fn(&Head) -> Cause,
    ) -> bool {
        let peer = self.links.get(&link).map(|state| state.session.peer);
        let lacking = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.evidence.lacking);
        let blamed = lacking.filter(|(_, holder, _)| Some(*holder) == peer);
        blamed.map(|(head, _, cause)| *cause = why(head)).count() > 0
    }

    pub(in crate::node) fn on_forgotten(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        heads: &[Head],
    ) -> Result<()> {
        let heads = journal.still_needed(&mut env.rows, heads)?;
        let mailbox = self.channel(journal.id, link).filter(|it| it.is_mailbox());
        if let Some(peer) = mailbox.map(|it| it.reader.peer).filter(|_| !heads.is_empty()) {
            self.topics.entry(journal.id).or_default().evidence.forgotten.insert(peer, heads);
        }
        Ok(())
    }

    pub(super) fn drop_held_lacking(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        if let Some(topic) = self.topics.get_mut(&journal.id) {
            let heads = Vec::from_iter(topic.evidence.lacking.iter().map(|(head, ..)| *head));
            let heads = journal.not_held(&mut env.rows, &heads)?;
            topic.evidence.lacking.retain(|(head, ..)| heads.contains(head));
            for heads in topic.evidence.forgotten.values_mut() {
                *heads = journal.still_needed(&mut env.rows, heads)?;
            }
        }
        Ok(())
    }

    /// Keeps what a link that is about to be forgotten has shown.
    pub(super) fn note_parting(&mut self, env: &mut Env, link: LinkId) {
        let Some(state) = self.links.get(&link) else { return };
        let (peer, journals) = (state.session.peer, state.journals.clone());
        let has_answered = state.frame_ms.is_some() && state.frame_ms >= self.wake_began_ms;
        let mut was_cut = false;
        for id in journals {
            let Some(topic) = self.topics.get(&id) else { continue };
            let Some(channel) = topic.channels.iter().find(|c| c.link == link) else { continue };
            let state = self.state(env, id, topic, channel);
            let has_a_say = self.has_a_say(env, id, channel);
            let was_coming = channel.is_fetching() || channel.trouble == Some(Cause::Busy);
            if was_coming && self.blame_lacking(id, link, |_| Cause::Unreachable) {
                self.await_lost(env, id);
            }
            was_cut |= state == Some(PeerState::Working);
            if let Some(state) = state.filter(|it| it.is_enough() && has_a_say) {
                self.topics.entry(id).or_default().evidence.parted = Some((peer, state));
            }
        }
        if let Some(state) = self.peers.get_mut(&peer).filter(|_| has_answered) {
            state.evidence = PeerEvidence { failures: 0, has_answered, was_cut, fault: None };
        }
    }

    fn findings(&self, env: &Env, id: JournalId) -> Findings {
        if env.standing(id).is_repairing() {
            return Findings { lacks: vec![(None, Cause::OutOfTime)], ..Findings::default() };
        }
        let Some(topic) = self.topics.get(&id) else { return Findings::default() };
        let TopicEvidence { is_full, is_disk_full, parted, .. } = &topic.evidence;
        let mut peers = Vec::from_iter(*parted);
        let lacks = topic.evidence.lacks(self.metered);
        let mut lacks = Vec::from_iter(lacks.map(|(_, peer, why)| (Some(peer), why)));
        let has_waited = self.has_waited_for_all(env, id);
        let lag = |state, may_have_more: bool| match state {
            PeerState::Working if has_waited && !may_have_more => PeerState::Lagging,
            state => state,
        };
        for channel in &topic.channels {
            let state = self.state(env, id, topic, channel);
            peers.extend(state.map(|it| (channel.reader.peer, lag(it, channel.may_have_more))));
        }
        for peer in &topic.wanted {
            // One that may read only the commits has no state, and is not waited for either.
            let mut readers = topic.channels.iter().map(|channel| &channel.reader);
            let has_no_say = readers.any(|it| it.peer == *peer && it.access == Access::Commits);
            if !has_no_say && peers.iter().all(|(met, _)| met != peer) {
                peers.push((*peer, lag(self.state_unmet(env, *peer), false)));
            }
        }
        peers.retain(|(peer, state)| match state {
            _ if topic.mailboxes.is_empty() || topic.mailboxes.contains(peer) => true,
            PeerState::Working | PeerState::Lagging => true,
            // Other members do not look for the journal on any other relay.
            _ if self.is_relay_of(env, id, *peer) => false,
            // Of the many phones that it tried instead of its mailboxes, most are simply asleep.
            state => *state != PeerState::Failed(Cause::Unreachable),
        });
        if !env.is_draft(id) {
            self.keep_home_peers(env, (id, topic), &mut peers);
        }
        if env.own_journal() == Some(id) || env.is_former(id) {
            // A guardian may look for a cancel or an objection in any one mailbox of the home.
            if env.says_no_in(id)
                && !env.home_of(id).all(|mailbox| peers.contains(&(mailbox, PeerState::Level)))
            {
                peers.retain(|(_, state)| *state != PeerState::Level);
            }
            lacks.extend(env.is_cancel_late(id).then_some((None, Cause::LateCancel)));
        }
        let no_room = if *is_disk_full { Cause::DiskFull } else { Cause::Full };
        lacks.extend(is_full.then_some((None, no_room)));
        let has_work = env.due.contains(&id) || self.stirred.contains(&id);
        lacks.extend(has_work.then_some((None, Cause::OutOfTime)));
        let is_behind = env.vault.record(id).is_ok_and(|record| record.is_behind())
            && !topic.evidence.awaits_seat
            && !self.is_turned_away(env, id);
        if is_behind && lacks.is_empty() && peers.iter().any(|(_, it)| it.is_enough()) {
            lacks.push((None, Cause::Missing));
        }
        Findings { peers, lacks, mailboxes: topic.mailboxes.clone() }
    }

    /// `None` for a peer that may not write the journal, and so says nothing about it.
    fn state(
        &self,
        env: &Env,
        id: JournalId,
        topic: &Topic,
        channel: &Channel,
    ) -> Option<PeerState> {
        let (link, peer) = (self.links.get(&channel.link)?, channel.reader.peer);
        let access = channel.reader.access;
        if access == Access::Commits || (access == Access::None && !topic.wanted.contains(&peer)) {
            return None;
        }
        if link.frame_ms.is_none() {
            return Some(self.state_unmet(env, peer));
        }
        let level = match topic.evidence.behind.contains(&peer) {
            true => PeerState::Failed(Cause::Missing),
            false => self.state_of_equal(env, id, topic, channel),
        };
        let is_invited = self.is_only_invited(env, id);
        Some(match channel.trouble {
            _ if channel.is_at_work() => PeerState::Working,
            Some(Cause::Busy) => PeerState::Failed(Cause::Busy),
            _ if channel.due.is_some() || !link.session.is_idle() => PeerState::Working,
            _ if matches!(channel.state, State::New) => return None,
            Some(Cause::Denied) if env.is_draft(id) && channel.denied_chain == 0 => {
                if env.has_saved_in(id) {
                    PeerState::Failed(Cause::Draft)
                } else {
                    PeerState::Level
                }
            }
            Some(Cause::Denied) if env.is_copied_draft(id) && channel.denied_chain == 0 => {
                PeerState::Waived(Cause::Denied)
            }
            Some(Cause::Denied) if is_invited && self.denies_with_reason(env, id, channel) => level,
            Some(Cause::Denied) if is_invited && self.is_invited_to_nothing(env, id, topic) => {
                if level.is_enough() {
                    PeerState::Waived(Cause::Denied)
                } else {
                    level
                }
            }
            Some(Cause::Full) if channel.fitness == Fitness::DiskFull => {
                PeerState::Failed(Cause::DiskFull)
            }
            Some(cause) => PeerState::Failed(cause),
            None => level,
        })
    }

    /// The state of a peer that has said nothing on any link that is up.
    fn state_unmet(&self, env: &Env, key: PeerKey) -> PeerState {
        let Some(peer) = self.peers.get(&key) else {
            return PeerState::Failed(Cause::Unreachable);
        };
        let PeerEvidence { failures, has_answered, was_cut, fault } = peer.evidence;
        match fault.unwrap_or(Cause::Unreachable) {
            Cause::Unreachable if failures <= u32::from(was_cut) => PeerState::Working,
            cause if peer.round.put_off_ms.is_some() => PeerState::Redialling(cause),
            // A relay is always up, so one that has answered will be back. Any gets a second dial.
            cause @ (Cause::Unreachable | Cause::Busy)
                if self.is_mailbox(env, key) && (has_answered || failures < 2) =>
            {
                PeerState::Redialling(cause)
            }
            cause => PeerState::Failed(cause),
        }
    }

    /// Whether this phone is only invited, and no peer has answered but to say that it has no seat.
    pub(in crate::node) fn is_turned_away(&self, env: &Env, id: JournalId) -> bool {
        let has_other_seat = env.vault.record(id).is_ok_and(|record| record.seats.len() > 1);
        let denies = |it: &Channel| match has_other_seat {
            true => self.denies_with_reason(env, id, it),
            false => it.trouble == Some(Cause::Denied),
        };
        self.is_only_invited(env, id)
            && self.channels_of(id).any(denies)
            && self.channels_of(id).all(|it| it.trouble.is_some())
    }

    /// Until the owner uses its acceptance, there is nothing for an invited phone to fetch.
    pub(super) fn is_only_invited(&self, env: &Env, id: JournalId) -> bool {
        env.vault.own().request_for(id).is_none()
            && env.vault.record(id).is_ok_and(|record| record.unseated.is_some())
    }
}

/// Whether this phone's seat in the newest roster that it has seen is revoked.
fn is_revoked(env: &Env, journal: &Journal) -> bool {
    env.vault.record(journal.id).is_ok_and(|record| {
        journal.root.chain >= record.chain
            && record.seat_in(&journal.epoch).is_some_and(|(_, seat)| journal.is_revoked(seat))
    })
}
