//! The vault's log keeps each entry, and gives the store back each commit that it did not sync (R13).

use std::fs;
use std::path::Path;

use itertools::iproduct;
use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::vault::{FileVault, SealedVault};
use kinfold::{Store, Vault};
use tempfile::tempdir;

use crate::android::cut_at_each_call;
use crate::copies::file_in;
use crate::faulty::Disk;
use crate::vault::{Found, SECRET, found, load, shows_the_secret};
use crate::{open, pattern, read_all, shell};

const BLOCK_BYTES: usize = 16 << 10;

fn with_blob(dir: &Path) -> (FileVault, Vec<u8>) {
    let mut vault = FileVault::open(dir).unwrap();
    vault.store(b"blob").unwrap();
    (vault, b"blob".into())
}

fn append(vault: &mut dyn Vault, blob: &mut Vec<u8>, bytes: usize) {
    let entry = pattern(blob.len() as u64, bytes.min(vault.room_bytes()));
    vault.append(&entry).unwrap();
    blob.extend(entry);
}

#[test]
fn a_cut_leaves_the_last_entry_or_the_next() {
    for new_disk in [Disk::new, Disk::of_android] {
        cut_at_each_call(new_disk, |disk, rng| {
            let dir = tempdir().unwrap();
            let (mut vault, mut blobs) = (FileVault::open(dir.path()).unwrap(), vec![Vec::new()]);
            for (step, bytes) in (0..).zip([100, 9000, 100, 5000, 17_000, 100, 9000]) {
                let part = pattern(step, bytes);
                let (written, start) = match step % 4 {
                    0 => (vault.store(&part), Vec::new()),
                    _ => (vault.append(&part), blobs[0].clone()),
                };
                blobs.push([start, part].concat());
                if written.is_err() {
                    break;
                }
                blobs.remove(0);
            }
            disk.cut_power(dir.path(), rng);
            match found(&mut vault) {
                Found::Current(blob) => assert!(blobs.contains(&blob)),
                other => assert!(other == Found::Empty && blobs[0].is_empty()),
            }
        });
    }
}

#[test]
fn a_cut_as_the_log_is_emptied_and_another_in_the_next_opening_make_no_copy() {
    cut_at_each_call(Disk::new, |disk, rng| {
        let (dir, fault) = (tempdir().unwrap(), disk.take_fault());
        let (mut vault, mut blob) = with_blob(dir.path());
        (0..3).for_each(|_| append(&mut vault, &mut blob, 100));
        disk.set_fault(Some(Box::new(|_, path| path.is_dir().then_some(rustix::io::Errno::IO))));
        let newer = pattern(0, 16_000);
        assert!(vault.store(&newer).is_err());
        disk.cut_power(dir.path(), rng);
        disk.set_fault(fault);
        drop(vault.load());
        disk.cut_power(dir.path(), rng);
        assert!(found(&mut vault) == Found::Current(newer));
    });
}

#[test]
fn a_cut_that_destroys_every_block_of_a_new_entry_costs_no_earlier_one() {
    for (entries, bytes) in iproduct!(0..32, [100, 9000, usize::MAX]) {
        let dir = tempdir().unwrap();
        let (mut vault, mut blob) = with_blob(dir.path());
        (0..entries).for_each(|_| append(&mut vault, &mut blob, 100));
        let (name, earlier) = (file_in(dir.path()), blob.clone());
        let mut left = fs::read(&name).unwrap();
        append(&mut vault, &mut blob, bytes);
        fs::rename(file_in(dir.path()), &name).unwrap();
        let written = fs::read(&name).unwrap();
        let blocks = left.chunks_mut(BLOCK_BYTES).zip(written.chunks(BLOCK_BYTES));
        blocks.filter(|(old, new)| old != new).for_each(|(old, _)| old.fill(7));
        fs::write(&name, left).unwrap();
        assert!(found(&mut vault) == Found::Current(earlier), "{bytes} bytes after {entries}");
    }
}

