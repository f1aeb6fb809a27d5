//! Nothing keeps a relay from forgetting, and a journal that is larger than its room streams through.

use kinfold_core::{Cause, Direct, Operation};

use crate::world::*;

const RELAY: usize = PHONES;
const NEW: usize = SPARE[0];
const DAY_S: u64 = 24 * 3600;
const ROOM_BYTES: u64 = 2_000_000;
const PHOTO_BYTES: usize = 400_000;

/// Phones that cannot reach each other, and one relay with room for about five photos.
pub fn small_relay() -> World {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = ROOM_BYTES;
    for peer in 0..=RELAY {
        world.peers[peer].config.direct = Direct::Never;
        world.restart(peer);
    }
    world
}

/// Saves twelve photos. After each, the phones `waking` wake in turn while those `online` stay so.
pub fn save_photos(world: &mut World, waking: &[usize], online: &[usize]) {
    for n in 0..12 {
        let save = world.put(OWNER, &format!("photo-{n}"), &bytes(n, PHOTO_BYTES));
        for phone in waking.repeat(2) {
            world.only(&[online, &[phone]].concat());
        }
        assert!(world.acked(OWNER, save), "photo {n}");
    }
}

fn assert_whole(world: &mut World, phone: usize) {
    for n in 0..12 {
        assert!(world.settled(phone, &format!("photo-{n}")) == [bytes(n, PHOTO_BYTES)]);
    }
}

fn wake_in_rounds(world: &mut World, phones: &[usize]) {
    (0..12).for_each(|_| world.wake(phones));
}

#[test]
fn three_guardians_restore_a_journal_that_is_larger_than_their_relay() {
    for together in [false, true] {
        let mut world = small_relay();
        save_photos(&mut world, &ROSTER, &[]);
        let recovery = world.recover(NEW, &[2, 3, 4]);
        if together {
            world.only(&[2, 3, 4, NEW]);
            world.run_for(60_000);
        } else {
            wake_in_rounds(&mut world, &[2, 3, 4, NEW]);
        }
        assert!(world.done(NEW, recovery), "together: {together}");
        assert_whole(&mut world, NEW);
    }
}

#[test]
fn a_second_recovery_streams_the_logs_that_the_first_one_retired() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    for phone in [SPARE[0], SPARE[1]] {
        let recovery = world.recover(phone, &[2, 3, 4]);
        wake_in_rounds(&mut world, &[2, 3, 4, phone]);
        assert!(world.done(phone, recovery), "phone {phone}");
        assert_whole(&mut world, phone);
    }
}

#[test]
fn a_new_guardian_copies_a_journal_that_is_larger_than_its_relay() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    crate::agreement::change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
    world.wake(&ROSTER);
    world.approve_all(&[3, 4, 5]);
    wake_in_rounds(&mut world, &[OWNER, SECOND, 3, 4, 5, 6, NEW]);
    let status = world.status(NEW);
    assert!(status.bytes > 12 * PHOTO_BYTES as u64);
}

