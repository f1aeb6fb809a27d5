//! Large values and old facts, whose bodies lie in a bucket. docs/protocol/objects.md has the rules.
//!
//! A *haul* moves bodies that the store holds. In a service, most chunks skip the store, in an [`Upload`].
//! No lock or commit ever waits for the bucket.

mod borrowing;
mod copying;
mod doubt;
mod haul;
mod ledger;
mod queue;
mod reading;
mod refill;
mod unheld;
mod upload;
mod warrants;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, OnceLock};

use serde::{Deserialize, Serialize};

pub use self::copying::copy_objects;
use self::haul::Haul;
use self::ledger::Ledger;
pub(super) use self::ledger::note_all_named;
pub(super) use self::queue::Bulk;
use self::queue::{Chore, Queue};
pub(super) use self::refill::Refill;
pub(super) use self::unheld::{Spot, forget_aside, set_aside_from, still_aside};
pub(super) use self::upload::{Arrival, Needs, Upload};
use self::warrants::Patrol;
pub use self::warrants::Warrant;
use super::mailbox::Replica;
use super::{Mailboxes, lock};
use crate::journal::Journal;
pub use crate::journal::{Miss, ObjectName};
use crate::rows::Rows;
use crate::{JournalId, Result, Time};

/// Takes a [`Bucket`]'s answer, on any thread.
pub type Delivery<T = Vec<u8>> = Box<dyn FnOnce(Result<T, Miss>) + Send>;

/// A transfer that waits for a read.
pub struct Reader {
    /// It can go on once it has so many bytes.
    pub first_bytes: usize,
    /// Whether it is still there.
    pub is_waiting: Box<dyn Fn() -> bool + Send + Sync>,
}

/// Where a relay keeps objects. Every call ends within seconds.
pub trait Bucket: Send + Sync {
    /// Whether it has answered lately. This does not wait.
    fn is_up(&self) -> bool;

    /// Finds out whether reads of this journal's objects work now, so that one that fails speaks against its object.
    fn probe(&self, id: JournalId) -> Result<(), Miss>;

    /// Whether it gives back the bytes of a new object beside this journal's. That one is deleted again.
    fn gives_bodies(&self, id: JournalId, generation: u64) -> bool;

    /// A random name, which shows the [generation](Mailboxes::generation) of the mailbox that writes it.
    fn fresh_name(&self, generation: u64) -> Result<ObjectName, Miss>;

    /// Writes an object durably. After a failure it may exist, or appear at any later time. This does not wait.
    fn put(&self, id: JournalId, name: ObjectName, bytes: Vec<u8>, deliver: Delivery<()>);

    /// Reads as much of `range` as the object has. This does not wait.
    fn read(&self, id: JournalId, name: ObjectName, range: Range<usize>, deliver: Delivery);

    /// The same, but it may stop once it has the reader's first bytes, or the reader has gone.
    fn read_for(
        &self,
        reader: Reader,
        id: JournalId,
        name: ObjectName,
        range: Range<usize>,
        deliver: Delivery,
    );

    /// Tells the operator of an object that cannot be read, though the bucket is up.
    fn note_unreadable(&self, _id: JournalId, _name: ObjectName) {}

    /// All objects of one journal.
    fn list(&self, id: JournalId) -> Result<Vec<ObjectName>, Miss>;

    /// Deletes what unfinished writes of this journal's objects have left, which no listing shows. Any that is under way fails.
    fn delete_unfinished(&self, _id: JournalId) {}

    /// Those of `names` that a mailbox of `generation` may condemn and delete. The others are another store's.
    ///
    /// A whole cell gives the generations of its `twins`. It then inherits what its former disks and cells have written.
    fn deletable(
        &self,
        generation: u64,
        twins: &[u64],
        names: &[ObjectName],
    ) -> Result<Vec<ObjectName>, Miss>;

