//! Quotas, overload and history that must not make anything grow (R16, R17).

use kinfold_core::limits::GRACE_S;
use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];

/// The owner proposes a compaction, and every guardian says yes.
fn compact(world: &mut World) {
    world.propose(OWNER, Operation::Compact);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
}

fn pass_days(world: &mut World, seconds: u64, phones: &[usize]) {
    world.only(&[]);
    world.pass(seconds);
    world.only(phones);
}

#[test]
fn a_thief_who_removes_the_others_rotates_and_fills_the_quota_cannot_stop_a_recovery() {
    for relays in [0, 2] {
        let mut world = World::with_limits(relays, |limits| limits.journal_bytes_max = 1 << 20);
        world.put(OWNER, "diary", b"mine");
        world.run();
        world.peers[SECOND].config.limits.journal_bytes_max = u64::MAX;
        world.restart(SECOND);
        world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
        world.run();
        let junk: Vec<_> = (0..40).map(|n| world.put(SECOND, "junk", &bytes(n, 60_000))).collect();
        world.run();
        assert!(!world.acked(SECOND, junk[39]) && world.status(2).bytes < 1_200_000);

        let recovery = world.recover(NEW, &[2, 3]);
        for approver in [None, None, Some(4), None] {
            for _ in 0..8 {
                let _ = world.call(SECOND, |node| node.propose(Operation::Rotate));
            }
            world.approve_all(approver.as_slice());
            world.run();
        }
        assert!(world.done(NEW, recovery), "{:?}", world.operation(NEW, recovery));
        assert_eq!(world.settled(NEW, "diary"), [b"mine"]);

        // The quota is still full of junk, but a recovery has a quarter of one for itself.
        world.call(NEW, |node| node.delete(&"junk".into())).unwrap();
        let saves = [0, 1, 2, 3].map(|n| world.put(NEW, "photo", &bytes(n, 60_000)));
        world.run();
        assert!(world.acked(NEW, saves[3]));
        let refused = world.call(NEW, |node| node.put(&"photo".into(), &bytes(4, 60_000)));
        assert!(matches!(refused, Err(Error::Full { .. })));
    }
}

#[test]
fn devices_that_have_lost_many_data_folders_get_new_logs_by_the_way_that_they_are_told() {
    let mut world = World::new(1);
    world.only(&[OWNER, SECOND, 2, 3, 4]);
    let mut devices = [OWNER, SECOND].into_iter().cycle();
    let (stuck, refusal) = loop {
        let device = devices.next().unwrap();
        world.peers[device].disk.wipe();
        world.restart(device);
        world.run();
        match world.call(device, |node| node.put(&"note".into(), b"kept")) {
            Ok(_) => world.run(),
            Err(refusal) => break (device, refusal.to_string()),
        }
    };

    crate::agreement::change_guardians(&mut world, &GUARDIANS, &[]);
    world.set_online(5, true);
    world.set_online(6, true);
    world.run();
    world.set_online(5, false);
    world.set_online(6, false);
    world.approve_all(&[2, 3, 4]);
    world.run();
    let replacement = world.propose(stuck, Operation::ReplaceKey);
    world.run();
    assert!(world.done(stuck, replacement), "{:?}", world.operation(stuck, replacement));
    let saves = [10, 100_000].map(|count| world.put(stuck, "note", &bytes(1, count)));
    world.run();
    assert!(saves.iter().all(|save| world.acked(stuck, *save)));
    assert!(refusal.contains("replace its key") && refusal.contains("guardian change"));
}

