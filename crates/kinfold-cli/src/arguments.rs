//! The list of commands, and the options that all of them take.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use clap::{CommandFactory, Parser, Subcommand};

use crate::cluster::{demo, up};
use crate::commands::{
    backup, batch, care, chain, changes, data, export, folders, list, moving, operations, orphans,
    passes, people, push_token, recovery, relay, requests, running, service, sign_in, space, stale,
    status, succession,
};
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Output, Report};

const EXIT_CODES: &str = "Try `kinfold demo` first.

Exit codes: 0 done, 1 failed, 2 invalid input, 3 not found, 4 refused, 5 not yet, 6 full, 7 conflict,
8 unknown whether saved";

/// Your identity and data, held by your devices and your guardians
#[derive(Parser)]
#[command(name = "kinfold", version, after_help = EXIT_CODES)]
pub struct Arguments {
    #[command(flatten)]
    pub globals: Globals,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Clone, clap::Args)]
pub struct Globals {
    /// The phone's folder [default: ~/.kinfold]
    #[arg(long, global = true, env = "KINFOLD_HOME", value_name = "DIR")]
    #[arg(help_heading = "Global options")]
    home: Option<PathBuf>,
    /// Stop waiting after this long, such as 30s or 2h, and exit with 5
    #[arg(long, global = true, value_parser = input::duration, value_name = "TIME")]
    #[arg(help_heading = "Global options")]
    pub timeout: Option<Duration>,
    #[command(flatten)]
    pub output: Output,
}

impl Arguments {
    /// Parses this process's arguments. A pasted message with a token in it is no option, though
    /// it may begin with a dash, as forwarded mail does.
    pub fn read() -> Result<Self, clap::Error> {
        Self::try_parse().or_else(|error| {
            let words = std::env::args_os().map(|word| match word.to_str() {
                Some(text) if text.starts_with('-') && input::holds_token(text) => {
                    format!(" {text}").into()
                }
                _ => word,
            });
            Self::try_parse_from(words).ok().filter(|it| it.command.takes_token()).ok_or(error)
        })
    }

    /// If arguments that could not be parsed may be those of a `get`, the home that they name.
    pub fn of_mistyped_get() -> Option<Globals> {
        std::env::args_os().find(|word| word == "get")?;
        // Parsing stops at the first mistake, so it gets only the words from `--home` on.
        let words = std::env::args_os();
        let words = words.skip_while(|word| !word.as_encoded_bytes().starts_with(b"--home"));
        let parser = Self::command().no_binary_name(true).ignore_errors(true);
        let home = parser.try_get_matches_from(words.take(2)).ok()?.get_one("home").cloned();
        Some(Globals { home, timeout: None, output: Output { json: false, quiet: false } })
    }
}

impl Globals {
    /// Gives up on a command once `--timeout` has passed. The process then ends, so it must be one that may be killed.
    fn in_time(
        &self,
        run: impl FnOnce(&Self) -> Result<Report> + Send + 'static,
    ) -> Result<Report> {
        let Some(timeout) = self.timeout else { return run(self) };
        let (globals, (done, result)) = (self.clone(), mpsc::channel());
        std::thread::Builder::new().spawn(move || done.send(run(&globals)).is_ok())?;
        result.recv_timeout(timeout).map_err(|error| match error {
            mpsc::RecvTimeoutError::Timeout => {
                Kind::Busy.because("timed out, perhaps with part of it done. Run it again")
            }
            mpsc::RecvTimeoutError::Disconnected => Kind::Failed.because("the command panicked"),
        })?
    }

    /// The phone's folder.
    pub fn home(&self) -> Result<PathBuf> {
        let default = || std::env::home_dir().map(|home| home.join(".kinfold"));
        let home = self.home.clone().or_else(default);
        home.ok_or_else(|| Kind::Invalid.because("HOME is not set, so pass --home"))
    }

    /// The phone, through its `serve` if one runs.
    pub fn phone(&self) -> Result<Client> {
        Client::open(&self.home()?, self.timeout)
    }
}

#[derive(Subcommand)]
#[command(defer = true)]
pub enum Command {
    /// Show the whole story on a throwaway cluster: save, lose every device, recover
    Demo(demo::Demo),
    /// Start a local cluster: 2 relays, an owner and 5 guardians
    Up(up::Up),
    /// Stop the local cluster
    Down(up::Down),

    /// Make a phone in the home folder
    Init(people::Init),
    /// Print this phone's contact card, or read someone else's
    Card(people::ShowCard),
    /// Keep the phone online, and let other commands work through it
    Serve(running::Serve),
    /// Wake once: fetch, do every step that is due, and publish
    Sync(running::Sync),
    /// Print changes as they happen
    Watch,
    /// Show what is pending, and which guardian holds what
    Status(status::ShowStatus),

