//! A value is overwritten, and during its wait each device sleeps, lies in a drawer, cancels in
//! vain or is removed. The first may be a thief's, who also seats one of his own (R17).

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use kinfold_core::{Answer, Key, Node, Operation, Phase, Role, SaveState, Scope, Subject, tap};

use super::calm::{self, Calm, WAKE_US};
use super::check::Consent;
use super::ledger::{Entry, Outcome};
use super::life::pass_days;
use super::months::PHOTOS;
use super::people::{achieve, await_line, free_device, must};
use super::storm::{new_device, phones};
use super::trial::Trial;
use super::truth;
use crate::script::{Call, Line};
use crate::sim::HostId;

/// The steps in which the longest wait, and the patience that follows it, are over.
const STEPS: usize = 11;
const STEP_DAYS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    Reads,
    /// It wakes, and nobody opens its app.
    Drawer,
    Sleeps,
    /// It cancels, and is never online again.
    CancelsUnheard,
    Removed,
}

pub(super) fn run(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    let Some(lead) = free_device(trial, calm)? else { return Ok(()) };
    // A look reads, which would count as a use.
    trial.plan.look_percent = 0;
    let queued = queued_recoveries(trial);
    deal(trial, calm, lead)?;
    // The deal refuses a request with too few approvers, so one that was queued behind it gets its turn.
    if queued.iter().any(|line| trial.ledger.0[line].outcome == Some(Outcome::Done)) {
        let phase = trial.status(lead).map(|it| it.phase);
        ensure!(phase == Some(Phase::Removed), "a recovery has left an old device {phase:?}");
        trial.record("lead_removed", lead, format_args!(""));
        return run(trial, calm);
    }
    let mut consent = Consent {
        established: calm::sound_devices(trial).into_iter().collect(),
        ..Consent::default()
    };
    if trial.dice.percent(35) {
        let device = new_device(trial).context("no phone is left")?;
        achieve(trial, calm, lead, Call::AddDevice { device: trial.name(device) })?;
        calm.until(trial, calm::finished)?;
    }
    consent.had_yeses = trial.dice.percent(30);
    begin_wait(trial, calm, lead, consent.had_yeses)?;

    let members = trial.status(lead).context("the device has no status")?.members;
    let devices = members.into_iter().filter(|it| it.role == Role::Device);
    consent.seated = devices.map(|it| (it.name, false)).collect();
    let (sound, mut is_cancelled) = (calm::sound_devices(trial), false);
    let mut asleep = Vec::from_iter(trial.devices.iter().copied().filter(|it| !sound.contains(it)));
    for device in sound {
        use Habit::*;
        let others = [Reads, Reads, Reads, Drawer, Drawer, Sleeps, CancelsUnheard, Removed];
        let habit = if device == lead { Reads } else { trial.dice.pick(&others) };
        trial.record("habit", device, format_args!("{habit:?}"));
        consent.seated.insert(trial.name(device), matches!(habit, Reads | Drawer));
        consent.used.extend((habit == Reads).then_some(device));
        if !matches!(habit, Reads | Drawer) {
            asleep.push(device);
            trial.world.set_online(device, false);
        }
        if habit == CancelsUnheard {
            is_cancelled = true;
            must(trial, device, |node| node.propose(Operation::CancelCompactions))?;
        } else if habit == Removed {
            let phone = must(trial, device, |node| node.card())?.contact.key;
            must(trial, lead, |node| node.propose(Operation::RemoveDevice(phone)))?;
            consent.seated.remove(&trial.name(device));
            consent.removed_us = Some(trial.world.now_us());
        }
    }
    trial.record(if is_cancelled { "cancel_unheard" } else { "no_cancel" }, lead, format_args!(""));
    for _ in 0..STEPS {
        live(trial, &consent, lead, &asleep)?;
        pass_days(trial, STEP_DAYS)?;
    }
    if consent.had_yeses && consent.removed_us.is_none() && !consent.is_given() {
        consent.has_second_yeses = true;
        live(trial, &consent, lead, &asleep)?;
        say_second_yeses(trial)?;
    }
    let is_gone = live(trial, &consent, lead, &asleep)?;
    let is_due = consent.is_given() || consent.has_second_yeses;
    ensure!(is_gone || !is_due, "stuck: a replaced value stays: {consent:?}");
    let end = match (is_gone, consent.has_second_yeses) {
        (true, true) => "released_on_second_yes",
        (true, false) => "released_on_consent",
        (false, _) => "kept_without_consent",
    };
    trial.record(end, lead, format_args!(""));
    calm.until(trial, calm::finished)
}

/// The requests that wait behind another of their phone's.
fn queued_recoveries(trial: &Trial<'_>) -> Vec<Line> {
    let is_open = |it: &Entry| matches!(it.call, Call::Recover { .. }) && it.outcome.is_none();
    let open = trial.ledger.0.iter().filter(|(_, it)| is_open(it));
    let mut phones = BTreeSet::new();
    open.filter(|(_, it)| !phones.insert(it.phone)).map(|(line, _)| *line).collect()
}