#[test]
fn a_generation_that_has_used_up_its_logs_seats_no_device_and_the_next_one_does() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    let replace_key = |world: &mut World| {
        let save = world.put(OWNER, "note", b"kept");
        let id = world.propose(OWNER, Operation::ReplaceKey);
        world.run();
        assert!(world.acked(OWNER, save));
        world.operation(OWNER, id)
    };
    let states = Vec::from_iter((0..48).map(|_| replace_key(&mut world)));
    assert!(matches!(states[46], OperationState::Done(_)));
    assert!(matches!(&states[47], OperationState::Refused(why) if why.contains("guardian change")));

    crate::agreement::change_guardians(&mut world, &GUARDIANS, &[]);
    world.set_online(5, true);
    world.set_online(6, true);
    world.run();
    world.set_online(5, false);
    world.set_online(6, false);
    world.approve_all(&[2, 3, 4]);
    world.run();
    for _ in 0..2 {
        assert!(matches!(replace_key(&mut world), OperationState::Done(_)));
    }
}

#[test]
fn a_full_journal_refuses_saves_until_a_compaction_frees_it() {
    let mut world = World::with_limits(2, |limits| limits.journal_bytes_max = 1 << 20);
    world.set_online(6, false);
    world.put(SECOND, "kept", &bytes(9, 100_000));
    world.put(SECOND, "deleted", b"soon");
    world.run();
    for n in 0..4 {
        world.put(OWNER, "photo", &bytes(n, 200_000));
    }
    let refused = world.call(OWNER, |node| node.put(&"photo".into(), &bytes(5, 200_000)));
    assert!(matches!(refused, Err(Error::Full { .. })));
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    world.run();
    let compaction = world.propose(OWNER, Operation::Compact);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, compaction) && world.status(2).bytes > 900_000);

    pass_days(&mut world, GRACE_S + 10, &ROSTER[..6]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&ROSTER);
    world.assert_equal(&ROSTER);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "photo"), [bytes(3, 200_000)]);
        assert_eq!(world.settled(phone, "kept"), [bytes(9, 100_000)]);
        assert!(world.settled(phone, "deleted").is_empty());
        assert_eq!(world.get(phone, "photo", Scope::History).unwrap(), [bytes(3, 200_000)]);
    }
    assert!(ROSTER.iter().all(|phone| world.status(*phone).bytes < 310_000));
    let save = world.put(OWNER, "photo", &bytes(5, 200_000));
    world.run();
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_recovery_cancels_a_compaction_that_still_waits() {
    let mut world = World::new(2);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.put(OWNER, "photo", b"overwritten by a thief");
    world.run();
    compact(&mut world);
    world.recover(NEW, &[2, 3, 4]);
    world.run();
    pass_days(&mut world, 2 * GRACE_S, &[2, 3, 4, NEW]);
    let history = world.get(NEW, "photo", Scope::History).unwrap();
    assert_eq!(history, [b"overwritten by a thief".to_vec(), bytes(1, 200_000)]);
    assert!(
        world.status(2).epoch.unwrap() == 2
            && world.status(2).bytes > 200_000
            && world.status(NEW).bytes > 200_000
    );
}

#[test]
fn it_takes_a_quorums_clocks_to_release_a_compaction() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.put(OWNER, "photo", b"small");
    world.run();
    compact(&mut world);
    for (ahead, released) in [(&[OWNER, 2, 3, PHONES][..], false), (&[4], true)] {
        world.only(&[]);
        ahead.iter().for_each(|host| world.peers[*host].slept_s = GRACE_S + 10);
        world.only(&ROSTER);
        assert!(ROSTER.iter().all(|phone| (world.status(*phone).bytes < 100_000) == released));
    }
}

#[test]
fn a_change_that_was_cancelled_does_not_hold_up_a_release_for_good() {
    // Another device gives way for a while to one that is only left unanswered.
    for (device, cancels, released_after) in
        [(OWNER, true, 1), (SECOND, true, 1), (SECOND, false, 2)]
    {
        let mut world = World::new(1);
        world.put(OWNER, "photo", &bytes(1, 200_000));
        world.put(OWNER, "photo", b"small");
        world.run();
        compact(&mut world);
        let change = crate::agreement::change_guardians(&mut world, &GUARDIANS, &[]);
        world.run();
        if cancels {
            world.call(OWNER, |node| node.cancel(change)).unwrap();
        }
        for months in 1..=2 {
            pass_days(&mut world, GRACE_S + 10, &[2, 3, 4]);
            // The other one consents first, and has no more to do with it.
            world.wake(&Vec::from_iter((months == 1).then_some(OWNER + SECOND - device)));
            world.only(&[device, 2, 3, 4]);
            assert_eq!(world.status(2).bytes < 100_000, months >= released_after);
        }
    }
}

