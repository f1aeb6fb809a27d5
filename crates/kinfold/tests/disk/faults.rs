//! Each read, write and sync fails in turn, and nothing that was committed is lost.

use std::cell::Cell;
use std::fs::File;
use std::path::Path;
use std::rc::Rc;

use kinfold::crypto::Rng;
use kinfold::store::{FileDepot, FileStore};
use kinfold::vault::FileVault;
use kinfold::{DiskError, Store, Vault, VaultContents};
use kinfold_core::{Bin, Depot, JournalId};
use rustix::io::Errno;
use tempfile::tempdir;

use crate::faulty::{Call, Disk};
use crate::{END, Rows, import, length, open, pattern, read_all};

/// The error, and how many calls of one kind fail in a row. The last is a disk that is full for a while.
const FAULTS: [(Errno, u32); 4] =
    [(Errno::IO, 1), (Errno::IO, 6), (Errno::NOSPC, 1), (Errno::NOSPC, 3)];

/// Runs `story` once for each call that it makes and each fault. It is given the disk, and what
/// starts the fault's count.
pub fn fail_each_call(story: impl Fn(&Disk, &dyn Fn())) {
    for (errno, times) in FAULTS {
        for first in 0.. {
            let (disk, hit) = (Disk::new(), Rc::new(Cell::new(None)));
            let start = || {
                let (hit, mut before, mut left) = (hit.clone(), first, times);
                disk.set_fault(Some(Box::new(move |call, path| {
                    let reads = call == Call::Read;
                    if (errno == Errno::NOSPC && reads) || left == 0 {
                        return None;
                    }
                    if before > 0 {
                        before -= 1;
                        return None;
                    }
                    if hit.get().is_some_and(|were_reads| were_reads != reads) {
                        return None;
                    }
                    println!("{errno} in call {first}: {call:?} of {}", path.display());
                    hit.set(Some(reads));
                    left -= 1;
                    Some(errno)
                })));
            };
            story(&disk, &start);
            if hit.get().is_none() {
                assert!(first > 1, "no call was seen");
                break;
            }
        }
    }
}

/// `None` after an error of the system, which must never be reported as damage.
fn unless_failed<T>(result: Result<T, DiskError>) -> Option<T> {
    assert!(
        !matches!(result, Err(DiskError::Damaged(_) | DiskError::InUse(_))),
        "{:?}",
        result.err()
    );
    result.ok()
}

/// Commits of all sizes, with openings, scrubs and tidying between them. It opens again after an error.
fn store_story(seed: u8, disk: &Disk, start: &dyn Fn()) {
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([seed; 32]));
    // The last state that was committed or read, and those whose commits failed since.
    let (mut states, mut held) = (vec![Rows::new()], None);
    start();
    for round in 0..8 {
        let (key, bytes) = (vec![rng.below(5) as u8], [30, 3000, 70_000][rng.below(3) as usize]);
        let step = || {
            let mut store = held.take().map_or_else(|| FileStore::open(dir.path(), 0), Ok)?;
            let mut rows = read_all(&mut store)?;
            assert!(states.contains(&rows), "round {round}");
            store.put(&key, &pattern(round, bytes))?;
            rows.insert(key, pattern(round, bytes));
            states.push(rows.clone());
            store.commit()?;
            states = vec![rows];
            match round {
                2 => store.recheck()?,
                4 => while !store.tidy()? {},
                _ => {}
            }
            Ok((round % 2 == 0).then_some(store))
        };
        held = unless_failed({ step }()).flatten();
    }
    drop(held);
    disk.set_fault(None);
    disk.lose_power(dir.path());
    assert!(states.contains(&read_all(&mut open(dir.path())).unwrap()));
}

