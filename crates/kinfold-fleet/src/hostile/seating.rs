//! Invitations that are forged or old, and a guardian who sleeps through a deal. Each is told in the calm.

use anyhow::{Result, ensure};
use kinfold_core::limits::SEAL_CHALLENGES_MAX;
use kinfold_core::{Error, Node, Operation, OperationState, Role, Trouble, tap};

use super::calm::{self, Calm, WAKE_US};
use super::life::pass_days;
use super::people::must;
use super::storm::phones;
use super::trial::Trial;
use super::truth;
use crate::sim::HostId;

/// An invited phone answers in another role, or its acceptance is used after over 30 days.
pub(super) fn misuse(trial: &mut Trial<'_>, _: &mut Calm, lead: HostId) -> Result<()> {
    let is_free = |it: &HostId| trial.status(*it).is_none() && !trial.failed.contains_key(it);
    let Some(phone) = trial.plan.holders.iter().copied().find(is_free) else { return Ok(()) };
    let mut invitation = must(trial, lead, |node| node.invite(Role::Friend))?;
    let (is_forged, is_admitted) = (trial.dice.percent(40), trial.dice.percent(50));
    trial.record(if is_forged { "forged_role" } else { "old_acceptance" }, phone, format_args!(""));
    if is_forged {
        invitation.role = Role::Guardian;
    }
    let acceptance = must(trial, phone, |node| node.accept(&invitation))?;
    let is_admitted = is_admitted && !is_forged;
    if is_admitted {
        must(trial, lead, |node| node.admit(&acceptance))?;
    }
    pass_days(trial, if is_forged { 0 } else { 31 })?;
    let used = must(trial, lead, |node| {
        let mut holders = node.holders()?;
        holders.friends = vec![acceptance.phone()];
        Ok(match is_admitted {
            true => node.propose(Operation::SetHolders(holders)).map(drop),
            false => node.admit(&acceptance),
        })
    })?;
    ensure!(matches!(used, Err(Error::Refused(_))), "a forged or old acceptance gave {used:?}");
    Ok(())
}

/// A guardian misses some challenges and the start of a deal. If it is back within the week, it has a
/// share that its old vault does not open.
pub(super) fn sleeper(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let (sound, journal) = (calm::sound_guardians(trial), trial.journal);
    if sound != calm::guardians(trial) || sound.iter().any(|it| trial.resigned.contains_key(it)) {
        return Ok(());
    }
    let (sleeper, days) = (trial.dice.pick(&sound), trial.dice.pick(&[0, 2, 6, 15]));
    trial.record("sleeper", sleeper, format_args!("for {days} days"));
    let old = trial.world.disk(sleeper).snapshot().to_disk();
    must(trial, lead, Node::check_health)?;
    (0..3).try_for_each(|_| calm.round(trial))?;
    let others_wake = |trial: &mut Trial<'_>| {
        phones(trial).into_iter().for_each(|it| trial.world.set_online(it, it != sleeper));
        trial.run_for(WAKE_US, 0)
    };
    for _ in 0..trial.dice.pick(&[0, SEAL_CHALLENGES_MAX]) {
        trial.world.set_online(sleeper, false);
        must(trial, lead, Node::check_health)?;
        others_wake(trial)?;
    }
    trial.world.set_online(sleeper, false);
    let id = must(trial, lead, |node| {
        let holders = node.holders()?;
        node.propose(Operation::SetHolders(holders))
    })?;
    let unfinished = |trial: &mut Trial<'_>| {
        let operations = must(trial, lead, |node| Ok(node.operations()))?;
        let state = operations.into_iter().find(|(it, _)| *it == id).map(|(_, state)| state);
        let is_done = matches!(state, Some(OperationState::Done(_)));
        Ok((!is_done).then(|| format!("the deal is {state:?}")))
    };
    others_wake(trial)?;
    for _ in 0..days {
        pass_days(trial, 1)?;
        others_wake(trial)?;
    }
    calm.until(trial, unfinished)?;
    if days < 7 {
        let opens = truth::read(&old, |old| {
            Ok(truth::read(trial.world.disk(lead), |lead| tap::opens_a_share(old, lead, journal)))
        });
        ensure!(opens == Some(Some(false)), "deals: an old vault opens its share: {opens:?}");
    }
    (0..3).try_for_each(|_| calm.round(trial))?;
    let members = trial.status(lead).map(|status| status.members).unwrap_or_default();
    let dead = members.iter().find(|member| member.trouble == Some(Trouble::BadShare));
    ensure!(dead.is_none(), "deals: it has won with a dead share: {dead:?}");
    Ok(())
}
