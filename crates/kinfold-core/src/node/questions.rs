//! The questions that people answer (R6, R12, R17, R18).

use std::collections::{BTreeMap, BTreeSet};

use super::env::heard::Want;
use super::{Env, Node};
use crate::journal::Journal;
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Circle, Seat};
use crate::statement::Body;
use crate::{
    Answer, Error, Event, Hash, Holder, JournalId, Question, Request, Result, Role, SeatKey,
    Subject, same_name, text,
};

impl Node {
    /// Takes a request that this guardian was handed. It approves nothing by itself.
    pub fn hand_request(&mut self, request: &Request) -> Result<Hash> {
        let id = request.journal();
        self.check_guardian(id)?;
        if !request.is_genuine()
            || self.env.vault.record(id)?.identity.is_some_and(|known| known != request.identity)
        {
            return Err(Error::Invalid(
                "this request has a bad signature, or names another identity".into(),
            ));
        }
        if self.with(id, |_, journal| Ok(request.generation < journal.epoch.generation))? {
            let why = "this request is void: there has been a recovery or a guardian change since its link";
            return Err(Error::Refused(why.into()));
        }
        self.env.due.insert(id);
        self.env.vault.guardian_mut(id)?.take_request(request)?;
        self.env.emit(Event::Asked(id));
        Ok(request.id())
    }

    /// What this phone is asked as a guardian, and the requests to recover its own identity.
    pub fn questions(&mut self) -> Result<Vec<Question>> {
        let mut questions = Vec::new();
        for id in self.env.journals() {
            let record = self.env.vault.record(id)?;
            if !record.has_left() && record.role != Role::Friend {
                questions.extend(self.with(id, |node, journal| node.questions_in(journal))?);
            }
        }
        Ok(questions)
    }

    /// Gives this guardian's answer. A yes is final once it is no longer held back.
    pub fn answer(&mut self, journal: JournalId, question: Hash, yes: bool) -> Result<()> {
        self.check_guardian(journal)?;
        self.env.due.insert(journal);
        self.with(journal, |node, journal| {
            if node.is_revoked_in(journal)? {
                let why =
                    "this phone has been removed from its owner's devices, so it guards nobody";
                return Err(Error::Refused(why.into()));
            }
            let open = node.env.asked(journal)?;
            let found = open.iter().find(|(it, _)| it.question_id() == question);
            let (asked, _) = found.cloned().ok_or_else(|| unknown(question))?;
            let given = node.answer_given(journal, &asked)?;
            let answer = match (given, yes) {
                (Answer::Approved, false) => {
                    return Err(Error::Refused("a yes that was given cannot be withdrawn".into()));
                }
                (Answer::Approved | Answer::Waiting(_), true) => return Ok(()),
                (_, false) => Answer::Declined,
                // The waiting period is in the roster, so a guardian without it cannot say yes yet.
                (_, true) if !node.has_roster_of(journal, &asked)? => Answer::Waiting(UNTIMED),
                // The wait is for the owner, who cannot see a request until it is passed on.
                (_, true) if journal.epoch.circle.wait_s > 0 => Answer::Waiting(UNTIMED),
                (_, true) => Answer::Approved,
            };
            if let Motion::Recover(request) = &asked.motion {
                node.env.due.insert(request.journal());
                node.env.vault.guardian_mut(request.journal())?.answer_request(request, answer)?;
                if answer == Answer::Waiting(UNTIMED) {
                    node.env.want(journal.id, Want::AskAgain);
                }
            }
            // A later request may take the place of a declined one.
            if asked.change().is_some() || !yes {
                let mut answers = node.env.answers(journal)?;
                answers.forget_closed(&Vec::from_iter(open.iter().map(|(it, _)| it.question_id())));
                answers.give(question, &journal.waits_of(&asked), yes);
                node.env.keep_answers(journal, answers)?;
            }
            Ok(())
        })
    }

    /// Tells the guardians that this device objects to a question about its identity.
    pub fn object(&mut self, question: Hash) -> Result<()> {
        self.with(self.env.own()?, |node, journal| {
            let asked = node.env.asked(journal)?;
            let has_cancelled = match asked.iter().find(|(it, _)| it.question_id() == question) {
                Some((proposal, _)) => node.owner().cancel_if_destructive(journal, proposal)?,
                // Its yeses may have come in since the person read it.
                None if journal.names_of_waits(&mut node.env.rows)?.contains(&question) => {
                    node.env.device(journal).is_some()
                        && node.owner().queue_cancel(journal).map(|_| true)?
                }
                None => return Err(unknown(question)),
            };
            if node.owner().add_objection(journal, question)? || has_cancelled {
                return Ok(());
            }
            let why = "this device objects to too many open questions already: call your guardians";
            Err(Error::Refused(why.into()))
        })
    }

