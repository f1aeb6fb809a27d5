//! Five guardians close for a removal, and give words to one mailbox, which never gets the commit.
//!
//! The mailbox may go back to any earlier state. That gives it no later words, so it only loses a warning.

use stateright::{Checker, Model, Property};

use super::{WordWanted, as_of};

const IS_TRUE: &str = "no commit is older than what the look-up says";
const NEVER_WAITS: &str = "a removal never waits for the home";
const HAS_ANSWER: &str = "a look-up has an answer after the commit";

const GUARDIANS: usize = 5;
const QUORUM: usize = 3;
const DAYS: u64 = 3;
/// For how long a word of 0.9.0 holds.
const LIFE_DAYS: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    AsOf,
    /// The same, but a word has the date of its guardian's clock.
    OwnClock,
    /// 0.9.0: fresh words make the keys current. A guardian warns the mailbox before it closes, or waits them out.
    WarnOrWait,
    /// Fresh words make the keys current, and nothing waits.
    Neither,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    day: u64,
    /// For each: the date of its last word, and whether it has closed. They are alike, so they are sorted.
    guardians: [(Option<u64>, bool); GUARDIANS],
    is_warned: bool,
    committed: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Day,
    Resume,
    /// With the days by which the guardian's clock and the relay's are ahead.
    Word(usize, u64, u64),
    Close {
        by: usize,
        warns: bool,
    },
}

impl Rule {
    fn may_close_unheard(self, state: &State, by: usize) -> bool {
        self != Self::WarnOrWait
            || state.guardians[by].0.is_none_or(|it| it + LIFE_DAYS <= state.day)
    }

    /// The look-up says that no commit is older than this. "Current" means that there is none.
    fn claim(self, state: &State) -> Option<u64> {
        let as_of = as_of(state.guardians.iter().filter_map(|it| it.0), QUORUM)?;
        match self {
            Self::AsOf | Self::OwnClock => Some(as_of),
            _ => (!state.is_warned && state.day < as_of + LIFE_DAYS).then_some(u64::MAX),
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let guardians = [(None, false); GUARDIANS];
        vec![State { day: 0, guardians, is_warned: false, committed: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.day < DAYS).then_some(Step::Day));
        steps.push(Step::Resume);
        for by in (0..GUARDIANS).filter(|by| !state.guardians[*by].1) {
            steps.extend([Step::Word(by, 0, 0), Step::Word(by, 1, 0), Step::Word(by, 0, 1)]);
            steps.extend((*self == Self::WarnOrWait).then_some(Step::Close { by, warns: true }));
            let unheard = Step::Close { by, warns: false };
            steps.extend(self.may_close_unheard(state, by).then_some(unheard));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Day => next.day += 1,
            Step::Resume => next.is_warned = false,
            Step::Word(by, own, relays) => {
                let wanted = WordWanted { wall_s: state.day + relays, held: None };
                let date = wanted.answer(state.day + own)?.wall_s;
                next.guardians[by].0 =
                    Some(if *self == Self::OwnClock { state.day + own } else { date });
            }
            Step::Close { by, warns } => {
                (next.guardians[by].1, next.is_warned) = (true, state.is_warned || warns);
                if next.guardians.iter().filter(|it| it.1).count() == QUORUM {
                    next.committed = Some(state.day);
                }
            }
        }
        next.guardians.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_TRUE, |rule: &Self, state: &State| {
                state.committed.is_none_or(|day| rule.claim(state) <= Some(day))
            }),
            Property::always(NEVER_WAITS, |rule: &Self, state: &State| {
                (0..GUARDIANS).all(|by| rule.may_close_unheard(state, by))
            }),
            Property::sometimes(HAS_ANSWER, |rule: &Self, state: &State| {
                state.committed.is_some() && rule.claim(state).is_some()
            }),
        ]
    }
}

#[test]
fn no_commit_is_older_than_as_of_and_none_waits_for_the_home() {
    let checker = Rule::AsOf.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn the_other_rules_give_a_wrong_answer_or_wait() {
    for (rule, property) in [
        (Rule::WarnOrWait, IS_TRUE),
        (Rule::WarnOrWait, NEVER_WAITS),
        (Rule::Neither, IS_TRUE),
        (Rule::OwnClock, IS_TRUE),
    ] {
        rule.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
