//! The second part of a trial: the faults end, and everything has to finish.
//!
//! Last of all, every device and as many guardians as the roster can spare are lost, and a new
//! phone has to recover all that was ever acknowledged or shown.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use kinfold_core::{FactId, Phase, Role, Scope, tap};

use super::check::{Recovery, untold};
use super::ledger::{Entry, Outcome, PROBE};
use super::plan::OWNER;
use super::storm::{hosts, lose, new_device, phones, rot};
use super::trial::{Harm, Stage, Trial};
use super::weeks::Weeks;
use super::{Kind, consent, edits, months, people, releases, truth};
use crate::script::{Call, RelayState};
use crate::sim::{HostId, SECOND_US};

/// How many times each phone wakes before what is unfinished counts as stuck.
const ROUNDS_MAX: usize = 24;
pub(super) const WAKE_US: u64 = 20 * SECOND_US;
/// The most frames that one host sends in a wake's time, once there is nothing left to do.
const IDLE_FRAMES_MAX: u64 = 40;

/// Ends the storm and checks that everything finishes.
pub(super) fn run(trial: &mut Trial<'_>, kind: Kind) -> Result<()> {
    // A sudden end gives nothing time to spread, so only what was durable in time can survive it.
    // While a thief has a seat, only a recovery is promised.
    let stolen = trial.turned.iter().any(|turned| turned.role == Role::Device);
    let goes_on = matches!(kind, Kind::Months | Kind::People | Kind::Consent | Kind::Releases);
    let sudden = (trial.dice.percent(40) && !goes_on) || stolen;
    if sudden {
        lose_devices(trial);
    }
    if sudden || trial.dice.percent(if goes_on { 20 } else { 60 }) {
        lose_guardians(trial);
    }
    let mut calm = heal(trial, sudden)?;
    if trial.failed_holders().len() > trial.plan.spare() || trial.plan.reckless {
        return (0..3).try_for_each(|_| calm.round(trial));
    }
    if !sudden {
        // A recovery that need not end may do so all the same, once its waiting period is over.
        let waits = (2 * trial.life.recovery_wait_s * SECOND_US).div_ceil(WAKE_US);
        (0..waits).try_for_each(|_| calm.round(trial))?;
        calm.until(trial, finished)?;
        probe(trial)?;
        calm.until(trial, finished)?;
        quiet(trial)?;
        people::have_ways_out(trial)?;
        match kind {
            Kind::Months => months::waits_end(trial, &mut calm)?,
            Kind::Buckets => super::buckets::strays_go(trial, &mut calm)?,
            Kind::People => people::run(trial, &mut calm)?,
            Kind::Consent => consent::run(trial, &mut calm)?,
            Kind::Releases => releases::all_hear(trial, &mut calm)?,
            _ => {}
        }
        lose_devices(trial);
        lose_guardians(trial);
        if trial.turned.is_empty() && !trial.plan.small_quota && trial.dice.percent(30) {
            rot_all(trial);
        }
    }
    recover(trial, &mut calm)
}

/// Ends the faults, and lets every phone wake `rounds` times with the relays up.
pub(super) fn rest(trial: &mut Trial<'_>, rounds: usize) -> Result<()> {
    let mut calm = heal(trial, false)?;
    trial.world.set_relays(RelayState::Up, None);
    (0..rounds).try_for_each(|_| calm.round(trial))
}

/// How phones wake in the calm.
pub(super) struct Calm {
    /// No two phones are online together, so everything goes through a mailbox.
    pub(super) in_turn: bool,
}

impl Calm {
    pub(super) fn round(&mut self, trial: &mut Trial<'_>) -> Result<()> {
        let phones = live(trial);
        phones.iter().for_each(|phone| trial.world.set_online(*phone, false));
        for phone in trial.dice.sample(&phones, phones.len()) {
            trial.world.set_online(phone, true);
            if self.in_turn {
                trial.run_for(WAKE_US, 0)?;
                trial.world.set_online(phone, false);
            }
        }
        super::lies::tell(trial)?;
        trial.run_for(WAKE_US, 0)
    }

