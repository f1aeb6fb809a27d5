//! What a relay asks of a disk: a small store for each mailbox.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::alone::NOBODY;
use super::lock;
use crate::layout::Partition;
use crate::limits::{PARTITIONS, TWIN_DAMAGED_MAX};
use crate::rows::Table;
use crate::statement::Section;
use crate::{DiskError, Hash, JournalId, KeyRange, PeerKey, Row, Store, Time};

/// One set of rows in a [`Depot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Bin {
    /// A journal.
    Mailbox(JournalId),
    /// The journals that name a phone (R15).
    Seats(PeerKey),
}

impl Bin {
    /// The key of the row that has a mailbox's digest. A depot lists those without opening any bin.
    pub const DIGEST_KEY: [u8; 6] = [0, 0, 0, 0, 0, Table::TwinDigest as u8];

    /// A journal compares and changes the statements of so many epochs at each visit.
    pub const RECENT_EPOCHS: u64 = 2;

    /// If the row under `key` holds facts: how the keys of all facts of its log begin. Such rows are
    /// appended in order, and most visits to a mailbox read none of them.
    pub fn log_of(self, key: &[u8]) -> Option<&[u8]> {
        let is_run =
            matches!(self, Self::Mailbox(_)) && key.get(5) == Some(&(Table::Segment as u8));
        key.get(..10).filter(|_| is_run)
    }

    /// Whether `key` has the form of one whose row is signed: a commit, a statement or a run.
    pub fn is_signed(self, key: &[u8]) -> bool {
        let forms = [(Table::Beginning, 14), (Table::Statement, 23), (Table::Segment, 18)];
        let is_it = |(table, bytes): (Table, usize)| key.len() == bytes && key[5] == table as u8;
        matches!(self, Self::Mailbox(_)) && key.starts_with(&[0; 3]) && forms.into_iter().any(is_it)
    }

    /// If the row under `key` is about one epoch: its number. Such rows are in the order of their epochs in each
    /// table, and few visits read or change those before the last [`RECENT_EPOCHS`](Self::RECENT_EPOCHS).
    pub fn epoch_of(self, key: &[u8]) -> Option<u64> {
        let (start, rest) =
            key.split_first_chunk::<6>().filter(|_| matches!(self, Self::Mailbox(_)))?;
        let is_in = |tables: [Table; 2]| tables.iter().any(|table| start[5] == *table as u8);
        let number = u64::from_be_bytes(*rest.first_chunk()?);
        match is_in([Table::Shelf, Table::Statement]) {
            true => Section(number).epoch(),
            false => is_in([Table::Epoch, Table::Beginning]).then_some(number),
        }
    }
}

/// One stretch of time in which a [`Depot`] is open. A mailbox that was last used in another may have
/// missed saves since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stint {
    /// It changes when the disk turns out to be a copy.
    pub folder: u64,
    /// It differs each time.
    pub id: u64,
}

/// A mailbox in a depot's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indexed {
    /// Its journal.
    pub id: JournalId,
    /// What its last commit had under [`Bin::DIGEST_KEY`]. Only a relay of a cell writes that row.
    pub digest: Option<[u8; 8]>,
}

impl Indexed {
    /// What it adds to a sum of digests, which wraps.
    pub fn term(self) -> u64 {
        let name = u64::from_le_bytes(self.id.0.as_chunks().0[3]);
        let mixed =
            (self.digest.map_or(1, u64::from_le_bytes) ^ name).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ mixed >> 32
    }
}

/// What a depot has lost to damage.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// These mailboxes are gone, or have gone back to an earlier commit.
    pub mailboxes: Vec<JournalId>,
    /// And so may any other.
    pub has_unnamed: bool,
}

impl Losses {
    /// Adds a mailbox, by name unless there are too many. Of the other bins, only that of the relay's own note counts,
    /// since it names earlier losses.
    pub fn add(&mut self, bin: Bin) {
        match bin {
            Bin::Mailbox(id) if self.mailboxes.len() < TWIN_DAMAGED_MAX => self.mailboxes.push(id),
            Bin::Mailbox(_) | Bin::Seats(NOBODY) => self.has_unnamed = true,
            Bin::Seats(_) => {}
        }
    }
}

