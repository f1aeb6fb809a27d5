//! The `kinfold` library for Kotlin, Swift and Python, through UniFFI.
//!
//! Nothing is decided here: each call converts its arguments and makes the library's call. The doc
//! comments are copied into the generated code, so they are written for app developers.

mod backup;
mod bytes;
mod changes;
mod data;
mod error;
mod events;
mod health;
mod holdups;
mod moving;
mod names;
mod operations;
mod phone;
mod push;
mod python;
mod questions;
mod records;
mod recovery;
mod roster;
mod sign_in;
mod space;
mod succession;
mod vault;
mod wake;

uniffi::setup_scaffolding!("kinfold");
