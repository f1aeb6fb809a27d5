//! Anyone can write a token, so it must not change what a phone knows. Only an invitation's terms are signed.

use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const DAY_S: u64 = 24 * 3600;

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

fn draft() -> World {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world
}

fn accept(world: &mut World, inviter: usize, role: Role, phone: usize) -> Acceptance {
    let invitation = world.call(inviter, |node| node.invite(role)).unwrap();
    world.call(phone, |node| node.accept(&invitation)).unwrap()
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, cause: &str) {
    assert!(matches!(&result, Err(Error::Refused(why)) if why.contains(cause)), "{result:?}");
}

#[test]
fn someone_who_was_invited_as_a_friend_cannot_answer_in_another_role() {
    for (mut world, role) in [(draft(), Role::Device), (World::new(2), Role::Guardian)] {
        world.call(OWNER, |node| node.invite(role)).unwrap();
        let mut invitation = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
        invitation.role = role;
        let acceptance = world.call(NEW, |node| node.accept(&invitation)).unwrap();
        assert_refused(world.call(OWNER, |node| node.admit(&acceptance)), "role or date");
    }
}

#[test]
fn any_device_admits_an_acceptance_for_30_days_after_the_invitation() {
    for device in [OWNER, SECOND] {
        let mut world = World::new(2);
        let acceptance = accept(&mut world, OWNER, Role::Guardian, NEW);
        world.pass(30 * DAY_S - 60);
        world.call(device, |node| node.admit(&acceptance)).unwrap();
        assert_eq!(world.call(device, Node::admitted).unwrap(), std::slice::from_ref(&acceptance));
        world.pass(120);
        assert_refused(world.call(device, |node| node.admit(&acceptance)), "over 30 days old");
    }
}

#[test]
fn setting_the_inviters_clock_back_does_not_revive_an_invitation() {
    let mut world = World::new(2);
    let (acceptance, then) = (accept(&mut world, OWNER, Role::Guardian, NEW), world.time(OWNER));
    let admit = |node: &mut Node| {
        node.set_time(Time { wall_s: then.wall_s, ..then.after_sleep(31 * DAY_S) });
        node.admit(&acceptance)
    };
    assert_refused(world.call(OWNER, admit), "over 30 days old");
}

#[test]
fn an_invitation_outlasts_its_devices_key_but_not_its_removal() {
    let mut world = World::new(2);
    let acceptance = accept(&mut world, SECOND, Role::Guardian, NEW);
    world.propose(SECOND, Operation::ReplaceKey);
    world.run();
    world.call(OWNER, |node| node.admit(&acceptance)).unwrap();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    assert_refused(world.call(OWNER, |node| node.admit(&acceptance)), "has been removed");
}

#[test]
fn a_founding_uses_no_acceptance_that_has_expired_since_it_was_admitted() {
    let mut world = draft();
    let mut guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS[..1]);
    world.pass(31 * DAY_S);
    guardians.extend(world.enlist(OWNER, Role::Guardian, &GUARDIANS[1..]));
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    assert_refused(world.call(OWNER, |node| node.found(&[], &holders)), "\"phone-2\" accepted");
    assert_eq!(world.call(OWNER, Node::admitted).unwrap().len(), 4);
    world.enlist(OWNER, Role::Guardian, &GUARDIANS[..1]);
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
}

#[test]
fn an_operation_uses_no_acceptance_that_has_expired_since_it_was_admitted() {
    let mut world = World::new(2);
    let device = world.enlist(OWNER, Role::Device, &[NEW])[0];
    world.enlist(OWNER, Role::Guardian, &GUARDIANS[..1]);
    world.pass(31 * DAY_S);
    let deal = Operation::SetHolders(world.call(OWNER, Node::holders).unwrap());
    for operation in [Operation::AddDevice(device), deal.clone()] {
        assert_refused(world.call(OWNER, |node| node.propose(operation)), "over 30 days old");
    }
    world.propose(OWNER, deal);
}

