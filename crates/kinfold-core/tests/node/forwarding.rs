//! Services of several cells, with relays that only forward. The cluster audits every frame that they send to a phone.

use std::collections::BTreeSet;

use kinfold_core::cluster::{Compared, Host, SITES, SiteHealth};
use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::Limits;
use kinfold_core::*;

use crate::cells;
use crate::world::*;

const CELLS: usize = 3;
/// The last three only forward.
const RELAYS: usize = SITES * (CELLS + 1);
const OWNERS: [usize; 6] = [OWNER, SECOND, SPARE[0], SPARE[1], SPARE[2], SPARE[3]];

/// Six identities in all three cells, with the same guardians. Phone `i` dials relay `i % RELAYS`.
fn service() -> World {
    let (mut world, service) = (World::unfounded(0, |_| {}), SigningSecret::from_bytes([7; 32]));
    let list = vec![Contact { key: PeerKey(service.public()), address: Some("relay:1".into()) }];
    let relays = Vec::from_iter(PHONES..PHONES + RELAYS);
    for _ in &relays {
        world.add(Host::relay(list[0].key, Limits::relay(), list.clone()));
    }
    world.form_cells(&relays, CELLS, &service).unwrap();
    for phone in 0..PHONES {
        let host = &mut world.peers[phone];
        (host.config.address, host.config.relays) = (None, list.clone());
        host.prefers = Some(relays[phone % RELAYS]);
        world.restart(phone);
    }
    world.run();
    let journals = OWNERS.map(|owner| world.found(owner, &[], &GUARDIANS, 0));
    let cells = BTreeSet::from_iter(journals.map(|id| cell_of(&world, id)));
    assert_eq!(cells.len(), CELLS);
    world.only(&everyone());
    world
}

fn everyone() -> Vec<usize> {
    [&OWNERS[..], &GUARDIANS].concat()
}

fn cell_of(world: &World, id: JournalId) -> usize {
    world.peers[PHONES].post.as_ref().unwrap().0.cell_of(&id.0).into()
}

fn all_save(world: &mut World, owners: &[usize], value: &[u8], within_ms: u64) {
    let saves =
        Vec::from_iter(owners.iter().map(|owner| (*owner, world.put(*owner, "key", value))));
    world.run_for(within_ms);
    for (owner, save) in saves {
        assert!(world.acked(owner, save), "the save of {owner}");
    }
}

fn counts(world: &World) -> Vec<ForwardCounts> {
    let relays = world.peers[PHONES..].iter().filter_map(|host| host.relay.as_ref()?.forwarder());
    relays.map(Forwarder::counts).collect()
}

#[test]
fn each_journal_is_kept_by_its_own_cell_whichever_relays_its_phones_dial() {
    let mut world = service();
    all_save(&mut world, &OWNERS, b"note", 200);
    all_save(&mut world, &OWNERS, &bytes(1, 3 << 20), 5_000);
    world.run();
    assert_eq!(world.unequal_twins(Compared::All), None);
    for id in OWNERS.map(|owner| world.own(owner).unwrap()) {
        for relay in 0..RELAYS {
            let facts = world.peers[PHONES + relay].relay.as_ref().unwrap().fact_ids(id);
            assert_eq!(facts.is_ok_and(|it| !it.is_empty()), relay / SITES == cell_of(&world, id));
        }
    }
    assert!(counts(&world).iter().all(|it| it.far_legs + it.failed_links == 0));
}

#[test]
fn the_loss_of_any_site_holds_no_save_up_in_the_others() {
    for (lost, health) in
        [SiteHealth::Down, SiteHealth::Cut, SiteHealth::Silent].into_iter().enumerate()
    {
        let mut world = service();
        for phone in everyone().into_iter().filter(|phone| phone % SITES == lost) {
            world.peers[phone].prefers = Some(PHONES + (phone + 1) % RELAYS);
            world.restart(phone);
        }
        world.only(&everyone());
        world.set_site(lost, health);
        all_save(&mut world, &OWNERS, b"note", 200);
    }
}

#[test]
fn a_cell_that_has_lost_its_relay_in_one_site_is_reached_in_the_next() {
    let mut world = service();
    world.only(&[]);
    world.set_online(PHONES + SITES, false);
    (0..PHONES).for_each(|phone| world.peers[phone].prefers = Some(PHONES));
    world.only(&everyone());
    all_save(&mut world, &OWNERS, b"note", 200);
    assert!(counts(&world).iter().any(|it| it.far_legs > 0));
    assert!(counts(&world).iter().all(|it| it.failed_links == 0));
}

#[test]
fn a_relay_that_is_being_refilled_passes_its_phones_to_its_twins() {
    let mut world = service();
    world.only(&[]);
    (0..PHONES).for_each(|phone| world.peers[phone].prefers = Some(PHONES));
    world.kill(PHONES);
    world.peers[PHONES].disk.wipe();
    // So it cannot end its refill, and takes 2 s to find that out.
    world.set_parted(PHONES + 2, PHONES, true);
    world.restart(PHONES);
    world.run_for(300);
    everyone().into_iter().for_each(|phone| world.set_online(phone, true));
    all_save(&mut world, &OWNERS, b"note", 500);
    let ForwardCounts { own_legs, far_legs, .. } = counts(&world)[0];
    assert!(own_legs == 0 && far_legs > 0, "{own_legs} and {far_legs}");
}

#[test]
fn with_a_site_away_and_another_put_back_both_relays_serve_and_guardians_end_the_doubt() {
    let [old, _, sure] = cells::TWINS;
    let (mut world, fillers) = (cells::founded(), &GUARDIANS[..3]);
    let disk = world.peers[old].disk.snapshot();
    world.only(&[]);
    world.set_site(2, SiteHealth::Cut);
    ROSTER.into_iter().for_each(|phone| world.peers[phone].prefers = Some(old));
    let save = world.put(OWNER, "note", b"one");
    world.only(&[&[OWNER], fillers].concat());
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    world.set_site(1, SiteHealth::Down);
    world.kill(old);
    world.peers[old].disk.restore_everything(&disk);
    world.restart(old);
    world.set_site(2, SiteHealth::Up);
    // The guardians are to speak through both.
    world.peers[fillers[1]].prefers = Some(sure);
    world.run_for(10_000);

    let syncs = |world: &mut World| {
        world.only(&[]);
        cells::phones::sync(world, SECOND);
        world.run_for(10_000);
        cells::phones::is_caught_up(world, SECOND)
    };
    assert!(!syncs(&mut world));
    fillers.iter().for_each(|phone| cells::phones::sync(&mut world, *phone));
    world.run_for(10_000);
    assert!(syncs(&mut world));
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"one"]);
    let ForwardCounts { own_legs, far_legs, .. } = counts(&world)[0];
    assert!(own_legs > 0 && far_legs == 0, "one relay has all the phones");
}

#[test]
fn guardians_go_on_in_the_other_cells_while_one_is_lost() {
    let mut world = service();
    (0..SITES).for_each(|site| world.set_online(PHONES + site, false));
    let (stuck, others): (Vec<_>, Vec<_>) =
        OWNERS.into_iter().partition(|owner| cell_of(&world, world.own(*owner).unwrap()) == 0);
    let waiting = world.put(stuck[0], "key", b"waits");
    all_save(&mut world, &others, b"note", 60_000);
    assert!(!world.acked(stuck[0], waiting));
    (0..SITES).for_each(|site| world.set_online(PHONES + site, true));
    world.run_for(120_000);
    assert!(world.acked(stuck[0], waiting));
}
