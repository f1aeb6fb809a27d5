//! Phones that turn: a stolen device with altered software, and one lying guardian.
//!
//! A phone that turns loses its seat, so that its honest node signs no more, and a [`Liar`] goes on
//! with its keys. It tells each lie to some hosts only, over links of its own.

use anyhow::Result;
use kinfold_core::liar::{Liar, Lie};
use kinfold_core::{Hash, Role};

use super::storm::{hosts, phones, save};
use super::trial::{Harm, Trial};
use super::truth;
use crate::script::Fault;
use crate::sim::{HostId, SECOND_US};

/// How many lies a thief tells who is left alone: enough to use up the logs and the chain's room.
const SPREE_LIES: usize = 100;
/// The chance that a guardian's first lie is about a save that its receipt decides.
const SWING_PERCENT: u64 = 30;

/// A phone that has turned.
pub(super) struct Turned {
    pub(super) host: HostId,
    pub(super) role: Role,
    pub(super) liar: Liar,
}

/// Turns the next phone that the plan wants turned, or else has the liars lie.
pub(super) fn strike(trial: &mut Trial<'_>) -> Result<()> {
    match trial.plan.turns.last().copied() {
        Some(role) if trial.turned.is_empty() || trial.dice.percent(50) => turn(trial, role),
        _ if std::mem::take(&mut trial.plan.spree) => spree(trial),
        _ => tell(trial),
    }
}

/// Has each liar tell one lie.
pub(super) fn tell(trial: &mut Trial<'_>) -> Result<()> {
    for index in 0..trial.turned.len() {
        // A thief may read all that a holder has. A guardian must hold what it vouches for.
        let (host, role) = (trial.turned[index].host, trial.turned[index].role);
        let source = if role == Role::Device { trial.dice.pick(&trial.plan.holders) } else { host };
        let liar = &mut trial.turned[index].liar;
        let Some(Some(lie)) = truth::read(trial.world.disk(source), |node| liar.lie(node)) else {
            continue;
        };
        let everyone = hosts(trial);
        let count = trial.dice.pick(&[1, 2, everyone.len()]);
        let hearers = trial.dice.sample(&everyone, count);
        send(trial, index, &lie, &hearers)?;
    }
    Ok(())
}

/// Has the liar at `index` tell `lie` to each of `hearers`.
fn send(trial: &mut Trial<'_>, index: usize, lie: &Lie, hearers: &[HostId]) -> Result<()> {
    let (host, key) = (trial.turned[index].host, trial.turned[index].liar.phone());
    let names: Vec<_> = hearers.iter().map(|hearer| trial.name(*hearer)).collect();
    trial.record(lie.kind, host, format_args!("to {names:?}"));
    for frame in &lie.frames {
        trial.words.note_parents(frame, trial.journal);
        trial.parents.lied(frame, trial.journal);
    }
    hearers.iter().try_for_each(|hearer| {
        trial.world.drop_in(key, *hearer, &lie.frames);
        trial.check().map(drop)
    })
}

/// Leaves a save one receipt short, so that the guardian at `index` decides it. It gives its
/// receipt to some phones and takes it back from all, and each shows its view (R3).
fn swing(trial: &mut Trial<'_>, index: usize) -> Result<()> {
    let host = trial.turned[index].host;
    let mut honest = trial.plan.holders[..trial.plan.guardian_count].to_vec();
    honest.retain(|guardian| *guardian != host);
    let awake = [trial.dice.sample(&honest, trial.plan.threshold - 1), trial.devices.clone()];
    let awake = awake.concat();
    trial.record("swing", host, format_args!("with {:?}", trial.plan.names_of(&awake)));
    for phone in phones(trial) {
        trial.world.set_online(phone, phone == host || awake.contains(&phone));
    }
    save(trial)?;
    let gap_us = trial.dice.within(SECOND_US..=10 * SECOND_US);
    trial.run_for(gap_us, 0)?;

    let liar = &mut trial.turned[index].liar;
    let lies = truth::read(trial.world.disk(host), |node| liar.give_and_take_back(node));
    let Some([given, taken_back]) = lies.flatten() else { return Ok(()) };
    let trusting = trial.dice.sample(&awake, awake.len() / 2);
    send(trial, index, &given, &trusting)?;
    send(trial, index, &taken_back, &awake)?;
    awake.into_iter().try_for_each(|phone| trial.look(phone).map(drop))
}

fn spree(trial: &mut Trial<'_>) -> Result<()> {
    phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, true));
    (0..SPREE_LIES).try_for_each(|_| tell(trial).and_then(|()| trial.run_for(SECOND_US, 0)))
}

fn turn(trial: &mut Trial<'_>, role: Role) -> Result<()> {
    let first_guardians = &trial.plan.holders[..trial.plan.guardian_count];
    let host = trial.dice.pick(if role == Role::Device { &trial.devices } else { first_guardians });
    let (journal, seed) = (trial.journal, Hash::of("liar", &trial.dice.any()).0);
    if trial.status(host).is_none_or(|status| status.role != role) {
        return Ok(());
    }
    let liar = truth::read(trial.world.disk(host), |node| Liar::turn(node, journal, seed));
    if let Some(liar) = liar.flatten()
        && trial.permit(host, Harm::Unseated)
    {
        trial.record("turn", host, format_args!("{role:?}"));
        trial.plan.turns.pop();
        trial.turned.push(Turned { host, role, liar });
        trial.world.befall(host, Fault::Backup { everything: true });
        trial.world.befall(host, Fault::Restore { everything: true });
        if role == Role::Guardian && trial.dice.percent(SWING_PERCENT) {
            swing(trial, trial.turned.len() - 1)?;
        }
    }
    trial.check().map(drop)
}
