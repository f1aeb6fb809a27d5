//! A model of one orphan, whose phone has since edited that key and then joins.
//!
//! The owner may keep the orphan for as long as it is listed, which is until the joiner's list has settled.
//! Neither device need have heard of the other's write when it makes its own.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const IN_ORDER: &str = "in the end, no value shows beside the edit that had replaced it";
const NOT_LOST: &str = "a key that nobody has deleted has a value";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The kept value is a copy if its key shows what it did as the orphan was made.
    IsCopyIfUnchanged,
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
    is_copy: bool,
    /// What a device shows that has both writes.
    shows_kept: bool,
    shows_edit: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Keep { has_edit: bool },
    Pass { has_kept: bool },
    SettleList,
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        if state.joiner == Joiner::Away {
            actions.extend([false, state.was_kept].map(|has_kept| Step::Pass { has_kept }));
        }
        if !state.was_kept && state.joiner != Joiner::Listed {
            actions.extend([false, state.shows_edit].map(|has_edit| Step::Keep { has_edit }));
        }
        actions.extend((state.joiner == Joiner::Copied).then_some(Step::SettleList));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Keep { has_edit } => {
                (next.was_kept, next.shows_kept) = (true, true);
                next.shows_edit &= !has_edit;
                next.is_copy =
                    *self == Self::IsCopy || (*self == Self::IsCopyIfUnchanged && !has_edit);
            }
            Step::Pass { has_kept } => {
                (next.joiner, next.shows_edit) = (Joiner::Copied, true);
                next.shows_kept &= !(has_kept && (state.is_copy || *self == Self::GivesWayOnce));
            }
            Step::SettleList => {
                next.joiner = Joiner::Listed;
                next.shows_kept &= !state.is_copy;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, it: &State| {
                it.joiner != Joiner::Listed || !(it.shows_kept && it.shows_edit)
            }),
            Property::always(NOT_LOST, |_, it: &State| {
                it.joiner == Joiner::Away || it.shows_kept || it.shows_edit
            }),
        ]
    }
}

#[test]
fn a_kept_orphan_gives_way_to_a_later_edit_unless_it_was_kept_over_that() {
    exhaust(Rule::IsCopyIfUnchanged);
    refute(Rule::GivesWayOnce, IN_ORDER);
    refute(Rule::Stays, IN_ORDER);
    refute(Rule::IsCopy, NOT_LOST);
}
