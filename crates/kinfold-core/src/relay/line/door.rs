//! In a cell, the line begins at a door: a relay lets in only as many questions as its rounds will end in time.
//!
//! A round is work for all three relays, and is wasted once its phone has heard `busy`. So the rest are refused before
//! it. The measure is how many have lately passed, which takes in the disks, the network and the twins.
//! An idle relay has no such measure, and guesses high. A round that fails shows that the guess was wrong.
//! One that is only slow does not, since a slow disk takes no longer for more.

use std::sync::{Arc, Mutex};

use crate::limits::{DOOR_QUESTIONS_IDLE, DOOR_QUESTIONS_MAX, DOOR_QUESTIONS_MIN};
use crate::relay::{CELL_WAIT_MS, lock};

/// The door remembers this many beats, which make half of the time for which a phone waits for a round.
const BEATS: usize = 8;
const BEAT_MS: u64 = CELL_WAIT_MS / 2 / BEATS as u64;

#[derive(Default)]
pub(in crate::relay) struct Door(Mutex<Count>);

#[derive(Default)]
struct Count {
    waiting: usize,
    /// How many have passed in each of the last beats, the latest first, and the number of that one.
    passed: [usize; BEATS],
    beat: u64,
    /// When a question was last found to be late.
    late_ms: Option<u64>,
}

/// What comes to the door. Each may come in until so many quarters of the room are taken.
#[derive(Clone, Copy)]
pub(in crate::relay) enum Errand {
    /// To begin a wake with many journals.
    Survey = 2,
    /// To go on with one, or to ask about a journal or two.
    Question = 3,
    /// The same with a save, a vote or a receipt.
    Goods = 4,
}

/// Counts one question as waiting, until it is dropped.
pub(in crate::relay) struct Entry(Arc<Door>);

impl Door {
    pub fn threshold(&self, now_ms: u64) -> Threshold {
        let mut count = lock(&self.0);
        let passed = count.passed_until(now_ms).iter().sum::<usize>();
        Threshold(4 * count.waiting / passed.clamp(count.guess(now_ms), DOOR_QUESTIONS_MAX))
    }

    pub fn enter(self: &Arc<Self>) -> Entry {
        lock(&self.0).waiting += 1;
        Entry(self.clone())
    }
}

/// How many quarters of the room were taken when a frame came. It holds for all of that, so nobody gets half a wake.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Threshold(usize);

impl Threshold {
    pub fn admits(self, errand: Errand) -> bool {
        self.0 < errand as usize
    }
}

impl Entry {
    /// Says that its round has not ended in time.
    pub fn note_late(&self, now_ms: u64) {
        lock(&self.0.0).late_ms = Some(now_ms);
    }

    /// Says that its round has ended in time.
    pub fn pass(self, now_ms: u64) {
        lock(&self.0.0).passed_until(now_ms)[0] += 1;
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        lock(&self.0.0).waiting -= 1;
    }
}

impl Count {
    /// How many may wait, however few have passed. It doubles only once the last to come in would have been found late.
    fn guess(&self, now_ms: u64) -> usize {
        let calm_ms = self.late_ms.map_or(u64::MAX, |at_ms| now_ms.saturating_sub(at_ms));
        let doublings = (calm_ms / CELL_WAIT_MS).min(DOOR_QUESTIONS_IDLE.ilog2().into());
        (DOOR_QUESTIONS_MIN << doublings).min(DOOR_QUESTIONS_IDLE)
    }

    fn passed_until(&mut self, now_ms: u64) -> &mut [usize; BEATS] {
        let gone = (now_ms / BEAT_MS).saturating_sub(self.beat);
        self.beat += gone;
        let gone = gone.min(BEATS as u64) as usize;
        self.passed.rotate_right(gone);
        self.passed[..gone].fill(0);
        &mut self.passed
    }
}
