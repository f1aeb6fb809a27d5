//! No guardian change makes enough noes too few (R17, R18), with the production [`Answers`].
//!
//! One wait is over, and all devices consent. Each change counts as one that lowers the threshold.
//! Guardians decline before they hear of a change, sleep
//! through changes, and hear of each other's statements late or never. Newcomers always ask, and are left out.

use kinfold_core::Hash;
use kinfold_core::consent::Answers;
use stateright::{Model, Property};

use crate::{exhaust, refute};

const NOES_HOLD: &str =
    "after noes that stopped the end, no new roster's guardian approves by itself";
const UNASKED: &str = "a guardian approves by itself after two changes and a no";

const WAIT: u64 = 1;
const GUARDIANS: usize = 3;
const QUORUM: usize = 2;
/// The epochs that the rosters begin.
const DEALT: [u64; 3] = [0, 2, 3];

#[derive(Clone, Copy, PartialEq)]
enum Changes {
    Production,
    /// A guardian that stays takes no notice of a change.
    Unnoticed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Guardian {
    /// The last roster that it knows.
    roster: usize,
    answers: Answers,
    has_declined: bool,
    /// The rosters in which it has said that it clears the wait.
    cleared: [bool; DEALT.len()],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Decline,
    Learn(usize),
    Hear,
}

impl Model for Changes {
    type State = [Guardian; GUARDIANS];
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        let mut guardians = Self::State::default();
        guardians.iter_mut().for_each(|it| it.answers.review(WAIT, None));
        vec![guardians]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>) {
        for (at, Guardian { roster, .. }) in state.iter().enumerate() {
            actions.extend((*roster == 0).then_some((at, Action::Decline)));
            actions.extend((roster + 1..DEALT.len()).map(|it| (at, Action::Learn(it))));
            let clearers = state.iter().filter(|it| it.cleared[*roster]).count();
            actions.extend((clearers >= QUORUM).then_some((at, Action::Hear)));
        }
    }

    fn next_state(&self, state: &Self::State, (at, action): Self::Action) -> Option<Self::State> {
        let mut next = state.clone();
        let it = &mut next[at];
        match action {
            Action::Decline => {
                it.answers.give(Hash([0; 32]), &[WAIT], false);
                it.has_declined = true;
            }
            Action::Learn(roster) => {
                it.roster = roster;
                if *self == Self::Production {
                    it.answers.review_change(&[WAIT], DEALT[roster - 1], DEALT[roster], true);
                }
            }
            Action::Hear => it.answers.hear_quorum(WAIT),
        }
        it.answers = Vec::from(it.answers.clone()).into();
        it.cleared[it.roster] |= it.roster > 0 && it.answers.clears(WAIT);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOES_HOLD, |_, all| {
                all.iter().filter(|it| !it.has_declined).count() >= QUORUM
                    || all.iter().all(|it| it.roster == 0 || it.answers.bars(&[WAIT]))
            }),
            Property::<Self>::sometimes(UNASKED, |_, all| {
                all[0].has_declined && all[1].roster == 2 && !all[1].answers.bars(&[WAIT])
            }),
        ]
    }
}

#[test]
fn noes_that_stop_an_end_still_do_after_guardian_changes() {
    exhaust(Changes::Production);
}

#[test]
fn they_would_not_if_only_newcomers_asked() {
    refute(Changes::Unnoticed, NOES_HOLD);
}
