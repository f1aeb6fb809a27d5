//! Keeping journals equal between peers.
//!
//! A *link* joins two nodes. A *channel* is one journal on one link, and a *topic* is one journal
//! on all links. Peers compare digests, then summaries. Statements are sent unasked, facts are
//! pulled from one peer at a time, and small news is pushed.

mod access;
mod admission;
mod announce;
mod chunks;
mod compare;
mod dial;
mod errands;
mod evidence;
mod link;
mod offer;
mod outcome;
mod pace;
mod places;
mod refill;
mod relays;
mod search;
mod transfer;
mod urgency;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use self::access::Access;
use self::dial::Peer;
use self::evidence::Comparison;
use self::link::Link;
use super::Node;
use super::timers::Timer;
use crate::ids::encode;
use crate::journal::{Journal, Verdict};
use crate::limits::LINK_CHANNELS_MAX;
use crate::statement::Statement;
use crate::wire::Message;
use crate::{Cause, Head, IdentityId, JournalId, LinkId, LogId, PeerKey, Result};

/// How long a phone lets peers hear news from its source before it compares with them again.
const REOPEN_MS: u64 = 100;
/// How long news waits when nobody's save waits for it: on its way from a mailbox to a member, and
/// before a phone checks that its second mailbox heard what the first did.
const UNHURRIED_MS: u64 = 1_000;
/// The least time that `busy` asks a peer to wait. Up to twice as much is added at random.
const BUSY_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Net {
    online: bool,
    metered: bool,
    hurry: bool,
    /// When a wake last began while the phone was online already.
    wake_began_ms: u64,
    links: BTreeMap<LinkId, Link>,
    topics: BTreeMap<JournalId, Topic>,
    peers: BTreeMap<PeerKey, Peer>,
    /// Links that may have something to send, in turn.
    ready: VecDeque<LinkId>,
    /// Links whose facts wait for the node's window, each with the time at which it joined.
    line: VecDeque<(u64, LinkId)>,
    pace: pace::Pace,
    /// On a phone: the link that last brought a part of a pull, and until when that counts.
    flowing: Option<(LinkId, u64)>,
    /// Offers that were answered `busy`, oldest first. They are pulled once there is room.
    turned_away: VecDeque<(JournalId, LinkId)>,
    /// Where the next search for an idle link starts.
    swept: u64,
    /// How long a phone that searches for forgotten seats waits before it asks again.
    search_wait_ms: u64,
    pub errands: errands::Errands,
    channels: usize,
    /// The transfers that it sends and those that it receives. With one count for both, two peers
    /// could each spend theirs on a pull that the other then has no room to serve.
    servings: usize,
    pulls: usize,
    /// Until when the last place for sending is kept for a peer that is [owed one](places).
    place_kept_until_ms: u64,
    parked: usize,
    queued_bytes: usize,
    in_flight: link::InFlight,
}

#[derive(Default)]
struct Topic {
    channels: Vec<Channel>,
    pull: Option<transfer::Pull>,
    /// On a relay: whom it has asked for pruned facts, and when.
    refill: Option<(LinkId, u64)>,
    /// When a closing stops waiting for the pull.
    closing_due_ms: Option<u64>,
    /// Receipts that wait for the facts that they name, each with the link that brought it.
    parked: Vec<(Statement, LinkId)>,
    /// Whether a peer has sent the statements that this node lacked, in this wake.
    fetched: bool,
    /// On a phone: heads that it lacks, from peers that have since stalled or gone.
    missed: Vec<Head>,
    /// On a device: nothing is pending, so no wake waits for its [offers](offer).
    is_settled: bool,
    /// Until when its messages are [urgent](urgency).
    live_until_ms: u64,
    /// On a phone: the journal's mailboxes, and all the peers that it wants links to.
    mailboxes: Vec<PeerKey>,
    wanted: Vec<PeerKey>,
    evidence: evidence::TopicEvidence,
}

struct Channel {
    link: LinkId,
    access: Access,
    /// The identity that the peer's own request names.
    claimed: Option<IdentityId>,
    /// Heads that the peer holds and this node may lack.
    offered: Vec<Head>,
    /// `Open` and `Summary` messages that the peer has not answered.
    asking: u32,
    /// How often this phone has offered its facts again since the peer last pulled.
    reoffers: u8,
    /// On a phone: for each log, the latest unbroken span of facts that went out on this link.
    sent: Vec<(LogId, Range<u64>)>,
    /// Since when the peer's pulls have found no place.
    placeless_ms: Option<u64>,
    /// The peer's last answer was `Denied` or `Busy`.
    declined: bool,
    /// One side said `Busy` or `Full`, so no facts are pulled until the next comparison.
    paused: bool,
    /// It was `Busy`, so what the peer offered is still to come.
    deferred: bool,
    /// Statements may have been missed, so compare again once the facts are in.
    incomplete: bool,
    /// The peer cannot serve as a mailbox: it said `Full`, denied a request or sent a bad run.
    full: bool,
    /// The epoch in which it last [pulled what closings name](chunks), unless more was offered since.
    pulled_closed: Option<u64>,
    evidence: evidence::ChannelEvidence,
}

