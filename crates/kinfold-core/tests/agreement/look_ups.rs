//! A model of when a look-up says that its keys are from a current mailbox.
//!
//! Three of five guardians commit a removal, by paths that no relay need see. The home is two relays, and
//! there is a third. Any mailbox may be wiped or put back, or founded by a thief, at any time. A server may
//! ask any relays, and hear from any of those. `tests/node/sign_in.rs` holds the code to the rule.

use itertools::iproduct;
use stateright::{Model, Property};

use crate::{exhaust, refute};

const HAS_REMOVAL: &str = "keys from a current mailbox leave out a removed device's";
const IS_CURRENT: &str = "the keys are current after the removal";
const NEEDS_NO_RELAY: &str = "the removal commits though no mailbox is ever warned";

const GUARDIANS: usize = 5;
const QUORUM: usize = 3;
/// A set of relays.
const HOME: u8 = 0b011;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// One mailbox's answer is enough.
    ReadsOne,
    /// A guardian accepts with no warning.
    AcceptsUnwarned,
    /// A mailbox needs no guardian's word if its founder calls the journal new.
    TrustsFounder,
    /// Nor if a phone has filled it from one that has their word.
    TrustsCopy,
    /// Their words outlast a start of the relay.
    OutlastsStart,
    /// A guardian vouches outside the home too.
    VouchesAnywhere,
    /// It vouches between its warning and its accept.
    VouchesUntilAccepted,
    /// It vouches after its accept, as if it had lost the row of its warning.
    VouchesAfterAccept,
    /// It gives up on the home before its words have lapsed.
    GivesUpEarly,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Unaware,
    MayAccept,
    Accepted,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    /// Each with the relays that have its word. They are sorted, since they are all alike.
    guardians: [(Phase, u8); GUARDIANS],
    warned: u8,
    /// The relays that have the commit.
    holders: u8,
    /// Those that a flawed rule trusts with no words.
    trusted: u8,
    was_warned: bool,
}

/// A guardian, a relay, or both.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Vouch(usize, u8),
    Warn(usize, u8),
    GiveUp(usize),
    Accept(usize),
    Deliver(u8),
    PutBack(u8),
    Found(u8),
}

impl State {
    /// No closing waits, so the commit may exist as soon as a quorum has accepted.
    fn has_committed(&self) -> bool {
        self.guardians.iter().filter(|it| it.0 == Phase::Accepted).count() >= QUORUM
    }

    fn is_vouched(&self, relay: u8) -> bool {
        let words = self.guardians.iter().filter(|it| it.1 & relay != 0).count();
        (words >= QUORUM || self.trusted & relay != 0) && self.warned & !self.holders & relay == 0
    }
}

fn each(relays: u8) -> impl Iterator<Item = u8> + Clone {
    [1, 2, 4].into_iter().filter(move |relay| relays & relay != 0)
}

impl Rule {
    fn is_current(self, state: &State, heard: u8) -> bool {
        let named = |relay| if relay & HOME == 0 { relay } else { HOME };
        each(heard).all(|it| state.is_vouched(it) && (named(it) == heard || self == Self::ReadsOne))
    }
}

impl Model for Rule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        for (by, relay) in iproduct!(0..GUARDIANS, each(!0)) {
            actions.extend([Step::Vouch(by, relay), Step::Warn(by, relay)]);
        }
        actions.extend((0..GUARDIANS).flat_map(|by| [Step::GiveUp(by), Step::Accept(by)]));
        for relay in each(!0) {
            actions.extend([Step::Deliver(relay), Step::PutBack(relay), Step::Found(relay)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, phase) = (state.clone(), |by: usize| state.guardians[by].0);
        let may_vouch = |by| match phase(by) {
            Phase::Unaware => true,
            Phase::MayAccept => *self == Self::VouchesUntilAccepted,
            Phase::Accepted => *self == Self::VouchesAfterAccept,
        };
        match step {
            Step::Vouch(_, relay) if relay & HOME == 0 && *self != Self::VouchesAnywhere => {}
            Step::Vouch(by, relay) if may_vouch(by) || state.holders & relay != 0 => {
                next.guardians[by].1 |= relay;
            }
            Step::Warn(by, relay) if phase(by) == Phase::Unaware && relay & HOME != 0 => {
                (next.guardians[by].0, next.was_warned) = (Phase::MayAccept, true);
                next.warned |= relay;
            }
            Step::GiveUp(by) if phase(by) == Phase::Unaware => {
                let words = if *self == Self::GivesUpEarly { state.guardians[by].1 } else { 0 };
                next.guardians[by] = (Phase::MayAccept, words);
            }
            Step::Accept(by) if phase(by) == Phase::MayAccept || *self == Self::AcceptsUnwarned => {
                next.guardians[by].0 = Phase::Accepted;
            }
            Step::Deliver(relay) if state.has_committed() => next.holders |= relay,
            Step::PutBack(relay) | Step::Found(relay) => {
                (next.warned, next.holders) = (state.warned & !relay, state.holders & !relay);
                if (*self, step) != (Self::OutlastsStart, Step::PutBack(relay)) {
                    next.guardians.iter_mut().for_each(|it| it.1 &= !relay);
                }
                let has_source = each(HOME & !next.holders).any(|it| next.is_vouched(it));
                if *self == Self::TrustsFounder || (*self == Self::TrustsCopy && has_source) {
                    next.trusted |= relay;
                }
            }
            _ => return None,
        }
        next.guardians.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HAS_REMOVAL, |rule: &Self, state: &State| {
                let is_wrong = |heard| state.holders & heard == 0 && rule.is_current(state, heard);
                !(state.has_committed() && (1..8).any(is_wrong))
            }),
            Property::sometimes(IS_CURRENT, |rule: &Self, state: &State| {
                state.has_committed() && rule.is_current(state, HOME)
            }),
            Property::sometimes(NEEDS_NO_RELAY, |_, state: &State| {
                state.has_committed() && !state.was_warned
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
    for rule in [
        Rule::ReadsOne,
        Rule::AcceptsUnwarned,
        Rule::TrustsFounder,
        Rule::TrustsCopy,
        Rule::OutlastsStart,
        Rule::VouchesAnywhere,
        Rule::VouchesUntilAccepted,
        Rule::VouchesAfterAccept,
        Rule::GivesUpEarly,
    ] {
        refute(rule, HAS_REMOVAL);
    }
}
