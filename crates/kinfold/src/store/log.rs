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
//! replaces anything else is synced.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::blocks::readable;
use super::changes::Recent;
use super::page::malformed;
use super::sectors::Sectors;
use crate::folder::{At, Folder, Inode, lay_out, open_private};

/// A commit syncs only the first.
pub(super) const FILES: [&str; 2] = ["store-log", "store-log-copy"];
const PREFIX_BYTES: usize = 12;
/// A file grows by this many zeros, and is then only overwritten, so that most of its syncs have
/// no metadata to write.
const STEP_BYTES: u64 = 32 << 10;

pub(super) struct Log {
    paths: [PathBuf; 2],
    /// The first file, once a write has needed it.
    file: Option<(File, Inode)>,
    copy: Option<(File, Inode)>,
    records: Vec<u8>,
    /// The second file lacks the records from this byte on, because it had no room.
    uncopied: Option<usize>,
    /// The last record's checksum, or the edition.
    seed: u64,
    /// Whether both files are known to have been given the records, and the first to have on disk
    /// all that have no redo.
    pub is_settled: bool,
    /// Whether the last records may be on disk only as their redos.
    pub is_unsynced: bool,
    /// Whether neither file has the start of a record that could follow the last.
    is_end_clear: bool,
    /// The length of the first file.
    laid_bytes: u64,
}

impl Log {
    /// Opens the log, and reads the records that follow `edition`.
    pub fn open(
        folder: &Folder,
        sectors: &Sectors,
        edition: u64,
    ) -> Result<(Self, Recent), DiskError> {
        let paths = FILES.map(|name| folder.path().join(name));
        let found = [sectors.read_file(&paths[0])?, sectors.read_file(&paths[1])?];
        let (mut recent, mut records, mut seed) = (Recent::default(), Vec::new(), edition);
        while let Some((record, checksum)) =
            found.iter().find_map(|bytes| sound_record(bytes.get(records.len()..)?, seed))
        {
            recent.replay(&record[PREFIX_BYTES..]).ok_or_else(malformed)?;
            records.extend_from_slice(record);
            seed = checksum;
        }
        let is_settled = found.iter().all(|bytes| bytes.starts_with(&records));
        let ends =
            found.iter().flat_map(|bytes| bytes.iter().skip(records.len()).take(PREFIX_BYTES));
        let (is_end_clear, is_unsynced) = (ends.copied().all(|byte| byte == 0), false);
        let (file, copy, uncopied, laid_bytes) = (None, None, None, found[0].len() as u64);
        let log = Self {
            paths,
            file,
            copy,
            records,
            uncopied,
            seed,
            is_settled,
            is_unsynced,
            is_end_clear,
            laid_bytes,
        };
        Ok((log, recent))
    }

    /// The redo of `record` as the next one, unless that must be synced.
    pub fn redo_of(&self, record: &[u8]) -> Option<Vec<u8>> {
        // A power loss would free the room by which the file has grown, and a redo must need none.
        let fits = self.is_end_clear && self.end_with(record) <= self.laid_bytes;
        fits.then(|| [&self.seed.to_le_bytes(), record].concat())
    }

    /// Adds the record of `redo` if it is the next one. It is written when the log is settled.
    pub fn redo(&mut self, redo: &[u8], recent: &mut Recent) -> Result<(), DiskError> {
        self.is_unsynced = true;
        if let Some(record) = redo.strip_prefix(&self.seed.to_le_bytes()) {
            recent.replay(record).ok_or_else(malformed)?;
            self.push(record);
            self.is_settled = false;
        }
        Ok(())
    }

    /// Puts the unsynced records on disk.
    pub fn sync(&mut self, folder: &Folder, sectors: &Sectors) -> Result<(), DiskError> {
        self.is_settled &= self.ends_as_written(sectors)?;
        self.settle(folder)?;
        if self.is_unsynced && !self.records.is_empty() {
            let ((file, inode), path) =
                (open_once(&mut self.file, &self.paths[0])?, &self.paths[0]);
            folder.drive().sync(file).at(path).and_then(|()| inode.length_at(path))?;
        }
        self.is_unsynced = false;
        Ok(())
    }

    /// Writes the records afresh, if a file may lack some or not have them on disk.
    pub fn settle(&mut self, folder: &Folder) -> Result<(), DiskError> {
        if !self.is_settled && !self.records.is_empty() {
            self.file = None;
            self.write(folder, 0, FILES.len())?;
            folder.sync()?;
        }
        self.is_settled = true;
        Ok(())
    }

