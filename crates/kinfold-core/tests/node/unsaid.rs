//! Nothing leaves a phone that its vault never recorded, whatever data folder comes back (R13).

use std::collections::BTreeMap;

use kinfold_core::memory::{Fault, Point, Snapshot};
use kinfold_core::*;

use crate::world::*;

const VICTIM: usize = 4;

/// Has the phone's sync number `after` fail in `act`. Returns the folder that it leaves.
fn crash(
    world: &mut World,
    phone: usize,
    after: u32,
    act: impl FnOnce(&mut World),
) -> Option<Snapshot> {
    let error = DiskError::Failed("power".into());
    let fault = Fault { point: Point::Sync, after, error, lands: false };
    world.peers[phone].disk.set_fault(Some(fault));
    world.peers[phone].backs_off = true;
    act(world);
    world.only(&[]);
    world.peers[phone].disk.set_fault(None);
    world.peers[phone].failures.pop().map(|_| world.peers[phone].disk.snapshot())
}

fn put_back(world: &mut World, phone: usize, folder: &Snapshot) {
    world.only(&[]);
    world.peers[phone].disk.restore_data(folder);
    world.restart(phone);
}

fn wipe_relay(world: &mut World) {
    put_back(world, PHONES, &Snapshot::default());
}

/// Guardians 2 and 3 accept one recovery, and the victim is killed in the wake in which it closes.
/// Given `folder`, it helps a rival to win. Then the crashed folder comes back.
fn rivals_around_a_crash(seed: usize, folder: fn(Snapshot) -> Snapshot) -> Vec<World> {
    let play = |after| {
        let mut world = World::new(1);
        world.only(&[]);
        (0..seed).for_each(|_| world.restart(SPARE[1]));
        world.recover(SPARE[0], &[2, 3, VICTIM]);
        world.wake(&[VICTIM, 2, 3, 2]);
        world.only(&[]);
        let backup = folder(world.peers[VICTIM].disk.snapshot());
        let crashed = crash(&mut world, VICTIM, after, |world| world.wake(&[VICTIM]))?;
        put_back(&mut world, VICTIM, &backup);
        wipe_relay(&mut world);
        world.only(&[VICTIM, 5, 6]);
        if world.status(VICTIM).phase != Phase::Active {
            // It had closed for the first, which only the two others have.
            return Some(None);
        }
        world.recover(SPARE[1], &[5, 6, VICTIM]);
        world.run();
        put_back(&mut world, VICTIM, &crashed);
        Some(Some(world))
    };
    (0..).map_while(play).flatten().collect()
}

#[test]
fn a_closing_stays_in_though_the_phone_has_used_its_version_since() {
    let worlds = (0..4).flat_map(|seed| rivals_around_a_crash(seed, |backup| backup));
    let mut commits = 0;
    for mut world in worlds {
        commits += world.status(5).epoch.unwrap();
        wipe_relay(&mut world);
        world.wake(&[VICTIM, 2, 3, VICTIM, 2, 3]);
        let (mut closings, journal) = (BTreeMap::new(), world.journal);
        for said in world.frames.iter().flat_map(|(.., frame)| tap::said(frame, journal)) {
            if let tap::Word::Closing(proposal, _) = said.word {
                let first = *closings.entry((said.author, said.epoch)).or_insert(proposal);
                assert_eq!(first, proposal, "a guardian has closed for two proposals");
            }
        }
        world.only(&GUARDIANS);
        world.assert_equal(&GUARDIANS);
    }
    assert!(commits > 0);
}

#[test]
fn key_shares_for_a_proposal_that_lost_do_not_replace_the_real_ones() {
    let mut recoveries = 0;
    for mut world in (0..8).flat_map(|seed| rivals_around_a_crash(seed, |_| Snapshot::default())) {
        world.only(&[VICTIM, 5, 6]);
        world.only(&[VICTIM, 5, 6, SPARE[0], SPARE[1]]);
        world.run_for(60_000);
        if world.status(5).epoch == Some(1) {
            let phases = [SPARE[0], SPARE[1]].map(|phone| world.status(phone).phase);
            assert!(phases.contains(&Phase::Active), "{phases:?}");
            recoveries += 1;
        }
    }
    assert!(recoveries > 0);
}

/// The victim is killed as it gives a receipt, and closes the epoch from a backup. Then the crashed
/// folder comes back, and `harm` is done to it.
fn keeps_a_receipt_in(harm: impl FnOnce(&mut World)) {
    let mut world = World::new(1);
    world.only(&[]);
    let backup = world.peers[VICTIM].disk.snapshot();
    world.put(SECOND, "note", b"late");
    world.wake(&[SECOND]);
    let crashed = crash(&mut world, VICTIM, 1, |world| world.wake(&[VICTIM])).unwrap();
    put_back(&mut world, VICTIM, &backup);
    wipe_relay(&mut world);
    world.propose(OWNER, Operation::Rotate);
    world.only(&[OWNER, 2, 3, VICTIM]);
    world.only(&[]);
    world.peers[VICTIM].disk.restore_data(&crashed);
    harm(&mut world);
    world.restart(VICTIM);
    world.frames.clear();
    world.wake(&[VICTIM]);
    let said = world.frames.iter().flat_map(|(.., frame)| tap::said(frame, world.journal));
    let receipts = said.filter(|said| matches!(said.word, tap::Word::Receipt(_)));
    assert_eq!(Vec::from_iter(receipts.map(|said| said.epoch).max_by_key(|it| *it == 0)), [1]);
}

