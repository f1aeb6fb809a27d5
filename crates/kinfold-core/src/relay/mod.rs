//! A relay's mailboxes, which any number of threads share.
//!
//! Each link is a [`Visit`], and each journal has a lock of its own. So a visit that waits for the
//! disk holds up only those who want the same journal. A mailbox is a cache: it counts toward no
//! promise, it may be forgotten, and phones refill it.

mod absence;
mod alone;
mod bans;
mod budget;
mod cache;
mod commits;
mod copies;
mod depot;
mod disk_waits;
mod forgetting;
mod forwarding;
mod held;
mod idle;
pub mod import;
mod inbox;
mod lateness;
mod line;
mod mailbox;
mod members;
mod node;
mod notes;
mod objects;
mod offers;
mod passes;
mod push;
mod quarantine;
mod quorum_waits;
mod refill;
mod revision;
mod room;
mod seats;
mod slip;
mod stake;
mod sweep;
#[cfg(test)]
mod tests;
mod turn;
mod twins;
mod upgrade;
mod visit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use self::alone::Alone;
pub use self::bans::{BanNumber, BanOrder, TakenOrder};
pub use self::depot::{Bin, Depot, Indexed, Losses, Remains, Stint, StoreDepot};
pub use self::disk_waits::DiskWait;
pub use self::forwarding::{
    Berth, Call, Courier, Dialler, ForwardCounts, Forwarder, Front, Pipe, Search, Trunk, TrunkEnd,
    TrunkOutput,
};
use self::inbox::Inbox;
use self::mailbox::Mailbox;
pub use self::node::{RelayNode, TwinOutput};
pub use self::objects::{Bucket, Delivery, Keep, Miss, ObjectName, Reader, Warrant};
pub use self::passes::PassTerms;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use self::push::letters;
pub use self::push::{
    MailboxRank, PUSH_REQUEST_MS, PUSH_WAIT_MS, PhonePush, PushBudget, PushFate, PushReason,
    PushWays, Waking,
};
pub use self::quarantine::Quarantine;
pub use self::revision::Revision;
pub use self::twins::backups;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use self::twins::messages_about_objects;
#[cfg(feature = "puppets")]
pub use self::twins::with_new_goods;
pub use self::twins::{
    Arrival, CellCounts, CellFigures, Certainty, Membership, TwinEnd, TwinFigures, TwinLane,
    TwinLink,
};
pub use self::visit::{Blocking, Visit};
use crate::limits::{BUDGET_BYTES_MAX, Limits};
use crate::sync::Gate;
use crate::{Counters, DialRank, JournalId, PeerKey, Result, Time};

/// How often a relay is tended. Writes that no phone waits for are synced only then.
pub const TEND_MS: u64 = 1_000;
/// No phone waits for a round or for another relay for longer.
pub const CELL_WAIT_MS: u64 = 2_000;
/// How many links it looks at, in turn, to find an idle one.
const SWEEP_LINKS: usize = 32;

/// A cell's number.
pub type Cell = u16;

/// All mailboxes of one relay.
///
/// After an [`Error::Disk`](crate::Error::Disk), drop it with its visits and open it again.
pub struct Mailboxes {
    limits: Limits,
    depot: Alone,
    gate: Arc<Gate>,
    budget: Arc<budget::Budget>,
    /// For the frames on their way to phones, until a socket's own bound counts them.
    outbound: Arc<budget::Budget>,
    line: Arc<line::Line>,
    cache: cache::Cache,
    closed: mailbox::Closed,
    objects: objects::Objects,
    passes: passes::Passes,
    ban_numbers: bans::BanNumbers,
    sweep: Mutex<sweep::Sweep>,
    commits: commits::Commits,
    /// Unless it is no relay of a cell.
    twins: Option<twins::Twins>,
    noted: Mutex<notes::Noted>,
    ticks: AtomicU64,
    /// Mailboxes that were locked when one of their links ended, and so still list it.
    deserted: Mutex<BTreeSet<JournalId>>,
    visits: Mutex<Visits>,
    channels: AtomicUsize,
    absences: Mutex<absence::Absences>,
    counters: Mutex<Counters>,
    waking: OnceLock<Arc<Waking>>,
    timekeeper: OnceLock<quorum_waits::Timekeeper>,
    is_leaving: AtomicBool,
    lateness: lateness::Lateness,
    disk_work: disk_waits::DiskWork,
    /// It hears how the twins are doing, and tells them of this relay.
    forwarder: OnceLock<Weak<Forwarder>>,
    /// With the journals that were in it when these mailboxes were opened, and until when.
    quarantine: OnceLock<(Arc<Quarantine>, BTreeMap<JournalId, u64>)>,
}

