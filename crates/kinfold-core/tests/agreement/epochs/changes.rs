//! A guardian change among rivals: a thief's deals and rotations, and a newcomer that is put back.
//!
//! Guardians say yes only to the code that the owner reads out. The thief holds the proposing
//! device, so can put a junk deal under the same nonce and the same new set.

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const NO_JUNK: &str = "no deal wins whose code the owner did not read out";
const TRUE_REPORT: &str = "a change that is reported as refused never wins";
const ENDS: &str = "once the thief rests, the change is reported as done or refused";
const ASKED_AGAIN: &str = "a change wins after a rotation came first";
const WINS_WITHDRAWN: &str = "a change wins though its newcomer disowned the seat";

const QUORUM: u8 = 3;
const GUARDIANS: u8 = 5;
/// The thief rotates only in the epochs before this one.
const THEFT_EPOCHS: u8 = 3;

#[derive(Clone, Copy)]
struct Rules {
    /// Whether a yes names only the proposer, the nonce and the new set, as in 0.1.0.
    yes_carries_over: bool,
    on_disowning: OnDisowning,
}

#[derive(Clone, Copy, PartialEq)]
enum OnDisowning {
    Wait,
    Refuse,
    Rotate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Proposal {
    Deal,
    Junk,
    Withdrawal,
    Rotation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Report {
    Done,
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    winners: Vec<Proposal>,
    open: Open,
    /// Whether the newcomer has lost the key of its seat.
    put_back: bool,
    /// The epoch that the owner's device knows, and the last in which it proposed the change.
    known: usize,
    proposed: Option<usize>,
    withdrawing: bool,
    report: Option<Report>,
}

/// What has been said in the current epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Open {
    /// By [`Proposal`]: whether it is made, and whether the newcomer has confirmed it.
    made: [bool; 4],
    ready: [bool; 4],
    yeses: u8,
    disowned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Action {
    Yes,
    Confirm(Proposal),
    PutBack,
    Disown,
    Steal(Proposal),
    Win(Proposal),
    /// The owner's device fetches the next commit, or the newcomer's word, or acts on what it has.
    FetchCommit,
    FetchDisowning,
    Propose,
}

const NOW: Rules = Rules { yes_carries_over: false, on_disowning: OnDisowning::Rotate };

#[test]
fn a_guardian_change_ends_as_it_is_reported_and_only_with_its_own_deal() {
    exhaust(NOW);
}

#[test]
fn a_yes_that_carries_over_fits_a_junk_deal() {
    refute(Rules { yes_carries_over: true, ..NOW }, NO_JUNK);
}

#[test]
fn waiting_for_a_newcomer_that_disowned_its_seat_never_ends() {
    refute(Rules { on_disowning: OnDisowning::Wait, ..NOW }, ENDS);
}

#[test]
fn refusing_as_soon_as_a_newcomer_disowns_its_seat_can_be_untrue() {
    refute(Rules { on_disowning: OnDisowning::Refuse, ..NOW }, TRUE_REPORT);
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use {Action::*, Proposal::*};
        actions.extend([Steal(Junk), Steal(Rotation), PutBack, Confirm(Deal), Confirm(Junk)]);
        actions.extend([Deal, Junk, Withdrawal, Rotation].map(Win));
        actions.extend([Yes, Disown, FetchCommit, FetchDisowning, Propose]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, epoch) = (state.clone(), state.winners.len());
        let is_made = |proposal| state.open.made[proposal as usize];
        let (is_open, is_current) = (state.report.is_none(), state.known == epoch);
        match action {
            Action::Yes if is_made(Proposal::Deal) && state.open.yeses < GUARDIANS => {
                next.open.yeses += 1;
            }
            Action::Confirm(deal) if is_made(deal) && !state.put_back => {
                next.open.ready[deal as usize] = true;
            }
            Action::PutBack => next.put_back = true,
            Action::Disown if is_made(Proposal::Deal) && state.put_back => {
                next.open.disowned = true
            }
            Action::Steal(proposal) if epoch < THEFT_EPOCHS.into() => {
                next.open.made[proposal as usize] = true;
            }
            Action::Win(proposal)
                if is_made(proposal) && self.is_eligible(&state.open, proposal) =>
            {
                let carried = self.yes_carries_over && proposal != Proposal::Deal;
                next.open = Open { yeses: state.open.yeses * u8::from(carried), ..Open::default() };
                next.winners.push(proposal);
            }
            Action::FetchCommit if is_open && !is_current => {
                next.known += 1;
                next.report = match state.winners[state.known] {
                    _ if state.proposed != Some(state.known) => None,
                    Proposal::Deal => Some(Report::Done),
                    _ => state.withdrawing.then_some(Report::Refused),
                };
            }
            Action::FetchDisowning if is_open && is_current && state.open.disowned => {
                next.withdrawing = self.on_disowning == OnDisowning::Rotate;
                next.report = (self.on_disowning == OnDisowning::Refuse).then_some(Report::Refused);
            }
            // A device that is behind proposes on a state that has ended, which nobody takes.
            Action::Propose if is_open => {
                let own = if state.withdrawing { Proposal::Withdrawal } else { Proposal::Deal };
                next.open.made[own as usize] |= is_current;
                next.proposed = Some(state.known);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_JUNK, |_, state| !state.winners.contains(&Proposal::Junk)),
            Property::<Self>::always(TRUE_REPORT, |_, state| {
                let won = state.winners.contains(&Proposal::Deal);
                state.report.is_none_or(|report| won == (report == Report::Done))
            }),
            Property::<Self>::always(ENDS, |rules, state| {
                let calm = |action: &Action| !matches!(action, Action::Steal(_) | Action::PutBack);
                can_reach(rules, state, calm, |state| state.report.is_some())
            }),
            Property::<Self>::sometimes(ASKED_AGAIN, |_, state| {
                state.winners == [Proposal::Rotation, Proposal::Deal]
            }),
            Property::<Self>::sometimes(WINS_WITHDRAWN, |_, state| {
                state.withdrawing && state.report == Some(Report::Done)
            }),
        ]
    }
}

impl Rules {
    fn is_eligible(&self, open: &Open, proposal: Proposal) -> bool {
        let approved = open.yeses >= QUORUM && open.ready[proposal as usize];
        match proposal {
            Proposal::Deal => approved,
            Proposal::Junk => approved && self.yes_carries_over,
            Proposal::Withdrawal | Proposal::Rotation => true,
        }
    }
}
