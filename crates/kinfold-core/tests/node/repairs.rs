//! A repair deletes no sound row, and works in small steps (R14).

mod counts;
mod dismissed;
mod model;
mod remainders;
mod returning;
mod second_copies;
mod seeded;
mod snapshots;
mod successors;
mod twice;

use std::collections::BTreeSet;

use kinfold_core::memory::{Fault, Point, Snapshot};
use kinfold_core::*;

use crate::world::*;

/// Tables, as the sixth byte of a row's key.
const BEGINNINGS: u8 = 5;
pub const RUNS: u8 = 12;
const SECOND_COPIES: u8 = 93;

/// Damages a row by its number. If that is a run with a second copy, it damages that too.
fn rot_both(world: &World, phone: usize, row: u64) {
    let (disk, rows) = (&world.peers[phone].disk, world.peers[phone].disk.snapshot().without_rot());
    let (key, value) = rows.rows().nth(row as usize).unwrap();
    let copy = tap::second_copy_key(world.journal, key, value);
    disk.rot(row).unwrap();
    if let Some(copy) = rows.rows().position(|(key, _)| Some(key) == copy.as_deref()) {
        disk.rot(copy as u64).unwrap();
    }
}

/// Keeps the latest orphan of each key, as `kinfold orphans --keep` does. Returns their keys' names.
fn keep_orphans(world: &mut World, phone: usize) -> Vec<String> {
    let mut orphans = world.call(phone, |node| node.orphans(None, usize::MAX)).unwrap();
    orphans.sort_by_key(|it| it.key.clone());
    orphans.dedup_by_key(|it| it.key.clone());
    for Orphan { key, .. } in &orphans {
        world
            .call(phone, |node| {
                node.last_orphan(key).and_then(|last| node.keep_orphan(&last.unwrap()))
            })
            .unwrap();
    }
    orphans.into_iter().map(|orphan| orphan.key.name).collect()
}

/// These phones meet, the owner keeps its orphans, and they meet again. Returns their keys' names.
fn meet_and_keep(world: &mut World, phones: &[usize]) -> Vec<String> {
    world.only(phones);
    world.run_for(60_000);
    let kept = keep_orphans(world, OWNER);
    world.run_for(60_000);
    kept
}

/// Its pending facts, orphans and lost facts.
fn counts(world: &mut World, phone: usize) -> (u64, u64, u64) {
    let status = world.status(phone);
    (status.pending_facts, status.orphaned_saves, status.lost_facts)
}

/// Damages the `nth` row of `table` with any second copy, and has the phone find that.
pub fn hit(world: &mut World, phone: usize, table: u8, nth: usize) {
    let rows = world.peers[phone].disk.snapshot();
    let found = rows.rows().enumerate().filter(|(_, (key, _))| key[5] == table).nth(nth);
    rot_both(world, phone, found.unwrap().0 as u64);
    world.scrub(phone);
}

/// Saves a value that is to be hit, and returns its place among the rows of runs.
fn put_one_to_hit(world: &mut World) -> usize {
    let before = run_keys(world);
    world.put(OWNER, "hit", b"lost");
    run_keys(world).iter().position(|row| !before.contains(row)).unwrap()
}

/// The keys of the owner's rows of runs.
fn run_keys(world: &World) -> Vec<Vec<u8>> {
    let rows = world.peers[OWNER].disk.snapshot();
    rows.rows().filter(|it| it.0[5] == RUNS).map(|it| it.0.to_vec()).collect()
}

fn runs(world: &World, phone: usize) -> usize {
    world.peers[phone].disk.snapshot().rows().filter(|(key, _)| key[5] == RUNS).count()
}

fn prefixes(rows: &Snapshot) -> usize {
    rows.rows().map(|(key, _)| key[4]).filter(|it| *it > 0).collect::<BTreeSet<_>>().len()
}

