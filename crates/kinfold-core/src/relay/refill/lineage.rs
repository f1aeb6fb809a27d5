//! How a mailbox learns from a phone that it has gone back, though nobody has told its store.
//!
//! Each question brings the last [`Stamp`] that the mailbox gave that phone. The model check drives this code.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::wire::{Generation, Stamp};

/// A phone that brings a generation from before this many costs one needless refill.
const FORMER_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Lineage {
    pub stamp: Stamp,
    /// The generations for whose loss a refill has begun.
    former: Vec<Generation>,
}

impl Lineage {
    /// Whether the mailbox still has what it had at `seen`, or knows that it may not.
    pub fn accounts_for(&self, seen: Stamp) -> bool {
        match seen.generation == self.stamp.generation {
            true => seen.version <= self.stamp.version,
            false => self.former.contains(&seen.generation),
        }
    }

    /// Begins a generation for a refill, which makes up for this one and for any that a phone has `seen`.
    pub fn renew(&mut self, seen: Option<Stamp>, salt: impl Serialize) {
        for stamp in seen.into_iter().chain([self.stamp]) {
            self.former.retain(|it| *it != stamp.generation);
            self.former.insert(0, stamp.generation);
        }
        self.former.truncate(FORMER_MAX);
        let [a, b, c, d, ..] = Hash::of("kinfold 1 generation", &(&self, salt)).0;
        self.stamp = Stamp { generation: [a, b, c, d], version: 0 };
    }
}