    /// Reads the records again, and notes whether both files still have them.
    pub fn check(&mut self, sectors: &Sectors) -> Result<(), DiskError> {
        for path in &self.paths {
            self.is_settled &= sectors.read_file(path)?.starts_with(&self.records);
        }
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
        self.is_settled &= self.ends_as_written(sectors)?;
        self.settle(folder)?;
        let start = self.records.len();
        self.push(record);
        self.write(folder, start, is_synced.into())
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
        (self.file, self.uncopied) = (None, None);
        (self.is_unsynced, self.is_end_clear) = (false, true);
    }

    /// Removes the bytes of earlier records. It must just have [restarted](Self::restart).
    pub fn erase(&mut self, folder: &Folder) -> Result<(), DiskError> {
        self.laid_bytes = 0;
        self.paths.iter().try_for_each(|path| {
            let file = open_private(path).at(path)?;
            file.set_len(0).and_then(|()| folder.drive().sync(&file)).at(path)
        })
    }

    /// Whether the first file still has the last bytes that it was given. It has not if it was cut,
    /// or an older copy was written over it.
    fn ends_as_written(&mut self, sectors: &Sectors) -> Result<bool, DiskError> {
        let start = self.records.len().saturating_sub(512);
        let mut found = vec![0; self.records.len() - start];
        let (file, _) = open_once(&mut self.file, &self.paths[0])?;
        let read = readable(sectors.read(file, &self.paths[0], &mut found, start as u64))?;
        Ok(read.is_some() && found == self.records[start..])
    }

    /// Writes the records from byte `start` on to the first file, and if it has room to the second.
    /// It syncs the first `synced` of the two.
    fn write(&mut self, folder: &Folder, start: usize, synced: usize) -> Result<(), DiskError> {
        let [path, copy] = &self.paths;
        let (file, inode) = open_once(&mut self.file, path)?;
        let length = inode.length_at(path)?;
        if length == 0 {
            // A commit syncs only the file, so its name must be on disk before its first byte.
            folder.sync()?;
        }
        let write = |file: &File, length, index, start| {
            write_from(file, length, &self.records, start)?;
            if index < synced { folder.drive().sync(file) } else { Ok(()) }
        };
        write(file, length, 0, start).at(path)?;
        self.laid_bytes = laid_bytes(length, &self.records);
        let start = self.uncopied.take().map_or(start, |uncopied| uncopied.min(start));
        // A copy that has been deleted or replaced is opened again.
        let known = self.copy.as_ref().and_then(|(_, inode)| inode.length_at(copy).ok());
        self.copy.take_if(|_| known.is_none());
        let copied = open_once(&mut self.copy, copy).and_then(|(file, inode)| {
            write(file, known.map_or_else(|| inode.length_at(copy), Ok)?, 1, start).at(copy)
        });
        match copied {
            Err(DiskError::Full) => self.uncopied = Some(start),
            written => written?,
        }
        (self.is_unsynced, self.is_end_clear) = (synced == 0, self.uncopied.is_none());
        Ok(())
    }
}

fn open_once<'a>(
    file: &'a mut Option<(File, Inode)>,
    path: &Path,
) -> Result<&'a (File, Inode), DiskError> {
    let open = || open_private(path).and_then(|file| Inode::of(&file).map(|inode| (file, inode)));
    let opened = file.take().map_or_else(open, Ok).at(path)?;
    Ok(file.insert(opened))
}

fn write_from(file: &File, length: u64, records: &[u8], start: usize) -> std::io::Result<()> {
    lay_out(file, length..laid_bytes(length, records))?;
    file.write_all_at(&[&records[start..], &[0; PREFIX_BYTES]].concat(), start as u64)
}

/// How long a file of `length` is once it has `records`.
fn laid_bytes(length: u64, records: &[u8]) -> u64 {
    let end = (records.len() + PREFIX_BYTES) as u64;
    if length < end { end.next_multiple_of(STEP_BYTES) } else { length }
}

/// The record at the start of `bytes` and its checksum, if it is sound and follows `seed`.
fn sound_record(bytes: &[u8], seed: u64) -> Option<(&[u8], u64)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (length, checksum) = (u32::from_le_bytes(*length) as usize, u64::from_le_bytes(*checksum));
    let changes = rest.get(..length).filter(|changes| !changes.is_empty())?;
    (xxh3_64_with_seed(changes, seed) == checksum)
        .then(|| (&bytes[..PREFIX_BYTES + length], checksum))
}
