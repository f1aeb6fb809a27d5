//! In which runs writes cross, and in which order (R1).
//!
//! A word **needs** its own batch, and each batch that has moved a value which it ends. A batch needs the words that
//! have come of its writes, and each batch that has moved one of its values on. What needs each other is one run,
//! and any other need is met by an earlier run.

use std::collections::{BTreeMap, BTreeSet};

use crate::journal::Journal;
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::node::owner::values::ending::Target;
use crate::node::owner::values::writes::Write;
use crate::{Head, Key, Result};

/// More than a write takes to name one chunk.
const NAMING_BYTES: u64 = 32;

/// A word, or a batch by its last write.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node::owner) enum Tie<W> {
    Word(W),
    Batch(Head),
}

/// What crosses as one run.
pub(in crate::node::owner) struct Group<N> {
    pub ties: BTreeSet<N>,
    /// What they need of earlier groups.
    pub needed: BTreeSet<N>,
}

/// How the values of a group cross that are no longer than a chunk.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::node::owner) enum Small {
    Whole,
    /// No run holds them all. So each goes ahead as a chunk, like a large value, and the run only names it.
    Chunked,
}

impl Small {
    pub fn is_chunked(self, bytes: u64) -> bool {
        bytes > if self == Self::Whole { CHUNK_BYTES as u64 } else { NAMING_BYTES }
    }
}

/// A tie whose needs are being followed.
struct Visit<N> {
    /// Its place among the open ones.
    at: usize,
    /// The earliest place there that it leads back to.
    back_to: usize,
    rest: Vec<N>,
}

impl<W: Clone + Ord> Group<Tie<W>> {
    pub fn words(&self) -> impl Iterator<Item = &W> {
        self.ties.iter().filter_map(|tie| if let Tie::Word(it) = tie { Some(it) } else { None })
    }

    /// All the `groups` of one search as one. A value that has moved twice then never shows under two names.
    pub fn joined(groups: &[Self]) -> Self {
        let ties = groups.iter().flat_map(|it| &it.ties).cloned().collect();
        Self { ties, needed: BTreeSet::new() }
    }
}

/// The groups of the `first` ties and of all that they need, each behind those that it needs.
pub(in crate::node::owner) fn groups<N: Clone + Ord>(
    mut first: impl Iterator<Item = N>,
    mut needs: impl FnMut(&N) -> Result<Vec<N>>,
) -> Result<Vec<Group<N>>> {
    // Tarjan's search, without recursion: a chain of batches may be as long as a history.
    let (mut open, mut path) = (Vec::<(N, Vec<N>)>::new(), Vec::<Visit<N>>::new());
    // One that is no longer open has no place.
    let (mut places, mut groups) = (BTreeMap::<N, Option<usize>>::new(), Vec::new());
    loop {
        let next = path.last_mut().map_or_else(|| first.next(), |visit| visit.rest.pop());
        let back_to = match next.map(|tie| (places.get(&tie).copied(), tie)) {
            Some((Some(place), _)) => place,
            Some((None, tie)) => {
                let (at, rest) = (open.len(), needs(&tie)?);
                places.insert(tie.clone(), Some(at));
                open.push((tie, rest.clone()));
                path.push(Visit { at, back_to: at, rest });
                None
            }
            None => {
                let Some(Visit { at, back_to, .. }) = path.pop() else { return Ok(groups) };
                if back_to == at {
                    let (ties, needs): (BTreeSet<_>, Vec<_>) = open.drain(at..).unzip();
                    places.extend(ties.iter().map(|it| (it.clone(), None)));
                    let needed = needs.into_iter().flatten().filter(|it| !ties.contains(it));
                    groups.push(Group { needed: needed.collect(), ties });
                }
                Some(back_to)
            }
        };
        if let (Some(visit), Some(back_to)) = (path.last_mut(), back_to) {
            visit.back_to = visit.back_to.min(back_to);
        }
    }
}

impl Owner<'_> {
    /// The writes that have moved `value`: in each branch, the first of its key's `vacating` ones that ends it.
    /// Those are by branch, the latest first.
    pub(in crate::node::owner) fn movers(
        &mut self,
        journal: &Journal,
        (key, vacating): (&Key, &[Write]),
        value: &Target,
    ) -> Result<Vec<Head>> {
        let mut movers = Vec::new();
        for branch in vacating.chunk_by(|one, other| one.place.branch == other.place.branch) {
            let (mut ending, mut bound) = (0, branch.len());
            while ending < bound {
                let at = ending.midpoint(bound);
                match self.ender(journal, key, &branch[at], (value, &journal.root.settled))? {
                    Some(_) => ending = at + 1,
                    None => bound = at,
                }
            }
            movers.extend(branch[..ending].last().map(|it| it.head(journal)));
        }
        Ok(movers)
    }

    /// The batches of some `writes`.
    pub(in crate::node::owner) fn batches_of<W>(
        &mut self,
        journal: &Journal,
        writes: &[Head],
    ) -> Result<Vec<Tie<W>>> {
        let batches = writes.iter().map(|it| self.batch_of(journal, it));
        batches.filter_map(Result::transpose).map(|it| it.map(Tie::Batch)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grouped(first: &[u32], needs: impl Fn(u32) -> Vec<u32>) -> Vec<[Vec<u32>; 2]> {
        let groups = groups(first.iter().copied(), |it| Ok(needs(*it))).unwrap().into_iter();
        groups.map(|it| [it.ties, it.needed].map(Vec::from_iter)).collect()
    }

    #[test]
    fn ties_that_need_each_other_are_one_group_behind_what_they_need() {
        let needs =
            |tie: u32| [&[1][..], &[2, 3], &[0], &[4], &[3], &[3, 0], &[]][tie as usize].into();
        let expected = [[vec![3, 4], vec![]], [vec![0, 1, 2], vec![3]], [vec![5], vec![0, 3]]];
        assert_eq!(grouped(&[1, 5, 4], needs), expected);
        assert_eq!(grouped(&[4], needs), expected[..1]);
    }

    #[test]
    fn a_long_chain_takes_no_stack() {
        let groups = grouped(&[0], |tie| Vec::from_iter((tie < 50_000).then_some(tie + 1)));
        assert!(groups.into_iter().flat_map(|[ties, _]| ties).eq((0..=50_000).rev()));
    }
}
