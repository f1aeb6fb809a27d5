//! Ed25519 keys for seats and peers.

use std::fmt;
use std::sync::{LazyLock, Mutex, OnceLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signer, SigningKey, Verifier, VerifyingKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bytes::{Public, Secret};
use super::seal::SealSecret;
use super::{Rng, SealKey, Sealed};
use crate::Hash;

/// The canonical bytes of each point of small order.
static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

/// The keys that were last used in a check, each in the place that its first bytes name. Decoding
/// one is a sixth of a check. They take 200 KiB.
static DECODED: [Mutex<Option<VerifyingKey>>; 1024] = [const { Mutex::new(None) }; _];

/// The secret of one seat or peer. It signs, and opens what is sealed to it.
///
/// A vault holds one for each journal and a wake uses few, so keys are expanded on first use.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SigningSecret {
    seed: Secret,
    #[serde(skip)]
    signing: OnceLock<Box<SigningKey>>,
    #[serde(skip)]
    sealing: OnceLock<Box<SealSecret>>,
}

/// An Ed25519 signature on a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature(Public<64>);

impl SigningSecret {
    /// A new secret.
    pub fn generate(rng: &mut Rng) -> Self {
        Self::from_bytes(rng.bytes())
    }

    /// The secret with this RFC 8032 seed.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self { seed: Secret(seed), signing: OnceLock::new(), sealing: OnceLock::new() }
    }

    /// The RFC 8032 seed. The caller must erase its copy.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.seed.0
    }

    /// The Ed25519 public key.
    pub fn public(&self) -> [u8; 32] {
        self.signing().verifying_key().to_bytes()
    }

    /// Signs `digest`, which must cover the kind of statement and its identity.
    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(Public(self.signing().sign(&digest.0).to_bytes()))
    }

    /// Signs a token or a TLS handshake. Those are longer than a digest, so no such signature is valid
    /// for anything in the protocol.
    pub fn sign_text(&self, text: &[u8]) -> [u8; 64] {
        assert!(text.len() > size_of::<Hash>(), "the text could pass for a digest");
        self.signing().sign(text).to_bytes()
    }

    /// The key to which others seal. It comes from the same seed, but is a separate key.
    pub fn seal_key(&self) -> SealKey {
        self.sealing().public()
    }

    /// Opens what was sealed to [`Self::seal_key`] under the same `context`.
    pub fn open(&self, context: &[u8], sealed: &Sealed) -> Option<Zeroizing<Vec<u8>>> {
        self.sealing().open(context, sealed)
    }

    fn signing(&self) -> &SigningKey {
        self.signing.get_or_init(|| Box::new(SigningKey::from_bytes(&self.seed.0)))
    }

    fn sealing(&self) -> &SealSecret {
        self.sealing.get_or_init(|| Box::new(SealSecret::derive(&self.seed)))
    }
}

impl fmt::Debug for SigningSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SigningSecret").field(&self.seed).finish()
    }
}

impl Signature {
    /// A placeholder that is valid under no key.
    pub const NONE: Self = Self(Public([0; 64]));

    /// Whether `key` signed `digest`. The check is strict, so all replicas give the same answer.
    ///
    /// It gives that of `verify_strict`, which spends a tenth of its time on decoding R to find its
    /// order. The equation holds only for R's canonical bytes, so those can be compared instead.
    #[must_use]
    pub fn verify(&self, key: &[u8; 32], digest: &Hash) -> bool {
        is_signed(key, &digest.0, &self.0.0)
    }
}

/// The check of [`Signature::verify`], for a message of any length, such as a TLS handshake's.
#[must_use]
pub fn is_signed(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(signature);
    is_well_formed(&signature)
        && decoded(key).is_some_and(|key| key.verify(message, &signature).is_ok())
}

/// The key with these bytes, unless it is no point or has a small order.
fn decoded(bytes: &[u8; 32]) -> Option<VerifyingKey> {
    let decode = || VerifyingKey::from_bytes(bytes).ok().filter(|key| !key.is_weak());
    let place = usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) % DECODED.len();
    let Ok(mut kept) = DECODED[place].try_lock() else { return decode() };
    if kept.is_none_or(|key| key.as_bytes() != bytes) {
        *kept = decode();
    }
    *kept
}

