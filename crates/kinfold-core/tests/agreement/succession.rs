//! A model of two devices that copy one key into a successor (R20).
//!
//! Both hold the key's first value. Each may edit or delete it in the former journal, and hear of the
//! other's edit or not. The founder then copies, may edit again, and may be lost before all its facts
//! have left. The second device copies last. `tests/node/succession.rs` holds the code to the rule.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const KEEPS: &str = "a value that nobody has replaced is in the successor";
const STAYS_GONE: &str = "a value that was replaced does not come back";
const BESIDE: &str = "the second device's edit stands beside the founder's";

const FOUNDER: usize = 0;
const SECOND: usize = 1;
/// The writes are bits: the first value, each device's edit of it, and an edit in the successor.
const FIRST: u8 = 1;
const EDITS: [u8; 2] = [2, 4];
const LATER: u8 = 8;

struct Copies(Option<Trap>);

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
    /// It replaces nothing.
    NeverReplaces,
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
    /// The second device's facts, once it has copied.
    added: Option<Vec<Fact>>,
    is_founder_lost: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Fact {
    /// It gives the key these values, in place of those.
    Write(u8, u8),
    Mark(u8),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Edit { device: usize, deletes: bool },
    Hear(usize),
    Copy(usize),
    EditLater { deletes: bool },
    Send,
    LoseFounder,
}

fn values<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> u8 {
    let (all, gone) = facts.into_iter().fold((0, 0), |(all, gone), fact| match fact {
        Fact::Write(new, old) => (all & !old | new, gone & !new | old),
        Fact::Mark(_) => (all, gone),
    });
    all & !gone
}

impl State {
    /// The writes that one of `writes` replaces.
    fn gone(&self, writes: u8) -> u8 {
        self.replaced.iter().filter(|(by, _)| by & writes != 0).fold(0, |all, (_, old)| all | old)
    }

    fn current(&self, writes: u8) -> u8 {
        writes & !self.gone(writes) & !self.deletes
    }

    fn write(&mut self, write: u8, replaces: u8, deletes: bool) -> Option<u8> {
        self.replaced.iter().all(|(made, _)| *made != write).then_some(())?;
        self.replaced.push((write, replaces));
        self.deletes |= if deletes { write } else { 0 };
        Some(write & !self.deletes)
    }

    /// Once all has been copied and has arrived: the successor's values, and those that it should have.
    fn outcome(&self) -> Option<(u8, u8)> {
        let added = self.added.as_ref().filter(|_| self.arrived == self.facts.len())?;
        let founder = if self.is_founder_lost { 0 } else { self.held[FOUNDER] };
        let marked = self.facts.iter().fold(0, |all, fact| match fact {
            Fact::Mark(writes) => all | writes,
            Fact::Write(..) => all,
        });
        let has_later = self.facts.len() > 2;
        let writes = self.held[SECOND] | founder | marked | if has_later { LATER } else { 0 };
        Some((values(self.facts.iter().chain(added)), self.current(writes)))
    }
}

impl Copies {
    fn has(&self, trap: Trap) -> bool {
        self.0 == Some(trap)
    }

    fn add(&self, state: &State) -> Option<Fact> {
        let (seen, held) = (&state.facts[..state.arrived], state.held[SECOND]);
        let mark =
            seen.iter().find_map(|it| if let Fact::Mark(all) = it { Some(*all) } else { None });
        let mark = mark.or(self.has(Trap::NoWait).then_some(0))?;
        let new = state.current(held) & if self.has(Trap::MarkIgnored) { !0 } else { !mark };
        let replaced = match self.0 {
            Some(Trap::AlwaysReplaces) if new != 0 => !0,
            Some(Trap::NeverReplaces) => 0,
            _ => state.gone(held),
        };
        Some(Fact::Write(new, values(seen) & replaced))
    }
}

impl Model for Copies {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { held: [FIRST; 2], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        for (device, deletes) in [FOUNDER, SECOND].into_iter().zip([false, true]) {
            actions.extend([false, true].map(|deletes| Step::Edit { device, deletes }));
            actions.extend([Step::Hear(device), Step::Copy(device), Step::EditLater { deletes }]);
        }
        actions.extend([Step::Send, Step::LoseFounder]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let has_begun = !state.facts.is_empty();
        let has_copied = [has_begun || state.is_founder_lost, state.added.is_some()];
        match step {
            Step::Edit { device, deletes } if !has_copied[device] => {
                next.write(EDITS[device], state.held[device], deletes)?;
                next.held[device] |= EDITS[device];
            }
            Step::Hear(device) if !has_copied[device] => {
                next.held[device] |= state.held[1 - device]
            }
            Step::Copy(FOUNDER) if !has_copied[FOUNDER] => {
                let held = state.held[FOUNDER];
                next.facts = vec![Fact::Write(state.current(held), 0), Fact::Mark(held)];
                if self.has(Trap::MarkFirst) {
                    next.facts.reverse();
                }
            }
            Step::Copy(SECOND) if has_begun && !has_copied[SECOND] => {
                next.added = Some(vec![self.add(state)?]);
            }
            Step::EditLater { deletes } if has_begun && !state.is_founder_lost => {
                let old = values(&state.facts);
                let new = next.write(LATER, old, deletes)?;
                next.facts.push(Fact::Write(new, old));
            }
            Step::Send if state.arrived < state.facts.len() => next.arrived += 1,
            Step::LoseFounder => {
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
                state.outcome().is_none_or(|(has, should)| should & !has == 0)
            }),
            Property::always(STAYS_GONE, |_, state: &State| {
                state.outcome().is_none_or(|(has, should)| has & !should == 0)
            }),
            Property::sometimes(BESIDE, |_, state: &State| {
                state.outcome().is_some_and(|(has, _)| has == LATER | EDITS[SECOND])
            }),
        ]
    }
}

#[test]
fn no_value_is_lost_or_comes_back() {
    exhaust(Copies(None));
}

#[test]
fn each_wrong_way_to_copy_is_caught() {
    for (trap, property) in [
        (Trap::NoWait, STAYS_GONE),
        (Trap::MarkIgnored, STAYS_GONE),
        (Trap::MarkFirst, KEEPS),
        (Trap::AlwaysReplaces, KEEPS),
        (Trap::NeverReplaces, STAYS_GONE),
    ] {
        refute(Copies(Some(trap)), property);
    }
}
