//! Which relays have a say in whether a phone has caught up.

use super::refills::*;
use super::*;

pub(super) const THIRD: usize = RELAY + 2;

fn invited() -> World {
    let mut world = World::new(2);
    world.enlist(OWNER, Role::Guardian, &[SPARE[0]]);
    world.only(&[]);
    world
}

const DENIED: [(Cause, Option<usize>); 2] =
    [(Cause::Denied, Some(RELAY)), (Cause::Denied, Some(RELAY + 1))];

#[test]
fn an_unused_acceptance_fails_no_wake_once_no_mailbox_has_had_the_journal_for_30_days() {
    let mut world = invited();
    for _ in 0..2 {
        // The days before it has found them empty do not count, nor do those of an earlier loss.
        world.wake(&[2, 3, 4, SPARE[0]]);
        wipe_both(&mut world);
        for days in [31, 29] {
            world.pass(days * 24 * 3600);
            assert_eq!(sync(&mut world, SPARE[0]), DENIED);
            world.restart(SPARE[0]);
        }
        world.pass(2 * 24 * 3600);
        assert_eq!(sync(&mut world, SPARE[0]), []);
    }
    // The other one may know of a seat, which does not matter to a phone that has resigned.
    world.set_online(RELAY + 1, false);
    assert!(sync(&mut world, SPARE[0]).contains(&(Cause::Denied, Some(RELAY))));
    let journal = world.journal;
    world.call(SPARE[0], |node| node.resign(journal)).unwrap();
    assert_eq!(sync(&mut world, SPARE[0]), []);
}

