//! `service import`: taking over the mailboxes of a separate relay, or of a service on PostgreSQL.

use std::path::PathBuf;

use itertools::Itertools;
use kinfold::cells::{Import, ImportNews, Imported, LeftBehind, Operator};
use kinfold::{Contact, PeerKey};
use serde_json::json;

use super::cells::progress;
use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::{Report, counted};

const REFILL_HINT: &str =
    "Saves go through, but each journal's wakes fail until a quorum of its guardians has woken.";

#[derive(clap::Args)]
pub struct Arguments {
    /// A stopped relay's settings or folder, or the backup of a service on PostgreSQL
    #[arg(required_unless_present = "lost")]
    from: Option<PathBuf>,
    /// It is ignored, since no import makes a mailbox current
    #[arg(long, hide = true, num_args = 1..)]
    generations: Vec<PathBuf>,
    /// A relay of the list that phones have used. Repeat it for each [default: those in its settings]
    #[arg(long = "relay", value_name = "KEY@HOST:PORT")]
    relays: Vec<Contact>,
    /// When the backup or the copy of the folder was made [default for a backup: earlier]
    #[arg(long, value_name = "WHEN")]
    copy: Option<Copied>,
    /// End though some mailboxes are trimmed or damaged. Their members fill them again
    #[arg(long)]
    refill: bool,
    /// Only stop awaiting the old relay with this key, whose mailboxes are gone for good
    #[arg(long, value_name = "KEY", conflicts_with_all = ["from", "generations", "relays", "copy", "refill"])]
    lost: Option<PeerKey>,
    /// The service's description, beside its `layout.key`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Copied {
    /// After the old relays last ran
    Final,
    /// Before that, so the service goes on awaiting the final one
    Earlier,
}

impl Arguments {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let Self { from, generations: _, relays, copy, refill, lost, config } = self;
        let mut progress = progress(globals);
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        if let Some(key) = lost {
            let mut operator = Operator::of_cells(&config)?;
            runtime()?.block_on(operator.stop_awaiting(key, progress))?;
            let awaited = Vec::from_iter(operator.layout().awaited());
            return Ok(Report::new(json!({ "awaited": awaited }))
                .line(awaited_line(&awaited))
                .hint(REFILL_HINT));
        }
        let is_final_copy = copy.map(|it| it == Copied::Final);
        let import = Import { from: from.unwrap_or_default(), relays, is_final_copy, refill };
        let imported = import.run(&config, |news| match news {
            ImportNews::Progress(what) => progress(what),
            ImportNews::LeftBehind(id, why) => {
                globals.output.hint(&format!("{id} {}.", in_words(why)))
            }
        })?;
        Ok(report(&imported))
    }
}

fn report(imported: &Imported) -> Report {
    let Imported { mailboxes, left_behind, bans, admissions, push_records, .. } = *imported;
    let counts = [
        ("Not whole", left_behind),
        ("Bans", bans),
        ("Admissions", admissions),
        ("Push records", push_records),
    ];
    let counts =
        counts.iter().filter(|it| it.1 > 0).map(|(what, count)| format!("  {what}: {count}"));
    let report = Report::new(json!(imported))
        .line(format!("Imported the mailboxes of {}.", counted(mailboxes as usize, "journal")))
        .lines(counts)
        .line(awaited_line(&imported.awaited));
    match imported.awaited.is_empty() {
        true => report
            .hint(REFILL_HINT)
            .hint("With a bucket, now run `kinfold relay --mark-bucket` on one relay."),
        false => report,
    }
}

/// Also for `service status`.
pub fn awaited_line(awaited: &[PeerKey]) -> String {
    match awaited.iter().join(", ") {
        keys if keys.is_empty() => "The service awaits no further import.".into(),
        keys => format!("Saves go through, but wakes fail until the final import of {keys}."),
    }
}

fn in_words(why: LeftBehind) -> &'static str {
    match why {
        LeftBehind::Trimmed => "has let go of facts that the service lacks",
        LeftBehind::Damaged => "is damaged",
        LeftBehind::LostObject => {
            "names an object that is missing or damaged, both in the old bucket and in the service's"
        }
    }
}
