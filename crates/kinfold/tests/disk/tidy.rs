//! The files shrink to what they hold, and keep no byte of what was deleted.

use std::fs;
use std::path::Path;

use kinfold::Store;
use kinfold::store::FileStore;
use tempfile::tempdir;

use crate::{END, Rows, length, open, pattern, read_all};

const JOURNALS: u64 = 6;

fn key(journal: u64, row: u64) -> Vec<u8> {
    [&[journal as u8][..], &[0; 9], &row.to_be_bytes()].concat()
}

/// About 24 MB in rows of `bytes`, which arrive from all journals in turn.
fn fill(store: &mut FileStore, bytes: impl Fn(u64) -> usize) -> Rows {
    let (mut rows, mut total) = (Rows::new(), 0);
    while total < 24 << 20 {
        let count = rows.len() as u64;
        let (key, value) =
            (key(count % JOURNALS, count / JOURNALS), pattern(count, bytes(count / JOURNALS)));
        store.put(&key, &value).unwrap();
        if total >> 19 != (total + value.len()) >> 19 {
            store.commit().unwrap();
        }
        total += value.len();
        rows.insert(key, value);
    }
    store.commit().unwrap();
    rows
}

fn files(dir: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path())
}

/// Tidies, with a new opening after the second step, and checks the rows and the files' size.
fn check(mut store: FileStore, dir: &Path, rows: &Rows) {
    for _ in 0..2 {
        store.tidy().unwrap();
    }
    drop(store);
    let mut store = open(dir);
    while !store.tidy().unwrap() {}
    drop(store);
    assert!(read_all(&mut open(dir)).unwrap() == *rows);
    let held: u64 = rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
    let taken: u64 = files(dir).map(|file| length(&file)).sum();
    println!("{taken} bytes for {held}: {:.2}", taken as f64 / held as f64);
    assert!(taken <= held * 5 / 4 + (1 << 20), "{taken} bytes for {held}");
}

const SIZES: [fn(u64) -> usize; 5] = [
    |_| 450,
    |_| 2100,
    |_| 4100,
    |_| 128 << 10,
    |row| if row % 40 == 0 { 70_000 } else { 100 + (row * 7919 % 3000) as usize },
];

#[test]
fn the_files_shrink_when_journals_go() {
    for bytes in SIZES {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        let mut rows = fill(&mut store, bytes);
        store.delete(&[0], &[2]).unwrap();
        store.delete(&[3], &[5]).unwrap();
        rows.retain(|key, _| [2, 5].contains(&key[0]));
        check(store, dir.path(), &rows);

        let mut store = open(dir.path());
        store.delete(&[], END).unwrap();
        while !store.tidy().unwrap() {}
        assert!(files(dir.path()).map(|file| length(&file)).sum::<u64>() <= 28 << 10);
    }
}

#[test]
fn the_files_shrink_when_some_rows_lose_their_bodies() {
    for (bytes, period) in SIZES.into_iter().flat_map(|bytes| [(bytes, 2), (bytes, 17)]) {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        let mut rows = fill(&mut store, bytes);
        for (key, value) in rows.iter_mut().step_by(period) {
            value.truncate(100);
            store.put(key, value).unwrap();
        }
        check(store, dir.path(), &rows);
    }
}

#[test]
fn no_byte_of_a_deleted_or_replaced_value_stays() {
    const SECRET: &[u8] = b"a secret";
    let is_left = |dir: &Path| {
        let has = |bytes: Vec<u8>| bytes.windows(SECRET.len()).any(|window| window == SECRET);
        files(dir).any(|file| has(fs::read(file).unwrap()))
    };
    for rounds in [1, 10, 300] {
        let dir = tempdir().unwrap();
        let mut store = open(dir.path());
        // The secrets' pages are rewritten for their neighbours, which leaves copies behind.
        for round in 0..rounds {
            let copies = [2, 300, 9000][round as usize % 3];
            store.put(&key(round % 7, 2 * round), &SECRET.repeat(copies)).unwrap();
            store.put(&key(round % 5, 2 * round + 1), &pattern(round, 900)).unwrap();
            store.commit().unwrap();
        }
        assert!(is_left(dir.path()));
        for round in 0..rounds {
            let key = key(round % 7, 2 * round);
            match round % 2 {
                0 => store.put(&key, b"dropped").unwrap(),
                _ => store.delete(&key, &[&key[..], &[0]].concat()).unwrap(),
            }
        }
        while !store.tidy().unwrap() {}
        assert!(!is_left(dir.path()), "after {rounds} rounds");
    }
}
