//! Saying what each operation waits for. This only reads, and no rule rests on it.

use super::Node;
use super::env::record::{Intent, OpenOperation};
use crate::journal::{Journal, Poll, Waiting};
use crate::limits::DEAL_PATIENCE_S;
use crate::proposal::{Change, Motion, Proposal, ProposalId};
use crate::roster::{Circle, Seat};
use crate::statement::{Kind, Section};
use crate::{
    Awaited, Error, Holdup, HoldupStep as Step, OperationId, OperationState, Phase, RecoveryStep,
    Request, Result, SeatKey, text,
};

impl Node {
    /// What operation `id` waits for, or with none what anything of this phone's identity does. A compaction
    /// or deletion is done when its wait begins, and then has the holdups of that wait.
    pub fn waits_for(&mut self, id: Option<OperationId>) -> Result<Vec<Holdup>> {
        if let Some(id) = id.filter(|id| self.operations().iter().all(|(known, _)| known != id)) {
            return Err(Error::NotFound(format!("this phone has no operation {}", id.0)));
        }
        let Some(own) = self.env.own_journal() else { return Ok(Vec::new()) };
        self.with(own, |node, journal| {
            let (poll, mut all) = (journal.poll(&mut node.env.rows)?, Vec::new());
            for (place, operation) in node.env.vault.own().open.clone().iter().enumerate() {
                let holdups = match place {
                    0 => node.holdups_of(journal, &poll, operation)?,
                    _ => vec![holdup(Step::Queue)],
                };
                all.extend(
                    holdups.into_iter().map(|it| Holdup { operation: Some(operation.id), ..it }),
                );
            }
            for waiting in journal.root.compactions.waiting.clone() {
                let prior = journal.winner(&mut node.env.rows, waiting.epoch - 1)?.prior;
                let mut finished = node.env.vault.own().finished.iter();
                let operation =
                    finished.rfind(|it| it.1 == OperationState::Done(prior)).map(|it| it.0);
                for holdup in node.holdups_of_wait(journal, &poll, &waiting)? {
                    let holdup = Holdup { operation, ..holdup };
                    all.extend((!all.contains(&holdup)).then_some(holdup));
                }
            }
            all.retain(|it| id.is_none() || it.operation == id);
            Ok(all)
        })
    }

    fn holdups_of(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        operation: &OpenOperation,
    ) -> Result<Vec<Holdup>> {
        let has_won = matches!(operation.state, OperationState::Committed(_));
        let mut holdups = Vec::new();
        match &operation.intent {
            Intent::Recover { request, .. } if has_won => {
                holdups.extend(self.lacking_keys(journal)?);
                if holdups.is_empty() {
                    holdups.extend(self.lacking_base(journal, poll, request)?);
                }
            }
            Intent::Recover { request, threshold, .. } => {
                let is_it =
                    |it: &&Proposal| matches!(&it.motion, Motion::Recover(its) if its == request);
                let unheard = Proposal {
                    prior: journal.epoch.state,
                    motion: Motion::Recover(request.clone()),
                };
                let proposal = poll.proposals.values().find(is_it).unwrap_or(&unheard);
                holdups = match journal.root.chain > request.generation {
                    true => self.agreement(journal, poll, proposal, Some(operation))?,
                    // It does not know the guardians yet.
                    false => {
                        let (needed, code) = (usize::from(*threshold), Some(request.code()));
                        vec![Holdup { needed, code, ..holdup(Step::Yes) }]
                    }
                };
            }
            Intent::Deal(_) | Intent::Withdraw(_) if has_won => {
                let relievers = journal.relievers(&mut self.env.rows)?;
                holdups.extend(self.quorum_lacks(journal, Step::TakeOver, &relievers)?);
            }
            _ if has_won => holdups.extend(self.lacking_keys(journal)?),
            _ => holdups = self.holdups_of_change(journal, poll, operation)?,
        }
        if holdups.is_empty() {
            holdups.push(holdup(Step::Sync));
        }
        Ok(holdups)
    }