#[test]
fn an_operation_that_slept_in_the_queue_for_60_days_seats_nobody() {
    for loses_folder in [false, true] {
        let mut world = World::new(2);
        world.only(&[]);
        let device = world.enlist(OWNER, Role::Device, &[NEW])[0];
        let addition = world.propose(OWNER, Operation::AddDevice(device));
        if loses_folder {
            world.peers[OWNER].disk.wipe();
            world.restart(OWNER);
        }
        world.pass(61 * DAY_S);
        world.only(&ROSTER);
        let state = world.operation(OWNER, addition);
        assert!(
            matches!(&state, OperationState::Refused(why) if why.contains("60 days")),
            "{state:?}"
        );
    }
}

#[test]
fn expired_acceptances_make_room_for_new_ones() {
    let mut world = draft();
    let invitation = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
    let mut admitted = 0;
    while admitted < 100 {
        let config = Config { name: "friend".into(), ..Config::default() };
        let phone = world.add(cluster::Host::phone(config));
        let acceptance = world.call(phone, |node| node.accept(&invitation)).unwrap();
        if world.call(OWNER, |node| node.admit(&acceptance)).is_err() {
            break;
        }
        admitted += 1;
    }
    assert_eq!(admitted, 72);
    world.pass(31 * DAY_S);
    world.enlist(OWNER, Role::Friend, &[NEW]);
    assert_eq!(world.call(OWNER, Node::admitted).unwrap().len(), 1);
}

#[test]
fn a_phone_with_a_lower_quota_refuses_to_hold_the_journal() {
    let mut world = draft();
    world.peers[NEW].config.limits.journal_bytes_max -= 1;
    world.restart(NEW);
    for role in [Role::Guardian, Role::Friend] {
        let invitation = world.call(OWNER, |node| node.invite(role)).unwrap();
        assert_refused(world.call(NEW, |node| node.accept(&invitation)), "journal_bytes_max");
    }
    assert_eq!(world.call(NEW, |node| Ok(node.journals())).unwrap(), []);
}

#[test]
fn a_lost_phones_note_invites_its_successor_years_later_and_only_in_its_role() {
    let (mut world, others) = (World::new(2), [9, 10, 11, 12, 13]);
    world.found(GUARDIANS[0], &[NEW], &others, 0);
    world.run();
    world.pass(1000 * DAY_S);
    world.propose(NEW, Operation::RemoveDevice(world.peers[GUARDIANS[0]].key));
    world.run();
    let invitation = world.call(NEW, Node::wards).unwrap().remove(0);
    for role in [Role::Friend, Role::Device] {
        let mut forged = invitation.clone();
        forged.role = role;
        let phone = if role == Role::Device { SPARE[1] } else { NEW };
        let acceptance = world.call(phone, |node| node.accept(&forged)).unwrap();
        assert_refused(world.call(OWNER, |node| node.admit(&acceptance)), "no such seat");
    }
    let acceptance = world.call(NEW, |node| node.accept(&invitation)).unwrap();
    world.call(OWNER, |node| node.admit(&acceptance)).unwrap();
    world.peers[OWNER].config.limits.journal_bytes_max += 1;
    world.restart(OWNER);
    assert_refused(world.call(OWNER, |node| node.admit(&acceptance)), "journal_bytes_max");
}

#[test]
fn an_invitation_or_acceptance_of_an_earlier_release_is_refused_as_such() {
    let mut world = draft();
    let versions = [
        include_str!("../../src/snapshots/tokens-1.txt"),
        include_str!("../../src/snapshots/tokens-2.txt"),
    ];
    for text in versions {
        let (invitation, acceptance) = (text.parse().unwrap(), text.parse().unwrap());
        assert_refused(world.call(NEW, |node| node.accept(&invitation)), "earlier release");
        assert_refused(world.call(OWNER, |node| node.admit(&acceptance)), "earlier release");
    }
}
