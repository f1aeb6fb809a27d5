//! How a device makes space come back: it proposes compactions, checks those of other devices,
//! and asks for their release (R17).

use super::survey::Survey;
use crate::journal::{Journal, Poll, Waiting};
use crate::limits::{COMPACTIONS_MAX, DEVICE_PROPOSALS_MAX};
use crate::node::record::Intent;
use crate::node::{DAY_S, Node};
use crate::proposal::{Change, Compaction, Motion, Proposal};
use crate::roster::Device;
use crate::{Event, Result, Space};

/// A device looks for replaced bodies this often.
const LOOK_EVERY_S: u64 = 7 * DAY_S;
/// It proposes a compaction at once if they take this part of the quota,
const QUOTA_PARTS: u64 = 64;
/// and otherwise once it has known of them for this long.
const GATHER_S: u64 = 21 * DAY_S;
/// A commit voids the yeses to an open change, so compactions and releases wait this long for one.
const GIVE_WAY_S: u64 = 14 * DAY_S;

impl Node {
    /// How much of its quota the journal uses, and how much of that can come back. It reads the
    /// whole index.
    pub fn space(&mut self) -> Result<Space> {
        self.reading(|node, journal| {
            let (survey, named) = (node.survey(journal)?, node.named_by_waiting(journal, false)?);
            let reclaimable_bytes: u64 = survey.pieces_bytes(journal, &Default::default()).sum();
            let unnamed_bytes: u64 = survey.pieces_bytes(journal, &named).sum();
            let (waiting, now_s) = (&journal.root.compactions.waiting, node.steady_s());
            let left_s = waiting.iter().filter(|it| !it.deletes).map(|it| it.left_s(now_s)).min();
            Ok(Space {
                used_bytes: journal.root.bytes,
                quota_bytes: node.config.limits.journal_bytes_max,
                reclaimable_bytes,
                waiting_bytes: reclaimable_bytes - unnamed_bytes,
                release_s: left_s.map(|left_s| node.wall_of(now_s.saturating_add(left_s))),
            })
        })
    }

    /// A compaction for which the guardians' people will be asked.
    pub(super) fn asked_compaction(&mut self, journal: &Journal) -> Result<Compaction> {
        let (survey, named) = (self.survey(journal)?, self.named_by_waiting(journal, true)?);
        Ok(Compaction {
            terms: Compaction::ASKED,
            logs: self.plan_compaction(journal, &survey, &named)?,
        })
    }

    /// Warns once a day while the journal is four fifths full.
    pub(super) fn warn_of_space(&mut self, journal: &mut Journal) {
        let (used_bytes, quota_bytes) = (journal.root.bytes, self.config.limits.journal_bytes_max);
        let (warned_s, now_s) = (&mut journal.root.compactions.plan.warned_s, self.steady_s());
        if used_bytes >= quota_bytes / 5 * 4
            && warned_s.is_none_or(|at_s| now_s.abs_diff(at_s) >= DAY_S)
        {
            (*warned_s, journal.dirty) = (Some(now_s), true);
            self.emit(Event::SpaceLow { used_bytes, quota_bytes });
        }
    }

    /// Proposes whichever is due first: a cancellation, a release or a compaction.
    pub(super) fn reclaim_space(&mut self, journal: &mut Journal, device: &Device) -> Result<()> {
        if !journal.root.local.indexed.covers(&journal.root.settled) {
            return Ok(());
        }
        self.time_compactions(journal)?;
        let survey = &mut None;
        self.check_compactions(journal, survey)?;
        self.look_for_space(journal, survey)?;
        let (compactions, proposer) = (&journal.root.compactions, device.seat.key);
        // After a theft, the owner gets the whole wait again to undo what the thief wrote, unless
        // the journal would run out of room meanwhile.
        let has_room = journal.root.bytes < self.config.limits.journal_bytes_max / 3;
        let objections = &self.keeper.record(journal.id)?.device.objections;
        let cancels = |it: &Waiting| {
            it.is_sound == Some(false)
                || (it.since > it.epoch && has_room)
                || objections.contains(&it.id())
        };
        let cancels = compactions.waiting.iter().any(cancels);
        let due = compactions
            .waiting
            .iter()
            .filter(|it| it.is_agreed && it.is_sound == Some(true) && !it.deletes);
        let (due_s, due) =
            (due.clone().map(|it| it.until_s).min(), due.map(|it| it.epoch).collect());
        let wanted_s =
            compactions.plan.wanted_s.filter(|_| compactions.waiting.len() < COMPACTIONS_MAX / 2);
        if !cancels && due_s.or(wanted_s).is_none() {
            return Ok(());
        }
        if cancels {
            self.object_to_waiting(journal)?;
        }

        let poll = journal.poll(&mut self.rows)?;
        let is_open =
            |is: fn(&Change) -> bool| poll.proposals.values().filter_map(Proposal::change).any(is);
        let left = DEVICE_PROPOSALS_MAX.saturating_sub(poll.made_by(proposer).count());
        let change = if is_open(|change| matches!(change, Change::CancelCompactions)) || left == 0 {
            None
        } else if cancels {
            Some(Change::CancelCompactions)
        } else if due_s.is_some_and(|due_s| !self.gives_way(&poll, device, due_s))
            && !is_open(|change| !change.released().is_empty())
        {
            Some(Change::ReleaseAll(due))
        } else if wanted_s.is_some_and(|wanted_s| !self.gives_way(&poll, device, wanted_s))
            && !is_compacting(&poll)
        {
            self.unasked_compaction(journal, survey)?.map(Change::Compact)
        } else {
            None
        };
        let Some(mut change) = change else { return Ok(()) };
        if left == 1 && !cancels {
            // Guardians may hold it back, and the epoch's last proposal must not wait.
            change = Change::Rotate;
        }
        let motion = Motion::Change { proposer, nonce: 0, change };
        self.say_proposal(journal, proposer, Proposal { prior: journal.epoch.state, motion })
    }

