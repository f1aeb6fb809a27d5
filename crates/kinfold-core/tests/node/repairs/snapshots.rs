//! A snapshot of the whole disk saves at positions that a write has dismissed (R5).

use super::*;

/// The owner saves each of `keys` in a sitting of its own, loses those saves, and writes `pin`.
/// Returns its disk from before all that, and sets its clock back to that time.
fn lose_saves_and_write(world: &mut World, keys: &[&str]) -> Snapshot {
    let (snapshot, start_s) = lose_saves(world, keys);
    if keys.len() > 32 {
        assert_needs_a_new_key(world, &ROSTER);
        world.call(SECOND, Node::check_health).unwrap();
        world.run();
    }
    world.put(OWNER, "later", b"any");
    world.put(OWNER, "pin", b"first");
    world.only(&ROSTER);
    set_clock_back(world, start_s);
    snapshot
}

fn lose_saves(world: &mut World, keys: &[&str]) -> (Snapshot, u64) {
    world.only(&[]);
    let (snapshot, start_s) = (world.peers[OWNER].disk.snapshot(), world.now_ms() / 1000);
    for key in keys {
        world.put(OWNER, key, b"lost");
        world.restart(OWNER);
    }
    world.peers[OWNER].disk.restore_data(&snapshot);
    world.restart(OWNER);
    world.wake(&[OWNER]);
    (snapshot, start_s)
}

fn set_clock_back(world: &mut World, to_s: u64) {
    world.only(&[]);
    world.peers[OWNER].clock_s = to_s as i64 - (world.now_ms() / 1000) as i64;
}

/// No plain write of `pin` is taken, nor any chunk of one. These `phones` then replace the owner's key.
fn assert_needs_a_new_key(world: &mut World, phones: &[usize]) {
    let facts = world.status(OWNER).facts;
    for value in [bytes(1, 10), bytes(1, 200_000)] {
        let put = world.call(OWNER, |node| node.put(&"pin".into(), &value));
        assert!(matches!(put, Err(Error::Refused(why)) if why.contains("replace the key")));
    }
    assert_eq!(world.status(OWNER).facts, facts);
    world.only(phones);
    world.propose(OWNER, Operation::ReplaceKey);
    world.run_for(60_000);
}

fn assert_a_save_shows_after(world: &mut World, snapshot: &Snapshot) {
    world.peers[OWNER].disk.restore_blocks(snapshot);
    world.restart(OWNER);
    let save = world.put(OWNER, "pin", b"second");
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(SECOND, save));
    assert!(
        world.settled(SECOND, "pin").contains(&b"second".to_vec()),
        "an acknowledged value is hidden"
    );
}

#[test]
fn a_save_from_a_disk_snapshot_is_not_taken_for_a_lost_one() {
    for lost in [&["other"][..], &["pin"], &["pin"; 32]] {
        let mut world = World::new(1);
        let snapshot = lose_saves_and_write(&mut world, lost);
        assert_a_save_shows_after(&mut world, &snapshot);
    }
}

#[test]
fn past_32_lost_sittings_a_snapshots_save_shows_whatever_its_clock() {
    for clock_s in [0, 1, -86_400] {
        let mut world = World::new(1);
        let snapshot = lose_saves_and_write(&mut world, &["pin"; 40]);
        world.peers[OWNER].clock_s += clock_s;
        world.peers[OWNER].disk.restore_blocks(&snapshot);
        world.restart(OWNER);
        let save = world.put(OWNER, "pin", b"second");
        world.only(&ROSTER);
        let phone = world.enlist(SECOND, Role::Device, &[OWNER])[0];
        world.propose(SECOND, Operation::AddDevice(phone));
        world.run_for(60_000);
        assert!(!world.acked(SECOND, save));
        assert_eq!(latest(&mut world, OWNER, "pin"), [&b"first"[..], b"second"]);
        assert_eq!(meet_and_keep(&mut world, &ROSTER), ["pin"]);
        assert_eq!(world.settled(SECOND, "pin"), [b"second"]);
        assert_eq!(latest(&mut world, OWNER, "pin"), [b"second"]);
    }
}

/// The owner's `snapshot` saves twice, and the second device edits the later save before it hears of the
/// new key. The earlier one, which a joined stretch covers, must not be acknowledged.
fn assert_no_hidden_save_settles(world: &mut World, snapshot: &Snapshot, reader: usize) {
    world.peers[OWNER].disk.restore_blocks(snapshot);
    world.restart(OWNER);
    let save = world.put(OWNER, "pin", b"second");
    world.put(OWNER, "other", b"below");
    world.set_online(PHONES, false);
    world.only(&[OWNER, SECOND]);
    assert_eq!(latest(world, SECOND, "pin"), [b"second"]);
    let edit = world.put(SECOND, "other", b"on top");
    world.set_online(PHONES, true);
    world.only(&ROSTER);
    world.set_online(reader, true);
    world.run_for(60_000);
    assert!(world.acked(reader, edit));
    let state = world.call(reader, |node| node.save_state(&save));
    assert!(state != Ok(SaveState::Acknowledged), "an acknowledged value is hidden");
    assert_eq!(world.settled(reader, "pin"), [b"first"]);
}

