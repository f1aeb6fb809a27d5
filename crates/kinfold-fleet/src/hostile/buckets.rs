//! The relays keep bodies in buckets, which go down, hide writes, and lose or rot objects.
//!
//! The checkers: a relay never condemns an object that its store names, and in the end it keeps no other.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use kinfold_core::cluster::MemoryBucket;
use kinfold_core::limits::WARRANT_WAIT_S;
use kinfold_core::memory::{Fault, Point};
use kinfold_core::{Bucket, DiskError, Keep, ObjectName, StoreDepot, Warrant};

use super::calm::Calm;
use super::life::DAY_US;
use super::trial::Trial;
use super::{edits, life, storm};
use crate::sim::{HostId, SECOND_US};

/// How many spells of faults follow the storm, with a large value saved before each.
const SPELLS: u64 = 8;
const SPELL_MOVES: u64 = 3;

pub(super) fn save_amid_faults(trial: &mut Trial<'_>) -> Result<()> {
    trial.edits.large = (80, trial.dice.pick(&[200_000, 700_000]));
    let shared = trial.plan.cells.map(|_| MemoryBucket::default());
    for relay in trial.plan.relay_hosts() {
        if trial.plan.cells.is_some() && trial.world.peers[relay].membership.is_none() {
            continue;
        }
        // Each twin is a store of its own.
        let tag = if trial.plan.cells.is_some() { relay as u8 } else { 0 };
        let bucket = shared.clone().unwrap_or_default().of_store(tag);
        bucket.state().keep = trial.dice.pick(&[Keep::Always, Keep::Always, Keep::UntilHeld]);
        trial.world.peers[relay].bucket = Some(bucket);
        trial.world.restart(relay);
    }
    for _ in 0..SPELLS {
        let editor = trial.dice.pick(&trial.devices);
        trial.world.set_online(editor, true);
        edits::edit(trial, editor)?;
        buckets(trial).iter().for_each(|(relay, bucket)| strike(trial, *relay, bucket));
        trial.run_for(8 * SECOND_US, 0)?;
        none_is_deleted_early(trial)?;
        storm::blow(trial, SPELL_MOVES)?;
        if trial.dice.percent(25) {
            life::pass_days(trial, 8)?;
        }
    }
    for (_, bucket) in buckets(trial) {
        let state = &mut *bucket.state();
        (state.is_down, state.hides_writes, state.after_write) = (false, false, None);
    }
    Ok(())
}

/// Has each relay look through its bucket, and requires that each stray object is then condemned, and gone in a week.
pub(super) fn strays_go(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    strays_are_condemned(trial, calm)?;
    let warrants = |trial: &Trial<'_>| {
        let running = buckets(trial).into_iter().filter(|(relay, _)| is_running(trial, *relay));
        Vec::from_iter(running.map(|(relay, it)| (relay, it.state().warrants.clone())))
    };
    let before = warrants(trial);
    storm::phones(trial).into_iter().for_each(|phone| trial.world.set_online(phone, false));
    // The first day may only show a patrol the latest warrants.
    for _ in 0..=WARRANT_WAIT_S * SECOND_US / DAY_US {
        trial.run_for(DAY_US, 0)?;
        trial.plan.relay_hosts().for_each(|relay| trial.world.stir(relay));
        trial.run_for(30 * SECOND_US, 0)?;
    }
    for (relay, warrants) in before {
        let bucket = trial.world.peers[relay].bucket.as_ref();
        let state = bucket.map(MemoryBucket::state);
        // A twin's objects are that twin's to delete.
        let is_own = |it: &&Warrant| bucket.is_some_and(|bucket| bucket.has_written(&it.object));
        let is_kept = |it: &&Warrant| {
            state.as_ref().is_some_and(|state| state.objects.contains_key(&(it.journal, it.object)))
        };
        let named = BTreeSet::from_iter(twins(trial, relay).flat_map(|it| named(trial, it)));
        let kept =
            warrants.iter().filter(is_own).filter(is_kept).filter(|it| !named.contains(&it.object));
        let kept = Vec::from_iter(kept);
        ensure!(kept.is_empty(), "{} has not carried out {kept:?}", trial.name(relay));
    }
    strays_are_condemned(trial, calm)
}

fn is_running(trial: &Trial<'_>, relay: HostId) -> bool {
    trial.world.peers[relay].relay.is_some() && trial.world.peers[relay].online
}

