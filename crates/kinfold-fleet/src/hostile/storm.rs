//! The first part of a trial: random calls and faults, at random times.

mod successor;

use anyhow::Result;
use kinfold_core::memory::{self, Point};
use kinfold_core::{DiskError, Lane, Node, Operation};

use super::plan::{NEIGHBOUR, OWNER};
use super::trial::{Harm, Trial};
use super::truth;
use super::weather::Deed;
use crate::script::{Call, Fault, RelayState};
use crate::sim::{HostId, MILLISECOND_US};

const YEAR_S: i64 = 365 * 24 * 3600;
/// More epochs than peers compare in one round trip.
const SPIN_ROTATIONS: usize = 20;
/// Each device's disk is made to succeed, on a copy, after one in this many moves.
const SUCCESSOR_EVERY: u64 = 16;

/// One thing that a storm does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    Save,
    Look,
    Operate,
    Window,
    Cut,
    Partition,
    Loss,
    Tamper,
    Pause,
    Crash,
    FailWrite,
    Tear,
    FillDisk,
    Clock,
    Relay,
    Rot,
    Wipe,
    RollBack,
    CopyBack,
    BlocksBack,
    Lose,
    Resign,
    Chore,
    Lie,
    Relapse,
    NewPhone,
    Haunt,
    Unseat,
    Damage,
    Fork,
    Cell,
    TwinsDisk,
    /// An operator moves partitions, or replaces relays.
    Layout,
}

impl Move {
    /// The moves that a seed may leave out.
    pub(super) const OPTIONAL: [Self; 20] = [
        Self::Window,
        Self::Cut,
        Self::Partition,
        Self::Loss,
        Self::Tamper,
        Self::Pause,
        Self::Crash,
        Self::FailWrite,
        Self::Tear,
        Self::FillDisk,
        Self::Clock,
        Self::Relay,
        Self::Rot,
        Self::Wipe,
        Self::RollBack,
        Self::CopyBack,
        Self::BlocksBack,
        Self::Lose,
        Self::Resign,
        Self::Chore,
    ];
}

/// Makes the plan's moves.
pub(super) fn run(trial: &mut Trial<'_>) -> Result<()> {
    trial.world.weather.batch_ms_max = trial.dice.pick(&[1, 5, 50]);
    // A phone makes its key when it first runs. A copy from before that would be a lost phone.
    for holder in trial.plan.holders.clone() {
        trial.world.call(holder, |node| node.card());
    }
    for host in hosts(trial) {
        trial.world.befall(host, Fault::Backup { everything: true });
        if !trial.plan.relay_hosts().contains(&host) {
            window(trial, host);
        }
    }
    for _ in 0..if trial.plan.spins { SPIN_ROTATIONS } else { 0 } {
        trial.call(OWNER, trial.plan.devices[0], Call::Rotate)?;
    }
    let pace_ms = trial.dice.pick(&[100, 400, 2000]);
    while let Some(left) = trial.plan.move_count.checked_sub(1) {
        trial.plan.move_count = left;
        match trial.dice.pick(&trial.plan.moves) {
            Move::Operate if trial.plan.operation_count > 0 => operate(trial)?,
            Move::Save | Move::Operate => save(trial)?,
            Move::Look => {
                let phone = trial.dice.pick(&phones(trial));
                trial.look(phone)?;
            }
            Move::Tear => tear(trial)?,
            Move::Relapse => relapse(trial),
            Move::NewPhone => {
                let phone = aim(trial, phones);
                super::moving::run(trial, phone)?;
            }
            Move::Haunt => super::moving::haunt(trial)?,
            Move::Unseat => super::edits::unseat(trial)?,
            Move::Damage => super::repairs::damage(trial)?,
            Move::Fork => super::repairs::fork(trial)?,
            Move::Cell => super::cells::strike(trial),
            Move::TwinsDisk => super::cells::strike_disk(trial),
            Move::Layout => super::layouts::strike(trial)?,
            Move::Lie => super::lies::strike(trial)?,
            fault => strike(trial, fault),
        }
        for device in trial.devices.clone().into_iter().filter(|_| left % SUCCESSOR_EVERY == 0) {
            let old_names = trial.renames.as_ref().map(|it| &it.old_names);
            if successor::copies_all(trial.world.disk(device), trial.journal, old_names)? {
                trial.record("successor_checked", device, format_args!(""));
            }
        }
        let longest_ms =
            trial.dice.pick(&[0, 10, pace_ms, pace_ms, pace_ms, pace_ms, 20 * pace_ms]);
        let gap_us = trial.dice.within(0..=longest_ms * MILLISECOND_US);
        trial.run_for(gap_us, trial.plan.pounce_percent)?;
        super::life::step(trial)?;
        super::edits::step(trial)?;
    }
    Ok(())
}

