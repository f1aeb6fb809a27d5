//! Each wake keeps what it got, and what matters does not wait behind what does not.

use kinfold_core::*;

use crate::world::*;

const RELAY: usize = PHONES;
const NEW: usize = SPARE[0];
const PHOTO_BYTES: usize = 300_000;

/// Only the owner and three guardians are awake for these many rotations.
fn rotate(world: &mut World, count: usize) {
    world.only(&[OWNER, 2, 3, 4]);
    for _ in 0..count {
        let rotation = world.propose(OWNER, Operation::Rotate);
        world.run();
        assert!(world.done(OWNER, rotation));
    }
    world.only(&[]);
}

/// Guardian 4 has lost its data folder and is metered. A photo came before that.
fn with_a_wiped_metered_guardian(relays: usize) -> World {
    let mut world = World::new(relays);
    world.put(OWNER, "note", b"precious");
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.only(&[]);
    world.peers[4].metered = true;
    world.peers[4].disk.wipe();
    world.restart(4);
    world.only(&ROSTER);
    assert!(world.status(4).bytes < 10_000, "it fetched with nothing waiting for it");
    world
}

#[test]
fn a_metered_guardian_fetches_its_lost_copy_for_a_recovery_that_needs_it() {
    for relays in [0, 2] {
        let mut world = with_a_wiped_metered_guardian(relays);
        [OWNER, SECOND, 5, 6].into_iter().for_each(|phone| world.lose(phone));
        let recovery = world.recover(NEW, &[2, 3, 4]);
        world.only(&[2, 3, 4, NEW]);
        world.run_for(20_000);
        assert!(world.done(NEW, recovery), "{relays} relays");
        assert_eq!(world.settled(NEW, "note"), [b"precious"]);
    }
}

#[test]
fn a_metered_guardian_fetches_its_lost_copy_for_a_rotation_that_needs_it() {
    let mut world = with_a_wiped_metered_guardian(2);
    world.only(&[]);
    let rotation = world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4].repeat(5));
    assert!(world.done(OWNER, rotation));
}

#[test]
fn a_wake_that_is_killed_keeps_the_commits_that_it_fetched() {
    let mut world = World::new(1);
    rotate(&mut world, 100);
    let before = world.counters(6).frames_received;
    world.set_online(6, true);
    // Only the answer's first frame arrives, so the guardian has no cause to sign anything.
    while world.counters(6).frames_received == before {
        world.run_frames(1);
    }
    world.hold_frames(RELAY);
    world.run_for(1_000);
    world.restart(6);
    assert!(matches!(world.status(6).epoch, Some(1..100)));
}

#[test]
fn a_note_comes_in_the_first_frame_though_its_journal_has_a_photo_too() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3]);
    let save = world.put(OWNER, "note", b"small");
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.peers[RELAY].config.limits.transfers_max = 0;
    world.only(&[]);
    world.restart(RELAY);
    world.wake(&[4, OWNER]);
    assert!(world.acked(OWNER, save));
    assert!(world.status(4).bytes < 10_000);
}

#[test]
fn small_answers_share_no_frame_with_a_backlog() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"small");
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.frames.clear();
    world.wake(&[2]);
    let mut answers = world.frames.iter().filter(|(_, to, _)| *to == 2);
    let (.., first) = answers.find(|(.., frame)| tap::describe(frame).contains("has")).unwrap();
    assert!(first.len() < 10_000);
}

#[test]
fn a_guardian_that_refills_many_journals_keeps_to_its_links_bound() {
    let mut world = World::new(1);
    for owner in 3..PHONES {
        let guardians = Vec::from_iter((2..8).filter(|it| *it != owner).take(5));
        world.found(owner, &[], &guardians, 0);
        world.run();
        (0..3).for_each(|n| _ = world.put(owner, &format!("{n}"), &bytes(n, 60_000)));
        world.run();
    }
    world.only(&[]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    world.peers[2].config.limits.link_window_bytes = 1;
    world.restart(2);
    world.frames.clear();
    world.weather.delay_ms = 100;
    world.set_online(2, true);
    let (mut burst_bytes_max, mut before) = (0, world.counters(2).bytes_sent);
    for _ in 0..100 {
        world.run_for(100);
        let sent = world.counters(2).bytes_sent;
        burst_bytes_max = burst_bytes_max.max(sent - std::mem::replace(&mut before, sent));
    }
    assert!(burst_bytes_max < 1_000_000, "{burst_bytes_max}");
    assert!(world.counters(RELAY).held_bytes > 11 * 180_000);
}

#[test]
fn metered_guardians_fill_empty_mailboxes_for_a_recovery() {
    let mut world = with_a_wiped_metered_guardian(2);
    world.only(&[]);
    [OWNER, SECOND, 5, 6].into_iter().for_each(|phone| world.lose(phone));
    [2, 3].into_iter().for_each(|guardian| world.peers[guardian].metered = true);
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.peers[relay].disk.wipe());
    [2, 3, RELAY, RELAY + 1].into_iter().for_each(|peer| world.restart(peer));
    world.wake(&[2, 3]);
    assert!(world.counters(RELAY).held_bytes < PHOTO_BYTES as u64);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.wake(&[2, 3, 4, NEW].repeat(8));
    assert!(world.done(NEW, recovery));
    assert!(world.settled(NEW, "photo") == [bytes(1, PHOTO_BYTES)]);
}

