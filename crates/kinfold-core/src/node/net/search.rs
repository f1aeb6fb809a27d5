//! Finding the seats that a stale vault has forgotten, and telling their owners (R15).
//!
//! A copy of a vault keeps the phone's key, but names no journal that the phone joined later. So
//! the phone asks every relay, and each peer that it meets, which seats name that key. It disowns
//! those that it cannot sign for. It stores nothing about them, because anyone can name its key.
//!
//! A phone that has erased the key of a seat which it may still get does the same, in that journal.

use super::Net;
use crate::limits::{REVOKING_DAYS, SEATINGS_MAX};
use crate::node::env::timers::Timer;
use crate::node::{DAY_S, Env};
use crate::statement::Statement;
use crate::sync::{PAGE_JOURNALS, disowning};
use crate::wire::{Message, Seating};
use crate::{JournalId, LinkId, Result};

/// The wait before a phone asks again in one wake. It grows by half each time.
const SEARCH_AGAIN_MS: u64 = 1_000;
const SEARCH_AGAIN_MS_MAX: u64 = 600_000;

impl Env {
    pub(in crate::node) fn is_searching(&self) -> bool {
        self.vault.is_searching() || self.disowned_journals().next().is_some()
    }

    /// The phone has erased a key that the owner of journal `id` may yet seat, so it tells her if she does.
    pub(in crate::node) fn disown_erased_keys(&mut self, id: JournalId) -> Result<()> {
        let until_s = self.end_of_wait(u64::from(REVOKING_DAYS) * DAY_S);
        self.vault.record_mut(id)?.disown_until(until_s);
        self.arm(Timer::Search, 0);
        Ok(())
    }

    fn disowned_journals(&self) -> impl Iterator<Item = JournalId> {
        let records = self.vault.records().iter();
        records.filter(|(_, it)| it.disowns(self.steady_s())).map(|(id, _)| *id)
    }
}

impl Net {
    /// Asks every peer, and dials each relay that has no link. The first answer may come too early:
    /// a relay may have been wiped, or an owner may have yet to use an acceptance.
    pub(in crate::node) fn search(&mut self, env: &mut Env) {
        if !env.is_searching() || !self.online {
            return;
        }
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.seek(env, link, JournalId::default());
        }
        let mut relays =
            Vec::from_iter(env.disowned_journals().flat_map(|it| env.mailboxes_of(it)));
        if !relays.is_empty() {
            env.vault.keep_clock();
        }
        if env.vault.is_searching() {
            relays.extend_from_slice(&env.config.relays);
        }
        relays.into_iter().for_each(|relay| self.dial_once(env, relay));
        let wait_ms = self.search_wait_ms.clamp(SEARCH_AGAIN_MS, SEARCH_AGAIN_MS_MAX);
        self.search_wait_ms = wait_ms + wait_ms / 2;
        env.arm(Timer::Search, wait_ms);
    }

    /// Asks a peer for this phone's seats in the journals from `from` on.
    pub(super) fn seek(&mut self, env: &mut Env, link: LinkId, from: JournalId) {
        if env.is_searching() && self.has_room_on(link) {
            self.send_confirmed(env, link, None, &Message::Seek(from));
        }
    }

    pub(in crate::node) fn on_found(
        &mut self,
        env: &mut Env,
        link: LinkId,
        seatings: &[Seating],
        next: Option<JournalId>,
    ) {
        if !env.is_searching() || !self.has_room_on(link) {
            return;
        }
        for seating in seatings.iter().take(PAGE_JOURNALS * SEATINGS_MAX) {
            self.disown(env, link, seating, 0);
        }
        match next {
            Some(next) => self.seek(env, link, next),
            None if env.vault.is_searching() => env.vault.count_search(env.steady_s()),
            None => {}
        }
    }

    /// It is always true that a key outside the vault will never sign, so the peer needs no trust.
    pub(in crate::node) fn disown(
        &mut self,
        env: &mut Env,
        link: LinkId,
        seating: &Seating,
        version: u64,
    ) {
        let record = env.vault.records().get(&seating.journal);
        let is_sought =
            env.vault.is_searching() || env.disowned_journals().any(|it| it == seating.journal);
        if is_sought && record.is_none_or(|it| !it.seats.contains(&seating.seat)) {
            let statement = Statement { version, ..disowning(seating) };
            let statement = statement.sign(seating.journal, env.vault.phone());
            self.send_confirmed(env, link, Some(seating.journal), &Message::Disown(statement));
        }
    }

    pub(in crate::node) fn has_room_on(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|state| !state.session.is_crowded())
    }
}
