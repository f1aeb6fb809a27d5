//! The wait of one compaction that needs no yes (R17), with the production [`Waiting`].
//!
//! Time moves in steps of 30 days. Each guardian's steady time may miss any step, as a reboot makes
//! it. Guardians read old statements, lose their data folders and are replaced, and devices are
//! removed. One more guardian lies: it says that every wait is over, and approves every release.

use super::{Broken, Model, require, search};
use crate::journal::Waiting;
use crate::limits::{GRACE_S, UNASKED_WAIT_S};
use crate::statement::Body;

const HONEST: usize = 2;
/// The liar and one more make a quorum, the least that the rule can bear.
const QUORUM: usize = 2;
const STEPS: u64 = UNASKED_WAIT_S / GRACE_S + 2;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Production,
    /// Any one guardian's word shortens a wait.
    OneWord,
    /// A statement counts although it is from before the last removal.
    OldWords,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    now_s: u64,
    /// The compaction began epoch 0, and each removal begins another.
    epoch: u64,
    removed_s: Option<u64>,
    guardians: [Guardian; HONEST],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Guardian {
    /// The epoch that it knows and what it has left, unless it holds nothing.
    knows: Option<(u64, u64)>,
    /// The same, as the statement that others hold has it.
    said: Option<(u64, u64)>,
}

struct Waits(Rule);

impl Waits {
    /// What guardian `index` has left once it has fetched.
    fn wake(&self, state: &State, index: usize) -> u64 {
        let mut waiting = Waiting::new(0, true);
        if let Some((since, until_s)) = state.guardians[index].knows {
            waiting = Waiting { since, until_s, owed_s: 0, ..waiting };
        }
        (waiting.since + 1..=state.epoch).for_each(|epoch| waiting.prolong(epoch));
        waiting.start(0);
        let said = state.guardians.iter().filter_map(|it| it.said).chain([(state.epoch, 0)]);
        let said = said.map(|(epoch, left_s)| Body::Waits {
            epoch: if self.0 == Rule::OldWords { state.epoch } else { epoch },
            left_s: vec![(0, left_s)],
        });
        let quorum = if self.0 == Rule::OneWord { 1 } else { QUORUM };
        waiting.hear(said.collect::<Vec<_>>().iter().enumerate(), quorum, 0);
        waiting.left_s(0)
    }
}

impl Model for Waits {
    type State = State;
    type Key = State;

    fn key(&self, state: &State) -> State {
        state.clone()
    }

    fn visit(&mut self, state: &State) -> Result<Vec<State>, Broken> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| change(next.push_mut(state.clone()));
        for index in 0..HONEST {
            let left_s = self.wake(state, index);
            // It would approve the release, which the liar's approval makes eligible.
            if left_s == 0 {
                require(state.now_s >= UNASKED_WAIT_S, "90 days have passed")?;
                let is_calm = state.removed_s.is_none_or(|at_s| state.now_s >= at_s + GRACE_S);
                require(is_calm, "30 days have passed since the last removal")?;
            }
            // Nobody waits longer than another honest guardian has said.
            let mut said = state.guardians.iter().filter_map(|it| it.said);
            require(said.all(|it| it.0 < state.epoch || left_s <= it.1), "time served counts")?;
            let knows = Some((state.epoch, left_s));
            step(&|it| it.guardians[index].knows = knows);
            step(&|it| it.guardians[index] = Guardian { knows, said: knows });
            step(&|it| it.guardians[index].knows = None);
            step(&|it| it.guardians[index] = Guardian::default());
        }
        if state.epoch < 3 {
            step(&|it| (it.epoch, it.removed_s) = (it.epoch + 1, Some(it.now_s)));
        }
        for counting in (0..1 << HONEST).filter(|_| state.now_s < STEPS * GRACE_S) {
            step(&|it| {
                it.now_s += GRACE_S;
                let guardians = it.guardians.iter_mut().enumerate();
                let counting = guardians.filter(|(index, _)| counting >> index & 1 == 1);
                for (_, left_s) in counting.filter_map(|(_, guardian)| guardian.knows.as_mut()) {
                    *left_s = left_s.saturating_sub(GRACE_S);
                }
            });
        }
        Ok(next)
    }
}

#[test]
fn no_guardian_approves_a_release_early() {
    assert_eq!(search(Waits(Rule::Production)), Ok(()));
}

#[test]
fn weaker_rules_release_early() {
    assert_eq!(search(Waits(Rule::OneWord)), Err("90 days have passed"));
    assert_eq!(search(Waits(Rule::OldWords)), Err("30 days have passed since the last removal"));
}
