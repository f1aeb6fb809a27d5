//! When a mailbox is current, so that being level with it counts as caught up. `relay/refill.rs` keeps
//! each mailbox's gaps.
//!
//! A mailbox is *current* while it has no [`Gap`]. A gap is closed only by those who between them must
//! have held all that was acknowledged or committed before it ended:
//!
//! - A quorum of the guardians of the mailbox's last epoch. Each has taken their deal over, holds all
//!   that it has vouched for, and has not closed that epoch. One of them is then in each quorum that
//!   has acknowledged a fact since the deal, and no quorum can have ended the epoch.
//! - A current mailbox of the journal's home.
//! - For downtime, all the mailboxes of the home, if none has lost anything. What went through
//!   any of them is still on its disk. That is not enough for a phone with spares.
//!
//! No relay of a service knows whether all of it was away. So beside another mailbox, a service always
//! counts as having been down.
//!
//! Devices close no gap, since a recovery replaces them all without their knowing.

use std::collections::BTreeMap;

use super::channel::{Channel, State};
use super::outcome::PeerState;
use super::{Net, Topic};
use crate::journal::{Cut, Journal};
use crate::limits::{GRACE_S, HEADS_MAX};
use crate::node::Env;
use crate::rows::{RowKey, Table};

use crate::wire::{Gap, Message, OpenGaps, Witness};
use crate::{Cause, Contact, JournalId, LinkId, PeerKey, Result, SeatKey};

impl Net {
    /// Whether the mailbox on `link` is a lost one of the home, or lacks settled facts as do all others in
    /// reach. No author is then in the middle of an upload, so a holder need not wait for one.
    pub(in crate::node) fn awaits_any_holder(
        &self,
        env: &Env,
        id: JournalId,
        link: LinkId,
    ) -> bool {
        let mailboxes = || self.channels_of(id).filter(|it| it.is_mailbox());
        let is_in_home = |it: &Channel| env.home_of(id).any(|key| key == it.reader.peer);
        mailboxes()
            .any(|it| it.link == link && it.gaps().worst == Some(Gap::Lost) && is_in_home(it))
            || mailboxes().all(|it| it.effort.lacks_settled)
    }
}

impl Channel {
    /// Whether it holds the journal, and has sent or named in this wake all that this phone may read.
    pub(super) fn has_shown_all(&self) -> bool {
        matches!(self.state, State::Idle)
            && self.due.is_none()
            && match self.trouble {
                None | Some(Cause::Full | Cause::Metered) => true,
                Some(Cause::Denied) => self.theirs.is_some() || self.denied_chain > 0,
                Some(_) => false,
            }
    }
}

impl Net {
    /// Whether the peer on `channel` has no gap, or what the others have shown closes it.
    fn is_current(&self, env: &Env, id: JournalId, topic: &Topic, channel: &Channel) -> bool {
        self.is_current_by(env, (id, topic), channel, |it| it.gaps().worst)
    }

    /// Where a journal stands with a peer that holds what this phone does. A gap that has lasted for 30 days
    /// fails no holder's wake, or a ward with no quorum left would fail them for good.
    pub(super) fn state_of_equal(
        &self,
        env: &Env,
        id: JournalId,
        topic: &Topic,
        channel: &Channel,
    ) -> PeerState {
        let is_device = env.own_journal() == Some(id) && !self.is_only_invited(env, id);
        if self.is_current(env, id, topic, channel) {
            match env.vault.record(id).is_ok_and(|it| it.home.rests_on_guess(channel.gaps().device))
            {
                true => PeerState::Waived(Cause::NotHome),
                false => PeerState::Level,
            }
        } else if !is_device && self.is_current_by(env, (id, topic), channel, |it| it.gaps().recent)
        {
            PeerState::Waived(Cause::Refilling)
        } else {
            PeerState::Failed(Cause::Refilling)
        }
    }

    fn is_current_by(
        &self,
        env: &Env,
        (id, topic): (JournalId, &Topic),
        channel: &Channel,
        gap: fn(&Channel) -> Option<Gap>,
    ) -> bool {
        let has_shown_all = |mailbox: PeerKey| {
            let mut channels = topic.channels.iter().filter(|it| it.reader.peer == mailbox);
            channels.any(|it| it.has_shown_all() && gap(it) < Some(Gap::Lost))
        };
        match gap(channel) {
            None if !channel.is_service || env.home_of(id).nth(1).is_none() => true,
            None if self.are_all_empty(env, id, topic) => true,
            Some(Gap::Downtime) if self.has_spare(env, id) => false,
            None | Some(Gap::Downtime) => env.home_of(id).all(has_shown_all),
            Some(Gap::Missed | Gap::Lost | Gap::Moved) => false,
        }
    }

