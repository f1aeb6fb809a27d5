//! A copy never comes before the value that has replaced its original, in a read or in the history.

use super::marks::is_refused;
use super::*;

const THIRD: usize = SPARE[5];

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
fn taking_back_a_copy_leaves_room_for_the_new_values() {
    let (mut world, wedding) = (with_copies(&[("film", &bytes(1, 310_000))]), bytes(2, 410_000));
    delete(&mut world, SECOND, "film");
    world.put(SECOND, "wedding", &wedding);
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert!(world.get(OWNER, "wedding", Scope::Latest).unwrap() == [wedding]);
}

#[test]
fn a_pass_with_nothing_to_copy_is_not_refused_for_want_of_room() {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = 1_000_000);
    world.only(&[]);
    world.put(SECOND, "film", &bytes(1, 350_000));
    meet(&mut world, &[&GUARDIANS[..], &[SECOND]].concat());
    world.put(OWNER, "film", b"rival");
    meet(&mut world, &[&GUARDIANS[..], &[OWNER]].concat());
    delete(&mut world, SECOND, "film");
    succeed(&mut world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(&mut world, &[OWNER]);
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert!(world.get(OWNER, "film", Scope::Latest).unwrap().contains(&b"rival".into()));
}

#[test]
#[should_panic = "a deleted film shows"]
fn known_issue_a_successor_takes_back_a_deleted_copy_that_fills_a_third_of_it() {
    let mut world = with_copies(&[("film", &bytes(1, 400_000))]);
    delete(&mut world, SECOND, "film");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert!(world.get(OWNER, "film", Scope::Latest).unwrap().is_empty(), "a deleted film shows");
}

#[test]
#[should_panic = "no room to set"]
fn known_issue_a_successor_copies_the_edit_of_a_value_that_fills_a_third_of_it() {
    let mut world = with_copies(&[("film", &bytes(1, 400_000))]);
    world.put(SECOND, "film", b"new");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
}

#[test]
fn small_copies_are_taken_back_however_much_is_in_doubt() {
    for film_bytes in [350_000, 520_000, 900_000] {
        let mut world = with_copies(&[("pin", b"old"), ("secret", b"gone")]);
        world.put(SECOND, "film", &bytes(1, film_bytes));
        meet(&mut world, &[&GUARDIANS[..], &[SECOND]].concat());
        ["film", "secret"].into_iter().for_each(|key| delete(&mut world, SECOND, key));
        world.put(SECOND, "pin", b"new");
        meet(&mut world, &[OWNER, SECOND]);
        succeed(&mut world);
        assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [b"new"]);
        assert!(world.get(OWNER, "secret", Scope::Latest).unwrap().is_empty());
        assert!(history(&mut world, "film") == [bytes(1, film_bytes)]);
    }
}

/// The founder has done `work` and copied `old`. The second device then joins, having heard a third one's pending edit.
fn join_with_anothers_edit(old: &[u8], work: impl FnOnce(&mut World)) -> World {
    let mut world = World::unfounded(0, |limits| limits.journal_bytes_max = 1_000_000);
    world.journal = world.found(OWNER, &[SECOND, THIRD], &GUARDIANS, 0);
    world.put(OWNER, "pin", old);
    meet(&mut world, &[&ROSTER[..], &[THIRD]].concat());
    work(&mut world);
    succeed(&mut world);
    world.put(THIRD, "pin", b"new");
    meet(&mut world, &[SECOND, THIRD]);
    join(&mut world);
    world
}

#[test]
fn a_joiner_that_copies_anothers_edit_takes_back_the_founders_copy() {
    let mut world = join_with_anothers_edit(b"old", |_| {});
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    assert_eq!(orphans(&mut world, OWNER).len(), 1);
    assert_eq!(history(&mut world, "pin"), [b"new", b"old"]);
}

