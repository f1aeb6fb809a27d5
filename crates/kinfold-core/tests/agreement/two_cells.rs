//! A move with a bad disk in each of its two cells (docs/protocol/layouts.md).
//!
//! `cells.rs` checks rounds and catching up step by step, one cell at a time. Here each is a single step, so that all
//! six relays fit. There is one upload. The first relay of each cell may once come back with any earlier disk.

use stateright::{Model, Property};

use super::{exhaust, refute};

const FRESH: &str = "any two sure relays that may answer have the confirmed upload between them";

/// The former cell's relays, and then the new cell's.
const CELLS: [[usize; 3]; 2] = [[0, 1, 2], [3, 4, 5]];
const LAYOUTS: [Layout; 4] = [Layout::Copying, Layout::Leaving, Layout::HandedOver, Layout::Done];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    SurePairWhileLeaving,
    AllThreeKnowOfLeaving,
    TwoHaveStoppedFirst,
    SureSources,
    TwoSources,
    Arrival,
    AllThreeArrive,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Layout {
    #[default]
    Copying,
    Leaving,
    HandedOver,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 6],
    signed: Layout,
    /// As bits: the relays that have given the command the word that it waits for, and the former ones that have ever
    /// synced the handover.
    reported: u8,
    stopped: u8,
    /// The cell that has confirmed the upload.
    confirmed: Option<usize>,
    has_failed: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    has: bool,
    layout: Layout,
    is_unsure: bool,
    toured: Option<u8>,
    has_arrived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Confirms(usize, usize),
    SyncsLayout(usize),
    Reports(usize),
    Tours(usize, usize),
    CatchesUp(usize),
    ComesBack(usize, Relay),
}

#[test]
fn a_move_loses_nothing_with_an_old_disk_in_both_cells() {
    exhaust(Without::Nothing);
}

#[test]
fn each_condition_of_a_move_is_needed() {
    use Without::*;
    for without in [
        SurePairWhileLeaving,
        AllThreeKnowOfLeaving,
        TwoHaveStoppedFirst,
        SureSources,
        TwoSources,
        Arrival,
        AllThreeArrive,
    ] {
        print!("Without {without:?}: ");
        refute(without, FRESH);
    }
}

impl Without {
    /// The twins with which relay `at` may end a round. One that has not arrived may be such a twin.
    fn pairs(self, State { relays, .. }: &State, at: usize) -> impl Iterator<Item = usize> {
        let own = relays[at];
        let ends = move |twin: Relay| match (at / 3, own.layout) {
            (0, Layout::Copying) | (1, Layout::Done) => true,
            (0, Layout::Leaving) => {
                !(own.is_unsure || twin.is_unsure) || self == Self::SurePairWhileLeaving
            }
            (1, Layout::HandedOver) => own.has_arrived || self == Self::Arrival,
            _ => false,
        };
        let twins = CELLS[at / 3].into_iter().filter(move |twin| *twin != at);
        twins.filter(move |twin| relays[*twin].layout == own.layout && ends(relays[*twin]))
    }

    /// Every disk that relay `at` may have had. One that had arrived had all that the former cell had confirmed.
    fn earlier_disks(state: &State, at: usize) -> impl Iterator<Item = Relay> {
        let own = state.relays[at];
        let kept = [
            (false, false),
            (own.has, false),
            (own.has && state.confirmed == Some(0), own.has_arrived),
        ];
        LAYOUTS.into_iter().filter(move |layout| *layout <= own.layout).flat_map(move |layout| {
            kept.map(|(has, has_arrived)| Relay {
                has,
                layout,
                is_unsure: true,
                toured: None,
                has_arrived,
            })
        })
    }

    fn report(self, state: &mut State, at: usize) {
        state.reported |= 1 << at;
        let (next, condition) = match state.signed {
            Layout::Leaving => (Layout::HandedOver, Self::AllThreeKnowOfLeaving),
            _ => (Layout::Done, Self::AllThreeArrive),
        };
        if state.reported.count_ones() >= if self == condition { 2 } else { 3 } {
            (state.signed, state.reported) = (next, 0);
        }
    }
}

impl Model for Without {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { signed: Layout::Leaving, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (at, own) in state.relays.into_iter().enumerate() {
            let (cell, is_with) =
                (at / 3, |other: &usize| state.relays[*other].layout == own.layout);
            if state.confirmed.is_none() {
                steps.extend(self.pairs(state, at).map(|twin| Step::Confirms(at, twin)));
            }
            // To the new cell, the two layouts before the handover are alike.
            if own.layout < state.signed && (cell == 0 || state.signed > Layout::Leaving) {
                steps.push(Step::SyncsLayout(at));
            }
            let has_word = match (cell, state.signed) {
                (0, Layout::Leaving) => own.layout == Layout::Leaving,
                (1, Layout::HandedOver) => own.has_arrived,
                _ => false,
            };
            steps.extend(has_word.then_some(Step::Reports(at)));
            let may_tour = state.stopped.count_ones() >= 2 || *self == Self::TwoHaveStoppedFirst;
            if (cell, own.layout, own.has_arrived, may_tour) == (1, Layout::HandedOver, false, true)
            {
                let is_fit =
                    |it: &usize| !state.relays[*it].is_unsure || *self == Self::SureSources;
                let sources = CELLS[0].into_iter().filter(is_with).filter(is_fit);
                steps.extend(sources.map(|source| Step::Tours(at, source)));
            }
            steps.extend(
                (own.is_unsure && CELLS[cell].iter().all(is_with)).then_some(Step::CatchesUp(at)),
            );
            if at % 3 == 0 && !state.has_failed[cell] {
                steps.extend(Self::earlier_disks(state, at).map(|disk| Step::ComesBack(at, disk)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let relays = &mut next.relays;
        match step {
            Step::Confirms(at, twin) => {
                (relays[at].has, relays[twin].has, next.confirmed) = (true, true, Some(at / 3))
            }
            Step::SyncsLayout(at) => {
                (relays[at].layout, relays[at].toured) = (state.signed, None);
                relays[at].has &= at >= 3 || state.signed != Layout::Done;
                next.stopped |= u8::from(at < 3 && state.signed >= Layout::HandedOver) << at;
            }
            Step::Reports(at) => self.report(&mut next, at),
            Step::Tours(at, source) => {
                let own = &mut relays[at];
                own.has |= state.relays[source].has;
                own.has_arrived =
                    own.toured.is_some_and(|it| it != source as u8) || *self == Self::TwoSources;
                own.toured = (!own.has_arrived).then_some(source as u8);
            }
            Step::CatchesUp(at) => {
                (relays[at].has, relays[at].is_unsure) =
                    (CELLS[at / 3].iter().any(|it| state.relays[*it].has), false);
            }
            Step::ComesBack(at, disk) => (relays[at], next.has_failed[at / 3]) = (disk, true),
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_fresh = |model: &Self, state: &State| {
            let lacks = |at: &usize| !state.relays[*at].has && !state.relays[*at].is_unsure;
            let is_stale = |at: usize| model.pairs(state, at).any(|twin| lacks(&twin));
            state.confirmed.is_none() || !(0..6).filter(lacks).any(is_stale)
        };
        vec![Property::always(FRESH, is_fresh)]
    }
}
