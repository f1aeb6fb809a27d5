//! One blob as it lies in the vault's file.
//!
//! In order, with numbers in little-endian: [`MAGIC`], the format (4 bytes), the blob's length (4),
//! its serial number (8), the file's [`Origin`] (24), the blob, and an XXH3 of all that (8).

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

const MAGIC: &[u8; 8] = b"KFVAULT\n";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 48;
const CHECKSUM_BYTES: usize = 8;

/// What tells a file from its copies: its inode, and the seconds and nanoseconds of its birth.
pub(super) type Origin = [u8; 24];

pub(super) struct Slot<'a> {
    pub(super) serial: u64,
    pub(super) origin: Origin,
    pub(super) blob: &'a [u8],
}

impl<'a> Slot<'a> {
    /// The bytes that `blob` takes on disk.
    pub(super) fn length(blob: &[u8]) -> usize {
        HEADER_BYTES + blob.len() + CHECKSUM_BYTES
    }

    pub(super) fn encode(&self) -> Result<Zeroizing<Vec<u8>>, DiskError> {
        let length = u32::try_from(self.blob.len()).map_err(|_| DiskError::Full)?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(Self::length(self.blob)));
        bytes.extend_from_slice(MAGIC);
        bytes.extend_from_slice(&FORMAT.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(&self.serial.to_le_bytes());
        bytes.extend_from_slice(&self.origin);
        bytes.extend_from_slice(self.blob);
        let checksum = xxh3_64(&bytes);
        bytes.extend_from_slice(&checksum.to_le_bytes());
        Ok(bytes)
    }

    /// `None` if the slot is unused, torn or damaged. An error if a later version wrote it.
    pub(super) fn decode(bytes: &'a [u8]) -> Result<Option<Self>, DiskError> {
        match Self::parse(bytes) {
            None => Ok(None),
            Some((FORMAT, slot)) => Ok(Some(slot)),
            Some((other, _)) => Err(DiskError::Failed(format!(
                "the vault has format {other}, and this version of Kinfold reads format {FORMAT}"
            ))),
        }
    }

    fn parse(bytes: &'a [u8]) -> Option<(u32, Self)> {
        let (format, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (serial, rest) = rest.split_first_chunk()?;
        let (origin, rest) = rest.split_first_chunk()?;
        let (blob, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let checksum = u64::from_le_bytes(*rest.first_chunk()?);
        let slot = Self { serial: u64::from_le_bytes(*serial), origin: *origin, blob };
        (checksum == xxh3_64(&bytes[..HEADER_BYTES + blob.len()]))
            .then_some((u32::from_le_bytes(*format), slot))
    }
}
