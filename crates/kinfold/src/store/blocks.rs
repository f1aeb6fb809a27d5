//! The tree's file: pages in whole blocks, each checked against the checksum in its address.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::space::Extent;
use crate::folder::{At, is_bad_sector, open_private};

/// No write shares a block with anything else, so a torn one harms no neighbour.
pub(super) const BLOCK_BYTES: usize = 4096;
/// Writes to neighbouring blocks are gathered until they are this long.
const GATHERED_BYTES_FULL: usize = 128 << 10;

/// Where some bytes are, and what they must be. Whoever names them holds their checksum, so a
/// write that was lost or went astray is noticed just like a flipped bit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Address {
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    pub bytes: u32,
    pub extents: Vec<Extent>,
}

pub(super) struct Blocks {
    file: File,
    path: PathBuf,
    gathered: Vec<u8>,
    gathered_offset: u64,
}

impl Address {
    pub fn first_block(&self) -> u32 {
        self.extents.first().map_or(0, |extent| extent.start)
    }

    /// The block after its highest.
    pub fn end(&self) -> u32 {
        self.extents.last().map_or(0, |extent| extent.end)
    }
}

impl Blocks {
    pub fn open(path: PathBuf) -> Result<Self, DiskError> {
        let file = open_private(&path).at(&path)?;
        Ok(Self { file, path, gathered: Vec::new(), gathered_offset: 0 })
    }

    /// The bytes at `address`. They must have been [flushed](Self::flush).
    pub fn read(&self, address: &Address) -> Result<Vec<u8>, DiskError> {
        let mut bytes = vec![0; address.bytes as usize];
        let mut rest = &mut bytes[..];
        for extent in &address.extents {
            let part;
            (part, rest) = rest.split_at_mut(rest.len().min(extent.len() * BLOCK_BYTES));
            self.read_block(extent.start, part)?;
        }
        if xxh3_64(&bytes) != address.checksum {
            return Err(damaged(&self.path, offset(address.first_block()), "fails its checksum"));
        }
        Ok(bytes)
    }

    /// Fills `buffer` from the start of `block`, with no check.
    pub fn read_block(&self, block: u32, buffer: &mut [u8]) -> Result<(), DiskError> {
        read_exactly(&self.file, &self.path, buffer, offset(block))
    }

    /// Queues a write of `bytes` to `extents`, whose rest becomes zeros.
    pub fn write(&mut self, bytes: &[u8], extents: Vec<Extent>) -> Result<Address, DiskError> {
        let mut rest = bytes;
        for extent in &extents {
            let follows = self.gathered_offset + self.gathered.len() as u64 == offset(extent.start);
            if !follows || self.gathered.len() >= GATHERED_BYTES_FULL {
                self.write_gathered()?;
                self.gathered_offset = offset(extent.start);
            }
            let (part, end) = (extent.len() * BLOCK_BYTES, self.gathered.len());
            let (written, later) = rest.split_at(rest.len().min(part));
            self.gathered.extend_from_slice(written);
            self.gathered.resize(end + part, 0);
            rest = later;
        }
        Ok(Address { checksum: xxh3_64(bytes), bytes: bytes.len() as u32, extents })
    }

    /// Finishes the queued writes.
    pub fn flush(&mut self) -> Result<(), DiskError> {
        self.write_gathered()?;
        self.gathered = Vec::new();
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), DiskError> {
        self.flush()?;
        self.file.sync_data().at(&self.path)
    }

    /// How many whole blocks the file has.
    pub fn count(&self) -> Result<u64, DiskError> {
        Ok(self.file.metadata().at(&self.path)?.len() / BLOCK_BYTES as u64)
    }

    pub fn truncate(&mut self, end: u32) -> Result<(), DiskError> {
        self.file.set_len(offset(end)).at(&self.path)
    }

    pub fn damaged(&self, fault: &str) -> DiskError {
        DiskError::Damaged(format!("{} {fault}", self.path.display()))
    }

    fn write_gathered(&mut self) -> Result<(), DiskError> {
        let written = self.file.write_all_at(&self.gathered, self.gathered_offset);
        self.gathered.clear();
        written.at(&self.path)
    }
}

/// How many blocks `bytes` take.
pub(super) fn blocks_for(bytes: usize) -> u32 {
    bytes.div_ceil(BLOCK_BYTES) as u32
}

/// Fills `buffer`. Bytes that are missing or unreadable are damage.
pub(super) fn read_exactly(
    file: &File,
    path: &Path,
    buffer: &mut [u8],
    offset: u64,
) -> Result<(), DiskError> {
    match file.read_exact_at(buffer, offset) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(damaged(path, offset, "is cut off"))
        }
        Err(error) if is_bad_sector(&error) => Err(damaged(path, offset, "cannot be read")),
        result => result.at(path),
    }
}

/// `None` for damage. Any other error stays one, since the bytes may be fine.
pub(super) fn readable<T>(result: Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// For bytes that are written again as they are. Some file systems need room even for that, and a
/// full disk must not stop reads.
pub(super) fn unless_full(result: Result<(), DiskError>) -> Result<(), DiskError> {
    result.or_else(|error| if error == DiskError::Full { Ok(()) } else { Err(error) })
}

pub(super) fn damaged(path: &Path, offset: u64, fault: &str) -> DiskError {
    DiskError::Damaged(format!("{}: the page at byte {offset} {fault}", path.display()))
}

fn offset(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}