#[test]
fn a_device_that_has_missed_the_new_key_gets_no_hidden_save_acknowledged() {
    let mut world = World::new(1);
    let (snapshot, start_s) = lose_saves(&mut world, &["pin"; 40]);
    assert_needs_a_new_key(&mut world, &[&[OWNER][..], &GUARDIANS].concat());
    world.put(OWNER, "pin", b"first");
    world.run();
    set_clock_back(&mut world, start_s);
    assert_no_hidden_save_settles(&mut world, &snapshot, SECOND);
}

#[test]
fn a_device_that_is_put_back_before_the_new_key_gets_no_hidden_save_acknowledged() {
    let mut world = World::new(1);
    // It reads in place of the second device, which can lose its seat once it notices the snapshot (R15).
    let third = SPARE[0];
    let phone = world.enlist(SECOND, Role::Device, &[third])[0];
    world.propose(SECOND, Operation::AddDevice(phone));
    let all = [&ROSTER[..], &[third]].concat();
    world.only(&all);
    world.run_for(60_000);
    let (snapshot, start_s) = lose_saves(&mut world, &["pin"; 40]);
    let second = world.peers[SECOND].disk.snapshot();
    assert_needs_a_new_key(&mut world, &all);
    world.put(OWNER, "pin", b"first");
    world.run();
    set_clock_back(&mut world, start_s);
    world.peers[SECOND].disk.restore_blocks(&second);
    world.restart(SECOND);
    assert_no_hidden_save_settles(&mut world, &snapshot, third);
}

#[test]
fn no_number_of_sittings_refuses_a_save_if_none_is_lost_or_it_is_conditional() {
    let mut world = World::new(1);
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    for sitting in 0..80 {
        world.put(OWNER, "pin", &bytes(sitting, if sitting % 2 == 0 { 70_000 } else { 1 }));
        world.restart(OWNER);
    }
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.wake(&[OWNER]);
    world.call(OWNER, |node| node.put_if(&"pin".into(), b"new", &[])).unwrap();
    world.put(OWNER, "other", b"plain");
}

/// A guardian has only the first of the lost saves, so no replica ever holds the lost tip.
#[test]
fn a_delete_dismisses_a_lost_save_that_comes_back_without_the_later_ones() {
    for later_sittings in [1, 40] {
        let mut world = World::new(1);
        world.only(&[]);
        let backup = world.peers[OWNER].disk.snapshot();
        let save = world.put(OWNER, "pin", b"old");
        world.wake(&[OWNER, 6]);
        world.only(&[]);
        for _ in 0..later_sittings {
            world.restart(OWNER);
            world.peers[OWNER].clock_s -= 1;
            world.put(OWNER, "later", b"lost");
        }
        world.peers[OWNER].disk.restore_data(&backup);
        world.restart(OWNER);
        wipe_relay(&mut world);
        world.only(&ROSTER[..6]);
        if later_sittings > 32 {
            assert_needs_a_new_key(&mut world, &ROSTER[..6]);
        }
        world.call(OWNER, |node| node.delete(&"pin".into())).unwrap();
        world.run_for(60_000);
        world.only(&ROSTER);
        world.run_for(60_000);
        let journal = world.journal;
        assert!(world.call(SECOND, |node| node.fact_ids(journal)).unwrap().contains(&save.fact));
        let state = if later_sittings > 32 { SaveState::Orphaned } else { SaveState::Acknowledged };
        assert_eq!(world.call(SECOND, |node| node.save_state(&save)), Ok(state));
        assert!(world.settled(SECOND, "pin").is_empty(), "a deleted value is back");
        for device in [OWNER, SECOND] {
            assert!(latest(&mut world, device, "pin").is_empty(), "a deleted value is an orphan");
        }
    }
}

#[test]
fn a_save_from_a_disk_snapshot_is_not_taken_for_a_parked_orphan() {
    let mut world = World::new(1);
    world.only(&[]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    let lost = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"first");
    hit(&mut world, OWNER, RUNS, lost);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["pin"]);
    world.only(&[]);
    assert_a_save_shows_after(&mut world, &snapshot);
}

#[test]
fn a_save_from_a_removed_devices_snapshot_is_not_taken_for_the_orphan_that_was_replaced() {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    let snapshot = world.peers[SECOND].disk.snapshot();
    world.put(SECOND, "pin", b"orphan");
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.only(&ROSTER);
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    world.put(SECOND, "pin", b"first");
    world.run();
    world.only(&[]);
    world.peers[SECOND].disk.restore_blocks(&snapshot);
    world.restart(SECOND);
    world.put(SECOND, "pin", b"second");
    world.only(&ROSTER);
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run_for(60_000);
    assert_eq!(latest(&mut world, SECOND, "pin"), [&b"first"[..], b"second"]);
}

