//! Whom a phone dials: each journal's mailboxes, and its phones when those cannot be reached.

use super::Net;
use super::addresses::{Round, Tries};
use super::channel::Channel;
use super::evidence::PeerEvidence;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::proposal::{Change, Motion};
use crate::sync::BUSY_MS;
use crate::wire::Awaits;
use crate::{Cause, Contact, Direct, JournalId, LinkId, Output, PeerKey, Result};

/// The first wait after a failed dial. It doubles with each failure, and half of it is random.
const REDIAL_MS: u64 = 200;
/// A relay is dialled this often for its first failures, which take about a minute, and then less often.
const REDIAL_SOON: (u32, u64) = (40, 2_000);
const REDIAL_RELAY_MS_MAX: u64 = 6_400;
/// A phone that wakes dials its own peers, so dialling it again matters only after a partition.
const REDIAL_PHONE_MS_MAX: u64 = 60_000;

#[derive(Default)]
pub(in crate::node) struct Peer {
    /// Where the journal or search that wants it expects it.
    pub address: Option<String>,
    pub round: Round,
    pub tries: Tries,
    links: Vec<LinkId>,
    dialling: bool,
    /// Dials that failed since a link last worked.
    failures: u32,
    pub evidence: PeerEvidence,
}

impl Peer {
    pub fn is_idle(&self) -> bool {
        !self.tries.is_sought() && (!self.dialling || self.failures > 0 || !self.links.is_empty())
    }
}

impl Net {
    pub(in crate::node) fn dial_next(&mut self, env: &mut Env, peer: PeerKey, has_hung_up: bool) {
        if !self.next_address(env, peer, has_hung_up) {
            return self.count_failure(env, peer);
        }
        let state = self.peers.entry(peer).or_default();
        (state.dialling, state.evidence.fault) = (false, None);
        self.dial(env, peer);
    }

