//! What twins say to each other. A frame is whole messages, one after the other.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::fills::Filler;
use super::milestones::Recollection;
use super::spans::{Contents, Span};
use super::{Certainty, Site, TwinLane};
use crate::journal::{Away, Bypass, Holding, ObjectName};
use crate::limits::{
    HEADS_MAX, ITEMS_MAX, PARTITIONS, TWIN_LISTED_MAX, TWIN_PLACES_MAX, TWIN_SHELVES_MAX,
};
use crate::relay::slip::Spell;
use crate::wire::{Digest, Stretch};
use crate::{Cell, JournalId, PeerKey};

/// The version of this format.
pub(super) const VERSION: u32 = 1;

/// Each kind's number is its place here.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum TwinMessage<'a> {
    /// Begins each link, in both directions. The number is the generation of the sender's disk.
    Hello(Hello, Origin, u64),
    #[serde(borrow)]
    Offer(Offer<'a>),
    /// In reply to an offer, at once: the twin holds something else, and pulls what the sender holds.
    Differs {
        round: u64,
        id: JournalId,
    },
    Holds(Holds),
    /// Begins a pass of a pull.
    Want(Want),
    /// Part of what that lacks.
    Page {
        id: JournalId,
        pull: u64,
        goods: Goods<'a>,
        /// With the sender's certainty throughout the pass.
        end: Option<(End, Certainty)>,
    },
    /// On the bulk lane: the sender has handled pages with so many more bytes.
    Got {
        bytes: u64,
    },
    /// The sender's present spell, whenever that is new to the link.
    Spell(Spell),
    /// Whenever it changes.
    Report(Report),
    Filled(Filler),
    /// Asks what the twin holds in a span. If the sender's disk has changed, the twin should look at that too.
    Look {
        tour: u64,
        span: Span,
        has_changed: bool,
    },
    Seen {
        tour: u64,
        certainty: Certainty,
        contents: Contents,
    },
    /// To a relay whose disk is new: since this link began, the sender has caught up with the third and synced, while both were sure.
    Level,
    /// On the bulk lane, as are the next two.
    Lacks(Lacks),
    /// In reply: where the sender has some of those bodies.
    Places {
        id: JournalId,
        bodies: Vec<Away>,
    },
    /// The sender has written an object, which may have bodies that the twin lacks.
    Hauled {
        id: JournalId,
    },
    /// In place of `Differs`, and since the second revision, as is the next.
    Has(Has),
    /// In reply, if that digest is not the sender's either: its own as of now, for the same round and with no goods.
    #[serde(borrow)]
    Insists(Offer<'a>),
    /// In place of an offer with goods, since the second revision: the sender is sure, and has this access digest.
    Lends(#[serde(borrow)] Offer<'a>, Digest),
    /// Follows the last of those in a round, once the sender has synced that.
    Synced {
        round: u64,
    },
    /// Since the second revision, and ahead of the greeting: the sender's sync has run for longer than phones wait. It
    /// says the opposite once that has ended.
    Hangs(bool),
    /// Since the second revision: the third relay has replied to this round of the sender's.
    Spread {
        round: u64,
    },
    /// Since the second revision. It follows each greeting between twins, and comes again whenever it changes.
    Recalls(Recollection),
    /// On the bulk lane since the second revision, as is the next: all that `phone` wants of the sender's mailbox.
    BypassesWanted {
        id: JournalId,
        chain: u64,
        phone: PeerKey,
        wanted: Vec<Stretch>,
    },
    /// One that a guardian has given the sender.
    Bypass {
        id: JournalId,
        bypass: Box<Bypass>,
    },
}

/// The bodies that the sender has lost with some objects.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::relay) struct Lacks {
    pub id: JournalId,
    pub objects: Vec<ObjectName>,
    pub wanted: Vec<Stretch>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Report {
    pub certainty: Certainty,
    /// The sender is sure, and reaches a third relay that is too.
    pub has_sure_third: bool,
    /// Its disk has no room for more from phones.
    pub is_short: bool,
    /// No partitions that have been handed over to its cell have yet to arrive.
    pub serves_all: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hello {
    pub version: u32,
    pub layout: u64,
    pub cell: Cell,
    pub site: Site,
    pub lane: TwinLane,
}

/// What a relay says of its disk when it meets a twin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Origin {
    /// It is new.
    Unknown,
    /// It is the first of a new cell, with this random number, and no relay has been sure on it.
    First(u64),
    /// A relay has been sure on it. It may have met the twin's first disk.
    Used { your_first: Option<u64> },
}

/// One mailbox's part in a round.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Offer<'a> {
    pub round: u64,
    pub id: JournalId,
    pub digest: Digest,
    /// What phones have given since its last round.
    #[serde(borrow)]
    pub goods: Goods<'a>,
    /// The lane on which to pull the rest. It is the bulk lane if some of those were too large to offer.
    pub lane: TwinLane,
}

/// The twin has synced all that the mailbox held when it was offered in this round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Holds {
    pub round: u64,
    pub id: JournalId,
    /// If it held nothing else: its certainty at that time.
    pub equal: Option<Certainty>,
}

