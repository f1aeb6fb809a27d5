//! One mailbox takes saves, is copied, and is put back with or without its store being told.

use stateright::{Checker, Model, Property};

use super::{Lineage, Stamp};

/// What the rule leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    Version,
    Generation,
    StoresWord,
    FormerGenerations,
    /// A store that is resumed with its memory goes on in its run. Only this rule does without the phones' heads.
    RunsAndHeads,
    Runs,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Mailbox {
    lineage: Lineage,
    /// One bit for each.
    saves: u8,
    is_lost: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    mailbox: Mailbox,
    copy: Mailbox,
    acknowledged: u8,
    /// Each phone's last stamp, and the saves that the mailbox then had.
    seen: [Option<(Stamp, u8)>; 2],
    faults: u8,
    /// The mailbox has gone back unannounced.
    is_unaware: bool,
    was_put_back: bool,
    has_misled: bool,
    has_refilled_in_vain: bool,
    /// The phones whose stamps a refill has made up for.
    covered: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Save,
    Copy,
    PutBack { is_announced: bool },
    Restart,
    Refill,
    Ask(usize),
}

impl Without {
    fn run(self, state: &State) -> u64 {
        if matches!(self, Self::Runs | Self::RunsAndHeads) { 0 } else { state.faults.into() }
    }

    fn lose(self, state: &mut State, seen: Option<Stamp>) {
        let ended = [seen, Some(state.mailbox.lineage.stamp)].map(|it| it.map(|it| it.generation));
        for (covered, seen) in state.covered.iter_mut().zip(state.seen) {
            *covered |= seen.is_some_and(|(it, _)| ended.contains(&Some(it.generation)));
        }
        state.mailbox.lineage.renew(seen, self.run(state), state.faults);
        state.mailbox.lineage.former.retain(|_| self != Self::FormerGenerations);
        (state.mailbox.is_lost, state.is_unaware) = (true, false);
    }

    fn ask(self, state: &mut State, phone: usize) {
        if let Some((seen, had)) = state.seen[phone] {
            let is_same = seen.generation == state.mailbox.lineage.stamp.generation;
            let skips = self == if is_same { Self::Version } else { Self::Generation };
            let Mailbox { lineage, saves, .. } = &state.mailbox;
            let lacks_head =
                self != Self::RunsAndHeads && lineage.claims(seen) && had & !saves != 0;
            if lacks_head || (!skips && !lineage.accounts_for(seen)) {
                state.has_refilled_in_vain |= state.covered[phone] || !state.was_put_back;
                self.lose(state, Some(seen));
            }
        }
        let owed = match state.is_unaware {
            false => state.acknowledged,
            true => state.seen[phone].map_or(0, |(_, saves)| saves),
        };
        let Mailbox { lineage, saves, is_lost } = &state.mailbox;
        state.has_misled |= !is_lost && owed & !saves != 0;
        (state.seen[phone], state.covered[phone]) = (Some((lineage.stamp, *saves)), false);
    }
}

impl Model for Without {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_misled || state.has_refilled_in_vain {
            return;
        }
        steps.extend([Step::Ask(0), Step::Ask(1)]);
        steps.extend((state.acknowledged < 0b111).then_some(Step::Save));
        steps.extend((!state.is_unaware).then_some(Step::Copy));
        steps.extend(state.mailbox.is_lost.then_some(Step::Refill));
        let faults = [true, false].map(|is_announced| Step::PutBack { is_announced });
        steps.extend(faults.into_iter().chain([Step::Restart]).filter(|_| state.faults < 2));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Save => {
                next.mailbox.saves |= state.acknowledged + 1;
                next.acknowledged |= state.acknowledged + 1;
                next.mailbox.lineage.count(self.run(state));
            }
            Step::Copy => next.copy = state.mailbox.clone(),
            Step::PutBack { is_announced } => {
                (next.mailbox, next.faults) = (state.copy.clone(), state.faults + 1);
                (next.is_unaware, next.covered) = (!is_announced, [false; 2]);
                next.was_put_back = true;
                if is_announced && *self != Self::StoresWord {
                    self.lose(&mut next, None);
                }
            }
            Step::Restart => next.faults += 1,
            Step::Refill => {
                if state.mailbox.saves != state.acknowledged {
                    next.mailbox.lineage.count(self.run(state));
                }
                (next.mailbox.saves, next.mailbox.is_lost) = (state.acknowledged, false);
            }
            Step::Ask(phone) => self.ask(&mut next, phone),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no phone is misled", |_, state: &State| !state.has_misled),
            Property::always("one refill is enough", |_, state: &State| {
                !state.has_refilled_in_vain
            }),
        ]
    }
}

fn broken(rule: Without) -> Vec<&'static str> {
    let checker = rule.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.discoveries().into_keys().collect()
}

#[test]
fn a_mailbox_that_went_back_is_not_current_for_a_phone_that_has_seen_more() {
    assert_eq!(broken(Without::Nothing), [""; 0]);
}

#[test]
fn nor_is_one_that_is_resumed_in_its_run() {
    assert_eq!(broken(Without::Runs), [""; 0]);
}

#[test]
fn each_condition_is_needed() {
    for rule in [Without::Version, Without::Generation, Without::StoresWord, Without::RunsAndHeads]
    {
        assert_eq!(broken(rule), ["no phone is misled"]);
    }
    assert_eq!(broken(Without::FormerGenerations), ["one refill is enough"]);
}
