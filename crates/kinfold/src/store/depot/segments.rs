//! The log: files that are only appended to, and deleted whole.
//!
//! A position counts all bytes that were ever written. A segment is named after its first.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use kinfold_core::DiskError;
use parking_lot::{Mutex, RwLock};

use super::cached;
use super::gathered::Gathered;
use super::index::Piece;
use super::open_files::{OpenFiles, SegmentFile};
use super::reserve::Reserve;
use super::synced::{Synced, SyncedFile};
use crate::folder::{At, Folder, check_name};
use crate::store::sectors::Sectors;

/// About what a record takes besides its piece. Moving the piece would not free that.
const HEADER_BYTES: i64 = 56;
const PREFIX: &str = "log-";
/// A segment is full at a sixty-fourth of what the log holds, within these bounds. So a small relay
/// gives room back in small steps, and a large one has few files.
pub(super) const SEGMENT_BYTES_MIN: u64 = 1 << 20;
const SEGMENT_BYTES_MAX: u64 = 128 << 20;

pub(super) struct Segments {
    pub folder: Folder,
    pub sectors: Arc<Sectors>,
    /// By first position.
    all: RwLock<BTreeMap<u64, Arc<Segment>>>,
    files: Arc<OpenFiles>,
    gathered: Gathered,
    /// The pieces that some bin names.
    live_bytes: AtomicU64,
    has_new_name: AtomicBool,
    syncing: Mutex<()>,
    /// After a sync has failed, the system may report success for what it has dropped, and reads may show damage.
    failure: OnceLock<DiskError>,
    pub synced: SyncedFile,
    pub reserve: Reserve,
}

pub(super) struct Segment {
    pub start: u64,
    file: SegmentFile,
    sectors: Arc<Sectors>,
    bytes: AtomicU64,
    /// Its pieces that some bin names.
    live_bytes: AtomicU64,
    is_unsynced: AtomicBool,
}

