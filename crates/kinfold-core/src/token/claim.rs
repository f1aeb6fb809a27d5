//! An invitation's claim that its identity succeeds another (R20).

use serde::{Deserialize, Serialize};

use crate::crypto::{Signature, SigningSecret};
use crate::{FormerIdentity, Hash, JournalId, SeatKey};

/// A device of the `former` identity says which journal carries on from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub former: FormerIdentity,
    /// That device's seat in the former identity.
    pub seat: SeatKey,
    signature: Signature,
}

impl Claim {
    pub fn new(former: FormerIdentity, successor: JournalId, seat: &SigningSecret) -> Self {
        let signature = seat.sign(&digest(former, successor));
        Self { former, seat: SeatKey(seat.public()), signature }
    }

    pub fn is_genuine(&self, successor: JournalId) -> bool {
        self.signature.verify(&self.seat.0, &digest(self.former, successor))
    }
}

fn digest(former: FormerIdentity, successor: JournalId) -> Hash {
    Hash::of("kinfold 1 succession", &(former, successor))
}
