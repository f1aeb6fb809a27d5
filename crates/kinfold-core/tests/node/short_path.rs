//! What a save's acknowledgement waits for, and what it does not.

use kinfold_core::tap::Narrator;

use crate::world::*;

const RELAY: usize = PHONES;

fn run_until(world: &mut World, mut is_done: impl FnMut(&mut World) -> bool) {
    while !is_done(world) {
        world.run_frames(1);
    }
}

/// How many receipts each frame has that `phone` has sent with any.
fn receipts_from(world: &World, phone: usize) -> Vec<usize> {
    let frames = world.frames.iter().filter(|(from, ..)| *from == phone);
    let messages = frames.map(|(.., frame)| Narrator::default().tell("", frame));
    let counts = messages.map(|all| all.iter().filter(|it| it.starts_with("Receipt")).count());
    counts.filter(|count| *count > 0).collect()
}

#[test]
fn a_save_reaches_the_guardians_before_the_relay_syncs() {
    let mut world = World::new(1);
    world.only(&[OWNER, GUARDIANS[0]]);
    world.frames.clear();
    let syncs = world.counters(RELAY).store_commits;
    // The second does not wait for the receipt of the first either.
    for count in 1..=2 {
        world.put(OWNER, "note", b"new");
        run_until(&mut world, |world| receipts_from(world, GUARDIANS[0]).len() == count);
    }
    assert_eq!(world.counters(RELAY).store_commits, syncs);
}

#[test]
fn a_relay_that_loses_power_as_a_save_is_acknowledged_still_has_it() {
    let mut world = World::new(1);
    world.only(&[&[OWNER], &GUARDIANS[..]].concat());
    let save = world.put(OWNER, "note", b"new");
    run_until(&mut world, |world| world.acked(OWNER, save));
    world.kill(RELAY);
    ROSTER.iter().for_each(|phone| world.vanish(*phone));
    world.restart(RELAY);
    world.only(&[SECOND]);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_guardian_gives_a_receipt_ahead_of_its_other_wards_only_if_a_device_waits_for_it() {
    let (other, late) = (SPARE[0], GUARDIANS[4]);
    for (holders, is_online, expected) in
        [(2, true, &[1, 1][..]), (2, false, &[2]), (1, true, &[2])]
    {
        let mut world = World::with_an_earlier_device(1);
        world.found(other, &[], &GUARDIANS, 0);
        world.run();
        world.only(&[OWNER, SECOND]);
        for device in [OWNER, SECOND].repeat(10) {
            world.put(device, "note", b"new");
            world.run();
        }
        world.only(&[&[other], &GUARDIANS[..holders]].concat());
        let save = world.put(other, "note", b"new");
        world.run();
        world.only(&Vec::from_iter(is_online.then_some(other)));
        world.frames.clear();
        world.set_online(late, true);
        world.run();
        assert_eq!(receipts_from(&world, late), expected);
        assert_eq!(world.acked(other, save), expected.len() == 2);
    }
}
