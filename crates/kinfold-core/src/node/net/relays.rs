//! Which relays keep a journal's mailboxes, as far as this phone knows.
//!
//! Usually all phones of an app have one list, and rank it alike. But a new phone may have been
//! given another list, so invitations and recovery links name the mailboxes too. And all relays of a
//! signed list may be gone before a phone has heard of the next, so it keeps the app's as spares.

use std::collections::BTreeSet;

use super::{Net, Topic};
use crate::node::Home;
use crate::node::home::mailboxes::MAILBOXES_MAX;
use crate::node::home::record::Record;
use crate::wire::Gap;
use crate::{Contact, JournalId, LinkId, PeerKey, Result, Turns, mailboxes};

/// Which of a phone's mailboxes for a journal the other members use. No spare is among them.
pub(super) struct Shared {
    pub surely: Vec<PeerKey>,
    pub possibly: Vec<PeerKey>,
}

impl Net {
    /// They use this phone's list, unless a token has named other relays, which have not said since that
    /// the journal has moved. A record leaves out the token's relays that were listed too, so if it has
    /// fewer than a full set, any listed one may be among them. A fallback counts only once all the
    /// others have moved.
    pub(super) fn shared_mailboxes(&self, home: &Home, id: JournalId, topic: &Topic) -> Shared {
        let listed = Vec::from_iter(home.listed_mailboxes(id).iter().map(|relay| relay.key));
        let has_moved = |key: &PeerKey| {
            topic.channels.iter().any(|it| it.reader.peer == *key && it.gap == Some(Gap::Moved))
        };
        let named = home.keeper.records().get(&id).into_iter().flat_map(|it| &it.mailboxes);
        let left = named
            .clone()
            .map(|it| it.key)
            .filter(has_moved)
            .filter(|it| !self.is_own_relay(home, *it));
        let left = Vec::from_iter(left.filter(|key| !home.is_fallback(id, *key)));
        let mut named = BTreeSet::from_iter(named.map(|it| it.key).filter(|key| !has_moved(key)));
        if named.iter().chain(&listed).any(|key| !has_moved(key) && !home.is_fallback(id, *key)) {
            named.retain(|key| !home.is_fallback(id, *key));
        }
        let others = Vec::from_iter(named.iter().copied().filter(|key| !listed.contains(key)));
        let mut possibly = match others.len() < home.config.mailboxes {
            true => [&others[..], &listed].concat(),
            false => Vec::from_iter(named.iter().copied()),
        };
        possibly.extend(topic.whereabouts.iter().flat_map(|it| &it.0));
        let surely = match others.is_empty() {
            // The list that has moved the journal may be none that this phone follows.
            true if !left.is_empty() => left,
            true => listed,
            false => {
                let also =
                    home.keeper.records().get(&id).into_iter().flat_map(|it| &it.also_shared);
                named.extend(also.filter(|key| listed.contains(key) && !has_moved(key)));
                Vec::from_iter(named)
            }
        };
        Shared { surely, possibly }
    }

    /// Keeps those of a token's mailboxes that this phone would not dial anyway. Only later tokens
    /// displace them: failed dials cannot tell a relay that is gone from an outage.
    pub(in crate::node) fn learn_mailboxes(
        &mut self,
        home: &mut Home,
        id: JournalId,
        named: &[Contact],
    ) -> Result<()> {
        let (listed, record) = (home.listed_mailboxes(id), home.keeper.record(id)?);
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
        // A token names the shared ones first. Once any token has, a relay stays among those.
        let first = Vec::from_iter(named.iter().take(home.config.mailboxes).map(|it| it.key));
        let was_first = |key: &PeerKey| {
            !record.fallbacks.contains(key) && record.mailboxes.iter().any(|it| it.key == *key)
        };
        let is_listed = |key: &PeerKey| listed.iter().any(|it| it.key == *key);
        let keys = kept.iter().map(|it| it.key);
        let fallbacks: Vec<_> =
            keys.filter(|key| !first.contains(key) && !was_first(key) && !is_listed(key)).collect();
        let is_mixed = !first.iter().all(is_listed);
        let also_shared =
            Vec::from_iter(first.iter().copied().filter(|it| is_mixed && is_listed(it)));
        if (&kept, &fallbacks, &also_shared)
            != (&record.mailboxes, &record.fallbacks, &record.also_shared)
        {
            let record = home.keeper.record_mut(id)?;
            record.delisted.retain(|key| kept.iter().any(|it| it.key == *key));
            (record.mailboxes, record.fallbacks, record.also_shared) =
                (kept, fallbacks, also_shared);
            self.topics.get_mut(&id).into_iter().for_each(|topic| topic.mailboxes.clear());
            home.due.insert(id);
        }
        self.keep_mailboxes(home, id)
    }