    /// Deletes those of these objects that exist.
    fn delete(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss>;

    /// Leaves a new warrant for each of these objects.
    fn condemn(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss>;

    /// The warrants of one journal, or of all.
    fn warrants(&self, of: Option<JournalId>) -> Result<Vec<Warrant>, Miss>;

    /// Removes those of these warrants that exist.
    fn withdraw(&self, warrants: &[Warrant]) -> Result<(), Miss>;

    /// Tells the operator that some store has condemned `count` objects that this one needs.
    fn note_objection(&self, _id: JournalId, _count: usize) {}

    /// What patrols have written down about the warrants' waits, each with its number.
    fn waits(&self) -> Result<Vec<(u64, Vec<u8>)>, Miss>;

    /// Adds one of those, under a new number.
    fn add_waits(&self, bytes: Vec<u8>) -> Result<(), Miss>;

    /// Removes those with these numbers.
    fn remove_waits(&self, numbers: &[u64]) -> Result<(), Miss>;
}

/// For how long a relay with a bucket keeps facts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Keep {
    /// For as long as it has room, so that no friend has to upload a recovery.
    #[default]
    Always,
    /// Until a quorum of guardians and every member hold them, so the bucket stays small. It is not the
    /// default, since friends' phones then upload each recovery. Choose it for a lone relay whose storage
    /// costs more than that (journal/switches.md).
    UntilHeld,
}

#[derive(Default)]
pub(super) struct Objects {
    bucket: OnceLock<(Arc<dyn Bucket>, Keep)>,
    queue: Arc<Mutex<Queue>>,
    /// What transfers have asked the bucket for, and have yet to send.
    read_bytes: Arc<AtomicUsize>,
    /// What links keep until their uploads are in the bucket.
    upload_bytes: Arc<AtomicUsize>,
    /// The mailboxes that have left facts out of an answer while the bucket was out of reach.
    short: Mutex<BTreeSet<JournalId>>,
    /// When each member's turn to refill a mailbox ends.
    turns: Mutex<BTreeMap<JournalId, u64>>,
    patrol: Mutex<Patrol>,
}

impl Objects {
    pub fn drops_what_is_held(&self) -> bool {
        self.bucket.get().is_some_and(|(_, keep)| *keep == Keep::UntilHeld)
    }

    pub fn has_bucket(&self) -> bool {
        self.bucket.get().is_some()
    }

    fn bucket_if_up(&self) -> Option<&dyn Bucket> {
        self.bucket.get().map(|(bucket, _)| &**bucket).filter(|bucket| bucket.is_up())
    }

    fn plan(&self, id: JournalId, change: impl FnOnce(&mut Chore)) {
        if self.bucket.get().is_some() {
            lock(&self.queue).add(id, change);
        }
    }

    /// Has a haul check the places in its scraps.
    pub fn note_salvaged(&self, id: JournalId) {
        self.plan(id, |_| {});
    }

    /// Call it after any work on a mailbox, which had the bulk `before`.
    pub fn note_work(&self, before: Bulk, journal: &Journal) {
        if let Some(chunk_bytes) = Bulk::of(journal).needs_haul_since(before) {
            self.stir(journal.id, chunk_bytes);
        }
        // A write that seemed to fail may have left an object with no note.
        if journal.epoch.has_ended() && !before.has_ended {
            self.note_forgotten(journal.id);
        }
    }

    fn stir(&self, id: JournalId, chunk_bytes: u64) {
        self.plan(id, |chore| chore.stir(chunk_bytes));
    }

    pub fn note_forgotten(&self, id: JournalId) {
        self.plan(id, |chore| chore.lists = true);
    }

    /// The sweep's part: it dates the facts, and finds the hauls that a crash has cut short.
    pub fn sweep(&self, journal: &Journal, rows: &mut Rows, now: Time) -> Result<()> {
        if self.bucket.get().is_some()
            && Ledger::edit(journal, rows, |ledger, _| {
                ledger.date_facts(journal, now);
                Ok(ledger.needs_review(journal, now) || ledger.to_send(journal, now).is_some())
            })?
        {
            self.plan(journal.id, |_| {});
        }
        Ok(())
    }
}

impl Mailboxes {
    /// Has the mailboxes move bodies to `bucket`. Call it once, before the first visit.
    pub fn use_bucket(&self, bucket: Arc<dyn Bucket>, keep: Keep) {
        self.objects.bucket.get_or_init(|| (bucket, keep));
    }

    /// The number of its data folder. It differs in one that was copied, wiped or restored.
    pub fn generation(&self) -> u64 {
        self.depot.stint().folder
    }

