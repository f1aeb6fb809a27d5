//! What a second device adds to a successor, where the marks and the values make that hard (R20).

mod accounts;
mod batches;
mod firm;
mod histories;
mod lists;
mod looks;
mod marks;
mod orders;
mod placing;
mod reads;
mod storms;

use kinfold_core::*;

use crate::world::*;

const NEXT: [usize; 5] = [SPARE[0], SPARE[1], SPARE[2], SPARE[3], SPARE[4]];

/// The tests have no relay, so the second device never gets the founder's last saves in the former journal.
fn succeed(world: &mut World) {
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    world.journal = world.own(OWNER).unwrap();
}

fn join(world: &mut World) {
    found(world);
    wake(world, &[OWNER, SECOND, OWNER]);
}

fn found(world: &mut World) {
    let devices = world.enlist(OWNER, Role::Device, &[SECOND]);
    let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
}

/// The founder succeeds, and invites no other device.
fn found_alone(world: &mut World) {
    succeed(world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(world, &[OWNER]);
}

/// Each device in turn meets the successor's guardians. Then nobody is online.
fn wake(world: &mut World, devices: &[usize]) {
    for &device in devices {
        world.only(&[&NEXT[..], &[device]].concat());
        world.run_for(60_000);
    }
    world.only(&[]);
}

/// The `phones` meet, and then nobody is online.
fn meet(world: &mut World, phones: &[usize], devices: &[usize]) {
    world.only(&[phones, devices].concat());
    world.run_for(60_000);
    world.only(&[]);
}

/// The former guardians acknowledge the second device's saves. The founder hears of those, and not the other way round.
fn acknowledge_seconds(world: &mut World) {
    [SECOND, OWNER].iter().for_each(|it| meet(world, &GUARDIANS, &[*it]));
}

fn copy(world: &mut World, phone: usize) -> Result<u64> {
    world.call(phone, |node| node.succeed(true)).map(|it| it.copied)
}

fn abandon(world: &mut World, phone: usize) -> Result<()> {
    world.call(phone, |node| node.abandon_former(false))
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

/// Two keys have two values each, of which the second device has seen one, and edited or deleted it.
fn with_concurrent_values() -> World {
    let mut world = World::new(0);
    world.only(&[]);
    for key in ["edited", "deleted"] {
        world.put(SECOND, key, b"old");
        world.put(OWNER, key, b"other");
    }
    acknowledge_seconds(&mut world);
    world.put(SECOND, "edited", b"new");
    delete(&mut world, SECOND, "deleted");
    world
}

#[test]
fn one_of_two_concurrent_values_is_replaced_or_deleted_and_the_other_stays() {
    let mut world = with_concurrent_values();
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

/// The second device holds the founder's log only up to a value that the founder has deleted since.
fn behind_a_delete() -> World {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "gone", b"pending");
    world.only(&[OWNER, GUARDIANS[0]]);
    world.only(&[SECOND, GUARDIANS[0]]);
    world.only(&[]);
    delete(&mut world, OWNER, "gone");
    save_often(&mut world);
    world
}

fn save_often(world: &mut World) {
    let puts = |node: &mut Node| (0..600).try_for_each(|_| node.put(&"busy".into(), b"").map(drop));
    world.call(OWNER, puts).unwrap();
}

fn orphans(world: &mut World, phone: usize) -> Vec<Orphan> {
    let mut all = Vec::<Orphan>::new();
    while let Some(next) =
        world.call(phone, |node| node.orphans(all.last().map(|it| &it.save), 1)).unwrap().pop()
    {
        all.push(next);
    }
    assert_eq!(world.status(phone).orphaned_saves, all.len() as u64);
    all.sort_by(|a, b| a.key.cmp(&b.key));
    all
}

#[test]
fn a_deleted_value_that_no_mark_names_stays_gone() {
    let mut world = behind_a_delete();
    succeed(&mut world);
    found(&mut world);
    wake(&mut world, &[OWNER, SECOND]);
    assert!(world.get(SECOND, "gone", Scope::Latest).unwrap().is_empty());
    assert_eq!(orphans(&mut world, SECOND), []);
    wake(&mut world, &[OWNER, SECOND]);
    for phone in [OWNER, SECOND] {
        assert!(world.settled(phone, "gone").is_empty());
        assert_eq!(orphans(&mut world, phone), []);
    }
}

#[test]
fn saves_that_may_be_a_fork_are_orphans_which_outlast_their_device() {
    let mut world = World::new(0);
    world.only(&[]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "discarded", b"forked");
    world.put(OWNER, "kept", &bytes(1, 100_000));
    world.only(&[OWNER, SECOND]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&snapshot);
    world.restart(OWNER);
    save_often(&mut world);
    world.put(OWNER, "discarded", &bytes(2, 400_000));
    succeed(&mut world);
    join(&mut world);

    let [discarded, kept] = &orphans(&mut world, OWNER)[..] else { panic!("not two orphans") };
    assert_eq!((kept.bytes, kept.device), (Some(100_000), world.peers[OWNER].key));
    assert_eq!(world.call(OWNER, |node| node.orphans_of(&kept.key)), Ok(vec![kept.clone()]));
    world.call(OWNER, |node| node.discard_orphan(discarded)).unwrap();
    assert_eq!(world.call(OWNER, |node| node.keep_orphan(discarded)), Err(Error::Conflict));
    // The other goes on to a further successor.
    world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    succeed(&mut world);
    let [kept] = &orphans(&mut world, OWNER)[..] else { panic!("not one orphan") };
    world.call(OWNER, |node| node.keep_orphan(kept)).unwrap();
    assert_eq!(orphans(&mut world, OWNER), []);
    for (key, value) in [("kept", bytes(1, 100_000)), ("discarded", bytes(2, 400_000))] {
        assert!(world.get(OWNER, key, Scope::Latest).unwrap() == [value], "{key}");
    }
}

#[test]
fn a_device_with_no_mark_to_go_by_does_not_put_an_older_value_beside_a_copy() {
    let mut world = World::new(0);
    world.put(OWNER, "note", b"old");
    world.run();
    world.only(&[]);
    world.put(OWNER, "note", b"new");
    world.put(SECOND, "list", b"only here");
    succeed(&mut world);
    // The mark is in the bulk lane, and so never leaves.
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND]);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
    assert_eq!(world.settled(SECOND, "list"), [b"only here"]);
    assert_eq!(orphans(&mut world, SECOND).len(), 1);
}

