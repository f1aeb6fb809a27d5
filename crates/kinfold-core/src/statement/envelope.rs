//! Statements that a replica can keep without understanding them.
//!
//! An [`Envelope`] says in a fixed header which slot it takes, and holds a [`Letter`] as plain
//! bytes. Whether a replica keeps it depends on the header and the size alone, so all releases keep
//! the same envelopes and their digests agree. Only a reader judges the letter.
//!
//! To add a kind of statement, give it a free [`Topic`] and implement [`Letter`] for its type.
//! An older peer passes it on but does not act on it. So a new veto, receipt or kind of commit
//! needs a new wire version all the same.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Body, Kind, Slot, Statement};
use crate::ids::{decode, encode};
use crate::limits::{GUARDIAN_LETTER_BYTES_MAX, LETTER_BYTES_MAX, TOPICS_MAX};
use crate::roster::Epoch;
use crate::{Hash, Role, SeatKey};

/// Says which type of letter an envelope holds. A number is never used for a second type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Topic(pub u8);

/// The body of a standing statement, of any release. It stays while its author has a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub topic: Topic,
    /// A guardian has a further slot in each topic for each device, while that device has a seat.
    pub device: Option<SeatKey>,
    #[serde(with = "serde_bytes")]
    pub letter: Vec<u8>,
}

/// A kind of statement that travels in an [`Envelope`].
pub(crate) trait Letter: Serialize + DeserializeOwned {
    const TOPIC: Topic;
    /// The roles whose letters count. Those of others are kept, and never read.
    const AUTHORS: &[Role];

    /// Its author's one statement of this kind.
    fn body(&self) -> Body {
        Body::Envelope(Envelope { topic: Self::TOPIC, device: None, letter: encode(self) })
    }

    /// A guardian's statement of this kind for `device`.
    #[allow(dead_code, reason = "replicas keep these slots already, for a later release")]
    fn body_for(&self, device: SeatKey) -> Body {
        Body::Envelope(Envelope { topic: Self::TOPIC, device: Some(device), letter: encode(self) })
    }

    /// The letter in `statement`, if it is a well-formed one of this kind from a fit seat of `epoch`.
    fn read(statement: &Statement, epoch: &Epoch) -> Option<Self> {
        let Body::Envelope(envelope) = &statement.body else { return None };
        let (role, _) = epoch.seat(statement.author)?;
        let counts = envelope.topic == Self::TOPIC && Self::AUTHORS.contains(&role);
        counts.then(|| decode(&envelope.letter))?
    }
}

impl Topic {
    /// The one whose letters decide who gets facts (R11).
    pub const DROPPING: Self = Self(7);

    pub fn slot(self, author: SeatKey, device: Option<SeatKey>) -> Slot {
        Slot::new(0, Kind::Envelope(self), author, device.map_or(0, |it| Hash(it.0).short()))
    }
}

impl Envelope {
    /// Whether an author in `role` has such a slot in `epoch`, and the letter fits it.
    ///
    /// The slots are few and fixed, so the bound for each author does not depend on the order of
    /// arrival, and no envelope ever makes way for one in another slot.
    pub fn fits(&self, epoch: &Epoch, role: Role) -> bool {
        let is_guardian = role == Role::Guardian;
        let bytes_max = if is_guardian { GUARDIAN_LETTER_BYTES_MAX } else { LETTER_BYTES_MAX };
        self.topic.0 < TOPICS_MAX
            && self.letter.len() <= bytes_max
            && self.device.is_none_or(|device| is_guardian && epoch.device(device).is_some())
    }
}
