//! R14 and R5 on real nodes, for every write of a key that follows a parked one. Damage may park
//! that write too. The key ends as it would if neither had been parked.

use itertools::iproduct;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Later {
    Nothing,
    Put,
    PutIfNew,
    Delete,
}

const LATER: [Later; 4] = [Later::Nothing, Later::Put, Later::PutIfNew, Later::Delete];

/// Saves a value that is to be hit, and returns its place among the rows of runs.
fn put_one_to_hit(world: &mut World) -> usize {
    let runs = |world: &World| {
        let rows = world.peers[OWNER].disk.snapshot();
        Vec::from_iter(rows.rows().filter(|it| it.0[5] == RUNS).map(|it| it.0.to_vec()))
    };
    let before = runs(world);
    world.put(OWNER, "hit", b"lost");
    runs(world).iter().position(|row| !before.contains(row)).unwrap()
}

/// `between` other saves come before each write, so that either log may be the longer.
fn check(later: Later, is_parked_too: bool, between: [usize; 2], bytes_each: usize) {
    let (mut world, key) = (World::new(1), Key::from("note"));
    let [first, second] = [1, 2].map(|seed| bytes(seed, bytes_each));
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    (0..between[0]).for_each(|_| _ = world.put(OWNER, "early", b"kept"));
    world.put(OWNER, "note", &first);
    hit(&mut world, OWNER, RUNS, row);
    world.wake(&[OWNER]);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    (0..between[1]).for_each(|_| _ = world.put(OWNER, "late", b"kept"));
    let expected = match later {
        Later::Nothing => Ok(vec![first]),
        Later::Put => world.call(OWNER, |node| node.put(&key, &second)).map(|_| vec![second]),
        Later::PutIfNew => {
            world.call(OWNER, |node| node.put_if(&key, &second, &[])).map(|_| vec![first, second])
        }
        Later::Delete => world.call(OWNER, |node| node.delete(&key)).map(|_| Vec::new()),
    };
    if is_parked_too {
        hit(&mut world, OWNER, RUNS, row);
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    let expected = BTreeSet::from_iter(expected.unwrap());
    for phone in [OWNER, SECOND] {
        let shown = BTreeSet::from_iter(world.settled(phone, "note"));
        assert!(shown == expected, "{later:?} {is_parked_too} {between:?}: {}", shown.len());
        let others = ["early", "late"].map(|key| world.settled(phone, key).len());
        assert_eq!(others, between.map(|count| count.min(1)));
    }
}

#[test]
fn a_second_repair_changes_nothing_about_which_write_replaces_a_parked_one() {
    for (later, is_parked_too, between) in iproduct!(LATER, [false, true], [[2, 0], [0, 2]]) {
        check(later, is_parked_too, between, 8);
    }
}

#[test]
#[ignore = "wider bounds"]
fn nor_do_the_lengths_of_the_logs_or_of_the_values() {
    for (later, twice, early, late, bytes) in
        iproduct!(LATER, [false, true], 0..3, 0..3, [8, 100_000])
    {
        check(later, twice, [early, late], bytes);
    }
}

#[test]
fn a_second_repair_earlier_in_the_same_log_keeps_the_later_writes() {
    let mut world = World::new(1);
    world.only(&[]);
    let earlier = put_one_to_hit(&mut world);
    for key in ["first", "second", "pin", "secret"] {
        world.put(OWNER, key, b"old");
    }
    let later = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"new");
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    world.put(OWNER, "note", b"kept");
    hit(&mut world, OWNER, RUNS, later);
    // The rows that the first repair has parked come before those of the journal.
    hit(&mut world, OWNER, RUNS, 3 + earlier);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).lost_facts, 2);
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    assert!(world.settled(OWNER, "secret").is_empty());
}
