//! A phone says what it knows, and no more.

use kinfold_core::*;

use crate::consent::causes;
use crate::world::*;

/// The names that are pending, each with how many versions it shows, in pages of `count`.
pub fn pending(world: &mut World, count: usize) -> (Vec<(String, usize)>, usize) {
    let (mut all, mut after, mut pages) = (Vec::new(), None, 0);
    loop {
        let list = |node: &mut Node| {
            node.list_pending(&Key::new("", "note"), after.as_deref(), count, Scope::Latest)
        };
        let (entries, next) = world.call(OWNER, list).unwrap();
        all.extend(entries.into_iter().map(|it| (it.key.name, it.versions.len())));
        (after, pages) = (next, pages + 1);
        if after.is_none() {
            return (all, pages);
        }
    }
}

#[test]
fn a_pending_delete_is_listed_whether_or_not_its_value_is_known_to_be_acknowledged() {
    let mut world = World::new(1);
    for index in 0..100 {
        world.put(OWNER, &format!("note{index}"), b"old");
    }
    world.run();
    world.only(&[]);
    for name in ["note7", "note-new", "other"] {
        world.put(OWNER, name, b"new");
    }
    for name in ["note5", "note-new"] {
        world.call(OWNER, |node| node.delete(&Key::new("", name))).unwrap();
    }
    let expected =
        Vec::from([("note-new", 0), ("note5", 0), ("note7", 1)].map(|(a, b)| (a.into(), b)));
    assert_eq!(pending(&mut world, 2), (expected.clone(), 2), "it looks only at what is pending");
    // Half of all facts are pending, so it walks the index.
    for _ in 0..100 {
        world.put(OWNER, "note7", b"newer");
    }
    assert_eq!(pending(&mut world, 2), (expected, 51));
    world.only(&ROSTER);
    assert_eq!(pending(&mut world, 2), (Vec::new(), 1));
}

#[test]
fn a_pending_delete_is_listed_beside_another_devices_acknowledged_edit() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"first");
    world.run();
    world.only(&[&GUARDIANS[..], &[SECOND]].concat());
    world.put(SECOND, "note", b"edit");
    world.run();
    world.only(&[]);
    world.call(OWNER, |node| node.delete(&"note".into())).unwrap();
    world.only(&[OWNER]);
    assert_eq!(pending(&mut world, 2).0, [("note".into(), 1)]);
}

#[test]
fn a_draft_with_saves_has_not_caught_up() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    assert_eq!(causes(&mut world, OWNER), []);
    world.put(OWNER, "note", b"here alone");
    assert_eq!(causes(&mut world, OWNER), [Cause::Draft]);
    assert!(world.call(OWNER, |node| Ok(node.outcome().is_over)).unwrap());
}

#[test]
fn a_phone_that_is_only_invited_waits_for_a_seat() {
    let mut world = World::new(1);
    world.enlist(OWNER, Role::Device, &SPARE[..1]);
    world.run();
    assert_eq!(world.get(SPARE[0], "note", Scope::Latest), Err(Error::Busy(Busy::Invited)));
}

#[test]
fn health_names_a_guardian_whose_file_system_would_miss_a_copy_while_that_is_so() {
    let mut world = World::new(1);
    for is_blind in [true, false] {
        world.peers[4].disk.set_blind(is_blind);
        world.call(OWNER, Node::check_health).unwrap();
        world.run();
        let guardians = world.call(SECOND, Node::health).unwrap().guardians.into_iter();
        let named = Vec::from_iter(guardians.filter(|it| it.misses_copies).map(|it| it.phone));
        assert_eq!(named, Vec::from_iter(is_blind.then_some(world.peers[4].key)));
    }
}
