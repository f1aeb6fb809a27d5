//! The part of a summary's row that belongs to a relay. It is empty on a phone.
//!
//! A journal stores it, and drops it when the identity ends. Only [`crate::relay`] changes it otherwise.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Cut, Journal};
use crate::rows::Rows;
use crate::{JournalId, PeerKey, Result};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Annex {
    pub members: Vec<Member>,
    /// When a member first asked for the journal.
    pub asked_s: Option<u64>,
    /// After starting again: the first of the journal's [tails](Journal::tails).
    pub tail: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Member {
    pub phone: PeerKey,
    pub holds: Cut,
    pub seen_s: u64,
}

impl Journal {
    /// One that holds nothing yet, not even its genesis, and has these `tails`.
    pub fn with_tails(rows: &mut Rows, id: JournalId, tails: Range<u64>) -> Result<Self> {
        let mut journal = Self::empty(id);
        (journal.root.number, journal.root.annex.tail) = (tails.end, Some(tails.start));
        rows.put(&Self::roster_key(id), &journal.epoch).map(|()| journal)
    }

    /// The prefixes of the facts that came after forgotten ones, one for each time that the mailbox has
    /// started again. They wait there until members have given those back. So does all that damage has left of it.
    pub fn tails(&self) -> Range<u64> {
        self.root.annex.tail.unwrap_or(self.root.number)..self.root.number
    }
}
