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

#[test]
fn the_pending_photo_that_came_first_goes_first() {
    let (mut world, journals) = wards(1, 2);
    for (ward, photo_bytes) in [(0, 1_000_000), (1, 500_000), (0, 2_000_000)] {
        world.put(SPARE[ward], &photo_bytes.to_string(), &bytes(1, photo_bytes));
        world.run_for(60_000);
    }
    return_for(&mut world, 4_500);
    assert!(held_bytes(&mut world, journals[0]) > 1_000_000);
    world.run_for(2_200);
    assert!(held_bytes(&mut world, journals[1]) > 500_000);
}

#[test]
fn a_device_uploads_its_photo_while_it_fetches_a_film() {
    let mut world = behind_a_film();
    world.weather.downlinks.insert(OWNER, (BYTES_PER_S, 0));
    let before = world.counters(OWNER).bytes_received;
    // One is saved before the wake, and one during it.
    for photo in 1..=2 {
        world.put(OWNER, &photo.to_string(), &bytes(2, 500_000));
        world.set_online(OWNER, true);
        world.run_for(5_000);
        assert!(world.counters(PHONES).held_bytes > 10_000_000 + photo * 500_000);
    }
    world.run_for(60_000);
    assert!(world.counters(OWNER).bytes_received - before < 10_100_000, "its photos came back");
}

#[test]
fn a_note_waits_behind_two_frames_of_an_upload_at_most() {
    let mut world = World::new(1);
    world.only(&GUARDIANS);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.weather.downlinks.insert(PHONES, (BYTES_PER_S, 0));
    world.set_online(OWNER, true);
    world.run_for(100);
    world.frames.clear();
    world.put(OWNER, "note", b"hi");
    world.run_for(1_100);
    let mut sent = world.frames.iter().filter(|(from, ..)| *from == OWNER);
    assert!(sent.any(|(.., frame)| tap::describe(frame).contains("Main")));
}

#[test]
fn a_new_photo_passes_the_second_copy_of_an_earlier_one() {
    let (mut world, relays) = (World::new(2), [PHONES, PHONES + 1]);
    world.only(&[OWNER]);
    world.weather.downlinks.extend(relays.map(|relay| (relay, (2_000_000, 0))));
    world.put(OWNER, "film", &bytes(1, 10_000_000));
    world.run_for(5_500);
    world.put(OWNER, "photo", &bytes(2, 6_000_000));
    world.run_for(3_200);
    let mut held = relays.map(|relay| world.counters(relay).held_bytes);
    held.sort_unstable();
    assert!(held[0] < 8_000_000 && held[1] > 16_000_000, "{held:?}");
}

#[test]
fn photos_come_in_order_from_many_relays_too() {
    let (mut world, journals) = wards(12, 5);
    for owner in &SPARE[..5] {
        world.put(*owner, "film", &bytes(1, 10_000_000));
        world.run_for(60_000);
    }
    let before = world.counters(SLOW).bytes_received;
    return_for(&mut world, 6_000);
    for id in journals {
        world.run_for(41_000);
        assert!(held_bytes(&mut world, id) > 10_000_000);
    }
    assert!(world.counters(SLOW).bytes_received - before < 50_200_000);
}

#[test]
fn a_relay_that_falls_silent_bars_the_others_for_seconds_only() {
    let (mut world, journals) = wards(12, 5);
    for owner in &SPARE[..5] {
        world.put(*owner, "photo", &bytes(1, 2_000_000));
        world.run_for(60_000);
    }
    return_for(&mut world, 8_000);
    let (sender, ..) =
        *world.frames.iter().rfind(|it| it.1 == SLOW && it.2.len() > 100_000).unwrap();
    world.vanish(sender);
    world.weather.downlinks.clear();
    world.run_for(10_000);
    assert!(journals.into_iter().all(|id| held_bytes(&mut world, id) > 2_000_000));
}

#[test]
fn an_upload_stays_with_one_mailbox_across_wakes_if_the_other_is_no_faster() {
    let (mut world, relays) = (World::new(2), [PHONES, PHONES + 1]);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 10_000_000));
    world.weather.downlinks.extend(relays.map(|relay| (relay, (BYTES_PER_S, 0))));
    for _ in 0..3 {
        world.set_online(OWNER, true);
        world.run_for(8_000);
        world.only(&[]);
    }
    assert!(relays.iter().any(|relay| world.counters(*relay).held_bytes < 100_000));
}

/// Wakes the owner, and kills it after `wake_ms`. What is still queued for a relay is lost.
fn wake_owner_for(world: &mut World, wake_ms: u64) {
    world.set_online(OWNER, true);
    world.run_for(wake_ms);
    world.kill(OWNER);
    world.only(&[]);
    world.restart(OWNER);
    world.weather.downlinks.values_mut().for_each(|(_, free_us)| *free_us = 0);
}

