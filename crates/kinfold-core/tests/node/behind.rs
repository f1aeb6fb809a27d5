//! A device that may hold less than it showed or wrote answers busy (R14).

mod keys;

use kinfold_core::memory::Snapshot;
use kinfold_core::*;

use crate::consent::{agree, say_second_yeses};
use crate::world::*;

const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];
const CATCHING_UP: Error = Error::Busy(Busy::CatchingUp);

fn put_back(world: &mut World, phone: usize, backup: &Snapshot) {
    world.only(&[]);
    world.peers[phone].disk.restore_data(backup);
    world.restart(phone);
}

fn try_put(world: &mut World, phone: usize, key: &str) -> Result<Head> {
    world.call(phone, |node| node.put(&key.into(), b"new"))
}

#[test]
fn an_old_folder_takes_no_save_until_it_has_asked_for_its_pending_ones() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let backup = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "note", b"pending");
    world.run();
    for _ in 0..2 {
        put_back(&mut world, OWNER, &backup);
        let Status { phase, pending_facts, lost_facts, .. } = world.status(OWNER);
        assert_eq!((phase, pending_facts, lost_facts), (Phase::CatchingUp, 1, 0));
        assert_eq!(world.call(OWNER, |node| node.delete(&"note".into())), Err(CATCHING_UP));
        assert_eq!(world.get(OWNER, "note", Scope::Latest), Err(CATCHING_UP));
        world.wake(&[OWNER]);
    }
    world.call(OWNER, |node| node.delete(&"note".into())).unwrap();
    world.only(&ROSTER);
    assert!(world.settled(SECOND, "note").is_empty());
}

#[test]
fn a_folder_from_before_a_removal_shows_no_roster_and_takes_no_save() {
    let mut world = World::new(1);
    let backup = world.peers[OWNER].disk.snapshot();
    world.only(&[OWNER]);
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.only(&GUARDIANS);
    world.wake(&[OWNER]);
    assert!(world.done(OWNER, removal));
    put_back(&mut world, OWNER, &backup);
    assert_eq!(try_put(&mut world, OWNER, "password"), Err(CATCHING_UP));
    assert_eq!(world.status(OWNER).epoch, None);
    world.only(&OTHERS);
    try_put(&mut world, OWNER, "password").unwrap();
}

#[test]
fn a_refetch_after_a_compaction_shows_no_value_from_before_the_one_that_went() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"first");
    world.run();
    let backup = world.peers[SECOND].disk.snapshot();
    world.put(OWNER, "note", b"second");
    world.run();
    assert_eq!(world.settled(SECOND, "note"), [b"second"]);
    world.only(&OTHERS);
    world.put(OWNER, "note", &bytes(1, 200_000));
    world.run();
    agree(&mut world, OWNER, Operation::Compact);
    [31, 7].into_iter().for_each(|days| crate::deletion::pass_days(&mut world, days, &OTHERS));
    say_second_yeses(&mut world);
    assert_eq!(world.get(OWNER, "note", Scope::History).unwrap().len(), 1);
    put_back(&mut world, SECOND, &backup);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    world.wake(&[SECOND]);
    assert_eq!(world.get(SECOND, "note", Scope::Settled), Err(CATCHING_UP));
    world.peers[SECOND].node.as_mut().unwrap().set_metered(false);
    world.only(&[]);
    world.wake(&[SECOND]);
    assert!(world.settled(SECOND, "note") == [bytes(1, 200_000)]);
}

#[test]
fn a_save_of_an_abandoned_draft_is_never_called_acknowledged() {
    let mut world = World::unfounded(1, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    let gone = world.put(OWNER, "first", b"in the draft");
    world.call(OWNER, Node::abandon_identity).unwrap();
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let kept = world.put(OWNER, "second", b"in the identity");
    world.only(&OTHERS);
    world.only(&[]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    assert_eq!(world.call(OWNER, |node| node.save_state(&gone)), Err(CATCHING_UP));
    assert!(world.acked(OWNER, kept));
}

#[test]
fn a_save_that_was_given_up_for_lost_undoes_no_later_one_when_it_turns_up() {
    let mut world = World::new(1);
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    for key in ["kept", "deleted", "edited", "edited twice"] {
        world.put(OWNER, key, b"old");
    }
    world.wake(&[OWNER, 2]);
    put_back(&mut world, OWNER, &backup);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.wake(&[OWNER]);
    assert_eq!(world.status(OWNER).lost_facts, 4);
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    world.put(OWNER, "edited", b"new");
    world.put(OWNER, "edited twice", b"new");
    world.only(&[OWNER, SECOND]);
    world.put(SECOND, "edited twice", b"newer");
    world.only(&ROSTER);
    world.run_for(60_000);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "kept"), [b"old"]);
        assert!(world.settled(phone, "deleted").is_empty());
        assert_eq!(world.settled(phone, "edited"), [b"new"]);
        assert_eq!(world.settled(phone, "edited twice"), [b"newer"]);
    }
}

