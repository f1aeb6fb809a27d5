//! A save that is made after "remove" never reaches the removed device while that removal is open (R11).
//!
//! The owner's phone and three other replicas pass on a commit, the proposal and the save, in any order, on
//! links that may break after any message. A replica that lacks the commit drops the proposal, but keeps the
//! save. The rule is restated here.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const UNREAD: &str = "no replica would give the save to the leaving device";
const SPREADS: &str = "the save reaches every other replica";

/// The first is the owner's phone.
const REPLICAS: usize = 4;

#[derive(Clone, Copy)]
struct Rule {
    /// A replica that holds the proposal gives the device no facts.
    shuns: bool,
    /// The phone gives no facts while the removal is only queued.
    holds_while_queued: bool,
    /// Facts are pushed while a removal is open, behind its proposal but with no commits.
    pushes: bool,
}

const PRODUCTION: Rule = Rule { shuns: true, holds_while_queued: true, pushes: false };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Good {
    Commit,
    Proposal,
    Save,
}

const IN_ORDER: [Good; 3] = [Good::Commit, Good::Proposal, Good::Save];

/// What each replica holds, by [`Good`].
type State = [[bool; 3]; REPLICAS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Propose,
    /// Of all goods in order, those from `first` on and below `end` get through.
    Give {
        from: usize,
        to: usize,
        first: usize,
        end: usize,
    },
}

impl Rule {
    /// Whether replica `at` holds the save, and nothing keeps it from giving that to other replicas.
    fn passes_on(self, state: &State, at: usize) -> bool {
        let [_, has_proposal, has_save] = state[at];
        has_save && (at > 0 || has_proposal || !self.holds_while_queued)
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state[0] = [true, false, true];
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let all =
            itertools::iproduct!(0..REPLICAS, 1..REPLICAS, 0..=usize::from(self.pushes), 1..=3);
        actions.extend(all.map(|(from, to, first, end)| Action::Give { from, to, first, end }));
        actions.push(Action::Propose);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Propose => next[0][Good::Proposal as usize] = true,
            Action::Give { from, to, first, end } => {
                for &good in &IN_ORDER[first..end] {
                    next[to][good as usize] |= match good {
                        Good::Commit => state[from][good as usize],
                        Good::Proposal => state[from][good as usize] && next[to][0],
                        Good::Save => self.passes_on(state, from),
                    };
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNREAD, |rule, state| {
                let shuns = |at: usize| rule.shuns && state[at][Good::Proposal as usize];
                (0..REPLICAS).all(|at| shuns(at) || !rule.passes_on(state, at))
            }),
            Property::<Self>::sometimes(SPREADS, |_, state| {
                state.iter().all(|it| it[Good::Save as usize])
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
    refute(Rule { shuns: false, holds_while_queued: false, pushes: true }, UNREAD);
    refute(Rule { shuns: false, ..PRODUCTION }, UNREAD);
    refute(Rule { holds_while_queued: false, ..PRODUCTION }, UNREAD);
    refute(Rule { pushes: true, ..PRODUCTION }, UNREAD);
}
