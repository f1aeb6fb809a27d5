//! Naming a set of facts by its heads, in a size that does not grow with the retired logs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::retired::Gone;
use super::{Branch, Cut, Journal, Place};
use crate::limits::HEADS_MAX;
use crate::rows::Rows;
use crate::{Head, LogId, Result};

/// What a replica tells a peer that it holds: these heads, and all their ancestors.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub heads: Vec<Head>,
    /// Its [latest base](Journal::latest_base), which is among those ancestors. A peer that is
    /// behind cannot see that from the heads, and would send the retired logs again.
    pub latest_base: u64,
}

impl Journal {
    /// The branches whose tips are not retired.
    pub fn named_branches(&self) -> impl Iterator<Item = (Place, &Branch)> {
        self.branches().filter(|(tip, _)| !self.is_retired(*tip))
    }

    /// Heads that have all that is held below them, in an order that all replicas share.
    pub fn tips(&self) -> Vec<Head> {
        let mut tips = Vec::from_iter(self.named_branches().map(|(_, branch)| branch.tip));
        if tips.len() > HEADS_MAX {
            // Only thieves leave so many orphans. The oldest are no longer offered.
            tips.sort_unstable_by_key(|tip| (!self.has_base_for(tip.log.seat), *tip));
            tips.drain(..tips.len() - HEADS_MAX);
        }
        tips.sort_unstable();
        tips
    }

    /// The most that a closing can name: the tips, without the orphans that a base has passed
    /// over. Nothing can acknowledge those any more.
    pub fn closing_heads(&self) -> Vec<Head> {
        let mut tips = self.tips();
        tips.retain(|tip| !self.has_base_for(tip.log.seat));
        tips
    }

    pub fn holding(&self) -> Holding {
        Holding { heads: self.tips(), latest_base: self.latest_base() }
    }

    /// The same for a question. A peer may hold part of the pending saves that a base adopts, and not
    /// yet that base. It would send them back each time, unless their logs are named too.
    pub fn holding_to_ask(&self) -> Holding {
        let is_adopted = |tip: Place| self.is_retired(tip) && !self.root.settled.has(tip);
        let adopted = self.branches().filter(|(tip, _)| is_adopted(*tip));
        let mut holding = self.holding();
        holding.heads.extend(adopted.map(|(_, branch)| branch.tip));
        holding.heads.truncate(HEADS_MAX);
        holding
    }

    /// The same for a peer that may know none of the tips, because logs have forked. It adds the
    /// retired tips and ever earlier facts, so that the peer finds one from before the fork.
    pub fn exact_holding(&self, rows: &mut Rows) -> Result<Holding> {
        let mut heads = self.tips();
        for (tip, branch) in self.named_branches() {
            let back = (0..u64::BITS).map_while(|shift| tip.seq.checked_sub(1 << shift));
            for seq in back.take_while(|seq| *seq > branch.start) {
                heads.push(self.head_at(rows, Place { seq, ..tip })?);
            }
        }
        let retired = self.branches().filter(|(tip, _)| self.is_retired(*tip));
        heads.extend(Vec::from_iter(retired).iter().rev().map(|(_, branch)| branch.tip));
        heads.truncate(2 * HEADS_MAX);
        Ok(Holding { heads, latest_base: self.latest_base() })
    }

    /// What a peer has of this replica's facts. Unless `exact`, a head that is unknown here is
    /// taken to be ahead of its whole log, and an unknown base to be above the settled facts of the
    /// devices that had left by then.
    pub fn held_by(&self, rows: &mut Rows, peer: &Holding, exact: bool) -> Result<Cut> {
        let mut held = self.find_held(rows, &peer.heads)?;
        if exact {
            return Ok(held.ancestors);
        }
        for head in &peer.heads {
            if self.find(rows, head)?.is_none() {
                for (tip, _) in self.branches().filter(|(_, branch)| branch.tip.log == head.log) {
                    held.join(&self.closure(rows, tip)?);
                }
            }
        }
        if held.based < peer.latest_base && peer.latest_base <= self.epoch.number {
            let gone = Gone::by(&self.epoch_at(rows, peer.latest_base)?);
            for place in self.root.settled.places() {
                if gone.has(self.root.branches[place.branch].tip.log.seat) {
                    held.ancestors.raise(place);
                }
            }
        }
        Ok(held.ancestors)
    }

    /// Heads that have just `cut` below them. A retired fact is among them only if no other is
    /// above it.
    pub fn heads(&self, rows: &mut Rows, cut: &Cut) -> Result<Vec<Head>> {
        self.heads_keeping(rows, cut, |_| false)
    }

    /// The same, with a head in each log that it `keeps`.
    pub fn heads_keeping(
        &self,
        rows: &mut Rows,
        cut: &Cut,
        keeps: impl Fn(LogId) -> bool,
    ) -> Result<Vec<Head>> {
        let (mut retired, named): (Vec<_>, Vec<_>) = self.leaves(cut).partition(|place| {
            self.is_retired(*place) && !keeps(self.root.branches[place.branch].tip.log)
        });
        for place in &named {
            if !retired.is_empty() {
                let below = self.closure(rows, *place)?.ancestors;
                retired.retain(|place| !below.has(*place));
            }
        }
        self.heads_at(rows, named.into_iter().chain(retired))
    }

    /// The last fact of `cut` in every log, retired or not. It depends on `cut` alone.
    pub(super) fn all_heads(&self, rows: &mut Rows, cut: &Cut) -> Result<Vec<Head>> {
        self.heads_at(rows, self.leaves(cut))
    }

    /// The places of `cut` from which no fork in it goes on.
    pub(super) fn leaves(&self, cut: &Cut) -> impl Iterator<Item = Place> {
        let branches = cut.places().map(|place| &self.root.branches[place.branch]);
        let forks = branches.filter_map(|branch| Some((branch.parent?, branch.start)));
        let forks = BTreeSet::from_iter(forks);
        cut.places().filter(move |place| !forks.contains(&(place.branch, place.seq)))
    }

    /// In an order that all replicas share.
    pub(super) fn heads_at(
        &self,
        rows: &mut Rows,
        places: impl Iterator<Item = Place>,
    ) -> Result<Vec<Head>> {
        let heads = places.map(|place| self.head_at(rows, place));
        let mut heads = heads.collect::<Result<Vec<_>>>()?;
        heads.sort_unstable();
        Ok(heads)
    }
}
