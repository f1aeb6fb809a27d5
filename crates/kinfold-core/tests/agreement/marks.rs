//! A stale device copies a save into a successor, and another device's mark reaches past that save (R20).
//!
//! Either may act before it has heard of the other, and both are then lost. A third device gets all their facts.
//! `tests/node/successors_copies.rs` holds the code to the rule.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const STAYS_GONE: &str = "a replaced value does not show";
const SHOWS: &str = "a value that a device knew to be current shows";
const KEEPS: &str = "a forked value shows, or is an orphan";

/// What the rule leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    Check,
    HeedingItsOwnCopy,
    HeedingACopyThatItRead,
    HeedingForks,
    Orphan,
}

/// What the save is to the device that marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Save {
    Current,
    Replaced,
    Forked { is_seen_by_stale: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    save: Save,
    /// Once each has made its pass: whether it had heard of the other's by then.
    stale_had_heard: Option<bool>,
    marker_had_heard: Option<bool>,
}

#[derive(PartialEq)]
enum Fate {
    Shown,
    Orphan,
    Gone,
}

impl Without {
    fn fate(self, State { save, stale_had_heard, marker_had_heard }: State) -> Option<Fate> {
        let (had_mark, had_copy) = (stale_had_heard?, marker_had_heard?);
        let names_fork = had_mark && save == Save::Forked { is_seen_by_stale: true };
        let is_copied = !had_mark || names_fork;
        let has_twin = save == Save::Current && !had_copy;
        let is_passed_over = self != Self::Check
            && (!has_twin || self == Self::HeedingItsOwnCopy)
            && (!had_copy || self == Self::HeedingACopyThatItRead)
            && (!names_fork || self == Self::HeedingForks);
        Some(match save {
            Save::Replaced if had_copy => Fate::Gone,
            _ if !is_copied && !has_twin => Fate::Orphan,
            _ if !is_passed_over => Fate::Shown,
            _ if self == Self::Orphan => Fate::Gone,
            _ => Fate::Orphan,
        })
    }
}

impl Model for Without {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let forks = [false, true].map(|is_seen_by_stale| Save::Forked { is_seen_by_stale });
        let saves = [Save::Current, Save::Replaced].into_iter().chain(forks);
        saves.map(|save| State { save, stale_had_heard: None, marker_had_heard: None }).collect()
    }

    fn actions(&self, &now: &State, next: &mut Vec<State>) {
        for hears in [false, true] {
            let pass =
                |own: Option<bool>, other: Option<bool>| own.or(Some(hears && other.is_some()));
            let (stale, marker) = (now.stale_had_heard, now.marker_had_heard);
            next.push(State { stale_had_heard: pass(stale, marker), ..now });
            next.push(State { marker_had_heard: pass(marker, stale), ..now });
        }
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STAYS_GONE, |rule: &Self, &state: &State| {
                state.save != Save::Replaced || rule.fate(state) != Some(Fate::Shown)
            }),
            Property::always(SHOWS, |rule: &Self, &state: &State| {
                let is_known = match state.save {
                    Save::Forked { is_seen_by_stale } => {
                        is_seen_by_stale && state.stale_had_heard == Some(true)
                    }
                    save => save == Save::Current,
                };
                !is_known || rule.fate(state).is_none_or(|it| it == Fate::Shown)
            }),
            Property::always(KEEPS, |rule: &Self, &state: &State| {
                state.save == Save::Replaced || rule.fate(state) != Some(Fate::Gone)
            }),
        ]
    }
}

#[test]
fn no_late_copy_brings_back_a_value_that_a_lost_device_had_replaced() {
    exhaust(Without::Nothing);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    refute(Without::Check, STAYS_GONE);
    refute(Without::Orphan, KEEPS);
    for rule in [Without::HeedingItsOwnCopy, Without::HeedingACopyThatItRead, Without::HeedingForks]
    {
        refute(rule, SHOWS);
    }
}
