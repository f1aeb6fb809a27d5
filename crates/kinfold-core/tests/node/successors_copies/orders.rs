//! A copy never comes before the value that has replaced its original, in a read or in the history.

use super::*;

/// The history of `key`, which must be the same from page to page.
fn history(world: &mut World, key: &str) -> Vec<Vec<u8>> {
    let all = world.call(OWNER, |node| node.get(&key.into(), Scope::History)).unwrap();
    let mut after = None;
    for version in all.iter().map(Some).chain([None]) {
        let page = world.call(OWNER, |node| node.history(&key.into(), after, 1)).unwrap();
        assert_eq!(page.first(), version);
        after = version.map(|it| &it.save);
    }
    world.get(OWNER, key, Scope::History).unwrap()
}

/// The founder has copied `old`, and the second device has not joined.
fn with_a_copy(old: &[u8]) -> World {
    let mut world = World::new(0);
    world.put(OWNER, "pin", old);
    meet(&mut world, &ROSTER, &[]);
    found_alone(&mut world);
    world
}

#[test]
fn the_history_has_each_copy_once_and_in_its_place() {
    let mut world = with_a_copy(&[0]);
    for pin in 1..5 {
        world.put(SECOND, "pin", &[pin]);
        meet(&mut world, &[OWNER], &[SECOND]);
        succeed(&mut world);
        assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [[pin - 1]]);
        acknowledge_seconds(&mut world);
        succeed(&mut world);
        assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [[pin]]);
    }
    world.put(OWNER, "pin", &[5]);
    delete(&mut world, OWNER, "pin");
    assert_eq!(history(&mut world, "pin").concat(), [5, 4, 3, 2, 1, 0]);
}

#[test]
fn an_orphan_comes_after_what_shows_and_before_the_copy_that_it_had_replaced() {
    let mut world = with_a_copy(b"old");
    world.put(SECOND, "pin", b"new");
    meet(&mut world, &[OWNER], &[SECOND]);
    succeed(&mut world);
    assert_eq!(history(&mut world, "pin"), [b"old", b"new"]);
    [b"3rd", b"4th"].into_iter().for_each(|pin| _ = world.put(OWNER, "pin", pin));
    assert_eq!(history(&mut world, "pin"), [b"4th", b"3rd", b"new", b"old"]);
}

#[test]
fn an_acknowledged_value_under_a_pending_delete_comes_before_the_copy_that_it_had_replaced() {
    let mut world = with_a_copy(b"old");
    world.put(SECOND, "pin", b"new");
    acknowledge_seconds(&mut world);
    delete(&mut world, SECOND, "pin");
    meet(&mut world, &[OWNER], &[SECOND]);
    succeed(&mut world);
    assert_eq!(history(&mut world, "pin"), [b"new", b"old"]);
    [b"3rd", b"4th"].into_iter().for_each(|pin| _ = world.put(OWNER, "pin", pin));
    assert_eq!(history(&mut world, "pin"), [b"4th", b"3rd", b"new", b"old"]);
}

#[test]
fn a_sleepers_late_copy_of_a_replaced_value_stays_behind_it_in_the_history() {
    let mut world = World::new(0);
    world.put(OWNER, "pin", b"old");
    meet(&mut world, &ROSTER, &[]);
    world.put(OWNER, "pin", &bytes(1, 70_000));
    (0..20).for_each(|key| _ = world.put(SECOND, &key.to_string(), b"an ancestor"));
    succeed(&mut world);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND, OWNER]);
    let lengths = |world: &mut World| Vec::from_iter(history(world, "pin").iter().map(Vec::len));
    assert_eq!(lengths(&mut world), [70_000, 3]);
    world.put(OWNER, "pin", b"mistake");
    assert_eq!(lengths(&mut world), [7, 70_000, 3]);
}

#[test]
fn a_device_ends_a_copy_that_it_made_with_its_earlier_key() {
    let mut world = with_a_copy(b"old");
    world.propose(OWNER, Operation::ReplaceKey);
    wake(&mut world, &[OWNER]);
    world.put(SECOND, "pin", b"new");
    acknowledge_seconds(&mut world);
    succeed(&mut world);
    assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [b"new"]);
}
