//! Threshold BLS12-381 with a dealer: Shamir shares, checked against Feldman commitments.
//!
//! Signatures are in G1 and keys in G2. A group's signature is an ordinary BLS signature, under
//! [`CIPHERSUITE`], on `varint(namespace length) || namespace || message`. It is unique: any
//! quorum gives the same bytes, which is why data keys can be derived from it.

use std::fmt;
use std::sync::LazyLock;

use blst::blst_fp12;
use blstrs::{Compress, G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group as _;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::bytes::{Public, Secret};
use super::{DataKey, Rng};
use crate::ids::{Hash, encode};
use crate::limits::HOLDERS_MAX;

/// The basic scheme of the IETF BLS signature draft, with minimal signatures.
pub const CIPHERSUITE: &str = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// The public side of one deal: a commitment to each coefficient of the dealer's polynomial. The
/// first is the group's public key, and together they give the public key of every share.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group(Vec<Public<96>>);

/// The whole secret. The dealer drops it once it has derived the first keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupSecret(Secret);

/// One guardian's share of the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share(Secret);

/// One guardian's part of a signature. Parts of a data key are secret, so all are treated as such.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partial(Point);

/// The group's signature. Some are data keys, so all are hidden from `Debug` and erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSignature(Point);

/// Bytes that only a group's signature on one message opens. This is the identity-based encryption
/// of Boneh and Franklin, with that message as the identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locked {
    ephemeral: Public<96>,
    #[serde(with = "serde_bytes")]
    cipher: Vec<u8>,
}

/// Deals `count` shares, of which any `threshold` can sign. Share `i` is for guardian `i`.
///
/// A threshold of 0 is taken as 1.
pub fn deal(rng: &mut Rng, count: usize, threshold: usize) -> (Group, GroupSecret, Vec<Share>) {
    let polynomial: Zeroizing<Vec<Scalar>> =
        Zeroizing::new((0..threshold.max(1)).map(|_| Scalar::random(&mut rng.0)).collect());
    let commit =
        |coefficient: &Scalar| Public((G2Projective::generator() * coefficient).to_compressed());
    let value_at = |x: Scalar| {
        Secret(polynomial.iter().rfold(Scalar::ZERO, |sum, term| sum * x + term).to_bytes_be())
    };
    let shares = (0..count).map(|index| Share(value_at(abscissa(index).into()))).collect();
    (Group(polynomial.iter().map(commit).collect()), GroupSecret(value_at(Scalar::ZERO)), shares)
}

impl Group {
    /// How many shares it takes to sign.
    pub fn threshold(&self) -> usize {
        self.0.len()
    }

    /// The group's public key: a compressed point of G2.
    pub fn public_key(&self) -> &[u8] {
        self.0.first().map_or(&[], |key| &key.0)
    }

    /// Whether there are 1 to [`HOLDERS_MAX`] commitments, each a point of G2 other than zero. A
    /// zero would make the signature public, or the threshold lower than it seems.
    #[must_use]
    pub fn is_valid(&self) -> bool {
        self.commitments().is_some()
    }

    /// Whether the group is valid and `share` is the one dealt to guardian `index`.
    #[must_use]
    pub fn check_share(&self, index: usize, share: &Share) -> bool {
        let (Some(commitments), Some(secret)) = (self.commitments(), scalar(&share.0)) else {
            return false;
        };
        G2Projective::generator() * *secret == share_key(&commitments, index)
    }

