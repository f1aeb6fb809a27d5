//! Up to when a device is known to lack nothing.

use serde::{Deserialize, Serialize};

/// A time before which every acknowledged save is on this device. It rests on the answers of a
/// quorum of guardians to a challenge of that time, and on no relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// That time, in seconds since 1970 by this device's clock.
    pub wall_s: u64,
    /// How long ago that was. Setting the clock back makes it no smaller.
    pub age_s: u64,
    /// Whether it leaves out large values, which wait for an unmetered link.
    pub lacks_large_values: bool,
}

/// Marks a call of [`ask_if_complete`](crate::Node::ask_if_complete).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asked {
    /// The steady time of the last challenge before it.
    pub(crate) after_s: u64,
}
