//! A model of two devices that copy one key into a successor (R20).
//!
//! The key's first value is in the founder's log, unless a snapshot has made the founder forget it.
//! Each device may edit or delete the key in the former journal, and hear of the other's writes or not.
//! A compaction may take the replaced writes out of the second device's index.
//! The founder copies, may edit in the successor and copy again, and may be lost before all its facts
//! have left. `tests/node/successors_copies.rs` holds the code to the rule.

mod accounts;
mod firm;
mod kept;
mod marks;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const KEEPS: &str = "a value that nobody has replaced is in the successor, or is an orphan";
const STAYS_GONE: &str = "a value that was replaced does not come back";
const BESIDE: &str = "the second device's edit stands beside the founder's";
const ORPHANED: &str = "a forked value is an orphan";

const FOUNDER: usize = 0;
const SECOND: usize = 1;
/// The saves are bits: the first value, each device's edits, and an edit in the successor.
const FIRST: u8 = 1;
const EDITS: [&[u8]; 2] = [&[2], &[4, 8]];
const LATER: u8 = 16;
const FOUNDER_PASSES_MAX: usize = 2;

struct Copies(Option<Trap>, Late);

/// Whether a copy may be made with no mark, or arrive when the second device is gone.
#[derive(Clone, Copy, PartialEq)]
enum Late {
    Never,
    /// Nothing is done about that, as in 0.8.0.
    Unchecked,
    /// Each pass lists the saves beyond the marks that it knows to be replaced.
    Listed,
    /// A mark ends each copy of its log's earlier positions that it has not made itself.
    PassedOver,
}

/// A wrong way to copy.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// The second device copies before the founder's mark has come.
    NoWait,
    /// It copies what the mark covers too.
    MarkIgnored,
    /// The mark does not follow the copies.
    MarkFirst,
    /// A copy replaces all that its key has.
    AlwaysReplaces,
    /// It ends nothing.
    NeverEnds,
    /// It ends only the saves whose copies its device has seen.
    EndsOnlyShown,
    /// To end one value, it saves the key's others again.
    SavesAgain,
    /// A save in the successor replaces one copy, and not the others of the same original.
    CopiesStandAlone,
    /// A device copies what lies below a head that it lacks.
    GuessesFork,
    /// It skips that.
    GuessesNoFork,
    /// It checks copies only against its index.
    IndexOnly,
    /// It checks no copy that arrives after its pass.
    ChecksOnce,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    /// The former journal's writes that each device holds.
    held: [u8; 2],
    /// Each write that has been made, with those that its author meant to replace.
    replaced: Vec<(u8, u8)>,
    deletes: u8,
    /// The founder's facts in the successor, and how many of them have reached the second device.
    facts: Vec<Fact>,
    arrived: usize,
    /// The second device's copies, and the values that it has set aside.
    added: Option<(Fact, u8)>,
    is_founder_lost: bool,
    /// The writes that the second device holds without their bodies, and so not in its index.
    released: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Fact {
    /// The saves that it stands for, and those that it ends.
    values: u8,
    ends: u8,
    /// Values that it saves anew, so that they stand for nothing.
    anew: u8,
    mark: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Edit { device: usize, deletes: bool },
    Hear(usize),
    Copy(usize),
    EditLater { deletes: bool },
    Compact,
    Send,
    LoseFounder,
}

fn values(facts: &[Fact]) -> u8 {
    let all = |part: fn(&Fact) -> u8| facts.iter().fold(0, |all, fact| all | part(fact));
    all(|it| it.values) & !all(|it| it.ends) | all(|it| it.anew)
}

fn last_mark(facts: &[Fact]) -> Option<u8> {
    facts.iter().rev().find_map(|fact| fact.mark)
}

impl State {
    /// The writes that one of `writes` replaces.
    fn gone(&self, writes: u8) -> u8 {
        self.replaced.iter().filter(|(by, _)| by & writes != 0).fold(0, |all, (_, old)| all | old)
    }

    fn current(&self, writes: u8) -> u8 {
        writes & !self.gone(writes) & !self.deletes
    }

    fn is_made(&self, write: u8) -> bool {
        self.replaced.iter().any(|(made, _)| *made == write)
    }