    /// Whether `signature` is the group's on `message`.
    #[must_use]
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &GroupSignature) -> bool {
        self.key().is_some_and(|key| signature.0.verify(key, &hash(namespace, message)))
    }

    /// The guardians whose part in `partials` is their own on `message`.
    ///
    /// That takes one pairing check if all are good, and otherwise one more for each.
    pub fn signers(
        &self,
        namespace: &[u8],
        message: &[u8],
        partials: &[(usize, Partial)],
    ) -> Vec<usize> {
        let commitments = (!partials.is_empty()).then(|| self.commitments()).flatten();
        let Some(commitments) = commitments else { return Vec::new() };
        let hashed = hash(namespace, message);
        let seed = Hash::of("kinfold 1 weights", &(self, namespace, message, partials));
        let are_all_good = partials.len() > 1
            && weighted_sum(&commitments, partials, &mut Rng::new(seed.0))
                .is_some_and(|(sum, key)| sum.verify(key, &hashed));
        let good = partials.iter().filter(|it| are_all_good || is_good(&commitments, &hashed, it));
        good.map(|(index, _)| *index).collect()
    }

    /// The group's signature, if a quorum of `partials` is good. The result is always verified.
    ///
    /// That takes one pairing check if the first quorum is good, and otherwise one for each partial.
    pub fn combine(
        &self,
        namespace: &[u8],
        message: &[u8],
        partials: &[(usize, Partial)],
    ) -> Option<GroupSignature> {
        let first = self.quorum(partials.iter())?;
        let (key, hashed) = (self.key()?, hash(namespace, message));
        let verified = |quorum| interpolate(quorum).filter(|point| point.verify(key, &hashed));
        let point = verified(first).or_else(|| {
            let commitments = self.commitments()?;
            let good = partials.iter().filter(|it| is_good(&commitments, &hashed, it));
            verified(self.quorum(good)?)
        });
        point.map(GroupSignature)
    }

    /// Encrypts `plain` to whoever gets this group's signature on `message`, unless its key is bad.
    pub fn lock(
        &self,
        rng: &mut Rng,
        (namespace, message): (&[u8], &[u8]),
        context: &[u8],
        plain: &[u8],
    ) -> Option<Locked> {
        let secret = Zeroizing::new(Scalar::random(&mut rng.0));
        let ephemeral = Public((G2Projective::generator() * *secret).to_compressed());
        let key = lock_key(&(hash(namespace, message) * *secret).into(), &self.key()?, &ephemeral)?;
        Some(Locked { ephemeral, cipher: key.encrypt(context, plain) })
    }

    /// The first partials from a quorum of distinct guardians.
    fn quorum<'a>(
        &self,
        mut partials: impl Iterator<Item = &'a (usize, Partial)>,
    ) -> Option<Vec<(usize, &'a Point)>> {
        let mut quorum = Vec::new();
        while quorum.len() < self.threshold() {
            let (index, partial) = partials.next()?;
            if quorum.iter().all(|(other, _)| other != index) {
                quorum.push((*index, &partial.0));
            }
        }
        Some(quorum)
    }

    fn key(&self) -> Option<G2Affine> {
        commitment(self.0.first()?)
    }

    fn commitments(&self) -> Option<Vec<G2Affine>> {
        let sized = (1..=HOLDERS_MAX).contains(&self.0.len());
        sized.then(|| self.0.iter().map(commitment).collect())?
    }
}

impl GroupSecret {
    /// The signature that any quorum of shares would give.
    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> GroupSignature {
        GroupSignature(Point::sign(&self.0, namespace, message))
    }
}

impl Share {
    /// This guardian's part of the group's signature on `message`.
    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Partial {
        Partial(Point::sign(&self.0, namespace, message))
    }
}

impl GroupSignature {
    /// A compressed point of G1. A valid signature has only one encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0.0.0
    }

    /// What was [locked](Group::lock) to this signature.
    pub fn unlock(&self, context: &[u8], locked: &Locked) -> Option<Zeroizing<Vec<u8>>> {
        let Locked { ephemeral, cipher } = locked;
        let key = lock_key(&self.0.checked()?, &commitment(ephemeral)?, ephemeral)?;
        key.decrypt(context, cipher).map(Zeroizing::new)
    }
}

/// A compressed point of G1, not yet checked.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Point(Public<48>);