    /// Has phones wake until nothing is found to be `unfinished`.
    pub(super) fn until(
        &mut self,
        trial: &mut Trial<'_>,
        unfinished: impl Fn(&mut Trial<'_>) -> Result<Option<String>>,
    ) -> Result<()> {
        let (mut weeks, mut last_round) = (Weeks::default(), ROUNDS_MAX);
        for round in 1.. {
            self.round(trial)?;
            let Some(what) = unfinished(trial)? else { break };
            if round < last_round {
                continue;
            }
            last_round += ROUNDS_MAX;
            if !weeks.grant_one(trial) {
                for phone in live(trial) {
                    let status = trial.status(phone);
                    trial.record("stuck", phone, format_args!("{status:?}"));
                }
                bail!("stuck: {what}");
            }
            super::life::pass_days(trial, 8)?;
        }
        Ok(())
    }
}

fn heal(trial: &mut Trial<'_>, sudden: bool) -> Result<Calm> {
    trial.world.weather.clear_up();
    super::cells::heal(trial);
    let state = match trial.dice.within(0..=9) {
        0 => RelayState::Down,
        1..=3 => RelayState::Wipe,
        _ if sudden => RelayState::Wipe,
        _ => RelayState::Up,
    };
    let has_mailbox = trial.plan.relays > 0 && !trial.plan.may_fill_relays();
    // In turn, each operation of a long queue would need several rounds of its own.
    let in_turn =
        has_mailbox && state != RelayState::Down && trial.dice.percent(40) && !trial.plan.spins;
    trial.record("heal", 0, format_args!("relays: {state:?}, phones in turn: {in_turn}"));
    for host in hosts(trial) {
        trial.world.disk(host).set_fault(None);
        trial.world.disk(host).set_full(false);
    }
    trial.set_relays(state, None);
    hosts(trial).into_iter().for_each(|host| trial.world.resume(host));
    phones(trial).into_iter().for_each(|phone| trial.world.set_metered(phone, false));
    trial.check()?;
    if trial.dice.percent(70) {
        scrub(trial);
    }
    Ok(Calm { in_turn })
}

/// Has each phone with rot find it, after which it is only behind.
fn scrub(trial: &mut Trial<'_>) {
    for (phone, harm) in trial.failed.iter_mut().filter(|(_, harm)| **harm == Harm::Rotten) {
        find_rot(&mut trial.world, *phone);
        *harm = Harm::Behind;
    }
}

fn find_rot(world: &mut Stage, phone: HostId) {
    // The first call may only finish an earlier scrub, and the last opens the node to repair.
    for _ in 0..3 {
        world.call(phone, |node| node.scrub(u64::MAX));
    }
}

/// Damages a row on each guardian that is left, and wipes the relays. No two of those rows hold
/// one fact, and none holds the only copy of one. So each fact still has a sound copy, and no
/// guardian counts as failed.
fn rot_all(trial: &mut Trial<'_>) {
    let (mut hit, mut is_first) = (BTreeSet::new(), true);
    let guardians = sound_guardians(trial);
    for &guardian in &guardians {
        let disk = trial.world.disk(guardian).snapshot();
        let mut is_elsewhere = |fact: &FactId| {
            guardians.iter().any(|it| *it != guardian && trial.durable.held(*it).now.contains(fact))
        };
        // Only one may lose another kind of row, since two could be the same commit.
        let any = std::mem::take(&mut is_first) && trial.dice.percent(30);
        let runs = disk.rows().map(|(key, row)| tap::run_in_row(key, row));
        let rows = (0..).zip(runs.map(|run| run.map(|it| it.facts).unwrap_or_default()));
        let rows = rows.filter(|(_, facts)| {
            (any || !facts.is_empty())
                && facts.iter().all(|it| !hit.contains(it) && is_elsewhere(it))
        });
        let Some((row, facts)) = trial.dice.sample(&Vec::from_iter(rows), 1).pop() else {
            continue;
        };
        hit.extend(facts);
        rot(trial, guardian, row);
        if trial.dice.percent(70) {
            find_rot(&mut trial.world, guardian);
        }
    }
    trial.record("rot_all", 0, format_args!(""));
    trial.set_relays(RelayState::Wipe, None);
}

fn lose_devices(trial: &mut Trial<'_>) {
    trial.devices.clone().into_iter().for_each(|device| lose(trial, device));
}

/// Loses seated guardians until no more can be spared.
fn lose_guardians(trial: &mut Trial<'_>) {
    let guardians = guardians(trial);
    for guardian in trial.dice.sample(&guardians, guardians.len()) {
        if trial.failed_holders().len() < trial.plan.spare() {
            lose(trial, guardian);
        }
    }
}

/// The guardians of the newest roster.
pub(super) fn guardians(trial: &Trial<'_>) -> Vec<HostId> {
    let seated = trial.durable.rosters().next_back().map(|roster| &roster.guardians);
    let is_seated = |phone: &HostId| seated.is_some_and(|it| it.contains(&trial.name(*phone)));
    trial.plan.holders.iter().copied().filter(is_seated).collect()
}

pub(super) fn sound_guardians(trial: &mut Trial<'_>) -> Vec<HostId> {
    let failed = trial.failed_holders();
    guardians(trial).into_iter().filter(|phone| !failed.contains(phone)).collect()
}

/// The active devices that no fault has a hold on.
pub(super) fn sound_devices(trial: &Trial<'_>) -> Vec<HostId> {
    let is_sound = |it: &HostId| trial.failed.get(it) < Some(&Harm::Rotten);
    trial
        .devices
        .iter()
        .copied()
        .filter(|it| is_sound(it) && is_active_device(trial, *it))
        .collect()
}

/// Has each device that still can make a save, which then has to be acknowledged.
fn probe(trial: &mut Trial<'_>) -> Result<()> {
    if trial.plan.small_quota {
        delete_when_full(trial)?;
    }
    for device in trial.devices.clone() {
        if is_active_device(trial, device) {
            let put = Call::Put { key: format!("{PROBE}-{device}"), bytes: 32 };
            let line = trial.call(OWNER, device, put)?;
            let declined = trial.ledger.0[&line].outcome == Some(Outcome::Declined);
            let excused = trial.plan.small_quota || trial.failed.contains_key(&device);
            ensure!(!declined || excused, "line {line} was not taken");
        }
    }
    Ok(())
}

/// A full journal must take a delete, and acknowledge it, unless earlier ones have used their room.
fn delete_when_full(trial: &mut Trial<'_>) -> Result<()> {
    let is_delete = |entry: &Entry| matches!(entry.call, Call::Delete { .. });
    let has_room = !trial.ledger.0.values().any(is_delete)
        && trial.edits.seen.saves().is_empty()
        && !trial.plan.neighbour
        && trial.turned.is_empty();
    let Some(&device) = sound_devices(trial).first().filter(|_| has_room) else { return Ok(()) };
    let values = |key: &str, scope| truth::versions(trial.world.disk(device), key, scope);
    let mut keys = trial.ledger.acknowledged().filter_map(|(_, save)| save.key());
    let is_settled = |key: &&str| values(key, Scope::Settled) == values(key, Scope::Latest);
    let Some(key) = keys.find(is_settled).map(String::from) else { return Ok(()) };
    drop(keys);
    let line = trial.call(OWNER, device, Call::Delete { key })?;
    trial.record("delete_when_full", device, format_args!(""));
    trial.must_fit = Some(line);
    let declined = trial.ledger.0[&line].outcome == Some(Outcome::Declined);
    ensure!(!declined, "a full journal refuses the delete of line {line}");
    Ok(())
}

/// Repair and sync have to end: hosts with nothing to do send next to nothing.
fn quiet(trial: &mut Trial<'_>) -> Result<()> {
    trial.run_for(WAKE_US, 0)?;
    // For each host, because one that reopens its disk counts from nothing again.
    let busy = |trial: &Trial<'_>| -> Vec<u64> {
        let nodes = hosts(trial).into_iter().map(|host| trial.world.counters(host));
        nodes.map(|counters| counters.map_or(0, |counters| counters.busy_sent)).collect()
    };
    let (before, busy_before) = (trial.frames, busy(trial));
    trial.run_for(WAKE_US, 0)?;
    let (frames, most) = (trial.frames - before, IDLE_FRAMES_MAX * hosts(trial).len() as u64);
    // More phones than a node has room for keep taking turns.
    let take_turns = busy(trial).into_iter().zip(busy_before).any(|(now, before)| now > before);
    ensure!(
        frames <= most || (trial.plan.cramped && take_turns),
        "{frames} frames were sent with nothing left to do"
    );
    Ok(())
}

