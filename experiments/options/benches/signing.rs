//! CPU and bytes of one 3-of-5 signature: BLS on blstrs, BLS on commonware, and FROST.

const SPACE: &[u8] = b"commit";
const MESSAGE: &[u8] = &[7; 96];

fn main() {
    blstrs::print_bytes();
    frost::print_bytes();
    divan::main();
}

mod blstrs {
    use divan::Bencher;
    use kinfold_core::crypto::Rng;
    use kinfold_core::crypto::threshold::{self, Group, GroupSecret, Partial, Share};

    use super::{MESSAGE, SPACE};

    pub fn print_bytes() {
        let (group, secret, shares) = deal();
        let group = postcard::to_stdvec(&group).unwrap().len();
        let partial = postcard::to_stdvec(&partials(&shares)[0].1).unwrap().len();
        let signature = secret.sign(SPACE, MESSAGE).as_bytes().len();
        println!("BLS bytes: group {group}, partial {partial}, signature {signature}");
    }

    fn partials(shares: &[Share]) -> Vec<(usize, Partial)> {
        shares[..3].iter().map(|share| share.sign(SPACE, MESSAGE)).enumerate().collect()
    }

    #[divan::bench]
    fn deal() -> (Group, GroupSecret, Vec<Share>) {
        threshold::deal(&mut Rng::new([0; 32]), 5, 3)
    }

    #[divan::bench]
    fn check_share(bencher: Bencher) {
        let (group, _, shares) = deal();
        bencher.bench(|| assert!(group.check_share(4, &shares[4])));
    }

    #[divan::bench]
    fn sign(bencher: Bencher) {
        let (_, _, shares) = deal();
        bencher.bench(|| shares[0].sign(SPACE, MESSAGE));
    }

    #[divan::bench]
    fn combine_and_verify(bencher: Bencher) {
        let (group, _, shares) = deal();
        let partials = partials(&shares);
        bencher.bench(|| group.combine(SPACE, MESSAGE, &partials).unwrap());
    }

    #[divan::bench]
    fn verify(bencher: Bencher) {
        let (group, secret, _) = deal();
        let signature = secret.sign(SPACE, MESSAGE);
        bencher.bench(|| assert!(group.verify(SPACE, MESSAGE, &signature)));
    }
}

/// Its values are already parsed, so its figures leave out decompression and subgroup checks.
mod commonware {
    use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
    use commonware_cryptography::bls12381::primitives::group::Share;
    use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
    use commonware_cryptography::bls12381::primitives::sharing::{Mode, Sharing};
    use commonware_cryptography::bls12381::primitives::variant::MinSig;
    use commonware_parallel::Sequential;
    use commonware_utils::{Faults, NZU32, test_rng};
    use divan::Bencher;

    use super::{MESSAGE, SPACE};

    struct ThreeOfFive;

    impl Faults for ThreeOfFive {
        fn max_faults(_: impl num_traits::ToPrimitive) -> u32 {
            2
        }
    }

    #[divan::bench]
    fn deal() -> (Sharing<MinSig>, Vec<Share>) {
        deal_anonymous::<MinSig, ThreeOfFive>(test_rng(), Mode::NonZeroCounter, NZU32!(5))
    }

    #[divan::bench]
    fn sign(bencher: Bencher) {
        let (_, shares) = deal();
        bencher.bench(|| threshold::sign_message::<MinSig>(&shares[0], SPACE, MESSAGE));
    }

    #[divan::bench]
    fn combine_and_verify(bencher: Bencher) {
        let (sharing, shares) = deal();
        let sign = |share| threshold::sign_message::<MinSig>(share, SPACE, MESSAGE);
        let partials: Vec<_> = shares[..3].iter().map(sign).collect();
        bencher.bench(|| {
            let signature = threshold::recover(&sharing, &partials, &Sequential).unwrap();
            ops::verify_message::<MinSig>(sharing.public(), SPACE, MESSAGE, &signature).unwrap();
        });
    }
}

mod frost {
    use std::collections::BTreeMap;

    use divan::Bencher;
    use frost_ed25519::keys::{self, IdentifierList, KeyPackage, PublicKeyPackage, SecretShare};
    use frost_ed25519::round1::{self, SigningNonces};
    use frost_ed25519::round2::{self, SignatureShare};
    use frost_ed25519::{Identifier, Signature, SigningPackage, aggregate};
    use rand_chacha::ChaCha20Rng;
    use rand_chacha::rand_core::SeedableRng;

    use super::MESSAGE;

    struct Session {
        public: PublicKeyPackage,
        signers: Vec<(KeyPackage, SigningNonces)>,
        package: SigningPackage,
    }

    impl Session {
        fn new() -> Self {
            let ((shares, public), mut rng) = (deal(), ChaCha20Rng::from_seed([1; 32]));
            let keys =
                shares.into_values().take(3).map(|share| KeyPackage::try_from(share).unwrap());
            let signers: Vec<_> = keys
                .map(|key| (key.clone(), round1::commit(key.signing_share(), &mut rng).0))
                .collect();
            let commitments =
                signers.iter().map(|(key, nonces)| (*key.identifier(), nonces.into()));
            Self { public, package: SigningPackage::new(commitments.collect(), MESSAGE), signers }
        }

        fn sign(&self, signer: usize) -> (Identifier, SignatureShare) {
            let (key, nonces) = &self.signers[signer];
            (*key.identifier(), round2::sign(&self.package, nonces, key).unwrap())
        }

        fn signature(&self) -> Signature {
            let shares = (0..3).map(|signer| self.sign(signer)).collect();
            aggregate(&self.package, &shares, &self.public).unwrap()
        }
    }

    pub fn print_bytes() {
        let session = Session::new();
        let group = deal().0.values().next().unwrap().commitment().serialize_whole().unwrap().len();
        let nonces = &session.signers[0].1;
        let commitment = nonces.commitments().serialize().unwrap().len();
        let nonce = nonces.serialize().unwrap().len();
        let partial = session.sign(0).1.serialize().len();
        let signature = session.signature().serialize().unwrap().len();
        println!(
            "FROST bytes: group {group}, commitment {commitment}, secret nonce {nonce}, \
             partial {partial}, signature {signature}"
        );
    }

    #[divan::bench]
    fn deal() -> (BTreeMap<Identifier, SecretShare>, PublicKeyPackage) {
        let rng = ChaCha20Rng::from_seed([0; 32]);
        keys::generate_with_dealer(5, 3, IdentifierList::Default, rng).unwrap()
    }

    #[divan::bench]
    fn check_share(bencher: Bencher) {
        let share = deal().0.pop_last().unwrap().1;
        bencher.bench(|| share.verify().unwrap());
    }

    #[divan::bench]
    fn commit_to_a_nonce(bencher: Bencher) {
        let (session, mut rng) = (Session::new(), ChaCha20Rng::from_seed([2; 32]));
        bencher.bench_local(|| round1::commit(session.signers[0].0.signing_share(), &mut rng));
    }

    #[divan::bench]
    fn sign(bencher: Bencher) {
        let session = Session::new();
        bencher.bench(|| session.sign(0));
    }

    #[divan::bench]
    fn combine_and_verify(bencher: Bencher) {
        let session = Session::new();
        let shares = (0..3).map(|signer| session.sign(signer)).collect();
        bencher.bench(|| aggregate(&session.package, &shares, &session.public).unwrap());
    }

    #[divan::bench]
    fn verify(bencher: Bencher) {
        let session = Session::new();
        let signature = session.signature();
        bencher.bench(|| session.public.verifying_key().verify(MESSAGE, &signature).unwrap());
    }
}
