//! Secrets of single guardians that go into a data key, so that its dealer cannot make that key.
//!
//! A writer has the peppers of one quorum, and a reader those of another. So each ciphertext starts
//! with a header, from which any one of the writer's peppers gives the same **salt**: a bit for each
//! of those guardians, and then how the pad of each but the first differs from the first's.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::SigningSecret;
use super::bytes::Secret;
use crate::limits::HOLDERS_MAX;

const SALT_BYTES: usize = 16;
const BITS_BYTES: usize = size_of::<u16>();

pub(super) type Salt = Zeroizing<[u8; SALT_BYTES]>;

/// One link of a guardian's hash chain. It gives all earlier links, and no later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pepper(Secret);

/// The peppers that are known for one data key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Peppers {
    /// With how many of the first it encrypts: a quorum, or none.
    used: usize,
    /// A false one does not push out the true one.
    all: Vec<(usize, Pepper)>,
}

impl Pepper {
    /// The last link of the chain that `seat` has for `context`.
    pub fn last(seat: &SigningSecret, context: &[u8]) -> Self {
        let key = Zeroizing::new(blake3::derive_key(
            "kinfold 1 pepper",
            &*Zeroizing::new(seat.to_bytes()),
        ));
        Self(Secret(blake3::keyed_hash(&key, context).into()))
    }

    /// The link that is `steps` before this one.
    pub fn earlier(&self, steps: u64) -> Self {
        let mut link = self.0.clone();
        for _ in 0..steps {
            link.0 = blake3::keyed_hash(&link.0, b"earlier").into();
        }
        Self(link)
    }

    fn pad(&self) -> u128 {
        let mut pad = Salt::default();
        blake3::Hasher::new_keyed(&self.0.0).update(b"pad").finalize_xof().fill(&mut *pad);
        u128::from_le_bytes(*pad)
    }
}

impl Peppers {
    /// Peppers of distinct guardians, which only decrypt.
    pub fn new(all: impl IntoIterator<Item = (usize, Pepper)>) -> Self {
        let mut all = Vec::from_iter(all.into_iter().filter(|(index, _)| *index < HOLDERS_MAX));
        all.sort_by_key(|(index, _)| *index);
        all.dedup_by_key(|(index, _)| *index);
        Self { used: 0, all }
    }

    /// Lets them encrypt too, if they are a quorum's. With fewer, some quorum could not decrypt.
    pub fn for_writing(self, quorum: usize) -> Self {
        Self { used: if self.all.len() >= quorum { quorum } else { 0 }, ..self }
    }

    /// How much longer they make a ciphertext.
    pub fn overhead_bytes(quorum: usize) -> usize {
        BITS_BYTES + SALT_BYTES * quorum.saturating_sub(1)
    }

    /// Each with its guardian's index.
    pub fn all(&self) -> &[(usize, Pepper)] {
        &self.all
    }

    /// Takes in those of `others` that are new, and says whether there were any.
    pub fn add(&mut self, others: &Self) -> bool {
        let before = self.all.len();
        for (index, pepper) in &others.all {
            if !self.all.iter().any(|(held, it)| held == index && it.pad() == pepper.pad()) {
                self.all.push((*index, pepper.clone()));
            }
        }
        self.all.len() > before
    }

    /// The header and the salt with which to encrypt, if any.
    pub(super) fn header(&self) -> Option<(Vec<u8>, Salt)> {
        let used = self.all.get(..self.used)?;
        let ((_, first), others) = used.split_first()?;
        let (bits, salt) =
            (used.iter().fold(0u16, |bits, (index, _)| bits | 1 << index), first.pad());
        let differences = others.iter().flat_map(|(_, it)| (it.pad() ^ salt).to_le_bytes());
        let header = bits.to_le_bytes().into_iter().chain(differences).collect();
        Some((header, Zeroizing::new(salt.to_le_bytes())))
    }