impl Point {
    /// A secret that is no scalar signs as zero, which no check accepts.
    fn sign(secret: &Secret, namespace: &[u8], message: &[u8]) -> Self {
        let signature = hash(namespace, message) * *scalar(secret).unwrap_or_default();
        Self(Public(signature.to_compressed()))
    }

    /// The point, if it is in G1 and not zero.
    fn checked(&self) -> Option<G1Affine> {
        G1Affine::from_compressed(&self.0.0).into_option().filter(|it| *it != G1Affine::default())
    }

    /// Whether this is `hashed` times the secret of `key`.
    fn verify(&self, key: G2Affine, hashed: &G1Affine) -> bool {
        static MINUS_ONE: LazyLock<G2Affine> =
            LazyLock::new(|| (-G2Projective::generator()).into());
        self.checked().is_some_and(|signature| {
            // One loop for both pairs shares its squarings. It takes no zero, and a zero key signs nothing.
            let keys = [*MINUS_ONE.as_ref(), *key.as_ref()];
            let product =
                || blst_fp12::miller_loop_n(&keys, &[*signature.as_ref(), *hashed.as_ref()]);
            key != G2Affine::default() && product().final_exp() == blst_fp12::default()
        })
    }
}

impl fmt::Debug for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

impl Drop for Point {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

/// Where guardian `index`'s share lies on the polynomial. The secret lies at 0.
fn abscissa(index: usize) -> u64 {
    (index as u64).saturating_add(1)
}

fn scalar(secret: &Secret) -> Option<Zeroizing<Scalar>> {
    Scalar::from_bytes_be(&secret.0).into_option().map(Zeroizing::new)
}

fn commitment(bytes: &Public<96>) -> Option<G2Affine> {
    G2Affine::from_compressed(&bytes.0).into_option().filter(|point| *point != G2Affine::default())
}

fn hash(namespace: &[u8], message: &[u8]) -> G1Affine {
    let prefix = encode(serde_bytes::Bytes::new(namespace));
    G1Projective::hash_to_curve(message, CIPHERSUITE.as_bytes(), &prefix).into()
}

/// The key that both sides of a lock come to. Neither point is zero, so their pairing is not one.
fn lock_key(left: &G1Affine, right: &G2Affine, ephemeral: &Public<96>) -> Option<DataKey> {
    let mut material = Zeroizing::new(Vec::with_capacity(96 + 288));
    material.extend_from_slice(&ephemeral.0);
    blstrs::pairing(left, right).write_compressed(&mut *material).ok()?;
    Some(DataKey::derive("kinfold 1 lock key", &material))
}

/// The public key of guardian `index`'s share.
fn share_key(commitments: &[G2Affine], index: usize) -> G2Projective {
    let x = abscissa(index);
    commitments.iter().rfold(G2Projective::identity(), |sum, term| times(sum, x) + term)
}

/// For a factor that is public and has a few bits, where the library would take all 255 steps.
fn times<P: group::Group>(point: P, factor: u64) -> P {
    (0..u64::BITS - factor.leading_zeros()).rfold(P::identity(), |sum, bit| {
        match factor >> bit & 1 {
            0 => sum.double(),
            _ => sum.double() + point,
        }
    })
}

fn is_good(commitments: &[G2Affine], hashed: &G1Affine, (index, part): &(usize, Partial)) -> bool {
    part.0.verify(share_key(commitments, *index).into(), hashed)
}

/// The sum of the partials and that of their shares' keys, with the same random weights. No signer
/// can foresee those, so the errors of two cannot cancel.
fn weighted_sum(
    commitments: &[G2Affine],
    partials: &[(usize, Partial)],
    rng: &mut Rng,
) -> Option<(Point, G2Affine)> {
    let (mut sum, mut factors) = (G1Projective::identity(), vec![Scalar::ZERO; commitments.len()]);
    for (index, partial) in partials {
        let mut weight = Scalar::random(&mut rng.0);
        sum += partial.0.checked()? * weight;
        for factor in &mut factors {
            *factor += weight;
            weight *= Scalar::from(abscissa(*index));
        }
    }
    let key: G2Projective = commitments.iter().zip(factors).map(|(term, by)| term * by).sum();
    Some((Point(Public(sum.to_compressed())), key.into()))
}

/// Lagrange interpolation at 0. The caller checks the result, so the parts skip the subgroup check.
fn interpolate(quorum: Vec<(usize, &Point)>) -> Option<Point> {
    let last = quorum.iter().map(|(index, _)| *index).max().filter(|last| *last < HOLDERS_MAX)?;
    // This factorial makes each weight a small whole number, so only one division takes all steps.
    let scale: i64 = (1..=last as i64).product();
    let x = |index: &usize| abscissa(*index) as i64;
    let mut sum = G1Projective::identity();
    for (index, point) in &quorum {
        let others =
            || quorum.iter().filter(|(other, _)| other != index).map(|(other, _)| x(other));
        let divisor: i64 = others().map(|other| other - x(index)).product();
        let weight = scale / divisor * others().product::<i64>();
        let point = G1Affine::from_compressed_unchecked(&point.0.0).into_option()?;
        sum += times(
            G1Projective::from(if weight < 0 { -point } else { point }),
            weight.unsigned_abs(),
        );
    }
    let unscale = Scalar::from(scale.unsigned_abs()).invert().into_option()?;
    Some(Point(Public((sum * unscale).to_compressed())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dealt(count: usize, threshold: usize) -> (Group, GroupSecret, Vec<Share>) {
        deal(&mut Rng::new([count as u8; 32]), count, threshold)
    }

    fn partials(shares: &[Share]) -> Vec<(usize, Partial)> {
        shares.iter().map(|share| share.sign(b"space", b"message")).enumerate().collect()
    }

    #[test]
    fn every_quorum_gives_the_same_signature_and_fewer_give_none() {
        for (count, threshold) in [(5, 3), (7, 4), (9, 5)] {
            let (group, secret, shares) = dealt(count, threshold);
            let (all, signature) = (partials(&shares), secret.sign(b"space", b"message"));
            for set in (0..1u32 << count).filter(|set| set.count_ones() as usize <= threshold) {
                let some: Vec<_> = all.iter().filter(|(i, _)| set >> i & 1 == 1).cloned().collect();
                let expected = (some.len() == threshold).then(|| signature.clone());
                assert_eq!(group.combine(b"space", b"message", &some), expected);
            }
        }
    }

    #[test]
    fn a_signature_binds_group_namespace_and_message() {
        let (group, secret, _) = dealt(5, 3);
        let signature = secret.sign(b"ab", b"c");
        assert!(group.verify(b"ab", b"c", &signature));
        assert!(!group.verify(b"a", b"bc", &signature));
        assert!(!group.verify(b"ab", b"d", &signature));
        assert!(!dealt(6, 3).0.verify(b"ab", b"c", &signature));
    }

    #[test]
    fn the_signature_is_a_standard_one() {
        let (group, secret, _) = dealt(5, 3);
        let key = blst::min_sig::SecretKey::from_bytes(&secret.0.0).unwrap();
        let standard = key.sign(b"\x05spacemessage", CIPHERSUITE.as_bytes(), &[]);
        assert_eq!(secret.sign(b"space", b"message").as_bytes(), standard.compress());
        assert_eq!(group.public_key(), key.sk_to_pk().compress());
    }

    #[test]
    fn shares_and_partials_check_only_at_their_own_index() {
        let (group, _, shares) = dealt(9, 5);
        for (index, partial) in partials(&shares) {
            for claimed in [index, index + 1, usize::MAX] {
                let own = claimed == index;
                assert_eq!(group.check_share(claimed, &shares[index]), own);
                let signers = group.signers(b"space", b"message", &[(claimed, partial.clone())]);
                assert_eq!(signers, Vec::from_iter(own.then_some(index)));
            }
        }
    }

    #[test]
    fn signers_leaves_out_bad_partials_even_if_their_errors_cancel() {
        let (group, _, shares) = dealt(5, 3);
        let signers = |given: &[_]| group.signers(b"space", b"message", given);
        let mut given = partials(&shares);
        assert_eq!(signers(&given), [0, 1, 2, 3, 4]);
        let (sum, key) =
            weighted_sum(&group.commitments().unwrap(), &given, &mut Rng::new([1; 32])).unwrap();
        assert!(sum.verify(key, &hash(b"space", b"message")), "good partials take one check");
        for (index, error) in [(1, G1Projective::generator()), (3, -G1Projective::generator())] {
            let point = &mut given[index].1.0;
            *point = Point(Public((point.checked().unwrap() + error).to_compressed()));
        }
        assert_eq!(signers(&given), [0, 2, 4]);
        given[0].1 = Partial(Point(Public([0xff; 48])));
        assert_eq!(signers(&given), [2, 4]);
    }

    #[test]
    fn combine_skips_bad_and_repeated_partials() {
        let (group, secret, shares) = dealt(5, 3);
        let good = partials(&shares);
        let mut given = vec![
            (0, shares[0].sign(b"space", b"another")),
            (1, Partial(Point(Public([0xff; 48])))),
            (2, Share(Secret([0xff; 32])).sign(b"space", b"message")),
            good[3].clone(),
            good[3].clone(),
            good[4].clone(),
        ];
        assert_eq!(group.combine(b"space", b"message", &given), None);
        given.push(good[0].clone());
        let signature = secret.sign(b"space", b"message");
        assert_eq!(group.combine(b"space", b"message", &given), Some(signature));
    }

    #[test]
    fn a_malformed_group_accepts_nothing() {
        let (group, _, shares) = dealt(5, 3);
        let zero = Public(G2Affine::default().to_compressed());
        let zero_signature = GroupSecret(Secret([0; 32])).sign(b"space", b"message");
        let key = group.0[0];
        assert!(group.is_valid());
        for points in [vec![], vec![zero], vec![key, zero], vec![Public([9; 96])], vec![key; 10]] {
            let group = Group(points);
            assert!(!group.is_valid());
            assert!(!group.check_share(0, &Share(Secret([0; 32]))));
            assert!(!group.verify(b"space", b"message", &zero_signature));
            assert_eq!(group.combine(b"space", b"message", &partials(&shares)), None);
            assert!(group.signers(b"space", b"message", &partials(&shares)).is_empty());
        }
    }

    #[test]
    fn secrets_are_hidden_from_debug() {
        let (_, secret, shares) = dealt(5, 3);
        let shown = format!("{:?}", (&secret, &shares[0], secret.sign(b"", b"")));
        assert_eq!(shown, "(GroupSecret(<secret>), Share(<secret>), GroupSignature(<secret>))");
    }

    #[test]
    fn only_the_groups_signature_on_the_same_message_opens_a_lock() {
        let mut rng = Rng::new([7; 32]);
        let ((group, secret, _), (_, other, _)) = (deal(&mut rng, 5, 3), deal(&mut rng, 5, 3));
        let locked = group.lock(&mut rng, (b"space", b"message"), b"context", b"plain").unwrap();
        let opens = |secret: &GroupSecret, message: &[u8], context: &[u8]| {
            secret.sign(b"space", message).unlock(context, &locked).map(|plain| plain.to_vec())
        };
        assert_eq!(opens(&secret, b"message", b"context"), Some(b"plain".to_vec()));
        assert_eq!(opens(&secret, b"another", b"context"), None);
        assert_eq!(opens(&secret, b"message", b"another"), None);
        assert_eq!(opens(&other, b"message", b"context"), None);
    }
}
