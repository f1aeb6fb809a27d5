//! A start, a wake, an epoch and the vault cost the same however long the journal is.

use kinfold_core::*;

use crate::world::*;

const GUARDIAN: usize = GUARDIANS[0];

fn rotate_and_save(world: &mut World, rounds: usize) {
    for _ in 0..rounds {
        let rotation = world.propose(OWNER, Operation::Rotate);
        world.run();
        let save = world.put(OWNER, "note", b"value");
        world.run();
        assert!(world.done(OWNER, rotation) && world.acked(OWNER, save));
    }
    world.only(&[]);
}

/// After a reboot, which empties the vault's log.
pub fn vault_bytes(world: &World, phone: usize) -> usize {
    let disk = world.peers[phone].disk.snapshot().to_disk();
    let now = Time { boot: Boot { id: u64::MAX, up_ms: 0 }, ..Time::default() };
    let node = Node::open_phone(disk.store(), disk.vault(), Config::default(), [1; 32], now, false);
    node.and_then(Node::close).unwrap();
    match disk.vault().load() {
        Ok(VaultContents::Current(blob)) => blob.len(),
        _ => panic!("the phone has no vault"),
    }
}

#[test]
fn an_idle_wake_reads_no_row_of_the_history() {
    let mut world = World::new(1);
    rotate_and_save(&mut world, 3);
    // All but the node's own rows, whose keys start with the number 0.
    let mut store = world.peers[GUARDIAN].disk.store();
    store.delete(&[0, 0, 0, 0, 1], &[u8::MAX]).unwrap();
    store.commit().unwrap();
    world.restart(GUARDIAN);
    world.only(&[GUARDIAN]);
    assert_eq!(world.peers[GUARDIAN].failures, []);
    assert_eq!(world.call(GUARDIAN, |node| Ok(node.is_caught_up())), Ok(true));
}

#[test]
fn rotations_leave_only_the_last_closing_in_the_vault() {
    let after = |rounds| {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"value");
        world.run();
        rotate_and_save(&mut world, rounds);
        vault_bytes(&world, GUARDIAN)
    };
    let added_bytes = after(5) - after(0);
    assert!(added_bytes < 256, "{added_bytes}");
}

/// Gives the owner's device a new key `count` times. Each seat writes in both lanes.
fn replace_keys(world: &mut World, count: usize) {
    for _ in 0..count {
        let replacement = world.propose(OWNER, Operation::ReplaceKey);
        world.run();
        let saves = [1, 70_000].map(|length| world.put(OWNER, "note", &bytes(1, length)));
        world.run();
        assert!(world.done(OWNER, replacement) && saves.iter().all(|it| world.acked(OWNER, *it)));
    }
}

#[test]
fn an_epoch_and_the_vault_do_not_grow_with_replaced_keys() {
    let mut world = World::new(1);
    let [young, old] = [2, 20].map(|replacements| {
        world.only(&ROSTER);
        replace_keys(&mut world, replacements);
        rotate_and_save(&mut world, 1);
        let before = world.counters(GUARDIAN);
        world.only(&ROSTER);
        rotate_and_save(&mut world, 4);
        let after = world.counters(GUARDIAN);
        let vaults = [GUARDIAN, OWNER].map(|phone| vault_bytes(&world, phone) as u64);
        let [held, received] =
            [after.held_bytes - before.held_bytes, after.bytes_received - before.bytes_received];
        [held, received, vaults[0], vaults[1]]
    });
    // A device's vault also lists its latest operations.
    for (index, slack) in [young[0] / 20, young[1] / 20, 16, 1200].into_iter().enumerate() {
        assert!(old[index] <= young[index] + slack, "{young:?} and then {old:?}");
    }
}

#[test]
fn a_device_that_slept_through_a_base_does_not_send_the_retired_logs_again() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 1_000_000));
    world.run();
    world.only(&[OWNER, 2, 3, 4]);
    replace_keys(&mut world, 2);
    let save = world.put(SECOND, "letter", &bytes(2, 100_000));
    let before = world.counters(SECOND).bytes_sent;
    world.wake(&[SECOND, 2, 3, 4, SECOND]);
    assert!(world.acked(SECOND, save));
    assert!(world.counters(SECOND).bytes_sent - before < 300_000);
}

#[test]
fn a_guardian_whose_folder_is_wiped_fetches_the_retired_logs_again() {
    let mut world = World::new(1);
    world.put(OWNER, "diary", b"mine");
    replace_keys(&mut world, 3);
    rotate_and_save(&mut world, 1);
    world.peers[GUARDIAN].disk.wipe();
    world.restart(GUARDIAN);
    assert_eq!(world.view(GUARDIAN).err(), Some(Error::Busy(Busy::CatchingUp)));
    world.only(&ROSTER);
    world.assert_equal(&ROSTER);
}
