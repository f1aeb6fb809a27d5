//! A device's own saves come back after a repair or a restore, whatever it has done meanwhile.

use super::*;

/// The owner's pending saves `hit`, `list` and `pin`, with the last two parked.
fn parked(world: &mut World) {
    world.only(&[]);
    for key in ["hit", "list", "pin"] {
        world.put(OWNER, key, b"parked");
    }
    hit(world, OWNER, RUNS, 0);
}

/// The owner's new key wins while it is offline.
fn with_new_key_unheard() -> World {
    let mut world = World::new(1);
    world.only(&[]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER]);
    world.only(&GUARDIANS);
    assert_eq!(world.status(2).epoch, Some(1));
    world.only(&[]);
    world
}

#[test]
fn a_conditional_save_leaves_a_parked_value_beside_it_and_a_plain_one_replaces_it() {
    let mut world = World::new(1);
    parked(&mut world);
    world.wake(&[OWNER]);
    world.call(OWNER, |node| node.put_if(&"pin".into(), b"default", &[])).unwrap();
    world.put(OWNER, "list", b"new");
    world.only(&ROSTER);
    assert_eq!(latest(&mut world, OWNER, "pin"), [&b"default"[..], b"parked"]);
    assert_eq!(latest(&mut world, OWNER, "list"), [b"new"]);
    assert_eq!(world.settled(SECOND, "list"), [b"new"]);
    assert_eq!(world.status(OWNER).lost_facts, 1);
}

#[test]
fn small_parked_saves_come_back_on_a_metered_link_though_large_values_wait() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(SECOND, "theirs", &bytes(1, 100_000));
    world.wake(&[SECOND]);
    for key in ["hit", "note"] {
        world.put(OWNER, key, b"parked");
    }
    world.put(OWNER, "photo", &bytes(2, 100_000));
    hit(&mut world, OWNER, RUNS, 0);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["note"]);
    assert_eq!(world.settled(SECOND, "note"), [b"parked"]);
    assert!(world.status(OWNER).pending_facts > 0);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    world.run_for(60_000);
    assert!(latest(&mut world, OWNER, "photo") == [bytes(2, 100_000)]);
}

#[test]
fn parked_saves_of_an_old_key_are_kept_under_the_new_one() {
    let mut world = with_new_key_unheard();
    parked(&mut world);
    meet_and_keep(&mut world, &ROSTER);
    assert_eq!(["list", "pin"].map(|key| world.settled(SECOND, key)), [[b"parked"]; 2]);
    let status = world.status(OWNER);
    assert_eq!((status.lost_facts, status.pending_facts, status.orphaned_saves), (1, 0, 0));
}

#[test]
fn a_new_key_adopts_the_saves_that_a_backup_has_and_reports_the_rest() {
    let mut world = with_new_key_unheard();
    let first = world.put(OWNER, "first", b"1");
    let backup = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "second", b"2");
    for _ in 0..2 {
        world.peers[OWNER].disk.restore_data(&backup);
        world.restart(OWNER);
    }
    world.only(&ROSTER);
    assert!(world.acked(OWNER, first));
    let status = world.status(OWNER);
    assert_eq!((status.lost_facts, status.pending_facts, status.orphaned_saves), (1, 0, 0));
}

#[test]
fn what_a_backup_has_of_a_removed_seat_is_an_orphan_and_is_not_pending() {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    world.put(SECOND, "first", b"1");
    let backup = world.peers[SECOND].disk.snapshot();
    world.put(SECOND, "second", b"2");
    world.peers[SECOND].disk.restore_data(&backup);
    world.restart(SECOND);
    world.only(&ROSTER);
    let status = world.status(SECOND);
    assert_eq!((status.lost_facts, status.pending_facts, status.orphaned_saves), (1, 0, 1));
}

/// Damages the first of the owner's `saves`, and kills the wake that makes orphans of the rest at each of
/// its commits in turn. Exactly one fact must count as lost.
fn kill_at_each_sync(saves: impl Fn(&mut World), check: impl Fn(&mut World)) {
    for after in 0.. {
        let mut world = World::new(1);
        for key in ["theirs", "later"] {
            world.put(SECOND, key, &bytes(0, 100_000));
        }
        world.run();
        world.only(&[]);
        let held = runs(&world, OWNER);
        saves(&mut world);
        hit(&mut world, OWNER, RUNS, held);
        world.wake(&[OWNER, 2, 3, 4]);
        let was_killed = wake_and_kill(&mut world, after);
        meet_and_keep(&mut world, &ROSTER);
        assert_eq!(world.status(OWNER).lost_facts, 1, "after {after}");
        check(&mut world);
        if !was_killed {
            return assert!(after > 1);
        }
    }
}

