//! Copies of copies of a whole home (R15).

use kinfold_core::memory::{Fault, Point};
use kinfold_core::*;

use crate::world::*;

#[test]
fn a_home_that_is_put_back_twice_does_not_get_its_seat_back() {
    let mut world = World::new(1);
    let disk = world.peers[2].disk.clone();
    let fail_second_sync = || {
        let error = DiskError::Failed("power".into());
        disk.set_fault(Some(Fault { point: Point::Sync, after: 1, error, lands: false }));
    };
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"mine");
    world.run();
    // The store has a receipt that the vault lacks.
    fail_second_sync();
    world.peers[2].backs_off = true;
    world.wake(&[2]);
    assert_eq!(world.peers[2].failures.len(), 1);

    // The first time, it dies once its vault has given up the seat.
    disk.restore_everything(&disk.snapshot());
    fail_second_sync();
    let (config, now) = (Config::default(), Time::default());
    assert!(Node::open_phone(disk.store(), disk.vault(), config, [1; 32], now, false).is_err());
    disk.restore_everything(&disk.snapshot());
    world.restart(2);
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}

/// The story of hostile seed 5076769, for each kind of proposal and each step of its agreement.
/// Guardians 2, 3 and 4 work on it while 5 and 6 sleep. Then 2 loses its data folder, 3, 4 and
/// both devices are destroyed, and the relay is wiped. So only a vault may know of the proposal.
#[test]
fn a_vote_does_not_outlive_its_proposal() {
    let [heir, other] = [SPARE[0], SPARE[1]];
    for (kind, wakes) in (0..3).flat_map(|kind| (3..8).map(move |wakes| (kind, wakes))) {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"mine");
        world.run();
        world.only(&[OWNER]);
        match kind {
            0 => _ = world.propose(OWNER, Operation::Rotate),
            1 => _ = world.recover(other, &[2, 3, 4]),
            _ => {
                crate::agreement::change_guardians(&mut world, &GUARDIANS, &[]);
                world.wake(&[OWNER, 2, 3, 4, OWNER]);
                world.only(&[]);
                world.approve_all(&[2, 3, 4]);
            }
        }
        world.wake(&[OWNER]);
        world.wake(&[3, 4, 2, 3, 4, 2, 3][..wakes]);
        world.only(&[]);
        for victim in [2, PHONES] {
            world.peers[victim].disk.wipe();
            world.restart(victim);
        }
        for _ in 0..4 {
            world.wake(&[5, 6, 2]);
        }
        let recovery = world.recover(heir, &[5, 6, 2]);
        world.only(&[2, 5, 6, heir]);
        let state = world.operation(heir, recovery);
        assert!(world.done(heir, recovery), "kind {kind} after {wakes} wakes: {state:?}");
        assert_eq!(world.settled(heir, "note"), [b"mine"]);
    }
}
