//! Changes that need the guardians' agreement.

use std::time::Duration;

use kinfold::{Holders, OperationId, PeerKey};

use crate::error::{KinfoldError, Result};
use crate::phone::Phone;

/// A change that needs the guardians' agreement.
#[derive(uniffi::Enum)]
pub enum Operation {
    /// Change the data key.
    Rotate,
    /// Give this device a new seat key.
    ReplaceKey,
    /// Seat a phone whose acceptance was admitted.
    AddDevice { phone: PeerKey },
    /// Remove a device. That also ends the seats that its phone holds as a guardian. If the phone is
    /// no device, the guardians commit a bar instead, which refuses each addition of it that any
    /// device has asked for until then. Either way, the phone is no device once this is done.
    RemoveDevice { phone: PeerKey },
    /// Change the holders and deal fresh shares. Guardians are asked.
    SetHolders { holders: Holders },
    /// Have overwritten and deleted values dropped in 30 days instead of 90. Guardians are asked.
    Compact,
    /// Keep the values that wait to be dropped. Their wait starts again with the next compaction.
    /// It also cancels a deletion.
    CancelCompactions,
    /// Delete the identity and all its data, 30 days after the guardians' yeses. It is done when
    /// that wait begins. Removing a device or recovering cancels it. After the wait, each device
    /// must wake to consent, or else the guardians must say yes again.
    Delete,
    /// The same, and this device consents now, so that its app can be removed. If a deletion waits
    /// already, it consents to that. A cancel after this can come too late.
    DeleteFinally,
    /// Keep an identity whose deletion is waiting.
    CancelDeletion,
}

/// How far an operation or recovery has come.
#[derive(uniffi::Enum)]
pub enum OperationState {
    /// It waits behind this device's earlier ones.
    Queued,
    /// It waits for the guardians.
    Proposed,
    /// It won. Data or keys are still on their way.
    Committed,
    /// It is complete.
    Done,
    /// It will never take effect.
    Refused { reason: String },
}

/// An operation or recovery of this phone.
#[derive(uniffi::Record)]
pub struct OperationStatus {
    pub id: OperationId,
    pub state: OperationState,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Starts an operation. It survives a restart, and needs nobody to be online.
    pub async fn propose(&self, operation: Operation) -> Result<OperationId> {
        Ok(self.0.propose(operation.into()).await?)
    }

    /// Stops waiting for an operation. If it has already left this phone, it may still win.
    pub async fn cancel_operation(&self, id: OperationId) -> Result<()> {
        Ok(self.0.cancel(id).await?)
    }

    /// The open operations, and the last 16 that finished.
    pub async fn operations(&self) -> Result<Vec<OperationStatus>> {
        let operations = self.0.operations().await?.into_iter();
        Ok(operations.map(|(id, state)| OperationStatus { id, state: state.into() }).collect())
    }

    /// Waits until an operation is done or refused, or for `at_most`, and returns its state then.
    pub async fn wait_operation(
        &self,
        id: OperationId,
        at_most: Duration,
    ) -> Result<OperationState> {
        if let Ok(state) = tokio::time::timeout(at_most, self.0.wait_operation(id)).await {
            return Ok(state?.into());
        }
        let found = self.operations().await?.into_iter().find(|operation| operation.id == id);
        let reason = format!("this phone has no operation {}", id.0);
        Ok(found.ok_or(KinfoldError::NotFound { reason })?.state)
    }
}

impl From<Operation> for kinfold::Operation {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::Rotate => Self::Rotate,
            Operation::ReplaceKey => Self::ReplaceKey,
            Operation::AddDevice { phone } => Self::AddDevice(phone),
            Operation::RemoveDevice { phone } => Self::RemoveDevice(phone),
            Operation::SetHolders { holders } => Self::SetHolders(holders),
            Operation::Compact => Self::Compact,
            Operation::Delete => Self::Delete,
            Operation::DeleteFinally => Self::DeleteFinally,
            Operation::CancelDeletion => Self::CancelDeletion,
            Operation::CancelCompactions => Self::CancelCompactions,
        }
    }
}

impl From<kinfold::OperationState> for OperationState {
    fn from(state: kinfold::OperationState) -> Self {
        match state {
            kinfold::OperationState::Queued => Self::Queued,
            kinfold::OperationState::Proposed(_) => Self::Proposed,
            kinfold::OperationState::Committed(_) => Self::Committed,
            kinfold::OperationState::Done(_) => Self::Done,
            kinfold::OperationState::Refused(reason) => Self::Refused { reason },
        }
    }
}