    /// Does what one mailbox needs of the bucket, and says whether any needed something. It waits for
    /// the bucket and the store, and holds one object in memory. Several threads may call it.
    pub fn run_haul(&self, clock: &dyn Fn() -> Time) -> Result<bool> {
        let Some(bucket) = self.objects.bucket_if_up() else { return Ok(false) };
        let Some((id, mut chore)) = lock(&self.objects.queue).take() else { return Ok(false) };
        let is_done = Haul { relay: self, bucket, id, clock }.run(&mut chore);
        lock(&self.objects.queue).finish(id, (is_done != Ok(true)).then_some(chore));
        is_done.map(|_| true)
    }

    /// The same for one mailbox, at once. What it cannot do is left to the sweep.
    pub fn run_haul_for(&self, id: JournalId, clock: &dyn Fn() -> Time) -> Result<()> {
        let Some((bucket, _)) = self.objects.bucket.get() else { return Ok(()) };
        Haul { relay: self, bucket: &**bucket, id, clock }.run(&mut Chore::quiet()).map(drop)
    }

    /// How many mailboxes wait for a haul, or have one.
    pub fn haul_count(&self) -> usize {
        lock(&self.objects.queue).len()
    }

    /// Whether answers have left out facts, because there is no bucket or it is out of reach.
    pub fn misses_bucket(&self) -> bool {
        !lock(&self.objects.short).is_empty()
    }

    /// Takes part of a listing of the whole bucket, and plans a haul if it shows a stray object.
    /// This finds what is left when a mailbox is forgotten in a crash, or a write arrives very late.
    pub fn note_listed(&self, id: JournalId, names: &[ObjectName], now: Time) -> Result<()> {
        if self.leads_alone(id)
            && self.look_into(id, now, |_, replica| {
                let ledger = Ledger::load(&replica.journal, &mut replica.rows)?;
                Ok(names.iter().all(|name| ledger.has(name)))
            })? == Some(false)
        {
            self.objects.plan(id, |chore| chore.lists = true);
        }
        self.shrink(now)
    }

    /// Whether the bucket has each object that a mailbox names. Members are asked for the others. It waits for the bucket.
    pub(super) fn finds_objects(&self, id: JournalId, now: Time) -> Result<Result<bool, Miss>> {
        let named = |_: &mut _, it: &mut Replica| it.journal.objects(&mut it.rows);
        let Some((bucket, _)) = self.objects.bucket.get() else { return Ok(Ok(true)) };
        let named = self.look_into(id, now, named)?.unwrap_or_default();
        if named.is_empty() {
            return Ok(Ok(true));
        }
        Ok(bucket.list(id).map(|there| {
            let lost = Vec::from_iter(named.into_keys().filter(|it| !there.contains(it)));
            lost.iter().for_each(|name| self.objects.plan(id, |it| _ = it.lost.insert(*name)));
            lost.is_empty()
        }))
    }

    /// Has the listeners of a mailbox ask again at the first tending at which the bucket is up.
    fn note_short(&self, id: JournalId) {
        let mut short = lock(&self.objects.short);
        if short.len() < self.limits.channels_max {
            short.insert(id);
        }
    }

    /// The same once a turn has ended. A member that is level would not ask by itself.
    fn note_turn(&self, id: JournalId, ends_ms: u64) {
        let mut turns = lock(&self.objects.turns);
        if turns.len() < self.limits.channels_max {
            turns.insert(id, ends_ms);
        }
    }

    pub(super) fn wants_hauls(&self) -> bool {
        self.objects.bucket_if_up().is_some()
            && (self.haul_count() > 0
                || self.misses_bucket()
                || !lock(&self.objects.turns).is_empty())
    }

    /// Call it with each tending.
    pub(super) fn tend_objects(&self, now: Time) {
        let is_up = self.objects.bucket_if_up().is_some();
        lock(&self.objects.queue).tick(is_up);
        if is_up {
            let mut short = std::mem::take(&mut *lock(&self.objects.short));
            let has_ended = |_: &JournalId, ends_ms: &mut u64| *ends_ms <= now.monotonic_ms;
            short.extend(lock(&self.objects.turns).extract_if(.., has_ended).map(|(id, _)| id));
            short.into_iter().for_each(|id| self.have_compared(id));
        }
    }

    /// Has the phones that listen to a mailbox ask it again.
    fn have_compared(&self, id: JournalId) {
        self.locked(id, |mailbox| mailbox.have_all_compare());
    }
}
