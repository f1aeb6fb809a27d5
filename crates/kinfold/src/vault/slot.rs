//! One blob as it lies in the vault's file.
//!
//! In order, with numbers in little-endian: [`MAGIC`], the format (4 bytes), the blob's length (4),
//! its serial number (8), the [`Mark`] of the file's origin (24), the blob, and an XXH3 of all
//! that (8).

use std::cmp::Reverse;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

use super::origin::Mark;
use crate::folder::At;

const MAGIC: &[u8; 8] = b"KFVAULT\n";
/// Format 1 differs only in its mark.
const FORMAT: u32 = 2;
const HEADER_BYTES: usize = 48;
const CHECKSUM_BYTES: usize = 8;

pub(super) struct Slot {
    pub(super) format: u32,
    pub(super) serial: u64,
    pub(super) mark: Mark,
    pub(super) blob: Zeroizing<Vec<u8>>,
}

/// What a slot says of itself, before its checksum is checked.
struct Header {
    format: u32,
    blob_bytes: usize,
    serial: u64,
    mark: Mark,
}

impl Slot {
    /// The bytes that `blob` takes on disk.
    pub(super) fn length(blob: &[u8]) -> usize {
        HEADER_BYTES + blob.len() + CHECKSUM_BYTES
    }

    pub(super) fn encode(serial: u64, mark: Mark, blob: &[u8]) -> Result<Erased, DiskError> {
        let length = u32::try_from(blob.len()).map_err(|_| DiskError::Full)?;
        let mut bytes = Vec::with_capacity(Self::length(blob));
        bytes.extend_from_slice(MAGIC);
        bytes.extend_from_slice(&FORMAT.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(&serial.to_le_bytes());
        bytes.extend_from_slice(&mark);
        bytes.extend_from_slice(blob);
        let checksum = xxh3_64(&bytes);
        bytes.extend_from_slice(&checksum.to_le_bytes());
        Ok(Erased(bytes))
    }

    /// The newest slot in the two halves of `file` that is not torn or damaged. An error if a later
    /// version wrote it. The other slot is not read, because each start-up would pay for that.
    pub(super) fn read_newest(
        file: &File,
        path: &Path,
        half_bytes: usize,
    ) -> Result<Option<Self>, DiskError> {
        let Some(room_bytes) = half_bytes.checked_sub(Self::length(&[])) else { return Ok(None) };
        let mut headers = Vec::new();
        for offset in [0, half_bytes as u64] {
            let mut bytes = [0; HEADER_BYTES];
            file.read_exact_at(&mut bytes, offset).at(path)?;
            let header = Header::parse(&bytes).filter(|header| header.blob_bytes <= room_bytes);
            headers.extend(header.map(|header| (header, offset)));
        }
        headers.sort_by_key(|(header, _)| Reverse((header.format > FORMAT, header.serial)));
        for (Header { format, blob_bytes, serial, mark }, offset) in headers {
            let end = HEADER_BYTES + blob_bytes;
            let mut blob = Zeroizing::new(vec![0; end + CHECKSUM_BYTES]);
            file.read_exact_at(&mut blob, offset).at(path)?;
            if blob[end..] != xxh3_64(&blob[..end]).to_le_bytes() {
                continue;
            }
            if format > FORMAT {
                return Err(DiskError::Failed(format!(
                    "the vault has format {format}, and this version of Kinfold reads format {FORMAT}"
                )));
            }
            blob.truncate(end);
            blob.drain(..HEADER_BYTES);
            return Ok(Some(Self { format, serial, mark, blob }));
        }
        Ok(None)
    }
}

impl Header {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let (format, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (serial, rest) = rest.split_first_chunk()?;
        Some(Self {
            format: u32::from_le_bytes(*format),
            blob_bytes: u32::from_le_bytes(*length) as usize,
            serial: u64::from_le_bytes(*serial),
            mark: *rest.first_chunk()?,
        })
    }
}
