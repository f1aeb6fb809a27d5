//! Recovering an identity, on the new phone.

use kinfold::{IdentityId, JournalId, OperationId, RecoveryProgress};

use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// What a guardian gives to a person who has lost every device.
#[derive(uniffi::Record)]
pub struct RecoveryLink {
    /// What to send.
    pub text: String,
    pub journal: JournalId,
    pub identity: IdentityId,
    /// The owner's name.
    pub owner: String,
    /// Of two links to one identity, use the one in which this is higher.
    pub generation: u64,
}

/// A recovery that this phone has started.
#[derive(uniffi::Record)]
pub struct Recovery {
    /// For `wait_operation`.
    pub id: OperationId,
    /// What to send to each guardian, for `hand_request`.
    pub request: String,
    /// The short code that each guardian compares by voice.
    pub code: String,
}

/// Shows whose a pasted recovery link is, without using it.
#[uniffi::export]
pub fn parse_recovery_link(text: String) -> Result<RecoveryLink> {
    parse::<kinfold::RecoveryLink>(&text).map(RecoveryLink::from)
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// On a guardian: the link with which a journal's owner starts to recover.
    pub async fn recovery_link(&self, journal: JournalId) -> Result<RecoveryLink> {
        Ok(self.0.recovery_link(journal).await?.into())
    }

    /// On the new phone: starts to recover from a link's text. The same link resumes it.
    pub async fn recover(&self, link: String) -> Result<Recovery> {
        let (id, request) = self.0.recover(&parse(&link)?).await?;
        Ok(Recovery { id, request: request.to_string(), code: request.code() })
    }

    /// Lets this phone's pending saves become orphans if its open request to recover wins, where it
    /// would have saved them again. Call it if the phone has been in other hands.
    pub async fn disown_pending(&self) -> Result<()> {
        Ok(self.0.disown_pending().await?)
    }

    /// This phone's newest recovery, open or finished, for an app that was restarted.
    pub async fn recovery(&self) -> Result<Option<OperationId>> {
        Ok(self.0.recovery().await?)
    }

    /// On the new phone: approvals so far, and bytes restored.
    pub async fn recovery_progress(&self) -> Result<RecoveryProgress> {
        Ok(self.0.recovery_progress().await?)
    }
}

impl From<kinfold::RecoveryLink> for RecoveryLink {
    fn from(link: kinfold::RecoveryLink) -> Self {
        Self {
            text: link.to_string(),
            journal: link.journal,
            identity: link.identity,
            owner: link.owner,
            generation: link.generation,
        }
    }
}