#[test]
fn wakes_of_two_round_trips_reach_the_oldest_epochs() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"old");
    rotate(&mut world, 200);
    world.weather.delay_ms = 500;
    for _ in 0..12 {
        world.set_online(SECOND, true);
        world.run_for(2_200);
        world.set_online(SECOND, false);
    }
    world.assert_equal(&[OWNER, SECOND]);
}

#[test]
fn a_transfer_stops_when_the_link_becomes_metered() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 12_000_000));
    for (phone, receiver) in [(OWNER, RELAY), (SECOND, SECOND)] {
        world.set_online(phone, true);
        while world.counters(receiver).held_bytes < 1_000_000 {
            world.run_frames(1);
        }
        for metered in [true, false] {
            world.peers[phone].node.as_mut().unwrap().set_metered(metered);
            world.stir(phone);
            world.run_for(10_000);
            let held_bytes = world.counters(receiver).held_bytes;
            assert!(if metered { held_bytes < 6_000_000 } else { held_bytes > 12_000_000 });
        }
    }
}

#[test]
fn of_two_links_that_crawl_one_gives_way_until_the_other_is_done() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.wake(&[OWNER]);
    world.weather.delay_ms = 4_000;
    world.set_online(2, true);
    world.run_for(100);
    let is_own = |link: &LinkId| [Some(RELAY), Some(RELAY + 1)].contains(&world.peer(2, *link));
    let mut links = Vec::from_iter((0..1_000).map(LinkId).filter(is_own));
    links.drain(..links.len() - 2);
    let waiting = world.peer(2, links[1]).unwrap();
    for &link in &links {
        world.peers[2].node.as_mut().unwrap().note_arriving(link, 100);
    }
    assert_eq!(world.counters(2).links, 1);
    world.stir(2);
    let asked = |world: &World| {
        let sent = world.frames.iter().filter(|(from, to, _)| (*from, *to) == (2, waiting));
        sent.filter(|(.., frame)| {
            ["ask", "check"].iter().any(|it| tap::describe(frame).contains(it))
        })
        .count()
    };
    world.run_for(3_950);
    world.frames.clear();
    world.run_for(7_000);
    assert_eq!(asked(&world), 0);
    world.run_for(60_000);
    assert!(asked(&world) > 0 && world.status(2).bytes > PHOTO_BYTES as u64);
}

#[test]
fn wakes_of_under_a_second_fill_an_empty_mailbox_for_a_recovery() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.only(&[]);
    world.peers[RELAY].disk.wipe();
    (0..=RELAY).for_each(|peer| world.peers[peer].config.direct = Direct::Never);
    [2, 3, 4, NEW, RELAY].into_iter().for_each(|peer| world.restart(peer));
    let recovery = world.recover(NEW, &[2, 3, 4]);
    for phone in [2, 3, 4, NEW].repeat(10) {
        world.set_online(phone, true);
        world.run_for(900);
        world.set_online(phone, false);
    }
    assert!(world.done(NEW, recovery));
}

#[test]
fn wakes_of_under_a_second_fill_an_empty_mailbox_with_no_device_awake() {
    for relays in [1, 2] {
        let mut world = World::new(relays);
        world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
        world.run();
        world.only(&[]);
        world.peers[RELAY].disk.wipe();
        world.restart(RELAY);
        for phone in [2, 3].repeat(3) {
            world.set_online(phone, true);
            world.run_for(900);
            world.set_online(phone, false);
        }
        assert!(world.counters(RELAY).held_bytes > PHOTO_BYTES as u64, "{relays} relays");
    }
}

#[test]
fn a_metered_guardian_fetches_its_lost_copy_for_a_save_that_needs_it() {
    // It cannot store a save that replaces the photo, nor any receipt for that.
    for key in ["other note", "photo"] {
        let mut world = with_a_wiped_metered_guardian(2);
        world.only(&[]);
        let save = world.put(OWNER, key, b"small");
        for _ in 0..3 {
            world.wake(&[OWNER, 2, 3, 4].repeat(3));
            world.pass(24 * 3600);
            world.restart(4);
        }
        assert!(world.acked(OWNER, save), "{key} is pending");
    }
}

#[test]
fn a_metered_guardian_leaves_its_lost_copy_while_the_others_acknowledge_each_save() {
    let mut world = with_a_wiped_metered_guardian(2);
    world.only(&[]);
    for _ in 0..4 {
        world.put(OWNER, "photo", b"small");
        world.wake(&[OWNER, 4, 2, 3, 5]);
        world.pass(2 * 24 * 3600);
    }
    assert!(world.status(4).bytes < 10_000);
}

#[test]
fn a_metered_guardian_judges_the_closings_of_a_guardian_change_by_the_old_threshold() {
    let (mut world, leaver) = (World::unfounded(2, |_| {}), SPARE[1]);
    let old = [&GUARDIANS[..], &[leaver]].concat();
    world.journal = world.found(OWNER, &[], &old, 0);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.only(&[&[OWNER][..], &old].concat());
    crate::agreement::change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.only(&[]);
    world.approve_all(&old);
    world.wake(&[2, 3, 4, leaver, 2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(0));
    // Only the last of the four closings names this, so a take-over may need a fifth.
    world.put(OWNER, "note", b"late");
    world.wake(&[OWNER, leaver, 2, 3, 4]);
    assert_eq!(world.status(3).epoch, Some(1));
    world.peers[6].metered = true;
    world.peers[6].disk.wipe();
    world.restart(6);
    world.wake(&[6]);
    assert!(world.status(6).bytes > PHOTO_BYTES as u64);
}
