//! Guardians who never meet, and a mailbox that keeps the newest that each has said.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use kinfold_core::agreement::Known;

use crate::{Proposal, Step, Vote};

pub struct Mailbox {
    step: Step,
    threshold: usize,
    pub votes: Vec<Vote>,
    pub closings: BTreeMap<usize, Proposal>,
    /// The guardians who approved each proposal.
    pub approvals: BTreeMap<Proposal, BTreeSet<usize>>,
}

impl Mailbox {
    pub fn new(step: Step, threshold: usize, votes: Vec<Vote>) -> Self {
        Self { step, threshold, votes, closings: BTreeMap::new(), approvals: BTreeMap::new() }
    }

    /// One wake: `guardian` fetches, approves, steps once and publishes.
    pub fn wake(&mut self, guardian: usize, approve: impl IntoIterator<Item = Proposal>) {
        if self.closings.contains_key(&guardian) {
            return;
        }
        for proposal in approve {
            self.approvals.entry(proposal).or_default().insert(guardian);
        }
        let approved_by = |test: &dyn Fn(&BTreeSet<usize>) -> bool| {
            self.approvals.iter().filter(|(_, by)| test(by)).map(|(p, _)| *p).collect_vec()
        };
        let mut others = self.votes.clone();
        others.remove(guardian);
        let known = Known {
            threshold: self.threshold,
            others: &others,
            eligible: &approved_by(&|by| by.len() >= self.threshold),
            closed: &self.closings.values().copied().collect_vec(),
            approved: approved_by(&|by| by.contains(&guardian)).pop(),
        };
        if let Some(decision) = (self.step)(&mut self.votes[guardian], known) {
            self.closings.insert(guardian, decision);
        }
    }

    /// How many of `wakes` it takes until a quorum of closings makes a commit.
    pub fn wakes_to_commit<A: IntoIterator<Item = Proposal>>(
        &mut self,
        wakes: impl IntoIterator<Item = usize>,
        approve: impl Fn(usize) -> A,
    ) -> Option<usize> {
        let last = wakes.into_iter().position(|guardian| {
            self.wake(guardian, approve(guardian));
            self.closings.len() >= self.threshold && self.closings.values().all_equal()
        });
        last.map(|index| index + 1)
    }
}