    fn write(&mut self, write: u8, replaces: u8, deletes: bool) -> u8 {
        self.replaced.push((write, replaces));
        self.replaced.sort_unstable();
        self.deletes |= if deletes { write } else { 0 };
        write & !self.deletes
    }

    /// Once all has been copied and has arrived: the successor's values, its orphans, and the writes
    /// that some mark or edit of a living device has accounted for.
    fn outcome(&self) -> Option<(u8, u8, u8)> {
        let (added, orphans) = self.added.filter(|_| self.arrived == self.facts.len())?;
        let later = if self.is_made(LATER) { LATER } else { 0 };
        let writes = self.held[SECOND] | last_mark(&self.facts).unwrap_or(0) | later;
        Some((values(&[&self.facts[..], &[added]].concat()), orphans, writes))
    }
}

impl Copies {
    fn has(&self, trap: Trap) -> bool {
        self.0 == Some(trap)
            || (self.1 != Late::Never && matches!(trap, Trap::NoWait | Trap::ChecksOnce))
    }

    /// What a pass lists as replaced. Any device that is left ends the copies of that.
    fn list(&self, state: &State, device: usize, seen: &[Fact]) -> u8 {
        let held = state.held[device];
        let replaced = state.gone(held) & !last_mark(seen).unwrap_or(0);
        match self.1 {
            Late::Never | Late::Unchecked => 0,
            Late::PassedOver if held & EDITS[FOUNDER][0] != 0 => replaced | (FIRST & !held),
            Late::Listed | Late::PassedOver => replaced,
        }
    }

    /// What a device copies that has `seen` these facts, and what it sets aside.
    fn copy(&self, state: &State, device: usize, seen: &[Fact]) -> (Fact, u8) {
        let held = state.held[device];
        let indexed = if device == SECOND { held & !state.released } else { held };
        let mark = last_mark(seen).filter(|_| !self.has(Trap::MarkIgnored)).unwrap_or(0);
        // A mark names only the tip of the founder's log.
        let doubted = if mark & !held & EDITS[FOUNDER][0] != 0 { FIRST } else { 0 };
        let (covered, doubted) = match self.0 {
            Some(Trap::GuessesFork) => (mark & !doubted, 0),
            Some(Trap::GuessesNoFork) => (mark | doubted, 0),
            _ => (mark & !doubted, doubted),
        };
        let known = seen.iter().fold(0, |all, fact| all | fact.values | fact.ends);
        let (new, shown, gone) = (indexed & !covered & !known, values(seen), state.gone(held));
        let gone = if self.has(Trap::IndexOnly) { gone & indexed } else { gone };
        let values = state.current(held) & new & !doubted;
        let ends = match self.0 {
            Some(Trap::AlwaysReplaces) if values != 0 => shown,
            Some(Trap::NeverEnds) => 0,
            Some(Trap::EndsOnlyShown) => gone & shown,
            _ if last_mark(seen).is_none() => gone & shown,
            _ => gone & (shown | new),
        };
        let anew = match self.0 {
            Some(Trap::SavesAgain) if ends & shown != 0 => shown & !ends,
            Some(Trap::CopiesStandAlone) => values,
            _ => 0,
        };
        (Fact { values, ends, anew, mark: None }, state.current(held) & new & doubted)
    }
}

