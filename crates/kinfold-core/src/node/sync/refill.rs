//! Telling a mailbox that it is out of date, and that it has caught up. `relay/refill.rs` has its side.

use super::channel::Channel;
use crate::journal::{Cut, Journal};
use crate::limits::HEADS_MAX;
use crate::node::Node;
use crate::wire::{Message, Witness};
use crate::{JournalId, LinkId, Result, Role};

/// A mailbox's word that it is refilling.
#[derive(Clone, Copy, Default)]
pub(super) struct Refilling {
    /// What this phone has answered.
    told: Option<Witness>,
}

impl Node {
    pub(super) fn on_refilling(&mut self, id: JournalId, link: LinkId, is_refilling: bool) {
        if let Some(channel) = self.net.channel(id, link).filter(|it| it.is_mailbox) {
            channel.refilling = is_refilling.then(Refilling::default);
        }
    }

    /// Call it before giving the genesis. Only the founder of a new journal knows that a mailbox
    /// without one has missed nothing.
    pub(super) fn warn_unfounded(&mut self, id: JournalId, link: LinkId) {
        let is_new = self.keeper.record(id).is_ok_and(|record| record.genesis.is_some());
        if !is_new && self.net.channel(id, link).is_some_and(|it| it.is_mailbox) {
            self.send(link, id, &Message::Outdated(Vec::new()));
        }
    }

    /// Call it before giving facts to a peer that holds `theirs`.
    pub(super) fn warn_if_outdated(
        &mut self,
        journal: &Journal,
        link: LinkId,
        theirs: &Cut,
    ) -> Result<()> {
        let Some(channel) = self.net.channel(journal.id, link) else { return Ok(()) };
        let is_outdated = channel.is_mailbox && !theirs.covers(&journal.root.settled);
        if !std::mem::replace(&mut channel.effort.lacks_settled, is_outdated) && is_outdated {
            let mut heads = journal.heads(&mut self.rows, &journal.root.settled)?;
            heads.truncate(HEADS_MAX);
            self.send_confirmed(link, Some(journal.id), &Message::Outdated(heads));
        }
        Ok(())
    }

    /// Tells each mailbox that is refilling when this phone has nothing more to give it, if that
    /// proves anything.
    pub(super) fn witness_refills(&mut self, journal: &Journal) {
        let id = journal.id;
        let Some(topic) = self.net.topics.get(&id) else { return };
        let has_all = |it: &Channel| it.is_mailbox && it.is_level() && !it.effort.lacks_settled;
        let mut sources = topic.channels.iter().filter(|it| has_all(it) && it.refilling.is_none());
        let has_source = sources.any(|it| topic.mailboxes.contains(&it.reader.peer));
        let witness = if has_source && topic.evidence.lacks(false).next().is_none() {
            Witness::Mailbox
        } else if self.holds_its_part(journal) {
            Witness::Member
        } else {
            return;
        };
        for link in self.net.links_of(id) {
            let channel = self.net.channel(id, link).filter(|it| has_all(it));
            if let Some(Refilling { told }) = channel.and_then(|it| it.refilling.as_mut())
                && *told < Some(witness)
            {
                *told = Some(witness);
                self.send_confirmed(link, Some(id), &Message::Filled(witness));
            }
        }
    }

    /// A device speaks only for a roster that it is not changing, and whose removals have their base.
    fn holds_its_part(&self, journal: &Journal) -> bool {
        let record = self.keeper.record(journal.id).ok().filter(|record| !record.behind);
        match record.and_then(|record| record.seat_in(&journal.epoch)) {
            Some((Role::Guardian, _)) => true,
            Some((Role::Device, _)) => {
                self.keeper.own().open.is_empty() && journal.latest_base() >= journal.epoch.removal
            }
            _ => false,
        }
    }
}