#[test]
fn a_large_save_that_waits_for_an_unmetered_link_holds_up_no_small_one_and_is_not_lost() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let backup = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "kept", &bytes(1, 100_000));
    world.put(OWNER, "deleted", &bytes(2, 100_000));
    world.run();
    put_back(&mut world, OWNER, &backup);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    world.wake(&[OWNER]);
    world.only(&[]);
    world.restart(OWNER);
    let Status { phase, lost_facts, large_values_wait, .. } = world.status(OWNER);
    assert_eq!((phase, lost_facts, large_values_wait), (Phase::Active, 0, true));
    let first = world.call(OWNER, |node| node.put_if(&"kept".into(), b"new", &[]));
    assert_eq!(first, Err(CATCHING_UP));
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    world.only(&ROSTER);
    assert!(world.settled(OWNER, "kept") == [bytes(1, 100_000)]);
    assert!(world.settled(OWNER, "deleted").is_empty());
    assert_eq!(world.status(OWNER).pending_facts, 0);
}

#[test]
fn a_seat_has_logs_for_32_data_folders_or_for_16_with_large_values() {
    for (value_bytes, folders) in [(10, 32), (100_000, 16)] {
        let mut world = World::new(1);
        let saves_and_loses = |_: &usize| {
            let photo = bytes(1, value_bytes);
            let has_saved = try_put(&mut world, OWNER, "note").is_ok()
                && world.call(OWNER, |node| node.put(&"photo".into(), &photo)).is_ok();
            world.run();
            world.peers[OWNER].disk.wipe();
            world.restart(OWNER);
            world.only(&[OWNER, 2, 3, 4]);
            has_saved
        };
        assert_eq!((0..40).take_while(saves_and_loses).count(), folders);
    }
}

#[test]
fn a_conditional_save_replaces_no_lost_save_that_turns_up() {
    let mut world = World::new(1);
    let shown = ["edited", "deleted"].map(|key| world.put(OWNER, key, b"shown"));
    world.run();
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    for key in ["new", "edited", "deleted"] {
        world.put(OWNER, key, b"lost");
    }
    world.wake(&[OWNER, 2]);
    put_back(&mut world, OWNER, &backup);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.wake(&[OWNER]);
    assert_eq!(world.status(OWNER).lost_facts, 3);
    world.call(OWNER, |node| node.put_if(&"new".into(), b"mine", &[])).unwrap();
    world.call(OWNER, |node| node.put_if(&"edited".into(), b"mine", &shown[..1])).unwrap();
    world.call(OWNER, |node| node.delete_if(&"deleted".into(), &shown[1..])).unwrap();
    world.only(&ROSTER);
    world.run_for(60_000);
    for key in ["new", "edited"] {
        let mut values = world.settled(OWNER, key);
        values.sort();
        assert_eq!(values, [b"lost", b"mine"]);
    }
    assert_eq!(world.settled(OWNER, "deleted"), [b"lost"]);
}

#[test]
fn a_large_save_that_waits_is_not_reported_lost_however_many_logs_wait_too() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    for log in 0..17 {
        world.put(OWNER, &format!("photo {log}"), &bytes(log, 66_000));
        world.run();
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.only(&[OWNER, 2, 3, 4]);
    }
    world.only(&[]);
    world.peers[SECOND].metered = true;
    let backup = world.peers[SECOND].disk.snapshot();
    world.put(SECOND, "film", &bytes(1, 66_000));
    world.wake(&[SECOND]);
    put_back(&mut world, SECOND, &backup);
    world.wake(&[SECOND]);
    let Status { lost_facts, large_values_wait, .. } = world.status(SECOND);
    assert_eq!((lost_facts, large_values_wait), (0, true));
}

#[test]
fn a_device_keeps_room_for_its_own_large_saves_that_wait_for_an_unmetered_link() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 4 << 20);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 3_000_000));
    world.wake(&[OWNER, 2, 3, 4]);
    world.peers[OWNER].metered = true;
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    world.wake(&[OWNER]);
    let second = world.call(OWNER, |node| node.put(&"second".into(), &bytes(2, 2_500_000)));
    assert_eq!(second, Err(Error::Busy(Busy::CatchingUp)));
    let photo = world.put(OWNER, "photo", &bytes(3, 500_000));
    world.peers[OWNER].metered = false;
    world.restart(OWNER);
    world.only(&ROSTER);
    assert!(world.acked(OWNER, photo));
}

