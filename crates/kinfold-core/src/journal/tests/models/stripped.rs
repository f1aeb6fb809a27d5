//! Every order in which a replica may be offered the two sides of a fork, with and without bodies (R17).
//!
//! A release names all of one side. The replica may apply it at any time, and a guardian vouches for
//! what it holds whenever the journal reports no unproven gap.

use super::{Broken, Model, require, search};
use crate::journal::tests::refusals::{commit, strip};
use crate::journal::tests::*;
use crate::memory::Snapshot;
use crate::proposal::{Compaction, Span};

const VOUCHES_WHOLE: Broken = "a guardian vouches for no rival without its body";
const FOUND_OUT: Broken =
    "with the release's head, a stripped rival is found out, and no other fact";
const GOES_ON: Broken = "with the release's head and no stripped rival, a guardian vouches again";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The side, the fact in it, and whether that comes without its body.
    Offer(usize, usize, bool),
    /// A quorum's receipts settle the released side.
    Settle,
    Apply,
}

struct Fork {
    people: People,
    start: Snapshot,
    /// The released side, and its rival.
    sides: [Vec<(Run, Head)>; 2],
    /// Whether guardians heed an unproven gap.
    heeds_gaps: bool,
}

impl Fork {
    fn new(count: u8, heeds_gaps: bool) -> Self {
        let people = People::new(1);
        let (trunk, fork) = people.run(0, None, &[], &[0]);
        let sides = [10, 20].map(|first| {
            let mut side = Vec::<(Run, Head)>::new();
            for body in first..first + count {
                side.push(people.run(0, Some(side.last().map_or(fork, |it| it.1)), &[], &[body]));
            }
            side
        });
        let spans = vec![Span { first: 2, count: count.into() }];
        let logs = vec![(sides[0].last().unwrap().1, spans)];
        let mut replica = people.replica();
        let compaction = Compaction { terms: Compaction::UNASKED, logs };
        for change in [Change::Compact(compaction), Change::ReleaseAll(vec![1])] {
            commit(&people, &mut replica, change, &[]);
        }
        assert_eq!(replica.run(&trunk), Verdict::Stored);
        Self { start: replica.snapshot(), people, sides, heeds_gaps }
    }

    fn head(&self) -> Head {
        self.sides[0].last().unwrap().1
    }

    /// Says whether the replica took the step.
    fn take(&self, replica: &mut Replica, step: Step) -> bool {
        match step {
            Step::Offer(side, index, is_stripped) => {
                let run = &self.sides[side][index].0;
                replica.run(&if is_stripped { strip(run) } else { run.clone() }) == Verdict::Stored
            }
            Step::Settle => (0..3).all(|by| {
                replica.hear(&self.people.receipt(by, 2, 1, &[self.head()])) == Verdict::Stored
            }),
            Step::Apply => replica.journal.drop_some(&mut replica.rows, &mut { u64::MAX }).is_ok(),
        }
    }
}

impl Model for Fork {
    type State = Vec<Step>;
    type Key = String;

    fn key(&self, steps: &Vec<Step>) -> String {
        format!("{steps:?}")
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        let disk = self.start.to_disk();
        let mut rows = Rows::new(disk.store());
        let journal = Journal::load(&mut rows, self.people.id).unwrap();
        let mut replica = Replica { journal, rows, disk };
        if !steps.iter().all(|step| self.take(&mut replica, *step)) {
            return Ok(Vec::new());
        }
        let Replica { rows, journal, .. } = &mut replica;
        let (mut stripped, mut next) = (Vec::new(), Vec::new());
        for (side, facts) in self.sides.iter().enumerate() {
            for (index, (_, head)) in facts.iter().enumerate() {
                let Some(place) = journal.find(rows, head).unwrap() else {
                    next.extend([false, true].map(|strips| Step::Offer(side, index, strips)));
                    break;
                };
                let is_gap = matches!(journal.body(rows, place).unwrap(), FactBody::Dropped(_));
                stripped.extend((side == 1 && is_gap).then_some(head.fact));
            }
        }
        let vouches = !self.heeds_gaps || !journal.has_unproven_gap(rows).unwrap();
        require(!vouches || stripped.is_empty(), VOUCHES_WHOLE)?;
        if journal.find(rows, &self.head()).unwrap().is_some() {
            require(vouches || !stripped.is_empty(), GOES_ON)?;
            let found = journal.drop_some(rows, &mut { u64::MAX }).unwrap();
            let is_right = found.iter().all(|fact| stripped.contains(fact));
            require(is_right && found.is_empty() == stripped.is_empty(), FOUND_OUT)?;
            next.push(if steps.contains(&Step::Settle) { Step::Apply } else { Step::Settle });
        }
        next.retain(|step| !steps.contains(step));
        Ok(next.into_iter().map(|step| [&steps[..], &[step]].concat()).collect())
    }
}

#[test]
fn no_order_of_offers_gets_a_stripped_rival_vouched_for() {
    assert_eq!(search(Fork::new(2, true)), Ok(()));
    assert_eq!(search(Fork::new(2, false)), Err(VOUCHES_WHOLE));
}

#[test]
#[ignore = "wider bounds"]
fn nor_does_one_with_a_longer_fork() {
    assert_eq!(search(Fork::new(3, true)), Ok(()));
}
