//! The protocol between the three relays of a cell. docs/protocol/cells.md has its rules.
//!
//! | File | Job |
//! | --- | --- |
//! | `rounds.rs` | This relay's rounds, and the stakes that wait for them |
//! | `patience.rs` | How long phones wait for those |
//! | `offers.rs` | Its part in a twin's rounds |
//! | `loans.rs` | Showing a twin's offer with no round of its own |
//! | `bridging.rs` | Passing on an offer that the third may have missed |
//! | `pulls.rs`, `gifts.rs` | The two sides of a comparison: taking what a twin holds, and giving it |
//! | `spells.rs` | For how long each of the three has been in reach |
//! | `certainty.rs`, `fills.rs` | Whether a disk has all that it has confirmed, and the guardians' word if it may not |
//! | `milestones.rs` | Noticing disks that have gone back, and a machine that has taken this one's place |
//! | `new_disks.rs` | How a disk stops being new if a twin restarts before it is filled |
//! | `write_offs.rs` | The gaps of whole partitions, which that leaves |
//! | `catching_up.rs`, `spans.rs` | Finding the mailboxes that differ from a twin's, by sums of digests |
//! | `link.rs`, `wire.rs`, `reach.rs`, `pace.rs` | One connection, what crosses it, and which twins are in reach and in time |
//! | `inflow.rs` | Sharing a twin's messages among threads, by mailbox |
//! | `unshared.rs` | Leaving room for the uploads that twins have taken, and have yet to pass on |
//! | `layouts.rs`, `moves.rs` | Taking a new layout, and the partitions that it brings from another cell |
//! | `objects.rs` | Whose objects a relay may condemn, and asking twins for the bodies of a lost one |
//! | `bypasses.rs` | Asking the guardians at all sites for the bypasses that a phone wants at one |
//! | `backups/` | Taking mailboxes out for the operator, and merging them in |
//! | `standing.rs` | What any thread may read of the state without its lock |
//! | `figures.rs` | What an operator sees |
//!
//! No call waits for a twin. A mailbox's lock is always taken before that of the [`State`].

pub mod backups;
mod bridging;
mod bypasses;
mod catching_up;
mod certainty;
mod figures;
mod fills;
mod gifts;
mod inflow;
#[cfg(feature = "puppets")]
mod later;
mod layouts;
mod link;
mod loans;
mod memory;
mod milestones;
mod moves;
mod new_disks;
mod objects;
mod offers;
mod pace;
mod patience;
mod pulls;
mod reach;
mod rounds;
mod spans;
mod spells;
mod standing;
#[cfg(test)]
mod tests;
mod unshared;
mod wire;
mod write_offs;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, RwLock};

use serde::{Deserialize, Serialize};

pub use self::certainty::Certainty;
pub(super) use self::certainty::Passed;
pub use self::figures::{CellCounts, CellFigures, TwinFigures};
pub(super) use self::fills::{Counted, Filler};
#[cfg(feature = "puppets")]
pub use self::later::with_new_goods;
pub use self::link::{TwinEnd, TwinLink};
pub(super) use self::loans::Terms;
pub use self::moves::Arrival;
use self::moves::Peer;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use self::objects::messages_about_objects;
use self::wire::TwinMessage;
pub(super) use self::wire::{Goods, Lacks};
use super::alone::Alone;
use super::stake::Tick;
use super::{CELL_WAIT_MS, Cell, Mailboxes, TEND_MS, lock};
use crate::layout::{Layout, Site};
use crate::wire::Digest;
use crate::{JournalId, Result, Time};

/// What one connection between two relays of cells is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TwinLane {
    /// Rounds and small comparisons.
    Rounds,
    /// Chunks and catching up, which must not delay those.
    Bulk,
    /// In place of both, to a relay of the other cell of a move. It works as the bulk lane does.
    Move,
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
    /// It changes only under the lock of the [`State`], and only in its layout.
    membership: RwLock<Membership>,
    pub depot: Alone,
    pub write_offs: write_offs::WriteOffs,
    state: Mutex<State>,
    published: standing::Published,
    next_round: rounds::Next,
    /// Held by the thread that writes the disk's note.
    saving_note: Mutex<()>,
    has_changed: AtomicBool,
    /// Whether its disk was exempted in this run, as the first of a new cell.
    is_first_start: AtomicBool,
    /// When its phones are to go elsewhere, unless a twin speaks first.
    cut_off_ms: AtomicU64,
    /// How often it has come back from that.
    returns: AtomicU64,
    /// Whether each twin in reach has said that it is short of room.
    are_others_short: AtomicBool,
    /// Whether it and a twin in reach were sure at the last review.
    was_in_sure_pair: AtomicBool,
}

