//! Eight numbers modulo 2²⁵⁵ − 19, one in each element of five vectors. Nothing here is secret.

use std::arch::x86_64::{
    __m512i, __mmask8, _mm_cvtsi128_si64, _mm512_add_epi64 as add, _mm512_and_si512 as and,
    _mm512_castsi512_si128, _mm512_madd52hi_epu64 as add_high, _mm512_madd52lo_epu64 as add_low,
    _mm512_mask_mov_epi64, _mm512_maskz_compress_epi64, _mm512_mullo_epi64 as multiply,
    _mm512_set1_epi64 as splat, _mm512_setr_epi64, _mm512_slli_epi64 as shift_up,
    _mm512_srli_epi64 as shift_down, _mm512_sub_epi64 as subtract,
};
use std::array::from_fn;

use crate::WIDTH;

const LIMB_BITS: u32 = 51;
const LIMB: i64 = (1 << LIMB_BITS) - 1;
const MODULUS: [i64; 5] = [LIMB - 18, LIMB, LIMB, LIMB, LIMB];
/// Each two limbs.
const PAIRS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

/// Each limb is below 2⁵¹ + 2¹⁸, since every operation ends in [`carried`](Self::carried). The
/// multiplier reads only 52 bits.
#[derive(Clone, Copy)]
pub struct Numbers([__m512i; 5]);