/// Kills the owner's wake once it has made `after` syncs, and says whether it made that many.
fn wake_and_kill(world: &mut World, after: u32) -> bool {
    world.peers[OWNER].failures.clear();
    let error = DiskError::Failed("power".into());
    let fault = Fault { point: Point::Sync, after, error, lands: true };
    world.peers[OWNER].disk.set_fault(Some(fault));
    world.peers[OWNER].backs_off = true;
    world.wake(&[OWNER]);
    world.peers[OWNER].disk.set_fault(None);
    let was_killed = world.peers[OWNER].failures.pop().is_some();
    world.restart(OWNER);
    was_killed
}

fn wipe_relay(world: &mut World) {
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
}

fn latest(world: &mut World, phone: usize, key: &str) -> Vec<Vec<u8>> {
    world.get(phone, key, Scope::Latest).unwrap()
}

/// An identity in its second epoch, with some acknowledged values.
fn with_history() -> World {
    let mut world = World::new(1);
    for old in 0..3 {
        world.put(OWNER, &format!("old {old}"), &bytes(old, 1_000));
    }
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    world.only(&[]);
    world
}

#[test]
fn damage_to_what_peers_hold_costs_no_pending_save() {
    for (table, nth) in [(RUNS, 0), (BEGINNINGS, 0), (BEGINNINGS, 1)] {
        let mut world = with_history();
        let save = world.put(OWNER, "note", b"pending");
        hit(&mut world, OWNER, table, nth);
        world.restart(OWNER);
        world.only(&ROSTER);
        assert!(world.acked(OWNER, save), "row {nth} of table {table}");
        assert_eq!(prefixes(&world.peers[OWNER].disk.snapshot()), 1, "rows stay parked");
    }
}

#[test]
fn damage_to_what_peers_hold_does_not_cost_a_guardian_the_last_copy_of_a_save() {
    for (table, nth) in [(RUNS, 0), (BEGINNINGS, 0), (BEGINNINGS, 1)] {
        let mut world = with_history();
        let save = world.put(OWNER, "note", b"precious");
        world.only(&[OWNER, 2, 3, 4]);
        assert!(world.acked(OWNER, save));
        world.only(&[]);
        wipe_relay(&mut world);
        hit(&mut world, 2, table, nth);
        let recovery = world.recover(SPARE[0], &[5, 6]);
        world.only(&[2, 5, 6]);
        assert_eq!(world.recover(SPARE[0], &[2]), recovery);
        world.only(&[2, 5, 6, SPARE[0]]);
        world.run_for(60_000);
        assert_eq!(world.settled(SPARE[0], "note"), [b"precious"], "row {nth} of table {table}");
    }
}

#[test]
fn the_parked_writes_of_a_rename_are_kept_together() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "old", b"text");
    world.put(OWNER, "hit", b"lost");
    let rename = [KeyEdit::Delete("old".into()), KeyEdit::Put("new".into(), b"text".into())];
    world.call(OWNER, |node| node.apply(&rename, &[])).unwrap();
    world.put(OWNER, "old", b"note");
    hit(&mut world, OWNER, RUNS, 1);
    let note = world.call(OWNER, |node| node.last_orphan(&"old".into())).unwrap().unwrap();
    world.call(OWNER, |node| node.keep_orphan(&note)).unwrap();
    assert_eq!(world.status(OWNER).orphaned_saves, 0);
    let values = ["old", "new"].map(|key| world.get(OWNER, key, Scope::Latest).unwrap());
    assert_eq!(values, [[b"note"], [b"text"]]);
}