/// Deals to the same guardians, whose yeses let all present devices count.
///
/// Only another device's guardian change may beat it (docs/protocol/agreement.md). That must have been
/// called earlier and be the first to have won since, and the refusal must name it.
fn deal(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId) -> Result<()> {
    let rivals = trial.ledger.0.iter().filter(|(_, it)| {
        it.phone != lead && it.outcome.is_none() && matches!(it.call, Call::SetGuardians { .. })
    });
    let rivals = Vec::from_iter(rivals.map(|(line, _)| *line));
    loop {
        let guardians = trial.plan.names_of(&calm::guardians(trial));
        let epoch =
            trial.status(lead).and_then(|it| it.epoch).context("the device has no epoch")?;
        let line = trial.call(super::plan::OWNER, lead, Call::SetGuardians { guardians })?;
        await_line(trial, calm, line)?;
        calm.until(trial, calm::finished)?;
        let Entry { outcome, refusal, .. } = &trial.ledger.0[&line];
        if *outcome == Some(Outcome::Done) {
            return Ok(());
        }
        let winner = truth::read(trial.world.disk(lead), |node| tap::first_deal_since(node, epoch));
        let is_beaten = winner.flatten().is_some_and(|(prior, name)| {
            let has_won = |it: &Entry| (it.outcome, it.prior) == (Some(Outcome::Done), Some(prior));
            refusal.contains(&name) && rivals.iter().any(|rival| has_won(&trial.ledger.0[rival]))
        });
        ensure!(is_beaten, "line {line} was refused: {refusal}");
        trial.record("deal_beaten", lead, format_args!("line {line}"));
    }
}

/// Each guardian says yes to the end of a wait, if it is asked. They never do so by themselves.
pub(super) fn say_second_yeses(trial: &mut Trial<'_>) -> Result<()> {
    say_second_yeses_if(trial, |_, _| true)
}

/// The same, for only those guardians and questions that `may` allows.
pub(super) fn say_second_yeses_if(
    trial: &mut Trial<'_>,
    may: impl Fn(HostId, &Subject) -> bool,
) -> Result<()> {
    for guardian in calm::guardians(trial) {
        let say_yes = |node: &mut Node| {
            let mut asked = node.questions()?;
            asked.retain(|it| it.answer == Answer::Open && may(guardian, &it.subject));
            asked.retain(|it| matches!(it.subject, Subject::Release { .. } | Subject::End));
            asked.iter().try_for_each(|it| node.answer(it.journal, it.id, true))?;
            Ok(asked.len())
        };
        if let Some(Ok(1..)) = trial.world.call(guardian, say_yes) {
            trial.record("second_yes", guardian, format_args!(""));
        }
    }
    trial.check().map(drop)
}

/// Overwrites a value, and returns once a compaction names it. No device has read since it heard of that.
fn begin_wait(trial: &mut Trial<'_>, calm: &mut Calm, lead: HostId, asks: bool) -> Result<()> {
    must(trial, lead, |node| node.put(&key(), &[1; 3_000]))?;
    let save = must(trial, lead, |node| node.put(&key(), &[]))?;
    calm.until(trial, |trial| {
        let state = must(trial, lead, |node| node.save_state(&save))?;
        Ok((state != SaveState::Acknowledged).then(|| format!("the overwrite is {state:?}")))
    })?;
    if asks {
        trial.has_asked_to_compact = true;
        must(trial, lead, |node| node.propose(Operation::Compact))?;
    }
    for _ in 0..12 {
        (0..8).try_for_each(|_| calm.round(trial))?;
        let space = must(trial, lead, Node::space)?;
        if space.waiting_bytes == space.reclaimable_bytes {
            return Ok(());
        }
        pass_days(trial, if asks { 0 } else { 8 })?;
    }
    bail!("stuck: no compaction names a replaced value: {:?}", must(trial, lead, Node::space)?)
}

/// All but those `asleep` wake a few times. Returns whether the value is gone.
fn live(trial: &mut Trial<'_>, consent: &Consent, lead: HostId, asleep: &[HostId]) -> Result<bool> {
    for _ in 0..2 {
        for phone in phones(trial) {
            trial.world.set_online(phone, !asleep.contains(&phone));
        }
        trial.run_for(WAKE_US, 0)?;
        for device in &consent.used {
            trial.world.call(*device, |node| node.get(&key(), Scope::Latest));
        }
    }
    let history = truth::read(trial.world.disk(lead), |node| node.get(&key(), Scope::History));
    let is_gone = history.context("the device cannot read")?.iter().all(|it| it.bytes == 0);
    if is_gone {
        consent.destroyed(trial.world.now_us())?;
    }
    Ok(is_gone)
}

fn key() -> Key {
    Key::new(PHOTOS, "overwritten")
}
