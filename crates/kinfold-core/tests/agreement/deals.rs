//! A deal waits for a fresh seal key, and then for a `Ready`, from each guardian who stays (R10).
//!
//! One guardian stays, and wakes when it likes. In any wake it may miss the proposal, and what it
//! says may be lost. The device challenges it at any time. Another guardian stands for the quorum,
//! whose approval makes the deal win. The device and that guardian act on what they last fetched.

use itertools::iproduct;
use kinfold_core::eligibility::Readiness;
use kinfold_core::limits::{SEAL_CHALLENGES_MAX, SEAL_KEYS_MAX};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const NO_DEAD_SHARE: &str = "a guardian who was heard that week gets no dead share";
const NO_OLD_KEY: &str = "no old vault of a guardian who was heard that week opens its share";
const NOT_EARLY: &str = "a lost message allows no bad share before a week has passed";
const SOUND: &str = "a deal wins at once, with a fresh key";
const PASSES_OVER: &str = "a deal wins without a guardian who never wakes";

const WEEK: u8 = 2;
const ROUNDS_MAX: u8 = 7;

#[derive(Clone, Copy)]
struct Rules {
    awaits_seal_key: bool,
    /// While a deal is open, the guardian keeps its keys, and the device goes on trusting them.
    keeps_keys: bool,
    /// The device fetches when its week is over, and so does the approver.
    device_fetches: bool,
    approver_fetches: bool,
    allows_approval: fn(Readiness, bool) -> bool,
}

const PRODUCTION: Rules = Rules {
    awaits_seal_key: true,
    keeps_keys: true,
    device_fetches: true,
    approver_fetches: true,
    allows_approval: Readiness::allows_approval,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Deal {
    #[default]
    Unasked,
    AwaitsKey,
    /// With the round of the key that the share is sealed to, or `None` for the seat's own key.
    Proposed(Option<u8>),
    Won(Option<u8>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    deal: Deal,
    /// The days for which the present step of the deal has waited, and the most of any step.
    days: u8,
    days_max: u8,
    /// The round of seal keys that the device's last challenge asks for.
    round: u8,
    /// How many of the rounds have asked that the old keys be kept.
    kept: u8,
    /// The rounds whose keys the guardian keeps, and whether it has kept that of the proposal.
    keys: Vec<u8>,
    has_opened: bool,
    has_woken: bool,
    /// Its last key and its word on the deal: in the mailbox, and as last fetched.
    key: [Option<u8>; 2],
    is_ready: [Option<bool>; 2],
    /// Whether it has had a wake without loss while the device waited, and while the approver did.
    was_heard: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Day,
    Challenge,
    Wake {
        gets_proposal: bool,
        is_delivered: bool,
    },
    /// As a metered guardian of 0.6.0 did, or any does after a flood of challenges.
    DropKeys,
    Fetch,
    Step,
}

#[test]
fn no_deal_wins_with_a_dead_or_old_share_of_a_guardian_who_woke_that_week() {
    exhaust(PRODUCTION);
}

#[test]
fn each_condition_of_the_seal_key_is_needed() {
    refute(Rules { awaits_seal_key: false, ..PRODUCTION }, NO_OLD_KEY);
    refute(Rules { awaits_seal_key: false, ..PRODUCTION }, NOT_EARLY);
    refute(Rules { keeps_keys: false, ..PRODUCTION }, NO_OLD_KEY);
    refute(Rules { device_fetches: false, ..PRODUCTION }, NO_OLD_KEY);
}

#[test]
fn each_condition_of_the_approval_is_needed() {
    let hasty = |it: Readiness, _| it.allows_approval(true);
    refute(Rules { allows_approval: hasty, ..PRODUCTION }, NOT_EARLY);
    let deaf = |it, is_over| Readiness { has_refusal: false, ..it }.allows_approval(is_over);
    refute(Rules { allows_approval: deaf, ..PRODUCTION }, NO_DEAD_SHARE);
    refute(Rules { approver_fetches: false, ..PRODUCTION }, NO_DEAD_SHARE);
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !matches!(state.deal, Deal::Won(_)) {
            actions.extend([
                Action::Day,
                Action::Challenge,
                Action::DropKeys,
                Action::Fetch,
                Action::Step,
            ]);
            let wake = |(gets_proposal, is_delivered)| Action::Wake { gets_proposal, is_delivered };
            actions.extend(iproduct!([false, true], [false, true]).map(wake));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Day if state.deal == Deal::Unasked => {}
            Action::Day => next.days = WEEK.min(state.days + 1),
            Action::Challenge if state.round == ROUNDS_MAX => {}
            Action::Challenge => {
                next.round += 1;
                next.kept += u8::from(self.keeps_keys && state.deal != Deal::Unasked);
            }
            Action::DropKeys => next.keys.clear(),
            Action::Wake { gets_proposal, is_delivered } => next.wake(gets_proposal, is_delivered),
            Action::Fetch => next.fetch(),
            Action::Step => self.step(&mut next),
        }
        next.days_max = next.days_max.max(next.days);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_DEAD_SHARE, |_, it| !(it.is_dead() && it.was_heard[1])),
            Property::<Self>::always(NO_OLD_KEY, |_, it| !(it.is_old() && it.was_heard[0])),
            Property::<Self>::always(NOT_EARLY, |_, it| {
                it.days_max == WEEK || !(it.is_dead() || it.is_old())
            }),
            Property::<Self>::sometimes(SOUND, |_, it| {
                matches!(it.deal, Deal::Won(Some(_))) && it.days_max == 0
            }),
            Property::<Self>::sometimes(PASSES_OVER, |_, it| it.is_old() && !it.has_woken),
        ]
    }
}

