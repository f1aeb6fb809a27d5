//! Three relays that are twins. The cluster audits every frame that they send to a phone.

pub mod phones;

use itertools::Itertools;
use kinfold_core::cluster::{Compared, Host, SITES, SiteHealth};
use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::Limits;
use kinfold_core::*;

use crate::world::*;

/// The relays, in the order of their sites.
pub const TWINS: [usize; SITES] = [PHONES, PHONES + 1, PHONES + 2];

/// A world with no identity yet. No phone listens, and phone `i` goes to site `i % 3`.
pub fn unfounded() -> World {
    unfounded_with(1)
}

/// The same with this many cells, of which the first has the [`TWINS`].
pub fn unfounded_with(cells: usize) -> World {
    let relays = Vec::from_iter(PHONES..PHONES + SITES * cells);
    let (mut world, service) = (World::unfounded(0, |_| {}), SigningSecret::from_bytes([7; 32]));
    let list = vec![Contact { key: PeerKey(service.public()), address: Some("relay:1".into()) }];
    for _ in &relays {
        world.add(Host::relay(list[0].key, Limits::relay(), list.clone()));
    }
    world.form_cells(&relays, cells, &service).unwrap();
    for phone in 0..PHONES {
        let host = &mut world.peers[phone];
        (host.config.address, host.config.relays) = (None, list.clone());
        host.prefers = Some(TWINS[phone % SITES]);
        world.restart(phone);
    }
    world.run();
    world
}

/// The same with an identity, whose members are online.
pub fn founded() -> World {
    let mut world = unfounded();
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world
}

/// The facts of the identity that at least two of the twins have on their disks.
pub fn stored(world: &World) -> Vec<FactId> {
    let of = |twin: usize| {
        let disk = world.peers[twin].disk.snapshot().to_disk();
        disk.lose_unsynced();
        let mailbox = StoreDepot::new(disk.store()).unwrap().open(Bin::Mailbox(world.journal));
        tap::stored(mailbox.unwrap(), world.journal, 0).unwrap().0
    };
    TWINS.into_iter().flat_map(of).duplicates().collect()
}

/// The most that one of them holds.
pub fn held_bytes(world: &World) -> u64 {
    TWINS.into_iter().map(|twin| world.counters(twin).held_bytes).max().unwrap()
}

/// All three start again with empty disks, and find that out.
pub fn wipe(world: &mut World) {
    TWINS.into_iter().for_each(|twin| world.kill(twin));
    TWINS.into_iter().for_each(|twin| world.peers[twin].disk.wipe());
    TWINS.into_iter().for_each(|twin| world.restart(twin));
    world.run_for(5_000);
}

/// Plants a bug: the relay in `site` starts again on its disk, and asks no twin for anything.
fn go_alone(world: &mut World, site: usize) {
    world.peers[TWINS[site]].membership = None;
    world.restart(TWINS[site]);
}

#[test]
fn a_save_in_one_site_is_acknowledged_through_all_three() {
    let mut world = founded();
    let (before, save) = (world.audited(), world.put(OWNER, "note", b"one"));
    world.run_for(200);
    assert!(world.acked(OWNER, save));
    world.run();
    world.assert_equal(&ROSTER);
    assert_eq!(world.unequal_twins(Compared::All), None);
    let after = world.audited();
    assert!(after.confirmed > before.confirmed && after.shown > before.shown, "{after:?}");
}

#[test]
fn the_loss_of_any_site_holds_no_save_up_in_the_others() {
    for health in [SiteHealth::Down, SiteHealth::Cut, SiteHealth::Silent] {
        for lost in 0..SITES {
            let mut world = unfounded();
            for phone in 0..PHONES {
                world.peers[phone].prefers = Some(TWINS[(lost + 1 + phone % 2) % SITES]);
            }
            world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
            world.only(&ROSTER);
            world.set_site(lost, health);
            let save = world.put(OWNER, "note", b"one");
            world.run_for(200);
            assert!(world.acked(OWNER, save), "site {lost} is {health:?}");
        }
    }
}

#[test]
fn twins_whose_link_fails_one_way_go_on_through_the_third() {
    let mut world = founded();
    world.only(&[OWNER]);
    world.set_parted(TWINS[0], TWINS[1], true);
    world.put(OWNER, "note", b"one");
    world.run_for(200);
    world.only(&[SECOND]);
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"one"]);
}

#[test]
fn with_guardians_behind_a_failed_link_a_save_and_a_vote_take_seconds() {
    let mut world = founded();
    world.only(&[]);
    world.peers[OWNER].prefers = Some(TWINS[0]);
    GUARDIANS.into_iter().for_each(|phone| world.peers[phone].prefers = Some(TWINS[1]));
    world.only(&[&[OWNER], &GUARDIANS[..]].concat());
    world.set_parted(TWINS[0], TWINS[1], true);
    let rotation = world.propose(OWNER, Operation::Rotate);
    let save = world.put(OWNER, "note", b"one");
    world.run_for(10_000);
    assert!(world.acked(OWNER, save) && world.done(OWNER, rotation));
}

#[test]
#[should_panic(expected = "which the sites {0} have synced: Some(Run")]
fn the_audit_catches_a_relay_that_confirms_what_one_site_has() {
    let mut world = founded();
    world.only(&[]);
    go_alone(&mut world, 0);
    world.put(OWNER, "note", b"one");
    world.only(&[OWNER]);
}

#[test]
#[should_panic(expected = "it has shown")]
fn the_audit_catches_a_relay_that_shows_what_one_site_has() {
    let mut world = founded();
    world.only(&[OWNER]);
    world.set_site(0, SiteHealth::Cut);
    world.put(OWNER, "note", b"one");
    world.run_for(100);
    world.only(&[]);
    go_alone(&mut world, 0);
    world.peers[SECOND].prefers = Some(TWINS[0]);
    world.only(&[SECOND]);
}

#[test]
#[should_panic(expected = "its answer lacks what was confirmed")]
fn the_audit_catches_an_answer_from_a_relay_that_has_missed_a_save() {
    let mut world = founded();
    world.only(&[OWNER]);
    world.set_site(1, SiteHealth::Down);
    world.put(OWNER, "note", b"one");
    world.only(&[OWNER]);
    assert!(world.unequal_twins(Compared::CommitsAndFacts).is_some());
    world.peers[TWINS[1]].membership = None;
    world.set_site(1, SiteHealth::Up);
    world.only(&[SECOND]);
}
