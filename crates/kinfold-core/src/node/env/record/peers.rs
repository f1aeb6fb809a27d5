//! Whose journal a record is, and where its peers are.

use super::Record;
use crate::cards::CardKey;
use crate::limits::CONTACTS_MAX;
use crate::node::env::journal_home::JournalHome;
use crate::token::Certainty;
use crate::{Contact, IdentityId};

/// Names and cards.
impl Record {
    /// Anyone who has seen a token can write another. So a token says whose journal this is only
    /// to a phone that has no key in it yet, and only until the journal itself does.
    pub fn learn_from_token(
        &mut self,
        owner: &str,
        identity: Option<IdentityId>,
        contacts: &[Contact],
        card_key: &Option<CardKey>,
        is_seated: bool,
    ) {
        let it = &mut self.0;
        if it.seats.is_empty() {
            (it.owner, it.renamed) = (owner.into(), (0, 0));
        }
        if card_key.is_some() && !(is_seated && it.card_key.is_some()) {
            it.card_key.clone_from(card_key);
        }
        it.cards = 0;
        it.identity = it.identity.or(identity);
        it.contacts.retain(|known| contacts.iter().all(|contact| contact.key != known.key));
        it.contacts.splice(..0, contacts.iter().cloned());
        it.contacts.truncate(CONTACTS_MAX);
    }

    pub fn learn_card_key(&mut self, key: CardKey) {
        self.0.card_key = Some(key);
    }

    /// Takes the `contacts` from the cards with this `digest`.
    pub fn follow_cards(&mut self, contacts: Vec<Contact>, digest: u64) {
        (self.0.contacts, self.0.cards) = (contacts, digest);
    }

    /// This device is about to state the name that the owner has had from the start.
    pub fn confirm_first_name(&mut self) {
        self.0.renamed = (0, 1);
    }

    /// This device gives the owner a new name.
    pub fn rename_owner(&mut self, renamed: (u64, u64), name: String) {
        (self.0.renamed, self.0.owner) = (renamed, name);
    }

    /// Another device has stated the owner's name.
    pub fn learn_owner(&mut self, renamed: (u64, u64), name: String) {
        if name != self.owner {
            self.0.first_owner.get_or_insert_with(|| self.0.owner.clone());
        }
        self.rename_owner(renamed, name);
    }
}

/// Mailboxes.
impl Record {
    pub fn choose_home(&mut self, home: JournalHome) {
        self.0.home = home;
    }

    /// The phone stops dialling the relays that the home has left.
    pub fn move_home(&mut self, home: JournalHome) {
        for added in [&mut self.0.mailboxes, &mut self.0.reached] {
            added.retain(|relay| home.has(relay.key) || !self.0.home.has(relay.key));
        }
        self.choose_home(home);
    }

    /// Each of the home's mailboxes has shown that the members use it.
    pub fn confirm_home(&mut self) {
        self.0.home.certainty = Certainty::Sure;
    }

    /// A device uses `relay`, so this phone dials it whatever its app lists later.
    pub fn keep_mailbox(&mut self, relay: Contact) {
        self.0.mailboxes.push(relay);
    }

    /// A token or a parcel has named mailboxes, and these are the ones to dial from now on.
    pub fn learn_mailboxes(&mut self, mailboxes: Vec<Contact>) {
        self.0.mailboxes = mailboxes;
    }

    pub fn note_reached(&mut self, reached: Vec<Contact>) {
        self.0.reached = reached;
    }
}
