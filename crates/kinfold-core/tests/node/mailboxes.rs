//! A relay that is short of disk keeps only what some member lacks.

use kinfold_core::{Cause, Contact, PeerKey};

use crate::world::*;

const RELAY: usize = PHONES;
const NEW: usize = SPARE[0];
/// The table of runs.
const SEGMENTS: u8 = 12;

/// Saves twelve photos through a relay that has room for about five.
fn pruned_world() -> World {
    let mut world = World::new(1);
    world.peers[RELAY].config.limits.total_bytes_max = 2_000_000;
    world.restart(RELAY);
    for n in 0..12 {
        world.only(&[]);
        let saves = [
            world.put(n % 2, &format!("photo-{n}"), &bytes(n as u8, 400_000)),
            world.put(n % 2, "note", &[n as u8]),
        ];
        world.wake(&[n % 2, 2, 3, 4, 5, 6, OWNER, SECOND]);
        assert!(saves.iter().all(|save| world.acked(n % 2, *save)), "photo {n}");
    }
    world.wake(&ROSTER);
    assert!(world.counters(RELAY).held_bytes < 1_100_000);
    world.peers[RELAY].config.limits.total_bytes_max = 8_000_000;
    world.restart(RELAY);
    world
}

fn assert_whole(world: &mut World, phone: usize) {
    for n in 0..12 {
        assert_eq!(world.settled(phone, &format!("photo-{n}")), [bytes(n, 400_000)]);
    }
    assert_eq!(world.settled(phone, "note"), [[11]]);
}

#[test]
fn a_wiped_device_is_refilled_through_a_pruned_mailbox() {
    let mut world = pruned_world();
    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.wake(&[SECOND, 2, SECOND]);
    assert_whole(&mut world, SECOND);
    world.only(&[]);
    world.wake(&ROSTER);
    assert!(world.counters(RELAY).held_bytes < 100_000, "it prunes again");
}

#[test]
fn a_fork_beside_forgotten_facts_does_not_have_a_mailbox_refilled_for_each_save() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"shared");
    let copy = world.peers[OWNER].disk.snapshot();
    world.only(&ROSTER);
    for n in 0..3 {
        world.put(OWNER, "note", &[n]);
        world.run();
    }
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&copy);
    world.restart(OWNER);
    world.put(OWNER, "note", b"fork");
    world.wake(&[OWNER]);
    world.peers[RELAY].config.limits.total_bytes_max = world.counters(RELAY).held_bytes * 4 / 3;
    world.restart(RELAY);
    let mut save = |value: u8| {
        let before = world.counters(RELAY).facts_stored;
        world.put(SECOND, "other", &[value]);
        (0..2).for_each(|_| world.wake(&[SECOND, 2, 3, 4, 5, 6, OWNER]));
        world.counters(RELAY).facts_stored - before
    };
    assert_eq!([0, 1, 2, 3].map(&mut save), [1; 4]);
}

/// The mailbox has let go of a photo that all hold but guardian 6, which has been away for 32 days.
fn pruned_past_a_guardian() -> World {
    let mut world = World::new(1);
    world.peers[RELAY].config.limits.total_bytes_max = 600_000;
    world.restart(RELAY);
    world.only(&[OWNER, SECOND, 2, 3, 4, 5]);
    world.put(OWNER, "photo", &bytes(1, 400_000));
    world.run();
    world.only(&[]);
    for _ in 0..2 {
        world.pass(16 * 24 * 3600);
        world.wake(&[OWNER, SECOND, 2, 3, 4, 5]);
    }
    assert!(world.counters(RELAY).held_bytes < 100_000);
    world
}

/// Why a wake of `phone` alone falls short.
fn causes(world: &mut World, phone: usize) -> Vec<Cause> {
    world.only(&[phone]);
    let outcome = world.call(phone, |node| Ok(node.outcome())).unwrap();
    world.only(&[]);
    assert!(outcome.is_over);
    outcome.shortfalls.iter().map(|it| it.cause).collect()
}

#[test]
fn a_guardian_that_was_long_away_has_not_caught_up_with_a_mailbox_that_let_its_facts_go() {
    let mut world = pruned_past_a_guardian();
    for _ in 0..2 {
        assert_eq!(causes(&mut world, 6), [Cause::Missing]);
    }
    world.wake(&[OWNER]);
    assert_eq!(causes(&mut world, 6), []);
    assert!(world.status(6).bytes > 400_000);
}

