//! From every phase a phone can finish or give up, and it keeps the seats that it holds for others.

mod orders;
mod overtaken;
mod walks;

use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];

fn add_device(world: &mut World, phone: usize) -> OperationId {
    let key = world.enlist(OWNER, Role::Device, &[phone])[0];
    world.propose(OWNER, Operation::AddDevice(key))
}

fn accept(world: &mut World, phone: usize, role: Role) -> Result<Acceptance> {
    let invitation = world.call(OWNER, |node| node.invite(role)).unwrap();
    world.call(phone, |node| node.accept(&invitation))
}

/// Removes `phone` while it holds a save that nobody else has, and lets it hear of that.
fn remove_with_an_orphan(world: &mut World, phone: usize) {
    world.set_online(phone, false);
    world.put(phone, "note", b"only here");
    world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key));
    world.run();
    world.set_online(phone, true);
    world.run();
}

/// A world in which all guardians have declined the request of a phone that guards someone else.
fn declined() -> (World, OperationId, JournalId) {
    let mut world = World::new(2);
    let ward = world.found(SPARE[1], &[], &[NEW, 3, 4, 5, 6], 0);
    world.put(OWNER, "note", b"hello");
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let (recovery, request) = world.call(NEW, |node| node.recover(&link)).unwrap();
    for guardian in GUARDIANS {
        let question = world.call(guardian, |node| node.hand_request(&request)).unwrap();
        world.call(guardian, |node| node.answer(journal, question, false)).unwrap();
    }
    world.run();
    assert_eq!(world.status(NEW).phase, Phase::Recovering);
    (world, recovery, ward)
}

#[test]
fn a_phone_whose_request_was_declined_cancels_it_and_is_added() {
    let (mut world, recovery, _) = declined();
    world.call(NEW, |node| node.cancel(recovery)).unwrap();
    add_device(&mut world, NEW);
    world.run();
    assert_eq!(world.settled(NEW, "note"), [b"hello"]);
}

#[test]
fn a_phone_whose_request_was_declined_starts_over_and_still_guards() {
    let (mut world, _, ward) = declined();
    world.call(NEW, Node::abandon_identity).unwrap();
    world.call(NEW, Node::create_identity).unwrap();
    world.run();
    assert_eq!(world.call(NEW, |node| node.status(ward)).unwrap().phase, Phase::Active);
}

#[test]
fn a_cancelled_request_that_wins_all_the_same_leaves_a_working_device() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    let recovery = world.recover(NEW, &GUARDIANS[..3]);
    world.call(NEW, |node| node.cancel(recovery)).unwrap();
    world.only(&[NEW, 2, 3, 4]);
    assert_eq!(world.settled(NEW, "note"), [b"hello"]);
    let save = world.put(NEW, "note", b"again");
    world.run();
    assert!(world.acked(NEW, save));
}

#[test]
fn a_phone_that_the_roster_names_as_a_friend_is_refused_a_recovery() {
    for has_woken in [true, false] {
        let mut world = World::new(2);
        let friends = world.enlist(OWNER, Role::Friend, &[NEW]);
        world.set_online(NEW, has_woken);
        let holders = Holders { friends, ..world.call(OWNER, Node::holders).unwrap() };
        world.propose(OWNER, Operation::SetHolders(holders));
        world.run();
        world.approve_all(&GUARDIANS);
        world.run();
        let journal = world.journal;
        world.call(NEW, |node| node.resign(journal)).unwrap();
        world.run();
        let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
        let why = match world.call(NEW, |node| node.recover(&link)) {
            Err(Error::Refused(why)) => why,
            asked => {
                let (recovery, request) = asked.unwrap();
                GUARDIANS.iter().for_each(|guardian| world.approve(*guardian, &request));
                world.only(&[NEW, 2, 3, 4]);
                let state = world.operation(NEW, recovery);
                let OperationState::Refused(why) = state else { panic!("{state:?}") };
                why
            }
        };
        assert!(why.contains("guardian or friend"), "{why}");
    }
}

#[test]
fn a_device_that_accepted_twice_learns_of_its_removal() {
    let mut world = World::new(2);
    world.set_online(NEW, false);
    add_device(&mut world, NEW);
    world.run();
    accept(&mut world, NEW, Role::Device).unwrap();
    world.set_online(NEW, true);
    world.run();
    remove_with_an_orphan(&mut world, NEW);
    assert_eq!(world.status(NEW).phase, Phase::Removed);
    assert_eq!(world.get(NEW, "note", Scope::Latest).unwrap(), [b"only here"]);
}

#[test]
fn a_holders_seat_hides_no_orphan() {
    let mut world = World::new(2);
    remove_with_an_orphan(&mut world, SECOND);
    assert!(matches!(accept(&mut world, SECOND, Role::Friend), Err(Error::Refused(_))));
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"only here"]);
    world.call(SECOND, Node::abandon_identity).unwrap();
    accept(&mut world, SECOND, Role::Friend).unwrap();
}

#[test]
fn an_orphan_that_was_replaced_keeps_no_phone_from_a_holders_seat() {
    let mut world = World::new(2);
    remove_with_an_orphan(&mut world, SECOND);
    add_device(&mut world, SECOND);
    world.run();
    assert_eq!(world.status(SECOND).orphaned_saves, 1);
    world.put(SECOND, "note", b"everywhere");
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let status = world.status(SECOND);
    assert_eq!((status.phase, status.pending_facts, status.orphaned_saves), (Phase::Removed, 0, 0));
    accept(&mut world, SECOND, Role::Friend).unwrap();
}

#[test]
fn a_device_is_added_once_a_change_that_waits_for_a_lost_newcomer_is_cancelled() {
    let mut world = World::new(2);
    world.set_online(SPARE[1], false);
    let newcomer = world.enlist(OWNER, Role::Guardian, &[SPARE[1]])[0];
    let mut holders = world.call(OWNER, |node| node.holders()).unwrap();
    holders.guardians[0] = newcomer;
    let change = world.propose(OWNER, Operation::SetHolders(holders));
    world.run();
    assert!(matches!(world.operation(OWNER, change), OperationState::Proposed(_)));
    world.call(OWNER, |node| node.cancel(change)).unwrap();
    let addition = add_device(&mut world, NEW);
    world.run();
    assert!(world.done(OWNER, addition));
}

#[test]
fn a_removed_phone_that_waits_for_a_new_seat_still_gives_its_data_as_stale() {
    let mut world = World::new(2);
    remove_with_an_orphan(&mut world, SECOND);
    accept(&mut world, SECOND, Role::Device).unwrap();
    world.run();
    let entries = world.call(SECOND, |node| node.list_stale(None, 10)).unwrap();
    let value = world.call(SECOND, |node| node.read_stale(&entries[0].versions[0], 0));
    assert_eq!(value.unwrap().unwrap(), b"only here");
}

#[test]
fn whoever_waits_on_an_identity_is_told_that_it_was_abandoned() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "note", b"hello");
    world.peers[OWNER].events.clear();
    world.call(OWNER, Node::abandon_identity).unwrap();
    assert!(world.peers[OWNER].events.contains(&Event::Changed(None)));
}

#[test]
fn a_second_request_is_done_if_the_cancelled_first_one_wins() {
    let mut world = World::new(2);
    world.only(&[]);
    let first = world.recover(NEW, &GUARDIANS[..3]);
    world.call(NEW, |node| node.cancel(first)).unwrap();
    let second = world.recover(NEW, &[6]);
    world.only(&[NEW, 2, 3, 4]);
    assert!(world.done(NEW, second), "{:?}", world.operation(NEW, second));
}
