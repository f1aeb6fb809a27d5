//! Setting up an identity, and the calls that need agreement. They run one at a time, so that each
//! invites and seats people on the roster that the one before it left.

use std::collections::{BTreeMap, VecDeque};
use std::slice::from_ref;

use kinfold_core::{
    Busy, DiskError, Error, Hash, Holders, Member, Operation, OperationId, OperationState, PeerKey,
    Result, Role,
};

use super::letter::{Ask, Body, Reply};
use super::{Turn, data, outcome};
use crate::history::Event;
use crate::script::{Call, Identity, Line};

/// One phone's queue of operations.
#[derive(Clone, Debug, Default)]
pub(super) struct Operations {
    queue: VecDeque<Job>,
    /// How far the first of the queue has come.
    stage: Stage,
    /// The phones that accepted an invitation of the first.
    newcomers: Vec<String>,
    founding_error: Option<String>,
    due: bool,
}

#[derive(Clone, Debug)]
struct Job {
    identity: String,
    task: Task,
}

#[derive(Clone, Debug)]
enum Task {
    Found(Identity),
    Call(Line, Call),
}

#[derive(Clone, Debug, Default)]
enum Stage {
    #[default]
    New,
    /// Letters are out to these phones.
    Asking(BTreeMap<String, Option<Reply>>),
    /// The node has it. `states` are those that events told of and the history has not.
    Running { id: OperationId, prior: Option<Hash>, states: Vec<OperationState> },
    /// A recovery is done, and its view is still to be read.
    Recovered,
}

type Replies = BTreeMap<String, Reply>;

impl Operations {
    pub(super) fn found(&mut self, identity: Identity) {
        self.queue.push_back(Job { identity: identity.name.clone(), task: Task::Found(identity) });
        self.due = true;
    }

    pub(super) fn queue(&mut self, line: Line, identity: String, call: Call) {
        self.queue.push_back(Job { identity, task: Task::Call(line, call) });
        self.due = true;
    }

    pub(super) fn replied(&mut self, from: &str, reply: Reply) {
        if let Stage::Asking(asked) = &mut self.stage
            && let Some(slot) = asked.get_mut(from)
        {
            self.newcomers.extend(matches!(reply, Reply::Accepted(_)).then(|| from.into()));
            *slot = Some(reply);
            self.due = true;
        }
    }

    pub(super) fn note(&mut self, operation: OperationId, state: OperationState) {
        if let Stage::Running { id, states, .. } = &mut self.stage
            && *id == operation
        {
            states.push(state);
            self.due = true;
        }
    }

    pub(super) fn recheck(&mut self) {
        self.due = !self.queue.is_empty();
    }

    pub(super) fn retry_view(&mut self) {
        self.due |= matches!(self.stage, Stage::Recovered);
    }

    pub(super) fn has_work(&self) -> bool {
        self.due
    }

    /// The lines that wait behind the first. That one may take effect even if the phone is lost.
    pub(super) fn waiting(&self) -> impl Iterator<Item = Line> {
        self.queue.iter().skip(1).filter_map(|job| match job.task {
            Task::Call(line, _) => Some(line),
            Task::Found(_) => None,
        })
    }

    pub(super) fn newcomers(&self) -> &[String] {
        &self.newcomers
    }

    pub(super) fn is_founding(&self) -> bool {
        self.queue.iter().any(|job| matches!(job.task, Task::Found(_)))
    }

    pub(super) fn founding_error(&self) -> Option<&str> {
        self.founding_error.as_deref()
    }

    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) -> Result<(), DiskError> {
        if !std::mem::take(&mut self.due) {
            return Ok(());
        }
        while let Some(job) = self.queue.front() {
            match (outcome(job.advance(turn, &mut self.stage))?, &job.task) {
                (Ok(false), _) => return Ok(()),
                (Ok(true), _) => {}
                (Err(error), Task::Found(_)) => self.founding_error = Some(error.to_string()),
                (failed, Task::Call(line, _)) => drop(turn.answer(*line, failed)?),
            }
            self.queue.pop_front();
            (self.stage, self.newcomers) = Default::default();
        }
        self.queue.shrink_to_fit();
        Ok(())
    }
}

