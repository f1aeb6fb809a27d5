//! The gaps that have been opened in a mailbox of a cell, and who has filled them.
//!
//! A filling names the very openings that its witnesses knew of. So it closes no gap that another twin has opened meanwhile.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::counts::{Author, Counts};
use crate::PeerKey;
use crate::wire::Gap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::relay) struct Filling {
    opened: Openings,
    /// The last of those that were losses. The others are of missed facts.
    lost: Counts,
    filled: Openings,
    /// Those who have had nothing more to give since the last of all openings. There are none while no gap is open.
    witnesses: Witnesses,
}

/// Some openings of gaps, with all before them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::relay) struct Openings {
    /// Each generation of the partition counts as a loss.
    generation: u64,
    counts: Counts,
}

/// The guardians who have spoken for one deal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Witnesses {
    dealt: u64,
    phones: BTreeSet<PeerKey>,
}

impl Filling {
    pub fn opened(&self) -> Openings {
        self.opened
    }

    pub fn worst(&self) -> Option<Gap> {
        let Openings { generation, counts } = self.filled;
        if generation < self.opened.generation || !counts.covers(self.lost) {
            return Some(Gap::Lost);
        }
        (!counts.covers(self.opened.counts)).then_some(Gap::Missed)
    }

    /// Takes the partition's present `generation` into account.
    pub fn enter(&mut self, generation: u64) {
        self.reach(Openings { generation, ..self.opened });
    }

    /// Takes the `write_offs` of its partition into account.
    pub fn heed(&mut self, write_offs: Counts) {
        self.reach(Openings { counts: write_offs, ..self.opened });
        self.lost = self.lost.join(write_offs);
    }

    /// The last losses that it knows of.
    pub fn losses(&self) -> Counts {
        self.lost
    }

    /// Notes that the journal is newer than these `write_offs`. With gaps of its own it is not new.
    pub fn outdate(&mut self, write_offs: Counts) {
        if self.opened.counts == write_offs {
            let filled = Openings { generation: 0, counts: write_offs };
            self.merge(Self { opened: filled, filled, ..Self::default() });
        }
    }

    /// Notes that the journal is new in this `generation`, so that it has lost nothing in an earlier one.
    pub fn found(&mut self, generation: u64) {
        let opened = Openings { generation, counts: Counts::default() };
        self.merge(Self { opened, filled: opened, ..Self::default() });
    }

    pub fn open(&mut self, gap: Gap, author: Author) {
        let counts = self.opened.counts.and_one_by(author);
        self.reach(Openings { counts, ..self.opened });
        if gap >= Gap::Lost {
            self.lost = self.lost.with_count_of(author.site, counts);
        }
    }

    /// Notes that a guardian of the deal in epoch `dealt` has had nothing more to give since the last opening.
    pub fn witness(&mut self, phone: PeerKey, dealt: u64) {
        let witnesses = Witnesses { dealt, phones: [phone].into() };
        self.merge(Self { opened: self.opened, witnesses, ..Self::default() });
    }

    /// The guardians who have said so, if they are of that deal.
    pub fn witnesses_of(&self, dealt: u64) -> impl Iterator<Item = PeerKey> {
        self.witnesses.phones.iter().copied().filter(move |_| self.witnesses.dealt == dealt)
    }

    /// Closes every gap that it knows of.
    pub fn close(&mut self) {
        (self.filled, self.witnesses) = (self.opened, Witnesses::default());
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.reach(other.opened);
        (self.lost, self.filled) = (self.lost.join(other.lost), self.filled.join(other.filled));
        if self.filled == self.opened {
            self.close();
        } else if other.opened == self.opened {
            self.witnesses.merge(other.witnesses);
        }
    }

    /// The openings alone.
    pub(super) fn unfilled(&self) -> Self {
        Self { opened: self.opened, lost: self.lost, ..Self::default() }
    }

    /// It changes whenever a gap opens or closes.
    pub fn history(&self) -> [Openings; 2] {
        [self.opened, self.filled]
    }

    /// A further opening dismisses the witnesses, since they may have left out what it is about.
    fn reach(&mut self, openings: Openings) {
        let opened = self.opened.join(openings);
        if std::mem::replace(&mut self.opened, opened) != opened {
            self.witnesses = Witnesses::default();
        }
    }
}

impl Openings {
    fn join(self, other: Self) -> Self {
        let generation = self.generation.max(other.generation);
        Self { generation, counts: self.counts.join(other.counts) }
    }
}

impl Witnesses {
    fn merge(&mut self, other: Self) {
        if other.dealt > self.dealt {
            *self = other;
        } else if other.dealt == self.dealt {
            self.phones.extend(other.phones);
        }
    }
}
