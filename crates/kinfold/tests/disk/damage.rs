//! Damaged files give an error or an older state, and salvage keeps what can be read.

use std::fs;
use std::path::Path;

use kinfold::store::SqliteStore;
use kinfold::{DiskError, Store};
use tempfile::{TempDir, tempdir};

use crate::{Rows, flip_bit, length, open, pattern, read_all, truncate};

const FILES: [&str; 3] = ["store", "store-wal", "store-recent"];
const PAGE_BYTES: u64 = 4096;

/// A store with inner pages, overflow pages and free pages, four commits in its log, and three
/// recent ones.
struct Sample {
    dir: TempDir,
    /// The rows after each commit, oldest first. The first is all in the database file.
    states: Vec<Rows>,
    files: [Vec<u8>; 3],
}

impl Sample {
    fn new() -> Self {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        let mut rows = Rows::new();
        for number in 0..500 {
            let length = if number % 50 == 0 { 20_000 } else { 300 };
            put(&mut store, &mut rows, number, pattern(number, length));
        }
        store.delete(&key(100), &key(140)).unwrap();
        rows.retain(|found, _| !(&key(100)..&key(140)).contains(&found));
        store.commit().unwrap();
        drop(store);
        assert_eq!(length(&dir.path().join("store-wal")), 0);
        let mut store = open(dir.path());
        let mut states = vec![rows.clone()];
        for round in 1..5 {
            put(&mut store, &mut rows, round * 50, pattern(round, 9000));
            put(&mut store, &mut rows, 1000 + round, pattern(round, 10));
            commit_to_log(&mut store);
            states.push(rows.clone());
        }
        for round in 5..8 {
            put(&mut store, &mut rows, round * 50, pattern(round, 900));
            put(&mut store, &mut rows, 1000 + round, pattern(round, 10));
            store.delete(&key(round), &[key(round), vec![0]].concat()).unwrap();
            rows.remove(&key(round));
            store.commit().unwrap();
            states.push(rows.clone());
        }
        drop(store);
        let files = FILES.map(|name| fs::read(dir.path().join(name)).unwrap());
        assert!(files.iter().all(|file| !file.is_empty()));
        Self { dir, states, files }
    }

    /// Damages a fresh copy of one file and checks the contract. Returns how many rows were lost
    /// to salvage, if the damage was reported.
    fn check(&self, name: &str, damage: impl FnOnce(&Path)) -> Option<usize> {
        for (name, bytes) in FILES.iter().zip(&self.files) {
            fs::write(self.dir.path().join(name), bytes).unwrap();
        }
        damage(&self.dir.path().join(name));
        let allowed = match name {
            "store" => &self.states[7..],
            "store-recent" => &self.states[4..],
            _ => &self.states[..],
        };
        let mut store = open(self.dir.path());
        match read_all(&mut store) {
            Ok(rows) => {
                assert!(allowed.contains(&rows), "a state that was never committed");
                None
            }
            Err(DiskError::Damaged(_)) => {
                store.salvage().unwrap();
                let rows = read_all(&mut store).unwrap();
                let state = allowed.iter().rfind(|state| is_part(&rows, state));
                store.put(b"after", b"salvage").unwrap();
                store.commit().unwrap();
                Some(state.expect("salvage made a row up").len() - rows.len())
            }
            Err(other) => panic!("damage was reported as: {other}"),
        }
    }
}

fn key(number: u64) -> Vec<u8> {
    number.to_be_bytes().to_vec()
}

fn put(store: &mut SqliteStore, rows: &mut Rows, number: u64, value: Vec<u8>) {
    store.put(&key(number), &value).unwrap();
    rows.insert(key(number), value);
}

/// Deleting a range, even an empty one, keeps a commit out of the recent ones.
fn commit_to_log(store: &mut SqliteStore) {
    store.delete(&[], &[]).unwrap();
    store.commit().unwrap();
}

fn is_part(rows: &Rows, whole: &Rows) -> bool {
    rows.iter().all(|(key, value)| whole.get(key) == Some(value))
}

