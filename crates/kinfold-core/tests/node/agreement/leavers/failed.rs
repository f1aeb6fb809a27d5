//! A guardian that drops its copy or has lost its keys is not counted on (R3, R10).

use kinfold_core::*;

use super::{DAY_S, NEWCOMER, agree, agree_alone, propose_holders, resign};
use crate::agreement::closings::with_a_note;
use crate::world::*;

const NEWCOMERS: [usize; 3] = [SPARE[2], SPARE[3], SPARE[4]];
const LEAVERS: [usize; 3] = [4, 5, 6];

fn drop_copy(world: &mut World, phone: usize) {
    let journal = world.journal;
    world.call(phone, |node| node.resign_and_drop(journal)).unwrap();
}

fn put_back(world: &mut World, phone: usize) {
    let backup = world.peers[phone].disk.snapshot();
    world.peers[phone].disk.restore_everything(&backup);
    world.restart(phone);
}

fn trouble_of(world: &mut World, phone: usize) -> Option<Trouble> {
    let key = world.peers[phone].key;
    world.status(OWNER).members.into_iter().find(|it| it.phone == key).unwrap().trouble
}

/// A change that its one newcomer has confirmed, and that nobody has said yes to.
fn confirmed(newcomer: usize) -> (World, OperationId) {
    let mut world = with_a_note();
    let change = propose_holders(&mut world, &[2, 3, 4, 5, newcomer], &[newcomer], &[], 0);
    world.wake(&[OWNER, 2, 3, 4, 5, 6, OWNER, newcomer, 2, 3, 4, 5, 6]);
    (world, change)
}

/// Three newcomers have taken over, and the two guardians who stay sleep.
fn barely_taken_over() -> World {
    let mut world = with_a_note();
    let guardians = [&[2, 3], &NEWCOMERS[..]].concat();
    let change = propose_holders(&mut world, &guardians, &NEWCOMERS, &[], 0);
    world.only(&[&[OWNER], &NEWCOMERS[..]].concat());
    agree_alone(&mut world, &LEAVERS);
    world.wake(&[&NEWCOMERS[..], &LEAVERS, &[OWNER]].concat());
    assert!(world.done(OWNER, change));
    world
}

#[test]
fn a_guardian_that_is_to_drop_its_copy_vouches_in_no_receipt_and_no_closing() {
    for rotates in [false, true] {
        let mut world = with_a_note();
        if rotates {
            world.propose(OWNER, Operation::Rotate);
            world.wake(&[OWNER, 2, 3, 4, 2]);
        }
        drop_copy(&mut world, 3);
        let save = world.put(OWNER, "later", b"precious");
        world.wake(&[OWNER, 3, OWNER, 2, 4, 2, 4, OWNER]);
        assert_eq!(world.status(3).facts, 0);
        assert!(!world.acked(OWNER, save), "{rotates}");
        world.wake(&[5, 2, 4, 5, OWNER]);
        assert!(world.acked(OWNER, save));
    }
}

#[test]
fn a_newcomer_that_is_to_drop_its_copy_completes_no_change() {
    let mut world = with_a_note();
    let guardians = [&[2, 3], &NEWCOMERS[..]].concat();
    let change = propose_holders(&mut world, &guardians, &NEWCOMERS, &[], 0);
    world.only(&[&[OWNER], &NEWCOMERS[..]].concat());
    agree_alone(&mut world, &LEAVERS);
    drop_copy(&mut world, NEWCOMER);
    world.wake(&[&NEWCOMERS[..], &[OWNER]].concat());
    assert_eq!(trouble_of(&mut world, NEWCOMER), Some(Trouble::Resigned));
    assert_eq!(world.status(NEWCOMER).facts, 0);
    assert!(!world.done(OWNER, change));
    world.wake(&[2, OWNER]);
    assert!(world.done(OWNER, change));
}

#[test]
fn leavers_count_no_guardian_that_has_failed_since_it_took_over() {
    for (fail, leavers_sleep) in itertools::iproduct!([drop_copy, put_back], [false, true]) {
        let mut world = barely_taken_over();
        fail(&mut world, NEWCOMER);
        world.wake(&[NEWCOMER]);
        if !leavers_sleep {
            world.wake(&LEAVERS);
        }
        let facts_after_a_month = |world: &mut World| {
            world.pass(31 * DAY_S);
            world.wake(&LEAVERS);
            LEAVERS.map(|it| world.status(it).facts)
        };
        assert_eq!(facts_after_a_month(&mut world), [1; 3], "{leavers_sleep}");
        world.wake(&[2, 4, 5, 6]);
        assert_eq!(world.status(4).facts, 1, "the 30 days begin again");
        assert_eq!(facts_after_a_month(&mut world), [0; 3]);
    }
}

#[test]
fn a_newcomer_that_is_to_drop_its_copy_has_the_change_refused_first() {
    for newcomer in [NEWCOMER, 6] {
        let (mut world, change) = confirmed(newcomer);
        drop_copy(&mut world, newcomer);
        world.wake(&[newcomer, OWNER]);
        agree(&mut world, &[2, 3, 4, 5]);
        assert!(matches!(world.operation(OWNER, change), OperationState::Refused(_)));
        world.wake(&[newcomer]);
        assert_eq!(world.status(newcomer).facts, 0);
    }
}

