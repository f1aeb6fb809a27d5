//! A relay whose large values and old facts lie in a bucket, which fails.

use kinfold_core::cluster::MemoryBucket;
use kinfold_core::limits::{OBJECT_BYTES_MAX, UNASKED_WAIT_S};
use kinfold_core::memory::{Fault, Point};
use kinfold_core::*;

use super::{PHOTO_BYTES, RELAY, meter, sync};
use crate::deletion::pass_days;
use crate::world::*;

const NEW: usize = SPARE[0];
pub(super) const MISSING: [(Cause, Option<usize>); 1] = [(Cause::Missing, Some(RELAY))];

/// Phones that cannot reach each other, and one relay with a bucket.
pub(super) fn with_bucket(keep: Keep) -> (World, MemoryBucket) {
    let (mut world, bucket) = (World::new(1), MemoryBucket::default());
    world.only(&[]);
    bucket.state().keep = keep;
    world.peers[RELAY].bucket = Some(bucket.clone());
    for peer in 0..=RELAY {
        world.peers[peer].config.direct = Direct::Never;
        world.restart(peer);
    }
    (world, bucket)
}

/// The same with this many photos, each in an object, which only the owner holds.
pub(super) fn with_photos(count: u8) -> (World, MemoryBucket) {
    let (mut world, bucket) = with_bucket(Keep::Always);
    (0..count).for_each(|number| upload(&mut world, number));
    assert_eq!(bucket.state().objects.len(), usize::from(count));
    (world, bucket)
}

pub(super) fn upload(world: &mut World, number: u8) {
    world.put(OWNER, &format!("photo-{number}"), &bytes(number, PHOTO_BYTES));
    assert_eq!(sync(world, OWNER), []);
    rest(world);
}

/// The relay sweeps its mailbox, and runs its hauls.
pub(super) fn rest(world: &mut World) {
    let mailboxes = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
    (0..2).for_each(|_| mailboxes.tend(world.time(RELAY)).unwrap());
    world.stir(RELAY);
    world.run_for(15_000);
}

/// Every relay runs for so long that it carries out the warrants that stand now.
fn outwait_warrants(world: &mut World) {
    world.only(&[]);
    for _ in 0..8 {
        world.run_for(24 * 3600 * 1000);
        (RELAY..world.peers.len()).for_each(|relay| world.stir(relay));
        world.run_for(15_000);
    }
}

#[track_caller]
fn assert_fetches_photos(world: &mut World, count: u8) {
    assert_eq!(sync(world, SECOND), []);
    for number in 0..count {
        let values = world.get(SECOND, &format!("photo-{number}"), Scope::Latest).unwrap();
        assert!(values == [bytes(number, PHOTO_BYTES)], "photo {number}");
    }
}

fn object_bytes(bucket: &MemoryBucket) -> usize {
    bucket.state().objects.values().map(Vec::len).sum()
}

pub(super) fn uploaded_bytes(world: &World) -> usize {
    world.frames.iter().filter(|(_, to, _)| *to == RELAY).map(|(.., frame)| frame.len()).sum()
}

/// A note is acknowledged and a rotation commits, with each phone online alone.
#[track_caller]
fn assert_notes_and_votes_go_on(world: &mut World) {
    let (note, rotation) =
        (world.put(OWNER, "note", b"text"), world.propose(OWNER, Operation::Rotate));
    (0..6).for_each(|_| world.wake(&[OWNER, SECOND, 2, 3, 4, 5]));
    assert!(world.acked(OWNER, note) && world.done(OWNER, rotation));
    assert_eq!(world.settled(SECOND, "note"), [b"text"]);
}

#[test]
fn a_large_value_leaves_the_store_in_few_objects_and_restores_its_owner_with_no_upload() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    let video = bytes(1, 10_000_000);
    world.put(OWNER, "video", &video);
    world.wake(&[OWNER, 2, 3, 4]);
    assert_eq!(bucket.state().writes, 3);
    assert!(bucket.state().objects.values().all(|object| object.len() <= OBJECT_BYTES_MAX));
    assert!(world.counters(RELAY).held_bytes < 50_000);

    world.frames.clear();
    bucket.state().reads = 0;
    let recovery = world.recover(NEW, &[2, 3, 4]);
    (0..6).for_each(|_| world.wake(&[2, 3, 4, NEW]));
    assert!(world.done(NEW, recovery) && world.settled(NEW, "video") == [video]);
    assert!(uploaded_bytes(&world) < 200_000 && bucket.state().reads <= 12);
}