impl Segments {
    /// Opens the segments. New records come after all of them, after `end_min`, and after all that was `synced`.
    pub fn open(
        folder: Folder,
        sectors: Arc<Sectors>,
        end_min: u64,
        synced: Option<Synced>,
    ) -> Result<Self, DiskError> {
        let (mut all, files) = (BTreeMap::new(), OpenFiles::of(&folder));
        for entry in fs::read_dir(folder.path()).at(folder.path())? {
            let name = entry.at(folder.path())?.file_name();
            let digits = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
            if let Some(start) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
                all.insert(start, Arc::new(Segment::open((&folder, &files), &sectors, start)?));
            }
        }
        let synced = synced.unwrap_or_default();
        let end = all.values().map(|segment| segment.end()).fold(end_min.max(synced.to), u64::max);
        // A process that was killed may have left a name unsynced.
        let (live_bytes, has_new_name) = (AtomicU64::new(0), AtomicBool::new(true));
        Ok(Self {
            synced: SyncedFile::open(&folder, synced),
            folder,
            sectors,
            all: RwLock::new(all),
            files,
            gathered: Gathered::new(end),
            live_bytes,
            has_new_name,
            syncing: Mutex::default(),
            failure: OnceLock::new(),
            reserve: Reserve::default(),
        })
    }

    pub fn end(&self) -> u64 {
        self.gathered.end().at
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes.load(SeqCst)
    }

    pub fn all(&self) -> Vec<Arc<Segment>> {
        self.all.read().values().cloned().collect()
    }

    /// The segment that has the position `at`, unless its file has gone.
    pub fn find(&self, at: u64) -> Option<Arc<Segment>> {
        let all = self.all.read();
        all.range(..=at).next_back().map(|(_, it)| it).filter(|it| at < it.end()).cloned()
    }

    /// Counts `piece` as named by a bin, or with a `sign` of -1 as no longer named.
    pub fn count(&self, piece: &Piece, sign: i64) {
        let bytes = (sign * (i64::from(piece.bytes) + HEADER_BYTES)).cast_unsigned();
        if let Some(segment) = self.find(piece.at) {
            segment.live_bytes.fetch_add(bytes, SeqCst);
            self.live_bytes.fetch_add(bytes, SeqCst);
        }
    }

    /// Puts `record` at the end, once `sign` has been told where that is. It does not wait for the disk.
    /// A failure, which may show only at the next sync, leaves a gap that a replay steps over.
    pub fn append(
        &self,
        record: &mut [u8],
        may_wait: bool,
        sign: impl FnOnce(&mut [u8], u64),
    ) -> Result<u64, DiskError> {
        self.check()?;
        let mut end = self.gathered.end();
        let place = || self.place(&mut end.at, record.len() as u64);
        let (segment, at) = self.reserve.back(&self.folder, place)?;
        sign(record, at);
        if !(may_wait && Gathered::take(&mut end, (&segment, at), record)) {
            end.writing.push(at);
            drop(end);
            let written = self.write(&segment, at, record);
            written.is_err().then(|| self.synced.note_hole(at..at + record.len() as u64));
            self.gathered.end().writing.retain(|it| *it != at);
            written?;
        }
        Ok(at)
    }

    /// A piece of `segment`, unchecked.
    pub fn read(&self, segment: &Segment, piece: Piece) -> Result<Vec<u8>, DiskError> {
        if self.gathered.may_have(piece.at) {
            self.write_gathered()?;
        }
        segment.read(piece.at, piece.bytes as usize)
    }

    /// The same with zeros for what lies in bad sectors, and nothing if its segment has gone.
    pub fn read_around_damage(&self, piece: Piece) -> Result<Vec<u8>, DiskError> {
        self.write_gathered()?;
        let read = |it: Arc<Segment>| it.read_around_damage(piece.at, piece.bytes as usize);
        self.find(piece.at).map_or(Ok(Vec::new()), read)
    }

    /// The same as [`read`](Self::read), if that neither waits nor fails.
    pub fn read_at_hand(&self, piece: Piece) -> Option<Vec<u8>> {
        let segment = self.find(piece.at).filter(|_| !self.gathered.may_have(piece.at))?;
        cached::read(&*segment.file.at_hand()?, piece.at - segment.start, piece.bytes as usize)
    }

    /// Says that these pieces will soon be read.
    pub fn ask_for(&self, pieces: impl IntoIterator<Item = Piece>) {
        for Piece { at, bytes } in pieces {
            if let Some(segment) = self.find(at)
                && let Some(file) = segment.file.at_hand()
            {
                cached::ask_for(&file, at - segment.start, bytes);
            }
        }
    }

    /// Makes all records so far survive a power loss. That takes one fsync, unless a segment is new.
    pub fn sync(&self) -> Result<(), DiskError> {
        let _only = self.syncing.lock();
        self.check()?;
        let to = self.gathered.end().of_finished();
        self.sync_files().inspect_err(|error| _ = self.failure.set(error.clone()))?;
        self.synced.advance(to);
        Ok(())
    }

    /// The size at which a segment is full.
    pub fn full_bytes(&self) -> u64 {
        (self.live_bytes() / 64).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX)
    }

    /// Writes a record that a start has read. Some file systems need room even for that.
    pub fn write_afresh(&self, segment: &Segment, at: u64, record: &[u8]) -> Result<(), DiskError> {
        match self.write(segment, at, record) {
            Err(DiskError::Full) => {
                self.reserve.spend(&self.folder).and_then(|()| self.write(segment, at, record))
            }
            written => written,
        }
    }

    fn write(&self, segment: &Segment, at: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let file = segment.file.get().map_err(as_failure)?;
        let write = || file.write_all_at(bytes, at - segment.start).at(&segment.file.path);
        let written = self.reserve.back(&self.folder, write);
        segment.file.pin(file);
        segment.is_unsynced.store(true, SeqCst);
        written
    }

    fn check(&self) -> Result<(), DiskError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn write_gathered(&self) -> Result<(), DiskError> {
        self.gathered.write_all(|segment, at, bytes| self.write(segment, at, bytes))
    }

    fn sync_files(&self) -> Result<(), DiskError> {
        self.write_gathered()?;
        let is_unsynced =
            |it: &&Arc<Segment>| it.is_unsynced.load(SeqCst) && it.is_unsynced.swap(false, SeqCst);
        let unsynced = Vec::from_iter(self.all.read().values().filter(is_unsynced).cloned());
        for segment in unsynced {
            let (file, path) = (segment.file.unpin().map_err(as_failure)?, &segment.file.path);
            file.sync_data().at(path)?;
            check_name(path, &file)?;
        }
        if self.has_new_name.swap(false, SeqCst) { self.folder.sync() } else { Ok(()) }
    }

    /// Deletes a segment. Those who are reading it can finish.
    pub fn remove(&self, segment: &Segment) -> Result<(), DiskError> {
        self.all.write().remove(&segment.start);
        segment.file.detach();
        self.folder.remove(&name_of(segment.start))
    }

    /// Has the next record start a new segment, so that the last one can be cleaned.
    pub fn close_last(&self) {
        let mut end = self.gathered.end();
        end.at += u64::from(self.find(end.at.saturating_sub(1)).is_some());
    }

    fn place(&self, end: &mut u64, bytes: u64) -> Result<(Arc<Segment>, u64), DiskError> {
        let full_bytes = self.full_bytes();
        let last = self.all.read().values().next_back().cloned();
        let segment = match last.filter(|last| last.end() == *end && last.bytes() < full_bytes) {
            Some(last) => last,
            None => {
                let segment =
                    Arc::new(Segment::open((&self.folder, &self.files), &self.sectors, *end)?);
                self.has_new_name.store(true, SeqCst);
                self.all.write().insert(*end, segment.clone());
                segment
            }
        };
        segment.bytes.fetch_add(bytes, SeqCst);
        *end += bytes;
        Ok((segment, *end - bytes))
    }
}