#[test]
fn damage_to_a_draft_costs_only_the_save_that_it_hit() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    world.put(OWNER, "deleted", b"early");
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "photo", &bytes(1, 1_500_000));
    world.put(OWNER, "shrunk", &bytes(2, 200_000));
    world.put(OWNER, "shrunk", b"small");
    world.put(OWNER, "grown", b"small");
    world.put(OWNER, "grown", &bytes(3, 200_000));
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    hit(&mut world, OWNER, RUNS, 1);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    assert_eq!(keep_orphans(&mut world, OWNER), ["deleted", "grown", "photo", "shrunk"]);

    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    world.only(&ROSTER);
    let shown = ["deleted", "hit", "photo", "shrunk", "grown"].map(|it| world.settled(OWNER, it));
    let (photo, grown) = (bytes(1, 1_500_000), bytes(3, 200_000));
    assert!(shown == [vec![], vec![], vec![photo], vec![b"small".into()], vec![grown]]);
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn a_save_behind_a_lost_one_is_an_orphan_that_replaces_nothing_until_it_is_kept() {
    let mut world = World::new(1);
    world.only(&[]);
    let lost = world.put(OWNER, "hit", b"lost");
    let note = world.put(OWNER, "note", b"mine");
    world.put(SECOND, "note", b"concurrent");
    world.only(&ROSTER[1..]);
    hit(&mut world, OWNER, RUNS, 0);
    let states = |world: &mut World| {
        [lost, note].map(|it| world.call(OWNER, |node| node.save_state(&it)).unwrap())
    };
    world.only(&[OWNER]);
    assert_eq!(states(&mut world), [SaveState::Lost, SaveState::Pending]);
    assert_eq!(counts(&mut world, OWNER), (2, 0, 1), "the note and the marker are pending");
    assert!(world.status(OWNER).parked_saves_wait);
    world.only(&ROSTER);
    assert_eq!(states(&mut world), [SaveState::Lost, SaveState::Orphaned]);
    assert!(!world.status(OWNER).parked_saves_wait);
    assert_eq!(counts(&mut world, OWNER), (0, 1, 1));
    assert_eq!(latest(&mut world, OWNER, "note"), [&b"concurrent"[..], b"mine"]);
    assert_eq!(world.settled(SECOND, "note"), [b"concurrent"]);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["note"]);
    assert_eq!(latest(&mut world, OWNER, "note"), [b"mine"]);
    assert_eq!(world.settled(SECOND, "note"), [b"mine"]);
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn orphans_are_listed_among_the_keys_and_in_pages_and_end_when_discarded() {
    let mut world = World::new(1);
    ["a", "c", "e"].into_iter().for_each(|key| _ = world.put(OWNER, key, b"old"));
    world.run();
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    ["b", "c", "f"].into_iter().for_each(|key| _ = world.put(OWNER, key, b"new"));
    world.call(OWNER, |node| node.delete(&"e".into())).unwrap();
    world.call(OWNER, |node| node.put(&Key::new("other", "z"), b"new")).unwrap();
    hit(&mut world, OWNER, RUNS, row);
    world.only(&ROSTER);
    let listed = |world: &mut World| {
        let mut keys = Vec::<(String, usize)>::new();
        while let after = keys.last().map(|it| it.0.clone())
            && let page =
                world.call(OWNER, |node| node.list("", "", after.as_deref(), 1, Scope::Latest))
            && let Some(entry) = page.unwrap().pop()
        {
            keys.push((entry.key.name, entry.versions.len()));
        }
        let contexts = world.call(OWNER, Node::contexts).unwrap().len();
        (String::from_iter(keys.iter().map(|(name, count)| name.repeat(*count))), contexts)
    };
    assert_eq!(listed(&mut world), ("abccef".into(), 2));
    let (mut after, mut names) = (None, String::new());
    while let Some(orphan) =
        world.call(OWNER, |node| node.orphans(after.as_ref(), 1)).unwrap().pop()
    {
        world.call(OWNER, |node| node.discard_orphan(&orphan)).unwrap();
        assert_eq!(world.call(OWNER, |node| node.keep_orphan(&orphan)), Err(Error::Conflict));
        (after, names) = (Some(orphan.save), names + &orphan.key.name);
    }
    assert_eq!(names, "bcefz");
    world.run();
    assert_eq!(listed(&mut world), ("ace".into(), 1));
    assert_eq!(world.settled(SECOND, "c"), [b"old"]);
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn a_page_of_pending_saves_crowds_no_orphan_out_of_their_listing() {
    let mut world = World::new(1);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    let names = ["note1", "note2", "note3", "note4", "note5", "note6"];
    names[..3].iter().for_each(|name| _ = world.put(OWNER, name, b"orphan"));
    hit(&mut world, OWNER, RUNS, row);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).orphaned_saves, 3);
    world.only(&[]);
    names[3..].iter().for_each(|name| _ = world.put(OWNER, name, b"pending"));
    for count in 1..=6 {
        let listed = crate::answers::pending(&mut world, count).0;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.0)), names, "pages of {count}");
    }
}

