//! Every order in which a guardian gets photos and vouches for them, across an upgrade and a removal (R3).
//!
//! Two other guardians have vouched for everything, so the third one's receipts decide what is settled.

use itertools::Itertools;

use super::stage::{Operation, Stage};
use super::{Broken, Model, require, search};
use crate::journal::tests::*;

const AS_ONE: Broken = "receipts for each device settle what one for the lane would";
const ONE_STATE: Broken = "the receipts that are kept settle the same on another replica";
const ON_ITS_OWN: Broken = "a device sees its photo settled without the other's photos";

struct Photos {
    stage: Stage,
    /// Two of the first device, one of the second, and another of the second that replaces the first.
    facts: Vec<(Run, Head)>,
    /// The receipt in which the guardian names a log once it has upgraded.
    logs: fn(LogId) -> Logs,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    held: Vec<usize>,
    epoch: u64,
    has_upgraded: bool,
    /// Each time that it vouched: its epoch, whether it had upgraded, and what it held.
    said: Vec<(u64, bool, Vec<usize>)>,
}

impl Photos {
    fn new(logs: fn(LogId) -> Logs) -> Self {
        let stage = Stage::new(&[Operation::Remove]);
        let log = |seat| LogId { seat, stream: 0, lane: Lane::Bulk };
        let [first, second] = [0, 1].map(|seat| stage.fact(log(seat), None, Vec::new(), vec![0]));
        let next = stage.fact(log(0), Some(first.1), Vec::new(), vec![1]);
        let replacing = stage.fact(log(1), Some(second.1), vec![first.1], vec![1]);
        Self { stage, facts: vec![first, next, second, replacing], logs }
    }

    fn receipts(
        &self,
        by: usize,
        epoch: u64,
        version: u64,
        held: &[usize],
        logs: fn(LogId) -> Logs,
    ) -> Vec<Statement> {
        let tips = held.iter().rev().map(|it| self.facts[*it].1).unique_by(|head| head.log);
        let groups = tips.chunk_by(|head| logs(head.log));
        let bodies =
            groups.into_iter().map(|(logs, heads)| Body::Receipt { logs, heads: heads.collect() });
        bodies.map(|body| Statement::new(self.stage.guardian(by), epoch, version, body)).collect()
    }

    /// What a replica that holds `held` settles on hearing `receipts`, and those that it keeps.
    fn hear(&self, held: &[usize], receipts: &[Statement]) -> (Vec<bool>, Vec<Statement>) {
        let mut replica = self.stage.replica(1);
        held.iter().for_each(|it| assert_eq!(replica.run(&self.facts[*it].0), Verdict::Stored));
        let others = [1, 2].into_iter().flat_map(|by| self.receipts(by, 0, 1, held, self.logs));
        others.chain(receipts.iter().cloned()).for_each(|it| _ = replica.hear(&it));
        let settled = self.facts.iter().map(|(_, head)| replica.is_settled(head)).collect();
        let Replica { journal, rows, .. } = &mut replica;
        let kept = receipts
            .iter()
            .filter(|it| journal.statement(rows, it.slot()).unwrap().as_ref() == Some(it));
        (settled, kept.cloned().collect())
    }
}

impl Model for Photos {
    type State = State;
    type Key = State;

    fn key(&self, state: &State) -> State {
        state.clone()
    }

    fn visit(&mut self, state: &State) -> Result<Vec<State>, Broken> {
        let all = [0, 1, 2, 3];
        let signed = |logs: fn(LogId) -> Logs| {
            Vec::from_iter((1..).zip(&state.said).flat_map(|(version, (epoch, is_new, held))| {
                self.receipts(0, *epoch, version, held, if *is_new { logs } else { |_| Logs::Bulk })
            }))
        };
        let (settled, mut kept) = self.hear(&all, &signed(self.logs));
        require(settled == self.hear(&all, &signed(|_| Logs::Bulk)).0, AS_ONE)?;
        kept.reverse();
        require(settled == self.hear(&all, &kept).0, ONE_STATE)?;
        if state.said.last().is_some_and(|(_, is_new, _)| *is_new) {
            require(settled[..2] == self.hear(&all[..2], &kept).0[..2], ON_ITS_OWN)?;
        }

        let mut next = vec![
            State { epoch: 1, ..state.clone() },
            State { has_upgraded: true, ..state.clone() },
        ];
        for (fact, ancestors) in [&[][..], &[0], &[], &[0, 2]].into_iter().enumerate() {
            if ancestors.iter().all(|it| state.held.contains(it)) {
                let held = state.held.iter().copied().chain([fact]).sorted().dedup().collect();
                next.push(State { held, ..state.clone() });
            }
        }
        if state.said.last().map_or(0, |(.., held)| held.len()) < state.held.len() {
            let word = (state.epoch, state.has_upgraded, state.held.clone());
            next.push(State { said: [&state.said[..], &[word]].concat(), ..state.clone() });
        }
        Ok(next)
    }
}

#[test]
fn a_receipt_for_each_device_settles_the_same_and_needs_no_photo_of_another() {
    assert_eq!(search(Photos::new(Logs::of)), Ok(()));
}

#[test]
fn one_receipt_for_the_lane_makes_a_device_wait_for_the_others_photos() {
    assert_eq!(search(Photos::new(|_| Logs::Bulk)), Err(ON_ITS_OWN));
}