impl Segment {
    fn open(
        (folder, files): (&Folder, &Arc<OpenFiles>),
        sectors: &Arc<Sectors>,
        start: u64,
    ) -> Result<Self, DiskError> {
        let (file, bytes) = SegmentFile::open(files, folder.path().join(name_of(start)))?;
        let (live_bytes, is_unsynced) = Default::default();
        Ok(Self {
            start,
            file,
            sectors: sectors.clone(),
            bytes: bytes.into(),
            live_bytes,
            is_unsynced,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(SeqCst)
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes()
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes.load(SeqCst)
    }

    pub fn dead_bytes(&self) -> u64 {
        self.bytes().saturating_sub(self.live_bytes())
    }

    /// Has the next sync cover it, since a process that was killed may not have.
    pub fn doubt(&self) {
        self.is_unsynced.store(true, SeqCst);
    }

    /// The `bytes` from position `at`, unchecked.
    fn read(&self, at: u64, bytes: usize) -> Result<Vec<u8>, DiskError> {
        let mut buffer = vec![0; bytes];
        self.sectors
            .read(&*self.file.get()?, &self.file.path, &mut buffer, at - self.start)
            .map(|()| buffer)
    }

    /// All bytes from position `at`, with zeros for those in bad sectors.
    pub fn read_to_end(&self, at: u64) -> Result<Vec<u8>, DiskError> {
        self.read_around_damage(at, (self.end() - at) as usize)
    }

    fn read_around_damage(&self, at: u64, bytes: usize) -> Result<Vec<u8>, DiskError> {
        self.sectors.read_around_damage(&*self.file.get()?, &self.file.path, bytes, at - self.start)
    }
}

/// A file that goes amid writes has taken more with it than one bin's rows.
fn as_failure(error: DiskError) -> DiskError {
    if let DiskError::Damaged(why) = error { DiskError::Failed(why) } else { error }
}

fn name_of(start: u64) -> String {
    format!("{PREFIX}{start:016x}")
}
