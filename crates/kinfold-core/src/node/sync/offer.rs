//! Keeping a phone awake until a mailbox has asked for the facts that it lacks.
//!
//! A mailbox pulls from one link at a time, and says nothing to the others meanwhile. That link's
//! phone may have vanished, so silence does not mean that the mailbox has everything.

use std::ops::Range;

use super::link::Link;
use super::{Channel, UNHURRIED_MS};
use crate::journal::{Holding, Journal};
use crate::node::Node;
use crate::node::timers::Timer;
use crate::{Cause, Head, JournalId, Lane, LinkId, LogId, Result};

/// How often a phone offers again. The wait doubles, so it gives up after 31 s.
const REOFFERS_MAX: u8 = 5;

impl Node {
    /// Awaits a pull if a mailbox's `tips` lack something.
    pub(super) fn offer_beyond(&mut self, journal: &Journal, link: LinkId, theirs: &Holding) {
        let (tips, metered) = (&theirs.heads, self.net.metered);
        // A base that is still to come here may be above the logs of devices that have left.
        let is_behind = journal.latest_base() < theirs.latest_base;
        let ours = journal.named_branches().map(|(_, branch)| &branch.tip);
        let ours = ours.filter(|tip| !is_behind || journal.epoch.has_device(tip.log.seat));
        let Some(channel) = self.offering(journal.id, link) else { return };
        let is_lacking = |tip: &Head| {
            let held = tips.iter().filter(|it| it.log == tip.log).map(|it| it.seq).max();
            let next = held.unwrap_or(0).saturating_add(1);
            // The summary may have crossed facts that were on their way.
            let sent = channel.sent.iter().find(|(log, it)| *log == tip.log && it.contains(&next));
            sent.map_or(next, |(_, span)| span.end) <= tip.seq
        };
        let lanes: Vec<Lane> = ours.filter(|tip| is_lacking(tip)).map(|tip| tip.log.lane).collect();
        if channel.evidence.unsent != Some(Cause::Full) {
            channel.evidence.unsent = (metered && !lanes.is_empty()).then_some(Cause::Metered);
        }
        if lanes.iter().any(|lane| !metered || *lane == Lane::Main) {
            self.await_pull(journal.id, link);
        } else {
            self.end_offer(journal.id, link);
        }
    }

    /// A device leaves what is settled to its guardians, one of which may be sending it already. Its
    /// offers stand, since the mailbox would drop a further save that follows from those facts.
    pub(super) fn review_offers(&mut self, journal: &Journal) {
        if self.own_journal() == Some(journal.id)
            && let Some(topic) = self.net.topics.get_mut(&journal.id)
        {
            topic.is_settled =
                journal.live_branches().all(|(tip, _)| journal.root.settled.has(tip));
        }
    }

    /// Notes that these facts of `log` have left, or are about to.
    pub(super) fn note_sent(&mut self, id: JournalId, link: LinkId, log: LogId, new: Range<u64>) {
        let Some(channel) = self.offering(id, link) else { return };
        match channel.sent.iter_mut().find(|(known, _)| *known == log) {
            Some((_, span)) if span.end == new.start => span.end = new.end,
            Some((_, span)) => *span = new,
            None => channel.sent.push((log, new)),
        }
    }

    pub(super) fn await_pull(&mut self, id: JournalId, link: LinkId) {
        let serves = |state: &Link| state.serving.iter().any(|serving| serving.id == id);
        if self.net.links.get(&link).is_some_and(serves) {
            return;
        }
        if let Some(channel) = self.offering(id, link) {
            channel.evidence.unsent.get_or_insert(Cause::Busy);
        }
        let Some((state, topic)) = self.net.links.get(&link).zip(self.net.topics.get(&id)) else {
            return;
        };
        if topic.mailboxes.contains(&state.peer)
            && let Some(channel) = self.net.channel(id, link)
            && !channel.full
            && let count @ ..REOFFERS_MAX = channel.reoffers
        {
            self.arm(Timer::Offer(id, link), UNHURRIED_MS << count);
        }
    }

    /// The mailbox has pulled, lacks nothing or has no room. Or a new offer takes this one's place.
    pub(super) fn end_offer(&mut self, id: JournalId, link: LinkId) {
        self.timers.cancel(Timer::Offer(id, link));
        self.net.channel(id, link).into_iter().for_each(|channel| channel.reoffers = 0);
    }

    /// Compares again, since the mailbox may have had the facts from another phone.
    pub(in crate::node) fn reoffer(&mut self, journal: &Journal, link: LinkId) -> Result<()> {
        self.net.channel(journal.id, link).into_iter().for_each(|channel| channel.reoffers += 1);
        self.reopen(journal, link)
    }

    /// Only phones wait for a pull, so a relay does not even look for the channel.
    fn offering(&mut self, id: JournalId, link: LinkId) -> Option<&mut Channel> {
        if self.is_relay() { None } else { self.net.channel(id, link) }
    }
}
