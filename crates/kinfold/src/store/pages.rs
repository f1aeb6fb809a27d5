//! A database or log file whose pages carry checksums.
//!
//! SQLite is told to leave the last [`CHECKSUM_BYTES`] of each page alone. They hold the checksum
//! on disk and zeros in memory, so SQLite's own checksums over the log stay right.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::folder::{At, is_bad_sector, open_private};

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const CHECKSUM_BYTES: usize = 8;
/// SQLite's header, at the start of the first page.
const DATABASE_HEADER_BYTES: u64 = 100;
pub(super) const LOG_HEADER_BYTES: usize = 32;
pub(super) const FRAME_HEADER_BYTES: usize = 24;
/// A page in the log, with its header.
pub(super) const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;
/// Adjacent writes are gathered until they are this long.
const GATHERED_BYTES_FULL: usize = 28 << 10;

/// Which of a store's two files this is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Database,
    Log,
}

pub(super) struct PageFile {
    file: File,
    path: PathBuf,
    kind: Kind,
    gathered: Vec<u8>,
    gathered_offset: u64,
    /// Whether the last gathered frame lacks its header. SQLite writes a new frame's page first,
    /// and leaves the header alone when it overwrites the page.
    has_gap: bool,
    /// The first failed write, which may have been reported to a call that ignores errors.
    written: Result<(), DiskError>,
}

impl PageFile {
    pub(super) fn open(path: &Path, kind: Kind) -> Result<Self, DiskError> {
        let file = open_private(path).at(path)?;
        Ok(Self {
            file,
            path: path.into(),
            kind,
            gathered: Vec::new(),
            gathered_offset: 0,
            has_gap: false,
            written: Ok(()),
        })
    }

    /// Fills `buffer`. Apart from headers, which SQLite reads again as part of a page or checks
    /// itself, nothing comes back unchecked.
    pub(super) fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<(), DiskError> {
        self.write_gathered()?;
        match (self.kind, buffer.len()) {
            (_, PAGE_BYTES) => {
                self.read_exactly(buffer, offset)?;
                if strip_checksum(buffer, offset) {
                    Ok(())
                } else {
                    Err(self.damaged(offset, "fails its checksum"))
                }
            }
            // SQLite is looking for the log's end, where a torn frame is normal. A bad page keeps
            // a trailer that is not zero, so it fails SQLite's own check and ends the log.
            (Kind::Log, FRAME_BYTES) => {
                self.read_exactly(buffer, offset)?;
                let page = &mut buffer[FRAME_HEADER_BYTES..];
                strip_checksum(page, offset + FRAME_HEADER_BYTES as u64);
                Ok(())
            }
            (Kind::Log, ..=LOG_HEADER_BYTES) => self.read_exactly(buffer, offset),
            (Kind::Database, length) if offset + length as u64 <= DATABASE_HEADER_BYTES => {
                buffer.fill(0);
                self.file.read_at(buffer, offset).map(drop).at(&self.path)
            }
            _ => Err(self.damaged(offset, "has the wrong size")),
        }
    }

    /// Queues a write. Every other call finishes the queued ones first, and reports their failure.
    pub(super) fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), DiskError> {
        let end = self.gathered_offset + self.gathered.len() as u64;
        match (self.kind, bytes.len()) {
            (kind, PAGE_BYTES) if bytes.ends_with(&[0; CHECKSUM_BYTES]) => {
                let gap_bytes = if kind == Kind::Log { FRAME_HEADER_BYTES } else { 0 };
                let start = offset.saturating_sub(gap_bytes as u64);
                if start != end || self.has_gap || self.gathered.len() >= GATHERED_BYTES_FULL {
                    self.write_gathered()?;
                    self.gathered_offset = start;
                }
                let body = &bytes[..PAGE_BYTES - CHECKSUM_BYTES];
                self.gathered.resize(self.gathered.len() + gap_bytes, 0);
                self.gathered.extend_from_slice(body);
                self.gathered.extend_from_slice(&checksum(body, offset).to_le_bytes());
                self.has_gap = gap_bytes > 0;
            }
            (Kind::Log, FRAME_HEADER_BYTES)
                if self.has_gap && offset + FRAME_BYTES as u64 == end =>
            {
                let frame = self.gathered.len() - FRAME_BYTES;
                self.gathered[frame..][..FRAME_HEADER_BYTES].copy_from_slice(bytes);
                self.has_gap = false;
            }
            (Kind::Log, LOG_HEADER_BYTES | FRAME_HEADER_BYTES) => {
                self.write_gathered()?;
                self.gathered_offset = offset;
                self.gathered.extend_from_slice(bytes);
            }
            _ => return Err(self.damaged(offset, "has no room for a checksum")),
        }
        Ok(())
    }

    pub(super) fn sync(&mut self) -> Result<(), DiskError> {
        self.write_gathered()?;
        self.written.clone()?;
        self.file.sync_data().at(&self.path)
    }

    pub(super) fn length(&mut self) -> Result<u64, DiskError> {
        self.write_gathered()?;
        Ok(self.file.metadata().at(&self.path)?.len())
    }

    pub(super) fn truncate(&mut self, length: u64) -> Result<(), DiskError> {
        self.write_gathered()?;
        self.file.set_len(length).at(&self.path)
    }

    fn write_gathered(&mut self) -> Result<(), DiskError> {
        let length = self.gathered.len();
        let (before, after) = if self.has_gap {
            (length - FRAME_BYTES, length - PAGE_BYTES)
        } else {
            (length, length)
        };
        let result = [0..before, after..length].into_iter().try_for_each(|part| {
            let offset = self.gathered_offset + part.start as u64;
            self.file.write_all_at(&self.gathered[part], offset).at(&self.path)
        });
        self.has_gap = false;
        self.gathered.clear();
        if self.written.is_ok() {
            self.written.clone_from(&result);
        }
        result
    }

    fn read_exactly(&self, buffer: &mut [u8], offset: u64) -> Result<(), DiskError> {
        read_exactly(&self.file, &self.path, buffer, offset)
    }

    fn damaged(&self, offset: u64, fault: &str) -> DiskError {
        damaged(&self.path, offset, fault)
    }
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

fn damaged(path: &Path, offset: u64, fault: &str) -> DiskError {
    DiskError::Damaged(format!("{}: the page at byte {offset} {fault}", path.display()))
}

/// The offset is the seed, so a page that was written to the wrong place fails too.
fn checksum(body: &[u8], offset: u64) -> u64 {
    xxh3_64_with_seed(body, offset)
}

/// Subtracts the right checksum from the page's trailer, and says whether that left zeros.
fn strip_checksum(page: &mut [u8], offset: u64) -> bool {
    let (body, trailer) = page.split_at_mut(PAGE_BYTES - CHECKSUM_BYTES);
    for (byte, expected) in trailer.iter_mut().zip(checksum(body, offset).to_le_bytes()) {
        *byte ^= expected;
    }
    trailer == [0; CHECKSUM_BYTES]
}