#[test]
fn a_copy_brings_back_no_value_that_the_owner_has_ended_unheard() {
    let mut world = with_concurrent_values();
    succeed(&mut world);
    found(&mut world);
    wake(&mut world, &[OWNER]);
    delete(&mut world, OWNER, "edited");
    world.put(OWNER, "deleted", b"later");
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "edited"), [b"new"]);
        assert_eq!(world.settled(phone, "deleted"), [b"later"]);
    }
}

/// Both devices copy the same saves of the second's, and neither has seen the other's copies.
fn copied_twice() -> World {
    let mut world = World::new(0);
    world.only(&[]);
    succeed(&mut world);
    for key in ["same", "deleted after", "deleted before", "edited before"] {
        world.put(SECOND, key, &bytes(1, 10_000));
    }
    acknowledge_seconds(&mut world);
    delete(&mut world, SECOND, "deleted before");
    (0..200u8).for_each(|count| _ = world.put(SECOND, "edited before", &[count]));
    found(&mut world);
    wake(&mut world, &[OWNER]);
    assert_eq!(world.call(OWNER, |node| node.succeed(true)).unwrap().copied, 4);
    delete(&mut world, OWNER, "deleted after");
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    world
}

fn assert_copied_once(world: &mut World, phone: usize) {
    assert!(world.settled(phone, "same") == [bytes(1, 10_000)]);
    assert!(world.settled(phone, "edited before") == [[199]]);
    for key in ["deleted after", "deleted before"] {
        assert!(world.settled(phone, key).is_empty(), "{key}");
    }
}

#[test]
fn two_copies_of_one_save_show_as_one_and_end_together() {
    let mut world = copied_twice();
    [OWNER, SECOND].into_iter().for_each(|phone| assert_copied_once(&mut world, phone));
}

fn compact(world: &mut World, devices: &[usize]) {
    compact_with(world, devices, &NEXT);
}

/// Lets the `devices` look for space, and takes the first one's compaction through both its yeses.
fn compact_with(world: &mut World, devices: &[usize], guardians: &[usize]) {
    let awake = [guardians, devices].concat();
    crate::deletion::pass_days(world, 8, &awake);
    world.propose(devices[0], Operation::Compact);
    for days in [0, 31, 8, 1] {
        crate::deletion::pass_days(world, days, &awake);
        world.run_for(60_000);
        world.approve_all(guardians);
        world.run_for(60_000);
    }
}

/// Has `device` make its index of what is left.
fn fetch_again(world: &mut World, device: usize) {
    world.peers[device].disk.wipe();
    world.restart(device);
    wake(world, &[device]);
}

