//! What a trial adds if its relays form cells: the faults of sites and of the links between them.
//!
//! The cluster audits each frame. The checker here: all twins end equal.

use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, bail};
use kinfold_core::cluster::{Compared, HostId};

use super::Kind;
use super::dice::Dice;
use super::plan::Plan;
use super::storm::{Move, hosts, phones};
use super::trial::Trial;
use crate::relaying::SITES;
use crate::script::{Fault, SiteState};
use crate::sim::SECOND_US;

/// Twins compare all that they hold each minute. This is time for two such turns.
const LEVEL_US: u64 = 150 * SECOND_US;

pub(super) fn adapt(plan: &mut Plan, kind: Kind, dice: &mut Dice) {
    let count = plan.moves.len() * dice.pick(&[0, 1, 2, 4]) / 8;
    plan.moves.extend(vec![Move::Cell; count]);
    let (cells, relays) = dice.pick(&[(1, 3), (1, 3), (1, 3), (1, 4), (2, 6), (2, 7)]);
    (plan.relays, plan.cells) = (relays, Some(cells));
    if kind == Kind::Disks {
        plan.moves.extend(vec![Move::TwinsDisk; 2 + count]);
    }
}

pub(super) fn strike(trial: &mut Trial<'_>) {
    let relays = Vec::from_iter(trial.plan.relay_hosts());
    let (relay, other) = (trial.dice.pick(&relays), trial.dice.pick(&relays));
    let site = trial.world.peers[relay].site.unwrap_or_default();
    let (kind, state) = match trial.dice.within(0..=15) {
        0 | 1 => ("site_down", SiteState::Down),
        2 => ("site_cut", SiteState::Cut),
        3 => ("site_silent", SiteState::Silent),
        4 | 5 => ("site_up", SiteState::Up),
        6 => ("site_snapshot", SiteState::Snapshot),
        7 => ("site_put_back", SiteState::PutBack),
        8 => ("site_empty", SiteState::Empty),
        9 | 10 => {
            trial.record("twins_parted", relay, format_args!("one way, from host {other}"));
            return trial.world.set_parted(other, relay, other != relay);
        }
        11 => {
            trial.record("cell_restarts", relay, format_args!(""));
            return relays.into_iter().for_each(|relay| trial.world.befall(relay, Fault::Crash));
        }
        _ => {
            trial.record("cell_healed", relay, format_args!(""));
            return heal(trial);
        }
    };
    trial.record(kind, relay, format_args!("site {site}"));
    if matches!(state, SiteState::PutBack | SiteState::Empty) {
        trial.world.relays_in(site).into_iter().for_each(|relay| trial.note_lost_disk(relay));
    }
    trial.world.set_site(site, state);
}

/// One relay's disk fills, slows down or hangs, or all disks of its cell are emptied at once.
pub(super) fn strike_disk(trial: &mut Trial<'_>) {
    let relays = Vec::from_iter(trial.plan.relay_hosts());
    let relay = trial.dice.pick(&relays);
    match trial.dice.within(0..=7) {
        0 | 1 => {
            trial.record("twin_fills", relay, format_args!(""));
            trial.world.peers[relay].is_nearly_full.store(true, SeqCst);
        }
        2 | 3 => {
            let delay_ms = trial.dice.pick(&[50, 500, 3_000, 15_000]);
            trial.record("twin_slows", relay, format_args!("by {delay_ms} ms"));
            trial.world.peers[relay].relay.iter_mut().for_each(|it| it.sync_delay_ms = delay_ms);
        }
        4 => {
            trial.record("cell_emptied", relay, format_args!(""));
            let is_twin = |id: &HostId| trial.cell_of(*id) == trial.cell_of(relay);
            for twin in Vec::from_iter(relays.into_iter().filter(is_twin)) {
                trial.note_lost_disk(twin);
                trial.world.befall(twin, Fault::Wipe);
            }
        }
        _ => {
            trial.record("disks_healed", relay, format_args!(""));
            heal_disks(trial);
        }
    }
}

fn heal_disks(trial: &mut Trial<'_>) {
    for relay in trial.plan.relay_hosts() {
        let host = &mut trial.world.peers[relay];
        host.relay.iter_mut().for_each(|it| it.sync_delay_ms = 0);
        // A real relay is tended all the time, and so notices the room.
        if host.is_nearly_full.swap(false, SeqCst) {
            trial.world.stir(relay);
        }
    }
}

pub(super) fn heal(trial: &mut Trial<'_>) {
    if trial.plan.cells.is_some() {
        heal_disks(trial);
        (0..SITES).for_each(|site| trial.world.set_site(site, SiteState::Up));
    }
}

/// With no fault and no phone, twins soon hold the same. Only a liar's rival statements may keep them apart.
pub(super) fn end_equal(trial: &mut Trial<'_>) -> Result<()> {
    if trial.plan.cells.is_none() {
        return Ok(());
    }
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, false));
    for host in hosts(trial) {
        trial.world.disk(host).set_fault(None);
        trial.world.disk(host).set_full(false);
    }
    trial.world.weather.clear_up();
    heal(trial);
    super::layouts::finish(trial)?;
    trial.run_for(LEVEL_US, 0)?;
    let compared = if trial.turned.is_empty() { Compared::All } else { Compared::CommitsAndFacts };
    if let Some(why) = trial.world.unequal_twins(compared) {
        bail!(why);
    }
    let audited = trial.world.audited();
    trial.count("audited_uploads", audited.confirmed);
    trial.count("audited_goods", audited.shown);
    trial.count("audited_answers", audited.answers);
    trial.count("answers_between_syncs", audited.answers_between_syncs);
    Ok(())
}
