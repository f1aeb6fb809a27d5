//! The commands that act on one phone or relay, grouped by subject.

pub mod backup;
pub mod batch;
pub mod care;
mod cells;
pub mod chain;
pub mod changes;
pub mod data;
pub mod export;
pub mod folders;
mod holdups;
pub mod list;
pub mod moving;
pub mod operations;
pub mod orphans;
pub mod passes;
pub mod people;
pub mod pipes;
pub mod push_token;
pub mod recovery;
pub mod relay;
pub mod requests;
pub mod running;
pub mod service;
mod service_import;
pub mod sign_in;
mod snapshot;
pub mod space;
pub mod stale;
pub mod status;
pub mod succession;
mod values;

use kinfold::{JournalId, Status};

use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;

/// Advice after a command whose effect other phones must hear of.
const SYNC_HINT: &str = "Run `kinfold sync` to pass it on.";

/// The journal of the identity whose device this phone is.
fn own_journal(phone: &mut Client) -> Result<JournalId> {
    if let Some(journal) = phone.own_journal()? {
        return Ok(journal);
    }
    Err(Kind::NotFound.because(match moving::advice(phone.situation()?) {
        Some((state, advice)) => format!("this phone has no identity, as it is {state} {advice}"),
        None => "this phone has no identity; see `kinfold create` and `recover`".into(),
    }))
}

/// Every journal that the phone holds.
fn statuses(phone: &mut Client) -> Result<Vec<Status>> {
    phone.journals()?.into_iter().map(|journal| phone.status(journal)).collect()
}

/// The journal of `owner`, given by name or by id, or else this phone's own.
fn journal_of(phone: &mut Client, owner: Option<&str>) -> Result<Status> {
    let Some(owner) = owner else {
        let journal = own_journal(phone)?;
        return phone.status(journal);
    };
    input::choose("owner", owner, statuses(phone)?, |status| (status.owner.clone(), id(status)))
}

/// The id that people see for a journal: its identity's, once it has one.
fn id(status: &Status) -> String {
    status.identity.map_or_else(|| status.journal.to_string(), |identity| identity.to_string())
}
