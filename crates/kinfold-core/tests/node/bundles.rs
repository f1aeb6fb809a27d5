//! A guardian that finds the challenges of several devices answers them in one statement.

use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::copies::opens_a_share;
use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const THIRD: usize = SPARE[0];
const DEVICES: [usize; 3] = [OWNER, SECOND, THIRD];
const RELAY: usize = PHONES;

/// Each device has saved, and all phones are offline.
fn three_devices() -> World {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND, THIRD], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    for device in DEVICES {
        world.put(device, &format!("note {device}"), b"mine");
    }
    world.run();
    world.only(&[]);
    world
}

/// A day passes, and `devices` and then all guardians wake. Returns how many statements the relay got.
fn day(world: &mut World, devices: &[usize]) -> u64 {
    let before = world.counters(RELAY).statements_stored;
    world.run_for(DAY_S * 1000);
    world.wake(devices);
    world.wake(&GUARDIANS);
    world.only(&[]);
    world.counters(RELAY).statements_stored - before
}

/// The age in days of what `device` knows once it has woken: of its health, and of its completeness.
fn ages(world: &mut World, device: usize) -> [u64; 2] {
    world.wake(&[device]);
    world.only(&[]);
    let health = world.call(device, Node::health).unwrap();
    let complete = world.call(device, |node| Ok(node.complete_as_of())).unwrap();
    [health.evidence_age_s.unwrap(), complete.unwrap().age_s].map(|age_s| age_s / DAY_S)
}

#[test]
fn three_challenges_take_one_statement_from_each_guardian() {
    let mut world = three_devices();
    for _ in 0..3 {
        assert_eq!(day(&mut world, &DEVICES), 3 + 5);
        assert_eq!(DEVICES.map(|device| ages(&mut world, device)), [[0, 0]; 3]);
    }
}

#[test]
fn a_sleeper_finds_its_proofs_in_a_later_bundle_and_they_are_no_younger_for_that() {
    for days in [1, 2] {
        let mut world = three_devices();
        world.run_for(10 * DAY_S * 1000);
        day(&mut world, &DEVICES);
        for _ in 0..days {
            assert_eq!(day(&mut world, &[SECOND, THIRD]), 2 + 5);
        }
        assert_eq!(ages(&mut world, OWNER), [days, days]);
    }
}

#[test]
fn the_later_of_a_bundle_and_a_single_proof_counts() {
    let mut world = three_devices();
    for devices in [&DEVICES[..], &[OWNER], &[OWNER, SECOND], &[OWNER]] {
        assert_eq!(day(&mut world, devices), devices.len() as u64 + 5);
        assert_eq!(ages(&mut world, OWNER), [0, 0]);
    }
}

#[test]
fn there_is_no_bundle_beside_a_device_of_0_9_0() {
    let mut world = World::with_an_earlier_device(1);
    world.only(&[]);
    assert_eq!(day(&mut world, &[OWNER, SECOND]), 2 + 2 * 5);
}

#[test]
fn a_deal_is_sealed_to_the_keys_in_bundles() {
    let mut world = three_devices();
    let old = GUARDIANS.map(|guardian| world.peers[guardian].disk.snapshot());
    assert!(old.iter().all(|copy| opens_a_share(&mut world, copy)));
    assert_eq!(day(&mut world, &DEVICES), 3 + 5);
    world.only(&[&[OWNER], &GUARDIANS[..]].concat());
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
    assert!(old.iter().all(|copy| !opens_a_share(&mut world, copy)));
}

#[test]
fn a_bundle_does_not_outweigh_a_later_report_that_the_seat_is_lost() {
    let mut world = three_devices();
    let copy = world.peers[2].disk.snapshot();
    day(&mut world, &DEVICES);
    world.peers[2].disk.restore_everything(&copy);
    world.restart(2);
    world.wake(&[2, OWNER]);
    let health = world.call(OWNER, Node::health).unwrap();
    let troubles = Vec::from_iter(health.guardians.iter().filter_map(|it| it.trouble));
    assert_eq!(troubles, [Trouble::SeatLost]);
}

/// Prints the figures of journal/one-challenge-a-day.md.
#[test]
#[ignore = "only prints counts"]
fn counts_of_30_days() {
    for (wakes, challengers) in [(1, [0, 0, 0]), (4, [0, 0, 0]), (4, [0, 0, 2]), (4, [0, 1, 2])] {
        let mut world = three_devices();
        let before = world.counters(RELAY);
        for _ in 0..30 {
            for wake in 0..wakes {
                world.run_for(DAY_S * 1000 / wakes);
                let devices = DEVICES.into_iter().zip(challengers);
                world.wake(&Vec::from_iter(devices.filter(|it| it.1 == wake).map(|it| it.0)));
                world.wake(&GUARDIANS);
                world.only(&[]);
            }
        }
        let after = world.counters(RELAY);
        println!(
            "{wakes} wakes, devices in {challengers:?}: {} statements, {} bytes in, {} bytes out",
            after.statements_stored - before.statements_stored,
            after.bytes_received - before.bytes_received,
            after.bytes_sent - before.bytes_sent,
        );
    }
}
