//! Kinfold's protocol as a pure state machine: frames and time in, writes and frames out.
//!
//! Nothing here opens a socket, reads a clock or touches a file. The real runtime and the
//! simulator drive the same `Node` through the [`Store`] and [`Vault`] traits.

#![forbid(unsafe_code)]

pub mod agreement;
mod api;
pub mod crypto;
mod disk;
mod error;
mod ids;
pub mod limits;
pub mod memory;
mod text;

pub use api::*;
pub use disk::{DiskError, Row, Store, Vault, VaultContents};
pub use error::{Busy, Error, Result};
pub use ids::{FactId, Hash, Head, IdentityId, JournalId, Lane, LogId, PeerKey, SeatKey};
