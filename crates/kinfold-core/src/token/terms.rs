//! What an inviter signs, and an acceptance repeats.

use serde::{Deserialize, Serialize};

use crate::crypto::{Signature, SigningSecret};
use crate::{Hash, JournalId, PeerKey, Role};

/// An invitation's date and quota, with the signature of the inviter's phone, which covers the role too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub inviter: Inviter,
    pub offer: Offer,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Inviter {
    /// One of the owner's devices.
    Device,
    /// A holder, for the phone that succeeds it in the same role. It signs years ahead, so the
    /// successor fills in the offer.
    Predecessor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// When it was made, by both of that phone's clocks.
    pub wall_s: u64,
    pub steady_s: u64,
    /// That phone's `journal_bytes_max`.
    pub quota_bytes: u64,
}

impl Terms {
    pub fn new(
        (journal, role): (JournalId, Role),
        inviter: Inviter,
        offer: Offer,
        phone: &SigningSecret,
    ) -> Self {
        let mut terms = Self { inviter, offer, signature: Signature::NONE };
        terms.signature = phone.sign(&terms.digest(journal, role));
        terms
    }

    pub fn is_signed_by(&self, phone: PeerKey, (journal, role): (JournalId, Role)) -> bool {
        self.signature.verify(&phone.0, &self.digest(journal, role))
    }

    fn digest(&self, journal: JournalId, role: Role) -> Hash {
        let offer = (self.inviter == Inviter::Device).then_some(self.offer);
        Hash::of("kinfold 1 terms", &(journal, role, offer))
    }
}
