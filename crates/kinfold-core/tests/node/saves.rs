//! The main job: saves, their acknowledgement and what reads show.

use kinfold_core::*;

use crate::world::*;

#[test]
fn a_save_is_acknowledged_though_no_two_phones_meet() {
    let mut world = World::new(2);
    world.only(&[]);
    let (note, photo) =
        (world.put(OWNER, "note", b"hello"), world.put(OWNER, "photo", &bytes(1, 3_000_000)));
    world.wake(&[OWNER, 2, 3, OWNER]);
    assert!(!world.acked(OWNER, note) && !world.acked(OWNER, photo));
    assert!(world.settled(OWNER, "note").is_empty());
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"hello"]);

    world.wake(&[4, OWNER]);
    assert!(world.acked(OWNER, note) && world.acked(OWNER, photo));
    world.wake(&[SECOND]);
    assert_eq!(world.settled(SECOND, "photo"), [bytes(1, 3_000_000)]);
    world.only(&ROSTER);
    world.assert_equal(&ROSTER);
}

#[test]
fn a_save_that_a_device_has_yet_to_fetch_is_not_lost() {
    let mut world = World::new(2);
    world.only(&[]);
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert_eq!(world.call(SECOND, |node| node.save_state(&save)), Ok(SaveState::Pending));
    world.wake(&[SECOND]);
    assert!(world.acked(SECOND, save));
}

#[test]
fn without_relays_phones_carry_facts_and_receipts_for_each_other() {
    let mut world = World::new(0);
    world.only(&[]);
    let save = world.put(OWNER, "note", b"hello");
    for pair in [[OWNER, 2], [2, 3], [3, 4], [4, SECOND], [SECOND, OWNER]] {
        assert!(!world.acked(OWNER, save));
        world.only(&pair);
    }
    assert!(world.acked(OWNER, save));
}

#[test]
fn phones_turn_to_each_other_when_the_relays_are_down() {
    let mut world = World::new(2);
    (PHONES..PHONES + 2).for_each(|relay| world.set_online(relay, false));
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(world.acked(OWNER, save));
}

#[test]
fn concurrent_puts_are_kept_in_one_order_and_survive_a_concurrent_delete() {
    let mut world = World::new(2);
    world.put(OWNER, "gone", b"old");
    world.run();
    world.only(&[]);
    world.put(OWNER, "both", b"a");
    world.put(SECOND, "both", &bytes(2, 100_000));
    world.call(OWNER, |node| node.delete(&"gone".into())).unwrap();
    world.put(SECOND, "gone", b"new");
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "both").len(), 2);
    assert_eq!(world.settled(OWNER, "both"), world.settled(SECOND, "both"));
    assert_eq!(world.settled(OWNER, "gone"), [b"new"]);

    world.put(OWNER, "both", b"merged");
    world.run();
    assert_eq!(world.settled(SECOND, "both"), [b"merged"]);
}

#[test]
fn the_settled_value_shows_under_many_pending_ones() {
    let mut world = World::new(2);
    world.put(OWNER, "hot", b"settled");
    world.run();
    world.only(&[]);
    for n in 0..50 {
        world.put(OWNER, "hot", &[n]);
    }
    assert_eq!(world.settled(OWNER, "hot"), [b"settled"]);
    assert_eq!(world.get(OWNER, "hot", Scope::Latest).unwrap(), [[49]]);
}

#[test]
fn values_of_every_length_round_trip_and_contexts_are_apart() {
    let mut world = World::new(1);
    let chunk = limits::CHUNK_BYTES;
    let lengths = [0, 1, chunk - 1, chunk, chunk + 1, 2 * chunk, 5 * chunk + 7];
    for length in lengths {
        let key = Key::new("sizes", format!("{length:07}"));
        world.call(OWNER, |node| node.put(&key, &bytes(3, length))).unwrap();
    }
    world.put(OWNER, "0000001", b"another context");
    world.run();
    let list = |after: Option<&'static str>, count| {
        move |node: &mut Node| node.list("sizes", "0", after, count, Scope::Settled)
    };
    let entries = world.call(SECOND, list(None, 100)).unwrap();
    assert_eq!(entries.len(), lengths.len());
    for (entry, length) in entries.iter().zip(lengths) {
        assert_eq!(
            world.call(SECOND, |node| node.read(&entry.versions[0])).unwrap(),
            bytes(3, length)
        );
    }
    assert_eq!(world.call(SECOND, list(Some("0000001"), 2)).unwrap(), entries[2..4]);
    assert_eq!(world.call(SECOND, Node::contexts).unwrap(), ["", "sizes"]);
}