/// Makes this many more.
pub(super) fn blow(trial: &mut Trial<'_>, moves: u64) -> Result<()> {
    (trial.plan.move_count, trial.plan.spins) = (moves, false);
    run(trial)
}

/// The phones that are in the story so far, lost or not.
pub(super) fn phones(trial: &Trial<'_>) -> Vec<HostId> {
    let phones = trial.devices.iter().chain(&trial.plan.holders);
    phones.chain(&trial.one_signer.spares).copied().collect()
}

/// Those phones, and the relays.
pub(super) fn hosts(trial: &Trial<'_>) -> Vec<HostId> {
    phones(trial).into_iter().chain(trial.plan.relay_hosts()).collect()
}

/// Brings a new phone into the story as a would-be device.
pub(super) fn new_device(trial: &mut Trial<'_>) -> Option<HostId> {
    let phone = trial.plan.unused.pop()?;
    trial.devices.push(phone);
    Some(phone)
}

/// A new phone, or by `old_percent` one that has been a device or has asked to be.
fn would_be_device(trial: &mut Trial<'_>, old_percent: u64) -> Option<HostId> {
    if trial.dice.percent(old_percent) {
        Some(trial.dice.pick(&trial.devices))
    } else {
        new_device(trial)
    }
}

pub(super) fn save(trial: &mut Trial<'_>) -> Result<()> {
    let dice = &mut trial.dice;
    let key = format!("key-{}", if dice.percent(50) { dice.within(0..=2) } else { dice.any() });
    let call = match dice.within(0..=39) {
        0 => Call::Put { key, bytes: dice.within(60_000..=200_000) },
        1..=4 => Call::Delete { key },
        _ => Call::Put { key, bytes: dice.within(16..=400) },
    };
    if trial.plan.neighbour && dice.percent(30) {
        return trial.call(NEIGHBOUR, trial.plan.holders[0], call).map(drop);
    }
    let phone = dice.pick(&trial.devices);
    trial.call(OWNER, phone, call).map(drop)
}

fn operate(trial: &mut Trial<'_>) -> Result<()> {
    let (phone, holders) = (trial.dice.pick(&trial.devices), trial.plan.holders.clone());
    trial.plan.operation_count -= 1;
    let call = match trial.dice.within(0..=11) {
        0 | 1 => Call::Rotate,
        2 => {
            let Some(device) = would_be_device(trial, 40) else { return Ok(()) };
            window(trial, device);
            Call::AddDevice { device: trial.name(device) }
        }
        3 => {
            // A thief removes another device and rotates, over and over.
            let device = trial.dice.pick(&trial.devices);
            trial.call(OWNER, phone, Call::RemoveDevice { device: trial.name(device) })?;
            while trial.plan.operation_count > 1 && trial.dice.percent(60) {
                trial.plan.operation_count -= 1;
                trial.call(OWNER, phone, Call::Rotate)?;
            }
            return Ok(());
        }
        4 => {
            let operation = trial.dice.pick(&[Operation::ReplaceKey, Operation::Compact]);
            trial.has_asked_to_compact |= operation == Operation::Compact;
            trial.record("other_operation", phone, format_args!("{operation:?}"));
            trial.world.call(phone, |node| node.propose(operation));
            return Ok(());
        }
        5 if holders.len() > trial.plan.guardian_count + 2 => return hand_over(trial, phone),
        5..=7 => {
            // Five may grow to 4 of 6 or 4 of 7, which can spare as many.
            let more =
                if trial.plan.guardian_count == 5 { trial.dice.pick(&[0, 0, 0, 1, 2]) } else { 0 };
            let guardians = trial.dice.sample(&holders, trial.plan.guardian_count + more);
            let change = Call::SetGuardians { guardians: trial.plan.names_of(&guardians) };
            trial.call(OWNER, phone, change)?;
            return put_back_newcomer(trial, &guardians);
        }
        _ => return recover(trial),
    };
    trial.call(OWNER, phone, call).map(drop)
}

