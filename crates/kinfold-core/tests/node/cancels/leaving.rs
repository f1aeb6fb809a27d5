//! A model check of a cancel whose device then loses its seat (R17), on real nodes.
//!
//! A compaction waits in a journal that is too full for devices to cancel it by themselves. The second
//! device cancels before each guardian's wake of the agreement on its removal, or on a recovery.
//! The guardians say yes to any release.

use kinfold_core::*;

use super::{YES, compacting};
use crate::consent::say_second_yeses;
use crate::deletion::pass_days;
use crate::world::*;

/// Returns whether the cancel was passed on while its device had a seat.
fn check(recovers: bool, wakes_before: usize) -> bool {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 150_000);
    compacting(&mut world);
    pass_days(&mut world, 50, &ROSTER);
    world.only(&[]);
    let device = if recovers { SPARE[0] } else { OWNER };
    if recovers {
        world.recover(device, &YES);
    } else {
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    }
    world.wake(&[device]);
    YES.iter().cycle().take(wakes_before).for_each(|guardian| world.wake(&[*guardian]));
    world.propose(SECOND, Operation::CancelCompactions);
    world.wake(&[SECOND]);
    let is_passed_on = world.status(SECOND).phase == Phase::Active;

    let (awake, case) = ([device, 2, 3, 4], (recovers, wakes_before));
    let mut is_kept_after = |days: &[u64]| {
        for days in days {
            pass_days(&mut world, *days, &awake);
            say_second_yeses(&mut world);
        }
        world.get(device, "photo", Scope::History).unwrap().contains(&bytes(1, 100_000))
    };
    assert_eq!(is_kept_after(&[0, 0, 31, 8, 50]), is_passed_on, "{case:?}");
    assert!(!is_kept_after(&[8, 22, 91]), "a removed device holds later waits back: {case:?}");
    is_passed_on
}

#[test]
fn a_cancel_that_was_passed_on_outlasts_its_seat_and_stops_no_later_compaction() {
    for recovers in [false, true] {
        let in_time = (0..10).take_while(|wakes| check(recovers, *wakes)).count();
        assert!((3..10).contains(&in_time), "{in_time}");
    }
}

#[test]
fn a_cancel_is_carried_out_after_two_recoveries_in_a_row() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 150_000);
    compacting(&mut world);
    pass_days(&mut world, 50, &ROSTER);
    world.only(&[]);
    world.recover(SPARE[0], &YES);
    world.wake(&[SPARE[0], 2, 3, 4, 2]);
    world.propose(SECOND, Operation::CancelCompactions);
    world.wake(&[SECOND]);
    assert_eq!(world.status(SECOND).phase, Phase::Active);
    pass_days(&mut world, 0, &YES);
    world.recover(SPARE[1], &YES);
    [0, 0, 31, 8, 50]
        .into_iter()
        .for_each(|days| pass_days(&mut world, days, &[SPARE[1], 2, 3, 4]));
    assert_eq!(world.call(2, Node::questions).unwrap(), []);
    assert!(world.get(SPARE[1], "photo", Scope::History).unwrap().contains(&bytes(1, 100_000)));
}

#[test]
fn it_also_ends_the_request_for_a_compaction_or_deletion_that_was_queued_by_then() {
    let asked = [Operation::Compact, Operation::Delete];
    for (asked, is_proposed) in asked.iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = World::new(1);
        world.set_online(OWNER, is_proposed);
        let request = world.propose(OWNER, asked.clone());
        world.run();
        world.only(&[]);
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.wake(&[OWNER, 2, 3, 4]);
        world.propose(SECOND, Operation::CancelCompactions);
        world.wake(&[SECOND]);
        pass_days(&mut world, 0, &[OWNER, 2, 3, 4]);
        assert!(matches!(world.operation(OWNER, request), OperationState::Refused(_)));
        let later = world.propose(OWNER, asked.clone());
        world.run();
        assert!(matches!(world.operation(OWNER, later), OperationState::Proposed(_)));
    }
}
