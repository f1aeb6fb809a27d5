//! Copies of a home or a data folder: what they may sign, must remember and cannot open.

use kinfold_core::limits::{CHALLENGE_EVERY_S, SEAL_CHALLENGES_MAX, SEAL_KEYS_MAX};
use kinfold_core::memory::{Fault, Point, Snapshot};
use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const NEW: usize = SPARE[0];

#[test]
fn a_home_that_is_put_back_twice_does_not_get_its_seat_back() {
    let mut world = World::new(1);
    let disk = world.peers[2].disk.clone();
    let fail_second_sync = || {
        let error = DiskError::Failed("power".into());
        disk.set_fault(Some(Fault { point: Point::Sync, after: 1, error, lands: false }));
    };
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"mine");
    world.run();
    // The store has a receipt that the vault lacks.
    fail_second_sync();
    world.peers[2].backs_off = true;
    world.wake(&[2]);
    assert_eq!(world.peers[2].failures.len(), 1);

    // The first time, it dies once its vault has given up the seat.
    disk.restore_everything(&disk.snapshot());
    fail_second_sync();
    let (config, now) = (Config::default(), Time::default());
    assert!(Node::open_phone(disk.store(), disk.vault(), config, [1; 32], now, false).is_err());
    disk.restore_everything(&disk.snapshot());
    world.restart(2);
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}

/// The story of hostile seed 5076769, for each kind of proposal and each step of its agreement.
/// Guardians 2, 3 and 4 work on it while 5 and 6 sleep. Then 2 loses its data folder, 3, 4 and
/// both devices are destroyed, and the relay is wiped. So only a vault may know of the proposal.
#[test]
fn a_vote_does_not_outlive_its_proposal() {
    let [heir, other] = [SPARE[0], SPARE[1]];
    for (kind, wakes) in (0..3).flat_map(|kind| (3..8).map(move |wakes| (kind, wakes))) {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"mine");
        world.run();
        world.only(&[OWNER]);
        match kind {
            0 => _ = world.propose(OWNER, Operation::Rotate),
            1 => _ = world.recover(other, &[2, 3, 4]),
            _ => {
                change_guardians(&mut world, &GUARDIANS, &[]);
                world.wake(&[OWNER, 2, 3, 4, OWNER]);
                world.only(&[]);
                world.approve_all(&[2, 3, 4]);
            }
        }
        world.wake(&[OWNER]);
        world.wake(&[3, 4, 2, 3, 4, 2, 3][..wakes]);
        world.only(&[]);
        for victim in [2, PHONES] {
            world.peers[victim].disk.wipe();
            world.restart(victim);
        }
        for _ in 0..4 {
            world.wake(&[5, 6, 2]);
        }
        let recovery = world.recover(heir, &[5, 6, 2]);
        world.only(&[2, 5, 6, heir]);
        let state = world.operation(heir, recovery);
        assert!(world.done(heir, recovery), "kind {kind} after {wakes} wakes: {state:?}");
        assert_eq!(world.settled(heir, "note"), [b"mine"]);
    }
}

/// Whether any key in the vault of `copy` opens a share of the deal that the owner has now.
pub fn opens_a_share(world: &mut World, copy: &Snapshot) -> bool {
    let (disk, config, journal) = (copy.to_disk(), Config::default(), world.journal);
    let copy =
        Node::open_phone(disk.store(), disk.vault(), config, [1; 32], Time::default(), false);
    world.call(OWNER, |node| tap::opens_a_share(&copy?, node, journal)).unwrap()
}

fn copies(world: &World) -> [Snapshot; 5] {
    GUARDIANS.map(|guardian| world.peers[guardian].disk.snapshot())
}

fn challenge(world: &mut World, device: usize) {
    world.call(device, Node::check_health).unwrap();
    world.run();
}

fn deal_again(world: &mut World) {
    let change = change_guardians(world, &GUARDIANS, &[]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
}

#[track_caller]
fn assert_all_have_their_shares(world: &mut World) {
    world.only(&ROSTER);
    challenge(world, OWNER);
    let health = world.call(OWNER, Node::health).unwrap();
    assert!(health.guardians.iter().all(|guardian| guardian.trouble.is_none()), "{health:?}");
    assert!(copies(world).iter().all(|copy| opens_a_share(world, copy)));
}

#[test]
fn an_old_copy_of_a_staying_guardians_vault_cannot_open_the_new_share() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"mine");
    for is_asked_for in [false, true] {
        let old = copies(&world);
        assert!(old.iter().all(|copy| opens_a_share(&mut world, copy)));
        match is_asked_for {
            true => challenge(&mut world, OWNER),
            false => world.run_for(CHALLENGE_EVERY_S * 1000),
        }
        deal_again(&mut world);
        assert!(old.iter().all(|copy| !opens_a_share(&mut world, copy)));
        assert_all_have_their_shares(&mut world);
    }
    let recovery = world.recover(SPARE[0], &[4, 5, 6]);
    world.only(&[4, 5, 6, SPARE[0]]);
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "note"), [b"mine"]);
}

