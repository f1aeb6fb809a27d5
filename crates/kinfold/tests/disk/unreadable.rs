//! What cannot be read is not taken for an end or an absence, and is there again once it can be read.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use itertools::iproduct;
use kinfold::store::{FileDepot, FileStore};
use kinfold::vault::FileVault;
use kinfold::{DiskError, Store, Vault};
use kinfold_core::{Bin, Depot, JournalId};
use rustix::io::Errno;
use tempfile::tempdir;

use crate::faulty::{Call, Disk};
use crate::vault::{Found, found};
use crate::{Rows, flip_bit, length, open, pattern, read_all, truncate};

/// Makes the read error that `dir` has noted so many minutes old. The note ends with its uptime.
pub fn set_age(dir: &Path, minutes: i64) {
    if let Ok(mut note) = fs::read(dir.join("unreadable")) {
        let up_s = rustix::time::clock_gettime(rustix::time::ClockId::Boottime).tv_sec;
        *note.last_chunk_mut().unwrap() = ((up_s - 60 * minutes) * 1000).to_le_bytes();
        fs::write(dir.join("unreadable"), note).unwrap();
    }
}

/// A vault with two entries, in `vault.3`.
fn vault_with_entries(dir: &Path) -> FileVault {
    let mut vault = FileVault::open(dir).unwrap();
    vault.store(b"0").unwrap();
    [b"1", b"2"].iter().for_each(|entry| vault.append(*entry).unwrap());
    vault
}

/// Where each half of the vault's `file` has a cell.
fn places(file: &Path, cell: u64) -> [u64; 2] {
    [cell << 12, length(file) / 2 + (cell << 14)].map(|at| at + (16 << 10))
}

#[test]
fn a_log_that_is_ahead_of_its_name_does_not_end_where_it_cannot_be_read() {
    for (cell, flipped) in iproduct!([0, 1], [None, Some(0), Some(1)]) {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (mut vault, file) = (vault_with_entries(dir.path()), dir.path().join("vault.1"));
        // As a power cut left the files of 0.8.0.
        fs::rename(dir.path().join("vault.3"), &file).unwrap();
        truncate(&dir.path().join("lock"), 3);
        for (half, at) in places(&file, cell).into_iter().enumerate() {
            match flipped == Some(half) {
                true => flip_bit(&file, 8 * at),
                false => disk.spoil_sector(&file, at),
            }
        }
        for _ in 0..6 {
            assert!(matches!(vault.load(), Err(DiskError::Failed(_))), "{cell}, {flipped:?}");
            set_age(dir.path(), 60);
        }
        disk.recover();
        assert_eq!(found(&mut vault), Found::Current(b"012".into()));
    }
}

#[test]
fn a_cut_that_leaves_both_cells_of_a_new_entry_unreadable_costs_only_time() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (mut vault, file) = (vault_with_entries(dir.path()), dir.path().join("vault.3"));
    places(&file, 2).into_iter().for_each(|at| disk.spoil_sector(&file, at));
    for _ in 0..3 {
        assert!(matches!(vault.load(), Err(DiskError::Failed(_))));
        set_age(dir.path(), 60);
    }
    assert_eq!(found(&mut vault), Found::Current(b"012".into()));
    vault.append(b"3").unwrap();
    assert_eq!(found(&mut vault), Found::Current(b"0123".into()));
}

/// Large rows on both sides of the border, and a small one in the log.
fn fill(dir: &Path) -> Rows {
    let (mut store, mut rows) = (open(dir), Rows::new());
    for (key, bytes) in [(0, 70_000), (1, 70_000), (2, 100)] {
        store.put(&[key], &pattern(key.into(), bytes)).and_then(|()| store.commit()).unwrap();
        rows.insert(vec![key], pattern(key.into(), bytes));
    }
    rows
}

/// Where the large row `key` starts in the tree's file.
fn place_of(dir: &Path, key: u64) -> u64 {
    let (tree, start) = (fs::read(dir.join("store-tree")).unwrap(), pattern(key, 16));
    tree.windows(16).rposition(|it| it == start).unwrap() as u64
}

/// Opens the store again and again, and repairs it when it asks for that, as a phone does.
fn keep_trying(dir: &Path, between: impl Fn()) {
    for _ in 0..12 {
        if let Ok(mut store) = FileStore::open(dir, 0)
            && let Err(DiskError::Damaged(_)) = read_all(&mut store)
        {
            drop(store.salvage().and_then(|_| store.commit()));
        }
        between();
    }
}

