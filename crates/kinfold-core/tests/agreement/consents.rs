//! Nothing is destroyed without consent, whatever is lost and whatever a thief does (R17, R18).
//!
//! The owner has one to three devices, and a thief may have stolen the first. He signs any consent,
//! seats devices of his own and removes hers. No objection ever arrives, and any consent may be lost.

mod changes;
mod leavers;
mod noes;

use itertools::iproduct;
use kinfold_core::consent::{Case, Witness};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const CANCEL_HOLDS: &str = "a cancel that came before its device's consent stops it";
const WATCHED: &str = "it takes yeses, or a device that the owner has used during the wait";
const TWO_SUFFICE: &str = "two devices in use need no yes";
const ONE_YES_SUFFICES: &str = "one device needs no second yes after a first";

const SEATS_MAX: usize = 4;

#[derive(Clone, Copy)]
struct Consents {
    has_consent: fn(&Case) -> bool,
    /// Whether a device that has cancelled signs no consent.
    withholds: bool,
}

const RULE: Consents = Consents { has_consent: Case::has_consent, withholds: true };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    devices: Vec<Device>,
    /// Once it has begun: whether a quorum said yes to it.
    wait: Option<bool>,
    has_lost_device: bool,
    is_destroyed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    is_thiefs: bool,
    is_established: bool,
    is_removed: bool,
    is_used: bool,
    has_cancelled: bool,
    /// Whether that was during the wait, with a seat, and before any consent of its own.
    cancelled_in_time: bool,
    has_consented: bool,
    /// The consents of its present key, as it signed the last and as a guardian holds one. Each says
    /// whether the device was used.
    signed: Option<bool>,
    heard: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Begin { had_yeses: bool },
    Use(usize),
    Cancel(usize),
    Consent(usize),
    Deliver(usize),
    ReplaceKey(usize),
    Remove(usize),
    Seat,
    Approve,
}

impl Model for Consents {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let state = |(count, is_stolen)| {
            let mut devices = vec![Device { is_established: true, ..Device::default() }; count];
            devices[0].is_thiefs = is_stolen;
            State { devices, wait: None, has_lost_device: false, is_destroyed: false }
        };
        iproduct!(1..SEATS_MAX, [false, true]).map(state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.is_destroyed {
            return;
        }
        let (is_stolen, is_waiting) = (state.devices[0].is_thiefs, state.wait.is_some());
        actions.extend((is_stolen && state.devices.len() < SEATS_MAX).then_some(Seat));
        for (index, device) in state.devices.iter().enumerate().filter(|(_, it)| !it.is_removed) {
            actions.extend((is_stolen && index > 0).then_some(Remove(index)));
            if is_waiting {
                actions.extend([Use(index), Deliver(index), ReplaceKey(index)]);
                actions.extend((!device.is_thiefs).then_some(Cancel(index)));
                let withholds = self.withholds && device.has_cancelled;
                actions.extend((!withholds).then_some(Consent(index)));
            }
        }
        match state.wait {
            None => actions.extend([false, true].map(|had_yeses| Begin { had_yeses })),
            Some(had_yeses) => {
                actions.extend((self.has_consent)(&state.case(had_yeses)).then_some(Approve));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let devices = &mut next.devices;
        match action {
            Action::Begin { had_yeses } => next.wait = Some(had_yeses),
            Action::Use(it) => devices[it].is_used = true,
            Action::Cancel(it) => {
                devices[it].has_cancelled = true;
                devices[it].cancelled_in_time |= !devices[it].has_consented;
            }
            Action::Consent(it) => {
                (devices[it].has_consented, devices[it].signed) = (true, Some(devices[it].is_used));
            }
            Action::Deliver(it) => devices[it].heard = devices[it].signed,
            Action::ReplaceKey(it) => (devices[it].signed, devices[it].heard) = (None, None),
            Action::Remove(it) => {
                devices[it].is_removed = true;
                next.has_lost_device |= next.wait.is_some();
            }
            Action::Seat => devices.push(Device { is_thiefs: true, ..Device::default() }),
            Action::Approve => next.is_destroyed = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CANCEL_HOLDS, |_, state| {
                !state.is_destroyed || state.devices.iter().all(|it| !it.cancelled_in_time)
            }),
            Property::<Self>::always(WATCHED, |_, state| {
                let is_watched = state.devices.iter().any(|it| !it.is_thiefs && it.is_used);
                !state.is_destroyed || state.wait == Some(true) || is_watched
            }),
            Property::<Self>::sometimes(TWO_SUFFICE, |_, state| {
                state.is_destroyed && state.wait == Some(false) && state.devices.len() == 2
            }),
            Property::<Self>::sometimes(ONE_YES_SUFFICES, |_, state| {
                state.is_destroyed && state.devices.len() == 1
            }),
        ]
    }
}

impl State {
    fn case(&self, had_yeses: bool) -> Case {
        let witness = |it: &Device| Witness {
            consents: it.heard.is_some(),
            is_used: it.heard == Some(true),
            is_established: it.is_established,
        };
        let devices = self.devices.iter().filter(|it| !it.is_removed).map(witness).collect();
        Case { had_yeses, has_lost_device: self.has_lost_device, devices }
    }
}

/// The rule, with `assume` applied to what is known of each device.
fn assuming(case: &Case, assume: fn(Witness) -> Witness) -> bool {
    Case { devices: case.devices.iter().copied().map(assume).collect(), ..*case }.has_consent()
}

#[test]
fn nothing_is_destroyed_after_a_cancel_or_unwatched() {
    exhaust(RULE);
}

#[test]
fn a_lost_cancel_would_not_hold_if_silence_counted_or_its_device_consented() {
    let has_consent = |case: &Case| assuming(case, |it| Witness { consents: true, ..it });
    refute(Consents { has_consent, ..RULE }, CANCEL_HOLDS);
    refute(Consents { withholds: false, ..RULE }, CANCEL_HOLDS);
}

#[test]
fn nor_would_it_if_a_thief_could_remove_its_device() {
    let has_consent = |case: &Case| Case { has_lost_device: false, ..case.clone() }.has_consent();
    refute(Consents { has_consent, ..RULE }, CANCEL_HOLDS);
}

#[test]
fn a_thief_would_go_unwatched_if_new_or_unused_devices_counted_or_one_were_enough() {
    let rules: [fn(&Case) -> bool; 3] = [
        |case| assuming(case, |it| Witness { is_established: true, ..it }),
        |case| assuming(case, |it| Witness { is_used: true, ..it }),
        |case| Case { devices: case.devices.repeat(2), ..*case }.has_consent(),
    ];
    rules.into_iter().for_each(|has_consent| refute(Consents { has_consent, ..RULE }, WATCHED));
}
