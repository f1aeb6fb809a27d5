//! The store and the vault on real files.

#![allow(clippy::unwrap_used)]

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod android;
mod copies;
mod crash;
mod damage;
mod depot;
mod depot_crash;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod depot_losses;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod faults;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod faulty;
mod import;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod log;
mod old_mailboxes;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod phone;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod second_copies;
mod store;
mod tampering;
mod tidy;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod unreadable;
mod vault;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use kinfold::store::FileStore;
use kinfold::{DiskError, Store};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Sorts after every key in these tests.
const END: &[u8] = &[0xff; 16];

/// The cache is small, so that pages are really written and read again.
fn open(dir: &Path) -> FileStore {
    FileStore::open(dir, 64 << 10).unwrap()
}

/// For a test that syncs very often. It is on disk where memory cannot be had.
fn tempdir_in_memory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

fn read_all(store: &mut FileStore) -> Result<Rows, DiskError> {
    Ok(store.scan(&[], END, usize::MAX)?.into_iter().collect())
}

/// Bytes that differ with `seed` and all along their length.
fn pattern(seed: u64, length: usize) -> Vec<u8> {
    let words =
        (0..).map(|word: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&word.to_le_bytes(), seed));
    words.flat_map(u64::to_le_bytes).take(length).collect()
}

fn flip_bit(path: &Path, bit: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, bit / 8).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], bit / 8).unwrap();
}

fn length(path: &Path) -> u64 {
    path.metadata().unwrap().len()
}

fn truncate(path: &Path, length: u64) {
    File::options().write(true).open(path).unwrap().set_len(length).unwrap();
}

fn shell(dir: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap();
    assert!(status.success(), "{script}");
}