#[derive(Default)]
struct Visits {
    inboxes: BTreeMap<u64, Arc<Inbox>>,
    /// The number of each phone's newest link.
    newest: BTreeMap<PeerKey, u64>,
    /// The last number given, and where the next search for an idle link starts.
    numbered: u64,
    searched: u64,
}

impl Mailboxes {
    /// The mailboxes of a lone relay. `cache_bytes` bounds the rows that those in memory keep there. A new wake waits
    /// while `places` links are being worked for.
    pub fn new(
        depot: Box<dyn Depot>,
        limits: Limits,
        cache_bytes: usize,
        places: usize,
    ) -> Arc<Self> {
        Arc::new(Self::of(Alone::new(depot), None, limits, cache_bytes, places))
    }

    /// The same for one relay of a cell. Give it a [`TwinLink`] for each connection to a twin.
    pub fn in_cell(
        depot: Box<dyn Depot>,
        limits: Limits,
        cache_bytes: usize,
        places: usize,
        membership: Membership,
    ) -> Arc<Self> {
        let depot = Alone::new(depot);
        let twins = Some(twins::Twins::new(membership, depot.clone()));
        Arc::new(Self::of(depot, twins, limits, cache_bytes, places))
    }

    fn of(
        depot: Alone,
        twins: Option<twins::Twins>,
        limits: Limits,
        cache_bytes: usize,
        places: usize,
    ) -> Self {
        let gate = Arc::new(Gate::new(&limits));
        let line = line::Line::new(gate.clone(), places, twins.is_some());
        twins.iter().for_each(|it| line.note_cells(it.membership().layout.busy_cells().len()));
        Self {
            line,
            gate,
            budget: budget::Budget::new(BUDGET_BYTES_MAX),
            outbound: budget::Budget::new(
                BUDGET_BYTES_MAX.max(limits.window_bytes.saturating_mul(2)),
            ),
            cache: cache::Cache::new(limits.cached_journals_max, cache_bytes),
            limits,
            depot,
            closed: Default::default(),
            objects: Default::default(),
            passes: Default::default(),
            ban_numbers: Default::default(),
            sweep: Default::default(),
            commits: Default::default(),
            twins,
            noted: Default::default(),
            ticks: Default::default(),
            deserted: Default::default(),
            visits: Default::default(),
            channels: Default::default(),
            absences: Default::default(),
            counters: Default::default(),
            waking: OnceLock::new(),
            timekeeper: OnceLock::new(),
            is_leaving: false.into(),
            lateness: Default::default(),
            disk_work: Default::default(),
            forwarder: OnceLock::new(),
            quarantine: OnceLock::new(),
        }
    }

    /// From now on each link sends its phone to another relay of the service, once it has answered what it has read.
    pub fn send_phones_away(&self) {
        self.is_leaving.store(true, SeqCst);
        lock(&self.visits).inboxes.values().for_each(|inbox| inbox.wake());
    }

    /// Has the mailboxes tell `waking` whom they wait for. Call it once, before the first visit.
    pub fn wake_phones(&self, waking: Arc<Waking>) {
        self.waking.get_or_init(|| waking);
    }

    /// Does its [chores](Self::do_chores), and [tidies](Self::tidy).
    pub fn tend(&self, now: Time) -> Result<()> {
        self.do_chores(now).and_then(|()| self.tidy())
    }

    /// Makes all that was stored durable, and forgets some of what may go. Call it every
    /// [`TEND_MS`], on a thread that may wait for the disk.
    pub fn do_chores(&self, now: Time) -> Result<()> {
        self.running_since_s(now);
        let deserted = std::mem::take(&mut *lock(&self.deserted));
        for id in deserted {
            self.locked(id, Mailbox::drop_ended_links);
        }
        self.forwarder().inspect(|forwarder| forwarder.tend(now));
        self.tend_twins(now)?;
        if self.is_cut_off(now) {
            lock(&self.visits).inboxes.values().for_each(|inbox| inbox.wake());
        }
        self.save_notes(now.monotonic_ms, now)?;
        self.sweep(now)?;
        self.tend_objects(now);
        self.sync(now)
    }

    /// Gives some of the disk's room back. That can take a dozen syncs, so the next chores need not wait for it.
    pub fn tidy(&self) -> Result<()> {
        self.commits.watch(self.depot.tidy().map_err(Into::into))
    }

