//! Ed25519's equation `sB = R + kA`, in half as many doublings (journal/cheaper-signatures.md).
//!
//! The curve has 8L points. Write `k` as a ratio `u / v` modulo 8L, with both below 2^128 and `v` odd. Such a `v` is
//! prime to 8L, so `vsB = vR + uA` holds exactly when the equation does, whatever the orders of `R` and `A`.
//! A ratio modulo L alone, or an even `v`, would accept signatures that the plain check refuses.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{EdwardsPoint, Scalar};

/// 8L.
const POINTS: Wide = Wide { high: 1 << 127, low: 8 * 0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed };

/// Euclid's algorithm needs 75 on average.
const STEPS_MAX: usize = 128;

/// Whether `r` is the canonical encoding of `sB - kA`, where `A` is `key`.
pub(super) fn holds(s: &Scalar, r: CompressedEdwardsY, k: &Scalar, key: EdwardsPoint) -> bool {
    let Some(Ratio { u, v, is_negative }) = Ratio::near(k).filter(|it| it.is(k)) else {
        return EdwardsPoint::vartime_double_scalar_mul_basepoint(k, &-key, s).compress() == r;
    };
    r.decompress_rfc8032().is_some_and(|r| {
        let (key, vs) = (if is_negative { key } else { -key }, Scalar::from(v) * s);
        EdwardsPoint::vartime_triple_scalar_mul_basepoint(&u.into(), &key, &v.into(), &-r, &vs)
            .is_identity()
    })
}

struct Ratio {
    u: u128,
    v: u128,
    is_negative: bool,
}

impl Ratio {
    /// Stops Euclid's algorithm halfway. For about one `k` in eight it finds no such ratio.
    fn near(k: &Scalar) -> Option<Self> {
        // Each is a `u` with its `v`. Their signs differ.
        let (mut larger, mut smaller, mut is_negative) = ((POINTS, 0u128), (Wide::of(k), 1), true);
        for _ in 0..STEPS_MAX {
            // Never more than the quotient, and seldom less.
            let times = match smaller.0.high {
                0 => 1,
                high => (larger.0.high / (high + 1)).max(1),
            };
            let v = larger.1.checked_add(times.checked_mul(smaller.1)?)?;
            larger = (larger.0.less(times, smaller.0), v);
            if larger.0.high == 0 && v % 2 == 1 {
                return Some(Self { u: larger.0.low, v, is_negative });
            }
            if larger.0 < smaller.0 {
                (larger, smaller, is_negative) = (smaller, larger, !is_negative);
            }
        }
        None
    }

    /// All that [`holds`] relies on, so a mistake in the search could cost only time.
    fn is(&self, k: &Scalar) -> bool {
        let (u, low_u) = match self.is_negative {
            true => (-Scalar::from(self.u), self.u.wrapping_neg()),
            false => (Scalar::from(self.u), self.u),
        };
        self.v % 2 == 1
            && Scalar::from(self.v) * k == u
            && self.v.wrapping_mul(Wide::of(k).low) % 8 == low_u % 8
    }
}

/// An integer of 256 bits.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Wide {
    high: u128,
    low: u128,
}

impl Wide {
    fn of(scalar: &Scalar) -> Self {
        let half = |index: usize| u128::from_le_bytes(scalar.as_bytes().as_chunks().0[index]);
        Self { high: half(1), low: half(0) }
    }

    /// `self - times * other`, which must not be negative.
    fn less(self, times: u128, other: Self) -> Self {
        let (product, carry) = times.carrying_mul(other.low, 0);
        let (low, borrow) = self.low.overflowing_sub(product);
        Self { high: self.high - times * other.high - carry - u128::from(borrow), low }
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use itertools::iproduct;

    use super::*;
    use crate::Hash;

    fn drawn(name: &'static str, number: usize) -> Scalar {
        Scalar::from_bytes_mod_order(Hash::of(name, &number).0)
    }

    /// Those with huge, tiny and many quotients, which no hash gives.
    fn odd_scalars() -> Vec<Scalar> {
        let powers = std::iter::successors(Some(Scalar::ONE), |it| Some(it + it)).take(256);
        let near = |it: Scalar| [it, it - Scalar::ONE, it + Scalar::ONE, -it, it.invert()];
        let fractions = (3..40u8).map(|it| Scalar::from(it).invert());
        powers.chain(fractions).chain([Scalar::from(u128::MAX)]).flat_map(near).collect()
    }

    #[test]
    fn most_scalars_have_a_ratio_and_each_that_is_found_is_right() {
        let is_found = |k: &Scalar| Ratio::near(k).inspect(|it| assert!(it.is(k))).is_some();
        let found = (0..10_000).map(|it| drawn("k", it)).filter(is_found).count();
        assert!((8_500..9_000).contains(&found), "{found}");
        assert!(odd_scalars().into_iter().filter(is_found).count() > 0);
    }

    #[test]
    fn a_ratio_must_hold_modulo_eight_and_modulo_l_and_be_odd() {
        let is = |k: Scalar, u, v, is_negative| Ratio { u, v, is_negative }.is(&k);
        assert!(is(Scalar::from(5u8), 15, 3, false));
        assert!(!is(Scalar::from(5u8), 23, 3, false));
        assert!(!is(Scalar::from(5u8), 10, 2, false));
        assert!(!is(-Scalar::from(5u8), 15, 3, true), "that is L - 5");
    }

    #[test]
    fn it_holds_only_if_the_parts_of_small_order_cancel() {
        let check = |number: usize, k: Scalar, of_key: usize, of_r: usize| {
            let (secret, nonce) = (drawn("secret", number), drawn("nonce", number));
            let key = EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[of_key];
            let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[of_r]).compress();
            let cancel = (of_r + usize::from(k.as_bytes()[0]) * of_key).is_multiple_of(8);
            let s = nonce + k * secret;
            assert_eq!(holds(&s, r, &k, key), cancel, "{k:?}, {of_key}, {of_r}");
            assert!(!holds(&(s + Scalar::ONE), r, &k, key));
        };
        for (number, of_key, of_r) in iproduct!(0..40, 0..8, 0..8) {
            check(number, drawn("k", number), of_key, of_r);
        }
        for (number, k) in odd_scalars().into_iter().enumerate() {
            let of_r = usize::from(k.as_bytes()[0].wrapping_neg());
            check(number, k, 1, of_r % 8);
            check(number, k, 1, (of_r + 4) % 8);
        }
    }
}
