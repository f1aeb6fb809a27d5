//! What guardians agree on.

use serde::{Deserialize, Serialize};

use crate::cards::CardKey;
use crate::crypto::Signature;
use crate::roster::{Circle, Deal, Epoch, Seat};
use crate::{Hash, Head, PeerKey, Request, SeatKey};

/// A motion tied to one prior state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub prior: Hash,
    pub motion: Motion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Motion {
    Recover(Request),
    /// `nonce` stays the same when the proposer makes the change again on a newer state.
    Change {
        proposer: SeatKey,
        nonce: u64,
        change: Change,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    Rotate,
    /// Replaces any device seat of the same phone. The seat's own key signs its consent, or a
    /// thief could use up the key of a request to recover.
    SeatDevice(Seat, Signature),
    RemoveDevice(SeatKey),
    /// A guardian confirms only once it holds `heads`.
    Deal {
        circle: Circle,
        deal: Deal,
        heads: Vec<Head>,
    },
    Compact(Compaction),
    /// How 0.5.0 released one compaction.
    Release(u64),
    /// Lets go of the bodies that the compactions which began these epochs name.
    ReleaseAll(Vec<u64>),
    /// Ends every compaction that waits for its release, and any deletion that waits for its end.
    CancelCompactions,
    /// Starts the wait of a deletion (R18).
    Delete,
    /// Ends the journal, once that wait is over.
    End,
}

/// The bodies that may go (R17).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Compaction {
    /// [`Self::ASKED`] or [`Self::UNASKED`]. In 0.1.0, the wall time at which the bodies went.
    pub terms: u64,
    /// Each settled head, with the positions below it in its own log whose bodies may go.
    pub logs: Vec<(Head, Vec<Span>)>,
}

/// Consecutive positions in one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: u64,
    pub count: u64,
}

/// Names a proposal in ballots, and orders recoveries above the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    pub recovery: bool,
    pub hash: Hash,
}

/// These bits are set in the nonce of an addition whose device has looked for bars. Releases up to
/// 0.9.0 do not look.
pub(crate) const HEEDS_BARS: u64 = 0xff_ffff << 40;

/// The nonce that makes a rotation a bar against `phone`. Earlier releases see a plain rotation.
pub(crate) fn bar_nonce(phone: PeerKey) -> u64 {
    Hash::of("kinfold 1 bar", &phone).short()
}

impl Proposal {
    /// Whether it is a *bar*: the removal of `phone` while that has no seat. Like any removal, its
    /// commit ends each addition of the phone that was asked for before (R9).
    pub fn bars(&self, phone: PeerKey) -> bool {
        matches!(self.motion, Motion::Change { nonce, change: Change::Rotate, .. }
            if nonce == bar_nonce(phone))
    }

    /// Whether it would begin the wait of a deletion or a compaction.
    pub fn destroys(&self) -> bool {
        matches!(self.change(), Some(Change::Delete | Change::Compact(_)))
    }

    pub fn id(&self) -> ProposalId {
        let recovery = matches!(self.motion, Motion::Recover(_));
        ProposalId { recovery, hash: Hash::of("kinfold 1 proposal", self) }
    }

    pub fn change(&self) -> Option<&Change> {
        match &self.motion {
            Motion::Change { change, .. } => Some(change),
            Motion::Recover(_) => None,
        }
    }

    /// The phone of the device of `epoch` that this would remove.
    pub fn removed_phone(&self, epoch: &Epoch) -> Option<PeerKey> {
        let Change::RemoveDevice(seat) = self.change()? else { return None };
        Some(epoch.device(*seat)?.seat.phone())
    }

    /// What a person says yes to, or `None` if no yes is needed. Only a request outlasts the prior
    /// state. Nobody can check a deal or a compaction, so a yes must fit no other than the one
    /// whose code the owner read out.
    pub fn question(&self) -> Option<Hash> {
        match &self.motion {
            Motion::Recover(request) => Some(request.id()),
            Motion::Change { change: Change::Compact(compaction), .. }
                if compaction.is_unasked() =>
            {
                None
            }
            Motion::Change {
                change: Change::Deal { .. } | Change::Compact(_) | Change::Delete,
                ..
            } => Some(self.id().hash),
            Motion::Change { .. } => None,
        }
    }

    /// The id of its question. A release and the end have one only while they lack consent.
    pub fn question_id(&self) -> Hash {
        self.question().unwrap_or_else(|| self.id().hash)
    }

    /// Names this proposal to the proposer of one that lost to it.
    pub fn describe(&self, key: Option<&CardKey>) -> String {
        let what = match &self.motion {
            Motion::Recover(request) => {
                format!(
                    "the recovery by {:?} (code {})",
                    request.seat.first_card(key).name,
                    request.code()
                )
            }
            Motion::Change { change, .. } => String::from(match change {
                Change::Rotate => "a rotation",
                Change::SeatDevice(..) => "a new device seat",
                Change::RemoveDevice(_) => "the removal of a device",
                Change::Deal { .. } => "a guardian change",
                Change::Compact(_) => "a compaction",
                Change::Release(_) | Change::ReleaseAll(_) => "the release of a compaction",
                Change::CancelCompactions => "a cancellation",
                Change::Delete | Change::End => "the deletion of the identity",
            }),
        };
        format!("{what}, proposal {:.16}", self.id().hash)
    }
}

impl Change {
    /// Whether guardians approve it whatever else has been asked, barred or objected to.
    pub fn is_never_held_back(&self) -> bool {
        matches!(self, Self::Rotate | Self::RemoveDevice(_))
    }

    /// The epochs of the compactions that it releases.
    pub fn released(&self) -> &[u64] {
        match self {
            Self::Release(epoch) => std::slice::from_ref(epoch),
            Self::ReleaseAll(epochs) => epochs,
            _ => &[],
        }
    }
}

impl Compaction {
    /// It needs the yeses of a quorum, and waits 30 days.
    pub const ASKED: u64 = u64::MAX;
    /// It needs no yes, and waits 90 days.
    pub const UNASKED: u64 = u64::MAX - 1;

    pub fn is_unasked(&self) -> bool {
        self.terms == Self::UNASKED
    }
}

impl Span {
    /// The positions from `first` on and below `end`.
    pub fn between(first: u64, end: u64) -> Self {
        Self { first, count: end.saturating_sub(first) }
    }

    /// Adds `seq`, which must be above all earlier ones, to `spans`.
    pub fn extend(spans: &mut Vec<Self>, seq: u64) {
        match spans.last_mut() {
            Some(last) if last.first + last.count == seq => last.count += 1,
            _ => spans.push(Self { first: seq, count: 1 }),
        }
    }

    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.count)
    }
}
