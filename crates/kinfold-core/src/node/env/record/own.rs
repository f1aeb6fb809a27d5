//! Which identity is a phone's own, and what its owner has asked of it.

use serde::{Deserialize, Serialize};

use crate::crypto::Signature;
use crate::roster::{Circle, Seat};
use crate::{FormerIdentity, JournalId, OperationId, OperationState, PeerKey, Request, SeatKey};

/// The identity of which a phone is a device, and its operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct Own {
    pub journal: Option<JournalId>,
    pub open: Vec<OpenOperation>,
    pub finished: Vec<(OperationId, OperationState)>,
    pub operations: u64,
    pub recovery: Option<OperationId>,
    /// The nonce of a guardian change that waits for a newcomer, and since when it has.
    pub stalled: Option<(u64, u64)>,
    pub former: Option<Former>,
}

/// The identity that a phone's own succeeds, of which it still has a seat and the journal (R20).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Former {
    pub journal: JournalId,
    /// That identity as the phone knew it when it set it aside.
    pub claimed: FormerIdentity,
    /// Its operations, which go on only if the phone returns to it.
    pub open: Vec<OpenOperation>,
    /// The phone has yet to copy its values.
    pub owes_copy: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct OpenOperation {
    pub id: OperationId,
    pub nonce: u64,
    pub intent: Intent,
    pub state: OperationState,
    /// The epoch in which it was last proposed, and by which seat.
    pub proposed: Option<(u64, SeatKey)>,
    /// The genesis and commits that the phone held when it was asked for this.
    pub chain: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) enum Intent {
    Rotate,
    SeatDevice(Seat, Signature),
    RemoveDevice(PeerKey),
    Deal(Circle),
    Compact,
    Recover {
        request: Request,
        threshold: u8,
        expected_bytes: u64,
    },
    /// A guardian change that waits in vain, and why. It is open until its epoch has ended.
    Withdraw(String),
    CancelCompactions,
    Delete,
}

impl Own {
    pub fn request(&self) -> Option<&Request> {
        self.open.iter().find_map(|operation| match &operation.intent {
            Intent::Recover { request, .. } => Some(request),
            _ => None,
        })
    }

    /// Its open request to recover, if that is for journal `id`.
    pub fn request_for(&self, id: JournalId) -> Option<&Request> {
        self.request().filter(|request| request.journal() == id)
    }
}
