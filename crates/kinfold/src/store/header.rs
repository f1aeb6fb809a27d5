//! The header of the tree's file, which names the last checkpoint.
//!
//! Blocks 0 and 1 both hold it: [`MAGIC`], the format (4 bytes, little-endian), the [`Header`], zeros,
//! and an XXH3 of all that (8). One copy is synced before the other is touched, so a torn write
//! leaves the checkpoint before, and a flipped bit costs nothing.

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Address, BLOCK_BYTES, Blocks, readable};
use super::page::encode;
use super::upgrade::Import;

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
    /// Drawn at random for each checkpoint. The log's records count only on top of their own.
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
}

impl Header {
    /// The newest sound copy with its block, and whether the other copy is the same.
    pub fn read(blocks: &Blocks) -> Result<(Self, u32, bool), DiskError> {
        let mut sound = Vec::new();
        for block in [1, 0] {
            let mut bytes = [0; BLOCK_BYTES];
            if readable(blocks.read_block(block, &mut bytes))?.is_some() {
                sound.extend(Self::decode(&bytes)?.map(|header| (header, block)));
            }
        }
        let are_same = matches!(&sound[..], [(one, _), (other, _)] if one.edition == other.edition);
        let newest = sound.into_iter().max_by_key(|(header, _)| header.serial);
        let (header, block) = newest.ok_or_else(|| blocks.damaged("has no sound header"))?;
        Ok((header, block, are_same))
    }

    /// Whether the copy in `block` starts as this one does, and so is of the same checkpoint.
    pub fn is_in(&self, blocks: &Blocks, block: u32) -> Result<bool, DiskError> {
        let mut bytes = [0; START_BYTES_MAX];
        readable(blocks.read_block(block, &mut bytes))?;
        let found = postcard::from_bytes(&bytes[MAGIC.len() + size_of_val(&FORMAT)..]);
        Ok(found == Ok((self.serial, self.edition)))
    }

    /// Writes one copy.
    pub fn write(&self, blocks: &Blocks, block: u32) -> Result<(), DiskError> {
        // The root is the longest part. It has 257 extents at most, of 10 bytes each.
        let (start, mut bytes) =
            ([&MAGIC[..], &FORMAT.to_le_bytes(), &encode(self)].concat(), [0; BLOCK_BYTES]);
        bytes[..start.len()].copy_from_slice(&start);
        let checksum = xxh3_64(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        blocks.write_block(block, &bytes)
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