#[test]
fn a_store_keeps_every_commit() {
    let seeds = std::env::var("KINFOLD_TEST_SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| fail_each_call(|disk, start| store_story(seed, disk, start)));
}

#[test]
fn an_upgrade_keeps_every_row() {
    let expected = import::expected().pop().unwrap();
    fail_each_call(|disk, start| {
        let dir = import::fixture();
        start();
        (0..2).for_each(|_| drop(unless_failed(FileStore::open(dir.path(), 64 << 10))));
        disk.set_fault(None);
        disk.lose_power(dir.path());
        assert!(read_all(&mut open(dir.path())).unwrap() == expected);
    });
}

/// Opens the store on a disk that fails every call after some syncs.
fn stop_after(mut syncs: i32, disk: &Disk, dir: &Path) {
    disk.set_fault(Some(Box::new(move |call, _| {
        syncs -= i32::from(call == Call::Sync);
        (syncs < 0).then_some(Errno::IO)
    })));
    drop(FileStore::open(dir, 64 << 10));
    disk.set_fault(None);
}

#[test]
fn an_upgrade_that_was_stopped_keeps_what_the_old_program_did_meanwhile() {
    let expected = import::expected().pop().unwrap();
    for syncs in 0.. {
        let (disk, dir) = (Disk::new(), import::fixture());
        // The old store lacks its last commits at first, and has them by the second try.
        let recent = dir.path().join("store-recent");
        let commits = std::fs::read(&recent).unwrap();
        crate::truncate(&recent, 0);
        stop_after(syncs, &disk, dir.path());
        if !dir.path().join("store").exists() {
            return assert!(syncs > 2);
        }
        std::fs::write(&recent, commits).unwrap();
        assert!(read_all(&mut open(dir.path())).unwrap() == expected, "after {syncs} syncs");
    }
}

#[test]
fn a_vault_keeps_its_blob_and_is_never_taken_for_a_copy() {
    fail_each_call(|disk, start| {
        let dir = tempdir().unwrap();
        let (mut vault, mut blobs) = (FileVault::open(dir.path()).unwrap(), vec![None]);
        let load = |vault: &mut FileVault| match vault.load()? {
            VaultContents::Empty => Ok(None),
            VaultContents::Current(blob) => Ok(Some(blob)),
            VaultContents::Copied(_) => panic!("an error was taken for a copy"),
        };
        start();
        for (seed, bytes) in (0..).zip([10, 20, 5000, 30, 17_000, 40]) {
            let Some(found) = unless_failed(load(&mut vault)) else { continue };
            assert!(blobs.contains(&found));
            blobs = vec![found, Some(pattern(seed, bytes))];
            if unless_failed(vault.store(&pattern(seed, bytes))).is_some() {
                blobs.remove(0);
            }
        }
        disk.set_fault(None);
        disk.lose_power(dir.path());
        assert!(blobs.contains(&load(&mut vault).unwrap()));
    });
}

/// Fails the `call` that comes after this many others of its kind.
fn fail_after(mut calls: i32, call: Call, disk: &Disk) {
    disk.set_fault(Some(Box::new(move |made, _| {
        calls -= i32::from(made == call);
        (made == call && calls == -1).then_some(Errno::NOSPC)
    })));
}

/// An upgrade goes on after a store that found no room.
#[test]
fn two_stores_that_fail_with_no_load_between_them_make_no_copy() {
    for syncs in (0..5).flat_map(|first| (0..8).map(move |second| [first, second])) {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let mut vault = FileVault::open(dir.path()).unwrap();
        vault.store(b"first").unwrap();
        for after in syncs {
            fail_after(after, Call::Sync, &disk);
            drop(vault.store(b"later"));
        }
        disk.set_fault(None);
        assert!(matches!(vault.load(), Ok(VaultContents::Current(_))), "{syncs:?}");
    }
}

#[test]
fn a_vaults_only_sound_half_is_not_written_until_the_other_is_mended() {
    for (damaged, name) in [(0, "vault.2"), (1, "vault.2"), (0, "vault.1"), (1, "vault.1")] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (mut vault, file) = (FileVault::open(dir.path()).unwrap(), dir.path().join(name));
        [b"older", b"newer"].iter().for_each(|blob| vault.store(*blob).unwrap());
        std::fs::rename(dir.path().join("vault.2"), &file).unwrap();
        let tear = |half: u64| crate::flip_bit(&file, 8 * (half * length(&file) / 2 + 20));
        tear(damaged);
        fail_after(1, Call::Write, &disk);
        drop(vault.load());
        disk.set_fault(None);
        // Whichever write the power cuts, the other half must be whole.
        tear(1 - damaged);
        assert!(matches!(vault.load(), Ok(VaultContents::Current(blob)) if blob == b"newer"));
    }
}