    fn holdups_of_change(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        operation: &OpenOperation,
    ) -> Result<Vec<Holdup>> {
        let seat = self.env.device(journal).map(|it| it.seat.key);
        let made = || seat.into_iter().flat_map(|seat| poll.made_by(seat));
        let nonce = operation.nonce_to_propose(&journal.epoch);
        if let Some((_, proposal)) = made().find(|(its, it)| *its == nonce && !it.is_outdated()) {
            return self.agreement(journal, poll, proposal, Some(operation));
        }
        if self.net.phase(&self.env, journal)? == Phase::CatchingUp {
            return Ok(vec![self.lacking_facts(journal)?]);
        }
        // It is proposed only in the epoch after this one.
        if let Some((_, rotation)) = made().find(|(_, it)| it.change() == Some(&Change::Rotate)) {
            return self.agreement(journal, poll, rotation, None);
        }
        let mut holdups = Vec::new();
        if let Intent::Deal(circle) = &operation.intent {
            let awaited = self.owner().awaited_seal_keys(journal, circle)?;
            let in_time = |until_s: &Option<u64>| until_s.filter(|it| *it > self.env.steady_s());
            let ends_s = Vec::from_iter(awaited.iter().filter_map(|(_, until_s)| in_time(until_s)));
            // It passes over those who are late, but never over a quorum.
            let too_many = (awaited.len() + 1).saturating_sub(circle.quorum());
            let seats = awaited.iter().filter(|it| too_many > 0 || in_time(&it.1).is_some());
            let (seats, needed) =
                (Vec::from_iter(seats.map(|it| it.0)), ends_s.len().max(too_many));
            let until_s = ends_s.into_iter().max().map(|it| self.env.wall_of(it));
            let lacking = self.lacks(journal, Step::SealKey, seats, needed)?;
            holdups.extend(lacking.map(|it| Holdup { until_s, ..it }));
        }
        if matches!(operation.intent, Intent::Deal(_) | Intent::Compact) {
            holdups.extend(self.lacking_keys(journal)?);
        }
        Ok(holdups)
    }

    /// What keeps this epoch from ending. Once any proposal is eligible, that is what it takes to decide.
    fn agreement(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        proposal: &Proposal,
        operation: Option<&OpenOperation>,
    ) -> Result<Vec<Holdup>> {
        if poll.eligible(journal).is_empty() {
            return self.eligibility(journal, poll, proposal, operation);
        }
        let ballot = poll.votes.iter().filter_map(|(_, vote)| vote.promise).max();
        let accepts =
            poll.votes.iter().filter(|(_, vote)| vote.accept.is_some() && vote.accept == ballot);
        let voters = Vec::from_iter(accepts.map(|(by, _)| *by));
        if poll.closings.is_empty()
            && let Some(holdup) = self.quorum_lacks(journal, Step::Vote, &voters)?
        {
            return Ok(vec![holdup]);
        }
        let closers = Vec::from_iter(poll.closings.iter().map(|it| it.author));
        Ok(Vec::from_iter(self.quorum_lacks(journal, Step::Closing, &closers)?))
    }