/// Puts back the home of one of `guardians` that had no seat at first: before, while or after the
/// change seats it.
fn put_back_newcomer(trial: &mut Trial<'_>, guardians: &[HostId]) -> Result<()> {
    let first = &trial.plan.holders[..trial.plan.guardian_count];
    let newcomer = guardians.iter().copied().find(|phone| !first.contains(phone));
    let Some(phone) = newcomer.filter(|_| trial.plan.moves.contains(&Move::CopyBack)) else {
        return Ok(());
    };
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, true));
    let gap_us = trial.dice.pick(&[10, 300, 1_000, 10_000]) * MILLISECOND_US;
    trial.run_for(gap_us, 0)?;
    if trial.permit(phone, Harm::Unseated) {
        befall(trial, "restore_newcomer", phone, Fault::Restore { everything: true });
    }
    Ok(())
}

/// Replaces as many guardians as it can while saves race the change. The newcomers confirm first
/// and sleep through the commit, so that the last saves may be on leavers only (R10).
fn hand_over(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let (holders, count) = (trial.plan.holders.clone(), trial.plan.guardian_count);
    let (old, new) = holders.split_at(count);
    let guardians = trial.plan.names_of(&holders[holders.len() - count..]);
    trial.call(OWNER, phone, Call::SetGuardians { guardians })?;
    for awake in [new, old] {
        trial.record("shift", phone, format_args!("with {:?}", trial.plan.names_of(awake)));
        for other in phones(trial) {
            trial.world.set_online(other, other == phone || awake.contains(&other));
        }
        save(trial)?;
        let gap_us = trial.dice.within(500..=8_000) * MILLISECOND_US;
        trial.run_for(gap_us, 0)?;
    }
    if trial.dice.percent(50) {
        trial.plan.move_count = 0;
    }
    Ok(())
}

/// Starts a recovery, and often a rival at the same time.
fn recover(trial: &mut Trial<'_>) -> Result<()> {
    let Some(phone) = would_be_device(trial, 20) else { return Ok(()) };
    let (all, threshold) = (trial.plan.holders.len(), trial.plan.threshold);
    let count = trial.dice.pick(&[threshold - 1, threshold, threshold + 1, all, all, all]);
    let approvers = trial.plan.names_of(&trial.dice.sample(&trial.plan.holders, count));
    window(trial, phone);
    trial.call(OWNER, phone, Call::Recover { approvers })?;
    if trial.plan.operation_count > 0 && trial.dice.percent(50) {
        trial.plan.operation_count -= 1;
        let gap_us = trial.dice.pick(&[0, 100, 500]) * MILLISECOND_US;
        trial.run_for(gap_us, 0)?;
        recover(trial)?;
    }
    Ok(())
}

fn window(trial: &mut Trial<'_>, phone: HostId) {
    let online = trial.dice.percent(trial.plan.online_percent);
    trial.record("window", phone, format_args!("online: {online}"));
    trial.world.set_online(phone, online);
}

/// The plan's victim, or any of `targets`.
fn aim(trial: &mut Trial<'_>, targets: fn(&Trial<'_>) -> Vec<HostId>) -> HostId {
    if trial.dice.percent(trial.plan.victim_percent) {
        trial.plan.victim
    } else {
        trial.dice.pick(&targets(trial))
    }
}

/// Kills a phone between two of its next syncs, and copies or changes its disk before it is back.
fn tear(trial: &mut Trial<'_>) -> Result<()> {
    let (phone, after) = (aim(trial, phones), trial.dice.within(0..=3) as u32);
    trial.record("tear", phone, format_args!("after {after} syncs"));
    let error = DiskError::Failed("the power failed".into());
    let fault = memory::Fault { point: Point::Sync, after, error, lands: false };
    trial.world.disk(phone).set_fault(Some(fault));
    save(trial)?;
    for _ in 0..30 {
        if trial.world.node(phone).is_some() {
            trial.run_for(100 * MILLISECOND_US, 0)?;
        }
    }
    if trial.dice.percent(70) {
        befall(trial, "backup", phone, Fault::Backup { everything: true });
    }
    if trial.dice.percent(70) && trial.permit(phone, Harm::Behind) {
        befall(trial, "wipe", phone, Fault::Wipe);
    }
    // It goes on from there, and is then put back to the torn copy.
    if trial.dice.percent(50) {
        save(trial)?;
        let gap_us = trial.dice.within(0..=3_000) * MILLISECOND_US;
        trial.run_for(gap_us, 0)?;
        if trial.permit(phone, Harm::Behind) {
            befall(trial, "restore", phone, Fault::Restore { everything: false });
        }
    }
    Ok(())
}

