//! A guardian's seat is revoked amid an agreement, and the others learn of it one by one (R6).
//!
//! Guardian 0 is the stolen phone. With guardians 1 and 2 it approves a thief's recovery, and
//! guardians 1 to 4 approve the owner's rival. Each step sees any of the others' newest votes. The
//! main model covers older votes, and eligibility that comes and goes in any way.
//!
//! A newcomer that fails takes back its word on a guardian change in the same way (R10). The change
//! then stands in the thief's place, and all five guardians' votes go on counting.

use itertools::{Itertools, iproduct};
use kinfold_core::agreement::Known;
use kinfold_core::eligibility::Support;
use stateright::{Model, Property};

use crate::{Proposal, Vote, exhaust, refute};

const ONE_DECISION: &str = "at most one proposal is decided";
const NO_NEW_START: &str = "the thief wins only if a guardian accepted before it knew";
const PROGRESS: &str = "once all know, any three others decide";
const TOO_LATE: &str = "a guardian that knows follows an earlier accept of the thief's";

const QUORUM: usize = 3;
const ROUNDS_MAX: u64 = 2;
const TURNS_MAX: usize = 4;

struct Revocation {
    is_enough: fn(Support, usize) -> bool,
    /// The thief's proposal, 0 or 1. The other is the owner's.
    thief: Proposal,
    /// The guardian whose seat is revoked, or none if a newcomer has failed.
    stolen: Option<usize>,
}

const PRODUCTION: Revocation =
    Revocation { is_enough: Support::is_enough, thief: 1, stolen: Some(0) };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    guardians: Vec<Guardian>,
    /// A guardian other than the stolen one accepted the thief's proposal before it knew.
    accepted_unaware: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    vote: Vote,
    closed: Option<Proposal>,
    knows: bool,
}

impl Model for Revocation {
    type State = State;
    type Action = (usize, Guardian);

    fn init_states(&self) -> Vec<State> {
        let guardians = vec![Guardian { vote: Vote::NONE, closed: None, knows: false }; 5];
        vec![State { guardians, accepted_unaware: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, own) in state.guardians.iter().enumerate().filter(|(_, g)| g.closed.is_none()) {
            let views = (0..5).filter(|other| *other != index).powerset();
            let steps = iproduct!(views, [0, 1].into_iter().powerset());
            let steps = steps.map(|(heard, known)| self.step(state, index, &heard, &known));
            let next = steps.chain([Guardian { knows: Some(index) != self.stolen, ..*own }]);
            let within = |it: &Guardian| it.vote.promise.is_none_or(|b| b.round <= ROUNDS_MAX);
            actions.extend(next.filter(within).sorted().dedup().map(|next| (index, next)));
        }
    }

    fn next_state(&self, state: &State, (index, guardian): Self::Action) -> Option<State> {
        let mut next = state.clone();
        next.accepted_unaware |=
            Some(index) != self.stolen && !guardian.knows && self.backs_thief(&guardian);
        next.guardians[index] = guardian;
        // The step never sees which of the others voted, and the approvals are given already.
        next.guardians[self.first()..].sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_DECISION, |_, state| {
                state.guardians.iter().filter_map(|guardian| guardian.closed).all_equal()
            }),
            Property::<Self>::always(NO_NEW_START, |model, state| {
                state.accepted_unaware
                    || !state.guardians[model.first()..].iter().any(|g| model.backs_thief(g))
            }),
            Property::<Self>::always(PROGRESS, |model, state| {
                (model.first()..5).combinations(QUORUM).all(|live| model.decides(state, &live))
            }),
            Property::<Self>::sometimes(TOO_LATE, |model, state| {
                state.guardians.iter().any(|g| g.knows && g.closed == Some(model.thief))
            }),
        ]
    }
}

impl Revocation {
    /// The first guardian that is not stolen.
    fn first(&self) -> usize {
        self.stolen.map_or(0, |stolen| stolen + 1)
    }

    fn backs_thief(&self, guardian: &Guardian) -> bool {
        [guardian.vote.accept.map(|ballot| ballot.proposal), guardian.closed]
            .contains(&Some(self.thief))
    }

    /// A step on the statements of the guardians `heard`, and the approvals of the `known` proposals.
    fn step(&self, state: &State, index: usize, heard: &[usize], known: &[Proposal]) -> Guardian {
        let mut own = state.guardians[index];
        let heard = heard.iter().filter(|other| !own.knows || Some(**other) != self.stolen);
        let heard = heard.map(|other| state.guardians[*other]).collect_vec();
        let revoked = usize::from(own.knows);
        let thief = Support {
            approvals: QUORUM - revoked,
            revoked_approvals: revoked,
            is_accepted: heard.iter().chain([&own]).any(|guardian| self.backs_thief(guardian)),
        };
        let is_eligible = |it: &Proposal| *it != self.thief || (self.is_enough)(thief, QUORUM);
        own.closed = own.vote.step(Known {
            threshold: QUORUM,
            others: &heard.iter().map(|guardian| guardian.vote).collect_vec(),
            eligible: &known.iter().copied().filter(is_eligible).collect_vec(),
            closed: &heard.iter().filter_map(|guardian| guardian.closed).collect_vec(),
            approved: known.iter().copied().max(),
        });
        own
    }

    fn decides(&self, state: &State, live: &[usize]) -> bool {
        let mut state = state.clone();
        state.guardians[self.first()..].iter_mut().for_each(|guardian| guardian.knows = true);
        for index in live.iter().copied().cycle().take(TURNS_MAX * live.len()) {
            if state.guardians[index].closed.is_none() {
                let others = (0..5).filter(|other| *other != index).collect_vec();
                state.guardians[index] = self.step(&state, index, &others, &[0, 1]);
            }
        }
        live.iter().all(|index| state.guardians[*index].closed.is_some())
    }
}

#[test]
fn a_revoked_yes_starts_nothing_and_stalls_nothing() {
    exhaust(PRODUCTION);
}

#[test]
#[ignore = "takes a quarter of a minute"]
fn nor_does_it_if_the_thiefs_proposal_is_the_lower() {
    exhaust(Revocation { thief: 0, ..PRODUCTION });
}

#[test]
fn dropping_a_revoked_yes_outright_would_stall_the_agreement_for_good() {
    refute(
        Revocation { is_enough: |support, quorum| support.approvals >= quorum, ..PRODUCTION },
        PROGRESS,
    );
}

#[test]
fn counting_a_revoked_yes_would_let_the_thief_win() {
    let is_enough = |it: Support, quorum| it.approvals + it.revoked_approvals >= quorum;
    refute(Revocation { is_enough, ..PRODUCTION }, NO_NEW_START);
}

#[test]
fn a_failed_newcomers_word_starts_nothing_and_stalls_nothing() {
    exhaust(Revocation { stolen: None, ..PRODUCTION });
}

#[test]
#[ignore = "takes a quarter of a minute"]
fn nor_does_it_if_the_change_is_the_lower_proposal() {
    exhaust(Revocation { stolen: None, thief: 0, ..PRODUCTION });
}
