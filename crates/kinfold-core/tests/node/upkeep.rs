//! Scrubbing and repairing in short wakes.

use std::collections::BTreeSet;

use kinfold_core::memory::{Fault, Point, Snapshot};
use kinfold_core::*;

use crate::world::*;

const GUARDIAN: usize = 2;
const DAY_S: u64 = 24 * 3600;
/// The table of runs, as the sixth byte of a row's key.
const RUNS: u8 = 12;

/// Damages the last run but `from_end` of the phone's first journal.
pub fn rot_a_run(world: &World, phone: usize, from_end: usize) {
    let (disk, rows) = (&world.peers[phone].disk, world.peers[phone].disk.snapshot());
    let runs = rows.rows().enumerate().filter(|(_, (key, _))| key[5] == RUNS && key[4] == 1);
    let indexes = Vec::from_iter(runs.map(|(index, _)| index as u64));
    disk.rot(indexes[indexes.len() - 1 - from_end]).unwrap();
}

/// The local numbers under which a disk has journals.
fn prefixes(rows: &Snapshot) -> BTreeSet<u8> {
    rows.rows().map(|(key, _)| key[4]).filter(|number| *number > 0).collect()
}

/// A wake that ends the moment that the phone says so.
fn short_wake(world: &mut World, phone: usize) {
    world.set_online(phone, true);
    world.peers[phone].node.iter_mut().for_each(|node| node.set_hurry(true));
    while world.peers[phone].node.as_ref().is_some_and(|node| !node.outcome().is_over) {
        world.run_frames(1);
    }
    world.set_online(phone, false);
}

/// A world whose journal takes several steps to mend.
fn long_journal() -> World {
    let mut world = World::new(1);
    world.only(&[]);
    for save in 0..16_000 {
        world.put(OWNER, &format!("note {save}"), b"mine");
    }
    world
}

#[test]
fn short_wakes_find_and_mend_rot_within_30_days() {
    for days_apart in [1, 7] {
        let mut world = World::new(1);
        for photo in 0..40 {
            world.put(OWNER, &format!("photo {photo}"), &bytes(photo, 1 << 20));
            world.run();
        }
        world.only(&[]);
        // The first wakes take the scrub part of the way, so the rot lies just behind it.
        for _ in 0..2 {
            world.pass(days_apart * DAY_S);
            short_wake(&mut world, GUARDIAN);
        }
        rot_a_run(&world, GUARDIAN, 340);
        let mut days = 0;
        while world.peers[GUARDIAN].failures.is_empty() {
            days += days_apart;
            assert!(days <= 30);
            world.pass(days_apart * DAY_S);
            short_wake(&mut world, GUARDIAN);
        }
        assert!(days > 1, "one wake read all of it");
        world.only(&ROSTER);
        world.assert_equal(&ROSTER);
    }
}

#[test]
fn a_repair_touches_only_the_journal_that_was_hit() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"mine");
    world.run();
    let own = world.call(GUARDIAN, Node::create_identity).unwrap();
    world.put(GUARDIAN, "draft", b"nobody else has this");
    world.only(&[]);
    rot_a_run(&world, GUARDIAN, 0);
    assert!(world.call(GUARDIAN, |node| node.scrub(u64::MAX)).is_err());

    // The receipts for the fact that was hit wait under the old prefix.
    assert_eq!(prefixes(&world.peers[GUARDIAN].disk.snapshot()), [1, 2, 3].into());
    assert_eq!(world.status(GUARDIAN).phase, Phase::CatchingUp);
    assert_eq!(world.call(GUARDIAN, |node| node.status(own)).unwrap().facts, 1);
    assert_eq!(
        world.get(GUARDIAN, "draft", Scope::Latest),
        Ok(vec![b"nobody else has this".into()])
    );
    world.only(&ROSTER);
    assert_eq!(prefixes(&world.peers[GUARDIAN].disk.snapshot()), [2, 3].into());
    world.assert_equal(&ROSTER);
}

#[test]
fn a_long_repair_goes_on_after_each_kill_and_keeps_the_pending_saves() {
    let mut world = long_journal();
    let facts = world.status(OWNER).facts;
    rot_a_run(&world, OWNER, 0);
    assert!(world.call(OWNER, |node| node.scrub(u64::MAX)).is_err());
    world.peers[OWNER].failures.clear();
    let mut held = Vec::new();
    while prefixes(&world.peers[OWNER].disk.snapshot()).len() > 1 {
        assert!(matches!(world.get(OWNER, "note 0", Scope::Latest), Err(Error::Busy(_))));
        let status = world.status(OWNER);
        assert!(held.last() <= Some(&status.facts) && status.lost_facts == 0);
        held.push(status.facts);
        assert!(held.len() < 10, "it starts over");
        world.restart(OWNER);
    }
    assert!(!held.is_empty(), "the first opening did all of it");
    world.only(&ROSTER);
    let status = world.status(OWNER);
    // The damaged run has come back from its second copy.
    assert_eq!((status.facts, status.pending_facts, status.lost_facts), (facts, 0, 0));
    assert_eq!(world.settled(OWNER, "note 15998"), [b"mine"]);
}

#[test]
fn a_wake_is_not_over_or_caught_up_while_a_repair_goes_on() {
    let mut world = long_journal();
    rot_a_run(&world, OWNER, 0);
    assert!(world.call(OWNER, |node| node.scrub(u64::MAX)).is_err());
    world.set_online(OWNER, true);
    let outcome = world.peers[OWNER].node.as_ref().unwrap().outcome();
    let causes = Vec::from_iter(outcome.shortfalls.iter().map(|shortfall| shortfall.cause));
    assert_eq!((outcome.is_over, causes), (false, vec![Cause::OutOfTime]));
    short_wake(&mut world, OWNER);
    assert_eq!(world.get(OWNER, "note 15998", Scope::Latest), Ok(vec![b"mine".into()]));
}

#[test]
fn a_copy_from_any_moment_of_a_repair_is_mended_when_it_is_put_back() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"mine");
    world.run();
    world.only(&[]);
    let (disk, sound) = (world.peers[OWNER].disk.clone(), world.peers[OWNER].disk.snapshot());
    let mailbox = world.peers[PHONES].disk.snapshot();
    for (row, after) in (0..sound.rows().count() as u64).flat_map(|row| [(row, 0), (row, 1)]) {
        // The power fails at the repair's first or second sync, which lands.
        let halfway = sound.to_disk();
        halfway.rot(row).unwrap();
        let error = DiskError::Failed("power".into());
        halfway.set_fault(Some(Fault { point: Point::Sync, after, error, lands: true }));
        let (config, now) = (Config::default(), Time::default());
        assert!(
            Node::open_phone(halfway.store(), halfway.vault(), config, [1; 32], now, true).is_err()
        );

        // The relay goes back too, or it would prove the vault stale by the last round's challenge.
        world.peers[PHONES].disk.restore_blocks(&mailbox);
        world.restart(PHONES);
        disk.restore_blocks(&sound);
        disk.rot(row).unwrap();
        world.restart(OWNER);
        while world.call(OWNER, |node| node.scrub(u64::MAX)) != Ok(true) {}
        world.peers[OWNER].failures.clear();
        disk.restore_data(&halfway.snapshot());
        world.restart(OWNER);
        while world.call(OWNER, |node| node.scrub(u64::MAX)) != Ok(true) {}
        world.peers[OWNER].failures.clear();
        world.wake(&[OWNER]);
        let shown = world.get(OWNER, "note", Scope::Settled);
        assert_eq!(shown, Ok(vec![b"mine".to_vec()]), "row {row}");
        world.only(&[]);
    }
}