#[test]
fn a_compaction_drops_an_ended_copy_before_what_has_ended_it() {
    let mut world = copied_twice();
    let mut copies = Vec::new();
    for _ in 0..2 {
        compact(&mut world, &[OWNER, SECOND]);
        fetch_again(&mut world, SECOND);
        assert_copied_once(&mut world, SECOND);
        copies.push(world.get(SECOND, "deleted after", Scope::History).unwrap().len());
    }
    assert_eq!(copies, [1, 0]);
}

#[test]
fn a_copy_that_stays_unsent_through_a_compaction_brings_back_no_deleted_value() {
    for is_metered in [false, true] {
        let mut world = World::new(0);
        world.only(&[]);
        succeed(&mut world);
        world.put(SECOND, "photo", &bytes(1, 200_000));
        acknowledge_seconds(&mut world);
        found(&mut world);
        wake(&mut world, &[OWNER]);
        // The second device copies the photo where it cannot send it, and then sleeps or stays there.
        world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
        wake(&mut world, &[SECOND]);
        for device in [SECOND, OWNER] {
            assert_eq!(world.call(device, |node| node.succeed(true)).unwrap().copied, 1);
        }
        delete(&mut world, OWNER, "photo");
        [b"old", b"new"].iter().for_each(|it| _ = world.put(OWNER, "note", *it));
        wake(&mut world, &[OWNER]);
        compact(&mut world, if is_metered { &[OWNER, SECOND] } else { &[OWNER] });
        fetch_again(&mut world, OWNER);
        assert_eq!(world.get(OWNER, "note", Scope::History).unwrap(), [b"new"]);

        world.peers[SECOND].node.as_mut().unwrap().set_metered(false);
        wake(&mut world, &[SECOND, OWNER]);
        assert!(world.settled(OWNER, "photo").is_empty(), "the deleted photo is back");
    }
}

#[test]
fn a_copy_is_ended_though_a_compaction_has_dropped_its_original() {
    for was_lost in [false, true] {
        let mut world = World::new(0);
        ["pin", "secret", "same"].iter().for_each(|key| _ = world.put(SECOND, key, b"old"));
        world.run();
        world.only(&[]);
        if was_lost {
            let folder = world.peers[SECOND].disk.snapshot();
            world.put(SECOND, "pin", b"lost");
            world.only(&[OWNER, SECOND, GUARDIANS[4]]);
            world.only(&[]);
            world.peers[SECOND].disk.restore_data(&folder);
            world.restart(SECOND);
            // These lack that save, so its next write replaces it without descending from it.
            world.only(&[&GUARDIANS[..4], &[SECOND]].concat());
            world.run_for(60_000);
        }
        world.put(SECOND, "pin", b"new");
        delete(&mut world, SECOND, "secret");
        forget_history(&mut world, SECOND);
        succeed(&mut world);
        join(&mut world);
        for phone in [OWNER, SECOND] {
            let values = ["pin", "secret", "same"].map(|key| world.settled(phone, key).concat());
            assert_eq!(values, [&b"new"[..], b"", b"old"]);
        }
    }
}

/// Has `device` compact the former journal and fetch it again, so that its index has no replaced write.
fn forget_history(world: &mut World, device: usize) {
    compact_with(world, &[device], &GUARDIANS);
    world.peers[device].disk.wipe();
    world.restart(device);
    world.only(&[&GUARDIANS[..], &[device]].concat());
    world.run_for(60_000);
    world.only(&[]);
    assert_eq!(world.get(device, "pin", Scope::History).unwrap(), [b"new"]);
}

#[test]
fn a_copy_that_arrives_after_the_last_pass_is_ended_too() {
    for (has_mark, is_compacted) in [(true, true), (false, true), (false, false)] {
        copy_late(has_mark, is_compacted, false);
    }
}

#[test]
fn a_copy_of_a_dropped_save_is_ended_though_its_replacer_has_abandoned_the_former() {
    copy_late(true, true, true);
}

#[test]
fn a_copy_made_with_no_mark_is_ended_though_its_replacer_has_abandoned_the_former() {
    let mut world = World::new(0);
    world.put(OWNER, "secret", b"old");
    world.run();
    world.only(&[]);
    delete(&mut world, OWNER, "secret");
    succeed(&mut world);
    found(&mut world);
    // The mark is in the bulk lane.
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    wake(&mut world, &[OWNER, SECOND]);
    world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    assert_eq!(world.call(SECOND, |node| node.succeed(true)).unwrap().copied, 1);
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    for phone in [OWNER, SECOND] {
        assert!(world.settled(phone, "secret").is_empty(), "a deleted value is back");
    }
}