#[derive(Default)]
struct State {
    twins: BTreeMap<Site, Twin>,
    rounds: rounds::Rounds,
    unshared: unshared::Unshared,
    moves: moves::Moves,
    /// Whether the disk may have mailboxes that the layout gives to other cells.
    may_have_foreign: bool,
    disk: certainty::Disk,
    /// The generations of the disks that it has met in this run, the latest last.
    met: Vec<u64>,
    saved_note: Option<certainty::Note>,
    heard: milestones::Heard,
    /// When it last had to do as if it had just started, and the last such time for which its phones' links have ended.
    restarted_at: Tick,
    evicted_at: Tick,
    /// When it last worked under a layout that awaited an import. While it does, that lies ahead of all ticks.
    awaited_at: Tick,
    /// Whether its disk was full at the last review.
    is_full: bool,
    counts: CellCounts,
    /// The latest time that any caller has brought. One that has waited for the disk brings an old one.
    now_ms: u64,
    /// The last number given to a tour, or to a pass of a pull.
    numbered: u64,
}

/// What this relay has under way with one twin.
#[derive(Default)]
struct Twin {
    links: BTreeMap<TwinLane, link::Outbox>,
    /// That of its disk, as of its last greeting.
    generation: Option<u64>,
    /// That of its program, as of its last link in this run.
    revision: Option<super::Revision>,
    pulls: BTreeMap<JournalId, pulls::Pull>,
    /// What it may be told after this relay's next commit, and after the one that runs.
    unsynced: Vec<offers::Reply>,
    syncing: Vec<offers::Reply>,
    /// The last round that it was sent, and the last to which it has replied.
    offered: u64,
    replied: u64,
    /// Since when it has had no link, or has owed a reply and said nothing.
    silent_ms: Option<u64>,
    /// Whether that has lasted for [`CELL_WAIT_MS`].
    is_out: bool,
    hangs: reach::Hangs,
    spells: spells::Spells,
    pace: pace::Pace,
    unspread: bridging::Unspread,
    /// When its greeting came on the lane of rounds.
    met_at: Tick,
    /// What it has last said of itself on that link, and what it has been told.
    report: wire::Report,
    told: Option<wire::Report>,
    catching_up: catching_up::CatchingUp,
    levelling: new_disks::Levelling,
    fills: BTreeMap<JournalId, fills::Fill>,
}

impl TwinLane {
    /// Both that two twins have.
    pub const ALL: [Self; 2] = [Self::Rounds, Self::Bulk];
}

impl Twins {
    pub fn new(membership: Membership, depot: Alone) -> Self {
        let twins = membership.site.others().map(|site| (site, Twin::default())).into();
        let saved_note = certainty::Note::load(&depot);
        let write_offs = write_offs::WriteOffs::default();
        // A disk that may hide a write-off counts as new.
        let has_all = write_offs.load(&depot).is_ok();
        let disk = certainty::Disk::new(saved_note.as_ref().filter(|_| has_all));
        let mut state = State { twins, disk, saved_note, ..State::default() };
        state.moves.arrived = state.saved_arrival();
        state.enter(&membership);
        let (next_round, published) = (state.rounds.next.clone(), Default::default());
        let (membership, state) = (RwLock::new(membership), Mutex::new(state));
        let (saving_note, has_changed, cut_off_ms) =
            (Mutex::new(()), false.into(), u64::MAX.into());
        let (returns, are_others_short, was_in_sure_pair, is_first_start) = Default::default();
        let twins = Self {
            membership,
            depot,
            write_offs,
            state,
            published,
            next_round,
            saving_note,
            has_changed,
            cut_off_ms,
            returns,
            are_others_short,
            was_in_sure_pair,
            is_first_start,
        };
        // That publishes the first standing.
        drop(twins.state());
        twins
    }

    /// Whether its phones are better off with another relay.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.cut_off_ms.load(Relaxed) <= now.monotonic_ms
    }

    /// Whether that is for another reason than their silence.
    pub fn stands_aside(&self) -> bool {
        self.cut_off_ms.load(Relaxed) == 0
    }

    /// Whether no twin in reach has room for more from phones.
    pub fn are_others_short(&self) -> bool {
        self.are_others_short.load(Relaxed)
    }

    /// Says that the digest of a mailbox has changed in the depot's index.
    pub fn note_change(&self) {
        self.has_changed.store(true, Relaxed);
    }
}

impl State {
    /// Its twins, and the relays of the other cell of a move.
    fn peers(&mut self) -> impl Iterator<Item = &mut Twin> {
        self.twins.values_mut().chain(self.moves.others.values_mut())
    }

    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }
}