#[test]
fn a_receipt_stays_in_though_the_guardian_has_closed_its_epoch_without_that_fact() {
    keeps_a_receipt_in(|_| {});
}

#[test]
fn a_receipt_stays_in_though_the_folders_copy_of_its_last_change_is_damaged() {
    const BINDING: [u8; 6] = [0, 0, 0, 0, 0, 2];
    keeps_a_receipt_in(|world| {
        let disk = &world.peers[VICTIM].disk;
        let row = disk.snapshot().rows().position(|(key, _)| key.starts_with(&BINDING));
        disk.rot(row.unwrap() as u64);
    });
}

fn drafted() -> (World, Holders) {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "drafted", b"early");
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    (world, Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 })
}

#[test]
fn a_genesis_that_a_crash_kept_from_the_vault_is_dropped_and_the_drafts_saves_are_kept() {
    for has_spread in [true, false] {
        let (mut world, holders) = drafted();
        let backup = world.peers[OWNER].disk.snapshot();
        let found = |world: &mut World| world.call(OWNER, |node| node.found(&[], &holders));
        let crashed = crash(&mut world, OWNER, 1, |world| drop(found(world))).unwrap();
        put_back(&mut world, OWNER, &backup);
        let identity = found(&mut world).unwrap();
        world.only(if has_spread { &ROSTER } else { &[] });
        put_back(&mut world, OWNER, &crashed);
        world.only(&ROSTER);
        assert_eq!(world.status(OWNER).identity, Some(identity));
        world.put(OWNER, "note", b"later");
        world.run();

        world.recover(SPARE[0], &GUARDIANS);
        world.only(&[2, 3, 4, SPARE[0]]);
        let restored = ["drafted", "note"].map(|key| world.settled(SPARE[0], key));
        assert_eq!(restored, [[b"early"], [b"later"]]);
    }
}

#[test]
fn a_genesis_that_no_peer_has_yet_outlasts_the_data_folder() {
    for has_backup in [true, false] {
        let (mut world, holders) = drafted();
        let backup = world.peers[OWNER].disk.snapshot();
        world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
        put_back(&mut world, OWNER, &if has_backup { backup } else { Snapshot::default() });
        world.only(&ROSTER);
        let save = world.put(OWNER, "note", b"later");
        world.run();
        assert!(world.acked(OWNER, save));
        assert_eq!(world.settled(OWNER, "drafted").len(), usize::from(has_backup));
    }
}

#[test]
fn a_folder_from_before_a_vault_was_put_back_does_not_cost_its_new_seat() {
    let mut world = World::new(1);
    let copy = world.peers[SECOND].disk.snapshot();
    for note in 0..60 {
        world.put(SECOND, "note", &[note]);
    }
    world.run();
    let backup = world.peers[SECOND].disk.snapshot();
    world.peers[SECOND].disk.restore_everything(&copy);
    world.restart(SECOND);
    world.run();
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    put_back(&mut world, SECOND, &backup);
    world.only(&ROSTER);
    assert_eq!(world.status(SECOND).phase, Phase::Active);
}

#[test]
fn a_backup_keeps_a_commit_whose_closing_the_vault_remembers() {
    let mut world = World::new(1);
    world.only(&[]);
    let mut backups = Vec::new();
    for _ in 0..3 {
        world.propose(OWNER, Operation::Rotate);
        for phone in [OWNER, 2, 3, VICTIM].into_iter().cycle().take(16) {
            world.wake(&[phone]);
            if phone == 2 {
                backups.push((world.peers[2].disk.snapshot(), world.status(2).epoch));
            }
        }
    }
    assert_eq!(world.status(2).epoch, Some(3));
    for (backup, epoch) in backups {
        put_back(&mut world, 2, &backup);
        let beginnings = world.peers[2].disk.snapshot().rows().filter(|row| row.0[5] == 5).count();
        assert_eq!(Some(beginnings as u64 - 1), epoch);
    }
}

#[test]
fn a_folder_from_a_backup_that_was_opened_does_not_cost_the_original_its_seat() {
    for later_saves in [0, 8] {
        let mut world = World::new(1);
        world.only(&[]);
        let original = world.peers[SECOND].disk.snapshot();
        world.peers[SECOND].disk.restore_everything(&original);
        world.restart(SECOND);
        let opened = world.peers[SECOND].disk.snapshot();
        world.peers[SECOND].disk.restore_blocks(&original);
        world.restart(SECOND);
        for note in 0..later_saves {
            world.put(SECOND, "note", &[note]);
            world.only(&ROSTER);
        }
        put_back(&mut world, SECOND, &opened);
        world.only(&ROSTER);
        assert_eq!(world.status(SECOND).phase, Phase::Active);
    }
}

#[test]
fn a_folder_shows_the_same_old_vault_to_be_stale_twice() {
    let mut world = World::new(1);
    let old = world.peers[SECOND].disk.snapshot();
    world.put(SECOND, "note", b"later");
    world.run();
    world.only(&[]);
    for _ in 0..2 {
        let folder = world.peers[SECOND].disk.snapshot();
        world.peers[SECOND].disk.restore_blocks(&old);
        put_back(&mut world, SECOND, &folder);
        assert_eq!(world.status(SECOND).phase, Phase::SeatLost);
    }
}