/// Recovers on new phones until one wins. One may lose to an operation from the storm.
fn recover(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    loop {
        let heir = new_device(trial).context("every recovery was refused")?;
        let approvers = trial.plan.names_of(&trial.plan.holders);
        let line = trial.call(OWNER, heir, Call::Recover { approvers })?;
        calm.until(trial, |trial| Ok(open_line(trial)))?;
        if trial.ledger.0[&line].outcome == Some(Outcome::Done) {
            let sight = trial.look(heir)?.context("the recovered device shows no view")?;
            return Recovery::last(&sight, &trial.forward);
        }
        lose(trial, heir);
    }
}

pub(super) fn finished(trial: &mut Trial<'_>) -> Result<Option<String>> {
    if let Some(open) = open_line(trial).or_else(|| untold_failure(trial)) {
        return Ok(Some(open));
    }
    let mut sights = Vec::new();
    for phone in live(trial) {
        sights.push((phone, trial.look(phone)?));
    }
    for device in trial.devices.clone() {
        if !trial.plan.small_quota
            && !is_gone(trial, device)
            && let Some(edit) = edits::unfinished(trial, device)?
        {
            return Ok(Some(edit));
        }
    }
    let failed = trial.failed_holders();
    let sound = |phone| !failed.contains(&phone) && !is_gone(trial, phone);
    let mut statuses: Vec<_> = live(trial).into_iter().filter_map(|p| trial.status(p)).collect();
    statuses.sort_by_key(|status| status.epoch);
    let members = statuses.pop().context("no phone holds the journal")?.members;
    let mut states = Vec::new();
    for (phone, sight) in sights {
        let name = trial.name(phone);
        if sound(phone) && members.iter().any(|member| member.name == name) {
            let Some(sight) = sight else { return Ok(Some(format!("{name} shows no view"))) };
            states.push((name, sight.view.epoch, sight.view.state));
        }
    }
    // Replicas that are full may have taken different facts.
    let agree = may_lack_room(trial) || states.iter().all(|(_, _, state)| *state == states[0].2);
    Ok((!agree).then(|| format!("the views differ: {states:?}")))
}

