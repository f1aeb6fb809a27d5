//! Which of a relay's addresses a phone dials.
//!
//! A relay keeps its key when it moves, and any of the signed list, the app and a token may be the
//! one that knows where it is. But anyone can write a token, so its address is dialled last, and only
//! if the relay seems to have left the phone's own. One that takes a call and hangs up has not been
//! left: that is what a load balancer does while its relay restarts.
//!
//! A wake does not give up on a relay that it needs until each of its addresses has failed.

use std::collections::BTreeSet;

use super::Net;
use crate::node::Env;
use crate::{Contact, PeerKey};

/// How long a relay's own address may hang up before a token's is tried.
const HANGING_UP_MS: u64 = 10_000;

/// One peer's way through its addresses. A round tries each in turn, and fails when all have.
#[derive(Clone, Copy, Default)]
pub(in crate::node) struct Round {
    turn: usize,
    /// Since when the first address has hung up on every dial.
    hangs_up_ms: Option<u64>,
    /// The last round left out a token's address, which is due at this time.
    pub put_off_ms: Option<u64>,
}

impl Round {
    /// The round stays at the address that has given a link.
    pub fn note_link(&mut self) {
        *self = Self { turn: self.turn, ..Self::default() };
    }
}

/// Where the present wake has looked for one peer.
#[derive(Default)]
pub(in crate::node) struct Tries {
    /// The peer has given a link or said `busy`, so its other addresses do not matter.
    pub is_found: bool,
    /// The address of the last dial.
    pub dialled: Option<String>,
    /// Where a search for seats or for a newer list expects it.
    pub asked: BTreeSet<String>,
    failed: BTreeSet<String>,
}

impl Tries {
    pub fn begin_wake(&mut self, is_found: bool) {
        *self = Self { is_found, dialled: self.dialled.take(), ..Self::default() };
    }

    pub fn is_sought(&self) -> bool {
        self.asked.iter().any(|address| self.is_open(address))
    }

    /// Whether the peer may yet be found at `address`.
    fn is_open(&self, address: &str) -> bool {
        !self.is_found && !self.failed.contains(address)
    }
}

impl Net {
    pub(super) fn address_of(&self, env: &Env, peer: PeerKey) -> Option<String> {
        let (state, all) = (self.peers.get(&peer)?, self.addresses_of(env, peer));
        all.get(state.round.turn).or(all.first()).map(|address| address.to_string())
    }

    /// Moves on from an address that has failed. Returns whether the round has another.
    pub(super) fn next_address(&mut self, env: &mut Env, peer: PeerKey, has_hung_up: bool) -> bool {
        let Some(mut round) = self.peers.get(&peer).map(|it| it.round) else { return false };
        let (all, now_ms) = (self.addresses_of(env, peer), env.now.monotonic_ms);
        if round.turn == 0 {
            let hangs_up = has_hung_up && self.is_own_relay(env, peer);
            round.hangs_up_ms = hangs_up.then(|| round.hangs_up_ms.unwrap_or(now_ms));
        }
        let due_ms = round.hangs_up_ms.map(|it| it + HANGING_UP_MS).filter(|it| now_ms < *it);
        let may_dial = |turn: &usize| due_ms.is_none() || self.is_proven(env, peer, all[*turn]);
        let next = (round.turn + 1..all.len()).find(may_dial);
        if next.is_none() {
            round.put_off_ms = due_ms.filter(|_| !(0..all.len()).all(|turn| may_dial(&turn)));
        }
        round.turn = next.unwrap_or(0);
        let state = self.peers.entry(peer).or_default();
        state.round = round;
        state.tries.failed.extend(state.tries.dialled.take());
        next.is_some()
    }

    pub(super) fn addresses_of<'a>(&'a self, env: &'a Env, peer: PeerKey) -> Vec<&'a str> {
        let state = self.peers.get(&peer);
        let wanted = state.and_then(|state| state.address.as_deref());
        let asked = state.into_iter().flat_map(|state| &state.tries.asked).map(String::as_str);
        let records = env.vault.records().values();
        let named = records.flat_map(|it| it.mailboxes.iter().chain(&it.home.mailboxes));
        let mut all = Vec::new();
        for address in
            at(peer, self.own_relays(env)).chain(wanted).chain(at(peer, named)).chain(asked)
        {
            all.extend((!all.contains(&address)).then_some(address));
        }
        all
    }

    /// Whether `address` rests on more than a token's word: it is the phone's own, or gave the last link.
    fn is_proven(&self, env: &Env, peer: PeerKey, address: &str) -> bool {
        let reached = env.vault.records().values().flat_map(|record| &record.reached);
        at(peer, self.own_relays(env).chain(reached)).any(|it| it == address)
    }
}

fn at<'a>(peer: PeerKey, all: impl Iterator<Item = &'a Contact>) -> impl Iterator<Item = &'a str> {
    all.filter(move |relay| relay.key == peer).filter_map(|relay| relay.address.as_deref())
}