    /// Whether saves may have gone through another relay while all of the home was down.
    fn has_spare(&self, env: &Env, id: JournalId) -> bool {
        // An old key at the address of a listed relay is that relay.
        let is_listed =
            |spare: &&Contact| env.config.relays.iter().any(|it| it.address == spare.address);
        let old_keys = env.config.spare_relays.iter().filter(is_listed).map(|it| it.key);
        self.next_spare(env, id, &Vec::from_iter(env.home_of(id).chain(old_keys))).is_some()
    }

    pub(in crate::node) fn on_refilling(
        &mut self,
        journal: &Journal,
        link: LinkId,
        gaps: OpenGaps,
    ) {
        let id = journal.id;
        let Some(mailbox) = self.channel(id, link).and_then(Channel::mailbox_mut) else { return };
        let before = mailbox.gaps;
        // Only an answer says that a list has dropped the old key. News is the same for all keys.
        if before.is_alias && !gaps.is_alias && before.worst == Some(Gap::Moved) {
            return;
        }
        mailbox.gaps = OpenGaps { is_alias: before.is_alias || gaps.is_alias, ..gaps };
        mailbox.witnessed = None;
        mailbox.was_lost |= gaps.worst >= Some(Gap::Lost);
        if before.worst.is_none() && gaps.worst.is_some() {
            // Their last answers may be from before the gap, on links that have died since.
            let channels = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
            channels.filter(|it| it.is_mailbox() && it.link != link).for_each(Channel::ask_again);
            self.stirred.insert(id);
        }
    }

    /// Whether the peer on `channel` has denied this phone, and holds each commit that this phone has
    /// held or was invited after. An empty one denies everyone, and may have lost the journal.
    pub(super) fn denies_with_reason(&self, env: &Env, id: JournalId, channel: &Channel) -> bool {
        channel.trouble == Some(Cause::Denied)
            && channel.denied_chain > 0
            && env.vault.record(id).is_ok_and(|record| {
                channel.denied_chain >= record.invited.map_or(0, |it| it.1).max(record.chain)
            })
    }

    /// Whether this phone has never been let into the journal, and has resigned or has found all its
    /// mailboxes empty for 30 days. Its circle is then gone, and nobody may ever fill them. Until then they
    /// may have been wiped after a commit that seats it.
    pub(super) fn is_invited_to_nothing(&self, env: &Env, id: JournalId, topic: &Topic) -> bool {
        let Ok(record) = env.vault.record(id) else { return false };
        let is_gone = self.are_all_empty(env, id, topic)
            && topic.channels.iter().any(|it| it.has_long_been_empty);
        (record.seats.len() == 1 && record.chain == 0) && (record.has_resigned() || is_gone)
    }

    /// Call it after each denial. It times for how long an invited phone has found all mailboxes empty.
    pub(super) fn time_empty_mailboxes(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
    ) -> Result<()> {
        let record = env.vault.record(id)?;
        let Some(seat) = record.unseated.filter(|_| record.invited.is_some()) else {
            return Ok(());
        };
        let before = env.rows.get::<BTreeMap<SeatKey, u64>>(&empty_until())?.unwrap_or_default();
        let mut ends = before.clone();
        ends.retain(|key, _| env.vault.records().values().any(|it| it.unseated == Some(*key)));
        let mut is_over = false;
        if self.topics.get(&id).is_some_and(|topic| self.are_all_empty(env, id, topic)) {
            is_over = *ends.entry(seat).or_insert(env.end_of_wait(GRACE_S)) <= env.steady_s();
            if !is_over {
                env.vault.keep_clock();
            }
        } else if self.channel(id, link).is_some_and(|it| it.denied_chain > 0) {
            ends.remove(&seat);
        }
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
        channels.for_each(|channel| channel.has_long_been_empty = is_over);
        if ends == before { Ok(()) } else { env.rows.put(&empty_until(), &ends) }
    }

    fn are_all_empty(&self, env: &Env, id: JournalId, topic: &Topic) -> bool {
        let is_empty = |mailbox: PeerKey| {
            let mut channels = topic.channels.iter().filter(|it| it.reader.peer == mailbox);
            channels.any(|it| it.trouble == Some(Cause::Denied) && it.denied_chain == 0)
        };
        env.home_of(id).next().is_some() && env.home_of(id).all(is_empty)
    }

