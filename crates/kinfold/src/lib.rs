//! The library that apps embed: Kinfold's protocol on real disks and sockets.

mod folder;
pub mod store;
pub mod vault;

pub use kinfold_core::*;
