//! What must have happened before a wait is over, a consent is done, or a change is cancelled.

use super::*;

#[test]
fn a_guardians_old_and_new_seats_count_once_towards_the_end_of_a_wait() {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::DeleteFinally);
    world.only(&[]);
    [2, 3].into_iter().for_each(|fast| world.peers[fast].slept_s += 31 * 24 * 3600);
    pass_days(&mut world, 0, &ALONE);
    world.enlist(OWNER, Role::Guardian, &[2]);
    deal(&mut world, OWNER);
    pass_days(&mut world, 1, &ALONE);
    assert_eq!(world.status(4).phase, Phase::Active);
    pass_days(&mut world, 30, &ALONE);
    assert_eq!(world.status(4).phase, Phase::Deleted);
}

#[test]
fn a_second_devices_final_deletion_is_done_only_once_its_consent_has_left() {
    for is_online in [false, true] {
        let mut world = founded(&[SECOND]);
        agree(&mut world, OWNER, Operation::DeleteFinally);
        world.set_online(SECOND, is_online);
        let joined = world.propose(SECOND, Operation::DeleteFinally);
        world.set_online(SECOND, true);
        while !world.done(SECOND, joined) {
            world.run_frames(1);
        }
        world.hold_frames(SECOND);
        world.vanish(SECOND);
        pass_days(&mut world, 31, &GUARDIANS);
        assert_eq!(world.status(2).phase, Phase::Deleted);
    }
}

#[test]
fn guardians_are_not_left_asked_about_a_cancelled_change() {
    for is_followed in [false, true] {
        let mut world = founded(&[]);
        let holders = Holders { wait_s: 3600, ..world.call(OWNER, Node::holders).unwrap() };
        let change = world.propose(OWNER, Operation::SetHolders(holders));
        world.run_for(60_000);
        assert_eq!(world.call(2, Node::questions).unwrap().len(), 1);
        world.only(&[]);
        world.call(OWNER, |node| node.cancel(change)).unwrap();
        let next = is_followed.then(|| world.propose(OWNER, Operation::Delete));
        pass_days(&mut world, 0, &ALONE);
        let asked = world.call(2, Node::questions).unwrap().into_iter().map(|it| it.subject);
        assert_eq!(Vec::from_iter(asked), Vec::from_iter(next.map(|_| Subject::Deletion)));
    }
}

#[test]
fn a_removal_withdraws_an_addition_that_is_queued_or_has_lost_its_epoch() {
    for has_lost in [false, true] {
        let mut world = founded(&[SECOND]);
        world.only(&[]);
        if has_lost {
            world.propose(SECOND, Operation::Rotate);
            world.wake(&[SECOND, 2, 3, 4]);
        }
        let phone = world.enlist(OWNER, Role::Device, &[THIEFS])[0];
        let addition = world.propose(OWNER, Operation::AddDevice(phone));
        world.wake(if has_lost { &[OWNER, 2, 3, 4, 2] } else { &[] });
        let removal = world.propose(OWNER, Operation::RemoveDevice(phone));
        pass_days(&mut world, 0, &ALONE);
        assert!(matches!(world.operation(OWNER, addition), OperationState::Refused(_)));
        assert!(world.done(OWNER, removal));
        assert_eq!(world.status(2).epoch, Some(u64::from(has_lost) + 1));
    }
}
