//! Data folders that 0.6.0 left in backups, and that are put back at the upgrade.
//!
//! In `backups-0.6.0`, `vault` is that of a guardian which has closed epoch 1. Its folders `lacking`
//! and `whole` hold its closing of epoch 0 in a commit, and only `whole` has the fact that it vouched
//! for next. `old-vault` is as old as `lacking`. `opened` is from a copy that ran `status`.

use kinfold_core::{Phase, Status};

use crate::nodes::{Opening, open};
use crate::{copy_folder, fixtures};

/// The guardian's status, and how many commits it keeps.
fn put_back(vault: &str, data: &str) -> (Status, usize) {
    let (from, home) = (fixtures().with_file_name("backups-0.6.0"), tempfile::tempdir().unwrap());
    copy_folder(&from.join(vault), &home.path().join("vault"));
    copy_folder(&from.join(data), &home.path().join("data"));
    let mut guardian = open(home.path(), Opening::InPlace);
    let status = guardian.status(guardian.journals()[0]).unwrap();
    guardian.close().unwrap();
    let mut store = kinfold::store::FileStore::open(&home.path().join("data"), 1 << 20).unwrap();
    let rows = kinfold_core::Store::scan(&mut store, &[], &[u8::MAX], 1 << 20).unwrap();
    (status, rows.iter().filter(|row| row.0[5] == 5).count() - 1)
}

#[test]
fn a_commit_stays_if_the_vault_has_built_on_it_and_vouches_for_no_more_than_the_backup_holds() {
    let (status, commits) = put_back("vault", "whole");
    assert_eq!((status.phase, commits), (Phase::Active, 1));
    let (status, commits) = put_back("vault", "lacking");
    assert_eq!((status.phase, commits), (Phase::CatchingUp, 0));
}

#[test]
fn a_backup_that_was_opened_costs_only_a_vault_that_has_forgotten_something_its_seat() {
    assert_eq!(put_back("vault", "opened").0.phase, Phase::Active);
    assert_eq!(put_back("old-vault", "opened").0.phase, Phase::SeatLost);
}
