//! Which frames must not wait behind a crowd: those of a live agreement, and of a large copy.
//!
//! An agreement can stay open for days, and most guardians hold one. It is *live* only while its
//! members are online together, because only then does a quicker frame end it sooner.

use crate::journal::Journal;
use crate::node::Node;
use crate::statement::Section;
use crate::{JournalId, LinkId};

/// How long a journal stays live after its last step.
const LIVE_MS: u64 = 30_000;

impl Node {
    /// Notes a step of an open agreement, unless it may be part of a holder's backlog.
    pub(super) fn note_step(&mut self, journal: &Journal, source: Option<LinkId>) {
        let id = journal.id;
        let was_pushed = source.is_some() && self.net.has_fetched(id);
        let is_newcomer = self.keeper.records().get(&id).is_some_and(|it| it.unseated.is_some());
        if (was_pushed || is_newcomer || self.is_relay() || self.own_journal() == Some(id))
            && is_agreeing(journal)
        {
            self.enliven(id);
        }
    }

    /// A phone with no link yet may have been cut off from an agreement a moment ago.
    pub(super) fn resume_agreement(&mut self, journal: &Journal) {
        let is_recent = |at_s: u64| at_s.abs_diff(self.now.wall_s) < LIVE_MS / 1000;
        if self.net.topics.get(&journal.id).is_some_and(|topic| topic.channels.is_empty())
            && journal.root.owner_active_s.is_some_and(is_recent)
            && is_agreeing(journal)
        {
            self.enliven(journal.id);
        }
    }

    pub(super) fn is_live(&self, id: JournalId) -> bool {
        self.net.topics.get(&id).is_some_and(|topic| self.now.monotonic_ms < topic.live_until_ms)
    }

    /// Makes the link's next frame urgent.
    pub(super) fn urge(&mut self, link: LinkId) {
        self.net.links.get_mut(&link).into_iter().for_each(|state| state.urgent = true);
    }

    fn enliven(&mut self, id: JournalId) {
        if let Some(topic) = self.net.topics.get_mut(&id) {
            topic.live_until_ms = self.now.monotonic_ms + LIVE_MS;
        }
    }
}

fn is_agreeing(journal: &Journal) -> bool {
    let mut slots = journal.root.recent.iter().map(|item| item.slot);
    slots.any(|slot| slot.kind.is_passing() && slot.section == Section::of(journal.epoch.number))
}
