//! Joins a [`Target`] to libFuzzer.

pub mod folders;

use std::path::Path;

use kinfold_core::Hash;
use kinfold_core::crypto::Rng;
pub use kinfold_core::fuzzing::Target;

/// Makes this binary fuzz a [`Target`].
#[macro_export]
macro_rules! fuzz {
    ($target:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds(env!("CARGO_BIN_NAME"), &$target),
            |input: &[u8]| ($target.run)(input)
        );
        libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, size_max: usize, seed: u32| {
            $crate::mutate(data, size, size_max, seed)
        });
    };
}

/// Adds the target's seeds to its corpus, so that they always fit today's formats.
pub fn write_seeds(name: &str, target: &Target) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    std::fs::create_dir_all(&corpus).expect("the corpus folder can be made");
    for seed in (target.seeds)() {
        let path = corpus.join(format!("seed-{:.16}", Hash::of("seed", &seed)));
        std::fs::write(path, seed).expect("the corpus folder can be written");
    }
}

/// libFuzzer's own changes, and one that it rarely makes: a byte becomes a very large varint.
pub fn mutate(data: &mut [u8], size: usize, size_max: usize, seed: u32) -> usize {
    let rng = &mut Rng::new(Hash::of("mutation", &seed).0);
    let number = [u64::MAX, u64::MAX >> 1, u32::MAX.into(), 1 << 20][rng.below(4) as usize];
    let varint = postcard::to_stdvec(&(number - rng.below(3))).expect("a number can be encoded");
    let grown = size + varint.len() - 1;
    if size == 0 || grown > size_max || rng.below(4) > 0 {
        return libfuzzer_sys::fuzzer_mutate(data, size, size_max);
    }
    let at = rng.below(size as u64) as usize;
    data.copy_within(at + 1..size, at + varint.len());
    data[at..][..varint.len()].copy_from_slice(&varint);
    grown
}
