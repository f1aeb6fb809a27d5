//! Sets of facts that include their ancestors, as one position for each local branch.

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

/// Most journals have no more logs than fit in place.
type Seqs = SmallVec<[u64; 6]>;

/// A fact by this replica's own numbering of branches. It never leaves the replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub branch: usize,
    pub seq: u64,
}

impl Place {
    /// The position before it.
    pub fn before(self) -> Self {
        Self { seq: self.seq - 1, ..self }
    }
}

/// The highest position in each branch, or 0. It never ends in 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cut(Seqs);

/// A cut as a row holds it. It is either the cut itself, or else a list that ends
/// in 0: a number of steps by which logs were retired, and each branch and position at which
/// the cut differs from what those steps give.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Folded(pub(super) Cut);

impl Cut {
    /// The cut that has `places`, if each is in one of that many `branches`.
    pub(super) fn of(places: &[Place], branches: usize) -> Option<Self> {
        let mut seqs: Seqs = smallvec![0; branches];
        for place in places {
            let seq = seqs.get_mut(place.branch)?;
            *seq = place.seq.max(*seq);
        }
        Some(Self::trimmed(seqs))
    }

    /// What it takes besides its own size.
    pub fn memory_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() * size_of::<u64>() } else { 0 }
    }

    fn trimmed(mut seqs: Seqs) -> Self {
        seqs.truncate(seqs.iter().rposition(|seq| *seq > 0).map_or(0, |last| last + 1));
        Self(seqs)
    }

    /// The shortest form of this cut. `retired` is what that many `steps` give.
    pub(super) fn fold(&self, steps: usize, retired: &Self) -> Folded {
        if steps == 0 && 2 * self.places().count() + 2 >= self.0.len() {
            return Folded(self.clone());
        }
        let mut list = self.difference(steps, retired);
        // The chunks that start a bulk log follow nothing that is retired.
        if list.len() > 2 * self.0.iter().filter(|seq| **seq > 0).count() + 2 {
            list = self.difference(0, &Self::default());
        }
        Folded(if list.len() < self.0.len() { Self(list) } else { self.clone() })
    }

    fn difference(&self, steps: usize, retired: &Self) -> Seqs {
        let mut list: Seqs = smallvec![steps as u64];
        for (branch, (seq, theirs)) in self.0.iter().zip(&retired.0).enumerate() {
            if seq != theirs {
                list.extend([branch as u64, *seq]);
            }
        }
        for branch in self.0.len().min(retired.0.len())..self.0.len().max(retired.0.len()) {
            if self.get(branch) != retired.get(branch) {
                list.extend([branch as u64, self.get(branch)]);
            }
        }
        list.push(0);
        list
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
        self.0.resize(self.0.len().max(other.0.len()), 0);
        let mut new = false;
        for (seq, theirs) in self.0.iter_mut().zip(&other.0) {
            (new, *seq) = (new | (theirs > seq), *theirs.max(seq));
        }
        new
    }

    /// Keeps only what `other` has too.
    pub fn meet(&mut self, other: &Self) {
        *self = Self::trimmed(self.0.iter().zip(&other.0).map(|(a, b)| *a.min(b)).collect());
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let places = self.0.iter().enumerate().map(|(branch, &seq)| Place { branch, seq });
        places.filter(|place| place.seq > 0)
    }
}

impl Extend<Place> for Cut {
    fn extend<I: IntoIterator<Item = Place>>(&mut self, places: I) {
        places.into_iter().for_each(|place| _ = self.raise(place));
    }
}

impl FromIterator<Place> for Cut {
    fn from_iter<I: IntoIterator<Item = Place>>(places: I) -> Self {
        let mut cut = Self::default();
        cut.extend(places);
        cut
    }
}

impl Serialize for Cut {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cut {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Cut {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a position for each branch")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut seqs: A) -> Result<Self, A::Error> {
        self.0.reserve_exact(seqs.size_hint().unwrap_or(0));
        while let Some(seq) = seqs.next_element()? {
            self.0.push(seq);
        }
        Ok(self)
    }
}

impl Folded {
    /// The cut, unless it names more `steps` or `branches` than there are. `retired` is what all
    /// the steps give.
    pub(super) fn unfold(&self, steps: &[Place], retired: &Cut, branches: usize) -> Option<Cut> {
        let [count, pairs @ .., 0] = &self.0.0[..] else { return Some(self.0.clone()) };
        let Cut(mut seqs) = match usize::try_from(*count).ok()? {
            count if count == steps.len() => retired.clone(),
            count => Cut::of(steps.get(..count)?, branches)?,
        };
        seqs.resize(branches, 0);
        for pair in pairs.chunks(2) {
            *seqs.get_mut(usize::try_from(pair[0]).ok()?)? = *pair.get(1)?;
        }
        Some(Cut::trimmed(seqs))
    }
}
