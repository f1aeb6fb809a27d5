//! A model of when a look-up says that its keys are from a current mailbox.
//!
//! The home is one relay, and some apps list another. Relays restart, and any wake or look-up may miss
//! either. A removal commits through the relays that the owner reaches. The server asks the home and names
//! the other relay as a spare. Or it knows only the other, where a thief may pass the journal off as new.
//! `tests/node/sign_in.rs` holds the code to the rule.

use itertools::iproduct;
use stateright::{Model, Property};

use crate::{exhaust, refute};

const HAS_REMOVAL: &str = "keys from a current mailbox leave out a removed device's";
const VOUCHES: &str = "a mailbox that missed the removal becomes current";

/// Sets of relays.
const HOME: u8 = 1;
const OTHER: u8 = 2;
const BOTH: u8 = HOME | OTHER;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// A phone says `Filled` outside the home too.
    FillsAny,
    /// A mailbox with no gap excuses a silent spare.
    ExcusesSpares,
    /// A look-up forgets where an earlier one has found the home.
    ForgetsHome,
    /// It takes a relay for the home that denied the identity then.
    KeepsDeniers,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    /// The relays that have carried the removal, and those that have it now.
    carriers: u8,
    holders: u8,
    down: u8,
    lost: u8,
    /// Of a member that took no part in it.
    member_has_removal: bool,
    /// The server has a state from a look-up at the home.
    has_met_home: bool,
    /// That look-up asked the other relay too, which denied the identity.
    was_denied: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Remove(u8),
    Wake(u8),
    Restart(u8),
    FoundElsewhere,
}

impl Rule {
    fn is_current(self, state: &State, mailbox: u8, spares: u8, heard: u8) -> bool {
        let is_level = state.holders & heard == 0 || state.holders & mailbox != 0;
        let is_excused = self == Self::ExcusesSpares && state.down & mailbox == 0;
        let may_be_home = mailbox == HOME
            || !state.has_met_home
            || self == Self::ForgetsHome
            || (self == Self::KeepsDeniers && state.was_denied);
        (may_be_home && heard & mailbox & !state.lost != 0)
            && is_level
            && (spares & !heard == 0 || is_excused)
    }
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        Vec::from([(false, false), (true, false), (true, true)].map(
            |(has_met_home, was_denied)| State {
                lost: OTHER,
                has_met_home,
                was_denied,
                ..State::default()
            },
        ))
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        let steps = [Step::Remove, Step::Wake, Step::Restart];
        actions.extend(iproduct!(steps, [HOME, OTHER, BOTH]).map(|(step, relays)| step(relays)));
        actions.push(Step::FoundElsewhere);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Remove(_) if state.carriers != 0 => return None,
            Step::Remove(relays) => (next.carriers, next.holders) = (relays, relays),
            Step::Restart(relays) => next.down |= relays,
            // Against a server that has not, this is a known issue.
            Step::FoundElsewhere if !state.has_met_home => return None,
            Step::FoundElsewhere => next.lost &= !OTHER,
            Step::Wake(relays) => {
                next.member_has_removal |= state.holders & relays != 0;
                next.holders |= if next.member_has_removal { relays } else { 0 };
                if relays & HOME != 0 {
                    let filled = if *self == Self::FillsAny { relays } else { HOME };
                    (next.down, next.lost) = (state.down & !filled, state.lost & !filled);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HAS_REMOVAL, |rule: &Self, state: &State| {
                let look_ups = [(HOME, OTHER, HOME), (HOME, OTHER, BOTH), (OTHER, 0, OTHER)];
                look_ups.into_iter().all(|(mailbox, spares, heard)| {
                    (state.carriers == 0 || state.holders & heard != 0)
                        || !rule.is_current(state, mailbox, spares, heard)
                })
            }),
            Property::sometimes(VOUCHES, |rule: &Self, state: &State| {
                state.carriers == OTHER && rule.is_current(state, HOME, OTHER, BOTH)
            }),
        ]
    }
}

#[test]
fn no_look_up_vouches_for_a_removed_key() {
    exhaust(Rule::Whole);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    [Rule::FillsAny, Rule::ExcusesSpares, Rule::ForgetsHome, Rule::KeepsDeniers]
        .into_iter()
        .for_each(|rule| refute(rule, HAS_REMOVAL));
}
