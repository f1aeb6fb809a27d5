//! A model of what accounts for one acknowledged value, which both devices hold.
//!
//! A pending delete of it is either the second device's or a thief's. Each device may hear of that
//! delete, and of the thief's removal. A pass may be cut short, a mark may come without its copy,
//! and the owner may delete the copy and compact. The other models cover facts that pass each other.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const KEEPS: &str =
    "once a device has left, the successor has the value unless its owner deleted it";
const STAYS_GONE: &str = "a value that its owner deleted does not come back";
const SHOWS: &str = "a value that a thief had hidden shows, and both devices leave";
const SECOND: usize = 1;

/// The rules of 0.8.0.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// A mark accounts for each value that it covers.
    MarkAccounts,
    /// Any pending write replaces a value for good.
    PendingIsFirm,
    /// A device leaves once a mark covers its journal.
    LeavesByMark,
    /// A compaction drops a copy that has no tally.
    DropsUntallied,
}

struct Accounts(Option<Trap>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Copy {
    #[default]
    None,
    Shown,
    /// It is in the history.
    Ended,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    is_thiefs: bool,
    has_delete: [bool; 2],
    has_removal: [bool; 2],
    has_passed: [bool; 2],
    has_left: [bool; 2],
    copy: Copy,
    is_marked: bool,
    /// A list or a tally has the value's hash.
    is_named: bool,
    is_deleted_later: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    HearDelete(usize),
    HearRemoval(usize),
    Pass { device: usize, is_cut: bool },
    Leave(usize),
    MarkAlone,
    DeleteLater,
    Tally,
    Compact,
}

impl Accounts {
    fn is_accounted(&self, state: &State) -> bool {
        state.copy != Copy::None
            || state.is_named
            || (state.is_marked && self.0 == Some(Trap::MarkAccounts))
    }

    fn pass(&self, state: &mut State, device: usize, is_cut: bool) {
        let is_hidden = state.has_delete[device] && !state.has_removal[device];
        let is_firm = (device == SECOND && !state.is_thiefs) || self.0 == Some(Trap::PendingIsFirm);
        let is_replaced = is_hidden && is_firm;
        state.copy = match state.copy {
            Copy::Shown if is_replaced => Copy::Ended,
            copy if is_replaced || self.is_accounted(state) => copy,
            _ => Copy::Shown,
        };
        if !is_cut {
            state.is_named |= is_replaced || state.copy != Copy::None;
            (state.is_marked, state.has_passed[device]) = (true, true);
        }
    }
}

impl Model for Accounts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |is_thiefs: bool| State {
            is_thiefs,
            has_delete: [false, !is_thiefs],
            ..State::default()
        };
        Vec::from([false, true].map(state))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        for device in (0..2).filter(|it| !state.has_left[*it]) {
            actions.extend([
                Step::HearDelete(device),
                Step::HearRemoval(device),
                Step::Leave(device),
            ]);
            actions.extend([false, true].map(|is_cut| Step::Pass { device, is_cut }));
        }
        actions.extend([Step::MarkAlone, Step::DeleteLater, Step::Tally, Step::Compact]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::HearDelete(device) => next.has_delete[device] = true,
            Step::HearRemoval(device) => next.has_removal[device] = state.is_thiefs,
            Step::Pass { device, is_cut } => self.pass(&mut next, device, is_cut),
            Step::Leave(device) => {
                let is_proven = self.is_accounted(state) || self.0 == Some(Trap::LeavesByMark);
                next.has_left[device] = state.is_marked && is_proven;
            }
            Step::MarkAlone => next.is_marked = true,
            Step::DeleteLater if state.copy == Copy::Shown => {
                (next.copy, next.is_deleted_later) = (Copy::Ended, true);
            }
            Step::Tally => next.is_named |= state.copy != Copy::None,
            Step::Compact if state.copy == Copy::Ended => {
                (state.is_named || self.0 == Some(Trap::DropsUntallied)).then_some(())?;
                next.copy = Copy::None;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS, |_, state: &State| {
                let is_wanted = state.is_thiefs && !state.is_deleted_later;
                !(is_wanted && state.has_left.contains(&true)) || state.copy == Copy::Shown
            }),
            Property::always(STAYS_GONE, |_, state: &State| {
                let is_deleted =
                    state.is_deleted_later || (!state.is_thiefs && state.has_passed[SECOND]);
                !is_deleted || matches!(state.copy, Copy::None | Copy::Ended)
            }),
            Property::sometimes(SHOWS, |_, state: &State| {
                state.is_thiefs
                    && state.has_delete[0]
                    && state.has_left == [true; 2]
                    && state.copy == Copy::Shown
            }),
        ]
    }
}

#[test]
fn hashes_and_firm_writes_keep_a_value_and_its_delete() {
    exhaust(Accounts(None));
}

#[test]
fn each_weaker_account_of_a_value_is_caught() {
    for trap in [Trap::MarkAccounts, Trap::PendingIsFirm, Trap::LeavesByMark] {
        refute(Accounts(Some(trap)), KEEPS);
    }
    refute(Accounts(Some(Trap::DropsUntallied)), STAYS_GONE);
}
