//! A draft's values in a file, under a key that its owner prints.
//!
//! **Invariant.** A backup holds no founding key and no seat's key. So a restore begins a new draft,
//! and no two identities can share a journal id.

mod key;
pub(crate) mod pages;

use serde::{Deserialize, Serialize};

pub use self::key::{BACKUP_TOKEN_TYPE, BackupKey};
pub use self::pages::{BACKUP_MAGIC, BACKUP_START_BYTES};

/// What a backup holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSummary {
    /// When it was made, by that phone's clock. Show it, since whoever keeps backups can withhold the newest.
    pub made_s: u64,
    /// How many values it has.
    pub values: u64,
    /// Their lengths together.
    pub bytes: u64,
    /// Of a backup that was just made: the phone lacked saves that it knew of, so values may be old or missing.
    pub may_be_outdated: bool,
}
