//! Signing in as an identity: the token that a device signs, and the keys that a server checks it with.

mod inquiry;
mod look_up;
mod state;
pub(crate) mod token;

use std::time::Duration;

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
    /// No commit after `epoch` existed before this time, in seconds since 1970: a quorum of guardians has
    /// signed that. It is often a day old. There is none until a quorum has synced.
    pub as_of: Option<u64>,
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
    /// Each sign that a commit may have come since `as_of`, such as a silent mailbox or an open removal.
    pub doubts: Vec<String>,
}

impl LookedUp {
    /// Why a server should not take these keys at `now_s`, if there is a doubt or `as_of` is older than `age_max`.
    pub fn objection(&self, age_max: Duration, now_s: u64) -> Option<String> {
        let age_s = self.key_set.as_of.map(|as_of| now_s.saturating_sub(as_of));
        let too_old = age_s.filter(|age_s| *age_s > age_max.as_secs()).map(|age_s| {
            format!("a quorum of guardians last spoke for them {age_s} s ago, so ask again once they have synced")
        });
        let reasons = Vec::from_iter(self.doubts.iter().cloned().chain(too_old));
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }
}
