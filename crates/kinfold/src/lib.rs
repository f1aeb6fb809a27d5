//! The library that apps embed: Kinfold's protocol on real disks and sockets.

pub use kinfold_core::*;
