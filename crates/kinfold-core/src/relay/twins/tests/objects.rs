//! Bodies that lie in a bucket, whose places cross between twins.

use super::*;
use crate::relay::mailbox::Replica;

/// Long enough for an upload to be gathered, and for any haul.
pub(super) const HAUL_MS: u64 = 30_000;

pub(super) fn with_bucket(people: &People) -> (Trio, MemoryBucket) {
    let (mut trio, bucket) = (Trio::with(people), MemoryBucket::default());
    trio.bucket = Some(bucket.clone());
    Site::ALL.into_iter().for_each(|site| trio.restart(site));
    trio.run(MOMENT_MS);
    (trio, bucket)
}

fn stored_bytes(bucket: &MemoryBucket) -> usize {
    bucket.state().objects.values().map(Vec::len).sum()
}

#[test]
fn a_photo_is_stored_once_and_read_through_any_twin() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    let phone = trio.give(A, &people, goods);
    trio.run(HAUL_MS);
    assert!(trio.is_confirmed(phone));
    assert_eq!(stored_bytes(&bucket), 20 * CHUNK_BYTES);
    assert!(trio.carried_bytes.values().sum::<usize>() < 2 * CHUNK_BYTES);
    trio.kill(A);
    for site in [B, C] {
        let phone = trio.fetch(site, &people);
        assert!(trio.was_shown(phone, &people, head));
    }
}

#[test]
fn an_empty_disk_takes_the_places_of_hauled_bodies_and_notes_their_objects() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    bucket.state().is_down = true;
    assert!(trio.upload(A, &people, goods));
    bucket.state().is_down = false;
    trio.run(HAUL_MS);
    let (bytes, reads) = (stored_bytes(&bucket), bucket.state().reads);
    assert_eq!(bytes, 3 * 20 * CHUNK_BYTES, "each twin hauls its own");

    trio.kill(C);
    trio.disks[2].wipe();
    trio.start(C);
    trio.run(HAUL_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!((stored_bytes(&bucket), bucket.state().reads), (bytes, reads));
    let phone = trio.fetch(C, &people);
    assert!(!trio.is_doubted(phone) && trio.was_shown(phone, &people, head));
    assert!(!trio.has_heard(phone, |it| matches!(it, Message::Wanted(_))));
}

#[test]
fn a_twin_that_cannot_haul_stays_within_its_limit_and_takes_the_places_of_the_rest() {
    let limits = Limits { total_bytes_max: 16 * CHUNK_BYTES as u64, ..Limits::relay() };
    let (people, mut trio) = (People::new(1), Trio::within([(); 3].map(|()| limits.clone())));
    trio.found(&people);
    let [bucket, out_of_reach] = [(); 2].map(|()| MemoryBucket::default());
    out_of_reach.state().is_down = true;
    for (site, bucket) in [(A, &bucket), (B, &bucket), (C, &out_of_reach)] {
        trio.bucket = Some(bucket.clone());
        trio.restart(site);
    }
    trio.run(MOMENT_MS);
    let (goods, head) = chunks(&people, 40);
    let mut goods = goods.into_iter();
    for _ in 0..5 {
        // So it goes through the stores.
        bucket.state().is_down = true;
        assert!(trio.upload(A, &people, goods.by_ref().take(8)));
        bucket.state().is_down = false;
        trio.run(HAUL_MS);
        let bytes = trio.relay(C).mailboxes().depot.held_bytes();
        assert!(bytes <= limits.reserved_bytes_max(), "it has {bytes} bytes");
    }
    trio.run(4 * HAUL_MS);
    assert_eq!((trio.synced_copies(&people, head), trio.certainties()), (3, [Sure; 3]));
}

#[test]
fn a_twin_hauls_the_bodies_that_came_in_one_page_with_places() {
    let people = People::new(1);
    let ((mut trio, bucket), (mut goods, head)) = (with_bucket(&people), chunks(&people, 22));
    let last = goods.split_off(20);
    trio.isolate(C);
    trio.give(A, &people, goods);
    trio.run(HAUL_MS);
    bucket.state().is_down = true;
    assert!(trio.upload(A, &people, last));
    [A, B].into_iter().for_each(|site| trio.link(site, C));
    trio.run(2_000);
    assert!(trio.holds(C, &people, head));
    bucket.state().is_down = false;
    trio.run(2 * HAUL_MS);
    let held = Site::ALL.map(|site| trio.relay(site).mailboxes().depot.held_bytes());
    assert!(held.iter().all(|bytes| *bytes < CHUNK_BYTES as u64), "{held:?}");
}

