//! A call on a phone that has not synced undoes nothing that has happened since.

use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];

fn set_wait(world: &mut World, device: usize, wait_s: u64) -> OperationId {
    let holders = Holders { wait_s, ..world.call(device, Node::holders).unwrap() };
    world.propose(device, Operation::SetHolders(holders))
}

fn add(world: &mut World, device: usize) -> OperationId {
    let key = world.enlist(device, Role::Device, &[NEW])[0];
    world.propose(device, Operation::AddDevice(key))
}

fn settle(world: &mut World) {
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
}

fn is_refused(world: &World, device: usize, id: OperationId) -> bool {
    matches!(world.operation(device, id), OperationState::Refused(_))
}

fn has_new(world: &mut World) -> bool {
    world.status(OWNER).members.iter().any(|member| member.phone == world.peers[NEW].key)
}

#[test]
fn a_guardian_change_does_not_undo_one_that_its_device_had_not_heard_of() {
    let mut world = World::new(2);
    world.set_online(SECOND, false);
    set_wait(&mut world, OWNER, 3600);
    settle(&mut world);
    let stale = set_wait(&mut world, SECOND, 0);
    world.set_online(SECOND, true);
    settle(&mut world);
    assert!(is_refused(&world, SECOND, stale));
    assert_eq!(world.status(OWNER).wait_s, 3600);

    let again = set_wait(&mut world, SECOND, 0);
    settle(&mut world);
    assert!(world.done(SECOND, again));
}

#[test]
fn an_addition_does_not_undo_a_removal_that_its_device_had_not_heard_of() {
    let mut world = World::new(2);
    world.set_online(SECOND, false);
    add(&mut world, OWNER);
    world.run();
    let stale = add(&mut world, SECOND);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[NEW].key));
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    world.set_online(SECOND, true);
    world.run();
    assert!(is_refused(&world, SECOND, stale) && !has_new(&mut world));
}

#[test]
fn an_addition_follows_the_removal_of_another_phone_and_its_own_devices_removal_of_this_one() {
    let mut world = World::new(2);
    add(&mut world, OWNER);
    world.run();
    world.set_online(OWNER, false);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[NEW].key));
    let addition = add(&mut world, OWNER);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.set_online(OWNER, true);
    world.run();
    assert!(world.done(OWNER, addition) && has_new(&mut world));
}

#[test]
fn a_device_removes_one_that_it_has_yet_to_hear_of() {
    let mut world = World::new(2);
    world.set_online(SECOND, false);
    add(&mut world, OWNER);
    world.run();
    let removal = world.propose(SECOND, Operation::RemoveDevice(world.peers[NEW].key));
    world.set_online(SECOND, true);
    world.run();
    assert!(world.done(SECOND, removal) && !has_new(&mut world));
}

#[test]
fn a_request_that_has_won_is_done_though_the_phone_was_given_a_fresher_link() {
    let mut world = World::new(2);
    world.set_online(NEW, false);
    world.recover(NEW, &GUARDIANS[..3]);
    world.run();
    let journal = world.journal;
    let link = world.call(6, |node| node.recovery_link(journal)).unwrap();
    let (recovery, _) = world.call(NEW, |node| node.recover(&link)).unwrap();
    world.set_online(NEW, true);
    world.run();
    let rotation = world.propose(NEW, Operation::Rotate);
    world.run();
    assert!(world.done(NEW, recovery) && world.done(NEW, rotation));
}
