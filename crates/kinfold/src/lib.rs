//! The library that apps embed: Kinfold's protocol on real disks and sockets.
//!
//! A [`Phone`] is a device of its owner's identity and a guardian or friend of others. A [`Relay`]
//! keeps mailboxes, so that phones need not be online together. Both need a tokio runtime.
//!
//! ```
//! use kinfold::{Phone, PhoneOptions, SaveState, Scope};
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let home = tempfile::tempdir()?;
//! let phone = Phone::open(PhoneOptions::new(home.path())).await?;
//! phone.create_identity().await?;
//! phone.put(&"notes/1".into(), b"milk").await?;
//!
//! let versions = phone.get(&"notes/1".into(), Scope::Latest).await?;
//! assert_eq!(phone.read(&versions[0]).await?, b"milk");
//! // It stays pending until a quorum of guardians holds it.
//! assert_eq!(versions[0].state, SaveState::Pending);
//! # Ok(phone.close().await?) }
//! ```

// Relays share `net` and `store` with phones. The full build finds what neither uses.
#![cfg_attr(not(feature = "relay"), allow(dead_code, unused_imports))]

#[cfg(feature = "relay")]
mod bucket;
#[cfg(feature = "relay")]
pub mod cells;
mod drive;
mod driver;
mod files;
mod folder;
mod hook;
mod locks;
mod look_up;
mod net;
mod phone;
#[cfg(feature = "relay")]
mod relay;
mod relay_list;
mod secrets;
pub mod store;
pub mod vault;

#[cfg(feature = "relay")]
pub use bucket::BucketOptions;
pub use driver::SyncReport;
pub use files::{follow_links, open_key_file, read_toml};
pub use folder::folder_in_home;
pub use hook::Hook;
pub use kinfold_core::*;
pub use locks::lock_beside;
pub use look_up::{LookUpOptions, look_up};
pub use net::{Listener, Proxy, Traffic, process_traffic};
pub use phone::{
    BackingUp, BackupFile, Events, Notice, Phone, PhoneOptions, Put, Restoring, new_backup_key,
    read_backup_start,
};
#[cfg(feature = "relay")]
pub use relay::{
    Admission, ApnsOptions, FcmOptions, Relay, RelayOptions, UrgentMail, WebPushOptions,
};
pub use relay_list::{RELAYS_MAX, RelayList};

/// Runs the manual's Rust example.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/embedding.md")]
struct Manual;
