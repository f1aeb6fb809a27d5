//! People who say no, or whose phones change roles. Each story is told in the calm, so it must end well.

use anyhow::{Context, Result, anyhow, ensure};
use kinfold_core::{Holders, Node, Operation, OperationState, Phase, Role, Subject, Trouble};

use super::calm::{self, Calm, WAKE_US};
use super::ledger::{Entry, Outcome};
use super::life::pass_days;
use super::plan::{NEIGHBOUR, OWNER};
use super::storm::{new_device, phones};
use super::trial::{Harm, Trial};
use super::{edits, seating, truth};
use crate::script::{Call, Line};
use crate::sim::{HostId, MILLISECOND_US};

type Story = fn(&mut Trial<'_>, &mut Calm, HostId) -> Result<()>;

/// Tells a few stories, each about a device that works.
pub(super) fn run(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    let stories: [Story; 6] = [decline, cancel, cancel, hand_on, demote, revoke];
    for story in trial.dice.sample(&stories, 3).into_iter().chain([seat_someone as Story]) {
        let Some(lead) = free_device(trial, calm)? else { break };
        story(trial, calm, lead)?;
        calm.until(trial, calm::finished)?;
    }
    Ok(())
}

fn seat_someone(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let story = trial.dice.pick(&[seating::misuse as Story, seating::sleeper]);
    story(trial, calm, lead)
}

/// Picks a device that works. Its user first cancels what the storm left waiting for a phone that is
/// gone, since a device's operations run one at a time.
pub(super) fn free_device(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<Option<HostId>> {
    loop {
        let devices = calm::sound_devices(trial);
        let Some(&lead) = trial.dice.sample(&devices, 1).first() else { return Ok(None) };
        let waits = |it: &Entry| it.phone == lead && it.outcome.is_none() && it.key().is_none();
        let Some((&line, _)) = trial.ledger.0.iter().find(|(_, entry)| waits(entry)) else {
            return Ok(Some(lead));
        };
        trial.record("give_up", lead, format_args!("line {line}"));
        must(trial, lead, |node| {
            let is_open =
                |it: &_| matches!(it, OperationState::Queued | OperationState::Proposed(_));
            let mut open = node.operations().into_iter().filter(|(_, state)| is_open(state));
            open.try_for_each(|(id, _)| node.cancel(id))
        })?;
        await_line(trial, calm, line)?;
        calm.until(trial, calm::finished)?;
    }
}

/// Whatever became of a phone that is not a working device, it can give that up and start afresh.
pub(super) fn have_ways_out(trial: &Trial<'_>) -> Result<()> {
    for &phone in &trial.devices {
        let Some(status) = trial.status(phone).filter(|it| it.phase != Phase::Active) else {
            continue;
        };
        let leave = |node: &mut Node| {
            node.own_journal().map_or(Ok(()), |_| node.abandon_identity())?;
            node.create_identity()
        };
        let (name, phase) = (trial.name(phone), status.phase);
        let left = truth::read(trial.world.disk(phone), |node| Ok(leave(node)));
        left.transpose().map_err(|why| anyhow!("stuck: {name} is {phase:?} for good: {why}"))?;
    }
    Ok(())
}

/// Too many guardians decline a recovery. The phone gives it up, and is added as a device.
fn decline(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let (guardians, journal) = (calm::sound_guardians(trial), trial.journal);
    let heir = new_device(trial).context("no phone is left")?;
    trial.record("declined_recovery", heir, format_args!(""));
    let link = must(trial, guardians[0], |node| node.recovery_link(journal))?;
    let (id, request) = must(trial, heir, |node| node.recover(&link))?;
    let yeses = trial.dice.within(0..=trial.plan.threshold as u64 - 1) as usize;
    for (index, &guardian) in guardians.iter().enumerate() {
        must(trial, guardian, |node| {
            let question = node.hand_request(&request)?;
            node.answer(journal, question, index < yeses)
        })?;
    }
    (0..trial.dice.within(0..=4)).try_for_each(|_| calm.round(trial))?;
    match trial.dice.percent(50) {
        true => must(trial, heir, |node| node.cancel(id))?,
        false => must(trial, heir, Node::abandon_identity)?,
    }
    achieve(trial, calm, lead, Call::AddDevice { device: trial.name(heir) })
}

/// One device asks for a deletion, and any says no: perhaps before it has heard, and in its last wake.
fn cancel(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let devices = calm::sound_devices(trial);
    let (objector, is_stale) = (trial.dice.pick(&devices), trial.dice.percent(40));
    for phone in phones(trial) {
        trial.world.set_online(phone, phone == lead || phone != objector || !is_stale);
    }
    trial.record("delete_account", lead, format_args!(""));
    must(trial, lead, |node| node.propose(Operation::Delete))?;
    let gap_us = trial.dice.pick(&[0, 200, 400, 700, 1_000, 20_000]) * MILLISECOND_US;
    trial.run_for(gap_us, 0)?;
    trial.world.set_online(objector, false);
    let (objects, way) = (trial.dice.percent(70), trial.dice.within(0..=3));
    let kind = must(trial, objector, |node| {
        let question = node.questions()?.into_iter().find(|it| it.subject == Subject::Deletion);
        if let Some(question) = question.filter(|_| objects) {
            return node.object(question.id).map(|()| "objected");
        }
        let cancel = [Operation::CancelDeletion, Operation::CancelCompactions];
        node.propose(cancel[way as usize % 2].clone()).map(|_| "cancelled")
    })?;
    trial.record(kind, objector, format_args!("stale: {is_stale}"));
    if way >= 2 {
        trial.record("replace_key", objector, format_args!(""));
        must(trial, objector, |node| node.propose(Operation::ReplaceKey))?;
    }
    let gap_us = trial.dice.pick(&[0, WAKE_US]);
    trial.run_for(gap_us, 0)?;
    // One wake alone is enough, where mailboxes carry everything and not both can have a rotten row.
    let rotted = trial.plan.relay_hosts().filter(|it| trial.rotted.contains(it)).count();
    let is_alone = calm.in_turn && rotted < trial.plan.relay_hosts().count().min(2);
    for phone in phones(trial) {
        trial.world.set_online(phone, phone == objector || !is_alone);
    }
    trial.run_for(WAKE_US, 0)?;
    for days in [0, 31, 31] {
        pass_days(trial, days)?;
        for _ in 0..3 {
            phones(trial).into_iter().for_each(|it| trial.world.set_online(it, it != objector));
            trial.run_for(WAKE_US, 0).context("after the owner said no to a deletion")?;
        }
    }
    let is_deleted = |phone| trial.status(phone).is_some_and(|it| it.phase == Phase::Deleted);
    ensure!(!phones(trial).into_iter().any(is_deleted), "it was deleted, though the owner said no");
    (0..3).try_for_each(|_| calm.round(trial))
}

/// A device is removed, and its next user becomes a guardian.
fn hand_on(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let Some(phone) = calm::sound_devices(trial).into_iter().find(|it| *it != lead) else {
        return Ok(());
    };
    trial.record("hand_on", phone, format_args!(""));
    trial.world.set_online(phone, false);
    edits::edit(trial, phone)?;
    achieve(trial, calm, lead, Call::RemoveDevice { device: trial.name(phone) })?;
    (0..2).try_for_each(|_| calm.round(trial))?;
    // Its user must give up any saves that only this phone holds.
    let has_saves = trial.status(phone).is_some_and(|it| it.orphaned_saves > 0);
    if has_saves || trial.dice.percent(50) {
        must(trial, phone, Node::abandon_identity)?;
    }
    trial.devices.retain(|device| *device != phone);
    trial.plan.holders.push(phone);
    let guardians = replace_one(trial, phone).1;
    let guardians = trial.plan.names_of(&guardians);
    achieve(trial, calm, lead, Call::SetGuardians { guardians })
}

/// A guardian becomes a friend and resigns at once, while the newcomer sleeps.
fn demote(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let (seated, journal) = (calm::guardians(trial), trial.journal);
    let is_free = |it: &HostId| trial.status(*it).is_none() && !trial.failed.contains_key(it);
    let newcomer = trial.plan.holders.iter().copied().find(is_free);
    let Some(newcomer) = newcomer.filter(|_| seated.len() < 8) else { return Ok(()) };
    let leaver = replace_one(trial, newcomer).0;
    if !trial.permit(leaver, Harm::Unseated) {
        return Ok(());
    }
    trial.record("demote", leaver, format_args!("for {}", trial.name(newcomer)));
    let mut admit = |phone, role| {
        let invitation = must(trial, lead, |node| node.invite(role))?;
        let acceptance = must(trial, phone, |node| node.accept(&invitation))?;
        must(trial, lead, |node| node.admit(&acceptance).map(|()| acceptance.phone()))
    };
    let (joins, leaves) = (admit(newcomer, Role::Guardian)?, admit(leaver, Role::Friend)?);
    let id = must(trial, lead, |node| {
        let holders = node.holders()?;
        let swap = |phone: &_| if *phone == leaves { joins } else { *phone };
        let guardians = holders.guardians.iter().map(swap).collect();
        node.propose(Operation::SetHolders(Holders { guardians, friends: vec![leaves], ..holders }))
    })?;
    calm.round(trial)?;
    trial.resigned.entry(leaver).or_insert(trial.world.now_us());
    must(trial, leaver, |node| node.resign(journal))?;
    calm.until(trial, |trial| {
        let operations = must(trial, lead, |node| Ok(node.operations()))?;
        let state = operations.into_iter().find(|(it, _)| *it == id).map(|(_, state)| state);
        let is_done = matches!(state, Some(OperationState::Done(_)));
        Ok((!is_done).then(|| format!("the demotion is {state:?}")))
    })
}

/// A guardian recovers their own identity on another phone, which revokes the old phone's seat.
fn revoke(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let (stolen, first) = (trial.plan.holders[0], &trial.plan.holders[..5]);
    let is_unharmed =
        |phone: &&HostId| !trial.failed.contains_key(phone) && !trial.put_back.contains(phone);
    let unharmed = Vec::from_iter(first.iter().filter(is_unharmed).copied());
    let is_possible = trial.plan.neighbour
        && unharmed.len() > 3
        && unharmed[0] == stolen
        && calm::guardians(trial).contains(&stolen);
    if !is_possible || !trial.permit(stolen, Harm::Unseated) {
        return Ok(());
    }
    let heir = new_device(trial).context("no phone is left")?;
    // A phone whose seat is revoked leaves as if it had resigned.
    trial.resigned.entry(stolen).or_insert(trial.world.now_us());
    trial.record("revoke", stolen, format_args!("from {}", trial.name(heir)));
    trial.call(
        NEIGHBOUR,
        heir,
        Call::Recover { approvers: trial.plan.names_of(&unharmed[1..]) },
    )?;
    let name = trial.name(stolen);
    calm.until(trial, |trial| {
        let members = trial.status(lead).map(|status| status.members).unwrap_or_default();
        let counts =
            members.iter().any(|it| it.name == name && it.trouble != Some(Trouble::Revoked));
        Ok(counts.then(|| format!("{name} is not shown as revoked")))
    })
}

/// Picks a guardian that works. Returns it, and the guardians with `newcomer` in its place.
fn replace_one(trial: &mut Trial<'_>, newcomer: HostId) -> (HostId, Vec<HostId>) {
    let sound = calm::sound_guardians(trial);
    let leaver = trial.dice.pick(&sound);
    let swap = |phone| if phone == leaver { newcomer } else { phone };
    (leaver, calm::guardians(trial).into_iter().map(swap).collect())
}

/// Makes a call that must be done in the end.
pub(super) fn achieve(
    trial: &mut Trial<'_>,
    calm: &mut Calm,
    phone: HostId,
    call: Call,
) -> Result<()> {
    let line = trial.call(OWNER, phone, call)?;
    await_line(trial, calm, line)?;
    ensure!(trial.ledger.0[&line].outcome == Some(Outcome::Done), "line {line} was refused");
    Ok(())
}

pub(super) fn await_line(trial: &mut Trial<'_>, calm: &mut Calm, line: Line) -> Result<()> {
    calm.until(trial, |trial| {
        Ok(trial.ledger.0[&line].outcome.is_none().then(|| format!("line {line} never ends")))
    })
}

/// Makes a call that must succeed.
pub(super) fn must<T>(
    trial: &mut Trial<'_>,
    phone: HostId,
    call: impl FnOnce(&mut Node) -> kinfold_core::Result<T>,
) -> Result<T> {
    let answer = trial.world.call(phone, call);
    trial.check()?;
    answer.context("its disk failed").and_then(|it| Ok(it?)).with_context(|| trial.name(phone))
}
