//! The relays of a fleet, whether it is real or simulated.

use clap::value_parser;
pub use kinfold_core::cluster::SITES;

use crate::script::{Action, Script, ScriptError, SiteState};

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
    /// Keep the cells in PostgreSQL, which any number of relays share
    #[arg(long, requires = "cells")]
    pub postgres: bool,
    /// Let no phone listen, as in life. `--cells` implies it
    #[arg(long)]
    pub no_direct: bool,
}

/// Where a fleet's mailboxes are kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Keeping {
    /// On the disks of relays that never talk to each other.
    #[default]
    Separate,
    /// In this many cells of three twins.
    Cells(u16),
    /// In this many cells of PostgreSQL.
    Postgres(u16),
}

impl Keeping {
    /// How many cells of twins there are, if any.
    pub fn cells(self) -> Option<u16> {
        if let Self::Cells(count) = self { Some(count) } else { None }
    }

    /// The same for PostgreSQL's.
    pub fn postgres(self) -> Option<u16> {
        if let Self::Postgres(count) = self { Some(count) } else { None }
    }
}

impl Relaying {
    /// This many separate relays, with two mailboxes for each journal.
    pub fn new(relays: u16) -> Self {
        Self { relays, mailboxes: 2, cells: None, postgres: false, no_direct: false }
    }

    /// Where the mailboxes are kept.
    pub fn keeping(self) -> Keeping {
        match self.cells {
            None => Keeping::Separate,
            Some(cells) if self.postgres => Keeping::Postgres(cells),
            Some(cells) => Keeping::Cells(cells),
        }
    }

    /// How many relays run.
    pub fn count(self) -> usize {
        match self.keeping() {
            Keeping::Cells(cells) => usize::from(self.relays).max(SITES * usize::from(cells)),
            _ => self.relays.into(),
        }
    }

    /// Names the first line of `script` that these relays cannot play.
    pub fn check(self, script: &Script) -> Result<(), ScriptError> {
        script.steps.iter().try_for_each(|step| {
            let why = self.objection(&step.action);
            why.map_or(Ok(()), |why| Err(ScriptError::Malformed(step.line, why)))
        })
    }

    fn objection(self, action: &Action) -> Option<String> {
        match (self.keeping(), action) {
            (Keeping::Cells(_), &Action::Cells { count })
                if self.count() < SITES * usize::from(count) =>
            {
                Some(format!("{count} cells need `--relays {}`", SITES * usize::from(count)))
            }
            (Keeping::Postgres(cells), &Action::Cells { count }) => {
                let why = "a fleet on PostgreSQL cannot change the number of cells";
                (count != cells).then(|| format!("{why}, here from {cells} to {count}"))
            }
            (Keeping::Postgres(_), Action::Site { state: SiteState::Snapshot, .. }) => {
                Some("`snapshot` and `put_back` are not played with `--postgres`".into())
            }
            _ => None,
        }
    }

    /// Whether phones listen, so that they can dial each other.
    pub fn is_direct(self) -> bool {
        !self.no_direct && self.cells.is_none()
    }
}