#[test]
fn a_metered_device_has_not_caught_up_while_a_newer_save_waits_for_a_refill() {
    let mut world = pruned_past_a_guardian();
    let save = world.put(OWNER, "photo", &bytes(2, 100_000));
    world.wake(&[OWNER, 2, 3, 4, 5, OWNER, 6]);
    assert!(world.acked(OWNER, save));
    let set_metered = |world: &mut World, metered| {
        let set = |node: &mut kinfold_core::Node| {
            node.set_metered(metered);
            Ok(())
        };
        world.call(SECOND, set).unwrap();
    };
    set_metered(&mut world, true);
    assert_eq!(causes(&mut world, SECOND), [Cause::Metered]);
    assert!(world.status(SECOND).large_values_wait);
    set_metered(&mut world, false);
    assert_eq!(causes(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "photo"), [bytes(2, 100_000)]);
}

#[test]
fn a_recovery_gets_everything_through_a_pruned_mailbox() {
    for together in [true, false] {
        let mut world = pruned_world();
        let recovery = world.recover(NEW, &[2, 3, 4]);
        if together {
            world.only(&[2, 3, 4, NEW]);
        } else {
            (0..5).for_each(|_| world.wake(&[2, 3, 4, NEW]));
        }
        assert!(world.done(NEW, recovery));
        assert_whole(&mut world, NEW);
    }
}

#[test]
fn a_pruned_relay_that_is_repaired_serves_no_empty_bodies() {
    let mut world = pruned_world();
    world.peers[RELAY].disk.rot(3).unwrap();
    world.scrub(RELAY);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.wake(&[SECOND, 2, SECOND]);
    assert_whole(&mut world, SECOND);
}

#[test]
fn phones_turn_to_each_other_when_their_mailboxes_are_full() {
    let mut world = World::new(1);
    world.peers[RELAY].config.limits.journal_bytes_max = 1_000;
    world.restart(RELAY);
    world.run_for(60_000);
    world.only(&[]);
    let save = world.put(OWNER, "photo", &bytes(1, 100_000));
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save) && world.counters(RELAY).facts_stored == 0);
}

#[test]
fn a_member_that_vanished_does_not_hold_up_a_refill() {
    let mut world = pruned_world();
    world.only(&[2, 3]);
    world.vanish(2);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.vanish(3);
    world.only(&[SECOND]);
    world.only(&[SECOND, 4]);
    world.run_for(10_000);
    assert_whole(&mut world, SECOND);
}

#[test]
fn the_loser_of_a_recovery_hears_of_it_though_its_mailbox_is_full() {
    let mut world = World::new(1);
    world.only(&GUARDIANS);
    let loser = world.recover(SPARE[0], &[2]);
    world.recover(SPARE[1], &[2, 3, 4]);
    world.run();
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = 0;
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(matches!(world.operation(SPARE[0], loser), kinfold_core::OperationState::Refused(_)));
}

#[test]
fn pending_facts_do_not_keep_an_acknowledged_one_out_of_a_mailbox() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 10_000);
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "acknowledged", &bytes(1, 9_000));
    world.run();
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    world.put(SECOND, "pending", &bytes(2, 9_000));
    world.wake(&[SECOND, 2, SECOND]);
    assert_eq!(world.settled(SECOND, "acknowledged"), [bytes(1, 9_000)]);
}

#[test]
fn a_mailbox_whose_clock_is_a_year_ahead_does_not_hold_up_a_recovery() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.put(OWNER, "note", b"new");
    world.run();
    world.propose(OWNER, kinfold_core::Operation::Compact);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    world.peers[RELAY].clock_s = 365 * 24 * 3600;
    world.put(OWNER, "other", b"wakes the mailbox");
    world.run();
    world.only(&[2, 3, 4]);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "note"), [b"new"]);
}

#[test]
fn a_recovery_goes_round_a_pruned_mailbox_that_has_no_room_to_be_refilled() {
    let mut world = pruned_world();
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = world.counters(RELAY).held_bytes + 100_000;
    world.restart(RELAY);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.only(&[2, 3, 4, NEW]);
    assert!(world.done(NEW, recovery));
    assert_whole(&mut world, NEW);
}

#[test]
fn a_recovery_goes_round_a_mailbox_whose_runs_are_refused() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    // The relay's one run ends with its signature.
    let mut store = world.peers[RELAY].disk.store();
    let table = |table| [&[0][..], &world.journal.0, &[0, 0, 0, 0, 1, table]].concat();
    let rows = store.scan(&table(SEGMENTS), &table(SEGMENTS + 1), 9).unwrap();
    let [(key, mut run)] = rows.try_into().unwrap();
    *run.last_mut().unwrap() ^= 1;
    store.put(&key, &run).and_then(|()| store.commit()).unwrap();
    world.restart(RELAY);

    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.only(&[NEW, 2, 3, 4]);
    assert!(world.counters(NEW).refused > 0 && world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [b"hello"]);
}