#[test]
fn with_the_bucket_down_only_the_values_in_it_wait_and_no_wake_that_lacks_them_succeeds() {
    let (mut world, bucket) = with_photos(1);
    world.wake(&[2, 3, 4]);
    bucket.state().is_down = true;
    assert_notes_and_votes_go_on(&mut world);
    world.only(&[]);
    upload(&mut world, 1);
    assert_eq!((sync(&mut world, 2), sync(&mut world, 5)), (vec![], MISSING.into()));

    world.only(&[5]);
    bucket.state().is_down = false;
    rest(&mut world);
    assert!(world.status(5).bytes > 2 * PHOTO_BYTES as u64, "it goes on in the same wake");
    assert!(world.counters(RELAY).held_bytes < 50_000);
    assert_fetches_photos(&mut world, 2);
}

#[test]
fn a_guardian_that_cannot_fetch_the_last_photo_does_not_upload_the_earlier_ones() {
    assert_no_upload_for_want_of_a_photo(0);
}

#[test]
fn a_receipt_that_is_too_long_to_keep_causes_no_upload_either() {
    assert_no_upload_for_want_of_a_photo(17);
}

/// Each of the owner's lost folders adds a head to the receipts.
fn assert_no_upload_for_want_of_a_photo(lost_folders: u8) {
    let (mut world, bucket) = with_photos(1);
    for number in 0..lost_folders {
        let folder = world.peers[OWNER].disk.snapshot();
        world.put(OWNER, "lost", &bytes(number, 70_000));
        world.peers[OWNER].disk.restore_data(&folder);
        world.restart(OWNER);
        world.wake(&[OWNER]);
        world.put(OWNER, &format!("icon-{number}"), &bytes(number, 70_000));
        world.wake(&[OWNER]);
        world.only(&[]);
    }
    (0..2).for_each(|_| world.wake(&GUARDIANS));
    world.only(&[]);
    upload(&mut world, 1);
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    bucket.state().is_down = true;
    world.frames.clear();
    let left = sync(&mut world, 5);
    assert!(uploaded_bytes(&world) < 50_000, "{} bytes", uploaded_bytes(&world));
    assert_eq!(left, MISSING);
}

#[test]
fn a_removal_that_waits_for_the_bucket_blames_no_metered_link() {
    let (mut world, bucket) = with_photos(1);
    world.wake(&[2]);
    bucket.state().is_down = true;
    world.wake(&[SECOND]);
    let removal = world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    (0..5).for_each(|_| world.wake(&[SECOND, 2, 3, 4]));
    world.only(&[]);
    for phone in [SECOND, 3] {
        assert_eq!(sync(&mut world, phone), MISSING, "phone {phone}");
    }

    bucket.state().is_down = false;
    rest(&mut world);
    (0..3).for_each(|_| world.wake(&[SECOND, 2, 3, 4]));
    assert!(world.done(SECOND, removal));
    assert_fetches_photos(&mut world, 1);
}

#[test]
fn a_removal_that_fetches_from_an_unmetered_phone_blames_no_metered_link() {
    for (leaver, frames) in itertools::iproduct!([5, 6], 4..9) {
        let (mut world, bucket) = with_bucket(Keep::Always);
        let third = world.enlist(OWNER, Role::Device, &[NEW])[0];
        world.propose(OWNER, Operation::AddDevice(third));
        world.only(&[&ROSTER[..], &[NEW]].concat());
        world.run_for(60_000);
        world.only(&[]);
        upload(&mut world, 0);
        world.wake(&[2, 5, 6]);
        bucket.state().is_down = true;
        world.wake(&[SECOND]);
        let removal = world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
        (0..5).for_each(|_| world.wake(&[SECOND, 2, 5, 6, NEW]));
        world.only(&[]);
        world.kill(RELAY);
        for phone in [NEW, SECOND, 5, 6] {
            world.peers[phone].config.direct = Config::default().direct;
            world.restart(phone);
        }
        // No closing names this one.
        world.only(&[NEW, 5, 6]);
        world.put(NEW, "later", &bytes(1, PHOTO_BYTES));
        world.run_for(20_000);
        world.only(&[5, 6]);
        (world.weather.delay_ms, world.cut_after) = (20, Some(frames));
        super::begin(&mut world, SECOND);
        for step in 0..2_000 {
            // By now one of them has the turn, which the other had before the cut.
            if step == 25 {
                world.set_online(leaver, false);
            }
            world.run_for(10);
            let (_, left) = super::end(&mut world, SECOND, 0);
            assert!(left.iter().all(|(cause, _)| *cause != Cause::Metered), "cut after {frames}");
        }
        assert!(world.done(SECOND, removal));
        assert_eq!(world.get(SECOND, "later", Scope::Latest).unwrap().len(), 1);
    }
}

