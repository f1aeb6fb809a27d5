//! A guardian that is given the same stamp at two looks knows that some relay was in reach at each moment in between.

use stateright::Property;

use super::super::breaks::{Breaks, Spell};
use super::super::counts::Counts;
use super::*;

#[test]
fn no_outage_lies_between_two_looks_with_the_same_breaks() {
    assert!(holds(RULES));
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_one_with_three_relays_or_more_starts() {
    assert!(holds(Waits { relays: 3, starts: 1, looks: 2, ..RULES }));
    assert!(holds(Waits { starts: 3, ..RULES }));
}

#[test]
fn each_condition_is_needed() {
    assert!(!holds(Waits { counting: Counting::WithoutTheTime, ..RULES }));
    assert!(!holds(Waits { has_new_spells: false, ..RULES }));
}

#[derive(Clone, Copy)]
struct Waits {
    relays: usize,
    starts: u8,
    looks: u8,
    counting: Counting,
    has_new_spells: bool,
}

const RULES: Waits =
    Waits { relays: 2, starts: 2, looks: 3, counting: Counting::AsBuilt, has_new_spells: true };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    snapshot: Snapshot<Breaks>,
    starts: u8,
    looks: u8,
    /// The guardian's last look, and where.
    last: Option<(Counts, usize)>,
    has_had_outage: bool,
    has_counted: Counted,
}

/// The time since the look before the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Counted {
    #[default]
    Other,
    AtTwoRelays,
    Outage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    breaks: Breaks,
    /// Its own is none while it is out of reach.
    spells: [Option<Spell>; 3],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stop(usize),
    Start(usize),
    HearOfSpell { to: usize, from: usize },
    Merge { to: usize, from: usize },
    Look(usize),
    TakeSnapshot,
    PutBack,
}

impl Model for Waits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (0..self.relays).for_each(|at| state.relays[at].spells[at] = Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_up = |at: usize| state.relays[at].spells[at].is_some();
        for at in 0..self.relays {
            match is_up(at) {
                true if state.looks < self.looks => steps.extend([Step::Stop(at), Step::Look(at)]),
                false if state.starts < self.starts => steps.push(Step::Start(at)),
                _ => {}
            }
        }
        for (to, from) in pairs().filter(|(to, from)| is_up(*to) && is_up(*from)) {
            steps.extend([Step::HearOfSpell { to, from }, Step::Merge { to, from }]);
        }
        steps.push(if is_up(0) { Step::TakeSnapshot } else { Step::PutBack });
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = State { has_counted: Counted::Other, ..state.clone() };
        match step {
            Step::Stop(at) => {
                next.relays[at].spells[at] = None;
                next.has_had_outage |= (0..3).all(|at| next.relays[at].spells[at].is_none());
            }
            Step::Start(at) => {
                next.starts += 1;
                let spell = if self.has_new_spells { next.starts.into() } else { 0 };
                next.relays[at].spells[at] = Some(spell);
            }
            Step::HearOfSpell { to, from } => {
                next.relays[to].spells[from] = state.relays[from].spells[from]
            }
            Step::Merge { to, from } => next.relays[to].breaks.merge(state.relays[from].breaks),
            Step::Look(at) => {
                let Relay { breaks, spells } = &mut next.relays[at];
                breaks
                    .attend(self.counting.author(at, state.snapshot == Snapshot::PutBack), *spells);
                next.has_counted = match state.last.filter(|it| it.0 == breaks.counts()) {
                    Some(_) if state.has_had_outage => Counted::Outage,
                    Some((_, last_at)) if last_at != at => Counted::AtTwoRelays,
                    _ => Counted::Other,
                };
                (next.last, next.has_had_outage) = (Some((breaks.counts(), at)), false);
                next.looks += 1;
            }
            Step::TakeSnapshot if state.snapshot == Snapshot::Untaken => {
                next.snapshot = Snapshot::Of(state.relays[0].breaks)
            }
            Step::TakeSnapshot => return None,
            Step::PutBack => {
                let Snapshot::Of(old) = state.snapshot else { return None };
                (next.relays[0].breaks, next.snapshot) = (old, Snapshot::PutBack);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no outage counts as waiting", |_, state: &State| {
                state.has_counted != Counted::Outage
            }),
            Property::sometimes("looks at two relays count", |_, state: &State| {
                state.has_counted == Counted::AtTwoRelays
            }),
        ]
    }
}
