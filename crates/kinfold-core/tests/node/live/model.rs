//! R5 on real nodes, in every order of two writes of one key, the end of a seat and the wakes
//! between them. A settled put is a value unless a settled write's author had been shown it.

use itertools::Itertools;
use kinfold_core::*;

use super::{OTHERS, large_saves_stay_pending, saves};
use crate::world::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    SecondPuts,
    SecondWakes,
    SeatEnds,
    OwnerWakes,
    OwnerWrites,
}

const STEPS: [Step; 5] =
    [Step::SecondPuts, Step::SecondWakes, Step::SeatEnds, Step::OwnerWakes, Step::OwnerWrites];

/// Returns whether the owner replaced an orphan that settled later.
fn check(steps: &[Step], end: fn(&World) -> (usize, Operation), deletes: bool) -> bool {
    let mut world = World::new(1);
    large_saves_stay_pending(&mut world, true);
    let (proposer, operation) = end(&world);
    world.only(&[proposer]);
    world.propose(proposer, operation);
    world.run();
    let (mut puts, mut shown, mut had_orphan) = (Vec::new(), Vec::new(), false);
    for step in steps {
        world.only(&[]);
        match step {
            Step::SecondWakes => world.wake(&[SECOND]),
            Step::OwnerWakes => world.wake(&[OWNER]),
            Step::SeatEnds => world.only(&GUARDIANS),
            Step::SecondPuts => {
                let read = saves(&mut world, SECOND, "key");
                // It is refused once the phone knows of its removal.
                let put = world.call(SECOND, |node| node.put(&"key".into(), &bytes(1, 70_000)));
                shown.extend(put.iter().map(|put| (*put, read.clone())));
                puts.extend(put);
            }
            Step::OwnerWrites => {
                had_orphan = world.status(OWNER).orphaned_saves > 0;
                let read = saves(&mut world, OWNER, "key");
                let write = world.call(OWNER, |node| match deletes {
                    true => node.delete_if(&"key".into(), &read),
                    false => node.put_if(&"key".into(), b"owner", &read),
                });
                shown.push((write.clone().unwrap(), read));
                puts.extend(write.ok().filter(|_| !deletes));
            }
        }
    }
    world.only(&[]);
    large_saves_stay_pending(&mut world, false);
    world.only(&OTHERS);
    world.only(&ROSTER);
    shown.retain(|(write, _)| world.acked(OWNER, *write));
    let has_all_settled = shown.len() == 2;
    puts.retain(|put| world.acked(OWNER, *put) && !shown.iter().any(|(_, it)| it.contains(put)));
    let values = |world: &mut World, phone| {
        let versions = world.call(phone, |node| node.get(&"key".into(), Scope::Settled)).unwrap();
        Vec::from_iter(versions.iter().map(|version| version.save))
    };
    let owners = values(&mut world, OWNER);
    assert!(owners.iter().sorted().eq(puts.iter().sorted()), "{steps:?}: {owners:?} for {puts:?}");
    if world.status(SECOND).phase == Phase::Active {
        assert!(has_all_settled, "{steps:?}");
        assert_eq!(values(&mut world, SECOND), owners, "{steps:?}");
    }
    had_orphan && has_all_settled
}

/// Returns in how many orders the owner replaced an orphan that settled later.
fn check_every_order(end: fn(&World) -> (usize, Operation), deletes: bool) -> usize {
    STEPS.into_iter().permutations(STEPS.len()).filter(|steps| check(steps, end, deletes)).count()
}

#[test]
fn a_put_across_a_new_key_replaces_what_it_was_shown() {
    assert!(check_every_order(|_| (SECOND, Operation::ReplaceKey), false) > 0);
}

#[test]
fn a_delete_across_a_new_key_replaces_what_it_was_shown() {
    assert!(check_every_order(|_| (SECOND, Operation::ReplaceKey), true) > 0);
}

#[test]
fn a_put_across_a_removal_replaces_what_it_was_shown_and_settles_no_orphan() {
    let removal = |world: &World| (OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    assert_eq!(check_every_order(removal, false), 0);
}