#[test]
fn nor_does_one_after_the_founders_first_wake() {
    let mut world = World::unfounded(2, |_| {});
    world.only(&[]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.enlist(OWNER, Role::Friend, &[SPARE[0]]);
    assert_eq!(sync(&mut world, SPARE[0]), DENIED);
    assert_eq!(sync(&mut world, OWNER), []);
    assert_eq!(sync(&mut world, SPARE[0]), []);
}

#[test]
fn a_phone_that_was_seated_in_its_sleep_does_not_take_wiped_relays_for_no_seat() {
    let (mut world, new) = (World::new(2), SPARE[0]);
    world.only(&ROSTER);
    let phone = world.enlist(OWNER, Role::Device, &[new])[0];
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    assert!(world.done(OWNER, addition));
    wipe_both(&mut world);
    assert!(!sync(&mut world, new).is_empty(), "caught up without its seat");
}

#[test]
fn a_guardian_that_slept_through_the_founding_does_not_take_wiped_relays_for_a_draft() {
    for founders_clock_s in [0, 3600] {
        let mut world = World::unfounded(2, |_| {});
        world.peers[OWNER].clock_s = founders_clock_s;
        world.only(&[]);
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        world.wake(&[OWNER, 2, 3, 4]);
        wipe_both(&mut world);
        assert_eq!(sync(&mut world, 6), DENIED, "caught up without its seat");
    }
}

#[test]
fn a_first_guardian_has_caught_up_only_after_the_founding_or_after_30_days() {
    let mut world = World::unfounded(2, |_| {});
    world.only(&[]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    assert_eq!([5, 6].map(|it| sync(&mut world, it)), [DENIED; 2]);
    world.pass(31 * 24 * 3600);
    assert_eq!([4, 5].map(|it| sync(&mut world, it).len()), [2, 0]);
    assert_eq!([OWNER, 4, 6].map(|it| sync(&mut world, it)), [[]; 3]);
}

/// Three relays. Each phone's list has the first two, but for what `change` does with all three.
pub(super) fn with_a_third_relay(change: impl Fn(usize, &mut Config, &[Contact])) -> World {
    let mut world = World::unfounded(3, |_| {});
    let mut all = world.peers[OWNER].config.relays.clone();
    all[2].address = Some("third:1".into());
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        config.relays.truncate(2);
        config.direct = Direct::Never;
        change(phone, config, &all);
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.only(&[]);
    world
}

pub(super) fn with_a_guardians_own_relay() -> World {
    with_a_third_relay(|phone, config, all| {
        if phone == 6 {
            config.relays = all[2..].to_vec();
        }
    })
}

#[test]
fn a_relay_that_only_one_guardian_uses_vouches_for_nothing() {
    let mut world = with_a_guardians_own_relay();
    save_without_the_second_device(&mut world);
    wipe_both(&mut world);
    for phone in [6, SECOND] {
        assert!(sync(&mut world, phone).starts_with(&BOTH), "{phone}");
    }
}

#[test]
fn nor_is_it_needed_after_a_restart() {
    let mut world = with_a_guardians_own_relay();
    world.set_online(THIRD, false);
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.restart(relay));
    assert_eq!(sync(&mut world, 6), []);
}

#[test]
fn a_quorum_makes_up_for_a_dead_spare_after_a_restart() {
    let mut world = with_a_third_relay(|_, config, all| config.spare_relays = all[2..].to_vec());
    [RELAY, RELAY + 1, THIRD].into_iter().for_each(|relay| world.set_online(relay, false));
    world.set_online(OWNER, true);
    world.run_for(2_000);
    for relay in [RELAY, RELAY + 1] {
        world.restart(relay);
        world.set_online(relay, true);
    }
    assert!(sync(&mut world, OWNER).starts_with(&BOTH));
    world.wake(&[2, 3, 4]);
    assert_eq!(sync(&mut world, OWNER), []);
}

fn tell_list(world: &World, relay: usize, version: u64, list: &[usize]) {
    let contact = |it: &usize| Contact { key: world.peers[*it].key, address: None };
    let mailboxes = world.peers[relay].relay.as_ref().unwrap().mailboxes();
    mailboxes.follow_list(
        world.peers[relay].key,
        version,
        &Vec::from_iter(list.iter().map(contact)),
    );
}

#[test]
fn a_relay_that_is_off_the_list_is_no_evidence_whoever_fills_it() {
    let mut world = World::new(2);
    world.only(&[]);
    tell_list(&world, RELAY, 1, &[RELAY + 1]);
    world.wake(&ROSTER);
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    assert_eq!(sync(&mut world, SECOND), REFILLING);
}

#[test]
fn time_off_the_list_is_a_gap_and_another_change_of_the_list_is_none() {
    for (between, left) in [(RELAY, &[][..]), (RELAY + 1, &REFILLING)] {
        let mut world = World::new(2);
        world.only(&[]);
        tell_list(&world, RELAY, 1, &[between]);
        tell_list(&world, RELAY, 2, &[RELAY, RELAY + 1]);
        world.set_online(RELAY + 1, false);
        assert_eq!(sync(&mut world, SECOND), left);
        for is_other_up in [true, false] {
            world.set_online(RELAY + 1, is_other_up);
            assert_eq!(sync(&mut world, SECOND), []);
        }
    }
}

/// Both relays follow the first version of a list that names them, and have been asked since.
fn with_a_signed_list() -> World {
    let mut world = World::new(2);
    world.only(&[]);
    tell_both(&world, 1);
    assert_eq!(sync(&mut world, SECOND), []);
    tend_both(&world);
    world
}

fn tend_both(world: &World) {
    for relay in RELAY..THIRD {
        world.peers[relay].relay.as_ref().unwrap().mailboxes().tend(world.time(relay)).unwrap();
    }
}

fn tell_both(world: &World, version: u64) {
    (RELAY..THIRD).for_each(|relay| tell_list(world, relay, version, &[RELAY, RELAY + 1]));
}

#[test]
fn a_list_that_a_stopped_relay_has_missed_counts_as_time_off_it() {
    for (version, left) in [(1, &[][..]), (2, &[]), (3, &BOTH)] {
        let mut world = with_a_signed_list();
        (RELAY..THIRD).for_each(|relay| world.restart(relay));
        tell_both(&world, version);
        assert_eq!(sync(&mut world, SECOND), left, "{version}");
        world.wake(&[2, 3, 4]);
        world.only(&[]);
        // It counts only once.
        tend_both(&world);
        (RELAY..THIRD).for_each(|relay| world.restart(relay));
        tell_both(&world, version);
        assert_eq!(sync(&mut world, SECOND), [], "{version}");
    }
}

#[test]
fn so_does_one_that_it_skips_after_it_has_started() {
    let mut world = with_a_signed_list();
    (RELAY..THIRD).for_each(|relay| world.restart(relay));
    [1, 3].into_iter().for_each(|version| tell_both(&world, version));
    assert_eq!(sync(&mut world, SECOND), BOTH);
}

/// The first relay is down during a save. Then the second is lost, and the phones' lists leave it out.
pub(super) fn leave_the_first_relay_alone(world: &mut World) {
    world.set_online(RELAY, false);
    save_without_the_second_device(world);
    world.restart(RELAY);
    world.set_online(RELAY, true);
    world.set_online(RELAY + 1, false);
    world.peers[SECOND].config.relays.truncate(1);
    world.restart(SECOND);
}

#[test]
fn a_relay_that_a_list_has_left_alone_does_not_close_its_own_downtime() {
    let mut world = with_a_signed_list();
    world.peers[SECOND].config.is_list_signed = true;
    leave_the_first_relay_alone(&mut world);
    tell_list(&world, RELAY, 2, &[RELAY]);
    assert_eq!(sync(&mut world, SECOND), [(Cause::Refilling, Some(RELAY))]);
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    // From then on it is an only relay, whose restart fails no wake.
    world.restart(RELAY);
    tell_list(&world, RELAY, 2, &[RELAY]);
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_relay_that_a_new_app_has_left_alone_does_not_close_its_own_downtime() {
    let mut world = World::new(2);
    leave_the_first_relay_alone(&mut world);
    assert!(!sync(&mut world, SECOND).is_empty(), "caught up without the save");
}

#[test]
fn new_downtime_has_30_days_of_its_own() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    for _ in 0..2 {
        world.restart(RELAY);
        [SECOND, 5].into_iter().for_each(|phone| assert_eq!(sync(&mut world, phone), REFILLING));
        world.pass(31 * 24 * 3600);
    }
}

#[test]
fn a_wiped_relay_with_no_room_does_not_help_to_close_downtime() {
    for total_bytes_max in [0, 2_000, 20_000] {
        let mut world = with_a_relay_that_was_down();
        world.peers[RELAY + 1].config.limits.total_bytes_max = total_bytes_max;
        wipe(&mut world, RELAY + 1);
        for _ in 0..2 {
            assert_told_no_more_than_it_has(&mut world);
        }
    }
}

/// Four relays. The apps of `others` have the last two, and all the rest the first two.
pub(super) fn with_another_app(others: &[usize], wait_s: u64) -> World {
    let mut world = World::unfounded(4, |_| {});
    for phone in 0..PHONES {
        let config = &mut world.peers[phone].config;
        config.relays.drain(if others.contains(&phone) { 0..2 } else { 2..4 });
        config.direct = Direct::Never;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, wait_s);
    world.only(&ROSTER);
    world.only(&[]);
    world
}

pub(super) fn set_shared_online(world: &mut World, online: bool) {
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.set_online(relay, online));
}

