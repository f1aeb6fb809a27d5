//! Retiring logs (R11): what a replica names stays small, and still stands for all that it holds.

use proptest::prelude::*;
use proptest::sample::Index;

use super::models::stage::{Operation, Stage};
use super::*;
use crate::ids::encode;
use crate::journal::{Cut, Folded, Place};
use crate::limits::BRANCHES_MAX;

/// Which seat writes, after which fact of its own, and above which other fact.
type Write = (Index, Option<Index>, Option<Index>);

/// The runs of an identity that is recovered again and again. Any seat may write at any time, so
/// there are orphans, forks, and facts above orphans. Each base is above some of what was written.
fn runs(stage: &Stage, epochs: &[(Vec<Write>, Vec<Index>)]) -> Vec<Run> {
    let mut author = stage.replica(stage.last());
    let (mut runs, mut heads) = (Vec::new(), Vec::<Head>::new());
    for (epoch, (writes, closed)) in epochs.iter().enumerate() {
        for (seat, previous, parent) in writes {
            let seat = seat.index(stage.epochs[epoch].devices_seated as usize) as u32;
            let log = LogId { seat, stream: 0, lane: Lane::Main };
            let (own, others): (Vec<_>, Vec<_>) = heads.iter().partition(|head| head.log == log);
            let pick = |index: &Option<Index>, of: &[Head]| {
                index.filter(|_| !of.is_empty()).map(|index| *index.get(of))
            };
            let previous = pick(previous, &own).or(own.last().copied());
            let parents = Vec::from_iter(pick(parent, &others));
            let (run, head) = stage.fact(log, previous, parents, vec![runs.len() as u8]);
            assert_eq!(author.run(&run), Verdict::Stored);
            runs.push(run);
            heads.push(head);
        }
        let closed = closed.iter().map(|index| *index.get(&heads));
        let closed = Vec::from_iter(closed.filter(|it| !author.journal.has_base_for(it.log.seat)));
        let (run, head) = stage.base(&mut author, epoch + 1, &closed, Vec::new());
        assert_eq!(author.run(&run), Verdict::Stored);
        runs.push(run);
        heads.push(head);
    }
    runs
}

fn everything(journal: &Journal) -> Cut {
    let mut all = Cut::default();
    journal.branches().for_each(|(tip, _)| _ = all.raise(tip));
    all
}

/// The ancestors of each run's last fact, by their heads.
fn ancestry(Replica { rows, journal, .. }: &mut Replica, runs: &[Run]) -> Vec<Vec<Head>> {
    let ancestors = runs.iter().map(|run| {
        let head = Head { log: run.log, seq: run.last(), fact: run.ids(journal.id)[0] };
        let cut = journal.find_all(rows, &[head]).unwrap().unwrap().ancestors;
        journal.all_heads(rows, &cut).unwrap()
    });
    ancestors.collect()
}