#[test]
fn a_read_that_hangs_holds_up_no_note_on_its_link() {
    let (mut world, bucket) = with_photos(1);
    bucket.state().hung = Some(Vec::new());
    world.only(&[OWNER, 2, 3, 4]);
    let note = world.put(OWNER, "note", b"text");
    world.run_for(100);
    assert!(world.acked(OWNER, note));

    let hung = bucket.state().hung.take().unwrap();
    assert_eq!(hung.len(), 3);
    hung.into_iter().for_each(|deliver| deliver(Err(Miss::OutOfReach)));
    world.stir(RELAY);
    world.run();
    rest(&mut world);
    world.assert_equal(&[OWNER, 2, 3, 4]);
}

#[test]
fn one_member_refills_only_the_object_that_is_lost_or_rotten() {
    let harms: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |it| it.truncate(700_000), |it| it[1_500_000] ^= 1];
    for harm in harms {
        let (mut world, bucket) = with_photos(3);
        world.wake(&GUARDIANS);
        harm(bucket.state().objects.values_mut().nth(1).unwrap());
        bucket.state().objects.retain(|_, object| !object.is_empty());
        world.only(&[]);
        world.frames.clear();
        assert_eq!(sync(&mut world, SECOND), MISSING);

        world.restart(RELAY);
        meter(&mut world, &[2], true);
        world.only(&[2]);
        assert!(uploaded_bytes(&world) < 50_000);
        world.only(&GUARDIANS);
        rest(&mut world);
        assert!((PHOTO_BYTES..PHOTO_BYTES + 200_000).contains(&uploaded_bytes(&world)));
        assert_fetches_photos(&mut world, 3);
        assert!(world.counters(RELAY).held_bytes < 50_000);
        outwait_warrants(&mut world);
        assert!(object_bytes(&bucket) < 3 * PHOTO_BYTES + 50_000);
    }
}

#[test]
fn one_read_of_a_rotten_object_has_all_such_objects_refilled() {
    let (mut world, bucket) = with_photos(4);
    world.wake(&GUARDIANS);
    world.only(&[]);
    bucket.state().objects.values_mut().for_each(|object| object.fill(0));
    assert_eq!(sync(&mut world, SECOND), MISSING);
    rest(&mut world);
    assert_eq!(sync(&mut world, 2), []);
    assert_fetches_photos(&mut world, 4);
}

const MINUTE_MS: u64 = 60_000;

/// The bytes that the owner's next wake uploads.
fn refilled_bytes(world: &mut World) -> usize {
    world.frames.clear();
    assert_eq!(sync(world, OWNER), []);
    uploaded_bytes(world)
}

#[test]
fn an_object_whose_reads_keep_failing_is_refilled_even_if_no_listing_works() {
    for hides_names in [false, true] {
        let (mut world, bucket) = with_photos(2);
        make_first_unreadable(&bucket);
        bucket.state().hides_names = hides_names;
        assert_eq!(sync(&mut world, 2), MISSING);
        rest(&mut world);
        world.run_for(20 * MINUTE_MS);
        assert!((PHOTO_BYTES..PHOTO_BYTES + 200_000).contains(&refilled_bytes(&mut world)));
        assert_fetches_photos(&mut world, 2);
    }
}

#[test]
fn errors_that_single_out_an_object_are_no_loss_and_it_is_tried_ever_more_rarely() {
    let (mut world, bucket) = with_photos(1);
    make_first_unreadable(&bucket);
    assert_eq!(sync(&mut world, 2), MISSING);
    bucket.state().reads = 0;
    world.run_for(14 * MINUTE_MS);
    assert!(refilled_bytes(&mut world) < 50_000, "it was taken for lost");
    assert!((5..25).contains(&bucket.state().reads));
}

