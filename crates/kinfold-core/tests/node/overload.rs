//! A node with more transfers than it can soon finish (R16).

use kinfold_core::*;

use crate::world::*;

const RELAY: usize = PHONES;

/// A relay with a photo in one journal, whose window a guardian has filled on links that are dead.
fn clogged() -> World {
    let mut world = World::with_limits(1, |limits| limits.window_bytes = 1 << 20);
    world.found(SPARE[0], &[], &GUARDIANS, 0);
    world.run();
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run();
    for _ in 0..16 {
        wake_until_it_asks(&mut world, 2);
        // It lives to pass a trial, or it would get no page of a gate that is nearly full.
        let has_page = |world: &World| world.frames.iter().any(|it| it.2.len() > 32 << 10);
        while !has_page(&world) && !world.step(20, 1) {}
        world.vanish(2);
    }
    world
}

/// Returns the peer that has just got the phone's first question.
fn wake_until_it_asks(world: &mut World, phone: usize) -> usize {
    world.frames.clear();
    world.set_online(phone, true);
    loop {
        let mut sent = world.frames.iter().filter(|(from, ..)| *from == phone);
        if let Some((_, to, _)) = sent.find(|(.., frame)| tap::describe(frame).contains("ask")) {
            return *to;
        }
        world.run_frames(1);
    }
}

fn is_caught_up(world: &mut World, phone: usize) -> bool {
    world.call(phone, |node| Ok(node.is_caught_up())).unwrap()
}

#[test]
fn a_backlog_that_cannot_be_served_soon_is_answered_busy_before_its_phone_gives_up() {
    let mut world = clogged();
    world.set_online(3, true);
    world.run_for(4_000);
    assert!(world.counters(3).busy_received > 0);
    assert!(!is_caught_up(&mut world, 3));
    world.run_for(60_000);
    assert!(world.status(3).bytes > 3_000_000 && is_caught_up(&mut world, 3));
    assert!(world.counters(3).bytes_received < 3_200_000);
}

#[test]
fn a_small_save_is_acknowledged_while_backlogs_wait() {
    let mut world = clogged();
    world.set_online(SPARE[0], true);
    let save = world.put(SPARE[0], "note", b"hello");
    world.run_for(100);
    [3, 4, 5].into_iter().for_each(|guardian| world.set_online(guardian, true));
    world.run_for(100);
    assert!(world.acked(SPARE[0], save));
    assert!(world.status(3).bytes < 1_000_000);
}

#[test]
fn an_agreement_ends_while_the_backlogs_of_its_guardians_wait() {
    let mut world = clogged();
    world.set_online(SPARE[0], true);
    [3, 4, 5].into_iter().for_each(|guardian| world.set_online(guardian, true));
    let rotation = world.propose(SPARE[0], Operation::Rotate);
    world.run_for(200);
    assert!(world.done(SPARE[0], rotation));
    // The backlog really was held up: it waits in line, and is then refused.
    world.run_for(3_800);
    assert!(world.counters(3).busy_received > 0 && world.status(3).bytes < 1_000_000);
}

#[test]
fn a_phone_that_was_answered_busy_has_not_caught_up_when_an_empty_mailbox_agrees_with_it() {
    let mut world = World::with_limits(2, |limits| limits.transfers_max = 1);
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.wake(&[OWNER]);
    world.only(&[]);
    // The first guardian takes the relay's only transfer, and never ends it.
    world.set_online(2, true);
    while world.status(2).bytes == 0 {
        world.run_frames(1);
    }
    world.vanish(2);
    world.set_online(3, true);
    world.run_for(50);
    world.set_online(RELAY + 1, true);
    world.run_for(400);
    assert!(world.counters(3).busy_received > 0 && world.counters(3).links == 2);
    assert!(!is_caught_up(&mut world, 3));
}

