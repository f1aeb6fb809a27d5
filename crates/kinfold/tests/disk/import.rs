//! A store of 0.5.0 is copied whole into today's files.
//!
//! `fixtures/store-2` was written by 0.5.0's store with the steps in [`expected`]. It has inner and
//! overflow pages, large values, and commits in both of its logs.

use std::fs;
use std::path::Path;

use kinfold::store::FileStore;
use kinfold::{DiskError, Store};
use tempfile::{TempDir, tempdir};

use crate::{Rows, flip_bit, length, open, pattern, read_all, truncate};

pub fn fixture() -> TempDir {
    let dir = tempdir().unwrap();
    unpack(dir.path());
    dir
}

pub fn unpack(dir: &Path) {
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/disk/fixtures/store-2");
    for file in fs::read_dir(files).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.join(file.file_name())).unwrap();
    }
}

/// The rows after each commit: one in the database, two in its log, and two recent ones.
pub fn expected() -> Vec<Rows> {
    let row = |number: u64, seed, bytes| (number.to_be_bytes().to_vec(), pattern(seed, bytes));
    let sizes = [0, 4030, 4045, 4046, 8200, 20_000, 32_768, 40_000];
    let bytes = |number: u64| sizes.get(number as usize / 2).copied().unwrap_or(300);
    let mut states =
        vec![Rows::from_iter((0..600).map(|number| row(number, number, bytes(number))))];
    for round in 1..5 {
        let mut rows = states[states.len() - 1].clone();
        rows.extend([row(round * 50, round, 900), row(1000 + round, round, 10)]);
        rows.remove(&row(round * 5, 0, 0).0);
        states.push(rows);
    }
    states
}

#[test]
fn every_row_is_copied_and_the_old_files_go() {
    let dir = fixture();
    for _ in 0..2 {
        assert!(read_all(&mut open(dir.path())).unwrap() == expected()[4]);
    }
    let mut names =
        Vec::from_iter(fs::read_dir(&dir).unwrap().map(|file| file.unwrap().file_name()));
    names.sort();
    assert_eq!(names, ["lock", "store-header", "store-tree"]);
}

#[test]
fn damage_gives_an_older_state_or_is_reported_until_it_is_salvaged() {
    let states = expected();
    for (name, oldest) in [("store", 4), ("store-bulk", 4), ("store-wal", 0), ("store-recent", 2)] {
        let bits = length(&fixture().path().join(name)) * 8;
        let mut noticed = 0;
        for bit in (0..2000 * 8).step_by(997).chain((0..bits).step_by(30_011)) {
            let dir = fixture();
            flip_bit(&dir.path().join(name), bit);
            drop(open(dir.path()));
            let mut store = open(dir.path());
            match read_all(&mut store) {
                Ok(rows) => assert!(states[oldest..].contains(&rows), "{name}, bit {bit}"),
                Err(DiskError::Damaged(_)) => {
                    let lost = store.salvage().unwrap().unwrap();
                    assert!(states[4].keys().all(|key| lost[0].contains(key)));
                    let rows = read_all(&mut store).unwrap();
                    assert!(rows.iter().all(|(key, value)| states[4].get(key) == Some(value)));
                    assert!(rows.len() + 13 >= states[4].len(), "{name}, bit {bit}");
                    noticed += 1;
                }
                Err(other) => panic!("{other}"),
            }
        }
        assert_eq!(noticed > 0, oldest == 4, "{name}");
    }
}

#[test]
fn a_log_that_lost_pages_while_it_was_being_moved_is_not_trusted() {
    for is_cut in [false, true] {
        let dir = fixture();
        let log = dir.path().join("store-wal");
        truncate(&log, length(&log) + 1);
        if is_cut {
            flip_bit(&log, length(&log) * 8 - 100);
        }
        let mut store = open(dir.path());
        assert_eq!(store.salvage().unwrap().is_some(), is_cut);
        let rows = read_all(&mut store).unwrap();
        assert!(if is_cut { rows.is_empty() } else { rows == expected()[4] });
    }
}

#[test]
fn a_store_from_before_0_2_0_is_refused_and_left_alone() {
    let dir = fixture();
    let mut bytes = fs::read(dir.path().join("store")).unwrap();
    bytes[63] = 1;
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[..4088], 0);
    bytes[4088..4096].copy_from_slice(&checksum.to_le_bytes());
    fs::write(dir.path().join("store"), &bytes).unwrap();
    fs::write(dir.path().join("store-wal"), []).unwrap();
    let refusal = FileStore::open(dir.path(), 0).err().unwrap().to_string();
    assert!(refusal.ends_with("open it once with 0.5.0"), "{refusal}");
    assert!(!dir.path().join("store-tree").exists());
    assert!(fs::read(dir.path().join("store")).unwrap() == bytes);
}

#[test]
fn a_backup_that_is_unpacked_beside_todays_store_is_refused_until_one_of_them_goes() {
    for (gone, rows) in [("store", Rows::new()), ("store-tree", expected().remove(4))] {
        let dir = tempdir().unwrap();
        drop(open(dir.path()));
        unpack(dir.path());
        let refusal = FileStore::open(dir.path(), 0).err().unwrap().to_string();
        assert!(refusal.contains(&format!("move `{gone}` out")), "{refusal}");
        fs::remove_file(dir.path().join(gone)).unwrap();
        assert!(read_all(&mut open(dir.path())).unwrap() == rows);
    }
}
