//! The header of the tree's file, which names the last checkpoint.
//!
//! Blocks 0 and 1 both hold it: [`MAGIC`], the format (4 bytes, little-endian), the [`Header`], zeros,
//! and an XXH3 of all that (8). One copy is synced before the other is touched, so a torn write
//! leaves the checkpoint before, and a flipped bit costs nothing.
//!
//! Those two lie in one block of 16 KiB, so the file [`COPY`] has the same bytes once more.

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Address, BLOCK_BYTES, Blocks, readable};
use super::page::encode;
use super::upgrade::Import;
use crate::folder::unless_full;

pub(super) const COPY: &str = "store-header";
const MAGIC: &[u8; 8] = b"KFSTORE\n";
/// The version of the files' layout.
const FORMAT: u32 = 3;
const CHECKED_BYTES: usize = BLOCK_BYTES - 8;
/// The edition ends within this many bytes.
const START_BYTES_MAX: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Header {
    /// Counts the checkpoints.
    pub serial: u64,
    /// Drawn at random whenever the tree takes in the log, whose records count only on top of their own.
    pub edition: u64,
    /// The tree's top page, and how many levels lie below it.
    pub root: Option<(Address, u8)>,
    /// The list of the extents that the tree's pages take.
    pub space: Option<Address>,
    /// The file has at least this many blocks.
    pub blocks: u32,
    /// The log may grow to this length before the next checkpoint.
    pub log_bytes_max: u32,
    /// How far the store of 0.5.0 has been copied, until it is gone.
    pub import: Option<Import>,
    /// Rows were lost in that copy, and nobody knows which.
    pub is_suspect: bool,
    /// The copy of the [pages that cross the border](super::border). Up to 0.8.0, the zeros begin here.
    pub border: Option<Address>,
    /// Whether no two copies share a block of 16 KiB.
    pub is_parted: bool,
}

/// The newest sound copy of the header.
pub(super) struct Found {
    pub header: Header,
    pub block: u32,
    /// Whether both blocks have it.
    pub are_same: bool,
    /// Whether the file [`COPY`] has it.
    pub is_copied: bool,
}

impl Header {
    pub fn read(blocks: &Blocks) -> Result<Found, DiskError> {
        let (mut sound, given_up) = (Vec::new(), blocks.given_up());
        for block in [1, 0] {
            let mut bytes = [0; BLOCK_BYTES];
            if readable(blocks.read_block(block, &mut bytes))?.is_some() {
                sound.extend(Self::decode(&bytes)?.map(|header| (header, block)));
            }
        }
        let are_same = matches!(&sound[..], [(one, _), (other, _)] if one.is(other));
        let copy = Self::decode(&blocks.read_beside(COPY)?)?;
        // Beside a whole tree, it may be what another one has left.
        let stand_in = copy.clone().filter(|_| sound.len() < 2).map(|header| (header, 0));
        let newest = stand_in.into_iter().chain(sound).max_by_key(|(header, _)| header.serial);
        let Some((header, block)) = newest else {
            blocks.check_all_read(given_up)?;
            return Err(blocks.damaged("has no sound header"));
        };
        Ok(Found { is_copied: copy.is_some_and(|copy| copy.is(&header)), header, block, are_same })
    }

    fn is(&self, other: &Self) -> bool {
        (self.serial, self.edition) == (other.serial, other.edition)
    }

    /// Whether the copy in `block` starts as this one does, and so is of the same checkpoint.
    pub fn is_in(&self, blocks: &Blocks, block: u32) -> Result<bool, DiskError> {
        let mut bytes = [0; START_BYTES_MAX];
        readable(blocks.read_block(block, &mut bytes))?;
        let found = postcard::from_bytes(&bytes[MAGIC.len() + size_of_val(&FORMAT)..]);
        Ok(found == Ok((self.serial, self.edition)))
    }

    /// Writes each copy in turn. The one in `block` and the file's are then on disk.
    pub fn write(&self, blocks: &Blocks, block: u32) -> Result<(), DiskError> {
        // The root is the longest part. It has 257 extents at most, of 10 bytes each.
        let (start, mut bytes) =
            ([&MAGIC[..], &FORMAT.to_le_bytes(), &encode(self)].concat(), [0; BLOCK_BYTES]);
        bytes[..start.len()].copy_from_slice(&start);
        let checksum = xxh3_64(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        blocks.write_block(block, &bytes).and_then(|()| blocks.sync())?;
        // A store of an earlier release must be able to give room back before it has any for the file.
        let copied = blocks.write_beside(COPY, &bytes);
        if self.is_parted { copied } else { unless_full(copied) }?;
        blocks.write_block(1 - block, &bytes)
    }

    fn decode(bytes: &[u8; BLOCK_BYTES]) -> Result<Option<Self>, DiskError> {
        let (checked, checksum) = bytes.split_at(CHECKED_BYTES);
        let sound =
            checked.strip_prefix(MAGIC).filter(|_| checksum == xxh3_64(checked).to_le_bytes());
        let Some((format, rest)) = sound.and_then(<[u8]>::split_first_chunk) else {
            return Ok(None);
        };
        match u32::from_le_bytes(*format) {
            FORMAT => Ok(postcard::from_bytes(rest).ok()),
            other => Err(DiskError::Failed(format!(
                "the store has format {other}, and this version of Kinfold reads up to {FORMAT}"
            ))),
        }
    }
}
