//! The service on its real programs. `./test-service` installs those, and runs these tests.

#![cfg(test)]

mod launcher;
mod store;
mod support;