impl Topic {
    /// Whether a peer is known to have facts that no pull is bringing.
    fn is_short(&self) -> bool {
        !self.missed.is_empty() || self.channels.iter().any(|c| c.deferred && !c.offered.is_empty())
    }
}

impl Net {
    pub fn size(&self) -> (u64, u64) {
        (self.links.len() as u64, self.channels as u64)
    }

    pub fn has_fetched(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|topic| topic.fetched)
    }

    /// Whether it has fetched, and still has a channel on which news would leave.
    pub fn is_in_touch(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|it| it.fetched && it.channels.iter().any(|c| !c.declined))
    }

    /// Whether a peer has sent all that it has of this journal, and none is known to have more.
    pub fn has_drained(&self, id: JournalId) -> bool {
        self.topics.get(&id).is_some_and(|it| it.fetched && it.pull.is_none() && !it.is_short())
    }

    fn channel(&mut self, id: JournalId, link: LinkId) -> Option<&mut Channel> {
        self.topics.get_mut(&id)?.channels.iter_mut().find(|channel| channel.link == link)
    }
}

impl Node {
    /// While the link is metered, values in chunks wait, unless a small save or an agreement waits
    /// for them.
    pub fn set_metered(&mut self, metered: bool) {
        if std::mem::replace(&mut self.net.metered, metered) && !metered {
            let channels =
                self.net.topics.iter().flat_map(|(id, t)| t.channels.iter().map(|c| (*id, c.link)));
            for (id, link) in channels.collect::<Vec<_>>() {
                self.arm(Timer::Reopen(id, link), 0);
            }
        }
    }

    /// Whether the link is [metered](Self::set_metered).
    pub fn is_metered(&self) -> bool {
        self.net.metered
    }

    /// Skips the short delays that batch comparisons and confirmations, for a wake that ends once it is idle.
    pub fn set_hurry(&mut self, hurry: bool) {
        self.net.hurry = hurry;
        if hurry {
            self.nudge_links();
        }
    }

    /// Whether the node still uses `link`.
    pub fn has_link(&self, link: LinkId) -> bool {
        self.net.links.contains_key(&link)
    }

    /// Whether no dial, offer, transfer, comparison or unconfirmed frame is outstanding.
    pub fn is_idle(&self) -> bool {
        let calm = |(id, topic): (&JournalId, &Topic)| {
            let waits = |channel| self.awaits_channel(*id, topic, channel);
            topic.pull.is_none() && !topic.channels.iter().any(waits)
        };
        self.due.is_empty()
            && !self.awaits_upkeep()
            && self.net.peers.values().all(Peer::is_idle)
            && self.net.links.values().all(Link::is_idle)
            && self.net.topics.iter().all(calm)
    }

    /// Whether the wake is over or about to end, after which the platform may kill the process.
    pub(super) fn is_wake_over(&self) -> bool {
        !self.net.online || (self.net.hurry && self.is_idle())
    }

    /// Whether the phone is online, and its [outcome](Self::outcome) has no shortfall.
    pub fn is_caught_up(&self) -> bool {
        self.net.online && self.outcome().is_caught_up()
    }

    /// Whether this phone syncs the journal when it wakes.
    fn follows(&self, id: JournalId) -> bool {
        self.keeper.record(id).is_ok_and(|record| !record.retired && record.founding.is_none())
    }

    fn handle(&mut self, link: LinkId, id: JournalId, message: Message) -> Result<()> {
        if let Message::Busy { retry_ms } = message {
            self.counters.busy_received += 1;
            if id == JournalId::default() {
                self.back_off(link, retry_ms.into());
                return Ok(());
            }
        }
        match message {
            Message::Seek => return self.on_seek(link, id),
            Message::Found { seatings, next } => return self.on_found(link, &seatings, next),
            Message::Disown(statement) => return self.on_disown(link, id, statement),
            _ => {}
        }
        if self.net.channel(id, link).is_none() {
            if !matches!(message, Message::Open { .. }) {
                return Ok(());
            }
            let known = |record: &super::record::Record| record.founding.is_none();
            if !self.is_relay()
                && (!self.keeper.record(id).is_ok_and(known) || self.is_repairing(id))
            {
                self.send(link, id, &Message::Denied);
                return Ok(());
            }
        }
        self.with(id, |node, journal| {
            if node.join(journal, link)? {
                // Or phones whose channels all wait for each other's would keep them for good.
                if !matches!(message, Message::Busy { .. })
                    && let Some(state) = node.net.links.get_mut(&link)
                {
                    state.used_ms = node.now.monotonic_ms;
                }
                node.dispatch(journal, link, message)?;
            } else {
                node.answer_busy(link, id);
            }
            node.announce(journal, Some(link))
        })
    }

