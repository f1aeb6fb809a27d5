//! The log: the commits since the last checkpoint, one record each.
//!
//! A record is its length (4 bytes) and an XXH3 (8), both little-endian, and then its changes. The
//! first checksum is seeded with the checkpoint's edition, and each other with the one before. So
//! records count only in order, and only on top of the very state that they were written for.
//!
//! A lost record would thus take all later ones along. So each is also written to a second file, and is
//! read from whichever has it. Damage to the same record in both ends the log early, which gives an
//! older state.
//!
//! A record need not be synced if the vault keeps its redo: the checksum before it, and its changes.
//! A redo fits only where the log ends with that checksum. So a power loss must never bring another
//! record to light there. That is why an empty prefix follows the last record, and a record that
//! replaces anything else is synced. The redo is a second copy too, so the second file gets such a
//! record only with the next sync.
//!
//! The second file is written only once the first is synced, and is then synced itself. So a power loss
//! finds at most one of them being written.

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::changes::Recent;
use super::log_file::LogFile;
use super::page::malformed;
use super::sectors::{Sectors, unreadable};
use crate::folder::Folder;

pub(super) const FILES: [&str; 2] = ["store-log", "store-log-copy"];
const PREFIX_BYTES: usize = 12;

pub(super) struct Log {
    file: LogFile,
    copy: LogFile,
    records: Vec<u8>,
    /// The second file has this many bytes of the records.
    copied_bytes: usize,
    /// Up to the one with this checksum, each record is in the second file or has a redo.
    kept_twice: u64,
    /// The last record's checksum, or the edition.
    seed: u64,
    /// Whether the first file is known to have been given the records, and both to have on disk
    /// all that they were given without a redo.
    pub is_settled: bool,
    /// Whether the last records may be on disk only as their redos.
    pub is_unsynced: bool,
    /// Whether the first file has no start of a record that could follow the last.
    is_end_clear: bool,
}

impl Log {
    /// Opens the log, and reads the records that follow `edition`. If a write may have failed, it reads
    /// the rest of the files too, so that a bad sector there is noticed.
    pub fn open(
        folder: &Folder,
        sectors: &Sectors,
        edition: u64,
        may_have_failed: bool,
    ) -> Result<(Self, Recent), DiskError> {
        let [file, copy] = FILES.map(|name| LogFile::open(folder.path().join(name)));
        let (file, copy, mut recent) = (file?, copy?, Recent::default());
        let mut records = Vec::with_capacity(file.length as usize);
        let (mut seed, mut end, mut is_whole) = (edition, 0, true);
        let is_end_clear = loop {
            file.read_on(sectors, &mut records, end + PREFIX_BYTES)?;
            let next = record_end(&records, end);
            file.read_on(sectors, &mut records, next)?;
            if let Some(checksum) = records.get(end..next).and_then(|it| checksum(it, seed)) {
                recent.replay(&records[end + PREFIX_BYTES..next]).ok_or_else(malformed)?;
                (seed, end) = (checksum, next);
                continue;
            }
            let given_up = sectors.given_up();
            let spare_bytes = record_end(&copy.read(sectors, end, PREFIX_BYTES)?, 0);
            let fits = end.saturating_add(spare_bytes) as u64 <= copy.length;
            let spare = copy.read(sectors, end, if fits { spare_bytes } else { 0 })?;
            if checksum(&spare, seed).is_none() {
                if let with_copy = sectors.given_up()
                    && with_copy > given_up
                    && file.read(sectors, end, next - end).map(|_| sectors.given_up())? > with_copy
                {
                    return Err(unreadable(&folder.path().join(FILES[0])));
                }
                break records[end..].iter().take(PREFIX_BYTES).all(|byte| *byte == 0);
            }
            records.splice(end..records.len().min(end + spare.len()), spare);
            is_whole = false;
        };
        records.truncate(end);
        let (copied_bytes, kept_twice) = shared(&records, &copy.read(sectors, 0, end)?, edition);
        let (is_settled, is_unsynced) = (is_whole, false);
        let mut log = Self {
            file,
            copy,
            records,
            copied_bytes,
            kept_twice,
            seed,
            is_settled,
            is_unsynced,
            is_end_clear,
        };
        if may_have_failed {
            log.check(sectors)?;
        }
        Ok((log, recent))
    }

