//! Which of a phone's relays may push it when. The phone works that out, and tells each.

use serde::{Deserialize, Serialize};

use crate::{Contact, PeerKey};

/// A relay's place among those that share a phone's pushes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Turns {
    pub(crate) place: u16,
    pub(crate) relays: u16,
}

impl Turns {
    /// Those of a relay or service that is the only one.
    pub const ALL: Self = Self { place: 0, relays: 1 };

    /// One that is not among `relays` cannot know the others, and takes itself for one of two.
    pub fn of(own: PeerKey, relays: &[Contact]) -> Self {
        Self::among(own, &Vec::from_iter(relays.iter().map(|relay| relay.key)))
    }

    pub(crate) fn among(own: PeerKey, relays: &[PeerKey]) -> Self {
        let relays = if relays.contains(&own) { relays } else { &[] };
        let place = relays.iter().filter(|key| **key < own).count();
        Self { place: place as u16, relays: relays.len() as u16 }
    }
}
