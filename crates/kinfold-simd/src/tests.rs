//! Each answer is compared with that of ed25519-dalek. On a CPU without the check there is nothing to compare.

use std::array::from_fn;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ring::digest::{SHA512, digest};

use super::*;

fn scalar(bytes: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(digest(&SHA512, bytes).as_ref().try_into().unwrap())
}

/// A signature as usual, except that the key and R have these points of small order added.
fn signed(secret: Scalar, nonce: Scalar, [in_key, in_r]: [usize; 2], number: u32) -> Claim {
    let point = |scalar, small: usize| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[small % 8]).compress().0
    };
    let (key, r) = (point(secret, in_key), point(nonce, in_r));
    let message = scalar(&number.to_le_bytes()).to_bytes();
    let s = nonce + scalar([r, key, message].as_flattened()) * secret;
    Claim { key, message, signature: [r, s.to_bytes()].as_flattened().try_into().unwrap() }
}

fn mixed(small: [usize; 2], number: u32) -> Claim {
    let secret = scalar(&number.to_be_bytes());
    signed(secret, scalar(secret.as_bytes()), small, number)
}

/// Returns how many are true. Each has honest claims and a gap for its neighbours, in changing places.
fn compare(claims: impl Iterator<Item = Claim>) -> usize {
    let honest: [_; WIDTH] = from_fn(|at| (at != 1).then(|| mixed([0; 2], at as u32)));
    let is_true = |(turn, claim): &(usize, Claim)| {
        let key = VerifyingKey::from_bytes(&claim.key);
        let is_true =
            key.is_ok_and(|it| it.verify_strict(&claim.message, &claim.signature.into()).is_ok());
        let mut all = honest.map(|claim| (claim, claim.is_some()));
        all[0] = (Some(*claim), is_true);
        all.rotate_right(turn % WIDTH);
        if let Some(check) = check() {
            assert_eq!(check(&all.map(|it| it.0)), all.map(|it| it.1), "{claim:?}");
        }
        is_true
    };
    claims.enumerate().filter(is_true).count()
}

#[test]
fn honest_signatures_are_true() {
    assert_eq!(compare((0..2_000).map(|number| mixed([0; 2], number))), 2_000);
}

#[test]
fn no_bit_can_be_flipped() {
    let flipped = (0..1024).map(|bit| {
        let mut claim = mixed([0; 2], bit as u32);
        let mut bytes = claim.key.iter_mut().chain(&mut claim.message).chain(&mut claim.signature);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        claim
    });
    assert_eq!(compare(flipped), 0);
}

/// A check that multiplied by the cofactor would accept them all.
#[test]
fn of_signatures_with_points_of_mixed_order_the_same_eighth_is_true() {
    let count = compare((0..2_048).map(|number| mixed([number, number / 8], number as u32)));
    assert!((200..320).contains(&count), "{count}");
}

#[test]
fn a_key_or_an_r_of_small_order_is_never_true() {
    let (some, none) = (scalar(b"some"), Scalar::ZERO);
    for (secret, nonce) in [(some, none), (none, some), (none, none)] {
        assert_eq!(compare((0..512).map(|it| signed(secret, nonce, [it, it / 8], it as u32))), 0);
    }
}

/// They are a Y of 0, 1 or −1 with either sign, and with or without the modulus added.
#[test]
fn no_other_encoding_of_such_a_key_is_true() {
    let keys = [(0, 0), (1, 0), (0xec, 0xff), (0xed, 0xff), (0xee, 0xff)];
    let claims = (0..320).map(|number| {
        let (lowest, rest) = keys[number % keys.len()];
        let mut key = [rest; 32];
        (key[0], key[31]) = (lowest, rest >> 1 | (number as u8) << 7);
        Claim { key, ..signed(Scalar::ZERO, scalar(b"some"), [0; 2], number as u32) }
    });
    assert_eq!(compare(claims), 0);
}

#[test]
fn an_s_with_the_groups_order_added_is_never_true() {
    let halves = |bytes: &[u8]| [0, 1].map(|at| u128::from_le_bytes(bytes.as_chunks().0[at]));
    let claims = (0..16).map(|number| {
        let mut claim = mixed([0; 2], number);
        let (s, last) = (halves(&claim.signature[32..]), halves((-Scalar::ONE).as_bytes()));
        let (low, carry) = s[0].overflowing_add(last[0] + 1);
        let sum = [low, s[1] + last[1] + u128::from(carry)].map(u128::to_le_bytes);
        claim.signature[32..].copy_from_slice(sum.as_flattened());
        claim
    });
    assert_eq!(compare(claims), 0);
}
