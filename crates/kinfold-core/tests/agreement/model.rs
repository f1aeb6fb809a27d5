//! A stateright model of one agreement, in which every guardian runs the production step.
//!
//! There is no network. A state records what each guardian has ever said, and a guardian may step
//! on any one earlier vote of each other guardian, with any subset of the approvals and closings.
//! That covers loss, delay, duplication and reordering, and even replicas that forget.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::sync::RwLock;

use itertools::{Itertools, iproduct};
use kinfold_core::Hash;
use kinfold_core::agreement::{Ballot, Known};
use kinfold_core::crypto::Rng;
use stateright::{Model, Property};

use crate::mailbox::Mailbox;
use crate::{Proposal, Step, Vote};

pub const ONE_DECISION: &str = "at most one proposal is decided";
pub const ONLY_ELIGIBLE: &str = "only an eligible proposal is decided";
pub const VOTES_RISE: &str = "votes only rise, and accept never exceeds promise";
pub const PROGRESS: &str = "a quorum commits with two guardians silent";
pub const DECIDES: &str = "a proposal is decided";
pub const CONTESTED: &str = "guardians accept different proposals";

/// From any state, a commit takes no more than this many turns of the live guardians.
const TURNS_MAX: usize = 4;

pub struct Agreement {
    pub step: Step,
    pub guardians: usize,
    pub threshold: usize,
    /// The proposals that a quorum approves.
    pub eligible: Vec<Proposal>,
    /// The proposals that fewer approve.
    pub ineligible: Vec<Proposal>,
    /// No guardian is taken past this ballot, except to follow a liar to the last round of all.
    pub ballot_max: Ballot<Proposal>,
    /// How many guardians sign every vote and closing there is, and never help.
    pub liars: usize,
    /// How many guardians may, at any time, go back to any vote that they had before.
    pub forgetful: usize,
    /// Whether a live guardian still has what its vote rests on, as its vault ensures (R13).
    pub keeps_grounds: bool,
    pub search: Search,
    /// The properties to check.
    pub checked: Vec<&'static str>,
    /// What the step gave for views that were already tried.
    pub memo: RwLock<BTreeMap<Situation, Vec<Stepped>>>,
}

/// A view, the guardian's own vote and the decided proposals, packed to compare quickly.
type Situation = (u64, usize, u8);
/// A guardian's vote after a step, and the decision if it found one.
type Stepped = (Vote, Option<Proposal>);

#[derive(Clone, Copy, PartialEq)]
pub enum Search {
    /// Every view of what was really said.
    Exact,
    /// As `Exact`, but a promise also counts as every lower promise. That only adds behaviours,
    /// and merges states that differ in which ballots a guardian skipped.
    Widened,
    /// This many random views for each guardian in each state.
    Sampled(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest guardians. The step never sees who voted, so they are sorted for symmetry.
    guardians: Vec<Guardian>,
    decided: BTreeSet<Proposal>,
    vote_fell: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    vote: Vote,
    said: BTreeSet<Vote>,
    forgets: bool,
}

/// The outcome of one guardian's step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outcome {
    guardian: usize,
    vote: Vote,
    decision: Option<Proposal>,
}

impl Model for Agreement {
    type State = State;
    type Action = Outcome;