#[test]
fn a_read_error_that_passes_loses_nothing_and_costs_no_upload() {
    for lasts_ms in [1_000, 10 * MINUTE_MS, 60 * MINUTE_MS] {
        let (mut world, bucket) = with_photos(1);
        make_first_unreadable(&bucket);
        world.only(&[2]);
        world.run_for(lasts_ms);
        bucket.state().unreadable.clear();
        world.only(&[]);
        world.run_for(lasts_ms.min(3 * MINUTE_MS));
        rest(&mut world);
        assert_fetches_photos(&mut world, 1);
        assert!(refilled_bytes(&mut world) < 50_000 && bucket.state().writes == 1, "{lasts_ms}");
    }
}

#[test]
fn a_new_photo_leaves_the_store_at_once_though_listings_have_long_failed() {
    let (mut world, bucket) = with_photos(1);
    bucket.state().hides_names = true;
    let mailboxes = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
    mailboxes.note_listed(world.journal, &[[9; 8]], world.time(RELAY)).unwrap();
    rest(&mut world);
    world.run_for(10 * MINUTE_MS);
    for number in 1..3 {
        upload(&mut world, number);
        assert!(world.counters(RELAY).held_bytes < 50_000, "it waits out the listing's pause");
    }
}

#[test]
fn an_object_that_a_listing_leaves_out_is_not_uploaded_again() {
    let (mut world, bucket) = with_photos(1);
    let (_, name) = *bucket.state().objects.keys().next().unwrap();
    bucket.state().unlisted.push(name);
    let mailboxes = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
    mailboxes.note_listed(world.journal, &[[9; 8]], world.time(RELAY)).unwrap();
    rest(&mut world);
    world.frames.clear();
    assert!(sync(&mut world, OWNER).is_empty() && uploaded_bytes(&world) < 50_000);
}

#[test]
fn writes_that_keep_failing_are_tried_ever_more_rarely() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    bucket.state().hides_writes = true;
    upload(&mut world, 0);
    world.run_for(600_000);
    assert!((5..20).contains(&bucket.state().writes));
}

fn make_first_unreadable(bucket: &MemoryBucket) {
    let mut state = bucket.state();
    state.unreadable = vec![state.objects.keys().next().unwrap().1];
}

#[test]
fn a_bucket_that_has_lost_everything_is_refilled_in_one_wake() {
    let (mut world, bucket) = with_photos(3);
    bucket.state().objects.clear();
    assert_eq!((sync(&mut world, 2), sync(&mut world, OWNER)), (MISSING.into(), vec![]));
    assert_fetches_photos(&mut world, 3);
}

#[test]
fn a_level_member_that_stays_connected_refills_a_lost_object() {
    let (mut world, bucket) = with_photos(1);
    assert_refilled_by_a_listener(&mut world, &bucket);
}

#[test]
fn a_level_member_on_another_relay_of_a_service_refills_a_lost_object() {
    let (mut world, bucket) = service_with_bucket();
    upload(&mut world, 0);
    assert_refilled_by_a_listener(&mut world, &bucket);
}

fn assert_refilled_by_a_listener(world: &mut World, bucket: &MemoryBucket) {
    world.only(&[OWNER]);
    world.run_for(60_000);
    bucket.state().objects.clear();
    world.set_online(SECOND, true);
    world.run_for(60_000);
    assert!(world.get(SECOND, "photo-0", Scope::Latest).unwrap() == [bytes(0, PHOTO_BYTES)]);
}

#[test]
fn a_level_member_refills_a_lost_object_once_anothers_turn_has_run_out() {
    let (mut world, bucket) = with_photos(1);
    (0..2).for_each(|_| world.wake(&[2, OWNER]));
    world.only(&[]);
    bucket.state().objects.clear();
    assert_eq!(sync(&mut world, SECOND), MISSING);
    rest(&mut world);
    world.frames.clear();
    world.set_online(2, true);
    while uploaded_bytes(&world) < 50_000 {
        world.run_frames(1);
    }
    world.only(&[OWNER, SECOND]);
    world.run_for(60_000);
    assert!(world.get(SECOND, "photo-0", Scope::Latest).unwrap() == [bytes(0, PHOTO_BYTES)]);
}