/// The first chunks of `hit` are lost, and another fork of their log has those positions.
fn with_lost_chunks_in_a_fork() -> World {
    let mut world = World::new(1);
    world.only(&[]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "other", &bytes(1, 400_000));
    world.only(&ROSTER);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&snapshot);
    world.restart(OWNER);
    world.put(OWNER, "hit", &bytes(2, 150_000));
    world.put(OWNER, "sound", &bytes(3, 150_000));
    hit(&mut world, OWNER, RUNS, 0);
    world.only(&ROSTER);
    world.run_for(60_000);
    world
}

#[test]
fn a_parked_value_takes_no_chunk_from_another_fork_of_its_log() {
    let mut world = with_lost_chunks_in_a_fork();
    assert!(latest(&mut world, OWNER, "sound") == [bytes(3, 150_000)]);
    assert!(latest(&mut world, OWNER, "hit").is_empty(), "it shows bytes that nobody saved");
}

#[test]
fn a_lost_save_is_counted_though_a_fork_has_its_positions() {
    let mut world = with_lost_chunks_in_a_fork();
    assert!(world.status(OWNER).lost_facts > 0, "the loss is not counted");
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["sound"]);
    assert!(world.status(OWNER).lost_facts > 0, "keeping an orphan hides the loss");
    world.propose(OWNER, Operation::ReplaceKey);
    world.run_for(60_000);
    assert!(world.status(OWNER).lost_facts > 0, "a new key hides the loss");
}

/// Five notes are acknowledged, and the owner is then put back to before them.
fn before_an_acknowledged_fork() -> (World, Snapshot) {
    let mut world = World::new(1);
    world.only(&[]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    (0..5).for_each(|_| _ = world.put(OWNER, "other", b"fork"));
    world.only(&ROSTER);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&snapshot);
    world.restart(OWNER);
    (world, snapshot)
}

/// A repair that costs nothing. The owner then keeps its seat when it meets a fork of its earlier logs.
fn repair_and_fetch(world: &mut World) {
    let disk = &world.peers[OWNER].disk;
    disk.rot(disk.snapshot().rows().position(|(key, _)| key[5] == RUNS).unwrap() as u64).unwrap();
    world.scrub(OWNER);
    world.wake(&[OWNER]);
    world.only(&[]);
}

#[test]
fn a_delete_dismisses_a_lost_save_though_a_fork_has_its_position() {
    let (mut world, before) = before_an_acknowledged_fork();
    let save = world.put(OWNER, "pin", b"old");
    let after = world.peers[OWNER].disk.snapshot();
    world.peers[OWNER].disk.restore_data(&before);
    world.restart(OWNER);
    world.only(&ROSTER);
    assert_eq!(latest(&mut world, OWNER, "other"), [b"fork"]);
    world.put(OWNER, "later", b"any");
    world.call(OWNER, |node| node.delete(&"pin".into())).unwrap();
    world.run_for(60_000);
    world.peers[OWNER].disk.restore_data(&after);
    world.restart(OWNER);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(SECOND, save));
    assert!(world.settled(SECOND, "pin").is_empty(), "a deleted value is back");
}

#[test]
fn a_pending_save_keeps_its_second_copy_though_a_fork_has_settled_its_position() {
    let (mut world, _) = before_an_acknowledged_fork();
    let save = world.put(OWNER, "hit", b"pending");
    repair_and_fetch(&mut world);
    assert_eq!(latest(&mut world, OWNER, "other"), [b"fork"]);
    wipe_relay(&mut world);
    let number = world.peers[OWNER].disk.snapshot().rows().position(|(key, row)| {
        tap::run_in_row(key, row).is_some_and(|run| run.facts == [save.fact])
    });
    world.peers[OWNER].disk.rot(number.unwrap() as u64).unwrap();
    world.scrub(OWNER);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.settled(SECOND, "hit"), [b"pending"]);
}

#[test]
fn a_phone_that_is_behind_calls_no_save_acknowledged_for_a_forks_sake() {
    let (mut world, _) = before_an_acknowledged_fork();
    let save = world.put(OWNER, "pin", b"pending");
    let backup = world.peers[OWNER].disk.snapshot();
    repair_and_fetch(&mut world);
    assert_eq!(latest(&mut world, OWNER, "other"), [b"fork"]);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    assert_ne!(world.call(OWNER, |node| node.save_state(&save)), Ok(SaveState::Acknowledged));
}

#[test]
fn a_parked_write_replaces_none_in_another_fork() {
    let mut world = World::new(1);
    world.only(&[]);
    let lost = put_one_to_hit(&mut world);
    let snapshot = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "other", b"any");
    world.put(OWNER, "pin", b"first");
    world.wake(&[OWNER]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&snapshot);
    world.restart(OWNER);
    world.put(OWNER, "pin", b"second");
    repair_and_fetch(&mut world);
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, lost);
    world.only(&ROSTER);
    world.run_for(60_000);
    let shown = BTreeSet::from_iter(latest(&mut world, OWNER, "pin"));
    assert_eq!(shown, [b"first".to_vec(), b"second".to_vec()].into());
    assert_eq!(world.call(OWNER, |node| node.last_orphan(&"pin".into())), Err(Error::Conflict));
}
