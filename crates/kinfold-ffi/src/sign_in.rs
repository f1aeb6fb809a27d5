//! Signing in as the identity, and looking up the keys that check it.

use std::time::Duration;

use kinfold::{Contact, IdentityId, JournalId, LookUpOptions};

use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// What a look-up has found.
#[derive(uniffi::Record)]
pub struct LookedUp {
    /// The keys of the identity's devices: a JWK Set in JSON, for any JOSE library. It holds no name,
    /// no guardian and no journal id. A deleted identity has no keys.
    pub key_set: String,
    /// The number of commits.
    pub epoch: u64,
    /// The epoch of the last genesis, recovery or guardian change.
    pub generation: u64,
    /// No later commit existed before this time, in seconds since 1970: a quorum of guardians has signed that.
    /// Refuse the keys if it is older than you can accept, such as 3 days. There is none until a quorum has synced.
    pub as_of: Option<u64>,
    /// Each sign that a commit may have come since `as_of`, such as a silent mailbox or an open removal.
    pub doubts: Vec<String>,
    /// What to pass as `earlier` next time. It shows the guardians' phone keys, so do not serve it.
    pub state: String,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// A JWT that proves to a server that this is a device of its identity. `claims` is a JSON object
    /// with the strings `aud` and `nonce`, to which `iss` is added. Only an active device signs.
    pub async fn sign(&self, claims: String) -> Result<String> {
        Ok(self.0.sign(&claims).await?)
    }
}

/// For a server: the keys with which to check an identity's tokens. It needs no phone.
///
/// `relays` is the app's whole list. The keys are never older than those of `earlier`. It waits
/// `at_most` for the slowest mailbox, or else 10 s. Chains that differ are `Refused`. `spares` are
/// the relays that any version of the app ships with. Each must answer, and a signed list needs them.
#[uniffi::export(async_runtime = "tokio", default(earlier = None, at_most = None, proxy = None, spares = []))]
pub async fn look_up(
    journal: JournalId,
    identity: IdentityId,
    relays: Vec<Contact>,
    earlier: Option<String>,
    at_most: Option<Duration>,
    proxy: Option<String>,
    spares: Vec<Contact>,
) -> Result<LookedUp> {
    let mut options = LookUpOptions { spares, ..LookUpOptions::new(relays) };
    options.at_most = at_most.unwrap_or(options.at_most);
    options.proxy = proxy.as_deref().map(parse).transpose()?;
    let earlier = earlier.as_deref().map(parse).transpose()?;
    let kinfold::LookedUp { key_set, state, doubts } =
        kinfold::look_up(journal, identity, earlier.as_ref(), &options).await?;
    let kinfold::KeySet { epoch, generation, as_of, .. } = key_set;
    let (key_set, state) = (key_set.to_json(), state.to_string());
    Ok(LookedUp { key_set, epoch, generation, as_of, doubts, state })
}
