//! Whatever a device has accepted fits at the holders, though it had not heard of the others (R16).

use kinfold_core::*;

use super::space;
use crate::deletion::pass_days;
use crate::world::*;

const QUOTA_BYTES: u64 = 300_000;

fn small_world(relays: usize) -> World {
    World::with_limits(relays, |limits| limits.journal_bytes_max = QUOTA_BYTES)
}

/// Writes new keys until the device says `full`, and returns them.
fn write_all(
    world: &mut World,
    device: usize,
    write: impl Fn(&mut Node, &Key) -> Result<Head>,
) -> Vec<Key> {
    let first = world.status(device).facts;
    let keys = (first..).map(|n| Key::from(format!("{device}-{n:0>200}").as_str()));
    let fits = |node: &mut Node, key: &Key| match write(node, key) {
        Err(Error::Full { .. }) => false,
        saved => saved.map(|_| true).unwrap(),
    };
    world.call(device, |node| Ok(keys.take_while(|key| fits(node, key)).collect())).unwrap()
}

fn fill(world: &mut World, device: usize, value_bytes: usize) -> Vec<Key> {
    write_all(world, device, |node, key| node.put(key, &bytes(1, value_bytes)))
}

fn add_device(world: &mut World, by: usize, device: usize) {
    let phone = world.enlist(by, Role::Device, &[device])[0];
    world.propose(by, Operation::AddDevice(phone));
    pass_days(world, 0, &[&[by, device][..], &GUARDIANS].concat());
}

fn assert_all_acknowledged(world: &mut World, devices: &[usize]) {
    let phones = [devices, &GUARDIANS].concat();
    pass_days(world, 0, &phones);
    for &device in devices {
        assert_eq!(world.status(device).pending_facts, 0, "device {device}");
    }
    for &phone in &phones {
        let shortfalls = world.call(phone, |node| Ok(node.outcome().shortfalls)).unwrap();
        assert!(shortfalls.is_empty(), "{phone}: {shortfalls:?}");
    }
    world.assert_equal(&phones);
}

/// Each device saves all that it accepts while it is offline, and then deletes all that it accepts.
fn fill_unheard(world: &mut World, devices: &[usize], value_bytes: usize) {
    world.only(&[]);
    for &device in devices {
        assert!(fill(world, device, value_bytes).len() + fill(world, device, 500).len() > 1);
        write_all(world, device, Node::delete);
    }
}

#[test]
fn all_that_three_offline_devices_accept_is_acknowledged() {
    for (relays, value_bytes) in [(2, 20_000), (1, 70_000), (0, 70_000)] {
        let (mut world, devices) = (small_world(relays), [OWNER, SECOND, SPARE[0]]);
        add_device(&mut world, OWNER, SPARE[0]);
        fill_unheard(&mut world, &devices, value_bytes);
        assert_all_acknowledged(&mut world, &devices);
        assert!(devices.iter().all(|device| fill(&mut world, *device, 1).is_empty()));
    }
}

#[test]
fn an_only_device_can_delete_its_pending_saves_from_a_full_journal() {
    let mut world = World::unfounded(1, |limits| limits.journal_bytes_max = 2 << 10);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.put(OWNER, "note", &bytes(1, 1_700));
    world.run();
    world.only(&[]);
    world.put(OWNER, "note", &bytes(2, 100));
    world.call(OWNER, |node| node.delete(&"note".into())).unwrap();
    assert_all_acknowledged(&mut world, &[OWNER]);
}

#[test]
fn a_metered_device_that_never_sees_the_others_films_gets_its_notes_acknowledged() {
    let mut world = small_world(1);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    fill(&mut world, OWNER, 70_000);
    world.run();
    let last = fill(&mut world, SECOND, 5_000).pop().unwrap();
    pass_days(&mut world, 0, &ROSTER);
    assert_eq!(world.settled(OWNER, &last.name).len(), 1);
}

