//! The sync protocol's frames and messages. Phones and relays speak the same ones.

use serde::{Deserialize, Serialize};

use crate::chain::Beginning;
use crate::fact::Run;
use crate::journal::Holding;
use crate::limits::HEADS_MAX;
use crate::proposal::ProposalId;
use crate::statement::{Item, Section, Statement};
use crate::{Head, JournalId, Request, SeatKey};

/// The version of this format. It starts every frame.
pub const WIRE_VERSION: u8 = 2;

/// The start of a frame. Addressed messages follow it to the frame's end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub version: u8,
    /// The bytes of all frames that the sender has handled on this link.
    pub received_bytes: u64,
    /// Whether the sender's answers to all those frames are in this one or an earlier one.
    pub answered: bool,
    /// Whether the sender wants a frame back.
    pub awaits: Awaits,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Awaits {
    No,
    Now,
    /// Nothing waits for it, so it may come with the receiver's next frame.
    Soon,
}

pub(crate) type Addressed = (JournalId, Message);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Follows a journal, or compares it again. Equal replicas say nothing more.
    Open {
        chain: u64,
        holds: [u8; 8],
        claim: Option<Box<Request>>,
    },
    /// The peer may not read this journal, as far as the sender knows.
    Denied,
    /// The genesis and commits from number `first` on. Answered by `Open`.
    Commits {
        first: u64,
        beginnings: Vec<Beginning>,
    },
    Summary(Summary),
    /// The inventory of some older sections, newest first until the sums agree.
    Shelves(Shelves),
    Statement(Statement),
    /// The sender holds these heads.
    Have(Vec<Head>),
    /// Asks for the facts beyond `have`. Unless `exact`, a log with an unknown head is skipped.
    Pull {
        have: Holding,
        exact: bool,
        chunks: Chunks,
    },
    /// `done` ends the answer to a `Pull`.
    Facts {
        runs: Vec<Run>,
        done: bool,
    },
    /// Open the journal again after this long. Under the default journal id it ends the link.
    Busy {
        retry_ms: u32,
    },
    /// The sender's quota for this journal is used up.
    Full,
    /// A relay asks for facts that it pruned: from position `first`, on the way to `top`.
    Refill {
        top: Head,
        first: u64,
    },
    /// Some of those facts, or none.
    Refilled(Vec<Run>),
    /// Asks which seats name the sender's key, in the journals from the addressed one on.
    Seek,
    /// Some of those seats, and where to go on.
    Found {
        seatings: Vec<Seating>,
        next: Option<JournalId>,
    },
    /// The sender's word that it does not have the key of one of them.
    Disown(Statement),
}

/// Which facts of the bulk lane a pull asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Chunks {
    None,
    All,
    /// Those that are ancestors of facts in the main lane.
    Ancestors,
    /// Those, and what the last epoch's closings name.
    Closed,
}

/// A seat in a roster, or in the guardian change that is proposed in an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Seating {
    pub journal: JournalId,
    pub seat: SeatKey,
    pub change: Option<(u64, ProposalId)>,
}

/// What a replica holds, in a size that does not depend on its history.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub chain: u64,
    pub tips: Holding,
    pub recent: Vec<Item>,
    pub shelved: u64,
    /// Whether the receiver should send its own.
    pub reply: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Shelves {
    pub chain: u64,
    /// The first section after those listed.
    pub before: Section,
    pub items: Vec<Item>,
    pub shelved: u64,
    pub reply: bool,
}

impl Message {
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Summary(summary) => {
                summary.tips.heads.len() <= HEADS_MAX && summary.recent.is_sorted()
            }
            Self::Shelves(shelves) => shelves.items.is_sorted(),
            Self::Have(heads) | Self::Pull { have: Holding { heads, .. }, .. } => {
                heads.len() <= 2 * HEADS_MAX
            }
            Self::Facts { runs, .. } | Self::Refilled(runs) => runs.iter().all(Run::is_well_formed),
            _ => true,
        }
    }
}
