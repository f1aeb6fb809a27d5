//! A copy never comes before the value that has replaced its original, in a read or in the history.

use super::marks::is_refused;
use super::*;

/// The founder has copied `values` to a successor, which the second device has not joined.
fn with_copies(values: &[(&str, &[u8])]) -> World {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = 1_000_000);
    values.iter().for_each(|(key, value)| _ = world.put(OWNER, key, value));
    meet(&mut world, &ROSTER);
    succeed(&mut world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(&mut world, &[OWNER]);
    world
}

fn meet(world: &mut World, phones: &[usize]) {
    world.only(phones);
    world.run_for(60_000);
    world.only(&[]);
}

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

#[test]
fn a_nearly_full_successor_takes_back_the_copies_of_small_values() {
    let film = bytes(1, 900_000);
    let mut world = with_copies(&[("film", &film), ("pin", b"old"), ("secret", b"gone")]);
    delete(&mut world, SECOND, "secret");
    for pin in 0..10 {
        world.put(SECOND, "pin", &[pin]);
        meet(&mut world, &[OWNER, SECOND]);
        succeed(&mut world);
        assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [[pin]]);
    }
    assert!(world.get(OWNER, "secret", Scope::Latest).unwrap().is_empty());
}

#[test]
fn a_pass_with_no_room_to_take_back_a_replaced_copy_copies_the_rest_and_fails() {
    let film = bytes(1, 400_000);
    let mut world = with_copies(&[("film", &film), ("pin", b"old")]);
    ["film", "pin"].into_iter().for_each(|key| _ = world.put(SECOND, key, b"new"));
    meet(&mut world, &[OWNER, SECOND]);
    for _ in 0..2 {
        assert!(is_refused(world.call(OWNER, |node| node.succeed(false).map(drop))));
        wake(&mut world, &[OWNER]);
        assert!(is_refused(world.call(OWNER, |node| node.abandon_former(false))));
        assert!(world.settled(OWNER, "film") == [&film[..]]);
        assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    }
    delete(&mut world, OWNER, "film");
    succeed(&mut world);
    wake(&mut world, &[OWNER]);
    world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    assert_eq!(world.settled(OWNER, "film"), [b"new"]);
}

#[test]
fn a_value_that_is_set_aside_comes_before_the_copy_that_it_had_replaced() {
    let mut world = with_copies(&[("pin", b"old")]);
    world.put(SECOND, "pin", b"new");
    meet(&mut world, &[&GUARDIANS[..], &[SECOND]].concat());
    delete(&mut world, SECOND, "pin");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert_eq!(history(&mut world, "pin"), [b"new", b"old"]);
    [b"3rd", b"4th"].into_iter().for_each(|pin| _ = world.put(OWNER, "pin", pin));
    assert_eq!(history(&mut world, "pin"), [b"4th", b"3rd", b"new", b"old"]);
}

#[test]
fn a_sleepers_late_copy_of_a_replaced_value_is_not_the_latest_in_the_history() {
    let mut world = World::new(0);
    world.put(OWNER, "pin", b"old");
    meet(&mut world, &ROSTER);
    world.put(OWNER, "pin", &bytes(1, 70_000));
    (0..20).for_each(|key| _ = world.put(SECOND, &key.to_string(), b"an ancestor"));
    succeed(&mut world);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(Vec::from_iter(history(&mut world, "pin").iter().map(Vec::len)), [70_000, 3]);
}

#[test]
fn a_device_takes_back_a_copy_that_it_made_with_its_earlier_key() {
    let mut world = with_copies(&[("pin", b"old")]);
    world.propose(OWNER, Operation::ReplaceKey);
    wake(&mut world, &[OWNER]);
    world.put(SECOND, "pin", b"new");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [b"new"]);
}