#[test]
fn a_new_replica_takes_no_body_as_dropped_that_a_recovery_saved() {
    let mut world = World::new(0);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.put(OWNER, "photo", b"overwritten by a thief");
    world.run();
    compact(&mut world);
    // Guardian 6 misses the recovery. Whatever it drops, it looks like a peer that lies.
    world.only(&[2, 3, 4]);
    world.recover(NEW, &[2, 3, 4]);
    world.only(&[2, 3, 4, NEW]);
    pass_days(&mut world, GRACE_S + 10, &[5, 6]);
    world.only(&[2, 6]);
    world.peers[NEW].disk.wipe();
    world.restart(NEW);
    world.only(&[NEW, 6]);
    world.only(&[NEW, 2, 3, 4, 6]);
    let history = world.get(NEW, "photo", Scope::History).unwrap();
    assert!(history == [b"overwritten by a thief".to_vec(), bytes(1, 200_000)]);
}

#[test]
fn a_guardian_that_resigns_keeps_the_data_until_it_is_replaced() {
    let mut world = World::new(2);
    let journal = world.journal;
    world.call(2, |node| node.resign(journal)).unwrap();
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(world.acked(OWNER, save));
    assert!(world.call(OWNER, Node::health).unwrap().guardians[0].resigned_until_s.is_some());
    (0..3).for_each(|_| pass_days(&mut world, 12 * GRACE_S, &ROSTER));
    assert_eq!((world.status(2).phase, world.status(2).facts), (Phase::Active, 1));
    world.only(&Vec::from_iter(0..PHONES));
    crate::agreement::change_guardians(&mut world, &[3, 4, 5, 6], &[SPARE[0]]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run_for(60_000);
    assert_eq!((world.status(2).phase, world.status(2).facts), (Phase::Removed, 0));
}

#[test]
fn a_guardian_that_has_lost_its_links_drops_no_copy_before_it_can_say_so() {
    let mut world = World::new(1);
    let journal = world.journal;
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[2]);
    world.set_online(PHONES, false);
    world.run();
    world.call(2, |node| node.resign_and_drop(journal)).unwrap();
    world.run();
    world.only(&[]);
    world.pass(31 * 86_400);
    assert_eq!(world.status(2).facts, 1);
    world.set_online(PHONES, true);
    world.only(&ROSTER);
    let trouble = world.call(OWNER, Node::health).unwrap().guardians[0].trouble;
    assert_eq!((world.status(2).facts, trouble), (0, Some(Trouble::Resigned)));
}

#[test]
fn a_guardian_drops_its_copy_in_the_wake_that_tells_the_owner_or_at_a_second_call() {
    for (relays, is_told) in [(1, true), (2, true), (2, false)] {
        let mut world = World::new(relays);
        let journal = world.journal;
        world.put(OWNER, "note", b"hello");
        world.run();
        world.only(&[]);
        world.call(2, |node| node.resign_and_drop(journal)).unwrap();
        pass_days(&mut world, GRACE_S + 10, &[]);
        assert_eq!(world.status(2).facts, 1);
        match is_told {
            true => world.wake(&[2]),
            false => world.call(2, |node| node.resign_and_drop(journal)).unwrap(),
        }
        assert_eq!((world.status(2).phase, world.status(2).facts), (Phase::Removed, 0));
        world.wake(&[OWNER]);
        let guardian = world.call(OWNER, Node::health).unwrap().guardians.remove(0);
        assert_eq!(guardian.resigned_until_s, is_told.then_some(0));
        assert_eq!(guardian.trouble == Some(Trouble::Resigned), is_told);
    }
}