    fn init_states(&self) -> Vec<State> {
        let fresh = |forgets| Guardian { vote: Vote::NONE, said: [Vote::NONE].into(), forgets };
        let honest = (0..self.guardians - self.liars).rev();
        let guardians = honest.map(|index| fresh(index < self.forgetful)).collect();
        vec![State { guardians, decided: BTreeSet::new(), vote_fell: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Outcome>) {
        let lies = self.lies();
        for (guardian, own) in state.guardians.iter().enumerate().dedup_by(|a, b| a.1 == b.1) {
            let others = state.guardians.iter().enumerate().filter(|(other, _)| *other != guardian);
            let said = others.map(|(_, other)| &other.said).chain(repeat_n(&lies, self.liars));
            let said = said.collect_vec();
            let mut stepped: BTreeSet<Stepped> = if let Search::Sampled(count) = self.search {
                let rng = &mut Rng::new(Hash::of("views", &(own.vote, &said)).0);
                (0..count)
                    .flat_map(|_| self.step_on(state, own.vote, &sample(rng, &said)))
                    .collect()
            } else {
                self.step_on_every_view(state, own.vote, &said)
            };
            stepped.extend(own.said.iter().filter(|_| own.forgets).map(|earlier| (*earlier, None)));
            actions.extend(stepped.into_iter().map(|(vote, decision)| Outcome {
                guardian,
                vote,
                decision,
            }));
        }
    }

    fn next_state(&self, state: &State, outcome: Outcome) -> Option<State> {
        let mut next = state.clone();
        let (guardian, vote) = (&mut next.guardians[outcome.guardian], outcome.vote);
        let fell = vote.promise < guardian.vote.promise.max(vote.accept)
            || vote.accept < guardian.vote.accept;
        next.vote_fell |= fell && !guardian.forgets;
        if self.search == Search::Widened {
            let Vote { promise: old, accept } = guardian.vote;
            let skipped = self.ballots().filter(|ballot| old < *ballot && *ballot <= vote.promise);
            guardian.said.extend(skipped.map(|promise| Vote { promise, accept }));
        }
        guardian.said.insert(vote);
        guardian.vote = vote;
        next.guardians.sort();
        next.decided.extend(outcome.decision);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(ONE_DECISION, |_, state| state.decided.len() <= 1),
            Property::<Self>::always(ONLY_ELIGIBLE, |model, state| {
                state.decided.iter().all(|proposal| model.eligible.contains(proposal))
            }),
            Property::<Self>::always(VOTES_RISE, |_, state| !state.vote_fell),
            Property::<Self>::always(PROGRESS, Self::commits_when_calm),
            Property::<Self>::sometimes(DECIDES, |_, state| !state.decided.is_empty()),
            Property::<Self>::sometimes(CONTESTED, |_, state| {
                let accepts = state.guardians.iter().filter_map(|guardian| guardian.vote.accept);
                !accepts.map(|ballot| ballot.proposal).all_equal()
            }),
        ];
        properties.retain(|property| self.checked.contains(&property.name));
        properties
    }
}

impl Agreement {
    fn proposals(&self) -> impl Iterator<Item = Proposal> + Clone {
        self.eligible.iter().chain(&self.ineligible).copied()
    }

    fn ballots(&self) -> impl Iterator<Item = Option<Ballot<Proposal>>> + Clone {
        let rounds = (1..=self.ballot_max.round).chain((self.liars > 0).then_some(u64::MAX));
        iproduct!(rounds, self.proposals())
            .map(|(round, proposal)| Some(Ballot { round, proposal }))
    }

    fn is_within_bounds(&self, vote: Vote) -> bool {
        vote.promise.is_none_or(|ballot| ballot <= self.ballot_max || ballot.round == u64::MAX)
    }

    /// Every vote, well formed or not, in order. The first says nothing.
    fn votes(&self) -> impl Iterator<Item = Vote> {
        let ballots = self.ballots().chain([None]).sorted();
        iproduct!(ballots.clone(), ballots).map(|(promise, accept)| Vote { promise, accept })
    }

    fn lies(&self) -> BTreeSet<Vote> {
        if self.liars > 0 { self.votes().collect() } else { BTreeSet::new() }
    }

    /// What is new after a step on `others`, with any approvals and closings.
    fn step_on(&self, state: &State, own: Vote, others: &[Vote]) -> Vec<Stepped> {
        let closed = self.proposals().filter(|p| self.liars > 0 || state.decided.contains(p));
        let closed = closed.powerset().collect_vec();
        let eligible = self.eligible.iter().copied().powerset().collect_vec();
        let approved = self.proposals().map(Some).chain([None]);
        let stepped =
            iproduct!(&eligible, &closed, approved).map(|(eligible, closed, approved)| {
                let (mut vote, threshold) = (own, self.threshold);
                let known = Known { threshold, others, eligible, closed, approved };
                let decision = (self.step)(&mut vote, known);
                (vote, decision.filter(|proposal| !state.decided.contains(proposal)))
            });
        let news = stepped.filter(|new| *new != (own, None) && self.is_within_bounds(new.0));
        news.dedup().sorted().dedup().collect()
    }

