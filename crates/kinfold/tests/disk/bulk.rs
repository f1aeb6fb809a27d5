//! Large values, which lie in a file of their own.

use std::fs;
use std::path::{Path, PathBuf};

use kinfold::{DiskError, Store};
use tempfile::tempdir;

use crate::{END, Rows, flip_bit, length, open, pattern, read_all, truncate};

const VALUE_BYTES: usize = 40 << 10;
const VALUES: u8 = 6;

fn bulk(dir: &Path) -> PathBuf {
    dir.join("store-bulk")
}

/// Fills a store with large values and a small one, and closes it.
fn fill(dir: &Path) -> Rows {
    let large = (0..VALUES).map(|key| (vec![key], pattern(key.into(), VALUE_BYTES)));
    let rows: Rows = large.chain([(b"small".to_vec(), b"value".to_vec())]).collect();
    let mut store = open(dir);
    rows.iter().for_each(|(key, value)| store.put(key, value).unwrap());
    store.commit().unwrap();
    rows
}

/// Checks that the damage is reported and costs just `lost`, and that their room is used again.
fn check(damage: impl FnOnce(&Path), lost: impl Iterator<Item = u8> + Clone) {
    let dir = tempdir().unwrap();
    let whole = fill(dir.path());
    damage(&bulk(dir.path()));
    let mut store = open(dir.path());
    assert!(matches!(read_all(&mut store), Err(DiskError::Damaged(_))));
    store.salvage().unwrap();
    let mut rows = whole.clone();
    lost.clone().for_each(|key| drop(rows.remove(&vec![key])));
    assert!(read_all(&mut store).unwrap() == rows);

    lost.for_each(|key| store.put(&[key], &whole[&vec![key]]).unwrap());
    store.commit().unwrap();
    assert!(read_all(&mut store).unwrap() == whole);
    assert_eq!(length(&bulk(dir.path())), u64::from(VALUES) * VALUE_BYTES as u64);
}

#[test]
fn a_flip_is_reported_and_costs_one_value() {
    let bits = VALUE_BYTES as u64 * 8;
    for (key, bit) in [(0, 0), (2, bits / 2), (3, bits - 1), (VALUES - 1, bits - 1)] {
        check(|path| flip_bit(path, u64::from(key) * bits + bit), key..key + 1);
    }
}

#[test]
fn a_cut_or_missing_file_is_reported() {
    check(|path| truncate(path, 4 * VALUE_BYTES as u64 - 1), 3..VALUES);
    check(|path| fs::remove_file(path).unwrap(), 0..VALUES);
}

#[test]
fn a_value_in_the_wrong_place_is_reported() {
    let swap = |path: &Path| {
        let mut bytes = fs::read(path).unwrap();
        bytes[..2 * VALUE_BYTES].rotate_left(VALUE_BYTES);
        fs::write(path, bytes).unwrap();
    };
    check(swap, 0..2);
}

#[test]
fn writes_that_are_never_committed_harm_no_value() {
    let dir = tempdir().unwrap();
    let rows = fill(dir.path());
    let mut store = open(dir.path());
    store.delete(&[0], &[3]).unwrap();
    (0..2 * VALUES).for_each(|key| store.put(&[key], &pattern(99, VALUE_BYTES)).unwrap());
    drop(store);
    assert!(read_all(&mut open(dir.path())).unwrap() == rows);
}

#[test]
fn the_room_of_neighbours_joins_however_they_went() {
    let dir = tempdir().unwrap();
    fill(dir.path());
    let mut store = open(dir.path());
    store.put(&[1], b"small now").unwrap();
    store.delete(&[3], &[3, 0]).unwrap();
    store.commit().unwrap();
    store.delete(&[], END).unwrap();
    store.commit().unwrap();
    let before = length(&bulk(dir.path()));
    store.put(b"all of it", &pattern(0, before as usize)).unwrap();
    assert_eq!(length(&bulk(dir.path())), before);
}

#[test]
fn rewriting_values_of_any_length_does_not_grow_the_file() {
    let dir = tempdir().unwrap();
    let mut store = open(dir.path());
    for round in 0..200 {
        store.put(&[round % 4], &pattern(0, 20_000 + usize::from(round) * 7919 % 100_000)).unwrap();
        store.commit().unwrap();
    }
    assert!(length(&bulk(dir.path())) < 1 << 20);
}

#[test]
fn nothing_is_committed_on_top_of_a_cut_or_missing_file() {
    let cut = |path: &Path| truncate(path, 4 * VALUE_BYTES as u64);
    for damage in [cut, |path: &Path| fs::remove_file(path).unwrap()] {
        let dir = tempdir().unwrap();
        fill(dir.path());
        damage(&bulk(dir.path()));
        let mut store = open(dir.path());
        let write =
            |store: &mut dyn Store| store.put(b"receipt", b"").and_then(|()| store.commit());
        assert!(matches!(write(&mut store), Err(DiskError::Damaged(_))));
        store.salvage().unwrap();
        assert_eq!(write(&mut store), Ok(()));
    }
}

#[test]
fn a_scan_reads_no_further_for_the_rows_that_were_deleted_beyond_it() {
    let dir = tempdir().unwrap();
    fill(dir.path());
    // Only a read of the last value would notice.
    flip_bit(&bulk(dir.path()), length(&bulk(dir.path())) * 8 - 1);
    let mut store = open(dir.path());
    for key in [0].into_iter().chain(200..255) {
        store.delete(&[key], &[key, 0]).unwrap();
    }
    let keys = store.scan(&[], END, 2).map(|rows| rows.into_iter().map(|(key, _)| key).collect());
    assert_eq!(keys, Ok(vec![vec![1], vec![2]]));
}
