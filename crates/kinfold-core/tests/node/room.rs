//! Commits and statements count toward a node's disk, and still leave room for a recovery (R16).

use kinfold_core::*;

use crate::world::*;

const RELAY: usize = PHONES;
const CHAIN_BYTES_MAX: u64 = 512 << 10;
/// One commit or statement, by which a node may pass a bound.
const OVERSHOOT_BYTES: u64 = 4 << 10;

/// What the journals on a disk take, having checked that the node counts just that.
#[track_caller]
fn stored_bytes(world: &mut World, host: usize) -> u64 {
    world.run_for(11_000);
    let snapshot = world.peers[host].disk.snapshot();
    // A phone's own rows are the first three, and a relay's keys start with their bin.
    let (first, prefix) = match host {
        RELAY => (&[][..], StoreDepot::PREFIX_BYTES),
        _ => (&[0, 0, 0, 0, 0, 3][..], 0),
    };
    let stored = snapshot.rows().filter(|(key, _)| **key >= *first);
    let stored = stored.map(|(key, value)| (key.len() - prefix + value.len()) as u64).sum();
    assert_eq!(world.counters(host).held_bytes, stored);
    stored
}

/// Rotates until that stops working, and returns how often it did.
fn spin(world: &mut World, phone: usize, most: usize) -> usize {
    let rotate = |_: &usize| {
        let rotation = world.call(phone, |node| node.propose(Operation::Rotate));
        world.run();
        rotation.is_ok_and(|id| world.done(phone, id))
    };
    (0..most).take_while(rotate).count()
}

#[test]
fn a_thief_who_rotates_without_end_is_stopped_and_the_owner_still_recovers() {
    let mut world = World::with_limits(1, |limits| limits.chain_bytes_max = CHAIN_BYTES_MAX);
    world.put(OWNER, "diary", b"mine");
    world.peers[SECOND].config.limits.chain_bytes_max = u64::MAX;
    world.restart(SECOND);
    assert!((17..100).contains(&spin(&mut world, SECOND, 100)));
    let refusal = world.call(OWNER, |node| node.propose(Operation::Rotate));
    assert!(matches!(refusal, Err(Error::Refused(why)) if why.contains("guardian change")));
    for host in [2, RELAY] {
        assert!(stored_bytes(&mut world, host) < CHAIN_BYTES_MAX * 3 / 4);
    }

    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    (0..5).for_each(|_| world.wake(&[2, 3, 4, SPARE[0]]));
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "diary"), [b"mine"]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert_eq!(spin(&mut world, SPARE[0], 20), 16);
}

#[test]
fn a_recovery_gets_through_commits_whose_closings_name_many_logs() {
    let mut world = World::with_limits(0, |limits| limits.chain_bytes_max = 8 * CHAIN_BYTES_MAX);
    world.only(&[OWNER, SECOND, 2, 3, 4]);
    world.put(OWNER, "diary", b"mine");
    // A device starts a new log after each lost data folder, and no base retires those.
    for device in [OWNER, SECOND].repeat(23) {
        world.run();
        world.peers[device].disk.wipe();
        world.restart(device);
        world.run();
        world.put(device, "note", b"again");
    }
    assert!(spin(&mut world, OWNER, 200) < 200);
    world.only(&[2, 3, 4]);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "diary"), [b"mine"]);
}

#[test]
fn an_identity_whose_guardians_approve_everything_stays_within_a_relays_bounds() {
    for (chain_bytes_max, total_bytes_max) in [(50_000, u64::MAX), (u64::MAX, 40_000)] {
        let mut world = World::new(1);
        let limits = &mut world.peers[RELAY].config.limits;
        (limits.chain_bytes_max, limits.total_bytes_max) = (chain_bytes_max, total_bytes_max);
        world.restart(RELAY);
        world.run_for(60_000);
        assert_eq!(spin(&mut world, OWNER, 20), 20, "the phones go round the relay");
        assert!((45_000..50_000 + OVERSHOOT_BYTES).contains(&stored_bytes(&mut world, RELAY)));
    }
}

