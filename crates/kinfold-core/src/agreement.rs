//! One guardian's step in the agreement on one prior state (R7, R8).
//!
//! This is single-decree Paxos without a leader or a timeout. A ballot contains its proposal, so
//! it has one value by construction. The step depends only on the votes that a guardian holds, so
//! votes may be carried by anyone, in any order, however late.

use serde::{Deserialize, Serialize};

/// A round and a proposal. `P` orders recoveries above other proposals, then by hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot<P> {
    /// The round, from 1.
    pub round: u64,
    /// The proposal.
    pub proposal: P,
}

/// A guardian's highest promise and highest accept. Both only rise, and `accept <= promise`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote<P> {
    /// The guardian accepts no lower ballot.
    pub promise: Option<Ballot<P>>,
    /// The highest ballot that the guardian accepted.
    pub accept: Option<Ballot<P>>,
}

/// What a guardian holds of one agreement.
#[derive(Clone, Copy, Debug)]
pub struct Known<'a, P> {
    /// The size of a quorum.
    pub threshold: usize,
    /// The newest vote of each other guardian.
    pub others: &'a [Vote<P>],
    /// The proposals that a quorum has approved.
    pub eligible: &'a [P],
    /// The proposals that closings name.
    pub closed: &'a [P],
    /// The best proposal that this guardian has approved.
    pub approved: Option<P>,
}

impl<P: Copy + Ord> Vote<P> {
    /// The vote of a guardian that has said nothing.
    pub const NONE: Self = Self { promise: None, accept: None };

    /// Raises this vote as far as `known` allows, and returns the decision if there is one.
    pub fn step(&mut self, known: Known<'_, P>) -> Option<P> {
        // A vote or closing for a proposal without its approvals counts as not yet delivered.
        // Otherwise one guardian could lead the rest to a recovery that only it approved.
        let eligible = |proposal: &P| known.eligible.contains(proposal);
        let others = known.others.iter().filter(|v| v.accept.is_none_or(|a| eligible(&a.proposal)));
        let mut votes: Vec<Self> = [*self].into_iter().chain(others.copied()).collect();
        let closed = known.closed.iter().copied().find(eligible);
        if let Some(decision) = closed.or_else(|| decided(&votes, known.threshold)) {
            return Some(decision);
        }

        let promised = votes.iter().filter_map(|vote| vote.promise).max();
        let accepted = votes.iter().filter_map(|vote| vote.accept).max();
        let value = (accepted.map(|ballot| ballot.proposal))
            .or(promised.map(|ballot| ballot.proposal).filter(eligible))
            .or(known.eligible.iter().copied().max());
        let Some(proposal) = value else {
            let first = known.approved.map(|proposal| Ballot { round: 1, proposal });
            self.promise = self.promise.max(first);
            return None;
        };

        let round = match promised {
            None => 1,
            Some(highest) if proposal >= highest.proposal => highest.round,
            Some(highest) => highest.round.checked_add(1)?,
        };
        let target = Some(Ballot { round, proposal });
        self.promise = target;
        votes[0] = *self;
        let promises = votes.iter().filter(|vote| vote.promise == target).count();
        if promises >= known.threshold || accepted == target {
            self.accept = target;
            votes[0] = *self;
        }
        decided(&votes, known.threshold)
    }
}

/// The proposal of a ballot that a quorum has accepted.
fn decided<P: Copy + Ord>(votes: &[Vote<P>], threshold: usize) -> Option<P> {
    let accepts = || votes.iter().filter_map(|vote| vote.accept);
    let won = accepts().find(|ballot| accepts().filter(|a| a == ballot).count() >= threshold);
    won.map(|ballot| ballot.proposal)
}
