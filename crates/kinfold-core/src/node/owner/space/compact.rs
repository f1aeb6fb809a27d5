//! How a device makes space come back: it proposes compactions, and checks those of other devices (R17).

use super::release::Due;
use super::survey::Survey;
use crate::consent::Case;
use crate::journal::{Check, Fill, Journal, Opposition, Poll, Shares, Waiting};
use crate::limits::{COMPACTIONS_MAX, DEVICE_PROPOSALS_MAX, GRACE_S};
use crate::node::env::calm::Dutiful;
use crate::node::env::heard::Want;
use crate::node::env::record::Intent;
use crate::node::env::standing::MaySign;
use crate::node::{DAY_S, Env, Owner};
use crate::proposal::{Change, Compaction, Motion, Proposal};
use crate::roster::Device;
use crate::{Event, Result};

/// A device looks for replaced bodies this often.
const LOOK_EVERY_S: u64 = 7 * DAY_S;
/// It proposes a compaction of a few once it has known of them for this long,
const GATHER_S: u64 = 21 * DAY_S;
/// unless this many compactions wait. The other places then last beyond three fifths of the quota.
const SMALL_COMPACTIONS_MAX: usize = COMPACTIONS_MAX / 8;
/// A commit voids the yeses to an open change, so compactions and releases wait this long for one.
pub(super) const GIVE_WAY_S: u64 = 14 * DAY_S;
/// A device gives up on a compaction that it still cannot check this long after its wait.
const CHECK_PATIENCE_S: u64 = 14 * DAY_S;