#[test]
fn the_loss_of_any_block_of_a_full_log_costs_nothing_and_is_mended() {
    let dir = tempdir().unwrap();
    let (mut vault, mut blob) = with_blob(dir.path());
    while vault.room_bytes() > 0 {
        let bytes = blob.len() * 7 % 10_000 + 1;
        append(&mut vault, &mut blob, bytes);
    }
    let file = file_in(dir.path());
    let sound = fs::read(&file).unwrap();
    for start in (0..sound.len()).step_by(BLOCK_BYTES) {
        let mut bytes = sound.clone();
        bytes[start..][..BLOCK_BYTES].fill(7);
        fs::write(&file, bytes).unwrap();
        assert!(found(&mut vault) == Found::Current(blob.clone()), "at {start}");
        assert!(fs::read(&file).unwrap() == sound);

        let disk = Disk::new();
        disk.spoil_sector(&file, start as u64);
        assert!(found(&mut vault) == Found::Current(blob.clone()), "a bad sector at {start}");
    }
}

#[test]
fn an_entry_that_is_lost_from_both_halves_makes_a_copy() {
    for cell in 0..3 {
        let dir = tempdir().unwrap();
        let (mut vault, mut blob) = with_blob(dir.path());
        (0..3).for_each(|_| append(&mut vault, &mut blob, 100));
        let file = file_in(dir.path());
        for offset in [cell * 4096, crate::length(&file) / 2 + cell * BLOCK_BYTES as u64] {
            crate::flip_bit(&file, 8 * (BLOCK_BYTES as u64 + offset + 50));
        }
        blob.truncate(4 + 100 * cell as usize);
        assert_eq!(found(&mut vault), Found::Copied(blob));
    }
}

#[test]
fn a_copy_never_writes_to_the_log_that_it_found() {
    let home = tempdir().unwrap();
    let (mut vault, mut blob) = with_blob(&home.path().join("vault"));
    append(&mut vault, &mut blob, 100);
    drop(vault);
    shell(home.path(), "cp -al vault snapshot; cp vault/vault.2 before");
    let mut copy = FileVault::open(&home.path().join("snapshot")).unwrap();
    assert_eq!(found(&mut copy), Found::Copied(blob.clone()));
    assert!(copy.room_bytes() == 0 && copy.append(b"entry").is_err());
    copy.store(b"afresh").and_then(|()| copy.append(b"entry")).unwrap();
    drop(copy);
    shell(home.path(), "cmp before vault/vault.2");
    assert_eq!(load(&home.path().join("vault")), Found::Current(blob));
}

#[test]
fn an_entry_has_its_name_on_disk_before_it_returns() {
    let (disk, home) = (Disk::new(), tempdir().unwrap());
    let dir = home.path().join("vault");
    let (mut vault, _) = with_blob(&dir);
    shell(home.path(), "cp -a vault backup");
    vault.append(b"a save").unwrap();
    disk.cut_power(&dir, &mut Rng::new([0; 32]));
    shell(home.path(), "cp -a backup/. vault/");
    assert!(matches!(found(&mut vault), Found::Copied(_)));
}

#[test]
fn a_name_that_a_killed_phone_had_not_synced_is_on_disk_before_the_vault_is_used() {
    let (disk, home) = (Disk::new(), tempdir().unwrap());
    let dir = home.path().join("vault");
    let (mut vault, _) = with_blob(&dir);
    shell(home.path(), "cp -a vault backup");
    disk.set_fault(Some(Box::new(|_, path| path.is_dir().then_some(rustix::io::Errno::IO))));
    assert!(vault.append(b", a vote").is_err());
    disk.set_fault(None);
    // A kill would not have undone the rename.
    shell(&dir, "mv vault.1 vault.2");
    assert_eq!(found(&mut vault), Found::Current(b"blob, a vote".into()));
    disk.cut_power(&dir, &mut Rng::new([0; 32]));
    shell(home.path(), "cp -a backup/. vault/");
    assert!(matches!(found(&mut vault), Found::Copied(_)));
}

#[test]
fn sealing_keeps_the_entries_and_a_sealed_vault_takes_more() {
    let dir = tempdir().unwrap();
    with_blob(dir.path()).0.append(SECRET).unwrap();
    let (mut sealed, mut blob) = (SealedVault::new(dir.path(), &[1; 32]), b"blob".to_vec());
    for _ in 0..3 {
        blob.extend(SECRET);
        assert!(found(&mut sealed) == Found::Current(blob.clone()));
        append(&mut sealed, &mut blob, usize::MAX);
        sealed.append(SECRET).unwrap();
    }
    drop(sealed);
    let Found::Current(without_key) = load(dir.path()) else { panic!("it is no copy") };
    assert!(!shows_the_secret(dir.path()));
    assert!(!without_key.windows(SECRET.len()).any(|part| part == SECRET));
}

