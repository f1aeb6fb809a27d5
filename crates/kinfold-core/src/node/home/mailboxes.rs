//! The relays that keep a journal's mailboxes, by this phone's list and by the tokens that it has had.

use super::Home;
use crate::{Contact, JournalId, PeerKey, mailboxes};

/// The most mailboxes that a token names, and that a phone keeps from tokens for one journal.
pub(in crate::node) const MAILBOXES_MAX: usize = 4;

impl Home {
    /// The mailboxes of journal `id`: those of this phone's list, and those that a token named. The
    /// ones that the members most likely share come first.
    pub fn mailboxes_of(&self, id: JournalId) -> Vec<Contact> {
        let mut all = self.listed_mailboxes(id);
        let named = self.keeper.records().get(&id).into_iter().flat_map(|it| &it.mailboxes);
        let mut others: Vec<Contact> = Vec::new();
        for relay in named {
            let is_new = all.iter().chain(&others).all(|it| it.key != relay.key);
            others.extend(is_new.then(|| relay.clone()));
        }
        all.splice(..0, others);
        all.sort_by_key(|relay| self.is_fallback(id, relay.key));
        all
    }

    pub fn is_fallback(&self, id: JournalId, relay: PeerKey) -> bool {
        self.keeper
            .records()
            .get(&id)
            .is_some_and(|it| it.fallbacks.contains(&relay) || it.delisted.contains(&relay))
    }

    /// The mailboxes for a token to name.
    pub fn mailboxes_to_name(&self, id: JournalId) -> Vec<Contact> {
        let mut all = self.mailboxes_of(id);
        // Those of earlier tokens may all be gone, so the last place is for one of this phone's list.
        let first = self.listed_mailboxes(id).into_iter().find(Contact::is_dialable);
        if let Some(at) = all.iter().position(|it| Some(it) == first.as_ref())
            && at >= MAILBOXES_MAX
        {
            all.swap(at, MAILBOXES_MAX - 1);
        }
        // Then the other addresses of the same relays, unless the first one has worked.
        if let Some(record) = self.keeper.records().get(&id) {
            for relay in &record.mailboxes {
                let works = |it: &Contact| it.key == relay.key && record.reached.contains(it);
                let is_spare = all.contains(relay) || all.iter().any(works);
                all.extend((!is_spare).then(|| relay.clone()));
            }
        }
        let dialable = all.into_iter().filter(Contact::is_dialable);
        dialable.take(MAILBOXES_MAX).collect()
    }

    pub fn listed_mailboxes(&self, id: JournalId) -> Vec<Contact> {
        mailboxes(&id.0, &self.config.relays, self.config.mailboxes).into_iter().cloned().collect()
    }
}