#[test]
fn a_kill_before_a_names_sync_and_a_cut_in_the_next_store_make_no_copy() {
    for (syncs, seed) in itertools::iproduct!(0..4, 0..4) {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let mut vault = FileVault::open(dir.path()).unwrap();
        [b"first", b"older"].iter().for_each(|blob| vault.store(*blob).unwrap());
        crate::shell(dir.path(), "mv vault.2 vault.1");
        File::open(dir.path()).unwrap().sync_all().unwrap();
        crate::shell(dir.path(), "mv vault.1 vault.2");
        vault.load().unwrap();
        let mut left = syncs;
        disk.set_fault(Some(Box::new(move |call, _| {
            left -= i32::from(call == Call::Sync);
            (left < 0).then_some(Errno::IO)
        })));
        assert!(vault.store(b"newer").is_err());
        disk.cut_power(dir.path(), &mut Rng::new([seed; 32]));
        assert!(matches!(vault.load(), Ok(VaultContents::Current(blob)) if blob != b"first"));
    }
}

#[test]
fn a_depot_keeps_its_mailboxes() {
    let bin = Bin::Mailbox(JournalId([1; 32]));
    fail_each_call(|disk, start| {
        let dir = tempdir().unwrap();
        let depot = FileDepot::open(dir.path()).unwrap();
        let mut store = depot.open(bin).unwrap();
        store
            .put(b"key", b"value")
            .and_then(|()| store.commit())
            .and_then(|()| depot.sync())
            .unwrap();
        drop((store, depot));
        let read = || {
            let depot = FileDepot::open(dir.path())?;
            depot.sync().and_then(|()| depot.open(bin)?.get(b"key"))
        };
        start();
        assert_ne!(unless_failed(read()), Some(None));
        disk.set_fault(None);
        assert_eq!(read(), Ok(Some(b"value".to_vec())));
    });
}

#[test]
fn an_error_never_makes_a_depot_take_its_folder_for_a_copy() {
    fail_each_call(|disk, start| {
        let dir = tempdir().unwrap();
        let number = || FileDepot::open(dir.path())?.prepare(None);
        let first = number();
        start();
        unless_failed(number());
        disk.set_fault(None);
        assert_eq!(number(), first);
    });
}

#[test]
fn a_bad_sector_in_one_half_of_the_vault_costs_nothing() {
    for half in [0, 1] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let mut vault = FileVault::open(dir.path()).unwrap();
        vault.store(b"blob").unwrap();
        let file = dir.path().join("vault.1");
        disk.spoil_sector(&file, half * length(&file) / 2);
        assert!(matches!(vault.load(), Ok(VaultContents::Current(blob)) if blob == b"blob"));
    }
}

/// Large rows in the tree, and a small one in the log.
fn fill(dir: &Path) -> Rows {
    let (mut store, mut rows) = (open(dir), Rows::new());
    for (key, bytes) in [(0, 70_000), (1, 70_000), (2, 70_000), (3, 100)] {
        store.put(&[key], &pattern(key.into(), bytes)).and_then(|()| store.commit()).unwrap();
        rows.insert(vec![key], pattern(key.into(), bytes));
    }
    rows
}