/// A stale device copies two values, after a fresh one that has replaced them has made its pass.
fn copy_late(has_mark: bool, is_compacted: bool, abandons: bool) {
    let mut world = World::new(0);
    let [stale, fresh] = if has_mark { [OWNER, SECOND] } else { [SECOND, OWNER] };
    world.only(&[]);
    let former = world.journal;
    if has_mark {
        succeed(&mut world);
        world.journal = former;
    }
    ["pin", "secret"].iter().for_each(|key| _ = world.put(fresh, key, b"old"));
    world.only(&ROSTER);
    world.only(&[]);
    world.put(fresh, "pin", b"new");
    delete(&mut world, fresh, "secret");
    if is_compacted {
        forget_history(&mut world, fresh);
    }
    // The founder's second pass, or its only mark, is not heard of before the other device copies.
    if has_mark {
        world.journal = world.own(OWNER).unwrap();
    } else {
        succeed(&mut world);
    }
    world.peers[OWNER].node.as_mut().unwrap().set_metered(!has_mark);
    found(&mut world);
    wake(&mut world, &[OWNER, SECOND]);
    if abandons {
        world.call(fresh, |node| node.abandon_former(false)).unwrap();
    }
    assert!(world.call(stale, |node| node.succeed(true)).unwrap().copied > 0);
    wake(&mut world, &[stale, fresh, stale]);
    for phone in [OWNER, SECOND] {
        let values = ["pin", "secret"].map(|key| world.settled(phone, key).concat());
        assert_eq!(values, [&b"new"[..], b""], "a replaced value is back");
    }
}

#[test]
fn a_later_delete_in_the_former_journal_ends_no_copy_unasked() {
    let mut world = World::new(0);
    world.put(OWNER, "pin", b"old");
    world.run();
    world.only(&[]);
    let stolen = world.peers[OWNER].disk.snapshot();
    succeed(&mut world);
    join(&mut world);
    world.peers[OWNER].disk.restore_blocks(&stolen);
    world.restart(OWNER);
    delete(&mut world, OWNER, "pin");
    // The second device hears of that, and then gets each copy again.
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&ROSTER);
    world.run_for(60_000);
    wake(&mut world, &[SECOND]);
    assert_eq!(world.settled(SECOND, "pin"), [b"old"]);
    assert_eq!(world.call(SECOND, |node| node.succeed(true)).unwrap().copied, 1);
}

#[test]
fn values_that_are_copied_during_a_key_change_show_though_another_device_joins_meanwhile() {
    let (mut world, photo) = (World::new(2), bytes(1, 2_000_000));
    world.only(&[&GUARDIANS[..], &[SECOND]].concat());
    world.put(SECOND, "photo", &photo);
    world.put(SECOND, "pin", b"1234");
    world.run();
    world.only(&[]);
    succeed(&mut world);
    found(&mut world);
    wake(&mut world, &[OWNER]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.only(&[OWNER]);
    world.only(&NEXT);
    assert_eq!(world.call(OWNER, |node| node.succeed(false)).unwrap().copied, 2);
    // The second device makes its pass amid its download.
    world.weather.downlinks.insert(SECOND, (1_000_000, 0));
    world.wake(&[OWNER, SECOND]);
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "pin"), [b"1234"]);
        assert!(world.settled(phone, "photo") == [&photo[..]]);
    }
}

#[test]
fn a_copy_of_one_side_of_a_fork_outlasts_a_late_mark_that_names_the_other() {
    let (mut world, photo) = (World::new(0), bytes(1, 200_000));
    world.only(&[]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "photo", &photo);
    world.only(&ROSTER);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&snapshot);
    world.restart(OWNER);
    world.put(OWNER, "other", &bytes(2, 400_000));
    delete(&mut world, OWNER, "other");
    succeed(&mut world);
    found(&mut world);
    // The mark is in the bulk lane.
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    wake(&mut world, &[OWNER, SECOND]);
    assert_eq!(world.call(SECOND, |node| node.succeed(true)).unwrap().copied, 1);
    wake(&mut world, &[SECOND]);
    world.call(SECOND, |node| node.abandon_former(false)).unwrap();
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    wake(&mut world, &[OWNER, SECOND]);
    assert!(world.settled(SECOND, "photo") == [photo], "the copy was ended");
}
