//! Every cryptographic primitive. No other module names a cipher or a curve.
//!
//! Public values are held as bytes and parsed only when used, so decoding a statement or a vault
//! does no curve work, and a malformed value fails its check instead of its decoding.

mod bytes;
mod data_key;
mod equation;
mod pepper;
mod rng;
mod seal;
mod signing;
pub mod threshold;

pub use bytes::Erased;
pub use data_key::DataKey;
pub use pepper::{Pepper, Peppers};
pub use rng::Rng;
pub use seal::{SealKey, Sealed};
pub use signing::{Signature, SigningSecret, is_signed};
