//! A successor, for an identity that has lost its quorum or whose journal has halted.

use kinfold::{FormerJournal, IdentityId, JournalId, Succeeded};

use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// What a call of `succeed` did.
#[uniffi::remote(Record)]
pub struct Succeeded {
    /// The successor's journal.
    pub journal: JournalId,
    /// How many values and deletes it copied there.
    pub copied: u64,
}

/// The journal of a former identity, which a device of its successor still keeps.
#[uniffi::remote(Record)]
pub struct FormerJournal {
    pub journal: JournalId,
    pub identity: IdentityId,
    /// This phone holds saves of it that no device is known to have copied.
    pub has_uncopied: bool,
    /// All is copied, but the successor's guardians have yet to acknowledge the copies.
    pub awaits_guardians: bool,
}

/// What a phone knows of the identity that an invitation claims to succeed.
#[derive(uniffi::Record)]
pub struct Succession {
    /// That identity. The claim proves nothing, so compare codes as for any invitation.
    pub former: IdentityId,
    /// Whether this phone holds that identity. If not, it can check nothing.
    pub is_held: bool,
    /// Its quorum has acted since, or the claim is from no device of it. The inviter may then be a
    /// thief, so warn the user.
    pub has_acted_since: bool,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Makes a new identity as a draft, with a copy of each value of this phone's present one.
    /// On a phone that keeps a former identity already, it copies what has not been copied yet.
    /// Unless `partial`, it is refused if this phone knows of a save that it lacks, or has an open cancel.
    #[uniffi::method(default(partial = false))]
    pub async fn succeed(&self, partial: bool) -> Result<Succeeded> {
        Ok(self.0.succeed(partial).await?)
    }

    /// The journal of the identity that this phone's own succeeds, until it is abandoned.
    pub async fn former_journal(&self) -> Result<Option<FormerJournal>> {
        Ok(self.0.former_journal().await?)
    }

    /// Gives up the former identity, once its successor is founded. Unless `partial`, all that this
    /// phone holds of it must have been copied, the copies acknowledged, and its cancel committed.
    #[uniffi::method(default(partial = false))]
    pub async fn abandon_former(&self, partial: bool) -> Result<()> {
        Ok(self.0.abandon_former(partial).await?)
    }

    /// Before `accept`: what this phone knows of the identity that an invitation's text claims to
    /// succeed, if it claims any.
    pub async fn succession_of(&self, invitation: String) -> Result<Option<Succession>> {
        let known = self.0.succession_of(&parse(&invitation)?).await?;
        Ok(known.map(|kinfold::Succession { former, is_held, has_acted_since }| Succession {
            former: former.identity,
            is_held,
            has_acted_since,
        }))
    }
}