impl Model for Copies {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        Vec::from([FIRST, 0].map(|first| State { held: [first, FIRST], ..State::default() }))
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        for (device, deletes) in [FOUNDER, SECOND].into_iter().zip([false, true]) {
            actions.extend([false, true].map(|deletes| Step::Edit { device, deletes }));
            actions.extend([Step::Hear(device), Step::Copy(device), Step::EditLater { deletes }]);
        }
        actions.extend([Step::Compact, Step::Send, Step::LoseFounder]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let passes = state.facts.iter().filter(|fact| fact.mark.is_some()).count();
        let has_copied = [passes > 0 || state.is_founder_lost, state.added.is_some()];
        match step {
            Step::Edit { device, deletes } if !has_copied[device] => {
                let edit = *EDITS[device].iter().find(|it| !state.is_made(**it))?;
                next.write(edit, state.held[device], deletes);
                next.held[device] |= edit;
            }
            Step::Hear(device) if !state.is_founder_lost && state.added.is_none() => {
                next.held[device] |= state.held[1 - device];
            }
            Step::Copy(FOUNDER) if passes < FOUNDER_PASSES_MAX && !state.is_founder_lost => {
                let held = state.held[FOUNDER];
                let ends = self.list(state, FOUNDER, &state.facts);
                let mark = Fact { mark: Some(held), ends, ..Fact::default() };
                // Its own edit follows these copies, and so replaces them in any case.
                let copy = Fact { anew: 0, ..self.copy(state, FOUNDER, &state.facts).0 };
                next.facts.extend(if self.has(Trap::MarkFirst) {
                    [mark, copy]
                } else {
                    [copy, mark]
                });
            }
            Step::Copy(SECOND) if passes > 0 && !has_copied[SECOND] => {
                let seen = &state.facts[..state.arrived];
                (last_mark(seen).is_some() || self.has(Trap::NoWait)).then_some(())?;
                let (mut added, orphans) = self.copy(state, SECOND, seen);
                added.ends |= self.list(state, SECOND, seen);
                next.added = Some((added, orphans));
            }
            Step::EditLater { deletes }
                if passes > 0 && !state.is_founder_lost && !state.is_made(LATER) =>
            {
                let ends = values(&state.facts);
                let values = next.write(LATER, ends, deletes);
                next.facts.push(Fact { values, ends, ..Fact::default() });
            }
            Step::Compact if !has_copied[SECOND] => next.released = state.gone(state.held[SECOND]),
            Step::Send if state.arrived < state.facts.len() => {
                // All else must stay gone even if the second device gives up the former journal first.
                if let Some((added, _)) =
                    next.added.as_mut().filter(|_| !self.has(Trap::ChecksOnce))
                {
                    added.ends |= state.facts[state.arrived].values & state.released;
                }
                next.arrived += 1;
            }
            // Losing it later only loses pending saves, as with any device.
            Step::LoseFounder if state.facts.len() <= 2 => {
                // Without its mark it has not joined, and what it replaced is lost with it.
                (self.1 == Late::Never || state.arrived == state.facts.len()).then_some(())?;
                next.facts.truncate(state.arrived);
                next.is_founder_lost = true;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS, |_, state: &State| {
                let outcome = state.outcome();
                outcome.is_none_or(|(has, orphans, all)| state.current(all) & !has & !orphans == 0)
            }),
            Property::always(STAYS_GONE, |_, state: &State| {
                state.outcome().is_none_or(|(has, _, all)| has & !state.current(all) == 0)
            }),
            Property::sometimes(BESIDE, |_, state: &State| {
                state.outcome().is_some_and(|(has, ..)| has == LATER | EDITS[SECOND][0])
            }),
            Property::sometimes(ORPHANED, |_, state: &State| {
                state.outcome().is_some_and(|(_, orphans, all)| orphans & state.current(all) != 0)
            }),
        ]
    }
}

#[test]
fn no_value_is_lost_or_comes_back() {
    exhaust(Copies(None, Late::Never));
}

#[test]
fn only_lists_of_hashes_end_the_right_copies_once_their_replacer_is_gone() {
    exhaust(Copies(None, Late::Listed));
    refute(Copies(None, Late::Unchecked), STAYS_GONE);
    refute(Copies(None, Late::PassedOver), KEEPS);
}

#[test]
fn each_wrong_way_to_copy_is_caught() {
    for (trap, property) in [
        (Trap::NoWait, STAYS_GONE),
        (Trap::MarkIgnored, STAYS_GONE),
        (Trap::MarkFirst, KEEPS),
        (Trap::AlwaysReplaces, KEEPS),
        (Trap::NeverEnds, STAYS_GONE),
        (Trap::EndsOnlyShown, STAYS_GONE),
        (Trap::SavesAgain, STAYS_GONE),
        (Trap::CopiesStandAlone, STAYS_GONE),
        (Trap::GuessesFork, STAYS_GONE),
        (Trap::GuessesNoFork, KEEPS),
        (Trap::IndexOnly, STAYS_GONE),
        (Trap::ChecksOnce, STAYS_GONE),
    ] {
        refute(Copies(Some(trap), Late::Never), property);
    }
}
