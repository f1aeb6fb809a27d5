//! A damaged file gives an error, or costs nothing. A salvage keeps what can be read, and names the rest.

use std::fs;
use std::path::Path;

use kinfold::store::FileStore;
use kinfold::{DiskError, Store};
use tempfile::{TempDir, tempdir};

use crate::{END, Rows, flip_bit, length, open, pattern, read_all, truncate};

const TREE: &str = "store-tree";
const HEADER: &str = "store-header";
const LOG: &str = "store-log";
const LOG_COPY: &str = "store-log-copy";
const BLOCK_BYTES: u64 = 4096;

/// A store with three levels of pages, large rows, free blocks, and four commits in its log.
struct Sample {
    dir: TempDir,
    /// The rows after each commit, oldest first. The first is all in the tree.
    states: Vec<Rows>,
    files: [(&'static str, Vec<u8>); 4],
}

impl Sample {
    fn new() -> Self {
        let dir = tempdir().unwrap();
        let (mut store, mut rows) = (open(dir.path()), Rows::new());
        for number in 0..700 {
            let length = if number % 150 == 0 { 40_000 } else { 300 };
            put(&mut store, &mut rows, number, pattern(number, length));
        }
        store.commit().unwrap();
        store.delete(&key(100), &key(200)).unwrap();
        rows.retain(|found, _| !(&key(100)..&key(200)).contains(&found));
        store.commit().unwrap();
        let mut states = vec![rows.clone()];
        for round in 1..5 {
            put(&mut store, &mut rows, round * 50, pattern(round, 900));
            put(&mut store, &mut rows, 1000 + round, pattern(round, 10));
            store.delete(&key(round), &[key(round), vec![0]].concat()).unwrap();
            rows.remove(&key(round));
            store.commit().unwrap();
            states.push(rows.clone());
        }
        drop(store);
        let files = [TREE, HEADER, LOG, LOG_COPY]
            .map(|name| (name, fs::read(dir.path().join(name)).unwrap()));
        Self { dir, states, files }
    }

    /// Damages a fresh copy of one file and checks the contract. Returns how many rows were lost
    /// to salvage, if the damage was reported.
    fn check(&self, name: &str, damage: impl FnOnce(&Path)) -> Option<usize> {
        let dir = self.dir.path();
        self.files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        damage(&dir.join(name));
        let found = read_all(&mut open(dir));
        match found {
            Ok(rows) => {
                assert!(rows == self.states[4], "not the last state that was committed");
                None
            }
            Err(DiskError::Damaged(_)) => {
                let mut store = open(dir);
                let lost = store.salvage().unwrap().expect("it knows of the damage");
                let (mut rows, whole) = (read_all(&mut store).unwrap(), &self.states[4]);
                assert!(rows.iter().all(|(key, value)| whole.get(key) == Some(value)));
                let gone = Vec::from_iter(whole.keys().filter(|key| !rows.contains_key(*key)));
                assert!(gone.iter().all(|key| lost.iter().any(|range| range.contains(*key))));
                // New pages take the blocks that the salvage has counted as free.
                (2000..2006).for_each(|row| put(&mut store, &mut rows, row, pattern(row, 50_000)));
                store.commit().unwrap();
                drop(store);
                assert!(read_all(&mut open(dir)).unwrap() == rows);
                Some(gone.len())
            }
            Err(other) => panic!("damage was reported as: {other}"),
        }
    }
}

/// Long, so that inner pages have few children.
fn key(number: u64) -> Vec<u8> {
    [&number.to_be_bytes()[..], &[7; 100]].concat()
}

fn put(store: &mut FileStore, rows: &mut Rows, number: u64, value: Vec<u8>) {
    store.put(&key(number), &value).unwrap();
    rows.insert(key(number), value);
}

#[test]
fn a_flip_in_any_page_is_reported_and_costs_the_rows_below_it() {
    let sample = Sample::new();
    let blocks = sample.files[0].1.len() as u64 / BLOCK_BYTES;
    let mut losses = Vec::new();
    for block in 2..blocks {
        for bit in [0, block * 2741 % (BLOCK_BYTES * 8), BLOCK_BYTES * 8 - 1] {
            let lost = sample.check(TREE, |path| flip_bit(path, block * BLOCK_BYTES * 8 + bit));
            losses.extend(lost.filter(|_| bit == 0));
        }
    }
    assert!(losses.len() as u64 > blocks * 2 / 3, "most blocks are in use");
    // A leaf has ten rows at most. The others are the root and the pages below it.
    let large = losses.iter().filter(|lost| **lost > 10).count();
    assert!((3..=7).contains(&large), "{losses:?}");
}

#[test]
fn a_flip_in_one_copy_of_the_header_is_harmless() {
    let sample = Sample::new();
    for bit in (0..60 * 8).step_by(7).chain([BLOCK_BYTES * 8 - 1]) {
        for block in [0, 1] {
            assert_eq!(
                sample.check(TREE, |path| flip_bit(path, block * BLOCK_BYTES * 8 + bit)),
                None
            );
        }
    }
    let both = |path: &Path| [0, 1].into_iter().for_each(|block| flip_bit(path, block << 15));
    assert_eq!(sample.check(TREE, both), None);
    assert_eq!(sample.check(HEADER, |path| flip_bit(path, 0)), None);
    let all = |path: &Path| {
        both(path);
        flip_bit(&path.with_file_name(HEADER), 0);
    };
    assert_eq!(sample.check(TREE, all), Some(sample.states[4].len()));
}

#[test]
fn a_flip_in_both_files_of_the_log_gives_an_older_state() {
    let sample = Sample::new();
    let dir = sample.dir.path();
    for bit in (0..24 * 8).chain((0..6000 * 8).step_by(101)) {
        sample.files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        [LOG, LOG_COPY].iter().for_each(|name| flip_bit(&dir.join(name), bit));
        assert!(sample.states.contains(&read_all(&mut open(dir)).unwrap()));
    }
}

#[test]
fn a_flip_in_one_file_of_the_log_is_harmless() {
    let sample = Sample::new();
    for bit in (0..24 * 8).chain((0..6000 * 8).step_by(101)) {
        assert_eq!(sample.check(LOG, |path| flip_bit(path, bit)), None);
    }
    assert_eq!(sample.check(LOG, |path| fs::remove_file(path).unwrap()), None);
    // That opening has mended it.
    fs::remove_file(sample.dir.path().join(LOG_COPY)).unwrap();
    assert!(read_all(&mut open(sample.dir.path())).unwrap() == sample.states[4]);
}

#[test]
fn a_log_damaged_while_the_store_is_open_is_never_half_taken_into_the_tree() {
    let sample = Sample::new();
    let dir = sample.dir.path();
    for bit in (0..6000 * 8).step_by(2503) {
        sample.files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        let (mut store, mut rows) = (open(dir), sample.states[4].clone());
        assert!(read_all(&mut store).unwrap() == rows);
        flip_bit(&dir.join(LOG), bit);
        put(&mut store, &mut rows, 2000, pattern(0, 1 << 20));
        store.commit().unwrap();
        drop(store);
        assert!(read_all(&mut open(dir)).unwrap() == rows);
    }
}

#[test]
fn the_log_never_lands_on_another_state() {
    let sample = Sample::new();
    let dir = sample.dir.path();
    // Two copies part, and each makes a checkpoint. Then one gets the other's log.
    let part = |row| {
        sample.files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        let (mut store, mut rows) = (open(dir), sample.states[4].clone());
        put(&mut store, &mut rows, row, pattern(0, 1 << 20));
        store.commit().unwrap();
        store.put(b"later", b"").and_then(|()| store.commit()).unwrap();
        (rows, fs::read(dir.join(LOG)).unwrap())
    };
    let ((_, log), (rows, _)) = (part(2000), part(2001));
    [LOG, LOG_COPY].iter().for_each(|name| fs::write(dir.join(name), &log).unwrap());
    assert!(read_all(&mut open(dir)).unwrap() == rows);
}

#[test]
fn a_cut_file_is_reported_or_harmless() {
    let sample = Sample::new();
    for (name, bytes) in &sample.files {
        let whole = bytes.len() as u64;
        for length in (0..whole).step_by(12_288).chain((1..whole).step_by(10_007)) {
            sample.check(name, |path| truncate(path, length));
        }
    }
}

#[test]
fn nothing_is_committed_on_top_of_a_cut_file() {
    let sample = Sample::new();
    let tree = sample.dir.path().join(TREE);
    truncate(&tree, length(&tree) - 1);
    let mut store = open(sample.dir.path());
    let write = |store: &mut FileStore| store.put(b"receipt", b"").and_then(|()| store.commit());
    assert!(matches!(write(&mut store), Err(DiskError::Damaged(_))));
    store.salvage().unwrap();
    assert_eq!(write(&mut store), Ok(()));
}

#[test]
fn a_page_in_the_wrong_place_or_a_write_that_was_lost_is_reported() {
    let sample = Sample::new();
    let swap = |path: &Path| {
        let mut bytes = sample.files[0].1.clone();
        bytes[70 * 4096..72 * 4096].rotate_left(4096);
        fs::write(path, bytes).unwrap();
    };
    assert!(sample.check(TREE, swap).is_some());

    // The disk keeps the new header, and what the other blocks held before.
    let (dir, old) = (tempdir().unwrap(), &mut Vec::new());
    for round in 0..4 {
        *old = fs::read(dir.path().join(TREE)).unwrap_or_default();
        let mut store = open(dir.path());
        store.put(b"key", &pattern(round, 1 << 20)).and_then(|()| store.commit()).unwrap();
    }
    old[..8192].copy_from_slice(&fs::read(dir.path().join(TREE)).unwrap()[..8192]);
    fs::write(dir.path().join(TREE), old).unwrap();
    assert!(matches!(open(dir.path()).get(b"key"), Err(DiskError::Damaged(_))));
}

#[test]
fn damage_far_into_a_large_store_is_remembered_until_its_salvage_is_committed() {
    let dir = tempdir().unwrap();
    let (mut store, value) = (open(dir.path()), pattern(0, 1 << 20));
    (0..100).for_each(|row| store.put(&[row], &value).unwrap());
    store.commit().unwrap();
    drop(store);
    flip_bit(&dir.path().join(TREE), (90 << 20) * 8);
    assert!(open(dir.path()).scan(&[80], END, 20).is_err());
    for commits in [false, true] {
        let mut store = open(dir.path());
        assert!(matches!(store.get(&[0]), Err(DiskError::Damaged(_))));
        assert_eq!(store.salvage(), Ok(Some(vec![vec![89]..=vec![89]])));
        if commits {
            store.commit().unwrap();
        }
    }
    let mut store = open(dir.path());
    assert_eq!(store.scan(&[80], END, 20).map(|rows| rows.len()), Ok(19));
    assert_eq!(store.salvage(), Ok(None));
}

#[test]
fn a_scan_reads_no_page_beyond_the_rows_that_it_returns() {
    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    (0..8).for_each(|row| store.put(&[row], &pattern(0, 40_000)).unwrap());
    store.commit().unwrap();
    // This lies in the fifth row.
    flip_bit(&dir.path().join(TREE), 48 * BLOCK_BYTES * 8);
    for key in [0].into_iter().chain(200..255) {
        store.delete(&[key], &[key, 0]).unwrap();
    }
    let mut keys = |count| Some(store.scan(&[], END, count).ok()?.pop()?.0);
    assert_eq!((keys(3), keys(4)), (Some(vec![3]), None));
}

#[test]
fn a_length_of_a_terabyte_in_the_log_or_the_header_costs_nothing() {
    let sample = Sample::new();
    for name in [HEADER, LOG, LOG_COPY] {
        assert_eq!(sample.check(name, |path| truncate(path, 1 << 40)), None);
        open(sample.dir.path()).recheck().unwrap();
    }
}
