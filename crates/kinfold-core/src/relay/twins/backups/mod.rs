//! Taking mailboxes out of a cell, and giving them to one. docs/protocol/cells.md has the rules.
//!
//! | File | Job |
//! | --- | --- |
//! | `pages.rs` | Cutting one mailbox into pages |
//! | `clerk.rs` | A relay's answer to one request of the operator |
//! | `reading.rs`, `taking.rs` | What it does for a backup, and for a restore or an import |
//! | `file.rs` | The backup's file |

mod clerk;
mod file;
mod pages;
mod reading;
mod taking;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::clerk::{Clerk, Listed, Reply, Request};
pub use self::file::{FileReader, FileWriter, Summary};
pub(crate) use self::pages::MailboxPages;
pub use self::pages::Page;
use crate::PeerKey;

/// One piece of what a service holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// Each mailbox's pages must stay in order, and others may come between them.
    Page(Page),
    /// One copy of a phone's push record.
    PushRecord(PeerKey, ByteBuf),
}

/// Where entries come from. Either may be of any age, so its word that a mailbox was filled counts for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// A backup of cells.
    Backup,
    /// An old relay or service. A full cell refuses its entries.
    Import,
}

/// How much some entries hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Each counts at its last page.
    pub mailboxes: u64,
    /// Each copy counts.
    pub push_records: u64,
    /// As they are encoded.
    pub bytes: u64,
}

impl Entry {
    /// The journal's id or the phone's key, by which the layout names its cell.
    pub fn name(&self) -> &[u8; 32] {
        match self {
            Self::Page(page) => &page.id.0,
            Self::PushRecord(phone, _) => &phone.0,
        }
    }

    /// Its length when it is encoded.
    pub fn bytes(&self) -> usize {
        crate::ids::encoded_bytes(self)
    }
}

impl Tally {
    /// Counts one more.
    pub fn add(&mut self, entry: &Entry) {
        self.bytes += entry.bytes() as u64;
        match entry {
            Entry::Page(page) => self.mailboxes += u64::from(page.is_last()),
            Entry::PushRecord(..) => self.push_records += 1,
        }
    }
}
