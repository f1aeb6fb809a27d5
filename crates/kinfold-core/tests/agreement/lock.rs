//! The lock on a service's layout (docs/protocol/layouts.md). It drives the relays' own [`Pledge`].
//!
//! Three runs of commands each want another change to one layout. They may be two operators at once, or one who runs
//! a command again: a run that is killed is one that takes no more steps. No signed layout is ever passed on, which
//! would only stop later runs sooner.

use kinfold_core::layout::{Ballot, Pledge};
use stateright::{Model, Property};

use super::{exhaust, refute};

const ONE: &str = "no two signed layouts follow the same one";
const ENDS: &str = "the last run signs a layout, whatever the others have left";
const RELAYS: usize = 3;
const RUNS: usize = 3;

#[derive(Clone, Copy)]
struct Lock {
    /// For each run: the relays that it must lock, as bits. It replaces the others.
    locks: [u8; RUNS],
    /// How many relays must note a change before it is signed.
    notes: u32,
    /// Whether a run first signs a change that it finds noted.
    finishes: bool,
    /// How many relays may come back with an old or empty disk.
    forgetful: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    pledges: [Pledge<u8>; RELAYS],
    runs: [Run; RUNS],
    /// The changes that have been signed, as bits.
    signed: u8,
    forgotten: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Run {
    Locking([Option<Pledge<u8>>; RELAYS]),
    /// With the relays that have.
    Noting {
        change: u8,
        noted: u8,
    },
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Asks { run: usize, relay: usize },
    Forgets(usize),
}

const SOUND: Lock = Lock { locks: [0b111; RUNS], notes: 2, finishes: true, forgetful: 1 };

#[test]
fn killed_and_rival_commands_never_sign_two_layouts_after_one() {
    exhaust(SOUND);
    exhaust(Lock { locks: [0b011, 0b110, 0b101], forgetful: 0, ..SOUND });
}

#[test]
fn a_lock_alone_is_not_enough_and_each_further_condition_is_needed() {
    refute(Lock { notes: 0, forgetful: 0, ..SOUND }, ONE);
    refute(Lock { notes: 1, ..SOUND }, ONE);
    refute(Lock { finishes: false, forgetful: 0, ..SOUND }, ONE);
}

/// What the lock does not promise. So a layout for two lost sites skips numbers, and the higher one wins.
#[test]
fn a_change_can_hide_on_a_replaced_relay_and_an_old_disk_or_on_two_lost_sites() {
    refute(Lock { locks: [0b111, 0b111, 0b011], ..SOUND }, ONE);
    refute(Lock { locks: [0b111, 0b111, 0b001], forgetful: 0, ..SOUND }, ONE);
}

impl Default for Run {
    fn default() -> Self {
        Self::Locking(Default::default())
    }
}

impl Lock {
    fn ask(&self, state: &mut State, run: usize, relay: usize) {
        let (ballot, pledge) =
            (Ballot { count: run as u32 + 1, run: 0 }, &mut state.pledges[relay]);
        let it = &mut state.runs[run];
        match it {
            Run::Locking(heard) if self.locks[run] & 1 << relay != 0 => {
                pledge.lock(ballot);
                heard[relay] = Some(pledge.clone());
                if heard.iter().flatten().count() as u32 == self.locks[run].count_ones() {
                    let found =
                        Pledge::unfinished(heard.iter().flatten()).filter(|_| self.finishes);
                    *it = Run::Noting { change: found.copied().unwrap_or(run as u8), noted: 0 };
                }
            }
            Run::Noting { change, noted } => {
                pledge.note(ballot, *change);
                *noted |= 1 << relay;
            }
            Run::Locking(_) | Run::Ended => return,
        }
        match *it {
            _ if pledge.lock > ballot => *it = Run::Ended,
            Run::Noting { change, noted } if noted.count_ones() >= self.notes => {
                (*it, state.signed) = (Run::Ended, state.signed | 1 << change);
            }
            _ => {}
        }
    }
}

impl Model for Lock {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for relay in 0..RELAYS {
            steps.extend((0..RUNS).map(|run| Step::Asks { run, relay }));
            steps.extend((state.forgotten < self.forgetful).then_some(Step::Forgets(relay)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Asks { run, relay } => self.ask(&mut next, run, relay),
            Step::Forgets(relay) => {
                (next.pledges[relay], next.forgotten) = (Pledge::default(), state.forgotten + 1)
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let ends = |lock: &Self, state: &State| {
            let mut state = state.clone();
            (0..2 * RELAYS).for_each(|turn| lock.ask(&mut state, RUNS - 1, turn % RELAYS));
            state.runs[RUNS - 1] == Run::Ended && state.signed != 0
        };
        vec![
            Property::always(ONE, |_, state: &State| state.signed.count_ones() <= 1),
            Property::always(ENDS, ends),
        ]
    }
}
