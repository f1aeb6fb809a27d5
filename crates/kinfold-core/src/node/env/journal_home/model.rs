//! A guardian's app gets any relays, any operator's lists and any tokens, while its ward's device uses the
//! home. Relays say truly whether the device has used them, or that they do not know.

use stateright::{Checker, Model, Property};

use super::*;
use crate::ids::{decode, encode};

/// The home is at the first of these relays, until its operator moves it to the second.
const HOMES: [u8; 2] = [0, 1];
const OTHER_RELAY: u8 = 2;
const OPERATOR: PeerKey = PeerKey([8; 32]);
const OTHER_OPERATOR: PeerKey = PeerKey([9; 32]);

/// What the rule leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    Signature,
    Operator,
    DevicesUse,
    DoubtOfTokens,
    DoubtOfOldMailboxes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The guardian's `JournalHome`, encoded.
    vault: Vec<u8>,
    operator: Option<PeerKey>,
    /// The one relay on its list, and whether that is signed.
    list: (u8, bool),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    List(u8, bool),
    Token(u8),
    Confirm,
}

fn relay(number: u8) -> Contact {
    Contact { key: PeerKey([number; 32]), address: None }
}

fn has_device(key: PeerKey) -> bool {
    HOMES.contains(&key.0[0])
}

fn token(home: u8) -> JournalHome {
    let (mailboxes, operator) = (vec![relay(home)], Some(OPERATOR.into()));
    JournalHome { mailboxes, certainty: Certainty::Sure, is_ours: false, operator }
}

impl State {
    fn home(&self) -> JournalHome {
        decode(&self.vault).unwrap()
    }
}

impl Model for Without {
    type State = State;
    type Action = Step;

    /// It was invited, or has come from an earlier release.
    fn init_states(&self) -> Vec<State> {
        let with = |operator| {
            let state = |home| State { vault: encode(&home), operator, list: (HOMES[0], false) };
            [token(HOMES[0]), JournalHome::default()].map(state)
        };
        [None, Some(OPERATOR), Some(OTHER_OPERATOR)].map(with).concat()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..=OTHER_RELAY).map(|it| Step::List(it, false)));
        steps.extend(HOMES.map(Step::Token).into_iter().chain([Step::Confirm]));
        match state.operator {
            Some(OPERATOR) => steps.extend(HOMES.map(|it| Step::List(it, true))),
            Some(_) => steps.push(Step::List(OTHER_RELAY, true)),
            None => {}
        }
        // Only a phone that is sure of the home, and follows its operator, is safe from a false token.
        let JournalHome { certainty, is_ours, .. } = state.home();
        steps.extend((is_ours && certainty == Certainty::Sure).then_some(Step::Token(OTHER_RELAY)));
        // An operator's app lists only that operator's relays.
        if state.operator == Some(OTHER_OPERATOR) {
            let is_first = state.list.0 != OTHER_RELAY;
            steps.retain(|step| match step {
                Step::List(relay, _) => *relay == OTHER_RELAY,
                _ => !is_first,
            });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut home, mut list) = (state.home(), state.list);
        match step {
            Step::List(relay, is_signed) => list = (relay, is_signed),
            Step::Token(named) if home.yields_to(&token(named)) || *self == Self::DoubtOfTokens => {
                home = token(named)
            }
            Step::Token(_) => {}
            Step::Confirm => home.certainty = home.confirmed_by(has_device),
        }
        home.is_ours |= *self == Self::Operator;
        let config = Config {
            relays: vec![relay(list.0)],
            is_list_signed: list.1 || *self == Self::Signature,
            operator: state.operator,
            ..Config::default()
        };
        let vault = encode(&home.under_list(JournalId::default(), &config));
        Some(State { vault, list, ..*state })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("only a home counts", |rule: &Self, state: &State| {
            let heard = |said, unless| if *rule == unless { DeviceUse::Seen } else { said };
            let (home, other) = (state.home(), relay(OTHER_RELAY).key);
            let old = heard(DeviceUse::Unknown, Self::DoubtOfOldMailboxes);
            !home.counts(other, heard(DeviceUse::Absent, Self::DevicesUse))
                && (!home.counts(other, old) || (home.has(other) && home.rests_on_guess(old)))
        })]
    }
}

fn holds(rule: Without) -> bool {
    let checker = rule.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.discoveries().is_empty()
}

#[test]
fn a_relay_that_the_ward_does_not_use_never_counts() {
    assert!(holds(Without::Nothing));
}

#[test]
fn each_condition_is_needed() {
    use Without::*;
    assert_eq!(
        [Signature, Operator, DevicesUse, DoubtOfTokens, DoubtOfOldMailboxes].map(holds),
        [false; 5]
    );
}
