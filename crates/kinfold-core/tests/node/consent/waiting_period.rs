//! A recovery's waiting period runs only while the owner can see the request (R12).

use super::*;

const RELAY: usize = PHONES;

/// An identity that waits two days.
fn with_a_wait(relays: usize) -> World {
    let mut world = World::unfounded(relays, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * 24 * 3600);
    world.only(&ALONE);
    world.only(&[]);
    world
}

/// The same, and a thief's request with three yeses that have not left.
fn with_three_yeses(relays: usize) -> World {
    let mut world = with_a_wait(relays);
    world.recover(THIEFS, &YES);
    world
}

fn has_won(world: &mut World, days: u64) -> bool {
    pass_days(world, days, &YES);
    world.status(2).epoch == Some(1)
}

#[test]
fn no_cut_link_starts_the_wait_of_a_request_that_has_not_left() {
    let mut world = with_three_yeses(1);
    let answer = |world: &mut World| world.call(2, Node::questions).unwrap()[0].answer;
    let untimed = answer(&mut world);
    for frames in 0..30 {
        world.set_online(2, true);
        world.run_frames(frames);
        world.hold_frames(2);
        world.run();
        world.vanish(2);
        world.take_frames();
        world.release_frames();
        if answer(&mut world) != untimed {
            world.wake(&[OWNER]);
            return assert_eq!(world.call(OWNER, Node::questions).unwrap().len(), 1);
        }
    }
    panic!("the wait never starts");
}

fn wipe(world: &mut World, relays: &[usize]) {
    world.only(&[]);
    for relay in relays.iter().map(|index| PHONES + index) {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
}

#[test]
fn the_wait_begins_again_if_all_mailboxes_have_lost_the_request() {
    for (wiped, refills) in [(&[0][..], true), (&[1], true), (&[0, 1], true), (&[0, 1], false)] {
        let mut world = with_three_yeses(2);
        assert!(!has_won(&mut world, 0));
        wipe(&mut world, wiped);
        world.wake(if refills { &[OWNER] } else { &[] });
        assert_eq!(has_won(&mut world, 2), wiped.len() == 1, "{wiped:?} {refills}");
        assert!(has_won(&mut world, 2));
    }
}

fn is_asked_again(world: &mut World) -> bool {
    YES.into_iter().all(|guardian| {
        let asked = world.call(guardian, Node::questions).unwrap().remove(0);
        asked.may_be_unseen && asked.answer == Answer::Open
    })
}

#[test]
fn a_mailbox_that_always_forgets_blocks_no_recovery() {
    let mut world = with_three_yeses(1);
    assert!(!has_won(&mut world, 0));
    for asks_again in [false, true] {
        wipe(&mut world, &[0]);
        assert!(!has_won(&mut world, 2));
        assert_eq!(is_asked_again(&mut world), asks_again);
    }
    world.approve_all(&YES);
    for (days, wins) in [(0, false), (1, false), (1, true)] {
        wipe(&mut world, &[0]);
        assert_eq!(has_won(&mut world, days), wins);
    }
}

/// A wait that has begun, and of whose two days `hide` keeps the owner from seeing any.
fn assert_waits_again(relays: usize, hide: impl Fn(&mut World)) {
    let mut world = with_three_yeses(relays);
    assert!(!has_won(&mut world, 0));
    world.only(&[]);
    hide(&mut world);
    assert!(!has_won(&mut world, 0));
    assert!(!has_won(&mut world, 1));
    assert!(has_won(&mut world, 1));
}

#[test]
fn a_yes_to_a_request_that_another_guardian_passed_on_waits_until_a_mailbox_shows_it() {
    let mut world = with_a_wait(1);
    world.recover(THIEFS, &[5]);
    world.wake(&[5, 2, 3, 4]);
    wipe(&mut world, &[0]);
    world.approve_all(&YES);
    assert!(!has_won(&mut world, 2));
    assert!(has_won(&mut world, 2));
}

#[test]
fn neither_a_second_request_nor_a_lost_data_folder_nor_a_refill_hides_a_wipe() {
    let hides: [fn(&mut World); 3] = [
        |world| _ = world.recover(SPARE[1], &YES),
        |world| {
            for guardian in YES {
                world.peers[guardian].disk.wipe();
                world.restart(guardian);
            }
        },
        |world| world.wake(&[5, 6]),
    ];
    for hide in hides {
        assert_waits_again(2, |world| {
            world.wake(&[5]);
            wipe(world, &[0, 1]);
            pass_days(world, 2, &[OWNER]);
            world.only(&[]);
            hide(world);
        });
    }
}

#[test]
fn a_dead_mailbox_does_not_stand_in_for_a_wiped_one() {
    assert_waits_again(2, |world| {
        wipe(world, &[0]);
        world.set_online(RELAY + 1, false);
        pass_days(world, 2, &[OWNER]);
    });
}

#[test]
fn a_wait_stands_still_while_the_only_mailbox_is_down_or_out_of_reach() {
    for restarts in [true, false] {
        assert_waits_again(1, |world| {
            world.set_online(RELAY, false);
            pass_days(world, 9, &[]);
            match restarts {
                true => world.restart(RELAY),
                false => world.wake(&YES),
            }
            world.only(&[]);
            world.set_online(RELAY, true);
        });
    }
}

#[test]
fn a_wait_stands_still_while_all_relays_of_a_service_are_down() {
    for is_down in [false, true] {
        let mut world = crate::cells::unfounded();
        world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * 24 * 3600);
        world.only(&ALONE);
        world.only(&[]);
        world.recover(THIEFS, &YES);
        assert!(!has_won(&mut world, 0));
        world.only(&[]);
        let down = crate::cells::TWINS.into_iter().filter(|_| is_down);
        down.clone().for_each(|relay| world.set_online(relay, false));
        pass_days(&mut world, 2, &[]);
        for relay in down {
            world.restart(relay);
            world.set_online(relay, true);
        }
        assert_eq!(has_won(&mut world, 0), !is_down);
        assert!(has_won(&mut world, 2));
    }
}

