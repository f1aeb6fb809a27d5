//! A service on real processes. The tests that need PostgreSQL are ignored: `./test-service` installs it and runs them.

#![cfg(test)]

mod backups;
mod bad_twins;
mod bucket;
#[allow(dead_code)]
#[path = "../../../kinfold/tests/sockets/cluster.rs"]
mod cluster;
mod commands;
mod crowd;
mod drill;
mod failures;
mod keys;
mod later_release;
mod launcher;
mod layouts;
mod pushes;
#[path = "../releases/mod.rs"]
mod releases;
mod store;
mod support;
mod twins;
mod upgrades;
mod witness;