    /// Make an identity, with this phone as its first device
    Create,
    /// Write a draft's values to a file, under a key to print
    Backup(backup::Backup),
    /// Make a new draft from such a file
    Restore(backup::Restore),
    /// Give up an identity of which this phone is no working device, and its data with it
    Abandon(succession::Abandon),
    /// Copy the data to a new identity, if this one has lost its quorum of guardians or has halted
    Succeed(succession::Succeed),
    /// Print an invitation to be a guardian, a friend or a device
    Invite(people::Invite),
    /// Accept an invitation, and print the acceptance to send back
    Accept(people::Accept),
    /// Take in someone's acceptance
    Admit(people::Admit),
    /// Seat everyone admitted, and sign the identity's genesis
    Found(people::Found),

    /// Save a value
    Put(data::Put),
    /// Print a value
    Get(data::Get),
    /// Delete a key
    Delete(data::Delete),
    /// Move a value to a new key, in one step
    Rename(batch::Rename),
    /// Save and delete several keys, all or none
    Apply(batch::Apply),
    /// List the keys that have changed since a token, and print the next token
    Changes(changes::Changes),
    /// List keys
    List(list::List),
    /// List the contexts that have keys
    Contexts {
        /// Also read on a phone whose recovery has all the data and is not yet done
        #[arg(long)]
        restored: bool,
    },
    /// Save every file in a folder
    Import(folders::Import),
    /// Write every value to a folder
    Export(export::Export),
    /// Write out what a phone that has lost its seat still holds, which may be out of date
    ExportStale(stale::Export),
    /// Stay online until every save is acknowledged
    Wait,
    /// List, keep or discard the saves that a removed device or a damaged disk left unacknowledged
    Orphans(orphans::Orphans),

    /// Change the data key
    Rotate(operations::Waiting),
    /// Give this device a new key
    ReplaceKey(operations::Waiting),
    /// List, add or remove the owner's devices
    Devices(operations::Devices),
    /// List or change the guardians, friends, threshold and waiting period
    Guardians(operations::Guardians),
    /// Show how much of the quota is used, and how much will come back
    Space,
    /// Have overwritten and deleted values dropped sooner, or keep them longer
    Compact(space::Compact),
    /// Delete this identity and all its data everywhere, 30 days after your guardians' yeses
    DeleteAccount(operations::DeleteAccount),
    /// List this phone's operations, wait for one or cancel one
    Operations(operations::Operations),

    /// List what people ask of this guardian, or take in a request to recover
    Requests(requests::Requests),
    /// Say yes to a request
    Approve(requests::Chosen),
    /// Say no to a request, or withdraw a yes that is still held back
    Decline(requests::Chosen),
    /// Tell your guardians that a request about your identity is not yours
    Object(requests::Chosen),
    /// Print the recovery link of someone whom you guard
    Link(recovery::Link),
    /// Recover an identity on this phone, or show how far that has come
    Recover(recovery::Recover),
    /// Move this phone to a new one, with all its seats and data
    #[command(subcommand)]
    Move(moving::Move),

    /// Print a token that proves your identity to a server
    Sign(sign_in::Sign),
    /// Print the keys that check an identity's tokens, as a JWK Set
    Keys(sign_in::Keys),

    /// Print an identity's commit chain
    Chain(chain::Export),
    /// Check a commit chain offline
    Verify(chain::Verify),
    /// Show whether you could recover today
    Health(care::ShowHealth),
    /// Check the stored bytes, and repair them from peers
    Scrub,
    /// Stop guarding someone
    Resign(care::Resign),
    /// List the people whom your lost or removed phones guarded
    Wards,
    /// List the revocations of your removed phones' seats, or take one that a guardian sent you
    Revocations(care::Revocations),
    /// List the keys that a removed device may have written after its removal
    Review,