#[test]
fn guardians_refill_their_part_of_an_object_that_ends_with_a_pending_photo() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    bucket.state().is_down = true;
    world.put(OWNER, "photo", &bytes(0, 100_000));
    assert_eq!(sync(&mut world, OWNER), []);
    world.wake(&GUARDIANS);
    world.put(OWNER, "later", &bytes(1, 100_000));
    assert_eq!(sync(&mut world, OWNER), []);
    world.only(&[]);
    bucket.state().is_down = false;
    rest(&mut world);
    assert_eq!(std::mem::take(&mut bucket.state().objects).len(), 1);
    assert_eq!(sync(&mut world, SECOND), MISSING);
    rest(&mut world);
    world.wake(&GUARDIANS);
    rest(&mut world);
    sync(&mut world, SECOND);
    assert!(world.get(SECOND, "photo", Scope::Latest).unwrap() == [bytes(0, 100_000)]);
}

#[test]
fn two_devices_that_each_lack_the_others_lost_photo_give_their_own() {
    let (mut world, bucket) = with_photos(1);
    bucket.state().objects.clear();
    let save = world.put(SECOND, "photo-1", &bytes(1, PHOTO_BYTES));
    assert_eq!(sync(&mut world, SECOND), MISSING);
    rest(&mut world);
    bucket.state().objects.clear();
    for phone in [OWNER, SECOND, OWNER, SECOND] {
        world.only(&[phone]);
        world.only(&[]);
        rest(&mut world);
    }
    world.wake(&GUARDIANS);
    assert_fetches_photos(&mut world, 2);
    assert!(world.acked(SECOND, save));
}

#[test]
fn an_object_whose_writer_crashed_or_heard_of_a_failure_is_collected() {
    for crashes in [false, true] {
        let (mut world, bucket) = with_bucket(Keep::Always);
        let (disk, error) = (world.peers[RELAY].disk.clone(), DiskError::Failed("crash".into()));
        let crash = move || {
            disk.set_fault(Some(Fault { point: Point::Write, after: 0, error, lands: false }))
        };
        match crashes {
            true => bucket.state().after_write = Some(Box::new(crash)),
            false => bucket.state().hides_writes = true,
        }
        upload(&mut world, 0);
        assert!(bucket.state().writes > 0 && world.counters(RELAY).held_bytes > PHOTO_BYTES as u64);
        bucket.state().hides_writes = false;
        (0..3).for_each(|_| rest(&mut world));
        assert!(bucket.uncondemned().len() == 1 && world.counters(RELAY).held_bytes < 50_000);
        outwait_warrants(&mut world);
        assert_eq!(bucket.state().objects.len(), 1);
        assert_fetches_photos(&mut world, 1);
    }
}

#[test]
fn a_writer_that_stalls_while_its_object_is_collected_does_not_name_that() {
    let (mut world, bucket) = (World::new(1), MemoryBucket::default());
    world.only(&[]);
    upload(&mut world, 0);
    let relay = world.peers[RELAY].relay.as_ref().unwrap().mailboxes().clone();
    relay.use_bucket(std::sync::Arc::new(bucket.clone()), Keep::Always);
    let (id, now, shared, other) =
        (world.journal, world.time(RELAY), bucket.clone(), relay.clone());
    bucket.state().after_write = Some(Box::new(move || {
        shared.state().hides_writes = true;
        (0..3).for_each(|_| other.run_haul_for(id, &|| now.after_sleep(60)).unwrap());
        // No object has a note by now.
        shared.delete(id, &shared.list(id).unwrap()).unwrap();
    }));
    relay.run_haul_for(id, &|| now).unwrap();
    assert!(bucket.state().writes > 1);
    assert_fetches_photos(&mut world, 1);
}

#[test]
fn an_upload_whose_object_was_collected_meanwhile_is_sent_again() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    let relay = world.peers[RELAY].relay.as_ref().unwrap().mailboxes().clone();
    let (id, later) = (world.journal, world.time(RELAY).after_sleep(60));
    bucket.state().after_write = Some(Box::new(move || relay.run_haul_for(id, &|| later).unwrap()));
    upload(&mut world, 0);
    assert!(!bucket.state().warrants.is_empty());
    outwait_warrants(&mut world);
    assert!(!bucket.state().deleted.is_empty());
    assert_fetches_photos(&mut world, 1);
}

