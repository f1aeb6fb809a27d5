//! The relay that a phone dials forwards. It confirms only what the cells have confirmed.
//!
//! A phone's link ends at a [`Front`], which has one **leg** to each cell that the phone speaks of. At a leg's far end,
//! a relay of that cell runs an ordinary [`Visit`](super::Visit), which takes the leg for a link. Confirmations pass from
//! end to end in both directions, so credit, the gate and the line work as on a lone relay.
//!
//! | File | Job |
//! | --- | --- |
//! | `front.rs` | One phone's link: cutting its frames, and joining those of its legs |
//! | `cutting.rs` | Which bytes of a frame are for which cell |
//! | `tally.rs` | One leg's offsets |
//! | `search.rs` | A `Seek`, which concerns all cells |
//! | `couriers.rs` | The legs for pushes |
//! | `pipe.rs` | A leg within one process |
//! | `trunk.rs` | All legs between two relays, on one connection |
//! | `distance.rs` | How far the twins are |
//! | `exchange.rs` | All of those on one thread, for a [`RelayNode`](super::RelayNode) |
//!
//! No call waits for the disk or for another relay, but for [`Search::run`].

mod couriers;
mod cutting;
mod distance;
mod exchange;
mod front;
mod pipe;
mod search;
mod tally;
#[cfg(test)]
mod tests;
mod trunk;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::task::Waker;

use serde::{Deserialize, Serialize};

pub use self::couriers::Courier;
pub(super) use self::couriers::Couriers;
pub use self::exchange::TrunkOutput;
pub(super) use self::exchange::{Exchange, LegEvent};
pub use self::front::Front;
pub use self::pipe::{Berth, Pipe};
pub use self::search::Search;
pub use self::trunk::{Trunk, TrunkEnd};
use super::lateness::Share;
use super::{Cell, Mailboxes, Revision, Visits, lock};
use crate::layout::{Layout, Post};
use crate::{DialRank, JournalId, PeerKey, Time};

/// A cell counts as lost once none of its relays has served for this long. Until then this relay may be at fault.
const LOST_AFTER_MS: u64 = 5_000;

/// What the fronts and trunks of one relay share.
pub struct Forwarder {
    relay: Arc<Mailboxes>,
    layout: RwLock<Arc<Layout>>,
    own: Post,
    links_max: usize,
    fronts: Mutex<Visits>,
    /// By the own key of the relay at their far end.
    trunks: Mutex<BTreeMap<PeerKey, Arc<trunk::Shared>>>,
    /// The cells that have lately had no relay, each with when that was first so and last.
    unserved: Mutex<BTreeMap<Cell, (u64, u64)>>,
    /// As of the last [review](Self::review_distance).
    is_remote: AtomicBool,
    counts: Mutex<ForwardCounts>,
    /// Until the relay next plans its pushes.
    admitted: Mutex<Vec<Courier>>,
}

/// What a relay has done as its phones' front, since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardCounts {
    /// Legs to itself.
    pub own_legs: u64,
    /// Legs to another relay in its site.
    pub site_legs: u64,
    /// Legs to another site, because the cell's relay in this one did not serve, or was catching up.
    pub far_legs: u64,
    /// Links that it has ended with `Elsewhere`, because a leg had failed or could not be made.
    pub failed_links: u64,
}

/// Who has dialled a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dialler {
    /// The key that it has proved.
    pub peer: PeerKey,
    /// What it has said of its hurry.
    pub rank: DialRank,
    /// The key of a replaced relay, if that is the one that it has dialled.
    pub old_key: Option<PeerKey>,
}

/// Work for this relay's mailboxes, from its own front or another relay's.
pub enum Call {
    /// Run a [`Visit`](super::Visit) on this leg. An empty frame says that the phone is alive: give the visit
    /// [`note_arriving`](super::Visit::note_arriving) with no bytes for it.
    Visit(Dialler, Pipe),
    /// Run this on a thread that may wait for the disk.
    Search(Search),
    /// [Admit](Courier::admit) this.
    Courier(Courier),
}

/// What a leg is opened for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Errand {
    Visit(Dialler),
    Search { phone: PeerKey, from: JournalId },
    Courier(PeerKey),
}

/// Whether a relay takes new legs. The least ready comes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    #[default]
    None,
    /// Its rounds need both twins, and it may have to pull each mailbox first. Or it is [stuck](Mailboxes::is_stuck).
    Unsure,
    /// It is one of a sure pair. One sure relay alone would answer no better than the rest, and get all their phones.
    /// Its share is less than all while it is late, and for a time after that.
    Sure(Share),
}

impl Readiness {
    fn for_phone(self, phone: PeerKey) -> Self {
        match self {
            Self::Sure(share) if share.has(phone) => Self::Sure(Share::ALL),
            Self::Sure(_) => Self::Sure(Share::NONE),
            other => other,
        }
    }
}