#[test]
fn full_queues_in_both_directions_answer_busy_and_do_not_deadlock() {
    for relays in [0, 1] {
        let mut world = World::with_limits(relays, |limits| {
            (limits.link_window_bytes, limits.window_bytes, limits.transfers_max) = (1, 1, 1);
            limits.cached_journals_max = 1;
        });
        for owner in SPARE {
            world.found(owner, &[], &GUARDIANS, 0);
        }
        let owners = [&[OWNER, SECOND], &SPARE[..]].concat();
        let saves: Vec<_> =
            owners.iter().map(|&owner| world.put(owner, "photo", &bytes(1, 400_000))).collect();
        world.run_for(300_000);
        assert!(owners.iter().zip(saves).all(|(owner, save)| world.acked(*owner, save)));
        assert!((0..PHONES + relays).any(|index| world.counters(index).busy_sent > 0));
    }
}

#[test]
fn a_relay_with_one_place_takes_many_uploads_without_a_retry() {
    let mut world = World::with_limits(1, |limits| limits.transfers_max = 1);
    for owner in SPARE {
        world.found(owner, &[], &GUARDIANS, 0);
    }
    world.only(&[]);
    let before = world.counters(PHONES);
    for owner in SPARE {
        world.put(owner, "photo", &bytes(1, 400_000));
        world.set_online(owner, true);
        // A flush, so that all have spoken before the relay answers any.
        world.call(owner, |_| Ok(())).unwrap();
    }
    // Less than the shortest time that `busy` asks a peer to wait.
    world.run_for(400);
    let after = world.counters(PHONES);
    assert!(after.held_bytes - before.held_bytes >= 400_000 * SPARE.len() as u64);
}

#[test]
fn idle_links_give_way_to_phones_that_wait() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[PHONES].config.limits.links_max = 2;
    world.restart(PHONES);
    world.only(&[2, 3]);
    world.frames.clear();
    world.only(&[OWNER, 2, 3]);
    world.run_for(20_000);
    let answers = world.frames.iter().filter(|(from, to, _)| (*from, *to) == (PHONES, OWNER));
    let busy: Vec<_> = answers.map(|(.., frame)| tap::describe(frame).contains("Busy")).collect();
    assert!(busy.contains(&false), "{busy:?}");
    assert_eq!(world.counters(PHONES).links, 2);
}

#[test]
fn a_wiped_device_saves_nothing_past_its_quota_and_catches_up() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 10_000);
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "old", &bytes(1, 9_000));
    world.only(&ROSTER);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    let put = |node: &mut Node| node.put(&"new".into(), &bytes(2, 9_000));
    assert_eq!(world.call(OWNER, put), Err(Error::Busy(Busy::CatchingUp)));
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "old"), [bytes(1, 9_000)]);
    assert!(matches!(world.call(OWNER, put), Err(Error::Full { .. })));
}

#[test]
fn a_long_history_makes_no_wake_larger_and_its_replay_changes_nothing() {
    let mut world = World::new(1);
    let mut wake_bytes = Vec::new();
    for epochs in [3, 60] {
        for n in 0..epochs {
            world
                .call(OWNER, |node| node.put(&Key::new(format!("context-{n}"), "key"), b"value"))
                .unwrap();
            world.propose(OWNER, Operation::Rotate);
            world.only(&ROSTER);
        }
        world.only(&[OWNER]);
        world.put(OWNER, "note", b"news");
        world.run();
        let first = world.frames.len();
        world.wake(&[2]);
        wake_bytes.push(world.frames[first..].iter().map(|(.., frame)| frame.len()).sum::<usize>());
    }
    assert!(wake_bytes[1] * 10 < wake_bytes[0] * 11, "{wake_bytes:?}");

    world.only(&ROSTER);
    let (before, stored) = (world.view(2), world.counters(2).statements_stored);
    let heard: Vec<_> = world
        .frames
        .iter()
        .filter(|(from, to, _)| *from == 2 || *to == 2)
        .map(|(.., frame)| frame.clone())
        .collect();
    let (relay, link) = (world.peers[PHONES].key, LinkId(u64::MAX));
    let replay = |node: &mut Node| {
        node.link_up(link, relay);
        for frame in &heard {
            // The same messages under a header that confirms nothing.
            node.handle_frame(link, &[&EMPTY_FRAME, &frame[EMPTY_FRAME.len()..]].concat())?;
        }
        Ok(node.counters().refused)
    };
    assert_eq!(world.call(2, replay), Ok(0));
    assert_eq!((world.view(2), world.counters(2).statements_stored), (before, stored));
}

