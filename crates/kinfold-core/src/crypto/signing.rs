//! Ed25519 keys for seats and peers.

use std::fmt;
use std::sync::{LazyLock, Mutex, OnceLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use ring::digest::{Context, SHA512};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bytes::{Public, Secret};
use super::seal::SealSecret;
use super::{Rng, SealKey, Sealed, equation};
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
    /// That is the answer of ed25519-dalek's `verify_strict`, which is slower.
    #[must_use]
    pub fn verify(&self, key: &[u8; 32], digest: &Hash) -> bool {
        is_signed(key, &digest.0, &self.0.0)
    }
}

/// The check of [`Signature::verify`], for a message of any length, such as a TLS handshake's.
#[must_use]
pub fn is_signed(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(signature);
    let (r, s) = (*signature.r_bytes(), Scalar::from_canonical_bytes(*signature.s_bytes()));
    // The equation holds only for R's canonical bytes, so those tell whether its order is small.
    let Some(s) = s.into_option().filter(|_| !SMALL_ORDER.contains(&r)) else { return false };
    decoded(key).is_some_and(|point| {
        equation::holds(&s, CompressedEdwardsY(r), &challenge(&r, key, message), point.into())
    })
}

/// What RFC 8032 calls `k`.
fn challenge(r: &[u8; 32], key: &[u8; 32], message: &[u8]) -> Scalar {
    let (mut hash, mut bytes) = (Context::new(&SHA512), [0; 64]);
    [r, key, message].into_iter().for_each(|part| hash.update(part));
    bytes.copy_from_slice(hash.finish().as_ref());
    Scalar::from_bytes_mod_order_wide(&bytes)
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

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use ed25519_dalek::Verifier;
    use itertools::iproduct;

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
                let s = (challenge(&r, key.as_bytes(), &[byte; 32]) * secret).to_bytes();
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
        assert!(is_signed(&secret.public(), &[1; 32], &bytes));
        // Adds the group's order, which is one more than the scalar -1.
        let mut carry = 1;
        for (byte, order) in bytes[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(order) + u16::from(carry)).to_le_bytes();
        }
        assert!(!is_signed(&secret.public(), &[1; 32], &bytes));
    }

    /// Asserts that the library's own check agrees.
    fn agreed(key: [u8; 32], message: &[u8], (r, s): ([u8; 32], [u8; 32])) -> bool {
        let signature = ed25519_dalek::Signature::from_components(r, s);
        let strict =
            VerifyingKey::from_bytes(&key).and_then(|it| it.verify_strict(message, &signature));
        assert_eq!(
            is_signed(&key, message, &signature.to_bytes()),
            strict.is_ok(),
            "{key:?} {signature}"
        );
        strict.is_ok()
    }

    #[test]
    fn no_flipped_bit_passes() {
        for bit in 0..128 * 8 {
            let secret = SigningSecret::from_bytes(Hash::of("seed", &bit).0);
            let digest = Hash::of("message", &bit);
            let mut bytes = [&secret.public()[..], &digest.0, &secret.sign(&digest).0.0].concat();
            for is_genuine in [true, false] {
                let &[key, message, r, s] = bytes.as_chunks().0 else { unreachable!() };
                assert_eq!(agreed(key, &message, (r, s)), is_genuine);
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn points_of_every_order_in_every_encoding_get_the_strict_answer() {
        // Each point's logarithm and bytes: of small and mixed order, with either sign, and with y past the modulus.
        let points = iproduct!([0u8, 7], EIGHT_TORSION, [0, 0x80]).map(|(log, small, sign)| {
            let mut bytes = (EdwardsPoint::mul_base(&log.into()) + small).compress().0;
            bytes[31] ^= sign;
            (Scalar::from(log), bytes)
        });
        let unreduced = iproduct!(0xed..=0xf1, [0x7f, 0xff]).map(|ends| {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = ends;
            (Scalar::ZERO, bytes)
        });
        let points = Vec::from_iter(points.chain(unreduced));
        let signed =
            iproduct!(&points, &points, 0..8).filter(|((secret, key), (nonce, r), byte)| {
                let s = nonce + challenge(r, key, &[*byte]) * secret;
                agreed(*key, &[*byte], (*r, s.to_bytes()))
            });
        // About one in eight of the 512 whose key and R both have a large order and the right sign.
        assert!((40..90).contains(&signed.count()));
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