/// Why a cell has been given no leg.
#[derive(Clone, Copy, PartialEq)]
enum Unserved {
    /// Another relay may reach it.
    Here,
    /// It has been out of reach for a while, and other cells are not.
    Lost,
}

impl Forwarder {
    /// For the relay at `own` in `layout`, with these mailboxes. If it is of no cell, they stay empty. Past
    /// `links_max`, a phone takes the place of an idle one, or else hears `busy`.
    pub fn new(
        relay: &Arc<Mailboxes>,
        layout: Arc<Layout>,
        own: Post,
        links_max: usize,
    ) -> Arc<Self> {
        let (fronts, trunks, unserved, is_remote, counts, admitted) = Default::default();
        let (relay, layout) = (relay.clone(), RwLock::new(layout));
        let new = Self {
            relay,
            layout,
            own,
            links_max,
            fronts,
            trunks,
            unserved,
            is_remote,
            counts,
            admitted,
        };
        let new = Arc::new(new);
        new.relay.forwarder.get_or_init(|| Arc::downgrade(&new));
        new
    }

    /// The one under which it works.
    pub fn layout(&self) -> Arc<Layout> {
        self.layout.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Has the whole relay work under `layout` from now on, if that is a later one. It must have been synced. This ends
    /// its open rounds, its links to other relays, and those of its phones.
    pub fn adopt(&self, layout: &Arc<Layout>, now: Time) {
        self.relay.adopt_layout(layout, now);
        let mut trunks = lock(&self.trunks);
        if layout.is_later_than(&self.layout()) {
            *self.layout.write().unwrap_or_else(PoisonError::into_inner) = layout.clone();
            std::mem::take(&mut *trunks).values().for_each(|it| it.close(TrunkEnd::NewLayout));
            drop(trunks);
            lock(&self.fronts).inboxes.values().for_each(|inbox| inbox.wake());
        }
    }

    /// Has each front and visit send its phone to another relay, once it has answered what it has read.
    pub fn send_phones_away(&self) {
        self.relay.send_phones_away();
        lock(&self.fronts).inboxes.values().for_each(|inbox| inbox.wake());
        self.wake_trunks();
    }

    /// Has each tell at once of a change in this relay's readiness.
    pub(super) fn wake_trunks(&self) {
        lock(&self.trunks).values().for_each(|trunk| trunk.wake());
    }

    /// The larger of the shares of this relay's twins, unless neither is known to serve.
    pub(super) fn twins_share(&self, now: Time) -> Option<Share> {
        match self.twins_readiness(now)? {
            Readiness::None => None,
            Readiness::Unsure => Some(Share::NONE),
            Readiness::Sure(share) => Some(share),
        }
    }

    /// Whether a twin would serve `phone` better than this relay, which is late.
    pub(super) fn has_readier_twin(&self, phone: PeerKey, now: Time) -> bool {
        let Some(Readiness::Sure(share)) = self.twins_readiness(now) else { return false };
        share.has(phone) || self.relay.is_stuck(now)
    }

    fn twins_readiness(&self, now: Time) -> Option<Readiness> {
        let layout = self.layout();
        let twins = self.holders(&layout, self.own.cell?, 0).filter(|it| it.key != self.own.key);
        twins.map(|twin| self.readiness_of(twin, now)).max()
    }

    /// The cells with partitions of which no relay serves this one's phones.
    pub fn unserved_cells(&self, now: Time) -> Vec<Cell> {
        self.layout()
            .busy_cells()
            .into_iter()
            .filter(|cell| self.route(*cell, now).is_none())
            .collect()
    }

    /// Notes which cells are out of reach, though no phone may have asked for them.
    pub(super) fn tend(&self, now: Time) {
        self.review_distance(now);
        let cells = self.unserved_cells(now);
        lock(&self.unserved).retain(|cell, _| cells.contains(cell));
        cells.into_iter().for_each(|cell| _ = self.note_unserved(cell, now));
    }

    /// Counts since it was made.
    pub fn counts(&self) -> ForwardCounts {
        *lock(&self.counts)
    }

    /// Whether this relay takes new legs.
    fn serves(&self, now: Time) -> bool {
        let relay = &self.relay;
        self.own.cell.is_some()
            && !(relay.is_leaving() || relay.is_cut_off(now) || relay.is_disk_hung(now))
    }

    fn readiness(&self, now: Time) -> Readiness {
        // Asking is also what notes a long sync.
        let (share, is_stuck) = (self.relay.share(now), self.relay.is_stuck(now));
        match self.serves(now) {
            true if self.relay.is_in_sure_pair() && !is_stuck => Readiness::Sure(share),
            true => Readiness::Unsure,
            false => Readiness::None,
        }
    }

    /// The cell's relay in this site, or else the first of its twins that serves.
    fn route(&self, cell: Cell, now: Time) -> Option<Post> {
        let layout = self.layout();
        self.holders(&layout, cell, 0).find(|it| self.reaches(it, now)).cloned()
    }

    /// The readiest relay of the cell, and of several the one in this site. The other two share its phones.
    fn route_of(&self, phone: PeerKey, cell: Cell, now: Time) -> Option<Post> {
        let layout = self.layout();
        let holders = self.holders(&layout, cell, usize::from(phone.0[31] % 2));
        let ready = holders.map(|it| (self.readiness_of(it, now).for_phone(phone), it));
        let (readiness, holder) = ready.min_by_key(|(readiness, _)| Reverse(*readiness))?;
        (readiness > Readiness::None).then(|| holder.clone())
    }

    /// The cell's relay in this site, and then its twins, from the one whose `turn` it is.
    fn holders<'a>(
        &self,
        layout: &'a Layout,
        cell: Cell,
        turn: usize,
    ) -> impl Iterator<Item = &'a Post> + use<'a> {
        let others = self.own.site.others();
        let sites = [self.own.site, others[turn], others[1 - turn]];
        sites.into_iter().filter_map(move |site| layout.relay_of(cell, site))
    }