#[test]
fn the_count_survives_a_repair_and_a_leavers_clearing_up() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    spin(&mut world, OWNER, 3);
    for host in [3, RELAY] {
        world.peers[host].disk.rot(11).unwrap();
        world.scrub(host);
        assert!(stored_bytes(&mut world, host) > 100_000);
    }
    let mut guardians = world.enlist(OWNER, Role::Guardian, &SPARE[..1]);
    guardians.extend(GUARDIANS[1..].iter().map(|guardian| world.peers[*guardian].key));
    let holders = Holders { guardians, threshold: 3, friends: Vec::new(), wait_s: 0 };
    world.propose(OWNER, Operation::SetHolders(holders));
    world.run();
    world.approve_all(&GUARDIANS);
    assert!(stored_bytes(&mut world, 2) < 50_000);
}

#[test]
fn recoveries_do_not_add_to_what_one_identity_may_take_of_a_relay() {
    let mut world = World::new(1);
    world.peers[RELAY].config.limits.journal_bytes_max = 100_000;
    world.restart(RELAY);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.run_for(60_000);
    assert!(world.done(SPARE[0], recovery));
    for n in 0..60 {
        world.put(SPARE[0], "junk", &bytes(n, 60_000));
    }
    world.run();
    world.only(&[]);
    world.only(&GUARDIANS);
    let stored = stored_bytes(&mut world, RELAY);
    assert!((1_800_000..2_050_000).contains(&stored), "{stored}");
}

#[test]
fn a_recovery_leaves_a_relay_room_for_the_next() {
    let mut world = World::new(1);
    world.peers[RELAY].config.limits.chain_bytes_max = 100_000;
    world.restart(RELAY);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.run_for(60_000);
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(spin(&mut world, SPARE[0], 50), 50, "the phones go round the relay");
    assert!((120_000..125_000 + OVERSHOOT_BYTES).contains(&stored_bytes(&mut world, RELAY)));
}

#[test]
fn every_rotation_near_the_end_of_the_chains_room_is_done_or_refused() {
    for chain_bytes_max in (0..4).map(|step| CHAIN_BYTES_MAX + step * 3_000) {
        let mut world = World::with_limits(1, |limits| limits.chain_bytes_max = chain_bytes_max);
        let rotate = |node: &mut Node| node.propose(Operation::Rotate);
        // The later ones of each batch are queued while there is still room.
        while world.call(OWNER, rotate).is_ok() {
            (0..3).for_each(|_| _ = world.call(OWNER, rotate));
            world.run_for(20_000);
            for (_, state) in world.call(OWNER, |node| Ok(node.operations())).unwrap() {
                let has_ended =
                    matches!(state, OperationState::Done(_) | OperationState::Refused(_));
                assert!(has_ended, "{chain_bytes_max}: {state:?}");
            }
        }
    }
}

#[test]
fn a_nearly_full_disk_turns_large_values_away_and_takes_notes() {
    let (mut world, guardian) = (World::new(1), GUARDIANS[0]);
    set_free(&mut world, guardian, 3 << 20);
    world.only(&[OWNER, guardian, GUARDIANS[1], GUARDIANS[2]]);
    let film = world.put(OWNER, "film", &bytes(1, 3 << 20));
    world.run_for(60_000);
    let note = world.put(OWNER, "note", b"short");
    world.run_for(60_000);
    assert!(world.counters(guardian).held_bytes < 100_000, "it took the film");
    assert!(world.acked(OWNER, note) && !world.acked(OWNER, film));

    set_free(&mut world, guardian, 30 << 20);
    world.run_for(10_000);
    assert!(world.acked(OWNER, film));
}

#[test]
fn a_wake_blames_a_full_disk_and_no_limit() {
    for relays in [1, 0] {
        let mut world = World::new(relays);
        set_free(&mut world, 2, 3 << 20);
        world.only(&[OWNER]);
        world.put(OWNER, "film", &bytes(1, 3 << 20));
        world.run();
        assert_eq!(crate::wakes::sync(&mut world, 2), [(Cause::DiskFull, None)]);
        world.only(&[2]);
        assert!(crate::wakes::sync(&mut world, OWNER).iter().all(|it| it.0 != Cause::Full));
    }
}

#[test]
fn a_wards_notes_leave_a_guardians_disk_room_for_its_own_calls() {
    let (mut world, guardian) = (World::new(1), GUARDIANS[0]);
    [guardian, SECOND].into_iter().for_each(|phone| set_free(&mut world, phone, 1 << 20));
    world.only(&[OWNER, SECOND, guardian, GUARDIANS[1], GUARDIANS[2]]);
    let note = world.put(OWNER, "note", &bytes(1, 30_000));
    world.run_for(60_000);
    assert_eq!([guardian, SECOND].map(|phone| world.status(phone).facts), [0, 1]);

    set_free(&mut world, guardian, 2 << 20);
    world.run_for(10_000);
    assert!(world.acked(OWNER, note));
}

