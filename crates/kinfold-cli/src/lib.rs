//! The `kinfold` program. Apps embed the `kinfold` crate instead.
//!
//! A command parses its arguments, makes calls on a phone through `control`, and returns a report
//! that `output` prints. The phone is that of a running `serve`, or is opened for the one command.

mod allocator;
mod arguments;
pub mod cluster;
mod commands;
mod control;
mod destination;
mod failure;
mod input;
mod log;
mod output;
mod settings;
mod source;
mod spool;
mod stop;

use std::process::ExitCode;

pub use crate::allocator::Allocator;
use crate::arguments::Arguments;
pub use crate::failure::{Failure, Kind, Result};
use crate::output::Output;

/// Runs the program on this process's arguments.
pub fn main() -> ExitCode {
    let Arguments { globals, command } = match Arguments::read() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => return refuse(&error),
        Err(help) => help.exit(),
    };
    command.run(&globals).unwrap_or_else(|failure| fail(globals.output, &failure))
}

fn refuse(error: &clap::Error) -> ExitCode {
    let failure = Kind::Invalid.because(error);
    if let Some(globals) = Arguments::of_mistyped_get() {
        let _ = commands::pipes::marked(&globals, || Err(failure.clone()));
    }
    if !std::env::args_os().any(|word| word == "--json") {
        error.exit();
    }
    fail(Output { json: true, quiet: false }, &failure)
}

fn fail(output: Output, failure: &Failure) -> ExitCode {
    if failure.kind != Kind::OutputClosed {
        output.fail(failure);
    }
    ExitCode::from(failure.kind as u8)
}
