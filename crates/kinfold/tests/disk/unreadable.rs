//! What cannot be read is not taken for an end or an absence, and is there again once it can be read.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use itertools::iproduct;
use kinfold::vault::FileVault;
use kinfold::{DiskError, Vault};
use tempfile::tempdir;

use crate::faulty::Disk;
use crate::vault::{Found, found};
use crate::{flip_bit, length, truncate};

/// Makes the read error that `dir` has noted an hour old.
fn let_an_hour_pass(dir: &Path) {
    if let Ok(note) = File::open(dir.join("unreadable")) {
        note.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    }
}

/// A vault with two entries, in `vault.3`.
fn vault_with_entries(dir: &Path) -> FileVault {
    let mut vault = FileVault::open(dir).unwrap();
    vault.store(b"0").unwrap();
    [b"1", b"2"].iter().for_each(|entry| vault.append(*entry).unwrap());
    vault
}

/// Where each half of the vault's `file` has a cell.
fn places(file: &Path, cell: u64) -> [u64; 2] {
    [cell << 12, length(file) / 2 + (cell << 14)].map(|at| at + (16 << 10))
}

#[test]
fn a_log_that_is_ahead_of_its_name_does_not_end_where_it_cannot_be_read() {
    for (cell, flipped) in iproduct!([0, 1], [None, Some(0), Some(1)]) {
        let (disk, dir) = (Disk::new(), tempdir().unwrap());
        let (mut vault, file) = (vault_with_entries(dir.path()), dir.path().join("vault.1"));
        // As a power cut left the files of 0.8.0.
        fs::rename(dir.path().join("vault.3"), &file).unwrap();
        truncate(&dir.path().join("lock"), 3);
        for (half, at) in places(&file, cell).into_iter().enumerate() {
            match flipped == Some(half) {
                true => flip_bit(&file, 8 * at),
                false => disk.spoil_sector(&file, at),
            }
        }
        for _ in 0..6 {
            assert!(matches!(vault.load(), Err(DiskError::Failed(_))), "{cell}, {flipped:?}");
            let_an_hour_pass(dir.path());
        }
        disk.recover();
        assert_eq!(found(&mut vault), Found::Current(b"012".into()));
    }
}

#[test]
fn a_cut_that_leaves_both_cells_of_a_new_entry_unreadable_costs_only_time() {
    let (disk, dir) = (Disk::new(), tempdir().unwrap());
    let (mut vault, file) = (vault_with_entries(dir.path()), dir.path().join("vault.3"));
    places(&file, 2).into_iter().for_each(|at| disk.spoil_sector(&file, at));
    for _ in 0..3 {
        assert!(matches!(vault.load(), Err(DiskError::Failed(_))));
        let_an_hour_pass(dir.path());
    }
    assert_eq!(found(&mut vault), Found::Current(b"012".into()));
    vault.append(b"3").unwrap();
    assert_eq!(found(&mut vault), Found::Current(b"0123".into()));
}
