//! A snapshot of the whole disk saves at positions that a write has dismissed (R5).

use super::*;

/// The owner saves each of `keys` in a sitting of its own, loses those saves, and writes `pin`.
/// Returns its disk from before all that, and sets its clock back to that time.
fn lose_saves_and_write(world: &mut World, keys: &[&str]) -> Snapshot {
    world.only(&[]);
    let (snapshot, start_s) = (world.peers[OWNER].disk.snapshot(), world.now_ms() / 1000);
    for key in keys {
        world.put(OWNER, key, b"lost");
        world.restart(OWNER);
    }
    world.peers[OWNER].disk.restore_data(&snapshot);
    world.restart(OWNER);
    world.wake(&[OWNER]);
    world.put(OWNER, "pin", b"first");
    world.only(&ROSTER);
    world.only(&[]);
    world.peers[OWNER].clock_s = start_s as i64 - (world.now_ms() / 1000) as i64;
    snapshot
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
fn past_32_lost_sittings_the_clock_tells_a_snapshots_save_apart() {
    for clock_s in [1, -86_400] {
        let mut world = World::new(1);
        let snapshot = lose_saves_and_write(&mut world, &["pin"; 40]);
        world.peers[OWNER].clock_s += clock_s;
        assert_a_save_shows_after(&mut world, &snapshot);
    }
}

#[test]
#[should_panic = "an acknowledged value is hidden"]
fn known_issue_past_32_lost_sittings_a_snapshots_save_shows_though_its_clock_repeats_their_time() {
    let mut world = World::new(1);
    let snapshot = lose_saves_and_write(&mut world, &["pin"; 40]);
    assert_a_save_shows_after(&mut world, &snapshot);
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
        world.call(OWNER, |node| node.delete(&"pin".into())).unwrap();
        world.run_for(60_000);
        world.only(&ROSTER);
        world.run_for(60_000);
        assert!(world.acked(SECOND, save));
        assert!(world.settled(SECOND, "pin").is_empty(), "a deleted value is back");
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
#[should_panic = "the loss is not counted"]
fn known_issue_a_lost_save_is_counted_though_a_fork_has_its_positions() {
    assert!(with_lost_chunks_in_a_fork().status(OWNER).lost_facts > 0, "the loss is not counted");
}