impl Job {
    /// Takes the job as far as it goes now, and returns whether it is over.
    fn advance(&self, turn: &mut Turn<'_>, stage: &mut Stage) -> Result<bool> {
        if let Stage::New = stage {
            *stage = Stage::Asking(self.ask(turn)?.into_iter().map(|to| (to, None)).collect());
        }
        if let Stage::Asking(asked) = stage {
            let replies = asked.iter().map(|(from, reply)| Some((from.clone(), reply.clone()?)));
            let Some(replies) = replies.collect::<Option<Replies>>() else { return Ok(false) };
            let Some(id) = self.start(turn, &replies)? else { return Ok(true) };
            *stage = Stage::Running { id, prior: None, states: Vec::new() };
        }
        let Task::Call(line, ref call) = self.task else { return Ok(true) };
        if let Stage::Running { id, prior, states } = stage {
            let newest = turn.node.operations().into_iter().find(|(listed, _)| listed == id);
            states.extend(newest.map(|(_, state)| state));
            if !follow(turn, line, prior, std::mem::take(states))? {
                return Ok(false);
            }
        }
        if let Call::Recover { .. } = call {
            *stage = Stage::Recovered;
            // The recovery is done whatever happens next, so a failed read is not its refusal.
            let Ok(view) = outcome(data::view(turn, line, &self.identity))? else {
                return Ok(false);
            };
            turn.report(view);
        }
        turn.report(Event::Done { line });
        Ok(true)
    }

    /// Sends the letters that the job needs, and returns who has to reply.
    fn ask(&self, turn: &mut Turn<'_>) -> Result<Vec<String>> {
        match &self.task {
            Task::Found(spec) => {
                let journal = turn.node.create_identity()?;
                turn.journals.learn(&self.identity, journal);
                let devices = self.invite(turn, Role::Device, &spec.devices[1..], &[])?;
                let guardians = self.invite(turn, Role::Guardian, &spec.guardians, &[])?;
                let friends = self.invite(turn, Role::Friend, &spec.friends, &[])?;
                Ok([devices, guardians, friends].concat())
            }
            Task::Call(_, Call::Recover { approvers }) => {
                approvers
                    .iter()
                    .for_each(|to| turn.send(to, Body::Ask(self.identity.clone(), Ask::Link)));
                Ok(approvers.clone())
            }
            Task::Call(_, Call::AddDevice { device }) => {
                let seated = self.seated(turn, Role::Device)?;
                self.invite(turn, Role::Device, from_ref(device), &seated)
            }
            Task::Call(_, Call::SetGuardians { guardians }) => {
                let seated = self.seated(turn, Role::Guardian)?;
                self.invite(turn, Role::Guardian, guardians, &seated)
            }
            Task::Call(..) => turn.own_journal(&self.identity).map(|_| Vec::new()),
        }
    }

    /// Gives the job to the node, and returns its id there if it needs agreement.
    fn start(&self, turn: &mut Turn<'_>, replies: &Replies) -> Result<Option<OperationId>> {
        let operation = match &self.task {
            Task::Found(spec) => {
                let devices = self.admit(turn, Role::Device, &spec.devices[1..], replies)?;
                let guardians = self.admit(turn, Role::Guardian, &spec.guardians, replies)?;
                let friends = self.admit(turn, Role::Friend, &spec.friends, replies)?;
                let (threshold, wait_s) = (spec.threshold, spec.recovery_wait_s);
                let holders = Holders { guardians, friends, threshold, wait_s };
                turn.node.found(&devices, &holders)?;
                return Ok(None);
            }
            Task::Call(_, Call::Recover { .. }) => return self.recover(turn, replies).map(Some),
            Task::Call(_, Call::AddDevice { device }) => {
                if let Some(Reply::Seated(_)) = replies.get(device) {
                    return Err(Error::Refused("that phone is a device already".into()));
                }
                Operation::AddDevice(self.admit(turn, Role::Device, from_ref(device), replies)?[0])
            }
            Task::Call(_, Call::RemoveDevice { device }) => {
                let seat = self.member(turn, Role::Device, device)?;
                let absent = || Error::Refused("that phone is not a device".into());
                Operation::RemoveDevice(seat.ok_or_else(absent)?)
            }
            Task::Call(_, Call::SetGuardians { guardians }) => {
                let guardians = self.admit(turn, Role::Guardian, guardians, replies)?;
                let mut holders = turn.node.holders()?;
                holders.friends.retain(|friend| !guardians.contains(friend));
                let declared =
                    turn.node.export_chain(turn.own_journal(&self.identity)?)?.first_threshold();
                holders.threshold = declared.max((guardians.len() / 2 + 1) as u8);
                Operation::SetHolders(Holders { guardians, ..holders })
            }
            Task::Call(..) => Operation::Rotate,
        };
        turn.node.propose(operation).map(Some)
    }

