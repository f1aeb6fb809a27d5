//! Bodies that lie in a bucket, whose places cross between twins.

use super::*;

/// Long enough for an upload to be gathered, and for any haul.
const HAUL_MS: u64 = 30_000;

fn with_bucket(people: &People) -> (Trio, MemoryBucket) {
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
