//! Every choice of closings for a base, and of facts for its signer (R11).
//!
//! Two devices are removed by a recovery. Each guardian's closing names any part of their logs, of which
//! one has forked. The journal says which ancestors are enough.

use itertools::Itertools;

use super::stage::{Operation, QUORUM, Stage};
use crate::fact::Base;
use crate::journal::tests::*;

/// One bit for each fact: a trunk, its two rivals, and a fact of another device.
type Facts = u8;
const HOLDINGS: [Facts; 10] = [0, 1, 3, 5, 7, 8, 9, 11, 13, 15];

struct Story {
    stage: Stage,
    facts: Vec<(Run, Head)>,
}

impl Story {
    fn new() -> Self {
        let stage = Stage::new(&[Operation::Recover]);
        let log = |seat| LogId { seat, stream: 0, lane: Lane::Main };
        let fact = |seat, previous, body| stage.fact(log(seat), previous, Vec::new(), vec![body]);
        let trunk = fact(0, None, 0);
        let after = Some(trunk.1);
        let facts = vec![trunk, fact(0, after, 1), fact(0, after, 2), fact(1, None, 3)];
        Self { stage, facts }
    }

    fn of(&self, facts: Facts) -> impl Iterator<Item = &(Run, Head)> {
        self.facts.iter().enumerate().filter(move |(bit, _)| facts >> bit & 1 == 1).map(|it| it.1)
    }

    fn tips(&self, facts: Facts) -> Vec<Head> {
        let is_tip = |head: &Head| self.of(facts).all(|(run, _)| run.previous != head.fact);
        self.of(facts).map(|(_, head)| *head).filter(is_tip).collect()
    }

    fn holder(&self) -> Replica {
        let mut replica = self.stage.replica(1);
        self.facts.iter().for_each(|(run, _)| assert_eq!(replica.run(run), Verdict::Stored));
        replica
    }
}

/// The facts that may have been acknowledged, if the other guardian has vouched for them all.
fn may_be_acknowledged(named: &[Facts]) -> Facts {
    named.iter().combinations(QUORUM - 1).fold(0, |all, two| all | (two[0] & two[1]))
}

#[test]
fn no_base_that_replicas_take_leaves_out_a_fact_that_may_be_acknowledged() {
    let (story, mut beyond_a_quorum) = (Story::new(), 0);
    let Replica { rows, journal, .. } = &mut story.holder();
    for named in HOLDINGS.into_iter().combinations_with_replacement(QUORUM + 1) {
        let closings = named.iter().enumerate();
        let closings = closings.map(|(by, facts)| story.stage.closing(by, 0, story.tips(*facts)));
        let base = Base { epoch: 1, closings: closings.collect() };
        for below in HOLDINGS {
            let lineage = journal.find_held(rows, &story.tips(below)).unwrap();
            let heads = journal.heads_to_base(rows, &base, &lineage).unwrap();
            let whole = named.iter().filter(|facts| *facts & !below == 0).count();
            assert!(heads.is_some() || whole < QUORUM, "{named:?} {below}");
            let Some(heads) = heads else { continue };
            let cut = journal.find_held(rows, &heads).unwrap().ancestors;
            assert!(lineage.ancestors.covers(&cut));
            for (_, head) in story.of(may_be_acknowledged(&named)) {
                let place = journal.find(rows, head).unwrap().unwrap();
                assert!(cut.has(place), "{named:?} {below}");
            }
            beyond_a_quorum += usize::from(whole < QUORUM);
        }
    }
    assert!(beyond_a_quorum > 0);
}

/// What a device signs in the place of a base that it takes back (R16), for all that a full peer may hold.
#[test]
fn a_base_within_a_full_peers_facts_leaves_out_none_that_may_be_acknowledged() {
    let (story, mut planned) = (Story::new(), 0);
    for named in HOLDINGS.into_iter().combinations_with_replacement(QUORUM + 1) {
        let mut replica = story.holder();
        for (by, facts) in named.iter().enumerate() {
            let closing = story.stage.closing(by, 0, story.tips(*facts));
            assert_eq!(replica.hear(&closing), Verdict::Stored);
        }
        let Replica { rows, journal, .. } = &mut replica;
        for theirs in HOLDINGS {
            let cut = journal.find_held(rows, &story.tips(theirs)).unwrap().ancestors;
            let plan = journal.plan_base_within(rows, 1, &cut).unwrap();
            let whole = named.iter().filter(|facts| *facts & !theirs == 0).count();
            assert!(plan.is_some() || whole < QUORUM, "{named:?} {theirs}");
            let Some((base, parents)) = plan else { continue };
            let lineage = journal.find_held(rows, &parents).unwrap();
            assert!(cut.covers(&lineage.ancestors), "it fits no better: {named:?} {theirs}");
            assert!(journal.heads_to_base(rows, &base, &lineage).unwrap().is_some());
            for (_, head) in story.of(may_be_acknowledged(&named)) {
                let place = journal.find(rows, head).unwrap().unwrap();
                assert!(lineage.ancestors.has(place), "{named:?} {theirs}");
            }
            planned += 1;
        }
    }
    assert!(planned > 0);
}

/// A late guardian has vouched for all that it holds of a log that forks below a fact which it may lack.
#[test]
fn a_late_closing_leaves_out_only_what_the_commit_rules_out_and_with_trails_all_of_that() {
    let mut story = Story::new();
    let (log, after) = (story.facts[1].1.log, Some(story.facts[1].1));
    story.facts.push(story.stage.fact(log, after, Vec::new(), vec![4]));
    let holdings = Vec::from_iter(HOLDINGS.into_iter().chain([19, 23, 27, 31]));
    let holder = |epoch, facts| {
        let mut replica = story.stage.replica(epoch);
        story.of(facts).for_each(|(run, _)| assert_eq!(replica.run(run), Verdict::Stored));
        replica
    };
    let trails = |facts| {
        let Replica { rows, journal, .. } = &mut holder(0, facts);
        journal.trails(rows, &story.stage.epochs[1], &story.tips(facts)).unwrap()
    };
    for named in holdings.iter().copied().combinations_with_replacement(QUORUM) {
        let closings = named.iter().enumerate();
        let closings = closings.map(|(by, facts)| story.stage.closing(by, 0, story.tips(*facts)));
        let (closings, all) = (Vec::from_iter(closings), named[0] | named[1] | named[2]);
        for (&held, has_trails) in holdings.iter().cartesian_product([false, true]) {
            let mut late = holder(1, held);
            for (by, facts) in named.iter().enumerate().filter(|_| has_trails) {
                let said = |body| Statement::new(story.stage.guardian(by), 0, 1, body);
                trails(*facts).map(said).inspect(|said| _ = late.hear(said));
            }
            let (Replica { rows, journal, .. }, epoch) = (&mut late, &story.stage.epochs[0]);
            let heads = journal.heads_to_close(rows, epoch, [&[], &closings], &story.tips(held));
            let heads = heads.unwrap().unwrap();
            let mut below = |heads| journal.find_all(rows, heads).unwrap().unwrap().ancestors;
            let owed = story.tips(held & all);
            let (closed, owed) = (below(&heads), below(&owed));
            assert!(closed.covers(&owed) && (closed == owed || !has_trails), "{named:?} {held}");
        }
    }
}
