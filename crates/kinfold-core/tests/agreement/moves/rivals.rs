//! A model of two old phones that both try to move to one new phone (R19).
//!
//! Any of the three may cancel at any time, and the others do not hear of it. Every parcel and
//! receipt stays around for good.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const OPENS: &str = "a phone that has erased its keys has arrived, or its parcel still opens";
const TRIES_AGAIN: &str = "a phone arrives for a later request than its first receipt";

const REQUESTS_MAX: u8 = 4;
const WITHDRAWN_MAX: usize = 2;
const PARCELS_MAX: usize = 2;

/// A wrong way to cancel on the new phone.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// It takes any phone's parcel afterwards.
    ForgetsReceipts,
    /// It keeps the secrets of just its last requests.
    DropsOldest,
}

struct Rivals(Option<Trap>);

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Parcel {
    number: usize,
    phone: usize,
    request: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    parcels: Vec<Parcel>,
    /// For each old phone, the parcel for which it is frozen or has finished.
    leaving: [Option<Parcel>; 2],
    finished: BTreeSet<Parcel>,
    receipts: BTreeSet<Parcel>,
    /// The rest is the new phone. It has the secrets of the open and the withdrawn requests.
    open: u8,
    withdrawn: Vec<u8>,
    receipted: BTreeSet<Parcel>,
    locked: Option<Parcel>,
    arrived: Option<Parcel>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Leave(usize, u8),
    Take(Parcel),
    Finish(Parcel),
    CancelOld(Parcel),
    /// The new phone cancels, and makes another request.
    CancelNew,
    Unlock,
}

impl State {
    fn opens(&self, Parcel { request, .. }: Parcel) -> bool {
        self.arrived.is_none() && (request == self.open || self.withdrawn.contains(&request))
    }
}

impl Model for Rivals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.arrived.is_none() {
            steps.push(Step::Unlock);
            steps.extend((state.open + 1 < REQUESTS_MAX).then_some(Step::CancelNew));
        }
        steps.extend(state.parcels.iter().copied().filter(|it| state.opens(*it)).map(Step::Take));
        for (phone, leaving) in state.leaving.into_iter().enumerate() {
            match leaving {
                Some(it) if !state.finished.contains(&it) => {
                    steps.push(Step::CancelOld(it));
                    steps.extend(state.receipts.contains(&it).then_some(Step::Finish(it)));
                }
                None if state.parcels.len() < PARCELS_MAX => {
                    steps.extend((0..=state.open).map(|request| Step::Leave(phone, request)));
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Leave(phone, request) => {
                next.leaving[phone] = Some(Parcel { number: state.parcels.len(), phone, request });
                next.parcels.extend(next.leaving[phone]);
            }
            Step::Take(parcel) => {
                state.receipted.iter().all(|it| it.phone == parcel.phone).then_some(())?;
                next.locked = Some(parcel);
                next.receipted.insert(parcel);
                next.receipts.insert(parcel);
            }
            Step::Finish(parcel) => _ = next.finished.insert(parcel),
            Step::CancelOld(parcel) => next.leaving[parcel.phone] = None,
            Step::CancelNew => {
                (next.locked, next.open) = (None, state.open + 1);
                next.withdrawn.insert(0, state.open);
                if self.0 != Some(Trap::DropsOldest) {
                    let receipted = &state.receipted;
                    next.withdrawn.sort_by_key(|it| receipted.iter().all(|by| by.request != *it));
                }
                next.withdrawn.truncate(WITHDRAWN_MAX);
                if self.0 == Some(Trap::ForgetsReceipts) {
                    next.receipted.clear();
                }
            }
            Step::Unlock => next.arrived = state.locked.filter(|it| state.finished.contains(it)),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OPENS, |_, state: &State| {
                state.finished.iter().all(|it| state.arrived == Some(*it) || state.opens(*it))
            }),
            Property::sometimes(TRIES_AGAIN, |_, state: &State| {
                let is_later = |it: Parcel| state.receipts.iter().any(|by| by.request < it.request);
                state.arrived.is_some_and(is_later)
            }),
        ]
    }
}

#[test]
fn no_cancel_on_the_new_phone_strands_an_old_one() {
    exhaust(Rivals(None));
    refute(Rivals(Some(Trap::ForgetsReceipts)), OPENS);
    refute(Rivals(Some(Trap::DropsOldest)), OPENS);
}