impl Twin {
    fn send(&mut self, lane: TwinLane, message: &TwinMessage) {
        self.send_encoded(lane, &crate::ids::encode(message));
    }

    /// Drops all that rests on what this relay has held of one mailbox.
    fn forget_mailbox(&mut self, id: JournalId) {
        self.pulls.remove(&id);
        self.fills.remove(&id);
        self.catching_up.tour.iter_mut().for_each(|tour| tour.pull_again(id));
        for replies in [&mut self.unsynced, &mut self.syncing] {
            replies.retain(|reply| reply.id() != id);
        }
    }
}

impl Mailboxes {
    /// What the layout says of this relay, if it is one of a cell.
    pub fn membership(&self) -> Option<Membership> {
        self.twins.as_ref().map(Twins::membership)
    }

    /// The digest of a mailbox's last commit, if the depot knows it.
    pub(super) fn indexed_digest(&self, id: JournalId) -> Option<Digest> {
        let mut digest = None;
        self.twins.as_ref()?.depot.list(id..=id, &mut |it| digest = it.digest).ok()?;
        digest
    }

    /// Does all that only time brings about.
    pub(super) fn tend_twins(&self, now: Time) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        self.notice_resumption(twins, now);
        let mut state = self.reviewed_state(twins);
        self.look_round(twins, &mut state, now);
        for twin in state.peers() {
            for lane in TwinLane::ALL {
                if twin.give_up_ms(lane).is_some_and(|at_ms| at_ms <= now.monotonic_ms) {
                    twin.end_link(lane, TwinEnd::Silent);
                }
            }
        }
        state.moves.resume_copy(|| self.room_bytes());
        state.begin_due_tours(now);
        state.review_loans(self);
        state.bridge_overdue(self, now);
        let untold = state.give_up_rounds(now);
        state.offer_unshared_again(now).then(|| self.urge_round());
        let restarted_at = state.restarted_at;
        drop(state);
        // The news of the rounds that it has failed is lost.
        if std::mem::replace(&mut twins.state().evicted_at, restarted_at) != restarted_at {
            lock(&self.visits).inboxes.values().for_each(|inbox| inbox.evict());
        }
        for id in untold {
            self.locked(id, |mailbox| mailbox.have_all_compare());
        }
        self.write_off(twins, now)?;
        self.store_write_offs(now)?;
        self.share_admissions(now)?;
        self.drop_foreign(twins, now)?;
        self.scrub(twins, now)?;
        self.refill_damaged(twins, now)
    }

    /// When [`tend_twins`](Self::tend_twins) next has anything to do. A real relay is tended all the time.
    pub(super) fn twins_due_ms(&self, now: Time) -> Option<u64> {
        let twins = self.twins.as_ref()?;
        let mut state = self.reviewed_state(twins);
        self.look_round(twins, &mut state, now);
        let is_linked = state.twins.values().any(|twin| twin.is_greeted(TwinLane::Rounds));
        let has_chores = self.is_disk_note_stale(twins, &state)
            || state.evicted_at != state.restarted_at
            || state.write_off().is_some()
            || (state.disk.certainty == Certainty::Sure && self.passes.unshared() > 0)
            || state.may_have_foreign
            || (is_linked && !state.disk.damaged.is_empty());
        let of_twins = state.twins.values().flat_map(|twin| {
            let out_ms = twin.silent_ms.filter(|_| !twin.is_out).map(|it| it + CELL_WAIT_MS);
            let [rounds_ms, bulk_ms] = TwinLane::ALL.map(|lane| twin.give_up_ms(lane));
            [
                out_ms,
                rounds_ms,
                bulk_ms,
                twin.unspread.due_ms(),
                twin.tour_due_ms(state.disk.certainty).filter(|_| !state.is_full),
            ]
        });
        let chores_ms = has_chores.then_some(now.monotonic_ms + TEND_MS);
        let of_others = state.moves.others.values().map(|it| it.give_up_ms(TwinLane::Bulk));
        let copy_ms = state.copy_due_ms();
        of_twins
            .chain(of_others)
            .chain([chores_ms, copy_ms, state.give_up_ms(), state.rounds.loans.due_ms()])
            .flatten()
            .min()
    }

    /// Takes note of what has happened since the last call, and needs no haste.
    fn look_round(&self, twins: &Twins, state: &mut State, now: Time) {
        let has_changed = twins.has_changed.swap(false, Relaxed);
        for twin in state.peers() {
            twin.catching_up.has_changed |= has_changed;
            twin.time_bulk_lane(now);
        }
        self.review_twins(twins, state, now);
    }
}
