//! Months in which phones wake for moments, and then months in which every wait must end (R17).

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use kinfold_core::{Error, FactId, Node, Operation, Role, SaveState, Scope, Subject, tap};

use super::calm::{self, Calm};
use super::check::CONTEXT;
use super::consent::{say_second_yeses, say_second_yeses_if};
use super::edits;
use super::life::pass_days;
use super::people::must;
use super::storm::{self, phones};
use super::trial::{Harm, Trial};
use crate::sim::{HostId, MILLISECOND_US};

/// The manual's 118 days for a replaced value to go, and the days between the wakes that it takes.
const DAYS: u64 = 130;
const GAP_DAYS: u64 = 3;

/// Wakes end amid large values, for longer than any wait. One device hardly gets a wake at all.
pub(super) fn short_wakes(trial: &mut Trial<'_>) -> Result<()> {
    let (laggard, mut day) = (trial.dice.pick(&trial.devices), 0);
    trial.edits.large = (25, trial.dice.pick(&[200_000, 1_500_000]));
    trial.life.reboot_percent = 0;
    while day < DAYS {
        let editor = trial.dice.pick(&trial.devices);
        edits::edit(trial, editor)?;
        match trial.dice.within(0..=29) {
            0 => edits::unseat(trial)?,
            1 => storm::blow(trial, 3)?,
            _ => {}
        }
        for _ in 0..3 {
            let wake_ms = trial.dice.pick(&[400, 1_000, 3_000]);
            for phone in phones(trial) {
                let wakes = trial.dice.percent(60) && (phone != laggard || wake_ms < 1_000);
                trial.world.set_online(phone, wakes);
            }
            let wake_us = trial.dice.within(wake_ms / 2..=wake_ms) * MILLISECOND_US;
            trial.run_for(wake_us, 0)?;
            phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, false));
        }
        let reader = trial.dice.pick(&trial.devices);
        read_history(trial, reader)?;
        let days = trial.dice.within(1..=12);
        pass_days(trial, days)?;
        day += days;
    }
    Ok(())
}

/// With all phones level and no faults, what has been replaced goes. One device may stay metered.
pub(super) fn waits_end(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    let devices = calm::sound_devices(trial);
    let Some(&lead) = devices.first().filter(|_| !trial.plan.small_quota) else { return Ok(()) };
    let metered = devices.get(1).copied().filter(|_| trial.dice.percent(50));
    if let Some(phone) = metered {
        trial.record("stays_metered", phone, format_args!(""));
        trial.world.set_metered(phone, true);
    }
    // A guardian's old seat is a mute leaver too.
    let is_held_up = must(trial, lead, Node::space)?.release_s.is_some()
        && (has_mute_leaver(trial) || must(trial, lead, tap::has_reseated_amid_wait)?);
    let needed = if is_held_up { needed_newcomers(trial, lead)? } else { BTreeSet::new() };
    for serial in 0..2 {
        let value = vec![serial; 70_000];
        trial.world.call(lead, |node| node.put(&kinfold_core::Key::new(PHOTOS, "photo"), &value));
    }
    (0..4).try_for_each(|_| calm.round(trial))?;
    let mut replaced = read_history(trial, lead)?;
    // Without two devices that count, or while one is gone, the owner has to ask the guardians.
    let members = trial.status(lead).map(|status| status.members).unwrap_or_default();
    let has_two = count_established(&must(trial, lead, tap::seatings)?) >= 2;
    let says = must(trial, lead, Node::space)?.frees_unasked;
    ensure!(says == has_two, "{} is wrong in `frees_unasked`: {says}", trial.name(lead));
    let asks =
        members.iter().filter(|it| it.role == Role::Device).count() > devices.len() || !has_two;
    if asks {
        trial.has_asked_to_compact = true;
        must(trial, lead, |node| node.propose(Operation::Compact))?;
    }
    for _ in 0..DAYS.div_ceil(GAP_DAYS) {
        pass_days(trial, GAP_DAYS)?;
        phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, true));
        trial.run_for(calm::WAKE_US, 0)?;
        for device in &devices {
            trial.world.call(*device, Node::contexts);
        }
        if asks {
            say_second_yeses(trial)?;
        } else if !needed.is_empty() {
            say_second_yeses_if(trial, |guardian, subject| {
                matches!(subject, Subject::Release { waits, .. }
                    if waits.iter().any(|wait| needed.contains(&(guardian, *wait))))
            })?;
        }
    }
    metered.into_iter().for_each(|phone| trial.world.set_metered(phone, false));
    let left = read_history(trial, lead)?;
    replaced.retain(|fact| left.contains(fact));
    // A release names positions, so in a forked log it spares those that the other branch needs.
    ensure!(
        replaced.is_empty() || !trial.forward.deceived.is_empty(),
        "stuck: {DAYS} days after they were replaced, {} still holds {replaced:?}",
        trial.name(lead)
    );
    let how = match (asks, is_held_up) {
        (true, _) => "compacted_on_yeses",
        (false, true) => "compacted_past_a_leaver",
        (false, false) => "compacted",
    };
    trial.record(how, lead, format_args!(""));
    trial.devices.clone().into_iter().try_for_each(|phone| read_history(trial, phone).map(drop))
}