#[test]
fn the_relays_of_the_guardian_that_gave_a_link_do_not_become_the_shared_ones() {
    let (mut world, new) = (with_another_app(&[6], 0), SPARE[0]);
    let recovery = world.recover(new, &[6, 2, 3]);
    world.only(&[&GUARDIANS[..], &[new]].concat());
    assert!(world.done(new, recovery));
    world.only(&[]);
    world.propose(new, Operation::CancelDeletion);
    set_shared_online(&mut world, false);
    assert!(!sync(&mut world, new).is_empty(), "the cancel is in no shared mailbox");
    set_shared_online(&mut world, true);
    [THIRD, THIRD + 1].into_iter().for_each(|relay| world.set_online(relay, false));
    assert_eq!(sync(&mut world, new), []);
}

#[test]
fn a_recoverys_wait_runs_at_a_guardians_own_relay_only_after_a_second_yes() {
    const DAY_S: u64 = 24 * 3600;
    // The third guardian is handed the request only by the other two.
    for (comes_back, days) in [(true, &[3, 3][..]), (false, &[3, 5, 3])] {
        let (mut world, new) = (with_another_app(&[2, 3, 4, SPARE[0]], 2 * DAY_S), SPARE[0]);
        let awake = [2, 3, 4, new];
        // An earlier outage loses no wait.
        set_shared_online(&mut world, false);
        world.wake(&awake);
        world.only(&[]);
        world.pass(8 * DAY_S);
        let recovery = world.recover(new, &[2, 3]);
        world.wake(&awake);
        world.only(&[]);
        world.approve_all(&[4]);
        world.wake(&awake);
        for days in days {
            assert!(!world.done(new, recovery));
            world.only(&[]);
            world.pass(days * DAY_S);
            set_shared_online(&mut world, comes_back);
            awake.into_iter().for_each(|phone| world.set_online(phone, true));
            world.run_for(60_000);
        }
        if !comes_back {
            assert!(world.call(2, Node::questions).unwrap()[0].may_be_unseen);
            world.approve_all(&[2, 3, 4]);
            world.run_for(60_000);
            assert!(!world.done(new, recovery));
            world.pass_a_week();
            world.run_for(60_000);
        }
        assert!(world.done(new, recovery));
    }
}