impl Numbers {
    /// The top bit of each is ignored.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_bytes(bytes: &[[u8; 32]; WIDTH]) -> Self {
        Self(from_fn(|limb| {
            let bit = limb * LIMB_BITS as usize;
            let start = (bit / 8).min(24);
            let word = |bytes: &[u8; 32]| u64::from_le_bytes(from_fn(|at| bytes[start + at]));
            let [a, b, c, d, e, f, g, h] =
                from_fn(|element| (word(&bytes[element]) >> (bit - 8 * start)) as i64 & LIMB);
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    /// Each as its least residue.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_bytes(self) -> [[u8; 32]; WIDTH] {
        // A number is below twice the modulus, and has reached it if 19 more overflow 255 bits.
        let excess =
            self.0.iter().fold(splat(19), |it, limb| shift_down::<LIMB_BITS>(add(it, *limb)));
        let mut carry = add_low(splat(0), excess, splat(19));
        let mut bytes = [[0; 32]; WIDTH];
        for (index, limb) in self.0.into_iter().enumerate() {
            let (sum, bit) = (add(limb, carry), index * LIMB_BITS as usize);
            carry = shift_down::<LIMB_BITS>(sum);
            for (element, bytes) in bytes.iter_mut().enumerate() {
                let first = _mm512_castsi512_si128(_mm512_maskz_compress_epi64(1 << element, sum));
                let word = (_mm_cvtsi128_si64(first) & LIMB) << (bit % 8);
                bytes[bit / 8..]
                    .iter_mut()
                    .zip(word.to_le_bytes())
                    .for_each(|(it, new)| *it |= new);
            }
        }
        bytes
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn small(number: u32) -> Self {
        Self([splat(number.into()), splat(0), splat(0), splat(0), splat(0)])
    }

    /// These, but for `others` in the elements of `mask`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn or_in(mut self, mask: __mmask8, others: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(others.0) {
            *limb = _mm512_mask_mov_epi64(*limb, mask, other);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn plus(mut self, others: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(others.0) {
            *limb = add(*limb, other);
        }
        Self::carried(self.0)
    }

    /// Twice the modulus keeps each limb above zero.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn minus(mut self, others: Self) -> Self {
        for (index, limb) in self.0.iter_mut().enumerate() {
            *limb = subtract(add(*limb, splat(2 * MODULUS[index])), others.0[index]);
        }
        Self::carried(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negated(self) -> Self {
        Self::small(0).minus(self)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn times(self, others: Self) -> Self {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = add_low(low[i + j], self.0[i], others.0[j]);
                high[i + j + 1] = add_high(high[i + j + 1], self.0[i], others.0[j]);
            }
        }
        // A product's high half begins at bit 52, so it counts twice in the next limb.
        Self::folded(low, high)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn squared(self) -> Self {
        let (Self(limbs), mut once, mut twice) = (self, [splat(0); 10], [splat(0); 10]);
        for (i, j) in PAIRS {
            twice[i + j + 1] = add_high(twice[i + j + 1], limbs[i], limbs[j]);
        }
        for column in &mut twice {
            *column = shift_up::<1>(*column);
        }
        for (i, j) in PAIRS {
            twice[i + j] = add_low(twice[i + j], limbs[i], limbs[j]);
        }
        for i in 0..5 {
            once[2 * i] = add_low(once[2 * i], limbs[i], limbs[i]);
            twice[2 * i + 1] = add_high(twice[2 * i + 1], limbs[i], limbs[i]);
        }
        Self::folded(once, twice)
    }

    /// Each to the power 2²⁵² − 3, from which roots and inverses follow.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn root_power(self) -> Self {
        let shifted = |it: Self, bits| (0..bits).fold(it, |it, _| it.squared());
        // The exponent of `ones` is `count` ones, which grow to 250 by that number's bits.
        let (mut ones, mut count) = (self, 1);
        for bit in (0..7).rev() {
            (ones, count) = (shifted(ones, count).times(ones), 2 * count);
            if 250 >> bit & 1 == 1 {
                (ones, count) = (shifted(ones, 1).times(self), count + 1);
            }
        }
        shifted(ones, 2).times(self)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn inverted(self) -> Self {
        self.root_power().squared().squared().times(self).squared().times(self)
    }

    /// Takes the columns of a product, which are below 2⁵⁶. Those past 2²⁵⁵ come round 19 times.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn folded(once: [__m512i; 10], twice: [__m512i; 10]) -> Self {
        let mut limbs = [splat(0); 5];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let column = add(once[index], shift_up::<1>(twice[index]));
            let past = add(once[index + 5], shift_up::<1>(twice[index + 5]));
            *limb = add(column, multiply(past, splat(19)));
        }
        Self::carried(limbs)
    }

    /// Takes limbs of any size.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn carried(wide: [__m512i; 5]) -> Self {
        let mut limbs = wide;
        limbs[0] = add_low(and(wide[0], splat(LIMB)), shift_down::<LIMB_BITS>(wide[4]), splat(19));
        for index in 1..5 {
            limbs[index] =
                add(and(wide[index], splat(LIMB)), shift_down::<LIMB_BITS>(wide[index - 1]));
        }
        Self(limbs)
    }
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use crypto_bigint::{NonZero, U256, U576};

    use super::*;

    /// Signatures would not reach these in any number of trials.
    const EDGES: [i64; WIDTH] =
        [0, 1, LIMB - 19, LIMB - 18, LIMB - 1, LIMB, LIMB + 1, LIMB + (1 << 18)];

    #[test]
    fn limbs_at_their_bounds_give_what_whole_numbers_do() {
        if crate::check().is_some() {
            // SAFETY: the CPU has the features.
            (0..1 << 12).for_each(|case| unsafe { compare(case, case * 2_731 % (1 << 12)) });
            // SAFETY: the same.
            (0..1 << 12).for_each(|case| unsafe { compare(case, case) });
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compare(one: usize, other: usize) {
        let modulus = (U576::ONE << 255u32) - U576::from(19u8);
        let ((xs, whole_xs), (ys, whole_ys)) = (at_edges(one), at_edges(other));
        // Each goes through the multiplier once more, which would drop the top of a limb that is too large.
        let results = [xs, xs.plus(ys), xs.minus(ys), xs.times(ys), xs.squared()]
            .map(|it| [it.to_bytes(), it.times(Numbers::small(1)).to_bytes()]);
        for (element, (x, y)) in whole_xs.into_iter().zip(whole_ys).enumerate() {
            let wholes = [x, x + y, x + modulus + modulus - y, x * y, x * x];
            for (results, whole) in results.iter().zip(wholes) {
                let residues = results.map(|it| U256::from_le_slice(&it[element]).resize());
                assert_eq!(
                    residues,
                    [whole.rem_vartime(&NonZero::new(modulus).unwrap()); 2],
                    "{one} and {other}"
                );
            }
        }
    }

    /// The lowest limb has another edge in each element, and the digits of `case` choose the others.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn at_edges(case: usize) -> (Numbers, [U576; WIDTH]) {
        let upper: [i64; 4] = from_fn(|limb| EDGES[case >> (3 * limb) & 7]);
        let [a, b, c, d, e, f, g, h] = EDGES;
        let [one, two, three, four] = upper.map(|limb| splat(limb));
        let whole = upper
            .iter()
            .rfold(U576::ZERO, |sum, limb| (sum + U576::from(*limb as u64)) << LIMB_BITS);
        let numbers = Numbers([_mm512_setr_epi64(a, b, c, d, e, f, g, h), one, two, three, four]);
        (numbers, EDGES.map(|lowest| whole + U576::from(lowest as u64)))
    }
}