/// Whether holders may have to turn facts away. Only a liar passes its allotment (R16).
fn may_lack_room(trial: &Trial<'_>) -> bool {
    trial.plan.small_quota && !trial.turned.is_empty()
}

/// A failed guardian that one of the owner's devices shows as well.
fn untold_failure(trial: &Trial<'_>) -> Option<String> {
    let phase_of = |name: &str| {
        let phone = live(trial).into_iter().find(|phone| trial.name(*phone) == name)?;
        let phase = trial.status(phone).map_or(Phase::Removed, |status| status.phase);
        (!trial.resigned.contains_key(&phone)).then_some(phase)
    };
    let devices = trial.devices.iter().copied();
    let mut devices = devices.filter(|one| !is_gone(trial, *one) && is_active_device(trial, *one));
    devices.find_map(|device| untold(&trial.status(device)?, phase_of))
}

/// The first call that has not ended, though nothing that it needs is gone.
fn open_line(trial: &mut Trial<'_>) -> Option<String> {
    let failed: Vec<_> =
        trial.failed_holders().into_iter().map(|phone| trial.name(phone)).collect();
    let roster = trial.durable.rosters().next_back()?;
    let is_sound = |name: &&String| roster.guardians.contains(name) && !failed.contains(name);
    // A phone that was only put back says so, which ends a change that waits for it.
    let is_mute =
        |phone: &HostId| trial.world.is_lost(*phone) || trial.resigned.contains_key(phone);
    let mute: Vec<_> = phones(trial).into_iter().filter(is_mute).map(|p| trial.name(p)).collect();
    let mut blocked = Vec::new();
    for (line, entry) in trial.ledger.0.iter().filter(|(_, entry)| entry.outcome.is_none()) {
        let Entry { phone, call, harmed, .. } = entry;
        let may_wait = match call {
            // A save is an orphan if its device was removed first, and waits if guardians are full.
            Call::Put { .. } | Call::Delete { .. } => {
                let seatings = trial.ledger.seatings(*phone, &trial.plan);
                let was_removed =
                    !is_active_device(trial, *phone) || (!entry.is_probe() && seatings > 1);
                (*harmed && !entry.fact.is_some_and(|fact| has_sound_copy(trial, fact)))
                    || (may_lack_room(trial) && trial.must_fit != Some(*line))
                    || was_removed
                    || entry.saved_again
                    || may_be_a_thiefs(trial, entry)
            }
            _ if blocked.contains(phone) => true,
            // Whoever accepted a seat in this change has to confirm it, also a present guardian.
            Call::SetGuardians { .. } => {
                trial.world.actor(*phone).newcomers().iter().any(|name| mute.contains(name))
            }
            Call::Recover { approvers } => {
                approvers.iter().filter(is_sound).count() < roster.threshold
            }
            _ => false,
        };
        // A device that was put back unnoticed keeps its seat, and must end the operations that follow.
        let works_on = entry.key().is_none()
            && !harmed
            && !trial.world.is_lost(*phone)
            && is_active_device(trial, *phone);
        if !may_wait && (works_on || !is_gone(trial, *phone)) {
            return Some(format!("line {line} on {} never ends: {call:?}", trial.name(*phone)));
        }
        if entry.key().is_none() {
            blocked.push(*phone);
        }
    }
    None
}

