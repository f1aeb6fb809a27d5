//! Shares and the reserve (R16): whatever a thief has given to whom, one replica can take it all,
//! and then the recovery's base.
//!
//! The thief fills the replica and each other source with facts that no other has, as far as the
//! real terms allow. The other sources then pass theirs on, under a closing, in any order with the
//! thief's own offers and the commits.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use super::stage::Operation::{self, *};
use super::stage::{QUORUM, Stage};
use super::{Broken, Model, require, search};
use crate::ids::encode;
use crate::journal::Starter;
use crate::journal::tests::*;
use crate::limits::{CELL_RELAYS, HOLDERS_MAX, Limits, SEAT_WRITERS_MAX, SOURCES_MAX};
use crate::memory::Snapshot;
use crate::sync::{Quota, is_source};

const TAKES_OVER: Broken = "a replica has room for all that the closings name";
const RECOVERS: Broken = "a replica has room for a recovery's base and its first save";

const QUOTA_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sender {
    Device,
    Friend,
    Guardian,
    Relay,
    Twin,
}

/// The replica that is checked, and the other sources.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Phones,
    /// A lone relay, to which guardians give.
    Relay,
    /// The three relays of a cell.
    Twins,
}

/// What the thief sends until no more of it is taken.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Junk {
    Saves,
    Bases,
    Logs,
    /// A base that settles and names nothing, so that the removed seats' saves leave the quota.
    Orphans,
}

#[derive(Clone, Copy)]
struct Theft {
    /// It ends in a recovery. The thief has the key of every device before that.
    script: &'static [Operation],
    junk: &'static [Junk],
    /// Who brings the junk.
    by: Sender,
    /// How many replicas, with the one that is checked, take junk that a closing comes to name.
    sources: usize,
    kind: Kind,
    trap: fn(Admission) -> Admission,
}

fn theft(script: &'static [Operation], junk: &'static [Junk]) -> Theft {
    let (by, sources, kind) = (Sender::Device, HOLDERS_MAX + CELL_RELAYS, Kind::Phones);
    Theft { script, junk, by, sources, kind, trap: |terms| terms }
}

fn check(theft: Theft) -> Result<(), Broken> {
    search(Sources::new(theft))
}

const BYTES: &[Junk] = &[Junk::Saves, Junk::Bases];
const LOGS: &[Junk] = &[Junk::Logs];

#[test]
fn a_thiefs_bytes_stop_no_take_over_and_no_base() {
    assert_eq!(check(theft(&[Rotate, Recover], BYTES)), Ok(()));
}

#[test]
fn a_thiefs_logs_stop_no_take_over_and_no_base() {
    assert_eq!(check(theft(&[Recover], LOGS)), Ok(()));
}

#[test]
fn a_friend_that_lies_for_the_thief_stops_none() {
    for junk in [&[Junk::Saves], LOGS] {
        assert_eq!(check(Theft { by: Sender::Friend, ..theft(&[Recover], junk) }), Ok(()));
    }
}

#[test]
fn a_relay_that_lies_for_the_thief_stops_none() {
    for junk in [&[Junk::Saves], LOGS] {
        assert_eq!(check(Theft { by: Sender::Relay, ..theft(&[Recover], junk) }), Ok(()));
    }
}

#[test]
fn taking_a_relays_word_for_a_proof_stops_a_take_over() {
    let trap = |terms| Admission { from: Giver::Guardian, ..terms };
    let theft = Theft { by: Sender::Relay, trap, ..theft(&[Recover], &[Junk::Saves]) };
    assert_eq!(check(theft), Err(TAKES_OVER));
}

#[test]
fn letting_a_device_use_the_reserve_stops_a_take_over() {
    let trap = |terms| Admission { from: Giver::Guardian, ..terms };
    assert_eq!(check(Theft { trap, ..theft(&[Recover], &[Junk::Saves]) }), Err(TAKES_OVER));
}

#[test]
fn a_reserve_that_is_two_quotas_short_stops_a_take_over() {
    let trap = |terms: Admission| Admission {
        reserve_bytes: terms.reserve_bytes.saturating_sub(2 * QUOTA_BYTES),
        ..terms
    };
    assert_eq!(check(Theft { trap, ..theft(&[Rotate, Recover], BYTES) }), Err(TAKES_OVER));
}