#[test]
fn a_save_that_only_a_dead_relay_has_is_awaited_for_half_a_minute_and_undoes_no_later_one() {
    for returns_in_time in [true, false] {
        let (mut world, relay) = (World::new(2), PHONES);
        world.put(OWNER, "note", b"acknowledged");
        world.run();
        world.only(&[OWNER]);
        world.set_online(relay + 1, false);
        world.put(OWNER, "film", &bytes(1, 3_000_000));
        world.run_for(2_000);
        world.only(&[]);
        world.set_online(relay + 1, false);
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.frames.clear();
        world.set_online(OWNER, true);
        while world.frames.iter().map(|(.., frame)| frame.len()).sum::<usize>() < 500_000 {
            world.run_frames(1);
        }
        world.set_online(relay, false);
        world.set_online(relay + 1, true);
        world.run_for(if returns_in_time { 5_000 } else { 25_000 });
        assert_eq!(try_put(&mut world, OWNER, "film"), Err(CATCHING_UP));

        world.set_online(relay, returns_in_time);
        world.run_for(20_000);
        assert_eq!(world.settled(OWNER, "note"), [b"acknowledged"]);
        assert_eq!(world.status(OWNER).lost_facts == 0, returns_in_time);
        try_put(&mut world, OWNER, "film").unwrap();
        world.set_online(relay, true);
        world.only(&ROSTER);
        world.run_for(120_000);
        assert_eq!(world.settled(SECOND, "film"), [b"new"]);
    }
}

/// Only the first relay has the owner's film, and it stays busy.
fn wiped_beside_a_busy_relay() -> (World, Head) {
    let (mut world, relay) = (World::new(2), PHONES);
    world.only(&[OWNER]);
    world.set_online(relay + 1, false);
    let film = world.put(OWNER, "film", &bytes(1, 3_000_000));
    world.run_for(2_000);
    world.only(&[]);
    world.set_online(relay + 1, true);
    world.peers[relay].config.limits.transfers_max = 0;
    world.restart(relay);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    (world, film)
}

#[test]
fn a_wiped_device_waits_two_minutes_for_the_busy_relay_with_its_last_save_and_names_it() {
    let (mut world, film) = wiped_beside_a_busy_relay();
    world.set_online(OWNER, true);
    world.run_for(110_000);
    assert_eq!(try_put(&mut world, OWNER, "note"), Err(CATCHING_UP));
    world.run_for(20_000);
    assert!(world.status(OWNER).why_outdated().is_some());
    try_put(&mut world, OWNER, "note").unwrap();
    world.run_for(3_600_000);
    assert_eq!(world.call(OWNER, |node| node.save_state(&film)), Ok(SaveState::Pending));
    let busy = Some(world.peers[PHONES].key);
    let shortfalls = world.call(OWNER, |node| Ok(node.outcome().shortfalls)).unwrap();
    let is_named =
        |it: &Shortfall| it.cause == Cause::Busy && it.peer.as_ref().map(|it| it.key) == busy;
    assert!(shortfalls.iter().any(is_named), "{shortfalls:?}");
}

#[test]
fn short_wakes_end_that_wait_too_and_the_save_comes_back_unless_it_is_replaced() {
    for is_replaced in [false, true] {
        let (mut world, _) = wiped_beside_a_busy_relay();
        for _ in 0..2 {
            assert_eq!(try_put(&mut world, OWNER, "note"), Err(CATCHING_UP));
            world.set_online(OWNER, true);
            world.run_for(5_000);
            world.set_online(OWNER, false);
            world.pass(3_600);
            world.restart(OWNER);
            if try_put(&mut world, OWNER, "note").is_ok() {
                break;
            }
        }
        let mut put_if = |key: &str| world.call(OWNER, |it| it.put_if(&key.into(), b"new", &[]));
        put_if("other").unwrap();
        assert_eq!(put_if("film"), Err(CATCHING_UP));
        is_replaced.then(|| try_put(&mut world, OWNER, "film").unwrap());

        world.peers[PHONES].config.limits.transfers_max = 4;
        world.restart(PHONES);
        world.only(&ROSTER);
        world.run_for(120_000);
        let film = if is_replaced { b"new".to_vec() } else { bytes(1, 3_000_000) };
        assert!(world.settled(SECOND, "film") == [film], "{is_replaced}");
        assert_eq!(world.settled(SECOND, "note"), [b"new"]);
    }
}

#[test]
fn that_wait_goes_on_while_short_wakes_bring_some_of_the_saves() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    for index in 0..70 {
        world.put(OWNER, &format!("note {index}"), &bytes(index, 60_000));
    }
    world.run_for(60_000);
    world.only(&[]);
    world.peers[OWNER].disk.wipe();
    world.weather.downlinks.insert(OWNER, (150_000, 0));
    for _ in 0..3 {
        world.restart(OWNER);
        world.set_online(OWNER, true);
        world.run_for(5_000);
        assert_eq!(world.status(OWNER).phase, Phase::CatchingUp);
        world.set_online(OWNER, false);
        world.run_for(30_000);
        world.pass(200);
    }
    world.only(&[OWNER]);
    world.run_for(60_000);
    assert_eq!(world.get(OWNER, "note 69", Scope::Latest).unwrap().len(), 1);
}
