//! One relay that is down, silent or slow, beside a sound one.

use super::*;

fn excused(world: &mut World, phone: usize) -> Vec<(Cause, PeerKey)> {
    let excused = node(world, phone).excused();
    excused.into_iter().map(|it| (it.cause, it.peer.unwrap().key)).collect()
}

#[test]
fn a_wake_that_has_caught_up_names_the_mailbox_that_it_did_not_reach() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(RELAY, false);
    begin(&mut world, OWNER);
    assert_eq!(end(&mut world, OWNER, 60_000), (true, vec![]));
    assert_eq!(excused(&mut world, OWNER), [(Cause::Unreachable, world.peers[RELAY].key)]);
}

#[test]
fn a_silent_mailbox_is_waited_for_but_fails_no_wake() {
    for silent in [RELAY, RELAY + 1] {
        let mut world = World::new(2);
        world.only(&[]);
        world.put(OWNER, "note", b"hi");
        world.hold_frames(silent);
        begin(&mut world, OWNER);
        assert_eq!(end(&mut world, OWNER, 100), (false, vec![(Cause::OutOfTime, Some(silent))]));
        world.run_for(1_000);
        world.stir(OWNER);
        assert_eq!(end(&mut world, OWNER, 0), (false, vec![]));
        assert_eq!(excused(&mut world, OWNER), [(Cause::OutOfTime, world.peers[silent].key)]);
    }
}

#[test]
fn a_wake_has_not_caught_up_while_its_vote_waits_for_a_silent_mailbox() {
    let mut world = World::new(2);
    world.only(&[]);
    world.propose(OWNER, Operation::Rotate);
    assert_eq!(sync(&mut world, OWNER), []);
    world.hold_frames(RELAY + 1);
    begin(&mut world, 2);
    for left in [vec![(Cause::OutOfTime, Some(RELAY + 1))], vec![]] {
        world.run_for(3_000);
        world.stir(2);
        assert_eq!(end(&mut world, 2, 0), (false, left));
    }
}

#[test]
fn a_mailbox_that_has_shown_news_and_then_falls_silent_is_not_excused() {
    let mut unexcused = 0;
    for only in [RELAY, RELAY + 1] {
        let mut world = World::new(2);
        world.only(&[]);
        let other = 2 * RELAY + 1 - only;
        world.set_online(other, false);
        world.put(OWNER, "note", b"hi");
        assert_eq!(sync(&mut world, OWNER), []);
        world.set_online(other, true);
        world.frames.clear();
        begin(&mut world, SECOND);
        while world.frames.iter().all(|(from, ..)| *from != only) {
            world.run_frames(1);
        }
        world.hold_frames(only);
        let (_, left) = end(&mut world, SECOND, 10_000);
        // The first mailbox is asked for everything, and the second only for its digest.
        let has_note = !world.get(SECOND, "note", Scope::Latest).unwrap().is_empty();
        assert!(has_note || left == [(Cause::OutOfTime, Some(only))], "{left:?}");
        unexcused += usize::from(!has_note);
    }
    assert_eq!(unexcused, 1);
}

#[test]
fn a_slow_mailbox_holds_up_neither_an_upload_nor_a_copy() {
    for (slow, fast) in [(RELAY, RELAY + 1), (RELAY + 1, RELAY)] {
        let mut world = World::new(2);
        world.only(&[]);
        world.put(OWNER, "film", &bytes(1, 4 * PHOTO_BYTES));
        world.weather.downlinks.insert(slow, (100_000, 0));
        begin(&mut world, OWNER);
        assert_eq!(end(&mut world, OWNER, 10_000), (false, vec![]));
        assert!(world.counters(fast).held_bytes > 4 * PHOTO_BYTES as u64);
        assert_eq!(end(&mut world, OWNER, 200_000), (true, vec![]));
        world.only(&[]);

        // It now sends one page for each round trip.
        world.peers[slow].config.limits.link_window_bytes = 1;
        world.restart(slow);
        world.weather.delay_ms = 200;
        let before = world.counters(2).bytes_received;
        begin(&mut world, 2);
        assert_eq!(end(&mut world, 2, 15_000), (true, vec![]));
        assert!(world.counters(2).bytes_received - before < 4 * PHOTO_BYTES as u64 * 21 / 20);
    }
}

#[test]
fn a_wake_does_not_wait_for_the_answer_of_a_mailbox_that_has_been_outrun() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 2 * PHOTO_BYTES));
    assert_eq!(sync(&mut world, OWNER), []);
    world.only(&[]);
    world.weather.downlinks.insert(2, (700_000, 0));
    let sent = |world: &mut World| [RELAY, RELAY + 1].map(|it| world.counters(it).bytes_sent);
    let before = sent(&mut world);
    begin(&mut world, 2);
    // The first gives way, and the second crawls once it has named its facts.
    let (second, arrived) = loop {
        world.run_frames(1);
        let now = sent(&mut world);
        let [first, second] = [0, 1].map(|it| now[it] - before[it]);
        if first.min(second) > 100_000 {
            break (RELAY + usize::from(second < first), world.counters(2).bytes_received);
        }
    };
    while world.counters(2).bytes_received < arrived + 100_000 {
        world.run_frames(1);
    }
    world.hold_frames(second);
    world.run_for(15_000);
    let arrived = world.counters(2).bytes_received;
    world.release_frames();
    assert_eq!(end(&mut world, 2, 5_000), (true, vec![]));
    assert!(world.counters(2).bytes_received - arrived < 10_000, "it waited for the old answer");
}

#[test]
fn a_download_leaves_a_slow_mailbox_though_the_phones_uplink_is_slow() {
    assert_leaves_a_slow_mailbox(&[RELAY, RELAY + 1], false);
}

#[test]
fn a_download_leaves_a_slow_mailbox_amid_a_slow_upload() {
    assert_leaves_a_slow_mailbox(&[RELAY], true);
}

#[test]
#[should_panic(expected = "the film is late")]
fn known_issue_a_download_is_fast_though_the_only_fast_mailbox_takes_a_slow_upload() {
    assert_leaves_a_slow_mailbox(&[RELAY + 1], true);
}

fn assert_leaves_a_slow_mailbox(each: &[usize], uploads: bool) {
    for &slow in each {
        let mut world = World::new(2);
        world.only(&[]);
        world.put(OWNER, "film", &bytes(1, 4 * PHOTO_BYTES));
        assert_eq!(sync(&mut world, OWNER), []);
        uploads.then(|| world.put(SECOND, "own", &bytes(2, 4 * PHOTO_BYTES)));
        world.peers[slow].config.limits.link_window_bytes = 1;
        world.restart(slow);
        world.weather.downlinks.extend([RELAY, RELAY + 1].map(|relay| (relay, (100_000, 0))));
        world.weather.delay_ms = 200;
        begin(&mut world, SECOND);
        world.run_for(8_000);
        assert_eq!(world.get(SECOND, "film", Scope::Latest).unwrap().len(), 1, "the film is late");
        assert_eq!(end(&mut world, SECOND, 400_000), (true, vec![]));
        let sent_bytes = world.counters(SECOND).bytes_sent;
        assert!(sent_bytes < 2 * 4 * PHOTO_BYTES as u64 * 21 / 20, "{sent_bytes}");
    }
}
