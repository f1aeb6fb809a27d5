//! The `kinfold fleet` commands.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use crate::generate::{Scenario, generate};
use crate::script::{Script, ScriptError};
use crate::{bench, history, run, sites};

/// A `kinfold fleet` command.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a script on real processes, sockets and disks
    Run {
        /// The script, in JSON Lines
        script: PathBuf,
        #[command(flatten)]
        #[allow(missing_docs)]
        options: run::Options,
    },
    /// Measure the main job, from save to acknowledgement, in a real run of about a minute
    Bench(bench::Options),
    /// Draw a script from a scenario, and print it
    Generate {
        /// The scenario, in TOML
        scenario: PathBuf,
        /// Use this seed instead of the scenario's
        #[arg(long)]
        seed: Option<u64>,
        /// Override a field of the scenario, such as `wakes=20` or `faults.crash=0.1`
        #[arg(long = "set", value_name = "FIELD=VALUE")]
        settings: Vec<String>,
    },
    /// Play a script in virtual time, and write its history
    Sim(crate::sim::Args),
    /// Check the promises under random workloads and every kind of fault
    Hostile(crate::hostile::Args),
    /// Play one machine's part in a fleet on many machines
    Machine(crate::scale::Options),
    /// Add up the records of such a fleet, and draw them on one page
    Report(crate::report::Options),
    /// Check that a script is well formed, and count what is in it
    Lint {
        /// The script, in JSON Lines
        script: PathBuf,
    },
    /// Run a service in three sites on this machine, and print its contact
    Sites(sites::command::Serve),
    /// Make a site of that service fail, or bring it back
    Site(sites::command::Strike),
    /// Keep one server of a service
    #[command(hide = true)]
    Warden,
    /// Be a host of `fleet run`
    #[command(hide = true)]
    Host,
    /// Be a relay of `fleet run`
    #[command(hide = true)]
    Relay,
}

/// Runs a command. It exits 2 for a malformed script or scenario, and 1 for any other failure.
pub fn run(command: Command) -> ExitCode {
    let Err(error) = dispatch(command) else { return ExitCode::SUCCESS };
    eprintln!("{error:#}");
    if error.is::<ScriptError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
}

fn dispatch(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { script, options } => {
            history::check_apart(&options.history, &script)?;
            let script = Script::load(&script)?;
            options.relaying.check(&script)?;
            let lag = run::run(&script, &options)?;
            eprintln!("{script}; hosts lagged by at most {lag:.3} script seconds");
            Ok(())
        }
        Command::Bench(options) => bench::run(&options),
        Command::Sites(args) => args.run(),
        Command::Site(args) => args.run(),
        Command::Warden => sites::warden::serve(),
        Command::Host => run::host::serve(),
        Command::Relay => run::relays::serve(),
        Command::Generate { scenario, seed, settings } => {
            let script = Scenario::load(&scenario, &settings).and_then(|scenario| {
                generate(&Scenario { seed: seed.unwrap_or(scenario.seed), ..scenario })
            });
            match script.map_err(ScriptError::Scenario)?.write(io::stdout().lock()) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                written => Ok(written?),
            }
        }
        Command::Sim(args) => args.run(),
        Command::Hostile(args) => args.run(),
        Command::Machine(options) => crate::scale::run(options),
        Command::Report(options) => crate::report::run(options),
        Command::Lint { script } => {
            println!("{}", Script::load(&script)?);
            Ok(())
        }
    }
}
