//! No data key outlives its identity.

use kinfold_core::*;

use crate::world::*;

#[test]
fn a_phone_that_is_handed_down_opens_the_next_identity_with_that_ones_keys() {
    let (mut world, tim) = (World::new(1), SPARE[0]);
    world.put(SECOND, "note", b"of the first identity");
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.enlist(OWNER, Role::Friend, &[SECOND]);
    world.journal = world.found(tim, &[], &GUARDIANS, 0);
    world.put(tim, "note", b"of the second");
    world.run();
    let recovery = world.recover(SECOND, &[2, 3, 4]);
    world.run();
    assert!(world.done(SECOND, recovery));
    assert_eq!(world.settled(SECOND, "note"), [b"of the second"]);
    assert_eq!(world.status(SECOND).unreadable_facts, 0);
}

/// 0.6.0 left such a folder on a phone that was handed down.
#[test]
fn a_folder_that_counts_keys_which_it_never_stored_makes_them_again() {
    const DATA_KEYS: u8 = 13;
    const INDEX: [u8; 2] = [15, 16];
    const KEYS_CHECKED: u8 = 52;
    let mut world = World::new(1);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    world.peers[SECOND].node.take().unwrap().close().unwrap();
    let mut store = world.peers[SECOND].disk.store();
    for table in INDEX.into_iter().chain([DATA_KEYS, KEYS_CHECKED]) {
        store.delete(&[0, 0, 0, 0, 1, table], &[0, 0, 0, 0, 1, table + 1]).unwrap();
    }
    store.commit().unwrap();
    drop(store);
    world.restart(SECOND);
    assert_eq!(world.settled(SECOND, "note"), [b"hello"]);
}

fn miss_three_rotations(world: &mut World) {
    world.set_online(SECOND, false);
    for epoch in 0..3 {
        world.propose(OWNER, Operation::Rotate);
        world.run();
        world.put(OWNER, &format!("note {epoch}"), b"text");
        world.run();
    }
}

#[test]
fn a_device_that_missed_rotations_can_save_throughout_its_next_wake() {
    for relays in [0, 1, 2] {
        let mut world = World::new(relays);
        miss_three_rotations(&mut world);
        world.set_online(SECOND, true);
        save_until_it_has(&mut world, "note 0");
    }
}

#[test]
fn a_device_can_save_throughout_a_fetch_that_rotations_overtake() {
    for (relays, frames) in itertools::iproduct!([1, 2], 0..16) {
        let mut world = World::new(relays);
        world.set_online(SECOND, false);
        world.put(OWNER, "video", &bytes(1, 1_500_000));
        world.run();
        world.set_online(SECOND, true);
        world.run_frames(frames);
        world.hold_frames(SECOND);
        for epoch in 0..3 {
            world.put(OWNER, "photo", &bytes(epoch, 70_000));
            world.propose(OWNER, Operation::Rotate);
            world.run_for(500);
            world.put(OWNER, &format!("note {epoch}"), b"text");
        }
        world.run_for(100);
        world.release_frames();
        save_until_it_has(&mut world, "video");
        save_until_it_has(&mut world, "note 2");
    }
}

fn save_until_it_has(world: &mut World, key: &str) {
    for step in 0u32.. {
        world.run_frames(1);
        assert!(!world.status(SECOND).keys_wait, "facts came before their keys");
        if step.is_power_of_two() {
            world.put(SECOND, "mine", b"text");
        }
        if !world.settled(SECOND, key).is_empty() {
            return;
        }
    }
}

