//! The log: the commits since the last checkpoint, one record each.
//!
//! A record is its length (4 bytes) and an XXH3 (8), both little-endian, and then its changes. The
//! first checksum is seeded with the checkpoint's edition, and each other with the one before. So
//! records count only in order, and only on top of the very state that they were written for. Damage
//! ends them early, which gives an older state.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::blocks::unless_full;
use super::changes::Recent;
use super::page::malformed;
use super::tree::LOG_BYTES_MAX;
use crate::folder::{At, Folder, is_bad_sector, lay_out, open_private, without_read_ahead};

pub(super) const FILE: &str = "store-log";
const PREFIX_BYTES: usize = 12;
/// The file grows by this many zeros, and is then only overwritten, so that most of its syncs have
/// no metadata to write.
const STEP_BYTES: u64 = 32 << 10;

pub(super) struct Log {
    path: PathBuf,
    /// Where the records end.
    end: u64,
    /// The file and its length, once a write has needed them.
    file: Option<(File, u64)>,
    /// The last record's checksum, or the edition.
    seed: u64,
}

impl Log {
    /// Opens the log, and reads the records that follow `edition`.
    pub fn open(folder: &Folder, edition: u64) -> Result<(Self, Recent), DiskError> {
        let path = folder.path().join(FILE);
        let (mut recent, mut record, mut end, mut seed) =
            (Recent::default(), Vec::new(), 0, edition);
        let mut reader = match File::open(&path).and_then(without_read_ahead) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            opened => Some(BufReader::with_capacity(STEP_BYTES as usize, opened.at(&path)?)),
        };
        while let Some(reader) = &mut reader {
            match read_record(reader, seed, &mut record) {
                Ok(Some(checksum)) => seed = checksum,
                Ok(None) => break,
                Err(why) if why.kind() == ErrorKind::UnexpectedEof || is_bad_sector(&why) => break,
                Err(why) => return Err(why).at(&path),
            }
            recent.replay(&record).ok_or_else(malformed)?;
            end += (PREFIX_BYTES + record.len()) as u64;
        }
        Ok((Self { path, end, file: None, seed }, recent))
    }

    /// Writes afresh records that may be readable and yet not on disk.
    pub fn rewrite(&self) -> Result<(), DiskError> {
        let (file, mut records) =
            (open_private(&self.path).at(&self.path)?, vec![0; self.end as usize]);
        file.read_exact_at(&mut records, 0).at(&self.path)?;
        unless_full(file.write_all_at(&records, 0).at(&self.path))?;
        file.sync_data().at(&self.path)
    }

    /// Where the log would end with a further record.
    pub fn end_with(&self, record: &[u8]) -> u64 {
        self.end + (PREFIX_BYTES + record.len()) as u64
    }

    /// Adds a record, and syncs it.
    pub fn append(&mut self, folder: &Folder, record: &[u8]) -> Result<(), DiskError> {
        let (file, length) = match self.file.take() {
            Some(opened) => opened,
            None => {
                let file = open_private(&self.path).at(&self.path)?;
                let length = file.metadata().at(&self.path)?.len();
                (file, length)
            }
        };
        if length == 0 {
            // A commit syncs only the file, so its name must be on disk before its first byte.
            folder.sync()?;
        }
        let (end, checksum) = (self.end_with(record), xxh3_64_with_seed(record, self.seed));
        let count = record.len() as u32;
        let bytes = [&count.to_le_bytes()[..], &checksum.to_le_bytes(), record].concat();
        let longer = if end > length { end.next_multiple_of(STEP_BYTES) } else { length };
        lay_out(&file, length..longer).at(&self.path)?;
        file.write_all_at(&bytes, self.end).and_then(|()| file.sync_data()).at(&self.path)?;
        self.file = Some((file, longer));
        (self.end, self.seed) = (end, checksum);
        Ok(())
    }

    /// Starts again, on top of a new checkpoint.
    pub fn restart(&mut self, edition: u64) {
        (self.end, self.seed) = (0, edition);
    }

    /// Removes the bytes of earlier records. It must just have [restarted](Self::restart).
    pub fn erase(&mut self) -> Result<(), DiskError> {
        self.file = None;
        let file = open_private(&self.path).at(&self.path)?;
        file.set_len(0).and_then(|()| file.sync_data()).at(&self.path)
    }
}

/// Reads the next record, and returns its checksum if it is sound and follows `seed`.
fn read_record(reader: &mut impl Read, seed: u64, record: &mut Vec<u8>) -> io::Result<Option<u64>> {
    let (mut length, mut checksum) = ([0; 4], [0; 8]);
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut checksum)?;
    let (length, checksum) = (u32::from_le_bytes(length), u64::from_le_bytes(checksum));
    if !(1..=LOG_BYTES_MAX).contains(&length) {
        return Ok(None);
    }
    record.resize(length as usize, 0);
    reader.read_exact(record)?;
    Ok((xxh3_64_with_seed(record, seed) == checksum).then_some(checksum))
}