#[test]
fn nor_does_it_run_there_if_that_guardian_has_one_of_the_owners_relays_too() {
    let mut world = World::unfounded(3, |_| {});
    for phone in 0..PHONES {
        let config = &mut world.peers[phone].config;
        config.relays.remove(if GUARDIANS.contains(&phone) { 1 } else { 2 });
        config.direct = Direct::Never;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[], &GUARDIANS, 3600);
    world.only(&ROSTER);
    world.only(&[]);
    set_shared_online(&mut world, false);
    world.recover(SPARE[0], &[2]);
    world.only(&[2]);
    world.run_for(7_200_000);
    world.run_for(3_600_000);
    let asked = world.call(2, Node::questions).unwrap().remove(0);
    assert!(asked.answer == Answer::Open && asked.may_be_unseen, "{asked:?}");
    world.approve_all(&[2]);
    world.run_for(3_000_000);
    assert!(matches!(world.call(2, Node::questions).unwrap()[0].answer, Answer::Waiting(_)));
    world.set_online(RELAY, true);
    world.run_for(7_200_000);
    assert_eq!(world.call(2, Node::questions).unwrap()[0].answer, Answer::Approved);
}

#[test]
fn an_answer_on_a_link_that_has_since_fallen_silent_closes_no_gap() {
    let mut world = World::new(2);
    world.only(&[6]);
    // After this it listens to the second one, and so has nothing to ask it.
    world.restart(RELAY);
    world.run_for(20_000);
    world.hold_frames(RELAY + 1);
    world.restart(RELAY);
    world.run_for(8_000);
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    assert_eq!(sync(&mut world, SECOND), REFILLING);
}

/// The second device knows the first two relays only from its invitation.
fn with_a_cancel_from_another_app(has_operator: bool) -> World {
    let mut world = with_another_app(&[SECOND], 0);
    if has_operator {
        let config = &mut world.peers[SECOND].config;
        config.spare_relays = config.relays.clone();
        world.restart(SECOND);
    }
    world.propose(SECOND, Operation::CancelDeletion);
    world
}

#[test]
fn a_tokens_relay_that_the_phones_operator_has_retired_is_no_shared_one() {
    let mut world = with_a_cancel_from_another_app(true);
    for phone in [OWNER, SECOND] {
        let list = world.peers[phone].config.relays.clone();
        world.peers[SECOND].node.as_mut().unwrap().set_signed_relays(list);
    }
    set_shared_online(&mut world, false);
    // Its own relays were outside the home until now, and may have missed saves.
    assert_eq!(sync(&mut world, SECOND), [THIRD, THIRD + 1].map(|it| (Cause::Refilling, Some(it))));
    let list = world.peers[SECOND].config.relays.clone();
    GUARDIANS.into_iter().for_each(|it| node(&mut world, it).set_signed_relays(list.clone()));
    world.wake(&GUARDIANS);
    world.only(&[]);
    assert_eq!(sync(&mut world, SECOND), []);
}

#[test]
fn a_phone_does_not_take_its_own_relays_for_the_new_ones_of_a_list_that_it_does_not_follow() {
    for has_operator in [false, true] {
        let mut world = with_a_cancel_from_another_app(has_operator);
        [RELAY, RELAY + 1]
            .into_iter()
            .for_each(|old| tell_list(&world, old, 1, &[THIRD, THIRD + 1]));
        for is_up in [true, false] {
            set_shared_online(&mut world, is_up);
            assert!(!sync(&mut world, SECOND).is_empty(), "{has_operator} {is_up}");
        }
    }
}

#[test]
fn mailboxes_that_were_both_down_are_no_evidence_of_what_went_through_a_spare() {
    let mut world = with_a_third_relay(|_, config, all| config.spare_relays = all[2..].to_vec());
    set_shared_online(&mut world, false);
    save_without_the_second_device(&mut world);
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.restart(relay));
    set_shared_online(&mut world, true);
    let is_short = !sync(&mut world, SECOND).is_empty();
    assert!(is_short || world.settled(SECOND, "note") == [b"new"], "caught up without the save");
}

#[test]
fn a_first_list_may_have_taken_away_the_mailbox_that_was_up() {
    let mut world = World::new(2);
    world.only(&[]);
    world.peers[SECOND].config.is_list_signed = true;
    leave_the_first_relay_alone(&mut world);
    tell_list(&world, RELAY, 1, &[RELAY]);
    assert_eq!(sync(&mut world, SECOND), [(Cause::Refilling, Some(RELAY))]);
    world.wake(&[2, 3, 4]);
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_relay_whose_first_list_is_not_the_operators_first_has_skipped_one() {
    let mut world = World::new(2);
    world.only(&[]);
    tell_both(&world, 2);
    assert_eq!(sync(&mut world, SECOND), BOTH);
}
