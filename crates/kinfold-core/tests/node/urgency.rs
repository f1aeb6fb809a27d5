//! Which frames a node calls urgent, and when it asks to go round its gateways.

use kinfold_core::*;

use crate::world::*;

const RELAY: usize = PHONES;

/// Who sends urgent frames during `work`, once all earlier urgency has passed.
fn urgers(world: &mut World, work: impl FnOnce(&mut World)) -> Vec<usize> {
    world.run_for(60_000);
    world.peers.iter_mut().for_each(|peer| peer.urged = 0);
    work(world);
    world.run_for(5_000);
    (0..world.peers.len()).filter(|index| world.peers[*index].urged > 0).collect()
}

#[test]
fn an_agreement_among_phones_that_are_online_is_urgent_and_a_save_is_not() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    let rotate = |world: &mut World| _ = world.propose(OWNER, Operation::Rotate);
    assert_eq!(urgers(&mut world, rotate), [OWNER, 2, 3, 4, RELAY]);
    assert_eq!(urgers(&mut world, |world| _ = world.put(OWNER, "a", &bytes(1, 300_000))), []);
}

#[test]
fn a_guardian_that_returns_to_an_old_agreement_is_urgent_only_if_it_is_then_cut_off() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.propose(OWNER, Operation::Rotate);
    world.run();
    world.only(&[]);
    assert_eq!(urgers(&mut world, |world| world.wake(&[2])), []);
    assert_eq!(urgers(&mut world, |world| world.wake(&[2])), []);
    let flicker = |world: &mut World| {
        for online in [true, false, true] {
            world.set_online(3, online);
            world.run_for(2_000);
        }
    };
    assert_eq!(urgers(&mut world, flicker), [3, RELAY]);
}

#[test]
fn a_large_copy_is_urgent_at_both_ends() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let save = |world: &mut World| _ = world.put(OWNER, "film", &bytes(1, 3_000_000));
    assert_eq!(urgers(&mut world, save), [OWNER, RELAY]);
    assert_eq!(urgers(&mut world, |world| world.set_online(2, true)), [2, RELAY]);
}

#[test]
fn a_newcomer_is_urgent_once_a_change_names_it_and_not_for_its_invitation() {
    let mut world = World::new(1);
    let newcomer = world.enlist(OWNER, Role::Guardian, &SPARE[..1])[0];
    world.only(&[OWNER]);
    assert_eq!(urgers(&mut world, |world| world.wake(&SPARE[..1])), []);
    let mut guardians = vec![newcomer];
    guardians.extend(GUARDIANS[1..].iter().map(|guardian| world.peers[*guardian].key));
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.only(&[OWNER]);
    let change = |world: &mut World| _ = world.propose(OWNER, Operation::SetHolders(holders));
    assert!(urgers(&mut world, change).contains(&OWNER));
    assert!(urgers(&mut world, |world| world.wake(&SPARE[..1])).contains(&SPARE[0]));
}

#[test]
fn a_backlog_of_finished_agreements_is_not_urgent() {
    for (relays, rotations, is_stale) in [(1, 1, false), (2, 3, false), (2, 1, true)] {
        let mut world = World::new(relays);
        world.only(&[OWNER, 2, 3, 4]);
        world.set_online(RELAY, !is_stale);
        for _ in 0..rotations {
            world.put(OWNER, "note", &bytes(1, 100_000));
            world.propose(OWNER, Operation::Rotate);
            world.run();
        }
        world.only(&[]);
        world.set_online(RELAY, true);
        world.delay_ms = 20;
        assert_eq!(urgers(&mut world, |world| world.wake(&[5])), []);
    }
}

#[test]
fn a_mailbox_that_said_busy_is_not_dialled_before_its_time() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[RELAY].config.limits.links_max = 1;
    world.restart(RELAY);
    world.set_online(3, true);
    world.run_for(10);
    world.set_online(2, true);
    world.run_for(4_000);
    assert!(world.counters(2).busy_received > 0 && world.peers[2].bypassed.is_empty());
}

#[test]
fn gateways_are_bypassed_only_for_a_journal_with_no_mailbox_left_and_once_for_each_failure() {
    let mut world = World::new(2);
    world.only(&[2]);
    world.set_online(RELAY, false);
    world.run_for(60_000);
    assert_eq!(world.peers[2].bypassed, []);
    for _ in 0..2 {
        world.set_online(RELAY + 1, false);
        world.run_for(60_000);
        world.peers[2].bypassed.sort();
        let both = [RELAY, RELAY + 1].map(|relay| world.peers[relay].key);
        assert_eq!(std::mem::take(&mut world.peers[2].bypassed), both);
        world.set_online(RELAY + 1, true);
        world.run_for(60_000);
    }
}
