//! How a mailbox learns from a phone that it has gone back, though nobody has told its store.
//!
//! Each question brings the last [`Stamp`] that the mailbox gave that phone. The model check drives this code.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::wire::Stamp;

/// A phone that brings a generation from before this many costs one needless refill.
const FORMER_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Lineage {
    pub stamp: Stamp,
    /// Earlier generations, each with the last version that the mailbox has or is being refilled for.
    former: Vec<Stamp>,
}

impl Lineage {
    /// Whether the mailbox still has what it had at `seen`, or knows that it may not.
    pub fn accounts_for(&self, seen: Stamp) -> bool {
        let mut known = self.former.iter().chain([&self.stamp]);
        known.any(|it| it.generation == seen.generation && seen.version <= it.version)
    }

    /// Begins a generation for a refill, which makes up for all earlier ones and for any that a phone has `seen`.
    pub fn renew(&mut self, seen: Option<Stamp>, salt: impl Serialize) {
        self.succeed(seen, salt);
        self.former.iter_mut().for_each(|it| it.version = !0);
    }

    /// Begins a generation that has all of this one, and what another mailbox had at `taken`.
    pub fn succeed(&mut self, taken: Option<Stamp>, salt: impl Serialize) {
        for stamp in taken.into_iter().chain([self.stamp]) {
            let known = self.former.extract_if(.., |it| it.generation == stamp.generation);
            let version = known.fold(stamp.version, |version, it| version.max(it.version));
            self.former.insert(0, Stamp { version, ..stamp });
        }
        self.former.truncate(FORMER_MAX);
        let [a, b, c, d, ..] = Hash::of("kinfold 1 generation", &(&self, salt)).0;
        self.stamp = Stamp { generation: [a, b, c, d], version: 0 };
    }
}
