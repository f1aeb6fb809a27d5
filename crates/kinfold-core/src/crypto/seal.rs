//! Sealing to one seat: HPKE (RFC 9180) in base mode, with X25519 and ChaCha20-Poly1305.
//!
//! Base mode does not say who sealed. A [`Sealed`] always travels inside a signed statement.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Rng;
use super::bytes::{Public, Secret};

const INFO: &[u8] = b"kinfold 1 seal";

/// The X25519 key to which secrets for one seat are sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SealKey(Public<32>);

/// Bytes that only the holder of one secret can open.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sealed {
    ephemeral: Public<32>,
    #[serde(
        serialize_with = "serdect::slice::serialize_hex_lower_or_bin",
        deserialize_with = "serdect::slice::deserialize_hex_or_bin_vec"
    )]
    cipher: Vec<u8>,
}

/// The secret half of a [`SealKey`].
#[derive(Clone)]
pub(super) struct SealSecret {
    secret: <X25519 as Kem>::PrivateKey,
    public: SealKey,
}

impl SealKey {
    /// Seals `plain`, bound to `context`. Returns `None` for a key of small order.
    pub fn seal(&self, rng: &mut Rng, context: &[u8], plain: &[u8]) -> Option<Sealed> {
        let key = Deserializable::from_bytes(&self.0.0).ok()?;
        let (ephemeral, cipher) = hpke::single_shot_seal_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            X25519,
        >(&OpModeS::Base, &key, INFO, plain, context, &mut rng.0)
        .ok()?;
        Some(Sealed { ephemeral: Public(ephemeral.to_bytes().into()), cipher })
    }
}

impl SealSecret {
    pub fn derive(seed: &Secret) -> Self {
        let material = Secret(blake3::derive_key("kinfold 1 seal key", &seed.0));
        let (secret, public) = X25519::derive_keypair(&material.0);
        Self { secret, public: SealKey(Public(public.to_bytes().into())) }
    }

    pub fn public(&self) -> SealKey {
        self.public
    }

    pub fn open(&self, context: &[u8], sealed: &Sealed) -> Option<Zeroizing<Vec<u8>>> {
        let ephemeral = Deserializable::from_bytes(&sealed.ephemeral.0).ok()?;
        let plain = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeR::Base,
            &self.secret,
            &ephemeral,
            INFO,
            &sealed.cipher,
            context,
        );
        plain.ok().map(Zeroizing::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::SigningSecret;

    #[test]
    fn only_the_recipient_opens_and_only_in_the_same_context() {
        let rng = &mut Rng::new([0; 32]);
        let (secret, other) = (SigningSecret::generate(rng), SigningSecret::generate(rng));
        let sealed = secret.seal_key().seal(rng, b"context", b"share").unwrap();
        assert_eq!(*secret.open(b"context", &sealed).unwrap(), b"share");
        assert!(secret.open(b"another", &sealed).is_none());
        assert!(other.open(b"context", &sealed).is_none());
        for length in 0..sealed.cipher.len() {
            let cut = Sealed { cipher: sealed.cipher[..length].to_vec(), ..sealed };
            assert!(secret.open(b"context", &cut).is_none());
        }
    }

    #[test]
    fn nothing_is_sealed_to_a_key_of_small_order() {
        assert_eq!(SealKey(Public([0; 32])).seal(&mut Rng::new([0; 32]), b"", b"share"), None);
    }
}
