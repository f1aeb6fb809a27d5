//! Sets of facts that include their ancestors, as one position for each local branch.

use serde::{Deserialize, Serialize};

/// A fact by this replica's own numbering of branches. It never leaves the replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub branch: usize,
    pub seq: u64,
}

/// The highest position in each branch, or 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cut(Vec<u64>);

impl Cut {
    pub fn get(&self, branch: usize) -> u64 {
        self.0.get(branch).copied().unwrap_or(0)
    }

    pub fn has(&self, place: Place) -> bool {
        self.get(place.branch) >= place.seq
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.places().all(|place| self.has(place))
    }

    /// Adds `place`, and says whether it was new.
    pub fn raise(&mut self, place: Place) -> bool {
        let new = !self.has(place);
        if new {
            self.0.resize(self.0.len().max(place.branch + 1), 0);
            self.0[place.branch] = place.seq;
        }
        new
    }

    /// Adds all of `other`, and says whether anything was new.
    pub fn join(&mut self, other: &Self) -> bool {
        other.places().fold(false, |new, place| self.raise(place) | new)
    }

    /// Keeps only what `other` has too.
    pub fn meet(&mut self, other: &Self) {
        for (branch, seq) in self.0.iter_mut().enumerate() {
            *seq = other.get(branch).min(*seq);
        }
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let places = self.0.iter().enumerate().map(|(branch, &seq)| Place { branch, seq });
        places.filter(|place| place.seq > 0)
    }
}
