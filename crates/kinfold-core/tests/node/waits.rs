//! Waits count time that has surely passed, whatever is done to the wall clocks.

use kinfold_core::limits::GRACE_S;
use kinfold_core::*;

use crate::world::*;

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;
const YEAR_S: i64 = 365 * DAY_S as i64;
const NEW: usize = SPARE[0];
const YES: [usize; 3] = [2, 3, 4];

/// A recovery with a wait of two days, whose yeses are given under clocks that are `clock_s` ahead.
fn waiting_recovery(clock_s: i64) -> (World, OperationId) {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * DAY_S);
    set_clocks(&mut world, clock_s);
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    world.only(&[2, 3, 4, NEW]);
    let recovery = world.recover(NEW, &YES);
    world.run();
    (world, recovery)
}

fn set_clocks(world: &mut World, clock_s: i64) {
    world.peers.iter_mut().for_each(|peer| peer.clock_s = clock_s);
}

/// Lets `seconds` pass, and then starts the app of each of `phones` anew.
fn wake_after(world: &mut World, seconds: u64, phones: &[usize]) {
    world.only(&[]);
    world.pass(seconds);
    phones.iter().for_each(|phone| world.restart(*phone));
    world.only(phones);
}

#[test]
fn setting_the_clocks_neither_ends_nor_prolongs_the_wait_of_a_recovery() {
    for (before_s, after_s) in [(-YEAR_S, 0), (0, YEAR_S), (YEAR_S, 0), (0, -YEAR_S)] {
        let (mut world, recovery) = waiting_recovery(before_s);
        set_clocks(&mut world, after_s);
        wake_after(&mut world, 47 * HOUR_S, &[2, 3, 4, NEW]);
        assert!(!world.done(NEW, recovery));
        let Answer::Waiting(until_s) = world.call(2, Node::questions).unwrap()[0].answer else {
            panic!("the yes is no longer held back");
        };
        let due_s = (1_800_000_000 + 2 * DAY_S).saturating_add_signed(after_s);
        assert!(until_s.abs_diff(due_s) < 120, "it is shown by the clock as that is now");
        wake_after(&mut world, HOUR_S, &[2, 3, 4, NEW]);
        assert!(world.done(NEW, recovery));
    }
}

#[test]
fn a_wait_ends_on_phones_that_wake_briefly_and_reboot_after_each_wake() {
    for step_s in [0, YEAR_S, -YEAR_S] {
        let (mut world, recovery) = waiting_recovery(0);
        for wake in 1..=4 {
            assert!(!world.done(NEW, recovery));
            world.only(&[]);
            set_clocks(&mut world, step_s * wake);
            world.reboot(&YES, 12 * HOUR_S + 1);
            world.only(&[2, 3, 4, NEW]);
        }
        assert!(world.done(NEW, recovery));
    }
}

#[test]
fn a_reboot_loses_only_the_time_since_the_last_wake() {
    let (mut world, recovery) = waiting_recovery(0);
    wake_after(&mut world, 40 * HOUR_S, &YES);
    world.only(&[]);
    world.pass(10 * DAY_S);
    world.reboot(&YES, 7 * HOUR_S);
    world.only(&[2, 3, 4, NEW]);
    assert!(!world.done(NEW, recovery), "only the wall clock says that those days passed");
    wake_after(&mut world, HOUR_S + 60, &[2, 3, 4, NEW]);
    assert!(world.done(NEW, recovery));
}

#[test]
fn setting_the_clocks_ends_no_leavers_wait_and_no_compaction() {
    let leave = |world: &mut World| {
        // Guardian 6 never takes over.
        world.only(&[OWNER, 2, 3, 4, 5, NEW]);
        crate::agreement::change_guardians(world, &[3, 4, 5, 6], &[NEW]);
        world.run();
        world.pass_a_week();
        world.approve_all(&YES);
    };
    let compact = |world: &mut World| {
        world.propose(OWNER, Operation::Compact);
        world.run();
        world.approve_all(&YES);
    };
    let starts: [&dyn Fn(&mut World); 2] = [&leave, &compact];
    for (start, clock_s) in starts.into_iter().flat_map(|it| [(it, YEAR_S), (it, -YEAR_S)]) {
        let mut world = World::new(1);
        world.put(OWNER, "photo", &bytes(1, 200_000));
        world.put(OWNER, "photo", b"small");
        world.run();
        start(&mut world);
        world.run();
        set_clocks(&mut world, clock_s);
        wake_after(&mut world, GRACE_S - HOUR_S, &[OWNER, SECOND, 2, 3, 4, 5]);
        assert!(world.status(2).bytes > 200_000);
        wake_after(&mut world, HOUR_S, &[OWNER, SECOND, 2, 3, 4, 5]);
        assert!(world.status(2).bytes < 100_000);
    }
}

#[test]
fn a_leaver_that_is_seated_again_waits_afresh_when_it_leaves_again() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.run();
    // Guardian 6 sleeps throughout, so no leaver is ever relieved by all.
    let awake = [OWNER, 2, 3, 4, 5, NEW];
    let replace = |world: &mut World, newcomer, days| {
        wake_after(world, days * DAY_S, &awake);
        crate::agreement::change_guardians(world, &[3, 4, 5, 6], &[newcomer]);
        world.run();
        (0..2).for_each(|_| world.pass_a_week());
        world.approve_all(&[3, 4, 5]);
        world.run();
    };
    replace(&mut world, NEW, 0);
    replace(&mut world, 2, 1);
    replace(&mut world, NEW, 40);
    assert_eq!(world.status(OWNER).epoch, Some(3));
    wake_after(&mut world, GRACE_S - HOUR_S, &awake);
    assert!(world.status(2).bytes > 200_000);
    wake_after(&mut world, HOUR_S, &awake);
    assert!(world.status(2).bytes < 100_000);
}
