//! A journal's home: the mailboxes that all its members dial, whatever relays their own apps list.
//!
//! Only the home's word counts for having caught up. This is the whole rule of when it changes, and
//! the model check drives this very code.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::token::{Certainty, OperatorTag};
use crate::wire::DeviceUse;
use crate::{Config, Contact, JournalId, PeerKey, mailboxes};

/// What one member knows of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JournalHome {
    pub mailboxes: Vec<Contact>,
    pub certainty: Certainty,
    /// Whether they are relays of this phone's own operator, whose signed lists it follows.
    pub is_ours: bool,
    pub operator: Option<OperatorTag>,
}

impl JournalHome {
    /// The guess that the first two of these relays are the home, as in earlier releases.
    pub fn guess(relays: impl IntoIterator<Item = Contact>) -> Self {
        let mut home = Self::default();
        for relay in relays {
            if !home.has(relay.key) && home.mailboxes.len() < Config::default().mailboxes {
                home.mailboxes.push(relay);
            }
        }
        home
    }

    pub fn has(&self, relay: PeerKey) -> bool {
        self.keys().any(|key| key == relay)
    }

    pub fn keys(&self) -> impl Iterator<Item = PeerKey> {
        self.mailboxes.iter().map(|relay| relay.key)
    }

    /// Whether the word of one of the phone's mailboxes counts, given what that says of a `device`.
    pub fn counts(&self, mailbox: PeerKey, device: DeviceUse) -> bool {
        let has_device = device == DeviceUse::Seen;
        match self.certainty {
            _ if self.rests_on_guess(device) => self.has(mailbox),
            Certainty::Guessed => has_device,
            Certainty::Chosen => has_device || self.has(mailbox),
            Certainty::Sure => self.has(mailbox),
        }
    }

    /// Whether neither the phone nor such a mailbox knows if that is the home. A wake then says so.
    pub fn rests_on_guess(&self, device: DeviceUse) -> bool {
        (self.certainty, device) == (Certainty::Guessed, DeviceUse::Unknown)
    }

    /// Its certainty, given which mailboxes have shown that the members use them.
    pub fn confirmed_by(&self, is_in_use: impl Fn(PeerKey) -> bool) -> Certainty {
        let is_sure = !self.mailboxes.is_empty() && self.keys().all(is_in_use);
        if is_sure { Certainty::Sure } else { self.certainty }
    }

    /// The home of journal `id` under the phone's present list. Only its own operator's signed list
    /// moves it. Any other list gives a first guess, and newer addresses.
    pub fn under_list(mut self, id: JournalId, config: &Config) -> Self {
        let operator = config.operator.map(OperatorTag::from);
        let own = |key| config.relays.iter().chain(&config.spare_relays).find(|it| it.key == key);
        self.is_ours |= match self.operator {
            Some(_) => self.operator == operator,
            None => self.keys().all(|key| own(key).is_some()),
        };
        if self.is_ours {
            self.operator = operator.or(self.operator);
        }
        if self.mailboxes.is_empty() || (self.is_ours && config.is_list_signed) {
            let listed = mailboxes(&id.0, &config.relays, config.mailboxes);
            self.mailboxes = listed.into_iter().cloned().collect();
        }
        if self.mailboxes.is_empty() {
            self.certainty = Certainty::Guessed;
        }
        for relay in &mut self.mailboxes {
            own(relay.key).into_iter().for_each(|listed| relay.clone_from(listed));
        }
        self
    }

    /// Whether the home that a token has `named` takes this one's place. Anyone can write a token, so
    /// it replaces only a home that is not sure, or whose operator's lists this phone cannot follow.
    pub fn yields_to(&self, named: &Self) -> bool {
        !named.mailboxes.is_empty()
            && named.certainty >= self.certainty
            && (self.certainty < Certainty::Sure || (named.operator.is_some() && !self.is_ours))
    }
}
