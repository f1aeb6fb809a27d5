//! Keeping a phone awake until a mailbox has asked for the facts that it lacks.
//!
//! A mailbox pulls from one link at a time, and says nothing to the others meanwhile. That link's
//! phone may have vanished, so silence does not mean that the mailbox has everything.

use super::UNHURRIED_MS;
use crate::journal::Journal;
use crate::node::Node;
use crate::node::timers::Timer;
use crate::{Head, JournalId, Lane, LinkId, Result};

/// How often a phone offers again. The wait doubles, so it gives up after 31 s.
const REOFFERS_MAX: u8 = 5;

impl Node {
    /// Awaits a pull if a mailbox's `tips` lack something.
    pub(super) fn offer_beyond(&mut self, journal: &Journal, link: LinkId, tips: &[Head]) {
        let ours = journal.branches().map(|(_, branch)| &branch.tip);
        let mut sent = ours.filter(|tip| !self.net.metered || tip.log.lane == Lane::Main);
        if !self.is_relay()
            && sent.any(|tip| !tips.iter().any(|it| it.log == tip.log && it.seq >= tip.seq))
        {
            self.await_pull(journal.id, link);
        }
    }

    pub(super) fn await_pull(&mut self, id: JournalId, link: LinkId) {
        let Some((state, topic)) = self.net.links.get(&link).zip(self.net.topics.get(&id)) else {
            return;
        };
        if topic.mailboxes.contains(&state.peer)
            && state.serving.iter().all(|serving| serving.id != id)
            && let Some(channel) = self.net.channel(id, link)
            && !channel.full
            && let count @ ..REOFFERS_MAX = channel.reoffers
        {
            self.arm(Timer::Offer(id, link), UNHURRIED_MS << count);
        }
    }

    /// The mailbox has pulled, or said that it cannot.
    pub(super) fn end_offer(&mut self, id: JournalId, link: LinkId) {
        self.timers.cancel(Timer::Offer(id, link));
        self.net.channel(id, link).into_iter().for_each(|channel| channel.reoffers = 0);
    }

    /// Compares again, since the mailbox may have had the facts from another phone.
    pub(in crate::node) fn reoffer(&mut self, journal: &Journal, link: LinkId) -> Result<()> {
        self.net.channel(journal.id, link).into_iter().for_each(|channel| channel.reoffers += 1);
        self.reopen(journal, link)
    }
}
