//! Which frames must not wait behind a crowd: those of a live agreement, and of a large copy.
//!
//! An agreement can stay open for days, and most guardians hold one. It is *live* only while its
//! members are online together, because only then does a quicker frame end it sooner.

use crate::journal::Journal;
use crate::node::Node;
use crate::statement::Section;
use crate::{JournalId, LinkId, Result};

/// How long a journal stays live after its last step.
const LIVE_MS: u64 = 30_000;

impl Node {
    /// Notes a step of an agreement, unless it may be part of a guardian's backlog.
    pub(super) fn note_step(&mut self, id: JournalId, source: Option<LinkId>) {
        let was_pushed = source.is_some() && self.net.has_fetched(id);
        if was_pushed || self.is_relay() || self.own_journal() == Some(id) {
            self.enliven(id);
        }
    }

    /// A journal is also live while its owner waits for this phone alone, and if the phone was cut
    /// off from an agreement a moment ago.
    pub(super) fn review_urgency(&mut self, journal: &Journal) -> Result<()> {
        let (record, root) = (self.keeper.record(journal.id)?, &journal.root);
        let is_awaited = record.unseated.is_some() || !record.lost.is_empty() || record.behind;
        let mut slots = root.recent.iter().map(|item| item.slot);
        let was_cut_off = self.net.topics.get(&journal.id).is_none_or(|it| it.channels.is_empty())
            && root
                .owner_active_s
                .is_some_and(|at_s| at_s.abs_diff(self.now.wall_s) < LIVE_MS / 1000)
            && slots
                .any(|it| it.kind.is_passing() && it.section == Section::of(journal.epoch.number));
        if is_awaited || was_cut_off {
            self.enliven(journal.id);
        }
        Ok(())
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