#[test]
fn a_sleepers_saves_fit_after_the_device_that_filled_the_journal_has_a_new_key() {
    let mut world = small_world(1);
    fill_unheard(&mut world, &[OWNER, SECOND], 70_000);
    for device in [OWNER, SECOND] {
        world.propose(device, Operation::ReplaceKey);
        pass_days(&mut world, 0, &[&[device][..], &GUARDIANS].concat());
    }
    assert_all_acknowledged(&mut world, &[OWNER, SECOND]);
    assert_eq!(world.status(SECOND).orphaned_saves, 0);
}

#[test]
fn two_devices_can_each_use_a_recoverys_room_unheard() {
    let (mut world, devices) = (small_world(1), [SPARE[0], SPARE[1]]);
    fill_unheard(&mut world, &[OWNER, SECOND], 70_000);
    pass_days(&mut world, 0, &ROSTER);
    world.only(&[&devices[..1], &GUARDIANS].concat());
    world.recover(SPARE[0], &[2, 3, 4]);
    world.run();
    add_device(&mut world, SPARE[0], SPARE[1]);
    fill_unheard(&mut world, &devices, 20_000);
    assert_all_acknowledged(&mut world, &devices);
}

#[test]
fn a_wiped_mailbox_and_a_wiped_guardian_take_back_a_journal_that_is_past_its_quota() {
    let mut world = small_world(1);
    fill_unheard(&mut world, &[OWNER, SECOND], 70_000);
    for peer in [PHONES, 2, SECOND] {
        pass_days(&mut world, 0, &ROSTER);
        world.peers[peer].disk.wipe();
        world.restart(peer);
        assert_all_acknowledged(&mut world, &[OWNER, SECOND]);
    }
}

