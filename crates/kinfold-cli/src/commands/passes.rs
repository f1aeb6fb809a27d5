//! `pass` and `ban`: which journals may have mailboxes on an operator's relays.

use std::path::PathBuf;

use kinfold::cells::Operator;
use kinfold::{JournalId, Pass, open_key_file};
use serde_json::json;

use super::{SYNC_HINT, own_journal, relay};
use crate::arguments::Globals;
use crate::failure::{About, Result};
use crate::input;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Passes {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// For the operator: sign a pass
    Issue {
        /// The journal's id, as `kinfold pass` prints it
        #[arg(value_parser = journal_id)]
        journal: JournalId,
        /// The operator's key file
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Give this phone its pass
    Use {
        /// The pass: the text, a file, or - for standard input
        #[arg(required = true)]
        pass: Vec<String>,
    },
}

impl Passes {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        match self.action {
            None => {
                let journal = own_journal(&mut globals.phone()?)?;
                Ok(Report::new(json!({ "journal": journal })).line(journal).hint(
                    "Send this to the relays' operator, and give their pass to `kinfold pass use`.",
                ))
            }
            Some(Action::Issue { journal, key_file }) => {
                // A mistyped path must not make a new key, whose passes no relay would take.
                key_file.metadata().at(&key_file)?;
                let pass = Pass::issue(journal, &open_key_file(&key_file)?);
                let json = json!({ "pass": pass.to_string(), "journal": journal, "operator": pass.issuer });
                Ok(Report::new(json).line(pass))
            }
            Some(Action::Use { pass }) => {
                let (pass, mut phone) = (input::token::<Pass>(&pass)?, globals.phone()?);
                phone.set_pass(pass)?;
                Ok(Report::new(json!({ "journal": pass.journal, "operator": pass.issuer }))
                    .line(format!("This phone has a pass from {:.12}.", pass.issuer))
                    .hint_if(phone.is_alone(), SYNC_HINT))
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Ban {
    /// The journal's id
    #[arg(value_parser = journal_id)]
    journal: JournalId,
    /// The relay's settings, or a service's description [default: none, and its files are in HOME/relay]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// End the ban. The journal's phones then fill its mailbox again
    #[arg(long)]
    lift: bool,
}

impl Ban {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let Self { journal, config, lift } = self;
        let operator = config.as_deref().map(Operator::load).transpose()?.flatten();
        let (is_service, changed) = match operator {
            Some(mut operator) => {
                let runtime = tokio::runtime::Runtime::new()?;
                (true, runtime.block_on(operator.set_banned(journal, !lift))?)
            }
            None => {
                let options = relay::options(config.as_deref(), globals)?;
                (options.is_of_service(), options.set_banned(journal, !lift)?)
            }
        };
        let place = if is_service { "service" } else { "relay" };
        let state = match (lift, changed) {
            (false, _) => "is banned from",
            (true, true) => "is no longer banned from",
            (true, false) => "was not banned from",
        };
        Ok(Report::new(json!({ "journal": journal, "banned": !lift, "changed": changed }))
            .line(format!("Journal {journal:.12} {state} this {place}."))
            .hint_if(!is_service, "Do the same on each other relay."))
    }
}

fn journal_id(text: &str) -> Result<JournalId, &'static str> {
    text.trim_start_matches('\u{feff}').parse().map_err(|_| "a journal's id is 64 hex digits")
}
