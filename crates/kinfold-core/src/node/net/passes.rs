//! The passes with which a phone founds mailboxes.
//!
//! It keeps the one that the app gave it, and two from each of the journal's last few mailboxes. A
//! phone cannot tell whose passes a relay takes, so it shows them all, and a bad relay's worthless
//! one takes the place of no other. Members that meet hand each other one too, since a phone that has
//! never reached a mailbox may outlast the one that was given the pass.

use super::Net;
use crate::ids::decode;
use crate::journal::Journal;
use crate::limits::MAILBOX_PASSES_MAX;
use crate::node::Env;
use crate::rows::{RowKey, Table};
use crate::sync::Access;
use crate::wire::{FORMER_RELAYS_MAX, Message};
use crate::{Cause, Config, Contact, JournalId, LinkId, Pass, PeerKey, Result, mailboxes};

/// Each pass with the peer that gave it, or `None` for the app. The newest is last, and one peer's are together.
type Held = Vec<(Option<PeerKey>, Pass)>;

impl Net {
    /// Whether a pass from the peer on `link` would be kept. A phone's takes the place of no other. A
    /// mailbox is asked until it has given one that it or the operator signed: any other issuer may be replaced.
    pub(super) fn wants_pass(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
    ) -> Result<bool> {
        let held = self.passes(env, id)?;
        Ok(self.channel(id, link).is_some_and(|channel| {
            let peer = Some(channel.reader.peer);
            let lasts = |pass: &Pass| [peer, env.config.operator].contains(&Some(pass.issuer));
            let mut given = held.iter().filter(|(source, _)| *source == peer);
            match channel.is_mailbox() {
                true => !given.any(|(_, pass)| lasts(pass)),
                false => given.next().is_none() && firsts(&held).count() < MAILBOX_PASSES_MAX,
            }
        }))
    }

    /// Gives a member the app's pass, or else the first from the newest source.
    pub(super) fn give_pass(&mut self, env: &mut Env, id: JournalId, link: LinkId) -> Result<()> {
        let best = firsts(&self.passes(env, id)?).max_by_key(|(source, _)| source.is_none());
        best.into_iter().for_each(|(_, pass)| self.send(link, id, &Message::Pass(pass)));
        Ok(())
    }

    pub(in crate::node) fn on_pass(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
        pass: Pass,
    ) -> Result<()> {
        let channel = self.channel(id, link);
        let giver = channel.filter(|it| it.is_mailbox() || it.reader.access == Access::Full);
        let giver = giver.map(|it| it.reader.peer);
        if giver.is_none() || !self.wants_pass(env, id, link)? {
            return Ok(());
        }
        let mut held = self.passes(env, id)?;
        if held.contains(&(giver, pass)) {
            return Ok(());
        }
        if held.iter().all(|(_, known)| *known != pass) {
            self.try_passes_again(id);
        }
        let last = held.extract_if(.., |(source, _)| *source == giver).last();
        held.extend(last.into_iter().chain([(giver, pass)]));
        let peers = Vec::from_iter(firsts(&held).filter_map(|(source, _)| source));
        if peers.len() > MAILBOX_PASSES_MAX {
            held.retain(|(source, _)| *source != Some(peers[0]));
        }
        // The peer would give it again.
        env.rows.write_hearsay(|rows| rows.put(&row(id), &held))
    }

    /// The relay has no mailbox for the journal, and founds none unless it is shown a pass.
    pub(in crate::node) fn on_unadmitted(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        is_banned: bool,
    ) -> Result<()> {
        let (id, can_found) = (journal.id, !is_banned && journal.root.chain > 0);
        let held = if can_found { self.passes(env, id)? } else { Held::new() };
        let has_tried = self.has_given_commits(journal, link, 0);
        if has_tried && !is_banned {
            self.note_genesis_refused(env, id, link)?;
        }
        let tries = !held.is_empty() && !has_tried;
        if tries {
            held.into_iter().for_each(|(_, pass)| self.send(link, id, &Message::Pass(pass)));
        }
        self.on_denied(env, journal, link, if tries { 0 } else { u64::MAX })?;
        // A phone with no genesis to give is merely early.
        if let Some(channel) = self.channel(id, link).filter(|_| is_banned || can_found) {
            channel.trouble = Some(if is_banned { Cause::Banned } else { Cause::NoPass });
        }
        Ok(())
    }

    /// The relays that may have had the journal's mailboxes before passes, and so would sign one.
    pub(super) fn pass_sources(&self, env: &Env, id: JournalId) -> Vec<Contact> {
        let Config { relays, spare_relays, mailboxes: count, .. } = &env.config;
        let former = [mailboxes(&id.0, spare_relays, *count), mailboxes(&id.0, relays, 2 * count)];
        let all = former.into_iter().flatten().chain(self.former_relays(id));
        all.filter(|_| self.may_predate_passes(env, id)).cloned().collect()
    }

    /// A mailbox that refuses the journal names the relays that it has replaced. No operator has signed
    /// those, so only a relay of the phone's own list may, and only once while the phone is online.
    pub(in crate::node) fn on_former(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
        mut relays: Vec<Contact>,
    ) {
        let Some(peer) = self.links.get(&link).map(|it| it.session.peer) else { return };
        if self.is_own_relay(env, peer)
            && self.may_predate_passes(env, id)
            && let Some(topic) = self.topics.get_mut(&id)
            && topic.mailboxes.contains(&peer)
        {
            relays.retain(Contact::is_dialable);
            let kept = relays.into_iter().take(FORMER_RELAYS_MAX);
            topic.former.entry(peer).or_insert_with(|| kept.collect());
        }
    }

    pub(super) fn former_relays(&self, id: JournalId) -> impl Iterator<Item = &Contact> {
        self.topics.get(&id).into_iter().flat_map(|topic| topic.former.values().flatten())
    }

    fn may_predate_passes(&self, env: &Env, id: JournalId) -> bool {
        env.vault.record(id).is_ok_and(|record| record.genesis.is_none())
    }

    pub(in crate::node) fn try_passes_again(&mut self, id: JournalId) {
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
        for channel in channels.filter(|it| it.trouble == Some(Cause::NoPass)) {
            channel.effort.gave = None;
            channel.doubt();
        }
    }

    pub(in crate::node) fn passes(&mut self, env: &mut Env, id: JournalId) -> Result<Held> {
        let found = env.rows.first_bytes(&row(id), &row(id).next())?;
        Ok(found.and_then(|(_, bytes)| decode(&bytes)).unwrap_or_default())
    }
}

/// Each source's first pass.
fn firsts(held: &Held) -> impl Iterator<Item = (Option<PeerKey>, Pass)> {
    held.chunk_by(|one, next| one.0 == next.0).map(|given| given[0])
}

pub(in crate::node) fn row(id: JournalId) -> RowKey {
    RowKey::new(0, Table::Passes).bytes(&id.0)
}