#[test]
fn a_compaction_gives_each_device_its_allotment_back() {
    let mut world = small_world(1);
    for _ in 0..2 {
        world.only(&[]);
        let keys = [OWNER, SECOND].map(|device| fill(&mut world, device, 70_000)).concat();
        assert_eq!(keys.len(), 8);
        assert_all_acknowledged(&mut world, &[OWNER, SECOND]);
        world.call(OWNER, |it| keys.iter().try_for_each(|key| it.delete(key).map(drop))).unwrap();
        [0, 8, 91, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
        assert!(space(&mut world, OWNER).used_bytes < QUOTA_BYTES / 10);
    }
}

/// In each of the `losses`, two films reach a relay, which then is down while the phone forgets them.
/// The last loss may be a snapshot. The phone then saves two others.
fn with_forgotten_films(losses: usize, ends_in_snapshot: bool) -> World {
    let mut world = small_world(2);
    let save_films = |world: &mut World, keys: [&str; 2]| {
        keys.into_iter()
            .for_each(|key| _ = world.put(OWNER, key, &bytes(key.as_bytes()[0], 110_000)));
        pass_days(world, 0, &[OWNER]);
        world.only(&[]);
    };
    world.only(&[]);
    for loss in 1..=losses {
        let snapshot = world.peers[OWNER].disk.snapshot();
        world.set_online(PHONES + 1, false);
        world.set_online(PHONES, true);
        save_films(&mut world, [&format!("a{loss}"), &format!("b{loss}")]);
        world.set_online(PHONES, false);
        world.set_online(PHONES + 1, true);
        match ends_in_snapshot && loss == losses {
            true => world.peers[OWNER].disk.restore_blocks(&snapshot),
            false => world.peers[OWNER].disk.wipe(),
        }
        world.restart(OWNER);
        pass_days(&mut world, 0, &ROSTER);
        world.only(&[]);
    }
    save_films(&mut world, ["c", "d"]);
    world.set_online(PHONES, true);
    world.set_online(PHONES + 1, false);
    pass_days(&mut world, 0, &GUARDIANS);
    world.set_online(PHONES + 1, true);
    pass_days(&mut world, 0, &ROSTER);
    world
}

/// After this many, the lost films leave a seat's allotment no room for another.
const LOSSES_TOO_MANY: usize = 4;

#[test]
fn films_fit_beside_those_that_their_device_had_forgotten() {
    for (losses, ends_in_snapshot) in [(1, true), (1, false), (2, true), (3, false)] {
        let mut world = with_forgotten_films(losses, ends_in_snapshot);
        for key in ["a1", &format!("b{losses}"), "c", "d"] {
            assert_eq!(world.settled(SECOND, key).len(), 1, "{key} after {losses} losses");
        }
    }
}

#[test]
fn the_orphans_of_each_writer_of_a_removed_seat_leave_the_quota() {
    let mut world = small_world(2);
    world.only(&[]);
    world.set_online(PHONES + 1, false);
    for _ in 0..limits::SEAT_WRITERS_MAX {
        assert_eq!(fill(&mut world, SECOND, 70_000).len(), 4);
        world.set_online(PHONES, true);
        pass_days(&mut world, 0, &[SECOND]);
        world.only(&[]);
        world.set_online(PHONES, false);
        world.set_online(PHONES + 1, true);
        world.peers[SECOND].disk.wipe();
        world.restart(SECOND);
        pass_days(&mut world, 0, &ROSTER);
        world.only(&[]);
        world.set_online(PHONES + 1, false);
    }
    let phones = [&[OWNER][..], &GUARDIANS].concat();
    world.set_online(PHONES + 1, true);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    pass_days(&mut world, 0, &phones);
    world.set_online(PHONES, true);
    pass_days(&mut world, 0, &phones);
    assert!(world.counters(OWNER).held_bytes > 5 * QUOTA_BYTES / 2, "the orphans have not come");
    assert_eq!(fill(&mut world, OWNER, 70_000).len(), 4);
    assert_all_acknowledged(&mut world, &[OWNER]);
}

#[test]
fn a_save_past_its_allotment_is_acknowledged_once_a_compaction_has_freed_a_deleted_value() {
    for has_new_key in [false, true] {
        let mut world = with_forgotten_films(LOSSES_TOO_MANY, false);
        assert!(world.settled(SECOND, "d").is_empty());
        if has_new_key {
            world.propose(OWNER, Operation::ReplaceKey);
            pass_days(&mut world, 0, &ROSTER);
        }
        for key in ["a1", "b1"] {
            world.call(OWNER, |node| node.delete(&key.into())).unwrap();
        }
        [0, 8, 91, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
        assert_eq!(world.settled(SECOND, "d").len(), 1, "{has_new_key}");
        assert_all_acknowledged(&mut world, &[OWNER, SECOND]);
    }
}

#[test]
fn a_forks_save_past_its_allotment_is_an_orphan_once_its_device_is_added_again() {
    let mut world = with_forgotten_films(LOSSES_TOO_MANY, true);
    assert_eq!(world.status(OWNER).phase, Phase::SeatLost);
    add_device(&mut world, SECOND, OWNER);
    assert_all_acknowledged(&mut world, &[OWNER, SECOND]);
    assert_eq!(world.call(OWNER, |node| node.orphans_of(&"d".into())).unwrap().len(), 1);
    assert!(world.get(OWNER, "d", Scope::Latest).unwrap() == [bytes(b'd', 110_000)]);
}

#[test]
#[should_panic = "some saves stay pending"]
fn known_issue_all_that_eight_offline_devices_accept_is_acknowledged() {
    let mut world = World::unfounded(0, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    let devices = [&[OWNER, SECOND], &SPARE[..6]].concat();
    world.journal = world.found(OWNER, &devices[1..], &GUARDIANS, 0);
    let phones = [&devices[..], &GUARDIANS].concat();
    pass_days(&mut world, 0, &phones);
    fill_unheard(&mut world, &devices, 20_000);
    pass_days(&mut world, 0, &phones);
    let pending: u64 = devices.iter().map(|it| world.status(*it).pending_facts).sum();
    assert_eq!(pending, 0, "some saves stay pending");
}
