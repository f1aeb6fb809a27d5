//! Nothing rests on a write of an app's own vault that has failed, even if the vault shows it.

use std::sync::Arc;

use kinfold::vault::SealedVault;
use kinfold::{DiskError, Phone, Vault, VaultContents};
use parking_lot::Mutex;

use crate::cluster::*;

/// As Android's preferences: a write changes the memory first, and may then fail.
#[derive(Clone, Default)]
struct Preferences(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    memory: Option<Vec<u8>>,
    disk: Option<Vec<u8>>,
    is_full: bool,
}

impl Vault for Preferences {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        Ok(self.0.lock().memory.clone().map_or(VaultContents::Empty, VaultContents::Current))
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        let mut state = self.0.lock();
        state.memory = Some(blob.into());
        if state.is_full {
            return Err(DiskError::Full);
        }
        state.disk = Some(blob.into());
        Ok(())
    }
}

impl Preferences {
    fn restart_with_room(&self) {
        let mut state = self.0.lock();
        (state.memory, state.is_full) = (state.disk.clone(), false);
    }

    async fn open(&self, cluster: &Cluster) -> kinfold::Result<Phone> {
        let mut options = cluster.phone_options("ann");
        options.vault = Some(Box::new(self.clone()));
        Phone::open(options).await
    }
}

#[tokio::test]
async fn failed_writes_and_then_a_restart_cost_no_seat() {
    let (cluster, vault) = (Cluster::start(0).await, Preferences::default());
    let ann = vault.open(&cluster).await.unwrap();
    ann.create_identity().await.unwrap();
    ann.put(&"note".into(), b"returned").await.unwrap();
    ann.close().await.unwrap();
    vault.0.lock().is_full = true;
    for _ in 0..3 {
        if let Ok(ann) = vault.open(&cluster).await {
            assert!(ann.put(&"other".into(), b"").await.is_err());
            ann.close().await.ok();
        }
    }
    vault.restart_with_room();
    let ann = vault.open(&cluster).await.unwrap();
    ann.put(&"later".into(), b"").await.unwrap();
}

#[tokio::test]
async fn a_move_gives_no_key_until_the_erasure_is_on_disk() {
    let (cluster, vault) = (Cluster::start(0).await, Preferences::default());
    let (old, new) = (vault.open(&cluster).await.unwrap(), cluster.phone("new").await);
    old.create_identity().await.unwrap();
    old.move_out(&new.request_move().await.unwrap()).await.unwrap();
    for index in 0.. {
        let Some(page) = old.parcel_page(index).await.unwrap() else { break };
        new.move_in(&page).await.unwrap();
    }
    let receipt = new.move_receipt().await.unwrap();
    vault.0.lock().is_full = true;
    assert!(old.move_finish(&receipt).await.is_err());
    old.close().await.ok();
    let finish = async || vault.open(&cluster).await?.move_finish(&receipt).await;
    assert!(finish().await.is_err(), "a key was given");
    vault.0.lock().is_full = false;
    new.move_unlock(&finish().await.unwrap()).await.unwrap();
    vault.restart_with_room();
    assert!(vault.open(&cluster).await.unwrap().move_cancel().await.is_err());
}

#[test]
fn a_handover_ends_only_once_the_apps_vault_is_empty_on_disk() {
    let (dir, mut app) = (tempfile::tempdir().unwrap(), Preferences::default());
    app.store(b"keys").unwrap();
    let load = || SealedVault::new(dir.path(), &[1; 32]).replacing(Box::new(app.clone())).load();
    app.0.lock().is_full = true;
    assert!(load().is_err() && load().is_err());
    app.0.lock().is_full = false;
    assert!(matches!(load(), Ok(VaultContents::Current(blob)) if blob == b"keys"));
    assert_eq!(app.0.lock().disk, Some(Vec::new()));
}
