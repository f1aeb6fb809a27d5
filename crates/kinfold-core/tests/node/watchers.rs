//! An app that reads again only when an event says so shows what the phone would answer.

use kinfold_core::*;

use crate::world::*;

#[test]
fn a_device_says_when_it_can_be_read_again_though_no_key_has_changed() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    assert!(world.get(OWNER, "note", Scope::Latest).is_err());
    world.peers[OWNER].events.clear();
    world.only(&ROSTER);
    world.run_for(120_000);
    assert!(world.get(OWNER, "note", Scope::Latest).is_ok());
    assert!(world.peers[OWNER].events.contains(&Event::Changed(None)));
}

#[test]
fn and_so_it_does_after_a_folder_that_lacks_only_a_pending_save() {
    let mut world = World::new(1);
    world.only(&[]);
    let folder = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "other", b"pending");
    world.wake(&[OWNER]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&folder);
    world.restart(OWNER);
    assert!(world.get(OWNER, "note", Scope::Latest).is_err());
    world.peers[OWNER].events.clear();
    world.only(&[OWNER]);
    assert!(world.peers[OWNER].events.contains(&Event::Changed(None)));
    assert!(world.get(OWNER, "note", Scope::Latest).is_ok());
}

/// A world whose second device refuses reads until it has the new seat that it has accepted twice.
fn awaiting_a_seat() -> World {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    let phone = world.peers[SECOND].key;
    world.propose(OWNER, Operation::RemoveDevice(phone));
    world.run();
    world.enlist(OWNER, Role::Device, &[SECOND]);
    world.only(&ROSTER);
    world.enlist(OWNER, Role::Device, &[SECOND]);
    assert!(world.get(SECOND, "note", Scope::Latest).is_err());
    world
}

/// Seats the second device, and returns whether that tells its app to read again.
fn is_told_of_its_seat(world: &mut World) -> bool {
    world.peers[SECOND].events.clear();
    world.propose(OWNER, Operation::AddDevice(world.peers[SECOND].key));
    world.run_for(120_000);
    assert!(world.get(SECOND, "note", Scope::Latest).is_ok());
    world.peers[SECOND].events.contains(&Event::Changed(None))
}

#[test]
fn and_once_it_has_a_seat_again_for_which_it_accepted_twice() {
    assert!(is_told_of_its_seat(&mut awaiting_a_seat()));
}

#[test]
fn also_if_the_app_was_suspended_since_its_read_was_refused() {
    let mut world = awaiting_a_seat();
    world.only(&[]);
    let digest = world.peers[SECOND].node.take().unwrap().close_with_digest().unwrap();
    world.restart(SECOND);
    // The app is told `Missed`.
    if digest != world.peers[SECOND].node.as_mut().unwrap().stored_digest() {
        assert!(world.get(SECOND, "note", Scope::Latest).is_err());
    }
    world.only(&ROSTER);
    assert!(is_told_of_its_seat(&mut world));
}

#[test]
fn a_devices_own_objection_changes_its_questions() {
    let mut world = World::new(1);
    world.recover(SPARE[0], &[2]);
    world.run();
    world.only(&[]);
    let question = world.call(OWNER, Node::questions).unwrap()[0].id;
    world.peers[OWNER].events.clear();
    world.call(OWNER, |node| node.object(question)).unwrap();
    world.run();
    assert!(world.peers[OWNER].events.iter().any(|it| matches!(it, Event::Asked(_))));
}