    /// Notes where a relay that a token named has given a link. That takes the place of its own earlier
    /// address, or if need be of a relay that has failed, but never of one that may still work.
    ///
    /// A link at the listed address does not outdate a token's: after a move, both work for a while.
    pub(super) fn note_reached(
        &mut self,
        home: &mut Home,
        id: JournalId,
        key: PeerKey,
    ) -> Result<()> {
        let record = home.keeper.record(id)?;
        let is_named = |key| record.mailboxes.iter().any(|it| it.key == key);
        if !is_named(key) {
            return Ok(());
        }
        let (listed, relay) =
            (home.listed_mailboxes(id), Contact { key, address: self.address_of(home, key) });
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
            home.keeper.record_mut(id)?.reached = reached;
        }
        Ok(())
    }

    /// Makes fallbacks of those of the tokens' relays that were on this phone's list `before`, and that
    /// its operator has taken off. They may soon be stopped, and would then pass for shared mailboxes.
    pub(in crate::node) fn note_retired(&mut self, home: &mut Home, before: &[Contact]) {
        let follows_operator = !home.config.spare_relays.is_empty();
        let retired = before.iter().map(|relay| relay.key);
        let retired = retired.filter(|key| home.config.relays.iter().all(|it| it.key != *key));
        for relay in Vec::from_iter(retired.filter(|_| follows_operator)) {
            for id in home.journals() {
                let names = |record: &Record| record.mailboxes.iter().any(|it| it.key == relay);
                if home.keeper.record(id).is_ok_and(names)
                    && !home.is_fallback(id, relay)
                    && let Ok(record) = home.keeper.record_mut(id)
                {
                    record.delisted.push(relay);
                }
            }
        }
    }

    /// Takes that back for a relay that has answered as the journal's mailbox all the same. The other
    /// members may follow another list.
    pub(super) fn note_serving(&mut self, home: &mut Home, id: JournalId, relay: PeerKey) {
        if home.keeper.record(id).is_ok_and(|record| record.delisted.contains(&relay))
            && let Ok(record) = home.keeper.record_mut(id)
        {
            record.delisted.retain(|key| *key != relay);
        }
    }

    /// The spare to try next for journal `id`, whose mailboxes so far are `tried`.
    pub(super) fn next_spare(
        &self,
        home: &Home,
        id: JournalId,
        tried: &[PeerKey],
    ) -> Option<Contact> {
        let spares = &home.config.spare_relays;
        let is_new = |spare: &&Contact| {
            !tried.contains(&spare.key) && home.config.relays.iter().all(|it| it.key != spare.key)
        };
        mailboxes(&id.0, spares, spares.len()).into_iter().find(is_new).cloned()
    }

    /// The listed relay to ask for a newer list, while the mailboxes in `tried` cannot be reached.
    pub(super) fn next_listed(
        &self,
        home: &Home,
        id: JournalId,
        tried: &[PeerKey],
    ) -> Option<Contact> {
        let ranked = mailboxes(&id.0, &home.config.relays, MAILBOXES_MAX + home.config.mailboxes);
        ranked.into_iter().find(|it| !tried.contains(&it.key) && !self.has_failed(it.key)).cloned()
    }

    /// Whether the app or its operator has named `peer` as a relay.
    pub(super) fn is_own_relay(&self, home: &Home, peer: PeerKey) -> bool {
        self.own_relays(home).any(|relay| relay.key == peer)
    }

    pub(super) fn own_relays<'a>(
        &self,
        home: &'a Home,
    ) -> impl Iterator<Item = &'a Contact> + use<'a> {
        home.config.relays.iter().chain(&home.config.spare_relays)
    }

    /// Whether `peer` is a relay for journal `id`, if only on the word of a token or a mailbox.
    pub(super) fn is_relay_of(&self, home: &Home, id: JournalId, peer: PeerKey) -> bool {
        let named = home.keeper.records().get(&id).into_iter().flat_map(|it| &it.mailboxes);
        self.is_own_relay(home, peer)
            || named.chain(self.former_relays(id)).any(|relay| relay.key == peer)
    }

    /// Whether `peer` is a relay for any journal.
    pub(in crate::node) fn is_mailbox(&self, home: &Home, peer: PeerKey) -> bool {
        self.is_own_relay(home, peer) || self.topics.values().any(|it| it.mailboxes.contains(&peer))
    }

    /// Where the relay on `link` stands among those that may push this phone. Only the mailboxes of
    /// its journals know what waits for it, so a turn would be lost on any other.
    pub(super) fn turns_of(&self, home: &Home, link: LinkId) -> Option<Turns> {
        let (listed, peer) = (&home.config.relays, self.links.get(&link)?.session.peer);
        let is_used = |key: &PeerKey| self.topics.values().any(|it| it.mailboxes.contains(key));
        let used = Vec::from_iter(listed.iter().map(|relay| relay.key).filter(is_used));
        (used.len() < listed.len() && used.contains(&peer)).then(|| Turns::among(peer, &used))
    }
}
