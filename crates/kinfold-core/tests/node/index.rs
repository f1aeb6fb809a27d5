//! A device indexes a long fetch in batches, and no read or save can tell.

use kinfold_core::*;

use crate::world::*;

const KEYS: u64 = 7_000;

/// The owner writes each key three times while the guardians sleep. The second device has fetched
/// only the start of that, and is still online.
fn fetching() -> (World, u64) {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let put = |node: &mut Node, fact: u64| {
        node.put(&Key::new("", (fact % KEYS).to_string()), &fact.to_le_bytes()).map(drop)
    };
    world.call(OWNER, |node| (0..3 * KEYS).try_for_each(|fact| put(node, fact))).unwrap();
    world.run();
    let before = world.status(SECOND).facts;
    world.set_online(SECOND, true);
    while world.status(SECOND).facts < before + KEYS + 10 {
        world.run_frames(1);
    }
    let held = world.status(SECOND).facts - before;
    assert!(held < 2 * KEYS, "{held}");
    (world, held)
}

#[test]
fn a_read_during_a_long_fetch_sees_all_that_is_held() {
    let (mut world, held) = fetching();
    let last = (held - 1).to_le_bytes();
    let key = ((held - 1) % KEYS).to_string();
    assert_eq!(world.get(SECOND, &key, Scope::Latest).unwrap(), [last]);
    world.only(&ROSTER);
    assert_eq!(world.settled(SECOND, "5"), [(2 * KEYS + 5).to_le_bytes()]);
}

#[test]
fn a_fetch_that_is_cut_still_reports_its_changes() {
    let (mut world, _) = fetching();
    world.peers[SECOND].events.clear();
    world.set_online(SECOND, false);
    assert!(world.peers[SECOND].events.contains(&Event::Changed(None)));
}

#[test]
fn a_batch_keeps_the_writes_that_it_replaces() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    world.put(OWNER, "note", b"first");
    world.put(OWNER, "note", b"settled");
    world.run();
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"pending");
    world.only(&[OWNER, SECOND]);
    assert_eq!(world.settled(SECOND, "note"), [b"settled"]);
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_long_fetch_is_synced_in_time_and_not_for_each_frame() {
    let (mut world, _) = fetching();
    let (held, before) = (world.status(SECOND).facts, world.counters(SECOND));
    while world.counters(SECOND).facts_stored < before.facts_stored + 5000 {
        world.run_frames(1);
    }
    let after = world.counters(SECOND);
    assert_eq!(after.store_commits, before.store_commits);

    let later_us = world.now_us() + 250_000;
    world.skip_to(later_us);
    world.call(SECOND, |_| Ok(())).unwrap();
    world.restart(SECOND);
    assert_eq!(world.status(SECOND).facts, held + after.facts_stored - before.facts_stored);
}

#[test]
fn what_a_read_showed_during_a_long_fetch_survives_a_crash() {
    let (mut world, held) = fetching();
    let key = ((held - 1) % KEYS).to_string();
    let shown = world.get(SECOND, &key, Scope::Latest).unwrap();
    world.restart(SECOND);
    assert_eq!(world.get(SECOND, &key, Scope::Latest).unwrap(), shown);
}

#[test]
fn names_that_start_alike_are_kept_apart_and_listed_in_order() {
    let mut world = World::new(1);
    let names = ["a", "a\0", "a\0\0", "a\0b", "a\u{1}", "ab", "b", "é", "\u{10ffff}"];
    let contexts = ["", "a", "a\u{1}", "\u{10ffff}"];
    for round in 0..3 {
        for (context, name) in contexts.into_iter().flat_map(|c| names.map(|name| (c, name))) {
            let value = format!("{context} {name} {round}");
            world.call(OWNER, |node| node.put(&Key::new(context, name), value.as_bytes())).unwrap();
        }
    }
    world.run();
    let device = world.peers[SECOND].node.as_mut().unwrap();
    assert_eq!(device.contexts().unwrap(), contexts);
    for (context, prefix) in contexts.into_iter().flat_map(|c| ["", "a", "a\0"].map(|p| (c, p))) {
        for after in names.map(Some).into_iter().chain([None, Some(""), Some("aa")]) {
            let listed = device.list(context, prefix, after, usize::MAX, Scope::History).unwrap();
            let expected =
                names.iter().filter(|name| name.starts_with(prefix) && Some(**name) > after);
            assert!(listed.iter().map(|entry| &entry.key.name).eq(expected));
            for Entry { key, versions, .. } in listed {
                let values: Vec<_> = versions.iter().map(|v| device.read(v).unwrap()).collect();
                let saved = [2, 1, 0].map(|round| format!("{context} {} {round}", key.name));
                assert_eq!(values, saved.map(String::into_bytes));
            }
        }
    }
}

#[test]
fn a_key_that_was_written_very_often_shows_its_last_value_after_one_fetch() {
    const WRITES: u64 = 25_000;
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    let put =
        |node: &mut Node, fact: u64| node.put(&"counter".into(), &fact.to_le_bytes()).map(drop);
    world.call(OWNER, |node| (0..=WRITES).try_for_each(|fact| put(node, fact))).unwrap();
    world.run();
    world.only(&ROSTER);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "counter"), [WRITES.to_le_bytes()]);
    }
}

#[test]
fn no_row_shows_a_name_even_in_the_middle_of_a_long_fetch() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let key = |fact: u64| Key::new("zebra", format!("{fact}{}", "zebra".repeat(40)));
    let put = |node: &mut Node, fact| node.put(&key(fact % KEYS), b"zebra").map(drop);
    world.call(OWNER, |node| (0..2 * KEYS).try_for_each(|fact| put(node, fact))).unwrap();
    world.run();
    world.set_online(SECOND, true);
    while world.status(SECOND).facts < KEYS {
        world.run_frames(1);
    }
    // Under any shift of the bytes, a name keeps the steps between its letters.
    let steps =
        |text: &[u8]| text.windows(2).map(|it| it[1].wrapping_sub(it[0])).collect::<Vec<_>>();
    let name = steps(b"zebrazebra");
    for phone in [OWNER, SECOND] {
        for (key, value) in world.peers[phone].disk.snapshot().rows() {
            assert!(!steps(&[key, value].concat()).windows(name.len()).any(|it| it == name));
        }
    }
}
