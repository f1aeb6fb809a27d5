//! A pass lets one journal have mailboxes on an operator's relays.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::crypto::{Signature, SigningSecret};
use crate::ids::{decode, encode};
use crate::{Error, Hash, JournalId, PeerKey, text};

const KIND: &str = "pass";

/// A signature on a journal's id, by the operator or by a relay that already holds the journal.
///
/// It is no secret, since it is of use to that journal alone, and it does not expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The journal.
    pub journal: JournalId,
    /// The key that signed it.
    pub issuer: PeerKey,
    signature: Signature,
}

impl Pass {
    /// Signs a pass for `journal`.
    pub fn issue(journal: JournalId, issuer: &SigningSecret) -> Self {
        Self { journal, issuer: PeerKey(issuer.public()), signature: issuer.sign(&digest(journal)) }
    }

    pub(crate) fn is_genuine(&self) -> bool {
        self.signature.verify(&self.issuer.0, &digest(self.journal))
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::to_text(KIND, &encode(self)))
    }
}

impl FromStr for Pass {
    type Err = Error;

    fn from_str(pasted: &str) -> Result<Self, Error> {
        let (_, bytes) = text::from_text(KIND, pasted)?;
        decode(&bytes).ok_or_else(|| Error::Invalid("this pass is malformed".into()))
    }
}

fn digest(journal: JournalId) -> Hash {
    Hash::of("kinfold 1 pass", &journal)
}
