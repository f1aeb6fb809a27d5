//! Ordinary life between the storm's moves: syncs, metered links, new seats and days that pass.
//!
//! It has dice of its own, so a seed without any of it draws the same storm.

use std::collections::BTreeSet;

use anyhow::Result;
use kinfold_core::{Node, Role};

use super::dice::Dice;
use super::plan::OWNER;
use super::storm::{befall, hosts, phones};
use super::trial::{Harm, Trial};
use crate::script::{Call, Fault, RelayState};
use crate::sim::{HostId, MILLISECOND_US, SECOND_US};

pub(super) const DAY_US: u64 = 24 * 3600 * SECOND_US;

/// What happens on one seed besides the storm's moves.
pub(super) struct Life {
    dice: Dice,
    /// The turns to draw from. Common ones are repeated.
    turns: Vec<Turn>,
    /// Whether a device is yet to vanish while others fetch from it.
    vanishes: bool,
    /// How long guardians hold back a yes to a recovery.
    pub(super) recovery_wait_s: u64,
    /// The chance that a phone is switched off while days pass.
    pub(super) reboot_percent: u64,
    /// The phones that have ever been switched off, and those whose clock has ever been set.
    pub(super) rebooted: BTreeSet<HostId>,
    pub(super) clock_set: BTreeSet<HostId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Nothing,
    Sync,
    LargeSave,
    Meter,
    Health,
    SetClocks,
    Sleep,
    ComeBack,
}

impl Life {
    pub(super) fn draw(seed: u64) -> Self {
        let (mut dice, mut turns) = (Dice::new("life", seed), vec![Turn::Nothing; 24]);
        let is_eventful = dice.percent(60);
        for (turn, counts) in [
            (Turn::Sync, [0, 2, 4, 8]),
            (Turn::LargeSave, [0, 0, 1, 2]),
            (Turn::Meter, [0, 0, 1, 3]),
            (Turn::Health, [0, 0, 1, 3]),
            (Turn::SetClocks, [0, 0, 1, 3]),
            (Turn::Sleep, [0, 0, 1, 2]),
            (Turn::ComeBack, [0, 0, 2, 8]),
        ] {
            turns.extend(vec![turn; dice.pick(&counts) * usize::from(is_eventful)]);
        }
        let recovery_wait_s = dice.pick(&[0, 0, 10, 60]) * u64::from(is_eventful);
        let (vanishes, (rebooted, clock_set)) =
            (Dice::new("vanish", seed).percent(4), Default::default());
        Self { dice, turns, vanishes, recovery_wait_s, reboot_percent: 20, rebooted, clock_set }
    }
}

/// Lets at most one thing happen.
pub(super) fn step(trial: &mut Trial<'_>) -> Result<()> {
    if std::mem::take(&mut trial.life.vanishes) {
        return vanish(trial);
    }
    let (all, life) = (phones(trial), &mut trial.life);
    let (phone, device) = (life.dice.pick(&all), life.dice.pick(&trial.devices));
    match life.dice.pick(&life.turns) {
        Turn::Nothing => Ok(()),
        Turn::Sync => sync(trial, phone),
        Turn::LargeSave => {
            let (key, bytes) = (life.dice.within(0..=2), life.dice.within(70_000..=400_000));
            trial.call(OWNER, device, Call::Put { key: format!("key-{key}"), bytes })?;
            sync(trial, device)?;
            sync(trial, phone)
        }
        Turn::Meter => {
            let metered = life.dice.percent(70);
            for phone in life.dice.sample(&all, 3) {
                trial.record("meter", phone, format_args!("{metered}"));
                trial.world.set_metered(phone, metered);
            }
            Ok(())
        }
        Turn::Health => {
            if life.dice.percent(50) {
                trial.record("check_health", device, format_args!(""));
                trial.world.call(device, Node::check_health);
            }
            trial.look(device).map(drop)
        }
        Turn::SetClocks => set_clocks(trial),
        Turn::Sleep => sleep(trial),
        Turn::ComeBack => {
            // Once is enough: each operation can make one of the calm's recoveries lose.
            life.turns.retain(|turn| *turn != Turn::ComeBack);
            let last = trial.plan.devices[trial.plan.devices.len() - 1];
            let phone = life.dice.pick(&[phone, last]);
            come_back(trial, phone)
        }
    }
}

/// One `sync`, whether or not the phone is online already. Its links may die before or in it.
fn sync(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let dice = &mut trial.life.dice;
    let (cut_ms, is_noticed) = (dice.pick(&[0, 100, 300, 1000]), dice.percent(50));
    let (cut_us, is_cut) = (dice.within(0..=cut_ms * MILLISECOND_US), dice.percent(50));
    let (rest_us, stays_online) = (dice.pick(&[1, 5, 40]) * SECOND_US, dice.percent(50));
    let cut = |trial: &mut Trial<'_>| {
        trial.record("cut", phone, format_args!("noticed at once: {is_noticed}"));
        trial.world.cut(phone, is_noticed, |_| true);
    };
    if is_cut && cut_us == 0 {
        cut(trial);
        trial.run_for(3 * SECOND_US, 0)?;
    }
    trial.begin_wake(phone)?;
    trial.run_for(cut_us, 0)?;
    if is_cut && cut_us > 0 {
        cut(trial);
    }
    trial.run_for(rest_us, 0)?;
    trial.end_wake(phone);
    trial.world.set_online(phone, stays_online);
    trial.look(phone).map(drop)
}

