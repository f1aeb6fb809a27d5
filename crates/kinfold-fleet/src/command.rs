//! The `kinfold fleet` commands.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::script::{Script, ScriptError};

/// A `kinfold fleet` command.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check that a script is well formed, and count what is in it
    Lint {
        /// The script, in JSON Lines
        script: PathBuf,
    },
}

/// Runs a command. It exits 2 for a malformed script, and 1 for any other failure.
pub fn run(command: Command) -> ExitCode {
    let Err(error) = dispatch(command) else { return ExitCode::SUCCESS };
    eprintln!("{error:#}");
    if error.is::<ScriptError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
}

fn dispatch(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Lint { script } => {
            println!("{}", Script::load(&script)?);
            Ok(())
        }
    }
}
