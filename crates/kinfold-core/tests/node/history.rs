//! A start and an idle wake cost the same however long the journal is.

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
    let vault_bytes = |rounds| {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"value");
        world.run();
        rotate_and_save(&mut world, rounds);
        match world.peers[GUARDIAN].disk.vault().load() {
            Ok(VaultContents::Current(blob)) => blob.len(),
            _ => panic!("the guardian has no vault"),
        }
    };
    let added_bytes = vault_bytes(5) - vault_bytes(0);
    assert!(added_bytes < 256, "{added_bytes}");
}