#[test]
fn a_wait_stands_still_while_phones_find_that_a_cell_lacks_two_sites() {
    use cluster::SiteHealth::{Cut, Down, Up};
    for (lost, health, waking) in itertools::iproduct!([1, 2], [Down, Cut], [&[OWNER][..], &YES]) {
        let mut world = crate::cells::unfounded();
        world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * 24 * 3600);
        world.only(&ALONE);
        world.only(&[]);
        world.recover(THIEFS, &YES);
        assert!(!has_won(&mut world, 0));
        world.only(&[]);
        (0..lost).for_each(|site| world.set_site(site, health));
        world.run_for(60_000);
        (0..2).for_each(|_| pass_days(&mut world, 1, waking));
        world.only(&[]);
        (0..lost).for_each(|site| world.set_site(site, Up));
        world.run_for(60_000);
        let case = (lost, health, waking);
        assert!(!has_won(&mut world, 0) || lost == 1, "the owner never saw it: {case:?}");
        assert!((0..3).any(|_| has_won(&mut world, 1)), "{case:?}");
    }
}

#[test]
fn a_wait_ends_on_time_with_either_of_two_mailboxes_down() {
    for (dead, is_early) in [(RELAY, true), (RELAY, false), (RELAY + 1, true), (RELAY + 1, false)] {
        let mut world = with_three_yeses(2);
        world.set_online(dead, !is_early);
        assert!(!has_won(&mut world, 0));
        world.set_online(dead, false);
        assert!(has_won(&mut world, 2), "{dead} {is_early}");
    }
}

#[test]
fn a_yes_can_be_withdrawn_for_as_long_as_the_phone_holds_it_back() {
    let mut world = with_three_yeses(1);
    assert!(!has_won(&mut world, 0));
    pass_days(&mut world, 3, &[]);
    let asked = world.call(2, Node::questions).unwrap().remove(0);
    assert!(matches!(asked.answer, Answer::Waiting(_)));
    world.call(2, |node| node.answer(asked.journal, asked.id, false)).unwrap();
    assert!(!has_won(&mut world, 3));
}

#[test]
fn a_wait_outlasts_any_number_of_wipes_that_each_hide_the_request_for_all_of_it() {
    let mut world = with_three_yeses(1);
    assert!(!has_won(&mut world, 0));
    for _ in 0..6 {
        wipe(&mut world, &[0]);
        assert!(!has_won(&mut world, 2), "the owner never saw it");
    }
    assert!(is_asked_again(&mut world));
}

