//! Naming a set of facts by its heads, in a size that does not grow with the retired logs.

use std::collections::BTreeSet;

use super::{Branch, Cut, Journal, Place};
use crate::rows::Rows;
use crate::{Head, Result};

impl Journal {
    /// The branches whose tips are not retired.
    pub fn named_branches(&self) -> impl Iterator<Item = (Place, &Branch)> {
        self.branches().filter(|(tip, _)| !self.is_retired(*tip))
    }

    /// The heads of everything held, in an order that all replicas share.
    pub fn tips(&self) -> Vec<Head> {
        let mut tips: Vec<Head> = self.root.branches.iter().map(|branch| branch.tip).collect();
        tips.sort_unstable();
        tips
    }

    /// What a guardian names when it closes an epoch (R9): the tips, without the orphans that a
    /// base has passed over. Nothing can acknowledge those any more.
    pub fn closing_heads(&self) -> Vec<Head> {
        let mut tips = self.tips();
        tips.retain(|tip| !self.has_base_for(tip.log.seat));
        tips
    }

    /// What a peer that says it holds `heads` has of this replica's facts. Unless `exact`, a head
    /// that is unknown here is taken to be ahead of its whole log.
    pub fn cut_of(&self, rows: &mut Rows, heads: &[Head], exact: bool) -> Result<Cut> {
        let mut cut = self.find_held(rows, heads)?.ancestors;
        for head in heads.iter().filter(|_| !exact) {
            if self.find(rows, head)?.is_none() {
                for (tip, _) in self.branches().filter(|(_, branch)| branch.tip.log == head.log) {
                    cut.raise(tip);
                }
            }
        }
        Ok(cut)
    }

    pub fn heads(&self, rows: &mut Rows, cut: &Cut) -> Result<Vec<Head>> {
        self.all_heads(rows, cut)
    }

    /// The last fact of `cut` in every log, retired or not. It depends on `cut` alone.
    pub(super) fn all_heads(&self, rows: &mut Rows, cut: &Cut) -> Result<Vec<Head>> {
        self.heads_at(rows, self.leaves(cut))
    }

    /// The places of `cut` from which no fork in it goes on.
    fn leaves(&self, cut: &Cut) -> impl Iterator<Item = Place> {
        let branches = cut.places().map(|place| &self.root.branches[place.branch]);
        let forks = branches.filter_map(|branch| Some((branch.parent?, branch.start)));
        let forks = BTreeSet::from_iter(forks);
        cut.places().filter(move |place| !forks.contains(&(place.branch, place.seq)))
    }

    /// In an order that all replicas share.
    fn heads_at(&self, rows: &mut Rows, places: impl Iterator<Item = Place>) -> Result<Vec<Head>> {
        let heads = places.map(|place| self.head_at(rows, place));
        let mut heads = heads.collect::<Result<Vec<_>>>()?;
        heads.sort_unstable();
        Ok(heads)
    }
}