/// Whether its phone cannot tell the save of `entry` from a thief's: it came back after its seat had ended, and
/// the tip that the vault remembers, which would vouch for it, is lost (R11).
fn may_be_a_thiefs(trial: &Trial<'_>, entry: &Entry) -> bool {
    let is_tip_lost = |log| {
        trial.status(entry.phone).is_some_and(|it| it.lost_tips.iter().any(|tip| tip.log == log))
    };
    entry.back_late_in.is_some_and(is_tip_lost)
}

/// Whether a phone that acts in the journal has `fact`, and no rot.
fn has_sound_copy(trial: &Trial<'_>, fact: FactId) -> bool {
    let is_sound = |phone: &HostId| trial.failed.get(phone) < Some(&Harm::Rotten);
    let is_active = |phone| trial.status(phone).is_some_and(|it| it.phase == Phase::Active);
    live(trial)
        .into_iter()
        .filter(is_sound)
        .any(|it| trial.durable.holds(it, fact) && is_active(it))
}

fn is_gone(trial: &Trial<'_>, phone: HostId) -> bool {
    trial.failed.get(&phone) >= Some(&Harm::Lost)
}

fn is_active_device(trial: &Trial<'_>, phone: HostId) -> bool {
    let status = trial.status(phone);
    status.is_some_and(|status| (status.role, status.phase) == (Role::Device, Phase::Active))
}

fn live(trial: &Trial<'_>) -> Vec<HostId> {
    phones(trial).into_iter().filter(|phone| !trial.world.is_lost(*phone)).collect()
}
