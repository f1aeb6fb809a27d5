//! One save goes through a lone relay, which loses power at any step.

use stateright::{Checker, Model, Property};

use super::Push;

/// What the relay lets out before its sync, besides what [`Push::may_precede_sync`] allows.
#[derive(Clone, Copy, PartialEq)]
enum Early {
    Nothing,
    Receipt,
    Confirmation,
    Digest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Held {
    #[default]
    No,
    Unsynced,
    Synced,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    run: Held,
    receipt: Held,
    /// One guardian stands for the quorum.
    guardian_has_run: bool,
    is_acknowledged: bool,
    /// A phone has been told that the mailbox has the run, and so will not give it again.
    is_relied_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    GiveRun,
    PushRun,
    GiveReceipt,
    PushReceipt,
    Tell(Word),
    Sync,
    LosePower,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    Confirmation,
    Digest,
}

impl Held {
    fn may_leave(self, is_early: bool) -> bool {
        self == Self::Synced || (self == Self::Unsynced && is_early)
    }
}

impl Model for Early {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let run = Push { has_facts: true, ..Push::default() };
        let receipt = Push { has_statements: true, settles: true, ..Push::default() };
        let is_receipt_early = receipt.may_precede_sync() || *self == Self::Receipt;
        let possible = [
            (Step::GiveRun, state.run == Held::No),
            (Step::PushRun, state.run.may_leave(run.may_precede_sync())),
            (
                Step::GiveReceipt,
                state.guardian_has_run && state.run != Held::No && state.receipt == Held::No,
            ),
            (Step::PushReceipt, state.receipt.may_leave(is_receipt_early)),
            (Step::Tell(Word::Confirmation), state.run.may_leave(*self == Self::Confirmation)),
            (Step::Tell(Word::Digest), state.run.may_leave(*self == Self::Digest)),
            (Step::Sync, true),
            (Step::LosePower, true),
        ];
        steps.extend(possible.into_iter().filter_map(|(step, can)| can.then_some(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::GiveRun => next.run = Held::Unsynced,
            Step::PushRun => next.guardian_has_run = true,
            Step::GiveReceipt => next.receipt = Held::Unsynced,
            Step::PushReceipt => next.is_acknowledged = true,
            Step::Tell(_) => next.is_relied_on = true,
            Step::Sync | Step::LosePower => {
                let fate = if step == Step::Sync { Held::Synced } else { Held::No };
                let unsynced = [&mut next.run, &mut next.receipt]
                    .into_iter()
                    .filter(|it| **it == Held::Unsynced);
                unsynced.for_each(|it| *it = fate);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it keeps what was acknowledged", |_, state: &State| {
                !state.is_acknowledged || [state.run, state.receipt] == [Held::Synced; 2]
            }),
            Property::always("it keeps what it said it has", |_, state: &State| {
                !state.is_relied_on || state.run == Held::Synced
            }),
            Property::sometimes("a run goes ahead", |_, state: &State| {
                state.guardian_has_run && state.run == Held::Unsynced
            }),
        ]
    }
}

#[test]
fn a_run_that_goes_ahead_of_the_sync_misleads_nobody() {
    Early::Nothing.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn nothing_else_may_go_ahead() {
    for (early, broken) in [
        (Early::Receipt, "it keeps what was acknowledged"),
        (Early::Confirmation, "it keeps what it said it has"),
        (Early::Digest, "it keeps what it said it has"),
    ] {
        early.checker().spawn_bfs().join().assert_any_discovery(broken);
    }
}
