//! A relay's disk: one log for all bins, in which each bin keeps its rows together.
//!
//! A commit appends one record with what changed, as a new *layer* of its bin. Once a bin has
//! several, the commit rewrites the newest ones as one, so a bin is always a few reads. An index in
//! memory says where the layers are.
//!
//! | File | Holds |
//! | --- | --- |
//! | `log-POSITION` | a segment of the log |
//! | `index` | the index as of some position in the log |
//! | `synced` | how far the log is on disk |
//! | `unreadable` | where a read failed, until it works or its file has gone |
//! | `lock` | the lock |
//! | `origin` | what tells this folder from its copies |
//! | `origin.new/` | keeps a relay from starting after its import |
//! | `reserve` | zeros, which are deleted when the disk is full |
//! | `purging` | nothing; it says that a purge has yet to end |

mod bar;
mod bin;
mod cached;
mod cleaning;
#[cfg(feature = "fuzzing")]
pub(super) mod fuzzing;
mod gathered;
mod head;
mod headroom;
mod index;
mod logged;
mod open_files;
mod opening;
mod purge;
mod remains;
mod replay;
mod reserve;
mod scrub;
mod segments;
mod shelf;
mod snapshot;
mod stint;
mod stopped;
mod synced;

use std::ops::{Bound, RangeInclusive};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use kinfold_core::layout::Partition;
use kinfold_core::{
    Bin, Depot, DiskError, Indexed, JournalId, Losses, PeerKey, Remains, Stint, Store,
};
use parking_lot::Mutex;

pub(crate) use self::bin::OpenBin;
pub(crate) use self::index::Name as BinName;
use self::index::{Action, CHECKSUM_BYTES, Entry, Header, Name, Piece, SHARDS, Shard};
use self::logged::Logged;
pub use self::opening::open_mailboxes;
pub(crate) use self::opening::{has_depot, open_noted_mailboxes};
use self::purge::Purge;
use self::replay::{Skipped, replay};
use self::segments::{Segment, Segments};
pub(crate) use self::shelf::{Change, Shelf};
use self::snapshot::{Saved, Snapshot};
pub(crate) use self::stopped::StoppedFolder;
use self::synced::Synced;
use super::sectors::Sectors;
use crate::folder::{Folder, unless_full};

/// A [`Depot`] in one folder. The folder is free once this and all its open bins are dropped.
pub struct FileDepot {
    shared: Arc<Shared>,
    /// Only one cleaning runs at a time.
    saved: Mutex<Saved>,
    scrub: Mutex<scrub::Scrub>,
    stint: OnceLock<Stint>,
    /// Whether its opening has stepped over what may have been a record.
    has_skipped: bool,
    /// Whether that had been synced, and was of a bin that it cannot name.
    has_gone_back: bool,
    headroom: headroom::Headroom,
}

struct Shared {
    /// A record is written under its bin's lock, so a shard has the records before some position.
    shards: Vec<Mutex<Shard>>,
    log: Segments,
    salt: u64,
    held_bytes: AtomicU64,
    mailbox_count: AtomicU64,
    /// For each partition, the sum of the terms of its mailboxes.
    sums: Vec<AtomicU64>,
    losses: Mutex<Losses>,
    purge: Mutex<Purge>,
    /// Whether the last cleaning has left work for the next.
    is_cleaning: AtomicBool,
    suspects: scrub::Suspects,
}

