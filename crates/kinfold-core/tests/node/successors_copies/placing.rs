//! Copies that stand beside other values, or do not fit.

use super::*;

/// Gives each of `keys` `count` concurrent values, which a device saves after as many snapshots.
fn with_values(keys: &[&str], count: u8) -> World {
    let mut world = World::new(0);
    world.only(&[]);
    let snapshot = world.peers[SECOND].disk.snapshot();
    for round in 0..count {
        world.peers[SECOND].disk.restore_blocks(&snapshot);
        world.restart(SECOND);
        for (index, key) in keys.iter().enumerate() {
            let is_large = index > 0 && usize::from(round) % (index + 1) == 0;
            world.put(SECOND, key, &bytes(round, if is_large { 140_000 } else { 5 }));
        }
        world.only(&[OWNER, SECOND]);
        world.only(&[]);
    }
    meet(&mut world, &GUARDIANS, &[OWNER]);
    world
}

#[test]
fn concurrent_values_keep_their_order_and_those_past_eight_become_orphans() {
    let keys = ["a", "b", "c", "d"];
    let mut world = with_values(&keys, 10);
    let before = keys.map(|key| world.get(OWNER, key, Scope::Latest).unwrap());
    assert!(before.iter().all(|it| it.len() == 10));
    succeed(&mut world);
    for (key, before) in keys.iter().zip(&before) {
        let rest = world.call(OWNER, |node| node.orphans_of(&(*key).into())).unwrap();
        assert_eq!(rest.len(), 2, "{key}");
        assert!(world.get(OWNER, key, Scope::Latest).unwrap() == before[..8], "{key}");
        world.call(OWNER, |node| node.keep_orphan(&rest[0])).unwrap();
        assert!(before[8..].contains(&world.get(OWNER, key, Scope::Latest).unwrap()[0]));
    }
}

#[test]
fn any_number_of_passes_put_a_copy_beside_a_newer_save() {
    let mut world = World::new(0);
    world.only(&[]);
    succeed(&mut world);
    for round in 0..40 {
        if round % 3 == 0 {
            world.put(OWNER, "list", b"successor");
        }
        world.put(SECOND, "list", &[round]);
        acknowledge_seconds(&mut world);
        assert_eq!(world.call(OWNER, |node| node.succeed(false)).unwrap().copied, 1);
        let mut values = world.get(OWNER, "list", Scope::Latest).unwrap();
        values.sort();
        assert_eq!(values, [&[round][..], b"successor"]);
    }
    world.put(OWNER, "photo", &bytes(1, 100_000));
}

#[test]
fn a_copy_that_does_not_fit_takes_no_room() {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = 1 << 20);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 600_000));
    world.put(SECOND, "photo", &bytes(2, 600_000));
    succeed(&mut world);
    join(&mut world);
    assert!(matches!(world.call(SECOND, |node| node.succeed(true)), Err(Error::Full { .. })));
    assert!(world.status(SECOND).bytes < 650_000);
}
