//! A store and a copy of its disk's blocks, which share a bucket.

use std::sync::Arc;

use kinfold_core::cluster::MemoryBucket;
use kinfold_core::limits::Limits;
use kinfold_core::memory::MemoryDisk;
use kinfold_core::*;

use super::RELAY;
use super::objects::with_photos;

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;

/// A relay with no phones, and with clocks of its own.
struct Store {
    disk: MemoryDisk,
    bucket: MemoryBucket,
    relay: RelayNode,
    now: Time,
}

impl Store {
    fn open(disk: MemoryDisk, bucket: &MemoryBucket, now: Time) -> Self {
        let relay = RelayNode::open(disk.store(), Limits::relay(), now).unwrap();
        relay.mailboxes().use_bucket(Arc::new(bucket.clone()), Keep::Always);
        let mut store = Self { disk, bucket: bucket.clone(), relay, now };
        store.pass(0);
        store
    }

    fn restart(self) -> Self {
        self.relay.close().unwrap();
        Self::open(self.disk, &self.bucket, self.now)
    }

    /// It does nothing meanwhile, and then all that is due.
    fn pass(&mut self, seconds: u64) {
        self.now = later(self.now, seconds);
        self.relay.set_time(self.now);
        (0..4).for_each(|_| self.relay.mailboxes().tend(self.now).unwrap());
        self.relay.flush().unwrap();
    }

    fn run_days(&mut self, days: u64) {
        (0..days * 4).for_each(|_| self.pass(DAY_S / 4));
    }

    /// As its look through the bucket does.
    fn find_strays(&mut self) {
        let (id, name) = *self.bucket.state().objects.keys().next().unwrap();
        self.relay.mailboxes().note_listed(id, &[name], self.now).unwrap();
        self.pass(600);
    }

    fn has_deleted(&self) -> bool {
        !self.bucket.state().deleted.is_empty()
    }
}

fn later(now: Time, seconds: u64) -> Time {
    Time { monotonic_ms: now.monotonic_ms + seconds * 1000, ..now.after_sleep(seconds) }
}

/// An original with one object, and its copy, which has forgotten the mailbox and seen its own warrant.
fn original_and_trial() -> (Store, Store) {
    let (mut world, bucket) = with_photos(1);
    let now = world.time(RELAY);
    world.peers[RELAY].relay.take().unwrap().close().unwrap();
    let [original, mut trial] =
        [(); 2].map(|()| Store::open(world.peers[RELAY].disk.snapshot().to_disk(), &bucket, now));
    trial.relay.mailboxes().forget(world.journal, now).unwrap();
    trial.pass(600);
    assert!(!trial.has_deleted(), "the copy has deleted the original's object");
    assert_eq!(bucket.state().warrants.len(), 1);
    (original, trial)
}

#[test]
fn a_copy_never_deletes_the_object_of_an_original_that_runs_once_in_six_days() {
    let (mut original, mut trial) = original_and_trial();
    for _ in 0..4 {
        trial.run_days(6);
        original.pass(6 * DAY_S);
        assert!(original.bucket.state().warrants.is_empty());
        trial.find_strays();
        assert!(trial.bucket.state().warrants.len() == 1 && !trial.has_deleted());
    }
}

/// To the copy, that original looks like one that is gone (journal/warrants.md).
#[test]
#[should_panic = "the copy has deleted it"]
fn known_issue_a_copy_spares_the_object_of_an_original_that_is_stopped_for_over_a_week() {
    let (_original, mut trial) = original_and_trial();
    trial.run_days(8);
    assert!(!trial.has_deleted(), "the copy has deleted it");
}

#[test]
fn an_object_that_no_store_needs_goes_after_a_week_with_all_trace_of_it() {
    let (_, mut trial) = original_and_trial();
    trial.run_days(3);
    trial.find_strays();
    trial.run_days(3);
    trial.pass(23 * HOUR_S);
    assert!(trial.bucket.state().warrants.len() == 1 && !trial.has_deleted());
    (0..2).for_each(|_| trial.pass(HOUR_S));
    let state = trial.bucket.state();
    assert!(state.objects.is_empty() && state.warrants.is_empty() && state.waits.is_empty());
}

