//! Damage to the files of a store and a vault. What is then read must be what was once written.
//!
//! An input is a list of edits, five bytes each: which file, how, where (two bytes) and a value.

#![no_main]

use std::fs;
use std::path::{Path, PathBuf};

use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold_core::{DiskError, EntryKind, Row, Store, Vault, VaultContents};
use kinfold_fuzz::Target;

const CACHE_BYTES: usize = 16 << 10;
const BLOBS: [&[u8]; 3] = [b"the older blob", b"the newer blob", b"the newer blob and an entry"];

kinfold_fuzz::fuzz!(Target {
    seeds: || (0..20).map(|n| vec![n % 5, n / 5, n, n * 9, 1]).collect(),
    run
});

fn run(input: &[u8]) {
    let home = tempfile::tempdir().unwrap();
    let (data, vault) = (home.path().join("data"), home.path().join("vault"));
    write(&data, &vault).unwrap();
    let files = [&data, &vault].into_iter().flat_map(|dir| fs::read_dir(dir).unwrap());
    let mut files: Vec<PathBuf> = files.map(|entry| entry.unwrap().path()).collect();
    files.retain(|path| path.metadata().unwrap().len() > 0);
    files.sort();
    for &[file, how, low, high, value] in input.as_chunks().0.iter().take(8) {
        damage(
            &files[usize::from(file) % files.len()],
            how,
            u16::from_le_bytes([low, high]),
            value,
        );
    }
    check_store(&data);
    match FileVault::open(&vault).unwrap().load() {
        Ok(VaultContents::Current(blob)) => assert_eq!(blob, BLOBS[2]),
        Ok(VaultContents::Copied(blob)) => assert!(BLOBS.contains(&&blob[..])),
        Ok(VaultContents::Empty) => panic!("a damaged vault passes for a new one"),
        Err(_) => {}
    }
}

/// Rows from a few bytes to several pages long, and three that have a page to themselves.
fn rows() -> Vec<Row> {
    let bytes = |n: usize| if n % 13 == 12 { 33_000 + n } else { (n % 12).pow(3) * 8 };
    (0..48u8).map(|n| (vec![n; 3], vec![n; bytes(n.into())])).collect()
}

/// The first commit is large enough to reach the tree, and the others stay in the log.
fn write(data: &Path, vault: &Path) -> Result<(), DiskError> {
    let rows = rows();
    for batch in [&rows[..40], &rows[40..44], &rows[44..]] {
        let mut store = FileStore::open(data, CACHE_BYTES)?;
        if batch.len() == 40 {
            store.put(b"padding", &vec![0; 300 << 10])?;
            store.commit()?;
            store.delete(b"padding", b"q")?;
        }
        batch.iter().try_for_each(|(key, value)| store.put(key, value))?;
        store.commit()?;
    }
    let mut vault = FileVault::open(vault)?;
    BLOBS[..2].iter().try_for_each(|blob| vault.store(blob))?;
    vault.append(&BLOBS[2][BLOBS[1].len()..], EntryKind::Binding)
}

fn damage(path: &Path, how: u8, place: u16, value: u8) {
    let mut bytes = fs::read(path).unwrap();
    // Headers are dense, so small places are exact and the rest are spread over the file.
    let at = if place < 256 { place.into() } else { (bytes.len() * usize::from(place)) >> 16 };
    let (at, length) = (at.min(bytes.len()), bytes.len());
    match how % 4 {
        0 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= value),
        1 => bytes.iter_mut().skip(at & !511).take(4096).for_each(|byte| *byte = value),
        2 => bytes.truncate(at),
        _ => bytes.copy_within(
            at & !4095..length.min((at & !4095) + 4096),
            (usize::from(value) << 12).min(at & !4095),
        ),
    }
    fs::write(path, bytes).unwrap();
}

/// A store gives the rows of one of its commits, or reports damage and salvages only true rows.
fn check_store(data: &Path) {
    let (mut store, written) = (FileStore::open(data, CACHE_BYTES).unwrap(), rows());
    let read = |store: &mut FileStore| store.scan(&[], b"p", usize::MAX);
    match read(&mut store) {
        Ok(rows) => assert!([0, 40, 44, 48].contains(&rows.len()) && written.starts_with(&rows)),
        Err(DiskError::Damaged(_)) => {
            store.salvage().unwrap();
            assert!(read(&mut store).unwrap().iter().all(|row| written.contains(row)));
        }
        Err(other) => panic!("damage is reported as {other:?}, so nothing would repair it"),
    }
}
