//! Signing in as an identity: the token that a device signs, and the keys that a server checks it with.

mod inquiry;
mod look_up;
mod state;
pub(crate) mod token;

use serde::{Deserialize, Serialize};

pub use self::inquiry::{Inquiry, Next};
pub use self::look_up::LookUp;
pub use self::state::KeyState;
pub use self::token::{Jwk, TOKEN_TYPE};
use crate::IdentityId;

/// That of the request with which a look-up gets access. No roster has it, so the request can never win.
pub(crate) const LOOK_UP_GENERATION: u64 = u64::MAX;

/// The keys of an identity's devices. As JSON it is a JWK Set (RFC 7517).
///
/// It holds no name, no guardian and no journal id, so it can be served to other parties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet {
    /// One for each device. A deleted identity has none.
    pub keys: Vec<Jwk>,
    /// The `iss` of the tokens that they sign.
    pub identity: IdentityId,
    /// The number of commits.
    pub epoch: u64,
    /// The epoch of the last genesis, recovery or guardian change.
    pub generation: u64,
    /// Whether each mailbox of the home has shown, on the word of a quorum of guardians, that no commit
    /// has dropped any of these keys.
    pub from_current_mailbox: bool,
}

impl KeySet {
    /// The JWK Set, for any JOSE library.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only strings, numbers and lists")
    }
}

/// What a look-up has found.
#[derive(Clone, Debug)]
pub struct LookedUp {
    /// The keys to check tokens with.
    pub key_set: KeySet,
    /// What to pass as `earlier` next time.
    pub state: KeyState,
    /// For each mailbox that did not count as current, why.
    pub doubts: Vec<String>,
}