    /// The same for every way to pick one vote from what each other guardian has `said`.
    fn step_on_every_view(
        &self,
        state: &State,
        own: Vote,
        said: &[&BTreeSet<Vote>],
    ) -> BTreeSet<Stepped> {
        // A view is a sorted list of vote numbers, which merges views that differ in who said what.
        let votes = self.votes().collect_vec();
        let number = |vote: &Vote| votes.binary_search(vote).expect("votes stay within bounds");
        let mut views = vec![0u64];
        for said in said {
            let choices = said.iter().map(|vote| u8::try_from(number(vote)).expect("256 at most"));
            let extended = iproduct!(choices, &views).map(|(choice, view)| {
                let mut numbers = (view | u64::from(choice)).to_le_bytes();
                numbers.sort_unstable();
                u64::from_le_bytes(numbers)
            });
            views = extended.sorted_unstable().dedup().collect();
        }

        let (own_number, decided) = (number(&own), state.decided.iter().map(|p| 1 << p).sum());
        let (mut stepped, mut untried) = (BTreeSet::new(), Vec::new());
        let memo = self.memo.read().expect("no step panics");
        for view in views {
            match memo.get(&(view, own_number, decided)) {
                Some(known) => stepped.extend(known),
                None => untried.push(view),
            }
        }
        drop(memo);
        for view in untried {
            let heard = view.to_le_bytes().into_iter().filter(|number| *number > 0);
            let new = self.step_on(state, own, &heard.map(|n| votes[usize::from(n)]).collect_vec());
            stepped.extend(&new);
            self.memo.write().expect("no step panics").insert((view, own_number, decided), new);
        }
        stepped
    }

    /// Whether, whichever two guardians fall silent now and whatever was last heard of them, the
    /// rest commit by waking in turn through a mailbox.
    fn commits_when_calm(&self, state: &State) -> bool {
        let lies = self.lies();
        let indices = || 0..state.guardians.len();
        let silent_sets = indices().combinations(2 - self.liars);
        let same =
            |set: &Vec<usize>| set.iter().map(|index| &state.guardians[*index]).collect_vec();
        silent_sets.unique_by(same).all(|silent| {
            let live = indices().filter(|index| !silent.contains(index));
            let live = live.map(|index| state.guardians[index].vote).collect_vec();
            let said = silent
                .iter()
                .map(|index| &state.guardians[*index].said)
                .chain(repeat_n(&lies, self.liars));
            let last_heard = said.map(|said| said.iter().copied()).multi_cartesian_product();
            let approvals = self.surviving_approvals(&live);
            iproduct!(last_heard, &approvals).all(|(heard, eligible)| {
                let votes = live.iter().copied().chain(heard).collect();
                let mut mailbox = Mailbox::new(self.step, self.threshold, votes);
                mailbox.approvals = eligible.iter().map(|p| (*p, indices().collect())).collect();
                let turns = (0..live.len()).cycle().take(TURNS_MAX * live.len());
                mailbox.wakes_to_commit(turns, |_| None).is_some()
            })
        })
    }

    /// The sets of proposals that may still be eligible once the silent guardians' approvals are
    /// gone. A live guardian passes on the approvals that its own vote needed.
    fn surviving_approvals(&self, live: &[Vote]) -> Vec<Vec<Proposal>> {
        let needed = live.iter().filter(|_| self.keeps_grounds).flat_map(Vote::rests_on);
        let needed = needed.collect_vec();
        let sets = self.eligible.iter().copied().powerset().skip(1);
        sets.filter(|set| needed.iter().all(|proposal| set.contains(proposal))).collect()
    }
}

/// A random view. Half are of those who promised one ballot, since quorums rarely come by chance.
fn sample(rng: &mut Rng, said: &[&BTreeSet<Vote>]) -> Vec<Vote> {
    let by_ballot = rng.below(2) == 0;
    let mut below = |count: usize| rng.below(count as u64) as usize;
    let all = said.iter().copied().flatten().collect_vec();
    let promise = all[below(all.len())].promise;
    let chosen = said.iter().filter_map(|said| {
        let fitting =
            said.iter().filter(|vote| !by_ballot || vote.promise == promise).collect_vec();
        fitting.get(below(fitting.len() + 1)).map(|vote| **vote)
    });
    chosen.collect()
}
