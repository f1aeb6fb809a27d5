//! A newcomer approves an end by itself only on its leavers' word (R17, R18), with the production [`Answers`].
//!
//! All devices consent, and two guardian changes keep the threshold. Guardians decline until they hear that
//! they have left, sleep through changes, and hear of each other's statements late or never.

use kinfold_core::Hash;
use kinfold_core::consent::{Answers, Bar};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const INHERITS: &str = "no newcomer approves by itself in the place of a guardian that declined";
const STAYS_STOPPED: &str =
    "after noes that stopped the end, no roster has a quorum for it unasked";
const UNASKED: &str = "the last newcomer approves by itself";

const WAIT: u64 = 1;
const SEATS: usize = 5;
const QUORUM: usize = 2;
/// The epochs that the rosters begin.
const DEALT: [u64; 3] = [0, 2, 3];

type Rosters = [&'static [usize]; DEALT.len()];

const SAME_PLACE: Rosters = [&[0, 1, 2], &[3, 1, 2], &[4, 1, 2]];
const TWO_PLACES: Rosters = [&[0, 1, 2], &[3, 1, 2], &[3, 4, 2]];
const GROWS: Rosters = [&[0, 1, 2], &[0, 1, 2, 3], &[4, 2, 3]];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Production,
    /// A leaver's word counts though it is from before it heard of the change.
    EarlyWords,
    /// A former quorum's word is enough.
    NoLeavers,
    /// The leavers' word is enough.
    NoQuorum,
    /// The words for a later change also count for a newcomer of an earlier one.
    LaterWords,
}

struct Changes(Rule, Rosters);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    /// The last roster that it knows.
    roster: usize,
    answers: Answers,
    declined_in: Option<usize>,
    /// The rosters in which it has said that it had no bar.
    cleared: [bool; DEALT.len()],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Decline,
    Learn(usize),
    Hear,
}

impl Changes {
    /// The seats of roster `of` that roster `but` lacks.
    fn only_in(&self, of: usize, but: usize) -> impl Iterator<Item = usize> {
        self.1[of].iter().copied().filter(move |it| !self.1[but].contains(it))
    }

    fn has_words(&self, all: &[Seat; SEATS], at: usize) -> bool {
        let (Self(rule, rosters), roster) = (self, all[at].roster);
        let Some(former) = roster.checked_sub(1) else { return false };
        let clearers = rosters[former].iter().filter(|it| all[**it].cleared[roster]).count();
        let has_cleared = |it: usize| {
            all[it].cleared[roster] || (*rule == Rule::EarlyWords && all[it].cleared[former])
        };
        (clearers >= QUORUM || *rule == Rule::NoQuorum)
            && (self.only_in(former, roster).all(has_cleared) || *rule == Rule::NoLeavers)
            && (!rosters[former].contains(&at) || *rule == Rule::LaterWords)
    }
}

impl Model for Changes {
    type State = [Seat; SEATS];
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        let mut all = Self::State::default();
        for at in self.1[0] {
            all[*at].answers.review(WAIT, None);
            all[*at].cleared[0] = true;
        }
        vec![all]
    }

    fn actions(&self, all: &Self::State, actions: &mut Vec<Self::Action>) {
        for (at, Seat { roster, declined_in, .. }) in all.iter().enumerate() {
            actions.extend((roster + 1..DEALT.len()).map(|it| (at, Action::Learn(it))));
            if self.1[*roster].contains(&at) {
                actions.extend(declined_in.is_none().then_some((at, Action::Decline)));
                actions.extend(self.has_words(all, at).then_some((at, Action::Hear)));
            }
        }
    }

    fn next_state(&self, all: &Self::State, (at, action): Self::Action) -> Option<Self::State> {
        let mut next = all.clone();
        let it = &mut next[at];
        match action {
            Action::Decline => {
                it.answers.give(Hash([0; 32]), &[WAIT], false);
                it.declined_in = Some(it.roster);
            }
            Action::Learn(roster) => {
                if self.1[roster].contains(&at) {
                    it.answers.review(WAIT, it.answers.is_new(WAIT).then_some(Bar::Unheard));
                    it.answers.review_change(&[WAIT], 0, DEALT[roster], false);
                }
                it.roster = roster;
            }
            Action::Hear => it.answers.hear_leavers(WAIT),
        }
        it.answers = Vec::from(it.answers.clone()).into();
        it.cleared[it.roster] |= it.answers.clears(WAIT);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(INHERITS, |model, all| {
                (1..DEALT.len()).all(|new| {
                    model.only_in(new - 1, new).all(|it| all[it].declined_in.is_none())
                        || model.only_in(new, new - 1).all(|it| all[it].answers.bars(&[WAIT]))
                })
            }),
            Property::<Self>::always(STAYS_STOPPED, |Changes(_, rosters), all| {
                let is_free = |it: &&usize| !all[**it].answers.bars(&[WAIT]);
                rosters[0].iter().filter(|it| all[**it].declined_in != Some(0)).count() >= QUORUM
                    || rosters.iter().all(|it| it.iter().filter(is_free).count() < QUORUM)
            }),
            Property::<Self>::sometimes(UNASKED, |_, all| !all[SEATS - 1].answers.bars(&[WAIT])),
        ]
    }
}

#[test]
fn no_late_or_lost_statement_lets_a_newcomer_approve_what_its_leaver_declined() {
    for rosters in [SAME_PLACE, TWO_PLACES, GROWS] {
        exhaust(Changes(Rule::Production, rosters));
    }
}

#[test]
fn a_newcomer_needs_each_of_the_words_that_it_waits_for() {
    refute(Changes(Rule::EarlyWords, SAME_PLACE), INHERITS);
    refute(Changes(Rule::NoLeavers, SAME_PLACE), INHERITS);
    refute(Changes(Rule::LaterWords, TWO_PLACES), INHERITS);
    refute(Changes(Rule::NoQuorum, GROWS), STAYS_STOPPED);
}
