//! The service on its real programs. `./test-service` installs those, and runs these tests.

#![cfg(test)]

mod bucket;
#[allow(dead_code)]
#[path = "../../../kinfold/tests/sockets/cluster.rs"]
mod cluster;
mod commands;
mod crowd;
mod drill;
mod failures;
mod import;
mod keys;
mod launcher;
mod pushes;
#[path = "../releases/mod.rs"]
mod releases;
mod store;
mod support;
mod upgrades;
mod witness;
