//! A guardian's word to the mailboxes of the home, and the warning that takes it back.
//!
//! `home/warnings.rs` says when it gives each, and `relay/refill/vouchers.rs` keeps them.

use super::Net;
use super::channel::Channel;
use crate::journal::Journal;
use crate::node::Home;
use crate::wire::{HomeTag, Message, Vouch};
use crate::{JournalId, LinkId, Result};

/// A warning of the end of an epoch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Warning {
    Open(u64),
    Taken(u64),
}

impl Warning {
    pub fn taken(self) -> Option<u64> {
        if let Self::Taken(epoch) = self { Some(epoch) } else { None }
    }
}

impl Net {
    /// Gives this guardian's word to each mailbox of the home that has asked for it.
    pub(in crate::node) fn vouch(&mut self, home: &mut Home, journal: &Journal) -> Result<()> {
        let (id, epoch) = (journal.id, journal.epoch.number);
        let is_asked = self.channels_of(id).any(|it| it.canvass.is_some() && is_home(home, id, it));
        if !is_asked || !home.begin_vouch(journal)? {
            return Ok(());
        }
        for link in self.links_home(home, id) {
            if let Some(term) = self.channel(id, link).and_then(|it| it.canvass.take()) {
                let vouch = Vouch { term, epoch, home: HomeTag::of(home.home_of(id)) };
                self.send_confirmed(home, link, Some(id), &Message::Vouch(vouch));
                // A repair may have cost it the row of an earlier warning.
                self.topics.entry(id).or_default().warning = None;
            }
        }
        Ok(())
    }

    pub(super) fn warn_home(&mut self, home: &mut Home, id: JournalId, epoch: u64) {
        let open = Warning::Open(epoch);
        if self.topics.entry(id).or_default().warning.replace(open) != Some(open) {
            self.links_of(id).into_iter().for_each(|link| self.send_warning(home, id, link));
            self.stirred.insert(id);
        }
    }

    /// Call it before each question too, since the mailbox may have been busy or behind.
    pub(super) fn send_warning(&mut self, home: &mut Home, id: JournalId, link: LinkId) {
        if let Some(epoch) = self.open_warning(id)
            && self.links_home(home, id).contains(&link)
        {
            self.send_confirmed(home, link, Some(id), &Message::Warning(epoch));
        }
    }

    pub(super) fn on_warned(&mut self, home: &mut Home, id: JournalId, link: LinkId, epoch: u64) {
        if self.open_warning(id) == Some(epoch) && self.links_home(home, id).contains(&link) {
            self.topics.entry(id).or_default().warning = Some(Warning::Taken(epoch));
            home.due.insert(id);
        }
    }

    pub(in crate::node) fn on_takes_warnings(&mut self, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|it| it.takes_warnings = true);
    }

    /// Ends a warning that is no longer needed. A lone relay of 0.8.0 needs none: no look-up trusts it, and its
    /// upgrade begins a term. But in a service, newer relays may have taken this guardian's word.
    pub(in crate::node) fn review_warning(
        &mut self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<()> {
        let id = journal.id;
        let Some(epoch) = self.open_warning(id) else { return Ok(()) };
        if epoch != journal.epoch.number {
            self.topics.entry(id).or_default().warning = None;
        }
        let has_vouched = home.has_vouched(journal);
        for link in self.links_home(home, id) {
            let is_lone =
                self.channel(id, link).is_some_and(|it| it.has_shown_all() && !it.is_service);
            let is_old =
                self.links.get(&link).is_some_and(|it| it.frame_ms.is_some() && !it.takes_warnings);
            if is_old && (is_lone || !has_vouched) {
                self.on_warned(home, id, link, epoch);
            }
        }
        Ok(())
    }

    pub(in crate::node) fn has_open_warning(&self) -> bool {
        self.topics.keys().any(|id| self.open_warning(*id).is_some())
    }

    fn open_warning(&self, id: JournalId) -> Option<u64> {
        if let Warning::Open(epoch) = self.topics.get(&id)?.warning? { Some(epoch) } else { None }
    }

    /// The journal's links to the mailboxes of its home.
    fn links_home(&self, home: &Home, id: JournalId) -> Vec<LinkId> {
        self.channels_of(id).filter(|it| is_home(home, id, it)).map(|it| it.link).collect()
    }
}

fn is_home(home: &Home, id: JournalId, channel: &Channel) -> bool {
    channel.is_mailbox && home.home_of(id).any(|key| key == channel.reader.peer)
}
