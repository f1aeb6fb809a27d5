//! Checking a sign-in: Kinfold finds the keys, and an ordinary JOSE library does the rest.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use jsonwebtoken::jwk::JwkSet;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use kinfold::{
    BACKUP_TOKEN_TYPE, Contact, IdentityId, JournalId, KeySet, LookUpOptions, LookedUp, SeatKey,
    TOKEN_TYPE,
};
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
    /// Which device has named which as leaving. A real server keeps these with the account too.
    named: Mutex<HashMap<IdentityId, HashSet<(SeatKey, SeatKey)>>>,
    /// The identity that has taken over the account of each backup key. That key signs in no more.
    linked: Mutex<HashMap<String, IdentityId>>,
}

#[derive(Deserialize)]
struct DraftClaims {
    iss: String,
    nonce: String,
}

#[derive(Deserialize)]
struct Claims {
    iss: IdentityId,
    nonce: String,
    /// The `kid` of a device whose removal the signer has asked for.
    leaving: Option<SeatKey>,
}

impl Door {
    pub fn new(audience: &str, relays: Vec<Contact>) -> Self {
        let (nonces, known, named, linked) = Default::default();
        Self {
            audience: audience.into(),
            options: LookUpOptions::new(relays),
            nonces,
            known,
            named,
            linked,
        }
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
        let Claims { iss, nonce, leaving } =
            jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        self.spend(&nonce)?;
        let (keys, objection) = self.key_set(journal, iss).await?;
        let signer = check(token, &keys.to_json(), iss, &self.audience)?;
        // This comes first, because an open removal is itself a reason to doubt the keys.
        if self.is_leaving(&keys, signer, leaving) {
            return Err("another device has asked for this one's removal".into());
        }
        objection.map_or(Ok(iss), |why| Err(format!("try again later: {why}").into()))
    }

    /// The account of someone with no identity yet: the public half of the backup key that signed `token`.
    pub fn sign_in_draft(&self, token: &str) -> Result<String> {
        let DraftClaims { iss, nonce } = check_draft(token, &self.audience)?;
        self.spend(&nonce)?;
        match self.linked.lock().contains_key(&iss) {
            true => Err("that account has an identity now, so sign in with a device".into()),
            false => Ok(iss),
        }
    }

    /// Gives a backup key's account to an identity, for good. Both tokens must have the same nonce.
    pub async fn link(&self, journal: JournalId, token: &str, draft: &str) -> Result<IdentityId> {
        let DraftClaims { iss, nonce } = check_draft(draft, &self.audience)?;
        if jsonwebtoken::dangerous::insecure_decode_claims::<Claims>(token)?.nonce != nonce {
            return Err("the two tokens have different nonces".into());
        }
        let identity = self.sign_in(journal, token).await?;
        match *self.linked.lock().entry(iss).or_insert(identity) == identity {
            true => Ok(identity),
            false => Err("that account belongs to another identity".into()),
        }
    }

    fn spend(&self, nonce: &str) -> Result<()> {
        let given = self.nonces.lock().remove(nonce).filter(|at| at.elapsed() < NONCE_LIFE);
        given.map(drop).ok_or_else(|| "that nonce is unknown, used or old".into())
    }

    /// Notes whom `signer` names as `leaving`. Says whether a device has named the signer, and has not been
    /// named by it in turn. So the owner is not locked out if a thief names her first.
    fn is_leaving(&self, set: &KeySet, signer: SeatKey, leaving: Option<SeatKey>) -> bool {
        let mut all = self.named.lock();
        let named = all.entry(set.identity).or_default();
        named.extend(leaving.map(|leaving| (signer, leaving)));
        let is_device = |kid: &SeatKey| set.keys.iter().any(|key| key.kid == *kid);
        named.retain(|(by, of)| is_device(by) && is_device(of));
        named.iter().any(|&(by, of)| of == signer && !named.contains(&(of, by)))
    }

    /// The newest keys, and any reason not to rely on them. It looks up at every sign-in, so a removal counts as
    /// soon as a mailbox has its commit.
    async fn key_set(
        &self,
        journal: JournalId,
        identity: IdentityId,
    ) -> Result<(KeySet, Option<String>)> {
        let earlier = self.known.lock().get(&identity).map(|it| it.state.clone());
        let found = kinfold::look_up(journal, identity, earlier.as_ref(), &self.options).await?;
        let mut known = self.known.lock();
        let latest = known.entry(identity).or_insert_with(|| found.clone());
        // Another sign-in may have got further meanwhile.
        if found.key_set.epoch > latest.key_set.epoch {
            *latest = found.clone();
        }
        let objection = found.objection(KEYS_AGE_MAX, UNIX_EPOCH.elapsed()?.as_secs());
        Ok((latest.key_set.clone(), objection))
    }
}

/// Checks a token against a JWK Set, and returns its `kid`. A party that is only served the set does just
/// this, and checks its own nonce.
pub fn check(token: &str, key_set: &str, identity: IdentityId, audience: &str) -> Result<SeatKey> {
    let header = jsonwebtoken::decode_header(token)?;
    if header.typ.as_deref() != Some(TOKEN_TYPE) {
        return Err("that is not a sign-in token".into());
    }
    let key_set: JwkSet = serde_json::from_str(key_set)?;
    let kid = header.kid.unwrap_or_default();
    let key = key_set.find(&kid).ok_or("no device has that key")?;
    let mut validation = Validation::new(Algorithm::EdDSA);
    // A phone's clock may be wrong, so the nonce takes the place of `exp`.
    validation.set_required_spec_claims(&["iss", "aud"]);
    validation.set_issuer(&[identity]);
    validation.set_audience(&[audience]);
    jsonwebtoken::decode::<Claims>(token, &DecodingKey::from_jwk(key)?, &validation)?;
    Ok(kid.parse()?)
}

/// Checks a token against the key that its own `iss` is.
fn check_draft(token: &str, audience: &str) -> Result<DraftClaims> {
    if jsonwebtoken::decode_header(token)?.typ.as_deref() != Some(BACKUP_TOKEN_TYPE) {
        return Err("that is not a backup key's token".into());
    }
    let DraftClaims { iss, nonce } = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
    let key: [u8; 32] = hex::FromHex::from_hex(iss)?;
    let mut validation = Validation::new(Algorithm::EdDSA);
    validation.set_required_spec_claims(&["iss", "aud"]);
    validation.set_audience(&[audience]);
    jsonwebtoken::decode::<DraftClaims>(token, &DecodingKey::from_ed_der(&key), &validation)?;
    // One key has one name, in whichever case its holder writes it.
    Ok(DraftClaims { iss: hex::encode(key), nonce })
}