    /// Stops the guardians from releasing or ending anything until all that waits is cancelled.
    pub(super) fn object_to_waiting(&mut self, journal: &Journal) -> Result<()> {
        let objections = &self.keeper.record(journal.id)?.device.objections;
        let ids = Vec::from_iter(journal.root.compactions.waiting.iter().map(Waiting::id));
        match ids.first() {
            Some(id) if ids.iter().all(|id| !objections.contains(id)) => {
                self.add_objection(journal, *id)
            }
            _ => Ok(()),
        }
    }

    /// Guardians cannot see what a compaction names, so each device looks, and tells its app.
    fn check_compactions(
        &mut self,
        journal: &mut Journal,
        survey: &mut Option<Survey>,
    ) -> Result<()> {
        for index in 0..journal.root.compactions.waiting.len() {
            let waiting = journal.root.compactions.waiting[index];
            if waiting.is_sound.is_some() {
                continue;
            }
            // Guardians may have said yes although this device objected.
            let question =
                journal.winner(&mut self.rows, waiting.epoch.saturating_sub(1))?.id().hash;
            let is_wanted = !self.keeper.record(journal.id)?.device.objections.contains(&question);
            if waiting.deletes {
                (journal.root.compactions.waiting[index].is_sound, journal.dirty) =
                    (Some(is_wanted), true);
                self.emit(Event::DeletionWaits);
            } else if let compaction = journal.compaction(&mut self.rows, waiting.epoch)?
                && journal.has_settled_heads_of(&mut self.rows, &compaction)?
            {
                let survey = self.survey_once(journal, survey)?;
                journal.root.compactions.waiting[index].is_sound =
                    Some(is_wanted && survey.allows(&compaction));
                journal.dirty = true;
                self.emit(Event::CompactionWaits);
            }
        }
        Ok(())
    }

    fn look_for_space(&mut self, journal: &mut Journal, survey: &mut Option<Survey>) -> Result<()> {
        let (mut plan, now_s) = (journal.root.compactions.plan, self.steady_s());
        if let Some(look_s) = plan.look_s {
            // Checking a compaction takes a survey too. So a look uses one that is at hand, and
            // waits for one that is coming.
            if plan.wanted_s.is_some()
                || (survey.is_none()
                    && (now_s < look_s || is_compacting(&journal.poll(&mut self.rows)?)))
            {
                return Ok(());
            }
            let survey = self.survey_once(journal, survey)?;
            let named = self.named_by_waiting(journal, false)?;
            if let Some(bytes) = survey.pieces_bytes(journal, &named).reduce(u64::saturating_add)
                && (now_s.abs_diff(*plan.found_s.get_or_insert(now_s)) >= GATHER_S
                    || bytes >= self.config.limits.journal_bytes_max / QUOTA_PARTS)
            {
                plan.wanted_s = Some(now_s);
            }
        }
        plan.look_s = Some(now_s + LOOK_EVERY_S);
        (journal.root.compactions.plan, journal.dirty) = (plan, true);
        Ok(())
    }

    fn unasked_compaction(
        &mut self,
        journal: &mut Journal,
        survey: &mut Option<Survey>,
    ) -> Result<Option<Compaction>> {
        let survey = self.survey_once(journal, survey)?;
        let named = self.named_by_waiting(journal, false)?;
        let logs = self.plan_compaction(journal, survey, &named)?;
        if logs.iter().all(|(_, spans)| spans.is_empty()) {
            let plan = &mut journal.root.compactions.plan;
            (plan.found_s, plan.wanted_s, journal.dirty) = (None, None, true);
            return Ok(None);
        }
        Ok(Some(Compaction { terms: Compaction::UNASKED, logs }))
    }

    /// A survey reads the whole index, so the steps of one duty share it.
    fn survey_once<'a>(
        &mut self,
        journal: &Journal,
        made: &'a mut Option<Survey>,
    ) -> Result<&'a Survey> {
        Ok(match made {
            Some(survey) => survey,
            None => made.insert(self.survey(journal)?),
        })
    }

    /// Whether a proposal that has been due since `due_s` should wait: for a removal, and for a
    /// while for a change that needs yeses. Another device's may have been cancelled.
    fn gives_way(&self, poll: &Poll, device: &Device, due_s: u64) -> bool {
        let is_overdue = self.steady_s() >= due_s.saturating_add(GIVE_WAY_S);
        let mut own = self.keeper.own().open.iter();
        let asks = own
            .any(|open| matches!(open.intent, Intent::Deal(_) | Intent::Compact | Intent::Delete));
        (asks && !is_overdue)
            || poll.proposals.values().any(|proposal| match proposal.motion {
                Motion::Change { change: Change::RemoveDevice(_), .. } => true,
                Motion::Change { proposer, .. } => {
                    proposer != device.seat.key && proposal.question().is_some() && !is_overdue
                }
                Motion::Recover(_) => false,
            })
    }
}

/// Whether a compaction that needs no yeses is proposed.
fn is_compacting(poll: &Poll) -> bool {
    let mut changes = poll.proposals.values().filter_map(Proposal::change);
    changes.any(|change| matches!(change, Change::Compact(it) if it.is_unasked()))
}
