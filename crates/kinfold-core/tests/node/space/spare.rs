//! A model check of deletes that go straight into the spare log (R16), on real nodes.
//!
//! An offline device makes every sequence of puts and deletes in a journal that is over half full.
//! Meanwhile the other device puts one of the keys, and may take the holders' last room.

use itertools::Itertools;
use kinfold_core::*;

use crate::deletion::pass_days;
use crate::world::*;

const QUOTA_BYTES: u64 = 100_000;
const KEYS: [&str; 2] = ["both", "note"];

/// A key, and whether it is put.
type Write = (&'static str, bool);

/// The value of the put at `index`, which a full journal has no room for.
fn value(index: usize) -> Vec<u8> {
    bytes(index as u8, 5_000)
}

fn check(writes: &[Write], is_filled: bool) {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(SECOND, "album", &bytes(9, 55_000));
    KEYS.into_iter().for_each(|key| _ = world.put(OWNER, key, b"old"));
    world.run();
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    let mut saves = Vec::new();
    for (index, &(key, is_put)) in writes.iter().enumerate() {
        saves.push(match is_put {
            true => world.put(SECOND, key, &value(index)),
            false => world.call(SECOND, |node| node.delete(&key.into())).unwrap(),
        });
        let shown = world.get(SECOND, key, Scope::Latest).unwrap();
        assert!(shown == is_put.then(|| value(index)).as_slice(), "{writes:?}");
    }
    // With larger quotas, one device can fill the holders, and the other repeats no delete.
    world.set_quota(&[OWNER, SECOND], 2 * QUOTA_BYTES);
    if is_filled {
        // The album then uses up its device's allotment.
        world.set_quota(&super::HOLDERS, QUOTA_BYTES / 2);
    }
    world.put(OWNER, "both", b"unseen");
    world.put(OWNER, "other", &bytes(8, if is_filled { 55_000 } else { 1 }));
    world.run();
    pass_days(&mut world, 0, &ROSTER);

    let fitting = writes.iter().take_while(|(_, is_put)| !(is_filled && *is_put)).count();
    for (index, save) in saves.into_iter().enumerate() {
        let is_held = world.fact_ids(2).contains(&save.fact);
        assert_eq!(world.acked(SECOND, save), is_held, "the state is untrue: {writes:?}");
        assert!(is_held || index >= fitting, "a write waits for a later one: {writes:?}");
        assert!(!is_held || index < fitting, "a write passes a pending save: {writes:?}");
    }
    for key in KEYS {
        let mut expected = match writes[..fitting].iter().rposition(|write| write.0 == key) {
            Some(last) => Vec::from_iter(writes[last].1.then(|| value(last))),
            None => Vec::from_iter((key == "note").then(|| b"old".to_vec())),
        };
        expected.extend((key == "both").then(|| b"unseen".to_vec()));
        let settled = world.settled(OWNER, key);
        assert!(settled.iter().sorted().eq(expected.iter().sorted()), "{key}: {writes:?}");
    }
}

fn check_all(count: usize) {
    let writes = KEYS.into_iter().cartesian_product([false, true]);
    for writes in itertools::repeat_n(writes, count).multi_cartesian_product() {
        [false, true].into_iter().for_each(|is_filled| check(&writes, is_filled));
    }
}

#[test]
fn two_writes_near_the_quota_keep_their_meaning_and_their_order() {
    check_all(2);
}

#[test]
#[ignore = "wider bounds"]
fn four_writes_near_the_quota_keep_their_meaning_and_their_order() {
    check_all(4);
}