#[test]
fn a_photo_reaches_the_fast_mailbox_in_four_wakes_however_short_those_are() {
    for (slow, fast) in [(PHONES, PHONES + 1), (PHONES + 1, PHONES)] {
        // At the lowest pace, the slow one answers nothing within a wake.
        for (wake_ms, bytes_per_s) in [(300, 40_000), (1_900, 40_000), (1_900, 10), (300, 10)] {
            let mut world = World::new(2);
            world.only(&[]);
            world.weather.downlinks.insert(slow, (bytes_per_s, 0));
            // Later photos do not put it off.
            for photo in 0..4 {
                world.put(OWNER, &photo.to_string(), &bytes(1, 500_000));
                wake_owner_for(&mut world, wake_ms);
            }
            let held_bytes = world.counters(fast).held_bytes;
            assert!(held_bytes > 2_000_000, "wakes of {wake_ms} ms at {bytes_per_s} B/s");
        }
    }
}

#[test]
fn a_film_reaches_the_other_mailbox_if_one_takes_it_as_fast_and_keeps_none() {
    for (bad, good) in [(PHONES, PHONES + 1), (PHONES + 1, PHONES)] {
        let mut world = World::new(2);
        world.only(&[]);
        world.put(OWNER, "film", &bytes(1, 3_000_000));
        world.weather.downlinks.extend([bad, good].map(|relay| (relay, (BYTES_PER_S, 0))));
        for _ in 0..8 {
            wake_owner_for(&mut world, 8_000);
            world.peers[bad].disk.wipe();
            world.restart(bad);
        }
        assert!(world.counters(good).held_bytes > 3_000_000);
    }
}

#[test]
fn a_photo_is_acknowledged_before_its_device_has_fetched_anothers_film() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let save = world.put(OWNER, "photo", &bytes(1, 500_000));
    world.run();
    world.only(&ROSTER[1..]);
    world.put(SECOND, "film", &bytes(2, 10_000_000));
    world.run();
    world.weather.downlinks.insert(OWNER, (BYTES_PER_S, 0));
    world.set_online(OWNER, true);
    world.run_for(1_000);
    assert!(world.acked(OWNER, save));
}

/// The mailbox has a film of the second device, and all phones sleep.
fn behind_a_film() -> World {
    let mut world = World::new(1);
    world.only(&[SECOND]);
    world.put(SECOND, "film", &bytes(1, 10_000_000));
    world.run();
    world.only(&[]);
    world
}

/// What the owner's phone sends in the first two seconds of fetching that film.
fn first_sent(world: &mut World) -> String {
    world.frames.clear();
    world.weather.downlinks.insert(OWNER, (BYTES_PER_S, 0));
    world.set_online(OWNER, true);
    world.run_for(2_000);
    world.frames.iter().filter(|it| it.0 == OWNER).map(|it| tap::describe(&it.2)).collect()
}

#[test]
fn a_backlog_of_notes_leaves_while_a_film_is_fetched() {
    let mut world = behind_a_film();
    let last = (0..100).map(|note| world.put(OWNER, &note.to_string(), b"hi").seq).max().unwrap();
    assert!(first_sent(&mut world).contains(&format!("..={last}")));
}

#[test]
fn a_receipt_that_was_lost_leaves_again_while_a_film_is_fetched() {
    let mut world = behind_a_film();
    let save = world.put(SECOND, "note", b"hi");
    world.only(&[SECOND, 3, 4]);
    // The wake ends before the relay has the receipt.
    return_for(&mut world, 0);
    let before = world.status(SLOW).bytes;
    while world.status(SLOW).bytes == before {
        world.run_frames(1);
    }
    world.hold_frames(SLOW);
    world.run_for(2_000);
    world.vanish(SLOW);
    world.take_frames();
    world.release_frames();
    world.run_for(60_000);
    assert!(!world.acked(SECOND, save));
    return_for(&mut world, 2_000);
    assert!(world.acked(SECOND, save));
}

#[test]
fn the_chunks_of_a_journal_in_an_agreement_pass_older_pending_photos() {
    let (mut world, journals) = wards(1, 2);
    for (owner, photo_bytes) in SPARE.into_iter().zip([10_000_000, 500_000]) {
        world.put(owner, "photo", &bytes(1, photo_bytes));
        world.run_for(60_000);
    }
    world.propose(SPARE[1], Operation::Rotate);
    return_for(&mut world, 3_000);
    assert!(held_bytes(&mut world, journals[1]) > 500_000);
}

#[test]
fn a_note_after_one_that_replaces_a_film_passes_that_film() {
    let mut world = behind_a_film();
    world.only(&[SECOND]);
    world.put(SECOND, "film", b"gone");
    world.put(SECOND, "note", b"hi");
    world.run();
    world.frames.clear();
    return_for(&mut world, 10_000);
    let mut got = world.frames.iter().filter(|it| it.1 == SLOW);
    assert!(got.any(|it| tap::describe(&it.2).contains("Main")), "the note waits for the film");
}
