//! What a short wake on a slow path brings first.

use kinfold_core::*;

use crate::world::*;

/// The guardian that returns, and what its path carries.
const SLOW: usize = 2;
const BYTES_PER_S: u64 = 250_000;

/// The first `count` spare phones each found a journal with the same guardians, which then sleep.
fn wards(relays: usize, count: usize) -> (World, Vec<JournalId>) {
    let mut world = World::new(relays);
    let journals = SPARE[..count].iter().map(|it| world.found(*it, &[], &GUARDIANS, 0)).collect();
    world.run();
    world.only(&SPARE);
    (world, journals)
}

fn return_for(world: &mut World, wake_ms: u64) {
    world.run();
    world.weather.delay_ms = 25;
    world.weather.downlinks.insert(SLOW, (BYTES_PER_S, 0));
    world.set_online(SLOW, true);
    world.run_for(wake_ms);
}

fn held_bytes(world: &mut World, id: JournalId) -> u64 {
    world.call(SLOW, |node| node.status(id)).unwrap().bytes
}

#[test]
fn a_short_wake_finishes_the_smallest_photo() {
    let (mut world, journals) = wards(1, 4);
    for (owner, photo_bytes) in SPARE.into_iter().zip([2_000_000, 2_000_000, 900_000, 2_000_000]) {
        world.put(owner, "photo", &bytes(1, photo_bytes));
    }
    return_for(&mut world, 4_500);
    assert!(held_bytes(&mut world, journals[2]) > 900_000);
}

#[test]
fn a_backlog_of_notes_passes_the_photos_of_other_journals() {
    let (mut world, journals) = wards(1, 4);
    for owner in &SPARE[..3] {
        world.put(*owner, "photo", &bytes(1, 800_000));
    }
    for note in 0..100 {
        world.put(SPARE[3], &format!("note {note}"), &bytes(2, 10_000));
    }
    return_for(&mut world, 5_000);
    assert!(held_bytes(&mut world, journals[3]) > 1_000_000);
}

#[test]
fn a_pending_photo_passes_a_smaller_one_that_is_acknowledged() {
    let (mut world, journals) = wards(1, 2);
    GUARDIANS[1..].iter().for_each(|guardian| world.set_online(*guardian, true));
    let save = world.put(SPARE[0], "photo", &bytes(1, 800_000));
    world.run();
    assert!(world.acked(SPARE[0], save));
    world.only(&SPARE);
    world.put(SPARE[1], "photo", &bytes(2, 1_000_000));
    return_for(&mut world, 5_000);
    assert!(held_bytes(&mut world, journals[1]) > 1_000_000);
}
