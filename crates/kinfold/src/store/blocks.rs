//! The tree's file: pages in whole blocks, each checked against the checksum in its address.

use std::cell::Cell;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::sectors::{Sectors, unreadable};
use super::space::Extent;
use crate::drive::Drive;
use crate::folder::{
    At, Folder, Inode, is_bad_sector, lay_out, open_private, without_access_times,
};

/// No write shares a block with anything else, so a torn one harms no neighbour.
pub(super) const BLOCK_BYTES: usize = 4096;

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
    inode: Inode,
    path: PathBuf,
    drive: Arc<Drive>,
    sectors: Arc<Sectors>,
    /// The file is known to have this many blocks.
    count_min: Cell<u32>,
}

impl Address {
    pub fn first_block(&self) -> u32 {
        self.extents.first().map_or(0, |extent| extent.start)
    }

    /// The same of one that is still encoded.
    pub fn first_block_in(encoded: &[u8]) -> Option<u32> {
        let (_checksum, _bytes, _extents, start): ([u8; 8], u32, usize, _) =
            postcard::from_bytes(encoded).ok()?;
        Some(start)
    }

    pub fn has_block(&self, block: u32) -> bool {
        self.extents.iter().any(|extent| extent.contains(&block))
    }

    /// The block after its highest.
    pub fn end(&self) -> u32 {
        self.extents.last().map_or(0, |extent| extent.end)
    }
}

impl Blocks {
    pub fn open(folder: &Folder, name: &str, sectors: Arc<Sectors>) -> Result<Self, DiskError> {
        let path = folder.path().join(name);
        let file = open_private(&path).map(without_access_times).at(&path)?;
        let inode = Inode::of(&file).at(&path)?;
        Ok(Self {
            file,
            inode,
            path,
            drive: folder.drive().clone(),
            sectors,
            count_min: Cell::new(0),
        })
    }

    /// The bytes at `address`.
    pub fn read(&self, address: &Address) -> Result<Vec<u8>, DiskError> {
        let bytes = gather(address, |block, part| self.read_block(block, part))?;
        if xxh3_64(&bytes) != address.checksum {
            return Err(damaged(&self.path, offset(address.first_block()), "fails its checksum"));
        }
        Ok(bytes)
    }

    /// The bytes at `address` with no check, or `None` if their read fails. That leaves no note.
    pub fn try_read(&self, address: &Address) -> Result<Option<Vec<u8>>, DiskError> {
        match gather(address, |block, part| self.file.read_exact_at(part, offset(block))) {
            Err(error) if is_bad_sector(&error) => Ok(None),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(Some(Vec::new())),
            read => read.map(Some).at(&self.path),
        }
    }

    /// Fills `buffer` from the start of `block`, with no check.
    pub fn read_block(&self, block: u32, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.sectors.read(&self.file, &self.path, buffer, offset(block))
    }

    /// Writes `bytes` to `extents`, whose rest becomes zeros. It leaves those zeros in `bytes` too.
    pub fn write(&self, bytes: &mut Vec<u8>, extents: Vec<Extent>) -> Result<Address, DiskError> {
        let address = Address { checksum: xxh3_64(bytes), bytes: bytes.len() as u32, extents };
        bytes.resize(address.extents.iter().map(Extent::len).sum::<usize>() * BLOCK_BYTES, 0);
        let mut rest = &bytes[..];
        for extent in &address.extents {
            let part;
            (part, rest) = rest.split_at(extent.len() * BLOCK_BYTES);
            // A hole would count as a free block, and yet have no room on a full disk.
            if extent.start > self.count_min.get() {
                self.extend(extent.start)?;
            }
            self.file.write_all_at(part, offset(extent.start)).at(&self.path)?;
            self.count_min.set(self.count_min.get().max(extent.end));
        }
        Ok(address)
    }

    pub fn write_block(&self, block: u32, bytes: &[u8; BLOCK_BYTES]) -> Result<(), DiskError> {
        self.file.write_all_at(bytes, offset(block)).at(&self.path)
    }

    /// The first block of the file `name` beside this one. What is missing or damaged reads as zeros.
    pub fn read_beside(&self, name: &str) -> Result<[u8; BLOCK_BYTES], DiskError> {
        let bytes = self.sectors.read_start(&self.path.with_file_name(name), BLOCK_BYTES)?;
        Ok(bytes.first_chunk().copied().unwrap_or([0; _]))
    }

    /// Writes that block, and makes it survive a power loss.
    pub fn write_beside(&self, name: &str, bytes: &[u8; BLOCK_BYTES]) -> Result<(), DiskError> {
        let path = self.path.with_file_name(name);
        let written = open_private(&path).and_then(|file| {
            if file.metadata()?.len() == 0 {
                // Later writes sync only the file, so its name must be on disk before its first byte.
                self.drive.flush()?;
            }
            file.write_all_at(bytes, 0).and_then(|()| self.drive.sync(&file))
        });
        written.at(&path)
    }

    pub fn sync(&self) -> Result<(), DiskError> {
        self.drive.sync(&self.file).at(&self.path)
    }

    /// Fails if the file has been deleted or replaced. Returns how many whole blocks it has.
    pub fn check_name(&self) -> Result<u64, DiskError> {
        Ok(self.inode.length_at(&self.path)? / BLOCK_BYTES as u64)
    }

    /// How many whole blocks the file has.
    pub fn count(&self) -> Result<u64, DiskError> {
        Ok(self.file.metadata().at(&self.path)?.len() / BLOCK_BYTES as u64)
    }

    /// Makes the file this many blocks long, if it is shorter.
    pub fn extend(&self, end: u32) -> Result<(), DiskError> {
        lay_out(&self.file, self.count()? * BLOCK_BYTES as u64..offset(end)).at(&self.path)
    }

    pub fn truncate(&self, end: u32) -> Result<(), DiskError> {
        self.count_min.set(0);
        self.file.set_len(offset(end)).at(&self.path)
    }

    /// See [`Sectors::given_up`].
    pub fn given_up(&self) -> u64 {
        self.sectors.given_up()
    }

    /// Call it before going on without both copies of something. It fails if a read was given up since
    /// that count was `before`.
    pub fn check_all_read(&self, before: u64) -> Result<(), DiskError> {
        if self.given_up() == before { Ok(()) } else { Err(unreadable(&self.path)) }
    }

    pub fn damaged(&self, fault: &str) -> DiskError {
        DiskError::Damaged(format!("{} {fault}", self.path.display()))
    }
}

/// How many blocks `bytes` take.
pub(super) fn blocks_for(bytes: usize) -> u32 {
    bytes.div_ceil(BLOCK_BYTES) as u32
}

/// `None` for damage. Any other error stays one, since the bytes may be fine.
pub(super) fn readable<T>(result: Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn damaged(path: &Path, offset: u64, fault: &str) -> DiskError {
    DiskError::Damaged(format!("{}: the page at byte {offset} {fault}", path.display()))
}

/// Has `read` fill in each extent of `address`, given its first block.
fn gather<E>(
    address: &Address,
    read: impl Fn(u32, &mut [u8]) -> Result<(), E>,
) -> Result<Vec<u8>, E> {
    let mut bytes = vec![0; address.bytes as usize];
    let mut rest = &mut bytes[..];
    for extent in &address.extents {
        let part;
        (part, rest) = rest.split_at_mut(rest.len().min(extent.len() * BLOCK_BYTES));
        read(extent.start, part)?;
    }
    Ok(bytes)
}

fn offset(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}
