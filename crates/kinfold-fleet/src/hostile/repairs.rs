//! Faults that are aimed at a device's pending saves (R14).
//!
//! The [model](super::check::Seen) then demands each save that still had a sound copy, as a value or
//! as an orphan, and no fact that no call returned.

use anyhow::Result;
use kinfold_core::tap;

use super::edits::edit;
use super::storm::{befall, restore_blocks, rot};
use super::trial::{Harm, Trial};
use crate::script::Fault;
use crate::sim::{HostId, MILLISECOND_US};

/// Has a device lose edits and edit on. It is then put back from a snapshot of its whole disk, and
/// edits at the lost positions (R5).
pub(super) fn fork(trial: &mut Trial<'_>) -> Result<()> {
    let phone = trial.dice.pick(&trial.devices);
    trial.world.set_online(phone, false);
    befall(trial, "backup", phone, Fault::Backup { everything: true });
    edit_some(trial, phone)?;
    wake(trial, phone, &[0, 0, 200])?;
    if trial.permit(phone, Harm::Behind) {
        befall(trial, "restore", phone, Fault::Restore { everything: false });
    }
    wake(trial, phone, &[2_000])?;
    edit_some(trial, phone)?;
    wake(trial, phone, &[200, 5_000])?;
    restore_blocks(trial, phone);
    edit_some(trial, phone)?;
    trial.world.set_online(phone, true);
    Ok(())
}

fn wake(trial: &mut Trial<'_>, phone: HostId, lengths_ms: &[u64]) -> Result<()> {
    let length_us = trial.dice.pick(lengths_ms) * MILLISECOND_US;
    trial.world.set_online(phone, true);
    trial.run_for(length_us, 0)?;
    trial.world.set_online(phone, false);
    Ok(())
}

fn edit_some(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    (0..trial.dice.within(2..=6)).try_for_each(|_| edit(trial, phone))
}

/// Has a device edit while it is offline, and damages one or both copies of one of those saves.
pub(super) fn damage(trial: &mut Trial<'_>) -> Result<()> {
    let phone = trial.dice.pick(&trial.devices);
    trial.world.set_online(phone, false);
    let before = trial.world.disk(phone).snapshot().without_rot();
    edit_some(trial, phone)?;
    let rows = trial.world.disk(phone).snapshot().without_rot();
    let new = rows.rows().filter(|(key, row)| {
        tap::run_in_row(key, row).is_some() && before.rows().all(|(old, _)| old != *key)
    });
    let Some((first, row)) = trial.dice.sample(&Vec::from_iter(new), 1).pop() else {
        return Ok(());
    };
    if !trial.permit(phone, Harm::Rotten) {
        return Ok(());
    }
    let copies = [Some(first.to_vec()), tap::second_copy_key(trial.journal, first, row)];
    let (kind, hit) =
        trial.dice.pick(&[("hit_first", 0..1), ("hit_second", 1..2), ("hit_both", 0..2)]);
    trial.record(kind, phone, format_args!(""));
    for (number, _) in (0..)
        .zip(rows.rows())
        .filter(|(_, (key, _))| copies[hit.clone()].contains(&Some(key.to_vec())))
    {
        rot(trial, phone, number);
    }
    if trial.dice.percent(70) {
        trial.world.call(phone, |node| node.scrub(u64::MAX));
    }
    trial.world.set_online(phone, trial.dice.percent(70));
    Ok(())
}
