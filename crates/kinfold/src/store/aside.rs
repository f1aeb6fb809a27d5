//! The pages that a salvage has cut out because they could not be read.
//!
//! Such an error may pass after any time, and the page may be the only copy of a pending save. So its
//! blocks stay as they are, with all others that the tree no longer names, and a file lists its address.
//! An address has its page's checksum. So the list need not change together with the tree: an entry that
//! is out of date yields nothing, or rows that the store once had.

use std::io::Write;

use kinfold_core::{DiskError, Row};
use xxhash_rust::xxh3::xxh3_64;

use super::FileStore;
use super::blocks::Address;
use super::page::{Page, encode};
use super::sectors::Sectors;
use crate::folder::{At, Folder, free_bytes, open_private};

/// An XXH3 (8 bytes, little-endian) of the list of [`CutPage`]s that follows.
pub(super) const FILE: &str = "store-aside";
const UNFINISHED: &str = "store-aside.unfinished";
/// With less room than this on the disk, the pages wait. A write that did not fit would stop reads too.
const FREE_BYTES_MIN: u64 = 4 << 20;

/// A page's address, and how many levels lie below it.
pub(super) type CutPage = (Address, u8);

/// One try of each page.
pub(super) struct Retry {
    untried: Vec<CutPage>,
    failed: Vec<CutPage>,
    /// Whether any page could be read.
    has_read: bool,
}

impl FileStore {
    /// See [`Store::regain`](kinfold_core::Store::regain).
    pub(super) fn regain_page(&mut self) -> Result<Option<Vec<Row>>, DiskError> {
        let mut retry = match self.retry.take() {
            Some(retry) => retry,
            None => {
                let untried = read(&self.folder, &self.sectors)?;
                Retry { untried, failed: Vec::new(), has_read: false }
            }
        };
        while self.has_room()
            && let Some((address, height)) = retry.untried.pop()
        {
            let Some(bytes) = self.tree.blocks.try_read(&address)? else {
                retry.failed.push((address, height));
                continue;
            };
            retry.has_read = true;
            if xxh3_64(&bytes) != address.checksum {
                continue;
            }
            let page = Page::parse(bytes)?;
            if height == 0 {
                self.retry = Some(retry);
                let rows = page.entries_near(&[]).map(|(key, value)| (key.into(), value.into()));
                return Ok(Some(rows.collect()));
            }
            for child in page.children_near(&[], height) {
                retry.untried.push(child.map(|child| (child.address, child.height))?);
            }
        }
        match [retry.failed, retry.untried].concat() {
            _ if !retry.has_read => {}
            left if left.is_empty() => self.free_aside()?,
            left => write(&self.folder, &left)?,
        }
        Ok(None)
    }

    /// Gives up all those pages, and frees their blocks.
    pub(super) fn free_aside(&mut self) -> Result<(), DiskError> {
        if !self.has_room() {
            return Ok(());
        }
        self.merge(None)?;
        self.tree.release_unnamed()?;
        self.checkpoint()?;
        self.folder.remove(FILE)
    }

    /// Lists `pages` too. Call it before the checkpoint that cuts them out.
    pub(super) fn set_aside(&self, mut pages: Vec<CutPage>) -> Result<(), DiskError> {
        if pages.is_empty() {
            return Ok(());
        }
        let earlier = read(&self.folder, &self.sectors)?;
        pages.retain(|page| !earlier.contains(page));
        write(&self.folder, &[earlier, pages].concat())
    }

    fn has_room(&self) -> bool {
        free_bytes(self.folder.path()).is_none_or(|bytes| bytes >= FREE_BYTES_MIN)
    }
}

fn read(folder: &Folder, sectors: &Sectors) -> Result<Vec<CutPage>, DiskError> {
    let bytes = sectors.read_file(&folder.path().join(FILE))?;
    let sound =
        bytes.split_first_chunk().filter(|(sum, list)| **sum == xxh3_64(list).to_le_bytes());
    Ok(sound.and_then(|(_, list)| postcard::from_bytes(list).ok()).unwrap_or_default())
}

fn write(folder: &Folder, pages: &[CutPage]) -> Result<(), DiskError> {
    let (list, path) = (encode(&pages), folder.path().join(UNFINISHED));
    folder.remove(UNFINISHED)?;
    let mut file = open_private(&path).at(&path)?;
    file.write_all(&[&xxh3_64(&list).to_le_bytes()[..], &list].concat()).at(&path)?;
    folder.drive().sync(&file).at(&path)?;
    folder.rename(UNFINISHED, FILE)
}
