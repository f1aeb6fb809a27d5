//! A recovery's waiting period runs only while the owner can see the request (R12).

use super::*;

/// An identity that waits two days, and a thief's request with three yeses that have not left.
fn with_three_yeses(relays: usize) -> World {
    let mut world = World::unfounded(relays, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 2 * 24 * 3600);
    world.only(&ALONE);
    world.only(&[]);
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

#[test]
fn a_mailbox_that_always_forgets_blocks_no_recovery() {
    let mut world = with_three_yeses(1);
    assert!(!has_won(&mut world, 0));
    for wins in [false, false, true] {
        wipe(&mut world, &[0]);
        assert_eq!(has_won(&mut world, 2), wins);
    }
}