    fn eligibility(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        proposal: &Proposal,
        operation: Option<&OpenOperation>,
    ) -> Result<Vec<Holdup>> {
        let (id, mut holdups) = (proposal.id(), Vec::new());
        let since_s = operation.map(|it| self.env.proposed_s(it.id)).transpose()?.flatten();
        let still_ahead =
            |wait_s, now_s| since_s.map(|it| it.saturating_add(wait_s)).filter(|it| *it > now_s);
        if let Some(Change::Deal { circle, .. }) = proposal.change() {
            holdups.extend(self.lacking_copies(journal, poll, (id, circle), operation)?);
            let silent = self.silent_stayers(journal, poll, (id, circle))?;
            let until_s = still_ahead(DEAL_PATIENCE_S, self.env.now.wall_s);
            // No guardian passes a yes on before then, so it cannot be told who has given one.
            if !silent.is_empty()
                && poll.approvals(id) == 0
                && (until_s.is_some() || since_s.is_none())
            {
                let (needed, code) =
                    (silent.len(), Some(text::short_code(&proposal.question_id())));
                let lacking = self.lacks(journal, Step::Share, silent, needed)?;
                holdups.extend(lacking.map(|it| Holdup { until_s, code, ..it }));
                return Ok(holdups);
            }
        }
        let step = match proposal.question() {
            Some(_) => Step::Yes,
            None if self.env.needs_second_yes(journal, proposal)? => Step::SecondYes,
            None => Step::Vote,
        };
        let approvers =
            Vec::from_iter(poll.approvers.iter().filter(|it| it.0 == id).map(|it| it.1));
        let Some(mut lacking) = self.quorum_lacks(journal, step, &approvers)? else {
            return Ok(holdups);
        };
        if step != Step::Vote {
            let question = proposal.question_id();
            let objectors = self.owner().objectors(journal)?.into_iter();
            lacking.objections =
                objectors.filter(|it| it.1.contains(&question)).map(|it| it.0).collect();
            lacking.code = Some(text::short_code(&question));
        }
        if let Motion::Recover(request) = &proposal.motion {
            let (stances, wait_s) =
                (journal.stances(&mut self.env.rows)?, journal.epoch.circle.wait_s);
            let has_said = |person: &Awaited, answer| {
                let is_theirs =
                    |by| journal.epoch.seat(by).is_some_and(|it| it.1.phone() == person.phone);
                stances.iter().any(|(by, it)| {
                    is_theirs(*by) && it.requests.contains(&(request.clone(), answer))
                })
            };
            lacking.people.iter_mut().for_each(|it| it.has_declined = has_said(it, Some(false)));
            let people = Vec::from_iter(
                lacking.people.extract_if(.., |it| wait_s > 0 && has_said(it, None)),
            );
            if let needed @ 1.. = people.len().min(lacking.needed) {
                let until_s = still_ahead(wait_s, self.env.now.wall_s);
                holdups.push(Holdup {
                    step: Step::HeldYes,
                    people,
                    needed,
                    until_s,
                    ..lacking.clone()
                });
                lacking.needed -= needed;
            }
        }
        holdups.extend((lacking.needed > 0).then_some(lacking));
        Ok(holdups)
    }