/// Restarts a phone a few times in a row, and cuts the power again while it starts.
fn relapse(trial: &mut Trial<'_>) {
    let phone = aim(trial, phones);
    let everything = trial.plan.moves.contains(&Move::CopyBack) && trial.dice.percent(30);
    for _ in 0..trial.dice.within(1..=4) {
        if trial.dice.percent(50) {
            befall(trial, "backup", phone, Fault::Backup { everything: true });
        }
        let (after, lands) = (trial.dice.within(0..=2) as u32, trial.dice.percent(30));
        let error = DiskError::Failed("the power failed".into());
        let fault = memory::Fault { point: Point::Sync, after, error, lands };
        trial.record("relapse", phone, format_args!("{fault:?}"));
        trial.world.disk(phone).set_fault(Some(fault));
        let (kind, fault, harm) = match trial.dice.within(0..=2) {
            0 => ("wipe", Fault::Wipe, Harm::Behind),
            _ if everything => {
                ("restore_everything", Fault::Restore { everything }, Harm::Unseated)
            }
            _ => ("restore", Fault::Restore { everything }, Harm::Behind),
        };
        if trial.permit(phone, harm) {
            befall(trial, kind, phone, fault);
        }
    }
}

fn strike(trial: &mut Trial<'_>, fault: Move) {
    let (phone, host) = (aim(trial, phones), aim(trial, hosts));
    let on = trial.dice.percent(50);
    match fault {
        Move::Save | Move::Look | Move::Operate | Move::Tear | Move::Lie | Move::Relapse => {}
        Move::NewPhone | Move::Haunt | Move::Unseat | Move::Damage | Move::Fork => {}
        Move::Cell | Move::TwinsDisk | Move::Layout => {}
        Move::Window => {
            for phone in trial.dice.sample(&phones(trial), if on { 1 } else { 4 }) {
                window(trial, phone);
            }
        }
        Move::Cut => {
            trial.record("cut", host, format_args!("noticed at once: {on}"));
            trial.world.cut(host, on, |_| trial.dice.percent(70));
        }
        Move::Partition => partition(trial, host),
        Move::Loss => {
            let percent = trial.dice.pick(&[0, 5, 30]);
            trial.record("loss", host, format_args!("{percent}% everywhere"));
            trial.world.weather.loss_percent = percent;
        }
        Move::Tamper => {
            let percent = trial.dice.pick(&[0, 5, 30, 100]);
            trial.record("tamper", host, format_args!("{percent}% at every relay"));
            trial.world.weather.tamper_percent = percent;
        }
        Move::Pause if on => {
            trial.record("pause", host, format_args!(""));
            trial.world.pause(host);
        }
        Move::Pause => hosts(trial).into_iter().for_each(|host| trial.world.resume(host)),
        Move::Crash => befall(trial, "crash", host, Fault::Crash),
        Move::FailWrite => {
            let (point, most) = if on { (Point::Sync, 5) } else { (Point::Write, 20) };
            let error = trial.dice.pick(&[DiskError::Full, DiskError::Failed("a fault".into())]);
            let (after, lands) = (trial.dice.within(0..=most) as u32, trial.dice.percent(40));
            let fault = memory::Fault { point, after, error, lands };
            trial.record("fail_write", host, format_args!("{fault:?}"));
            trial.world.disk(host).set_fault(Some(fault));
        }
        Move::FillDisk if on => {
            trial.record("fill_disk", host, format_args!(""));
            trial.world.disk(host).set_full(true);
        }
        Move::FillDisk => {
            hosts(trial).into_iter().for_each(|h| trial.world.disk(h).set_full(false))
        }
        Move::Clock => {
            let clock_s = trial.dice.pick(&[-60 * YEAR_S, -YEAR_S, -5, 0, 5, 3600, YEAR_S]);
            super::life::set_clock(trial, host, clock_s);
        }
        Move::Relay => {
            let state = trial.dice.pick(&[RelayState::Down, RelayState::Up, RelayState::Wipe]);
            let index = on.then_some(0);
            trial.record("relays", host, format_args!("{state:?} {index:?}"));
            trial.set_relays(state, index);
        }
        Move::Rot if trial.permit(host, Harm::Rotten) => {
            let pick = trial.dice.any();
            rot(trial, host, pick);
        }
        Move::Wipe if trial.permit(host, Harm::Behind) => befall(trial, "wipe", host, Fault::Wipe),
        Move::RollBack | Move::CopyBack | Move::BlocksBack if on => {
            befall(trial, "backup", host, Fault::Backup { everything: true });
        }
        // The copy may be one with a rotten row, which the phone has been counted as failed for.
        Move::RollBack if trial.permit(host, Harm::Behind) => {
            befall(trial, "restore", host, Fault::Restore { everything: false });
        }
        Move::CopyBack if trial.permit(phone, Harm::Unseated) => {
            befall(trial, "restore_everything", phone, Fault::Restore { everything: true });
        }
        // Only a device: it may fork its log (R2), while a guardian could vote twice.
        Move::BlocksBack => {
            let device = trial.dice.pick(&trial.devices);
            restore_blocks(trial, device);
        }
        Move::Lose => lose(trial, phone),
        Move::Resign
            if trial.plan.holders.contains(&phone) && trial.permit(phone, Harm::Unseated) =>
        {
            trial.resigned.entry(phone).or_insert(trial.world.now_us());
            trial.record("resign", phone, format_args!(""));
            trial.world.call(phone, |node| node.resign(trial.journal));
        }
        Move::Chore if on => {
            trial.record("scrub", phone, format_args!(""));
            trial.world.call(phone, |node| node.scrub(u64::MAX));
        }
        Move::Chore => {
            trial.record("check_health", phone, format_args!(""));
            trial.world.call(phone, Node::check_health);
        }
        Move::Rot | Move::Wipe | Move::RollBack | Move::CopyBack | Move::Resign => {}
    }
}