    fn reaches(&self, holder: &Post, now: Time) -> bool {
        self.readiness_of(holder, now) > Readiness::None
    }

    fn readiness_of(&self, holder: &Post, now: Time) -> Readiness {
        if holder.key == self.own.key {
            return self.readiness(now);
        }
        let Some(trunk) = self.trunk_to(holder) else { return Readiness::None };
        // A relay of the first revision never says that it is late, but its twins can tell.
        let is_late = trunk.revision < Revision::SECOND
            && holder.cell == self.own.cell
            && self.relay.is_twin_late(holder.site);
        trunk.readiness(now).min(Readiness::Sure(if is_late { Share::NONE } else { Share::ALL }))
    }

    fn trunk_to(&self, holder: &Post) -> Option<Arc<trunk::Shared>> {
        lock(&self.trunks).get(&holder.key).cloned()
    }

    /// A leg to `cell`, and the own key of the relay at its far end.
    fn open_leg(
        &self,
        (cell, dialler): (Cell, Dialler),
        (waker, calls): (Option<Waker>, &mut Vec<Call>),
        now: Time,
    ) -> Result<(Pipe, PeerKey), Unserved> {
        if self.is_remote.load(Relaxed) {
            return Err(Unserved::Here);
        }
        let holder =
            self.route_of(dialler.peer, cell, now).ok_or_else(|| self.why_unserved(cell, now))?;
        let mut counts = lock(&self.counts);
        *match (holder.key == self.own.key, holder.site == self.own.site) {
            (true, _) => &mut counts.own_legs,
            (_, true) => &mut counts.site_legs,
            _ => &mut counts.far_legs,
        } += 1;
        drop(counts);
        Ok((self.open(&holder, Errand::Visit(dialler), (waker, calls)), holder.key))
    }

    /// If `holder` is this relay, the work is added to `calls`. If it is out of reach, the pipe has ended.
    fn open(
        &self,
        holder: &Post,
        errand: Errand,
        (waker, calls): (Option<Waker>, &mut Vec<Call>),
    ) -> Pipe {
        let (near, far) = Pipe::pair(&self.relay);
        near.wake_by(waker);
        if holder.key == self.own.key {
            calls.push(errand.call(far));
        } else if let Some(trunk) = self.trunk_to(holder) {
            trunk.open(errand, far);
        }
        near
    }

    /// Returns since when that has been so.
    fn note_unserved(&self, cell: Cell, now: Time) -> u64 {
        let now_ms = now.monotonic_ms;
        let mut unserved = lock(&self.unserved);
        let (first_ms, last_ms) = unserved.entry(cell).or_insert((now_ms, now_ms));
        // Tendings, and phones that were sent elsewhere, come sooner than this. So it has served meanwhile.
        if std::mem::replace(last_ms, now_ms) + 2 * LOST_AFTER_MS < now_ms {
            *first_ms = now_ms;
        }
        *first_ms
    }

    /// A relay that misses its twins, or all other sites, may be the one that is cut off.
    fn why_unserved(&self, cell: Cell, now: Time) -> Unserved {
        let is_far = |it: &Post| it.site != self.own.site && self.reaches(it, now);
        match self.note_unserved(cell, now) + LOST_AFTER_MS <= now.monotonic_ms
            && self.own.cell != Some(cell)
            && self.layout().relays().iter().any(is_far)
            && self.unserved_cells(now).len() < self.layout().busy_cells().len()
        {
            true => Unserved::Lost,
            false => Unserved::Here,
        }
    }
}

impl Errand {
    fn call(self, pipe: Pipe) -> Call {
        match self {
            Self::Visit(dialler) => Call::Visit(dialler, pipe),
            Self::Search { phone, from } => Call::Search(Search { phone, from, pipe }),
            Self::Courier(far) => Call::Courier(Courier(far, pipe)),
        }
    }
}