impl FileDepot {
    /// Opens the depot in `dir`, making both if they are missing. It reads the index and the end of
    /// the log. Fails with [`DiskError::InUse`] if it is open already, here or in another process.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        let folder = Folder::open(dir)?;
        let sectors = Arc::new(Sectors::open(&folder)?);
        Self::of(folder, sectors)
    }

    fn of(folder: Folder, sectors: Arc<Sectors>) -> Result<Self, DiskError> {
        let snapshot = Snapshot::read(&folder, &sectors)?;
        let ends = snapshot.iter().flat_map(|snapshot| &snapshot.shards).map(|(_, end)| *end);
        let synced = Synced::read(&folder, &sectors)?;
        let log = Segments::open(folder, sectors, ends.max().unwrap_or(0), synced.clone())?;
        let is_index_damaged = snapshot.as_ref().is_some_and(|it| it.is_damaged);
        let mut skipped = Skipped::default();
        let (salt, shards, mut saved) = match snapshot {
            Some(Snapshot { salt, mut shards, saved, is_old, .. }) => {
                skipped = replay((&log, synced.as_ref()), saved.start, salt, &mut shards)?;
                let shards = Vec::from_iter(shards.into_iter().map(|(shard, _)| Mutex::new(shard)));
                let saved = if is_old && !log.folder.is_read_only {
                    Snapshot::upgrade(salt, &shards, &log, saved)?
                } else {
                    saved
                };
                (salt, shards, saved)
            }
            None if log.folder.is_read_only => {
                return Err(DiskError::Damaged("the mailboxes have no index".into()));
            }
            None => {
                let salt = getrandom::u64().map_err(|why| DiskError::Failed(why.to_string()))?;
                let shards = Vec::from_iter((0..SHARDS).map(|_| Mutex::default()));
                let saved = Snapshot::write(salt, &shards, &log)?;
                (salt, shards, saved)
            }
        };
        let (purge, (held_bytes, mailbox_count, is_cleaning)) =
            (Purge::open(&log.folder)?.into(), Default::default());
        let sums = Partition::all().map(|_| AtomicU64::default()).collect();
        let Skipped { mut losses, damaged, is_any: has_skipped } = skipped;
        let has_gone_back = losses.has_unnamed;
        losses.has_unnamed |= is_index_damaged;
        let shared = Shared {
            shards,
            log,
            salt,
            held_bytes,
            mailbox_count,
            sums,
            losses: losses.into(),
            purge,
            is_cleaning,
            suspects: damaged.into(),
        };
        let lost: usize = shared.shards.iter().map(|it| shared.take_stock(&mut it.lock())).sum();
        saved.is_spoilt = lost > 0 || *shared.losses.lock() != Losses::default();
        let headroom = headroom::Headroom::of(shared.log.folder.path());
        Ok(Self {
            shared: Arc::new(shared),
            saved: Mutex::new(saved),
            scrub: scrub::Scrub::new().into(),
            stint: OnceLock::new(),
            has_skipped,
            has_gone_back,
            headroom,
        })
    }

    /// Shows that the disk takes writes, which opening does not, and syncs what a killed process left.
    /// From now on it keeps a reserve, with which it can free a full disk. `noted` is the number of
    /// the folder that the relay had last. Returns this folder's number, if it could be stored.
    pub fn prepare(&self, noted: Option<u64>) -> Result<Option<u64>, DiskError> {
        let log = &self.shared.log;
        let (stint, is_kept) = stint::begin(&log.folder, &log.sectors, noted, self.has_gone_back)?;
        self.stint.get_or_init(|| stint);
        self.shared.lay_reserve(*self.saved.lock())?;
        unless_full(self.shared.try_writing())?;
        log.sync().map(|()| is_kept.then_some(stint.folder))
    }
}

