//! One checker for each promise, one for the statements that they rest on, and one for each thing
//! that a phone tells its user.

mod as_of;
mod bounded;
mod complete;
mod consent;
pub(super) mod copies_first;
mod deals;
mod durable;
mod ending;
mod forward;
mod health;
mod one_commit;
mod one_signer;
mod parents;
mod pushes;
mod recovery;
mod screen;
mod seen;
mod shows;
mod told;
mod waits;
mod wakes;
mod whole;
mod words;

use kinfold_core::View;

pub(super) use self::as_of::AsOf;
pub(super) use self::bounded::Bounded;
pub(super) use self::complete::holds_all_acknowledged;
pub(super) use self::consent::Consent;
pub(super) use self::deals::Deals;
pub(super) use self::durable::Durable;
pub(super) use self::ending::{Ending, HOT_CONTEXT, HotView};
pub(super) use self::forward::Forward;
pub(super) use self::health::Presence;
pub(super) use self::one_commit::OneCommit;
pub(super) use self::one_signer::OneSigner;
pub(super) use self::parents::Parents;
pub(super) use self::pushes::Pushes;
pub(super) use self::recovery::Recovery;
pub(super) use self::screen::{CONTEXT, Screen};
pub(super) use self::seen::{Act, Reach, Seen, Value, Viewer};
pub(super) use self::shows::{Shown, Shows};
pub(super) use self::told::untold;
pub(super) use self::waits::Waits;
pub(super) use self::wakes::Wake;
pub(super) use self::whole::{Items, Name, Whole};
pub(super) use self::words::Words;
use super::ledger::Values;

/// What a replica showed. Only a device has values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Sight {
    pub(super) view: View,
    pub(super) values: Option<Values>,
}

impl Sight {
    /// A log of which this shows fewer settled facts than `earlier` did.
    fn shorter_log<'a>(&self, earlier: &'a Self) -> Option<&'a str> {
        let count = |log: &String| self.view.settled.get(log).copied().unwrap_or(0);
        let shorter = earlier.view.settled.iter().find(|(log, before)| count(log) < **before);
        shorter.map(|(log, _)| log.as_str())
    }
}
