//! A question in a phone's record, and which of a journal's separate mailboxes shows it.
//!
//! Separate relays never talk to each other. So both plan the same visible pushes, from the same news,
//! and count them all. Each sends only its own: the first mailbox shows a question, and the second
//! shows it again if the phone is still unheard when the bounds allow that. If the phone that brings a question finds the first down or
//! wiped, it says so, and the second takes over.

use serde::{Deserialize, Serialize};

use crate::{Contact, JournalId, PeerKey, mailboxes};

const NAME_BITS: u32 = 24;
const NAME_MASK: u64 = (1 << NAME_BITS) - 1;

/// Each name is the start of an id or a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, u64)", into = "(u64, u64)")]
pub(super) struct Question {
    pub journal: u64,
    id: u64,
    /// The phone that asked it, or passed it on.
    pub asker: u64,
    showing: Showing,
}

/// A relay's place among the mailboxes of one journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MailboxRank {
    /// It can count on no other.
    Only,
    /// The list ranks it first.
    First,
    /// The list ranks it second.
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Showing {
    Only,
    FirstHere,
    FirstElsewhere,
    AgainHere,
    AgainElsewhere,
}

impl MailboxRank {
    /// That of the relay `own`, which has the list `relays` and a mailbox for `journal`. If it ranks third or later, phones
    /// have another list, so those ahead of it may be stopped or unknown to them.
    pub fn of(own: PeerKey, journal: JournalId, relays: &[Contact]) -> Self {
        match mailboxes(&journal.0, relays, 2)[..] {
            [first, _] if first.key == own => Self::First,
            [_, second] if second.key == own => Self::Later,
            _ => Self::Only,
        }
    }
}

impl Question {
    pub fn new(journal: u64, id: u64, asker: u64, rank: MailboxRank) -> Self {
        let showing = match rank {
            MailboxRank::Only => Showing::Only,
            MailboxRank::First => Showing::FirstHere,
            MailboxRank::Later => Showing::FirstElsewhere,
        };
        Self { journal, id: id & NAME_MASK, asker: asker & NAME_MASK, showing }
    }

    /// Whether it is the same to its reader, whoever has passed it on.
    pub fn is(self, other: Self) -> bool {
        (self.journal, self.id) == (other.journal, other.id)
    }

    pub fn is_repeat(self) -> bool {
        matches!(self.showing, Showing::AgainHere | Showing::AgainElsewhere)
    }

    pub fn is_sent_elsewhere(self) -> bool {
        matches!(self.showing, Showing::FirstElsewhere | Showing::AgainElsewhere)
    }

    /// Its first showing, as the second mailbox has planned that, if this is in the second's record.
    pub fn first_elsewhere(self) -> Option<Self> {
        let is_second = matches!(self.showing, Showing::FirstElsewhere | Showing::AgainHere);
        is_second.then_some(Self { showing: Showing::FirstElsewhere, ..self })
    }

    /// As a mailbox has it that can count on no other.
    pub fn alone(self) -> Self {
        Self { showing: Showing::Only, ..self }
    }

    /// What still waits once this is shown.
    pub fn repeat(self) -> Option<Self> {
        let showing = match self.showing {
            Showing::FirstHere => Showing::AgainElsewhere,
            Showing::FirstElsewhere => Showing::AgainHere,
            _ => return None,
        };
        Some(Self { showing, ..self })
    }
}

/// Relays of 0.8.0 share a service's records, and have only an id in the second number.
impl From<(u64, u64)> for Question {
    fn from((journal, packed): (u64, u64)) -> Self {
        use Showing::{AgainElsewhere, AgainHere, FirstElsewhere, FirstHere, Only};
        let mut known = [FirstHere, FirstElsewhere, AgainHere, AgainElsewhere].into_iter();
        let showing = known.find(|it| *it as u64 == packed >> (2 * NAME_BITS)).unwrap_or(Only);
        Self { showing, ..Self::new(journal, packed, packed >> NAME_BITS, MailboxRank::Only) }
    }
}

impl From<Question> for (u64, u64) {
    fn from(Question { journal, id, asker, showing }: Question) -> Self {
        (journal, id | asker << NAME_BITS | (showing as u64) << (2 * NAME_BITS))
    }
}
