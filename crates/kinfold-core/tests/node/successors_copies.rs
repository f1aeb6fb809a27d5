//! What a second device adds to a successor, where the marks and the values make that hard (R20).

use kinfold_core::*;

use crate::world::*;

const NEXT: [usize; 5] = [SPARE[0], SPARE[1], SPARE[2], SPARE[3], SPARE[4]];

/// The tests have no relay, so the second device never gets the founder's last saves in the former journal.
fn succeed(world: &mut World) {
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    world.journal = world.own(OWNER).unwrap();
}

fn join(world: &mut World) {
    let devices = world.enlist(OWNER, Role::Device, &[SECOND]);
    let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
    for device in [OWNER, SECOND, OWNER] {
        world.only(&[&NEXT[..], &[device]].concat());
        world.run_for(60_000);
    }
}

fn delete(world: &mut World, phone: usize, key: &str) {
    world.call(phone, |node| node.delete(&key.into())).unwrap();
}

#[test]
fn both_sides_of_a_forked_log_are_copied() {
    for forked in [OWNER, SECOND] {
        let mut world = World::new(0);
        world.put(forked, "first", b"1");
        world.run();
        let snapshot = world.peers[forked].disk.snapshot();
        world.put(forked, "x", b"before");
        world.run();
        world.only(&[]);
        world.peers[forked].disk.restore_blocks(&snapshot);
        world.restart(forked);
        world.put(forked, "y", b"after");
        succeed(&mut world);
        join(&mut world);
        let values = ["first", "x", "y"].map(|key| world.settled(OWNER, key).concat());
        assert_eq!(values, [&b"1"[..], b"before", b"after"]);
    }
}

#[test]
fn a_value_that_the_founder_deleted_long_before_its_last_save_stays_gone() {
    let mut world = World::new(0);
    world.put(OWNER, "gone", b"old");
    world.run();
    world.only(&[]);
    delete(&mut world, OWNER, "gone");
    let puts =
        |node: &mut Node| (0..1000).try_for_each(|_| node.put(&"busy".into(), b"").map(drop));
    world.call(OWNER, puts).unwrap();
    succeed(&mut world);
    join(&mut world);
    assert!(world.settled(OWNER, "gone").is_empty());
}

#[test]
fn a_save_in_the_successor_is_not_taken_for_a_copy_of_a_value_that_was_deleted_before() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "alarm", b"on");
    delete(&mut world, OWNER, "alarm");
    let history = world.call(OWNER, |node| node.get(&"alarm".into(), Scope::History)).unwrap();
    succeed(&mut world);
    world.put(OWNER, "alarm", b"on");
    let saved = world.call(OWNER, |node| node.get(&"alarm".into(), Scope::Latest)).unwrap();
    assert_eq!(saved[0].saved_s, history[0].saved_s);
    world.only(&ROSTER);
    join(&mut world);
    assert_eq!(world.settled(OWNER, "alarm"), [b"on"]);
}

#[test]
fn one_of_two_concurrent_values_is_replaced_or_deleted_and_the_other_stays() {
    let mut world = World::new(0);
    world.only(&[]);
    for key in ["edited", "deleted"] {
        world.put(SECOND, key, b"old");
        world.put(OWNER, key, b"other");
    }
    // The founder hears of the second device's saves, and not the other way round.
    world.only(&[SECOND, GUARDIANS[0]]);
    world.only(&[OWNER, GUARDIANS[0]]);
    world.only(&[]);
    world.put(SECOND, "edited", b"new");
    delete(&mut world, SECOND, "deleted");
    succeed(&mut world);
    assert_eq!(world.get(OWNER, "edited", Scope::Latest).unwrap().len(), 2);
    join(&mut world);
    let mut edited = world.settled(OWNER, "edited");
    edited.sort();
    assert_eq!(edited, [&b"new"[..], b"other"]);
    assert_eq!(world.settled(OWNER, "deleted"), [b"other"]);
}

#[test]
fn a_copy_is_replaced_however_far_back_its_original_is() {
    let mut world = World::new(0);
    world.put(OWNER, "busy", b"first");
    world.run();
    world.only(&[]);
    let put =
        |node: &mut Node, count: u32| node.put(&"busy".into(), &count.to_be_bytes()).map(drop);
    world.call(SECOND, |node| (0..=4100).try_for_each(|count| put(node, count))).unwrap();
    succeed(&mut world);
    join(&mut world);
    assert_eq!(world.settled(OWNER, "busy"), [4100u32.to_be_bytes()]);
}

#[test]
#[should_panic(expected = "a deleted value is back")]
fn known_issue_a_deleted_value_that_no_mark_names_stays_gone() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "gone", b"pending");
    world.only(&[OWNER, GUARDIANS[0]]);
    world.only(&[SECOND, GUARDIANS[0]]);
    world.only(&[]);
    delete(&mut world, OWNER, "gone");
    let puts = |node: &mut Node| (0..600).try_for_each(|_| node.put(&"busy".into(), b"").map(drop));
    world.call(OWNER, puts).unwrap();
    succeed(&mut world);
    join(&mut world);
    assert!(world.settled(OWNER, "gone").is_empty(), "a deleted value is back");
}