#[test]
fn a_guardian_that_fetches_from_one_mailbox_sends_each_three_frames_at_most() {
    let mut world = World::new(2);
    world.only(&[OWNER, 3]);
    let save = world.put(OWNER, "note", b"milk");
    world.run_for(5_000);
    world.only(&[]);
    world.frames.clear();
    world.set_online(2, true);
    world.run_for(10_000);
    let sent = |to| world.frames.iter().filter(|frame| (frame.0, frame.1) == (2, to)).count();
    assert!([PHONES, PHONES + 1].map(sent).iter().all(|frames| (1..=3).contains(frames)));
    world.wake(&[4, OWNER]);
    assert!(world.acked(OWNER, save));
}

/// A real relay has an entry in memory for each phone that it lists.
#[test]
fn a_relay_keeps_nothing_about_phones_that_left() {
    let mut world = World::new(1);
    crate::agreement::change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.run();
    let removal =
        world.propose(OWNER, kinfold_core::Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    assert!(world.done(OWNER, removal));
    world.only(&[]);
    let relay = world.peers[RELAY].relay.as_ref().unwrap();
    relay.mailboxes().forget(world.journal, kinfold_core::Time::default()).unwrap();
    assert_eq!(world.counters(RELAY).held_bytes, 0);
}

/// Two relays, of which the roster knows the first and the spare phones only the second.
fn on_other_relays() -> World {
    let mut world = World::unfounded(2, |_| {});
    for phone in 0..PHONES {
        let config = &mut world.peers[phone].config;
        config.relays.remove(usize::from(ROSTER.contains(&phone)));
        config.direct = kinfold_core::Direct::Never;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world
}

#[test]
fn a_new_device_on_other_relays_finds_those_of_its_identity() {
    let mut world = on_other_relays();
    let phone = world.enlist(OWNER, kinfold_core::Role::Device, &[NEW])[0];
    world.propose(OWNER, kinfold_core::Operation::AddDevice(phone));
    world.only(&[&ROSTER[..], &[NEW]].concat());
    world.restart(NEW);
    let save = world.put(NEW, "note", b"hello");
    world.run();
    assert!(world.acked(NEW, save));
}

#[test]
fn a_recovering_phone_on_other_relays_finds_those_of_its_identity() {
    let mut world = on_other_relays();
    let recovery = world.recover(NEW, &GUARDIANS[..3]);
    world.only(&[&GUARDIANS[..], &[NEW]].concat());
    assert!(world.done(NEW, recovery));
}

#[test]
fn a_phone_whose_listed_relays_are_gone_turns_to_those_of_its_app() {
    let mut world = World::new(2);
    world.set_online(RELAY, false);
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        config.spare_relays = config.relays.split_off(1);
        config.direct = kinfold_core::Direct::Never;
        world.restart(phone);
    }
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[&[OWNER], &GUARDIANS[..], &[OWNER]].concat());
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_guardian_on_other_relays_keeps_those_of_its_ward_through_an_outage() {
    let mut world = World::unfounded(2, |_| {});
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        config.relays.remove(usize::from(![2, 3].contains(&phone)));
        config.direct = kinfold_core::Direct::Never;
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&[]);
    // Guardian 2 copies this to its app's relay, where guardian 3 finds it during the outage.
    world.put(OWNER, "note", b"old");
    world.wake(&[OWNER, 2]);
    world.set_online(RELAY, false);
    world.wake(&[3]);
    world.only(&[]);
    world.set_online(RELAY, true);
    let save = world.put(OWNER, "note", b"new");
    world.wake(&[OWNER, 3, 4, 5, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn relays_that_are_gone_do_not_crowd_a_guardians_own_out_of_its_recovery_link() {
    let mut world = World::new(2);
    world.only(&[]);
    for first in [100, 102] {
        let gone = |key| Contact { key: PeerKey([key; 32]), address: Some("gone:1".into()) };
        world.peers[SECOND].config.relays = vec![gone(first), gone(first + 1)];
        world.restart(SECOND);
        world.enlist(SECOND, kinfold_core::Role::Guardian, &[2]);
    }
    world.peers[NEW].config.relays.clear();
    world.peers[NEW].config.direct = kinfold_core::Direct::Never;
    world.restart(NEW);
    let recovery = world.recover(NEW, &GUARDIANS[..3]);
    world.only(&[&GUARDIANS[..], &[NEW]].concat());
    assert!(world.done(NEW, recovery));
}

#[test]
fn a_phone_that_loses_the_link_it_listens_on_amid_a_question_listens_on_the_other() {
    for (lost, other) in [(PHONES, PHONES + 1), (PHONES + 1, PHONES)] {
        let mut world = World::new(2);
        world.only(&[OWNER, SECOND]);
        world.pause(other);
        crate::cells::phones::sync(&mut world, SECOND);
        world.run_for(100);
        world.set_online(lost, false);
        world.run_for(10);
        world.resume(other);
        world.run_for(100);
        let save = world.put(OWNER, "note", b"hello");
        world.run_for(100);
        assert!(world.fact_ids(SECOND).contains(&save.fact), "without relay {lost}");
    }
}
