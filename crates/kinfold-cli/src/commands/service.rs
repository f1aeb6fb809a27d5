//! `service`: the cells in which a service's relays keep their mailboxes.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use kinfold::cells::Operator;

use super::cells;
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum Service {
    /// Make the service's keys, layout and settings, or change its relays while they run. It is safe to run again
    Init {
        /// A cell that has lost two relays for good, or `all`. Repeat it for each
        #[arg(long, value_name = "CELL")]
        lost: Vec<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Show how each cell and its relays are
    Status(Settings),
    /// Move partitions to a cell while relays run
    Move {
        /// Partitions from 0 to 1023, such as `7` or `0-511`
        #[arg(required = true, value_delimiter = ',', value_parser = partitions)]
        partitions: Vec<RangeInclusive<u16>>,
        /// The cell that gets them
        #[arg(long, value_name = "CELL")]
        to: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Move partitions until each cell has an equal share
    Balance {
        /// A cell that is to keep none. Repeat it for each
        #[arg(long, value_name = "CELL")]
        empty: Vec<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Write all cells' mailboxes to a new file while relays run
    Backup {
        file: PathBuf,
        #[command(flatten)]
        settings: Settings,
    },
    /// Merge a backup into the cells' mailboxes, under a new generation. It is safe to run again
    Restore {
        file: PathBuf,
        #[command(flatten)]
        settings: Settings,
    },
    /// Take over the mailboxes of a stopped relay, or of a service on PostgreSQL. It is safe to run again
    Import(super::service_import::Arguments),
}

#[derive(clap::Args)]
pub struct Settings {
    /// The service's description. `status` and `backup` also take the settings of any of its relays
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Settings {
    fn operator(&self) -> Result<Operator> {
        let why = "these are the settings of a relay that is in no service";
        Operator::load(&self.config)?.ok_or_else(|| Kind::Invalid.because(why)).at(&self.config)
    }
}

impl Service {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let carry_out = |settings: Settings, order| {
            runtime()?.block_on(cells::carry_out(settings.operator()?, order, globals))
        };
        match self {
            Self::Init { lost, settings } => cells::init(&settings.config, &lost, globals),
            Self::Status(settings) => Ok(runtime()?.block_on(cells::status(settings.operator()?))),
            Self::Move { partitions, to, settings } => {
                carry_out(settings, cells::to_move(partitions, &to)?)
            }
            Self::Balance { empty, settings } => carry_out(settings, cells::to_balance(&empty)?),
            Self::Backup { file, settings } => {
                runtime()?.block_on(cells::backup(&settings.operator()?, &file, globals))
            }
            Self::Restore { file, settings } => {
                runtime()?.block_on(cells::restore(settings.operator()?, &file, globals))
            }
            Self::Import(import) => import.run(globals),
        }
    }
}

fn partitions(text: &str) -> std::result::Result<RangeInclusive<u16>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse().and_then(|first| Ok(first..=last.trim().parse()?));
    range.ok().filter(|range| !range.is_empty()).ok_or("give a number, or a range such as 0-511")
}
