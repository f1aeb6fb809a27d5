//! A phone whose removal has ended has no seat, whoever was adding it (R6, R9).
//!
//! Two devices add, remove and rotate in every order. The second may run an earlier release, which only
//! adds, and be upgraded at any time. A wake fetches everything or only the commits, as from a mailbox that
//! lacks the rest. Guardians commit any proposal that they would approve. The rules are restated here.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const KEPT_OUT: &str = "the phone has no seat once the last call about it, a removal, has ended";
const OUT_IN_THE_END: &str = "nor has it one when nothing moves any more";
const LET_IN: &str = "an addition that is asked for after all removals have ended seats it";
const ENDS: &str = "every removal ends";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// 0.9.0: a removal that finds no seat is refused, and leaves a letter.
    Letters,
    /// It commits a bar, which only the adding device heeds.
    AdderHeedsBars,
    /// Guardians heed bars too.
    Production,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Release {
    Earlier,
    Present,
}

#[derive(Clone, Copy)]
struct Bars {
    rule: Rule,
    second: Release,
    /// How many additions, removals and rotations are asked for.
    calls: [u8; 3],
}

const PRODUCTION: Bars =
    Bars { rule: Rule::Production, second: Release::Present, calls: [2, 2, 0] };
const CALLS: [Kind; 3] = [Kind::Add, Kind::Remove, Kind::Rotate];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Add,
    Remove,
    Rotate,
    Bar,
}

