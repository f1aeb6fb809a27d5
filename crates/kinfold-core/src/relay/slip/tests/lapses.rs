//! Lapses: nothing goes that has just been confirmed or shown, and what comes back from an old disk is not current.
//!
//! Each relay holds one old fact at first. A relay marks whenever it finds the mailbox idle, whole cell or not.

use stateright::Property;

use super::super::{RuledOut, Slip};
use super::*;
use crate::ids::{decode, encode};
use crate::wire::Gap;

/// The goods are a set of these.
const OLD: u8 = 1;
const SAVE: u8 = 2;

#[test]
fn a_lapse_takes_nothing_that_is_in_use_and_hides_no_loss() {
    for fault in [Fault::FastClock, Fault::Crashes, Fault::OldDisk] {
        assert!(holds(Lapses { fault, without: Without::Nothing }));
    }
}

#[test]
fn each_condition_of_a_lapse_is_needed() {
    for (fault, without) in [
        (Fault::FastClock, Without::AllThree),
        (Fault::FastClock, Without::PassingOn),
        (Fault::Crashes, Without::SameGoods),
        (Fault::Crashes, Without::RefusingOlderGoods),
        (Fault::OldDisk, Without::KeepingTheSlip),
    ] {
        assert!(!holds(Lapses { fault, without }));
    }
}

#[derive(Clone, Copy)]
struct Lapses {
    fault: Fault,
    without: Without,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// The first relay finds every mailbox idle, always.
    FastClock,
    /// Two relays may each crash once a twin has their mark, and before their own disk has.
    Crashes,
    /// The first relay's disk is put back to the start.
    OldDisk,
}

#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    /// A relay marks only for its own site.
    AllThree,
    /// A relay tells its twins of a use that brings no goods, even if it knows of no mark.
    PassingOn,
    /// A relay drops its goods only if they are the marked ones.
    SameGoods,
    /// It takes no goods from a twin that has yet to hear of the lapse.
    RefusingOlderGoods,
    /// The slip outlasts the goods, with its gap.
    KeepingTheSlip,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    /// What has been confirmed or shown since the last long silence, and at any time.
    recent: u8,
    confirmed: u8,
    is_used: bool,
    silences: u8,
    marks: u8,
    faults: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Relay {
    slip: Vec<u8>,
    goods: u8,
    is_idle: bool,
    is_sure: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Nobody comes for 90 days.
    Silence,
    Mark(usize),
    MarkAndCrash {
        at: usize,
        twin: usize,
    },
    PutBack,
    CatchUp(usize),
    /// A member gives this or only asks, and the round with that twin ends.
    Use {
        at: usize,
        twin: usize,
        gives: u8,
    },
    Pull {
        to: usize,
        from: usize,
    },
}

impl Relay {
    fn first() -> Self {
        Self { slip: encode(&Slip::default()), goods: OLD, is_idle: false, is_sure: true }
    }

    fn slip(&self) -> Slip {
        decode(&self.slip).unwrap()
    }
}

impl Lapses {
    fn change(&self, relay: &mut Relay, change: impl FnOnce(&mut Slip)) {
        let (before, mut slip) = (relay.slip(), relay.slip());
        change(&mut slip);
        relay.is_idle &= !slip.lapse.is_called_off() || slip.lapse == before.lapse;
        if let Some(RuledOut::Lapsed(goods)) = slip.rules_out(&before)
            && (goods == [relay.goods; 8] || self.without == Without::SameGoods)
        {
            relay.goods = 0;
        }
        relay.slip = encode(&slip);
    }

    fn mark(&self, relay: &mut Relay, at: usize) {
        let goods = [relay.goods; 8];
        for by in (0..3).filter(|by| *by == at || self.without == Without::AllThree) {
            self.change(relay, |slip| slip.mark_idle(goods, Counting::AsBuilt.author(by, false)));
        }
    }

    fn pull(&self, relays: &mut [Relay; 3], to: usize, from: usize) {
        let (twin, relay) = (relays[from].clone(), &mut relays[to]);
        self.change(relay, |slip| slip.merge(twin.slip()));
        if relay.slip().rules_out(&twin.slip()).is_none()
            || self.without == Without::RefusingOlderGoods
        {
            relay.is_idle &= twin.goods & !relay.goods == 0;
            relay.goods |= twin.goods;
        }
    }

    /// Returns what the two then hold.
    fn round(&self, relays: &mut [Relay; 3], at: usize, twin: usize) -> u8 {
        [(twin, at), (at, twin), (twin, at)]
            .into_iter()
            .for_each(|it| self.pull(relays, it.0, it.1));
        relays[at].goods & relays[twin].goods
    }