#[test]
fn facts_that_come_after_their_pull_was_given_up_still_end_the_wait_for_a_busy_mailbox() {
    for busy_first in [true, false] {
        let mut world = World::new(2);
        world.only(&[OWNER]);
        world.put(OWNER, "photo", &bytes(1, 300_000));
        world.run();
        world.only(&[]);
        let slow = wake_until_it_asks(&mut world, 2);
        let other = RELAY + RELAY + 1 - slow;
        world.peers[other].config.limits.transfers_max = 0;
        world.restart(other);
        world.hold_frames(slow);
        world.run_for(9_000);
        let sent = |world: &World| world.counters(2).frames_sent;
        let before = sent(&world);
        while sent(&world) == before {
            world.run_frames(1);
        }
        if busy_first {
            world.run_for(2_000);
            assert!(world.counters(2).busy_received > 0);
        }
        assert!(!is_caught_up(&mut world, 2));
        world.release_frames();
        world.run();
        assert!(world.counters(2).busy_received > 0);
        assert!(world.status(2).bytes > 300_000 && is_caught_up(&mut world, 2));
    }
}

#[test]
fn a_large_value_fills_one_mailbox_first_and_the_other_before_the_wake_is_idle() {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    world.put(OWNER, "film", &bytes(1, 8_000_000));
    let held = |world: &World| [RELAY, RELAY + 1].map(|relay| world.counters(relay).held_bytes);
    while held(&world).iter().all(|bytes| *bytes < 8_000_000) {
        world.run_frames(1);
    }
    assert!(held(&world).iter().any(|bytes| *bytes < 1_000_000), "{:?}", held(&world));
    while !world.call(OWNER, |node| Ok(node.is_idle())).unwrap() {
        world.run_frames(1);
    }
    assert!(held(&world).iter().all(|bytes| *bytes > 8_000_000), "{:?}", held(&world));
}

#[test]
fn a_mailbox_that_stops_mid_upload_does_not_keep_the_value_from_the_other() {
    for stopped in [RELAY, RELAY + 1] {
        let mut world = World::new(2);
        let save = world.put(OWNER, "film", &bytes(1, 8_000_000));
        world.run_frames(12);
        world.vanish(stopped);
        world.run_for(5_000);
        assert!(world.acked(OWNER, save));
    }
}

#[test]
fn a_late_answer_to_a_pull_that_was_given_up_does_not_count_as_catching_up() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run();
    world.only(&[]);
    wake_until_it_asks(&mut world, 2);
    world.hold_frames(RELAY);
    world.run_for(12_000);
    world.release_frames();
    while world.status(2).bytes < 3_000_000 {
        assert!(!is_caught_up(&mut world, 2));
        world.run_frames(1);
    }
    world.run_for(15_000);
    assert!(is_caught_up(&mut world, 2));
}

#[test]
fn a_save_that_a_busy_mailbox_holds_is_not_called_lost() {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    world.set_online(RELAY + 1, false);
    let backup = world.peers[OWNER].disk.snapshot();
    let save = world.put(OWNER, "photo", &bytes(1, 100_000));
    world.run_for(2_000);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.set_online(RELAY + 1, true);
    for transfers_max in [0, 1] {
        world.peers[RELAY].config.limits.transfers_max = transfers_max;
        world.restart(RELAY);
        world.set_online(OWNER, true);
        world.run_for(60_000);
        assert_eq!(world.call(OWNER, |node| node.save_state(&save)), Ok(SaveState::Pending));
        assert_eq!(is_caught_up(&mut world, OWNER), transfers_max > 0);
    }
}

/// A guardian whose only full mailbox ended mid-pull, before the empty one had answered.
fn cut_off_from_a_photo() -> World {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    world.set_online(RELAY + 1, false);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run_for(2_000);
    world.only(&[]);
    world.set_online(RELAY + 1, true);
    world.hold_frames(RELAY + 1);
    wake_until_it_asks(&mut world, 2);
    while !world.frames.iter().any(|(.., frame)| tap::describe(frame).contains("run")) {
        world.run_frames(1);
    }
    world.set_online(RELAY, false);
    world.run_for(100);
    world.release_frames();
    world.run_for(5_000);
    assert!(!is_caught_up(&mut world, 2));
    world
}

