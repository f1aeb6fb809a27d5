//! A relay's part in a move of partitions between two cells.
//!
//! Each relay of the new cell tours the former cell's disks as it does its twins'. Before the handover that only saves
//! time. After it, no former relay confirms anything, and any two sure ones have all that was confirmed between them.
//!
//! Until the handover nothing rests on a copy, so it stops while the relay has no more room.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Certainty, Membership, Site, State, Twin, TwinLane, TwinLink};
use crate::layout::{Custody, Move, Partition, Stage};
use crate::relay::{CELL_WAIT_MS, Mailboxes};
use crate::{JournalId, Time};

/// A copy is good enough for the handover once a tour has been this quick, or after this many.
const QUICK_MS: u64 = 1_000;
const TOURS_MAX: u32 = 5;
/// The pause before a tour that keeps a good copy fresh, and the first after a tour that has failed.
const REFRESH_MS: u64 = 60_000;
const RETRY_MS: u64 = 100;

/// How far a relay of a move's new cell has come, under its present layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    /// It has no link to the former relays that it needs. It makes none to those of an earlier revision.
    Unlinked,
    /// It is catching up with them.
    Copying {
        /// Those that still differ.
        partitions_left: u64,
        /// Those that it has pulled in this tour.
        mailboxes_pulled: u64,
    },
    /// The copy would take it past `total_bytes_max` or fill its disk, so it has stopped.
    Full,
    /// It lacks little of what the former cell has.
    Copied,
    /// It has synced all that the former cell has confirmed, and serves the partitions.
    Arrived,
}

/// The relay at the far end of a link.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Peer {
    Twin(Site),
    /// One of the other cell of a move.
    Other(Site),
}

#[derive(Default)]
pub(super) struct Moves {
    /// For each partition.
    custody: Vec<Custody>,
    pub others: BTreeMap<Site, Twin>,
    /// Unless this is no relay of a move's new cell.
    coming: Option<Coming>,
    /// The number of the last move whose partitions have arrived on this disk.
    pub arrived: Option<u64>,
}

struct Coming {
    moving: Move,
    site: Site,
    /// The former relays that have greeted it, and so have synced this layout.
    met: BTreeSet<Site>,
    /// The tours that have brought all that their source had, and those that have not since.
    good_tours: u32,
    failed_tours: u32,
    /// When the last tour began, and when it took this layout.
    began_ms: u64,
    since_ms: Option<u64>,
    /// The room for want of which it has stopped copying.
    lacked_bytes: Option<u64>,
}

impl fmt::Display for Arrival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unlinked => {
                write!(
                    f,
                    "needs two former relays that it reaches and that run its release, one of them in its own site"
                )
            }
            Self::Copying { partitions_left, mailboxes_pulled } => {
                write!(
                    f,
                    "is copying (partitions left {partitions_left}, mailboxes taken {mailboxes_pulled})"
                )
            }
            Self::Full => write!(f, "has no room for a copy"),
            Self::Copied => write!(f, "has a copy"),
            Self::Arrived => write!(f, "serves the partitions"),
        }
    }
}

impl Moves {
    pub fn enter(&mut self, Membership { layout, cell, site }: &Membership) {
        self.custody = Partition::all().map(|it| layout.custody(*cell, it)).collect();
        let sites = Site::ALL.into_iter().filter(|_| layout.partner_of(*cell).is_some());
        self.others = sites.map(|site| (site, Twin::default())).collect();
        self.coming = layout.moving().filter(|it| it.to == *cell).map(|moving| {
            let (met, good_tours, failed_tours, began_ms, since_ms, lacked_bytes) =
                Default::default();
            Coming {
                moving: moving.clone(),
                site: *site,
                met,
                good_tours,
                failed_tours,
                began_ms,
                since_ms,
                lacked_bytes,
            }
        });
    }

    /// The certainty that both relays of a pair need to end a round of mailbox `id`, unless this one may end none.
    pub fn needed_certainty(&self, id: JournalId) -> Option<Certainty> {
        match self.custody[Partition::of(&id.0).index()] {
            Custody::Held => Some(Certainty::Damaged),
            // A relay whose disk was put back has forgotten the handover, and is not sure.
            Custody::Former(Stage::Leaving) => Some(Certainty::Sure),
            Custody::New(Stage::HandedOver) if !self.is_awaited() => Some(Certainty::Damaged),
            _ => None,
        }
    }

