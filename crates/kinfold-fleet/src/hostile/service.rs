//! What a trial adds if its relays are one service: the faults of sites and of the store.

use kinfold_core::Cell;

use super::dice::Dice;
use super::plan::Plan;
use super::storm::Move;
use super::trial::Trial;
use crate::relaying::{Keeping, SITES};
use crate::script::SiteState;

pub(super) fn adapt(plan: &mut Plan, dice: &mut Dice) {
    (plan.relays, plan.keeping) = (dice.pick(&[3, 3, 6]), Keeping::Postgres(dice.pick(&[1, 2])));
    let count = plan.moves.len() * dice.pick(&[0, 1, 2, 4]) / 8;
    plan.moves.extend(vec![Move::Service; count]);
}

pub(super) fn strike(trial: &mut Trial<'_>) {
    let Some((service, cells)) = trial.world.service().zip(trial.plan.keeping.postgres()) else {
        return;
    };
    let cell = trial.dice.within(0..=u64::from(cells) - 1) as Cell;
    let (site, on) = (trial.dice.within(0..=SITES as u64 - 1) as usize, trial.dice.percent(50));
    let (kind, ()) = match trial.dice.within(0..=11) {
        0 => ("site_down", trial.world.set_site(site, SiteState::Down)),
        1 => ("site_cut", trial.world.set_site(site, SiteState::Cut)),
        2 => ("site_up", trial.world.set_site(site, SiteState::Up)),
        3 => ("cell_hangs", service.set_hung(cell, on)),
        4 | 5 => ("answer_lost", service.lose_answer(cell, on)),
        6 => ("news_lost", service.set_news_lost(true)),
        7 => ("primary_replaced", service.replace_primary(cell)),
        8 => ("partition_moved", service.move_partition(trial.journal, cell)),
        _ => ("service_healed", heal(trial)),
    };
    let relay = trial.plan.relay_hosts().start + site;
    trial.record(kind, relay, format_args!("site {site}, cell {cell}, {on}"));
}

pub(super) fn heal(trial: &mut Trial<'_>) {
    if let Some(service) = trial.world.service() {
        service.heal();
        (0..SITES).for_each(|site| trial.world.set_site(site, SiteState::Up));
    }
}
