//! The store's files are deleted, replaced or damaged while it is open, or between two faults.

use std::fs;
use std::path::Path;

use kinfold::store::FileStore;
use kinfold::{DiskError, Store};
use tempfile::tempdir;

use crate::{Rows, flip_bit, open, pattern, read_all, shell};

const SMALL_BYTES: usize = 100;
/// A commit of this much is a checkpoint.
const LARGE_BYTES: usize = 100_000;

fn commit(store: &mut FileStore, rows: &mut Rows, key: u8, bytes: usize) -> Result<(), DiskError> {
    rows.insert(vec![key], pattern(key.into(), bytes));
    store.put(&[key], &pattern(key.into(), bytes)).and_then(|()| store.commit())
}

/// A store with a row in its tree, and one in its log.
fn filled(dir: &Path) -> (FileStore, Rows) {
    let (mut store, mut rows) = (open(dir), Rows::new());
    commit(&mut store, &mut rows, 0, LARGE_BYTES).unwrap();
    commit(&mut store, &mut rows, 1, SMALL_BYTES).unwrap();
    (store, rows)
}

#[test]
fn a_commit_fails_unless_the_files_that_have_the_names_keep_it() {
    let ways = [
        "rm -r data",
        "rm data/store-tree",
        "rm data/store-log*",
        "mv data elsewhere",
        "rm -r data; mv backup data",
        "cp data/store-tree copy; mv copy data/store-tree",
        "cp backup/store-log* data",
        "cp backup/* data",
        "truncate -s 0 data/store-log*",
        "truncate -s 8192 data/store-tree",
    ];
    let sizes = [SMALL_BYTES, LARGE_BYTES];
    for (way, since, next) in itertools::iproduct!(ways, sizes, sizes) {
        let home = tempdir().unwrap();
        let dir = home.path().join("data");
        let (mut store, mut rows) = filled(&dir);
        shell(home.path(), "cp -a data backup");
        commit(&mut store, &mut rows, 2, since).unwrap();
        shell(home.path(), way);
        if commit(&mut store, &mut rows, 3, next).is_ok() {
            drop(store);
            assert!(read_all(&mut open(&dir)) == Ok(rows), "{way}, {since}, {next}");
        }
    }
}

#[test]
fn a_recheck_mends_the_header_and_the_log_and_has_pages_read_again() {
    let dir = tempdir().unwrap();
    let (mut store, rows) = filled(dir.path());
    let hit = [("store-tree", 20), ("store-tree", 4116), ("store-log", 20), ("store-log-copy", 20)];
    hit.iter().for_each(|(name, byte)| flip_bit(&dir.path().join(name), byte * 8));
    store.recheck().unwrap();
    drop(store);
    assert!(read_all(&mut open(dir.path())) == Ok(rows));

    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    commit(&mut store, &mut Rows::new(), 0, SMALL_BYTES).unwrap();
    while !store.tidy().unwrap() {}
    read_all(&mut store).unwrap();
    let tree = dir.path().join("store-tree");
    (2..crate::length(&tree) / 4096).for_each(|block| flip_bit(&tree, block * 4096 * 8));
    let read = store.recheck().and_then(|()| read_all(&mut store));
    assert!(matches!(read, Err(DiskError::Damaged(_))));
}

#[test]
fn no_checkpoint_meets_damage_that_a_scrub_has_missed() {
    let mut blocks = 2..3;
    while let Some(block) = blocks.next() {
        let dir = tempdir().unwrap();
        let (tree, (store, mut rows)) = (dir.path().join("store-tree"), filled(dir.path()));
        drop(store);
        blocks.end = crate::length(&tree) / 4096;
        flip_bit(&tree, block * 4096 * 8);
        let mut store = open(dir.path());
        if store.recheck().and_then(|()| read_all(&mut store)).is_err() {
            store.salvage().and_then(|_| store.recheck()).unwrap();
        }
        assert_eq!(commit(&mut store, &mut rows, 2, LARGE_BYTES), Ok(()), "block {block}");
    }
}

#[test]
fn a_copy_of_the_header_that_stayed_old_is_written_at_the_next_opening() {
    for old in [0, 4096] {
        let dir = tempdir().unwrap();
        let (tree, (mut store, mut rows)) = (dir.path().join("store-tree"), filled(dir.path()));
        let before = fs::read(&tree).unwrap();
        commit(&mut store, &mut rows, 2, LARGE_BYTES).unwrap();
        drop(store);
        let mut bytes = fs::read(&tree).unwrap();
        bytes[old..][..4096].copy_from_slice(&before[old..][..4096]);
        fs::write(&tree, bytes).unwrap();

        drop(open(dir.path()));
        flip_bit(&tree, (4096 - old as u64) * 8);
        assert!(read_all(&mut open(dir.path())) == Ok(rows));
    }
}
