//! Telling a mailbox that it is out of date, and that it has caught up. `relay/refill.rs` has its side.

use super::channel::Channel;
use crate::journal::{Cut, Journal};
use crate::limits::HEADS_MAX;
use crate::node::Node;
use crate::rows::{RowKey, Table};
use crate::wire::{Message, Refill, Witness};
use crate::{JournalId, LinkId, Result, Role};

/// A mailbox's word that it is refilling.
#[derive(Clone, Copy)]
pub(super) struct Refilling {
    /// All devices have filled it, and this phone is one. It is no source for another mailbox yet.
    pub is_evidence: bool,
    /// What this phone has answered.
    told: Option<Witness>,
}

impl Node {
    pub(super) fn on_refilling(&mut self, journal: &Journal, link: LinkId, stage: Refill) {
        let seat = self.keeper.record(journal.id).ok().and_then(|it| it.seat_in(&journal.epoch));
        let is_device = matches!(seat, Some((Role::Device, _)));
        if let Some(channel) = self.net.channel(journal.id, link).filter(|it| it.is_mailbox) {
            let is_evidence = stage == Refill::HasAllDevices && is_device;
            let told = is_evidence.then_some(Witness::Member);
            channel.refilling = (stage != Refill::Over).then_some(Refilling { is_evidence, told });
        }
    }

    /// Notes that no peer has journal `id` yet.
    pub(in crate::node) fn note_founded(&mut self, id: JournalId) -> Result<()> {
        self.rows.put(&ungiven(), &id)
    }

    /// Call it before giving the genesis. Only a founder that gives it for the first time knows that a
    /// mailbox without one has missed nothing.
    pub(super) fn warn_unfounded(&mut self, id: JournalId, link: LinkId) -> Result<()> {
        let Some(channel) = self.net.channel(id, link) else { return Ok(()) };
        let (peer, is_mailbox) = (channel.reader.peer, channel.is_mailbox);
        let is_first = self.rows.get(&ungiven())? == Some(id);
        if is_first {
            self.rows.delete(&ungiven())?;
        }
        // A data folder that was put back may have brought that row back.
        let may_be_new =
            self.keeper.record(id).is_ok_and(|it| it.genesis.is_some() && it.skips.is_empty());
        let founded = &mut self.net.topics.entry(id).or_default().founded;
        if may_be_new && (is_first || !founded.is_empty()) && !founded.contains(&peer) {
            founded.push(peer);
        } else if is_mailbox {
            self.send(link, id, &Message::Outdated(Vec::new()));
        }
        Ok(())
    }

    /// A journal that the only peer to be given it has turned away is still new.
    pub(super) fn note_genesis_refused(&mut self, id: JournalId, link: LinkId) -> Result<()> {
        let peer = self.net.channel(id, link).map(|it| it.reader.peer);
        let founded = &mut self.net.topics.entry(id).or_default().founded;
        let was_given = founded.extract_if(.., |it| Some(*it) == peer).count() > 0;
        if was_given && founded.is_empty() { self.note_founded(id) } else { Ok(()) }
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
    pub(super) fn witness_refills(&mut self, journal: &Journal) -> Result<()> {
        let id = journal.id;
        let Some(topic) = self.net.topics.get(&id) else { return Ok(()) };
        let is_sound = |it: &Channel| it.refilling.is_none();
        if topic.channels.iter().all(is_sound) {
            return Ok(());
        }
        let has_all = |it: &Channel| it.is_mailbox && it.is_level() && !it.effort.lacks_settled;
        let mut sources = topic.channels.iter().filter(|it| has_all(it) && is_sound(it));
        let has_source = sources.any(|it| topic.mailboxes.contains(&it.reader.peer));
        let witness = if has_source && topic.evidence.lacks(false).next().is_none() {
            Witness::Mailbox
        } else if self.holds_its_part(journal)? {
            Witness::Member
        } else {
            return Ok(());
        };
        for link in self.net.links_of(id) {
            let channel = self.net.channel(id, link).filter(|it| has_all(it));
            if let Some(Refilling { told, .. }) = channel.and_then(|it| it.refilling.as_mut())
                && *told < Some(witness)
            {
                *told = Some(witness);
                self.send_confirmed(link, Some(id), &Message::Filled(witness));
            }
        }
        Ok(())
    }

    /// A device speaks only if it has all that it wrote, and only for a roster that it is not
    /// changing, and whose removals have their base.
    fn holds_its_part(&mut self, journal: &Journal) -> Result<bool> {
        let Some(record) = self.keeper.record(journal.id).ok().filter(|it| !it.behind) else {
            return Ok(false);
        };
        Ok(match record.seat_in(&journal.epoch) {
            Some((Role::Guardian, _)) => true,
            Some((Role::Device, _)) => {
                let saves = Vec::from_iter(record.device.saves().copied());
                self.keeper.own().open.is_empty()
                    && journal.latest_base() >= journal.epoch.removal
                    && journal.not_held(&mut self.rows, &saves)?.is_empty()
            }
            _ => false,
        })
    }
}

fn ungiven() -> RowKey {
    RowKey::new(0, Table::Ungiven)
}
