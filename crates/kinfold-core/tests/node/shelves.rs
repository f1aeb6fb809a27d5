//! The statements of old epochs hold up none of the present one.

use kinfold_core::*;

use crate::world::*;

/// Ten pages of shelves.
const EPOCHS: u64 = 640;

fn after_many_epochs(relays: usize) -> World {
    let mut world = World::new(relays);
    // A commit has only three of their closings.
    world.only(&[OWNER, 2, 3, 4, 5]);
    for _ in 0..EPOCHS {
        world.propose(OWNER, Operation::Rotate);
        world.run();
    }
    world.only(&[OWNER, 2]);
    world
}

/// Returns once `sleeper` has all commits and its first page of shelves.
fn wake_until_shelves(world: &mut World, sleeper: usize) {
    world.weather.delay_ms = 100;
    world.set_online(sleeper, true);
    while world.status(sleeper).epoch != Some(EPOCHS) {
        world.run_frames(1);
    }
    let begun_bytes = world.counters(sleeper).held_bytes + 5_000;
    while world.counters(sleeper).held_bytes < begun_bytes {
        world.run_frames(1);
    }
}

fn propose_large_deal(world: &mut World, device: usize) {
    let bytes = 2 * limits::PUSH_BYTES_MAX;
    world.call(device, |node| liar::padded::propose_deal(node, bytes)).unwrap();
}

fn assert_asked_amid_shelves(world: &mut World, guardian: usize, sleeper: usize) {
    while world.call(guardian, Node::questions).unwrap().is_empty() {
        world.run_frames(1);
    }
    let asked_bytes = world.counters(sleeper).held_bytes;
    world.run_for(60_000);
    let later_bytes = world.counters(sleeper).held_bytes - asked_bytes;
    assert!(later_bytes > 5_000, "the request waited for all shelves: {later_bytes}");
    world.only(&[sleeper, 2]);
    world.run_for(60_000);
    world.assert_equal(&[sleeper, 2]);
}

#[test]
fn a_device_that_goes_through_its_shelves_gives_a_proposal_that_is_too_large_to_push() {
    let mut world = after_many_epochs(1);
    wake_until_shelves(&mut world, SECOND);
    propose_large_deal(&mut world, SECOND);
    assert_asked_amid_shelves(&mut world, 2, SECOND);
}

#[test]
fn a_guardian_that_does_so_fetches_one() {
    let mut world = after_many_epochs(1);
    wake_until_shelves(&mut world, 6);
    propose_large_deal(&mut world, OWNER);
    assert_asked_amid_shelves(&mut world, 6, 6);
}

#[test]
fn it_also_fetches_one_that_only_its_other_mailbox_has() {
    let mut world = after_many_epochs(2);
    world.only(&[OWNER]);
    world.set_online(PHONES, false);
    propose_large_deal(&mut world, OWNER);
    world.run_for(30_000);
    world.only(&[]);
    world.set_online(PHONES, true);
    world.set_online(PHONES + 1, false);
    wake_until_shelves(&mut world, 6);
    world.weather.delay_ms = 500;
    world.set_online(PHONES + 1, true);
    assert_asked_amid_shelves(&mut world, 6, 6);
}
