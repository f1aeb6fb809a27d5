//! What a metered device says while large values wait.

use kinfold_core::*;

use crate::world::*;

const PHOTO_BYTES: usize = 2_000_000;

fn meter(world: &mut World, phone: usize, metered: bool) {
    world.peers[phone].node.as_mut().unwrap().set_metered(metered);
}

#[test]
fn a_metered_device_says_that_its_values_may_be_outdated_until_the_large_ones_have_come() {
    let mut world = World::new(2);
    let is_flagged = |world: &mut World| {
        let versions = world.call(SECOND, |node| node.get(&"photo".into(), Scope::Latest)).unwrap();
        assert_eq!(world.status(SECOND).large_values_wait, versions[0].may_be_outdated);
        let key = BackupKey::generate(&mut crypto::Rng::new([1; 32]));
        let backup = world.call(SECOND, |node| node.begin_backup(&key, &[])).unwrap();
        assert_eq!(backup.summary().may_be_outdated, versions[0].may_be_outdated);
        versions[0].may_be_outdated
    };
    meter(&mut world, SECOND, true);
    world.put(OWNER, "photo", b"old");
    world.run();
    assert!(!is_flagged(&mut world));
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.set_online(SECOND, false);
    world.restart(SECOND);
    assert!(is_flagged(&mut world));
    world.wake(&[SECOND]);
    assert!(!is_flagged(&mut world));
    assert_eq!(world.settled(SECOND, "photo"), [bytes(1, PHOTO_BYTES)]);
}

#[test]
fn a_metered_recovery_says_what_it_waits_for() {
    let (mut world, new) = (World::new(2), SPARE[0]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    meter(&mut world, new, true);
    let recovery = world.recover(new, &[2, 3, 4]);
    world.run();
    let busy = world.get(new, "photo", Scope::Latest).unwrap_err();
    assert!(busy.to_string().contains("waits for an unmetered link"), "{busy}");
    assert!(world.counters(new).bytes_received < 200_000);
    meter(&mut world, new, false);
    world.run();
    assert!(world.done(new, recovery));
}