/// A device with a large save goes while two guardians fetch it, and no relay is there. The two
/// are then level with each other, and neither has what the device showed them.
fn vanish(trial: &mut Trial<'_>) -> Result<()> {
    let (device, dice) = (trial.plan.devices[0], &mut trial.life.dice);
    let pair = dice.sample(&trial.plan.holders[..trial.plan.guardian_count], 2);
    trial.record("vanish", device, format_args!("from {:?}", trial.plan.names_of(&pair)));
    trial.world.set_relays(RelayState::Down, None);
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, false));
    trial.call(OWNER, device, Call::Put { key: "key-0".into(), bytes: 400_000 })?;
    trial.world.set_online(device, true);
    pair.iter().try_for_each(|phone| trial.begin_wake(*phone))?;
    let has_begun = |trial: &Trial<'_>| {
        let stored = |phone| trial.world.counters(phone).map_or(0, |it| it.facts_stored);
        pair.iter().any(|phone| stored(*phone) > 0)
    };
    for _ in 0..1000 {
        if !has_begun(trial) {
            trial.run_for(10 * MILLISECOND_US, 0)?;
        }
    }
    trial.world.set_online(device, false);
    trial.run_for(60 * SECOND_US, 0)?;
    pair.iter().for_each(|phone| trial.end_wake(*phone));
    trial.world.set_relays(RelayState::Up, None);
    Ok(())
}

pub(super) fn set_clock(trial: &mut Trial<'_>, host: HostId, clock_s: i64) {
    trial.record("clock", host, format_args!("{clock_s:+} s"));
    trial.life.clock_set.insert(host);
    trial.as_of.set_clock(host, clock_s);
    trial.world.set_clock(host, clock_s);
}

/// All clocks go wrong together, or are set right together, as after a bad update.
fn set_clocks(trial: &mut Trial<'_>) -> Result<()> {
    let clock_s = trial.life.dice.pick(&[-100, -3, 0, 0, 3, 100]) * (DAY_US / SECOND_US) as i64;
    for phone in phones(trial) {
        set_clock(trial, phone, clock_s);
        trial.look(phone)?;
    }
    Ok(())
}

/// Days pass in which nobody is online. Some phones are switched off and on again.
fn sleep(trial: &mut Trial<'_>) -> Result<()> {
    let days = trial.life.dice.pick(&[1, 8, 16, 29, 31, 60, 89, 100]);
    sleep_for(trial, days)
}

/// Lets days pass, and leaves every phone offline.
pub(super) fn pass_days(trial: &mut Trial<'_>, days: u64) -> Result<()> {
    trial.record("sleep", 0, format_args!("{days} days"));
    for host in hosts(trial) {
        trial.world.disk(host).set_full(false);
    }
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, false));
    trial.world.set_relays(RelayState::Down, None);
    trial.run_for(days * DAY_US, 0)?;
    trial.world.set_relays(RelayState::Up, None);
    Ok(())
}

pub(super) fn sleep_for(trial: &mut Trial<'_>, days: u64) -> Result<()> {
    pass_days(trial, days)?;
    for phone in phones(trial) {
        if trial.life.dice.percent(trial.life.reboot_percent) {
            trial.record("reboot", phone, format_args!(""));
            trial.life.rebooted.insert(phone);
            trial.world.reboot(phone);
        }
        trial.look(phone)?;
        trial.world.set_online(phone, trial.life.dice.percent(trial.plan.online_percent));
    }
    Ok(())
}

/// A phone leaves the roster and is seated again. A copy from any step on the way is put back.
fn come_back(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let lead = trial.plan.devices[0];
    let Some(status) = trial.status(lead).filter(|_| phone != lead) else { return Ok(()) };
    let name = trial.name(phone);
    let seated = status.members.iter().filter(|member| member.role == Role::Guardian);
    let guardians: Vec<_> = seated.map(|member| member.name.clone()).collect();
    let holders = trial.plan.names_of(&trial.plan.holders);
    let spare = holders.iter().find(|holder| !guardians.contains(holder));
    let (leave, rejoin) = match spare {
        _ if trial.devices.contains(&phone) => {
            (Call::RemoveDevice { device: name.clone() }, Call::AddDevice { device: name })
        }
        Some(spare) if guardians.contains(&name) => {
            let swap = |guardian: &String| if *guardian == name { spare } else { guardian }.clone();
            let others = guardians.iter().map(swap).collect();
            (Call::SetGuardians { guardians: others }, Call::SetGuardians { guardians })
        }
        _ => return Ok(()),
    };
    trial.record("come_back", phone, format_args!(""));
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, true));
    let put = Call::Put { key: "key-0".into(), bytes: 32 };
    let copy_at = trial.life.dice.pick(&[0, 1, 1, 2, 3]);
    for (index, call) in (0..).zip([put.clone(), leave, rejoin, put]) {
        trial.call(OWNER, lead, call)?;
        // The moment after a call has the phases that do not last.
        if index == copy_at && trial.life.dice.percent(30) {
            trial.world.befall(phone, Fault::Backup { everything: true });
        } else if index == copy_at {
            trial.run_for(10 * SECOND_US, 0)?;
            trial.world.befall(phone, Fault::Backup { everything: true });
        }
        trial.run_for(10 * SECOND_US, 0)?;
        trial.look(phone)?;
    }
    let everything = trial.life.dice.percent(60);
    if trial.permit(phone, if everything { Harm::Unseated } else { Harm::Behind }) {
        let kind = if everything { "restore_everything" } else { "restore" };
        trial.world.set_online(phone, trial.life.dice.percent(50));
        befall(trial, kind, phone, Fault::Restore { everything });
    }
    trial.look(phone).map(drop)
}
