//! What every part of a phone shares: its store, vault, steady time and outbox. It calls no other part.

pub(super) mod binding;
pub(super) mod calm;
pub(super) mod heard;
pub(super) mod journal_home;
pub(super) mod mailboxes;
pub(super) mod patience;
pub(super) mod record;
pub(super) mod seal_keys;
mod second_copy;
pub(super) mod shares;
pub(super) mod stance_holders;
pub(super) mod standing;
pub(super) mod stretches;
pub(super) mod timers;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::binding::OpenVault;
use self::heard::Want;
use self::standing::Repair;
use self::timers::{Timer, Timers};
use super::upkeep;
use crate::crypto::Rng;
use crate::rows::Rows;
use crate::sync::Quota;
use crate::{Config, Counters, Event, JournalId, Output, Time};

/// The store, the vault, the clocks and what waits to leave.
pub(super) struct Env {
    pub config: Config,
    pub now: Time,
    pub rng: Rng,
    pub rows: Rows,
    pub totals: Totals,
    pub vault: OpenVault,
    pub timers: Timers,
    pub upkeep: upkeep::Upkeep,
    /// Journals in which this phone may have something to do.
    pub due: BTreeSet<JournalId>,
    /// Whether the index has facts of other devices that wait for a commit.
    pub index_unsynced: bool,
    /// The journals in which this device's objections stand against a compaction or a deletion.
    pub objecting: BTreeSet<JournalId>,
    /// The seat whose recovery was whole when this device last looked.
    pub whole_seat: Option<crate::SeatKey>,
    pub events: Vec<Event>,
    /// Each [`Event::Held`] that waits for a commit.
    pub held: Vec<Event>,
    /// What the roles have asked of the network, for each journal.
    pub wants: BTreeMap<JournalId, Vec<Want>>,
    pub outputs: Vec<Output>,
    pub counters: Counters,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Totals {
    /// The last prefix given to a journal.
    pub numbers: u64,
    pub bytes: u64,
    pub scrubbed_s: u64,
    pub scrub_from: Vec<u8>,
    /// The store's files may still have bytes of facts that are gone.
    pub is_untidy: bool,
    pub repairs: Vec<Repair>,
}

impl Env {
    pub fn quota(&self) -> Quota<'_> {
        Quota::of_phone(&self.config.limits, self.totals.bytes)
    }

    pub fn arm(&mut self, timer: Timer, after_ms: u64) {
        self.timers.arm(timer, self.now.monotonic_ms.saturating_add(after_ms));
    }

    pub fn emit(&mut self, event: Event) {
        if self.events.last() != Some(&event) {
            self.events.push(event);
        }
    }
}

impl Env {
    /// Steady time. The difference between two readings is never more than really passed.
    pub fn steady_s(&self) -> u64 {
        self.vault.clock().steady_s()
    }

    /// The steady time at which a wait of `wait_s` that starts now is over.
    pub fn end_of_wait(&self, wait_s: u64) -> u64 {
        // Also on a whole second, since the reading itself was rounded down.
        (self.steady_s() + 1).saturating_add(wait_s)
    }

    /// What the wall clock says at the steady time `at_s`, for showing to a person.
    pub fn wall_of(&self, at_s: u64) -> u64 {
        self.now.wall_s.saturating_add(at_s).saturating_sub(self.steady_s())
    }
}

impl Totals {
    pub fn allocate(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}
