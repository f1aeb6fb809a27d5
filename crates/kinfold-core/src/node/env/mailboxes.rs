//! The relays that keep a journal's mailboxes: its home, those that tokens have added, and those of
//! this phone's list.

use super::Env;
use crate::limits::MAILBOXES_MAX;
use crate::node::env::journal_home::JournalHome;
use crate::token::{Certainty, NamedHome};
use crate::{Contact, JournalId, PeerKey, Result, mailboxes};

impl Env {
    /// The relays of the journal's home, as last [kept](Self::keep_home).
    pub fn home_of(&self, id: JournalId) -> impl Iterator<Item = PeerKey> {
        self.vault.records().get(&id).into_iter().flat_map(|record| record.home.keys())
    }

    /// Notes in the vault what the present list makes of the journal's home. The phone stops dialling
    /// the relays that the home has left.
    pub fn keep_home(&mut self, id: JournalId) {
        let home = self.present_home(id);
        if self.vault.record(id).is_ok_and(|it| it.home != home)
            && let Ok(record) = self.vault.record_mut(id)
        {
            record.move_home(home);
        }
    }

    pub fn set_home(&mut self, id: JournalId, home: JournalHome) -> Result<()> {
        let home = home.under_list(id, &self.config);
        if home != self.vault.record(id)?.home {
            self.vault.record_mut(id)?.choose_home(home);
        }
        Ok(())
    }

    /// All mailboxes of journal `id`, the home's first.
    pub fn mailboxes_of(&self, id: JournalId) -> Vec<Contact> {
        let (home, listed) = (self.present_home(id), self.listed_mailboxes(id));
        let added = self.vault.records().get(&id).map_or(&[][..], |it| &it.mailboxes);
        let mut all: Vec<Contact> = Vec::new();
        for relay in home.mailboxes.iter().chain(added).chain(&listed) {
            if all.iter().all(|it| it.key != relay.key) {
                let newest = listed.iter().chain(added).find(|it| it.key == relay.key);
                all.push(newest.unwrap_or(relay).clone());
            }
        }
        all
    }

    /// The mailboxes for a token to name, and the home among them.
    pub fn mailboxes_to_name(&self, id: JournalId) -> (Vec<Contact>, NamedHome) {
        let (mut all, home) = (self.mailboxes_of(id), self.present_home(id));
        // Those of earlier tokens may all be gone, so the last place is for one of this phone's list.
        let first = self.listed_mailboxes(id).into_iter().find(Contact::is_dialable);
        if let Some(at) = all.iter().position(|it| Some(it) == first.as_ref())
            && at >= MAILBOXES_MAX
        {
            all.swap(at, MAILBOXES_MAX - 1);
        }
        // Then the other addresses of the same relays, unless the first one has worked.
        if let Some(record) = self.vault.records().get(&id) {
            for relay in record.mailboxes.iter().chain(&home.mailboxes) {
                let works = |it: &Contact| it.key == relay.key && record.reached.contains(it);
                let is_spare = all.contains(relay) || all.iter().any(works);
                all.extend((!is_spare).then(|| relay.clone()));
            }
        }
        all.retain(Contact::is_dialable);
        all.truncate(MAILBOXES_MAX);
        let mailboxes = all
            .iter()
            .enumerate()
            .take_while(|(at, it)| *at < home.mailboxes.len() && home.has(it.key));
        let (mailboxes, JournalHome { certainty, operator, .. }) = (mailboxes.count() as u8, home);
        (all, NamedHome { mailboxes, certainty, operator })
    }

    pub fn listed_mailboxes(&self, id: JournalId) -> Vec<Contact> {
        mailboxes(&id.0, &self.config.relays, self.config.mailboxes).into_iter().cloned().collect()
    }

    fn present_home(&self, id: JournalId) -> JournalHome {
        let record = self.vault.records().get(&id);
        let mut home = record.map(|record| record.home.clone()).unwrap_or_default();
        if record.is_some_and(|record| record.founding.is_some()) {
            home.certainty = Certainty::Chosen;
        }
        home.under_list(id, &self.config)
    }
}
