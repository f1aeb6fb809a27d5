//! Keeping a draft safe until guardians hold it.

use kinfold::{BackupKey, BackupSummary};

use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// What a backup holds.
#[uniffi::remote(Record)]
pub struct BackupSummary {
    /// When it was made, in seconds since 1970. Show it, since whoever keeps backups can withhold the newest.
    pub made_s: u64,
    pub values: u64,
    /// Their lengths together.
    pub bytes: u64,
    /// Of a backup that was just made: the phone lacked saves that it knew of, so values may be old or missing.
    pub may_be_outdated: bool,
}

/// A new key for backups. Have its owner print it, or keep it in a password manager.
#[uniffi::export]
pub fn new_backup_key() -> Result<String> {
    Ok(kinfold::new_backup_key()?.to_string())
}

/// A typed or pasted backup key as it was printed. A typo throws `Invalid`, which names its group.
#[uniffi::export]
pub fn parse_backup_key(text: String) -> Result<String> {
    Ok(parse::<BackupKey>(&text)?.to_string())
}

/// As `Phone.sign`, for a person who has no founded identity yet. The token's `typ` is
/// `kinfold-backup+jwt`, and its `iss` is the hex of the Ed25519 key that checks it.
#[uniffi::export]
pub fn sign_with_backup_key(key: String, claims: String) -> Result<String> {
    Ok(parse::<BackupKey>(&key)?.sign(&claims)?)
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Writes each key's preferred value to the file at `path`, encrypted under `key`. The file appears
    /// whole or not at all, and replaces only a backup under the same key whose saves this phone holds
    /// or has restored. Otherwise this throws `Refused`. Keep it off this phone.
    pub async fn backup(&self, key: String, path: String) -> Result<BackupSummary> {
        Ok(self.0.backup(&parse(&key)?, path.as_ref()).await?)
    }

    /// Makes a new draft with all the values of a backup, or else changes nothing. The phone must have no
    /// identity, or an empty draft. A typo or a damaged file throws `Invalid`, and another backup's key `Refused`.
    pub async fn restore(&self, key: String, path: String) -> Result<BackupSummary> {
        Ok(self.0.restore(&parse(&key)?, path.as_ref()).await?)
    }
}