#[test]
fn saves_made_before_the_genesis_are_kept_and_acknowledged() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    let save = world.put(OWNER, "early", b"bird");
    world.restart(OWNER);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save));
    assert_eq!(world.settled(SECOND, "early"), [b"bird"]);
}

#[test]
fn on_a_metered_link_a_photo_waits_and_a_later_note_does_not() {
    let mut world = World::new(2);
    let meter = |metered| {
        move |node: &mut Node| {
            node.set_metered(metered);
            Ok(())
        }
    };
    world.call(OWNER, meter(true)).unwrap();
    let (photo, note) =
        (world.put(OWNER, "photo", &bytes(4, 500_000)), world.put(OWNER, "note", b"hi"));
    world.run();
    assert!(world.acked(OWNER, note) && !world.acked(OWNER, photo));
    world.call(OWNER, meter(false)).unwrap();
    world.run();
    assert!(world.acked(OWNER, photo));
}

#[test]
fn holders_see_no_key_name_or_value() {
    let mut world = World::new(2);
    world.put(OWNER, "secret-name", b"secret-value");
    world.run();
    let has = |bytes: &[u8]| bytes.windows(7).any(|window| window == b"secret-");
    assert!(!world.frames.iter().any(|(_, _, frame)| has(frame)));
    for holder in GUARDIANS.into_iter().chain([PHONES, PHONES + 1]) {
        assert!(
            !world.peers[holder].disk.snapshot().rows().any(|(key, value)| has(key) || has(value))
        );
    }
}

#[test]
fn a_device_syncs_the_save_of_another_only_when_it_shows_it() {
    let mut world = World::new(2);
    world.only(&[OWNER, SECOND]);
    world.run_for(20_000);
    let before = world.counters(SECOND);
    world.put(OWNER, "note", b"hello");
    world.run();
    assert_eq!(world.counters(SECOND).facts_stored, before.facts_stored + 1);
    assert_eq!(world.counters(SECOND).store_commits, before.store_commits);

    for _ in 0..2 {
        assert_eq!(world.get(SECOND, "note", Scope::Latest), Ok(vec![b"hello".to_vec()]));
        world.peers[SECOND].online = false;
        world.restart(SECOND);
    }
}

#[test]
fn a_device_hears_at_once_of_the_receipt_that_completes_a_quorum_and_of_others_later() {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    let before = world.counters(OWNER).statements_stored;
    for (guardian, heard) in [(2, 0), (3, 0), (4, 3), (5, 3)] {
        world.set_online(guardian, true);
        world.run_for(0);
        assert_eq!(world.counters(OWNER).statements_stored - before, heard);
    }
    assert!(world.acked(OWNER, save));
    world.run_for(1_000);
    assert_eq!(world.counters(OWNER).statements_stored - before, 4);
}

#[test]
fn a_save_that_was_confirmed_leaves_no_timer_to_wake_the_phone() {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    world.run_for(60_000);
    world.put(OWNER, "note", b"hello");
    world.run();
    let next_ms = world.call(OWNER, |node| Ok(node.next_timer())).unwrap();
    assert!(next_ms.is_none_or(|at_ms| at_ms > world.now_ms() + 3_600_000), "{next_ms:?}");
}

#[test]
fn an_idle_wake_writes_nothing_and_takes_one_round_trip() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    world.restart(2);
    world.frames.clear();
    world.wake(&[2]);
    assert_eq!(world.frames.len(), 4, "one frame to each relay and one back");
    assert_eq!((world.counters(2).store_commits, world.counters(2).vault_writes), (0, 0));
    assert!(world.peers[2].node.as_ref().is_some_and(|node| node.is_idle() && node.is_caught_up()));
}