/// A cell whose relays share a bucket, with every phone offline.
fn service_with_bucket() -> (World, MemoryBucket) {
    let (mut world, bucket) = (crate::cells::founded(), MemoryBucket::default());
    world.only(&[]);
    for (tag, relay) in (0..).zip(crate::cells::TWINS) {
        world.peers[relay].bucket = Some(bucket.of_store(tag));
        world.restart(relay);
    }
    world.run_for(5_000);
    (world, bucket)
}

/// Only there does an upload write its own object.
#[test]
fn an_upload_to_a_cell_names_no_object_that_was_collected_meanwhile() {
    let (mut world, bucket) = service_with_bucket();
    let relay = world.peers[RELAY].relay.as_ref().unwrap().mailboxes().clone();
    let (id, later, shared) = (world.journal, world.time(RELAY).after_sleep(60), bucket.clone());
    bucket.state().after_write = Some(Box::new(move || {
        relay.run_haul_for(id, &|| later).unwrap();
        assert!(!shared.state().warrants.is_empty(), "the object has lost its note");
        shared.delete(id, &shared.list(id).unwrap()).unwrap();
    }));
    upload(&mut world, 0);
    assert!(!bucket.state().deleted.is_empty());
    assert_fetches_photos(&mut world, 1);
}

#[test]
fn an_upload_to_a_service_skips_the_store_on_any_link_but_a_slow_one() {
    for (bytes_per_s, skips) in [(50_000_000, true), (400_000, true), (100_000, false)] {
        let (mut world, bucket) = service_with_bucket();
        world.weather.downlinks.insert(RELAY, (bytes_per_s, 0));
        // Or the twins' replies would wait behind the photo, and the relay would send the phone to a quicker one.
        world.weather.passing_bytes = 8_000;
        world.put(OWNER, "photo-0", &bytes(0, PHOTO_BYTES));
        let (start_ms, mut held_bytes) = (world.now_ms(), 0);
        super::begin(&mut world, OWNER);
        while super::end(&mut world, OWNER, 10) != (true, vec![]) {
            held_bytes = held_bytes.max(crate::cells::held_bytes(&world));
            assert!(world.now_ms() - start_ms < PHOTO_BYTES as u64 * 1_050 / bytes_per_s + 700);
        }
        assert_eq!(held_bytes < 300_000, skips, "{bytes_per_s}");
        rest(&mut world);
        world.run_for(60_000);
        // What has gone through the disks is hauled by each twin.
        let (writes, held_bytes) = (bucket.state().writes, crate::cells::held_bytes(&world));
        assert!(
            writes <= if skips { 3 } else { 9 } && held_bytes < 50_000,
            "{writes} {held_bytes}"
        );
        assert_fetches_photos(&mut world, 1);
    }
}

#[test]
fn a_write_that_hangs_holds_up_no_note_behind_it_and_its_chunks_go_through_the_store() {
    let (mut world, bucket) = service_with_bucket();
    bucket.state().hangs_next_write = true;
    world.only(&[OWNER, 2, 3, 4]);
    let photo = world.put(OWNER, "photo-0", &bytes(0, PHOTO_BYTES));
    world.run_for(200);
    let note = world.put(OWNER, "note", b"text");
    world.run_for(500);
    assert!(world.acked(OWNER, note) && !bucket.state().hangs_next_write);
    world.run_for(8_000);
    assert!(world.acked(OWNER, photo));

    bucket.state().hangs_next_write = true;
    let alone = world.put(OWNER, "photo-1", &bytes(1, PHOTO_BYTES));
    world.run_for(8_000);
    assert!(world.acked(OWNER, alone) && !bucket.state().hangs_next_write);
}

#[test]
fn an_upload_that_does_not_fit_leaves_the_bucket_without_a_sweep() {
    let (mut world, bucket) = service_with_bucket();
    world.peers[RELAY + SECOND].config.limits.total_bytes_max = 100_000;
    world.restart(RELAY + SECOND);
    world.put(SECOND, "photo-0", &bytes(0, PHOTO_BYTES));
    world.only(&[SECOND]);
    world.run_for(15_000);
    assert!(bucket.state().writes > 0 && bucket.uncondemned().is_empty());
    outwait_warrants(&mut world);
    assert_eq!(object_bytes(&bucket), 0);
}