/// Whether a guardian has left that cannot state that it said no to no wait. Those who came may then need a yes (R17).
fn has_mute_leaver(trial: &mut Trial<'_>) -> bool {
    let failed = trial.failed_holders();
    let Some(last) = trial.durable.rosters().next_back() else { return false };
    let lost = failed.into_iter().filter(|phone| trial.failed[phone] >= Harm::Lost);
    lost.map(|phone| trial.name(phone)).any(|name| {
        !last.guardians.contains(&name)
            && trial.durable.rosters().any(|it| it.guardians.contains(&name))
    })
}

/// Each guardian with each wait so far that began before its seat, if the sound ones who have stayed since are no quorum.
fn needed_newcomers(trial: &mut Trial<'_>, lead: HostId) -> Result<BTreeSet<(HostId, u64)>> {
    let (sound, mut needed) = (calm::sound_guardians(trial), BTreeSet::new());
    for wait in 0..must(trial, lead, tap::seatings)?.len() as u64 {
        let (stayers, quorum) = must(trial, lead, |node| tap::stayers_since(node, wait))?;
        let has_stayed = |host: &HostId| stayers.contains(&trial.world.peers[*host].key);
        if sound.iter().copied().filter(has_stayed).count() < quorum {
            let newcomers = calm::guardians(trial).into_iter().filter(|it| !has_stayed(it));
            needed.extend(newcomers.map(|it| (it, wait)));
        }
    }
    Ok(needed)
}

/// How many of today's devices were there at the founding, or at the last guardian change or recovery.
/// One stays the same device only through the new keys that it has proposed itself.
fn count_established(epochs: &[tap::Seating]) -> usize {
    let mut established = Vec::new();
    for epoch in epochs {
        let stays = |(phone, key): &(_, _)| {
            established.contains(&(*phone, *key))
                || epoch.proposer.is_none_or(|old| established.contains(&(*phone, old)))
        };
        established = epoch.devices.iter().copied().filter(stays).collect();
    }
    established.len()
}

pub(super) const PHOTOS: &str = "photos";

/// Reads every value that `phone` lists, and returns the settled ones that have been replaced.
fn read_history(trial: &mut Trial<'_>, phone: HostId) -> Result<BTreeSet<FactId>> {
    let read = |node: &mut Node| {
        let mut replaced = BTreeSet::new();
        for context in ["", CONTEXT, PHOTOS] {
            for scope in [Scope::History, Scope::Settled] {
                let entries = match node.list(context, "", None, usize::MAX, scope) {
                    Err(Error::Busy(_) | Error::Refused(_) | Error::NotFound(_)) => Vec::new(),
                    entries => entries?,
                };
                for version in entries.into_iter().flat_map(|entry| entry.versions) {
                    if scope == Scope::Settled {
                        replaced.remove(&version.save.fact);
                    } else if node.read(&version)?.len() as u64 != version.bytes {
                        return Err(Error::Invalid(format!("{version:?} has another length")));
                    } else if version.state == SaveState::Acknowledged {
                        replaced.insert(version.save.fact);
                    }
                }
            }
        }
        Ok(replaced)
    };
    let replaced = trial.world.call(phone, read).unwrap_or(Ok(BTreeSet::new()));
    trial.look(phone)?;
    replaced.map_err(|error| anyhow!("{} listed a value, and then: {error}", trial.name(phone)))
}
