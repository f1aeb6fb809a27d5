//! Phones and relays through the public interface, on real sockets and disks.

#![allow(clippy::unwrap_used)]

mod app_vault;
mod backup;
mod bucket;
mod cells;
mod cluster;
mod monitoring;
mod moves;
mod passes;
mod phone;
mod pushes;
mod relays;
mod room;
mod saves;
mod sign_in;
mod suspension;
mod waits;
mod wakes;
