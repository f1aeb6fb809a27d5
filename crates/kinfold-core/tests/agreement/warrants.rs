//! A model of one object that a store needs, and that a copy of that store has no note of.
//!
//! The original looks at the warrants at least once in `away_max` days. The copy may restart at any moment, a listing may
//! leave the warrant out, and the write of a warrant or of its wait may land at any later time.

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const WAIT_DAYS: u8 = 7;

const KEPT: &str = "an object that the original needs is in the bucket";
const COLLECTED: &str = "an object that nobody needs can go, though the copy restarts every day";

/// The rule, or the condition of it that is left out.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// That of 0.9.0, once the original has written nothing since the copy was made.
    DeletesAtOnce,
    CountsFromTheWrite,
    CountsByTheObjectsName,
    CountsInMemory,
}

struct Copies {
    rule: Rule,
    away_max: u8,
}

/// A warrant's number, and for how many days it has stood.
type Wait = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    is_dropped: bool,
    is_deleted: bool,
    away_days: u8,
    warrants_left: u8,
    warrant: Option<u8>,
    /// A warrant on its way, and for how many days.
    sent: Option<Wait>,
    /// What the copy has counted at its last patrol, and whether a day has passed since.
    counted: Option<Wait>,
    has_day_passed: bool,
    /// The wait that the bucket has, and one on its way there.
    kept: Option<Wait>,
    sent_wait: Option<Wait>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Day,
    /// A day that ends with a patrol and a restart.
    DayAndRestart,
    OriginalLooks,
    OriginalDrops,
    Condemn,
    WarrantLands,
    WaitLands,
    Patrol,
    CutPatrol,
    Restart,
}

impl Model for Copies {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if !state.is_deleted {
            actions.extend([Day, DayAndRestart, OriginalLooks, OriginalDrops, Condemn]);
            actions.extend([WarrantLands, WaitLands, Patrol, CutPatrol, Restart]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Day if state.away_days == self.away_max => return None,
            Action::Day => {
                (next.away_days, next.has_day_passed) = (state.away_days + 1, true);
                next.sent = state.sent.map(|(number, days)| (number, WAIT_DAYS.min(days + 1)));
            }
            Action::DayAndRestart => {
                let steps = [Action::Day, Action::Patrol, Action::Restart];
                return steps.into_iter().try_fold(next, |it, step| self.next_state(&it, step));
            }
            Action::OriginalLooks => {
                (next.away_days, next.warrant) = (0, state.warrant.filter(|_| state.is_dropped))
            }
            Action::OriginalDrops => next.is_dropped = true,
            Action::Condemn if self.rule == Rule::DeletesAtOnce => next.is_deleted = true,
            Action::Condemn if state.warrant.is_some() || state.sent.is_some() => return None,
            // Two warrants show all that more would, so the last is kept for an object that nobody needs.
            Action::Condemn if state.warrants_left == 2 && !state.is_dropped => return None,
            Action::Condemn => {
                let by_name = self.rule == Rule::CountsByTheObjectsName;
                next.sent = Some((if by_name { 0 } else { state.warrants_left }, 0));
                next.warrants_left += 1;
            }
            Action::WarrantLands => {
                next.warrant = Some(next.sent.take()?.0);
                if self.rule == Rule::CountsFromTheWrite {
                    next.kept = state.sent;
                }
            }
            Action::WaitLands => next.kept = Some(next.sent_wait.take()?),
            Action::Patrol => {
                let own =
                    state.counted.map(|(of, days)| (of, days + u8::from(state.has_day_passed)));
                next.counted = state.warrant.map(|number| {
                    let waits = own.into_iter().chain(state.kept).filter(|it| it.0 == number);
                    waits.max().unwrap_or((number, 0))
                });
                next.sent_wait = next.counted.filter(|_| self.rule != Rule::CountsInMemory);
                next.is_deleted = next.counted.is_some_and(|(_, days)| days >= WAIT_DAYS);
                next.has_day_passed = false;
            }
            Action::CutPatrol | Action::Restart => next.counted = None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| state.is_dropped || !state.is_deleted),
            Property::<Self>::always(COLLECTED, |model, state| {
                let is_calm = |it: &Action| !matches!(it, Action::Day | Action::CutPatrol);
                let is_worst = state.is_dropped && state.counted.or(state.kept).is_none();
                !is_worst || can_reach(model, state, is_calm, |it| it.is_deleted)
            }),
        ]
    }
}

#[test]
fn a_copy_deletes_nothing_that_an_original_needs_which_looks_once_in_six_days() {
    exhaust(Copies { rule: Rule::Whole, away_max: 6 });
}

#[test]
fn each_condition_is_needed() {
    refute(Copies { rule: Rule::DeletesAtOnce, away_max: 1 }, KEPT);
    refute(Copies { rule: Rule::CountsFromTheWrite, away_max: 1 }, KEPT);
    refute(Copies { rule: Rule::CountsByTheObjectsName, away_max: 6 }, KEPT);
    refute(Copies { rule: Rule::CountsInMemory, away_max: 1 }, COLLECTED);
    refute(Copies { rule: Rule::Whole, away_max: WAIT_DAYS }, KEPT);
}
