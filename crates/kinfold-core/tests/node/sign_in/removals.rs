//! A look-up doubts a key from when its removal is proposed until that has ended.

use super::*;

const THIRD: usize = SPARE[0];

/// The number of commits and of keys, and whether the look-up says that a key is being dropped.
fn found(world: &mut World) -> (u64, usize, bool) {
    let LookedUp { key_set, doubts, .. } = look_up(world, None);
    let is_dropping = doubts.iter().any(|it| it.contains("drops a device's key"));
    (key_set.epoch, key_set.keys.len(), is_dropping)
}

/// `device` proposes `first`, which three guardians approve. Only then does the owner propose `late`, and sleep.
fn lose_an_epoch(
    world: &mut World,
    (device, first): (usize, Operation),
    late: Operation,
) -> OperationId {
    world.only(&[]);
    world.propose(device, first);
    world.wake(&[device, 2, 3, 4]);
    let late = world.propose(OWNER, late);
    world.wake(&[OWNER]);
    world.only(&GUARDIANS);
    late
}

fn removal_of(world: &World, phone: usize) -> Operation {
    Operation::RemoveDevice(world.peers[phone].key)
}

fn addition(world: &mut World, by: usize) -> Operation {
    Operation::AddDevice(world.enlist(by, Role::Device, &[THIRD])[0])
}

#[test]
fn a_removal_is_doubted_until_it_is_committed_whatever_wins_before_it() {
    for device in [SECOND, OWNER] {
        for (first, keys) in
            [(Some(Operation::Rotate), 2), (Some(Operation::ReplaceKey), 2), (None, 3)]
        {
            let mut world = World::new(2);
            let first = first.unwrap_or_else(|| addition(&mut world, device));
            let (late, what) = (removal_of(&world, SECOND), format!("{first:?} by {device}"));
            let removal = lose_an_epoch(&mut world, (device, first), late);
            RELAYS.into_iter().for_each(|relay| world.restart(relay));
            assert_eq!(found(&mut world), (1, keys, true), "{what}");

            // It is proposed again, and commits while the owner sleeps.
            world.wake(&[OWNER]);
            world.only(&GUARDIANS);
            assert_eq!(found(&mut world), (2, keys - 1, false), "{what}");
            world.only(&ROSTER);
            assert!(world.done(OWNER, removal));
        }
    }
}

#[test]
fn a_removal_that_is_cancelled_after_it_has_lost_an_epoch_is_doubted_no_more() {
    for first in [(SECOND, Operation::Rotate), (OWNER, Operation::ReplaceKey)] {
        let mut world = World::new(2);
        let late = removal_of(&world, SECOND);
        let removal = lose_an_epoch(&mut world, first, late);
        world.call(OWNER, |node| node.cancel(removal)).unwrap();
        assert_eq!(found(&mut world), (1, 2, true));
        world.wake(&[OWNER]);
        assert_eq!(found(&mut world), (1, 2, false));
    }
}

#[test]
fn a_phone_that_is_added_before_its_bar_is_doubted() {
    let mut world = World::new(2);
    let (first, late) = (addition(&mut world, SECOND), removal_of(&world, THIRD));
    lose_an_epoch(&mut world, (SECOND, first), late);
    assert_eq!(found(&mut world), (1, 3, true));
}

#[test]
fn a_new_key_that_has_lost_an_epoch_is_doubted_until_it_is_committed() {
    let mut world = World::new(2);
    lose_an_epoch(&mut world, (SECOND, Operation::Rotate), Operation::ReplaceKey);
    assert_eq!(found(&mut world), (1, 2, true));
    world.wake(&[OWNER]);
    world.only(&GUARDIANS);
    assert_eq!(found(&mut world), (2, 2, false));
}

#[test]
fn the_second_of_two_removals_is_doubted_once_the_first_is_committed() {
    let mut world = World::new(2);
    let third = addition(&mut world, OWNER);
    commit(&mut world, third);
    let (first, late) = (removal_of(&world, SECOND), removal_of(&world, THIRD));
    lose_an_epoch(&mut world, (OWNER, first), late);
    assert_eq!(found(&mut world), (2, 2, true));
}

#[test]
fn a_phone_that_is_added_again_while_its_remover_sleeps_is_not_doubted() {
    let mut world = World::new(2);
    let third = addition(&mut world, OWNER);
    commit(&mut world, third);
    world.only(&[OWNER]);
    world.propose(OWNER, removal_of(&world, THIRD));
    world.run();
    world.only(&[&ROSTER[1..], &[THIRD]].concat());
    let again = addition(&mut world, SECOND);
    world.propose(SECOND, again);
    world.run();
    assert_eq!(found(&mut world), (3, 3, false));
}
