//! Encryption of the owner's keys and values.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bytes::Secret;
use super::pepper::Salt;
use super::{Peppers, Rng};

const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;

/// A ChaCha20-Poly1305 key with synthetic nonces.
///
/// The nonce is a keyed hash of the whole input, so a phone that is put back from a snapshot cannot
/// use one nonce for two messages. In return, equal inputs give equal ciphertexts: put the
/// message's place in `aad` to hide repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Secret", into = "Secret")]
pub struct DataKey {
    root: Secret,
    cipher: Secret,
    nonce: Secret,
    /// They are neither encoded nor compared with the key.
    pub peppers: Peppers,
}

impl DataKey {
    /// How much longer a ciphertext is than its plaintext, without peppers.
    pub const OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

    /// A new key.
    pub fn generate(rng: &mut Rng) -> Self {
        Secret(rng.bytes()).into()
    }

    /// The key for `domain` that follows from secret `material`.
    pub fn derive(domain: &'static str, material: &[u8]) -> Self {
        Secret(blake3::derive_key(domain, material)).into()
    }

    /// The same key with `peppers`.
    pub fn with(self, peppers: Peppers) -> Self {
        Self { peppers, ..self }
    }

    /// Returns the peppers' header if any, the nonce, the ciphertext and the tag. `aad` is
    /// authenticated but not included.
    pub fn encrypt(&self, aad: &[u8], plain: &[u8]) -> Vec<u8> {
        match self.peppers.header() {
            Some((header, salt)) => [header, self.salted(&salt).seal(aad, plain)].concat(),
            None => self.seal(aad, plain),
        }
    }

    /// Returns the plaintext, unless the key, `aad` or any byte differs, or it has none of the
    /// writer's peppers.
    pub fn decrypt(&self, aad: &[u8], cipher: &[u8]) -> Option<Vec<u8>> {
        let mut salts = self.peppers.salts(cipher);
        let salted = salts.find_map(|(salt, rest)| self.salted(&salt).open(aad, rest));
        salted.or_else(|| self.open(aad, cipher))
    }

    fn salted(&self, salt: &Salt) -> Self {
        let material = Zeroizing::new([&self.root.0[..], &salt[..]].concat());
        Self::derive("kinfold 1 salted key", &material)
    }

    fn seal(&self, aad: &[u8], plain: &[u8]) -> Vec<u8> {
        let mut nonce = [0; NONCE_BYTES];
        let mut hasher = blake3::Hasher::new_keyed(&self.nonce.0);
        // The plaintext goes first, where BLAKE3 can hash its chunks in parallel.
        hasher.update(plain).update(aad).update(&(aad.len() as u64).to_le_bytes());
        hasher.finalize_xof().fill(&mut nonce);

        let mut out = Vec::with_capacity(plain.len() + Self::OVERHEAD_BYTES);
        out.extend_from_slice(&nonce);
        out.extend_from_slice(plain);
        let (nonce, body) = (Nonce::assume_unique_for_key(nonce), &mut out[NONCE_BYTES..]);
        let tag = self.aead().seal_in_place_separate_tag(nonce, Aad::from(aad), body);
        out.extend_from_slice(tag.expect("a message is shorter than 256 GiB").as_ref());
        out
    }

    fn open(&self, aad: &[u8], cipher: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = cipher.split_first_chunk::<NONCE_BYTES>()?;
        let (nonce, mut plain) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        let length = self.aead().open_in_place(nonce, Aad::from(aad), &mut plain).ok()?.len();
        plain.truncate(length);
        Some(plain)
    }

    /// ring does not wipe its copy of a key, so that copy stays on the stack and is not kept.
    fn aead(&self) -> LessSafeKey {
        LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &self.cipher.0).expect("a key has 32 bytes"),
        )
    }
}

impl PartialEq for DataKey {
    /// BLAKE3's hashes compare in constant time.
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from(self.root.0) == other.root.0
    }
}

impl Eq for DataKey {}

impl From<Secret> for DataKey {
    fn from(root: Secret) -> Self {
        let hasher = || Zeroizing::new(blake3::Hasher::new_keyed(&root.0));
        let subkey = |name: &[u8]| Secret(hasher().update(name).finalize().into());
        Self {
            cipher: subkey(b"cipher"),
            nonce: subkey(b"nonce"),
            root,
            peppers: Peppers::default(),
        }
    }
}

impl From<DataKey> for Secret {
    fn from(key: DataKey) -> Self {
        key.root
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{decode, encode};

    #[test]
    fn a_stored_key_decrypts_any_length() {
        let key = DataKey::generate(&mut Rng::new([0; 32]));
        let loaded: DataKey = decode(&encode(&key)).unwrap();
        for length in [0, 1, 256, 65_536] {
            let cipher = key.encrypt(b"aad", &vec![7; length]);
            assert_eq!(cipher.len(), length + DataKey::OVERHEAD_BYTES);
            assert_eq!(loaded.decrypt(b"aad", &cipher), Some(vec![7; length]));
        }
    }

    #[test]
    fn any_change_is_refused() {
        let key = DataKey::derive("one", b"material");
        let cipher = key.encrypt(b"aad", b"plain");
        assert_eq!(key.decrypt(b"other", &cipher), None);
        assert_eq!(DataKey::derive("two", b"material").decrypt(b"aad", &cipher), None);
        for index in 0..cipher.len() {
            let mut changed = cipher.clone();
            changed[index] ^= 1;
            assert_eq!(key.decrypt(b"aad", &changed), None);
            assert_eq!(key.decrypt(b"aad", &cipher[..index]), None);
        }
    }

    #[test]
    fn different_inputs_get_different_nonces() {
        let key = DataKey::derive("one", b"material");
        let inputs = [("", "ab"), ("b", "a"), ("ab", ""), ("a", "b"), ("a", "c"), ("c", "b")];
        let nonces = inputs.map(|(aad, plain)| {
            key.encrypt(aad.as_bytes(), plain.as_bytes())[..NONCE_BYTES].to_vec()
        });
        assert_eq!(std::collections::BTreeSet::from(nonces).len(), inputs.len());
    }
}