/// Whether R has a large order, and S is below the group's. ed25519-dalek checks S too, but any crate
/// in an app can turn that off with the feature `legacy_compatibility`.
fn is_well_formed(signature: &ed25519_dalek::Signature) -> bool {
    !SMALL_ORDER.contains(signature.r_bytes())
        && Scalar::from_canonical_bytes(*signature.s_bytes()).is_some().into()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use ring::digest::{SHA512, digest};

    use super::*;
    use crate::ids::{decode, encode};

    #[test]
    fn a_signature_binds_key_and_digest() {
        let [secret, other] = [1, 2].map(|byte| SigningSecret::from_bytes([byte; 32]));
        let signature = secret.sign(&Hash([1; 32]));
        assert!(signature.verify(&secret.public(), &Hash([1; 32])));
        assert!(!signature.verify(&secret.public(), &Hash([2; 32])));
        assert!(!signature.verify(&other.public(), &Hash([1; 32])));
        assert!(!Signature::NONE.verify(&secret.public(), &Hash([1; 32])));
    }

    #[test]
    fn keys_that_share_a_place_do_not_stand_in_for_each_other() {
        let secret = |number: u32| SigningSecret::from_bytes(Hash::of("seed", &number).0);
        let place = |it: &SigningSecret| (it.public()[0], it.public()[1] % 4);
        let one = secret(0);
        let other = (1..).map(secret).find(|it| place(it) == place(&one)).unwrap();
        let signature = one.sign(&Hash::default());
        for (key, is_signer) in [(&one, true), (&other, false), (&one, true)] {
            assert_eq!(signature.verify(&key.public(), &Hash::default()), is_signer);
        }
    }

    #[test]
    fn a_key_of_small_order_signs_nothing() {
        // Under the lax equation, this signature is valid for the neutral key on every message.
        let (mut key, mut signature) = ([0; 32], [0; 64]);
        (key[0], signature[0]) = (1, 1);
        assert!(!Signature(Public(signature)).verify(&key, &Hash::default()));
        assert!(!Signature::NONE.verify(&[0; 32], &Hash::default()));
    }

    #[test]
    fn a_signature_whose_r_has_small_order_is_refused() {
        // With a key of mixed order, the lax equation holds for each such R on some messages.
        let secret = Scalar::from(7u8);
        let key = VerifyingKey::from(EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[1]);
        for r in *SMALL_ORDER {
            let mut signed = (0..=u8::MAX).map(|byte| {
                let hash = digest(&SHA512, &[r, key.to_bytes(), [byte; 32]].concat());
                let challenge =
                    Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
                let s = (challenge * secret).to_bytes();
                ([byte; 32], ed25519_dalek::Signature::from_components(r, s))
            });
            let (message, lax) = signed.find(|(m, lax)| key.verify(m, lax).is_ok()).unwrap();
            assert!(key.verify_strict(&message, &lax).is_err());
            assert!(!Signature(Public(lax.to_bytes())).verify(key.as_bytes(), &Hash(message)));
        }
    }

    #[test]
    fn a_signature_whose_s_is_not_reduced_is_refused_whatever_the_librarys_features() {
        let secret = SigningSecret::from_bytes([1; 32]);
        let mut bytes = secret.sign(&Hash([1; 32])).0.0;
        assert!(is_well_formed(&bytes.into()));
        // Adds the group's order, which is one more than the scalar -1.
        let mut carry = 1;
        for (byte, order) in bytes[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(order) + u16::from(carry)).to_le_bytes();
        }
        assert!(!is_well_formed(&bytes.into()));
        assert!(!is_signed(&secret.public(), &[1; 32], &bytes));
    }

    #[test]
    fn a_secret_is_stored_as_its_seed_and_expanded_on_use() {
        let secret = SigningSecret::from_bytes([7; 32]);
        let public = (secret.public(), secret.seal_key());
        let stored = encode(&secret);
        assert_eq!(stored[1..], [7; 32]);
        let loaded: SigningSecret = decode(&stored).unwrap();
        assert!(loaded.signing.get().is_none() && loaded.sealing.get().is_none());
        assert_eq!((loaded.public(), loaded.seal_key()), public);
        assert_eq!(format!("{loaded:?}"), "SigningSecret(<secret>)");
    }
}