    /// The salts that these give if `cipher` starts with a header, each with what follows that.
    pub(super) fn salts<'a>(&self, cipher: &'a [u8]) -> impl Iterator<Item = (Salt, &'a [u8])> {
        self.all.iter().filter_map(move |(index, pepper)| {
            let (bits, rest) = cipher.split_first_chunk::<BITS_BYTES>()?;
            let bits = u16::from_le_bytes(*bits);
            if bits >> HOLDERS_MAX != 0 || bits >> index & 1 == 0 {
                return None;
            }
            let (differences, rest) =
                rest.split_at_checked(SALT_BYTES * (bits.count_ones() as usize - 1))?;
            let before = (bits & ((1 << index) - 1)).count_ones() as usize;
            let difference = before.checked_sub(1).map(|it| differences.as_chunks().0[it]);
            let salt = pepper.pad() ^ difference.map_or(0, u128::from_le_bytes);
            Some((Zeroizing::new(salt.to_le_bytes()), rest))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{DataKey, Rng};

    /// A model check: each set of peppers that a writer may have, against each that a reader may.
    #[test]
    fn a_reader_needs_the_key_and_one_of_the_writers_peppers_so_any_quorum_will_do() {
        let mut rng = Rng::new([0; 32]);
        let (base, other) = (DataKey::generate(&mut rng), DataKey::generate(&mut rng));
        for (count, quorum) in [(5, 3), (6, 4), (7, 4), (7, 5), (9, 5), (9, 7)] {
            let all = Vec::from_iter(
                (0..count).map(|_| Pepper::last(&SigningSecret::generate(&mut rng), b"")),
            );
            let of = |set: u16| {
                Peppers::new(all.iter().cloned().enumerate().filter(|(it, _)| set >> it & 1 == 1))
            };
            let readers = Vec::from_iter((0..1 << count).map(|set| base.clone().with(of(set))));
            for set in 0..1u16 << count {
                let cipher =
                    base.clone().with(of(set).for_writing(quorum)).encrypt(b"aad", b"plain");
                if (set.count_ones() as usize) < quorum {
                    assert_eq!(cipher, base.encrypt(b"aad", b"plain"));
                    assert!(readers[(1 << count) - 1].decrypt(b"aad", &cipher).is_some());
                    continue;
                }
                let bytes = 5 + DataKey::OVERHEAD_BYTES + Peppers::overhead_bytes(quorum);
                assert_eq!(cipher.len(), bytes);
                assert_eq!(other.clone().with(of(set)).decrypt(b"aad", &cipher), None);
                let used = u16::from_le_bytes([cipher[0], cipher[1]]);
                for (held, reader) in (0u16..).zip(&readers) {
                    let opens = reader.decrypt(b"aad", &cipher).is_some_and(|it| it == b"plain");
                    assert_eq!(opens, held & used != 0, "{set:b} {held:b}");
                    assert!(opens || (held.count_ones() as usize) < quorum);
                }
            }
        }
    }

    #[test]
    fn a_cut_ciphertext_is_refused_and_a_false_pepper_hides_no_true_one() {
        let mut rng = Rng::new([0; 32]);
        let base = DataKey::generate(&mut rng);
        let mut drawn = || {
            Peppers::new(
                (0..3).map(|it| (it, Pepper::last(&SigningSecret::generate(&mut rng), b""))),
            )
        };
        let (sound, mut held) = (drawn().for_writing(3), drawn());
        let cipher = base.clone().with(sound.clone()).encrypt(b"", b"plain");
        assert_eq!(base.clone().with(held.clone()).decrypt(b"", &cipher), None);
        assert!(held.add(&sound) && !held.add(&sound));
        let key = base.with(held);
        assert_eq!(key.decrypt(b"", &cipher), Some(b"plain".to_vec()));
        assert!((0..cipher.len()).all(|length| key.decrypt(b"", &cipher[..length]).is_none()));
    }
}
