//! Handing statements to a journal that this phone may not read.
//!
//! They go to every address of the journal's mailboxes at once, and to its phones if a mailbox is at
//! none of them. Their signatures are the check, so they need no channel, and they are no secret.
//! An errand's connection carries nothing else, so a false address gains nothing by answering.

use std::collections::{BTreeMap, BTreeSet};

use super::Net;
use crate::limits::{
    DEVICES_MAX, ERRAND_CONTACTS_FULL, ERRAND_STATEMENTS_FULL, HOLDERS_MAX, MAILBOXES_MAX,
};
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::statement::Statement;
use crate::sync::Session;
use crate::wire::{Awaits, Message};
use crate::{Contact, Direct, Hash, Invitation, JournalId, Output, PeerKey, mailboxes};

/// The first wait before failed errands are tried again. It doubles each time.
const RETRY_MS: u64 = 1_000;

/// The errands of this wake.
#[derive(Default)]
pub(in crate::node) struct Errands {
    /// What the caller knows them by.
    pub round: Option<(u64, u64)>,
    begun: Vec<Errand>,
    /// The connections that the runtime has yet to report on.
    running: Vec<Contact>,
    reached: BTreeSet<PeerKey>,
    /// Those that failed, and when to try them again. The wake does not last for that.
    failed: BTreeSet<Contact>,
    retry_ms: Option<u64>,
    retries: u32,
    /// The list of relays that each of the own journal's mailboxes has handed over, unchecked.
    lists: BTreeMap<PeerKey, Vec<Contact>>,
}

/// As many errands as one wake takes.
#[derive(Default)]
pub(in crate::node) struct Load {
    errands: Vec<Errand>,
    contacts: BTreeSet<Contact>,
    statements: usize,
}

struct Errand {
    journal: JournalId,
    statements: Vec<Statement>,
    peers: Vec<Contact>,
    /// Who gets them too if one of those cannot be reached.
    fallback: Vec<Contact>,
}

/// For each contact, what it is to get, with no statement twice.
type Parcels = BTreeMap<Contact, BTreeMap<(JournalId, Hash), Statement>>;

impl Errands {
    pub fn is_idle(&self) -> bool {
        self.running.iter().all(|peer| self.failed.contains(peer))
    }
}

impl Load {
    pub fn is_full(&self) -> bool {
        self.contacts.len() >= ERRAND_CONTACTS_FULL || self.statements >= ERRAND_STATEMENTS_FULL
    }
}

impl Net {
    /// Adds the errand of taking `statements` to the journal that `invitation` leads to.
    pub(in crate::node) fn add_errand(
        &self,
        env: &Env,
        load: &mut Load,
        (statements, invitation): (Vec<Statement>, Invitation),
    ) {
        let Invitation { journal, contacts: mut fallback, mailboxes: mut noted, .. } = invitation;
        noted.truncate(MAILBOXES_MAX);
        // A phone that came with other relays may know of the present ones only through its own journal.
        let record = env.own_journal().and_then(|id| env.vault.records().get(&id));
        let named = record.into_iter().flat_map(|it| {
            let unlisted = it.home.mailboxes.iter().filter(|it| !self.is_own_relay(env, it.key));
            it.mailboxes.iter().chain(unlisted)
        });
        let (config, own) = (&env.config, env.vault.phone().public());
        let listed = mailboxes(&journal.0, &config.relays, config.mailboxes);
        let mut peers = BTreeSet::new();
        let heard =
            self.errands.lists.values().flat_map(|it| mailboxes(&journal.0, it, config.mailboxes));
        for relay in listed.into_iter().chain(heard).chain(named).chain(&noted) {
            let at = |address: &str| Contact { key: relay.key, address: Some(address.into()) };
            peers.extend(self.addresses_of(env, relay.key).into_iter().map(at));
            peers.insert(relay.clone());
        }
        fallback.retain(|phone| config.direct != Direct::Never && phone.key.0 != own);
        fallback.truncate(DEVICES_MAX + HOLDERS_MAX);
        if peers.is_empty() || config.direct == Direct::Always {
            peers.extend(fallback.drain(..));
        }
        load.statements += statements.len() * (peers.len() + fallback.len());
        load.contacts.extend(peers.iter().chain(&fallback).cloned());
        load.errands.push(Errand { journal, statements, peers: Vec::from_iter(peers), fallback });
    }