    /// The redo of `record` as the next one, unless that must be synced.
    pub fn redo_of(&self, record: &[u8]) -> Option<Vec<u8>> {
        // A power loss would free the room by which a file has grown, and a redo must need none.
        let fits =
            self.is_end_clear && self.end_with(record) <= self.file.length.min(self.copy.length);
        fits.then(|| [&self.seed.to_le_bytes(), record].concat())
    }

    /// Adds the record of `redo` if it is the next one. It is written when the log is settled.
    pub fn redo(&mut self, redo: &[u8], recent: &mut Recent) -> Result<(), DiskError> {
        self.is_unsynced = true;
        if let Some(record) = redo.strip_prefix(&self.kept_twice.to_le_bytes()) {
            self.kept_twice = xxh3_64_with_seed(record, self.kept_twice);
        }
        if let Some(record) = redo.strip_prefix(&self.seed.to_le_bytes()) {
            recent.replay(record).ok_or_else(malformed)?;
            self.push(record);
            self.is_settled = false;
        }
        Ok(())
    }

    /// Whether each record is in the second file, or has a redo that the log has seen.
    pub fn is_kept_twice(&self) -> bool {
        self.kept_twice == self.seed
    }

    /// Puts the unsynced records on disk.
    pub fn sync(&mut self, folder: &Folder, sectors: &Sectors) -> Result<(), DiskError> {
        self.is_settled &= self.ends_as_written(sectors)?;
        self.settle(folder)?;
        if self.is_unsynced && !self.records.is_empty() {
            self.file.sync(folder).and_then(|()| self.file.check_name())?;
            self.complete_copy(folder)?;
        }
        self.is_unsynced = false;
        Ok(())
    }

    /// Writes the records afresh, if a file may lack some or not have them on disk.
    pub fn settle(&mut self, folder: &Folder) -> Result<(), DiskError> {
        if !self.is_settled && !self.records.is_empty() {
            self.file.close();
            self.write(folder, 0).and_then(|()| self.file.sync(folder))?;
            self.complete_copy(folder)?;
            folder.sync()?;
            self.is_unsynced = false;
        }
        self.is_settled = true;
        Ok(())
    }

    /// Reads the records again, and notes whether both files still have them.
    pub fn check(&mut self, sectors: &Sectors) -> Result<(), DiskError> {
        let copied = &self.records[..self.copied_bytes];
        self.is_settled &= self.file.starts_with(sectors, &self.records)?;
        self.is_settled &= self.is_kept_twice() && self.copy.starts_with(sectors, copied)?;
        Ok(())
    }

    /// Where the log would end with a further record, and the empty prefix after it.
    pub fn end_with(&self, record: &[u8]) -> u64 {
        (self.records.len() + 2 * PREFIX_BYTES + record.len()) as u64
    }

    /// Adds a record. After an error, only a [restart](Self::restart) may follow.
    pub fn append(
        &mut self,
        folder: &Folder,
        sectors: &Sectors,
        record: &[u8],
        is_synced: bool,
    ) -> Result<(), DiskError> {
        self.is_settled &= self.is_kept_twice() && self.ends_as_written(sectors)?;
        self.settle(folder)?;
        if is_synced {
            self.reserve_copy(folder, self.end_with(record))?;
        }
        let start = self.records.len();
        self.push(record);
        self.kept_twice = self.seed;
        self.write(folder, start)?;
        self.is_unsynced = !is_synced;
        if is_synced {
            self.file.sync(folder).and_then(|()| self.complete_copy(folder))?;
        }
        Ok(())
    }

    fn push(&mut self, record: &[u8]) {
        self.seed = xxh3_64_with_seed(record, self.seed);
        for part in [&(record.len() as u32).to_le_bytes()[..], &self.seed.to_le_bytes(), record] {
            self.records.extend_from_slice(part);
        }
    }