    /// Those who stay in a guardian change, and have said nothing of their new shares.
    fn silent_stayers<'a>(
        &mut self,
        journal: &'a Journal,
        poll: &Poll,
        (id, circle): (ProposalId, &'a Circle),
    ) -> Result<Vec<&'a Seat>> {
        let mut silent = Vec::new();
        for seat in journal.stayers(circle) {
            silent.extend(
                self.env.owes_word_on_share(journal, poll, (id, seat.key))?.then_some(seat),
            );
        }
        Ok(silent)
    }

    /// A guardian change needs each newcomer to be ready, and a quorum of its guardians in all.
    fn lacking_copies(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        (id, circle): (ProposalId, &Circle),
        operation: Option<&OpenOperation>,
    ) -> Result<Option<Holdup>> {
        let unready = circle.guardians.iter().filter(|it| !poll.ready.contains(&(id, it.key)));
        let (stayers, mut seats): (Vec<_>, Vec<_>) =
            unready.partition(|it| journal.epoch.circle.guardian(it.key).is_some());
        let until_s =
            operation.filter(|_| !seats.is_empty()).and_then(|it| self.env.withdrawal_s(it));
        let more = circle.quorum().saturating_sub(circle.guardians.len() - stayers.len());
        // One that has yet to confirm its share will most likely be ready then too.
        let silent = self.silent_stayers(journal, poll, (id, circle))?;
        let more = if poll.approvals(id) == 0 { more.saturating_sub(silent.len()) } else { more };
        let needed = seats.len() + more;
        seats.extend(stayers.into_iter().filter(|_| more > 0));
        let until_s = until_s.map(|it| self.env.wall_of(it));
        Ok(self.lacks(journal, Step::Copy, seats, needed)?.map(|it| Holdup { until_s, ..it }))
    }

    fn lacking_keys(&mut self, journal: &Journal) -> Result<Option<Holdup>> {
        let number = journal.epoch.number;
        if journal.root.local.newest_key > Some(number) {
            return Ok(None);
        }
        let shares =
            journal.statements(&mut self.env.rows, Section::of(number), Kind::KeyShares)?;
        self.quorum_lacks(journal, Step::Keys, &Vec::from_iter(shares.iter().map(|it| it.author)))
    }

    fn lacking_base(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        request: &Request,
    ) -> Result<Option<Holdup>> {
        if self.env.whole_seat != Some(request.seat.key) {
            return self.lacking_facts(journal).map(Some);
        }
        let progress = self.env.guardians_progress(journal, request, poll, None)?;
        let seats = journal.epoch.circle.guardians.iter().zip(progress);
        let holders =
            seats.filter(|(_, it)| it.step == RecoveryStep::HoldsBase).map(|(seat, _)| seat.key);
        self.quorum_lacks(journal, Step::Base, &Vec::from_iter(holders))
    }

    fn lacking_facts(&mut self, journal: &Journal) -> Result<Holdup> {
        let seats = Vec::from_iter(&journal.epoch.circle.guardians);
        Ok(self.lacks(journal, Step::Facts, seats, 1)?.unwrap_or(holdup(Step::Facts)))
    }

    fn holdups_of_wait(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        waiting: &Waiting,
    ) -> Result<Vec<Holdup>> {
        let end = poll.proposals.values().find(|it| journal.waits_of(it).contains(&waiting.epoch));
        // Nobody waits for a compaction that nobody has asked for, until its release is proposed.
        if waiting.unasked && end.is_none() {
            return Ok(Vec::new());
        }
        let mut objections = Vec::new();
        for (name, to) in self.owner().objectors(journal)? {
            objections.extend(journal.opposes_waits(&mut self.env.rows, &to)?.then_some(name));
        }
        if !objections.is_empty() {
            return Ok(vec![Holdup { objections, ..holdup(Step::Objection) }]);
        }
        if waiting.left_s(self.env.steady_s()) > 0 {
            return Ok(vec![Holdup {
                until_s: self.first_date(journal, [waiting])?,
                ..holdup(Step::Wait)
            }]);
        }
        let (case, mut holdups) = (journal.consents(&mut self.env.rows)?.case(waiting), Vec::new());
        if !case.has_consent() && case.may_get_consent() {
            let devices = journal.epoch.devices.iter().zip(&case.devices);
            let silent =
                Vec::from_iter(devices.filter(|(_, it)| !it.consents).map(|(it, _)| &it.seat));
            let needed = silent.len();
            holdups.extend(self.lacks(journal, Step::Consent, silent, needed)?);
        }
        if let Some(end) = end {
            holdups.extend(self.agreement(journal, poll, end, None)?);
        }
        if holdups.is_empty() {
            holdups.push(holdup(Step::Sync));
        }
        Ok(holdups)
    }

    /// The holdup of a step that a quorum of guardians must take, unless those in `done` are one.
    fn quorum_lacks(
        &mut self,
        journal: &Journal,
        step: Step,
        done: &[SeatKey],
    ) -> Result<Option<Holdup>> {
        let (done, others): (Vec<_>, Vec<_>) =
            journal.epoch.circle.guardians.iter().partition(|seat| done.contains(&seat.key));
        self.lacks(journal, step, others, journal.epoch.quorum().saturating_sub(done.len()))
    }

    fn lacks(
        &mut self,
        journal: &Journal,
        step: Step,
        seats: Vec<&Seat>,
        needed: usize,
    ) -> Result<Option<Holdup>> {
        if needed == 0 {
            return Ok(None);
        }
        // A roster that may be older than one which this phone has shown names nobody.
        let members = match self.repairer().bind_roster(journal)? {
            true => self.members(journal)?,
            false => Vec::new(),
        };
        let mut people = Vec::new();
        for seat in
            seats.into_iter().filter(|it| !members.is_empty() && !journal.is_revoked(it.key))
        {
            let trouble = members.iter().find(|it| it.kid == seat.key).and_then(|it| it.trouble);
            let name = self.env.card_of(journal, seat)?.name;
            people.push(Awaited { phone: seat.phone(), name, trouble, has_declined: false });
        }
        Ok(Some(Holdup { people, needed, ..holdup(step) }))
    }
}

fn holdup(step: Step) -> Holdup {
    let (operation, people, needed, until_s, code, objections) = Default::default();
    Holdup { operation, step, people, needed, until_s, code, objections }
}
