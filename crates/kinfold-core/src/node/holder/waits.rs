//! Counting the waits of compactions and deletions (R17, R18).
//!
//! Each phone counts by its own steady time. Guardians also say how much they have left, and nobody
//! waits longer than a quorum of them says. So a new guardian, or one that has lost its data
//! folder, does not start again, and devices know when to propose the release.

use crate::journal::{Journal, Poll, Waiting};
use crate::limits::COMPACTIONS_MAX;
use crate::node::Node;
use crate::proposal::{Change, Proposal};
use crate::statement::{Body, Kind, Section, Statement};
use crate::{Answer, Hash, Result};

impl Node {
    /// Starts the waits that are new, and shortens each to what a quorum has left.
    pub(in crate::node) fn time_compactions(&mut self, journal: &mut Journal) -> Result<()> {
        let (phone, compactions) =
            (Hash(self.keeper.phone().public()).short(), &mut journal.root.compactions);
        if compactions.timed_by.replace(phone).is_some_and(|other| other != phone) {
            compactions.plan = Default::default();
            for waiting in &mut compactions.waiting {
                *waiting = Waiting {
                    since: waiting.since,
                    deletes: waiting.deletes,
                    ..Waiting::new(waiting.epoch, waiting.unasked)
                };
            }
            journal.dirty = true;
        }
        let items = journal.root.recent.iter().filter(|item| item.slot.kind == Kind::Waits);
        let heard = items.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        let is_news = journal.root.compactions.waiting.iter().any(|waiting| waiting.heard != heard);
        let said =
            is_news.then(|| journal.statements(&mut self.rows, Section::STANDING, Kind::Waits));
        let (said, quorum) = (said.transpose()?, journal.epoch.quorum());
        for waiting in &mut journal.root.compactions.waiting {
            journal.dirty |= waiting.owed_s > 0 || is_news;
            waiting.start(self.end_of_wait(0));
            if let Some(said) = &said {
                waiting.hear(said.iter().map(|said| &said.body), quorum, self.end_of_wait(0));
                waiting.heard = heard;
            }
            self.has_waited(journal.id, waiting.until_s);
        }
        Ok(())
    }

    /// Says what this guardian has left to wait: when a wait ends or grows, and for a newcomer.
    pub(super) fn publish_waits(&mut self, journal: &mut Journal) -> Result<()> {
        self.time_compactions(journal)?;
        let me = self.keeper.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let (now_s, epoch, dealt) = (self.steady_s(), journal.epoch.number, journal.epoch.dealt);
        let is_news = |waiting: &Waiting| {
            let (said_in, was_over) = waiting.said.unwrap_or((waiting.epoch, false));
            said_in < waiting.since.max(dealt) || was_over != (waiting.left_s(now_s) == 0)
        };
        let waiting = &mut journal.root.compactions.waiting;
        let Some((_, seat)) = me.filter(|_| waiting.iter().any(is_news)) else { return Ok(()) };
        let mut left_s = Vec::new();
        for waiting in waiting {
            waiting.said = Some((epoch, waiting.left_s(now_s) == 0));
            left_s.push((waiting.epoch, waiting.left_s(now_s)));
        }
        left_s.truncate(COMPACTIONS_MAX);
        self.say(journal, seat, 0, Body::Waits { epoch, left_s })?;
        Ok(())
    }

    /// Whether this guardian holds back its approval of `change` for the sake of R17 or R18.
    pub(super) fn holds_back(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        change: &Change,
    ) -> Result<bool> {
        if let Change::Compact(compaction) = change {
            // Devices can check it only once they have its heads.
            return Ok(compaction.is_unasked()
                && !journal.has_settled_heads_of(&mut self.rows, compaction)?);
        }
        let waiting = &journal.root.compactions.waiting;
        let ends = |it: &&Waiting| {
            change.released().contains(&it.epoch) || (it.deletes && *change == Change::End)
        };
        let Some(left_s) = waiting.iter().filter(ends).map(|it| it.left_s(self.steady_s())).max()
        else {
            return Ok(false);
        };
        // An objection stands across epochs, so a thief cannot outrun it by rotating.
        let said = journal.statements(&mut self.rows, Section::STANDING, Kind::Objections)?;
        let objects = |said: &Statement| matches!(&said.body, Body::Objections(to) if waiting.iter().any(|it| to.contains(&it.id())));
        // Nor must a removal come too late, or a recovery that it has said yes to.
        let cancels =
            |change: &Change| matches!(change, Change::CancelCompactions | Change::RemoveDevice(_));
        let mut requests = self.keeper.record(journal.id)?.guardian.requests.iter();
        Ok(left_s > 0
            || said.iter().any(objects)
            || poll.proposals.values().filter_map(Proposal::change).any(cancels)
            || requests.any(|(_, answer)| matches!(answer, Answer::Waiting(_) | Answer::Approved)))
    }
}
