//! A service on real processes. The tests that need an S3 server are ignored: `./test-buckets` installs two, and runs them.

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
mod keys;
mod later_release;
mod launcher;
mod layouts;
mod pushes;
mod support;
mod twins;
mod witness;
