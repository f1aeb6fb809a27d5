//! Keeping an identity recoverable: proofs, resignations and lost seats.

use kinfold::{GuardianHealth, Health, JournalId, Key, Margin, PeerKey, Trouble};

use crate::error::Result;
use crate::names::{Count, parse};
use crate::phone::Phone;
use crate::roster::Invitation;

/// Whether the owner could recover today.
#[uniffi::remote(Record)]
pub struct Health {
    /// True if a quorum of guardians has met a challenge of the last 3 days. False if fewer than a
    /// quorum are left that are not known to have failed. Otherwise it is unknown, and has no value.
    pub recoverable: Option<bool>,
    /// How long ago a quorum was last shown to hold the data, if one that is still sound ever was.
    pub evidence_age_s: Option<u64>,
    /// How many more guardians can be lost.
    pub margin: Margin,
    /// So many guardians are full that new saves cannot be acknowledged.
    pub lacks_room: bool,
    /// The device that dealt the guardians' shares has been removed. If a thief dealt them, he can read
    /// later saves once he has one guardian's vault too. A new deal ends that.
    pub needs_deal: bool,
    pub threshold: Count,
    pub guardians: Vec<GuardianHealth>,
}

/// How many more guardians can be lost. One counts as lost if it needs a new seat, has lied or
/// resigned, or has left challenges unanswered for 7 days.
#[uniffi::remote(Enum)]
pub enum Margin {
    /// None is lost.
    Whole,
    /// Some are lost, and more than a quorum is left. Replace them.
    Reduced,
    /// Just a quorum is left. Replace the others now: after one more loss, no change can commit.
    NoneToSpare,
    /// Less than a quorum seems to be left. Sync, and ask the silent ones to open their app.
    QuorumGone,
}

/// What one guardian has proved to this device. Times are seconds since 1970.
#[uniffi::remote(Record)]
pub struct GuardianHealth {
    pub phone: PeerKey,
    pub name: String,
    /// When it last met a challenge, on random stored bytes and on its share.
    pub proved_s: Option<u64>,
    /// Whether it has met this device's last challenge, and no other is about to be made.
    pub has_met_last: bool,
    /// Whether its trouble is one that a new seat mends.
    pub needs_seat: bool,
    /// Why it should not be counted on, if anything is known against it.
    pub trouble: Option<Trouble>,
    /// This device made the last deal, and had no fresh seal key from it. So any old copy of its vault
    /// opens its share. Deal again once it has met a challenge.
    pub was_passed_over: bool,
    /// Its vault is on a file system where an old copy could pass for it, and sign twice.
    pub misses_copies: bool,
    /// If it has resigned: the largest number while it keeps the data, and a past time once it has dropped it.
    pub resigned_until_s: Option<u64>,
}

/// Why a seat should not be counted on.
#[uniffi::remote(Enum)]
pub enum Trouble {
    /// Its phone no longer has the seat's key. It needs a new seat.
    SeatLost,
    /// Its share does not check. It needs a new seat.
    BadShare,
    /// It lost facts that neither its peers nor this phone have. It needs a new seat.
    DataLost,
    /// It lost facts that its peers lacked, and that this phone can give back.
    CatchingUp,
    /// It has left this device's challenges unanswered for 7 days, or met none for 30.
    Silent,
    /// It has given notice.
    Resigned,
    /// It has closed one epoch for two proposals, which no honest phone does.
    Lied,
    /// Its own owner has removed that phone, which may be stolen. It no longer counts, and the
    /// person needs a new seat on another phone.
    Revoked,
    /// It has no room for new saves. It keeps those that it has.
    Full,
}

/// A removed phone's signed word that its seats in somebody else's journal are over.
#[derive(uniffi::Record)]
pub struct Revocation {
    /// What to send to that person. It is no secret.
    pub text: String,
    pub journal: JournalId,
    /// That person's name.
    pub owner: String,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// On the owner's device: what the guardians have proved so far.
    pub async fn health(&self) -> Result<Health> {
        Ok(self.0.health().await?)
    }

    /// On the owner's device: challenges the guardians now. Each answers when it next wakes.
    pub async fn check_health(&self) -> Result<()> {
        Ok(self.0.check_health().await?)
    }

    /// Tells a journal's owner that this phone is leaving. A guardian keeps its duties and the
    /// data until it is replaced.
    pub async fn resign(&self, journal: JournalId) -> Result<()> {
        Ok(self.0.resign(journal).await?)
    }

    /// The same, but it drops the data in the wake that passes this on, though the owner may then be
    /// left with too few guardians. A second call drops it at once.
    pub async fn resign_and_drop(&self, journal: JournalId) -> Result<()> {
        Ok(self.0.resign_and_drop(journal).await?)
    }

    /// After a recovery: the people whom this person's lost phones held journals for. Accept each
    /// invitation, and send the acceptance to its owner, who seats this phone.
    pub async fn wards(&self) -> Result<Vec<Invitation>> {
        Ok(self.0.wards().await?.into_iter().map(Invitation::from).collect())
    }

    /// The revocations that removed phones have left. Each sync delivers them, but nobody confirms
    /// that, so offer to send each by hand too.
    pub async fn revocations(&self) -> Result<Vec<Revocation>> {
        let shown = |it: kinfold::Revocation| Revocation {
            text: it.to_string(),
            journal: it.journal,
            owner: it.owner,
        };
        Ok(self.0.revocations().await?.into_iter().map(shown).collect())
    }

    /// Takes a revocation that came by hand, and passes it on to the journal's other members.
    pub async fn take_revocation(&self, text: String) -> Result<()> {
        Ok(self.0.take_revocation(&parse(&text)?).await?)
    }

    /// The keys whose value or deletion is by a removed device, and may be from after its removal.
    /// Saving a key again takes it off the list.
    pub async fn keys_to_review(&self) -> Result<Vec<Key>> {
        Ok(self.0.keys_to_review().await?)
    }

    /// Checks about `bytes` of the store, from where the last scrub stopped, and says whether it
    /// reached the end. Damage throws `Disk`, and the phone then repairs it from peers.
    pub async fn scrub(&self, bytes: u64) -> Result<bool> {
        Ok(self.0.scrub(bytes).await?)
    }
}