#[test]
fn a_wake_that_ends_before_the_keys_have_come_takes_no_value_away() {
    let mut world = World::new(1);
    world.put(OWNER, "pin", b"1234");
    world.run();
    assert_eq!(world.settled(SECOND, "pin"), [b"1234"]);
    miss_three_rotations(&mut world);
    world.put(OWNER, "video", &bytes(1, 3_000_000));
    world.run();
    world.delays_keys = true;
    world.set_online(SECOND, true);
    let mut has_lacked_keys = false;
    while world.settled(SECOND, "note 0").is_empty() {
        world.run_frames(1);
        let pin = world.call(SECOND, |node| node.get(&"pin".into(), Scope::Settled)).unwrap();
        let lacks_keys = world.view(SECOND) == Err(Error::Busy(Busy::Keys));
        assert_eq!(pin[0].may_be_outdated, lacks_keys);
        assert_eq!(world.status(SECOND).keys_wait, lacks_keys);
        if lacks_keys {
            let busy = Err(Error::Busy(Busy::Keys));
            assert_eq!(world.call(SECOND, |node| node.delete(&"note 0".into())), busy);
            assert_eq!(world.call(SECOND, |node| node.put(&"note 0".into(), b"mine")), busy);
        }
        has_lacked_keys |= lacks_keys;
    }
    assert!(has_lacked_keys);
}

#[test]
fn a_read_shows_a_pending_edit_whose_key_has_just_come_since_a_save_would_replace_it() {
    let mut world = World::new(1);
    world.put(OWNER, "pin", b"old");
    world.run();
    assert_eq!(world.settled(SECOND, "pin"), [b"old"]);
    world.set_online(SECOND, false);
    world.propose(OWNER, Operation::Rotate);
    world.run();
    world.only(&[OWNER]);
    let save = world.put(OWNER, "pin", b"new");
    world.run();
    world.only(&[]);
    world.hold_frames(PHONES);
    world.set_online(SECOND, true);
    let read = |node: &mut Node| Ok(node.get(&"pin".into(), Scope::Latest)?[0].save);
    for _ in 0..4 {
        world.run_for(100);
        let frames = world.take_frames();
        let at_once = world.call(SECOND, |node| {
            frames.iter().try_for_each(|(link, frame)| node.handle_frame(*link, frame))?;
            read(node)
        });
        assert_eq!(at_once, world.call(SECOND, read));
    }
    assert_eq!(world.call(SECOND, read), Ok(save));
}

/// A device that is removed between some facts and their keys, and the save of one of those.
fn removed_without_keys(has_read: bool) -> (World, Head) {
    let mut world = World::new(1);
    world.put(OWNER, "pin", b"1234");
    world.run();
    assert!(!has_read || world.settled(SECOND, "pin") == [b"1234"]);
    world.set_online(SECOND, false);
    let [save, ..] = ["note", "later", "last"].map(|key| {
        world.propose(OWNER, Operation::Rotate);
        world.run();
        let save = world.put(OWNER, key, b"text");
        world.run();
        save
    });
    world.only(&[OWNER]);
    world.put(OWNER, "draft", b"text");
    world.put(OWNER, "video", &bytes(1, 3_000_000));
    world.run();
    world.delays_keys = true;
    world.set_online(SECOND, true);
    while !matches!(world.status(SECOND), Status { keys_wait: true, bytes: 50_000.., .. }) {
        world.run_frames(1);
    }
    world.set_online(SECOND, false);
    world.only(&[]);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    world.wake(&[SECOND]);
    (world, save)
}

#[test]
fn a_removed_phone_is_not_told_to_wait_for_keys() {
    let (mut world, _) = removed_without_keys(false);
    let read = world.get(SECOND, "pin", Scope::Latest);
    assert!(matches!(read, Err(Error::Refused(_))), "{read:?}");
    assert_eq!(world.call(SECOND, |node| node.list_stale(None, 1)).unwrap().len(), 1);
}

#[test]
fn a_phone_that_is_removed_before_its_keys_have_come_says_what_it_cannot_show() {
    let (mut world, save) = removed_without_keys(true);
    let status = world.status(SECOND);
    assert!(status.phase == Phase::Removed && world.acked(SECOND, save));
    assert!(world.settled(SECOND, "note").is_empty());
    let pin = world.call(SECOND, |node| node.get(&"pin".into(), Scope::Settled)).unwrap();
    let orphans = world.call(SECOND, |node| node.orphans(None, 10)).unwrap();
    assert!(pin[0].may_be_outdated);
    assert_eq!((status.keys_wait, status.orphaned_saves), (true, orphans.len() as u64));
}