    /// Whether each answer of two sure relays would be whole, or empty, or would admit a gap.
    fn is_honest(&self, state: &State) -> bool {
        let is_sure = |at: usize| state.relays[at].is_sure;
        pairs().filter(|(at, twin)| is_sure(*at) && is_sure(*twin)).all(|(at, twin)| {
            let mut relays = state.relays.clone();
            let held = self.round(&mut relays, at, twin);
            held == 0 || held == state.confirmed || relays[at].slip().worst_gap().is_some()
        })
    }
}

impl Model for Lapses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (relays, confirmed) = ([(); 3].map(|()| Relay::first()), OLD);
        let (recent, is_used, silences, marks, faults) = Default::default();
        vec![State { relays, recent, confirmed, is_used, silences, marks, faults }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let may_mark = |at: usize| {
            let Relay { goods, is_idle, is_sure, .. } = state.relays[at];
            let is_fast = at == 0 && self.fault == Fault::FastClock;
            (is_idle || is_fast) && is_sure && goods != 0 && state.marks < 4
        };
        steps.extend((state.silences < 1).then_some(Step::Silence));
        steps.extend((self.fault == Fault::OldDisk && state.faults < 1).then_some(Step::PutBack));
        steps.extend((0..3).filter(|at| may_mark(*at)).map(Step::Mark));
        steps.extend((0..3).filter(|at| !state.relays[*at].is_sure).map(Step::CatchUp));
        for (at, twin) in pairs() {
            steps.push(Step::Pull { to: at, from: twin });
            let uses = [0, SAVE].map(|gives| Step::Use { at, twin, gives });
            steps.extend(uses.into_iter().filter(|_| !state.is_used));
            let may_crash = self.fault == Fault::Crashes && state.faults < 2 && may_mark(at);
            steps.extend(may_crash.then_some(Step::MarkAndCrash { at, twin }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let relays = &mut state.relays;
        match step {
            Step::Silence => {
                relays.iter_mut().for_each(|relay| relay.is_idle = true);
                (state.recent, state.silences) = (0, state.silences + 1);
            }
            Step::Mark(at) => {
                self.mark(&mut relays[at], at);
                state.marks += 1;
            }
            Step::MarkAndCrash { at, twin } => {
                self.mark(&mut relays[at], at);
                self.pull(relays, twin, at);
                relays[at] = Relay { is_sure: false, ..before.relays[at].clone() };
                (state.marks, state.faults) = (state.marks + 1, state.faults + 1);
            }
            Step::PutBack => {
                relays[0] = Relay { is_sure: false, ..Relay::first() };
                state.faults += 1;
            }
            Step::CatchUp(at) => {
                pairs().filter(|it| it.0 == at).for_each(|(_, from)| self.pull(relays, at, from));
                relays[at].is_sure = true;
            }
            Step::Use { at, twin, gives } => {
                let Relay { is_idle, goods, .. } = relays[at];
                let is_unknown =
                    is_idle && gives & !goods == 0 && self.without != Without::PassingOn;
                let is_marked = !relays[at].slip().lapse.is_called_off();
                if is_unknown || is_marked {
                    self.change(&mut relays[at], |slip| slip.lapse.call_off());
                }
                // The phone says that the journal is not new.
                if goods == 0 && gives != 0 {
                    let author = Counting::AsBuilt.author(at, false);
                    self.change(&mut relays[at], |slip| slip.gaps.open(Gap::Lost, author));
                }
                (relays[at].goods, relays[at].is_idle) = (relays[at].goods | gives, false);
                let held = self.round(relays, at, twin);
                // A doubted answer promises nothing.
                let is_current = relays[at].is_sure && relays[twin].is_sure;
                state.recent = if is_current { held } else { held & gives };
                (state.confirmed, state.is_used) = (state.confirmed | state.recent, true);
            }
            Step::Pull { to, from } => self.pull(relays, to, from),
        }
        if self.without == Without::KeepingTheSlip && state.relays.iter().all(|it| it.goods == 0) {
            state.relays.iter_mut().for_each(|relay| relay.slip = Relay::first().slip);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what is in use stays on two disks", |rules: &Self, it: &State| {
                let lost = usize::from(rules.fault == Fault::OldDisk && it.faults > 0);
                let copies = |fact| it.relays.iter().filter(|it| it.goods & fact != 0).count();
                [OLD, SAVE]
                    .into_iter()
                    .all(|fact| it.recent & fact == 0 || copies(fact) + lost >= 2)
            }),
            Property::always("no answer hides a loss", Self::is_honest),
            Property::always("what has lapsed stays gone unless it is used", |_, it: &State| {
                let has_lapsed = |it: &&Relay| it.slip().lapse.last_done() > 0;
                it.is_used || it.relays.iter().filter(has_lapsed).all(|relay| relay.goods == 0)
            }),
            Property::sometimes("all three forget a save", |_, it: &State| {
                it.confirmed & SAVE != 0 && it.relays.iter().all(|relay| relay.goods == 0)
            }),
        ]
    }
}