#[test]
fn setting_the_clock_makes_no_bad_sector() {
    let hour = Duration::from_secs(3600);
    for time in [SystemTime::now() - hour, SystemTime::now() + hour] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (rows, dir) = (fill(dir.path()), dir.path());
        disk.spoil_sector(&dir.join("store-tree"), place_of(dir, 1));
        keep_trying(dir, || {
            drop(File::open(dir.join("unreadable")).map(|it| it.set_modified(time)))
        });
        disk.recover();
        assert!(read_all(&mut open(dir)) == Ok(rows));
    }
}

#[test]
fn an_error_of_any_length_in_both_copies_of_something_costs_nothing() {
    for what in ["headers", "logs", "sides", "the tree", "everything"] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (rows, dir) = (fill(dir.path()), dir.path());
        let places = match what {
            "headers" => vec![("store-tree", 0), ("store-tree", 4096), ("store-header", 0)],
            "logs" => vec![("store-log", 0), ("store-log-copy", 0)],
            "sides" => [0, 1].map(|key| ("store-tree", place_of(dir, key))).into(),
            _ => Vec::new(),
        };
        disk.set_fault(Some(Box::new(move |call, path| {
            let is_hit = (what == "the tree" && path.ends_with("store-tree"))
                || (what == "everything" && !path.ends_with("unreadable"));
            (call == Call::Read && is_hit).then_some(Errno::IO)
        })));
        places.into_iter().for_each(|(name, at)| disk.spoil_sector(&dir.join(name), at));
        keep_trying(dir, || set_age(dir, 60));
        drop(disk);
        keep_trying(dir, || {});
        assert!(read_all(&mut open(dir)) == Ok(rows), "{what}");
    }
}

#[test]
fn a_depot_never_gives_up_a_file_of_which_it_can_read_nothing() {
    let bin = Bin::Mailbox(JournalId([1; 32]));
    for name in ["/index", "/log-"] {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let depot = FileDepot::open(dir.path()).unwrap();
        let mut store = depot.open(bin).unwrap();
        store.put(b"key", b"value").and_then(|()| store.commit()).unwrap();
        depot.sync().unwrap();
        drop((store, depot));
        disk.set_fault(Some(Box::new(move |call, path| {
            (call == Call::Read && path.to_string_lossy().contains(name)).then_some(Errno::IO)
        })));
        let read = || FileDepot::open(dir.path())?.open(bin)?.get(b"key");
        for _ in 0..6 {
            assert!(matches!(read(), Err(DiskError::Failed(_))), "{name}");
            set_age(dir.path(), 60);
        }
        drop(disk);
        assert_eq!(read(), Ok(Some(b"value".into())));
    }
}

fn regained(store: &mut FileStore) -> Rows {
    std::iter::from_fn(|| store.regain().unwrap()).flatten().collect()
}

#[test]
fn a_sector_that_comes_back_after_it_was_given_up_costs_nothing() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (rows, dir) = (fill(dir.path()), dir.path());
    disk.spoil_sector(&dir.join("store-tree"), place_of(dir, 1));
    keep_trying(dir, || set_age(dir, 60));
    let mut store = open(dir);
    assert!(store.get(&[1]) == Ok(None) && regained(&mut store).is_empty());
    // Neither new pages, nor another salvage, nor tidying may touch its blocks.
    store.put(&[9], &pattern(9, 300_000)).and_then(|()| store.commit()).unwrap();
    store.salvage().and_then(|_| store.delete(&[9], &[10])).unwrap();
    while !store.tidy().unwrap() {}
    drop(store);
    disk.recover();
    let mut store = open(dir);
    let mut found = regained(&mut store);
    found.extend(read_all(&mut store).unwrap());
    assert!(found == rows, "the row is gone");
    assert_eq!(store.has_set_aside(), Ok(false));
}

#[test]
fn a_page_that_nobody_needs_back_is_erased() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (mut rows, dir) = (fill(dir.path()), dir.path());
    disk.spoil_sector(&dir.join("store-tree"), place_of(dir, 1));
    keep_trying(dir, || set_age(dir, 60));
    let mut store = open(dir);
    store.give_up_set_aside().unwrap();
    while !store.tidy().unwrap() {}
    disk.recover();
    let value = rows.remove(&[1][..]).unwrap();
    assert!(fs::read(dir.join("store-tree")).unwrap().windows(16).all(|it| *it != value[..16]));
    assert!(read_all(&mut store) == Ok(rows) && store.has_set_aside() == Ok(false));
}
