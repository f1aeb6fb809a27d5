//! A sound store against a map in memory.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::{DiskError, Store};
use proptest::prelude::*;
use tempfile::tempdir;

use crate::{Rows, length, open, pattern, read_all};

#[derive(Clone, Debug)]
enum Step {
    Put(Vec<u8>, u64, usize),
    Delete(Vec<u8>, Vec<u8>),
    Get(Vec<u8>),
    Scan(Vec<u8>, Vec<u8>, usize),
    Commit,
    Reopen,
    Salvage,
    Tidy,
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop::sample::select(vec![0, 1, b'a', 0xff]);
    let padding = prop_oneof![9 => Just(0), 1 => Just(2040)];
    (prop::collection::vec(byte, 0..4), padding)
        .prop_map(|(key, length)| [key, vec![7; length]].concat())
}

fn step() -> impl Strategy<Value = Step> {
    let length = prop_oneof![20 => 0..3_usize, 60 => 0..9000_usize, 5 => 0..200_000_usize, 1 => Just(1 << 20)];
    prop_oneof![
        24 => (key(), any::<u64>(), length).prop_map(|(key, seed, length)| Step::Put(key, seed, length)),
        3 => (key(), key()).prop_map(|(from, to)| Step::Delete(from, to)),
        6 => key().prop_map(|key| Step::Delete(key.clone(), [key, vec![0]].concat())),
        8 => key().prop_map(Step::Get),
        8 => (key(), key(), 0..20_usize).prop_map(|(from, to, count)| Step::Scan(from, to, count)),
        6 => Just(Step::Commit),
        3 => Just(Step::Reopen),
        1 => Just(Step::Salvage),
        4 => Just(Step::Tidy),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn behaves_like_an_ordered_map(steps in prop::collection::vec(step(), 0..200)) {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        let (mut rows, mut committed) = (Rows::new(), Rows::new());
        for step in steps {
            match step {
                Step::Put(key, seed, length) => {
                    store.put(&key, &pattern(seed, length)).unwrap();
                    rows.insert(key, pattern(seed, length));
                }
                Step::Delete(from, to) => {
                    store.delete(&from, &to).unwrap();
                    rows.retain(|key, _| !(&from..&to).contains(&key));
                }
                Step::Get(key) => prop_assert!(store.get(&key).unwrap().as_ref() == rows.get(&key)),
                Step::Scan(from, to, count) => {
                    let expected = rows.iter().filter(|(key, _)| (&from..&to).contains(key));
                    let found = store.scan(&from, &to, count).unwrap();
                    prop_assert!(found.iter().map(|(key, value)| (key, value)).eq(expected.take(count)));
                }
                Step::Commit => {
                    store.commit().unwrap();
                    committed = rows.clone();
                }
                Step::Reopen => {
                    drop(store);
                    store = open(dir.path());
                    rows = committed.clone();
                }
                Step::Tidy => {
                    store.tidy().unwrap();
                    committed = rows.clone();
                }
                Step::Salvage => {
                    prop_assert_eq!(store.salvage(), Ok(None));
                    rows = committed.clone();
                }
            }
        }
        prop_assert!(read_all(&mut store).unwrap() == rows);
    }
}

#[test]
fn many_small_rows_behave_like_an_ordered_map() {
    let dir = tempdir().unwrap();
    let (mut store, mut rows, mut rng) = (open(dir.path()), Rows::new(), Rng::new([1; 32]));
    // Long keys make a tree of four levels.
    let key = |number: u64| [&number.to_be_bytes()[..], &[7; 200]].concat();
    for round in 0..300 {
        let (start, spread) = (rng.below(50_000), 1 << rng.below(16));
        for _ in 0..rng.below(300) {
            let (key, value) =
                (key(start + rng.below(spread)), pattern(round, rng.below(600) as _));
            store.put(&key, &value).unwrap();
            rows.insert(key, value);
        }
        let from = rng.below(60_000);
        let cut = key(from)..key(from + (1 << rng.below(13)));
        store.delete(&cut.start, &cut.end).unwrap();
        rows.retain(|key, _| !cut.contains(key));
        store.commit().unwrap();
        if round % 20 == 19 {
            while round % 3 == 0 && !store.tidy().unwrap() {}
            drop(store);
            store = open(dir.path());
            assert!(read_all(&mut store).unwrap() == rows, "round {round}");
        }
    }
}

#[test]
fn a_second_open_is_refused_until_the_first_closes() {
    let dir = tempdir().unwrap();
    let first = open(dir.path());
    assert!(matches!(FileStore::open(dir.path(), 0), Err(DiskError::InUse(_))));
    drop(first);
    open(dir.path());
}

#[test]
fn a_new_store_is_small_and_private() {
    let dir = tempdir().unwrap();
    let home = dir.path().join("file:odd name?mode=memory");
    let data = home.join("data");
    drop(open(&data));
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(&home), mode(&data)), (0o700, 0o700));
    let files: Vec<_> = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(files.iter().all(|file| mode(file) == 0o600));
    assert_eq!(files.iter().map(|file| length(file)).sum::<u64>(), 24 << 10);
}

#[test]
fn reading_changes_no_file() {
    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    store.put(b"key", b"value").unwrap();
    store.commit().unwrap();
    drop(store);
    let times = || {
        ["", "store-tree", "store-log", "lock"]
            .map(|name| dir.path().join(name).metadata().unwrap().modified().unwrap())
    };
    let before = times();
    let mut store = open(dir.path());
    assert_eq!(store.get(b"key").unwrap().unwrap(), b"value");
    store.commit().unwrap();
    drop(store);
    assert_eq!(times(), before);
}

#[test]
fn small_commits_change_no_files_length() {
    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    let mut lengths = BTreeSet::new();
    for round in 0..30 {
        store.put(&[round], &pattern(round.into(), 1000)).unwrap();
        store.commit().unwrap();
        if round > 0 {
            let files = ["store-tree", "store-log"];
            lengths.insert(files.map(|name| length(&dir.path().join(name))));
        }
    }
    assert_eq!(lengths.len(), 1, "{lengths:?}");
}

#[test]
fn rewriting_rows_does_not_grow_the_files() {
    for row_bytes in [400, 40 << 10, 128 << 10] {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        for round in 0..200 {
            let bytes = row_bytes - usize::from(round) * 7919 % (row_bytes / 2);
            store.put(&[round % 4], &pattern(round.into(), bytes)).unwrap();
            store.commit().unwrap();
            assert!(length(&dir.path().join("store-tree")) < 3 << 19);
            let log = dir.path().join("store-log");
            assert!(!log.exists() || length(&log) <= 1 << 20);
        }
    }
}

#[test]
fn writes_that_are_never_committed_harm_no_row() {
    let dir = tempdir().unwrap();
    let rows = Rows::from_iter((0..20).map(|key| (vec![key], pattern(key.into(), 40 << 10))));
    let mut store = open(dir.path());
    rows.iter().for_each(|(key, value)| store.put(key, value).unwrap());
    store.commit().unwrap();
    store.delete(&[0], &[9]).unwrap();
    (0..40).for_each(|key| store.put(&[key], &pattern(99, 40 << 10)).unwrap());
    drop(store);
    assert!(read_all(&mut open(dir.path())).unwrap() == rows);
}