    /// Notes that no peer has journal `id` yet.
    pub(in crate::node) fn note_founded(&mut self, env: &mut Env, id: JournalId) -> Result<()> {
        env.rows.put(&ungiven(), &id)
    }

    /// Call it before giving the genesis. Only a founder that gives it for the first time knows that a
    /// mailbox without one has missed nothing.
    pub(super) fn warn_unfounded(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
    ) -> Result<()> {
        let Some(channel) = self.channel(id, link) else { return Ok(()) };
        let (peer, is_mailbox) = (channel.reader.peer, channel.is_mailbox());
        let is_first = env.rows.get(&ungiven())? == Some(id);
        if is_first {
            env.rows.delete(&ungiven())?;
        }
        // A data folder that was put back may have brought that row back.
        let may_be_new =
            env.vault.record(id).is_ok_and(|it| it.genesis.is_some() && it.skips.is_empty());
        let founded = &mut self.topics.entry(id).or_default().founded;
        if may_be_new && (is_first || !founded.is_empty()) && !founded.contains(&peer) {
            founded.push(peer);
        } else if is_mailbox {
            self.send(link, id, &Message::Outdated(Vec::new()));
        }
        Ok(())
    }

    /// A journal that the only peer to be given it has turned away is still new.
    pub(super) fn note_genesis_refused(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
    ) -> Result<()> {
        let peer = self.channel(id, link).map(|it| it.reader.peer);
        let founded = &mut self.topics.entry(id).or_default().founded;
        let was_given = founded.extract_if(.., |it| Some(*it) == peer).count() > 0;
        if was_given && founded.is_empty() { self.note_founded(env, id) } else { Ok(()) }
    }

    /// Call it before giving facts to a peer that holds `theirs`.
    pub(in crate::node) fn warn_if_outdated(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        theirs: &Cut,
    ) -> Result<()> {
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        let is_outdated = channel.is_mailbox() && !theirs.covers(&journal.root.settled);
        let (effort, settled) = (&mut channel.effort, journal.count(&journal.root.settled));
        let knows = effort.lacks_settled && effort.warned_of == settled;
        (effort.lacks_settled, effort.warned_of) = (is_outdated, settled);
        if is_outdated && !knows {
            let mut heads = journal.heads(&mut env.rows, &journal.root.settled)?;
            heads.truncate(HEADS_MAX);
            self.send_confirmed(env, link, Some(journal.id), &Message::Outdated(heads));
        }
        Ok(())
    }

    /// Tells each mailbox that is refilling when this phone has nothing more to give it, if that
    /// proves anything. One outside the home is never told, since later commits need not reach it.
    pub(in crate::node) fn witness_refills(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let id = journal.id;
        let Some(topic) = self.topics.get(&id) else { return Ok(()) };
        if topic.channels.iter().all(|it| it.gaps().worst.is_none()) {
            return Ok(());
        }
        let has_all = |it: &Channel| it.is_mailbox() && it.is_level() && !it.effort.lacks_settled;
        let filled = topic.channels.iter().filter(|it| has_all(it) && self.has_a_say(env, id, it));
        let has_source = topic.channels.iter().all(|it| !it.gaps().is_alias)
            && filled.clone().any(|it| self.is_current(env, id, topic, it));
        let witness = if has_source && topic.evidence.lacks(false).next().is_none() {
            Witness::Mailbox
        } else if self.speaks_for_guardians(env, journal) {
            Witness::Guardian { dealt: journal.epoch.dealt }
        } else {
            return Ok(());
        };
        for link in Vec::from_iter(filled.map(|it| it.link)) {
            if let Some(mailbox) = self.channel(id, link).and_then(Channel::mailbox_mut)
                && (mailbox.gaps.worst.is_some() && mailbox.witnessed < Some(witness))
            {
                mailbox.witnessed = Some(witness);
                self.send_confirmed(env, link, Some(id), &Message::Filled(witness));
            }
        }
        Ok(())
    }

    fn speaks_for_guardians(&self, env: &Env, Journal { id, epoch, .. }: &Journal) -> bool {
        env.vault.record(*id).is_ok_and(|record| record.is_up_to_date_guardian(epoch))
    }
}

fn ungiven() -> RowKey {
    RowKey::new(0, Table::Ungiven)
}

fn empty_until() -> RowKey {
    RowKey::new(0, Table::EmptyUntil)
}
