//! Repairs amid the loss of many rows, new keys and removals.

use super::*;

const SUMMARIES: u8 = 3;
const NEWEST: u8 = 15;
const RETIRED: u8 = 26;

/// After `new_keys` changes of key, the owner edits the other device's `pin` behind a save. Damage
/// takes that save, all runs before it, and these `tables`.
fn edit_of_a_lost_log(new_keys: usize, tables: &[u8]) -> Vec<Vec<u8>> {
    let mut world = World::new(1);
    for _ in 0..new_keys {
        world.propose(OWNER, Operation::ReplaceKey);
        world.run();
    }
    world.put(SECOND, "pin", b"old");
    world.run();
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    let before = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "pin", b"new");
    for (number, (key, _)) in (0..).zip(world.peers[OWNER].disk.snapshot().rows()) {
        if (key[5] == RUNS && before.rows().any(|it| it.0 == key)) || tables.contains(&key[5]) {
            rot_both(&world, OWNER, number);
        }
    }
    world.scrub(OWNER);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["pin"]);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    world.settled(SECOND, "pin")
}

#[test]
fn a_kept_edit_replaces_a_value_whose_log_was_lost_with_the_summary_and_the_index() {
    for tables in [&[][..], &[NEWEST], &[SUMMARIES], &[SUMMARIES, NEWEST]] {
        assert_eq!(edit_of_a_lost_log(0, tables), [b"new"], "{tables:?}");
    }
}

#[test]
fn or_with_the_list_of_retired_logs() {
    assert_eq!(edit_of_a_lost_log(8, &[RETIRED]), [b"new"]);
}

#[test]
fn a_compaction_takes_the_parked_runs_of_a_phones_removed_seat_along() {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    world.put(SECOND, "hit", b"lost");
    world.put(SECOND, "secret", b"x");
    hit(&mut world, SECOND, RUNS, 0);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.only(&ROSTER);
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    crate::consent::deal(&mut world, OWNER);
    assert_eq!(latest(&mut world, SECOND, "secret"), [b"x"]);
    world.put(SECOND, "secret", b"y");
    world.call(SECOND, |node| node.delete(&"secret".into())).unwrap();
    for _ in 0..28 + 90 {
        world.only(&[]);
        world.pass(24 * 3600);
        world.only(&ROSTER);
        crate::consent::use_apps(&mut world, &ROSTER);
    }
    assert!(world.get(SECOND, "secret", Scope::History).unwrap().is_empty());
    let stale = world.call(SECOND, |node| node.list_stale(None, 9)).unwrap();
    assert!(stale.is_empty(), "the deleted value is still stored");
    assert_eq!(prefixes(&world.peers[SECOND].disk.snapshot()), 1);
    assert_eq!(counts(&mut world, SECOND), (0, 0, 1));
}

#[test]
fn a_draft_whose_vault_was_copied_back_can_sync() {
    let mut world = World::unfounded(1, |_| {});
    world.only(&[]);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "note", b"draft");
    let shortfalls = |world: &mut World| {
        world.only(&[]);
        world.only(&[OWNER]);
        world.call(OWNER, |node| Ok(node.outcome().shortfalls)).unwrap()
    };
    assert_eq!(Vec::from_iter(shortfalls(&mut world).iter().map(|it| it.cause)), [Cause::Draft]);
    world.peers[OWNER].disk.restore_everything(&world.peers[OWNER].disk.snapshot());
    world.restart(OWNER);
    let left = shortfalls(&mut world);
    assert!(left.is_empty(), "the wake falls short: {left:?}");
}

/// Its phone cannot tell such a save from a thief's.
#[test]
fn a_repair_adopts_no_lost_save_that_came_back_after_its_seat_had_left() {
    let mut world = World::new(1);
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    let save = world.put(OWNER, "note", b"lost");
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    world.put(OWNER, "last", b"lost");
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    wipe_relay(&mut world);
    world.only(&ROSTER[..6]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.run_for(60_000);
    for _ in 0..2 {
        world.only(&ROSTER);
        world.run_for(60_000);
        assert_eq!(world.call(OWNER, |node| node.save_state(&save)), Ok(SaveState::Orphaned));
        hit(&mut world, OWNER, BEGINNINGS, 0);
    }
}

#[test]
fn damage_to_the_last_save_that_a_new_key_has_adopted_orphans_none_before_it() {
    let mut world = World::new(1);
    world.only(&[]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER]);
    world.only(&ROSTER[2..]);
    world.only(&[]);
    world.put(OWNER, "note", b"kept");
    world.put(OWNER, "hit", b"lost");
    world.wake(&[OWNER]);
    world.only(&[]);
    assert_eq!(world.status(OWNER).epoch, Some(1));
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, 1);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.settled(SECOND, "note"), [b"kept"]);
}

#[test]
fn a_new_key_forgets_no_loss_behind_a_kept_save_whose_original_came_back() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "first", b"comes back");
    world.put(OWNER, "second", b"kept");
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    world.put(OWNER, "third", b"lost");
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, 2);
    hit(&mut world, OWNER, RUNS, 0);
    assert_eq!(meet_and_keep(&mut world, &ROSTER[..6]), ["second"]);
    assert_eq!(world.status(OWNER).lost_facts, 2);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    world.propose(OWNER, Operation::ReplaceKey);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).lost_facts, 1);
}

#[test]
fn parked_writes_are_read_out_on_a_disk_that_has_no_room_to_list_them() {
    let mut world = World::new(1);
    world.only(&[]);
    let lost = put_one_to_hit(&mut world);
    let keys = BTreeSet::from_iter((0..9_000).map(|number| Key::new("", number.to_string())));
    world
        .call(OWNER, |node| keys.iter().rev().try_for_each(|key| node.put(key, b"x").map(drop)))
        .unwrap();
    hit(&mut world, OWNER, RUNS, lost);
    let used = |world: &World| -> usize {
        world.peers[OWNER].disk.snapshot().rows().map(|it| it.1.len()).sum()
    };
    let (before, mut listed) = (used(&world), Vec::new());
    loop {
        let page = world.call(OWNER, |node| {
            node.set_free_bytes(Some(0));
            node.list_stale(listed.last(), 1_000)
        });
        match page.unwrap() {
            page if page.is_empty() => break,
            page => listed.extend(page.into_iter().map(|entry| entry.key)),
        }
    }
    assert!(listed.iter().eq(&keys));
    assert!(used(&world) < before + 1_000, "listing them took room");
}
