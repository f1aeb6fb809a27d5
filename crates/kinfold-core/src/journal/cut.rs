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

/// A cut as a row holds it. It is either the cut itself, which never ends in 0, or else a list
/// that does: a number of steps by which logs were retired, and each branch and position at which
/// the cut differs from what those steps give.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Folded(pub(super) Cut);

impl Cut {
    /// The cut that has `places`, if each is in one of that many `branches`.
    pub(super) fn of(places: &[Place], branches: usize) -> Option<Self> {
        let mut cut = Self::default();
        for place in places {
            cut.raise(Some(*place).filter(|place| place.branch < branches)?);
        }
        Some(cut)
    }

    /// This cut as its difference from `retired`, which is what that many `steps` give.
    pub(super) fn fold(&self, steps: usize, retired: &Self) -> Folded {
        let branches = 0..self.0.len().max(retired.0.len());
        let differing = branches.filter(|branch| self.get(*branch) != retired.get(*branch));
        let pairs = differing.flat_map(|branch| [branch as u64, self.get(branch)]);
        Folded(Self([steps as u64].into_iter().chain(pairs).chain([0]).collect()))
    }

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
        while self.0.pop_if(|seq| *seq == 0).is_some() {}
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let places = self.0.iter().enumerate().map(|(branch, &seq)| Place { branch, seq });
        places.filter(|place| place.seq > 0)
    }
}

impl Folded {
    pub(super) fn len(&self) -> usize {
        self.0.0.len()
    }

    /// The cut, unless it names more `steps` or `branches` than there are.
    pub(super) fn unfold(&self, steps: &[Place], branches: usize) -> Option<Cut> {
        let [count, pairs @ .., 0] = &self.0.0[..] else { return Some(self.0.clone()) };
        let Cut(mut seqs) = Cut::of(steps.get(..usize::try_from(*count).ok()?)?, branches)?;
        seqs.resize(branches, 0);
        for pair in pairs.chunks(2) {
            *seqs.get_mut(usize::try_from(pair[0]).ok()?)? = *pair.get(1)?;
        }
        while seqs.pop_if(|seq| *seq == 0).is_some() {}
        Some(Cut(seqs))
    }
}
