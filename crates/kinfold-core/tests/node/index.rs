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
