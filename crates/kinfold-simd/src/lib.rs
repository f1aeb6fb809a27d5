//! Checks eight Ed25519 signatures at once, one in each element of a vector of AVX-512.
//!
//! This is not the usual batch check, which adds equations up and so accepts some signatures that a single check
//! refuses. Each element works out the equation of ed25519-dalek's `verify_strict` by itself. It only ever says yes
//! or leaves a signature to that check. journal/eight-signatures.md has the reasons.

#[cfg(target_arch = "x86_64")]
mod curve;
#[cfg(target_arch = "x86_64")]
mod equation;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(test)]
mod tests;

/// How many signatures take no longer than one.
pub const WIDTH: usize = 8;

/// That `key` has signed `message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The public key.
    pub key: [u8; 32],
    /// A digest.
    pub message: [u8; 32],
    /// R, and then S.
    pub signature: [u8; 64],
}

/// Says which claims it has found true. `verify_strict` accepts each of those.
pub type Check = fn(&[Option<Claim>; WIDTH]) -> [bool; WIDTH];

/// The check, if this CPU can run it.
#[allow(unsafe_code)]
pub fn check() -> Option<Check> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma") {
        // SAFETY: all that it needs are those two features.
        return Some(|claims| unsafe { equation::are_true(claims) });
    }
    None
}