#[test]
fn a_newcomer_that_has_left_before_the_change_came_still_has_it_refused() {
    for (newcomer, drops) in itertools::iproduct!([NEWCOMER, 6], [1, 2]) {
        let mut world = with_a_note();
        world.only(&[]);
        let change = propose_holders(&mut world, &[2, 3, 4, 5, newcomer], &[newcomer], &[], 0);
        (0..drops).for_each(|_| drop_copy(&mut world, newcomer));
        world.wake(&[newcomer]);
        world.restart(newcomer);
        world.wake(&[OWNER, 2, 3, 4, 5, newcomer].repeat(6));
        let state = world.operation(OWNER, change);
        assert!(
            matches!(&state, OperationState::Refused(why) if why.contains("resigned")),
            "{state:?}"
        );

        let change = propose_holders(&mut world, &[2, 3, 4, 5, newcomer], &[newcomer], &[], 0);
        agree(&mut world, &[2, 3, 4, 5, newcomer]);
        assert!(world.done(OWNER, change));
    }
}

#[test]
fn so_does_one_that_has_accepted_a_new_invitation_since() {
    for role in [Role::Guardian, Role::Friend] {
        let mut world = with_a_note();
        world.only(&[]);
        let change = propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
        drop_copy(&mut world, NEWCOMER);
        world.wake(&[NEWCOMER]);
        world.enlist(OWNER, role, &[NEWCOMER]);
        world.wake(&[OWNER, 2, 3, 4, 5, NEWCOMER].repeat(6));
        let state = world.operation(OWNER, change);
        assert!(
            matches!(&state, OperationState::Refused(why) if why.contains("resigned")),
            "{role:?}: {state:?}"
        );
    }
}

#[test]
fn a_newcomer_that_has_left_asks_for_changes_only_while_its_acceptance_can_be_used() {
    let mut world = with_a_note();
    world.enlist(OWNER, Role::Guardian, &[NEWCOMER]);
    drop_copy(&mut world, NEWCOMER);
    world.wake(&[NEWCOMER]);
    for (days, asks) in [(59, true), (2, false)] {
        world.only(&[]);
        world.pass(days * DAY_S);
        world.frames.clear();
        world.wake(&[NEWCOMER]);
        assert_eq!(!world.frames.is_empty(), asks);
    }
}

#[test]
fn a_founding_guardian_that_drops_its_seat_before_its_first_wake_says_so() {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    drop_copy(&mut world, 6);
    world.wake(&[6, OWNER, 6, OWNER]);
    assert_eq!(trouble_of(&mut world, 6), Some(Trouble::Resigned));
    assert_eq!(world.status(6).phase, Phase::Removed);
}

#[test]
fn a_relay_of_the_guardians_own_app_does_not_count_as_telling_the_owner() {
    let mut world = World::unfounded(2, |_| {});
    let relays = world.peers[OWNER].config.relays.clone();
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        config.relays = vec![relays[usize::from(phone == 2)].clone()];
        config.direct = Direct::Never;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.put(OWNER, "note", b"precious");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    drop_copy(&mut world, 2);
    world.hold_frames(PHONES);
    world.set_online(2, true);
    world.run_for(3_000);
    assert_eq!(world.status(2).facts, 1);
    world.release_frames();
    world.run();
    assert_eq!(world.status(2).facts, 0);
    world.wake(&[OWNER]);
    assert_eq!(trouble_of(&mut world, 2), Some(Trouble::Resigned));
}

#[test]
fn guardians_that_hear_of_a_failed_newcomer_start_no_change_though_the_proposer_sleeps() {
    for (fail, approvers) in itertools::iproduct!([drop_copy, resign, put_back], [0, 2]) {
        let (mut world, change) = confirmed(NEWCOMER);
        world.approve_all(&GUARDIANS);
        world.wake(&GUARDIANS[..approvers]);
        fail(&mut world, NEWCOMER);
        world.wake(&[NEWCOMER]);
        world.only(&GUARDIANS);
        assert_eq!(world.status(2).epoch, Some(0));
        world.only(&ROSTER);
        let state = world.operation(OWNER, change);
        assert!(matches!(state, OperationState::Refused(why) if why.contains("phone-9")));
    }
}

#[test]
fn a_change_that_a_guardian_has_accepted_wins_and_its_dropping_newcomer_then_says_so() {
    let (mut world, change) = confirmed(NEWCOMER);
    world.approve_all(&GUARDIANS);
    world.wake(&[2, 3, 4]);
    drop_copy(&mut world, NEWCOMER);
    world.wake(&[NEWCOMER]);
    world.only(&[4, 5, 6]);
    world.wake(&[NEWCOMER, 2, 3, OWNER]);
    assert!(world.done(OWNER, change));
    assert_eq!(trouble_of(&mut world, NEWCOMER), Some(Trouble::Resigned));
    assert_eq!(world.status(NEWCOMER).facts, 0);
}