#[test]
fn a_kill_hides_no_lost_fact() {
    let saves = |world: &mut World| {
        world.put(OWNER, "hit", b"lost");
        world.put(OWNER, "edited", b"old");
        world.put(OWNER, "replaced", b"old");
        world.put(OWNER, "photo", &bytes(1, 1_200_000));
        world.put(OWNER, "edited", b"new");
        world.put(OWNER, "replaced", b"new");
    };
    kill_at_each_sync(saves, |world| assert_eq!(world.settled(SECOND, "edited"), [b"new"]));
}

#[test]
fn a_kill_counts_no_large_orphan_as_lost_and_undoes_no_delete() {
    let saves = |world: &mut World| {
        world.put(OWNER, "hit", b"lost");
        // Only this run names the other device's log.
        world.call(OWNER, |node| node.delete(&"later".into())).unwrap();
        world.put(OWNER, "first", &bytes(1, 1_200_000));
        world.put(OWNER, "caption", b"small");
        world.put(OWNER, "second", &bytes(2, 1_200_000));
        world.call(OWNER, |node| node.delete(&"theirs".into())).unwrap();
    };
    kill_at_each_sync(saves, |world| {
        assert_eq!(
            ["first", "second", "theirs"].map(|it| world.settled(SECOND, it).len()),
            [1, 1, 0]
        );
    });
}

#[test]
fn a_folder_that_was_abandoned_without_its_vault_catches_up_with_it() {
    let (mut world, other) = (World::new(1), SPARE[0]);
    world.put(OWNER, "note", b"precious");
    world.run();
    world.only(&[]);
    world.peers[other].disk = memory::MemoryDisk::default();
    world.peers[other].disk.restore_data(&world.peers[OWNER].disk.snapshot());
    world.restart(other);
    world.call(other, Node::abandon_identity).unwrap();
    world.peers[OWNER].disk.restore_data(&world.peers[other].disk.snapshot());
    world.restart(OWNER);
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "note"), [b"precious"]);
}

#[test]
fn another_devices_delete_of_a_parked_save_stands() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "hit", b"old");
    world.put(OWNER, "deleted", b"old");
    world.wake(&[OWNER, SECOND]);
    world.only(&[]);
    assert_eq!(latest(&mut world, SECOND, "deleted"), [b"old"]);
    world.call(SECOND, |node| node.delete(&"deleted".into())).unwrap();
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, 0);
    world.only(&[OWNER, 2, 3, 4]);
    world.only(&ROSTER);
    assert!(world.settled(SECOND, "deleted").is_empty(), "the value has outlived the delete");
    assert_eq!(counts(&mut world, OWNER), (0, 0, 0));
}

/// Damages the last run but `after`.
fn hit_from_the_end(world: &mut World, after: usize) {
    hit(world, OWNER, RUNS, runs(world, OWNER) - 1 - after);
}

/// An acknowledged `pin` by `author`, and then the owner's kept edit, whose log has lost its start.
fn edit_behind_a_lost_start(author: usize) -> Vec<Vec<u8>> {
    let mut world = World::new(1);
    world.put(author, "pin", b"old");
    world.run();
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    world.run_for(60_000);
    if author == SECOND {
        world.put(author, "pin", b"old");
    }
    world.peers[OWNER].disk.restore_data(&World::unfounded(1, |_| {}).peers[OWNER].disk.snapshot());
    world.restart(OWNER);
    world.only(&ROSTER);
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "pin", b"new");
    hit_from_the_end(&mut world, 1);
    meet_and_keep(&mut world, &ROSTER);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    world.settled(SECOND, "pin")
}

#[test]
fn a_kept_edit_replaces_the_phones_own_value_from_before_a_new_key() {
    assert_eq!(edit_behind_a_lost_start(OWNER), [b"new"]);
}

#[test]
fn a_kept_edit_replaces_another_devices_value_that_only_the_lost_save_named() {
    assert_eq!(edit_behind_a_lost_start(SECOND), [b"new"], "the old value is back");
}

#[test]
fn a_delete_dismisses_a_lost_save_beyond_the_kept_ones() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "note", b"sound");
    let backup = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "secret", b"lost");
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    wipe_relay(&mut world);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    hit(&mut world, OWNER, RUNS, 0);
    meet_and_keep(&mut world, &ROSTER[..6]);
    assert_eq!(world.settled(SECOND, "note"), [b"sound"]);
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    world.run();
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(["hit", "secret"].map(|key| world.settled(SECOND, key).len()), [1, 0]);
}

