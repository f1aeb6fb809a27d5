//! Invitations and recovery links are unsigned, so they must not change what a phone knows.

use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const NEW: usize = SPARE[0];

fn accept_as_mals(world: &mut World, phone: usize) -> Acceptance {
    let mut invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
    invitation.owner = "Mal".into();
    world.call(phone, |node| node.accept(&invitation)).unwrap()
}

#[test]
fn an_invitation_does_not_rename_the_owner_of_a_journal_that_the_phone_holds() {
    let mut world = World::new(2);
    world.only(&[]);
    accept_as_mals(&mut world, 2);
    assert_eq!(world.status(2).owner, "phone-0");
}

#[test]
fn the_journal_corrects_the_name_that_a_first_invitation_gave() {
    let mut world = World::new(2);
    let acceptance = accept_as_mals(&mut world, NEW);
    world.call(OWNER, |node| node.admit(&acceptance)).unwrap();
    let change = change_guardians(&mut world, &[3, 4, 5, 6, NEW], &[]);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, change));
    assert_eq!(world.status(NEW).owner, "phone-0");
}

#[test]
fn someone_who_was_invited_as_a_friend_cannot_answer_as_a_device() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    let mut invitation = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
    invitation.role = Role::Device;
    let acceptance = world.call(NEW, |node| node.accept(&invitation)).unwrap();
    assert!(matches!(world.call(OWNER, |node| node.admit(&acceptance)), Err(Error::Refused(_))));
}

#[test]
#[should_panic = "the friend is seated as a device"]
fn known_issue_a_draft_that_has_invited_a_device_seats_no_friend_as_one() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
    let mut invitation = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
    invitation.role = Role::Device;
    let acceptance = world.call(NEW, |node| node.accept(&invitation)).unwrap();
    let admitted = world.call(OWNER, |node| node.admit(&acceptance));
    assert!(admitted.is_err(), "the friend is seated as a device");
}
