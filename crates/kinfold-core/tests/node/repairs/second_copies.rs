//! A pending run of the main lane is on the disk twice, and one copy mends the other (R14).

use super::*;

/// The row that lists the second copies has a shorter key than they do.
fn is_in(key: &[u8], table: u8) -> bool {
    key[5] == table && (table != SECOND_COPIES || key.len() > 6 + size_of::<JournalId>())
}

fn second_copies(world: &World) -> usize {
    world.peers[OWNER].disk.snapshot().rows().filter(|(key, _)| is_in(key, SECOND_COPIES)).count()
}

/// Damages the `nth` row of `table` alone, and has the owner find that.
fn hit_one(world: &mut World, table: u8, nth: usize) {
    hit_one_of(world, OWNER, table, nth);
}

fn hit_one_of(world: &mut World, phone: usize, table: u8, nth: usize) {
    let rows = world.peers[phone].disk.snapshot();
    let found = rows.rows().enumerate().filter(|(_, (key, _))| is_in(key, table)).nth(nth);
    world.peers[phone].disk.rot(found.unwrap().0 as u64).unwrap();
    world.scrub(phone);
}

fn three_pending() -> (World, [Head; 3]) {
    let mut world = World::new(1);
    world.only(&[]);
    let saves = ["one", "two", "three"].map(|key| world.put(OWNER, key, key.as_bytes()));
    (world, saves)
}

#[test]
fn one_copy_after_the_other_can_rot_and_every_save_is_acknowledged() {
    for (nth, tables) in itertools::iproduct!(0..3, [[RUNS, SECOND_COPIES], [SECOND_COPIES, RUNS]])
    {
        let (mut world, saves) = three_pending();
        for table in [tables, tables].concat() {
            hit_one(&mut world, table, nth);
            assert_eq!((counts(&mut world, OWNER), second_copies(&world)), ((3, 0, 0), 3));
            assert_eq!(latest(&mut world, OWNER, "two"), [b"two"], "it needs no peer");
        }
        world.only(&ROSTER);
        assert!(saves.into_iter().all(|save| world.acked(OWNER, save)));
        assert_eq!((counts(&mut world, OWNER), second_copies(&world)), ((0, 0, 0), 0));
        assert_eq!(world.status(2).facts, 3, "nothing was saved again");
    }
}