    /// Run a relay
    Relay(relay::Run),
    /// Print the journal's id for the relays' operator, or issue or use a pass for it
    Pass(passes::Passes),
    /// Show, set or remove the token to which relays send this phone's pushes
    PushToken(push_token::Token),
    /// Drop a journal from a relay, and refuse it there from now on
    Ban(passes::Ban),
    /// Sign or check the list of relays that phones follow
    #[command(subcommand)]
    RelayList(relay::List),
    /// Set up, watch, grow and back up the cells of a service
    #[command(subcommand)]
    Service(service::Service),
    /// Run, simulate and measure many phones from a script
    #[command(subcommand)]
    Fleet(kinfold_fleet::command::Command),
    /// Print completions for a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn takes_token(&self) -> bool {
        use Command::{Accept, Admit, Card, Devices, Move, Pass, Recover, Requests};
        matches!(
            self,
            Accept(_)
                | Admit(_)
                | Card(_)
                | Devices(_)
                | Move(_)
                | Pass(_)
                | Recover(_)
                | Requests(_)
        )
    }

    pub fn run(self, globals: &Globals) -> Result<ExitCode> {
        let saves =
            matches!(self, Self::Put(_) | Self::Delete(_) | Self::Rename(_) | Self::Apply(_));
        let report = match self {
            Self::Fleet(command) => return Ok(kinfold_fleet::command::run(command)),
            Self::Completions { shell } => return completions(shell).map(succeed),
            Self::Serve(command) => return command.run(globals).map(succeed),
            Self::Relay(command) => return command.run(globals).map(succeed),
            Self::Watch => return running::watch(globals).map(succeed),
            Self::Get(command) => return command.run(globals).map(succeed),
            Self::List(command) => return command.run(globals).map(succeed),
            Self::Orphans(command) => return command.run(globals).map(succeed),
            Self::Keys(command) => return command.run(globals).map(succeed),
            Self::Demo(command) => command.run(globals),
            Self::Up(command) => command.run(globals),
            Self::Down(command) => command.run(),
            Self::Init(command) => command.run(globals),
            Self::Card(command) => command.run(globals),
            Self::Sync(command) => command.run(globals),
            Self::Status(command) => command.run(globals),
            Self::Create => people::create(globals),
            Self::Backup(command) => command.run(globals),
            Self::Restore(command) => command.run(globals),
            Self::Abandon(command) => command.run(globals),
            Self::Succeed(command) => command.run(globals),
            Self::Invite(command) => command.run(globals),
            Self::Accept(command) => command.run(globals),
            Self::Admit(command) => command.run(globals),
            Self::Found(command) => command.run(globals),
            Self::Put(command) => command.run(globals),
            Self::Delete(command) => command.run(globals),
            Self::Rename(command) => command.run(globals),
            Self::Apply(command) => command.run(globals),
            Self::Changes(command) => command.run(globals),
            Self::Contexts { restored } => data::contexts(restored, globals),
            Self::Import(command) => command.run(globals),
            Self::Export(command) => command.run(globals),
            Self::ExportStale(command) => command.run(globals),
            Self::Wait => data::wait(globals),
            Self::Rotate(waiting) => waiting.run(globals, kinfold::Operation::Rotate),
            Self::ReplaceKey(waiting) => waiting.run(globals, kinfold::Operation::ReplaceKey),
            Self::Space => space::show(globals),
            Self::Compact(command) => command.run(globals),
            Self::DeleteAccount(command) => command.run(globals),
            Self::Devices(command) => command.run(globals),
            Self::Guardians(command) => command.run(globals),
            Self::Operations(command) => command.run(globals),
            Self::Requests(command) => command.run(globals),
            Self::Approve(chosen) => chosen.answer(globals, true),
            Self::Decline(chosen) => chosen.answer(globals, false),
            Self::Object(chosen) => chosen.object(globals),
            Self::Link(command) => command.run(globals),
            Self::Recover(command) => command.run(globals),
            Self::Move(command) => command.run(globals),
            Self::Sign(command) => command.run(globals),
            Self::Chain(command) => command.run(globals),
            Self::Verify(command) => command.run(),
            Self::Health(command) => command.run(globals),
            Self::Scrub => care::scrub(globals),
            Self::Resign(command) => command.run(globals),
            Self::Wards => care::wards(globals),
            Self::Revocations(command) => command.run(globals),
            Self::Review => care::review(globals),
            Self::Pass(command) => command.run(globals),
            Self::PushToken(command) => command.run(globals),
            Self::Ban(command) => globals.in_time(|globals| command.run(globals)),
            Self::RelayList(command) => command.run(),
            Self::Service(command) => globals.in_time(|globals| command.run(globals)),
        };
        match globals.output.show(report?) {
            Err(failure) if saves && failure.kind == Kind::Failed => {
                Err(Kind::Unknown
                    .because(format!("the save's result could not be printed: {failure}")))
            }
            shown => shown.map(succeed),
        }
    }
}

fn succeed((): ()) -> ExitCode {
    ExitCode::SUCCESS
}

fn completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "kinfold", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_never_ends_runs_out_of_time() {
        let words = ["kinfold", "--timeout=1s", "service", "status", "--config=none"];
        let waits = |_: &Globals| loop {
            std::thread::park()
        };
        let failure = Arguments::parse_from(words).globals.in_time(waits).err().unwrap();
        assert_eq!(failure.kind, Kind::Busy);
    }

    #[test]
    fn no_two_options_clash() {
        Arguments::command().debug_assert();
    }

    #[test]
    fn the_manual_has_every_command() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/cli.md");
        let manual = std::fs::read_to_string(path).unwrap();
        for command in Arguments::command().get_subcommands() {
            assert!(manual.contains(&format!("`{}", command.get_name())), "{command} is missing");
        }
    }
}
