//! One guardian's step in the agreement on one prior state (R7 to R9).
//!
//! This is single-decree Paxos without a leader or a timeout. A ballot contains its proposal, so
//! it has one value by construction. The step depends only on the votes that a guardian holds, so
//! votes may be carried by anyone, in any order, however late.

use std::cmp::Reverse;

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

/// The closings of one epoch that a replica holds, each as its guardian and its proposal (R9).
#[derive(Clone, Debug)]
pub struct Closings<G, P>(pub Vec<(G, P)>);

impl<P: Copy + Ord> Vote<P> {
    /// The vote of a guardian that has said nothing.
    pub const NONE: Self = Self { promise: None, accept: None };

    /// The proposals that others must know to be eligible before they count this vote.
    pub fn rests_on(&self) -> impl Iterator<Item = P> + use<P> {
        let ballots = [self.accept, self.promise.filter(|ballot| ballot.round != 1)];
        ballots.into_iter().flatten().map(|ballot| ballot.proposal)
    }

    /// Raises this vote as far as `known` allows, and returns the decision if there is one.
    pub fn step(&mut self, known: Known<'_, P>) -> Option<P> {
        let eligible = |proposal: &P| known.eligible.contains(proposal);
        let mut votes = self.with_credible_others(known);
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

    /// This vote, then each other that an honest guardian could have given on what `known` shows.
    ///
    /// The rest count as not yet delivered, which is always safe. Following them would let one
    /// guardian lead the others to a recovery that only it approved, or use up the rounds.
    fn with_credible_others(&self, known: Known<'_, P>) -> Vec<Self> {
        let is_eligible = |proposal: P| known.eligible.contains(&proposal);
        let credible = known.others.iter().filter(|vote| vote.rests_on().all(is_eligible));
        let mut votes = Vec::with_capacity(known.others.len() + 1);
        votes.extend([self].into_iter().chain(credible));
        votes
    }
}

impl<G: Copy + Eq, P: Copy + Ord> Closings<G, P> {
    /// Whether `guardian` has closed for two proposals, and so counts as failed.
    pub fn is_liar(&self, guardian: G) -> bool {
        self.0.iter().filter(|(by, _)| *by == guardian).count() > 1
    }

    /// How many are for `proposal`.
    pub fn support(&self, proposal: P) -> usize {
        self.0.iter().filter(|(_, closed)| *closed == proposal).count()
    }

    /// The proposals that a guardian may follow, which leaves liars out. If one has split the
    /// others, the proposal with the most comes first.
    pub fn to_follow(&self) -> Vec<P> {
        let credible = Self(self.0.iter().copied().filter(|(by, _)| !self.is_liar(*by)).collect());
        let mut closed: Vec<P> = credible.0.iter().map(|(_, proposal)| *proposal).collect();
        closed.sort_by_key(|proposal| Reverse((credible.support(*proposal), *proposal)));
        closed
    }

    /// Whether two proposals have won: by a quorum of these, or by the commit of `winner`.
    pub fn show_two_commits(&self, threshold: usize, winner: Option<P>) -> bool {
        let proposals = self.0.iter().map(|(_, proposal)| *proposal);
        let mut won = proposals.filter(|closed| self.support(*closed) >= threshold).chain(winner);
        won.next().is_some_and(|first| won.any(|other| other != first))
    }
}

/// The proposal of a ballot that a quorum has accepted.
fn decided<P: Copy + Ord>(votes: &[Vote<P>], threshold: usize) -> Option<P> {
    let accepts = || votes.iter().filter_map(|vote| vote.accept);
    let won = accepts().find(|ballot| accepts().filter(|a| a == ballot).count() >= threshold);
    won.map(|ballot| ballot.proposal)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vote(promise: (u64, u8), accept: Option<(u64, u8)>) -> Vote<u8> {
        let ballot = |(round, proposal)| Ballot { round, proposal };
        Vote { promise: Some(ballot(promise)), accept: accept.map(ballot) }
    }

    fn first_vote(others: &[Vote<u8>], eligible: &[u8]) -> Vote<u8> {
        let mut own = Vote::NONE;
        own.step(Known { threshold: 3, others, eligible, closed: &[], approved: None });
        own
    }

    #[test]
    fn an_accept_counts_only_with_its_approvals() {
        let accepted = vote((1, 1), Some((1, 1)));
        assert_eq!(first_vote(&[accepted], &[0]), vote((1, 0), None));
        assert_eq!(first_vote(&[accepted], &[0, 1]), accepted);
    }

    #[test]
    fn a_promise_without_approvals_counts_only_in_the_first_round() {
        assert_eq!(first_vote(&[vote((1, 1), None)], &[0]), vote((2, 0), None));
        assert_eq!(first_vote(&[vote((u64::MAX, 1), None); 2], &[0]), vote((1, 0), None));
    }
}
