//! `chain` and `verify`.

use std::path::PathBuf;

use kinfold::{Card, Chain, IdentityId};
use serde_json::json;

use super::journal_of;
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::input;
use crate::output::{Report, counted, json_line, table};

#[derive(clap::Args)]
pub struct Export {
    /// Someone whom you guard, by name or id [default: you]
    owner: Option<String>,
}

impl Export {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let journal = journal_of(&mut phone, self.owner.as_deref())?.journal;
        let chain = phone.export_chain(journal)?;
        let line = json_line(&chain);
        Ok(Report::new(chain).line(line))
    }
}

#[derive(clap::Args)]
pub struct Verify {
    /// What `kinfold chain` printed: a file, or - for standard input
    chain: PathBuf,
    /// The identity that it must belong to, from a source that you trust
    #[arg(long, value_name = "ID")]
    identity: IdentityId,
}

impl Verify {
    pub fn run(self) -> Result<Report> {
        let chain: Chain = serde_json::from_str(&input::text(&self.chain)?).at(&self.chain)?;
        let summary = chain.verify(self.identity).map_err(|error| Kind::Refused.because(error))?;
        let row = |role: &str, card: &Card| {
            [card.name.clone(), role.to_owned(), card.contact.key.to_string()]
        };
        let devices = summary.devices.iter().map(|card| row("device", card));
        let rows = devices.chain(summary.guardians.iter().map(|card| row("guardian", card)));
        let people = |cards: &[Card]| -> Vec<_> {
            cards
                .iter()
                .map(|card| json!({ "name": card.name, "phone": card.contact.key }))
                .collect()
        };
        let json = json!({
            "identity": self.identity, "epoch": summary.epoch, "state": summary.state,
            "threshold": summary.threshold, "devices": people(&summary.devices),
            "guardians": people(&summary.guardians), "signatures": summary.signatures,
            "former": summary.former,
        });
        Ok(Report::new(json)
            .line(format!(
                "Valid: {}, to state {}.",
                counted(summary.epoch, "commit"),
                summary.state
            ))
            .lines(table(["NAME", "ROLE", "PHONE"], rows))
            .hint("A chain cannot show that no later commit exists."))
    }
}
