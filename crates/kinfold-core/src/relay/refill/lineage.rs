//! How a mailbox learns from a phone that it has gone back, though nobody has told its store.
//!
//! Each question brings the last [`Stamp`] that the mailbox gave that phone. The model check drives this code.
//!
//! A store that is put back starts again. So each of its runs counts its versions in a generation of its own, and
//! no two states of a mailbox share a stamp.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::limits::FORMER_GENERATIONS_MAX;
use crate::wire::Stamp;

/// This many stay in the row that 0.8.0 reads, whose relays may share the store.
const SHARED_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Lineage {
    pub stamp: Stamp,
    /// Earlier generations, each with the last version that the mailbox has or is being refilled for.
    former: Vec<Stamp>,
    /// The store's run in which the generation began.
    #[serde(skip)]
    run: u64,
}

/// The part of a [`Lineage`] that changes only with its generation: the run, and the older former ones.
pub(super) type Past = (u64, Vec<Stamp>);

impl Lineage {
    /// Whether the mailbox still has what it had at `seen`, or knows that it may not.
    pub fn accounts_for(&self, seen: Stamp) -> bool {
        self.known().any(|it| it.generation == seen.generation && seen.version <= it.version)
    }

    /// Whether it takes itself to have all that it had at `seen`, with no refill since.
    pub fn claims(&self, seen: Stamp) -> bool {
        self.accounts_for(seen) && !self.accounts_for(Stamp { version: !0, ..seen })
    }

    /// The last stamp of each generation.
    pub fn known(&self) -> impl Iterator<Item = &Stamp> {
        self.former.iter().chain([&self.stamp])
    }

    /// Begins a generation for a refill, which makes up for all earlier ones and for any that a phone has `seen`.
    pub fn renew(&mut self, seen: Option<Stamp>, run: u64, salt: impl Serialize) {
        self.begin(seen, run, salt);
        self.former.iter_mut().for_each(|it| it.version = !0);
    }

    /// Notes that the mailbox has stored something. Returns whether that has begun a generation.
    pub fn count(&mut self, run: u64) -> bool {
        let is_new = self.run != run;
        if is_new {
            self.begin(None, run, ());
        }
        self.stamp.version += 1;
        is_new
    }

    pub fn split(mut self) -> (Self, Past) {
        let past = (self.run, self.former.split_off(self.former.len().min(SHARED_MAX)));
        (self, past)
    }

    pub fn join(mut self, (run, former): Past) -> Self {
        self.former.extend(former);
        Self { run, ..self }
    }

    /// Begins a generation that has all of this one, and of those that are `taken` over.
    pub fn begin(
        &mut self,
        taken: impl IntoIterator<Item = Stamp>,
        run: u64,
        salt: impl Serialize,
    ) {
        for stamp in taken.into_iter().chain([self.stamp]) {
            let known = self.former.extract_if(.., |it| it.generation == stamp.generation);
            let version = known.fold(stamp.version, |version, it| version.max(it.version));
            self.former.insert(0, Stamp { version, ..stamp });
        }
        self.former.truncate(FORMER_GENERATIONS_MAX);
        let [a, b, c, d, ..] = Hash::of("kinfold 1 generation", &(&self, run, salt)).0;
        (self.stamp, self.run) = (Stamp { generation: [a, b, c, d], version: 0 }, run);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_reads_no_past_knows_eight_former_generations() {
        let mut lineage = Lineage::default();
        lineage.count(1);
        let seen = lineage.stamp;
        assert!((2..=9).all(|run| lineage.count(run)));
        assert!(lineage.split().0.accounts_for(seen));
    }
}
