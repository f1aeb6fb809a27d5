//! Signed statements: everything in a journal but its facts and commits.
//!
//! Each statement has one slot, and a slot keeps only its newest statement. That is all the
//! replay state that statements need.
//!
//! The kinds that are listed here are fixed. Each later kind is a [`Letter`] in an [`Envelope`].

mod envelope;
mod holds;

use serde::{Deserialize, Serialize};

pub(crate) use self::envelope::{Envelope, Letter, Topic};
pub(crate) use self::holds::{Extent, Handed, Holds};
use crate::agreement::Vote;
use crate::crypto::threshold::{Locked, Partial};
use crate::crypto::{SealKey, Sealed, Signature, SigningSecret};
use crate::proposal::{Proposal, ProposalId};
use crate::{Hash, Head, JournalId, Lane, LogId, Request, SeatKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub author: SeatKey,
    /// The epoch in which it was given. Standing statements have 0 here.
    pub epoch: u64,
    /// Rises with each statement of its author that the vault remembers.
    pub version: u64,
    pub body: Body,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A guardian's approvals of devices' proposals (R6), and its vote (R7).
    Vote { approved: Vec<ProposalId>, vote: Vote<ProposalId> },
    /// A device's proposal.
    Proposal(Box<Proposal>),
    /// A guardian of a proposed set has checked its share and copied the journal (R10).
    Ready(ProposalId),
    /// A guardian's last word in an epoch (R9).
    Closing(Closing),
    /// A guardian's shares of data keys, sealed to each device.
    KeyShares { page: u64, sealed: Vec<(SeatKey, Sealed)> },
    /// A guardian durably holds these heads of `logs`, and their ancestors (R3).
    Receipt { logs: Logs, heads: Vec<Head> },
    /// Standing: what a guardian says across epochs.
    Stance(Stance),
    /// Standing: the recovery requests that a device objects to.
    Objections(Vec<Hash>),
    /// Standing: the author's vault was stale (R15). Its phone's key signs, not the seat's.
    SeatLost,
    /// Standing: a device asks guardians to prove that they hold these facts and their shares.
    Challenge { nonce: Hash, facts: Vec<Head> },
    /// Standing: a proof as 0.5.0 gave it. It stays in its slot until the next challenge.
    OldProof { device: SeatKey, nonce: Hash, digest: Hash, share: Partial },
    /// Standing: a guardian is catching up and needs these heads, or has caught up since (R14).
    Behind(Option<Vec<Head>>),
    /// A newcomer of a proposed set has lost that seat's key, or a guardian who stays cannot open
    /// its new share. Its phone's key signs.
    Unready(ProposalId),
    /// Standing: the holder's phone has been removed from its owner's devices, so its seat counts
    /// no more. The seat signs this in advance, for its owner's other devices to deliver.
    Revoked,
    /// Standing: how long a guardian that was in `epoch` had still to wait for each compaction (R17).
    Waits { epoch: u64, left_s: Vec<(u64, u64)> },
    /// Standing: the author's card, encrypted, if it is no longer the one in its seat.
    Card(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Standing: a device seals the card key to each holder whose seat shows that it lacked it.
    CardKey(Vec<(SeatKey, Sealed)>),
    /// Standing: a proof as 0.6.0 and 0.7.0 gave it, which names nothing.
    BareProof { device: SeatKey, nonce: Hash, digest: Hash, share: Partial, seal: SealKey },
    /// A handover as 0.7.0 gave it, which says nothing of the deal before.
    BareHandover(Locked),
    /// Standing: the wall time at which each of a guardian's waits ends, as of `epoch`. It is only shown.
    Dates { epoch: u64, ends_s: Vec<(u64, u64)> },
    /// Standing: any later kind, which a replica keeps and passes on even if it cannot read it.
    Envelope(Envelope),
    /// Standing: a guardian's answer to the challenge of one device, with a new seal key.
    Proof {
        device: SeatKey,
        nonce: Hash,
        /// There is none while it lacks some of the challenge's facts.
        digest: Option<Hash>,
        share: Partial,
        seal: SealKey,
        holds: Holds,
    },
    /// A guardian's share, for the devices that the guardian change which ends the epoch gives keys to.
    /// It also says whether the guardian has held a quorum of the handovers of the change before.
    Handover { locked: Locked, has_earlier: bool },
    /// A closing whose guardian has also signed a handover. No earlier release said whether it had.
    ClosingWithHandover(Closing),
}

/// The logs that one of a guardian's receipts is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Logs {
    Main,
    /// The whole bulk lane, as up to 0.7.0.
    Bulk,
    /// The bulk lane of the device in this seat. So that device can store the receipt without the others' photos.
    BulkOf(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Closing {
    pub proposal: ProposalId,
    pub share: Partial,
    /// Everything that the guardian held when it signed.
    pub heads: Vec<Head>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stance {
    /// The last guardian change that it has taken over (R10), by its epoch.
    pub taken_over: u64,
    /// The requests that it was handed, each with its yes or no if it has given one (R12).
    pub requests: Vec<(Request, Option<bool>)>,
    pub bad_share: bool,
    /// It has resigned, and keeps the data until this wall time unless it is replaced sooner.
    pub resigned_until_s: Option<u64>,
}

/// The kinds of statement, in the order in which they are sent: each may need the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    Stance,
    Objections,
    SeatLost,
    Challenge,
    Proof,
    Vote,
    Proposal,
    Ready,
    Closing,
    KeyShares,
    Receipt,
    Behind,
    Unready,
    Revoked,
    Waits,
    Card,
    CardKey,
    Handover,
    Envelope(Topic),
}

/// The standing statements, or those of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Section(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub section: Section,
    pub kind: Kind,
    /// Stands for the author and for what sets its statements of this kind apart.
    pub tag: [u8; 8],
}

/// A statement as an inventory lists it. Of two in one slot, the greater is kept, unless it
/// vouches for less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Item {
    pub slot: Slot,
    pub version: u64,
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

impl Logs {
    /// Those that `log` is among.
    pub fn of(log: LogId) -> Self {
        if log.lane == Lane::Main { Self::Main } else { Self::BulkOf(log.seat) }
    }

    /// What sets their receipt's slot apart.
    pub fn detail(self) -> u64 {
        match self {
            Self::Main => 0,
            Self::Bulk => 1,
            Self::BulkOf(seat) => 2 + u64::from(seat),
        }
    }
}

impl Section {
    pub const STANDING: Self = Self(0);

    pub fn of(epoch: u64) -> Self {
        Self(epoch.saturating_add(1))
    }

    /// The standing section has none.
    pub fn epoch(self) -> Option<u64> {
        self.0.checked_sub(1)
    }
}

impl Kind {
    /// Stands for it in the key of a row: its place in the list, plus its topic.
    pub fn byte(self) -> u8 {
        let mut buffer = [0; 2];
        let bytes = postcard::to_slice(&self, &mut buffer).expect("a kind takes two bytes at most");
        bytes.iter().fold(0, |sum, byte| sum.saturating_add(*byte))
    }

    pub fn is_standing(self) -> bool {
        self < Self::Vote
            || matches!(
                self,
                Self::Behind
                    | Self::Waits
                    | Self::Revoked
                    | Self::Card
                    | Self::CardKey
                    | Self::Envelope(_)
            )
    }

    /// Whether it matters only until the epoch's commit.
    pub fn is_passing(self) -> bool {
        matches!(self, Self::Vote | Self::Proposal | Self::Ready | Self::Unready)
    }

    /// Whether it says that facts are held.
    pub fn vouches(self) -> bool {
        matches!(self, Self::Closing | Self::Receipt)
    }

    /// Whether it can move an agreement on.
    pub fn is_agreement(self) -> bool {
        self.is_passing() || matches!(self, Self::Stance | Self::Closing | Self::Revoked)
    }

    /// Whether it may change who can read the journal.
    pub fn may_change_access(self) -> bool {
        self.is_agreement() || self.is_public() || self == Self::Envelope(Topic::DROPPING)
    }

    /// Whether those who may read only the commits may read it too.
    pub fn is_public(self) -> bool {
        matches!(self, Self::Stance | Self::Revoked)
    }
}

impl Slot {
    pub fn new(epoch: u64, kind: Kind, author: SeatKey, detail: u64) -> Self {
        let section = if kind.is_standing() { Section::STANDING } else { Section::of(epoch) };
        let tag = Hash::of("kinfold 1 slot", &(author, detail)).short().to_le_bytes();
        Self { section, kind, tag }
    }

    pub fn of_lost_seat(seat: SeatKey) -> Self {
        Self::new(0, Kind::SeatLost, seat, 0)
    }

    pub fn of_proof(guardian: SeatKey, device: SeatKey) -> Self {
        Self::new(0, Kind::Proof, guardian, Hash(device.0).short())
    }
}

impl Statement {
    pub fn new(author: SeatKey, epoch: u64, version: u64, body: Body) -> Self {
        Self { author, epoch, version, body, signature: Signature::NONE }
    }

    pub fn sign(mut self, journal: JournalId, secret: &SigningSecret) -> Self {
        self.signature = secret.sign(&self.digest(journal));
        self
    }

    pub fn digest(&self, journal: JournalId) -> Hash {
        Hash::of(
            "kinfold 1 statement",
            &(journal, self.author, self.epoch, self.version, &self.body),
        )
    }

    /// Whether the key of its author's seat has signed it.
    pub fn is_by_seat(&self, journal: JournalId) -> bool {
        self.signature.verify(&self.author.0, &self.digest(journal))
    }

    pub fn kind(&self) -> Kind {
        match &self.body {
            Body::Vote { .. } => Kind::Vote,
            Body::Proposal(_) => Kind::Proposal,
            Body::Ready(_) => Kind::Ready,
            Body::Closing(_) | Body::ClosingWithHandover(_) => Kind::Closing,
            Body::KeyShares { .. } => Kind::KeyShares,
            Body::Receipt { .. } => Kind::Receipt,
            Body::Stance(_) => Kind::Stance,
            Body::Objections(_) => Kind::Objections,
            Body::SeatLost => Kind::SeatLost,
            Body::Challenge { .. } => Kind::Challenge,
            Body::Proof { .. } | Body::BareProof { .. } | Body::OldProof { .. } => Kind::Proof,
            Body::Behind(_) => Kind::Behind,
            Body::Waits { .. } | Body::Dates { .. } => Kind::Waits,
            Body::Unready(_) => Kind::Unready,
            Body::Revoked => Kind::Revoked,
            Body::Card(_) => Kind::Card,
            Body::CardKey(_) => Kind::CardKey,
            Body::Handover { .. } | Body::BareHandover(_) => Kind::Handover,
            Body::Envelope(it) => Kind::Envelope(it.topic),
        }
    }

    pub fn slot(&self) -> Slot {
        let detail = match &self.body {
            Body::Proposal(proposal) => proposal.id().hash.short(),
            Body::Ready(proposal) | Body::Unready(proposal) => proposal.hash.short(),
            Body::Closing(it) | Body::ClosingWithHandover(it) => it.proposal.hash.short(),
            Body::KeyShares { page, .. } => *page,
            Body::Receipt { logs, .. } => logs.detail(),
            Body::Proof { device, .. }
            | Body::BareProof { device, .. }
            | Body::OldProof { device, .. } => Hash(device.0).short(),
            Body::Dates { .. } => 1,
            Body::Envelope(it) => return it.topic.slot(self.author, it.device),
            _ => 0,
        };
        Slot::new(self.epoch, self.kind(), self.author, detail)
    }

    /// Whether it says that a seat is gone, which anyone may pass on.
    pub fn is_about_a_lost_seat(&self) -> bool {
        matches!(self.body, Body::SeatLost | Body::Unready(_) | Body::Revoked)
    }

    pub fn closing(&self) -> Option<&Closing> {
        match &self.body {
            Body::Closing(closing) | Body::ClosingWithHandover(closing) => Some(closing),
            _ => None,
        }
    }
}