/// What is left of a damaged bin.
pub struct Remains {
    /// Its sound rows. Their next commit drops all others.
    pub rows: Box<dyn Store>,
    /// What looks like [signed](Bin::is_signed) rows among the others. Any may be garbled, or was deleted long ago.
    pub scraps: Vec<Row>,
}

/// A relay's disk. Any number of threads use it, but only one has a given bin open at a time.
///
/// A bin's [`Store::commit`] is atomic, and does not wait for the disk: what was committed is durable
/// after the next [`sync`](Self::sync). A bin that fails with [`DiskError::Damaged`] is forgotten or salvaged.
pub trait Depot: Send + Sync {
    /// The rows of `bin`. One that has none takes no room. This may wait for the disk.
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError>;

    /// The same, if that neither waits nor fails.
    fn open_at_hand(&self, _bin: Bin) -> Option<Box<dyn Store>> {
        None
    }

    /// Opens a bin however damaged it is, and reads all of it.
    fn salvage(&self, bin: Bin) -> Result<Remains, DiskError> {
        let mut rows = self.open(bin)?;
        rows.salvage().map(|_| Remains { rows, scraps: Vec::new() })
    }

    /// The stint that it is in.
    fn stint(&self) -> Stint {
        Stint::default()
    }

    /// Drops all rows of a bin that is not open, even if they are damaged.
    fn forget(&self, bin: Bin) -> Result<(), DiskError>;

    /// Makes all commits so far survive a power loss.
    fn sync(&self) -> Result<(), DiskError>;