    pub(in crate::node) fn count_failure(&mut self, env: &mut Env, peer: PeerKey) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        state.dialling = false;
        state.failures += 1;
        state.evidence.failures += 1;
        let failures = state.failures;
        let left_ms = state.round.put_off_ms.map(|it| it.saturating_sub(env.now.monotonic_ms));
        let is_former = |id: &JournalId| self.former_relays(*id).any(|it| it.key == peer);
        let relay = self.is_mailbox(env, peer) || self.topics.keys().any(is_former);
        let most_ms = match (relay, REDIAL_SOON) {
            (true, (first, soon_ms)) if failures <= first => soon_ms,
            (true, _) => REDIAL_RELAY_MS_MAX,
            (false, _) => REDIAL_PHONE_MS_MAX,
        };
        let wait_ms = (REDIAL_MS << (failures - 1).min(16)).min(most_ms);
        if relay && failures <= 2 {
            self.stirred.extend(self.topics.keys());
            self.stop_sparing(peer);
        }
        let wait_ms = wait_ms / 2 + env.rng.below(wait_ms / 2);
        env.arm(Timer::Dial(peer), wait_ms.min(left_ms.unwrap_or(wait_ms)));
    }

    /// Works out which peers the journal needs, dials those without a link, and opens it on the rest.
    pub(in crate::node) fn plan(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        let id = journal.id;
        if !self.online || !self.follows(env, id) {
            self.topics.get_mut(&id).into_iter().for_each(|topic| topic.wanted.clear());
            return Ok(());
        }
        if env.own_journal() == Some(id) {
            self.has_pending =
                journal.live_branches().any(|(tip, _)| !journal.root.settled.has(tip));
        }
        let topic = self.topics.entry(id).or_default();
        // A relay is forgotten when its link ends while no journal wants it.
        if topic.mailboxes.is_empty()
            || topic.mailboxes.iter().any(|key| !self.peers.contains_key(key))
        {
            topic.mailboxes.clear();
            if !env.is_draft(id) {
                env.keep_home(id);
            }
            env.mailboxes_of(id).into_iter().for_each(|relay| self.add_mailbox(id, relay));
        }
        self.confirm_home(env, id)?;
        if self.needs_no_plan(env, id) {
            return Ok(());
        }
        while let tried = &self.topics[&id].mailboxes
            && tried.iter().all(|mailbox| self.has_failed(*mailbox))
            && let Some(spare) = self.next_spare(env, id, tried)
        {
            self.add_mailbox(id, spare);
        }

        let topic = &self.topics[&id];
        let mut wanted = topic.mailboxes.clone();
        // A phone that its mailbox goes on denying can learn its fate only from the others.
        let is_denied = |it: &Channel| {
            let is_final = match it.trouble {
                Some(Cause::Denied) => !self.is_only_invited(env, id),
                trouble => matches!(trouble, Some(Cause::NoPass | Cause::Banned)),
            };
            is_final && !it.is_at_work() && it.due.is_none()
        };
        let is_unfit = |link| {
            topic.channels.iter().any(|it| it.link == link && (it.is_unfit() || is_denied(it)))
        };
        let failed = |key: &PeerKey| {
            self.peers.get(key).is_none_or(|peer| match peer.links.last() {
                Some(link) => is_unfit(*link),
                None => self.has_failed(*key),
            })
        };
        let is_stranded = wanted.iter().all(failed);
        let lacks_pass = topic.channels.iter().any(|it| it.trouble == Some(Cause::NoPass));
        let sources =
            if is_stranded && lacks_pass { self.pass_sources(env, id) } else { Vec::new() };
        for Contact { key, address } in sources {
            if !wanted.contains(&key) {
                self.peers.entry(key).or_default().address = address;
                wanted.push(key);
            }
        }
        let direct = match env.config.direct {
            Direct::Fallback => is_stranded,
            Direct::Always => true,
            Direct::Never => false,
        };
        // Any relay can hand over a newer list, in which the journal has other mailboxes.
        if is_stranded
            && !env.config.spare_relays.is_empty()
            && let Some(relay) = self.next_listed(env, id, &wanted)
        {
            self.dial_once(env, relay);
        }
        if direct {
            for Contact { key, address } in self.phones(env, journal)? {
                if !wanted.contains(&key)
                    && address.is_some()
                    && key.0 != env.vault.phone().public()
                {
                    self.peers.entry(key).or_default().address = address;
                    wanted.push(key);
                }
            }
        }
        for key in &wanted {
            match self.peers.get(key).and_then(|peer| peer.links.last().copied()) {
                Some(link) => {
                    self.note_reached(env, id, *key)?;
                    self.open_channel(env, journal, link)?
                }
                None if env.timers.is_armed(Timer::Dial(*key)) => {}
                None => self.dial(env, *key),
            }
        }
        self.topics.entry(id).or_default().wanted = wanted;
        self.renew_hope(env, journal)
    }

    /// Whether the journal wants only listed mailboxes, and has asked each on its only link with no trouble.
    fn needs_no_plan(&self, env: &Env, id: JournalId) -> bool {
        let topic = &self.topics[&id];
        let is_served = |key: &PeerKey| {
            let Some([link]) = self.peers.get(key).map(|peer| &peer.links[..]) else {
                return false;
            };
            let channel = topic.channels.iter().find(|it| it.link == *link);
            channel.is_some_and(|it| !it.is_unasked() && !it.is_unfit() && it.trouble.is_none())
        };
        env.config.direct != Direct::Always
            && (!topic.wanted.is_empty() && topic.wanted == topic.mailboxes)
            && topic.mailboxes.iter().all(is_served)
            && env.vault.record(id).is_ok_and(|record| record.mailboxes.is_empty())
    }

    /// Compares the journal again with every peer, because this phone's own part in it changed.
    pub(in crate::node) fn reopen_all(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        self.review_access(env, journal)?;
        self.doubt_all(journal.id);
        env.due.insert(journal.id);
        Ok(())
    }

    pub(in crate::node) fn redial(&mut self, env: &mut Env, peer: PeerKey) {
        let is_sought = self.peers.get(&peer).is_some_and(|it| it.tries.is_sought());
        if is_sought || !self.wanting(peer).is_empty() {
            self.dial(env, peer);
        }
    }

    pub(in crate::node) fn connected(&mut self, env: &mut Env, link: LinkId, peer: PeerKey) {
        let wanting = self.wanting(peer);
        let state = self.peers.entry(peer).or_default();
        state.links.push(link);
        state.round.note_link();
        state.tries.is_found = true;
        // Whatever a relay has for a phone that only called, such as a list, comes before its answer.
        if std::mem::take(&mut state.dialling)
            && wanting.is_empty()
            && let Some(state) = self.links.get_mut(&link)
        {
            state.session.await_confirmation(Awaits::Now, env.now.monotonic_ms);
        }
        self.seek(env, link, JournalId::default());
        self.stirred.extend(wanting);
    }

    /// Makes sure that the peer on `link` is asked about the journal in this wake.
    fn open_channel(&mut self, env: &mut Env, journal: &Journal, link: LinkId) -> Result<()> {
        if !self.join(env, journal, link)? {
            env.arm(Timer::Due(journal.id), BUSY_MS.into());
        } else if let Some(channel) = self.channel(journal.id, link).filter(|it| it.is_unasked()) {
            channel.expect(0, false);
            if channel.is_mailbox() && env.own_journal() == Some(journal.id) {
                self.give_pending(env, journal, link)?;
            }
        }
        Ok(())
    }

    /// `worked` says whether the peer sent anything on the link.
    pub(super) fn disconnected(
        &mut self,
        env: &mut Env,
        link: LinkId,
        peer: PeerKey,
        worked: bool,
    ) {
        let wanting = self.wanting(peer);
        let Some(state) = self.peers.get_mut(&peer) else { return };
        state.links.retain(|other| *other != link);
        state.failures = if worked { 0 } else { state.failures };
        if state.links.is_empty() && wanting.is_empty() {
            self.peers.remove(&peer);
        } else if state.links.is_empty() {
            state.round = Round::default();
            self.count_failure(env, peer);
        }
        self.stirred.extend(wanting);
    }

    /// Ends a link, which alone stops what its peer has queued, and dials again at once. The peer
    /// has not failed.
    pub(in crate::node) fn reconnect(&mut self, env: &mut Env, link: LinkId) {
        let Some(peer) = self.links.get(&link).map(|link| link.session.peer) else { return };
        let round = self.peers.get(&peer).map(|state| state.round).unwrap_or_default();
        self.close_link(env, link);
        if let Some(state) = self.peers.get_mut(&peer) {
            (state.failures, state.evidence.failures, state.round) = (0, 0, round);
            env.arm(Timer::Dial(peer), 0);
        }
    }

    /// Ends a link whose peer said `busy`, and dials again no sooner than it asked.
    pub(in crate::node) fn back_off(&mut self, env: &mut Env, link: LinkId, retry_ms: u64) {
        let Some(peer) = self.links.get(&link).map(|link| link.session.peer) else { return };
        self.close_link(env, link);
        self.leave_alone(env, peer, retry_ms);
    }

    /// Ends a link whose relay is cut off from its service. The runtime dials another address next. All
    /// may say the same, so this counts as one more failed dial, or as the first if the link had served.
    pub(in crate::node) fn go_elsewhere(&mut self, env: &mut Env, link: LinkId) {
        let Some(peer) = self.links.get(&link).map(|link| link.session.peer) else { return };
        let has_served = self.has_served(env, link);
        let failures =
            self.peers.get(&peer).filter(|_| !has_served).map_or(0, |state| state.failures);
        self.close_link(env, link);
        if let Some(state) = self.peers.get_mut(&peer).filter(|it| it.links.is_empty()) {
            (state.failures, state.evidence.fault) = (failures, Some(Cause::Busy));
            env.timers.cancel(Timer::Dial(peer));
            self.count_failure(env, peer);
        }
    }

    /// Whether the link has lasted a while and had an answer, or has lasted longer than any wait for a dial.
    fn has_served(&self, env: &Env, link: LinkId) -> bool {
        let Some(state) = self.links.get(&link) else { return false };
        let is_answered = |id: &JournalId| {
            let mut channels = self.topics.get(id).into_iter().flat_map(|topic| &topic.channels);
            channels.any(|it| {
                it.link == link && !it.is_unasked() && !it.is_at_work() && it.trouble.is_none()
            })
        };
        let age_ms = env.now.monotonic_ms.saturating_sub(state.up_ms);
        age_ms >= REDIAL_RELAY_MS_MAX
            || (age_ms >= REDIAL_MS && state.journals.iter().any(is_answered))
    }

    pub(in crate::node) fn leave_alone(&mut self, env: &mut Env, peer: PeerKey, retry_ms: u64) {
        if let Some(state) = self.peers.get_mut(&peer) {
            (state.evidence.fault, state.tries.is_found) = (Some(Cause::Busy), true);
            env.timers.cancel(Timer::Dial(peer));
            let wait_ms = retry_ms.clamp(REDIAL_MS, REDIAL_PHONE_MS_MAX);
            let wait_ms = wait_ms + env.rng.below(2 * wait_ms);
            env.arm(Timer::Dial(peer), wait_ms);
        }
    }

    /// Gives each peer without a link a new chance at once, unless it asked to be left alone.
    pub(in crate::node) fn dial_afresh(&mut self, env: &mut Env) {
        let mut unlinked = Vec::new();
        for (key, peer) in &mut self.peers {
            if peer.links.is_empty() && peer.evidence.fault == Some(Cause::Busy) {
                peer.evidence.has_answered = true;
            } else {
                peer.tries.begin_wake(!peer.links.is_empty());
                peer.evidence = PeerEvidence::default();
                unlinked.extend(peer.links.is_empty().then_some(*key));
            }
        }
        unlinked.into_iter().for_each(|peer| env.arm(Timer::Dial(peer), 0));
    }

    /// Dials a relay that no journal may want, unless it must be left alone for now. The wake goes
    /// on until the relay is found or has failed at `address`.
    pub(super) fn dial_once(&mut self, env: &mut Env, Contact { key, address }: Contact) {
        let state = self.peers.entry(key).or_default();
        state.tries.asked.extend(address.clone());
        state.address = address;
        if !env.timers.is_armed(Timer::Dial(key)) {
            self.dial(env, key);
        }
    }

    /// Whether `peer` has no link, and its last dial failed. A service gets a second one first, since
    /// another of its relays will most likely answer.
    pub(super) fn has_failed(&self, peer: PeerKey) -> bool {
        self.peers.get(&peer).is_some_and(|it| {
            let is_service =
                || Contact { key: peer, address: it.address.clone() }.addresses().count() > 1;
            it.links.is_empty() && it.failures > u32::from(is_service())
        })
    }

    fn add_mailbox(&mut self, id: JournalId, Contact { key, address }: Contact) {
        self.topics.entry(id).or_default().mailboxes.push(key);
        self.peers.entry(key).or_default().address = address;
    }

    fn dial(&mut self, env: &mut Env, key: PeerKey) {
        if let Some(peer) = self.peers.get_mut(&key)
            && peer.links.is_empty()
            && !std::mem::replace(&mut peer.dialling, true)
        {
            let address = self.address_of(env, key);
            self.peers.entry(key).or_default().tries.dialled = address.clone();
            env.outputs.push(Output::Dial(Contact { key, address }));
        }
    }

    pub(in crate::node) fn wanting(&self, peer: PeerKey) -> Vec<JournalId> {
        let topics = self.topics.iter().filter(|(_, topic)| topic.wanted.contains(&peer));
        topics.map(|(id, _)| *id).collect()
    }

    /// Every phone that holds the journal, or is about to.
    fn phones(&mut self, env: &mut Env, journal: &Journal) -> Result<Vec<Contact>> {
        let poll = journal.poll(&mut env.rows)?;
        let record = env.vault.record(journal.id)?;
        let mut seats: Vec<_> = record.requested_seats().collect();
        seats.extend(journal.epoch.leavers.iter().filter(|_| !journal.root.leavers_free));
        for proposal in poll.proposals.values() {
            match &proposal.motion {
                Motion::Recover(request) => seats.push(&request.seat),
                Motion::Change { change: Change::Deal { circle, .. }, .. } => {
                    seats.extend(&circle.guardians)
                }
                Motion::Change { .. } => {}
            }
        }
        let known = seats.into_iter().map(|seat| env.first_card(journal.id, seat).contact);
        let known: Vec<_> = known.chain(record.contacts.iter().cloned()).collect();
        Ok([env.contacts(journal)?, known].concat())
    }
}
