//! How a phone keeps its journals equal to its peers'.
//!
//! A *link* joins the phone to one peer. A *channel* is one journal on one link, and a *topic* is one
//! journal on all links. The phone leads: it asks each peer, fetches what it lacks from one at a
//! time, and gives what they lack. [`crate::sync`] has the parts that relays share.

mod addresses;
mod announce;
mod ask;
mod channel;
mod chunks;
mod dial;
mod errands;
mod evidence;
mod give;
mod link;
mod outcome;
mod pace;
mod passes;
mod path;
mod refill;
mod relays;
mod search;
mod serve;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::channel::Channel;
use self::dial::Peer;
use self::link::Link;
use super::Node;
use crate::journal::Journal;
use crate::limits::LINK_CHANNELS_MAX;
use crate::node::Home;
use crate::sync::{Access, Gate, Reader};
use crate::wire::Message;
use crate::{Cause, JournalId, LinkId, Outcome, PeerKey, Result};

#[derive(Default)]
pub(super) struct Net {
    online: bool,
    metered: bool,
    alone: Option<path::Alone>,
    hurry: bool,
    /// Whether this device has saves that are not acknowledged.
    has_pending: bool,
    /// When a wake last began while the phone was online already.
    wake_began_ms: Option<u64>,
    gate: Arc<Gate>,
    links: BTreeMap<LinkId, Link>,
    topics: BTreeMap<JournalId, Topic>,
    peers: BTreeMap<PeerKey, Peer>,
    /// Journals in which a peer may have to be dialled or asked.
    pub stirred: BTreeSet<JournalId>,
    /// When an answer last brought new facts.
    fetched_ms: u64,
    /// How long a phone that searches for forgotten seats waits before it asks again.
    search_wait_ms: u64,
    pub errands: errands::Errands,
    channels: usize,
}

#[derive(Default)]
struct Topic {
    channels: Vec<Channel>,
    /// The journal's mailboxes, and all the peers that it wants links to.
    mailboxes: Vec<PeerKey>,
    wanted: Vec<PeerKey>,
    /// The peers that its founder has given a new journal since it went online.
    founded: Vec<PeerKey>,
    /// The former relays that each mailbox has named, which are only asked for a pass.
    former: BTreeMap<PeerKey, Vec<crate::Contact>>,
    waits: waits::Waits,
    evidence: evidence::TopicEvidence,
}

impl Net {
    pub fn size(&self) -> (u64, u64) {
        (self.links.len() as u64, self.channels as u64)
    }

    /// Whether a flush would dial, ask or send anything.
    pub fn has_work(&self) -> bool {
        !self.stirred.is_empty() || self.links.values().any(|link| link.session.has_unsent())
    }

    fn channel(&mut self, id: JournalId, link: LinkId) -> Option<&mut Channel> {
        self.ends(id, link).map(|(channel, _)| channel)
    }

    /// A channel, and its link.
    fn ends(&mut self, id: JournalId, link: LinkId) -> Option<(&mut Channel, &mut Link)> {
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
    fn doubt_all(&mut self, id: JournalId) {
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|topic| &mut topic.channels);
        channels.for_each(Channel::doubt);
        self.stirred.insert(id);
    }
}

impl Node {
    /// Whether the link is [metered](Self::set_metered).
    pub fn is_metered(&self) -> bool {
        self.net.is_metered()
    }

    /// Skips the short delays that batch comparisons and confirmations, for a wake that ends once it is idle.
    pub fn set_hurry(&mut self, hurry: bool) {
        self.net.hurry = hurry;
        self.net.stirred.extend(self.net.topics.keys().filter(|_| hurry));
    }

    /// Whether no dial, comparison, transfer or unconfirmed frame is outstanding.
    pub fn is_idle(&self) -> bool {
        self.net.is_idle(&self.home)
    }

