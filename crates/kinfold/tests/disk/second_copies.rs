//! What the store keeps twice survives the loss of any block of 16 KiB, whatever happened before (R14).

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::iproduct;
use kinfold::store::FileStore;
use kinfold::{DiskError, Store};
use kinfold_core::BORDER_KEY;
use rustix::io::Errno;

use crate::faulty::{Call, Disk};
use crate::{length, open, read_all, tempdir_in_memory};

const BLOCK_BYTES: usize = 16 << 10;

/// The keys of a save, on either side of the border.
fn keys(save: u8) -> [Vec<u8>; 2] {
    [[0; 5], BORDER_KEY].map(|side| [&side[..], &[save]].concat())
}

/// Two in three go to the log, and the third makes a checkpoint.
fn value(save: u8) -> Vec<u8> {
    vec![save + 1; [900, 9000, 33_000][usize::from(save) % 3]]
}

fn commit(store: &mut FileStore, save: u8) -> Result<(), DiskError> {
    keys(save).iter().try_for_each(|key| store.put(key, &value(save)))?;
    store.commit()
}

type Files = Vec<(PathBuf, Vec<u8>)>;

fn files_in(dir: &Path) -> Files {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    entries.map(|it| (it.file_name().into(), fs::read(it.path()).unwrap())).collect()
}

/// Whether a store of `files` has a copy of each of the first `saves`, once it is salvaged.
fn keeps(files: &Files, saves: u8, destroyed: &[(&PathBuf, usize)]) -> bool {
    let dir = tempdir_in_memory();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    for (name, start) in destroyed {
        let path = dir.path().join(name);
        let junk = vec![7; BLOCK_BYTES.min((length(&path) as usize).saturating_sub(*start))];
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&junk, *start as u64).unwrap();
    }
    let mut store = open(dir.path());
    store.salvage().unwrap();
    let rows = read_all(&mut store).unwrap();
    (0..saves).all(|save| keys(save).iter().any(|key| rows.get(key) == Some(&value(save))))
}

fn lose_each_block(dir: &Path, saves: u8) {
    let files = files_in(dir);
    for (name, bytes) in &files {
        for start in (0..bytes.len()).step_by(BLOCK_BYTES) {
            assert!(keeps(&files, saves, &[(name, start)]), "{name:?} at {start}");
        }
    }
}

#[test]
fn no_block_costs_a_save_after_a_kill_a_power_cut_or_a_full_disk_at_any_call() {
    let stops = [(Errno::IO, false), (Errno::IO, true), (Errno::NOSPC, false)];
    for (errno, loses_power) in stops {
        for calls in 0.. {
            let (disk, dir, mut left) = (Disk::new(), tempdir_in_memory(), calls);
            let mut store = open(dir.path());
            disk.set_fault(Some(Box::new(move |call, _| {
                left -= i32::from(call != Call::Read);
                // Other apps give room back, but a process that is killed makes no further call.
                let fails = if errno == Errno::IO { left < 0 } else { left == -1 };
                (fails && call != Call::Read).then_some(errno)
            })));
            let saves = (0..7).take_while(|save| commit(&mut store, *save).is_ok()).count() as u8;
            drop(store);
            // No call has failed yet if the next one does.
            let mut fault = disk.take_fault().unwrap();
            let is_last = saves == 7 && fault(Call::Write, dir.path()).is_some();
            if loses_power {
                disk.lose_power(dir.path());
            }
            drop(disk);
            println!("{errno} after {calls} calls, and a power loss: {loses_power}");
            lose_each_block(dir.path(), saves);
            if is_last {
                break;
            }
        }
    }
}

#[test]
fn a_cut_that_destroys_every_block_that_is_being_written_costs_no_earlier_save() {
    for syncs in 0.. {
        let (disk, dir, mut left) = (Disk::new(), tempdir_in_memory(), syncs);
        let mut store = open(dir.path());
        disk.set_fault(Some(Box::new(move |call, _| {
            left -= i32::from(call == Call::Sync);
            (left < 0).then_some(Errno::IO)
        })));
        let saves = (0..20).take_while(|save| commit(&mut store, *save).is_ok()).count() as u8;
        // A commit with a redo is left unsynced, and then the store is closed.
        drop(store.put(b"later", b"").and_then(|()| store.commit_unsynced(usize::MAX)));
        drop(store);
        disk.set_fault(None);
        let written = files_in(dir.path());
        disk.lose_power(dir.path());
        drop(disk);
        let mut destroyed = Vec::new();
        for (name, bytes) in &written {
            let synced = fs::read(dir.path().join(name)).unwrap();
            let blocks = bytes.chunks(BLOCK_BYTES).zip(synced.chunks(BLOCK_BYTES)).enumerate();
            let changed = blocks.filter(|(_, (new, old))| new != old);
            destroyed.extend(changed.map(|(block, _)| (name, block * BLOCK_BYTES)));
        }
        assert!(keeps(&written, saves, &destroyed), "after {syncs} syncs: {destroyed:?}");
        if saves == 20 {
            return;
        }
    }
}

/// Never change the fixture: 0.8.0 wrote it, with the first 14 of these saves.
#[test]
fn a_store_of_0_8_0_serves_on_a_full_disk_and_gains_the_protection_once_it_has_room() {
    for (is_full, calls) in iproduct!([true, false], 0..40) {
        let (disk, dir, mut left) = (Disk::new(), tempdir_in_memory(), calls);
        let fixture =
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disk/fixtures/store-0.8.0.tar.gz");
        crate::shell(dir.path(), &format!("tar -xzf '{fixture}'"));
        disk.set_fault(Some(Box::new(move |call, _| {
            left -= i32::from(call != Call::Read);
            (left < 0 && call != Call::Read).then_some(if is_full {
                Errno::NOSPC
            } else {
                Errno::IO
            })
        })));
        let rows = FileStore::open(dir.path(), 0).and_then(|mut store| read_all(&mut store));
        assert!(!is_full || rows.unwrap().len() == 28);
        disk.set_fault(None);
        disk.lose_power(dir.path());
        drop(disk);
        assert_eq!(read_all(&mut open(dir.path())).unwrap().len(), 28);
        assert!(!dir.path().join("store-tree-border").exists());
        if calls % 13 == 0 {
            lose_each_block(dir.path(), 14);
        }
    }
}

/// A free block that is a hole would take room when it is used, which a delete on a full disk must not.
#[test]
fn keeping_the_sides_apart_leaves_no_hole_in_the_file() {
    use std::os::unix::fs::MetadataExt;
    let dir = tempdir_in_memory();
    let mut store = open(dir.path());
    for save in 0..30 {
        commit(&mut store, save).unwrap();
        while save == 15 && !store.tidy().unwrap() {}
        let tree = dir.path().join("store-tree").metadata().unwrap();
        assert!(tree.blocks() * 512 >= tree.len(), "after save {save}");
    }
}
