//! The core's only source of randomness.

use std::fmt;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng as _, SeedableRng};

/// A ChaCha20 stream. It is neither `Clone` nor `Serialize`, because a copy would repeat keys.
pub struct Rng(pub(super) ChaCha20Rng);

impl Rng {
    /// The stream of `seed`, which must be fresh entropy outside a simulation.
    pub fn new(seed: [u8; 32]) -> Self {
        Self(ChaCha20Rng::from_seed(seed))
    }

    /// The next `N` bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill_bytes(&mut bytes);
        bytes
    }

    /// Bytes that tell this stream from any other, and show nothing of it.
    pub(crate) fn name<const N: usize>(&self) -> [u8; N] {
        let mut beside = Self::new(self.0.get_seed());
        beside.0.set_stream(1);
        beside.bytes()
    }

    /// Any number.
    pub fn u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// A number below `bound`, or 0 if that is 0. The bias is under `bound` in 2^64.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.u64()) * u128::from(bound)) >> 64) as u64
    }
}

impl fmt::Debug for Rng {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rng").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_stream_is_that_of_rfc_8439() {
        assert_eq!(hex::encode(Rng::new([0; 32]).bytes::<8>()), "76b8e0ada0f13d90");
    }

    #[test]
    fn below_covers_its_range_and_no_more() {
        let mut rng = Rng::new([1; 32]);
        assert_eq!((0..200).map(|_| rng.below(5)).collect::<BTreeSet<_>>(), (0..5).collect());
        assert_eq!(rng.below(0), 0);
    }
}