#[test]
fn a_sector_is_given_up_only_after_several_openings_and_minutes() {
    let places = [
        ("store-tree", 0, 0),
        ("store-tree", 140_000, 1),
        ("store-log", 0, 0),
        ("store-log", 20_000, 0),
    ];
    for (name, offset, lost_rows) in places {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (mut rows, dir) = (fill(dir.path()), dir.path());
        disk.spoil_sector(&dir.join(name), offset);
        let read = || read_all(&mut FileStore::open(dir, 0)?);
        let fails = || assert!(matches!(read(), Err(DiskError::Failed(_))), "{name} at {offset}");
        let set_age = |minutes| crate::unreadable::set_age(dir, minutes);
        fails();
        set_age(3);
        (0..2).for_each(|_| fails());
        set_age(0);
        (0..6).for_each(|_| fails());
        set_age(3);

        assert!(matches!(read(), Err(DiskError::Damaged(_))));
        let mut store = open(dir);
        let lost = store.salvage().unwrap().unwrap();
        store.commit().unwrap();
        drop(store);
        rows.retain(|key, _| !lost.iter().any(|range| range.contains(key)));
        assert!(rows.len() == 4 - lost_rows && read() == Ok(rows), "{name} at {offset}");
        assert!(!dir.join("unreadable").exists());
    }
}

#[test]
fn pages_that_did_not_fit_give_their_room_back() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (rows, tree) = (fill(dir.path()), dir.path().join("store-tree"));
    let before = length(&tree);
    disk.set_fault(Some(Box::new(|call, path| {
        (call == Call::Write && length(path) > 2 << 20).then_some(Errno::NOSPC)
    })));
    let mut store = open(dir.path());
    let large = (10..20).try_for_each(|key| store.put(&[key], &pattern(0, 1 << 20)));
    assert_eq!(large, Err(DiskError::Full));
    drop(store);
    assert!(read_all(&mut open(dir.path())).unwrap() == rows && length(&tree) <= before);
}

#[test]
fn rows_can_be_deleted_when_the_file_cannot_grow() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let mut store = open(dir.path());
    (0..40).for_each(|key| store.put(&[key], &pattern(0, 60_000)).unwrap());
    store.commit().unwrap();
    let tree = dir.path().join("store-tree");
    let room = length(&tree);
    disk.set_fault(Some(Box::new(move |_, _| (length(&tree) > room).then_some(Errno::NOSPC))));
    store.delete(&[1], &[39]).and_then(|()| store.commit()).unwrap();
}

#[test]
fn an_upgrade_never_gives_up_its_copy_for_a_store_that_the_old_program_made_afterwards() {
    let mut refusals = 0;
    for syncs in 0..12 {
        let (disk, dir) = (Disk::new(), import::fixture());
        stop_after(syncs, &disk, dir.path());
        if !dir.path().join("store").exists() {
            import::unpack(dir.path());
            assert!(FileStore::open(dir.path(), 0).is_err(), "after {syncs} syncs");
            refusals += 1;
        }
    }
    assert!(refusals > 3);
}

#[test]
fn a_commit_fails_and_leaves_nothing_if_only_the_logs_first_file_has_room() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (mut rows, log) = (fill(dir.path()), dir.path().join("store-log"));
    std::fs::remove_file(dir.path().join("store-log-copy")).unwrap();
    disk.set_fault(Some(Box::new(|call, path| {
        (call == Call::Write && !path.ends_with("store-log")).then_some(Errno::NOSPC)
    })));
    let commit = |key| {
        let mut store = open(dir.path());
        assert!(read_all(&mut store).unwrap() == rows);
        store.put(&[key], b"small").and_then(|()| store.commit())
    };
    assert_eq!(commit(4), Err(DiskError::Full));
    disk.set_fault(None);
    commit(5).unwrap();
    rows.insert(vec![5], b"small".into());
    crate::flip_bit(&log, 0);
    assert!(read_all(&mut open(dir.path())).unwrap() == rows);
}

#[test]
fn a_commit_goes_to_the_tree_if_the_log_has_no_room() {
    for name in ["store-log", "store-log-copy"] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        disk.set_fault(Some(Box::new(move |call, path| {
            (call == Call::Write && path.ends_with(name)).then_some(Errno::NOSPC)
        })));
        let rows = fill(dir.path());
        disk.lose_power(dir.path());
        assert!(open(dir.path()).scan(&[], END, 9).unwrap() == Vec::from_iter(rows));
    }
}
