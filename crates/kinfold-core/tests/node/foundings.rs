//! A draft that is founded twice, because its whole disk was put back in between.

use kinfold_core::*;

use crate::wakes::sync;
use crate::world::*;

const RELAYS: [usize; 2] = [PHONES, PHONES + 1];
/// The guardians that take the first genesis, and those that take the second.
const FIRST: [usize; 3] = [2, 3, 4];
const LATER: [usize; 2] = [5, 6];

/// The first genesis has reached `first`, the second device and three guardians. Nobody has the second yet.
fn founded_twice(first: &[usize], after_the_first: impl Fn(&mut World)) -> World {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "note", b"draft");
    let devices = world.enlist(OWNER, Role::Device, &[SECOND]);
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    let draft = world.peers[OWNER].disk.snapshot();
    reach(&mut world, first);
    world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
    world.only(&[OWNER, SECOND, 2, 3, 4]);
    after_the_first(&mut world);
    world.only(&[]);
    world.peers[OWNER].disk.restore_blocks(&draft);
    world.restart(OWNER);
    world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
    world
}

/// Each relay holds one genesis, and both are up.
fn split() -> World {
    let mut world = founded_twice(&RELAYS[..1], |_| {});
    reach(&mut world, &RELAYS[1..]);
    world.only(&[OWNER, 5, 6]);
    world.only(&[]);
    reach(&mut world, &RELAYS);
    assert_ne!(world.status(FIRST[0]).identity, world.status(LATER[0]).identity);
    world
}

fn reach(world: &mut World, relays: &[usize]) {
    RELAYS.into_iter().for_each(|relay| world.set_online(relay, relays.contains(&relay)));
}

#[test]
fn guardians_of_another_genesis_acknowledge_nothing() {
    for relays in [&RELAYS[..], &RELAYS[..1], &RELAYS[1..], &[]] {
        let mut world = split();
        reach(&mut world, relays);
        let save = world.put(SECOND, "note", b"precious");
        for _ in 0..2 {
            world.only(&[OWNER, SECOND, 2, 5, 6]);
            world.run_for(60_000);
            world.wake(&[OWNER, SECOND, 2, 5, 6]);
        }
        assert!(!world.acked(SECOND, save), "with {relays:?}");
        assert!(!world.fact_ids(LATER[0]).contains(&save.fact), "with {relays:?}");
        let health = world.call(SECOND, Node::health).unwrap();
        let proved = health.guardians.iter().map(|it| it.proved_s.is_some());
        assert_eq!(Vec::from_iter(proved), [true, true, true, false, false]);
    }
}

#[test]
#[should_panic(expected = "their receipts have crossed")]
fn known_issue_guardians_of_another_genesis_acknowledge_nothing_through_earlier_relays() {
    let mut world = split();
    world.relays_skip_identities = true;
    let save = world.put(SECOND, "note", b"precious");
    (0..2).for_each(|_| world.wake(&[SECOND, FIRST[0], LATER[0], LATER[1], SECOND]));
    assert!(!world.acked(SECOND, save), "their receipts have crossed");
}

#[test]
fn what_a_phone_sends_ahead_of_the_first_answer_does_not_cross() {
    let mut world = split();
    let early = world.put(OWNER, "early", b"second");
    world.hold_frames(RELAYS[0]);
    world.only(&[OWNER]);
    let pushed = world.put(OWNER, "pushed", b"second");
    world.run();
    let holds = |world: &mut World, relay| {
        [early, pushed].map(|save| world.fact_ids(relay).contains(&save.fact))
    };
    assert_eq!(RELAYS.map(|relay| holds(&mut world, relay)), [[false; 2], [true; 2]]);
}

#[test]
fn a_mailbox_of_another_genesis_holds_up_no_save_and_no_recovery() {
    let mut world = split();
    let save = world.put(SECOND, "note", b"precious");
    world.only(&Vec::from_iter(0..=6));
    assert!(world.acked(SECOND, save));
    world.only(&[]);
    assert_eq!(sync(&mut world, SECOND), []);
    let recovery = world.recover(SPARE[0], &FIRST);
    world.only(&[SPARE[0], 2, 3, 4, 5, 6]);
    world.run_for(60_000);
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "note"), [b"precious"]);
}

#[test]
fn the_guardians_of_another_genesis_can_be_replaced() {
    let mut world = split();
    let newcomers = world.enlist(SECOND, Role::Guardian, &SPARE[..2]);
    let guardians = [FIRST.map(|it| world.peers[it].key).to_vec(), newcomers].concat();
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    let change = world.propose(SECOND, Operation::SetHolders(holders));
    world.only(&Vec::from_iter(1..=SPARE[1]));
    for _ in 0..3 {
        world.approve_all(&FIRST);
        world.pass_a_week();
    }
    assert!(world.done(SECOND, change));
}

#[test]
fn a_founder_whose_second_genesis_no_mailbox_takes_is_told_why() {
    let mut world = founded_twice(&RELAYS, |_| {});
    let left = sync(&mut world, OWNER);
    assert!(
        RELAYS.iter().all(|it| left.contains(&(Cause::AnotherIdentity, Some(*it)))),
        "{left:?}"
    );
}

#[test]
fn what_she_signed_under_the_first_genesis_shows_that_her_vault_is_stale() {
    let challenge = |world: &mut World| world.call(OWNER, Node::check_health).unwrap();
    let save = |world: &mut World| _ = world.put(OWNER, "note", b"first");
    for sign in [challenge, save] {
        let mut world = founded_twice(&RELAYS, |world| {
            for _ in 0..3 {
                sign(world);
                world.run();
            }
        });
        world.only(&[OWNER]);
        assert_eq!(world.status(OWNER).phase, Phase::SeatLost);
    }
}
