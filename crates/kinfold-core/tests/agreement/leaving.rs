//! A save that is made after "remove" never reaches the removed device while that removal is open (R11).
//!
//! The owner's phone and three other replicas pass on two commits, the word of the removal and the save, in any
//! order, on links that may break after any message. A replica that lacks the first commit drops the word, but keeps
//! the save. The second commit is the thief's, and he may ask for his remover's removal. He also
//! proposes another phone of his as a guardian. The rule is restated here.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const UNREAD: &str = "no replica would give the save to the leaving device";
const UNCOPIED: &str = "no replica would give the save to the guardian that it proposes";
const SPREADS: &str = "the save reaches every other replica, past all that the thief does";

/// The first is the owner's phone.
const REPLICAS: usize = 4;

#[derive(Clone, Copy)]
struct Rule {
    /// A replica that holds the word gives the device no facts.
    shuns: bool,
    /// Nor the guardians that the device proposes.
    shuns_newcomers: bool,
    /// The phone gives no facts while the removal is only queued.
    holds_while_queued: bool,
    /// Facts are pushed while a removal is open, behind its word but with no commits.
    pushes: bool,
    /// The word is a letter. Otherwise it is the proposal, which goes with its epoch.
    lasts: bool,
    /// A device gets facts again by removing its remover.
    yields: bool,
    /// A bypass goes behind the word too, but only to a mailbox that has said that it has the same commits.
    bypass_needs_commits: bool,
    /// A saver that is not the remover echoes the word in a letter of its own. Otherwise the second commit, if it
    /// gives the remover a new key, leaves the word only remembered by those that have it.
    echoes: bool,
}

const PRODUCTION: Rule = Rule {
    shuns: true,
    holds_while_queued: true,
    pushes: false,
    lasts: true,
    yields: false,
    shuns_newcomers: true,
    bypass_needs_commits: true,
    echoes: true,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Good {
    Commit,
    ThiefsCommit,
    Word,
    ThiefsWord,
    ThiefsDeal,
    Save,
}

const IN_ORDER: [Good; 6] =
    [Good::Commit, Good::ThiefsCommit, Good::Word, Good::ThiefsWord, Good::ThiefsDeal, Good::Save];

/// What each replica holds, by [`Good`].
type State = [[bool; IN_ORDER.len()]; REPLICAS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// It is made at a replica, or comes there from outside these four.
    Make(usize, Good),
    /// Of all goods in order, those from `first` on and below `end` get through.
    Give { from: usize, to: usize, first: usize, end: usize },
}

impl Rule {
    /// Whether replica `at` holds the save, and nothing keeps it from giving that to other replicas.
    fn passes_on(self, state: &State, at: usize) -> bool {
        let [_, _, has_word, _, _, has_save] = state[at];
        has_save && (at > 0 || has_word || !self.holds_while_queued)
    }

    fn take(self, held: &mut [bool; IN_ORDER.len()], good: Good) {
        held[good as usize] |= matches!(good, Good::Commit | Good::Save) || held[0];
        held[Good::Word as usize] &= self.lasts || !held[Good::ThiefsCommit as usize];
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        [Good::Commit, Good::Save].into_iter().for_each(|good| self.take(&mut state[0], good));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let firsts = [0, Good::Word as usize];
        let all = itertools::iproduct!(0..REPLICAS, 0..REPLICAS, firsts, 1..=IN_ORDER.len());
        let all = all.filter(|&(from, to, first, _)| {
            let is_level = state[from][..first] == state[to][..first];
            is_level || self.pushes || !self.bypass_needs_commits
        });
        actions.extend(all.map(|(from, to, first, end)| Action::Give { from, to, first, end }));
        let thiefs = itertools::iproduct!(
            0..REPLICAS,
            [Good::ThiefsCommit, Good::ThiefsWord, Good::ThiefsDeal]
        );
        actions.extend(thiefs.chain([(0, Good::Word)]).map(|(at, good)| Action::Make(at, good)));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Make(at, good) => self.take(&mut next[at], good),
            Action::Give { from, to, first, end } => {
                let gives = |good: &Good| match good {
                    Good::Save => self.passes_on(state, from),
                    Good::Word if !self.echoes => {
                        let has_ended = |at: usize| state[at][Good::ThiefsCommit as usize];
                        state[from][*good as usize] && !has_ended(from) && !has_ended(to)
                    }
                    _ => state[from][*good as usize],
                };
                let goods = IN_ORDER.into_iter().take(end).skip(first);
                goods.filter(gives).for_each(|good| self.take(&mut next[to], good));
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNREAD, |rule, state| {
                (0..REPLICAS).all(|at| {
                    let [_, _, has_word, has_thiefs_word, ..] = state[at];
                    let shuns = rule.shuns && has_word && !(rule.yields && has_thiefs_word);
                    shuns || !rule.passes_on(state, at)
                })
            }),
            Property::<Self>::always(UNCOPIED, |rule, state| {
                (0..REPLICAS).all(|at| {
                    let [_, _, has_word, _, has_deal, _] = state[at];
                    !has_deal || (rule.shuns_newcomers && has_word) || !rule.passes_on(state, at)
                })
            }),
            Property::<Self>::sometimes(SPREADS, |_, state| {
                state.iter().flatten().all(|holds| *holds)
            }),
        ]
    }
}

#[test]
fn no_order_of_gifts_brings_a_later_save_to_a_leaving_device() {
    exhaust(PRODUCTION);
}

#[test]
fn each_part_of_the_rule_is_needed_and_0_9_0_had_none() {
    refute(Rule { shuns: false, holds_while_queued: false, pushes: true, ..PRODUCTION }, UNREAD);
    refute(Rule { shuns: false, ..PRODUCTION }, UNREAD);
    refute(Rule { holds_while_queued: false, ..PRODUCTION }, UNREAD);
    refute(Rule { pushes: true, ..PRODUCTION }, UNREAD);
    refute(Rule { lasts: false, ..PRODUCTION }, UNREAD);
    refute(Rule { echoes: false, ..PRODUCTION }, UNREAD);
    refute(Rule { yields: true, ..PRODUCTION }, UNREAD);
    refute(Rule { bypass_needs_commits: false, ..PRODUCTION }, UNREAD);
    refute(Rule { shuns_newcomers: false, ..PRODUCTION }, UNCOPIED);
    refute(Rule { holds_while_queued: false, ..PRODUCTION }, UNCOPIED);
}
