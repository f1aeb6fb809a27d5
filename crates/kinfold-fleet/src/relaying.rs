//! The relays of a fleet, whether it is real or simulated.

use clap::value_parser;

/// How many relays there are, and how many of them a journal uses.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Relaying {
    /// How many relays there are. With 0, phones have only each other
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(..=256))]
    pub relays: u16,
    /// How many of them keep a mailbox for each journal
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=8))]
    pub mailboxes: u16,
}

impl Relaying {
    /// This many relays, with two mailboxes for each journal.
    pub fn new(relays: u16) -> Self {
        Self { relays, mailboxes: 2 }
    }
}
