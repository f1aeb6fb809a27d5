//! A guardian's no stands until its person says yes (R17, R18), with the production [`Answers`].
//!
//! One place in the roster is followed through two waits, to whose ends all devices consent. Commits
//! rename the questions, other questions fill the list, the phone restarts, and it or another takes a new seat.

use kinfold_core::Hash;
use kinfold_core::consent::{Answers, Bar};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const NO_HOLDS: &str = "no wait is approved after a no, until a yes";
const YES_ENDS_IT: &str = "a yes takes a no back";
const UNASKED: &str = "a guardian that came during a wait needs no yes";

const EPOCHS_MAX: u8 = 3;
const RELEASES: [&[u64]; 3] = [&[1], &[2], &[1, 2]];

#[derive(Clone, Copy, PartialEq)]
enum Noes {
    Production,
    /// A no is kept under its proposal, as in 0.8.0.
    UnderProposals,
    /// A new seat approves by itself the end of a wait that was over when it came.
    WithoutDoubt,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    epoch: u8,
    /// The waits up to this one are over.
    over: u64,
    answers: Answers,
    /// For each wait, whether the last word of a person in this place was no.
    is_declined: [bool; 2],
    has_said: [bool; 2],
    is_flooded: bool,
    is_newcomer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    EndWait,
    Answer(&'static [u64], bool),
    Commit,
    AnswerOthers,
    Restart,
    Reseat { keeps_vault: bool },
}

impl State {
    fn question(&self, waits: &[u64]) -> Hash {
        Hash::of("question", &(self.epoch, waits))
    }

    fn due(&self) -> impl Iterator<Item = &'static [u64]> {
        RELEASES.into_iter().filter(|waits| waits.iter().all(|it| *it <= self.over))
    }

    /// The waits whose end the guardian would approve now.
    fn approved(&self) -> impl Iterator<Item = usize> {
        let approves = |waits: &&[u64]| {
            self.answers.to(self.question(waits), waits).unwrap_or(!self.answers.bars(waits))
        };
        self.due().filter(approves).flatten().map(|wait| *wait as usize - 1)
    }
}

impl Model for Noes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        [1, 2].into_iter().for_each(|wait| state.answers.review(wait, None));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(Restart);
        actions.extend((state.over < 2).then_some(EndWait));
        actions.extend((!state.is_flooded).then_some(AnswerOthers));
        actions.extend(state.due().flat_map(|waits| [false, true].map(|yes| Answer(waits, yes))));
        if state.epoch + 1 < EPOCHS_MAX {
            actions.extend([Commit, Reseat { keeps_vault: true }, Reseat { keeps_vault: false }]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::EndWait => next.over += 1,
            Action::Answer(waits, yes) => {
                let named = if *self == Self::UnderProposals { &[] } else { waits };
                next.answers.give(state.question(waits), named, yes);
                waits.iter().for_each(|wait| next.is_declined[*wait as usize - 1] = !yes);
                next.has_said[usize::from(yes)] = true;
            }
            Action::Commit => next.epoch += 1,
            Action::AnswerOthers => {
                (0..20).for_each(|other| next.answers.give(Hash([other; 32]), &[], false));
                next.answers
                    .forget_closed(&Vec::from_iter(state.due().map(|it| state.question(it))));
                next.is_flooded = true;
            }
            Action::Restart => next.answers = Vec::from(next.answers).into(),
            Action::Reseat { keeps_vault } => {
                (next.epoch, next.is_newcomer) = (state.epoch + 1, true);
                match keeps_vault {
                    true => next.answers.change_seat(),
                    false => next.answers = Answers::default(),
                }
                for wait in [1, 2] {
                    let doubts = wait <= state.over && *self != Self::WithoutDoubt;
                    next.answers.review(wait, doubts.then_some(Bar::Doubt));
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_HOLDS, |_, it| it.approved().all(|at| !it.is_declined[at])),
            Property::<Self>::sometimes(YES_ENDS_IT, |_, it| {
                it.has_said[0] && it.over == 1 && it.approved().count() > 0
            }),
            Property::<Self>::sometimes(UNASKED, |_, it| {
                it.is_newcomer && !it.has_said[1] && it.approved().count() > 0
            }),
        ]
    }
}

#[test]
fn no_commit_other_answer_restart_or_new_seat_ends_a_no() {
    exhaust(Noes::Production);
}

#[test]
fn a_no_would_end_if_it_were_kept_under_its_proposal_or_a_late_guardian_had_no_doubt() {
    refute(Noes::UnderProposals, NO_HOLDS);
    refute(Noes::WithoutDoubt, NO_HOLDS);
}
