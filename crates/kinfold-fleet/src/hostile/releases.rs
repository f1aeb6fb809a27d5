//! Some phones run a later release, which adds a hint and a kind of statement.
//!
//! The checker: once the faults are over, all sound members hold the same standing statements. A
//! replica that skipped a kind would hide it from the others, though each of their wakes succeeded.

use anyhow::Result;
use kinfold_core::Phase;
use kinfold_core::liar::later;

use super::calm::{Calm, sound_devices, sound_guardians};
use super::storm::{self, phones};
use super::trial::Trial;
use crate::sim::HostId;

/// How many spells of faults follow the storm, with the later phones speaking before each.
const SPELLS: u64 = 3;
const SPELL_MOVES: u64 = 6;

pub(super) fn speak_amid_faults(trial: &mut Trial<'_>) -> Result<()> {
    for spell in 0..SPELLS {
        for phone in phones(trial) {
            speak(trial, phone, &format!("spell {spell}"))?;
        }
        storm::blow(trial, SPELL_MOVES)?;
    }
    Ok(())
}

/// Has each later phone speak once more, and then requires that all have heard everything.
pub(super) fn all_hear(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    for phone in members(trial) {
        trial.world.set_online(phone, true);
        trial.run_for(super::calm::WAKE_US, 0)?;
        speak(trial, phone, "calm")?;
    }
    calm.until(trial, |trial| Ok(unheard(trial)))
}

/// Every second phone has the later release.
fn speak(trial: &mut Trial<'_>, phone: HostId, text: &str) -> Result<()> {
    if phone % 2 == 1 {
        return Ok(());
    }
    let journal = trial.journal;
    let said = trial.world.call(phone, |node| {
        Ok((later::send(node, journal, true), later::greet(node, journal, text)?))
    });
    if let Some(Ok((links, has_greeted))) = said {
        (0..links).for_each(|_| trial.record("later_hint", phone, format_args!("")));
        has_greeted.then(|| trial.record("later_statement", phone, format_args!("{text}")));
    }
    trial.check().map(drop)
}

fn members(trial: &mut Trial<'_>) -> Vec<HostId> {
    let mut members = [sound_guardians(trial), sound_devices(trial)].concat();
    members.retain(|phone| trial.status(*phone).is_some_and(|it| it.phase == Phase::Active));
    members
}

/// A standing statement that one sound member holds and another lacks.
fn unheard(trial: &mut Trial<'_>) -> Option<String> {
    let (journal, members) = (trial.journal, members(trial));
    let held = members.into_iter().filter_map(|phone| {
        Some((phone, trial.world.call(phone, |node| later::standing(node, journal))?.ok()?))
    });
    let held = Vec::from_iter(held);
    let mut pairs = held.iter().flat_map(|one| held.iter().map(move |other| (one, other)));
    pairs.find_map(|((holder, all), (other, theirs))| {
        let lacking = all.iter().find(|statement| !theirs.contains(statement))?;
        Some(format!(
            "{} never hears {lacking}, which {} holds",
            trial.name(*other),
            trial.name(*holder)
        ))
    })
}
