//! The removal of a device waits for nothing that was queued before it.

use kinfold_core::limits::{DEVICE_PROPOSALS_MAX, OPERATIONS_MAX};
use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

fn remove(world: &mut World, phone: usize) -> OperationId {
    world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key))
}

#[test]
fn a_removal_passes_an_unanswered_question_and_a_full_queue() {
    let asks: [&dyn Fn(&mut World) -> OperationId; 2] =
        [&|world| world.propose(OWNER, Operation::Compact), &|world| {
            change_guardians(world, &GUARDIANS[1..], &[SPARE[0]])
        }];
    for ask in asks {
        let mut world = World::new(1);
        let asked = ask(&mut world);
        world.run();
        let rest: Vec<_> =
            (1..OPERATIONS_MAX).map(|_| world.propose(OWNER, Operation::Rotate)).collect();
        let removal = remove(&mut world, SECOND);
        world.run();
        assert!(world.done(OWNER, removal));
        assert_eq!(
            (world.status(2).epoch.unwrap(), world.status(SECOND).phase),
            (1, Phase::Removed)
        );

        world.approve_all(&GUARDIANS);
        world.run_for(60_000);
        assert!(world.done(OWNER, asked) && rest.iter().all(|id| world.done(OWNER, *id)));
    }
}

#[test]
fn cancelled_questions_leave_room_for_a_removal() {
    let mut world = World::new(1);
    for _ in 0..2 * DEVICE_PROPOSALS_MAX {
        let change = change_guardians(&mut world, &GUARDIANS, &[]);
        world.run();
        world.call(OWNER, |node| node.cancel(change)).unwrap();
    }
    let removal = remove(&mut world, SECOND);
    world.run();
    assert!(world.done(OWNER, removal));
}

#[test]
fn a_removal_that_loses_to_the_guardian_change_that_it_passed_is_made_again() {
    let mut world = World::new(1);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.only(&[]);
    world.only(&[OWNER]);
    world.set_online(PHONES, false);
    world.only(&[OWNER, 6]);
    let removal = remove(&mut world, SECOND);
    world.run();
    world.only(&[2, 3, 4]);
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert_eq!(world.status(2).epoch.unwrap(), 1);
    world.only(&[OWNER, 2, 3, 4]);
    assert!(world.done(OWNER, change) && world.done(OWNER, removal));
}

#[test]
fn a_removal_takes_the_adding_of_its_device_along() {
    let mut world = World::new(1);
    let phone = world.enlist(OWNER, Role::Device, &[SPARE[0]])[0];
    let compaction = world.propose(OWNER, Operation::Compact);
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    remove(&mut world, SPARE[0]);
    world.run();
    assert!(matches!(world.operation(OWNER, addition), OperationState::Refused(_)));
    world.call(OWNER, |node| node.cancel(compaction)).unwrap();
    world.run();

    world.only(&[OWNER]);
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    world.propose(OWNER, Operation::Compact);
    world.run();
    let removal = remove(&mut world, SPARE[0]);
    world.only(&ROSTER);
    assert!(world.done(OWNER, addition));
    assert!(world.done(OWNER, removal));
    assert!(world.status(2).members.iter().all(|member| member.phone != phone));
}
