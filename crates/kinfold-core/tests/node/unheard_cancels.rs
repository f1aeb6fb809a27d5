//! A phone that stays online while its links are gone has heard nothing, and told nobody.

use kinfold_core::*;

use crate::consent::say_second_yeses;
use crate::deletion::pass_days;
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
    say_second_yeses(&mut world);
    world.status(2).phase
}

#[test]
fn a_cancel_holds_that_lies_in_a_mailbox_to_which_guardians_have_lost_their_link() {
    for told in RELAYS {
        assert_eq!(phase_after_an_unheard_cancel(told, false), Phase::Active);
    }
}

#[test]
fn it_holds_while_guardians_reach_only_each_other() {
    assert_eq!(phase_after_an_unheard_cancel(RELAYS[0], true), Phase::Active);
}

#[test]
fn it_holds_while_the_only_mailbox_that_has_it_is_down() {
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
    say_second_yeses(&mut world);
    assert_eq!(world.status(2).phase, Phase::Active);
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
fn a_final_deletion_ends_on_time_though_a_mailbox_never_comes_back() {
    for relays in [1, 2] {
        let mut world = founded(relays, true);
        agree(&mut world, Operation::DeleteFinally);
        world.only(&GUARDIANS);
        world.set_online(RELAYS[0], false);
        for (days, phase) in [(29, Phase::Active), (1, Phase::Deleted)] {
            world.pass(days * DAY_S);
            world.run_for(2 * HOUR_MS);
            assert_eq!(world.status(2).phase, phase);
        }
    }
}

/// A deletion waits, and its cancel has reached the first of three relays alone. The list has two.
fn cancelled_at_one_mailbox(cancels: bool) -> (World, Vec<Contact>) {
    let mut world = World::unfounded(3, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    for phone in 0..PHONES {
        world.peers[phone].config.direct = Direct::Never;
        world.peers[phone].config.relays.truncate(2);
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    agree(&mut world, Operation::Delete);
    world.only(&[]);
    if cancels {
        world.set_online(RELAYS[1], false);
        world.propose(OWNER, Operation::CancelDeletion);
        world.wake(&[OWNER]);
        world.set_online(RELAYS[1], true);
    }
    (world, all)
}

fn phase_after_days(world: &mut World, days: u64) -> Phase {
    pass_days(world, days, &GUARDIANS);
    world.status(2).phase
}

#[test]
fn a_wake_that_takes_a_cancel_to_only_one_mailbox_has_not_caught_up() {
    let (mut world, _) = cancelled_at_one_mailbox(true);
    for is_up in [false, true] {
        world.only(&[]);
        world.set_online(RELAYS[1], is_up);
        world.only(&[OWNER]);
        world.run_for(60_000);
        assert_eq!(world.call(OWNER, |node| Ok(node.is_caught_up())), Ok(is_up));
    }
}

#[test]
fn a_cancel_holds_though_its_mailbox_is_down_long_after_the_wait() {
    let (mut world, _) = cancelled_at_one_mailbox(true);
    for (days, is_up) in [(38, false), (6, false), (0, true), (30, true)] {
        world.set_online(RELAYS[0], is_up);
        assert_eq!(phase_after_days(&mut world, days), Phase::Active);
    }
    say_second_yeses(&mut world);
    assert_eq!(world.status(2).phase, Phase::Active);
}

/// The first relay leaves the list, and hears of that if `is_told`.
fn replace_first_relay(world: &mut World, all: &[Contact], is_told: bool) {
    for guardian in GUARDIANS {
        world.peers[guardian].config.relays = all[1..].to_vec();
        world.restart(guardian);
    }
    if is_told {
        let mailboxes = world.peers[RELAYS[0]].relay.as_ref().unwrap().mailboxes();
        mailboxes.follow_list(all[0].key, 1, &all[1..]);
    }
}

#[test]
fn a_cancel_holds_though_its_mailbox_has_left_the_list() {
    for (is_told, days, is_up) in itertools::iproduct!([true, false], [1, 40], [true, false]) {
        let (mut world, all) = cancelled_at_one_mailbox(true);
        replace_first_relay(&mut world, &all, is_told);
        world.pass(days * DAY_S);
        let mailboxes = world.peers[RELAYS[0]].relay.as_ref().unwrap().mailboxes();
        (0..2).for_each(|_| mailboxes.tend(world.time(RELAYS[0])).unwrap());
        world.set_online(RELAYS[0], is_up);
        assert_eq!(phase_after_days(&mut world, 0), Phase::Active);
        world.set_online(RELAYS[0], !is_up);
        for days in [20, 20, 20] {
            assert_eq!(phase_after_days(&mut world, days), Phase::Active, "{is_told} {is_up}");
        }
    }
}

#[test]
fn it_holds_though_that_mailbox_is_down_or_the_guardians_are_full_early_in_the_wait() {
    for is_full in [false, true] {
        let (mut world, all) = cancelled_at_one_mailbox(true);
        let set_trouble = |world: &mut World, is_on: bool| {
            world.set_online(RELAYS[0], is_full || !is_on);
            for guardian in GUARDIANS {
                let total_bytes_max = if is_full && is_on { 1 } else { 1 << 30 };
                world.peers[guardian].config.limits.total_bytes_max = total_bytes_max;
                world.restart(guardian);
            }
        };
        replace_first_relay(&mut world, &all, true);
        set_trouble(&mut world, true);
        [0, 9].into_iter().for_each(|days| pass_days(&mut world, days, &GUARDIANS));
        world.only(&[]);
        set_trouble(&mut world, false);
        assert_eq!(
            [22, 8].map(|days| phase_after_days(&mut world, days))[1],
            Phase::Active,
            "{is_full}"
        );
    }
}

#[test]
fn a_mailbox_that_has_left_the_list_keeps_a_removal_that_stops_the_deletion() {
    let mut world = World::new(2);
    agree(&mut world, Operation::Delete);
    world.only(&[]);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    world.wake(&[SECOND]);
    let elsewhere = Contact { key: world.peers[NEW].key, address: None };
    publish(&mut world, 1, &[elsewhere], &[]);
    for days in [0, 4, 0] {
        world.pass(days * DAY_S);
        let mailboxes = world.peers[RELAYS[0]].relay.as_ref().unwrap().mailboxes();
        mailboxes.tend(world.time(RELAYS[0])).unwrap();
    }
    assert!(world.counters(RELAYS[0]).held_bytes > 1_000, "the mailbox is forgotten");
}

#[test]
fn a_mailbox_that_has_left_the_list_puts_off_no_deletion() {
    for (is_told, is_up) in [(true, true), (false, true), (false, false)] {
        let (mut world, all) = cancelled_at_one_mailbox(false);
        replace_first_relay(&mut world, &all, is_told);
        world.set_online(RELAYS[0], is_up);
        assert_eq!(phase_after_days(&mut world, 31), Phase::Active);
        say_second_yeses(&mut world);
        assert_eq!(world.status(2).phase, Phase::Deleted);
    }
}

/// The operator signs the list `serial`. Every relay hears of it, and so do `phones`.
fn publish(world: &mut World, serial: u64, list: &[Contact], phones: &[usize]) {
    world.only(&[]);
    for relay in &world.peers[PHONES..] {
        relay.relay.as_ref().unwrap().mailboxes().follow_list(relay.key, serial, list);
    }
    for phone in phones {
        world.peers[*phone].config.relays = list.to_vec();
        world.restart(*phone);
    }
}

/// The cancel goes to the only relay of a list, which the next list drops.
fn phase_after_two_lists(guardians_see_both: bool) -> Phase {
    let (mut world, all) = cancelled_at_one_mailbox(false);
    publish(&mut world, 1, &all[2..], &[OWNER]);
    if guardians_see_both {
        publish(&mut world, 1, &all[2..], &GUARDIANS);
        pass_days(&mut world, 0, &GUARDIANS);
    }
    world.only(&[]);
    world.propose(OWNER, Operation::CancelDeletion);
    pass_days(&mut world, 0, &[OWNER]);
    publish(&mut world, 2, &all[1..2], &GUARDIANS);
    [0, 31, 8].map(|days| phase_after_days(&mut world, days))[2]
}

#[test]
fn a_cancel_holds_though_its_mailbox_came_and_went_while_the_guardians_slept() {
    assert_eq!(phase_after_two_lists(true), Phase::Active);
    assert_eq!(phase_after_two_lists(false), Phase::Active, "the cancel is lost");
}

/// The cancel's mailbox leaves the list, and is down until `harm` has come to each guardian.
fn phase_after_harm(harm: impl Fn(&mut World, usize)) -> Phase {
    let (mut world, all) = cancelled_at_one_mailbox(true);
    replace_first_relay(&mut world, &all, true);
    world.set_online(RELAYS[0], false);
    pass_days(&mut world, 0, &GUARDIANS);
    for guardian in GUARDIANS {
        harm(&mut world, guardian);
        pass_days(&mut world, 0, &GUARDIANS);
    }
    world.set_online(RELAYS[0], true);
    [1, 31, 8].map(|days| phase_after_days(&mut world, days))[2]
}

#[test]
fn a_cancel_in_a_former_mailbox_holds_though_the_guardians_have_repaired_their_data() {
    assert_eq!(phase_after_harm(|world, guardian| world.restart(guardian)), Phase::Active);
    let phase = phase_after_harm(|world, guardian| {
        let disk = &world.peers[guardian].disk;
        disk.rot(disk.snapshot().rows().count() as u64 - 1).unwrap();
        world.scrub(guardian);
    });
    assert_eq!(phase, Phase::Active, "the cancel is lost");
}

#[test]
fn a_wake_that_takes_an_objection_only_to_another_phone_has_not_caught_up() {
    for has_won in [true, false] {
        let mut world = World::new(1);
        let deletion = world.propose(OWNER, Operation::Delete);
        world.run();
        let question = world.call(OWNER, Node::questions).unwrap()[0].id;
        if has_won {
            world.approve_all(&GUARDIANS);
            world.run_for(60_000);
        }
        world.only(&[]);
        world.set_online(RELAYS[0], false);
        let object = |node: &mut Node| match has_won {
            true => node.object(question),
            false => node.cancel(deletion),
        };
        world.call(OWNER, object).unwrap();
        for is_up in [false, true] {
            world.only(&[]);
            world.set_online(RELAYS[0], is_up);
            world.only(&[OWNER, SECOND]);
            world.run_for(60_000);
            assert_eq!(world.call(OWNER, |node| Ok(node.is_caught_up())), Ok(is_up), "{has_won}");
        }
    }
}

#[test]
fn an_objection_to_a_deletion_that_waits_ends_a_queued_request_as_a_cancel_does() {
    let mut world = World::new(1);
    world.propose(OWNER, Operation::Delete);
    world.run();
    let question = world.call(OWNER, Node::questions).unwrap()[0].id;
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    world.set_online(SECOND, false);
    let request = world.propose(SECOND, Operation::Compact);
    world.call(OWNER, |node| node.object(question)).unwrap();
    world.run_for(60_000);
    pass_days(&mut world, 0, &ROSTER);
    assert!(matches!(world.operation(SECOND, request), OperationState::Refused(_)));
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
fn a_notice_ends_neither_heard_nor_unheard() {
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
    // Not even people who do not know of the cancel can overrule one that is in the mailbox.
    say_second_yeses(&mut world);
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
