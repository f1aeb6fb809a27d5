//! One epoch's closings, with a guardian that closes for every proposal (R9).
//!
//! The honest guardians run the production rules on any subset of the closings. Their votes are
//! left out: one that holds no closing may find any eligible proposal decided, as a liar can bring
//! about.

use itertools::{Itertools, iproduct};
use kinfold_core::agreement::{self, Known};
use stateright::{Model, Property};

use crate::{Proposal, Vote, exhaust, refute};

const ONE_COMMIT: &str = "a second commit needs a second eligible proposal and the liar's help";
const STOPS: &str = "a replica stops exactly when it holds two commits";
const PROGRESS: &str = "the honest guardians commit alone, unless they are already too split";
const SPLIT: &str = "honest guardians close for different proposals";

/// The liar also closes for the highest proposal, which is not eligible.
const PROPOSALS: [Proposal; 3] = [0, 1, 2];

type Closings = agreement::Closings<usize, Proposal>;
/// What each honest guardian has closed for. The liar comes after them.
type State = Vec<Option<Proposal>>;

struct Epoch {
    guardians: usize,
    threshold: usize,
    eligible: Vec<Proposal>,
    to_follow: fn(&Closings) -> Vec<Proposal>,
    stops: fn(&Closings, usize) -> bool,
}

#[test]
fn a_guardian_with_two_closings_neither_stops_nor_holds_up_the_others() {
    for (guardians, threshold) in [(5, 3), (7, 4)] {
        exhaust(Epoch { guardians, threshold, ..production() });
        exhaust(Epoch { guardians, threshold, eligible: vec![0], ..production() });
    }
}

#[test]
fn stopping_for_two_closings_lets_one_guardian_end_the_journal() {
    let stops = |held: &Closings, _| held.0.iter().any(|(by, _)| held.is_liar(*by));
    refute(Epoch { stops, ..production() }, PROGRESS);
}

#[test]
fn leaving_a_liars_closings_out_of_the_count_hides_a_second_commit() {
    let stops = |held: &Closings, threshold| {
        let honest = held.0.iter().copied().filter(|(by, _)| !held.is_liar(*by));
        agreement::Closings(honest.collect()).show_two_commits(threshold, None)
    };
    refute(Epoch { stops, ..production() }, STOPS);
}

#[test]
fn following_the_highest_closing_and_not_the_commonest_deadlocks() {
    let to_follow = |held: &Closings| held.to_follow().into_iter().sorted().rev().collect();
    refute(Epoch { to_follow, ..production() }, PROGRESS);
}

fn production() -> Epoch {
    Epoch {
        guardians: 5,
        threshold: 3,
        eligible: vec![0, 1],
        to_follow: Closings::to_follow,
        stops: |held, threshold| held.show_two_commits(threshold, None),
    }
}

impl Model for Epoch {
    type State = State;
    /// The proposal for which one more guardian closes.
    type Action = Proposal;

    fn init_states(&self) -> Vec<State> {
        vec![vec![None; self.guardians - 1]]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Proposal>) {
        actions.extend(self.views(state).flat_map(|held| self.decisions(&held)).unique());
    }

    fn next_state(&self, state: &State, proposal: Proposal) -> Option<State> {
        let mut next = state.clone();
        *next.iter_mut().find(|closed| closed.is_none())? = Some(proposal);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(ONE_COMMIT, |model, state| {
                let all = model.closings(state, PROPOSALS);
                model.commits(&all).all(|won| model.eligible.contains(&won))
                    && model.commits(&model.closings(state, [])).count() <= 1
            }),
            Property::<Self>::always(STOPS, |model, state| {
                let stops = |held: &Closings| (model.stops)(held, model.threshold);
                model.views(state).all(|held| stops(&held) == (model.commits(&held).count() > 1))
            }),
            Property::<Self>::always(PROGRESS, Self::commits_when_calm),
        ];
        let is_split = |_: &Self, state: &State| !state.iter().flatten().all_equal();
        properties.extend((self.eligible.len() > 1).then(|| Property::sometimes(SPLIT, is_split)));
        properties
    }
}

impl Epoch {
    fn closings(&self, state: &State, lies: impl IntoIterator<Item = Proposal>) -> Closings {
        let honest = state.iter().enumerate().filter_map(|(by, closed)| Some((by, (*closed)?)));
        agreement::Closings(honest.chain(iproduct!([state.len()], Vec::from_iter(lies))).collect())
    }

    fn views(&self, state: &State) -> impl Iterator<Item = Closings> + use<> {
        self.closings(state, PROPOSALS).0.into_iter().powerset().map(agreement::Closings)
    }

    fn commits(&self, held: &Closings) -> impl Iterator<Item = Proposal> {
        let count = |proposal| held.0.iter().filter(|(_, closed)| *closed == proposal).count();
        PROPOSALS.into_iter().filter(move |proposal| count(*proposal) >= self.threshold)
    }

    /// What a guardian that holds `held` may close for.
    fn decisions(&self, held: &Closings) -> Vec<Proposal> {
        if (self.stops)(held, self.threshold) {
            return Vec::new();
        }
        let (closed, eligible) = (&(self.to_follow)(held), &self.eligible);
        let known =
            Known { threshold: self.threshold, others: &[], eligible, closed, approved: None };
        { Vote::NONE }.step(known).map_or(eligible.clone(), |followed| vec![followed])
    }

    /// Whether the guardians who have yet to close make a commit by waking in turn through a mailbox
    /// that holds the proof of the lie, if any choice of theirs could.
    fn commits_when_calm(&self, state: &State) -> bool {
        let has_commit = |state: &State| self.commits(&self.closings(state, [])).count() > 0;
        let all_close_for =
            |proposal| state.iter().map(|closed| closed.or(Some(proposal))).collect();
        if !state.contains(&None) || !PROPOSALS.iter().any(|p| has_commit(&all_close_for(*p))) {
            return true;
        }
        let proofs = PROPOSALS.into_iter().powerset().filter(|lies| lies.len() > 1);
        proofs.into_iter().all(|lies| {
            let mut state = state.clone();
            while let Some(proposal) = self.decisions(&self.closings(&state, lies.clone())).first()
                && let Some(next) = self.next_state(&state, *proposal)
            {
                state = next;
            }
            has_commit(&state)
        })
    }
}
