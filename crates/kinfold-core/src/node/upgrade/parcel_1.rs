//! The parcels of 0.6.0 and 0.7.0. Their old phone has erased its keys already, so they have no lock.

use crate::crypto::{DataKey, Erased, Sealed};
use crate::node::env::binding::moving::check_version;
use crate::node::env::binding::{Asking, OpenVault};
use crate::{Error, Result, Time};

/// The version that their pages name.
pub(in crate::node) const VERSION: u8 = 1;
const CONTEXT: &[u8] = b"kinfold 1 move";

/// The first page of such a parcel, opened.
pub(in crate::node) struct Unlocked {
    /// Encrypts the other pages.
    pub key: DataKey,
    /// The version of the vault's `contents`.
    version: u32,
    contents: Erased,
}

impl Unlocked {
    /// Returns the request that it answers too.
    pub fn open(vault: &OpenVault, sealed: &Sealed) -> Result<(Asking, Self)> {
        let (asking, plain) = vault.unseal(CONTEXT, sealed)?;
        let ((key, version), contents) = postcard::take_from_bytes(&plain.0)
            .map_err(|_| Error::Invalid("this parcel is malformed".into()))?;
        check_version(version)?;
        Ok((asking, Self { key, version, contents: Erased(contents.to_vec()) }))
    }

    /// Takes its keys into use. Sync its rows first.
    pub fn arrive(&self, vault: &mut OpenVault, asking: &Asking, now: Time) -> Result<()> {
        vault.take_contents(asking, (self.version, &self.contents.0), now)
    }
}
