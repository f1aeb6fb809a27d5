//! `service import`: taking the mailboxes of a stopped relay into a service.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kinfold::{Contact, Import, Imported, RelayOptions};
use serde_json::json;

use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::Report;

/// It says how far it is after each of this many mailboxes.
const PROGRESS_MAILBOXES: u64 = 1_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The stopped relay's settings, or its folder
    relay: PathBuf,
    /// A relay of the list that phones have used. Repeat it for each [default: those in its settings]
    #[arg(long = "relay", value_name = "KEY@HOST:PORT")]
    relays: Vec<Contact>,
    /// When its folder was copied, if it is a copy
    #[arg(long, value_name = "WHEN")]
    copy: Option<Copied>,
    /// The settings of any of the service's relays
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Copied {
    /// After the relay last ran
    Final,
    /// Before that, so its mailboxes are out of date
    Earlier,
}

impl Arguments {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let from = match self.relay.join("relay.toml") {
            settings if settings.is_file() => RelayOptions::load(&settings)?,
            _ if self.relay.is_dir() => RelayOptions::new(self.relay),
            _ => RelayOptions::load(&self.relay)?,
        };
        let (is_final_copy, done) = (self.copy.map(|it| it == Copied::Final), AtomicU64::new(0));
        let note = |id, imported| {
            if let Imported::Incomplete | Imported::Damaged = imported {
                globals
                    .output
                    .hint(&format!("Not all of {id} came along. Its members will refill it."));
            }
            if let done = done.fetch_add(1, Relaxed) + 1
                && done % PROGRESS_MAILBOXES == 0
            {
                globals.output.hint(&format!("Mailboxes so far: {done}."));
            }
        };
        let import = Import { from, relays: self.relays, is_final_copy };
        let counts = import.run(&RelayOptions::load(&self.config)?, note)?;
        let line = |(imported, count): (&Imported, _)| {
            let what = match imported {
                Imported::Copied => "Copied",
                Imported::Merged => "Merged",
                Imported::Known => "Imported before",
                Imported::Incomplete => "Incomplete",
                Imported::Damaged => "Damaged",
            };
            format!("  {what}: {count}")
        };
        Ok(Report::new(json!({ "mailboxes": counts }))
            .line(format!("The relay is imported. Mailboxes: {}.", done.into_inner()))
            .lines(counts.iter().map(line))
            .hint("Add its key to `old_key_files`, and point its address at the service."))
    }
}
