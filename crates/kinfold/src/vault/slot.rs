//! One blob as it lies in the vault's file.
//!
//! In order, with numbers in little-endian: [`MAGIC`], the format (4 bytes), the body's length (4),
//! its serial number (8), the [`Mark`] of the file's origin (24), the body, and an XXH3 of all
//! that (8). The body is the blob, the secret of its log (32), and the mark of the folder's origin (24).
//! Those two lie there so that earlier releases find the checksum, and say that they are too old.

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;
use xxhash_rust::xxh3::xxh3_64;

use super::log::Secret;
use super::origin::{Mark, Place};

const MAGIC: &[u8; 8] = b"KFVAULT\n";
/// Format 3 has no log, and no mark of the folder. A file of format 2 may also have been replaced, and format 1 has
/// another kind of mark.
pub(super) const FORMAT: u32 = 4;
const HEADER_BYTES: usize = 48;
/// What follows the blob in the body.
const TRAILER_BYTES: usize = size_of::<Secret>() + size_of::<Mark>();
const CHECKSUM_BYTES: usize = 8;

pub(super) struct Slot {
    pub(super) format: u32,
    pub(super) serial: u64,
    pub(super) mark: Mark,
    /// `None` before format 4.
    pub(super) folder_mark: Option<Mark>,
    /// The same.
    pub(super) secret: Option<Secret>,
    pub(super) blob: Erased,
    /// What it takes on disk.
    pub(super) bytes: usize,
}

/// What a slot says of itself, before its checksum is checked.
struct Header {
    format: u32,
    body_bytes: usize,
    serial: u64,
    mark: Mark,
}

impl Slot {
    /// The bytes that `blob` takes on disk.
    pub(super) fn length(blob: &[u8]) -> usize {
        HEADER_BYTES + blob.len() + TRAILER_BYTES + CHECKSUM_BYTES
    }

    /// The bytes that the slot at the start of `half` takes, if its header is sound.
    pub(super) fn claimed_bytes(half: &[u8]) -> Option<usize> {
        Header::parse(half)?.body_bytes.checked_add(HEADER_BYTES + CHECKSUM_BYTES)
    }

    /// The slot, and then zeros up to `padded_bytes`.
    pub(super) fn encode(
        serial: u64,
        place: Place,
        blob: &[u8],
        secret: &Secret,
        padded_bytes: usize,
    ) -> Result<Erased, DiskError> {
        let length = u32::try_from(blob.len() + TRAILER_BYTES).map_err(|_| DiskError::Full)?;
        let mut bytes = Vec::with_capacity(padded_bytes);
        bytes.extend_from_slice(MAGIC);
        bytes.extend_from_slice(&FORMAT.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(&serial.to_le_bytes());
        bytes.extend_from_slice(&place.file.mark());
        bytes.extend_from_slice(blob);
        bytes.extend_from_slice(&secret[..]);
        bytes.extend_from_slice(&place.folder.mark());
        let checksum = xxh3_64(&bytes);
        bytes.extend_from_slice(&checksum.to_le_bytes());
        bytes.resize(padded_bytes, 0);
        Ok(Erased(bytes))
    }

    /// The slot at the start of `half`, unless it is torn or damaged. An error if a later version
    /// wrote it.
    pub(super) fn decode(half: &[u8]) -> Result<Option<Self>, DiskError> {
        let sound = Header::parse(half).and_then(|header| {
            let (checked, rest) =
                half.split_at_checked(HEADER_BYTES.checked_add(header.body_bytes)?)?;
            rest.starts_with(&xxh3_64(checked).to_le_bytes()).then_some((header, checked))
        });
        let Some((Header { format, serial, mark, .. }, checked)) = sound else { return Ok(None) };
        if format > FORMAT {
            return Err(DiskError::Failed(format!(
                "the vault has format {format}, and this version of Kinfold reads format {FORMAT}"
            )));
        }
        let body = &checked[HEADER_BYTES..];
        let parts = match format {
            ..4 => Some((body, None, None)),
            _ => body.split_last_chunk().and_then(|(rest, mark)| {
                let (blob, secret) = rest.split_last_chunk()?;
                Some((blob, Some(Secret::new(*secret)), Some(*mark)))
            }),
        };
        Ok(parts.map(|(blob, secret, folder_mark)| Self {
            format,
            serial,
            mark,
            folder_mark,
            secret,
            blob: Erased(blob.to_vec()),
            bytes: checked.len() + CHECKSUM_BYTES,
        }))
    }
}

impl Header {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let (format, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (serial, rest) = rest.split_first_chunk()?;
        Some(Self {
            format: u32::from_le_bytes(*format),
            body_bytes: u32::from_le_bytes(*length) as usize,
            serial: u64::from_le_bytes(*serial),
            mark: *rest.first_chunk()?,
        })
    }
}
