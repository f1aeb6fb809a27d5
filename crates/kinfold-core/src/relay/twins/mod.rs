//! The protocol between the three relays of a cell. docs/protocol/cells.md has its rules.
//!
//! | File | Job |
//! | --- | --- |
//! | `rounds.rs` | This relay's rounds, and the stakes that wait for them |
//! | `offers.rs` | Its part in a twin's rounds |
//! | `pulls.rs`, `gifts.rs` | The two sides of a comparison: taking what a twin holds, and giving it |
//! | `spells.rs` | For how long each of the three has been in reach |
//! | `link.rs`, `wire.rs` | One connection, and what crosses it |
//!
//! No call waits for a twin. A mailbox's lock is always taken before that of the [`State`].

mod gifts;
mod link;
mod offers;
mod pulls;
mod rounds;
mod spells;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

pub use self::link::{TwinEnd, TwinLink};
pub(super) use self::wire::Goods;
use self::wire::TwinMessage;
use super::{CELL_WAIT_MS, Cell, Mailboxes, lock};
use crate::layout::{Layout, Site};
use crate::{JournalId, Time};

/// A link whose twin has owed a reply for this long ends, so that it is dialled again.
const SILENT_MS_MAX: u64 = 10_000;

/// Two twins have one connection for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TwinLane {
    /// Rounds and small comparisons.
    Rounds,
    /// Chunks and catching up, which must not delay those.
    Bulk,
}

/// One relay's place in a cell.
#[derive(Clone, Debug)]
pub struct Membership {
    /// Twins work together only under the same.
    pub layout: Arc<Layout>,
    /// Its own.
    pub cell: Cell,
    /// Its own.
    pub site: Site,
}

pub(super) struct Twins {
    membership: Membership,
    state: Mutex<State>,
    /// When it will have reached no twin for too long, unless one speaks first.
    cut_off_ms: AtomicU64,
    /// How often it has come back from that.
    returns: AtomicU64,
}

struct State {
    twins: BTreeMap<Site, Twin>,
    rounds: rounds::Rounds,
    /// The last number given to a pass of a pull.
    numbered: u64,
}

/// What this relay has under way with one twin.
#[derive(Default)]
struct Twin {
    links: BTreeMap<TwinLane, link::Outbox>,
    pulls: BTreeMap<JournalId, pulls::Pull>,
    /// What it may be told after this relay's next commit, and after the one that runs.
    unsynced: Vec<wire::Holds>,
    syncing: Vec<wire::Holds>,
    /// The last round that it was sent, and the last to which it has replied.
    offered: u64,
    replied: u64,
    /// Since when it has had no link, or has owed a reply and said nothing.
    silent_ms: Option<u64>,
    spells: spells::Spells,
}

impl TwinLane {
    /// Both.
    pub const ALL: [Self; 2] = [Self::Rounds, Self::Bulk];
}

impl Twins {
    pub fn new(membership: Membership) -> Self {
        let sites = Site::ALL.into_iter().filter(|site| *site != membership.site);
        let twins = sites.map(|site| (site, Twin::default())).collect();
        let state = Mutex::new(State { twins, rounds: Default::default(), numbered: 0 });
        Self { membership, state, cut_off_ms: u64::MAX.into(), returns: 0.into() }
    }

    /// Whether it has reached no twin for [`CELL_WAIT_MS`].
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.cut_off_ms.load(Relaxed) <= now.monotonic_ms
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// Call it after a twin has spoken, or has been given something to reply to.
    fn review_silence(&self, state: &mut State, now: Time) {
        let mut cut_off_ms = 0;
        for twin in state.twins.values_mut() {
            let is_awaited = twin.replied < twin.offered || !twin.is_greeted(TwinLane::Rounds);
            twin.silent_ms = is_awaited.then(|| twin.silent_ms.unwrap_or(now.monotonic_ms));
            cut_off_ms = cut_off_ms.max(twin.silent_ms.map_or(u64::MAX, |it| it + CELL_WAIT_MS));
        }
        if self.is_cut_off(now) && now.monotonic_ms < cut_off_ms {
            self.returns.fetch_add(1, Relaxed);
        }
        self.cut_off_ms.store(cut_off_ms, Relaxed);
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }
}

impl Twin {
    fn send(&mut self, lane: TwinLane, message: &TwinMessage) {
        self.send_encoded(lane, &crate::ids::encode(message));
    }
}

impl Mailboxes {
    /// What the layout says of this relay, if it is one of a cell.
    pub fn membership(&self) -> Option<&Membership> {
        self.twins.as_ref().map(|twins| &twins.membership)
    }

    /// Gives up on silent links and on rounds that no twin has ended.
    pub(super) fn tend_twins(&self, now: Time) {
        let Some(twins) = &self.twins else { return };
        let (mut state, is_full) = (twins.state(), self.is_disk_full());
        for twin in state.twins.values_mut() {
            let is_overdue = |lane, twin: &Twin| {
                let silent_ms = twin.links.get(&lane)?.opened_ms.max(twin.silent_ms?);
                Some(lane == TwinLane::Rounds && silent_ms + SILENT_MS_MAX <= now.monotonic_ms)
            };
            for lane in TwinLane::ALL {
                if is_full {
                    twin.end_link(lane, TwinEnd::DiskFull);
                } else if is_overdue(lane, twin) == Some(true) {
                    twin.end_link(lane, TwinEnd::Silent);
                }
            }
        }
        twins.review_silence(&mut state, now);
        let untold = state.rounds.give_up(now);
        drop(state);
        for id in untold {
            self.locked(id, |mailbox| mailbox.have_all_compare());
        }
    }

    /// When [`tend_twins`](Self::tend_twins) next has anything to do. A real relay is tended all the time.
    pub(super) fn twins_due_ms(&self, now: Time) -> Option<u64> {
        let twins = self.twins.as_ref()?;
        let mut state = twins.state();
        twins.review_silence(&mut state, now);
        let linked = state.twins.values().filter(|it| it.links.contains_key(&TwinLane::Rounds));
        let silent_ms = linked.filter_map(|twin| Some(twin.silent_ms? + SILENT_MS_MAX));
        let cut_off_ms = twins.cut_off_ms.load(Relaxed);
        let cut_off_ms =
            (now.monotonic_ms + 1..u64::MAX).contains(&cut_off_ms).then_some(cut_off_ms);
        silent_ms.chain(cut_off_ms).chain(state.rounds.give_up_ms()).min()
    }
}