#[test]
fn orphans_that_have_left_the_quota_stop_no_take_over_if_the_reserve_grows_with_them() {
    let theft = theft(&[Remove, Recover], &[Junk::Orphans, Junk::Saves]);
    assert_eq!(check(theft), Ok(()));
    // This thief sends no bases, so their quota in each source goes too.
    let trap = |terms: Admission| Admission {
        reserve_bytes: terms.reserve_bytes.saturating_sub(SOURCES_MAX as u64 * 2 * QUOTA_BYTES),
        ..terms
    };
    assert_eq!(check(Theft { trap, ..theft }), Err(TAKES_OVER));
}

#[test]
fn a_recovery_with_no_room_of_its_own_cannot_finish() {
    let trap = |terms| Admission { base_bytes: 0, recovery_bytes: 0, ..terms };
    assert_eq!(check(Theft { trap, ..theft(&[Recover], &[Junk::Saves]) }), Err(RECOVERS));
}

#[test]
fn what_a_thief_gives_three_twins_stops_no_recovery_on_any() {
    for junk in [BYTES, LOGS] {
        let theft =
            Theft { sources: CELL_RELAYS, kind: Kind::Twins, ..theft(&[Add, Recover], junk) };
        assert_eq!(check(theft), Ok(()));
    }
}

#[test]
fn a_relay_has_room_for_what_a_thief_has_given_each_guardian() {
    let theft = Theft { kind: Kind::Relay, ..theft(&[Add, Recover], &[Junk::Saves]) };
    assert_eq!(check(theft), Ok(()));
}

#[test]
fn a_relay_with_room_for_one_source_stops_a_recovery() {
    let trap = |terms: Admission| Admission {
        reserve_bytes: terms.reserve_bytes.min(terms.share_bytes),
        ..terms
    };
    let theft = Theft { kind: Kind::Relay, trap, ..theft(&[Add, Recover], BYTES) };
    assert_eq!(check(Theft { sources: 1, ..theft }), Ok(()));
    assert_eq!(check(Theft { sources: CELL_RELAYS, ..theft }), Err(TAKES_OVER));
}

/// The limits of trust that docs/guarantees.md gives.
#[test]
fn a_lying_guardian_or_a_thirteenth_source_can_stop_a_take_over() {
    let by = Sender::Guardian;
    assert_eq!(check(Theft { by, ..theft(&[Recover], &[Junk::Saves]) }), Err(TAKES_OVER));
    let sources = SOURCES_MAX + 1;
    assert_eq!(check(Theft { sources, ..theft(&[Rotate, Recover], BYTES) }), Err(TAKES_OVER));
}

mod wide {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn every_kind_of_junk_together() {
        let junk = &[Junk::Saves, Junk::Bases, Junk::Logs];
        assert_eq!(check(Theft { by: Sender::Friend, ..theft(&[Rotate, Recover], junk) }), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn the_bytes_of_two_thefts() {
        for junk in [&[Junk::Saves], &[Junk::Bases]] {
            assert_eq!(check(theft(&[Rotate, Recover, Recover], junk)), Ok(()));
        }
    }

    #[test]
    #[ignore = "takes minutes"]
    fn the_logs_of_two_thefts() {
        assert_eq!(check(theft(&[Recover, Add, Recover], LOGS)), Ok(()));
    }
}

#[derive(Clone, Default)]
struct State {
    steps: Vec<String>,
    /// The replica that is checked, once it holds anything.
    replica: Option<Snapshot>,
    /// The sources that have passed theirs on, and what the replica counts.
    key: (usize, Vec<u8>),
}

struct Sources {
    theft: Theft,
    stage: Stage,
    /// A phone with a link to each sender. It only gives the terms.
    limits: Limits,
    serial: u32,
    /// By epoch and by its place among the sources: what one may hold, for each order of the junk.
    holdings: BTreeMap<(usize, usize), Vec<Vec<Run>>>,
}

impl Model for Sources {
    type State = State;
    type Key = (usize, Vec<u8>);

    fn key(&self, state: &State) -> Self::Key {
        state.key.clone()
    }

