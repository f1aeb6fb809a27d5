//! A recovery whose commit may be lost, while the stances that follow it are not (R12, R14).
//!
//! Guardians 0 to 2 say yes to a first request, and all run the production step. A guardian that
//! holds the commit gives a new stance, which may overtake the commit and replaces the old one
//! everywhere. At any moment two guardians and all mailboxes may be lost, and one of the others its
//! data folder. Those three then say yes to a second request.

use itertools::{Itertools, iproduct};
use stateright::{Model, Property};

use crate::mailbox::Mailbox;
use crate::{Proposal, Vote, exhaust, refute};

const PROGRESS: &str = "any three guardians hold the commit, or make one";
const OVERTAKEN: &str = "a guardian holds the commit while another has only voted";

const GUARDIANS: usize = 5;
const THRESHOLD: usize = 3;
const FIRST: Proposal = 0;
const SECOND: Proposal = 1;

#[derive(Clone, Copy)]
struct Rules {
    /// A stance keeps the yes to the request that began its generation.
    keeps_spent_yes: bool,
    /// A guardian that lacks a commit which it has held gives out the closing in its vault.
    closes_while_behind: bool,
    /// The vault keeps the grounds until every quorum has another guardian that closed.
    keeps_grounds: bool,
}

const PRODUCTION: Rules =
    Rules { keeps_spent_yes: true, closes_while_behind: true, keeps_grounds: true };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Guardian {
    vote: Vote,
    has_closed: bool,
    has_commit: bool,
}

type State = [Guardian; GUARDIANS];

#[test]
fn three_guardians_commit_whatever_became_of_an_earlier_commit() {
    exhaust(PRODUCTION);
}

#[test]
fn dropping_a_spent_yes_deadlocks() {
    refute(Rules { keeps_spent_yes: false, ..PRODUCTION }, PROGRESS);
}

#[test]
fn keeping_a_closing_back_while_behind_deadlocks() {
    refute(Rules { closes_while_behind: false, ..PRODUCTION }, PROGRESS);
}

#[test]
fn dropping_the_grounds_with_the_commit_deadlocks() {
    refute(Rules { keeps_grounds: false, ..PRODUCTION }, PROGRESS);
}

impl Model for Rules {
    type State = State;
    /// A guardian, and whether it gets the commit or steps on the newest votes.
    type Action = (usize, bool);

    fn init_states(&self) -> Vec<State> {
        vec![[Guardian { vote: Vote::NONE, has_closed: false, has_commit: false }; GUARDIANS]]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        actions.extend(iproduct!(0..GUARDIANS, [false, true]));
    }

    fn next_state(&self, state: &State, (index, gets_commit): Self::Action) -> Option<State> {
        let mut next = *state;
        if gets_commit {
            (next[index].has_closed, next[index].has_commit) = (true, true);
            return (closers(state).count() >= THRESHOLD).then_some(next);
        }
        let mut mailbox = mailbox(state, |_| true);
        mailbox.approvals.insert(FIRST, (0..THRESHOLD).collect());
        mailbox.wake(index, None);
        next[index].vote = mailbox.votes[index];
        next[index].has_closed = mailbox.closings.contains_key(&index);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROGRESS, |rules, state| {
                let live = (0..GUARDIANS).combinations(THRESHOLD);
                iproduct!(live, 0..=THRESHOLD)
                    .all(|(live, wiped)| rules.commits(state, &live, live.get(wiped).copied()))
            }),
            Property::<Self>::sometimes(OVERTAKEN, |_, state| {
                state.iter().any(|it| it.has_commit)
                    && state.iter().any(|it| it.vote.accept.is_some() && !it.has_closed)
            }),
        ]
    }
}

impl Rules {
    /// Whether the `live` guardians come to a commit, though `wiped` has only its vault.
    fn commits(&self, state: &State, live: &[usize], wiped: Option<usize>) -> bool {
        if live.iter().any(|it| state[*it].has_commit && Some(*it) != wiped) {
            return true;
        }
        let is_behind = |index: usize| state[index].has_commit && Some(index) == wiped;
        let is_heard =
            |index: usize| live.contains(&index) && (self.closes_while_behind || !is_behind(index));
        let has_grounds = |index: &usize| match is_behind(*index) {
            true => self.keeps_grounds && closers(state).count() - 1 + THRESHOLD <= GUARDIANS,
            false => state[*index].has_closed || state[*index].vote.rests_on().count() > 0,
        };
        let mut mailbox = mailbox(state, is_heard);
        let is_kept = |by: &usize| self.keeps_spent_yes || !state[*by].has_commit;
        let is_held = |by: &usize| live.contains(by) || live.iter().any(has_grounds);
        mailbox.approvals.insert(FIRST, (0..THRESHOLD).filter(is_kept).filter(is_held).collect());
        mailbox.approvals.insert(SECOND, live.iter().copied().collect());
        let awake = live.iter().copied().filter(|it| !is_behind(*it)).collect_vec();
        mailbox.wakes_to_commit(awake.repeat(4), |_| None).is_some()
    }
}

fn closers(state: &State) -> impl Iterator<Item = usize> {
    state.iter().positions(|guardian| guardian.has_closed)
}

/// A mailbox with the vote and the closing of each guardian that `is_heard`.
fn mailbox(state: &State, is_heard: impl Fn(usize) -> bool) -> Mailbox {
    let votes = (0..GUARDIANS).map(|it| if is_heard(it) { state[it].vote } else { Vote::NONE });
    let mut mailbox = Mailbox::new(Vote::step, THRESHOLD, votes.collect());
    mailbox.closings.extend(closers(state).filter(|it| is_heard(*it)).map(|it| (it, FIRST)));
    mailbox
}