#[test]
#[should_panic = "the old copy shows"]
fn known_issue_a_joiner_that_has_missed_a_commit_takes_back_the_founders_copy() {
    let mut world = join_with_anothers_edit(b"old", |world| {
        world.propose(OWNER, Operation::Rotate);
        meet(world, &[&GUARDIANS[..], &[OWNER]].concat());
    });
    assert_eq!(world.settled(OWNER, "pin"), [b"new"], "the old copy shows");
}

#[test]
fn a_joiner_with_no_room_for_that_keeps_the_former_identity_and_copies_no_more_unasked() {
    let mut world = join_with_anothers_edit(&bytes(1, 400_000), |_| {});
    world.put(THIRD, "later", b"maybe a thief's");
    meet(&mut world, &[SECOND, THIRD]);
    wake(&mut world, &[SECOND, OWNER]);
    assert!(world.settled(OWNER, "pin") == [bytes(1, 400_000)]);
    assert!(world.settled(OWNER, "later").is_empty());
    assert!(is_refused(world.call(SECOND, |node| node.abandon_former(false))));
}

/// The founder takes a copy back, and loses its data folder once only the old value has left it.
fn lose_an_edit_after_setting_aside() -> World {
    let mut world = with_copies(&[("pin", b"old")]);
    world.put(SECOND, "pin", &bytes(1, 300_000));
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    wake(&mut world, &[OWNER]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    wake(&mut world, &[OWNER]);
    meet(&mut world, &[OWNER, SECOND]);
    assert_eq!(world.settled(OWNER, "pin"), [b"old"]);
    assert_eq!(orphans(&mut world, OWNER).len(), 1);
    world
}

#[test]
fn a_device_takes_back_a_copy_whose_value_it_had_set_aside_with_a_lost_data_folder() {
    let mut world = lose_an_edit_after_setting_aside();
    succeed(&mut world);
    assert!(world.get(OWNER, "pin", Scope::Latest).unwrap() == [bytes(1, 300_000)]);
}

#[test]
#[should_panic = "the old copy shows"]
fn known_issue_a_device_takes_back_a_copy_whose_orphan_the_owner_has_discarded() {
    let mut world = lose_an_edit_after_setting_aside();
    let old = orphans(&mut world, OWNER).remove(0);
    world.call(OWNER, |node| node.discard_orphan(&old)).unwrap();
    succeed(&mut world);
    assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap().len(), 1, "the old copy shows");
}

#[test]
fn a_second_successor_takes_back_a_copy_though_its_key_has_a_value_in_doubt() {
    let mut world = join_with_anothers_edit(b"old", |_| {});
    world.call(OWNER, |node| node.abandon_former(true)).unwrap();
    succeed(&mut world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(&mut world, &[OWNER]);
    world.put(SECOND, "pin", b"3rd");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    wake(&mut world, &[OWNER]);
    assert_eq!(world.settled(OWNER, "pin"), [b"3rd"]);
    assert_eq!(orphans(&mut world, OWNER).len(), 2);
}

#[test]
fn the_history_has_each_value_that_was_taken_back_once_and_in_its_place() {
    let mut world = with_copies(&[("pin", &[0])]);
    for pin in 1..5 {
        world.put(SECOND, "pin", &[pin]);
        meet(&mut world, &[OWNER, SECOND]);
        succeed(&mut world);
    }
    delete(&mut world, OWNER, "pin");
    assert_eq!(history(&mut world, "pin").concat(), [4, 3, 2, 1, 0]);
}

#[test]
#[should_panic = "the older value is first"]
fn known_issue_a_value_that_is_set_aside_comes_before_the_copy_that_it_had_replaced() {
    let mut world = with_copies(&[("pin", b"old")]);
    world.put(SECOND, "pin", b"new");
    meet(&mut world, &[&GUARDIANS[..], &[SECOND]].concat());
    delete(&mut world, SECOND, "pin");
    meet(&mut world, &[OWNER, SECOND]);
    succeed(&mut world);
    assert_eq!(history(&mut world, "pin"), [b"new", b"old"], "the older value is first");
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
