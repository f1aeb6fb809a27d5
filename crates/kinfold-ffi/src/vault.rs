//! Where a phone keeps its keys: in the library's file under the app's key, or with the app.

use std::path::Path;

use kinfold::vault::SealedVault;
use kinfold::{DiskError, VaultContents};

use crate::bytes::Bytes;
use crate::error::KinfoldError;
use crate::python::unless_exiting;

/// Their backups leave the phone, and may take the home folder along.
const IS_PHONE: bool = cfg!(any(target_os = "android", target_os = "ios"));

/// The vault for the library's options. With none, the library keeps a plain file.
pub fn choose(
    home: &Path,
    key: Option<Bytes>,
    app: Option<Box<dyn Vault>>,
) -> Result<Option<Box<dyn kinfold::Vault>>, KinfoldError> {
    let app = app.map(|app| Box::new(AppVault(Some(app))) as Box<dyn kinfold::Vault>);
    let Some(key) = key.map(|key| kinfold::crypto::Erased(key.0)) else {
        if IS_PHONE && app.is_none() {
            return Err(KinfoldError::invalid("on a phone, the options need a vault key"));
        }
        return Ok(app);
    };
    let key = key.0[..].try_into().map_err(|_| {
        KinfoldError::invalid(format!("a vault key has 32 bytes, and this one has {}", key.0.len()))
    })?;
    let sealed = SealedVault::new(home.join("vault"), key);
    Ok(Some(Box::new(match app {
        Some(app) => sealed.replacing(app),
        None => sealed,
    })))
}

/// One secret blob: the phone's keys, and what it has signed. docs/embedding.md has the contract.
/// Prefer `PhoneOptions.vault_key`: the library cannot tell if an app's vault came from a backup.
///
/// Both methods are called on the phone's own thread, one at a time, and may block. They must not
/// call the phone.
#[uniffi::export(callback_interface)]
pub trait Vault: Send + Sync {
    /// Returns the blob that was stored last, or nothing if none ever was.
    ///
    /// Throw if it cannot be read now. Returning nothing makes a new phone, without the old seats.
    fn load(&self) -> Result<Option<StoredVault>, VaultError>;

    /// Replaces the blob atomically, and returns only once that would survive a power loss.
    // The generated code returns `true` after the app's method, which returns nothing. A call that a runtime has
    // swallowed gives `false`, as the JVM's does when its heap is full.
    fn store(&self, blob: Bytes) -> Result<bool, VaultError>;
}

/// What a vault holds.
#[derive(uniffi::Record)]
pub struct StoredVault {
    pub blob: Bytes,
    /// Set this if the blob came back from a backup, so that it may not be the newest. The phone
    /// then signs nothing under its old seats.
    #[uniffi(default = false)]
    pub copied: bool,
}

/// Why a vault cannot be read or written now. Any other exception counts as `Failed`.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum VaultError {
    /// The platform withholds the key until the person unlocks the phone.
    #[error("the vault is locked")]
    Locked,
    /// There is no room.
    #[error("the disk is full")]
    Full,
    /// Anything else.
    #[error("the app's vault failed: {reason}")]
    Failed { reason: String },
}

/// The app's vault as the library wants it. It is there until this is dropped.
struct AppVault(Option<Box<dyn Vault>>);

impl AppVault {
    fn call<T>(
        &self,
        call: impl FnOnce(&dyn Vault) -> Result<T, VaultError>,
    ) -> Result<T, VaultError> {
        let result = self.0.as_deref().and_then(|vault| unless_exiting(|| call(vault)));
        result.unwrap_or_else(|| Err(VaultError::Failed { reason: "the app is exiting".into() }))
    }
}

impl Drop for AppVault {
    /// Freeing the app's object is a call into the app too.
    fn drop(&mut self) {
        unless_exiting(|| self.0 = None);
        std::mem::forget(self.0.take());
    }
}

impl kinfold::Vault for AppVault {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        Ok(match self.call(|vault| vault.load())? {
            None => VaultContents::Empty,
            Some(StoredVault { blob, copied: false }) => VaultContents::Current(blob.0),
            Some(StoredVault { blob, copied: true }) => VaultContents::Copied(blob.0),
        })
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        match self.call(|vault| vault.store(Bytes(blob.to_vec())))? {
            true => Ok(()),
            false => Err(VaultError::Failed { reason: "`store` has not run".into() }.into()),
        }
    }
}

impl From<VaultError> for DiskError {
    fn from(error: VaultError) -> Self {
        match error {
            VaultError::Full => Self::Full,
            VaultError::Locked | VaultError::Failed { .. } => Self::Failed(error.to_string()),
        }
    }
}

// Without this, an exception that the app did not declare would panic the phone's thread.
impl From<uniffi::UnexpectedUniFFICallbackError> for VaultError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}

#[cfg(test)]
mod tests {
    use kinfold::Vault as _;

    use super::*;

    /// What Rust sees of calls that a runtime has swallowed: no error, and a result of zeros.
    struct Swallowed;

    impl Vault for Swallowed {
        fn load(&self) -> Result<Option<StoredVault>, VaultError> {
            unreachable!("a store loads nothing")
        }

        fn store(&self, _: Bytes) -> Result<bool, VaultError> {
            Ok(bool::default())
        }
    }

    #[test]
    fn a_store_that_never_ran_has_failed() {
        let stored = AppVault(Some(Box::new(Swallowed))).store(b"a vote");
        assert!(matches!(stored, Err(DiskError::Failed(why)) if why.contains("has not run")));
    }
}
