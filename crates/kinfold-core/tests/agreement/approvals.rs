//! Guardians that have spent their free approvals on different proposals still meet on one (R6).
//!
//! Only a quorum is alive. Each hears of proposals and of the others' votes in any order. The rule is
//! restated here, with one free approval for the eight, and as many more as the quorum has other members.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const MEETS: &str = "a proposal is eligible once all have heard each other";
const SPENDS_ALL: &str = "a guardian uses its last approval";

const QUORUM: usize = 3;
const PROPOSALS_MAX: u8 = 4;
const FREE: u32 = 1;

#[derive(Clone, Copy)]
struct Rule {
    /// How many approvals are kept for the most approved proposal.
    kept: u32,
    /// A tie goes to a proposal that the guardian has approved, and only then by hash.
    prefers_own: bool,
    /// How many proposals are made.
    proposals: u8,
}

const PRODUCTION: Rule =
    Rule { kept: QUORUM as u32 - 1, prefers_own: false, proposals: PROPOSALS_MAX };

/// Sets of proposals, with a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Guardian {
    held: u8,
    /// The last vote that it has of each guardian.
    votes: [u8; QUORUM],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum News {
    Proposal(u8),
    VoteOf(usize),
}

impl Guardian {
    fn approvals(&self, proposal: u8) -> usize {
        self.votes.iter().filter(|it| has(**it, proposal)).count()
    }

    fn knows_eligible(&self) -> bool {
        (0..PROPOSALS_MAX).any(|it| self.approvals(it) == QUORUM)
    }
}

impl Rule {
    fn hear(self, all: &mut [Guardian; QUORUM], at: usize, news: News) {
        match news {
            News::Proposal(proposal) => all[at].held |= 1 << proposal,
            News::VoteOf(other) => all[at].votes[other] = all[other].votes[other],
        }
        let (guardian, own) = (all[at], all[at].votes[at]);
        let held = (0..PROPOSALS_MAX).filter(|it| has(guardian.held, *it));
        let leader =
            held.max_by_key(|it| (guardian.approvals(*it), self.prefers_own && has(own, *it), *it));
        // The first proposal that it holds is its leader, and takes the free approval.
        if let Some(leader) = leader.filter(|_| !guardian.knows_eligible())
            && own.count_ones() < FREE + self.kept
        {
            all[at].votes[at] |= 1 << leader;
        }
    }

    fn all_news(self) -> impl Iterator<Item = (usize, News)> {
        let news = (0..self.proposals).map(News::Proposal).chain((0..QUORUM).map(News::VoteOf));
        itertools::iproduct!(0..QUORUM, news)
    }

    fn meets(self, mut all: [Guardian; QUORUM]) -> bool {
        let mut before = None;
        while before.replace(all) != Some(all) {
            self.all_news().for_each(|(at, news)| self.hear(&mut all, at, news));
        }
        all.iter().all(Guardian::knows_eligible)
    }
}

impl Model for Rule {
    type State = [Guardian; QUORUM];
    type Action = (usize, News);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Default::default()]
    }

    fn actions(&self, all: &Self::State, actions: &mut Vec<Self::Action>) {
        if (0..QUORUM).fold(u8::MAX, |common, at| common & all[at].votes[at]) == 0 {
            actions.extend(self.all_news());
        }
    }

    fn next_state(&self, all: &Self::State, (at, news): Self::Action) -> Option<Self::State> {
        let mut next = *all;
        self.hear(&mut next, at, news);
        (next != *all).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(MEETS, |rule, all| rule.meets(*all)),
            Property::<Self>::sometimes(SPENDS_ALL, |rule, all| {
                all[0].votes[0].count_ones() == FREE + rule.kept
            }),
        ]
    }
}

fn has(set: u8, proposal: u8) -> bool {
    set >> proposal & 1 == 1
}

#[test]
fn no_order_of_proposals_and_votes_splits_the_approvals_for_good() {
    exhaust(Rule { proposals: 3, ..PRODUCTION });
}

#[test]
#[ignore = "needs a CPU minute"]
fn nor_does_one_with_more_proposals_than_a_guardian_can_approve() {
    exhaust(PRODUCTION);
}

#[test]
fn fewer_kept_approvals_or_a_tie_that_each_breaks_for_itself_would_split_them() {
    (0..PRODUCTION.kept).for_each(|kept| refute(Rule { kept, ..PRODUCTION }, MEETS));
    refute(Rule { prefers_own: true, ..PRODUCTION }, MEETS);
}
