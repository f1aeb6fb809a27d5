//! A sound store against a map in memory.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use kinfold::store::SqliteStore;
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
    Passing(bool),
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
        4 => any::<bool>().prop_map(Step::Passing),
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
                Step::Passing(passing) => store.set_passing(passing).unwrap(),
                Step::Salvage => {
                    store.salvage().unwrap();
                    rows = committed.clone();
                }
            }
        }
        prop_assert!(read_all(&mut store).unwrap() == rows);
    }
}

#[test]
fn rows_that_only_pass_through_get_a_quarter_of_the_cache() {
    for (passing, kib, cached) in [(false, 600, true), (true, 600, false), (true, 120, true)] {
        let dir = tempdir().unwrap();
        let mut store = SqliteStore::open(dir.path(), 1 << 20).unwrap();
        store.set_passing(!passing).unwrap();
        store.set_passing(passing).unwrap();
        (0..kib / 10).for_each(|key| store.put(&[key as u8], &pattern(key, 10 << 10)).unwrap());
        store.commit().unwrap();
        // From here on, only the cache can answer.
        fs::write(dir.path().join("store-wal"), []).unwrap();
        assert_eq!(read_all(&mut store).is_ok(), cached, "{kib} KiB, passing: {passing}");
    }
}

#[test]
fn a_second_open_is_refused_until_the_first_closes() {
    let dir = tempdir().unwrap();
    let first = open(dir.path());
    assert!(matches!(SqliteStore::open(dir.path(), 0), Err(DiskError::InUse(_))));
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
    assert_eq!(files.iter().map(|file| length(file)).sum::<u64>(), 12 << 10);
}

#[test]
fn reading_changes_no_file() {
    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    store.put(b"key", b"value").unwrap();
    store.commit().unwrap();
    drop(store);
    let times = || {
        ["", "store", "store-wal", "lock"]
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
    for round in 0..40 {
        store.put(&[round], &pattern(round.into(), 1000)).unwrap();
        store.commit().unwrap();
        if round > 0 {
            let files = ["store", "store-wal", "store-recent"];
            lengths.insert(files.map(|name| length(&dir.path().join(name))));
        }
    }
    assert_eq!(lengths.len(), 1, "{lengths:?}");
}

#[test]
fn rewriting_rows_does_not_grow_the_files() {
    // Only a log of a few large commits may grow past 4 MiB.
    for (row_bytes, log_bytes_max) in [(40 << 10, 5 << 20), (128 << 10, 17 << 20)] {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        for round in 0..200 {
            store.put(&[round % 4], &pattern(round.into(), row_bytes)).unwrap();
            store.commit().unwrap();
            assert!(length(&dir.path().join("store")) < 1 << 20);
            assert!(length(&dir.path().join("store-wal")) < log_bytes_max);
        }
    }
}