#[test]
fn a_write_that_lands_after_an_outage_is_condemned_soon() {
    let (mut world, bucket) = service_with_bucket();
    bucket.state().hangs_next_write = true;
    upload(&mut world, 0);
    let (named, late) = (bucket.state().objects.len(), (world.journal, 1u64.to_be_bytes()));
    assert!(bucket.state().objects.insert(late, vec![1]).is_none());
    (0..12).for_each(|_| rest(&mut world));
    assert_eq!(bucket.uncondemned().len(), named);
    outwait_warrants(&mut world);
    assert!(bucket.state().deleted == [late.1] && bucket.state().objects.len() == named);
}

#[test]
fn a_listing_finds_a_write_that_came_late_and_spares_the_rest() {
    let (mut world, bucket) = with_photos(1);
    let (named, late) = (bucket.state().objects.clone(), 9u64.to_be_bytes());
    bucket.state().objects.insert((world.journal, late), vec![1]);
    let mailboxes = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
    mailboxes.note_listed(world.journal, &[late], world.time(RELAY)).unwrap();
    rest(&mut world);
    assert!(bucket.uncondemned() == named);
    outwait_warrants(&mut world);
    assert!(bucket.state().objects == named);
}

#[test]
fn a_compaction_gives_room_back_and_a_store_that_is_put_back_reads_nothing_wrong() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    world.put(OWNER, "replaced", &bytes(9, 5_000_000));
    upload(&mut world, 0);
    world.put(OWNER, "replaced", b"gone");
    pass_days(&mut world, 0, &ROSTER);
    let backup = world.peers[RELAY].disk.snapshot();
    for days in [7, 28, UNASKED_WAIT_S / (24 * 3600), 1] {
        pass_days(&mut world, days, &ROSTER);
    }
    outwait_warrants(&mut world);
    assert!((PHOTO_BYTES..PHOTO_BYTES + 50_000).contains(&object_bytes(&bucket)));
    assert!(world.counters(RELAY).held_bytes < 100_000);

    world.kill(RELAY);
    world.peers[RELAY].disk.restore_data(&backup);
    world.restart(RELAY);
    world.set_online(RELAY, true);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    (0..8).for_each(|_| world.wake(&[2, 3, 4, NEW]));
    assert!(world.done(NEW, recovery) && world.settled(NEW, "photo-0") == [bytes(0, PHOTO_BYTES)]);
    outwait_warrants(&mut world);
    assert!(object_bytes(&bucket) < PHOTO_BYTES + 50_000);
}

fn delete_within_two_days(world: &mut World) {
    world.only(&ROSTER);
    world.propose(OWNER, Operation::Delete);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    [OWNER, SECOND].into_iter().for_each(|it| _ = world.propose(it, Operation::DeleteFinally));
    pass_days(world, 29, &ROSTER);
}

#[test]
fn a_deletion_takes_an_object_that_has_no_note() {
    let (mut world, bucket) = with_photos(0);
    delete_within_two_days(&mut world);
    bucket.state().objects.insert((world.journal, [1; 8]), bytes(0, 100));
    bucket.condemn(world.journal, &[[1; 8]]).unwrap();
    pass_days(&mut world, 2, &ROSTER);
    assert!(bucket.state().objects.is_empty() && bucket.state().warrants.is_empty());
}

#[test]
fn a_deletion_takes_a_warrant_whose_object_has_gone_already() {
    let (mut world, bucket) = with_photos(1);
    delete_within_two_days(&mut world);
    bucket.condemn(world.journal, &[[1; 8]]).unwrap();
    pass_days(&mut world, 2, &ROSTER);
    assert!(bucket.state().objects.is_empty() && bucket.state().warrants.is_empty());
}

#[test]
fn a_deletion_takes_the_objects_that_a_lost_disk_has_written() {
    let (mut world, bucket) = with_photos(1);
    world.peers[RELAY].bucket = Some(bucket.of_store(1));
    world.restart(RELAY);
    delete_within_two_days(&mut world);
    assert_eq!(bucket.state().objects.len(), 1);
    pass_days(&mut world, 2, &ROSTER);
    assert!(bucket.state().objects.is_empty());
}