#[test]
fn a_guardian_that_answered_no_recent_challenge_still_gets_its_share() {
    for missed in 0..=SEAL_KEYS_MAX {
        let mut world = World::new(1);
        let old = world.peers[6].disk.snapshot();
        challenge(&mut world, OWNER);
        world.set_online(6, false);
        (0..missed).for_each(|_| challenge(&mut world, OWNER));
        let change = change_guardians(&mut world, &GUARDIANS, &[]);
        for _ in 0..2 {
            world.run();
            world.approve_all(&[2, 3, 4]);
            world.pass_a_week();
        }
        assert!(world.done(OWNER, change));
        assert_eq!(opens_a_share(&mut world, &old), missed >= SEAL_CHALLENGES_MAX, "{missed}");
        assert_all_have_their_shares(&mut world);
    }
}

#[test]
fn a_share_outlives_any_number_of_challenges_and_the_vault_does_not_grow() {
    let mut world = World::new(1);
    let many_challenges = |world: &mut World, device| {
        (0..3 * SEAL_KEYS_MAX).for_each(|_| challenge(world, device));
    };
    let vault_bytes = |world: &World| crate::history::vault_bytes(world, 2);
    let mut sizes = Vec::new();
    for _ in 0..4 {
        // The proposer sleeps meanwhile, so its last key must stay.
        world.set_online(OWNER, false);
        many_challenges(&mut world, SECOND);
        world.set_online(OWNER, true);
        let change = change_guardians(&mut world, &GUARDIANS, &[]);
        world.run();
        many_challenges(&mut world, OWNER);
        world.approve_all(&[2, 3, 4]);
        world.run();
        assert!(world.done(OWNER, change));
        many_challenges(&mut world, OWNER);
        world.peers[2].disk.wipe();
        world.restart(2);
        assert_all_have_their_shares(&mut world);
        sizes.push(vault_bytes(&world));
    }
    // A guardian also remembers each yes, in 33 bytes.
    assert!(sizes[3] <= sizes[1] + 2 * 40, "{sizes:?}");
}

#[test]
fn a_deal_uses_no_key_that_a_sleeping_guardian_has_dropped() {
    for recovers in [false, true] {
        let mut world = World::new(1);
        world.only(&ROSTER);
        challenge(&mut world, OWNER);
        if !recovers {
            let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
            world.propose(OWNER, Operation::AddDevice(phone));
            world.only(&ROSTER);
        }
        world.only(&[OWNER, 5, 6]);
        (0..SEAL_KEYS_MAX).for_each(|_| challenge(&mut world, OWNER));
        world.only(&[]);
        world.peers[PHONES].disk.wipe();
        world.restart(PHONES);
        if recovers {
            world.recover(NEW, &[2, 3, 4]);
        }
        world.only(&[2, 3, 4, NEW]);
        let guardians = Vec::from_iter(GUARDIANS.map(|phone| world.peers[phone].key));
        let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
        let change = world.propose(NEW, Operation::SetHolders(holders));
        world.pass_a_week();
        world.approve_all(&[2, 3, 4]);
        world.pass_a_week();
        assert!(world.done(NEW, change));
        world.only(&[2, 3, 4, 5, 6, NEW]);
        let members = world.status(NEW).members;
        assert!(members.iter().all(|it| it.trouble != Some(Trouble::BadShare)), "{recovers}");
    }
}

#[test]
fn a_deal_shuts_out_the_old_vault_of_a_guardian_that_has_slept_since_the_devices_seat() {
    let mut world = World::new(1);
    let old = world.peers[6].disk.snapshot();
    challenge(&mut world, OWNER);
    world.set_online(6, false);
    for operation in [Operation::ReplaceKey, Operation::RemoveDevice(world.peers[SECOND].key)] {
        let id = world.propose(OWNER, operation);
        world.run();
        assert!(world.done(OWNER, id));
    }
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    assert_eq!(world.operation(OWNER, change), OperationState::Queued);
    world.only(&ROSTER);
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
    assert_all_have_their_shares(&mut world);
    assert!(!opens_a_share(&mut world, &old), "an old vault opens the share");
}
