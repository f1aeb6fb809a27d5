//! What tests and simulators run the protocol on. No phone or relay needs it.

pub mod cluster;
pub mod memory;
pub mod mirror;
#[cfg(any(test, feature = "puppets"))]
pub mod puppets;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod samples;
pub mod tap;