    /// The last tending, for a clean shutdown.
    pub fn close(&self, now: Time) -> Result<()> {
        self.save_notes(u64::MAX, now).and_then(|()| self.tend(now))
    }

    /// Whether [`tend`](Self::tend) has anything urgent to do.
    pub fn wants_tending(&self) -> bool {
        self.commits.is_needed()
            || !lock(&self.noted).is_empty()
            || lock(&self.sweep).is_wanted
            || self.wants_hauls()
    }

    /// Whether a phone that dials with this rank is worth a handshake. All are, unless there is a crowd
    /// or the disk hangs with no twin to forward to.
    pub fn takes_dial(&self, rank: DialRank, now: Time) -> bool {
        (!self.is_disk_hung(now) || self.twins_share(now).is_some())
            && self.line.takes_dial(rank, now.monotonic_ms)
    }

    /// Counts since the relay was opened.
    pub fn counters(&self) -> Counters {
        let (links, channels) = (lock(&self.visits).inboxes.len(), self.channels.load(Relaxed));
        let (links, channels, held_bytes) =
            (links as u64, channels as u64, self.depot.held_bytes());
        Counters { links, channels, held_bytes, ..*lock(&self.counters) }
    }

    /// How many journals it keeps.
    pub fn journal_count(&self) -> Result<u64> {
        Ok(self.depot.mailbox_count()?.saturating_sub(self.placard_count()))
    }

    /// The backlog that has been sent and not confirmed.
    pub fn backlog_bytes(&self) -> usize {
        self.gate.bytes()
    }

    /// What its links have taken of [`BUDGET_BYTES_MAX`].
    pub fn budget_bytes(&self) -> usize {
        self.budget.bytes()
    }

    /// Forgets a mailbox. Members that still use it refill it.
    pub fn forget(&self, id: JournalId, now: Time) -> Result<()> {
        self.forget_if(id, now, |_, _| Ok(true)).map(drop)
    }

    /// Whether this relay's cell, if it has one, holds the partition of journal `id`.
    pub fn leads(&self, id: JournalId) -> bool {
        self.membership().is_none_or(|it| it.layout.cell_of(&id.0) == it.cell)
    }

    /// Whether no other relay serves these mailboxes.
    fn is_alone(&self) -> bool {
        self.twins.is_none()
    }

    fn forwarder(&self) -> Option<Arc<Forwarder>> {
        self.forwarder.get()?.upgrade()
    }

    fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    fn tick(&self) -> stake::Tick {
        self.ticks.fetch_add(1, SeqCst) + 1
    }

    /// Counts one more channel, unless there are too many. Then an idle link ends, for the next try.
    fn take_channel(&self, now_ms: u64) -> bool {
        let next = |count| (count < self.limits.channels_max).then_some(count + 1);
        let is_taken = self.channels.fetch_update(Relaxed, Relaxed, next).is_ok();
        if !is_taken {
            lock(&self.visits).make_room(now_ms);
        }
        is_taken
    }
}

impl Visits {
    /// Gives a new link its number, unless there are too many and none is idle.
    fn enter(
        &mut self,
        peer: PeerKey,
        inbox: &Arc<Inbox>,
        most: usize,
        now_ms: u64,
    ) -> Option<u64> {
        if self.inboxes.len() >= most && !self.make_room(now_ms) {
            return None;
        }
        self.numbered += 1;
        self.inboxes.insert(self.numbered, inbox.clone());
        if let Some(older) = self.newest.insert(peer, self.numbered) {
            self.inboxes.get(&older).inspect(|it| it.note_redial(now_ms));
        }
        Some(self.numbered)
    }

    fn leave(&mut self, peer: PeerKey, number: u64) {
        self.inboxes.remove(&number);
        if self.newest.get(&peer) == Some(&number) {
            self.newest.remove(&peer);
        }
    }

    /// Ends one link that has long had nothing to do, if it finds one. Otherwise the peers that came
    /// first, and those that vanished, would keep the rest out for good.
    fn make_room(&mut self, now_ms: u64) -> bool {
        let inboxes =
            self.inboxes.range(self.searched..).chain(self.inboxes.range(..self.searched));
        let mut spare = None;
        for (number, inbox) in inboxes.take(SWEEP_LINKS) {
            self.searched = number + 1;
            if inbox.evict_if_idle(now_ms) {
                spare = Some(*number);
                break;
            }
        }
        spare.and_then(|number| self.inboxes.remove(&number)).is_some()
    }
}

/// A panic ends the mailboxes, so what a poisoned lock guards is only read on the way out.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