    fn visit(&mut self, state: &State) -> Result<Vec<State>, Broken> {
        let start = state.replica.clone().unwrap_or_else(|| self.waiting_replica(0).snapshot());
        let (epoch, passed) = (self.stage.open(&start).journal.epoch.number as usize, state.key.0);
        let mut next = Vec::new();
        if epoch == self.stage.last() {
            require(self.recovers(self.stage.open(&start)), RECOVERS)?;
        } else {
            let mut replica = self.stage.open(&start);
            self.stage.advance(&mut replica, epoch + 1);
            next.push(state.after("a commit".into(), passed, replica));
        }
        for junk in self.theft.junk {
            let mut replica = self.stage.open(&start);
            self.fill(&mut replica, *junk);
            next.push(state.after(format!("{junk:?}"), passed, replica));
        }
        for runs in self.holdings(epoch, passed + 1) {
            let mut replica = self.stage.open(&start);
            let sender = match self.theft.kind {
                Kind::Phones => [Sender::Guardian, Sender::Relay][passed % 2],
                Kind::Relay => Sender::Guardian,
                Kind::Twins => Sender::Twin,
            };
            if sender == Sender::Relay {
                prove(&mut replica, &runs);
            }
            require(runs.iter().all(|run| self.offer(&mut replica, run, sender)), TAKES_OVER)?;
            next.push(state.after(format!("{} runs of a source", runs.len()), passed + 1, replica));
        }
        Ok(next)
    }
}

impl Sources {
    fn new(theft: Theft) -> Self {
        let stage = Stage::new(theft.script);
        let limits = Limits { journal_bytes_max: QUOTA_BYTES, ..Limits::phone() };
        Self { theft, stage, limits, serial: 0, holdings: BTreeMap::new() }
    }

    /// The logs that the thief writes in, of all seats that it has had by `epoch`.
    fn logs(&self, epoch: usize) -> Vec<LogId> {
        let seats = 0..self.stage.epochs[epoch.min(self.stage.last() - 1)].devices_seated;
        seats.rev().map(|seat| LogId { seat, stream: 0, lane: Lane::Main }).collect()
    }

    /// A replica that waits in each of those logs, for a fact that a lost guardian alone held.
    fn waiting_replica(&self, epoch: usize) -> Replica {
        let mut replica = self.stage.replica(epoch);
        let lost = |log| Head { log, seq: u32::MAX.into(), fact: FactId([9; 32]) };
        let streams = self.logs(self.stage.last()).into_iter().cartesian_product(0..4);
        let logs = streams.map(|(log, stream)| LogId { stream, ..log });
        let heads = logs.flat_map(|log| [log, log.spare()]).map(lost).collect();
        assert_eq!(replica.hear(&self.stage.closing(4, 0, heads)), Verdict::Stored);
        replica
    }

    fn offer(&self, replica: &mut Replica, run: &Run, sender: Sender) -> bool {
        replica.journal.tally(&mut replica.rows);
        let Epoch { devices, circle, .. } = &self.stage.epochs[0];
        let of_phone = |phone| match is_source(&replica.journal, phone) {
            true => Giver::Guardian,
            false => Giver::Other,
        };
        let from = match sender {
            Sender::Device => of_phone(devices[0].seat.phone()),
            Sender::Friend => of_phone(circle.friends[0].phone()),
            Sender::Guardian => of_phone(circle.guardians[0].phone()),
            Sender::Relay => Giver::Relay,
            Sender::Twin => Giver::Twin,
        };
        let quota = match self.theft.kind {
            Kind::Phones => Quota::of_phone(&self.limits, 0),
            Kind::Twins => Quota::of_relay_in_cell(&self.limits, 0),
            Kind::Relay => Quota::of_relay(&self.limits, 0),
        };
        let terms = Admission { from, ..quota.fact_terms(&replica.journal, &replica.rows) };
        let verdict = replica.take(run, (self.theft.trap)(terms));
        assert!(
            matches!(verdict, Verdict::Stored | Verdict::Full | Verdict::Unproven),
            "{verdict:?}"
        );
        verdict == Verdict::Stored
    }

