//! A listener's X25519 and a relay's signature in s2n-bignum's assembly, which takes half the time
//! (journal/cheaper-signatures.md). Both give the same bytes as the portable code, which other CPUs and phones use.

use std::sync::Arc;

use graviola::key_agreement::x25519::{PrivateKey, PublicKey};
use graviola::signing::eddsa::Ed25519SigningKey;
use kinfold_core::PeerKey;
use kinfold_core::crypto::SigningSecret;
use rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

use super::Credentials;

/// Graviola panics on a CPU that lacks any of these.
fn is_supported() -> bool {
    is_x86_feature_detected!("adx")
        && is_x86_feature_detected!("aes")
        && is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("pclmulqdq")
}

pub(super) fn exchange() -> Option<&'static dyn SupportedKxGroup> {
    is_supported().then_some(&X25519)
}

pub(super) fn credentials(secret: &SigningSecret) -> Option<Credentials> {
    let seed = is_supported().then(|| Zeroizing::new(secret.to_bytes()))?;
    let key = Ed25519SigningKey::from_bytes(&*seed).ok()?;
    Some(Credentials::signed_by(PeerKey(secret.public()), Arc::new(move |it| key.sign(it))))
}

#[derive(Debug)]
struct X25519;

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let secret = PrivateKey::new_random().map_err(|_| Error::FailedToGetRandomBytes)?;
        Ok(Box::new(Exchange { public: secret.public_key().as_bytes(), secret }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

/// Each handshake has its own.
struct Exchange {
    secret: PrivateKey,
    public: [u8; 32],
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        let shared = PublicKey::try_from_slice(peer).and_then(|it| self.secret.diffie_hellman(&it));
        Ok(shared.map_err(|_| PeerMisbehaved::InvalidKeyShare)?.0[..].into())
    }

    fn pub_key(&self) -> &[u8] {
        &self.public
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use rustls::SignatureScheme;
    use rustls::crypto::ring::kx_group;

    use super::*;

    fn exchanges() -> [&'static dyn SupportedKxGroup; 2] {
        [exchange().unwrap_or(kx_group::X25519), kx_group::X25519]
    }

    #[test]
    fn it_agrees_on_a_new_secret_each_time_with_the_portable_code() {
        let secrets = (0..100).map(|round| {
            let [ours, theirs] = exchanges().map(|it| it.start().unwrap());
            let (to_them, mut to_us) = (ours.pub_key().to_vec(), theirs.pub_key().to_vec());
            // RFC 7748 has the last bit ignored.
            to_us[31] |= (round % 2) << 7;
            let shared = ours.complete(&to_us).unwrap();
            assert_eq!(shared.secret_bytes(), theirs.complete(&to_them).unwrap().secret_bytes());
            to_them
        });
        assert_eq!(std::collections::BTreeSet::from_iter(secrets).len(), 100);
    }

    #[test]
    fn a_share_of_small_order_or_another_length_is_refused() {
        let share = |first, middle, last| [&[first][..], &[middle; 30], &[last]].concat();
        // 0, 1 and -1, and the first two again past the modulus.
        let small = [0xec, 0xed, 0xee].map(|first| share(first, 0xff, 0x7f));
        let others = [share(0, 0, 0), share(1, 0, 0), vec![], vec![9; 31], vec![9; 33]];
        for (share, group) in itertools::iproduct!(small.iter().chain(&others), exchanges()) {
            let refusal = group.start().unwrap().complete(share).err();
            assert_eq!(refusal, Some(PeerMisbehaved::InvalidKeyShare.into()), "{share:?}");
        }
    }

    #[test]
    fn it_signs_as_the_portable_code_does() {
        for byte in 0..=u8::MAX {
            let secret = SigningSecret::from_bytes([byte; 32]);
            let key = &crate::net::relay_credentials(&secret).signer.key;
            let signer = key.choose_scheme(&[SignatureScheme::ED25519]).unwrap();
            let handshake = vec![byte; 33 + usize::from(byte)];
            assert_eq!(signer.sign(&handshake).unwrap(), secret.sign_text(&handshake));
        }
    }
}
