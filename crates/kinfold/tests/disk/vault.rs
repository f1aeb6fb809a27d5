//! The vault keeps its newest blob, and knows a copy from the original (R15).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use kinfold::vault::{FileVault, SealedVault};
use kinfold::{DiskError, Vault, VaultContents};
use kinfold_core::memory::MemoryDisk;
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
    found(&mut FileVault::open(dir).unwrap())
}

fn found(vault: &mut dyn Vault) -> Found {
    match vault.load() {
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

const NEW_METADATA: &str = "chmod -R g+r vault; chown -R $(id -u) vault; ln vault/* links/";

#[test]
fn a_change_of_metadata_makes_no_copy() {
    let home = tempdir().unwrap();
    store(&home.path().join("vault"), b"blob");
    shell(
        home.path(),
        &format!("mkdir links; sleep 0.05; {NEW_METADATA}; touch -d 2001-01-01 vault/*"),
    );
    assert_eq!(load(&home.path().join("vault")), Found::Current(b"blob".into()));
}

/// Writes `b"blob"` as 0.5.0 did, with the file's birth or else the change time of the lock.
fn store_in_format_1(dir: &Path, has_birth_times: bool) {
    drop(FileVault::open(dir).unwrap());
    shell(dir, "sleep 0.05; touch vault.2");
    let [file, lock] = ["vault.2", "lock"].map(|name| dir.join(name).metadata().unwrap());
    let birth = file.created().unwrap_or(SystemTime::now()).duration_since(UNIX_EPOCH).unwrap();
    let time = match has_birth_times {
        true => [birth.as_secs(), birth.subsec_nanos().into()],
        false => [lock.ctime(), lock.ctime_nsec()].map(i64::cast_unsigned),
    };
    let numbers = [1 | 4 << 32, 2, file.ino(), time[0], time[1]].map(u64::to_le_bytes);
    let mut bytes = [b"KFVAULT\n", numbers.as_flattened(), b"blob"].concat();
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    bytes.resize(8192, 0);
    fs::write(dir.join("vault.2"), bytes).unwrap();
}

#[test]
fn a_file_of_format_1_outlives_new_metadata_and_still_notices_a_copy() {
    let changes = [
        (NEW_METADATA, true),
        ("cp -a vault backup; rm -r vault; cp -a backup vault", false),
        ("cp -a vault backup; rm vault/vault.*; cp -a backup/vault.* vault/", false),
    ];
    for has_birth_times in [true, false] {
        for (change, is_current) in changes {
            let home = tempdir().unwrap();
            let dir = home.path().join("vault");
            store_in_format_1(&dir, has_birth_times);
            shell(home.path(), &format!("mkdir links; sleep 0.05; {change}"));
            let expected = if is_current { Found::Current } else { Found::Copied };
            assert_eq!(load(&dir), expected(b"blob".into()), "{change}");
            store(&dir, b"newer");
            assert_eq!(load(&dir), Found::Current(b"newer".into()));
        }
    }
}

const SECRET: &[u8] = b"a secret blob";

fn shows_the_secret(dir: &Path) -> bool {
    let mut files = fs::read_dir(dir).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    files.any(|bytes| bytes.windows(SECRET.len()).any(|part| part == SECRET))
}

#[test]
fn a_sealed_vault_hides_its_blob_needs_its_key_and_notices_a_copy() {
    let home = tempdir().unwrap();
    let dir = home.path().join("vault");
    (0..2).for_each(|_| store(&dir, SECRET));
    assert!(shows_the_secret(&dir));
    assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Current(SECRET.into()));
    assert!(!shows_the_secret(&dir));

    let wrong = SealedVault::new(&dir, &[2; 32]).load().err().unwrap();
    assert!(wrong.to_string().contains("another key"), "{wrong}");
    assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Current(SECRET.into()));
    shell(home.path(), "cp -a vault backup; rm -r vault; mv backup vault");
    for _ in 0..2 {
        assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Copied(SECRET.into()));
    }
}

#[test]
fn a_copy_of_a_sealed_vault_is_no_vault_under_a_new_key() {
    let home = tempdir().unwrap();
    let open = |key| SealedVault::new(home.path().join("vault"), &[key; 32]);
    let mut old = open(1);
    assert_eq!(found(&mut old), Found::Empty);
    old.store(SECRET).unwrap();
    drop(old);
    shell(home.path(), "cp -a vault backup; rm -r vault; mv backup vault");

    let mut new = open(2);
    assert_eq!(found(&mut new), Found::Empty);
    new.store(b"new").unwrap();
    drop(new);
    assert_eq!(found(&mut open(2)), Found::Current(b"new".into()));
}

#[test]
fn a_sealed_vault_takes_over_from_the_apps_own_and_empties_it() {
    for is_copy in [false, true] {
        let (dir, app) = (tempdir().unwrap(), MemoryDisk::default());
        app.vault().store(SECRET).unwrap();
        if is_copy {
            app.restore_everything(&app.snapshot());
        }
        let open = || SealedVault::new(dir.path(), &[1; 32]).replacing(app.vault());
        let expected = if is_copy { Found::Copied } else { Found::Current };
        assert_eq!(found(&mut open()), expected(SECRET.into()));
        let mut vault = open();
        assert_eq!(found(&mut vault), expected(SECRET.into()));
        vault.store(b"newer").unwrap();
        drop(vault);
        assert_eq!(found(&mut *app.vault()), Found::Current(Vec::new()));
        assert_eq!(found(&mut open()), Found::Current(b"newer".into()));
    }
}