#[test]
fn a_store_that_restarts_every_hour_goes_on_counting() {
    let (_, mut trial) = original_and_trial();
    for _ in 0..7 * 24 {
        assert!(!trial.has_deleted() && trial.bucket.state().waits.len() == 1);
        trial = trial.restart();
        trial.pass(HOUR_S);
    }
    assert!(trial.has_deleted());
}

#[test]
fn a_wait_counts_no_time_in_which_the_original_might_have_been_kept_from_objecting() {
    let month_s = 30 * DAY_S;
    let faults: [&dyn Fn(Store) -> Store; 6] = [
        &|it| Store { now: Time { wall_s: it.now.wall_s + month_s, ..it.now }, ..it },
        &|it| Store { now: later(it.now, month_s), ..it }.restart(),
        &|it| Store { now: later(it.now, month_s), ..it },
        &|mut it| {
            // One pause counts for a day at most in any case.
            for _ in 0..10 {
                it.bucket.state().is_down = true;
                it.run_days(3);
                it.bucket.state().is_down = false;
                it.pass(600);
            }
            it
        },
        &|mut it| {
            it.bucket.state().hides_names = true;
            it.run_days(30);
            it.bucket.state().hides_names = false;
            it
        },
        &|mut it| {
            it.run_days(6);
            let left_out = std::mem::take(&mut it.bucket.state().warrants);
            it.pass(HOUR_S);
            it.bucket.state().warrants = left_out;
            it
        },
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut trial = fault(original_and_trial().1);
        trial.pass(600);
        trial.run_days(5);
        assert!(!trial.has_deleted(), "fault {number}");
        trial.run_days(3);
        assert!(trial.has_deleted(), "fault {number}");
    }
}

#[test]
fn a_rotten_wait_starts_again() {
    let (_, mut trial) = original_and_trial();
    trial.run_days(4);
    // The last byte of the count, before the hash and its length.
    trial.bucket.state().waits.values_mut().for_each(|it| *it.iter_mut().nth_back(33).unwrap() = 9);
    trial = trial.restart();
    trial.run_days(6);
    assert!(!trial.has_deleted());
}

#[test]
fn a_store_that_has_a_note_again_withdraws_its_own_warrant() {
    let (original, mut trial) = original_and_trial();
    trial.run_days(6);
    let mut put_back = original.restart();
    put_back.run_days(8);
    assert!(put_back.bucket.state().warrants.is_empty() && !put_back.has_deleted());
}

#[test]
fn a_store_carries_out_no_warrant_for_another_stores_object() {
    let (_, trial) = original_and_trial();
    let mut other = Store { bucket: trial.bucket.of_store(1), ..trial }.restart();
    other.run_days(9);
    assert!(other.bucket.state().warrants.len() == 1 && !other.has_deleted());
}

#[test]
fn a_patrol_that_fails_is_tried_again_within_seconds_and_then_ever_more_rarely() {
    let (_, mut trial) = original_and_trial();
    let has_patrolled = |trial: &mut Store, is_failing, seconds| {
        trial.bucket.state().hides_names = is_failing;
        let before = trial.bucket.state().waits.clone();
        trial.pass(seconds);
        trial.bucket.state().waits != before
    };
    assert!(has_patrolled(&mut trial, false, DAY_S) && !has_patrolled(&mut trial, false, 5));
    assert!(!has_patrolled(&mut trial, true, DAY_S) && has_patrolled(&mut trial, false, 5));
    assert!(has_patrolled(&mut trial, false, DAY_S));
    (0..2).for_each(|_| assert!(!has_patrolled(&mut trial, true, HOUR_S)));
    assert!(!has_patrolled(&mut trial, false, 5) && has_patrolled(&mut trial, false, 600));
}
