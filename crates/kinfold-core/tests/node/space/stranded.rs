//! Settled chunks whose value never came take no quota for good (R16).

use kinfold_core::*;

use super::{QUOTA_BYTES, space};
use crate::deletion::pass_days;
use crate::world::*;

/// The first device has lost its data folder amid the upload of a film.
fn with_half_a_film() -> World {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(OWNER, "photo", &bytes(1, 70_000));
    world.run();
    world.only(&[OWNER]);
    world.put(OWNER, "film", &bytes(2, 900_000));
    while world.counters(PHONES).held_bytes < 400_000 {
        world.run_frames(1);
    }
    world.vanish(OWNER);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    pass_days(&mut world, 0, &GUARDIANS);
    assert!((300_000..900_000).contains(&world.status(2).bytes));
    world
}

fn assert_film_fits(world: &mut World, device: usize) {
    world.restart(device);
    assert!((70_000..150_000).contains(&space(world, device).used_bytes));
    let film = world.put(device, "film", &bytes(3, 850_000));
    world.run_for(60_000);
    assert!(world.acked(device, film));
    assert!(world.settled(device, "photo") == [bytes(1, 70_000)]);
}

#[test]
fn half_a_film_leaves_the_quota_after_a_recovery() {
    let mut world = with_half_a_film();
    world.recover(SPARE[0], &[2, 3, 4]);
    pass_days(&mut world, 0, &[SPARE[0], 2, 3, 4]);
    assert_film_fits(&mut world, SPARE[0]);
}

#[test]
fn a_device_whose_allotment_holds_half_a_film_is_told_to_replace_its_key() {
    for has_saved_since in [false, true] {
        let mut world = with_half_a_film();
        pass_days(&mut world, 0, &ROSTER);
        if has_saved_since {
            world.put(OWNER, "scan", &bytes(4, 70_000));
        }
        let refusal = world.call(OWNER, |node| node.put(&"film".into(), &bytes(3, 850_000)));
        assert!(refusal.unwrap_err().to_string().contains("replace its key"));
        world.propose(OWNER, Operation::ReplaceKey);
        pass_days(&mut world, 0, &ROSTER);
        assert_film_fits(&mut world, OWNER);
    }
}