impl Depot for FileDepot {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        Ok(Box::new(Logged::open(self.shared.clone(), bin)?))
    }

    fn open_at_hand(&self, bin: Bin) -> Option<Box<dyn Store>> {
        Some(Box::new(Logged::open_at_hand(self.shared.clone(), bin)?))
    }

    fn salvage(&self, bin: Bin) -> Result<Remains, DiskError> {
        remains::of(&self.shared, bin)
    }

    fn stint(&self) -> Stint {
        self.stint.get().copied().unwrap_or_default()
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        self.shared.forget(bin.into(), None)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.shared.log.sync()?;
        self.headroom.look(self.shared.log.folder.path(), self.held_bytes());
        Ok(())
    }

    fn tidy(&self) -> Result<(), DiskError> {
        self.shared.clean_and_sync(&mut self.saved.lock(), self.is_short())?;
        self.headroom.look(self.shared.log.folder.path(), self.held_bytes());
        Ok(())
    }

    fn scrub(&self) -> Result<Vec<Bin>, DiskError> {
        self.scrub.lock().step(&self.shared)
    }

    fn purge(&self) -> Result<(), DiskError> {
        self.shared.purge.lock().ask(&self.shared.log.folder)
    }

    fn is_full(&self) -> bool {
        self.shared.log.reserve.is_spent()
    }

    fn room_bytes(&self) -> u64 {
        if self.is_full() { 0 } else { self.headroom.bytes_left(self.held_bytes()) }
    }

    fn free_bytes(&self) -> u64 {
        let folder = self.shared.log.folder.path();
        if self.is_full() { 0 } else { crate::folder::free_bytes(folder).unwrap_or(u64::MAX) }
    }

    fn spend_reserve(&self) -> Result<(), DiskError> {
        let log = &self.shared.log;
        self.headroom.look(log.folder.path(), self.held_bytes());
        if self.is_short() { log.reserve.give_up(&log.folder) } else { Ok(()) }
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        let after = id.map(|id| Name::from(Bin::Mailbox(id)));
        let range =
            (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Excluded(Name(true, [0; 32])));
        let mut shards = self.shared.shards[after.map_or(0, Name::shard)..].iter();
        Ok(shards
            .find_map(|shard| shard.lock().range(range).next().map(|(name, _)| JournalId(name.1))))
    }

    fn next_phone(&self, phone: Option<PeerKey>) -> Result<Option<PeerKey>, DiskError> {
        let after = phone.map(|phone| Name::from(Bin::Seats(phone)));
        let range =
            (after.map_or(Bound::Included(Name(true, [0; 32])), Bound::Excluded), Bound::Unbounded);
        let mut shards = self.shared.shards[after.map_or(0, Name::shard)..].iter();
        Ok(shards
            .find_map(|shard| shard.lock().range(range).next().map(|(name, _)| PeerKey(name.1))))
    }

    fn list(
        &self,
        ids: RangeInclusive<JournalId>,
        visit: &mut dyn FnMut(Indexed),
    ) -> Result<(), DiskError> {
        let [first, last] = [ids.start(), ids.end()].map(|id| Name::from(Bin::Mailbox(*id)));
        for shard in self.shared.shards[..=last.shard()].iter().skip(first.shard()) {
            let shard = shard.lock();
            let bins = shard.range(first..).take_while(|(name, _)| **name <= last);
            bins.filter_map(|(name, entry)| entry.listed(*name)).for_each(&mut *visit);
        }
        Ok(())
    }

    fn partition_sums(&self) -> Result<Vec<u64>, DiskError> {
        Ok(self.shared.sums.iter().map(|sum| sum.load(Relaxed)).collect())
    }

    fn take_losses(&self) -> Losses {
        std::mem::take(&mut self.shared.losses.lock())
    }

    fn has_losses(&self) -> bool {
        *self.shared.losses.lock() != Losses::default()
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        Ok(self.shared.mailbox_count.load(Relaxed))
    }

    fn held_bytes(&self) -> u64 {
        self.shared.held_bytes.load(Relaxed)
    }
}

impl Shared {
    /// Counts a shard's bins. Returns how many have lost part of their files, and drops those unless they are salvaged.
    fn take_stock(&self, shard: &mut Shard) -> usize {
        let is_there = |piece: &Piece| {
            self.log.find(piece.at).is_some_and(|it| piece.at + u64::from(piece.bytes) <= it.end())
        };
        let mut lost = 0;
        shard.retain(|name, entry| {
            let gone = entry.pieces.iter_mut().filter(|piece| !is_there(piece));
            let gone = gone.map(|piece| *piece = Piece::MISSING).count();
            if gone > 0 {
                lost += 1;
                self.note_lost(*name);
                self.suspects.lock().insert(*name);
            }
            gone == 0 || (entry.is_salvaged() && gone < entry.pieces.len())
        });
        self.mailbox_count.fetch_add(shard.keys().filter(|name| !name.0).count() as u64, Relaxed);
        for (name, entry) in &*shard {
            self.add_to_sum(*name, term(*name, Some(entry)));
            entry.pieces.iter().for_each(|piece| self.log.count(piece, 1));
            self.count(0, entry.held_bytes);
        }
        lost
    }

    /// A bin's state, its size, and the layers of its head.
    fn read_head(&self, bin: Bin) -> Result<(u32, u64, Vec<Vec<u8>>), DiskError> {
        let name = Name::from(bin);
        let shard = self.shards[name.shard()].lock();
        let Some(entry) = shard.get(&name) else { return Ok((0, 0, Vec::new())) };
        let (state, held_bytes) = (entry.state, entry.held_bytes);
        let layers = Vec::from_iter(entry.split().1.iter().map(|it| (self.log.find(it.at), *it)));
        drop(shard);
        self.log.ask_for(layers.iter().skip(1).map(|(_, piece)| *piece));
        let layers =
            layers.iter().map(|(segment, piece)| self.read(name, segment.as_ref(), *piece));
        Ok((state, held_bytes, layers.collect::<Result<_, _>>()?))
    }

    fn read_leaf(&self, bin: Bin, state: u32, place: u32) -> Result<Vec<u8>, DiskError> {
        let name = Name::from(bin);
        let shard = self.shards[name.shard()].lock();
        let piece = shard.get(&name).and_then(|it| it.leaf(state, place)).ok_or_else(lost)?;
        let segment = self.log.find(piece.at);
        drop(shard);
        self.read(name, segment.as_ref(), piece)
    }