    fn recover(&self, turn: &mut Turn<'_>, replies: &Replies) -> Result<OperationId> {
        let links = replies.values().filter_map(|reply| match reply {
            Reply::Link(link) => Some(link),
            _ => None,
        });
        let link = (links.max_by_key(|link| link.generation))
            .ok_or_else(|| Error::Refused("no approver gave a recovery link".into()))?;
        let (id, request) = turn.node.recover(link)?;
        turn.journals.learn(&self.identity, link.journal);
        for approver in replies.keys() {
            let approve = Ask::Approve(Box::new(request.clone()));
            turn.send(approver, Body::Ask(self.identity.clone(), approve));
        }
        Ok(id)
    }

    fn invite(
        &self,
        turn: &mut Turn<'_>,
        role: Role,
        phones: &[String],
        seated: &[PeerKey],
    ) -> Result<Vec<String>> {
        if !phones.is_empty() {
            let invitation = Box::new(turn.node.invite(role)?);
            let join =
                Body::Ask(self.identity.clone(), Ask::Join { invitation, seated: seated.to_vec() });
            phones.iter().for_each(|to| turn.send(to, join.clone()));
        }
        Ok(phones.to_vec())
    }

    /// Admits the acceptances of `phones`, and returns their keys. One that is lost keeps its seat.
    fn admit(
        &self,
        turn: &mut Turn<'_>,
        role: Role,
        phones: &[String],
        replies: &Replies,
    ) -> Result<Vec<PeerKey>> {
        let key = |phone: &String| match replies.get(phone) {
            Some(Reply::Accepted(acceptance)) => {
                turn.node.admit(acceptance).map(|()| acceptance.phone())
            }
            Some(Reply::Seated(key)) => Ok(*key),
            reply => self.member(turn, role, phone)?.ok_or_else(|| {
                let why = if let Some(Reply::Unable(why)) = reply { why } else { "no answer" };
                Error::Refused(format!("{phone} did not accept: {why}"))
            }),
        };
        phones.iter().map(key).collect()
    }

    fn members(&self, turn: &mut Turn<'_>, role: Role) -> Result<Vec<Member>> {
        let mut members = turn.node.status(turn.own_journal(&self.identity)?)?.members;
        if members.is_empty() {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        members.retain(|member| member.role == role);
        Ok(members)
    }

    fn member(&self, turn: &mut Turn<'_>, role: Role, phone: &str) -> Result<Option<PeerKey>> {
        let found = self.members(turn, role)?.into_iter().find(|member| member.name == phone);
        Ok(found.map(|member| member.phone))
    }

    fn seated(&self, turn: &mut Turn<'_>, role: Role) -> Result<Vec<PeerKey>> {
        let members = self.members(turn, role)?.into_iter();
        Ok(members.filter(|member| !member.needs_seat).map(|member| member.phone).collect())
    }
}

/// Reports the prior states that an operation moved through, and returns whether it is done.
fn follow(
    turn: &mut Turn<'_>,
    line: Line,
    reported: &mut Option<Hash>,
    states: Vec<OperationState>,
) -> Result<bool> {
    for state in states {
        let (prior, done) = match state {
            OperationState::Queued => continue,
            OperationState::Refused(why) => return Err(Error::Refused(why)),
            OperationState::Proposed(prior) | OperationState::Committed(prior) => (prior, false),
            OperationState::Done(prior) => (prior, true),
        };
        if reported.replace(prior) != Some(prior) {
            turn.report(Event::Proposed { line, prior });
        }
        if done {
            return Ok(true);
        }
    }
    Ok(false)
}
