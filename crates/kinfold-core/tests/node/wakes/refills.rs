//! A mailbox that has lost or missed acknowledged facts is no evidence until it has caught up.

use super::*;

pub(super) const REFILLING: [(Cause, Option<usize>); 2] =
    [(Cause::Refilling, Some(RELAY)), (Cause::Unreachable, Some(RELAY + 1))];
pub(super) const BOTH: [(Cause, Option<usize>); 2] =
    [(Cause::Refilling, Some(RELAY)), (Cause::Refilling, Some(RELAY + 1))];

pub(super) fn wipe(world: &mut World, relay: usize) {
    world.peers[relay].disk.wipe();
    world.restart(relay);
}

/// The second device and guardians 5 and 6 have slept through a save.
fn with_sleepers() -> World {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"old");
    world.run();
    save_without_the_second_device(&mut world);
    world
}

#[test]
fn a_wiped_mailbox_is_no_evidence_until_a_quorum_has_filled_it() {
    let mut world = with_sleepers();
    world.set_online(RELAY + 1, false);
    wipe(&mut world, RELAY);
    for phone in [SECOND, SECOND, 5, 6, 5, SECOND] {
        assert_eq!(sync(&mut world, phone), REFILLING, "{phone}");
        world.restart(RELAY);
    }
    // It brings what the mailbox has missed, so those before it must speak again.
    for phone in [2, 5] {
        assert_eq!(sync(&mut world, phone), REFILLING, "{phone}");
    }
    for phone in [6, SECOND] {
        assert_eq!(sync(&mut world, phone), []);
    }
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn not_even_all_devices_together_end_a_refill() {
    let mut world = with_sleepers();
    world.set_online(RELAY + 1, false);
    wipe(&mut world, RELAY);
    for phone in [SECOND, OWNER, SECOND, OWNER, 5, 6] {
        assert_eq!(sync(&mut world, phone), REFILLING);
    }
    for phone in [2, SECOND] {
        assert_eq!(sync(&mut world, phone), []);
    }
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

fn with_one_device() -> World {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    world
}

pub(super) fn wipe_both(world: &mut World) {
    world.only(&[]);
    [RELAY, RELAY + 1].into_iter().for_each(|relay| wipe(world, relay));
}

#[test]
fn a_device_that_a_recovery_has_replaced_ends_no_refill() {
    let mut world = with_one_device();
    world.only(&[SECOND, 2, 3, 4]);
    let recovery = world.recover(SECOND, &[2, 3, 4]);
    world.run();
    assert!(world.done(SECOND, recovery));
    wipe_both(&mut world);
    for phone in [OWNER, OWNER, 6] {
        assert_eq!(sync(&mut world, phone), BOTH, "{phone}");
    }
}

fn epoch(world: &mut World, phone: usize) -> u64 {
    world.view(phone).unwrap().epoch
}

#[test]
fn a_guardian_that_has_closed_its_epoch_is_no_witness() {
    let (mut world, new) = (World::new(2), SPARE[0]);
    world.only(&[]);
    crate::agreement::change_guardians(&mut world, &[2, 3, 4, 5], &[new]);
    world.wake(&[OWNER, new, 5, 2, 3, 4]);
    world.approve_all(&[2, 3, 4]);
    let mut wakes = [2, 3, 4].into_iter().cycle();
    let last = wakes.by_ref().take(20).find(|phone| {
        world.wake(&[*phone]);
        epoch(&mut world, *phone) == 1
    });
    let (closer, other) = (wakes.next().unwrap(), wakes.next().unwrap());
    world.only(&[OWNER, last.unwrap(), other, new]);
    let save = world.put(OWNER, "note", b"new");
    world.run();
    assert!(world.acked(OWNER, save) && epoch(&mut world, closer) == 0);
    wipe_both(&mut world);
    for phone in [closer, 5, 6, closer, 5, 6, SECOND] {
        assert_eq!(sync(&mut world, phone), BOTH, "{phone}");
    }
    world.wake(&[other, 5, new, closer]);
    world.only(&[]);
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_guardian_that_has_not_taken_over_is_no_witness() {
    let (mut world, new) = (World::new(2), &SPARE[..3]);
    world.only(&[]);
    crate::agreement::change_guardians(&mut world, &[5, 6], new);
    world.wake(&[&[OWNER, 5, 6], new].concat());
    // Only the leavers get the photo, and the first newcomer gets the commit without it.
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "photo", &bytes(1, 4 * PHOTO_BYTES));
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.acked(OWNER, save) && epoch(&mut world, OWNER) == 1);
    world.only(&[]);
    world.set_online(new[0], true);
    while world.status(new[0]).bytes < PHOTO_BYTES as u64 / 4 {
        world.run_frames(1);
    }
    wipe_both(&mut world);
    for &phone in [new, new, &[SECOND]].concat().iter() {
        assert_eq!(sync(&mut world, phone), BOTH, "{phone}");
    }
    world.wake(&[&[2], new].concat());
    world.only(&[]);
    assert_eq!(sync(&mut world, SECOND), []);
    assert!(world.settled(SECOND, "photo") == [bytes(1, 4 * PHOTO_BYTES)]);
}

#[test]
fn an_empty_mailbox_cannot_tell_a_phone_that_it_is_only_invited() {
    for (phone, role) in [(SECOND, Role::Device), (2, Role::Guardian), (SPARE[0], Role::Device)] {
        let mut world = World::new(2);
        world.put(OWNER, "note", b"saved");
        world.run();
        world.enlist(OWNER, role, &[phone]);
        world.only(&[]);
        assert_eq!(sync(&mut world, phone), [], "{phone}");
        wipe_both(&mut world);
        wipe(&mut world, phone);
        assert_ne!(sync(&mut world, phone), [], "{phone}");
        // Nor can one that a phone which is out of date may have filled.
        world.wake(&[5]);
        world.only(&[]);
        assert_eq!(sync(&mut world, phone), BOTH, "{phone}");
        world.wake(&[3, 4, 5]);
        world.only(&[]);
        assert_eq!(sync(&mut world, phone), [], "{phone}");
    }
}

/// The first relay was down during a save that the second device has slept through.
pub(super) fn with_a_relay_that_was_down() -> World {
    let mut world = World::new(2);
    world.set_online(RELAY, false);
    save_without_the_second_device(&mut world);
    world.restart(RELAY);
    world.set_online(RELAY, true);
    world
}

#[test]
fn a_relay_that_was_down_is_no_evidence_by_itself_until_a_quorum_has_filled_it() {
    let mut world = with_a_relay_that_was_down();
    world.set_online(RELAY + 1, false);
    for phone in [SECOND, 5, 6, SECOND, 2, 5] {
        assert_eq!(sync(&mut world, phone), REFILLING, "{phone}");
    }
    for phone in [6, SECOND] {
        assert_eq!(sync(&mut world, phone), []);
    }
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn nor_is_one_that_was_paused() {
    let mut world = with_sleepers();
    world.set_online(RELAY + 1, false);
    assert_eq!(sync(&mut world, SECOND), []);
    // The question is the first thing that it sees after the pause.
    let now = world.time(RELAY);
    world.peers[RELAY].relay.as_ref().unwrap().mailboxes().expect_within(2_000, now);
    world.pass(3);
    assert_eq!(sync(&mut world, SECOND), REFILLING);
}

#[test]
fn a_relay_that_was_cut_off_proves_no_completeness() {
    let mut world = World::new(2);
    world.set_online(RELAY, false);
    world.only(&[]);
    world.pass(60);
    let saved_ms = world.now_ms();
    save_without_the_second_device(&mut world);
    world.set_online(RELAY, true);
    world.set_online(RELAY + 1, false);
    assert_complete_only_before(&mut world, saved_ms);
}

#[test]
fn relays_that_are_put_back_with_their_whole_disks_prove_no_completeness() {
    let mut world = World::new(2);
    let disks = [RELAY, RELAY + 1].map(|relay| (relay, world.peers[relay].disk.snapshot()));
    world.only(&[]);
    world.pass(60);
    let saved_ms = world.now_ms();
    save_without_the_second_device(&mut world);
    for (relay, disk) in disks {
        world.peers[relay].disk.restore_data(&disk);
        world.restart(relay);
    }
    assert_complete_only_before(&mut world, saved_ms);
}

/// The second device catches up without the save, and does not claim to be complete as of it.
fn assert_complete_only_before(world: &mut World, saved_ms: u64) {
    assert_eq!(sync(world, SECOND), []);
    assert!(world.settled(SECOND, "note").is_empty());
    let complete = world.call(SECOND, |node| Ok(node.complete_as_of())).unwrap().unwrap();
    assert!(complete.age_s * 1000 > world.now_ms() - saved_ms);
}

pub(super) fn save_without_the_second_device(world: &mut World) {
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "note", b"new");
    world.run();
    assert!(world.acked(OWNER, save));
    world.only(&[]);
}

pub(super) fn assert_told_no_more_than_it_has(world: &mut World) {
    let has_caught_up = sync(world, SECOND).is_empty();
    assert!(
        !has_caught_up || world.settled(SECOND, "note") == [b"new"],
        "caught up without the save"
    );
}

#[test]
fn relays_that_were_down_are_evidence_together_and_after_that_each_by_itself() {
    let mut world = with_a_relay_that_was_down();
    world.restart(RELAY + 1);
    assert_eq!(sync(&mut world, SECOND), []);
    world.set_online(RELAY + 1, false);
    assert_eq!(sync(&mut world, 5), []);
    assert_eq!(world.view(5).unwrap().state, world.view(SECOND).unwrap().state);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_relay_that_was_down_does_not_vouch_for_one_that_was_wiped() {
    let mut world = with_a_relay_that_was_down();
    wipe(&mut world, RELAY + 1);
    for _ in 0..2 {
        assert_eq!(sync(&mut world, SECOND), BOTH);
    }
}

#[test]
fn what_guardians_said_before_a_relay_went_down_does_not_cover_that_time() {
    let mut world = with_a_relay_that_was_down();
    world.set_online(RELAY + 1, false);
    for phone in [2, 5] {
        assert_eq!(sync(&mut world, phone), REFILLING);
    }
    world.restart(RELAY);
    for phone in [6, 5] {
        assert_eq!(sync(&mut world, phone), REFILLING);
    }
    assert_eq!(sync(&mut world, 2), []);
}

#[test]
fn a_device_that_has_lost_a_save_of_its_own_is_no_witness() {
    let mut world = with_one_device();
    world.only(&[]);
    world.put(OWNER, "note", b"new");
    world.wake(&[OWNER, 2, 3, 4]);
    wipe_both(&mut world);
    wipe(&mut world, OWNER);
    for phone in [5, OWNER, OWNER] {
        assert_eq!(sync(&mut world, phone), BOTH, "{phone}");
    }
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    assert_eq!(sync(&mut world, OWNER), []);
    assert_eq!(world.settled(OWNER, "note"), [b"new"]);
}

#[test]
fn a_journal_is_new_only_in_the_first_wake_of_its_founder() {
    let mut world = World::unfounded(2, |_| {});
    world.only(&[]);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.restart(OWNER);
    for phone in [OWNER, 2] {
        assert_eq!(sync(&mut world, phone), []);
    }
    world.only(&[SECOND, 2, 3, 4]);
    let save = world.put(SECOND, "note", b"saved");
    world.run();
    assert!(world.acked(SECOND, save));
    wipe_both(&mut world);
    assert_eq!(sync(&mut world, OWNER), BOTH);
}

#[test]
fn a_relays_clock_that_is_set_forward_ends_no_refill() {
    let mut world = with_sleepers();
    world.set_online(RELAY + 1, false);
    wipe(&mut world, RELAY);
    assert_eq!(sync(&mut world, SECOND), REFILLING);
    world.peers[RELAY].clock_s += 365 * 24 * 3600;
    assert_eq!(sync(&mut world, SECOND), REFILLING);
}

#[test]
fn a_guardian_that_has_lost_its_data_is_not_one_of_that_quorum() {
    let mut world = with_sleepers();
    world.set_online(RELAY + 1, false);
    wipe(&mut world, RELAY);
    wipe(&mut world, 2);
    for phone in [5, 6, 2, SECOND] {
        assert!(sync(&mut world, phone).contains(&REFILLING[0]), "{phone}");
    }
}

#[test]
fn two_wiped_mailboxes_do_not_vouch_for_each_other() {
    let mut world = with_sleepers();
    [RELAY, RELAY + 1].into_iter().for_each(|relay| wipe(&mut world, relay));
    for _ in 0..2 {
        assert_eq!(sync(&mut world, SECOND), BOTH);
    }
    world.only(&ROSTER);
    assert!(ROSTER.into_iter().all(|phone| node(&mut world, phone).is_caught_up()));
}

#[test]
fn a_mailbox_that_was_put_back_is_no_evidence_once_a_phone_has_noticed() {
    let mut world = World::new(2);
    let old = world.peers[RELAY].disk.snapshot();
    for (value, awake) in [(b"old", &ROSTER[..]), (b"new", &[OWNER, 2, 3, 4])] {
        world.only(awake);
        world.put(OWNER, "note", value);
        world.run();
    }
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    world.peers[RELAY].disk.restore_data(&old);
    world.restart(RELAY);
    for phone in [5, SECOND] {
        assert_eq!(sync(&mut world, phone), REFILLING);
    }
}

#[test]
fn relays_can_be_wiped_in_turn_with_one_wake_between() {
    let mut world = with_sleepers();
    for relay in [RELAY, RELAY + 1] {
        wipe(&mut world, relay);
        assert_eq!(sync(&mut world, SECOND), []);
    }
    world.set_online(RELAY, false);
    assert_eq!(sync(&mut world, 5), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_ward_with_no_quorum_left_fails_its_guardians_wakes_only_for_30_days() {
    let mut world = with_sleepers();
    wipe_both(&mut world);
    for _ in 0..2 {
        assert_eq!(sync(&mut world, 2), BOTH);
        world.reboot(&[RELAY, RELAY + 1], 0);
        world.pass(16 * 24 * 3600);
    }
    assert_eq!(sync(&mut world, 2), []);
    assert_eq!(sync(&mut world, SECOND), BOTH, "time alone makes no mailbox current");
}

/// A save may have gone through the other relay while this one was restarting.
#[test]
fn with_a_relay_that_stays_down_those_days_count_from_the_others_last_restart() {
    for (restarts, days_left) in [(false, 13), (true, 29)] {
        let mut world = with_sleepers();
        world.set_online(RELAY + 1, false);
        wipe(&mut world, RELAY);
        assert_eq!(sync(&mut world, 2), REFILLING);
        world.pass(16 * 24 * 3600);
        if restarts {
            world.reboot(&[RELAY], 0);
        }
        for days in [days_left, 2] {
            assert_eq!(sync(&mut world, 2), REFILLING);
            world.pass(days * 24 * 3600);
        }
        assert_eq!(sync(&mut world, 2), [], "{restarts}");
    }
}

#[test]
fn a_fact_that_a_mailbox_named_and_then_lost_is_missed() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    world.put(OWNER, "film", &bytes(1, 4 * PHOTO_BYTES));
    assert_eq!(sync(&mut world, OWNER), []);
    world.set_online(RELAY + 1, true);
    begin(&mut world, SECOND);
    while world.status(SECOND).bytes < PHOTO_BYTES as u64 / 4 {
        world.run_frames(1);
    }
    // As when it meets damage.
    let (journal, now) = (world.journal, world.time(RELAY));
    world.peers[RELAY].relay.as_ref().unwrap().mailboxes().forget(journal, now).unwrap();
    world.stir(RELAY);
    assert_eq!(end(&mut world, SECOND, 60_000), (true, vec![(Cause::Missing, Some(RELAY))]));
    world.only(&[SECOND, OWNER]);
    assert!(node(&mut world, SECOND).is_caught_up());
}
