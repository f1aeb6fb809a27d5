//! Damage to the files of a store and a vault. What is then read must be what was once written.

#![no_main]

use std::path::Path;

use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold_core::{DiskError, Row, Store, Vault, VaultContents};
use kinfold_fuzz::Target;
use kinfold_fuzz::folders::{damage, edits};

const CACHE_BYTES: usize = 16 << 10;
const BLOBS: [&[u8]; 3] = [b"the older blob", b"the newer blob", b"the newer blob and an entry"];

kinfold_fuzz::fuzz!(Target { seeds: edits, run });

fn run(input: &[u8]) {
    let home = tempfile::tempdir().unwrap();
    let (data, vault) = (home.path().join("data"), home.path().join("vault"));
    write(&data, &vault).unwrap();
    damage(&[&data, &vault], input);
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
    vault.append(&BLOBS[2][BLOBS[1].len()..])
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
