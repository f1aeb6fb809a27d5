//! A model of one orphan, whose phone has since edited that key and then joins.
//!
//! The owner may keep the orphan for as long as it is listed, which is until the joiner's list has settled.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const IN_ORDER: &str = "no value shows beside the edit that had replaced it";
const NOT_LOST: &str = "a key that nobody has deleted has a value";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The pass that first copies the edit replaces the kept value with it.
    GivesWayOnce,
    /// The kept value is like any save of the owner's.
    Stays,
    /// It is like any copy, so a list ends it.
    IsCopy,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Joiner {
    #[default]
    Away,
    Copied,
    Listed,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    joiner: Joiner,
    was_kept: bool,
    shows_kept: bool,
    shows_edit: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Keep,
    Pass,
    SettleList,
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        actions.push(Step::Pass);
        actions.extend((!state.was_kept && state.joiner != Joiner::Listed).then_some(Step::Keep));
        actions.extend((state.joiner == Joiner::Copied).then_some(Step::SettleList));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Keep => (next.was_kept, next.shows_kept, next.shows_edit) = (true, true, false),
            Step::Pass if state.joiner != Joiner::Away => {}
            Step::Pass => {
                (next.joiner, next.shows_edit) = (Joiner::Copied, true);
                next.shows_kept &= *self == Self::Stays;
            }
            Step::SettleList => {
                next.joiner = Joiner::Listed;
                next.shows_kept &= *self != Self::IsCopy;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, it: &State| !(it.shows_kept && it.shows_edit)),
            Property::always(NOT_LOST, |_, it: &State| {
                it.joiner == Joiner::Away || it.shows_kept || it.shows_edit
            }),
        ]
    }
}

#[test]
fn a_kept_orphan_gives_way_to_a_new_copy_and_never_to_a_list() {
    exhaust(Rule::GivesWayOnce);
    refute(Rule::Stays, IN_ORDER);
    refute(Rule::IsCopy, NOT_LOST);
}