    /// Whether the phone is online, its [outcome](Self::outcome) has no shortfall, and no mailbox is
    /// still at work.
    pub fn is_caught_up(&self) -> bool {
        let (Outcome { shortfalls, .. }, excused) = self.net.judge_wake(&self.home);
        let is_at_work = excused.iter().any(|it| it.cause == Cause::OutOfTime);
        self.net.online && shortfalls.is_empty() && !is_at_work
    }

    /// Dials, asks and sends what is due. Returns whether that left more to do in this flush.
    pub(super) fn step_sync(&mut self) -> Result<bool> {
        if let Some(id) = self.net.stirred.pop_first() {
            self.with(id, |node, journal| {
                node.net.plan(&mut node.home, journal)?;
                node.net.ask_due(&mut node.home, journal)?;
                node.net.review_pace(&mut node.home, id);
                node.net.review_withdrawn(&mut node.home, journal)?;
                node.net.witness_refills(&mut node.home, journal)?;
                node.net.review_drained(&mut node.home, id);
                node.owner().review_handovers(journal);
                Ok(())
            })?;
            return Ok(true);
        }
        for link in Vec::from_iter(self.net.links.keys().copied()) {
            self.send_backlog(link)?;
        }
        Ok(!self.net.stirred.is_empty() || !self.home.due.is_empty())
    }

    /// Takes the messages of one frame about journal `id`.
    fn handle(&mut self, link: LinkId, id: JournalId, messages: Vec<Message>) -> Result<()> {
        let asks = messages.iter().any(|message| matches!(message, Message::Ask(_)));
        let is_held = self.home.keeper.record(id).is_ok_and(|record| record.founding.is_none());
        if !is_held || self.home.is_repairing(id) {
            // No commits that it might be given would change that.
            let denied = asks.then_some(Message::Denied { chain: u64::MAX });
            denied.into_iter().for_each(|denied| self.net.send(link, id, &denied));
            return Ok(());
        }
        self.with(id, |node, journal| {
            if !node.net.join(&mut node.home, journal, link)? {
                if let Some(state) = node.net.links.get_mut(&link) {
                    let refuses = asks || messages.iter().any(Message::is_goods);
                    refuses.then(|| state.session.send_busy(id, &mut node.home.counters));
                }
                return Ok(());
            }
            let mut messages = messages.into_iter().peekable();
            while let Some(message) = messages.next() {
                node.dispatch(journal, link, message, &mut messages)?;
            }
            let digest = journal.digest();
            let channels = node.net.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
            channels.for_each(|channel| channel.note_own(digest));
            node.net.stirred.insert(id);
            Ok(())
        })
    }

    fn dispatch(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        message: Message,
        rest: &mut std::iter::Peekable<impl Iterator<Item = Message>>,
    ) -> Result<()> {
        // Or phones whose channels all wait for each other's would keep them for good.
        if !matches!(message, Message::Busy { .. })
            && let Some(state) = self.net.links.get_mut(&link)
        {
            state.used_ms = self.home.now.monotonic_ms;
        }
        self.net.note_word(&mut self.home, journal, link, &message);
        match message {
            Message::Ask(ask) => self.net.on_ask(&mut self.home, journal, link, &ask)?,
            Message::Holds(digest) => self.net.on_holds(&mut self.home, journal, link, digest),
            Message::Has(has) => self.net.on_has(&mut self.home, journal, link, has)?,
            Message::Done(done) => self.on_done(journal, link, &done)?,
            Message::Denied { chain } => {
                self.net.on_denied(&mut self.home, journal, link, chain)?
            }
            Message::Unadmitted { is_banned } => {
                self.net.on_unadmitted(&mut self.home, journal, link, is_banned)?
            }
            Message::Former(relays) => self.net.on_former(&mut self.home, journal.id, link, relays),
            Message::Pass(pass) => self.net.on_pass(&mut self.home, journal.id, link, pass)?,
            Message::Forgotten(heads) => {
                self.net.on_forgotten(&mut self.home, journal, link, &heads)?
            }
            Message::Refilling(stage) => self.net.on_refilling(journal, link, stage),
            Message::Changed(digest) => self.net.on_changed(&mut self.home, journal, link, digest),
            Message::Missed => {
                self.net.channel(journal.id, link).into_iter().for_each(Channel::doubt)
            }
            Message::DiskFull => {
                self.net.channel(journal.id, link).into_iter().for_each(|it| it.is_disk_full = true)
            }
            Message::Full { is_final } => self.net.on_full(journal, link, is_final),
            Message::Busy { retry_ms } => {
                self.home.counters.busy_received += 1;
                self.net.on_busy(&mut self.home, journal, link, retry_ms);
            }
            first => {
                let rest = std::iter::from_fn(|| rest.next_if(Message::is_goods));
                self.net.take_goods(
                    &mut self.home,
                    journal,
                    link,
                    [first].into_iter().chain(rest),
                )?;
                self.owner().announce(journal, Some(link))?;
            }
        }
        Ok(())
    }
}

