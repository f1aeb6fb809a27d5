//! Which relays keep a journal's mailboxes, as far as this phone knows.
//!
//! Usually all phones of an app have one list, and rank it alike. But a new phone may have been
//! given another list, so invitations and recovery links name the mailboxes too. And all relays of a
//! signed list may be gone before a phone has heard of the next, so it keeps the app's as spares.

use super::Net;
use crate::limits::MAILBOXES_MAX;
use crate::node::Env;
use crate::node::env::journal_home::JournalHome;
use crate::token::NamedHome;
use crate::{Contact, JournalId, LinkId, PeerKey, Result, Turns, mailboxes};

impl Net {
    /// Takes in the mailboxes that a token has `named`, and its word on which are the home.
    pub(in crate::node) fn learn_mailboxes(
        &mut self,
        env: &mut Env,
        id: JournalId,
        (named, word): (&[Contact], &NamedHome),
    ) -> Result<()> {
        env.keep_home(id);
        let NamedHome { mailboxes, certainty, operator } = *word;
        let mailboxes = Vec::from_iter(named.iter().take(mailboxes.into()).cloned());
        let told = match mailboxes.is_empty() {
            true => JournalHome::guess(named.iter().cloned()),
            false => JournalHome { mailboxes, certainty, is_ours: false, operator },
        };
        if env.vault.record(id)?.home.yields_to(&told) {
            env.set_home(id, told)?;
            self.pick_mailboxes_again(env, id);
        }
        self.add_mailboxes(env, id, named)
    }

    /// After a move, works out afresh which relays are this app's own.
    pub(in crate::node) fn settle_in(&mut self, env: &mut Env, id: JournalId) -> Result<()> {
        let came = env.vault.record(id)?.home.clone();
        env.set_home(id, JournalHome { is_ours: false, ..came })?;
        self.add_mailboxes(env, id, &[])
    }

    fn pick_mailboxes_again(&mut self, env: &mut Env, id: JournalId) {
        self.topics.get_mut(&id).into_iter().for_each(|topic| topic.mailboxes.clear());
        env.due.insert(id);
    }

    /// Keeps those of a token's mailboxes that this phone would not dial anyway. Only later tokens
    /// displace them: failed dials cannot tell a relay that is gone from an outage.
    fn add_mailboxes(&mut self, env: &mut Env, id: JournalId, named: &[Contact]) -> Result<()> {
        let (listed, record) = (env.listed_mailboxes(id), env.vault.record(id)?);
        let mut kept: Vec<Contact> = Vec::new();
        // A token's address for a relay takes the place of an earlier token's.
        let has_moved =
            |old: &Contact| named.iter().any(|it| it.key == old.key && !listed.contains(it));
        for relay in named.iter().chain(record.mailboxes.iter().filter(|old| !has_moved(old))) {
            if kept.len() < MAILBOXES_MAX && !listed.contains(relay) && !kept.contains(relay) {
                kept.push(relay.clone());
            }
        }
        // Anyone can write a token, so none may cut this phone off from a mailbox that has worked.
        for relay in record.reached.iter().filter(|it| record.mailboxes.contains(it)) {
            kept.extend((!kept.contains(relay)).then(|| relay.clone()));
        }
        if kept != record.mailboxes {
            env.vault.record_mut(id)?.learn_mailboxes(kept);
            self.pick_mailboxes_again(env, id);
        }
        Ok(())
    }

    /// Notes where a relay that a token named has given a link. That takes the place of its own earlier
    /// address, or if need be of a relay that has failed, but never of one that may still work.
    ///
    /// A link at the listed address does not outdate a token's: after a move, both work for a while.
    pub(super) fn note_reached(
        &mut self,
        env: &mut Env,
        id: JournalId,
        key: PeerKey,
    ) -> Result<()> {
        let record = env.vault.record(id)?;
        let is_named = |key| record.mailboxes.iter().any(|it| it.key == key);
        if !is_named(key) {
            return Ok(());
        }
        let (listed, relay) =
            (env.listed_mailboxes(id), Contact { key, address: self.address_of(env, key) });
        let is_known = |it: &Contact| record.mailboxes.contains(it) || listed.contains(it);
        if record.reached.contains(&relay) || !is_known(&relay) {
            return Ok(());
        }
        let mut reached = record.reached.clone();
        reached.retain(|old| old.key != key && is_named(old.key) && is_known(old));
        let is_full = |reached: &[Contact]| {
            reached.iter().filter(|it| !listed.contains(it)).count() >= MAILBOXES_MAX
        };
        if is_full(&reached) {
            reached.retain(|old| !self.has_failed(old.key));
        }
        if !is_full(&reached) || listed.contains(&relay) {
            reached.push(relay);
            env.vault.record_mut(id)?.note_reached(reached);
        }
        Ok(())
    }

    /// The spare to try next for journal `id`, whose mailboxes so far are `tried`.
    pub(super) fn next_spare(
        &self,
        env: &Env,
        id: JournalId,
        tried: &[PeerKey],
    ) -> Option<Contact> {
        let spares = &env.config.spare_relays;
        let is_new = |spare: &&Contact| {
            !tried.contains(&spare.key) && env.config.relays.iter().all(|it| it.key != spare.key)
        };
        mailboxes(&id.0, spares, spares.len()).into_iter().find(is_new).cloned()
    }

    /// The listed relay to ask for a newer list, while the mailboxes in `tried` cannot be reached.
    pub(super) fn next_listed(
        &self,
        env: &Env,
        id: JournalId,
        tried: &[PeerKey],
    ) -> Option<Contact> {
        let ranked = mailboxes(&id.0, &env.config.relays, MAILBOXES_MAX + env.config.mailboxes);
        ranked.into_iter().find(|it| !tried.contains(&it.key) && !self.has_failed(it.key)).cloned()
    }

    /// Whether the app or its operator has named `peer` as a relay.
    pub(super) fn is_own_relay(&self, env: &Env, peer: PeerKey) -> bool {
        self.own_relays(env).any(|relay| relay.key == peer)
    }

    pub(super) fn own_relays<'a>(
        &self,
        env: &'a Env,
    ) -> impl Iterator<Item = &'a Contact> + use<'a> {
        env.config.relays.iter().chain(&env.config.spare_relays)
    }

    /// Whether `peer` is a relay for journal `id`, if only on the word of a token or a mailbox.
    pub(super) fn is_relay_of(&self, env: &Env, id: JournalId, peer: PeerKey) -> bool {
        let named = env.vault.records().get(&id).into_iter().flat_map(|it| &it.mailboxes);
        self.is_own_relay(env, peer)
            || env.home_of(id).any(|key| key == peer)
            || named.chain(self.former_relays(id)).any(|relay| relay.key == peer)
    }

    /// Whether `peer` is a relay for any journal.
    pub(in crate::node) fn is_mailbox(&self, env: &Env, peer: PeerKey) -> bool {
        self.is_own_relay(env, peer) || self.topics.values().any(|it| it.mailboxes.contains(&peer))
    }

    /// Where the relay on `link` stands among those that may push this phone. Only the mailboxes of
    /// its journals know what waits for it, so a turn would be lost on any other.
    pub(super) fn turns_of(&self, env: &Env, link: LinkId) -> Option<Turns> {
        let (listed, peer) = (&env.config.relays, self.links.get(&link)?.session.peer);
        let is_used = |key: &PeerKey| self.topics.values().any(|it| it.mailboxes.contains(key));
        let used = Vec::from_iter(listed.iter().map(|relay| relay.key).filter(is_used));
        (used.len() < listed.len() && used.contains(&peer)).then(|| Turns::among(peer, &used))
    }
}
