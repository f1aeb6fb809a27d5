//! How full a journal is, and how much a phone may hold.

use kinfold::Space;

use crate::error::Result;
use crate::phone::Phone;

/// How much of its quota the owner's journal uses, and how much of that can come back.
#[uniffi::remote(Record)]
pub struct Space {
    pub used_bytes: u64,
    /// Past this, saves throw `Full`.
    pub quota_bytes: u64,
    /// The overwritten and deleted values that are still held.
    pub reclaimable_bytes: u64,
    /// The part of those that goes once a wait is over. The rest joins it within four weeks.
    pub waiting_bytes: u64,
    /// About when the first of those waits is over, in seconds since 1970.
    pub release_s: Option<u64>,
    /// Whether two devices were seated at the last guardian change. If not, replaced values stay
    /// until the guardians say yes, for which a device asks from three fifths of the quota.
    pub frees_unasked: bool,
}

/// How much a phone may hold. Each limit that has no value keeps its default.
#[derive(uniffi::Record)]
pub struct Limits {
    /// The quota of one journal: 256 MiB. All of an app's phones and relays should use the same.
    #[uniffi(default = None)]
    pub journal_bytes_max: Option<u64>,
    /// The commits and statements of one journal: 256 MiB. This too should be the same on all.
    #[uniffi(default = None)]
    pub chain_bytes_max: Option<u64>,
    /// All journals on this phone together: 16 GiB.
    #[uniffi(default = None)]
    pub total_bytes_max: Option<u64>,
    /// How many journals this phone holds: 256.
    #[uniffi(default = None)]
    pub journals_max: Option<u32>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// On the owner's device: how full the journal is. It reads the whole index of keys.
    pub async fn space(&self) -> Result<Space> {
        Ok(self.0.space().await?)
    }
}

impl From<Limits> for kinfold::limits::Limits {
    fn from(limits: Limits) -> Self {
        let default = Self::phone();
        Self {
            journal_bytes_max: limits.journal_bytes_max.unwrap_or(default.journal_bytes_max),
            chain_bytes_max: limits.chain_bytes_max.unwrap_or(default.chain_bytes_max),
            total_bytes_max: limits.total_bytes_max.unwrap_or(default.total_bytes_max),
            journals_max: limits.journals_max.map_or(default.journals_max, |most| most as usize),
            ..default
        }
    }
}