impl Owner<'_> {
    /// A compaction for which the guardians' people will be asked.
    pub(in crate::node::owner) fn asked_compaction(
        &mut self,
        journal: &Journal,
    ) -> Result<Compaction> {
        let (survey, named) = (self.survey(journal)?, self.env.named_by_waiting(journal, true)?);
        self.plan_compaction(journal, &survey, &named, Compaction::ASKED)
    }

    pub(in crate::node) fn is_space_low(&self, journal: &Journal) -> bool {
        journal.fill(&self.env.config.limits).is_low()
    }

    /// Warns once a day while the journal is four fifths full.
    pub(in crate::node::owner) fn warn_of_space(&mut self, journal: &mut Journal) {
        let fill @ Fill { used_bytes, quota_bytes } = journal.fill(&self.env.config.limits);
        let (warned_s, now_s) = (&mut journal.root.compactions.plan.warned_s, self.env.steady_s());
        if fill.is_low() && warned_s.is_none_or(|at_s| now_s.abs_diff(at_s) >= DAY_S) {
            (*warned_s, journal.dirty) = (Some(now_s), true);
            self.env.emit(Event::SpaceLow { used_bytes, quota_bytes });
        }
    }

    /// Proposes whichever is due first: a cancellation, a release or a compaction.
    pub(in crate::node::owner) fn reclaim_space(
        &mut self,
        journal: &mut Journal,
        device: &Device,
    ) -> Result<()> {
        self.heard.time_compactions(self.env, journal)?;
        let survey = &mut None;
        let is_blind = self.check_compactions(journal, survey)?;
        let is_indexed = journal.root.local.indexed.covers(&journal.root.settled);
        if is_indexed {
            self.look_for_space(journal, survey)?;
        }
        let mut propose = |owner: &mut Self, it: &mut Journal| {
            owner.propose_for_space(it, device, survey, (is_blind, is_indexed))
        };
        match journal.root.compactions.plan.wanted_s {
            Some(_) => propose(self, journal),
            None => self.unless_calm(journal, propose),
        }
    }

    /// Proposes the cancel, release or compaction that is due, if any.
    fn propose_for_space(
        &mut self,
        journal: &mut Journal,
        device: &Device,
        survey: &mut Option<Survey>,
        (is_blind, is_indexed): (bool, bool),
    ) -> Result<()> {
        let opposition = journal.opposition(&mut self.env.rows)?;
        let cancels = self.must_cancel(journal, &opposition, is_blind)?
            && self.env.has_room_for(journal, &Change::CancelCompactions);
        // Its own consent may be the last that a release needs.
        self.publish_consent(journal)?;
        let due = if opposition.objects { None } else { self.due_release(journal)? };
        let (compactions, proposer) = (&journal.root.compactions, device.seat.key);
        let wanted_s =
            compactions.plan.wanted_s.filter(|_| compactions.waiting.len() < COMPACTIONS_MAX / 2);
        if self.env.open_cancel().is_some()
            || !(cancels || (is_indexed && (due.is_some() || wanted_s.is_some())))
        {
            return Ok(());
        }

        let poll = journal.poll(&mut self.env.rows)?;
        let is_cancelling =
            poll.proposals.values().any(|it| it.change() == Some(&Change::CancelCompactions));
        let left = DEVICE_PROPOSALS_MAX.saturating_sub(poll.made_by(proposer).count());
        let change = if is_cancelling || left == 0 {
            None
        } else if cancels {
            Some(Change::CancelCompactions)
        } else if let Some(due) = &due
            && !self.gives_way(journal, &poll, device, due.since_s)?
            && !due.is_proposed(&poll)
            // That commit would void the code.
            && !(due.needs_yeses && is_compacting(&poll))
        {
            self.release(journal, survey, due)?
        } else if let Some(wanted_s) = wanted_s
            && !self.gives_way(journal, &poll, device, wanted_s)?
            && !is_compacting(&poll)
        {
            self.unasked_compaction(journal, survey)?.map(Change::Compact)
        } else if due.is_some_and(|due| self.asks_too_little(journal, &poll, proposer, &due)) {
            Some(Change::Rotate)
        } else {
            None
        };
        let Some(mut change) = change else { return Ok(()) };
        if left == 1 && !cancels {
            // Guardians may hold it back, and the epoch's last proposal must not wait.
            change = Change::Rotate;
        }
        let motion = Motion::Change { proposer, nonce: opposition.cancel.unwrap_or(0), change };
        self.say_proposal(journal, proposer, Proposal { prior: journal.epoch.state, motion })
    }

    /// After a theft, the owner gets the whole wait again to undo what the thief wrote, unless the
    /// journal would run out of room meanwhile.
    pub(super) fn must_start_again(&self, journal: &Journal, waiting: &Waiting) -> bool {
        let has_room = journal.fill(&self.env.config.limits).is_roomy();
        !waiting.deletes && waiting.since > waiting.epoch && has_room
    }

    /// Whether only a device's new seat keeps an unasked wait from getting consent. While the journal has room,
    /// nobody would ask for its release, and no other compaction would name its values.
    fn has_wait_in_vain(&mut self, journal: &Journal, first: u64) -> Result<bool> {
        if journal.epoch.removal <= first || !journal.fill(&self.env.config.limits).is_roomy() {
            return Ok(false);
        }
        let consents = journal.consents(&mut self.env.rows)?;
        let waiting = journal.root.compactions.waiting.iter();
        let mut cases = waiting.filter(|it| it.unasked).map(|it| consents.case(it));
        let afresh = |case| Case { has_lost_device: false, ..case };
        Ok(cases.any(|case| case.has_lost_device && afresh(case).may_get_consent()))
    }

    /// What a device does about the waits while it is catching up.
    pub(in crate::node) fn object_while_behind(
        &mut self,
        journal: &mut Journal,
        proof: MaySign,
    ) -> Result<()> {
        self.heard.time_compactions(self.env, journal)?;
        if self.env.is_late_to_check(journal) {
            self.heard.want(self.env, Want::FetchClosed);
        }
        self.publish_objections(journal, proof)
    }

    fn must_cancel(
        &mut self,
        journal: &Journal,
        opposition: &Opposition,
        is_blind: bool,
    ) -> Result<bool> {
        if opposition.objects || self.objects_to_waits(journal)? {
            return Ok(true);
        }
        // A cancellation would end the deletion too.
        let Some(first) = journal.first_wait().filter(|_| journal.deletion().is_none()) else {
            return Ok(false);
        };
        // What it lacks for the check is nowhere to be had, and it can check no later one either.
        let is_stuck = is_blind && self.heard.has_drained && journal.root.local.waiting.is_empty();
        let is_unwanted = |it: &Waiting| match it.check {
            Check::Passed => self.must_start_again(journal, it),
            _ => is_stuck && self.env.steady_s() >= it.until_s.saturating_add(CHECK_PATIENCE_S),
        };
        Ok(journal.root.compactions.waiting.iter().any(is_unwanted)
            || self.has_wait_in_vain(journal, first)?
            || journal.removal_of_objector(&mut self.env.rows, first)?.is_some())
    }

    /// Guardians cannot see what a compaction names, so each device looks, and tells its app.
    /// Returns whether it lacks what one check needs.
    fn check_compactions(
        &mut self,
        journal: &mut Journal,
        survey: &mut Option<Survey>,
    ) -> Result<bool> {
        let (mut is_blind, mut is_surveying) = (false, false);
        for index in 0..journal.root.compactions.waiting.len() {
            let waiting = journal.root.compactions.waiting[index];
            if waiting.check == Check::Unseen {
                self.env.emit(if waiting.deletes {
                    Event::DeletionWaits
                } else {
                    Event::CompactionWaits
                });
            }
            let check = match waiting.check {
                Check::Passed => Some(Check::Passed),
                Check::Failed | Check::Old(false) => Some(Check::Failed),
                // A later one has more heads, so it would be read in vain.
                _ if waiting.deletes || is_blind || is_surveying => None,
                _ => {
                    let check = self.check(journal, survey, waiting.epoch)?;
                    (is_blind, is_surveying) = (check == Some(Check::Pending), check.is_none());
                    if check == Some(Check::Passed)
                        && journal.compaction(&mut self.env.rows, waiting.epoch)?.is_crowded()
                    {
                        // What it had no room for follows at once.
                        journal.root.compactions.plan.wanted_s.get_or_insert(self.env.steady_s());
                    }
                    check
                }
            };
            let check = check.unwrap_or(Check::Pending);
            journal.dirty |= check != waiting.check;
            journal.root.compactions.waiting[index].check = check;
        }
        if is_blind && self.env.is_late_to_check(journal) {
            self.heard.want(self.env, Want::FetchClosed);
        }
        Ok(is_blind)
    }

    /// Checks the compaction that began `epoch`, or returns `None` while the survey is under way.
    fn check(
        &mut self,
        journal: &Journal,
        made: &mut Option<Survey>,
        epoch: u64,
    ) -> Result<Option<Check>> {
        let compaction = journal.compaction(&mut self.env.rows, epoch)?;
        let below = journal.settled_below(&mut self.env.rows, &compaction)?;
        let Some(below) = below.filter(|below| journal.root.local.indexed.covers(below)) else {
            return Ok(Some(Check::Pending));
        };
        let Some(survey) = self.survey_once(journal, made)? else { return Ok(None) };
        if !survey.covered.covers(&below) {
            // It began too early, so it takes another.
            self.env.upkeep.unfinished.insert(journal.id);
            return Ok(None);
        }
        let is_sound = survey.allows(journal, &mut self.env.rows, &compaction)?;
        Ok(Some(if is_sound { Check::Passed } else { Check::Failed }))
    }

    /// The release that is `due`, if each compaction passes its check once more.
    fn release(
        &mut self,
        journal: &mut Journal,
        survey: &mut Option<Survey>,
        due: &Due,
    ) -> Result<Option<Change>> {
        for index in 0..journal.root.compactions.waiting.len() {
            let epoch = journal.root.compactions.waiting[index].epoch;
            if !due.epochs.contains(&epoch) {
                continue;
            }
            let Some(check) = self.check(journal, survey, epoch)? else { return Ok(None) };
            if check != Check::Passed {
                (journal.root.compactions.waiting[index].check, journal.dirty) = (check, true);
                self.env.due.insert(journal.id);
                return Ok(None);
            }
        }
        self.note_asking(journal, due)?;
        Ok(Some(Change::ReleaseAll(due.epochs.clone())))
    }

    fn look_for_space(&mut self, journal: &mut Journal, survey: &mut Option<Survey>) -> Result<()> {
        let (mut plan, now_s) = (journal.root.compactions.plan, self.env.steady_s());
        if let Some(look_s) = plan.look_s {
            // Checking a compaction takes a survey too. So a look uses one that is at hand, and
            // waits for one that is coming.
            if plan.wanted_s.is_some()
                || (survey.is_none()
                    && (now_s < look_s || is_compacting(&journal.poll(&mut self.env.rows)?)))
            {
                return Ok(());
            }
            let Some(survey) = self.survey_once(journal, survey)? else { return Ok(()) };
            self.rule_out_twins(journal, survey)?;
            let found = survey.finds.unnamed_bytes;
            plan.found_s = found.and(plan.found_s);
            if let Some(bytes) = found
                && ((now_s.abs_diff(*plan.found_s.get_or_insert(now_s)) >= GATHER_S
                    && journal.root.compactions.waiting.len() < SMALL_COMPACTIONS_MAX)
                    || bytes >= Shares::of(&self.env.config.limits).compaction_bytes())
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
        let Some(survey) = self.survey_once(journal, survey)? else { return Ok(None) };
        let named = self.env.named_by_waiting(journal, false)?;
        let compaction = self.plan_compaction(journal, survey, &named, Compaction::UNASKED)?;
        if compaction.logs.iter().all(|(_, spans)| spans.is_empty()) {
            let plan = &mut journal.root.compactions.plan;
            (plan.found_s, plan.wanted_s, journal.dirty) = (None, None, true);
            return Ok(None);
        }
        Ok(Some(compaction))
    }

    /// A survey reads the whole index, so the steps of one duty share it.
    fn survey_once<'a>(
        &mut self,
        journal: &Journal,
        made: &'a mut Option<Survey>,
    ) -> Result<Option<&'a Survey>> {
        if made.is_none() {
            *made = self.step_survey(journal)?;
        }
        Ok(made.as_ref())
    }

    /// Whether a proposal that has been due since `due_s` should wait: for a removal, and for a
    /// while for a change that needs yeses. Another device's may have been cancelled.
    fn gives_way(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        device: &Device,
        due_s: u64,
    ) -> Result<bool> {
        // A deal that was proposed late in that time still gets its week for a silent guardian (R10).
        let mut patience_s = GIVE_WAY_S;
        for id in poll.proposals.keys() {
            if self.env.awaits_word(journal, poll, *id)? {
                patience_s = 2 * GIVE_WAY_S;
            }
        }
        let is_overdue = self.env.steady_s() >= due_s.saturating_add(patience_s);
        let mut own = self.env.vault.own().open.iter();
        let asks = own
            .any(|open| matches!(open.intent, Intent::Deal(_) | Intent::Compact | Intent::Delete));
        let asks = asks || !self.env.second_questions(journal, poll)?.is_empty();
        Ok((asks && !is_overdue)
            || poll.proposals.values().any(|proposal| match proposal.motion {
                Motion::Change { change: Change::RemoveDevice(_), .. } => true,
                Motion::Change { proposer, .. } => {
                    proposer != device.seat.key && proposal.question().is_some() && !is_overdue
                }
                Motion::Recover(_) => false,
            }))
    }
}

impl Env {
    /// Whether this phone is a device whose check will soon be all that holds a release back. It then
    /// fetches large values even on a metered link, or no space would ever come back.
    pub(in crate::node) fn is_late_to_check(&self, journal: &Journal) -> bool {
        let waiting = journal.root.compactions.waiting.iter().filter(|it| !it.deletes);
        let mut unchecked = waiting.skip_while(|it| it.check == Check::Passed);
        self.device(journal).is_some()
            && self.vault.record(journal.id).is_ok_and(|record| record.device.ready)
            && unchecked.any(|it| it.left_s(self.steady_s()) <= GRACE_S)
    }
}

/// Whether a compaction that needs no yeses is proposed.
fn is_compacting(poll: &Poll) -> bool {
    let mut changes = poll.proposals.values().filter_map(Proposal::change);
    changes.any(|change| matches!(change, Change::Compact(it) if it.is_unasked()))
}
