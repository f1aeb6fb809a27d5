//! From a claim to the equation that decides it.

use std::array::from_fn;
use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ring::digest::{SHA512, digest};

use crate::{Claim, WIDTH, curve};

static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

/// R = sB − kA, where A is the key. Both scalars are below the group's order.
#[derive(Clone, Copy, Default)]
pub struct Equation {
    pub key: [u8; 32],
    pub r: [u8; 32],
    pub s: [u8; 32],
    pub k: [u8; 32],
}

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn are_true(claims: &[Option<Claim>; WIDTH]) -> [bool; WIDTH] {
    let equations = claims.map(|claim| Equation::of(claim?));
    let hold = curve::hold(&equations.map(Option::unwrap_or_default));
    from_fn(|element| equations[element].is_some() && hold[element])
}

impl Equation {
    fn of(Claim { key, message, signature }: Claim) -> Option<Self> {
        let (r, s) = (*signature.first_chunk()?, *signature.last_chunk()?);
        let hash = digest(&SHA512, [r, key, message].as_flattened());
        let k = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().ok()?).to_bytes();
        let is_reduced = Scalar::from_canonical_bytes(s).is_some().into();
        (is_reduced && is_usual(&key) && is_usual(&r)).then_some(Self { key, r, s, k })
    }
}

/// False for every encoding of a point of small order. One of those has only ones in its inner bytes, so it is
/// also false for each Y that is not reduced.
fn is_usual(point: &[u8; 32]) -> bool {
    SMALL_ORDER.iter().all(|small| small[1..31] != point[1..31])
}
