//! `service import`: taking over the mailboxes of a separate relay, or of a service on PostgreSQL.

use std::path::PathBuf;

use itertools::Itertools;
use kinfold::cells::{Import, ImportNews, Imported, LeftBehind, Operator, Unproven};
use kinfold::{Contact, PeerKey};
use serde_json::json;

use super::cells::progress;
use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::{Report, counted};

#[derive(clap::Args)]
pub struct Arguments {
    /// A stopped relay's settings or folder, or the backup of a service on PostgreSQL
    #[arg(required_unless_present_any = ["lost", "print_claim"])]
    from: Option<PathBuf>,
    /// For a backup: what psql has printed as it claimed one old cell. Give one for each
    #[arg(long, value_name = "FILE", num_args = 1..)]
    generations: Vec<PathBuf>,
    /// Only print the SQL that claims each cell of a service on PostgreSQL for this one
    #[arg(long, conflicts_with_all = ["from", "generations", "copy", "refill", "lost"])]
    print_claim: bool,
    /// A relay of the list that phones have used. Repeat it for each [default: those in its settings]
    #[arg(long = "relay", value_name = "KEY@HOST:PORT")]
    relays: Vec<Contact>,
    /// When the backup or the copy of the folder was made [default for a backup: earlier]
    #[arg(long, value_name = "WHEN")]
    copy: Option<Copied>,
    /// End though some mailboxes are trimmed, damaged or stale. Their members fill them again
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
        let Self { from, generations, print_claim, relays, copy, refill, lost, config } = self;
        let mut progress = progress(globals);
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        if print_claim {
            let sql =
                runtime()?.block_on(Operator::of_cells(&config)?.claim_sql(&relays, progress))?;
            return Ok(Report::new(json!({ "sql": sql })).lines(sql.lines().map(String::from)));
        }
        if let Some(key) = lost {
            let mut operator = Operator::of_cells(&config)?;
            runtime()?.block_on(operator.stop_awaiting(key, progress))?;
            let awaited = Vec::from_iter(operator.layout().awaited());
            return Ok(Report::new(json!({ "awaited": awaited }))
                .line(awaited_line(&awaited))
                .hint("The journals of that relay are out of date until a quorum of their guardians has woken."));
        }
        let is_final_copy = copy.map(|it| it == Copied::Final);
        let import =
            Import { from: from.unwrap_or_default(), generations, relays, is_final_copy, refill };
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
    let Imported { mailboxes, out_of_date, left_behind, bans, admissions, push_records, .. } =
        *imported;
    let counts = [
        ("Out of date until their guardians have woken", out_of_date),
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
        .lines(
            imported.unproven.map(|it| format!("All are out of date, since {}.", why_unproven(it))),
        )
        .line(awaited_line(&imported.awaited));
    match imported.awaited.is_empty() {
        true => report.hint("With a bucket, now run `kinfold relay --mark-bucket` on one relay."),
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
            "names an object that is neither in the old bucket nor in the service's"
        }
    }
}

fn why_unproven(why: Unproven) -> &'static str {
    match why {
        Unproven::Copy => "the folder may be a copy, and so may lack the relay's last saves",
        Unproven::NoClaim => {
            "the old cells were not claimed (see `--print-claim`), so the backup may lack their last saves"
        }
        Unproven::Stale => "the backup is not known to have all that the old cells have",
        Unproven::BrokenClaim => {
            "another service has claimed the old relays, or they have been freed or put back"
        }
    }
}
