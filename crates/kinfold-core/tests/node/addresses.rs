//! A relay keeps its key when it moves, so a phone tries every address that it has for the key.

use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];

/// Gives `phone` a list with the right keys at wrong addresses, and returns the right one.
fn mislead(world: &mut World, phone: usize) -> Vec<Contact> {
    let config = &mut world.peers[phone].config;
    let right = config.relays.clone();
    config.relays.iter_mut().for_each(|relay| relay.address = Some(cluster::address(SPARE[6])));
    config.direct = Direct::Never;
    right
}

#[test]
fn a_phone_whose_list_has_wrong_addresses_turns_to_those_of_its_app() {
    let mut world = World::new(2);
    world.peers[OWNER].config.spare_relays = mislead(&mut world, OWNER);
    world.restart(OWNER);
    let save = world.put(OWNER, "note", b"hello");
    world.run_for(30_000);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_recovery_finds_relays_that_have_moved_since_its_app_was_made() {
    let mut world = World::new(2);
    mislead(&mut world, NEW);
    world.restart(NEW);
    let recovery = world.recover(NEW, &GUARDIANS[..3]);
    world.run_for(30_000);
    assert!(world.done(NEW, recovery));
}

#[test]
fn a_guardian_with_other_relays_follows_those_of_its_ward_however_often_they_move() {
    let mut world = World::unfounded(2, |_| {});
    world.peers[2].config.relays.clear();
    world.peers[2].config.direct = Direct::Never;
    world.restart(2);
    let right = mislead(&mut world, OWNER);
    world.restart(OWNER);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let wrong = |relay: &Contact| Contact { address: Some(cluster::address(SPARE[5])), ..*relay };
    for relays in [right.iter().map(wrong).collect(), right] {
        world.peers[OWNER].config.relays = relays;
        world.restart(OWNER);
        world.enlist(OWNER, Role::Guardian, &[2]);
    }
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn an_invitation_does_not_cut_a_guardian_off_from_the_mailboxes_that_it_has() {
    let mut world = World::unfounded(2, |_| {});
    world.peers[2].config.relays.clear();
    world.peers[2].config.direct = Direct::Never;
    world.restart(2);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.only(&[]);
    for first in [100, 102] {
        let junk = |key| Contact { key: PeerKey([key; 32]), address: Some("junk:1".into()) };
        world.peers[SECOND].config.relays = vec![junk(first), junk(first + 1)];
        world.restart(SECOND);
        world.enlist(SECOND, Role::Guardian, &[2]);
    }
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_tokens_address_is_not_passed_on_once_the_listed_one_has_worked() {
    let mut world = World::new(2);
    world.only(&[]);
    mislead(&mut world, SECOND);
    world.restart(SECOND);
    world.enlist(SECOND, Role::Guardian, &[2]);
    let has_wrong = |world: &mut World| {
        let journal = world.journal;
        let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
        format!("{link:?}").contains(&format!("{:?}", cluster::address(SPARE[6])))
    };
    assert!(has_wrong(&mut world));
    world.wake(&[2]);
    assert!(!has_wrong(&mut world));
}

#[test]
fn a_tokens_address_still_serves_when_the_listed_one_stops_working() {
    let mut world = World::new(2);
    world.only(&[]);
    let right = mislead(&mut world, 2);
    world.restart(2);
    world.enlist(OWNER, Role::Guardian, &[2]);
    let wrong = std::mem::replace(&mut world.peers[2].config.relays, right);
    world.restart(2);
    world.wake(&[2]);
    // Each relay is down for one wake, in which the other has news.
    for relay in [PHONES, PHONES + 1] {
        world.set_online(relay, false);
        world.put(OWNER, "news", b"some");
        world.wake(&[OWNER, 2]);
        world.set_online(relay, true);
    }
    world.peers[2].config.relays = wrong;
    world.restart(2);
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 3, 4]);
    world.only(&[2]);
    world.run_for(30_000);
    world.only(&[OWNER]);
    assert!(world.acked(OWNER, save));
}
