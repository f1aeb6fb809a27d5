//! A mailbox that has let facts go or lost them gets back all that anyone waits for, and waits for nothing else.

use kinfold_core::cluster::{Arrival, MemoryBucket};

use super::objects::{MISSING, rest, upload, uploaded_bytes, with_bucket, with_photos};
use super::refills::wipe;
use super::*;

const NEW: usize = SPARE[0];
const ICON_BYTES: usize = 100_000;

fn wake_in_rounds(world: &mut World, phones: &[usize]) {
    (0..6).for_each(|_| world.wake(phones));
    world.only(&[]);
}

fn without_direct_links(relays: usize) -> World {
    end_direct_links(World::new(relays))
}

fn end_direct_links(mut world: World) -> World {
    world.only(&[]);
    for phone in 0..PHONES {
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
    world
}

fn with_a_lost_acknowledged_photo() -> (World, MemoryBucket) {
    let (mut world, bucket) = with_photos(1);
    wake_in_rounds(&mut world, &ROSTER);
    bucket.state().objects.clear();
    (world, bucket)
}

#[track_caller]
fn assert_recovers_the_photo(world: &mut World) {
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.only(&[2, 3, 4, NEW]);
    (0..20).for_each(|_| rest(world));
    assert!(world.done(NEW, recovery));
    assert!(world.settled(NEW, "photo-0") == [bytes(0, PHOTO_BYTES)]);
}

#[test]
fn a_relay_that_is_nearly_full_has_a_lost_object_refilled() {
    let (mut world, _) = with_a_lost_acknowledged_photo();
    (0..100).for_each(|it| _ = world.put(OWNER, &format!("note-{it}"), &bytes(it, 60_000)));
    assert_eq!(sync(&mut world, OWNER), []);
    let held_bytes = world.counters(RELAY).held_bytes;
    world.peers[RELAY].config.limits.total_bytes_max = held_bytes / 9 * 10;
    world.restart(RELAY);
    assert_recovers_the_photo(&mut world);
}

#[test]
fn metered_guardians_refill_a_lost_object_once_a_recovery_needs_it() {
    let (mut world, _) = with_a_lost_acknowledged_photo();
    wipe(&mut world, SECOND);
    assert_eq!(sync(&mut world, SECOND), MISSING);
    meter(&mut world, &GUARDIANS, true);
    world.frames.clear();
    world.only(&[2, 3, 4]);
    rest(&mut world);
    assert!(uploaded_bytes(&world) < 50_000);
    assert_recovers_the_photo(&mut world);
}

/// A mailbox that has let a note and an icon go, and has confirmed a later icon that nobody has fetched.
fn with_a_confirmed_icon() -> World {
    let (mut world, _) = with_bucket(Keep::UntilHeld);
    world.put(SECOND, "note", b"text");
    world.put(OWNER, "icon", &bytes(0, ICON_BYTES));
    wake_in_rounds(&mut world, &ROSTER);
    world.put(OWNER, "later", &bytes(1, ICON_BYTES));
    assert_eq!(sync(&mut world, OWNER), []);
    world
}

#[test]
fn a_mailbox_that_starts_again_amid_a_refill_keeps_what_it_has_confirmed() {
    let mut world = with_a_confirmed_icon();
    for phone in [6, 5, SECOND] {
        wipe(&mut world, phone);
        world.wake(&[phone]);
        meter(&mut world, &ROSTER, true);
        wake_in_rounds(&mut world, &ROSTER);
        rest(&mut world);
    }
    meter(&mut world, &ROSTER, false);
    wake_in_rounds(&mut world, &ROSTER[1..]);
    assert!(world.settled(SECOND, "later") == [bytes(1, ICON_BYTES)]);
}

#[test]
fn a_mailbox_that_awaits_forgotten_facts_heeds_the_word_that_it_has_missed_later_ones() {
    for stays_online in [false, true] {
        let (mut world, bucket) = (without_direct_links(2), MemoryBucket::default());
        bucket.state().keep = Keep::UntilHeld;
        world.peers[RELAY].bucket = Some(bucket);
        world.restart(RELAY);
        world.put(OWNER, "icon", &bytes(0, ICON_BYTES));
        wake_in_rounds(&mut world, &ROSTER);
        wipe(&mut world, 6);
        world.set_online(RELAY + 1, false);
        world.wake(&[6]);
        world.only(&[]);
        world.set_online(RELAY + 1, true);

        let awake = [OWNER, 2, 3, 4];
        meter(&mut world, &awake, true);
        stays_online.then(|| (world.only(&awake), world.run_for(10_000)));
        let save = world.put(OWNER, "icon", b"replaced");
        world.run_for(10_000);
        (!stays_online).then(|| (0..2).for_each(|_| _ = awake.map(|it| sync(&mut world, it))));
        assert!(world.acked(OWNER, save));
        world.only(&[]);
        world.set_online(RELAY + 1, false);
        let has_caught_up = sync(&mut world, SECOND).is_empty();
        assert!(!has_caught_up || world.settled(SECOND, "icon") == [b"replaced"], "{stays_online}");
        meter(&mut world, &awake, false);
        wake_in_rounds(&mut world, &awake);
        assert_eq!(sync(&mut world, SECOND), []);
    }
}

#[test]
fn a_pending_photo_that_is_lost_with_its_object_and_its_phone_fails_no_later_wake() {
    for device in [OWNER, NEW] {
        let (mut world, bucket) = with_photos(1);
        wake_in_rounds(&mut world, &ROSTER);
        let kept = Vec::from_iter(bucket.state().objects.keys().copied());
        upload(&mut world, 1);
        bucket.state().objects.retain(|name, _| kept.contains(name));
        match device {
            OWNER => wipe(&mut world, OWNER),
            _ => drop(world.recover(NEW, &[2, 3, 4])),
        }
        world.frames.clear();
        for _ in 0..3 {
            wake_in_rounds(&mut world, &[device, 2, 3, 4, 5, 6]);
            rest(&mut world);
        }
        assert_eq!(
            [device, 2].map(|phone| sync(&mut world, phone)),
            [[], []],
            "wakes fail on {device}"
        );
        assert!(world.settled(device, "photo-0") == [bytes(0, PHOTO_BYTES)]);
        assert!(uploaded_bytes(&world) < PHOTO_BYTES / 4);
    }
}

#[test]
fn the_receipt_of_a_guardian_that_has_lost_the_photo_too_fails_no_later_wake() {
    for loses_seat in [false, true] {
        let (mut world, bucket) = with_photos(1);
        let backup = world.peers[6].disk.snapshot();
        assert_eq!(sync(&mut world, 6), []);
        let objects = std::mem::take(&mut bucket.state().objects);
        [OWNER, 6].into_iter().for_each(|phone| wipe(&mut world, phone));
        if loses_seat {
            world.peers[6].disk.restore_everything(&backup);
            world.restart(6);
        }
        let settle = |world: &mut World| {
            (0..3).for_each(|_| _ = (wake_in_rounds(world, &ROSTER), rest(world)))
        };
        settle(&mut world);
        assert_eq!([OWNER, 2].map(|phone| sync(&mut world, phone)), [[], []], "{loses_seat}");
        if !loses_seat {
            assert_eq!(sync(&mut world, 6), [(Cause::Missing, None)]);
        }
        let note = world.put(OWNER, "note", b"text");
        settle(&mut world);
        assert!(world.acked(OWNER, note));
        bucket.state().objects.extend(objects);
        settle(&mut world);
        assert!(world.settled(OWNER, "photo-0") == [bytes(0, PHOTO_BYTES)]);
        assert!(loses_seat || sync(&mut world, 6).is_empty());
    }
}

#[test]
fn a_photo_behind_one_that_was_lost_returns_with_it() {
    let (mut world, bucket) = with_photos(1);
    assert_eq!(sync(&mut world, SECOND), []);
    bucket.state().objects.clear();
    upload(&mut world, 1);
    wipe(&mut world, OWNER);
    for _ in 0..2 {
        wake_in_rounds(&mut world, &[OWNER, 2]);
        rest(&mut world);
    }
    assert_eq!(sync(&mut world, 2), []);
    wake_in_rounds(&mut world, &ROSTER);
    assert!(world.settled(OWNER, "photo-1") == [bytes(1, PHOTO_BYTES)]);
}

#[test]
fn a_pending_photo_whose_object_is_back_or_only_unreadable_is_not_given_up() {
    for is_unreadable in [false, true] {
        let (mut world, bucket) = with_photos(1);
        let objects = std::mem::take(&mut bucket.state().objects);
        assert_eq!(sync(&mut world, 2), MISSING);
        rest(&mut world);
        bucket.state().unreadable.extend(objects.keys().map(|it| it.1).filter(|_| is_unreadable));
        bucket.state().objects = objects;
        wipe(&mut world, OWNER);
        meter(&mut world, &[OWNER], true);
        wake_in_rounds(&mut world, &[OWNER]);
        rest(&mut world);
        bucket.state().unreadable.clear();
        wake_in_rounds(&mut world, &ROSTER[1..]);
        assert!(world.settled(SECOND, "photo-0") == [bytes(0, PHOTO_BYTES)]);
    }
}

#[test]
fn a_photo_that_was_set_aside_returns_with_its_object_though_the_relay_has_been_full() {
    for device in [OWNER, NEW] {
        let (mut world, bucket) = with_photos(1);
        let (objects, facts) = (std::mem::take(&mut bucket.state().objects), world.fact_ids(RELAY));
        wipe(&mut world, OWNER);
        (device == NEW).then(|| world.recover(NEW, &[2, 3, 4]));
        let members = [device, 2, 3, 4];
        let settle = |world: &mut World| {
            (0..3).for_each(|_| _ = (wake_in_rounds(world, &members), rest(world)))
        };
        settle(&mut world);
        (0..100).for_each(|it| _ = world.put(device, &format!("note-{it}"), &bytes(it, 60_000)));
        world.put(device, "later", &bytes(1, ICON_BYTES));
        assert_eq!(sync(&mut world, device), []);
        let held_bytes = world.counters(RELAY).held_bytes;
        for total_bytes_max in [held_bytes, 100 * held_bytes] {
            world.peers[RELAY].config.limits.total_bytes_max = total_bytes_max;
            world.restart(RELAY);
            world.only(&[device]);
            rest(&mut world);
        }
        bucket.state().objects.extend(objects);
        settle(&mut world);
        let held = world.fact_ids(2);
        assert!(facts.iter().all(|fact| held.contains(fact)), "{device}");
        assert!(device == NEW || world.settled(OWNER, "photo-0") == [bytes(0, PHOTO_BYTES)]);
        assert!(world.settled(device, "later") == [bytes(1, ICON_BYTES)]);
    }
}

#[test]
fn nobody_waits_for_an_orphan_that_a_mailbox_has_let_go() {
    let (mut world, _) = with_bucket(Keep::UntilHeld);
    let orphan = world.put(SECOND, "icon", &bytes(0, ICON_BYTES));
    assert_eq!(sync(&mut world, SECOND), []);
    let members = [OWNER, 2, 3, 4, 5, 6];
    meter(&mut world, &members, true);
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    wake_in_rounds(&mut world, &members);
    assert!(world.done(OWNER, removal) && !world.fact_ids(2).contains(&orphan.fact));
    meter(&mut world, &members, false);
    wake_in_rounds(&mut world, &ROSTER);
    assert!(world.fact_ids(2).contains(&orphan.fact));
    assert!(!world.fact_ids(RELAY).contains(&orphan.fact));

    meter(&mut world, &ROSTER[1..], true);
    let third = world.enlist(OWNER, Role::Device, &[NEW])[0];
    world.propose(OWNER, Operation::AddDevice(third));
    (0..2).for_each(|_| wake_in_rounds(&mut world, &[OWNER, 2, 3, 4, NEW]));
    assert_eq!(sync(&mut world, NEW), []);
}

/// Each later note descends from it.
fn with_a_replaced_photo(relays: usize) -> World {
    let mut world = end_direct_links(World::with_an_earlier_device(relays));
    world.put(OWNER, "photo", &bytes(0, PHOTO_BYTES));
    wake_in_rounds(&mut world, &ROSTER);
    world.put(OWNER, "photo", b"replaced");
    wake_in_rounds(&mut world, &ROSTER);
    meter(&mut world, &ROSTER, true);
    world
}

#[test]
fn metered_phones_refill_a_mailbox_for_a_note_only_if_it_has_no_other_way() {
    for (relays, wiped) in [(1, 1), (2, 2), (2, 1)] {
        let mut world = with_a_replaced_photo(relays);
        (0..wiped).for_each(|index| wipe(&mut world, RELAY + index));
        world.frames.clear();
        wake_in_rounds(&mut world, &ROSTER);
        assert!(uploaded_bytes(&world) < PHOTO_BYTES / 4, "nothing waits yet");
        let left = sync(&mut world, OWNER);
        let note = world.put(OWNER, "note", b"text");
        wake_in_rounds(&mut world, &ROSTER);
        assert!(world.acked(OWNER, note), "{wiped} of {relays}");
        assert!(wiped == relays || uploaded_bytes(&world) < PHOTO_BYTES / 4);
        assert!(left.iter().all(|(cause, _)| *cause != Cause::Denied), "{left:?}");
    }
}

fn wake_with_hanging_dials(world: &mut World) {
    // Both dials hang, since nobody takes what this flush returns.
    node(world, OWNER).set_online(true);
    node(world, OWNER).flush().unwrap();
    world.set_online(OWNER, true);
}

#[test]
fn a_metered_phone_refills_a_mailbox_in_its_third_wake_beside_a_dial_that_hangs() {
    let mut world = with_a_replaced_photo(2);
    wipe(&mut world, RELAY);
    world.put(OWNER, "note", b"text");
    // The other mailbox answers in the second wake, which starts the count again.
    for wake in 0..5 {
        world.frames.clear();
        if wake != 1 {
            wake_with_hanging_dials(&mut world);
            let failure = Arrival::DialFailed(world.peers[RELAY].key);
            world.arrive(OWNER, failure);
        }
        world.only(&[OWNER]);
        assert_eq!(uploaded_bytes(&world) > PHOTO_BYTES, wake == 4, "wake {wake}");
        world.only(&[]);
        world.restart(OWNER);
        meter(&mut world, &[OWNER], true);
    }
}

#[test]
fn a_metered_phone_refills_a_mailbox_only_once_its_dial_of_the_other_has_failed() {
    let mut world = with_a_replaced_photo(2);
    wipe(&mut world, RELAY);
    world.set_online(RELAY + 1, false);
    world.put(OWNER, "note", b"text");
    wake_with_hanging_dials(&mut world);
    for (failed, refills) in [(RELAY, false), (RELAY + 1, true)] {
        world.frames.clear();
        let failure = Arrival::DialFailed(world.peers[failed].key);
        world.arrive(OWNER, failure);
        world.run();
        assert!(!world.frames.is_empty());
        assert_eq!(uploaded_bytes(&world) > PHOTO_BYTES, refills);
    }
}

/// Guardian 2 has lost its copy, the mailbox lacks a photo, and all others are metered.
fn with_a_guardian_that_waits_for_metered_phones() -> World {
    let mut world = without_direct_links(1);
    world.put(OWNER, "photo", &bytes(0, PHOTO_BYTES));
    wake_in_rounds(&mut world, &ROSTER);
    meter(&mut world, &ROSTER, true);
    [RELAY, 2].into_iter().for_each(|peer| wipe(&mut world, peer));
    world.frames.clear();
    world
}

#[test]
fn metered_phones_give_a_guardian_its_copy_for_an_agreement() {
    let mut world = with_a_guardian_that_waits_for_metered_phones();
    let rotation = world.propose(OWNER, Operation::Rotate);
    (0..2).for_each(|_| wake_in_rounds(&mut world, &[OWNER, 2, 3, 4]));
    assert!(world.done(OWNER, rotation));
}

#[test]
fn metered_phones_give_a_guardian_its_copy_only_for_a_note_that_the_others_do_not_acknowledge() {
    for awake in [&[OWNER, 2, 3, 4, 5][..], &[OWNER, 2, 3, 4]] {
        let mut world = with_a_guardian_that_waits_for_metered_phones();
        let note = world.put(OWNER, "note", b"text");
        for _ in 0..3 {
            wake_in_rounds(&mut world, awake);
            world.pass(24 * 3600);
        }
        assert!(world.acked(OWNER, note));
        assert_eq!(uploaded_bytes(&world) < PHOTO_BYTES, awake.contains(&5));
    }
}

#[test]
fn metered_phones_refill_a_mailbox_for_a_newcomer_only_if_it_has_no_other_way() {
    for (relays, wiped) in [(1, 1), (2, 2), (2, 1)] {
        let mut world = with_a_replaced_photo(relays);
        (0..wiped).for_each(|index| wipe(&mut world, RELAY + index));
        world.frames.clear();
        let change = crate::agreement::change_guardians(&mut world, &[2, 3, 4, 5], &[NEW]);
        wake_in_rounds(&mut world, &ROSTER);
        assert!(wiped == relays || uploaded_bytes(&world) < PHOTO_BYTES / 4);
        world.approve_all(&GUARDIANS);
        wake_in_rounds(&mut world, &[&ROSTER[..], &[NEW]].concat());
        assert!(world.done(OWNER, change), "{wiped} of {relays}");
    }
}

#[test]
fn metered_phones_refill_a_mailbox_only_once_a_change_waits_for_its_newcomer() {
    let all = [&ROSTER[..], &[NEW]].concat();
    for (has_copied, stays_online) in [(true, false), (false, false), (false, true)] {
        let mut world = with_a_replaced_photo(1);
        let change = crate::agreement::change_guardians(&mut world, &[2, 3, 4, 5], &[NEW]);
        wake_in_rounds(&mut world, if has_copied { &all } else { &ROSTER });
        wipe(&mut world, RELAY);
        world.frames.clear();
        world.approve_all(&[2, 3]);
        wake_in_rounds(&mut world, &ROSTER);
        assert!(uploaded_bytes(&world) < PHOTO_BYTES / 4, "two yeses are no quorum");
        stays_online.then(|| world.only(&all));
        world.approve_all(&[4]);
        if stays_online {
            world.run_for(60_000)
        } else {
            wake_in_rounds(&mut world, &all)
        }
        assert!(world.done(OWNER, change), "{has_copied} {stays_online}");
    }
}

#[test]
fn metered_phones_refill_a_lost_object_for_a_sleeper_that_a_note_waits_for() {
    let (mut world, bucket) = with_photos(1);
    wake_in_rounds(&mut world, &[OWNER, 2, 3, 4]);
    bucket.state().objects.clear();
    meter(&mut world, &[OWNER, 2, 3], true);
    let note = world.put(OWNER, "photo-0", b"replaced");
    for day in 0..4 {
        world.frames.clear();
        wake_in_rounds(&mut world, &[OWNER, 2, 3, 6]);
        assert!(day > 0 || uploaded_bytes(&world) < PHOTO_BYTES / 4);
        world.pass(24 * 3600);
    }
    assert!(world.acked(OWNER, note));
}

#[test]
fn metered_phones_give_a_sleeper_what_it_needs_for_a_removal() {
    let mut world = without_direct_links(1);
    world.put(SECOND, "photo", &bytes(0, PHOTO_BYTES));
    wake_in_rounds(&mut world, &[OWNER, SECOND, 2, 3, 4, 5]);
    meter(&mut world, &[OWNER, 2, 3], true);
    wipe(&mut world, RELAY);
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    (0..2).for_each(|_| wake_in_rounds(&mut world, &[OWNER, 2, 3, 6]));
    assert!(world.done(OWNER, removal));
}
