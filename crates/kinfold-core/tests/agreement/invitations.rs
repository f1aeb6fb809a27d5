//! An acceptance gives only the role that was offered, and no seat outruns its revocation.
//!
//! Time moves in steps of ten days. The invited phone may write any role and date into its acceptance.
//! Its owner removes it at any time, and then has a device online each day. The inviter uses the
//! acceptance at any time, and the seat is given up to 30 days later.

use itertools::iproduct;
use kinfold_core::limits::{INVITATION_DAYS, REVOKING_DAYS};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const SAME_ROLE: &str = "the seat has the role that was offered";
const REVOKED: &str = "a removed phone's new seat is revoked in the next wake";
const LATE_SEAT: &str = "a seat is given 50 days after its phone was removed";

const STEP_DAYS: u8 = 10;
const AGREEMENT_DAYS: u8 = 30;
const DAYS_MAX: u8 = 120;

#[derive(Clone, Copy)]
struct Rules {
    signs_role: bool,
    signs_date: bool,
    /// Whether the age is checked again when an admitted acceptance is used.
    checks_at_use: bool,
    revoking_days: u8,
}

const PRODUCTION: Rules =
    Rules { signs_role: true, signs_date: true, checks_at_use: true, revoking_days: REVOKING_DAYS };

/// The invitation is to be a friend, and is made and accepted on day 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    day: u8,
    /// Whether the admitted acceptance is to be a device, and its date.
    admitted: Option<(bool, u8)>,
    removed: Option<u8>,
    used: Option<u8>,
    seated: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Wait,
    Admit { is_device: bool, date: u8 },
    Remove,
    Use,
    Seat,
}

#[test]
fn a_seat_has_the_invited_role_and_meets_its_revocation() {
    exhaust(PRODUCTION);
}

#[test]
fn each_condition_of_an_invitation_is_needed() {
    refute(Rules { signs_role: false, ..PRODUCTION }, SAME_ROLE);
    refute(Rules { signs_date: false, ..PRODUCTION }, REVOKED);
    refute(Rules { checks_at_use: false, ..PRODUCTION }, REVOKED);
    refute(Rules { revoking_days: INVITATION_DAYS, ..PRODUCTION }, REVOKED);
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Wait, Action::Remove, Action::Use, Action::Seat]);
        let admit = |(is_device, date)| Action::Admit { is_device, date };
        actions.extend(iproduct!([false, true], [0, state.day]).map(admit));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (day, mut next) = (state.day, *state);
        let is_young = |date: u8| day - date <= INVITATION_DAYS;
        match action {
            Action::Wait if day < DAYS_MAX => next.day += STEP_DAYS,
            Action::Admit { is_device, date } if state.used.is_none() => {
                let is_forged = (is_device && self.signs_role) || (date > 0 && self.signs_date);
                next.admitted = (!is_forged && is_young(date)).then_some((is_device, date));
            }
            Action::Remove => next.removed = state.removed.or(Some(day)),
            Action::Use if is_young(state.admitted?.1) || !self.checks_at_use => {
                next.used = state.used.or(Some(day));
            }
            Action::Seat if day - state.used? <= AGREEMENT_DAYS => {
                next.seated = state.seated.or(Some(day));
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAME_ROLE, |_, state| {
                state.seated.is_none() || state.admitted.is_some_and(|(is_device, _)| !is_device)
            }),
            Property::<Self>::always(REVOKED, |rules, it| it.late_days() <= rules.revoking_days),
            Property::<Self>::sometimes(LATE_SEAT, |_, state| state.late_days() >= 50),
        ]
    }
}

impl State {
    /// How long after the removal the seat was given.
    fn late_days(&self) -> u8 {
        self.seated.zip(self.removed).map_or(0, |(seated, removed)| seated.saturating_sub(removed))
    }
}