#[test]
fn a_mended_run_waits_for_the_acknowledged_one_that_was_hit_with_it() {
    let mut world = World::new(1);
    world.put(OWNER, "old", b"acknowledged");
    world.run();
    world.only(&[]);
    let save = world.put(OWNER, "note", b"pending");
    let rows = world.peers[OWNER].disk.snapshot();
    for (number, _) in (0..).zip(rows.rows()).filter(|(_, (key, _))| key[4] > 0) {
        world.peers[OWNER].disk.rot(number).unwrap();
    }
    world.scrub(OWNER);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_save_takes_one_commit_and_a_large_value_no_second_copy() {
    let mut world = World::new(1);
    world.only(&[]);
    let before = world.counters(OWNER).store_commits;
    world.put(OWNER, "note", b"small");
    world.put(OWNER, "film", &bytes(1, 200_000));
    assert_eq!((world.counters(OWNER).store_commits - before, second_copies(&world)), (2, 1));
}

#[test]
fn a_second_copy_is_written_again_though_the_store_cannot_say_what_it_lost() {
    let (mut world, saves) = three_pending();
    // The row in which a move lists what it has left out. Without it, any row may be missing.
    let (disk, cut) = (&world.peers[OWNER].disk, [0, 0, 0, 0, 0, 41, 0]);
    let mut store = disk.store();
    store.put(&cut, &[0]).and_then(|()| store.commit()).unwrap();
    disk.rot(disk.snapshot().rows().position(|(key, _)| key == cut).unwrap() as u64).unwrap();
    hit_one(&mut world, SECOND_COPIES, 0);
    world.only(&[OWNER]);
    assert_eq!(second_copies(&world), 3);
    wipe_relay(&mut world);
    hit_one(&mut world, RUNS, 0);
    world.only(&ROSTER);
    assert!(saves.into_iter().all(|save| world.acked(OWNER, save)));
}

#[test]
fn pending_runs_that_come_back_get_second_copies_even_after_they_were_reported_as_lost() {
    for is_late in [false, true] {
        let (mut world, _) = three_pending();
        world.only(&[OWNER, 2]);
        world.only(&[]);
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        if is_late {
            wipe_relay(&mut world);
            world.only(&[OWNER, 3]);
            world.run_for(60_000);
            assert_eq!(counts(&mut world, OWNER), (0, 0, 3));
        }
        world.only(&[OWNER, 2]);
        world.run_for(60_000);
        world.only(&[]);
        hit_one(&mut world, RUNS, 0);
        assert_eq!(latest(&mut world, OWNER, "one"), [b"one"], "it needs no peer");
    }
}

#[test]
fn pending_runs_of_a_release_without_second_copies_get_them_in_the_first_wake() {
    let (mut world, _) = three_pending();
    let mut store = world.peers[OWNER].disk.store();
    store.delete(&[0, 0, 0, 0, 0, SECOND_COPIES], &[0, 0, 0, 0, 0, SECOND_COPIES + 1]).unwrap();
    store.commit().unwrap();
    world.restart(OWNER);
    assert_eq!(second_copies(&world), 0, "opening needs no room");
    world.only(&[OWNER]);
    world.run_for(60_000);
    assert_eq!(second_copies(&world), 3);
}

/// Saves large values, then a small one that names them, and so gives the next none to name.
fn large_values_and_a_run_that_names_them() -> (World, usize) {
    let mut world = World::with_an_earlier_device(1);
    world.only(&[]);
    for (seed, key) in (1..).zip(["first", "secret", "other"]) {
        world.put(OWNER, key, &bytes(seed, 70_000));
    }
    let naming = runs(&world, OWNER);
    world.put(OWNER, "other", b"small");
    (world, naming)
}

fn assert_secret_is_deleted(world: &mut World) {
    world.only(&ROSTER);
    world.run_for(60_000);
    let orphans = world.call(OWNER, |node| node.orphans_of(&"secret".into())).unwrap();
    assert_eq!(Vec::from_iter(orphans.iter().map(|it| it.bytes)), [None]);
    assert!(latest(world, OWNER, "secret").is_empty());
}

/// The place among the rows of runs of the first that is large.
fn first_chunk(world: &World) -> usize {
    let rows = world.peers[OWNER].disk.snapshot();
    let mut runs = rows.rows().filter(|(key, _)| is_in(key, RUNS));
    runs.position(|(_, row)| row.len() > 60_000).unwrap()
}

/// An acknowledged photo is renamed and gets a caption, and then damage hits a chunk of its new copy.
fn rename_that_lacks_a_chunk() -> (World, Vec<u8>) {
    let (mut world, photo) = (World::new(1), bytes(1, 300_000));
    world.put(OWNER, "old", &photo);
    world.run();
    world.only(&[]);
    let chunk = runs(&world, OWNER);
    let changes = [
        KeyEdit::Put("new".into(), photo.clone()),
        KeyEdit::Put("caption".into(), b"beach".into()),
        KeyEdit::Delete("old".into()),
    ];
    world.call(OWNER, |node| node.apply(&changes, &[])).unwrap();
    hit_one(&mut world, RUNS, chunk);
    (world, photo)
}

#[test]
fn keeping_the_orphans_of_a_rename_that_lacks_a_chunk_leaves_the_old_name() {
    let (mut world, photo) = rename_that_lacks_a_chunk();
    let kept = meet_and_keep(&mut world, &ROSTER);
    assert!(world.settled(SECOND, "old") == [photo], "the photo has no name");
    assert_eq!(kept, ["caption"]);
    assert!(world.status(OWNER).lost_facts > 0);
}

#[test]
fn another_device_that_loses_a_chunk_of_a_batch_shows_the_rest_as_orphans() {
    let (mut world, photo) = (World::new(1), bytes(1, 300_000));
    world.put(OWNER, "old", &photo);
    world.run();
    let chunk = runs(&world, SECOND);
    let changes =
        [KeyEdit::Put("new".into(), photo), KeyEdit::Put("caption".into(), b"beach".into())];
    // The batch travels in one run with its last chunk.
    world.call(OWNER, |node| node.apply(&changes, &[])).unwrap();
    world.run();
    world.only(&[]);
    hit_one_of(&mut world, SECOND, RUNS, chunk);
    let shown = world.call(SECOND, |node| node.list_stale(None, 9)).unwrap();
    assert_eq!(
        (&shown[0].key.name[..], shown[0].versions[0].state),
        ("caption", SaveState::Orphaned)
    );
}

#[test]
fn a_successor_has_the_rest_of_such_a_batch_only_as_orphans() {
    let (mut world, photo) = rename_that_lacks_a_chunk();
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    let orphans = world.call(OWNER, |node| node.orphans(None, 9)).unwrap();
    assert_eq!(Vec::from_iter(orphans.into_iter().map(|it| it.key.name)), ["caption"]);
    assert!(latest(&mut world, OWNER, "old") == [photo]);
}

#[test]
fn a_parked_delete_hides_its_value_though_the_run_that_orders_them_was_mended() {
    let (mut world, naming) = large_values_and_a_run_that_names_them();
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    let chunk = first_chunk(&world);
    hit_one(&mut world, RUNS, chunk);
    assert_secret_is_deleted(&mut world);
    hit_one(&mut world, RUNS, naming - 1);
    assert_secret_is_deleted(&mut world);
}

#[test]
fn a_parked_delete_hides_its_value_though_it_follows_that_only_through_an_earlier_log() {
    let (mut world, naming) = large_values_and_a_run_that_names_them();
    hit_one(&mut world, RUNS, naming);
    world.put(OWNER, "note", b"in a new log");
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    let chunk = first_chunk(&world);
    hit_one(&mut world, RUNS, chunk);
    assert_secret_is_deleted(&mut world);
}

#[test]
fn a_parked_delete_hides_its_value_though_the_run_that_orders_them_is_lost() {
    let (mut world, naming) = large_values_and_a_run_that_names_them();
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    hit(&mut world, OWNER, RUNS, naming);
    let chunk = first_chunk(&world);
    hit_one(&mut world, RUNS, chunk);
    assert_secret_is_deleted(&mut world);
}

/// Among upgraded devices the delete lists the large value, so damage to that one does not park it.
#[test]
fn a_delete_hides_a_parked_value_that_it_has_listed() {
    let mut world = World::new(1);
    world.only(&[]);
    for (seed, key) in (1..).zip(["first", "secret"]) {
        world.put(OWNER, key, &bytes(seed, 70_000));
    }
    let delete = world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    let chunk = first_chunk(&world);
    hit_one(&mut world, RUNS, chunk);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(OWNER, delete) && latest(&mut world, OWNER, "secret").is_empty());
    assert!(world.call(OWNER, |node| node.orphans_of(&"secret".into())).unwrap().is_empty());
}

#[test]
fn a_parked_orphan_comes_before_the_held_one_that_it_replaced_whatever_their_clocks() {
    for old in [b"old".to_vec(), bytes(1, 70_000)] {
        let mut world = World::new(1);
        world.set_online(OWNER, false);
        world.put(OWNER, "note", &old);
        let lost = put_one_to_hit(&mut world);
        world.peers[OWNER].clock_s -= 60;
        let new = world.put(OWNER, "note", b"new");
        hit(&mut world, OWNER, RUNS, lost);
        world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
        world.run();
        world.only(&ROSTER);
        let phone = world.enlist(SECOND, Role::Device, &[OWNER])[0];
        world.propose(SECOND, Operation::AddDevice(phone));
        world.run_for(60_000);
        let orphans = world.call(OWNER, |node| node.orphans_of(&"note".into())).unwrap();
        assert_eq!((orphans.len(), orphans[0].save), (2, new));
    }
}