#[test]
fn a_wiped_relay_takes_saves_again_though_the_journal_does_not_fit_and_a_guardian_is_lost() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    world.only(&[]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    let save = world.put(OWNER, "note", &bytes(1, 100_000));
    wake_in_rounds(&mut world, &[OWNER, SECOND, 2, 3, 4, 5]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_declined_request_does_not_stop_the_forgetting() {
    let mut world = small_relay();
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let (_, request) = world.call(NEW, |node| node.recover(&link)).unwrap();
    for guardian in GUARDIANS {
        let question = world.call(guardian, |node| node.hand_request(&request)).unwrap();
        world.call(guardian, |node| node.answer(journal, question, false)).unwrap();
    }
    save_photos(&mut world, &ROSTER, &[]);
    assert!(world.counters(RELAY).held_bytes < ROOM_BYTES * 3 / 4);
}

#[test]
fn members_that_stay_online_do_not_stop_the_forgetting() {
    let mut world = small_relay();
    world.peers[RELAY].config.limits.total_bytes_max = 300_000;
    world.restart(RELAY);
    world.only(&ROSTER);
    for n in 0..60 {
        let save = world.put(OWNER, &format!("note-{n}"), &bytes(n, 10_000));
        world.run();
        assert!(world.acked(OWNER, save), "note {n}");
    }
}

#[test]
fn a_guardian_that_fell_silent_while_the_relay_had_room_does_not_count() {
    let mut world = small_relay();
    world.wake(&ROSTER);
    world.only(&[]);
    world.pass(31 * DAY_S);
    save_photos(&mut world, &[OWNER, SECOND, 2, 3, 4, 5], &[]);
    assert!(world.counters(RELAY).held_bytes < ROOM_BYTES * 3 / 4);
}

#[test]
fn an_upload_that_no_guardian_has_is_not_forgotten() {
    let mut world = small_relay();
    world.pass(8 * DAY_S);
    let save = world.put(OWNER, "film", &bytes(1, ROOM_BYTES as usize * 9 / 10));
    world.wake(&[OWNER, OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_mailbox_that_starts_again_twice_still_names_what_it_has_let_go() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    // The first refill gets part of the way, and that part is forgotten too.
    for (phone, waking) in [(SECOND, &[SECOND, 2, 3, 4, SECOND, SECOND][..]), (6, &[6])] {
        world.only(&[]);
        world.peers[phone].disk.wipe();
        world.restart(phone);
        world.wake(waking);
    }
    world.only(&[SECOND]);
    let outcome = world.call(SECOND, |node| Ok(node.outcome())).unwrap();
    let blames_mailbox =
        |it: &kinfold_core::Shortfall| it.cause == Cause::Missing && it.peer.is_some();
    assert!(outcome.shortfalls.iter().any(blames_mailbox), "{outcome:?}");
}

#[test]
fn a_compaction_of_forgotten_facts_does_not_have_the_mailbox_refilled() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    world.put(OWNER, "photo-0", b"gone");
    world.only(&ROSTER);
    world.propose(OWNER, Operation::Compact);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    let (stored, held_bytes) = (world.counters(RELAY).facts_stored, world.status(2).bytes);
    for _ in 0..4 {
        world.only(&[]);
        world.pass(16 * DAY_S);
        world.only(&ROSTER);
    }
    assert!(world.status(2).bytes < held_bytes - 300_000, "the compaction was released");
    assert_eq!(world.counters(RELAY).facts_stored, stored);
}

#[test]
fn a_relay_keeps_nothing_about_the_newcomer_of_a_change_that_lost() {
    let mut world = World::new(1);
    let change = crate::agreement::change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
    world.only(&ROSTER);
    world.call(OWNER, |node| node.cancel(change)).unwrap();
    let rotation = world.propose(OWNER, Operation::Rotate);
    world.run();
    assert!(world.done(OWNER, rotation));
    world.only(&[]);
    let relay = world.peers[RELAY].relay.as_ref().unwrap();
    relay.mailboxes().forget(world.journal, kinfold_core::Time::default()).unwrap();
    assert_eq!(world.counters(RELAY).held_bytes, 0);
}

#[test]
fn a_metered_guardian_does_not_stop_the_forgetting_and_gets_the_photos_later() {
    let mut world = small_relay();
    world.peers[6].metered = true;
    world.restart(6);
    save_photos(&mut world, &ROSTER.repeat(2), &[]);
    assert!(world.status(6).bytes < PHOTO_BYTES as u64);
    world.peers[6].metered = false;
    world.restart(6);
    wake_in_rounds(&mut world, &ROSTER);
    world.assert_equal(&ROSTER);
}

#[test]
fn a_metered_guardian_that_has_lost_its_copy_does_not_stop_a_recovery() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    world.only(&[]);
    world.peers[6].metered = true;
    world.peers[6].disk.wipe();
    world.restart(6);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    // It sleeps through the vote, so nothing waits for it to fetch.
    world.wake(&[2, 3, 4].repeat(3));
    wake_in_rounds(&mut world, &[2, 3, 4, 5, 6, NEW]);
    assert!(world.done(NEW, recovery));
    assert_whole(&mut world, NEW);
    assert!(world.status(6).bytes < PHOTO_BYTES as u64);
}

/// Guardian 6 has been metered while the photos were saved, so the relay let them go without it.
fn with_a_metered_guardian() -> World {
    let mut world = small_relay();
    world.peers[6].metered = true;
    world.restart(6);
    save_photos(&mut world, &ROSTER.repeat(2), &[]);
    world
}

#[test]
fn a_recovery_ends_though_a_metered_guardian_lacks_the_photos() {
    for (guardians, is_wiped) in [(&GUARDIANS[..], false), (&[4, 5, 6], false), (&[4, 5, 6], true)]
    {
        let mut world = with_a_metered_guardian();
        world.only(&[]);
        if is_wiped {
            world.peers[RELAY].disk.wipe();
            world.restart(RELAY);
        }
        let recovery = world.recover(NEW, &[4, 5, 6]);
        wake_in_rounds(&mut world, &[guardians, &[NEW]].concat());
        assert!(world.done(NEW, recovery), "{guardians:?}, wiped: {is_wiped}");
        assert_whole(&mut world, NEW);
    }
}

#[test]
fn a_metered_guardian_gets_the_forgotten_photos_that_a_small_save_follows() {
    let mut world = with_a_metered_guardian();
    let save = world.put(OWNER, "photo-11", b"gone");
    wake_in_rounds(&mut world, &[OWNER, 4, 5, 6].repeat(2));
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_device_gets_its_copy_back_from_two_guardians_while_the_third_is_metered() {
    let mut world = with_a_metered_guardian();
    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    wake_in_rounds(&mut world, &[SECOND, 4, 5, 6]);
    assert_whole(&mut world, SECOND);
    assert!(world.status(6).bytes < PHOTO_BYTES as u64);
}

#[test]
fn a_refill_is_not_sent_to_the_guardians_whose_base_has_retired_it() {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    wake_in_rounds(&mut world, &[2, 3, 4, NEW]);
    assert!(world.done(NEW, recovery));
    world.only(&[]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    let before = world.counters(3).bytes_received;
    world.wake(&[2, 3]);
    assert!(world.counters(3).bytes_received - before < PHOTO_BYTES as u64);
}

#[test]
fn a_member_with_no_room_does_not_stop_the_forgetting() {
    let mut world = small_relay();
    world.peers[6].config.limits.total_bytes_max = 200_000;
    world.restart(6);
    save_photos(&mut world, &ROSTER.repeat(2), &[]);
    world.only(&[6]);
    let outcome = world.call(6, |node| Ok(node.outcome())).unwrap();
    assert!(
        matches!(&outcome.shortfalls[..], [it] if (it.cause, &it.peer) == (Cause::Full, &None))
    );
    world.peers[6].config.limits.total_bytes_max = 10 * ROOM_BYTES;
    world.restart(6);
    wake_in_rounds(&mut world, &ROSTER);
    world.assert_equal(&ROSTER);
}

#[test]
fn a_member_with_no_room_does_not_stop_a_recovery() {
    let mut world = small_relay();
    world.peers[6].config.limits.total_bytes_max = 1_000_000;
    world.restart(6);
    save_photos(&mut world, &ROSTER.repeat(2), &[]);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    wake_in_rounds(&mut world, &[2, 3, 4, 6, NEW]);
    assert!(world.done(NEW, recovery));
    assert_whole(&mut world, NEW);
}

#[test]
fn a_guardian_gets_its_copy_back_through_a_wiped_relay_while_the_third_is_metered() {
    let mut world = with_a_metered_guardian();
    world.only(&[]);
    for peer in [5, RELAY] {
        world.peers[peer].disk.wipe();
        world.restart(peer);
    }
    world.wake(&[4, 5, 6].repeat(2));
    let recovery = world.recover(NEW, &[4, 5, 6]);
    wake_in_rounds(&mut world, &[4, 5, 6, NEW].repeat(2));
    assert!(world.done(NEW, recovery));
    assert_whole(&mut world, NEW);
}

#[test]
fn a_member_that_has_lowered_its_quota_does_not_stop_the_forgetting() {
    let mut world = small_relay();
    world.peers[6].config.limits.journal_bytes_max = 20_000;
    world.restart(6);
    save_photos(&mut world, &ROSTER.repeat(2), &[]);
}

fn sent_bytes(world: &World) -> u64 {
    ROSTER.iter().map(|it| world.counters(*it).bytes_sent).sum()
}

fn with_a_wiped_relay_that_fits_one_run() -> World {
    let mut world = small_relay();
    save_photos(&mut world, &ROSTER, &[]);
    wipe_and_shrink_relay(&mut world);
    world
}

fn wipe_and_shrink_relay(world: &mut World) {
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = 256 << 10;
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
}

#[test]
fn news_does_not_send_a_full_mailbox_all_that_it_has_refused_again() {
    let mut world = small_relay();
    world.peers[RELAY].config.limits.total_bytes_max = 32 << 10;
    world.restart(RELAY);
    world.only(&[OWNER]);
    world.put(OWNER, "film", &bytes(0, 10 * PHOTO_BYTES));
    world.run_for(10_000);
    let before = sent_bytes(&world);
    for n in 0..10 {
        world.put(OWNER, &format!("photo-{n}"), &bytes(n, PHOTO_BYTES / 4));
        world.run_for(10_000);
    }
    let each_bytes = (sent_bytes(&world) - before) / 10;
    assert!((1..PHOTO_BYTES as u64 / 2).contains(&each_bytes), "{each_bytes} bytes");
}

#[test]
fn logs_that_a_base_has_retired_pass_through_a_small_relay_in_one_go() {
    let (mut world, members) = (small_relay(), [2, 3, 4, 5, 6, NEW]);
    save_photos(&mut world, &ROSTER, &[]);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    wake_in_rounds(&mut world, &members);
    assert!(world.done(NEW, recovery));
    wipe_and_shrink_relay(&mut world);
    let before = sent_bytes(&world);
    world.only(&members);
    world.run_for(600_000);
    assert!(world.call(NEW, |node| Ok(node.is_caught_up())).unwrap());
    let times = (sent_bytes(&world) - before) / (12 * PHOTO_BYTES as u64);
    assert!(times <= GUARDIANS.len() as u64, "they sent the journal {times} times");
}

#[test]
fn logs_that_only_the_second_of_two_bases_has_retired_pass_through_a_small_relay() {
    let mut world = small_relay();
    world.propose(SECOND, Operation::ReplaceKey);
    world.wake(&[SECOND]);
    world.only(&[]);
    for n in 0..12 {
        world.put(SECOND, "note", &[n]);
        world.put(SECOND, &format!("photo-{n}"), &bytes(n, PHOTO_BYTES));
    }
    // The first device's base leaves those saves out, and the new key's adopts them.
    wake_in_rounds(&mut world, &[OWNER, 2, 3, 4, 5, 6]);
    wake_in_rounds(&mut world, &ROSTER);
    assert_refills_once(&mut world);
}

#[test]
fn so_do_those_that_only_one_devices_second_base_has_retired() {
    for (device, saves_between) in itertools::iproduct!([SECOND, OWNER], [false, true]) {
        let mut world = small_relay();
        world.propose(device, Operation::ReplaceKey);
        world.wake(&[device]);
        world.only(&[]);
        for n in 0..12 {
            world.put(device, "note", &[n]);
            world.put(device, &format!("photo-{n}"), &bytes(n, PHOTO_BYTES));
        }
        // The new key's first base lacks those saves, and its second adopts them from a backup.
        let backup = world.peers[device].disk.snapshot();
        world.peers[device].disk.wipe();
        world.restart(device);
        wake_in_rounds(&mut world, &ROSTER);
        if saves_between {
            world.put(device, "later", b"note");
            wake_in_rounds(&mut world, &ROSTER);
        }
        dbg!(device, saves_between, world.status(2).facts);
        world.peers[device].disk.restore_data(&backup);
        world.restart(device);
        wake_in_rounds(&mut world, &ROSTER);
        assert_refills_once(&mut world);
    }
}

fn assert_refills_once(world: &mut World) {
    assert_whole(world, OWNER);
    wipe_and_shrink_relay(world);
    let before = sent_bytes(world);
    world.only(&ROSTER);
    world.run_for(600_000);
    assert!(world.call(OWNER, |node| Ok(node.is_caught_up())).unwrap());
    let times = (sent_bytes(world) - before) / (12 * PHOTO_BYTES as u64);
    assert!(times <= ROSTER.len() as u64, "they sent the journal {times} times");
}

#[test]
fn members_refill_a_small_relay_without_sending_the_journal_again_and_again() {
    let mut world = with_a_wiped_relay_that_fits_one_run();
    let before = sent_bytes(&world);
    world.only(&ROSTER);
    world.run_for(600_000);
    assert!(world.call(OWNER, |node| Ok(node.is_caught_up())).unwrap());
    let times = (sent_bytes(&world) - before) / (12 * PHOTO_BYTES as u64);
    assert!(times <= ROSTER.len() as u64, "they sent the journal {times} times");
}

#[test]
fn a_pending_value_does_not_keep_a_refill_out_of_a_relay_that_is_only_half_full() {
    let mut world = with_a_wiped_relay_that_fits_one_run();
    world.only(&ROSTER);
    world.run_for(600_000);
    world.only(&[OWNER]);
    let save = world.put(OWNER, "scan", &bytes(20, 170_000));
    world.run();
    world.only(&[]);
    world.peers[2].disk.wipe();
    world.restart(2);
    world.only(&[2, 3, 4]);
    world.run_for(600_000);
    world.only(&ROSTER);
    world.run_for(600_000);
    assert!(world.acked(OWNER, save));
    world.assert_equal(&ROSTER);
}

#[test]
fn a_recovery_through_a_small_relay_costs_each_guardian_only_a_few_copies() {
    let mut world = with_a_wiped_relay_that_fits_one_run();
    let recovery = world.recover(NEW, &[2, 3, 4]);
    let before = sent_bytes(&world);
    world.only(&[2, 3, 4, NEW]);
    world.run_for(600_000);
    assert!(world.done(NEW, recovery));
    let times = (sent_bytes(&world) - before) / (12 * PHOTO_BYTES as u64);
    assert!(times <= 3 * 3, "three guardians sent the journal {times} times");
}

/// Whether a copy of a guardian's home from before the photos gets them, while it and `others` wake in turn.
fn does_a_copy_catch_up(others: &[usize]) -> bool {
    let mut world = small_relay();
    let copy = world.peers[6].disk.snapshot();
    save_photos(&mut world, &ROSTER, &[]);
    world.kill(NEW);
    world.peers[NEW].disk.restore_everything(&copy);
    world.peers[NEW].key = world.peers[6].key;
    world.restart(NEW);
    wake_in_rounds(&mut world, &[others, &[NEW]].concat());
    world.fact_ids(NEW).len() == world.fact_ids(2).len()
}

#[test]
fn a_copy_of_a_phone_catches_up_through_a_small_relay_while_the_original_wakes() {
    assert!(does_a_copy_catch_up(&[2, 3, 4]));
    assert!(does_a_copy_catch_up(&[2, 3, 4, 6]), "the mailbox starts again each time");
}

#[test]
fn a_sleeper_catches_up_through_a_relay_that_has_no_room_to_start_again() {
    let mut world = small_relay();
    let awake = [OWNER, 2, 3, 4, 5, 6];
    world.only(&awake);
    for n in 0..6 {
        world.put(OWNER, &format!("note-{n}"), b"milk");
        world.run();
        world.propose(OWNER, Operation::Rotate);
        world.run();
    }
    world.only(&[]);
    // All that it holds still fits its reserve, but the rows of the closings' heads would not.
    let held_bytes = world.counters(RELAY).held_bytes;
    world.peers[RELAY].config.limits.total_bytes_max = held_bytes * 84 / 100;
    world.restart(RELAY);
    for _ in 0..2 {
        world.only(&[]);
        world.pass(5 * DAY_S);
        world.only(&awake);
    }
    assert!(world.fact_ids(RELAY).is_empty());
    world.only(&ROSTER);
    world.run_for(60_000);
    world.assert_equal(&ROSTER);
}

#[test]
fn a_relay_whose_clock_is_ahead_of_its_service_takes_no_member_for_silent() {
    let mut world = crate::cells::founded();
    world.only(&[]);
    for relay in crate::cells::TWINS {
        world.peers[relay].config.limits.total_bytes_max = PHOTO_BYTES as u64 * 3 / 2;
        world.restart(relay);
    }
    world.peers[RELAY].clock_s = 365 * DAY_S as i64;
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "photo", &bytes(0, PHOTO_BYTES));
    world.run();
    assert!(world.acked(OWNER, save));
    world.wake(&[2, OWNER]);
    assert_eq!(crate::cells::stored(&world), world.fact_ids(OWNER));
}

#[test]
fn a_relay_whose_clock_is_ahead_of_its_service_forgets_no_mailbox() {
    let mut world = crate::cells::founded();
    let save = world.put(OWNER, "note", b"milk");
    world.run();
    world.only(&[2]);
    world.reboot(&[RELAY], 0);
    for _ in 0..2 {
        world.pass(50 * DAY_S);
        world.wake(&[3, 2]);
    }
    world.only(&[]);
    world.peers[RELAY].clock_s = 365 * DAY_S as i64;
    // The relay that sweeps is tended when it serves another journal.
    world.found(SPARE[5], &[], &SPARE[..5], 0);
    world.only(&SPARE[..6]);
    world.run_for(60_000);
    assert_eq!(crate::cells::stored(&world), [save.fact]);
}