#[test]
fn a_removed_phone_still_reads_out_all_that_the_damage_did_not_hit() {
    for (table, nth, keys) in [(RUNS, 0, 2), (BEGINNINGS, 1, 3)] {
        let mut world = World::new(1);
        world.put(SECOND, "hit", b"old");
        world.put(SECOND, "photo", &bytes(1, 200_000));
        world.run();
        world.set_online(SECOND, false);
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        world.put(SECOND, "diary", b"precious");
        world.wake(&[SECOND]);
        hit(&mut world, SECOND, table, nth);
        let (mut after, mut read) = (None, Vec::new());
        while let Some(entry) =
            world.call(SECOND, |node| node.list_stale(after.as_ref(), 1)).unwrap().pop()
        {
            let piece = |index| world.call(SECOND, |it| it.read_stale(&entry.versions[0], index));
            read.push((0..).map(piece).map_while(Result::unwrap).flatten().collect::<Vec<_>>());
            after = Some(entry.key);
        }
        assert_eq!(read.len(), keys);
        assert!(read[0] == b"precious" && read[keys - 1] == bytes(1, 200_000));
    }
}

#[test]
fn parked_rows_go_with_a_deleted_identity() {
    let mut world = with_history();
    let deletion = world.propose(OWNER, Operation::Delete);
    world.only(&ROSTER);
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(!matches!(world.operation(OWNER, deletion), OperationState::Refused(_)));
    world.only(&[]);
    world.put(SECOND, "note", b"pending");
    hit(&mut world, SECOND, RUNS, 0);
    assert_eq!(prefixes(&world.peers[SECOND].disk.snapshot()), 2);
    world.pass(31 * 24 * 3600);
    world.only(&GUARDIANS);
    world.only(&ROSTER);
    assert_eq!(world.status(SECOND).phase, Phase::Deleted);
    assert!(
        world.peers[SECOND]
            .disk
            .snapshot()
            .rows()
            .all(|(key, _)| ![RUNS, SECOND_COPIES].contains(&key[5]))
    );
}

#[test]
fn a_repair_commits_each_megabyte() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 12 << 20));
    world.run();
    world.put(OWNER, "photo", &bytes(2, 100_000));
    world.run();
    world.only(&[]);
    hit(&mut world, 2, 3, 0);
    assert_eq!(world.status(2).facts, world.status(3).facts);
    assert!(world.counters(2).store_commits >= 10);
}

#[test]
fn a_repair_keeps_the_acceptances_that_wait_for_a_seat() {
    let mut world = with_history();
    world.enlist(OWNER, Role::Device, &[SPARE[0]]);
    hit(&mut world, OWNER, RUNS, 0);
    world.only(&ROSTER);
    assert_eq!(world.call(OWNER, Node::admitted).unwrap().len(), 1);
}