    /// Whether this guardian holds the roster under which `asked` would be agreed on. All rosters
    /// of one generation have the same waiting period.
    fn has_roster_of(&self, journal: &Journal, asked: &Proposal) -> Result<bool> {
        let is_later = |request: &Request| request.generation > journal.epoch.generation;
        Ok(journal.root.chain >= self.env.vault.record(journal.id)?.chain.max(1)
            && !matches!(&asked.motion, Motion::Recover(request) if is_later(request)))
    }

    fn questions_in(&mut self, journal: &Journal) -> Result<Vec<Question>> {
        let asked = self.env.asked(journal)?;
        let requests: Vec<Hash> = asked
            .iter()
            .filter(|(p, _)| p.change().is_none())
            .filter_map(|(p, _)| p.question())
            .collect();
        let objections = self.owner().objectors(journal)?;
        let mut names = BTreeMap::new();
        for device in &journal.epoch.devices {
            names.insert(device.seat.key, self.env.card_of(journal, &device.seat)?.name);
        }
        let name = |key| names.get(&key).cloned();
        let mut questions = Vec::new();
        for (proposal, approvals) in asked {
            let (id, devices) =
                (proposal.question_id(), self.describe_devices(journal, &proposal)?);
            let ends_waits = proposal.question().is_none();
            let answer = self.answer_given(journal, &proposal)?;
            let may_be_unseen =
                proposal.change().is_none() && self.env.is_asked_again(journal, id)?;
            let (mut joining, mut leaving) = Default::default();
            let (asker, subject) = match proposal.motion {
                Motion::Recover(request) => {
                    (Some(self.env.first_card(journal.id, &request.seat).name), Subject::Recovery)
                }
                Motion::Change { proposer, change: Change::Deal { circle, .. }, .. } => {
                    let subject;
                    (subject, joining, leaving) = self.describe_holders(journal, &circle)?;
                    (name(proposer), subject)
                }
                Motion::Change { proposer, change: Change::Compact(compaction), .. } => {
                    (name(proposer), Subject::Compaction(compaction.fact_count()))
                }
                Motion::Change { proposer, change: Change::Delete, .. } => {
                    (name(proposer), Subject::Deletion)
                }
                Motion::Change { proposer, change, .. } => {
                    (name(proposer), self.describe_end_of_waits(journal, &change)?)
                }
            };
            let objecting = objections.iter().filter(|(_, to)| to.contains(&id));
            let mut objecting = BTreeSet::from_iter(objecting.map(|(name, _)| name.clone()));
            let opposed = devices.iter().filter(|it| ends_waits && it.objects && !it.is_removed);
            objecting.extend(opposed.map(|it| it.name.clone()));
            questions.push(Question {
                id,
                journal: journal.id,
                owner: self.owner_to_decide_for(journal.id)?,
                asker: asker.unwrap_or_default(),
                subject,
                joining,
                leaving,
                code: text::short_code(&id),
                answer,
                approvals,
                threshold: journal.epoch.quorum(),
                rivals: requests.iter().copied().filter(|request| *request != id).collect(),
                objections: objecting.into_iter().collect(),
                devices,
                owner_active_s: journal.root.owner_active_s,
                may_be_unseen,
            });
        }
        Ok(questions)
    }

