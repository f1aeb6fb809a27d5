//! Data folders that 0.6.0 left in backups, and that are put back at the upgrade.
//!
//! In `backups-0.6.0`, `vault` is that of a guardian which has closed epoch 1. Its folders `lacking`
//! and `whole` hold its closing of epoch 0 in a commit, and only `whole` has the fact that it vouched
//! for next. `old-vault` is as old as `lacking`. `opened` is from a copy that ran `status`.

use kinfold::store::FileStore;
use kinfold_core::{Phase, Status, Store};

use crate::nodes::{Opening, open};
use crate::{copy_folder, fixtures};

/// The guardian's status, and how many commits it keeps.
fn put_back(vault: &str, data: &str) -> (Status, usize) {
    put_back_as(vault, data, Opening::InPlace)
}

fn put_back_as(vault: &str, data: &str, opening: Opening) -> (Status, usize) {
    let (from, home) = (fixtures().with_file_name("backups-0.6.0"), tempfile::tempdir().unwrap());
    copy_folder(&from.join(vault), &home.path().join("vault"));
    copy_folder(&from.join(data), &home.path().join("data"));
    let store = || FileStore::open(&home.path().join("data"), 1 << 20).unwrap();
    if matches!(opening, Opening::ToRepair) {
        // The journal's summary is lost.
        let mut store = store();
        store.delete(&[0, 0, 0, 0, 0, 3], &[0, 0, 0, 0, 0, 4]).unwrap();
        store.commit().unwrap();
    }
    let mut guardian = open(home.path(), opening);
    let status = guardian.status(guardian.journals()[0]).unwrap();
    guardian.close().unwrap();
    let rows = store().scan(&[], &[u8::MAX], 1 << 20).unwrap();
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
fn a_backup_that_is_damaged_too_is_judged_by_the_same_facts() {
    let commits = ["whole", "lacking"].map(|it| put_back_as("vault", it, Opening::ToRepair).1);
    assert_eq!(commits, [1, 0]);
}

#[test]
fn a_backup_that_was_opened_costs_only_a_vault_that_has_forgotten_something_its_seat() {
    assert_eq!(put_back("vault", "opened").0.phase, Phase::Active);
    assert_eq!(put_back("old-vault", "opened").0.phase, Phase::SeatLost);
}