/// A call, and how many of its kind were left.
type Id = (Kind, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Operation {
    id: Id,
    /// How many commits its device held at the call.
    chain: usize,
    /// The epoch in which it was last proposed.
    out: Option<usize>,
    /// The other device's letter, as its device knew it at the call.
    letter: Option<usize>,
    /// For an addition: its own device was asked to remove the phone afterwards.
    is_undone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Proposal {
    kind: Kind,
    by: usize,
    id: Id,
    heeds_bars: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Device {
    release: Release,
    chain: usize,
    queue: Vec<Operation>,
    /// The epoch of its own letter, and of the other's as far as it has heard.
    letter: Option<usize>,
    heard: Option<usize>,
    /// Its additions that have won, which it undoes if a letter stands against them.
    won: Vec<Operation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LastCall {
    /// None, or an addition that a removal may rightly refuse.
    Unclear,
    Addition,
    Removal(Id),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    chain: Vec<Proposal>,
    poll: BTreeSet<Proposal>,
    devices: [Device; 2],
    calls: [u8; 3],
    last: LastCall,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Call(usize, usize),
    Wake(usize),
    HearOnlyCommits(usize),
    Upgrade(usize),
    Commit(Proposal),
}

impl Operation {
    fn is_against(&self, letter: Option<usize>) -> bool {
        letter >= Some(self.chain) && letter != self.letter
    }
}

impl State {
    /// The addition that gave the phone its seat, if it has one.
    fn seat(&self) -> Option<Id> {
        let last = self.chain.iter().rfind(|it| matches!(it.kind, Kind::Add | Kind::Remove));
        last.filter(|it| it.kind == Kind::Add).map(|it| it.id)
    }

    fn removals(&self) -> impl Iterator<Item = Id> {
        let open = self.devices.iter().flat_map(|it| &it.queue);
        open.map(|it| it.id).filter(|id| id.0 == Kind::Remove)
    }

    fn keeps_out(&self) -> bool {
        let LastCall::Removal(id) = self.last else { return true };
        self.seat().is_none() || self.removals().any(|it| it == id)
    }

    fn call(&mut self, at: usize, call: usize) {
        let id = (CALLS[call], self.calls[call]);
        self.calls[call] -= 1;
        let is_clear = self.removals().next().is_none()
            && self.devices[at].release == Release::Present
            && self.devices[at].chain == self.chain.len();
        let Device { chain, queue, heard, .. } = &mut self.devices[at];
        match id.0 {
            Kind::Add if is_clear => self.last = LastCall::Addition,
            Kind::Add => self.last = LastCall::Unclear,
            Kind::Remove => {
                self.last = LastCall::Removal(id);
                queue.iter_mut().for_each(|it| it.is_undone = it.id.0 == Kind::Add);
            }
            _ => {}
        }
        queue.push(Operation { id, chain: *chain, out: None, letter: *heard, is_undone: false });
        queue.sort_by_key(|it| it.id.0 != Kind::Remove);
    }
}

impl Bars {
    fn wake(self, state: &mut State, at: usize, hears_all: bool) {
        let (now, seat, letter) = (state.chain.len(), state.seat(), state.devices[1 - at].letter);
        let State { chain, poll, devices, .. } = state;
        let device = &mut devices[at];
        let is_present = device.release == Release::Present;
        device.chain = now;
        device.heard = if hears_all && is_present { letter } else { device.heard };
        let heard = device.heard;
        if let Some(won) = device.won.pop_if(|it| seat == Some(it.id) && it.is_against(heard)) {
            let id = (Kind::Remove, u8::MAX - won.id.1);
            device.queue.insert(0, Operation { id, out: None, ..won });
        }
        while let Some(first) = device.queue.first_mut() {
            let has_won =
                first.out.and_then(|it| chain.get(it)).is_some_and(|it| it.id == first.id);
            let mut since = chain[first.chain..].iter().filter(|it| it.by != at);
            let mut kind = first.id.0;
            let is_over = match kind {
                Kind::Add if has_won => {
                    device.won.extend((self.rule == Rule::Letters).then_some(*first));
                    true
                }
                _ if has_won => true,
                Kind::Add => {
                    first.is_undone
                        || (first.out != Some(now) && first.is_against(heard))
                        || since.any(|it| {
                            it.kind == Kind::Remove || (is_present && it.kind == Kind::Bar)
                        })
                }
                Kind::Remove if seat.is_none() && self.rule == Rule::Letters => {
                    if poll.iter().any(|it| it.kind == Kind::Add && (hears_all || it.by == at)) {
                        return;
                    }
                    device.letter = Some(now);
                    true
                }
                Kind::Remove if seat.is_none() => {
                    kind = Kind::Bar;
                    false
                }
                _ => false,
            };
            if !is_over {
                first.out = Some(now);
                poll.insert(Proposal { kind, by: at, id: first.id, heeds_bars: is_present });
                return;
            }
            device.queue.remove(0);
        }
    }

    fn approves(self, state: &State, proposal: &Proposal) -> bool {
        let unheeded = state.chain.iter().filter(|_| !proposal.heeds_bars);
        self.rule != Rule::Production
            || proposal.kind != Kind::Add
            || state.seat().is_some()
            || state.poll.iter().chain(unheeded).all(|it| it.kind != Kind::Bar)
    }

    /// What happens with no fault and no new call.
    fn own_steps(self, state: &State) -> impl Iterator<Item = Action> {
        let approved = state.poll.iter().filter(move |it| self.approves(state, it));
        approved.copied().map(Action::Commit).chain([0, 1].map(Action::Wake))
    }

    fn is_still(self, state: &State) -> bool {
        self.own_steps(state).all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for Bars {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let devices = [Release::Present, self.second].map(|release| Device {
            release,
            chain: 0,
            queue: Vec::new(),
            letter: None,
            heard: None,
            won: Vec::new(),
        });
        let (chain, poll) = Default::default();
        vec![State { chain, poll, devices, calls: self.calls, last: LastCall::Unclear }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.own_steps(state));
        for (at, device) in state.devices.iter().enumerate() {
            let calls = if device.release == Release::Present { CALLS.len() } else { 1 };
            let left = (0..calls).filter(|call| state.calls[*call] > 0);
            actions.extend(left.map(|call| Action::Call(at, call)));
            actions.extend([Action::HearOnlyCommits(at), Action::Upgrade(at)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Call(at, call) => next.call(at, call),
            Action::Wake(at) => self.wake(&mut next, at, true),
            Action::HearOnlyCommits(at) => self.wake(&mut next, at, false),
            Action::Upgrade(at) => next.devices[at].release = Release::Present,
            Action::Commit(proposal) => {
                next.chain.push(proposal);
                next.poll.clear();
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT_OUT, |_, state| state.keeps_out()),
            Property::<Self>::always(OUT_IN_THE_END, |model, state| {
                state.keeps_out() || !model.is_still(state)
            }),
            Property::<Self>::always(LET_IN, |model, state| {
                state.last != LastCall::Addition || state.seat().is_some() || !model.is_still(state)
            }),
            Property::<Self>::always(ENDS, |model, state| {
                state.removals().next().is_none() || !model.is_still(state)
            }),
        ]
    }
}

#[test]
fn no_order_of_additions_and_removals_seats_a_removed_phone() {
    for second in [Release::Present, Release::Earlier] {
        exhaust(Bars { second, ..PRODUCTION });
        exhaust(Bars { second, calls: [1, 1, 1], ..PRODUCTION });
    }
}

#[test]
#[ignore = "needs a CPU minute"]
fn nor_does_one_with_all_those_calls_together() {
    for second in [Release::Present, Release::Earlier] {
        exhaust(Bars { second, calls: [2, 2, 1], ..PRODUCTION });
    }
}

#[test]
fn a_letter_in_place_of_a_commit_leaves_it_seated_for_good() {
    refute(Bars { rule: Rule::Letters, calls: [1, 2, 0], ..PRODUCTION }, OUT_IN_THE_END);
}

#[test]
fn so_does_an_earlier_release_if_guardians_ignore_bars() {
    let rule = Rule::AdderHeedsBars;
    refute(Bars { rule, second: Release::Earlier, ..PRODUCTION }, OUT_IN_THE_END);
}