#[test]
fn a_wait_stands_still_after_a_wake_that_ends_before_any_dial_has_failed() {
    assert_waits_again(1, |world| {
        pass_days(world, 2, &[]);
        for guardian in YES {
            world.set_online(guardian, true);
            world.hold_frames(RELAY);
            world.run_for(100);
            world.vanish(guardian);
            world.take_frames();
            world.release_frames();
        }
        world.pass(60);
    });
}

#[test]
fn guardians_attest_no_wait_to_each_other_but_a_second_yes_needs_no_relay() {
    let mut world = with_three_yeses(1);
    world.set_online(RELAY, false);
    let has_won = |world: &mut World| {
        world.only(&[]);
        world.pass(2 * 24 * 3600);
        world.only(&YES);
        world.run_for(120_000);
        world.status(2).epoch == Some(1)
    };
    assert!(!(0..4).any(|_| has_won(&mut world)), "the owner never saw it");
    assert!(is_asked_again(&mut world));
    world.approve_all(&YES);
    world.run_for(120_000);
    assert!(world.status(2).epoch == Some(0) && has_won(&mut world));
}

#[test]
fn the_owners_own_device_attests_a_wait() {
    let mut world = with_three_yeses(1);
    world.set_online(RELAY, false);
    for epoch in [0, 1] {
        world.only(&[OWNER, 2, 3, 4]);
        world.run_for(120_000);
        assert_eq!(world.status(2).epoch, Some(epoch));
        world.only(&[]);
        world.pass(2 * 24 * 3600);
    }
}

#[test]
fn two_devices_do_so_only_together_since_the_thief_may_have_one() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 2 * 24 * 3600);
    world.only(&ROSTER);
    world.only(&[]);
    world.recover(THIEFS, &YES);
    world.set_online(RELAY, false);
    for _ in 0..2 {
        world.only(&[SECOND, 2, 3, 4]);
        world.run_for(120_000);
        assert_eq!(world.status(2).epoch, Some(0), "the owner never saw it");
        world.only(&[]);
        world.pass(2 * 24 * 3600);
    }
    // The next request has both devices in reach.
    world.recover(SPARE[1], &YES);
    for epoch in [0, 1] {
        world.only(&[OWNER, SECOND, 2, 3, 4]);
        world.run_for(120_000);
        assert_eq!(world.status(2).epoch, Some(epoch));
        world.only(&[]);
        world.pass(2 * 24 * 3600);
    }
}

#[test]
fn a_data_folder_that_is_put_back_hides_no_outage_that_its_guardian_has_met() {
    assert_waits_again(1, |world| {
        let backups = YES.map(|guardian| world.peers[guardian].disk.snapshot());
        world.set_online(RELAY, false);
        pass_days(world, 2, &YES);
        world.only(&[]);
        for (guardian, backup) in YES.into_iter().zip(&backups) {
            world.peers[guardian].disk.restore_data(backup);
            world.restart(guardian);
        }
        world.set_online(RELAY, true);
    });
}

#[test]
fn a_wait_runs_beside_two_full_disks_of_a_cell_only_if_the_owner_can_see_the_request() {
    let mut world = crate::cells::unfounded();
    world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * 24 * 3600);
    world.only(&ALONE);
    world.only(&[]);
    world.recover(THIEFS, &YES);
    assert!(!has_won(&mut world, 0));
    world.only(&[]);
    let full = &crate::cells::TWINS[..2];
    full.iter().for_each(|relay| world.peers[*relay].disk.set_full(true));
    world.run_for(60_000);
    world.put(OWNER, "note", b"hers");
    (0..2).for_each(|_| pass_days(&mut world, 1, &[OWNER]));
    let has_seen = !world.call(OWNER, Node::questions).unwrap().is_empty();
    world.only(&[]);
    full.iter().for_each(|relay| world.peers[*relay].disk.set_full(false));
    world.run_for(60_000);
    assert!(has_seen || !has_won(&mut world, 0), "the owner never saw it");
    assert!((0..3).any(|_| has_won(&mut world, 1)));
}

/// A limit of trust: everybody holds the same as after two quiet days.
#[test]
#[should_panic(expected = "the owner never saw it")]
fn limit_a_wait_stands_still_while_the_only_relay_is_cut_off_unnoticed() {
    let mut world = with_three_yeses(1);
    assert!(!has_won(&mut world, 0));
    world.only(&[]);
    world.set_online(RELAY, false);
    pass_days(&mut world, 2, &[]);
    world.set_online(RELAY, true);
    assert!(!has_won(&mut world, 0), "the owner never saw it");
}