    /// Whether twins catch up with each other in it. A copy comes from the former cell alone.
    pub fn is_shared_by_twins(&self, partition: Partition) -> bool {
        !matches!(
            self.custody[partition.index()],
            Custody::Foreign | Custody::New(Stage::Copying | Stage::Leaving)
        )
    }

    /// Whether a tour of that relay's disk covers `partition`.
    pub fn tours(&self, peer: Peer, partition: Partition) -> bool {
        match peer {
            Peer::Twin(_) => self.is_shared_by_twins(partition),
            Peer::Other(_) => matches!(self.custody[partition.index()], Custody::New(_)),
        }
    }

    pub fn foreign(&self) -> impl Iterator<Item = Partition> {
        Partition::all().filter(|it| self.custody[it.index()] == Custody::Foreign)
    }

    /// Takes back what it has copied, if that covers mailbox `id`, or in any case without one.
    pub fn note_loss(&mut self, id: Option<JournalId>) {
        let covers = |it: &&mut Coming| id.is_none_or(|id| it.moving.has(Partition::of(&id.0)));
        if let Some(coming) = self.coming.as_mut().filter(covers) {
            (self.arrived, coming.good_tours) = (None, 0);
            self.others.values_mut().for_each(|other| other.catching_up = Default::default());
        }
    }

    /// Stops copying until the relay has any room.
    pub fn give_up_copy(&mut self) {
        self.await_room(1);
    }

    /// Goes on with a copy that has stopped, if the relay has the room for it now.
    pub fn resume_copy(&mut self, room_bytes: impl Fn() -> u64) {
        if let Some(coming) = &mut self.coming {
            coming.lacked_bytes.take_if(|lacked| *lacked <= room_bytes());
        }
    }

    /// Stops copying until the relay has room for so many `bytes`, and says whether it may.
    fn await_room(&mut self, bytes: u64) -> bool {
        let coming = self.coming.as_mut().filter(|it| it.moving.stage != Stage::HandedOver);
        let Some(coming) = coming else { return false };
        (coming.lacked_bytes, coming.good_tours) = (coming.lacked_bytes.max(Some(bytes)), 0);
        for other in self.others.values_mut() {
            (other.catching_up, other.pulls) = Default::default();
        }
        true
    }

    pub fn note_met(&mut self, site: Site) {
        self.coming.iter_mut().for_each(|it| _ = it.met.insert(site));
    }

    /// Whether partitions have been handed over to this relay, and have yet to arrive.
    pub fn is_awaited(&self) -> bool {
        let moving = self.coming.as_ref().map(|it| &it.moving);
        moving.is_some_and(|it| it.stage == Stage::HandedOver && self.arrived != Some(it.number))
    }

    /// Whether that has lasted for so long that its phones are better off with a twin that has them.
    pub fn is_overdue(&mut self, now: Time) -> bool {
        let since_ms = self.coming.as_mut().map(|it| *it.since_ms.get_or_insert(now.monotonic_ms));
        self.is_awaited() && since_ms.is_some_and(|it| it + CELL_WAIT_MS <= now.monotonic_ms)
    }

    /// The former relays that it may begin to tour.
    fn sources(&self) -> impl Iterator<Item = Site> {
        let is_source = |site: Site, other: &Twin| match &self.coming {
            // Until two have synced the handover, a pair may still confirm what a tour has missed.
            Some(it) if it.moving.stage == Stage::HandedOver => {
                self.is_awaited() && it.met.len() >= 2 && !other.catching_up.is_done
            }
            Some(it) => site == it.site && it.lacked_bytes.is_none(),
            None => false,
        };
        let is_free = |it: &Twin| it.is_greeted(TwinLane::Bulk) && it.catching_up.tour.is_none();
        self.others
            .iter()
            .filter(move |(at, it)| is_free(it) && is_source(**at, it))
            .map(|it| *it.0)
    }