/// Each row in turn, and then seeded pairs of them, on a device and on a guardian that hold the only
/// copies of some facts.
#[test]
fn whichever_rows_are_hit_no_sound_one_vanishes() {
    let mut world = with_history();
    world.put(SECOND, "theirs", &bytes(7, 100_000));
    world.only(&ROSTER);
    world.only(&[]);
    let spread = world.peers.iter().map(|peer| peer.disk.snapshot()).collect::<Vec<_>>();
    world.put(OWNER, "first", b"1");
    world.put(OWNER, "large", &bytes(8, 100_000));
    world.put(OWNER, "last", b"2");
    world.wake(&[OWNER, 2]);
    world.only(&[]);
    let (mut rng, mut tables) = (crypto::Rng::new([1; 32]), BTreeSet::new());
    for victim in [OWNER, 2] {
        let (sound, facts) = (world.peers[victim].disk.snapshot(), world.fact_ids(victim));
        let rows = sound.rows().count() as u64;
        let pairs = Vec::from_iter((0..20).map(|_| vec![rng.below(rows), rng.below(rows)]));
        for picks in (0..rows).map(|row| vec![row]).chain(pairs) {
            for phone in [victim, 3, 4, 5, PHONES] {
                let before = if phone == victim { &sound } else { &spread[phone] };
                world.peers[phone].disk.restore_blocks(before);
                world.restart(phone);
            }
            let hit = picks.iter().map(|pick| world.peers[victim].disk.rot(*pick).unwrap());
            let hit = Vec::from_iter(hit);
            tables.extend(hit.iter().map(|key| key[5]));
            world.scrub(victim);
            // Each of these rows ends in a signature, and is stored anew as it was.
            let is_signed = |key: &[u8]| [BEGINNINGS, RUNS].contains(&key[5]);
            let end = |value: &[u8]| value[value.len() - 32..].to_vec();
            let now = world.peers[victim].disk.snapshot();
            let kept = now.rows().filter(|row| is_signed(row.0)).map(|row| end(row.1));
            let kept = BTreeSet::from_iter(kept);
            for (key, value) in sound.rows().filter(|row| is_signed(row.0)) {
                assert!(hit.iter().any(|it| it == key) || kept.contains(&end(value)), "{hit:?}");
            }

            world.only(&[victim, 3]);
            let runs_hit = hit.iter().filter(|key| key[5] == RUNS).count();
            if runs_hit == 0 {
                let held = BTreeSet::from_iter(world.fact_ids(victim));
                assert!(facts.iter().all(|fact| held.contains(fact)), "{hit:?}");
                assert_eq!(world.status(victim).phase, Phase::Active, "{hit:?}");
            }
            if victim == OWNER {
                // A save is an orphan only once a quorum is known to lack it.
                world.only(&[victim, 3, 4, 5]);
                let keys = ["first", "large", "last"].into_iter();
                let lost = keys.filter(|key| latest(&mut world, OWNER, key).is_empty()).count();
                assert!(lost <= runs_hit, "{hit:?}");
                assert_eq!(latest(&mut world, OWNER, "theirs").len(), 1, "{hit:?}");
            }
            world.only(&[]);
        }
    }
    assert!(tables.len() >= 12, "{tables:?}");
}

#[test]
fn an_acknowledged_save_is_no_orphan_though_the_relay_has_lost_what_it_follows() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "hit", b"old");
    world.put(OWNER, "secret", b"old");
    world.wake(&[OWNER]);
    world.only(&ROSTER[1..]);
    world.call(SECOND, |node| node.delete(&"secret".into())).unwrap();
    world.run();
    world.only(&[]);
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, 0);
    world.wake(&[OWNER]);
    assert_eq!(world.status(OWNER).orphaned_saves, 0);
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "hit"), [b"old"]);
    assert!(latest(&mut world, OWNER, "secret").is_empty());
}

#[test]
fn a_backup_brings_back_no_orphan_that_was_kept_or_replaced() {
    let mut world = World::new(1);
    world.only(&[]);
    for key in ["hit", "edited", "deleted"] {
        world.put(OWNER, key, b"old");
    }
    hit(&mut world, OWNER, RUNS, 0);
    let backup = world.peers[OWNER].disk.snapshot();
    world.wake(&[OWNER]);
    world.put(OWNER, "edited", b"new");
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["deleted"]);
    assert_eq!(world.settled(OWNER, "deleted"), [b"old"]);
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    world.run();
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.only(&ROSTER);
    assert_eq!(latest(&mut world, OWNER, "edited"), [b"new"]);
    assert!(latest(&mut world, OWNER, "deleted").is_empty());
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn a_repair_that_is_killed_at_any_sync_and_meets_damage_again_reports_the_lost_save() {
    for after in 0..4 {
        let mut world = World::new(1);
        world.put(OWNER, "photo", &bytes(1, 3 << 20));
        world.run();
        world.only(&[]);
        world.put(OWNER, "hit", b"lost");
        world.put(OWNER, "note", b"kept");
        let disk = world.peers[OWNER].disk.clone();
        let runs = disk
            .snapshot()
            .rows()
            .enumerate()
            .filter(|it| it.1.0[5] == RUNS)
            .map(|it| it.0)
            .collect::<Vec<_>>();
        rot_both(&world, OWNER, runs[runs.len() - 2] as u64);
        let error = DiskError::Failed("power".into());
        disk.set_fault(Some(Fault { point: Point::Sync, after, error, lands: true }));
        let (config, now) = (Config::default(), world.time(OWNER));
        assert!(Node::open_phone(disk.store(), disk.vault(), config, [1; 32], now, true).is_err());
        // The layout's version, which belongs to no journal.
        disk.rot(0);
        world.restart(OWNER);
        assert_eq!(meet_and_keep(&mut world, &ROSTER), ["note"]);
        assert_eq!(world.status(OWNER).lost_facts, 1, "after {after}");
        assert_eq!(world.settled(OWNER, "note"), [b"kept"]);
    }
}