#[test]
fn a_flip_in_any_page_is_reported_and_costs_that_page_at_most() {
    let sample = Sample::new();
    let pages = sample.files[0].len() as u64 / PAGE_BYTES;
    let mut reported = 0;
    for page in 1..pages {
        // The page's type, a spot that moves along the page, and the checksum.
        for bit in [0, page * 2741 % (PAGE_BYTES * 8), PAGE_BYTES * 8 - 1] {
            let lost = sample.check("store", |path| flip_bit(path, page * PAGE_BYTES * 8 + bit));
            // The second page is the root, through which alone the rows can be found.
            assert!(page == 1 || lost.unwrap_or(0) <= 13, "page {page} cost {lost:?} rows");
            reported += u64::from(lost.is_some());
        }
    }
    assert!(reported > pages * 2, "most pages are in use");
}

#[test]
fn a_flip_in_the_header_is_reported_or_harmless() {
    let mut sample = Sample::new();
    // With a log, SQLite may take the first page from there. Then without one.
    for _ in 0..2 {
        for bit in (0..108 * 8).filter(|bit| bit % 7 == 0 || (16..21).contains(&(bit / 8))) {
            sample.check("store", |path| flip_bit(path, bit));
        }
        sample.files[1].clear();
        sample.states[7] = sample.states[0].clone();
    }
}

#[test]
fn a_flip_in_the_log_gives_an_older_state() {
    let sample = Sample::new();
    let bits = sample.files[1].len() as u64 * 8;
    for bit in (0..56 * 8).chain((0..bits).step_by(4099)).chain([bits - 1]) {
        sample.check("store-wal", |path| flip_bit(path, bit));
    }
}

#[test]
fn a_flip_in_the_recent_commits_gives_an_older_state() {
    let sample = Sample::new();
    for bit in (0..24 * 8).chain((0..3000 * 8).step_by(101)) {
        assert_eq!(sample.check("store-recent", |path| flip_bit(path, bit)), None);
    }
}

#[test]
fn recent_commits_never_land_on_another_state() {
    let sample = Sample::new();
    let dir = sample.dir.path();
    // The log loses its last commit, which the recent ones followed, and gets another in its place.
    truncate(&dir.join("store-wal"), sample.files[1].len() as u64 - 100);
    let (mut store, mut rows) = (open(dir), sample.states[3].clone());
    assert!(read_all(&mut store).unwrap() == rows);
    put(&mut store, &mut rows, 2000, pattern(0, 10));
    commit_to_log(&mut store);
    drop(store);
    assert!(read_all(&mut open(dir)).unwrap() == rows);
}

#[test]
fn a_cut_file_is_reported_or_gives_an_older_state() {
    let sample = Sample::new();
    for (name, bytes) in FILES.iter().zip(&sample.files) {
        let whole = bytes.len() as u64;
        for length in (0..whole).step_by(12_288).chain((1..whole).step_by(10_007)) {
            sample.check(name, |path| truncate(path, length));
        }
    }
    let lost = sample.check("store", |path| truncate(path, length(path) - 2 * PAGE_BYTES));
    assert!(lost.is_some_and(|lost| lost <= 26), "{lost:?}");
}

#[test]
fn a_page_in_the_wrong_place_is_reported() {
    let sample = Sample::new();
    let swap = |path: &Path| {
        let mut bytes = sample.files[0].clone();
        bytes[20 * 4096..22 * 4096].rotate_left(4096);
        fs::write(path, bytes).unwrap();
    };
    assert!(sample.check("store", swap).is_some());
}

#[test]
fn a_log_damaged_while_open_is_never_half_moved() {
    for spot in 1..20 {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        let mut rows = Rows::new();
        let mut states = vec![rows.clone()];
        for round in 0..6 {
            for number in 0..10 {
                put(&mut store, &mut rows, number * 3 + round, pattern(round + number, 6000));
            }
            store.commit().unwrap();
            states.push(rows.clone());
        }
        let log = dir.path().join("store-wal");
        flip_bit(&log, length(&log) * 8 * spot / 20);
        match read_all(&mut store) {
            Ok(found) => assert!(found == rows),
            Err(error) => assert!(matches!(error, DiskError::Damaged(_)), "{error}"),
        }
        drop(store);
        assert!(states.contains(&read_all(&mut open(dir.path())).unwrap()));
    }
}