#[test]
fn a_base_above_facts_that_only_a_lost_guardian_could_pass_on_stops_no_second_recovery() {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = 256 << 10);
    world.put(OWNER, "diary", b"mine");
    world.run();
    world.set_quota(&[OWNER, 2], 512 << 10);
    for (device, online, count) in [(OWNER, &[OWNER, 2][..], 8), (SECOND, &[SECOND, 3, 4, 5, 6], 4)]
    {
        world.only(online);
        (0..count).for_each(|n| _ = world.put(device, "junk", &bytes(n, 60_000)));
        world.run();
    }
    world.set_quota(&[2], 256 << 10);
    // Guardian 2 meets no other once it has closed, and is lost when the new device has its facts.
    world.only(&[]);
    let first = world.recover(NEW, &[2, 3, 4]);
    world.only(&[3, 4]);
    world.only(&[2, 3]);
    for _ in 0..8 {
        world.only(&[NEW, 2]);
        world.only(&[NEW, 3, 4]);
    }
    // With a third guardian, the first would end with a base from other closings.
    world.only(&[NEW, 3, 4]);
    world.run_for(600_000);
    assert_eq!((world.view(3).unwrap().epoch, world.done(NEW, first)), (1, false));

    let second = world.recover(SPARE[1], &[3, 4, 5]);
    world.only(&[SPARE[1], 3, 4, 5]);
    assert!(world.done(SPARE[1], second), "{:?}", world.operation(SPARE[1], second));
    assert_eq!(world.settled(SPARE[1], "diary"), [b"mine"]);
}

#[test]
fn uploads_that_await_their_commit_count_against_a_services_limit() {
    upload_two_films_to_a_small_service([0, 0], 1);
}

#[test]
fn uploads_to_two_relays_at_once_keep_to_twice_a_services_limit() {
    upload_two_films_to_a_small_service([0, 1], 2);
}

/// A twin takes all that another has taken, so each relay that phones dial may add its limit.
fn upload_two_films_to_a_small_service(relays: [usize; 2], limits: u64) {
    const TOTAL_BYTES: u64 = 400_000;
    let (mut world, owners) = (crate::cells::founded(), [OWNER, SPARE[0]]);
    world.found(owners[1], &[], &GUARDIANS, 0);
    world.only(&[&ROSTER[..], &owners[1..]].concat());
    world.only(&[]);
    for relay in crate::cells::TWINS {
        world.peers[relay].config.limits.total_bytes_max = TOTAL_BYTES;
        world.restart(relay);
    }
    for (owner, relay) in owners.into_iter().zip(relays) {
        world.peers[owner].prefers = Some(PHONES + relay);
        world.put(owner, "film", &bytes(1, 2_000_000));
    }
    world.run_for(5_000);
    world.only(&owners);
    let held_bytes = crate::cells::held_bytes(&world);
    assert!(held_bytes >= TOTAL_BYTES / 2, "it holds only {held_bytes} bytes");
    assert!(held_bytes <= limits * TOTAL_BYTES, "{held_bytes} bytes are over its limit");
}
