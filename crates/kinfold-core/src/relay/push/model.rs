//! A model check of the budget: two relays look, swap, send, report and die in every order.

use stateright::{Checker, Model, Property};

use super::budget::Pace;
use super::record::{Change, Need, Record};
use super::timing::Timing;
use super::{PUSH_WAIT_MS, PhonePush, PushBudget, PushFate, Turns};
use crate::PeerKey;

const PHONE: PeerKey = PeerKey([0; 32]);
/// The times at which anything happens: around the gap, a push's wait and the end of the window.
const SECONDS: [u64; 7] = [10, 60, 80, 150, 3620, 3690, 5420];

/// A condition of the rule that is dropped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    SwapsWithoutComparing,
    SendsAfterALostSwap,
    SendsAfterItsWait,
    CountsFromThePlanning,
    GivesBackWhatMayHaveLeft,
}

struct Service(Option<Flaw>, Pace);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    time: usize,
    record: Record,
    relays: [Stage; 2],
    /// When the provider got each push.
    arrived_ms: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Idle,
    Looked {
        from: Box<Record>,
        to: Box<Record>,
        push: PhonePush,
    },
    Queued(PhonePush),
    Answered(PhonePush, PushFate, u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    Step(usize),
    /// Whether it arrives, and what the relay learns.
    Send(usize, bool, PushFate),
    Die(usize),
}

impl Service {
    fn step(&self, stage: Stage, record: &mut Record, now_ms: u64) -> Option<Stage> {
        let (has, pace) = (|flaw| self.0 == Some(flaw), &self.1);
        Some(match stage {
            Stage::Idle => {
                let timing = Timing {
                    phone: PHONE,
                    record,
                    barred_ms: 0,
                    pace,
                    turns: Turns::ALL,
                    can_show: false,
                    now_ms,
                };
                let (next, mut to) =
                    (timing.next().filter(|it| it.at_ms <= now_ms)?, record.clone());
                let push = to.spend(PHONE, (next.reason, next.kind), now_ms);
                if has(Flaw::CountsFromThePlanning) {
                    to.sent.last_mut()?.left_ms = now_ms;
                }
                Stage::Looked { from: record.clone().into(), to: to.into(), push }
            }
            Stage::Looked { from, to, push }
                if *from == *record || has(Flaw::SwapsWithoutComparing) =>
            {
                *record = *to;
                Stage::Queued(push)
            }
            Stage::Looked { push, .. } if has(Flaw::SendsAfterALostSwap) => Stage::Queued(push),
            Stage::Answered(push, fate, at_ms) => {
                record.change(&Change::Fate(push.into(), fate), at_ms, pace);
                Stage::Idle
            }
            Stage::Looked { .. } | Stage::Queued(_) => Stage::Idle,
        })
    }
}

impl Model for Service {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.record.change(
            &Change::Wanted { need: Need::Agreement, is_spare: false, turns: None },
            0,
            &self.1,
        );
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let refused = PushFate::Undelivered { retry_ms: 0 };
        let silence = if self.0 == Some(Flaw::GivesBackWhatMayHaveLeft) {
            refused
        } else {
            PushFate::Unknown
        };
        let ends = [(true, PushFate::Delivered), (true, silence), (false, refused)];
        for relay in 0..2 {
            actions.extend([Action::Step(relay), Action::Die(relay)]);
            actions.extend(ends.map(|(arrives, fate)| Action::Send(relay, arrives, fate)));
        }
        actions.push(Action::Tick);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, now_ms) = (state.clone(), SECONDS[state.time] * 1000);
        match action {
            Action::Tick => state.time = Some(state.time + 1).filter(|it| *it < SECONDS.len())?,
            Action::Die(relay) => state.relays[relay] = Stage::Idle,
            Action::Step(relay) => {
                let stage = std::mem::take(&mut state.relays[relay]);
                state.relays[relay] = self.step(stage, &mut state.record, now_ms)?;
            }
            Action::Send(relay, arrives, fate) => {
                let Stage::Queued(push) = std::mem::take(&mut state.relays[relay]) else {
                    return None;
                };
                let may_leave = now_ms < push.sent.at_ms + PUSH_WAIT_MS;
                (may_leave || self.0 == Some(Flaw::SendsAfterItsWait)).then_some(())?;
                state.arrived_ms.extend(arrives.then_some(now_ms));
                state.relays[relay] = Stage::Answered(push, fate, now_ms);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("two in 60 minutes", |_, state: &State| {
                state.arrived_ms.windows(3).all(|three| three[2] - three[0] >= 3_600_000)
            }),
            Property::sometimes("two in each hour", |_, state: &State| state.arrived_ms.len() == 4),
        ]
    }
}

fn check(flaw: Option<Flaw>) -> impl Checker<Service> {
    Service(flaw, Pace::new(&PushBudget::default())).checker().spawn_dfs().join()
}

#[test]
fn no_order_of_two_relays_gives_a_phone_three_pushes_in_an_hour() {
    check(None).assert_properties();
}

#[test]
fn each_condition_of_the_budget_is_needed() {
    use Flaw::*;
    for flaw in [
        SwapsWithoutComparing,
        SendsAfterALostSwap,
        SendsAfterItsWait,
        CountsFromThePlanning,
        GivesBackWhatMayHaveLeft,
    ] {
        assert!(check(Some(flaw)).discovery("two in 60 minutes").is_some(), "{flaw:?}");
    }
}
