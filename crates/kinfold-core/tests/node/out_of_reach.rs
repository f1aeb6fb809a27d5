//! A phone that stays online while its links are gone has heard nothing, and told nobody.

use kinfold_core::*;

use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const NEW: usize = SPARE[0];
const RELAYS: [usize; 2] = [PHONES, PHONES + 1];
const HOUR_MS: u64 = 3_600_000;

fn agree(world: &mut World, operation: Operation) {
    let id = world.propose(OWNER, operation);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    assert!(world.done(OWNER, id));
}

/// Phones that listen reach each other while no mailbox is in reach.
fn founded(relays: usize, listens: bool) -> World {
    let mut world = World::unfounded(relays, |_| {});
    for phone in (0..PHONES).filter(|_| !listens) {
        world.peers[phone].config.address = None;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    world
}

fn with_a_recovery_wait() -> World {
    let mut world = founded(1, false);
    let guardians = GUARDIANS.map(|guardian| world.peers[guardian].key).to_vec();
    let holders = Holders { guardians, friends: vec![], threshold: 3, wait_s: DAY_S };
    agree(&mut world, Operation::SetHolders(holders));
    world
}

/// The guardians lose their links, and a cancel then reaches the relay `told` alone. They try in
/// vain until the wait is over. Then the relays come back, the first one first.
fn phase_after_an_unheard_cancel(told: usize, listens: bool) -> Phase {
    let mut world = founded(2, listens);
    agree(&mut world, Operation::Delete);
    world.only(&GUARDIANS);
    RELAYS.iter().for_each(|relay| world.set_online(*relay, false));
    world.run_for(HOUR_MS);

    world.propose(OWNER, Operation::CancelDeletion);
    world.set_online(told, true);
    world.set_online(OWNER, true);
    world.run_for(200);
    world.set_online(OWNER, false);
    world.set_online(told, false);

    world.pass(31 * DAY_S);
    world.run_for(2 * HOUR_MS);
    RELAYS.iter().for_each(|relay| world.set_online(*relay, true));
    world.run_for(HOUR_MS);
    world.status(2).phase
}

#[test]
fn guardians_ask_each_mailbox_again_once_a_deletions_wait_is_over() {
    for told in RELAYS {
        assert_eq!(phase_after_an_unheard_cancel(told, false), Phase::Active);
    }
}

#[test]
fn guardians_that_reach_only_each_other_wait_for_a_mailbox() {
    assert_eq!(phase_after_an_unheard_cancel(RELAYS[0], true), Phase::Active);
}

#[test]
fn guardians_wait_for_the_mailbox_that_still_has_the_cancel() {
    let mut world = founded(2, false);
    agree(&mut world, Operation::Delete);
    world.only(&[]);
    world.propose(OWNER, Operation::CancelDeletion);
    world.wake(&[OWNER]);
    world.peers[RELAYS[0]].disk.wipe();
    world.restart(RELAYS[0]);
    world.pass(31 * DAY_S);
    for is_up in [false, true] {
        world.set_online(RELAYS[1], is_up);
        world.only(&GUARDIANS);
        world.run_for(HOUR_MS);
        assert_eq!(world.status(2).phase, Phase::Active);
    }
}

#[test]
fn a_wake_that_takes_a_cancel_only_to_another_phone_has_not_caught_up() {
    let mut world = World::new(1);
    agree(&mut world, Operation::Delete);
    world.only(&[]);
    world.set_online(RELAYS[0], false);
    for cancels in [false, true] {
        if cancels {
            world.propose(OWNER, Operation::CancelDeletion);
        }
        world.only(&[OWNER, SECOND]);
        world.run_for(60_000);
        assert_eq!(world.call(OWNER, |node| Ok(node.is_caught_up())), Ok(!cancels));
    }
}

#[test]
fn a_deletion_ends_a_week_late_if_a_mailbox_never_comes_back() {
    for relays in [1, 2] {
        let mut world = founded(relays, true);
        agree(&mut world, Operation::Delete);
        world.only(&GUARDIANS);
        world.set_online(RELAYS[0], false);
        for (days, phase) in [(36, Phase::Active), (2, Phase::Deleted)] {
            world.pass(days * DAY_S);
            world.run_for(2 * HOUR_MS);
            assert_eq!(world.status(2).phase, phase);
        }
    }
}

#[test]
fn a_recoverys_wait_begins_only_when_a_peer_has_heard_the_request() {
    let mut world = with_a_recovery_wait();
    world.only(&[2, 3, 4]);
    world.set_online(RELAYS[0], false);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.run();
    for is_done in [false, true] {
        world.pass(2 * DAY_S);
        world.run_for(2 * HOUR_MS);
        world.set_online(RELAYS[0], true);
        world.set_online(NEW, true);
        world.run_for(HOUR_MS);
        assert_eq!(world.done(NEW, recovery), is_done);
    }
}

#[test]
fn a_notice_neither_begins_nor_ends_unheard() {
    for (is_heard, days) in [(false, 61), (true, 31)] {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"kept");
        world.run();
        world.only(&[2]);
        if !is_heard {
            world.hold_frames(2);
        }
        let journal = world.journal;
        world.call(2, |node| node.resign(journal)).unwrap();
        world.run();
        world.set_online(RELAYS[0], false);
        world.run();
        world.pass(days * DAY_S);
        world.run_for(2 * HOUR_MS);
        assert!(!world.fact_ids(2).is_empty(), "heard: {is_heard}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// What the relay sends no longer arrives, and nobody is told.
    Mute,
    Down,
    Up,
    Rest,
    Cancel,
}

/// Plays `steps` during a deletion's wait, which then ends. `None` if the cancel could not be sent.
fn phase_after(steps: &[Step]) -> Option<Phase> {
    let mut world = founded(1, false);
    agree(&mut world, Operation::Delete);
    let (mut is_muted, mut is_linked) = (false, true);
    let bring_up = |world: &mut World| {
        world.release_frames();
        world.set_online(RELAYS[0], true);
        world.run_for(HOUR_MS);
    };
    for step in steps {
        match step {
            Step::Mute if is_muted => return None,
            Step::Mute => world.hold_frames(RELAYS[0]),
            Step::Down => world.set_online(RELAYS[0], false),
            Step::Up => bring_up(&mut world),
            Step::Rest => world.run_for(HOUR_MS),
            Step::Cancel if !is_linked => return None,
            Step::Cancel => _ = world.propose(OWNER, Operation::CancelDeletion),
        }
        world.run_for(100);
        (is_muted, is_linked) = match step {
            Step::Mute => (true, is_linked),
            Step::Down => (is_muted, false),
            Step::Up => (false, true),
            Step::Rest => (is_muted, is_linked && !is_muted),
            Step::Cancel => (is_muted, is_linked),
        };
    }
    world.set_online(OWNER, false);
    world.pass(31 * DAY_S);
    world.run_for(2 * HOUR_MS);
    bring_up(&mut world);
    Some(world.status(2).phase)
}

#[test]
fn in_each_order_of_outages_a_deletion_ends_unless_a_mailbox_got_a_cancel() {
    const OUTAGES: [Step; 4] = [Step::Mute, Step::Down, Step::Up, Step::Rest];
    for outages in OUTAGES.iter().flat_map(|first| OUTAGES.map(|second| vec![*first, second])) {
        assert_ne!(phase_after(&outages), Some(Phase::Active), "{outages:?}");
        for at in 0..=outages.len() {
            let mut steps = outages.clone();
            steps.insert(at, Step::Cancel);
            assert_ne!(phase_after(&steps), Some(Phase::Deleted), "{steps:?}");
        }
    }
}