impl Rules {
    /// The owner asks, the device proposes, or the quorum approves.
    fn step(&self, state: &mut State) {
        let is_over = state.days == WEEK;
        let is_approver = matches!(state.deal, Deal::Proposed(_));
        if is_over && if is_approver { self.approver_fetches } else { self.device_fetches } {
            state.fetch();
        }
        let trusted = SEAL_CHALLENGES_MAX + usize::from(state.kept);
        let key = state.key[1].filter(|key| usize::from(state.round - key) < trusted);
        let readiness = Readiness {
            has_refusal: state.is_ready[1] == Some(false),
            has_silence: state.is_ready[1].is_none(),
            is_accepted: false,
        };
        state.deal = match state.deal {
            Deal::Unasked => Deal::AwaitsKey,
            Deal::AwaitsKey if key.is_some() || is_over || !self.awaits_seal_key => {
                Deal::Proposed(key)
            }
            Deal::Proposed(key) if (self.allows_approval)(readiness, is_over) => Deal::Won(key),
            _ => return,
        };
        state.days = 0;
    }
}

impl State {
    fn wake(&mut self, gets_proposal: bool, is_delivered: bool) {
        self.has_woken = true;
        if let Deal::Proposed(key) = self.deal
            && gets_proposal
        {
            self.has_opened = self.opens(key);
            if is_delivered {
                (self.is_ready[0], self.was_heard[1]) = (Some(self.has_opened), true);
            }
        }
        if self.keys.last() != Some(&self.round) {
            self.keys.push(self.round);
            self.keys
                .drain(..self.keys.len().saturating_sub(SEAL_KEYS_MAX + usize::from(self.kept)));
        }
        if is_delivered {
            self.key[0] = Some(self.round);
            self.was_heard[0] |= self.deal == Deal::AwaitsKey;
        }
    }

    fn fetch(&mut self) {
        (self.key[1], self.is_ready[1]) = (self.key[0], self.is_ready[0]);
    }

    fn opens(&self, key: Option<u8>) -> bool {
        self.has_opened || key.is_none_or(|key| self.keys.contains(&key))
    }

    fn is_dead(&self) -> bool {
        matches!(self.deal, Deal::Won(key) if !self.opens(key))
    }

    fn is_old(&self) -> bool {
        self.deal == Deal::Won(None)
    }
}