/// The twin was sure, and has synced what this digest stands for. It had that once it had taken the offer of this round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Has {
    pub round: u64,
    pub id: JournalId,
    pub digest: Digest,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::relay) struct Goods<'a> {
    /// Commits, statements and runs, as they lie in a phone's frame.
    #[serde(with = "serde_bytes")]
    pub messages: &'a [u8],
    /// The sender's slip, as its row has it. It may be left out if there are no messages.
    #[serde(with = "serde_bytes")]
    pub slip: &'a [u8],
}

/// What the sender holds of a mailbox.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Want {
    pub id: JournalId,
    /// It differs for each pass.
    pub pull: u64,
    pub digest: Digest,
    pub chain: u64,
    pub holding: Holding,
    /// The ids of its recent statements.
    pub recent: Vec<u64>,
    /// In a thorough pass: the sum of the ids on each of its shelves. The holding is then exact.
    pub shelves: Option<Vec<u64>>,
}

/// Ends a pass.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum End {
    /// All was sent that the want seemed to lack of a mailbox with these tips, and this sum of its shelves.
    /// Its slip is as of the first page, since later statements may have been left out.
    Sent { holding: Holding, shelved: u64, slip: ByteBuf },
    /// The want had the sender's digest.
    Equal,
    /// It does not fit one page, so ask on the bulk lane.
    TooLarge,
    /// The sender cannot read all that it holds.
    Failed,
}

impl<'a> TwinMessage<'a> {
    /// Takes the first message off `frame`, unless it is malformed.
    pub fn take(frame: &mut &'a [u8]) -> Option<Self> {
        let message: Self;
        (message, *frame) = postcard::take_from_bytes(frame).ok()?;
        message.is_well_formed().then_some(message)
    }

    /// The mailbox whose lock its handling may need.
    pub fn mailbox(&self) -> Option<JournalId> {
        match self {
            Self::Offer(Offer { id, .. })
            | Self::Insists(Offer { id, .. })
            | Self::Has(Has { id, .. })
            | Self::Lends(Offer { id, .. }, _)
            | Self::Differs { id, .. }
            | Self::Want(Want { id, .. })
            | Self::Page { id, .. }
            | Self::Filled(Filler { id, .. }) => Some(*id),
            _ => None,
        }
    }

    fn is_well_formed(&self) -> bool {
        match self {
            Self::Want(Want { holding, recent, shelves, .. }) => {
                holding.heads.len() <= 2 * HEADS_MAX
                    && recent.len() <= ITEMS_MAX
                    && shelves.as_ref().is_none_or(|it| it.len() <= TWIN_SHELVES_MAX)
            }
            Self::Page { end: Some((End::Sent { holding, .. }, _)), .. } => {
                holding.heads.len() <= HEADS_MAX
            }
            Self::Lacks(Lacks { objects, wanted, .. }) => {
                objects.len().max(wanted.len()) <= HEADS_MAX
            }
            Self::BypassesWanted { wanted, .. } => wanted.len() <= HEADS_MAX,
            Self::Bypass { bypass, .. } => bypass.run.is_well_formed() && bypass.run.is_whole(),
            Self::Places { bodies, .. } => bodies.len() <= TWIN_PLACES_MAX,
            Self::Look { span, .. } => span.is_well_formed(),
            Self::Seen { contents: Contents::Sums(sums), .. } => sums.len() <= PARTITIONS,
            Self::Seen { contents: Contents::Mailboxes(all), .. } => all.len() <= TWIN_LISTED_MAX,
            _ => true,
        }
    }
}