    fn read(
        &self,
        name: Name,
        segment: Option<&Arc<Segment>>,
        piece: Piece,
    ) -> Result<Vec<u8>, DiskError> {
        name.opened(self.log.read(segment.ok_or_else(lost)?, piece)?).ok_or_else(lost)
    }

    /// Looks at a bin's entry, unless a thread has its lock, which may be waiting for the disk.
    fn peek<T>(&self, bin: Bin, look: impl FnOnce(&Entry) -> Option<T>) -> Option<T> {
        let name = Name::from(bin);
        look(self.shards[name.shard()].try_lock()?.get(&name)?)
    }

    /// No position is ever used again, so a piece that has moved since is sound or gone.
    fn read_at_hand(&self, bin: Bin, piece: Piece) -> Option<Vec<u8>> {
        Name::from(bin).opened(self.log.read_at_hand(piece)?)
    }

    /// Returns the bin's new state.
    fn commit(&self, bin: Bin, action: Action, pieces: &[Vec<u8>]) -> Result<u32, DiskError> {
        self.record(bin.into(), action, pieces)?.ok_or_else(lost)
    }

    /// Drops a bin, or with `piece` only if it still has that.
    fn forget(&self, name: Name, piece: Option<Piece>) -> Result<(), DiskError> {
        let action = piece.map_or(Action::Forget, |piece| Action::Move(piece.at));
        self.record(name, action, &[]).map(drop)
    }

    /// Writes and applies a record if it fits its bin, and then returns the bin's new state.
    fn record(
        &self,
        name: Name,
        action: Action,
        pieces: &[Vec<u8>],
    ) -> Result<Option<u32>, DiskError> {
        let piece_bytes =
            pieces.iter().map(|piece| (piece.len() + CHECKSUM_BYTES) as u32).collect();
        let header = Header { name, action, piece_bytes };
        let mut record = header.encode();
        let start = record.len() as u64;
        record.reserve(header.pieces_bytes());
        pieces.iter().for_each(|piece| name.seal(piece, &mut record));

        let mut shard = self.shards[name.shard()].lock();
        if !header.fits(&shard) {
            return Ok(None);
        }
        // Cleaning and forgetting go on after a write that finds no room, so they must hear of that at once.
        let may_wait = header.action.commit().is_some() && self.log.reserve.is_laid();
        let at = self.append(&mut record, may_wait)?;
        // An open bin counts its own changes as it makes them.
        if pieces.is_empty() && header.action.commit().is_none() {
            self.count(shard.get(&name).map_or(0, |entry| entry.held_bytes), 0);
        }
        if pieces.is_empty() && matches!(header.action, Action::Move(_)) {
            self.note_lost(name);
        }
        let (bins_before, term_before) = (shard.len() as u64, term(name, shard.get(&name)));
        let outcome = header.apply(&mut shard, at + start);
        self.add_to_sum(name, term(name, shard.get(&name)).wrapping_sub(term_before));
        if !name.0 {
            self.mailbox_count.fetch_add((shard.len() as u64).wrapping_sub(bins_before), Relaxed);
        }
        outcome.added.iter().for_each(|piece| self.log.count(piece, 1));
        outcome.dropped.iter().for_each(|piece| self.log.count(piece, -1));
        Ok(Some(outcome.state))
    }

    fn note_lost(&self, name: Name) {
        self.losses.lock().add(name.into());
    }

    /// Writes a record that fits no bin.
    fn try_writing(&self) -> Result<(), DiskError> {
        let (name, action) = (Name(false, [0; 32]), Action::Move(u64::MAX));
        self.append(&mut Header { name, action, piece_bytes: Vec::new() }.encode(), false).map(drop)
    }

    fn append(&self, record: &mut [u8], may_wait: bool) -> Result<u64, DiskError> {
        self.log.append(record, may_wait, |record, at| Header::sign(record, self.salt ^ at))
    }

    fn add_to_sum(&self, name: Name, term: u64) {
        self.sums[Partition::of(&name.1).index()].fetch_add(term, Relaxed);
    }

    /// Notes that a bin's rows went from `before` to `after` bytes.
    fn count(&self, before: u64, after: u64) {
        self.held_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
    }
}

/// What a bin adds to its partition's sum.
fn term(name: Name, entry: Option<&Entry>) -> u64 {
    entry.and_then(|entry| entry.listed(name)).map_or(0, Indexed::term)
}

fn lost() -> DiskError {
    DiskError::Damaged("part of a mailbox is missing or fails its checksum".into())
}