impl Journal {
    /// Writes every run's ancestors out in full, and forgets what was retired.
    fn unretire(&mut self, rows: &mut Rows) {
        for (tip, branch) in self.branches() {
            for place in (branch.start + 1..=tip.seq).map(|seq| Place { seq, ..tip }) {
                let mut segment = self.segment(rows, place).unwrap();
                segment.index.ancestors = Folded(self.unfold(&segment.index.ancestors).unwrap());
                rows.put(&self.segment_key(place), &segment).unwrap();
            }
        }
        self.retired = Default::default();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn replicas_name_the_same_tips_in_any_order_and_those_stand_for_all_that_is_held(
        epochs in prop::collection::vec(
            (
                prop::collection::vec(
                    (any::<Index>(), prop::option::weighted(0.2, any::<Index>()), any::<Option<Index>>()),
                    1..8,
                ),
                prop::collection::vec(any::<Index>(), 0..12),
            ),
            4,
        ),
        order in prop::collection::vec(any::<Index>(), 0..100),
    ) {
        let stage = Stage::new(&[Operation::Recover; 4]);
        let runs = runs(&stage, &epochs);
        let (mut plain, mut mixed) = (stage.replica(4), stage.replica(4));
        runs.iter().for_each(|run| _ = plain.run(run));
        for run in order.iter().map(|index| index.get(&runs)).chain(&runs) {
            mixed.run(run);
            mixed = stage.open(&mixed.snapshot());
            let Replica { rows, journal, .. } = &mut mixed;
            let all = everything(journal);
            prop_assert_eq!(&journal.held_by(rows, &journal.holding(), true).unwrap(), &all);
            let heads = journal.heads(rows, &all).unwrap();
            prop_assert_eq!(&journal.find_all(rows, &heads).unwrap().unwrap().ancestors, &all);
        }
        prop_assert_eq!(plain.journal.holding(), mixed.journal.holding());
        prop_assert_eq!(plain.journal.closing_heads(), mixed.journal.closing_heads());
        prop_assert_eq!(ancestry(&mut plain, &runs), ancestry(&mut mixed, &runs));

        // A journal of 0.5.0 has its bases, and nothing retired.
        let Replica { rows, journal, .. } = &mut mixed;
        journal.unretire(rows);
        for branch in 0..journal.root.branches.len() {
            journal.retire_below_bases(rows, branch).unwrap();
        }
        prop_assert_eq!(plain.journal.holding(), journal.holding());
    }
}

/// A replica of an identity whose device wrote in both lanes before each of its `recoveries`.
fn aged(stage: &Stage, recoveries: usize) -> Replica {
    let mut replica = stage.replica(stage.last());
    for epoch in 0..recoveries {
        let seat = stage.epochs[epoch].devices[0].number;
        for lane in [Lane::Main, Lane::Bulk] {
            let log = LogId { seat, stream: epoch as u32, lane };
            let tip = replica.journal.tips().into_iter().find(|tip| tip.log == log);
            assert_eq!(replica.run(&stage.fact(log, tip, Vec::new(), vec![0]).0), Verdict::Stored);
        }
        let heads = replica.journal.closing_heads();
        let (base, _) = stage.base(&mut replica, epoch + 1, &heads, Vec::new());
        assert_eq!(replica.run(&base), Verdict::Stored, "recovery {epoch}");
    }
    replica
}

#[test]
fn a_journal_takes_more_logs_than_a_closing_could_name_and_a_new_replica_takes_them_too() {
    let recoveries = BRANCHES_MAX / 2 + 8;
    let stage = Stage::new(&vec![Operation::Recover; recoveries]);
    let mut old = aged(&stage, recoveries);
    assert!(old.journal.root.branches.len() > BRANCHES_MAX);
    assert_eq!(old.journal.tips().len(), 1);

    let (mut new, mut theirs) = (stage.replica(stage.last()), Cut::default());
    for run in super::runs_for(&old.journal, &mut old.rows, &mut theirs) {
        let terms = Admission { from: Giver::Other, ..Admission::UNLIMITED };
        assert_eq!(new.take(&run, terms), Verdict::Stored);
    }
    assert_eq!(new.journal.holding(), old.journal.holding());
}

#[test]
fn sending_old_logs_reads_a_waiting_run_again_only_once_its_ancestor_is_sent() {
    let Replica { mut rows, journal, disk } = aged(&Stage::new(&[Operation::Recover; 40]), 40);
    let (before, mut theirs) = (disk.visits(), Cut::default());
    let runs = super::runs_for(&journal, &mut rows, &mut theirs).len();
    assert_eq!(theirs, everything(&journal));
    let visits = disk.visits() - before;
    assert!((runs..=3 * runs).contains(&visits), "{visits} reads for {runs} runs");
}

#[test]
fn the_summary_and_a_runs_row_do_not_grow_with_the_retired_logs() {
    let stage = Stage::new(&[Operation::Recover; 100]);
    let [young, old] = [2, 100].map(|recoveries| {
        let Replica { mut rows, journal, .. } = stage.open(&aged(&stage, recoveries).snapshot());
        let (tip, _) = journal.named_branches().next().unwrap();
        let run_bytes = encode(&journal.segment(&mut rows, tip).unwrap()).len();
        (journal.summary_bytes, run_bytes)
    });
    assert!(old.0 < young.0 + 16 && old.1 < young.1 + 32, "{young:?} and then {old:?}");
}

#[test]
fn a_peer_that_lacks_the_base_does_not_send_the_retired_logs_again() {
    let stage = Stage::new(&[Operation::Recover; 3]);
    let (mut behind, ahead) = (aged(&stage, 1), aged(&stage, 3));
    let Replica { rows, journal, .. } = &mut behind;
    journal.root.settled = everything(journal);
    let theirs = journal.held_by(rows, &ahead.journal.holding(), false).unwrap();
    assert_eq!(theirs, everything(journal));
}

/// The closings that a new replica has, those of the commits, may name the base alone.
#[test]
fn a_replica_with_a_full_quota_takes_what_is_below_a_base_that_a_closing_names() {
    let stage = Stage::new(&[Operation::Recover, Operation::Rotate]);
    let (mut old, mut new, mut theirs) = (aged(&stage, 1), stage.replica(2), Cut::default());
    assert_eq!(new.hear(&stage.closing(0, 1, old.journal.closing_heads())), Verdict::Stored);
    for run in super::runs_for(&old.journal, &mut old.rows, &mut theirs) {
        let full = Admission { room_bytes: 0, disk_bytes: 0, ..Admission::UNLIMITED };
        assert_eq!(new.take(&run, Admission { from: Giver::Other, ..full }), Verdict::Full);
        assert_eq!(new.take(&run, full), Verdict::Stored);
    }
    assert_eq!(new.journal.root.waiting, 0);
}