    /// Starts again, on top of a new checkpoint.
    pub fn restart(&mut self, edition: u64) {
        (self.records, self.seed, self.is_settled) = (Vec::new(), edition, true);
        self.file.close();
        (self.copied_bytes, self.kept_twice) = (0, edition);
        (self.is_unsynced, self.is_end_clear) = (false, true);
    }

    /// Removes the bytes of earlier records. It must just have [restarted](Self::restart).
    pub fn erase(&mut self, folder: &Folder) -> Result<(), DiskError> {
        self.file.erase(folder).and_then(|()| self.copy.erase(folder))
    }

    /// Whether the first file still has the last bytes that it was given. It has not if it was cut,
    /// or an older copy was written over it.
    fn ends_as_written(&mut self, sectors: &Sectors) -> Result<bool, DiskError> {
        let start = self.records.len().saturating_sub(512);
        self.file.has(sectors, &self.records[start..], start)
    }

    /// Writes the records from byte `start` on to the first file.
    fn write(&mut self, folder: &Folder, start: usize) -> Result<(), DiskError> {
        self.file.reserve(folder, (self.records.len() + PREFIX_BYTES) as u64)?;
        (self.copied_bytes, self.is_end_clear) = (self.copied_bytes.min(start), true);
        self.file.write(&with_empty_prefix(&self.records[start..]), start)
    }

    fn reserve_copy(&mut self, folder: &Folder, end: u64) -> Result<(), DiskError> {
        // A copy that has been deleted or replaced is opened again, and gets all records.
        if self.copy.check_name().is_err() || self.copy.length < self.copied_bytes as u64 {
            self.copy.close();
            self.copied_bytes = 0;
        }
        self.copy.reserve(folder, end)
    }

    /// Puts the records that the second file lacks on disk there. The first must have them on disk.
    fn complete_copy(&mut self, folder: &Folder) -> Result<(), DiskError> {
        match self.reserve_copy(folder, (self.records.len() + PREFIX_BYTES) as u64) {
            // Each commit takes that room first. But 0.8.0 did not, and its full disk must not stop reads.
            Err(DiskError::Full) => return Ok(()),
            reserved => reserved?,
        }
        let start = self.copied_bytes;
        if start < self.records.len() {
            self.copy.write(&with_empty_prefix(&self.records[start..]), start)?;
            self.copy.sync(folder)?;
        }
        (self.copied_bytes, self.kept_twice) = (self.records.len(), self.seed);
        Ok(())
    }
}

/// The length of the first of `records` that `copy` has too, and the checksum that they end with.
fn shared(records: &[u8], copy: &[u8], edition: u64) -> (usize, u64) {
    let (mut end, mut seed) = (0, edition);
    while let Some(record) = copy.get(end..record_end(records, end))
        && records[end..].starts_with(record)
        && let Some(checksum) = checksum(record, seed)
    {
        (end, seed) = (end + record.len(), checksum);
    }
    (end, seed)
}

fn with_empty_prefix(records: &[u8]) -> Vec<u8> {
    [records, &[0; PREFIX_BYTES]].concat()
}

/// Where the record at `start` ends, or its prefix if `bytes` do not have its length.
fn record_end(bytes: &[u8], start: usize) -> usize {
    let length = bytes.get(start..).and_then(<[u8]>::first_chunk);
    (start + PREFIX_BYTES).saturating_add(length.map_or(0, |it| u32::from_le_bytes(*it) as usize))
}

/// The checksum of `record`, if it is sound and follows `seed`.
fn checksum(record: &[u8], seed: u64) -> Option<u64> {
    let (prefix, changes) = record.split_at_checked(PREFIX_BYTES)?;
    let checksum = u64::from_le_bytes(*prefix.last_chunk()?);
    (!changes.is_empty()
        && record.len() == record_end(record, 0)
        && xxh3_64_with_seed(changes, seed) == checksum)
        .then_some(checksum)
}
