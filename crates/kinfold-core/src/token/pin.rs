//! An acceptance's word on whose phone it comes from.

use serde::{Deserialize, Serialize};

use super::Accepted;
use crate::crypto::{Signature, SigningSecret};
use crate::{Hash, IdentityId, JournalId, SeatKey};

/// A device of some identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Person {
    pub journal: JournalId,
    /// A draft has none yet. Only the key behind its journal's id can found one.
    pub identity: Option<IdentityId>,
    /// The device's seat there.
    pub device: SeatKey,
}

/// A holder's seat says whose it is. The code that two people compare covers that seat's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub person: Person,
    signature: Signature,
}

/// A pin, and its device's word that the acceptance is its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedPin {
    pub pin: Pin,
    signature: Signature,
}

impl Person {
    /// Whether `later` can be a device of the same identity.
    pub fn may_be(&self, later: &Self) -> bool {
        self.journal == later.journal && self.identity.is_none_or(|it| Some(it) == later.identity)
    }
}

impl Pin {
    /// Whether `seat` of the journal `ward` has signed it.
    pub fn is_by(&self, ward: JournalId, seat: SeatKey) -> bool {
        self.signature.verify(&seat.0, &digest(ward, &self.person))
    }
}

impl SignedPin {
    pub fn new(accepted: &Accepted, person: Person, [seat, device]: [&SigningSecret; 2]) -> Self {
        let pin = Pin { person, signature: seat.sign(&digest(accepted.journal, &person)) };
        Self { pin, signature: device.sign(&device_digest(accepted, &person)) }
    }

    pub fn is_genuine(&self, accepted: &Accepted) -> bool {
        let person = &self.pin.person;
        self.pin.is_by(accepted.journal, accepted.seat.key)
            && self.signature.verify(&person.device.0, &device_digest(accepted, person))
    }
}

fn digest(ward: JournalId, person: &Person) -> Hash {
    Hash::of("kinfold 1 pin", &(ward, person))
}

fn device_digest(accepted: &Accepted, person: &Person) -> Hash {
    Hash::of("kinfold 1 pinned acceptance", &(accepted.id(), person))
}