fn strays_are_condemned(trial: &mut Trial<'_>, calm: &mut Calm) -> Result<()> {
    calm.until(trial, |trial| {
        none_is_deleted_early(trial)?;
        let mut left = None;
        for (relay, bucket) in buckets(trial) {
            let (host, now) = (&trial.world.peers[relay], trial.world.time(relay));
            let Some(node) = host.relay.as_ref().filter(|_| host.online) else { continue };
            let mut strays = Vec::from_iter(bucket.uncondemned().into_keys());
            let named = BTreeSet::from_iter(
                twins(trial, relay).chain([relay]).flat_map(|it| named(trial, it)),
            );
            strays.retain(|(_, name)| bucket.has_written(name) && !named.contains(name));
            if !strays.is_empty() {
                node.mailboxes().tend(now)?;
                for &(journal, name) in &strays {
                    node.mailboxes().note_listed(journal, &[name], now)?;
                }
                trial.world.stir(relay);
                left = Some(format!("{} keeps the stray objects {strays:?}", trial.name(relay)));
            }
        }
        Ok(left)
    })
}

fn none_is_deleted_early(trial: &mut Trial<'_>) -> Result<()> {
    for (relay, bucket) in buckets(trial) {
        for name in named(trial, relay) {
            trial.record("object_checked", relay, format_args!("{name:?}"));
            // A twin may condemn an object of its own that this one still names, and this one then objects.
            let is_spared = |all: Vec<Warrant>| all.iter().all(|it| it.object != name);
            ensure!(
                (!bucket.state().deleted.contains(&name)
                    && (!bucket.has_written(&name) || bucket.warrants(None).is_ok_and(is_spared)))
                    || trial.plan.relay_hosts().any(|it| trial.put_back.contains(&it)),
                "{} has deleted or condemned the object {name:?}, which its store names",
                trial.name(relay)
            );
        }
    }
    Ok(())
}

fn strike(trial: &mut Trial<'_>, relay: HostId, bucket: &MemoryBucket) {
    let (state, disk) = (&mut *bucket.state(), trial.world.disk(relay).clone());
    (state.is_down, state.hides_writes) = (trial.dice.percent(15), trial.dice.percent(10));
    state.hangs_next_write = trial.dice.percent(10);
    let object = trial.dice.sample(&Vec::from_iter(state.objects.keys().copied()), 1).pop();
    let error = DiskError::Failed("the power is cut".into());
    let crash = Fault { point: Point::Sync, after: 0, error, lands: trial.dice.percent(50) };
    let fault = match (trial.dice.within(0..=9), object) {
        (0, Some(object)) => state.objects.remove(&object).map(|_| "object_lost"),
        (1, Some(object)) => state.objects.get_mut(&object).map(|bytes| {
            let at = trial.dice.within(0..=bytes.len() as u64 - 1);
            bytes[at as usize] ^= 1;
            "object_rotten"
        }),
        (2 | 3, _) => {
            state.after_write = Some(Box::new(move || disk.set_fault(Some(crash))));
            Some("crash_after_object")
        }
        _ => None,
    };
    fault.into_iter().for_each(|fault| trial.record(fault, relay, format_args!("")));
}

fn buckets(trial: &Trial<'_>) -> Vec<(HostId, MemoryBucket)> {
    let bucket = |relay: HostId| Some((relay, trial.world.peers[relay].bucket.clone()?));
    trial.plan.relay_hosts().filter_map(bucket).collect()
}

/// The other relays of its cell, which may name its objects too.
fn twins(trial: &Trial<'_>, relay: HostId) -> impl Iterator<Item = HostId> {
    let cell = |relay: HostId| Some(trial.world.peers[relay].membership.as_ref()?.cell);
    let is_twin =
        move |it: &HostId| *it != relay && cell(relay).is_some() && cell(*it) == cell(relay);
    trial.plan.relay_hosts().filter(is_twin)
}

fn named(trial: &Trial<'_>, relay: HostId) -> BTreeSet<ObjectName> {
    let disk = trial.world.disk(relay).snapshot().without_rot();
    disk.rows()
        .filter_map(|(key, row)| MemoryBucket::named_by(key.get(StoreDepot::PREFIX_BYTES..)?, row))
        .collect()
}