fn set_free(world: &mut World, phone: usize, bytes: u64) {
    let set = |node: &mut Node| {
        node.set_free_bytes(Some(bytes));
        Ok(())
    };
    world.call(phone, set).unwrap();
}

const SURVIVORS: [usize; 4] = [2, 3, 4, SPARE[0]];

/// Recovers through three guardians, of which one is short of room and lacks a film of 1 MiB.
fn recover_past_a_film(free_bytes: u64) -> World {
    let mut world = World::new(1);
    ["note", "film"].into_iter().for_each(|key| _ = world.put(OWNER, key, b"short"));
    world.run();
    set_free(&mut world, 2, free_bytes);
    world.only(&[OWNER, 2, 3, 4]);
    world.put(OWNER, "film", &bytes(1, 1 << 20));
    world.run_for(60_000);
    world.only(&SURVIVORS);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.wake(&SURVIVORS.repeat(5));
    assert!(world.done(SPARE[0], recovery), "the recovery waits");
    world
}

#[test]
fn a_recovery_ends_though_a_needed_guardian_has_no_room_for_a_film() {
    let (mut world, new, film) = (recover_past_a_film(100_000), SPARE[0], [bytes(1, 1 << 20)]);
    assert!(world.get(new, "film", Scope::Latest).unwrap() == film);
    assert_eq!(world.settled(new, "note"), [b"short"]);
    // A guardian that is lost may have acknowledged the film.
    assert!(matches!(world.get(new, "film", Scope::Settled), Err(Error::Refused(_))));
    assert!(world.call(new, |node| node.list("", "", None, 9, Scope::Settled)).is_err());
    let save = world.put(new, "note", b"later");
    world.wake(&SURVIVORS.repeat(2));
    assert!(!world.acked(new, save));

    set_free(&mut world, 2, 30 << 20);
    world.wake(&SURVIVORS.repeat(2));
    assert!(world.acked(new, save) && world.settled(new, "film") == film);
}

/// It can store no vote, closing or proof, and so signs none (R13).
#[test]
fn a_recovery_waits_for_a_needed_guardian_that_can_write_nothing_and_ends_once_it_can() {
    let is_done_after = |wakes: usize| {
        let (mut world, new) = (World::new(1), SPARE[0]);
        world.put(OWNER, "note", b"short");
        world.run();
        world.only(&[]);
        let recovery = world.recover(new, &[2, 3, 4]);
        world.wake(&SURVIVORS.repeat(wakes));
        world.peers[2].disk.set_full(true);
        world.peers[2].backs_off = true;
        for _ in 0..5 {
            world.restart(2);
            world.wake(&SURVIVORS);
        }
        let is_done = world.done(new, recovery);
        assert!(is_done || world.peers[2].failures.contains(&DiskError::Full), "{wakes}");

        world.peers[2].disk.set_full(false);
        world.restart(2);
        world.wake(&SURVIVORS.repeat(5));
        assert!(world.done(new, recovery), "{wakes}");
        assert_eq!(world.settled(new, "note"), [b"short"]);
        is_done
    };
    let outcomes = Vec::from_iter((0..6).map(is_done_after));
    println!("{outcomes:?}");
    assert!(!outcomes[0] && outcomes[5] && outcomes.is_sorted(), "{outcomes:?}");
}

#[test]
fn health_is_unknown_after_a_recovery_until_a_needed_guardian_has_room() {
    let mut world = recover_past_a_film(100_000);
    assert_eq!(world.call(SPARE[0], Node::health).unwrap().recoverable, None);
    set_free(&mut world, 2, 30 << 20);
    world.wake(&SURVIVORS.repeat(2));
    assert_eq!(world.call(SPARE[0], Node::health).unwrap().recoverable, Some(true));
}

#[test]
fn a_recoverys_base_is_acknowledged_if_the_film_just_fits() {
    assert!(recover_past_a_film(1_900_000).settled(SPARE[0], "film") == [bytes(1, 1 << 20)]);
}