/// The backup has the only rows of `pin` once the save that kept it is lost.
#[test]
fn parked_saves_that_a_backup_brings_back_are_orphans_again_if_the_saves_that_kept_them_are_gone() {
    let mut world = World::new(1);
    parked(&mut world);
    let backup = world.peers[OWNER].disk.snapshot();
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    world.only(&[]);
    assert_eq!(keep_orphans(&mut world, OWNER), ["list", "pin"]);
    wipe_relay(&mut world);
    for _ in 0..2 {
        world.peers[OWNER].disk.restore_data(&backup);
        world.restart(OWNER);
        meet_and_keep(&mut world, &ROSTER);
        assert_eq!(world.get(SECOND, "pin", Scope::History).unwrap(), [b"parked"]);
        assert_eq!(world.status(OWNER).orphaned_saves, 0);
    }
    assert_eq!(
        world.status(OWNER).lost_facts,
        3,
        "the save that was hit, and the first two that kept one"
    );
}

#[test]
fn a_compaction_takes_the_parked_runs_on_both_devices_along() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    world.wake(&[OWNER, SECOND]);
    world.put(OWNER, "secret", b"x");
    world.wake(&[OWNER, SECOND]);
    world.only(&[]);
    wipe_relay(&mut world);
    [OWNER, SECOND].into_iter().for_each(|phone| hit(&mut world, phone, RUNS, 0));
    meet_and_keep(&mut world, &ROSTER);
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    assert_eq!(prefixes(&world.peers[SECOND].disk.snapshot()), 2);
    for _ in 0..28 + 90 {
        world.only(&[]);
        world.pass(24 * 3600);
        world.only(&ROSTER);
        crate::consent::use_apps(&mut world, &ROSTER);
    }
    assert!(world.get(SECOND, "secret", Scope::History).unwrap().is_empty());
    assert_eq!([OWNER, SECOND].map(|it| prefixes(&world.peers[it].disk.snapshot())), [1, 1]);
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn a_delete_stands_against_a_parked_photo_that_a_backup_brings_back_after_it_was_kept() {
    let mut world = World::new(1);
    world.only(&[]);
    let held = runs(&world, OWNER);
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "photo", &bytes(1, 100_000));
    hit(&mut world, OWNER, RUNS, held);
    let backup = world.peers[OWNER].disk.snapshot();
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    world.only(&[]);
    assert_eq!(keep_orphans(&mut world, OWNER), ["photo"]);
    wipe_relay(&mut world);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.wake(&[2, 3, 4, OWNER]);
    world.only(&[]);
    world.call(OWNER, |node| node.delete(&"photo".into())).unwrap();
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(latest(&mut world, OWNER, "photo").is_empty());
}

/// The owner's next write has not seen that value, so both show until the lost save turns up (R5).
#[test]
fn a_lost_save_replaces_nothing_until_it_turns_up() {
    let mut world = World::new(1);
    world.only(&[]);
    let before = world.peers[OWNER].disk.snapshot();
    world.put(SECOND, "pin", b"other");
    world.only(&[OWNER, SECOND]);
    world.only(&[]);
    assert_eq!(latest(&mut world, OWNER, "pin"), [b"other"]);
    world.put(OWNER, "pin", b"lost");
    let after = world.peers[OWNER].disk.snapshot();
    world.peers[OWNER].disk.restore_data(&before);
    world.restart(OWNER);
    wipe_relay(&mut world);
    world.only(&[OWNER, 2, 3, 4]);
    assert!(latest(&mut world, OWNER, "pin").is_empty() && world.status(OWNER).lost_facts == 1);
    world.put(OWNER, "pin", b"new");
    world.only(&ROSTER);
    let shown = BTreeSet::from_iter(world.settled(SECOND, "pin"));
    assert_eq!(shown, [b"new".to_vec(), b"other".to_vec()].into());
    world.peers[OWNER].disk.restore_data(&after);
    world.restart(OWNER);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.settled(SECOND, "pin"), [b"new"]);
}

#[test]
fn a_device_knows_which_keys_a_lost_save_may_still_replace() {
    let mut world = World::new(1);
    world.put(OWNER, "pin", b"good");
    world.put(OWNER, "other", b"good");
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    world.restart(OWNER);
    world.put(OWNER, "pin", b"spoiled");
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.only(&ROSTER);
    let lost = |world: &mut World| {
        ["pin", "other"].map(|key| world.call(OWNER, |it| it.may_have_lost(&key.into())).unwrap())
    };
    assert_eq!(lost(&mut world), [true, false]);
    world.put(OWNER, "pin", b"good");
    assert_eq!(lost(&mut world), [false, false]);
}
