//! `service`: the cells in which a service's relays keep their mailboxes.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use kinfold::RelayOptions;
use kinfold::cells::{Description, Operator};
use kinfold::service::{CellStatus, ServiceOperator, ServiceStatus};
use serde_json::json;

use super::cells;
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum Service {
    /// Make the service's keys, layout and settings, or change its relays while they run. It is safe to run again
    Init(Remaining),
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
        settings: Remaining,
    },
    /// Take over the mailboxes of a stopped relay, or of a service on PostgreSQL. It is safe to run again
    Import(super::service_import::Arguments),
    /// Start a new generation, after a cell was put back or failed over by force
    Renew {
        /// Only this cell [default: all]
        #[arg(long, value_name = "CELL")]
        cell: Option<String>,
        #[command(flatten)]
        settings: Settings,
    },
}

#[derive(clap::Args)]
pub struct Settings {
    /// The service's description, or the settings of any of its relays
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Settings {
    fn operator(&self) -> Result<ServiceOperator> {
        if self.is_of_cells()? {
            let why = "this is not there yet for a service without PostgreSQL";
            return Err(Kind::Invalid.because(why)).at(&self.config);
        }
        Ok(ServiceOperator::new(&RelayOptions::load(&self.config)?)?)
    }

    fn is_of_cells(&self) -> Result<bool> {
        Ok(Description::is_in(&self.config)? || RelayOptions::load(&self.config)?.cells.is_some())
    }
}

#[derive(clap::Args)]
pub struct Remaining {
    /// A cell that has lost two relays for good, or `all`. In PostgreSQL, one that the settings lack. Repeat it for each
    #[arg(long, value_name = "CELL")]
    lost: Vec<String>,
    #[command(flatten)]
    settings: Settings,
}

impl Remaining {
    fn operator(self) -> Result<ServiceOperator> {
        Ok(self.settings.operator()?.without_lost(self.lost)?)
    }
}

impl Service {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        if let Self::Import(import) = self {
            return import.run(globals);
        }
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(self.carry_out(globals))
    }

    async fn carry_out(self, globals: &Globals) -> Result<Report> {
        let note_move = |number, cell: &str| {
            globals.output.hint(&format!("Partition {number} is in cell {cell}."))
        };
        let moved = |count| {
            Report::new(json!({ "moved": count })).line(format!("Partitions moved: {count}."))
        };
        let renewed = |what: &str| {
            let hint = "Phones trust a mailbox again once a quorum of its guardians has woken.";
            Report::new(json!({ "renewed": true })).line(what).hint(hint)
        };
        Ok(match self {
            Self::Init(Remaining { lost, settings }) if settings.is_of_cells()? => {
                cells::init(&settings.config, &lost, globals)?
            }
            Self::Init(settings) => {
                let given = settings.operator()?.init().await?;
                Report::new(json!({ "new_partitions": given }))
                    .line(format!("The cells are ready. Partitions that are new: {given}."))
            }
            Self::Import(_) => unreachable!("it needs no runtime"),
            Self::Status(settings) => match Operator::load(&settings.config)? {
                Some(operator) => cells::status(operator).await,
                None => status_report(&settings.operator()?.status().await?),
            },
            Self::Move { partitions, to, settings } => {
                if let Some(operator) = Operator::load(&settings.config)? {
                    return cells::carry_out(operator, cells::to_move(partitions, &to)?, globals)
                        .await;
                }
                let numbers = Vec::from_iter(partitions.into_iter().flatten().map(usize::from));
                moved(settings.operator()?.move_partitions(&numbers, &to, note_move).await?)
            }
            Self::Balance { empty, settings } => {
                if let Some(operator) = Operator::load(&settings.config)? {
                    return cells::carry_out(operator, cells::to_balance(&empty)?, globals).await;
                }
                moved(settings.operator()?.balance(&empty, note_move).await?)
            }
            Self::Backup { file, settings } => {
                if let Some(operator) = Operator::load(&settings.config)? {
                    return cells::backup(&operator, &file, globals).await;
                }
                let bytes = settings.operator()?.backup(&file).await?;
                Report::new(json!({ "bytes": bytes }))
                    .line(format!("Wrote {bytes} bytes to {}.", file.display()))
            }
            Self::Restore { file, settings } => {
                if let Some(operator) = Operator::load(&settings.settings.config)? {
                    return cells::restore(operator, (&file, &settings.lost), globals).await;
                }
                settings.operator()?.restore(&file).await?;
                renewed("The mailboxes are those of the backup, under a new generation.")
            }
            Self::Renew { cell, settings } => {
                settings.operator()?.renew(cell.as_deref()).await?;
                renewed("A new generation has begun.")
            }
        })
    }
}

fn partitions(text: &str) -> std::result::Result<RangeInclusive<u16>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse().and_then(|first| Ok(first..=last.trim().parse()?));
    range.ok().filter(|range| !range.is_empty()).ok_or("give a number, or a range such as 0-511")
}

fn status_report(status: &ServiceStatus) -> Report {
    let report = Report::new(json!(status)).lines(status.cells.iter().flat_map(cell_lines));
    let unlisted = |name| format!("Cell {name}: not in these settings, so it was not asked");
    let report = report.lines(status.unlisted_cells.iter().map(unlisted));
    match status.unserved_partitions {
        0 => report.line("All partitions are served."),
        count => report.line(format!("Partitions that are not served: {count}.")),
    }
}

fn cell_lines(cell: &CellStatus) -> Vec<String> {
    let CellStatus { name, mailboxes, held_bytes, relays, .. } = cell;
    let mut lines = vec![match cell.primary {
        Some(_) => format!(
            "Cell {name}: partitions {}, mailboxes {mailboxes}, bytes {held_bytes}, relays {relays}",
            cell.partitions.len()
        ),
        None => format!("Cell {name}: takes no writes"),
    }];
    for copy in &cell.copies {
        let state = match (&copy.fault, copy.behind_bytes) {
            (Some(fault), _) => fault.clone(),
            _ if cell.primary.as_ref() == Some(&copy.site) => "primary".into(),
            (None, Some(bytes)) => format!("standby, {bytes} bytes behind"),
            (None, None) => "standby, following no primary".into(),
        };
        lines.push(format!("  {}: {state}", copy.site));
        if let count @ 1.. = copy.checksum_failures {
            lines.push(format!("    Its disk is bad: {count} reads have failed their checksum."));
        }
    }
    let unfinished = |number| {
        format!("  Partition {number} is leaving. If its move was killed, run that again.")
    };
    lines.extend(cell.leaving_partitions.iter().map(unfinished));
    lines
}
