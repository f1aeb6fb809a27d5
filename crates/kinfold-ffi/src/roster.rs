//! Making an identity, and the people who hold it.

use kinfold::{Holders, IdentityId, JournalId, PeerKey, Role, Status};

use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// An owner's offer of a seat. One invitation serves several people, for 30 days.
#[derive(uniffi::Record)]
pub struct Invitation {
    /// What to send, as a message or a QR code.
    pub text: String,
    pub journal: JournalId,
    pub role: Role,
    /// The name that the owner gave.
    pub owner: String,
}

/// An invited phone's yes.
#[derive(uniffi::Record)]
pub struct Acceptance {
    /// What to send back to the owner.
    pub text: String,
    pub phone: PeerKey,
    /// The name that the phone gave.
    pub name: String,
    pub role: Role,
    /// The short code to compare by voice.
    pub code: String,
    /// When it can no longer be seated, in seconds since 1970. To renew it, have its phone accept a new invitation.
    #[uniffi(default = None)]
    pub expires_s: Option<u64>,
}

/// Shows what a pasted invitation offers, without accepting it.
#[uniffi::export]
pub fn parse_invitation(text: String) -> Result<Invitation> {
    parse::<kinfold::Invitation>(&text).map(Invitation::from)
}

/// Shows whose a pasted acceptance is, and its code, without admitting it.
#[uniffi::export]
pub fn parse_acceptance(text: String) -> Result<Acceptance> {
    parse::<kinfold::Acceptance>(&text).map(Acceptance::from)
}

/// The threshold that suits this many guardians: 3 of 5, 4 of 6, 5 of 7, 5 of 8 or 6 of 9. Advise
/// six or more: one guardian that is put back from a snapshot then cannot make two recoveries win.
#[uniffi::export]
pub fn default_threshold(guardians: u8) -> u8 {
    Holders::default_threshold(guardians.into())
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Makes this phone the first device of a new identity. Saves work at once, and stay pending
    /// until `found`.
    pub async fn create_identity(&self) -> Result<JournalId> {
        Ok(self.0.create_identity().await?)
    }

    /// Gives up a draft, or a restored identity or one in which this phone has no seat, to take up
    /// another. It shows that identity's data no more, and saves that only it holds are lost.
    pub async fn abandon_identity(&self) -> Result<()> {
        Ok(self.0.abandon_identity().await?)
    }

    /// Takes the pass that the operator signed for the journal that `create_identity` returned. With
    /// it, relays give the journal mailboxes. No other phone needs to be given one.
    pub async fn set_pass(&self, text: String) -> Result<()> {
        Ok(self.0.set_pass(&parse(&text)?).await?)
    }

    /// On the owner's device: offers a seat.
    pub async fn invite(&self, role: Role) -> Result<Invitation> {
        Ok(self.0.invite(role).await?.into())
    }

    /// On the invited phone: accepts an invitation's text. It works offline.
    pub async fn accept(&self, invitation: String) -> Result<Acceptance> {
        Ok(self.0.accept(&parse(&invitation)?).await?.into())
    }

    /// On the owner's device: keeps an acceptance's text, for `found` or an operation to seat within
    /// 30 days of the invitation. Have the two people compare its `code` first.
    pub async fn admit(&self, acceptance: String) -> Result<Acceptance> {
        let acceptance: kinfold::Acceptance = parse(&acceptance)?;
        self.0.admit(&acceptance).await?;
        Ok(acceptance.into())
    }

    /// Whether an acceptance offers the same seat, with the same code, as one that was admitted here, also if
    /// that has expired. Admit it then with no second call.
    pub async fn is_renewal(&self, acceptance: String) -> Result<bool> {
        Ok(self.0.is_renewal(&parse(&acceptance)?).await?)
    }

    /// The guardian or friend whose new phone has made an acceptance, if that can be told without a call: its
    /// old seat is revoked, and the relays show that the new phone is a device of the same identity. It dials
    /// them even if this phone is offline, and throws `Io` if they leave a doubt.
    pub async fn same_person(&self, acceptance: String) -> Result<Option<kinfold::Holder>> {
        Ok(self.0.same_person(&parse(&acceptance)?).await?)
    }

    /// The acceptances that are admitted and not yet seated.
    pub async fn admitted(&self) -> Result<Vec<Acceptance>> {
        Ok(self.0.admitted().await?.into_iter().map(Acceptance::from).collect())
    }

    /// Seats the first holders, and any other `devices`. All must have been admitted.
    #[uniffi::method(default(devices = []))]
    pub async fn found(&self, holders: Holders, devices: Vec<PeerKey>) -> Result<IdentityId> {
        Ok(self.0.found(&devices, &holders).await?)
    }

    /// The owner's current guardians and friends.
    pub async fn holders(&self) -> Result<Holders> {
        Ok(self.0.holders().await?)
    }

    /// The journal of which this phone is a device, if any.
    pub async fn own_journal(&self) -> Result<Option<JournalId>> {
        Ok(self.0.own_journal().await?)
    }

    /// Every journal that this phone holds or was invited to.
    pub async fn journals(&self) -> Result<Vec<JournalId>> {
        Ok(self.0.journals().await?)
    }

    /// A journal's roster, what is pending, and which guardian holds how much.
    pub async fn status(&self, journal: JournalId) -> Result<Status> {
        Ok(self.0.status(journal).await?)
    }
}

impl From<kinfold::Invitation> for Invitation {
    fn from(invitation: kinfold::Invitation) -> Self {
        Self {
            text: invitation.to_string(),
            journal: invitation.journal,
            role: invitation.role,
            owner: invitation.owner,
        }
    }
}

impl From<kinfold::Acceptance> for Acceptance {
    fn from(acceptance: kinfold::Acceptance) -> Self {
        Self {
            text: acceptance.to_string(),
            phone: acceptance.phone(),
            name: acceptance.name().to_owned(),
            role: acceptance.role(),
            code: acceptance.code(),
            expires_s: acceptance.expires_s(),
        }
    }
}