    /// `saved` is what the disk's note has of [`arrived`](Self::arrived).
    pub fn arrival(&self, saved: Option<u64>) -> Option<Arrival> {
        let coming = self.coming.as_ref()?;
        let tours = self.others.values().filter_map(|it| it.catching_up.tour.as_ref());
        let partitions_left =
            tours.clone().map(|it| it.partitions_left() as u64).max().unwrap_or(0);
        let mailboxes_pulled = tours.map(|it| it.pulled).sum();
        let is_linked = |site: &Site| self.others[site].is_greeted(TwinLane::Bulk);
        Some(match coming.moving.stage {
            _ if coming.lacked_bytes.is_some() => Arrival::Full,
            Stage::HandedOver if !self.is_awaited() && saved == self.arrived => Arrival::Arrived,
            // The copy needs one former relay, but the handover must not begin unless it can end.
            _ if self.others.keys().filter(|it| is_linked(it)).count() < 2 => Arrival::Unlinked,
            Stage::Copying | Stage::Leaving if !is_linked(&coming.site) => Arrival::Unlinked,
            Stage::Copying | Stage::Leaving if coming.good_tours >= TOURS_MAX => Arrival::Copied,
            _ => Arrival::Copying { partitions_left, mailboxes_pulled },
        })
    }
}

impl State {
    pub(super) fn peer(&mut self, peer: Peer) -> Option<&mut Twin> {
        match peer {
            Peer::Twin(site) => self.twins.get_mut(&site),
            Peer::Other(site) => self.moves.others.get_mut(&site),
        }
    }

    /// When a tour of the former cell is next due. A new disk waits, since it may yet open a gap in all that it holds.
    pub(super) fn copy_due_ms(&self) -> Option<u64> {
        let due = self.moves.sources().map(|site| self.moves.others[&site].catching_up.next_ms);
        due.min().filter(|_| !self.is_full && self.disk.certainty > Certainty::New)
    }

    pub(super) fn begin_due_copies(&mut self, now: Time) {
        if self.copy_due_ms().is_none() {
            return;
        }
        let (number, Moves { others, .. }) = (self.next_number(), &self.moves);
        let is_due = |site: &Site| others[site].catching_up.next_ms <= now.monotonic_ms;
        for site in Vec::from_iter(self.moves.sources().filter(is_due)) {
            self.moves.coming.iter_mut().for_each(|it| it.began_ms = now.monotonic_ms);
            self.moves.others.entry(site).and_modify(|other| other.begin_tour(number));
        }
    }
}

impl Mailboxes {
    /// Whether this relay lacks partitions that have been handed over to its cell.
    pub(in crate::relay) fn awaits_partitions(&self) -> bool {
        self.twins.as_ref().is_some_and(|twins| twins.state().moves.is_awaited())
    }
}

impl TwinLink {
    /// Whether to store so many `bytes` of goods that it has brought. If not, the whole copy has stopped.
    pub(super) fn admits(&self, bytes: usize) -> bool {
        self.peer == Peer::Twin(self.site)
            || bytes as u64 <= self.relay.room_bytes()
            || self.with_state(|_, state| state.moves.await_room(bytes as u64)) == Some(false)
    }

    /// Counts a tour of a former relay that has ended. `source` is that relay's certainty throughout.
    pub(super) fn finish_copy(
        &self,
        state: &mut State,
        source: Certainty,
        now: Time,
    ) -> Option<()> {
        let Moves { coming, others, arrived, .. } = &mut state.moves;
        let (coming, it) = (coming.as_mut()?, &mut others.get_mut(&self.site)?.catching_up);
        it.is_done = source == Certainty::Sure;
        // Nothing rests on a copy before the handover, and its one source may have no room to become sure.
        let is_copied = source == Certainty::Unsure && coming.moving.stage != Stage::HandedOver;
        let pause_ms = if it.is_done || is_copied {
            let is_quick = now.monotonic_ms <= coming.began_ms + QUICK_MS;
            coming.good_tours =
                if is_quick { TOURS_MAX } else { coming.good_tours.saturating_add(1) };
            coming.failed_tours = 0;
            if coming.good_tours >= TOURS_MAX { REFRESH_MS } else { 0 }
        } else {
            coming.failed_tours = coming.failed_tours.saturating_add(1);
            REFRESH_MS.min(RETRY_MS << coming.failed_tours.min(10))
        };
        it.next_ms = now.monotonic_ms + pause_ms;
        let done = others.values().filter(|other| other.catching_up.is_done).count();
        if coming.moving.stage == Stage::HandedOver && done >= 2 {
            *arrived = Some(coming.moving.number);
            state.settle_all();
        }
        state.begin_due_tours(now);
        Some(())
    }
}
