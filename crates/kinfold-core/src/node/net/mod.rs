//! How a phone keeps its journals equal to its peers'.
//!
//! A *link* joins the phone to one peer. A *channel* is one journal on one link, and a *topic* is one
//! journal on all links. The phone leads: it asks each peer, fetches what it lacks from one at a
//! time, and gives what they lack. [`crate::sync`] has the parts that relays share.

pub(super) mod addresses;
mod announce;
mod ask;
mod awaited;
mod bypasses;
pub(super) mod channel;
mod chunks;
mod dial;
mod downloads;
pub(super) mod errands;
pub(super) mod evidence;
mod give;
mod had;
mod homes;
mod identities;
mod lacked;
pub(super) mod link;
mod outcome;
mod pace;
mod partners;
pub(super) mod passes;
pub(super) mod path;
mod refill;
pub(super) mod relays;
mod search;
mod serve;
mod sparing;
mod stamps;
mod tracing;
mod uploads;
mod versions;
mod waits;
mod wanted;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::channel::Channel;
use self::dial::Peer;
use self::link::Link;
use super::Env;
use crate::journal::Journal;
use crate::limits::LINK_CHANNELS_MAX;
use crate::sync::{Access, Gate, Reader};
use crate::wire::Message;
use crate::{JournalId, LinkId, PeerKey, Result};

#[derive(Default)]
pub(super) struct Net {
    pub online: bool,
    pub metered: bool,
    pub alone: Option<path::Alone>,
    pub hurry: bool,
    /// Whether this device has saves that are not acknowledged.
    pub has_pending: bool,
    /// When a wake last began while the phone was online already.
    pub wake_began_ms: Option<u64>,
    /// When the phone last went online.
    pub online_since_ms: u64,
    pub gate: Arc<Gate>,
    pub links: BTreeMap<LinkId, Link>,
    pub topics: BTreeMap<JournalId, Topic>,
    pub peers: BTreeMap<PeerKey, Peer>,
    /// Journals in which a peer may have to be dialled or asked.
    pub stirred: BTreeSet<JournalId>,
    /// Calm journals in which facts, receipts or answers have come.
    pub nudged: BTreeSet<JournalId>,
    /// When an answer last brought new facts.
    pub fetched_ms: u64,
    /// How long a phone that searches for forgotten seats waits before it asks again.
    pub search_wait_ms: u64,
    pub errands: errands::Errands,
    pub channels: usize,
    pub put_off: awaited::PutOff,
    pub stamps: stamps::Unsaved,
    pub had: had::Unsaved,
}

#[derive(Default)]
pub(super) struct Topic {
    pub channels: Vec<Channel>,
    /// The journal's mailboxes, and all the peers that it wants links to.
    pub mailboxes: Vec<PeerKey>,
    wanted: Vec<PeerKey>,
    /// The peers that its founder has given a new journal since it went online.
    founded: Vec<PeerKey>,
    /// The former relays that each mailbox has named, which are only asked for a pass.
    former: BTreeMap<PeerKey, Vec<crate::Contact>>,
    waits: waits::Waits,
    meanwhile: Option<uploads::Meanwhile>,
    overdue: uploads::Overdue,
    /// When the last wake began in which a metered phone has waited for another mailbox's dial.
    hoped_ms: Option<u64>,
    pub evidence: evidence::TopicEvidence,
}

impl Net {
    pub fn size(&self) -> (u64, u64) {
        (self.links.len() as u64, self.channels as u64)
    }

    /// Whether a flush would dial, ask or send anything.
    pub fn has_work(&self) -> bool {
        !self.stirred.is_empty()
            || !self.put_off.is_empty()
            || self.links.values().any(|link| link.session.has_unsent())
    }

    pub(super) fn channel(&mut self, id: JournalId, link: LinkId) -> Option<&mut Channel> {
        self.ends(id, link).map(|(channel, _)| channel)
    }

    /// A channel, and its link.
    pub(super) fn ends(
        &mut self,
        id: JournalId,
        link: LinkId,
    ) -> Option<(&mut Channel, &mut Link)> {
        let channel = self.topics.get_mut(&id)?.channels.iter_mut().find(|it| it.link == link)?;
        Some((channel, self.links.get_mut(&link)?))
    }

