//! The relays of a fleet, whether it is real or simulated.

use clap::value_parser;

/// How many sites the servers are in.
pub const SITES: usize = 3;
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
    /// Make the relays one service, whose store has this many parts, each with a copy in every site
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

    /// Whether phones listen, so that they can dial each other.
    pub fn is_direct(self) -> bool {
        !self.no_direct && self.cells.is_none()
    }
}
