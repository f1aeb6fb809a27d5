//! A model of the order in which copies and marks settle, and of giving up the former journal.
//!
//! Both devices hold a film, and only the second a note. Facts in different logs pass each other
//! unless one descends from the other, and the second device may lose its former journal.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const IS_SAFE: &str =
    "a device gives up the former journal only once its values have settled copies";
const BOTH_LEAVE: &str = "both devices give it up";

/// The values are bits. These are the ones that each device's vault remembers.
const REMEMBERED: [u8; 2] = [1, 1 | 2];
const FACTS_MAX: usize = 6;

#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// A mark does not follow the marks that its pass has read.
    PassesMarks,
    /// Nor the copies that its pass has found.
    PassesCopies,
    /// The marks need only cover what the device holds now.
    TrustsEmptyJournal,
}

struct Marks(Option<Trap>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Fact {
    copies: u8,
    marks: u8,
    /// The facts are bits too, by their numbers.
    parents: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    former: [u8; 2],
    facts: Vec<Fact>,
    /// The facts on each device, and those that are settled.
    held: [u8; 3],
    has_left: [bool; 2],
}

const SETTLED: usize = 2;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Pass(usize),
    Bring {
        fact: usize,
        to: usize,
    },
    /// The second device loses the former journal, or fetches it again.
    Hold(u8),
    Leave(usize),
}

impl State {
    fn sum(&self, facts: u8, part: impl Fn(u8, &Fact) -> u8) -> u8 {
        let all = self.facts.iter().enumerate().map(|(number, fact)| (1 << number, fact));
        all.filter(|(bit, _)| facts & bit != 0).fold(0, |sum, (bit, fact)| sum | part(bit, fact))
    }

    fn write(&mut self, device: usize, fact: Fact) -> u8 {
        let bit = 1 << self.facts.len();
        self.facts.push(fact);
        self.held[device] |= bit;
        bit
    }
}

impl Marks {
    fn pass(&self, state: &mut State, device: usize) {
        let (held, former) = (state.held[device], state.former[device]);
        let uncovered = former & !state.sum(held, |_, it| it.marks);
        let mut parents = state.sum(held, |bit, it| {
            let follows = (it.marks != 0 && self.0 != Some(Trap::PassesMarks))
                || (it.copies & uncovered != 0 && self.0 != Some(Trap::PassesCopies));
            if follows { bit } else { 0 }
        });
        let copies = uncovered & !state.sum(held, |_, it| it.copies);
        if copies != 0 {
            parents |= state.write(device, Fact { copies, ..Fact::default() });
        }
        state.write(device, Fact { marks: former, parents, copies: 0 });
    }
}

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { former: REMEMBERED, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        for device in (0..2).filter(|it| !state.has_left[*it]) {
            actions.push(Step::Leave(device));
            actions.extend((state.facts.len() + 2 <= FACTS_MAX).then_some(Step::Pass(device)));
        }
        for fact in 0..state.facts.len() {
            actions.extend((0..=SETTLED).map(|to| Step::Bring { fact, to }));
        }
        actions.extend([0, 1, REMEMBERED[1]].map(Step::Hold));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Pass(device) => self.pass(&mut next, device),
            Step::Bring { fact, to } => {
                (state.facts[fact].parents & !state.held[to] == 0).then_some(())?;
                next.held[to] |= 1 << fact;
            }
            Step::Hold(values) => next.former[1] = values,
            Step::Leave(device) => {
                let is_trusted = self.0 == Some(Trap::TrustsEmptyJournal);
                let known = if is_trusted { state.former[device] } else { REMEMBERED[device] };
                let marked = state.sum(state.held[device] & state.held[SETTLED], |_, it| it.marks);
                next.has_left[device] = known & !marked == 0;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_SAFE, |_, state: &State| {
                let safe = state.sum(state.held[SETTLED], |_, it| it.copies);
                (0..2).all(|device| !state.has_left[device] || REMEMBERED[device] & !safe == 0)
            }),
            Property::sometimes(BOTH_LEAVE, |_, state: &State| state.has_left == [true; 2]),
        ]
    }
}

#[test]
fn no_mark_settles_before_the_copies_that_it_covers() {
    exhaust(Marks(None));
}

#[test]
fn each_weaker_proof_that_all_is_copied_is_caught() {
    for trap in [Trap::PassesMarks, Trap::PassesCopies, Trap::TrustsEmptyJournal] {
        refute(Marks(Some(trap)), IS_SAFE);
    }
}
