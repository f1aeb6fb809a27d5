//! A model of one pending write, which replaces a key's settled value.
//!
//! Its author is the owner or a thief. A thief's write never settles, and his phone never joins. The
//! founder and a joiner may each hear of the write, and copy any number of times.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const NO_THEFT: &str = "a thief's write changes no value";
const COUNTS: &str = "a write that a pass has found firm counts, and is no orphan";
const LISTED: &str = "a write that a pass has met counts, or is an orphan";

const FOUNDER: usize = 0;
const AUTHOR: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    FirmOnly,
    /// As in 0.9.0: any pending write counts, and the old value becomes an orphan.
    TakesBack,
    /// An orphan accounts for its write, as a value in doubt does.
    OrphanAccounts,
    /// A pass passes over what is not firm.
    ListsNothing,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Shown {
    #[default]
    Nothing,
    Old,
    /// What the write leaves: its value, or none.
    New,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    is_thiefs: bool,
    is_settled: bool,
    has_write: [bool; 3],
    shown: Shown,
    has_orphan: bool,
    /// What the passes so far have made of the write.
    was_met: bool,
    was_firm: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Hear(usize),
    Settle,
    Pass(usize),
}

impl Rule {
    fn pass(self, state: &mut State, device: usize) {
        if state.shown == Shown::Nothing {
            state.shown = Shown::Old;
        }
        if !state.has_write[device] {
            return;
        }
        let is_firm = state.is_settled || device == AUTHOR;
        (state.was_met, state.was_firm) = (true, state.was_firm || is_firm);
        match self {
            Self::OrphanAccounts if state.has_orphan => {}
            _ if is_firm => (state.shown, state.has_orphan) = (Shown::New, false),
            _ if state.shown == Shown::New => {}
            Self::TakesBack => (state.shown, state.has_orphan) = (Shown::New, true),
            Self::ListsNothing => {}
            Self::FirmOnly | Self::OrphanAccounts => state.has_orphan = true,
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let has_write = [false, false, true];
        Vec::from([false, true].map(|is_thiefs| State { is_thiefs, has_write, ..State::default() }))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        actions.extend((0..AUTHOR).map(Step::Hear));
        actions.extend((!state.is_thiefs).then_some(Step::Settle));
        let may_pass = |device: &usize| {
            (*device == FOUNDER || state.shown != Shown::Nothing)
                && (*device != AUTHOR || !state.is_thiefs)
        };
        actions.extend((0..=AUTHOR).filter(may_pass).map(Step::Pass));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Hear(device) => next.has_write[device] = true,
            Step::Settle => next.is_settled = true,
            Step::Pass(device) => self.pass(&mut next, device),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_THEFT, |_, it: &State| !it.is_thiefs || it.shown != Shown::New),
            Property::always(COUNTS, |_, it: &State| {
                !it.was_firm || (it.shown == Shown::New && !it.has_orphan)
            }),
            Property::always(LISTED, |_, it: &State| {
                !it.was_met || it.shown == Shown::New || it.has_orphan
            }),
        ]
    }
}

#[test]
fn copying_only_firm_writes_suits_both_the_owners_history_and_the_thiefs() {
    exhaust(Rule::FirmOnly);
}

#[test]
fn each_other_way_with_a_pending_write_is_caught() {
    refute(Rule::TakesBack, NO_THEFT);
    refute(Rule::OrphanAccounts, COUNTS);
    refute(Rule::ListsNothing, LISTED);
}
