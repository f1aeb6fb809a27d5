//! Fleets of phones that follow a script, and the history of what they reported.
//!
//! The formats and commands are described in `docs/fleet.md`.

pub mod command;
pub mod generate;
pub mod history;
pub mod script;