    /// Gives back some of the room of rows that are gone. Syncs go on meanwhile.
    fn tidy(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Reads a little more of all its rows from the disk, and returns the bins that it has found damaged.
    fn scrub(&self) -> Result<Vec<Bin>, DiskError> {
        Ok(Vec::new())
    }

    /// Has [`tidy`](Self::tidy) erase, in time, every byte of the rows that are gone by now.
    fn purge(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Whether the disk has run out of room, and has little more than it takes to forget bins.
    fn is_full(&self) -> bool {
        false
    }

    /// How much more it can hold, besides the room that its relay keeps for what twins have taken.
    fn room_bytes(&self) -> u64 {
        if self.is_full() { 0 } else { u64::MAX }
    }

    /// Whether that is nothing.
    fn is_short(&self) -> bool {
        self.room_bytes() == 0
    }

    /// What its disk has free at this moment, with the room for twins. A row that is written anew takes some too.
    fn free_bytes(&self) -> u64 {
        self.room_bytes()
    }

    /// If it is short, lets other files have the room that it keeps for forgetting bins.
    fn spend_reserve(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// The first mailbox after `id`, in an order of the depot's choice.
    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError>;

    /// The same for the phones that have a bin. With none, a restart forgets the planned pushes.
    fn next_phone(&self, _phone: Option<PeerKey>) -> Result<Option<PeerKey>, DiskError> {
        Ok(None)
    }

    /// Shows `visit` the mailboxes among `ids`, in order. It reads no bin.
    fn list(
        &self,
        _ids: RangeInclusive<JournalId>,
        _visit: &mut dyn FnMut(Indexed),
    ) -> Result<(), DiskError> {
        Err(DiskError::Failed("this depot keeps no digests, so it cannot serve a cell".into()))
    }

    /// For each partition, the sum of the [terms](Indexed::term) of its mailboxes.
    fn partition_sums(&self) -> Result<Vec<u64>, DiskError> {
        let mut sums = vec![0u64; PARTITIONS];
        self.list(JournalId([0; 32])..=JournalId([u8::MAX; 32]), &mut |listed| {
            let sum = &mut sums[Partition::of(&listed.id.0).index()];
            *sum = sum.wrapping_add(listed.term());
        })?;
        Ok(sums)
    }

    /// What it has lost since it was opened or last asked. A loss is here before any other call shows it.
    fn take_losses(&self) -> Losses {
        Losses::default()
    }

    /// Whether that would return any.
    fn has_losses(&self) -> bool {
        false
    }

    /// How many mailboxes have rows.
    fn mailbox_count(&self) -> Result<u64, DiskError>;

    /// The keys and values of all rows, committed or not.
    fn held_bytes(&self) -> u64;
}

/// A depot in one [`Store`], for simulators. Each key starts with its bin.
#[derive(Clone)]
pub struct StoreDepot(Arc<Mutex<Shared>>, Stint);

struct Shared {
    store: Box<dyn Store>,
    held_bytes: u64,
    losses: Losses,
    is_full: Arc<AtomicBool>,
    /// The rows that have changed since their bin's last commit. No sync may make those changes durable.
    uncommitted: BTreeMap<Vec<u8>, Change>,
    /// Each row's key, with its value if that could be a digest. Like a real depot's index, it is in memory and cannot rot.
    index: BTreeMap<Vec<u8>, Option<[u8; 8]>>,
}

/// A row as its bin last committed it, and as it is now.
struct Change {
    committed: Option<Vec<u8>>,
    latest: Option<Vec<u8>>,
}

struct Prefixed {
    depot: StoreDepot,
    prefix: Vec<u8>,
}

impl StoreDepot {
    /// What each key has in front of it, which [`Depot::held_bytes`] does not count.
    pub const PREFIX_BYTES: usize = 33;

    /// Reads the whole store, and empties it if any of it is damaged.
    pub fn new(store: Box<dyn Store>) -> Result<Self, DiskError> {
        let (held_bytes, losses, is_full, uncommitted, index) = Default::default();
        let mut shared = Shared { store, held_bytes, losses, is_full, uncommitted, index };
        shared.recount()?;
        Ok(Self(Arc::new(Mutex::new(shared)), Stint::default()))
    }

    /// What each key of `bin` has in front of it.
    pub(crate) fn prefix(bin: Bin) -> Vec<u8> {
        prefix(bin)
    }

    /// Has it say that its disk is [full](Depot::is_full) whenever `is_full` is set.
    pub fn full_while(self, is_full: Arc<AtomicBool>) -> Self {
        lock(&self.0).is_full = is_full;
        self
    }

    /// Tells this stint from the others by its time. It cannot tell that its store is a copy.
    pub(super) fn opened_at(self, now: Time) -> Self {
        let [a, b, c, d, e, f, g, h, ..] = Hash::of("kinfold 1 stint", &(now.wall_s, now.boot)).0;
        Self(self.0, Stint { id: u64::from_le_bytes([a, b, c, d, e, f, g, h]), ..self.1 })
    }

    /// The id of the first bin after `last` whose prefix starts with `kind`.
    fn next_name(&self, last: Option<Bin>, kind: u8) -> Result<Option<[u8; 32]>, DiskError> {
        let from = last.map_or(vec![kind], |bin| [prefix(bin), vec![u8::MAX; 64]].concat());
        let first = lock(&self.0).store.scan(&from, &[kind + 1], 1)?.pop();
        Ok(first.and_then(|(key, _)| key.get(1..)?.first_chunk().copied()))
    }
}

impl Depot for StoreDepot {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        Ok(Box::new(Prefixed { depot: self.clone(), prefix: prefix(bin) }))
    }

    fn stint(&self) -> Stint {
        self.1
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        let mut shared = lock(&self.0);
        shared.store.delete(&prefix(bin), &[prefix(bin), vec![u8::MAX; 64]].concat())?;
        shared.commit_bin(&prefix(bin));
        shared.recount()
    }

    fn sync(&self) -> Result<(), DiskError> {
        lock(&self.0).sync_and(|_| Ok(()))
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        Ok(self.next_name(id.map(Bin::Mailbox), 0)?.map(JournalId))
    }

    fn next_phone(&self, phone: Option<PeerKey>) -> Result<Option<PeerKey>, DiskError> {
        Ok(self.next_name(phone.map(Bin::Seats), 1)?.map(PeerKey))
    }

    fn list(
        &self,
        ids: RangeInclusive<JournalId>,
        visit: &mut dyn FnMut(Indexed),
    ) -> Result<(), DiskError> {
        let index = &lock(&self.0).index;
        let mut from = prefix(Bin::Mailbox(*ids.start()));
        let to = [prefix(Bin::Mailbox(*ids.end())), vec![u8::MAX; 64]].concat();
        while let Some((key, _)) = index.range(from..).next().filter(|(key, _)| **key < to)
            && let Some(id) = key[1..].first_chunk().copied().map(JournalId)
        {
            let bin = prefix(Bin::Mailbox(id));
            let digest = index.get(&[&bin[..], &Bin::DIGEST_KEY].concat()).copied().flatten();
            visit(Indexed { id, digest });
            from = [bin, vec![u8::MAX; 64]].concat();
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        lock(&self.0).is_full.load(SeqCst)
    }

    fn take_losses(&self) -> Losses {
        std::mem::take(&mut lock(&self.0).losses)
    }

    fn has_losses(&self) -> bool {
        lock(&self.0).losses != Losses::default()
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        let (mut count, mut last) = (0, None);
        while let Some(next) = self.next_mailbox(last)? {
            (count, last) = (count + 1, Some(next));
        }
        Ok(count)
    }

    fn held_bytes(&self) -> u64 {
        lock(&self.0).held_bytes
    }
}

impl Shared {
    fn note_change(&mut self, key: Vec<u8>, before: Option<Vec<u8>>, after: Option<Vec<u8>>) {
        match &after {
            Some(value) => self.index.insert(key.clone(), value[..].try_into().ok()),
            None => self.index.remove(&key),
        };
        self.uncommitted.entry(key).or_insert(Change { committed: before, latest: None }).latest =
            after;
    }

    /// Runs `work` while the store has only what is synced.
    fn sync_and<T>(
        &mut self,
        work: impl FnOnce(&mut dyn Store) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let Self { store, uncommitted, .. } = self;
        uncommitted.iter().try_for_each(|(key, it)| set(store.as_mut(), key, &it.committed))?;
        store.commit()?;
        let result = work(store.as_mut())?;
        uncommitted.iter().try_for_each(|(key, it)| set(store.as_mut(), key, &it.latest))?;
        Ok(result)
    }

    fn commit_bin(&mut self, prefix: &[u8]) {
        self.uncommitted.retain(|key, _| !key.starts_with(prefix));
    }

    fn recount(&mut self) -> Result<(), DiskError> {
        self.held_bytes = match self.measure(&[], &[u8::MAX]) {
            Err(DiskError::Damaged(_)) => {
                self.losses.has_unnamed = true;
                self.uncommitted.clear();
                self.store.delete(&[], &[u8::MAX]).map(|()| 0)?
            }
            measured => measured?,
        };
        self.index.clear();
        self.store.visit(&[], &[u8::MAX], &mut |key, value| {
            self.index.insert(key.to_vec(), value.try_into().ok());
            true
        })
    }

    fn measure(&mut self, from: &[u8], to: &[u8]) -> Result<u64, DiskError> {
        let mut bytes = 0;
        self.store.visit(from, to, &mut |key, value| {
            bytes += held_bytes(key, value);
            true
        })?;
        Ok(bytes)
    }
}

impl Prefixed {
    fn key(&self, key: &[u8]) -> Vec<u8> {
        [&self.prefix, key].concat()
    }
}

impl Store for Prefixed {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        lock(&self.depot.0).store.get(&self.key(key))
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let mut rows = lock(&self.depot.0).store.scan(&self.key(from), &self.key(to), count)?;
        rows.iter_mut().for_each(|(key, _)| drop(key.drain(..self.prefix.len())));
        Ok(rows)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let (mut shared, whole_key) = (lock(&self.depot.0), self.key(key));
        let old = shared.store.get(&whole_key)?;
        let before = old.as_ref().map_or(0, |old| key.len() + old.len());
        shared.store.put(&whole_key, value)?;
        shared.note_change(whole_key, old, Some(value.to_vec()));
        shared.held_bytes = shared.held_bytes + (key.len() + value.len()) as u64 - before as u64;
        Ok(())
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        let (mut shared, from, to) = (lock(&self.depot.0), self.key(from), self.key(to));
        let mut rows = Vec::new();
        shared.store.visit(&from, &to, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            true
        })?;
        shared.store.delete(&from, &to)?;
        for (key, value) in rows {
            shared.held_bytes -= held_bytes(&key, &value);
            shared.note_change(key, Some(value), None);
        }
        Ok(())
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        lock(&self.depot.0).commit_bin(&self.prefix);
        Ok(())
    }

    /// The one store is salvaged as a whole, so this fails if another bin is damaged too.
    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        let (mut shared, prefix) = (lock(&self.depot.0), &self.prefix);
        shared.measure(&[], prefix)?;
        shared.measure(&self.key(&[u8::MAX; 64]), &[u8::MAX])?;
        let own = shared.uncommitted.iter_mut().filter(|(key, _)| key.starts_with(prefix));
        own.for_each(|(_, it)| it.latest = it.committed.clone());
        let lost = shared.sync_and(|store| store.salvage())?;
        shared.recount()?;
        let inside = |key: &[u8]| key.strip_prefix(&prefix[..]).unwrap_or_default().to_vec();
        Ok(lost.map(|lost| lost.iter().map(|it| inside(it.start())..=inside(it.end())).collect()))
    }
}

