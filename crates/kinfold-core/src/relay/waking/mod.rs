//! Which phones a relay asks its operator's push service to wake, and when.
//!
//! A mailbox only leaves a note of whom its journal waits for. Whoever calls [`Waking::take`] reads
//! the notes, and keeps each phone's budget. A push is a hint: all of this may be lost.

mod budget;
mod needs;
mod plan;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde::Serialize;

pub use self::budget::{PushBudget, Turns};
use self::plan::Plan;
use super::lock;
use crate::limits::PUSH_NOTES_MAX;
use crate::{JournalId, PeerKey, Time};

/// The phones that a relay's journals wait for, and the pushes that each has had.
pub struct Waking {
    notes: Mutex<Vec<Note>>,
    plan: Mutex<Plan>,
}

/// A wish that one phone be woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PhonePush {
    /// The phone.
    pub phone: PeerKey,
    /// The most urgent of the things that wait for it.
    pub reason: PushReason,
}

/// Why a phone should wake, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PushReason {
    /// An agreement or a recovery waits for it.
    Agreement,
    /// A save waits for this guardian's receipt.
    Receipt,
    /// This device's saves are acknowledged, and it has not heard.
    Acknowledgement,
}

/// The monotonic time of the last frame on one link.
#[derive(Clone, Default)]
pub(super) struct Heard(Arc<AtomicU64>);

enum Note {
    /// A phone has connected.
    Link(PeerKey, Heard),
    /// Since that monotonic time, the journal needs this of the phone, which has named these turns.
    Need(PeerKey, JournalId, Need, u64, Option<Turns>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Agreement,
    Receipt,
    /// Its receipt, if one of those who are asked first does not come.
    SpareReceipt,
    NoReceipt,
    Acknowledgement,
}

impl Waking {
    /// `is_restart` says that this relay may have pushed before, and has forgotten whom.
    pub fn new(budget: PushBudget, is_restart: bool, now: Time) -> Arc<Self> {
        let plan = Mutex::new(Plan::new(budget, is_restart, now));
        Arc::new(Self { notes: Mutex::default(), plan })
    }

    /// The pushes that are due, the most urgent first. `turns` are for phones that have named none.
    /// Call it several times a second, or else after each frame and at [`next_ms`](Self::next_ms).
    pub fn take(&self, turns: Turns, now: Time) -> Vec<PhonePush> {
        let notes = std::mem::take(&mut *lock(&self.notes));
        let mut plan = lock(&self.plan);
        notes.into_iter().for_each(|note| plan.read(note, now.monotonic_ms));
        plan.take(turns, now)
    }

    /// Takes back the last push to `phone`, which has surely not left. It is due again if it is still
    /// wanted.
    pub fn give_back(&self, phone: PeerKey) {
        lock(&self.plan).give_back(phone);
    }

    /// The monotonic time at which a push may next be due.
    pub fn next_ms(&self) -> Option<u64> {
        lock(&self.plan).next_ms()
    }

    /// How many phones it keeps track of.
    pub fn phones(&self) -> usize {
        lock(&self.plan).phones()
    }

    /// The link of `phone` must keep what this returns up to date.
    pub(super) fn note_link(&self, phone: PeerKey, now_ms: u64) -> Heard {
        let heard = Heard(Arc::new(now_ms.into()));
        self.note([Note::Link(phone, heard.clone())]);
        heard
    }

    fn note(&self, new: impl IntoIterator<Item = Note>) {
        let mut notes = lock(&self.notes);
        if notes.len() < PUSH_NOTES_MAX {
            notes.extend(new);
        }
    }
}

impl Heard {
    pub fn set(&self, now_ms: u64) {
        self.0.store(now_ms, Relaxed);
    }

    fn ms(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn has_link(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