    fn channels_of(&self, id: JournalId) -> impl Iterator<Item = &Channel> {
        self.topics.get(&id).into_iter().flat_map(|topic| &topic.channels)
    }

    fn links_of(&self, id: JournalId) -> Vec<LinkId> {
        self.channels_of(id).map(|channel| channel.link).collect()
    }

    /// Has every peer of journal `id` asked again, whatever it has said so far.
    pub(super) fn doubt_all(&mut self, id: JournalId) {
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|topic| &mut topic.channels);
        channels.for_each(Channel::doubt);
        self.stirred.insert(id);
    }
}

impl Net {
    pub fn is_metered(&self) -> bool {
        self.metered
    }

    pub fn is_idle(&self, env: &Env) -> bool {
        let mut channels = self.topics.values().flat_map(|topic| &topic.channels);
        env.due.is_empty()
            && !env.awaits_upkeep()
            && self.stirred.is_empty()
            && self.put_off.is_empty()
            && self.errands.is_idle()
            && self.peers.values().all(Peer::is_idle)
            && self.links.values().all(Link::is_idle)
            && channels.all(|channel| channel.due.is_none())
    }

    /// Whether the wake is over or about to end, after which the platform may kill the process.
    pub(super) fn is_wake_over(&self, env: &Env) -> bool {
        !self.online || (self.hurry && self.is_idle(env))
    }

    /// Whether this phone syncs the journal when it wakes.
    pub(super) fn follows(&self, env: &Env, id: JournalId) -> bool {
        self.has_part(env, id)
            || self.checks_draft(env, id)
            || env.vault.record(id).is_ok_and(|record| env.tells_of_end(record))
    }

    /// Whether it has, or awaits, a seat in a journal that is founded.
    fn has_part(&self, env: &Env, id: JournalId) -> bool {
        env.vault.record(id).is_ok_and(|record| !record.has_left() && record.founding.is_none())
    }

    /// Whether it must ask its mailboxes if this draft is one. Its disk may be from before the founding.
    fn checks_draft(&self, env: &Env, id: JournalId) -> bool {
        !env.config.relays.is_empty() && env.is_draft(id)
    }

    /// A phone that has left a journal serves only its commits.
    fn access_max(&self, env: &Env, id: JournalId) -> Access {
        if self.has_part(env, id) { Access::Full } else { Access::Commits }
    }

    /// Makes sure that the journal has a channel on `link`, unless a bound forbids it.
    pub(super) fn join(&mut self, env: &mut Env, journal: &Journal, link: LinkId) -> Result<bool> {
        if self.channel(journal.id, link).is_some() {
            return Ok(true);
        }
        if self.channels >= env.config.limits.channels_max {
            self.make_room(env);
        }
        let Some(state) = self.links.get_mut(&link) else { return Ok(false) };
        if state.journals.len() >= LINK_CHANNELS_MAX
            || self.channels >= env.config.limits.channels_max
        {
            return Ok(false);
        }
        state.journals.push(journal.id);
        let peer = state.session.peer;
        let is_mailbox = self.is_relay_of(env, journal.id, peer);
        let reader = match is_mailbox {
            true => Reader::of_relay(peer),
            false => Reader::new(journal, &mut env.rows, peer)?,
        };
        self.channels += 1;
        let channels = &mut self.topics.entry(journal.id).or_default().channels;
        channels.push(Channel::new(link, reader, is_mailbox));
        Ok(true)
    }

    pub(super) fn send(&mut self, link: LinkId, id: JournalId, message: &Message) {
        self.links.get_mut(&link).into_iter().for_each(|state| state.session.send(id, message));
    }

    /// Sends a message that a wake must see confirmed before it ends.
    pub(super) fn send_confirmed(
        &mut self,
        env: &mut Env,
        link: LinkId,
        id: Option<JournalId>,
        message: &Message,
    ) {
        let Some(Link { session, .. }) = self.links.get_mut(&link) else { return };
        match id {
            Some(id) => session.send(id, message),
            None => session.send_general(message),
        }
        session.await_confirmation(crate::wire::Awaits::Now, env.now.monotonic_ms);
    }
}