#[test]
fn an_original_that_comes_back_is_replaced_by_the_save_that_kept_it_and_undoes_no_delete() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "hit", b"old");
    world.put(OWNER, "shrunk", &bytes(1, 100_000));
    for key in ["shrunk", "deleted", "kept"] {
        world.put(OWNER, key, b"old");
    }
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    wipe_relay(&mut world);
    hit(&mut world, OWNER, RUNS, 0);
    meet_and_keep(&mut world, &ROSTER[..6]);
    for key in ["shrunk", "deleted"] {
        assert_eq!(world.settled(SECOND, key), [b"old"]);
        world.call(SECOND, |node| node.delete(&key.into())).unwrap();
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    let shown = ["hit", "kept", "shrunk", "deleted"].map(|key| world.settled(SECOND, key).len());
    assert_eq!(shown, [1, 1, 0, 0]);
}

#[test]
fn a_device_with_parked_saves_goes_on_though_a_relay_stays_busy_and_loses_none() {
    let mut world = parked_behind_a_busy_relay();
    world.peers[PHONES].config.limits = Config::default().limits;
    world.restart(PHONES);
    world.only(&ROSTER);
    world.run_for(600_000);
    for phone in [OWNER, SECOND] {
        assert!(world.settled(phone, "film") == [bytes(1, 3_000_000)]);
        assert!(world.settled(phone, "clip") == [bytes(3, 100_000)]);
        assert_eq!(world.settled(phone, "photo"), [b"later"]);
    }
    assert_eq!(counts(&mut world, OWNER), (0, 0, 0));
}

#[test]
fn parked_saves_become_orphans_if_that_relay_loses_what_they_wait_for() {
    let mut world = parked_behind_a_busy_relay();
    world.peers[PHONES].config.limits = Config::default().limits;
    wipe_relay(&mut world);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["clip"]);
    assert!(world.settled(SECOND, "clip") == [bytes(3, 100_000)]);
    assert_eq!(world.settled(SECOND, "photo"), [b"later"]);
}

/// Only a busy relay has the owner's film. Its photo and clip are parked, and it has replaced the photo since.
fn parked_behind_a_busy_relay() -> World {
    let (mut world, relay) = (World::new(2), PHONES);
    world.only(&[]);
    world.set_online(relay + 1, false);
    let before = run_keys(&world);
    for (seed, key) in [(1, "film"), (2, "photo")] {
        world.put(OWNER, key, &bytes(seed, 3_000_000));
    }
    world.put(OWNER, "clip", &bytes(3, 100_000));
    let row = run_keys(&world).iter().position(|row| !before.contains(row)).unwrap();
    world.wake(&[OWNER]);
    world.only(&[]);
    world.set_online(relay + 1, true);
    world.peers[relay].config.limits.transfers_max = 0;
    world.restart(relay);
    hit(&mut world, OWNER, RUNS, row);
    world.only(&[OWNER]);
    world.run_for(3_600_000);
    assert_eq!(world.status(OWNER).phase, Phase::Active, "it still waits");
    world.put(OWNER, "photo", b"later");
    world.run_for(60_000);
    world
}
