//! The vault keeps its newest blob, and knows a copy from the original (R15).

use std::fs;
use std::path::Path;
use std::process::Command;

use kinfold::vault::FileVault;
use kinfold::{DiskError, Vault, VaultContents};
use tempfile::tempdir;

use crate::{flip_bit, length, pattern, truncate};

#[derive(Debug, PartialEq)]
enum Found {
    Empty,
    Current(Vec<u8>),
    Copied(Vec<u8>),
    Damaged,
}

fn load(dir: &Path) -> Found {
    match FileVault::open(dir).unwrap().load() {
        Ok(VaultContents::Empty) => Found::Empty,
        Ok(VaultContents::Current(blob)) => Found::Current(blob),
        Ok(VaultContents::Copied(blob)) => Found::Copied(blob),
        Err(DiskError::Damaged(_)) => Found::Damaged,
        Err(other) => panic!("{other}"),
    }
}

fn store(dir: &Path, blob: &[u8]) {
    let mut vault = FileVault::open(dir).unwrap();
    vault.load().unwrap();
    vault.store(blob).unwrap();
}

fn shell(dir: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap();
    assert!(status.success(), "{script}");
}

#[test]
fn keeps_the_newest_blob_as_it_grows_and_shrinks() {
    let dir = tempdir().unwrap();
    assert_eq!(load(dir.path()), Found::Empty);
    for (seed, length) in [0, 10, 4040, 4041, 3000, 100_000, 5, 6, 200_000].into_iter().enumerate()
    {
        let blob = pattern(seed as u64, length);
        store(dir.path(), &blob);
        assert_eq!(load(dir.path()), Found::Current(blob));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }
}

#[test]
fn every_way_of_putting_a_copy_back_is_noticed() {
    let ways = [
        "cp -a backup/. vault/",
        "cp backup/* vault/",
        "rm -r vault; cp -a backup vault",
        "rm -r vault; mv backup vault",
        "rm vault/vault.*; cp -a backup/vault.* vault/",
        "tar -C backup -cf - . | tar -C vault -xf -",
        "rm -r vault; mkdir vault; tar -C backup -cf - . | tar -C vault -xf -",
        "cat backup/vault.* > $(ls vault/vault.*)",
    ];
    for way in ways {
        for stores_since in 1..4 {
            let home = tempdir().unwrap();
            let dir = home.path().join("vault");
            store(&dir, b"old");
            shell(home.path(), "cp -a vault backup");
            (0..stores_since).for_each(|_| store(&dir, b"new"));
            shell(home.path(), way);
            assert!(matches!(load(&dir), Found::Copied(_)), "{way}");
            assert!(matches!(load(&dir), Found::Copied(_)), "it stays a copy: {way}");
            store(&dir, b"afresh");
            assert_eq!(load(&dir), Found::Current(b"afresh".into()), "{way}");
        }
    }
}

#[test]
fn a_clone_is_a_copy_but_a_moved_folder_is_not() {
    let dir = tempdir().unwrap();
    store(&dir.path().join("home/vault"), b"blob");
    shell(dir.path(), "cp -a home clone; mv home moved");
    assert_eq!(load(&dir.path().join("clone/vault")), Found::Copied(b"blob".into()));
    assert_eq!(load(&dir.path().join("moved/vault")), Found::Current(b"blob".into()));
}

#[test]
fn damage_never_passes_an_older_blob_as_current() {
    let dir = tempdir().unwrap();
    store(dir.path(), b"older");
    store(dir.path(), b"newer");
    let file = dir.path().join("vault.2");
    let half = length(&file) / 2;
    for bit in 0..61 * 8 {
        flip_bit(&file, bit);
        assert_eq!(load(dir.path()), Found::Copied(b"older".into()));
        flip_bit(&file, half * 8 + bit);
        assert_eq!(load(dir.path()), Found::Damaged);
        flip_bit(&file, bit);
        assert_eq!(load(dir.path()), Found::Current(b"newer".into()));
        flip_bit(&file, half * 8 + bit);
    }
    truncate(&file, 0);
    assert_eq!(load(dir.path()), Found::Damaged);
}

#[test]
fn a_store_whose_rename_was_lost_is_finished() {
    let dir = tempdir().unwrap();
    store(dir.path(), b"older");
    store(dir.path(), b"newer");
    shell(dir.path(), "mv vault.2 vault.1");
    assert_eq!(load(dir.path()), Found::Current(b"newer".into()));
    assert!(dir.path().join("vault.2").exists());
}
