//! Fleets of phones that follow a script, and the history of what they reported.
//!
//! The formats and commands are described in `docs/fleet.md`.

pub mod actor;
pub mod bench;
pub mod command;
pub mod generate;
pub mod history;
pub mod hostile;
mod lock;
pub mod ports;
pub mod relaying;
pub mod report;
pub mod run;
pub mod scale;
pub mod script;
pub mod sim;
pub mod sites;
