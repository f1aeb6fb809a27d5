//! Checks of the production agreement step (R7, R8): a model check, its traps, and wake counts.
//! Smaller models check what follows a vote: lying closings (R9), a commit that is lost (R12, R14),
//! a chain of epochs, and moves (R19).
//!
//! The ignored tests are the same checks with wider bounds:
//! `cargo test --release -p kinfold-core --test agreement -- --ignored --nocapture`.

mod approvals;
mod bars;
mod cells;
mod challenges;
mod closings;
mod completeness;
mod consents;
mod deals;
mod descent;
mod echoes;
mod ending;
mod epochs;
mod folders;
mod handovers;
mod invitations;
mod leaving;
mod loans;
mod lock;
mod mailbox;
mod model;
mod moves;
mod objects;
mod revocations;
mod snapshots;
mod stances;
mod succession;
mod traps;
mod twins;
mod two_cells;
mod upgrades;
mod wakes;
mod warrants;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use kinfold_core::agreement::{self, Ballot, Known};
use model::{
    Agreement, CONTESTED, DECIDES, ONE_DECISION, ONLY_ELIGIBLE, PROGRESS, Search, VOTES_RISE,
};
use stateright::{Checker, HasDiscoveries, Model, UniformChooser};

type Proposal = u8;
type Vote = agreement::Vote<Proposal>;
type Step = fn(&mut Vote, Known<'_, Proposal>) -> Option<Proposal>;

/// What stateright needs of a model, and of its states and actions.
trait Checkable: Model<State: Value, Action: Value> + Send + Sync + 'static {}
impl<M: Model<State: Value, Action: Value> + Send + Sync + 'static> Checkable for M {}
trait Value: Clone + Debug + Eq + Hash + Send + Sync {}
impl<V: Clone + Debug + Eq + Hash + Send + Sync> Value for V {}

/// Two eligible proposals, 0 and 1, with ballots up to this round and proposal.
fn rivals(guardians: usize, threshold: usize, (round, proposal): (u64, Proposal)) -> Agreement {
    Agreement {
        step: Vote::step,
        guardians,
        threshold,
        eligible: vec![0, 1],
        ineligible: vec![],
        ballot_max: Ballot { round, proposal },
        liars: 0,
        forgetful: 0,
        keeps_grounds: true,
        search: Search::Widened,
        checked: vec![ONE_DECISION, ONLY_ELIGIBLE, VOTES_RISE, PROGRESS, DECIDES, CONTESTED],
        memo: Default::default(),
    }
}

/// 3 of 5 with one eligible proposal, and liars who push a higher one that lacks a quorum.
fn with_liars(liars: usize) -> Agreement {
    let mut model =
        Agreement { eligible: vec![0], ineligible: vec![1], liars, ..rivals(5, 3, (2, 0)) };
    model.checked.retain(|property| *property != CONTESTED);
    model
}

/// Visits every state of `model`.
fn exhaust(model: impl Checkable) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).threads(threads);
    let checker = checker.spawn_bfs().join();
    checker.assert_properties();
    println!("{} distinct states, depth {}", checker.unique_state_count(), checker.max_depth());
}

/// Searches `model` until `property` fails, and prints the history.
fn refute(model: impl Checkable, property: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let steps = checker.spawn_bfs().join().assert_any_discovery(property).into_actions();
    println!("\"{property}\" fails after {} steps: {steps:?}", steps.len());
}

/// Whether the actions that are `allowed` lead from `state` to one that `is_goal`.
fn can_reach<M: Model<State: Clone + Ord>>(
    model: &M,
    state: &M::State,
    allowed: impl Fn(&M::Action) -> bool,
    is_goal: impl Fn(&M::State) -> bool,
) -> bool {
    let (mut seen, mut open) = (BTreeSet::new(), vec![state.clone()]);
    while let Some(state) = open.pop() {
        if is_goal(&state) {
            return true;
        }
        let steps = model.next_steps(&state).into_iter().filter(|(action, _)| allowed(action));
        open.extend(steps.map(|(_, next)| next).filter(|next| seen.insert(next.clone())));
    }
    false
}

/// Takes seeded random walks through `model`, for this many states in all.
fn walk(model: Agreement, seed: u64, states: usize) {
    let walks =
        Agreement { search: Search::Sampled(4), ..model }.checker().target_state_count(states);
    let checker = walks.spawn_simulation(seed, UniformChooser).join();
    checker.assert_properties();
    println!("{} states, depth {}", checker.state_count(), checker.max_depth());
}

/// Walks with three eligible proposals, one that is not, and up to 8 rounds.
///
/// Progress costs far more to check than safety, so it gets walks of its own, a twentieth as long.
fn walk_many_rounds(guardians: usize, threshold: usize, states: usize) {
    let safety = vec![ONE_DECISION, ONLY_ELIGIBLE, VOTES_RISE, DECIDES, CONTESTED];
    for (seed, checked, states) in [(0, safety, states), (1, vec![PROGRESS], states / 20)] {
        let model = Agreement {
            eligible: vec![0, 1, 3],
            ineligible: vec![2],
            checked,
            ..rivals(guardians, threshold, (8, 3))
        };
        walk(model, seed, states);
    }
}

#[test]
fn every_state_of_3_of_5_in_four_ballots() {
    exhaust(rivals(5, 3, (2, 1)));
}

#[test]
fn every_state_of_4_of_7_and_5_of_9_in_two_ballots() {
    exhaust(rivals(7, 4, (1, 1)));
    exhaust(rivals(9, 5, (1, 1)));
}

#[test]
fn liars_can_neither_lead_nor_block_the_only_eligible_proposal() {
    walk(with_liars(1), 0, 2_000);
    walk(with_liars(2), 0, 200);
}

#[test]
fn walks_through_many_rounds() {
    for (guardians, threshold) in [(5, 3), (7, 4), (9, 5)] {
        walk_many_rounds(guardians, threshold, 2_000);
    }
}

mod wide {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn every_state_of_3_of_5_in_five_ballots() {
        exhaust(rivals(5, 3, (3, 0)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn every_state_of_3_of_5_with_three_proposals_in_four_ballots() {
        exhaust(Agreement { eligible: vec![0, 1, 2], ..rivals(5, 3, (2, 0)) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn every_state_of_4_of_7_in_four_ballots() {
        exhaust(rivals(7, 4, (2, 1)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn every_state_of_5_of_9_in_three_ballots() {
        exhaust(rivals(9, 5, (2, 0)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn every_state_with_one_liar_and_with_two() {
        exhaust(with_liars(1));
        exhaust(with_liars(2));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn walks_through_many_rounds() {
        for (guardians, threshold) in [(5, 3), (7, 4), (9, 5), (7, 5), (9, 7)] {
            walk_many_rounds(guardians, threshold, 300_000);
        }
    }
}