/// What a row of the one store counts for.
fn held_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len()).saturating_sub(StoreDepot::PREFIX_BYTES) as u64
}

fn set(store: &mut dyn Store, key: &[u8], value: &Option<Vec<u8>>) -> Result<(), DiskError> {
    match value {
        Some(value) => store.put(key, value),
        None => store.delete(key, &[key, &[0]].concat()),
    }
}

fn prefix(bin: Bin) -> Vec<u8> {
    match bin {
        Bin::Mailbox(id) => [&[0][..], &id.0].concat(),
        Bin::Seats(phone) => [&[1][..], &phone.0].concat(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::MemoryDisk;

    #[test]
    fn a_rotten_row_fails_no_listing() {
        let (disk, id) = (MemoryDisk::default(), JournalId([1; 32]));
        let depot = StoreDepot::new(disk.store()).unwrap();
        let mut rows = depot.open(Bin::Mailbox(id)).unwrap();
        rows.put(&Bin::DIGEST_KEY, &[7; 8]).and_then(|()| rows.commit()).unwrap();
        depot.sync().unwrap();
        disk.rot(0).unwrap();
        let mut listed = Vec::new();
        depot.list(id..=id, &mut |it| listed.push(it)).unwrap();
        assert_eq!(listed, [Indexed { id, digest: Some([7; 8]) }]);
    }

    #[test]
    fn a_sync_keeps_only_what_each_bin_has_committed() {
        let (disk, bin) = (MemoryDisk::default(), Bin::Mailbox(JournalId([1; 32])));
        let all = |rows: &mut dyn Store| rows.scan(b"a", b"z", 9).unwrap();
        let synced = || {
            let depot = StoreDepot::new(disk.snapshot().to_disk().store()).unwrap();
            all(depot.open(bin).unwrap().as_mut())
        };
        let depot = StoreDepot::new(disk.store()).unwrap();
        let mut rows = depot.open(bin).unwrap();
        rows.put(b"changed", b"1").unwrap();
        rows.put(b"deleted", b"1").unwrap();
        rows.commit().unwrap();
        let committed = all(rows.as_mut());

        rows.put(b"added", b"2").unwrap();
        rows.put(b"changed", b"2").unwrap();
        rows.delete(b"deleted", b"e").unwrap();
        let latest = all(rows.as_mut());
        depot.sync().unwrap();
        assert_eq!(synced(), committed);
        assert_eq!(all(rows.as_mut()), latest);

        rows.commit().unwrap();
        depot.sync().unwrap();
        assert_eq!(synced(), latest);
    }
}