#[test]
fn what_a_lost_peer_offered_is_awaited_until_another_brings_it() {
    let mut world = cut_off_from_a_photo();
    world.set_online(OWNER, true);
    world.run_for(2_000);
    assert!(world.status(2).bytes > 3_000_000 && is_caught_up(&mut world, 2));
}

#[test]
fn what_only_a_lost_peer_had_is_awaited_for_the_whole_wake_and_not_by_the_next() {
    let mut world = cut_off_from_a_photo();
    world.run_for(300_000);
    assert!(!is_caught_up(&mut world, 2));
    world.peers[2].node.as_mut().unwrap().begin_wake();
    world.run_for(100);
    assert!(is_caught_up(&mut world, 2));
}

/// A relay 1.5 s away, with a photo whose guardians sleep, and two other journals whose phones do not.
fn far_from_a_photo(change: impl Fn(&mut limits::Limits)) -> World {
    let mut world = World::with_limits(1, change);
    for owner in &SPARE[..2] {
        world.found(*owner, &[], &SPARE[2..], 0);
    }
    world.run();
    world.only(&[&[OWNER], &SPARE[..]].concat());
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run();
    world.weather.delay_ms = 1_500;
    world
}

#[test]
fn pushes_that_fill_the_window_do_not_keep_a_backlog_waiting_for_as_long_as_they_last() {
    let [alone, amid_pushes] = [false, true].map(|has_pushes| {
        let mut world = far_from_a_photo(|limits| limits.window_bytes = 128 << 10);
        let has_photo = |tick: &usize| {
            if has_pushes {
                world.put(SPARE[0], "note", &bytes(*tick as u8, 20_000));
            }
            world.set_online(2, *tick >= 40);
            world.run_for(250);
            world.status(2).bytes > 3_000_000
        };
        (0..1_000).find(has_photo).unwrap()
    });
    assert!(amid_pushes <= alone, "{amid_pushes} ticks, and {alone} alone");
}

#[test]
fn a_relay_whose_every_transfer_is_a_pull_still_serves() {
    let mut world = far_from_a_photo(|limits| limits.transfers_max = 2);
    SPARE[2..].iter().for_each(|&guardian| world.set_online(guardian, false));
    for owner in &SPARE[..2] {
        world.put(*owner, "film", &bytes(2, 12_000_000));
    }
    world.run_for(5_000);
    world.set_online(2, true);
    world.run_for(20_000);
    assert!(world.status(2).bytes > 3_000_000);
}

#[test]
fn a_journal_whose_mailboxes_are_both_busy_does_not_keep_a_phone_from_its_others() {
    let mut world = World::new(8);
    let other = world.found(SPARE[0], &[], &GUARDIANS, 0);
    world.run();
    world.only(&[OWNER, SPARE[0]]);
    world.put(SPARE[0], "photo", &bytes(1, 300_000));
    world.run();
    world.only(&[OWNER]);
    for relay in RELAY..world.peers.len() {
        let peer = &mut world.peers[relay];
        if mailboxes(&other.0, &peer.config.relays, 2).iter().any(|busy| busy.key == peer.key) {
            peer.config.limits.transfers_max = 0;
            world.restart(relay);
        }
    }
    world.peers[2].config.limits.transfers_max = 1;
    world.restart(2);
    world.weather.delay_ms = 1_500;
    world.set_online(2, true);
    world.run_for(10_000);
    world.put(OWNER, "photo", &bytes(2, 300_000));
    world.run_for(30_000);
    assert!(world.counters(2).busy_received > 0 && world.status(2).bytes > 300_000);
}

#[test]
fn a_phone_that_is_back_does_not_spend_its_wake_behind_its_own_dead_link() {
    let mut world = World::with_limits(1, |limits| limits.transfers_max = 1);
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run();
    world.only(&[]);
    world.set_online(2, true);
    while world.status(2).bytes == 0 {
        world.run_frames(1);
    }
    world.vanish(2);
    world.set_online(2, true);
    world.run_for(20_000);
    assert!(world.status(2).bytes > 3_000_000 && is_caught_up(&mut world, 2));
}
