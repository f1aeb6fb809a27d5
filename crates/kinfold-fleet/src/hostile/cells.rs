//! What a trial adds if its relays form cells: the faults of sites and of the links between them.
//!
//! The cluster audits each frame. The checker here: all twins end equal.

use anyhow::{Result, bail};
use kinfold_core::cluster::Compared;

use super::dice::Dice;
use super::plan::Plan;
use super::storm::{Move, hosts, phones};
use super::trial::Trial;
use crate::relaying::SITES;
use crate::script::{Fault, SiteState};
use crate::sim::SECOND_US;

/// Twins compare all that they hold each minute. This is time for two such turns.
const LEVEL_US: u64 = 150 * SECOND_US;

pub(super) fn adapt(plan: &mut Plan, dice: &mut Dice) {
    let count = plan.moves.len() * dice.pick(&[0, 1, 2, 4]) / 8;
    plan.moves.extend(vec![Move::Cell; count]);
    let (cells, relays) = dice.pick(&[(1, 3), (1, 3), (1, 3), (1, 4), (2, 6), (2, 7)]);
    (plan.relays, plan.cells) = (relays, Some(cells));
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
        trial.put_back.extend(trial.world.relays_in(site));
    }
    trial.world.set_site(site, state);
}

pub(super) fn heal(trial: &mut Trial<'_>) {
    if trial.plan.cells.is_some() {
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