#[test]
fn the_objects_of_a_deleted_identity_go_at_once_and_a_forgotten_mailboxs_in_a_week() {
    let (mut world, bucket) = with_photos(2);
    delete_within_two_days(&mut world);
    assert_eq!(bucket.state().objects.len(), 2);
    pass_days(&mut world, 2, &ROSTER);
    assert!(world.status(2).phase == Phase::Deleted && bucket.state().objects.is_empty());

    let (mut world, bucket) = with_photos(1);
    let mailboxes = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
    mailboxes.forget(world.journal, world.time(RELAY)).unwrap();
    rest(&mut world);
    assert!(bucket.uncondemned().is_empty() && world.counters(RELAY).held_bytes == 0);
    outwait_warrants(&mut world);
    assert!(bucket.state().objects.is_empty());
}

#[test]
fn the_notes_of_two_devices_leave_after_a_week_and_come_back_in_few_reads() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    world.only(&[OWNER, SECOND, 2, 3, 4]);
    for number in 0..200 {
        world.put(usize::from(number / 10 % 2), &format!("note-{number}"), &bytes(number, 400));
        world.run_for(10);
    }
    rest(&mut world);
    let held_bytes = world.counters(RELAY).held_bytes;
    for (days, objects) in [(6, 0), (2, 1), (8, 2), (8, 2)] {
        pass_days(&mut world, days, &[]);
        rest(&mut world);
        assert_eq!(bucket.state().writes, objects);
    }
    assert!(world.counters(RELAY).held_bytes < held_bytes / 4);
    assert_eq!(sync(&mut world, 5), []);
    assert!(world.fact_ids(5).len() == 200 && bucket.state().reads <= 6);
}

#[test]
fn a_lone_reader_is_not_told_busy_for_what_was_read_ahead_for_it() {
    let (mut world, bucket) = with_bucket(Keep::Always);
    world.only(&[OWNER, SECOND]);
    // Two logs take turns, so each one's read is kept while the other's is asked for.
    for number in 0..200 {
        world.put(usize::from(number / 10 % 2), &format!("note-{number}"), &bytes(number, 400));
        world.run_for(10);
    }
    world.wake(&[2, 3, 4, OWNER, SECOND]);
    for _ in 0..3 {
        pass_days(&mut world, 8, &[]);
        rest(&mut world);
    }
    assert_eq!(bucket.state().objects.len(), 2);
    world.peers[RELAY].config.limits.window_bytes = 256 << 10;
    world.restart(RELAY);
    assert_eq!(sync(&mut world, 5), []);
    assert_eq!((world.fact_ids(5).len(), world.counters(RELAY).busy_sent), (200, 0));
}

#[test]
fn an_operator_may_drop_what_is_held_and_friends_then_upload_a_recovery() {
    let (mut world, bucket) = with_bucket(Keep::UntilHeld);
    upload(&mut world, 0);
    (0..2).for_each(|_| world.wake(&ROSTER));
    upload(&mut world, 1);
    world.wake(&[2, 3, 4]);
    outwait_warrants(&mut world);
    assert_eq!(bucket.state().objects.len(), 1);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    (0..8).for_each(|_| world.wake(&[2, 3, 4, NEW]));
    assert!(world.done(NEW, recovery));
    assert!(
        (0..2).all(|it| world.settled(NEW, &format!("photo-{it}")) == [bytes(it, PHOTO_BYTES)])
    );
}

#[test]
fn a_guardian_that_has_lost_its_seat_makes_no_quorum_for_dropping_a_pending_save() {
    let (mut world, _) = with_bucket(Keep::UntilHeld);
    let copy = world.peers[4].disk.snapshot();
    world.kill(4);
    world.peers[4].disk.restore_everything(&copy);
    world.restart(4);
    world.wake(&ROSTER);
    let (save, awake) = (world.put(OWNER, "note", b"pending"), [OWNER, 2, 3, 4]);
    [0, 31, 1].into_iter().for_each(|days| pass_days(&mut world, days, &awake));
    rest(&mut world);
    assert!(!world.acked(OWNER, save) && world.fact_ids(4).contains(&save.fact));
    assert!(world.fact_ids(RELAY).contains(&save.fact));
}

#[test]
fn an_object_that_ends_early_is_refilled_within_seconds_unless_all_would() {
    for do_all in [false, true] {
        let (mut world, bucket) = with_photos(2);
        make_first_unreadable(&bucket);
        let short = std::mem::take(&mut bucket.state().unreadable);
        bucket.state().short = (short, do_all);
        assert_eq!(sync(&mut world, 2), MISSING);
        rest(&mut world);
        assert_eq!(refilled_bytes(&mut world) < PHOTO_BYTES, do_all);
    }
}
