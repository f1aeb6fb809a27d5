//! Whole nodes, driven through their public calls on virtual time.

#![allow(clippy::unwrap_used)]

mod agreement;
mod saves;
mod world;
