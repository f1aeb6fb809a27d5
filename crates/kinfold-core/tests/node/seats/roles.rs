//! A phone that is a guardian at one time, and a friend or nothing at another.

use super::*;

fn assert_refused_for_resigning(world: &mut World, change: OperationId) {
    world.only(&[&ROSTER[..], &[NEW]].concat());
    world.run_for(60_000);
    let state = world.operation(OWNER, change);
    assert!(
        matches!(&state, OperationState::Refused(why) if why.contains("resigned")),
        "{state:?}"
    );
}

fn befriend(world: &mut World, phone: usize) {
    let friends = world.enlist(OWNER, Role::Friend, &[phone]);
    let holders = Holders { friends, ..world.call(OWNER, Node::holders).unwrap() };
    world.only(&[&ROSTER[..], &[phone]].concat());
    crate::consent::agree(world, OWNER, Operation::SetHolders(holders));
}

#[test]
fn a_friends_seat_takes_back_no_resignation_as_a_guardian() {
    let mut world = World::new(1);
    let journal = world.journal;
    world.only(&[]);
    let change = change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
    world.call(NEW, |node| node.resign(journal)).unwrap();
    let invitation = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
    world.call(NEW, |node| node.accept(&invitation)).unwrap();
    assert_refused_for_resigning(&mut world, change);
    befriend(&mut world, NEW);
    world.put(OWNER, "note", b"for a friend to hold");
    world.run();
    world.assert_equal(&[OWNER, NEW]);
}

#[test]
fn a_friend_that_resigns_still_refuses_the_guardians_seat_that_it_had_accepted() {
    let mut world = World::new(1);
    let journal = world.journal;
    befriend(&mut world, NEW);
    world.only(&[]);
    let change = change_guardians(&mut world, &GUARDIANS, &[NEW]);
    world.call(NEW, |node| node.resign(journal)).unwrap();
    world.wake(&[NEW]);
    assert_refused_for_resigning(&mut world, change);
    assert_eq!(world.status(NEW).phase, Phase::Removed);
}

#[test]
fn a_removed_phones_ward_is_listed_on_the_phone_that_it_had_replaced() {
    let (mut world, tablet) = (World::new(1), SPARE[1]);
    world.found(NEW, &[tablet], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    [NEW, tablet].into_iter().for_each(|phone| seat(&mut world, &GUARDIANS[1..], &[phone]));
    world.propose(NEW, Operation::RemoveDevice(world.peers[tablet].key));
    world.run();
    let wards = world.call(NEW, Node::wards).unwrap();
    assert_eq!(Vec::from_iter(wards.iter().map(|it| it.journal)), [world.journal]);
    world.call(NEW, |node| node.accept(&wards[0])).unwrap();
    assert_eq!(world.call(NEW, Node::wards).unwrap(), []);
}

#[test]
fn a_removed_phones_ward_is_not_listed_on_a_phone_that_has_taken_its_place_and_left() {
    let (mut world, tablet) = (World::new(1), SPARE[1]);
    world.found(NEW, &[tablet], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    seat(&mut world, &GUARDIANS[1..], &[tablet]);
    world.propose(NEW, Operation::RemoveDevice(world.peers[tablet].key));
    world.run();
    assert_eq!(world.call(NEW, Node::wards).unwrap().len(), 1);
    for phone in [NEW, SPARE[2]] {
        seat(&mut world, &GUARDIANS[1..], &[phone]);
        assert_eq!(world.call(NEW, Node::wards).unwrap(), []);
    }
}
