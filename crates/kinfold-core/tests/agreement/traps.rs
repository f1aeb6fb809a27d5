//! Shortcuts that look harmless. Each is put into the production step, and the model must fail.

use itertools::Itertools;
use kinfold_core::agreement::{Ballot, Known};
use stateright::{Checker, Model, UniformChooser};

use crate::model::{Agreement, ONE_DECISION, ONLY_ELIGIBLE, PROGRESS, Search};
use crate::{Proposal, Step, Vote, refute, rivals, with_liars};

/// Walks the model until `property` fails. Views are exact, so the failure is a real history.
fn assert_breaks(property: &'static str, model: Agreement, step: Step) {
    let model = Agreement { step, search: Search::Exact, checked: vec![property], ..model };
    let walks = model.checker().target_state_count(100_000);
    let found = walks.spawn_simulation(0, UniformChooser).join();
    let steps = found.assert_any_discovery(property).into_actions();
    println!("\"{property}\" fails after {} steps: {steps:#?}", steps.len());
}

#[test]
fn an_accept_that_does_not_raise_the_promise_allows_two_decisions() {
    assert_breaks(ONE_DECISION, rivals(5, 3, (2, 1)), |vote, known| {
        let before = *vote;
        let decision = vote.step(known);
        if vote.accept != before.accept {
            vote.promise = before.promise;
        }
        decision
    });
}

#[test]
fn waiting_until_a_ballot_cannot_succeed_stalls_on_silent_guardians() {
    assert_breaks(PROGRESS, rivals(5, 3, (1, 1)), |vote, known| {
        let (before, decision) = (*vote, vote.step(known));
        let Some(old) = before.promise.filter(|old| vote.promise != Some(*old)) else {
            return decision;
        };
        let gone = known.others.iter().filter(|other| other.promise > Some(old)).count();
        if 5 - gone >= known.threshold {
            *vote = before;
        }
        decision
    });
}

#[test]
fn signing_only_once_deadlocks_on_a_split() {
    assert_breaks(PROGRESS, rivals(5, 3, (1, 1)), |vote, known: Known<'_, Proposal>| {
        let best = known.eligible.iter().max().map(|&proposal| Ballot { round: 1, proposal });
        let signed = vote.accept.or(best);
        *vote = Vote { promise: signed, accept: signed };
        let signatures = known.others.iter().map(|other| other.accept).chain([signed]).flatten();
        let mut counts = signatures.map(|ballot| ballot.proposal).sorted().dedup_with_count();
        counts.find(|(count, _)| *count >= known.threshold).map(|(_, proposal)| proposal)
    });
}

#[test]
fn following_an_accept_without_its_approvals_lets_one_guardian_lead_the_rest() {
    assert_breaks(ONLY_ELIGIBLE, with_liars(1), |vote, known| {
        let accepted = known.others.iter().filter_map(|other| Some(other.accept?.proposal));
        let eligible = &accepted.chain(known.eligible.iter().copied()).collect_vec();
        vote.step(Known { eligible, ..known })
    });
}

#[test]
fn following_a_closing_without_its_approvals_lets_one_guardian_lead_the_rest() {
    assert_breaks(ONLY_ELIGIBLE, with_liars(1), |vote, known| {
        known.closed.first().copied().or_else(|| vote.step(known))
    });
}

#[test]
fn a_vote_that_outlives_its_grounds_stalls_the_epoch() {
    refute(Agreement { keeps_grounds: false, ..rivals(5, 3, (2, 1)) }, PROGRESS);
}
