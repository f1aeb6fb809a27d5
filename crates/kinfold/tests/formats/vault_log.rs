//! Homes after a power loss, whose last changes are only in the vault's log.
//!
//! In `power-loss-VERSION`, a draft has saved `note` twice, and its data folder has only the first.

use std::fs;

use kinfold_core::Scope;

use crate::nodes::{Opening, open};
use crate::{copy_folder, copy_of, fixtures};

#[test]
fn a_save_that_is_only_in_the_vaults_log_is_made_again() {
    for fixture in ["power-loss-0.8.0", "power-loss-0.9.0", "power-loss-0.10.0"] {
        let home = copy_of(&fixtures().with_file_name(fixture));
        let mut phone = open(home.path(), Opening::InPlace);
        let versions = phone.get(&"note".into(), Scope::Latest).unwrap();
        assert_eq!(phone.read(&versions[0]).unwrap(), b"unsynced", "{fixture}");
    }
}

#[test]
#[ignore = "adds a fixture to the source tree"]
fn write_the_fixture_of_this_release() {
    let target = fixtures().with_file_name(concat!("power-loss-", env!("CARGO_PKG_VERSION")));
    fs::create_dir(&target).expect("this release has its fixture");
    let home = tempfile::tempdir().unwrap();
    let mut phone = open(home.path(), Opening::AsItIs);
    phone.create_identity().unwrap();
    for (value, kept) in [("synced", "data"), ("unsynced", "vault")] {
        phone.put(&"note".into(), value.as_bytes()).unwrap();
        phone.flush().unwrap();
        copy_folder(&home.path().join(kept), &target.join(kept));
    }
}
