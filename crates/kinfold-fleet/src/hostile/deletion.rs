//! Trials in which the owner deletes the identity amid the storm (R18).
//!
//! Every other checker applies until some phone has the end on its disk, and so for good if the
//! deletion is cancelled. They all assume that the data stays, so after that only the checks here apply.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use kinfold_core::{Operation, OperationId, OperationState, Phase, Role, Scope, Status};

use super::consent::say_second_yeses;
use super::life::{DAY_US, sleep_for};
use super::storm::{blow, phones};
use super::trial::{Harm, Trial};
use super::{calm, truth};
use crate::script::Call;
use crate::sim::{HostId, SECOND_US};

/// As the manual gives it, and not the limit of the code that is checked.
const WAIT_US: u64 = 30 * DAY_US;
/// How many times each phone wakes before what is unfinished counts as stuck.
const ROUNDS: usize = 10;

/// What a trial knows of its one deletion.
pub(super) struct Deletion {
    called_us: u64,
    objection: Option<(HostId, OperationId)>,
    /// The devices in each epoch in which the deletion was seen to wait.
    rosters: Vec<(u64, BTreeSet<String>)>,
    /// The phones whose disks have said that the identity is deleted.
    ended: BTreeSet<HostId>,
    /// Those that have said so to their app, which takes a write to the vault as well.
    shown: BTreeSet<HostId>,
}

impl Deletion {
    pub(super) fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Checks what is durable on `phone`. `harm` is the worst that its disk has suffered.
    pub(super) fn note(
        &mut self,
        phone: HostId,
        status: &Status,
        harm: Option<Harm>,
        now_us: u64,
    ) -> Result<()> {
        if status.phase == Phase::Deleted {
            ensure!(
                now_us - self.called_us >= WAIT_US,
                "the identity was deleted before 30 days had passed"
            );
            self.ended.insert(phone);
        }
        let is_put_back =
            harm == Some(Harm::Unseated) || (harm.is_some() && !self.shown.contains(&phone));
        let is_back = self.ended.contains(&phone) && status.phase != Phase::Deleted;
        ensure!(!is_back || is_put_back, "a deleted identity came back as {:?}", status.phase);
        if let Some(epoch) = status.epoch.filter(|_| status.deleting_s.is_some()) {
            let devices = status.members.iter().filter(|member| member.role == Role::Device);
            let devices = BTreeSet::from_iter(devices.map(|member| member.phone.to_string()));
            let mut earlier = self.rosters.iter().filter(|(before, _)| *before < epoch);
            ensure!(
                earlier.all(|(_, it)| it.is_subset(&devices)),
                "a deletion outlasted a removal or a recovery"
            );
            self.rosters.retain(|(other, _)| *other != epoch);
            self.rosters.push((epoch, devices));
        }
        Ok(())
    }
}

/// Three storms: before the deletion is asked for, as it is agreed, and as its wait ends.
pub(super) fn run(trial: &mut Trial<'_>) -> Result<()> {
    let moves = trial.plan.move_count / 3 + 2;
    blow(trial, moves)?;
    let device = any_device(trial);
    let called_us = trial.world.now_us();
    trial.record("delete_account", device, format_args!(""));
    trial.deletion = Some(Deletion {
        called_us,
        objection: None,
        rosters: Vec::new(),
        ended: BTreeSet::new(),
        shown: BTreeSet::new(),
    });
    trial.world.call(device, |node| node.propose(Operation::Delete));
    if trial.dice.percent(70) {
        calm::rest(trial, 3)?;
    }
    blow(trial, moves)?;
    if trial.dice.percent(20) {
        let device = any_device(trial);
        if let Some(Ok(id)) =
            trial.world.call(device, |node| node.propose(Operation::CancelDeletion))
        {
            trial.record("object_to_deletion", device, format_args!(""));
            trial.deletion.iter_mut().for_each(|deletion| deletion.objection = Some((device, id)));
            trial.run_for(20 * SECOND_US, 0)?;
        }
    }
    let days = trial.dice.pick(&[29, 31, 31, 45]);
    sleep_for(trial, days)?;
    blow(trial, moves)?;

    // A wait starts again after a lost data folder, and those who know of the end rest for a month.
    // No phone is switched off any more, since a sleep that ends so counts for no wait.
    trial.life.reboot_percent = 0;
    for _ in 0..3 {
        calm::rest(trial, ROUNDS)?;
        // A device may be lost, and so never consent.
        say_second_yeses(trial)?;
        calm::rest(trial, 3)?;
        sleep_for(trial, 31)?;
    }
    calm::rest(trial, ROUNDS)?;
    say_second_yeses(trial)?;
    calm::rest(trial, ROUNDS)?;
    judge(trial)
}

