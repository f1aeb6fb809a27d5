//! Two devices may copy one save into a successor (R20). The owner deletes the first one's copy, and
//! compacts there with second yeses, so the second device has no veto.

use stateright::{Checker, Model, Property};

/// What the rule leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    Word,
    HavingReadTheCopy,
    ReadingWhatItNames,
    TwinGoingFirst,
}

/// How far a copy has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Unmade,
    Made,
    ReadByOther,
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    copy: Stage,
    twin: Stage,
    /// The second device's word, and whether that names its twin.
    word: Option<bool>,
}

impl Model for Without {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, &now: &State, next: &mut Vec<State>) {
        use Stage::*;
        let State { copy, twin, word } = now;
        let may_speak = copy == ReadByOther || *self == Self::HavingReadTheCopy;
        let has_word = *self == Self::Word
            || word.is_some_and(|it| !it || twin > Made || *self == Self::ReadingWhatItNames);
        let may_drop = has_word && (twin != ReadByOther || *self == Self::TwinGoingFirst);
        let steps = [
            (copy == Unmade && twin <= Made, State { copy: Made, ..now }),
            (twin == Unmade && copy <= Made, State { twin: Made, ..now }),
            (copy == Made, State { copy: ReadByOther, ..now }),
            (twin == Made, State { twin: ReadByOther, ..now }),
            (may_speak, State { word: Some(twin > Unmade), ..now }),
            (copy > Unmade && twin == ReadByOther, State { twin: Dropped, ..now }),
            (copy > Unmade && may_drop, State { copy: Dropped, ..now }),
        ];
        next.extend(steps.into_iter().filter_map(|(is_open, state)| is_open.then_some(state)));
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Stage::*;
        vec![
            Property::always("the value stays deleted", |_, it: &State| {
                it.copy != Dropped || matches!(it.twin, Unmade | Dropped)
            }),
            Property::sometimes("both go", |_, it: &State| [it.copy, it.twin] == [Dropped; 2]),
        ]
    }
}

#[test]
fn no_twin_outlasts_the_copy_that_ends_it() {
    Without::Nothing.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_condition_is_needed() {
    use Without::*;
    for rule in [Word, HavingReadTheCopy, ReadingWhatItNames, TwinGoingFirst] {
        rule.checker().spawn_bfs().join().assert_any_discovery("the value stays deleted");
    }
}