    /// Offers `junk` in ever smaller pieces until none fits, and returns what was taken.
    fn fill(&mut self, replica: &mut Replica, junk: Junk) -> Vec<Run> {
        let (epoch, mut taken) = (replica.journal.epoch.number as usize, Vec::new());
        let based = epoch.min(self.stage.last() - 1);
        let logs = self.logs(epoch);
        let pieces = match junk {
            Junk::Orphans => return self.settle_base(replica, based),
            Junk::Logs => logs.into_iter().map(|log| (log, 4)).collect(),
            Junk::Bases if based == 0 => Vec::new(),
            Junk::Bases => [2, 8].map(|part| (logs[0], QUOTA_BYTES / part - 256)).to_vec(),
            Junk::Saves => {
                let streams = logs.iter().cartesian_product(0..=SEAT_WRITERS_MAX as u32);
                let streams = streams.map(|(log, stream)| LogId { stream, ..*log });
                let saves = streams.cartesian_product([2, 8]);
                let deletes = logs.iter().map(|log| (log.spare(), 4));
                saves.chain(deletes).map(|(log, part)| (log, QUOTA_BYTES / part - 256)).collect()
            }
        };
        for (log, bytes) in pieces {
            loop {
                self.serial += 1;
                let mut body = self.serial.to_le_bytes().to_vec();
                body.resize(bytes as usize, 0);
                let tip = replica.journal.tips().into_iter().find(|tip| tip.log == log);
                let (run, _) = match junk {
                    Junk::Saves => self.stage.fact(log, tip, Vec::new(), body),
                    Junk::Bases => self.stage.base(replica, based, &[], body),
                    Junk::Logs | Junk::Orphans => self.stage.fact(log, None, Vec::new(), body),
                };
                if !self.offer(replica, &run, self.theft.by) {
                    break;
                }
                taken.push(run);
            }
        }
        taken
    }

    fn settle_base(&mut self, replica: &mut Replica, epoch: usize) -> Vec<Run> {
        if epoch == 0 || replica.journal.latest_base() > 0 {
            return Vec::new();
        }
        self.serial += 1;
        let (base, head) = self.stage.base(replica, epoch, &[], encode(&self.serial));
        if !self.offer(replica, &base, Sender::Device) {
            return Vec::new();
        }
        (0..QUORUM).for_each(|it| _ = replica.hear(&self.stage.closing(it, epoch, vec![head])));
        vec![base]
    }

    /// What source number `place` may have taken by `epoch`, having heard from no other.
    fn holdings(&mut self, epoch: usize, place: usize) -> Vec<Vec<Run>> {
        if place < self.theft.sources && !self.holdings.contains_key(&(epoch, place)) {
            let orders = self.theft.junk.iter().permutations(self.theft.junk.len());
            let holdings = orders.map(|order| {
                let (mut source, mut runs) = (self.waiting_replica(0), Vec::new());
                for (epoch, junk) in (0..=epoch).cartesian_product(order) {
                    self.stage.advance(&mut source, epoch);
                    runs.extend(self.fill(&mut source, *junk));
                }
                runs
            });
            let holdings = holdings.collect();
            self.holdings.insert((epoch, place), holdings);
        }
        self.holdings.get(&(epoch, place)).cloned().unwrap_or_default()
    }

    fn recovers(&self, mut replica: Replica) -> bool {
        let tips = replica.journal.tips();
        let (base, Head { log, .. }) =
            self.stage.base(&mut replica, self.stage.last(), &tips, Vec::new());
        let (save, _) = self.stage.fact(
            LogId { lane: Lane::Bulk, ..log },
            None,
            Vec::new(),
            vec![0; QUOTA_BYTES as usize / 8],
        );
        [base, save].iter().all(|run| {
            replica.journal.has_room_for_branch(&mut replica.rows, log.seat, Starter::Here).unwrap()
                && self.offer(&mut replica, run, Sender::Device)
        })
    }
}

/// A guardian names the ends of the logs in `runs`, and an honest relay shows what leads to those.
fn prove(Replica { journal, rows, .. }: &mut Replica, runs: &[Run]) {
    let last = |run: &Run| Head {
        log: run.log,
        seq: run.last(),
        fact: run.ids(journal.id).pop().unwrap(),
    };
    let ends = runs.iter().map(last).filter(|head| runs.iter().all(|it| it.previous != head.fact));
    journal.prove_named(rows, &ends.collect_vec()).unwrap();
    runs.iter().rev().for_each(|run| journal.take_step(rows, run).unwrap());
}

impl State {
    fn after(&self, step: String, passed: usize, mut replica: Replica) -> Self {
        let (snapshot, root) = (replica.snapshot(), &replica.journal.root);
        let seats = root.branches.iter().map(|branch| branch.tip.log.seat).sorted().collect_vec();
        let counts = encode(&(root.chain, root.bytes, root.room, &root.settled, seats));
        let steps = [&self.steps[..], &[step]].concat();
        Self { steps, replica: Some(snapshot), key: (passed, counts) }
    }
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.steps.fmt(f)
    }
}