/// A phone that says that the identity is deleted shows none of its data.
pub(super) fn look(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let journal = trial.journal;
    let shown = trial.world.call(phone, |node| {
        let is_own = node.own_journal() == Some(journal);
        let reads = is_own && node.get(&"key-0".into(), Scope::History).is_ok();
        Ok((node.status(journal)?.phase, reads || node.view(journal).is_ok()))
    });
    ensure!(
        !matches!(shown, Some(Ok((Phase::Deleted, true)))),
        "it shows a deleted identity's data"
    );
    if let (Some(Ok((Phase::Deleted, _))), Some(deletion)) = (shown, &mut trial.deletion) {
        deletion.shown.insert(phone);
    }
    Ok(())
}

fn any_device(trial: &mut Trial<'_>) -> HostId {
    let mut devices = trial.devices.clone();
    devices.retain(|it| trial.status(*it).is_some_and(|status| status.phase == Phase::Active));
    trial.dice.pick(if devices.is_empty() { &trial.devices } else { &devices })
}

fn judge(trial: &mut Trial<'_>) -> Result<()> {
    let Some(Deletion { objection, ended, .. }) = &trial.deletion else { return Ok(()) };
    let (objection, has_ended) = (*objection, !ended.is_empty());
    let is_done = objection.is_some_and(|(phone, id)| {
        let operations = truth::read(trial.world.disk(phone), |node| Ok(node.operations()));
        let is_done = |(of, state): &(_, _)| *of == id && matches!(state, OperationState::Done(_));
        !trial.failed.contains_key(&phone) && operations.is_some_and(|all| all.iter().any(is_done))
    });
    ensure!(!(is_done && has_ended), "the identity was deleted although that was cancelled");
    trial.record(if has_ended { "deleted" } else { "not_deleted" }, 0, format_args!(""));
    let is_gone = |harm: &Harm| *harm >= Harm::Rotten;
    let gone = trial
        .failed
        .iter()
        .filter(|(it, harm)| trial.plan.holders.contains(it) && (!has_ended || is_gone(harm)));
    if trial.plan.reckless || gone.count() > trial.plan.spare() {
        return Ok(());
    }
    let recovers = trial.ledger.0.values().any(|entry| matches!(entry.call, Call::Recover { .. }));
    for phone in phones(trial).into_iter().filter(|it| !trial.world.is_lost(*it)) {
        let (Some(status), name) = (trial.status(phone), trial.name(phone)) else { continue };
        // A device that had left the roster keeps what it had, and follows the journal no more.
        let has_left =
            status.role == Role::Device && matches!(status.phase, Phase::Removed | Phase::SeatLost);
        if has_ended && !has_left && status.facts > 0 {
            bail!(
                "{name} still holds {} facts of a deleted identity, as {:?}",
                status.facts,
                status.phase
            );
        }
        let is_held_back = objection.is_some() || recovers || status.phase != Phase::Active;
        ensure!(
            status.deleting_s.is_none() || is_held_back,
            "stuck: the deletion never ends on {name}"
        );
    }
    for relay in trial.plan.relay_hosts().filter(|_| has_ended) {
        let facts = truth::holdings(trial.world.disk(relay), trial.journal, 0).facts;
        ensure!(facts.is_empty(), "{} still holds facts of a deleted identity", trial.name(relay));
    }
    Ok(())
}