#[test]
fn a_warrant_does_not_ripen_while_a_twin_is_away() {
    let people = People::new(1);
    let (mut trio, bucket) = with_bucket(&people);
    let stray = [0; 8];
    bucket.state().objects.insert((people.id, stray), vec![1]);
    crate::Bucket::condemn(&bucket, people.id, &[stray]).unwrap();
    let pass_days = |trio: &mut Trio| {
        for _ in 0..9 {
            trio.now_ms += 24 * 3600 * 1000;
            trio.run(MOMENT_MS);
        }
    };
    trio.kill(C);
    pass_days(&mut trio);
    trio.start(C);
    trio.run(MOMENT_MS);
    assert!(bucket.state().deleted.is_empty());
    pass_days(&mut trio);
    assert_eq!(bucket.state().deleted, [stray]);
}

/// The bucket loses `lost` of its objects. The author, who has lost her folder, asks A a few times.
fn lose_objects(trio: &mut Trio, people: &People, lost: impl Fn(&crate::ObjectName) -> bool) {
    trio.bucket.iter().for_each(|it| it.state().objects.retain(|(_, name), _| !lost(name)));
    for _ in 0..4 {
        trio.ask(A, people, device(people, 0));
        trio.run(HAUL_MS);
    }
}

#[test]
fn a_pending_photo_that_is_lost_everywhere_is_set_aside_on_all_twins_until_it_is_back() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    let (note, kept) = save(&people, 1, None, 1);
    trio.give(A, &people, goods.into_iter().chain([note]));
    trio.run(HAUL_MS);
    let objects = bucket.state().objects.clone();
    lose_objects(&mut trio, &people, |_| true);
    assert_eq!([head, kept].map(|it| trio.synced_copies(&people, it)), [0, 3]);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);

    bucket.state().objects.extend(objects);
    lose_objects(&mut trio, &people, |_| false);
    assert_eq!(trio.synced_copies(&people, head), 3);
}

#[test]
fn a_pending_photo_that_a_twin_has_in_an_object_of_its_own_stays() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    bucket.state().is_down = true;
    assert!(trio.upload(A, &people, goods));
    bucket.state().is_down = false;
    trio.run(HAUL_MS);
    let (now, list) = (trio.now(), |_: &mut _, it: &mut Replica| it.journal.objects(&mut it.rows));
    let own = trio.relay(A).mailboxes().look_into(people.id, now, list).unwrap().unwrap();
    lose_objects(&mut trio, &people, |name| own.contains_key(name));
    let phone = trio.fetch(A, &people);
    trio.run(HAUL_MS);
    assert!(trio.was_shown(phone, &people, head));
}

#[test]
fn only_a_whole_cell_condemns_what_a_former_disk_has_written() {
    let people = People::new(1);
    let ((mut trio, bucket), stray) = (with_bucket(&people), [9; 8]);
    bucket.state().objects.insert((people.id, stray), vec![1]);
    bucket.state().former_stores.insert(stray[0]);
    let is_condemned = |trio: &mut Trio| {
        let now = trio.now();
        trio.relay(A).mailboxes().note_listed(people.id, &[stray], now).unwrap();
        trio.fetch(A, &people);
        trio.run(HAUL_MS);
        bucket.uncondemned().is_empty()
    };
    trio.kill(C);
    trio.run(HAUL_MS);
    assert!(!is_condemned(&mut trio));
    trio.start(C);
    trio.run(HAUL_MS);
    assert!(is_condemned(&mut trio));
}

/// Whether a guardian that asks this relay is shown the fact, once the hauls have had their time.
fn is_read_through(trio: &mut Trio, site: Site, people: &People, head: Head) -> bool {
    trio.fetch(site, people);
    trio.run(HAUL_MS);
    let phone = trio.fetch(site, people);
    trio.was_shown(phone, people, head)
}

#[test]
fn a_lost_object_comes_back_from_a_member_that_dials_another_twin() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    trio.give(A, &people, chunks(&people, 20).0);
    trio.run(HAUL_MS);
    bucket.state().objects.clear();
    assert!(!is_read_through(&mut trio, B, &people, head));
    // Only a relay that knows of the loss takes these again.
    trio.give(A, &people, goods);
    trio.run(HAUL_MS);
    trio.kill(A);
    for site in [B, C] {
        let phone = trio.fetch(site, &people);
        assert!(trio.was_shown(phone, &people, head));
    }
}

#[test]
fn a_twins_own_object_refills_a_lost_one_though_the_first_word_of_that_was_lost() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    bucket.state().is_down = true;
    assert!(trio.upload(A, &people, goods));
    bucket.state().is_down = false;
    trio.run(HAUL_MS);
    bucket.state().objects.retain(|(_, name), _| bucket.of_store(2).has_written(name));
    trio.isolate(B);
    trio.rejoin(B);
    assert!(!is_read_through(&mut trio, B, &people, head));
    B.others().into_iter().for_each(|other| trio.link(B, other));
    trio.run(HAUL_MS);
    assert!(is_read_through(&mut trio, B, &people, head));
}