fn commit(store: &mut dyn Store, key: u8, value: &[u8]) -> Option<Vec<u8>> {
    store.put(&[key], value).and_then(|()| store.commit_unsynced(usize::MAX)).unwrap()
}

/// A store whose log has room for unsynced commits.
fn with_room(dir: &Path) -> FileStore {
    let mut store = open(dir);
    store.delete(b"", &[0]).and_then(|()| store.commit()).unwrap();
    store
}

#[test]
fn a_commit_that_makes_the_log_longer_is_synced() {
    let dir = tempdir().unwrap();
    let mut store = with_room(dir.path());
    let redos = [0, 1, 2].map(|key| commit(&mut store, key, &pattern(0, 20_000)).is_some());
    assert_eq!(redos, [true, false, true]);
}

#[test]
fn a_redo_fits_only_the_store_that_it_was_made_on() {
    let home = tempdir().unwrap();
    let (mut store, mut redos) = (with_room(&home.path().join("data")), Vec::new());
    for key in 0..5 {
        shell(home.path(), &format!("cp -r data before-{key}"));
        store.put(&[key], b"value").unwrap();
        redos.extend(store.commit_unsynced(if key == 2 { 0 } else { 100 }).unwrap());
    }
    for (backup, rows) in [("before-0", 2), ("before-2", 2), ("before-3", 5), ("wiped", 0)] {
        let mut store = open(&home.path().join(backup));
        redos.iter().for_each(|redo| store.redo(redo).unwrap());
        assert_eq!(read_all(&mut store).unwrap().len(), rows, "{backup}");
    }
}

/// A second power loss could complete the torn record with the new one's bytes.
#[test]
fn a_commit_over_a_torn_record_is_synced() {
    let dir = tempdir().unwrap();
    assert!(commit(&mut with_room(dir.path()), 0, &pattern(0, 5000)).is_some());
    ["store-log", "store-log-copy"]
        .iter()
        .for_each(|it| crate::flip_bit(&dir.path().join(it), 8 * 4096));
    let mut store = open(dir.path());
    assert_eq!(commit(&mut store, 1, &pattern(0, 5000)), None);
    assert!(commit(&mut store, 2, b"next").is_some());
}

#[test]
fn a_commit_that_one_power_loss_has_hidden_is_not_brought_to_light_by_the_next() {
    let dir = tempdir().unwrap();
    let mut store = with_room(dir.path());
    let mut redos = Vec::from_iter(commit(&mut store, 0, b"confirmed"));
    commit(&mut store, 1, b"never in the vault");
    drop(store);
    ["store-log", "store-log-copy"]
        .iter()
        .for_each(|it| crate::flip_bit(&dir.path().join(it), 8 * 30));

    let disk = Disk::new();
    let mut store = open(dir.path());
    store.redo(&redos[0]).unwrap();
    redos.extend(commit(&mut store, 1, b"confirmed too"));
    drop(store);
    disk.lose_power(dir.path());
    let mut store = open(dir.path());
    redos.iter().for_each(|redo| store.redo(redo).unwrap());
    assert_eq!(store.get(&[1]), Ok(Some(b"confirmed too".into())));
}

#[test]
fn an_unsynced_commit_outlives_the_first_file_by_its_redo_and_then_by_the_second_file() {
    for then in ["closed", "synced", "opened without its redo"] {
        let home = tempdir().unwrap();
        let mut store = with_room(&home.path().join("data"));
        let redo = commit(&mut store, 1, b"value").unwrap();
        if then == "synced" {
            store.sync().unwrap()
        } else {
            drop(store)
        }
        if then == "opened without its redo" {
            open(&home.path().join("data"));
        }
        shell(home.path(), "cp -r data left; rm left/store-log");
        let mut left = open(&home.path().join("left"));
        if then == "closed" {
            left.redo(&redo).unwrap();
        }
        assert_eq!(left.get(&[1]), Ok(Some(b"value".into())), "{then}");
    }
}
