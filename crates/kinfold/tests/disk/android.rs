//! Power cuts on a drive that only a folder's sync flushes, as under Android.

use std::cell::Cell;
use std::rc::Rc;

use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold::{Store, Vault, VaultContents};
use rustix::io::Errno;
use tempfile::tempdir;

use crate::faulty::{Call, Disk};
use crate::{Rows, open, pattern, read_all};

/// Runs `story` with a cut at each write and sync, and once with none. It is given the disk, and what
/// picks the blocks that the drive had kept.
pub fn cut_at_each_call(new_disk: fn() -> Disk, story: impl Fn(&Disk, &mut Rng)) {
    for calls in 0.. {
        let left = Rc::new(Cell::new(0));
        for seed in 0..4 {
            let (disk, left) = (new_disk(), left.clone());
            left.set(calls);
            disk.set_fault(Some(Box::new(move |call, _| {
                left.set(left.get() - i32::from(call != Call::Read));
                (left.get() < 0).then_some(Errno::IO)
            })));
            println!("a cut after {calls} calls, with seed {seed}");
            story(&disk, &mut Rng::new([seed; 32]));
        }
        if left.get() >= 0 {
            return assert!(calls > 10, "few calls were seen");
        }
    }
}

#[test]
fn a_cut_leaves_the_vault_its_last_blob_or_the_next() {
    cut_at_each_call(Disk::of_android, |disk, rng| {
        let (dir, mut blobs) = (tempdir().unwrap(), vec![None]);
        let mut vault = FileVault::open(dir.path()).unwrap();
        for (seed, bytes) in (0..).zip([9000, 10_000, 9000, 17_000, 5000]) {
            blobs.push(Some(pattern(seed, bytes)));
            if vault.store(&pattern(seed, bytes)).is_err() {
                break;
            }
            blobs.remove(0);
        }
        disk.cut_power(dir.path(), rng);
        let found = match vault.load().unwrap() {
            VaultContents::Empty => None,
            VaultContents::Current(blob) => Some(blob),
            VaultContents::Copied(_) => panic!("a cut was taken for a copy"),
        };
        assert!(blobs.contains(&found));
    });
}

#[test]
fn a_cut_leaves_the_store_its_last_commit_or_the_next() {
    cut_at_each_call(Disk::of_android, |disk, rng| {
        let (dir, mut states) = (tempdir().unwrap(), vec![Rows::new()]);
        if let Ok(mut store) = FileStore::open(dir.path(), 0) {
            for (seed, bytes) in (0..).zip([30, 70_000, 5000, 70_000, 30]) {
                let (key, value) = (vec![seed as u8 % 2], pattern(seed, bytes));
                states.push(states[0].clone());
                states[1].insert(key.clone(), value.clone());
                if store.put(&key, &value).and_then(|()| store.commit()).is_err() {
                    break;
                }
                states.remove(0);
            }
        }
        disk.cut_power(dir.path(), rng);
        assert!(states.contains(&read_all(&mut open(dir.path())).unwrap()));
    });
}
