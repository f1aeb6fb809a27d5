//! Copies that arrive when the device that had replaced their originals is gone.

use super::*;

fn set_metered(world: &mut World, phone: usize, is_metered: bool) {
    world.peers[phone].node.as_mut().unwrap().set_metered(is_metered);
}

#[test]
fn stale_copies_end_though_no_device_of_the_former_identity_is_left() {
    const NEW: usize = SPARE[5];
    for is_copier_lost in [false, true] {
        let mut world = World::new(0);
        let keys = Vec::from_iter((0..40).map(|it| it.to_string()));
        keys.iter().for_each(|key| _ = world.put(OWNER, key, b"old"));
        world.put(OWNER, "secret", b"old");
        world.run();
        world.only(&[]);
        // These are large, so that the second device sees no copy of them.
        keys.iter().for_each(|key| _ = world.put(OWNER, key, &bytes(1, 70_000)));
        delete(&mut world, OWNER, "secret");
        world.put(SECOND, "list", b"only here");
        succeed(&mut world);
        found(&mut world);
        set_metered(&mut world, SECOND, true);
        wake(&mut world, &[OWNER, SECOND]);
        assert_eq!(world.call(SECOND, |node| node.succeed(true)).unwrap().copied, 42);
        wake(&mut world, &[SECOND]);

        let last = if is_copier_lost { NEW } else { SECOND };
        if is_copier_lost {
            world.recover(NEW, &NEXT[..3]);
        }
        set_metered(&mut world, last, false);
        wake(&mut world, &[last]);
        assert!(keys.iter().all(|key| world.settled(last, key) == [bytes(1, 70_000)]));
        assert!(world.settled(last, "secret").is_empty());
        assert_eq!(world.settled(last, "list"), [b"only here"]);
    }
}

#[test]
fn a_history_that_fills_several_lists_is_listed_whole() {
    let mut world = World::new(0);
    world.put(OWNER, "secret", b"old");
    world.run();
    world.only(&[]);
    (0..15).for_each(|_| save_often(&mut world));
    delete(&mut world, OWNER, "secret");
    succeed(&mut world);
    found(&mut world);
    set_metered(&mut world, SECOND, true);
    wake(&mut world, &[OWNER, SECOND]);
    assert_eq!(world.call(SECOND, |node| node.succeed(true)).unwrap().copied, 1);
    set_metered(&mut world, SECOND, false);
    wake(&mut world, &[SECOND]);
    assert!(world.settled(SECOND, "secret").is_empty());
}

#[test]
fn a_pass_holds_little_more_than_a_name_of_each_replaced_save() {
    const SAVES: u64 = 100_000;
    let mut world = World::new(0);
    world.only(&[]);
    let puts =
        |node: &mut Node| (0..1000).try_for_each(|_| node.put(&"busy".into(), b"").map(drop));
    (0..SAVES / 1000).for_each(|_| world.call(OWNER, puts).unwrap());
    let peak_bytes = allocation_counter::measure(|| succeed(&mut world)).bytes_max;
    assert!(peak_bytes < 100 * SAVES, "{peak_bytes}");
}