    /// What a guardian change asks for, with the seats that it adds and those that it ends.
    fn describe_holders(
        &mut self,
        journal: &Journal,
        circle: &Circle,
    ) -> Result<(Subject, Vec<Holder>, Vec<Holder>)> {
        let mut holders = |circle: &Circle| -> Result<BTreeMap<SeatKey, Holder>> {
            let holder = |seat: &Seat| {
                let role = circle.guardian(seat.key).map_or(Role::Friend, |_| Role::Guardian);
                let name = self.env.card_of(journal, seat)?.name;
                Ok((seat.key, Holder { name, phone: seat.phone(), role }))
            };
            circle.seats().map(holder).collect()
        };
        let (before, after) = (holders(&journal.epoch.circle)?, holders(circle)?);
        // The proposer chooses a newcomer's name, and even the phone that its seat claims.
        let name = |seat: &Seat| {
            let Holder { name, phone, .. } = &after[&seat.key];
            let mut others = before.iter().chain(&after).filter(|(key, _)| **key != seat.key);
            match !before.contains_key(&seat.key) && others.any(|(_, it)| same_name(name, &it.name))
            {
                true => format!("{name} (new seat, phone {phone:.12})"),
                false => name.clone(),
            }
        };
        let subject = Subject::Holders {
            guardians: circle.guardians.iter().map(name).collect(),
            friends: circle.friends.iter().map(name).collect(),
            threshold: circle.threshold,
            wait_s: circle.wait_s,
        };
        let only_in = |one: &BTreeMap<SeatKey, Holder>, other: &BTreeMap<SeatKey, Holder>| {
            one.iter()
                .filter(|(key, _)| !other.contains_key(key))
                .map(|(_, it)| it.clone())
                .collect()
        };
        Ok((subject, only_in(&after, &before), only_in(&before, &after)))
    }

    fn answer_given(&mut self, journal: &Journal, asked: &Proposal) -> Result<Answer> {
        let question = asked.question_id();
        let said = self.env.answers(journal)?.to(question, &journal.waits_of(asked));
        let guardian = &self.env.vault.record(journal.id)?.guardian;
        // The phone may have approved by itself, on a consent that has been withdrawn since.
        let has_approved = guardian.vote.as_ref().is_some_and(
            |it| matches!(&it.body, Body::Vote { approved, .. } if approved.contains(&asked.id())),
        );
        let request = guardian.requests.iter().find(|(request, _)| request.id() == question);
        Ok(match (request, if has_approved { Some(true) } else { said }) {
            (Some((_, Answer::Waiting(until_s))), _) => match *until_s {
                UNTIMED => Answer::Waiting(UNTIMED),
                until_s => Answer::Waiting(self.env.wall_of(until_s).min(UNTIMED - 1)),
            },
            (Some((_, answer)), _) => *answer,
            (None, Some(true)) => Answer::Approved,
            (None, Some(false)) => Answer::Declined,
            (None, None) => Answer::Open,
        })
    }

    fn check_guardian(&self, id: JournalId) -> Result<()> {
        let record = self.env.vault.record(id)?;
        let may_be = record.role == Role::Guardian
            || (record.role == Role::Friend && record.unseated.is_some());
        if !may_be || record.seats.is_empty() {
            return Err(Error::Refused(format!(
                "this phone is not a guardian of {:?}",
                record.owner
            )));
        }
        Ok(())
    }
}

impl Env {
    /// The open proposals that need a yes, each with its approvals. A device sees them all, so
    /// that its person can read out the code of their own change, or object to a thief's.
    pub(super) fn asked(&mut self, journal: &Journal) -> Result<Vec<(Proposal, usize)>> {
        let (poll, record) = (journal.poll(&mut self.rows)?, self.vault.record(journal.id)?);
        let handed = record.guardian.requests.iter().map(|(request, _)| request);
        let handed = handed.filter(|request| request.generation >= journal.epoch.generation);
        let handed = handed.map(|request| Proposal {
            prior: journal.epoch.state,
            motion: Motion::Recover(request.clone()),
        });
        let sees_changes =
            record.role == Role::Device || record.guardian_in(&journal.epoch.circle).is_some();
        let own = self.vault.own().request().map(Request::id);
        let mut asked: Vec<(Proposal, usize)> = Vec::new();
        for proposal in Vec::from_iter(poll.proposals.values().cloned().chain(handed)) {
            let (id, question) = (proposal.id(), proposal.question_id());
            if (proposal.question().is_some() || self.needs_second_yes(journal, &proposal)?)
                && !proposal.is_outdated()
                && Some(question) != own
                && (sees_changes || id.recovery)
                && asked.iter().all(|(p, _)| p.question_id() != question)
            {
                asked.push((proposal, poll.approvals(id)));
            }
        }
        Ok(asked)
    }
}

/// Marks a period that has not started: the wait of a yes until the guardian holds the roster.
pub(super) const UNTIMED: u64 = u64::MAX;

fn unknown(question: Hash) -> Error {
    Error::NotFound(format!("there is no open question {question:.16}"))
}