    /// Has the errands made again with the list of `relays` that `peer` has, if that is a mailbox of this
    /// phone's own journal.
    pub(in crate::node) fn hear_of_relays(
        &mut self,
        env: &mut Env,
        peer: PeerKey,
        relays: Vec<Contact>,
    ) {
        let Some(topic) = env.own_journal().and_then(|id| self.topics.get(&id)) else { return };
        let Errands { lists, round, .. } = &mut self.errands;
        lists.retain(|key, _| topic.mailboxes.contains(key));
        if topic.mailboxes.contains(&peer) && lists.get(&peer) != Some(&relays) {
            lists.insert(peer, relays);
            env.due.extend(round.take().and(env.own_journal()));
        }
    }

    /// Replaces the errands.
    pub(in crate::node) fn begin_errands(&mut self, env: &mut Env, round: (u64, u64), load: Load) {
        let mut parcels = Parcels::new();
        load.errands.iter().for_each(|errand| errand.pack(errand.peers.iter(), &mut parcels));
        let Errands { running, lists, .. } = std::mem::take(&mut self.errands);
        self.errands = Errands {
            round: Some(round),
            begun: load.errands,
            running,
            lists,
            ..Errands::default()
        };
        self.send_parcels(env, parcels);
    }

    /// Turns to the phones of the journals for which `peer` was at none of its addresses.
    pub(in crate::node) fn end_errand(&mut self, env: &mut Env, peer: &Contact, is_reached: bool) {
        let Errands { begun, running, reached, failed, retry_ms, retries, .. } = &mut self.errands;
        let Some(index) = running.iter().position(|it| it == peer) else { return };
        running.swap_remove(index);
        reached.extend(is_reached.then_some(peer.key));
        failed.extend((!is_reached).then(|| peer.clone()));
        if reached.contains(&peer.key) || running.iter().any(|it| it.key == peer.key) {
            return;
        }
        if let (None, Some(own)) = (&retry_ms, env.own_journal()) {
            *retry_ms = Some(env.now.monotonic_ms + (RETRY_MS << (*retries).min(16)));
            env.due.insert(own);
        }
        let mut parcels = Parcels::new();
        for errand in begun.iter_mut().filter(|it| it.peers.iter().any(|it| it.key == peer.key)) {
            errand.pack(errand.fallback.iter(), &mut parcels);
            errand.peers.append(&mut errand.fallback);
        }
        self.send_parcels(env, parcels);
    }

    /// Tries again the peers that were at none of their addresses, now or when journal `own` is next due.
    pub(in crate::node) fn retry_errands(&mut self, env: &mut Env, own: JournalId) {
        let Errands { begun, running, reached, failed, retry_ms, retries, .. } = &mut self.errands;
        let Some(at_ms) = *retry_ms else { return };
        if at_ms > env.now.monotonic_ms {
            return env.arm(Timer::Due(own), at_ms - env.now.monotonic_ms);
        }
        (*retry_ms, *retries) = (None, *retries + 1);
        let is_open = |peer: &&Contact| {
            failed.contains(peer) && !reached.contains(&peer.key) && !running.contains(peer)
        };
        let mut parcels = Parcels::new();
        begun.iter().for_each(|it| it.pack(it.peers.iter().filter(is_open), &mut parcels));
        self.send_parcels(env, parcels);
    }

    fn send_parcels(&mut self, env: &mut Env, parcels: Parcels) {
        let now_ms = env.now.monotonic_ms;
        for (peer, statements) in parcels {
            // A relay takes a second link for a sign that the first has died.
            let is_there = self.address_of(env, peer.key).is_none_or(|it| Some(it) == peer.address);
            let mut links = self.links.values_mut().map(|link| &mut link.session);
            let link = links.find(|session| is_there && session.peer == peer.key);
            let write = |session: &mut Session| {
                for ((journal, _), statement) in statements {
                    session.send(journal, &Message::Disown(statement));
                }
                session.await_confirmation(Awaits::Now, now_ms);
            };
            if let Some(session) = link {
                write(session);
                self.errands.reached.insert(peer.key);
            } else {
                let mut session = Session::new(peer.key, &self.gate, &env.config.limits, now_ms);
                write(&mut session);
                self.errands.running.push(peer.clone());
                let frames = session.take_frames(now_ms, &mut env.counters);
                env.outputs.push(Output::Errand(peer, frames));
            }
        }
    }
}

impl Errand {
    fn pack<'a>(&self, peers: impl Iterator<Item = &'a Contact>, parcels: &mut Parcels) {
        for peer in peers.filter(|_| !self.statements.is_empty()) {
            let named =
                |it: &Statement| ((self.journal, Hash::of("kinfold 1 errand", it)), it.clone());
            parcels.entry(peer.clone()).or_default().extend(self.statements.iter().map(named));
        }
    }
}
