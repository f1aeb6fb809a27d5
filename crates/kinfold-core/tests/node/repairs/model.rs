//! R14 on real nodes, for every three pending writes of two keys, and damage to both copies of each.
//! Once the orphans are kept, each key ends as the writes that were not hit leave it, or as all do if a peer had them.

use std::collections::BTreeMap;

use itertools::iproduct;

use super::{RUNS, hit, meet_and_keep};
use crate::world::*;

/// A key, and whether it is put or deleted.
const WRITES: [(&str, bool); 3] = [("one", true), ("one", false), ("two", true)];

fn check(writes: [(&str, bool); 3], damaged: usize, has_left: bool) {
    let mut world = World::new(1);
    world.put(OWNER, "one", b"old");
    world.run();
    world.only(&[]);
    let mut values = BTreeMap::from([("one", vec![b"old".to_vec()]), ("two", Vec::new())]);
    for (index, (key, puts)) in writes.into_iter().enumerate() {
        let value = vec![index as u8];
        match puts {
            true => _ = world.put(OWNER, key, &value),
            false => _ = world.call(OWNER, |node| node.delete(&key.into())).unwrap(),
        }
        if has_left || index != damaged {
            values.insert(key, Vec::from_iter(puts.then_some(value)));
        }
    }
    if has_left {
        world.wake(&[OWNER]);
        world.only(&[]);
    }
    hit(&mut world, OWNER, RUNS, 1 + damaged);
    let kept = meet_and_keep(&mut world, &ROSTER);
    assert!(!has_left || kept.is_empty());
    for (phone, (key, expected)) in iproduct!([OWNER, SECOND], &values) {
        assert_eq!(world.settled(phone, key), *expected, "{writes:?} {damaged} {has_left}");
    }
}

#[test]
fn damage_to_a_pending_write_costs_only_that_write() {
    for (first, second, third, damaged) in iproduct!(WRITES, WRITES, WRITES, 0..3) {
        check([first, second, third], damaged, false);
    }
}

#[test]
#[ignore = "wider bounds"]
fn damage_to_a_pending_write_that_a_mailbox_has_costs_nothing() {
    for (first, second, third, damaged) in iproduct!(WRITES, WRITES, WRITES, 0..3) {
        check([first, second, third], damaged, true);
    }
}
