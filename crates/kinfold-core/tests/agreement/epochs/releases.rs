//! A compaction that a thief got approved, its release, and a recovery that races it (R17).
//!
//! Each guardian has a clock of its own, and applies commits as late as it likes. The recovered
//! device takes the body, or word that it was dropped, from any guardian or from a peer that lies.

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const KEPT: &str = "if a recovery comes before the release, no replica is without the body";
const IN_TIME: &str = "with a quorum of right clocks, nothing is dropped within the 30 days";
const FREED: &str = "with no recovery, a quorum can always go on to drop the body";
const RECOVERS: &str = "a recovery can always finish";
const SAVED: &str = "a recovery saves the body though a quorum had approved the release";

const GUARDIANS: usize = 5;
const QUORUM: usize = 3;

#[derive(Clone, Copy)]
struct Rules {
    /// How many guardians' clocks may pass the 30 days at any time.
    wrong_clocks: usize,
    /// What lets a replica drop the body, and take a peer's word that it was dropped.
    drops_on: DropsOn,
    /// Whether a replica takes a release whose compaction a recovery has cancelled.
    releases_after_recovery: bool,
    /// Whether a new replica wants every body once the chain has a recovery in it.
    recovery_needs_bodies: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum DropsOn {
    /// As in 0.1.0.
    OwnClock,
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Commit {
    Release,
    Recovery,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    /// The commits after the compaction's.
    chain: Vec<Commit>,
    days_over: bool,
    /// Sorted for symmetry.
    guardians: [Guardian; GUARDIANS],
    /// Whether the recovered device has the body, once it has finished.
    recovered: Option<bool>,
    raced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    commits: usize,
    /// Whether the 30 days are over by its clock.
    due: bool,
    /// Whether it has approved the release in the current epoch.
    approved: bool,
    dropped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Action {
    DaysPass,
    Tick(usize),
    Approve(usize),
    Fetch(usize),
    Drop(usize),
    Win(Commit),
    Restore { from: usize },
    RestoreFromLiar,
}

const NOW: Rules = Rules {
    wrong_clocks: GUARDIANS - QUORUM,
    drops_on: DropsOn::Release,
    releases_after_recovery: false,
    recovery_needs_bodies: false,
};

#[test]
fn a_body_goes_only_if_its_release_wins_before_any_recovery() {
    exhaust(NOW);
}

#[test]
fn dropping_by_a_replicas_own_clock_loses_what_a_recovery_saved() {
    refute(Rules { drops_on: DropsOn::OwnClock, wrong_clocks: 0, ..NOW }, KEPT);
}

#[test]
fn taking_a_release_after_the_recovery_loses_what_it_saved() {
    refute(Rules { releases_after_recovery: true, ..NOW }, KEPT);
}

#[test]
fn wanting_every_body_after_a_recovery_never_finishes_it() {
    refute(Rules { recovery_needs_bodies: true, ..NOW }, RECOVERS);
}

#[test]
fn a_quorum_of_wrong_clocks_releases_early() {
    refute(Rules { wrong_clocks: QUORUM, ..NOW }, IN_TIME);
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for from in 0..GUARDIANS {
            actions.extend([Tick(from), Approve(from), Fetch(from), Drop(from), Restore { from }]);
        }
        actions.extend([DaysPass, Win(Commit::Release), Win(Commit::Recovery), RestoreFromLiar]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, State { chain, guardians, .. }) = (state.clone(), state);
        let count = |test: fn(&Guardian) -> bool| guardians.iter().filter(|one| test(one)).count();
        let restoring = chain.contains(&Commit::Recovery) && state.recovered.is_none();
        let takes_as_dropped = !self.recovery_needs_bodies
            && (self.drops_on == DropsOn::OwnClock || chain.contains(&Commit::Release));
        match action {
            Action::DaysPass => next.days_over = true,
            Action::Tick(one) if state.days_over || count(|g| g.due) < self.wrong_clocks => {
                next.guardians[one].due = true;
            }
            Action::Approve(one) if guardians[one].due && guardians[one].commits == chain.len() => {
                next.guardians[one].approved = !chain.contains(&Commit::Release)
                    && (chain.is_empty() || self.releases_after_recovery);
            }
            Action::Fetch(one) if guardians[one].commits < chain.len() => {
                next.guardians[one].commits += 1;
            }
            Action::Drop(one) => {
                let held = &chain[..guardians[one].commits];
                next.guardians[one].dropped |= match self.drops_on {
                    DropsOn::OwnClock => guardians[one].due && !held.contains(&Commit::Recovery),
                    DropsOn::Release => held.contains(&Commit::Release),
                };
            }
            Action::Win(commit) if !chain.contains(&commit) => {
                let releasable = count(|g| g.approved) >= QUORUM;
                (commit == Commit::Recovery || releasable).then_some(())?;
                next.raced |= commit == Commit::Recovery && releasable;
                next.chain.push(commit);
                next.guardians.iter_mut().for_each(|guardian| guardian.approved = false);
            }
            Action::Restore { from }
                if restoring && (!guardians[from].dropped || takes_as_dropped) =>
            {
                next.recovered = Some(!guardians[from].dropped);
            }
            Action::RestoreFromLiar if restoring && takes_as_dropped => {
                next.recovered = Some(false)
            }
            _ => return None,
        }
        next.guardians.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| {
                state.chain.first() != Some(&Commit::Recovery)
                    || (state.dropped() == 0 && state.recovered != Some(false))
            }),
            Property::<Self>::always(IN_TIME, |_, state| state.days_over || state.dropped() == 0),
            Property::<Self>::always(FREED, |rules, state| {
                let calm = |action: &Action| *action != Action::Win(Commit::Recovery);
                state.chain.first() == Some(&Commit::Recovery)
                    || can_reach(rules, state, calm, |state| state.dropped() >= QUORUM)
            }),
            Property::<Self>::always(RECOVERS, |rules, state| {
                let honest = |action: &Action| *action != Action::RestoreFromLiar;
                can_reach(rules, state, honest, |state| state.recovered.is_some())
            }),
            Property::<Self>::sometimes(SAVED, |_, state| {
                state.raced && state.recovered == Some(true)
            }),
        ]
    }
}

impl State {
    fn dropped(&self) -> usize {
        self.guardians.iter().filter(|guardian| guardian.dropped).count()
    }
}