/// Damages the row of `host` that `pick` chooses. That may cost the saves of which it was the last sound
/// copy, and no other.
pub(super) fn rot(trial: &mut Trial<'_>, host: HostId, pick: u64) {
    trial.put_back.insert(host);
    trial.rotted.insert(host);
    let key = trial.world.disk(host).rot(pick).unwrap_or_default();
    trial.record("rot", host, format_args!("{}", hex::encode(&key)));
    let facts = truth::facts_lost_with(trial.world.disk(host), trial.journal, &key);
    // A large value has other rows too.
    trial
        .edits
        .seen
        .harmed(host, |act| act.save.log.lane == Lane::Bulk || facts.contains(&act.save.fact));
}

/// Destroys `phone`, if the promises allow for that.
pub(super) fn lose(trial: &mut Trial<'_>, phone: HostId) {
    if trial.permit(phone, Harm::Lost) {
        befall(trial, "lose", phone, Fault::Lose);
    }
}

pub(super) fn restore_blocks(trial: &mut Trial<'_>, device: HostId) {
    if trial.permit(device, Harm::Unseated) {
        trial.record("restore_blocks", device, format_args!(""));
        trial.forward.deceived.insert(device);
        trial.world.restore_blocks(device);
    }
}

pub(super) fn befall(trial: &mut Trial<'_>, kind: &'static str, host: HostId, fault: Fault) {
    trial.record(kind, host, format_args!(""));
    if matches!(fault, Fault::Wipe | Fault::Restore { .. }) {
        trial.note_lost_disk(host);
        // It may have synced again since the fault was permitted.
        trial.world.weather.deeds.push((host, Deed::Harmed));
    }
    trial.world.befall(host, fault);
}

fn partition(trial: &mut Trial<'_>, host: HostId) {
    let all = hosts(trial);
    let count = trial.dice.pick(&[0, 1, 2, all.len() / 2]);
    let island = trial.dice.sample(&all, count);
    let names: Vec<_> = island.iter().map(|host| trial.name(*host)).collect();
    trial.record("partition", host, format_args!("cuts off {names:?}"));
    for host in &island {
        trial.world.cut(*host, false, |peer| !island.contains(&peer));
    }
    trial.world.weather.island = island.into_iter().collect();
}