    fn dispatch(&mut self, journal: &mut Journal, link: LinkId, message: Message) -> Result<()> {
        let Some(channel) = self.net.channel(journal.id, link) else { return Ok(()) };
        let access = channel.access;
        match message {
            Message::Open { chain, holds, claim } => {
                self.on_open(journal, link, chain, holds, claim)
            }
            Message::Commits { first, beginnings } => {
                self.on_commits(journal, link, first, &beginnings)
            }
            Message::Denied => {
                (channel.declined, channel.evidence.declined) = (true, Some(Cause::Denied));
                // A requester whose mailbox lacks the journal can learn its fate only from the guardians.
                if self.keeper.own().request_for(journal.id).is_some() {
                    channel.full = true;
                    self.due.insert(journal.id);
                }
                self.abandon_pull(journal, link)
            }
            Message::Busy { retry_ms } => {
                (channel.declined, channel.paused, channel.deferred) = (true, true, true);
                channel.evidence.declined = Some(Cause::Busy);
                self.timers.cancel(Timer::Offer(journal.id, link));
                self.timers.cancel(Timer::Reopen(journal.id, link));
                self.arm(
                    Timer::Reopen(journal.id, link),
                    u64::from(retry_ms).clamp(REOPEN_MS, 60_000),
                );
                self.drop_pull(journal.id, link);
                self.pull_next(journal)
            }
            Message::Full => {
                (channel.full, channel.evidence.unsent) = (true, Some(Cause::Full));
                self.due.insert(journal.id);
                self.stop_serving(link, journal.id);
                self.end_offer(journal.id, link);
                Ok(())
            }
            Message::Statement(statement)
                if access == Access::Commits && statement.slot().kind.is_public() =>
            {
                self.on_statement(journal, link, statement)
            }
            _ if access < Access::Full => {
                self.counters.refused += 1;
                if let Message::Pull { .. } = message {
                    self.send(link, journal.id, &Message::Denied);
                }
                Ok(())
            }
            Message::Summary(summary) => self.on_summary(journal, link, summary),
            Message::Shelves(shelves) => self.on_shelves(journal, link, shelves),
            Message::Statement(statement) => self.on_statement(journal, link, statement),
            Message::Refill { top, first } => self.on_refill(journal, link, top, first),
            Message::Refilled(runs) => self.on_refilled(journal, link, &runs),
            Message::Have(heads) => self.on_have(journal, link, &heads),
            Message::Pull { have, exact, chunks } => {
                self.on_pull(journal, link, &have, exact, chunks)
            }
            Message::Facts { runs, done } => self.on_facts(journal, link, runs, done),
            Message::Seek | Message::Found { .. } | Message::Disown(_) => Ok(()),
        }
    }

    /// Makes sure that the journal has a channel on `link`, unless a bound forbids it.
    fn join(&mut self, journal: &Journal, link: LinkId) -> Result<bool> {
        if self.net.channel(journal.id, link).is_some() {
            return Ok(true);
        }
        if self.net.channels >= self.config.limits.channels_max {
            self.make_room();
        }
        let Some(state) = self.net.links.get_mut(&link) else { return Ok(false) };
        if state.journals.len() >= LINK_CHANNELS_MAX
            || self.net.channels >= self.config.limits.channels_max
        {
            return Ok(false);
        }
        state.journals.push(journal.id);
        let peer = state.peer;
        let access = self.access(journal, peer, None)?;
        self.net.channels += 1;
        self.net.topics.entry(journal.id).or_default().channels.push(Channel {
            link,
            access,
            claimed: None,
            offered: Vec::new(),
            asking: 0,
            reoffers: 0,
            sent: Vec::new(),
            placeless_ms: None,
            declined: false,
            paused: false,
            deferred: false,
            incomplete: false,
            full: false,
            pulled_closed: None,
            evidence: evidence::ChannelEvidence::default(),
        });
        Ok(true)
    }

    fn send(&mut self, link: LinkId, id: JournalId, message: &Message) {
        let asks =
            matches!(message, Message::Open { .. } | Message::Summary(_)) && !self.is_relay();
        if asks && let Some(channel) = self.net.channel(id, link) {
            channel.asking += 1;
            channel.evidence.comparison = channel.evidence.comparison.max(Comparison::Asked);
        }
        let encoded = encode(&(id, message));
        if let (Message::Pull { .. }, Some(state)) = (message, self.net.links.get_mut(&link)) {
            state.pull_bytes = encoded.len();
        }
        self.enqueue(link, id, encoded, asks);
        self.wake_link(link);
    }

    fn answer_busy(&mut self, link: LinkId, id: JournalId) {
        let retry_ms = BUSY_MS + self.rng.below(2 * BUSY_MS);
        self.send_busy(link, id, retry_ms);
    }

    fn send_busy(&mut self, link: LinkId, id: JournalId, retry_ms: u64) {
        self.counters.busy_sent += 1;
        self.send(link, id, &Message::Busy { retry_ms: retry_ms as u32 });
    }

    /// Compares the journal with this peer again soon.
    fn reopen_soon(&mut self, id: JournalId, link: LinkId, after_ms: u64) {
        if self.net.channel(id, link).is_some_and(|c| !(c.paused && c.declined)) {
            self.arm(Timer::Reopen(id, link), if self.net.hurry { 0 } else { after_ms });
        }
    }

    fn count(&mut self, verdict: Verdict) -> Verdict {
        self.counters.refused += u64::from(verdict == Verdict::Refused);
        verdict
    }
}
