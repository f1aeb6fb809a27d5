//! The relays of a fleet, whether it is real or simulated.

use clap::value_parser;
pub use kinfold_core::cluster::SITES;

use crate::script::{Action, Script, ScriptError};

/// The most cells that one machine is asked to run.
pub const CELLS_MAX: i64 = 16;

/// The site of the relay with this index.
pub fn site_of(relay: usize) -> usize {
    relay % SITES
}

/// How many relays there are, and how phones use them.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Relaying {
    /// How many relays there are. With 0, phones have only each other
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(..=256))]
    pub relays: u16,
    /// How many of them keep a mailbox for each journal
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=8))]
    pub mailboxes: u16,
    /// Make the relays one service of this many cells. Each takes three relays, even if `--relays` is less
    #[arg(long, value_parser = value_parser!(u16).range(1..=CELLS_MAX))]
    pub cells: Option<u16>,
    /// Let no phone listen, as in life. `--cells` implies it
    #[arg(long)]
    pub no_direct: bool,
}

impl Relaying {
    /// This many separate relays, with two mailboxes for each journal.
    pub fn new(relays: u16) -> Self {
        Self { relays, mailboxes: 2, cells: None, no_direct: false }
    }

    /// How many relays run.
    pub fn count(self) -> usize {
        usize::from(self.relays).max(SITES * usize::from(self.cells.unwrap_or(0)))
    }

    /// Names the first line of `script` that these relays cannot play.
    pub fn check(self, script: &Script) -> Result<(), ScriptError> {
        script.steps.iter().try_for_each(|step| {
            let why = self.objection(&step.action);
            why.map_or(Ok(()), |why| Err(ScriptError::Malformed(step.line, why)))
        })
    }

    fn objection(self, action: &Action) -> Option<String> {
        let &Action::Cells { count } = action else { return None };
        let needed = SITES * usize::from(count);
        (self.cells.is_some() && self.count() < needed)
            .then(|| format!("{count} cells need `--relays {needed}`"))
    }

    /// Whether phones listen, so that they can dial each other.
    pub fn is_direct(self) -> bool {
        !self.no_direct && self.cells.is_none()
    }
}