impl Net {
    pub fn is_metered(&self) -> bool {
        self.metered
    }

    pub fn is_idle(&self, home: &Home) -> bool {
        let mut channels = self.topics.values().flat_map(|topic| &topic.channels);
        home.due.is_empty()
            && !home.awaits_upkeep()
            && self.stirred.is_empty()
            && self.peers.values().all(Peer::is_idle)
            && self.links.values().all(Link::is_idle)
            && channels.all(|channel| channel.due.is_none())
    }

    /// Whether the wake is over or about to end, after which the platform may kill the process.
    pub(super) fn is_wake_over(&self, home: &Home) -> bool {
        !self.online || (self.hurry && self.is_idle(home))
    }

    /// Whether this phone syncs the journal when it wakes.
    fn follows(&self, home: &Home, id: JournalId) -> bool {
        self.has_part(home, id)
            || home.keeper.record(id).is_ok_and(|record| home.tells_of_end(record))
    }

    /// Whether it has, or awaits, a seat in a journal that is founded.
    fn has_part(&self, home: &Home, id: JournalId) -> bool {
        home.keeper.record(id).is_ok_and(|record| !record.retired && record.founding.is_none())
    }

    /// A phone that has left a journal serves only its commits.
    fn access_max(&self, home: &Home, id: JournalId) -> Access {
        if self.has_part(home, id) { Access::Full } else { Access::Commits }
    }

    /// Makes sure that the journal has a channel on `link`, unless a bound forbids it.
    fn join(&mut self, home: &mut Home, journal: &Journal, link: LinkId) -> Result<bool> {
        if self.channel(journal.id, link).is_some() {
            return Ok(true);
        }
        if self.channels >= home.config.limits.channels_max {
            self.make_room(home);
        }
        let Some(state) = self.links.get_mut(&link) else { return Ok(false) };
        if state.journals.len() >= LINK_CHANNELS_MAX
            || self.channels >= home.config.limits.channels_max
        {
            return Ok(false);
        }
        state.journals.push(journal.id);
        let peer = state.session.peer;
        let is_mailbox = self.is_relay_of(home, journal.id, peer);
        let reader = match is_mailbox {
            true => Reader::of_relay(peer),
            false => Reader::new(journal, &mut home.rows, peer)?,
        };
        self.channels += 1;
        let channels = &mut self.topics.entry(journal.id).or_default().channels;
        channels.push(Channel::new(link, reader, is_mailbox));
        Ok(true)
    }

    fn send(&mut self, link: LinkId, id: JournalId, message: &Message) {
        self.links.get_mut(&link).into_iter().for_each(|state| state.session.send(id, message));
    }

    /// Sends a message that a wake must see confirmed before it ends.
    fn send_confirmed(
        &mut self,
        home: &mut Home,
        link: LinkId,
        id: Option<JournalId>,
        message: &Message,
    ) {
        let Some(Link { session, .. }) = self.links.get_mut(&link) else { return };
        match id {
            Some(id) => session.send(id, message),
            None => session.send_general(message),
        }
        session.await_confirmation(crate::wire::Awaits::Now, home.now.monotonic_ms);
    }
}
