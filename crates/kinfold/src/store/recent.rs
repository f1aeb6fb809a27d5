//! The newest small commits, which have not reached the database yet.
//!
//! They lie in a file of fixed length, so that a commit overwrites one block and its sync has no
//! metadata to write. A record is the database's *edition* (4 bytes), its own length (4), its changes
//! and an XXH3 (8). A change is the lengths of its key and value (4 each), and then both. Numbers are
//! little-endian.
//!
//! Each commit of the database draws a new edition, and each checksum is seeded with the one before.
//! So records count only in order, and only on top of the very state that they were written for.
//! Damage ends them early, which gives an older state.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Bound;
use std::os::unix::fs::FileExt;

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::folder::{At, Folder, is_bad_sector, open_private};

const FILE: &str = "store-recent";
/// Each open reads all of it. It holds about 40 saves.
const FILE_BYTES: usize = 64 << 10;
/// A larger commit is not worth writing twice.
const RECORD_BYTES_MAX: usize = 32 << 10;
/// The two numbers that start a record or a change.
const PAIR_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 8;
/// The length that stands for a deleted row's value.
const DELETED: u32 = u32::MAX;

/// Rows by key. `None` is a row that was deleted.
pub(super) type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// By default it has no room.
#[derive(Default)]
pub(super) struct Recent {
    changes: Changes,
    /// The start of the next record, if it has any change.
    record: Vec<u8>,
    /// Where the committed records end.
    end: usize,
    /// The edition that they follow, or 0 if none may follow the database's state.
    edition: u32,
    /// The edition of the file's first record.
    written_edition: u32,
    /// The last record's checksum.
    seed: u64,
    /// Whether the file is known to have its name and full length on disk.
    is_laid_out: bool,
    file: Option<File>,
}

impl Recent {
    /// Reads the records that follow `edition`. None follow edition 0.
    ///
    /// If `marked`, the last one may be readable and yet not on disk, so they are written afresh.
    pub(super) fn open(folder: &Folder, edition: u32, marked: bool) -> Result<Self, DiskError> {
        let path = folder.path().join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_bad_sector(&error) => vec![],
            read => read.at(&path)?,
        };
        let mut recent = Self {
            edition,
            written_edition: pair(&mut &bytes[..]).map_or(0, |[edition, _]| edition),
            is_laid_out: bytes.len() >= FILE_BYTES,
            ..Self::default()
        };
        let mut rest = &bytes[..];
        while let Some((mut body, checksum)) = record(&mut rest, edition, recent.seed) {
            while let Some((key, value)) = change(&mut body) {
                recent.changes.insert(key.to_vec(), value.map(<[u8]>::to_vec));
            }
            recent.seed = checksum;
        }
        recent.end = bytes.len() - rest.len();
        if marked && recent.end > 0 {
            let file = open_private(&path).at(&path)?;
            match file.write_all_at(&bytes[..recent.end], 0).at(&path) {
                // Some file systems need room to overwrite, and a full disk must not stop reads.
                Ok(()) | Err(DiskError::Full) => file.sync_data().at(&path)?,
                Err(error) => return Err(error),
            }
        }
        Ok(recent)
    }

    /// `None` if the database has the answer.
    pub(super) fn get(&self, key: &[u8]) -> Option<&Option<Vec<u8>>> {
        self.changes.get(key)
    }

    pub(super) fn range(
        &self,
        from: &[u8],
        to: &[u8],
    ) -> impl Iterator<Item = (&Vec<u8>, &Option<Vec<u8>>)> + Clone {
        self.changes.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))))
    }

    /// Notes a change, unless there is no room for it.
    pub(super) fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        let (written, start) = (value.unwrap_or_default(), self.record.len().max(PAIR_BYTES));
        let bytes = start + PAIR_BYTES + key.len() + written.len() + CHECKSUM_BYTES;
        if self.edition == 0 || bytes > RECORD_BYTES_MAX || self.end + bytes > FILE_BYTES {
            return false;
        }
        self.record.resize(start, 0);
        let lengths = [key.len() as u32, value.map_or(DELETED, |value| value.len() as u32)];
        for part in [lengths.map(u32::to_le_bytes).as_flattened(), key, written] {
            self.record.extend_from_slice(part);
        }
        self.changes.insert(key.to_vec(), value.map(<[u8]>::to_vec));
        true
    }

    pub(super) fn is_writing(&self) -> bool {
        !self.record.is_empty()
    }

    /// Ends the record that has begun, and syncs it.
    pub(super) fn commit(&mut self, folder: &Folder) -> Result<(), DiskError> {
        let mut record = std::mem::take(&mut self.record);
        let header = [self.edition, record.len() as u32].map(u32::to_le_bytes);
        record[..PAIR_BYTES].copy_from_slice(header.as_flattened());
        self.seed = xxh3_64_with_seed(&record, self.seed);
        record.extend(self.seed.to_le_bytes());

        let path = folder.path().join(FILE);
        let file = self.file.take().map_or_else(|| open_private(&path), Ok).at(&path)?;
        if !self.is_laid_out {
            // Real blocks, not a hole, which a later write would have to allocate.
            file.write_all_at(&vec![0; FILE_BYTES - self.end], self.end as u64).at(&path)?;
            folder.sync()?;
        }
        file.write_all_at(&record, self.end as u64).at(&path)?;
        file.sync_data().at(&path)?;
        (self.file, self.is_laid_out, self.written_edition) = (Some(file), true, self.edition);
        self.end += record.len();
        Ok(())
    }

    /// Hands all changes over to the database, and takes no more until [`Self::restart`].
    pub(super) fn take(&mut self) -> Changes {
        self.restart(0);
        std::mem::take(&mut self.changes)
    }

    /// Starts on top of a commit of the database.
    pub(super) fn restart(&mut self, edition: u32) {
        self.record.clear();
        (self.edition, self.end, self.seed) = (edition, 0, 0);
    }

    /// An edition that the file's records do not follow. A counter would come to the same one twice
    /// when damage has cut the database's log.
    pub(super) fn draw_edition(&self) -> Result<u32, DiskError> {
        loop {
            let edition = getrandom::u32().map_err(|why| DiskError::Failed(why.to_string()))?;
            if ![0, self.written_edition].contains(&edition) {
                return Ok(edition);
            }
        }
    }
}

/// Takes a sound record of `edition` off `bytes`, and returns its changes and its checksum.
fn record<'a>(bytes: &mut &'a [u8], edition: u32, seed: u64) -> Option<(&'a [u8], u64)> {
    let [_, length] = pair(&mut &bytes[..]).filter(|[found, _]| *found == edition)?;
    let (record, rest) = bytes.split_at_checked(length as usize)?;
    let (changes, (checksum, rest)) = (record.get(PAIR_BYTES..)?, rest.split_first_chunk()?);
    let checksum = u64::from_le_bytes(*checksum);
    (checksum == xxh3_64_with_seed(record, seed)).then(|| {
        *bytes = rest;
        (changes, checksum)
    })
}

/// Takes a key and its value off `bytes`.
fn change<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], Option<&'a [u8]>)> {
    let [key_bytes, value_bytes] = pair(bytes)?;
    let key = bytes.split_off(..key_bytes as usize)?;
    if value_bytes == DELETED {
        return Some((key, None));
    }
    Some((key, Some(bytes.split_off(..value_bytes as usize)?)))
}

fn pair(bytes: &mut &[u8]) -> Option<[u32; 2]> {
    let (numbers, _) = bytes.split_off(..PAIR_BYTES)?.as_chunks();
    Some([numbers[0], numbers[1]].map(u32::from_le_bytes))
}
