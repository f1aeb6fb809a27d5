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
    let rows = world.peers[OWNER].disk.snapshot();
    let found = rows.rows().enumerate().filter(|(_, (key, _))| is_in(key, table)).nth(nth);
    world.peers[OWNER].disk.rot(found.unwrap().0 as u64).unwrap();
    world.scrub(OWNER);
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
