//! Which upload has a slow path, and what a wake keeps that ends amid a frame.

use kinfold_core::limits::CHUNK_BYTES;
use kinfold_core::*;

use crate::world::*;

const PHOTO_BYTES: usize = 300_000;
/// A larger frame is a full one.
const SMALL_BYTES: usize = 60_000;

/// The owner has begun to give a photo to both mailboxes, and neither has confirmed a full frame.
/// Returns them in that order.
fn two_uploads() -> (World, Vec<usize>) {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.frames.clear();
    world.set_online(OWNER, true);
    // The first mailbox confirms nothing, so the phone goes on to the second.
    let mut relays = Vec::new();
    while relays.len() < 2 {
        world.run_frames(1);
        if let Some(&(_, to, _)) = world.frames.last().filter(|it| it.2.len() > SMALL_BYTES)
            && !relays.contains(&to)
        {
            relays.push(to);
            world.hold_frames(to);
        }
    }
    (world, relays)
}

/// `relay` confirms this many full frames and the start of the next. Returns whether its link is cut.
fn crawl(world: &mut World, relay: usize, whole: usize) -> bool {
    let sent = world.frames.iter().filter(|it| (it.0, it.1) == (OWNER, relay)).map(|it| it.2.len());
    let mut full = 0;
    let before = sent.take_while(|bytes| {
        full += usize::from(*bytes > SMALL_BYTES);
        full <= whole
    });
    let confirmed = before.sum::<usize>() as u32 + 1_000;
    assert!(full > whole, "that frame has not left");
    let link = (0..1_000).map(LinkId).rfind(|it| world.peer(OWNER, *it) == Some(relay));
    let answer = world.frames.iter().find(|it| (it.0, it.1) == (relay, OWNER)).unwrap();
    let mut header = answer.2[..8].to_vec();
    header[2..6].copy_from_slice(&confirmed.to_le_bytes());
    let node = world.peers[OWNER].node.as_mut().unwrap();
    node.handle_frame(link.unwrap(), &header).unwrap();
    let outputs = node.flush().unwrap();
    // The cluster never sees these, so a dial among them must be made again.
    for output in &outputs {
        if let Output::Dial(peer) = output {
            node.dial_failed(peer.key);
        }
    }
    outputs.iter().any(|it| matches!(it, Output::Cut(_)))
}

#[test]
fn of_two_uploads_that_crawl_the_later_one_is_cut() {
    let (mut world, relays) = two_uploads();
    assert!(!crawl(&mut world, relays[0], 0));
    assert!(crawl(&mut world, relays[1], 0));
    world.release_frames();
    world.run_for(90_000);
    assert!(relays.iter().all(|relay| world.counters(*relay).held_bytes > PHOTO_BYTES as u64));
}

#[test]
fn an_upload_that_has_carried_a_frame_is_not_cut() {
    let (mut world, relays) = two_uploads();
    assert!(!crawl(&mut world, relays[1], 0));
    assert!(!crawl(&mut world, relays[0], 1));
}

#[test]
fn an_upload_that_has_stalled_cuts_no_other() {
    let (mut world, relays) = two_uploads();
    assert!(!crawl(&mut world, relays[0], 0));
    let now = world.time(OWNER);
    let later = Time { monotonic_ms: now.monotonic_ms + 5_000, ..now };
    world.peers[OWNER].node.as_mut().unwrap().set_time(later);
    assert!(!crawl(&mut world, relays[1], 0));
}

#[test]
#[should_panic(expected = "no chunk was kept")]
fn known_issue_wakes_that_are_each_shorter_than_a_frame_keep_a_chunk() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.wake(&[OWNER]);
    world.only(&[]);
    // Either way the path has time for 400 KB.
    let mut keeps_a_chunk = |phone, wakes: u64| {
        let before = world.status(phone).bytes;
        for _ in 0..wakes {
            world.weather.downlinks.insert(phone, (10_000, 0));
            world.set_online(phone, true);
            world.run_for(40_000 / wakes);
            world.vanish(phone);
        }
        world.status(phone).bytes >= before + CHUNK_BYTES as u64
    };
    assert!(keeps_a_chunk(2, 1), "the path is too slow for any wake");
    assert!(keeps_a_chunk(3, 8), "no chunk was kept");
}
