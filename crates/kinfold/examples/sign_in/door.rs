//! Checking a sign-in: Kinfold finds the keys, and an ordinary JOSE library does the rest.

use std::collections::HashMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use jsonwebtoken::jwk::JwkSet;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use kinfold::{Contact, IdentityId, JournalId, LookUpOptions, LookedUp, TOKEN_TYPE};
use parking_lot::Mutex;
use serde::Deserialize;

pub type Result<T, E = Box<dyn std::error::Error + Send + Sync>> = std::result::Result<T, E>;

const NONCE_LIFE: Duration = Duration::from_secs(120);
/// The longest for which a removed device can still sign in, if its removal is hidden from every relay. Guardians
/// that wake daily keep `as_of` under two days old, so a shorter age would turn their wards away.
const KEYS_AGE_MAX: Duration = Duration::from_secs(3 * 24 * 3600);
const NONCES_MAX: usize = 10_000;

pub struct Door {
    audience: String,
    options: LookUpOptions,
    /// Those that are given out and not yet used.
    nonces: Mutex<HashMap<String, Instant>>,
    /// The latest look-up of each identity. A real server keeps its `state` with the account.
    known: Mutex<HashMap<IdentityId, LookedUp>>,
}

#[derive(Deserialize)]
struct Claims {
    iss: IdentityId,
    nonce: String,
}

impl Door {
    pub fn new(audience: &str, relays: Vec<Contact>) -> Self {
        let (nonces, known) = Default::default();
        Self { audience: audience.into(), options: LookUpOptions::new(relays), nonces, known }
    }

    /// A nonce, which is good for one sign-in.
    pub fn nonce(&self) -> Result<String> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).map_err(|error| error.to_string())?;
        let mut nonces = self.nonces.lock();
        nonces.retain(|_, given| given.elapsed() < NONCE_LIFE);
        if nonces.len() >= NONCES_MAX {
            return Err("too many sign-ins are under way".into());
        }
        nonces.insert(hex::encode(bytes), Instant::now());
        Ok(hex::encode(bytes))
    }

    /// The identity that `token` proves. The app sends its journal's id beside it.
    pub async fn sign_in(&self, journal: JournalId, token: &str) -> Result<IdentityId> {
        // These say only whose keys to look up, until `check` has passed.
        let Claims { iss, nonce } = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        let given = self.nonces.lock().remove(&nonce);
        given.filter(|at| at.elapsed() < NONCE_LIFE).ok_or("that nonce is unknown, used or old")?;
        check(token, &self.key_set(journal, iss).await?, iss, &self.audience)?;
        Ok(iss)
    }

    /// Looks up at every sign-in, so a removal counts as soon as a mailbox has its commit.
    async fn key_set(&self, journal: JournalId, identity: IdentityId) -> Result<String> {
        let earlier = self.known.lock().get(&identity).map(|it| it.state.clone());
        let found = kinfold::look_up(journal, identity, earlier.as_ref(), &self.options).await?;
        let mut known = self.known.lock();
        let latest = known.entry(identity).or_insert_with(|| found.clone());
        // Another sign-in may have got further meanwhile.
        if found.key_set.epoch > latest.key_set.epoch {
            *latest = found.clone();
        }
        match found.objection(KEYS_AGE_MAX, UNIX_EPOCH.elapsed()?.as_secs()) {
            None => Ok(latest.key_set.to_json()),
            Some(why) => Err(format!("try again later: {why}").into()),
        }
    }
}

/// Checks a token against a JWK Set. A party that is only served the set does just this, and checks
/// its own nonce.
pub fn check(token: &str, key_set: &str, identity: IdentityId, audience: &str) -> Result<()> {
    let header = jsonwebtoken::decode_header(token)?;
    if header.typ.as_deref() != Some(TOKEN_TYPE) {
        return Err("that is not a sign-in token".into());
    }
    let key_set: JwkSet = serde_json::from_str(key_set)?;
    let key = header.kid.and_then(|kid| key_set.find(&kid)).ok_or("no device has that key")?;
    let mut validation = Validation::new(Algorithm::EdDSA);
    // A phone's clock may be wrong, so the nonce takes the place of `exp`.
    validation.set_required_spec_claims(&["iss", "aud"]);
    validation.set_issuer(&[identity]);
    validation.set_audience(&[audience]);
    jsonwebtoken::decode::<Claims>(token, &DecodingKey::from_jwk(key)?, &validation)?;
    Ok(())
}
