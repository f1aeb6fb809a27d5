//! A model check of a no against a deletion that is still being asked for (R17, R18), on real nodes.
//!
//! The first device has asked. The second says no in one wake, and then sleeps. That comes in every
//! order with the yeses and another commit, and the guardians' people say yes to all that follows.

use itertools::Itertools;
use kinfold_core::*;

use super::YES;
use crate::deletion::pass_days;
use crate::world::*;

const AWAKE: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The guardians say yes to what they have been asked, and commit what they can.
    Yes,
    /// The first device wakes, and may propose again.
    Wake,
    Cancel,
    CancelTwice,
    /// The second device objects to the question, or cancels if it is shown none.
    Object,
    /// It proposes a rotation.
    Rotate,
    /// The first device proposes to remove it,
    Remove,
    /// or to cancel, and then asks for the deletion once more.
    AskAgain,
}

use Step::*;

fn say_yes(world: &mut World, phones: &[usize]) {
    world.only(phones);
    world.approve_all(&YES);
    world.run_for(60_000);
}

fn take(world: &mut World, step: Step) {
    let operations = match step {
        Yes => return say_yes(world, &GUARDIANS),
        Wake => return world.wake(&[OWNER]),
        Cancel => vec![Operation::CancelDeletion],
        CancelTwice => vec![Operation::CancelDeletion, Operation::CancelDeletion],
        Object => match world.call(SECOND, Node::questions).unwrap().first() {
            Some(asked) => world.call(SECOND, |it| it.object(asked.id)).map(|_| vec![]).unwrap(),
            None => vec![Operation::CancelDeletion],
        },
        Rotate => vec![Operation::Rotate],
        Remove => vec![Operation::RemoveDevice(world.peers[SECOND].key)],
        AskAgain => vec![Operation::CancelDeletion, Operation::Delete],
    };
    let device = if matches!(step, Remove | AskAgain) { OWNER } else { SECOND };
    for operation in operations {
        // It may have heard of its removal, or of a deletion that waits.
        _ = world.call(device, |node| node.propose(operation));
    }
    world.wake(&[device]);
}

fn check(steps: &[Step]) {
    let mut world = World::new(1);
    world.propose(OWNER, Operation::Delete);
    world.only(&ROSTER);
    for step in steps {
        world.only(&[]);
        take(&mut world, *step);
    }
    (0..2).for_each(|_| say_yes(&mut world, &AWAKE));
    // Only a request that was made after the no may outlast it.
    let is_asked_after =
        steps.iter().rfind(|it| matches!(it, Cancel | CancelTwice | Object | AskAgain));
    if is_asked_after == Some(&AskAgain) && world.status(2).deleting_s.is_some() {
        return;
    }
    assert_eq!(world.status(2).deleting_s, None, "the deletion outlasts the no: {steps:?}");

    // The no has been carried out, so it stops no later deletion, even once its device is back.
    world.propose(OWNER, Operation::Delete);
    say_yes(&mut world, &AWAKE);
    [0, 31].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert_eq!(world.status(2).phase, Phase::Deleted, "the no comes back: {steps:?}");
}

fn check_orders(no: Step, others: &[Step]) {
    let steps = [others, &[no]].concat();
    steps.iter().copied().permutations(steps.len()).for_each(|order| check(&order));
}

#[test]
fn a_no_ends_an_earlier_request_in_any_order_and_no_later_one() {
    for (no, other) in [(Cancel, Remove), (CancelTwice, Rotate), (Object, Rotate)] {
        check_orders(no, &[Yes, other]);
    }
}

#[test]
#[ignore = "wider bounds"]
fn the_same_for_each_no_with_each_commit_and_another_wake() {
    for no in [Cancel, CancelTwice, Object] {
        for other in [Rotate, Remove, AskAgain] {
            check_orders(no, &[Yes, Wake, other]);
        }
    }
}
