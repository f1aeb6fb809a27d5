//! What a guardian's proof says that a device must hold to lack nothing.

use serde::{Deserialize, Serialize};

use crate::Head;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holds {
    /// The latest epoch that the guardian is in, or has helped to begin by a closing.
    pub epoch: u64,
    /// The last fact that it has vouched for in each log of a current device.
    pub heads: Vec<Head>,
    /// One for each guardian change, oldest first.
    pub handovers: Vec<Handed>,
}

/// The handovers of one guardian change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handed {
    /// A bit for each of the old guardians whose handover is held.
    pub by: u16,
    /// Whether a quorum is held. A proof also says so of one that its guardian still has to fetch.
    pub is_quorum: bool,
}

/// Which facts a replica must hold to lack nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Extent {
    Everything,
    /// All but the large values from which no small save descends.
    SmallValues,
}

impl Handed {
    pub fn includes(self, other: Self) -> bool {
        other.by & !self.by == 0 && self.is_quorum >= other.is_quorum
    }
}
