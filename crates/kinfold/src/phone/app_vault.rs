//! The vault that an app has passed, as the library lends it to each node in turn.
//!
//! An app's own vault may show a write that is not on disk. Android's preferences change in memory
//! before `commit` fails, and a file has its new name before its folder is synced. So after a write
//! that did not return, what the vault shows is stored again before anything rests on it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kinfold_core::{DiskError, Vault, VaultContents};
use parking_lot::Mutex;

use crate::drive::Drive;
use crate::folder::{At, open_private};

/// An empty file in the home, from the start of such a write until one has returned. It needs no
/// sync: after a power loss, whatever the vault shows is on disk.
const UNSURE_FILE: &str = "vault-unsure";

#[derive(Clone)]
pub struct AppVault {
    vault: Arc<Mutex<Box<dyn Vault>>>,
    unsure: PathBuf,
    drive: Arc<Drive>,
}

impl AppVault {
    pub fn new(vault: Box<dyn Vault>, home: &Path) -> Self {
        let drive = Arc::new(Drive::new(home.into()));
        Self { vault: Arc::new(Mutex::new(vault)), unsure: home.join(UNSURE_FILE), drive }
    }

    fn write(
        &self,
        write: impl FnOnce(&mut dyn Vault) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let (mut vault, unsure) = (self.vault.lock(), &self.unsure);
        if vault.is_file() {
            return write(&mut **vault);
        }
        open_private(unsure).at(unsure)?;
        write(&mut **vault)?;
        // On Android, neither an app's file nor its preferences flush the drive.
        self.drive.flush().and_then(|()| fs::remove_file(unsure)).at(unsure)
    }
}

impl Vault for AppVault {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        let contents = self.vault.lock().load()?;
        // The node stores anything else as it opens.
        if let VaultContents::Current(blob) = &contents
            && !self.is_file()
            && self.unsure.try_exists().at(&self.unsure)?
        {
            self.store(blob)?;
        }
        Ok(contents)
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.write(|vault| vault.store(blob))
    }

    fn room_bytes(&self) -> usize {
        self.vault.lock().room_bytes()
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        self.write(|vault| vault.append(entry))
    }

    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        self.vault.lock().tells_copies()
    }

    fn is_file(&self) -> bool {
        self.vault.lock().is_file()
    }

    fn unlock(&mut self) {
        self.vault.lock().unlock();
    }
}
