//! The rows as of the last checkpoint: a B+ tree whose pages are never changed in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use kinfold_core::{DiskError, Visitor};

use super::blocks::{Address, BLOCK_BYTES, Blocks, blocks_for, readable};
use super::header::{Found, Header};
use super::page::{Child, Page, encode, malformed, take_bytes};
use super::sectors::Sectors;
use super::space::{Extent, Side, Space};
use crate::folder::Folder;

/// A row of this size has a page to itself, which is not cached.
pub(super) const LARGE_BYTES: usize = 32 << 10;
/// Each opening reads the log, so it stays within these lengths.
const LOG_BYTES_MIN: u32 = 64 << 10;
pub(super) const LOG_BYTES_MAX: u32 = 1 << 20;

/// Deleting rows takes a few new pages. So that this fits on a full disk, a checkpoint that adds rows
/// leaves this many free blocks at the end of the file,
const RESERVE_BLOCKS: u32 = 40;
/// once that has this many.
const RESERVING_BLOCKS_MIN: u32 = 256;

pub(super) struct Tree {
    pub blocks: Blocks,
    /// What the next checkpoint will say.
    pub header: Header,
    /// What the last one said, unless no copy of that was sound.
    saved: Option<Header>,
    /// Whether all copies of that are known to have been written, and two to be on disk.
    pub is_settled: bool,
    /// The block of a copy of the header that is known to be on disk.
    header_block: u32,
    /// Read when it is first needed, since most wakes make no checkpoint.
    pub space: Option<Space>,
    /// The first block of the last page that could not be read.
    pub unreadable_block: Option<u32>,
    cache: Cache,
}

/// Pages by their first block, in two generations. A page that is used moves to the young one, and
/// the old one goes when the young one is full.
#[derive(Default)]
struct Cache {
    young: BTreeMap<u32, Arc<Page>>,
    old: BTreeMap<u32, Arc<Page>>,
    young_bytes: usize,
    bytes_max: usize,
}

impl Tree {
    /// Opens the file. The tree is empty until [`Self::read_header`].
    pub fn open(
        folder: &Folder,
        name: &str,
        sectors: Arc<Sectors>,
        cache_bytes: usize,
    ) -> Result<Self, DiskError> {
        Ok(Self {
            blocks: Blocks::open(folder, name, sectors)?,
            header: Header { log_bytes_max: LOG_BYTES_MIN, is_parted: true, ..Header::default() },
            saved: None,
            is_settled: true,
            header_block: 0,
            space: None,
            unreadable_block: None,
            cache: Cache { bytes_max: cache_bytes, ..Cache::default() },
        })
    }

    pub fn read_header(&mut self) -> Result<(), DiskError> {
        let Found { header, block, are_same, is_copied } = Header::read(&self.blocks)?;
        (self.header, self.header_block, self.is_settled) = (header, block, are_same && is_copied);
        self.saved = Some(self.header.clone());
        Ok(())
    }

    /// Writes the last checkpoint's header afresh, if a copy may be damaged, old or not on disk.
    /// Until then no page may be written, since a power loss could bring an earlier checkpoint back.
    pub fn settle(&mut self) -> Result<(), DiskError> {
        if let Some(saved) = self.saved.as_ref().filter(|_| !self.is_settled) {
            saved.write(&self.blocks, self.header_block)?;
        }
        self.is_settled = true;
        Ok(())
    }

    /// Fails unless the file is still the one that was opened, and at the same checkpoint. Returns
    /// how many blocks it has.
    pub fn check_file(&mut self) -> Result<u64, DiskError> {
        let count = self.blocks.check_name()?;
        match &self.saved {
            Some(saved) if saved.is_in(&self.blocks, self.header_block)? => Ok(count),
            _ => self.check_header().map(|()| count),
        }
    }

    /// Reads both copies of the header again, and notes whether one needs mending.
    pub fn check_header(&mut self) -> Result<(), DiskError> {
        let Some(saved) = &self.saved else { return Ok(()) };
        let found = readable(Header::read(&self.blocks))?;
        if found.as_ref().is_some_and(|it| it.header.edition != saved.edition) {
            return Err(DiskError::Failed("the store was overwritten while in use".into()));
        }
        self.is_settled &= found.is_some_and(|it| it.are_same && it.is_copied);
        Ok(())
    }

    /// Gives back the room of pages that were written past the file's end and never committed.
    pub fn cut_uncommitted(&self) -> Result<(), DiskError> {
        // While the copies of the header differ, the earlier checkpoint may come back and need them.
        let end = with_reserve(self.header.blocks);
        match self.blocks.count()? > end.into() && Header::read(&self.blocks)?.are_same {
            true => self.blocks.truncate(end),
            false => Ok(()),
        }
    }

    /// Has the next reads go to the disk.
    pub fn forget_pages(&mut self) {
        self.cache = Cache { bytes_max: self.cache.bytes_max, ..Cache::default() };
    }

    /// Visits the rows with `from <= key < to`, in order, and says whether `visit` wanted them all.
    pub fn scan(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<bool, DiskError> {
        let Some((address, height)) = self.header.root.as_ref().filter(|_| from < to) else {
            return Ok(true);
        };
        let (height, root) = match self.cache.get(address.first_block()) {
            Some(page) => (*height, page),
            None => (*height, self.page(&address.clone())?),
        };
        self.scan_below((&root, height), from, to, visit)
    }

    pub fn root(&self) -> Option<Child<'static>> {
        self.header.root.clone().map(Child::root)
    }

    pub fn page(&mut self, address: &Address) -> Result<Arc<Page>, DiskError> {
        if let Some(page) = self.cache.get(address.first_block()) {
            return Ok(page);
        }
        let page = self.blocks.read(address).and_then(Page::parse);
        let page = page.inspect_err(|_| self.unreadable_block = Some(address.first_block()))?;
        let page = Arc::new(page);
        if page.weight_bytes() < LARGE_BYTES {
            self.cache.insert(address.first_block(), page.clone());
        }
        Ok(page)
    }

    /// Writes a new page, and pads `bytes`.
    pub fn write(&mut self, bytes: &mut Vec<u8>, side: Side) -> Result<Address, DiskError> {
        let extents = self.space()?.allocate(blocks_for(bytes.len()), side);
        self.blocks.write(bytes, extents)
    }

    /// Gives up the blocks of a page that the tree no longer names.
    pub fn release(&mut self, address: &Address) -> Result<(), DiskError> {
        let space = self.space()?;
        address.extents.iter().for_each(|extent| space.release(extent.clone()));
        // Only now, since reading the space reads pages.
        self.cache.remove(address.first_block());
        Ok(())
    }

    pub fn space(&mut self) -> Result<&mut Space, DiskError> {
        let space = match (self.space.take(), &self.header.space) {
            (Some(space), _) => space,
            (None, None) => Space::of([]),
            (None, Some(list)) => {
                let bytes = self.blocks.read(list)?;
                let extents: Vec<Extent> = postcard::from_bytes(&bytes).map_err(|_| malformed())?;
                let mut space = Space::of(extents.into_iter().chain(list.extents.clone()));
                let mut take = |address: &Address| {
                    address.extents.iter().for_each(|it| space.take(it.clone(), Side::Second));
                };
                self.header.border.iter().for_each(&mut take);
                self.before_border(&mut |page| take(&page.address))?;
                space
            }
        };
        Ok(self.space.insert(space))
    }

    /// Makes the tree as it is now survive a power loss, with three syncs. That ends the log's records.
    pub fn checkpoint(&mut self) -> Result<(), DiskError> {
        self.save(getrandom::u64().map_err(|why| DiskError::Failed(why.to_string()))?)
    }

    /// The same, with the `edition` that the log's records are to follow.
    pub fn save(&mut self, edition: u64) -> Result<(), DiskError> {
        self.copy_border()?;
        if let Some(list) = self.header.space.clone() {
            self.release(&list)?;
        }
        let space = self.space()?;
        let mut list = encode(&space.extents());
        let extent = space.allocate_together(blocks_for(list.len()));
        let (blocks, released_blocks) = (space.end(), space.released_blocks);
        let has_grown = space.has_grown();
        space.save();
        self.header.space = Some(self.blocks.write(&mut list, vec![extent])?);
        if has_grown {
            self.blocks.extend(with_reserve(blocks))?;
        }
        self.blocks.sync()?;

        // The more pages a checkpoint rewrites, the more commits should share the next one.
        let rewritten_bytes = released_blocks.saturating_mul(BLOCK_BYTES as u32);
        let log_bytes_max =
            rewritten_bytes.saturating_mul(3).max(self.header.log_bytes_max / 4 * 3);
        self.header = Header {
            serial: self.header.serial + 1,
            edition,
            blocks,
            log_bytes_max: log_bytes_max.clamp(LOG_BYTES_MIN, LOG_BYTES_MAX),
            ..self.header.clone()
        };
        self.header_block = 1 - self.header_block;
        self.header.write(&self.blocks, self.header_block)?;
        self.saved = Some(self.header.clone());
        Ok(())
    }

    fn scan_below(
        &mut self,
        (page, height): (&Page, u8),
        from: &[u8],
        to: &[u8],
        visit: &mut Visitor,
    ) -> Result<bool, DiskError> {
        if height == 0 {
            let rows = page.entries_near(from).skip_while(|(key, _)| *key < from);
            return Ok(rows.take_while(|(key, _)| *key < to).all(|(key, value)| visit(key, value)));
        }
        for (_, mut child) in page.entries_near(from).take_while(|(first, _)| *first < to) {
            let (last, address) = (take_bytes(&mut child).ok_or_else(malformed)?, child);
            if last < from {
                continue;
            }
            let below = match Address::first_block_in(address).and_then(|it| self.cache.get(it)) {
                Some(page) => page,
                None => self.page(&postcard::from_bytes(address).map_err(|_| malformed())?)?,
            };
            if !self.scan_below((&below, height - 1), from, to, visit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn with_reserve(blocks: u32) -> u32 {
    if blocks < RESERVING_BLOCKS_MIN { blocks } else { blocks + RESERVE_BLOCKS }
}

impl Cache {
    fn get(&mut self, block: u32) -> Option<Arc<Page>> {
        if let Some(page) = self.young.get(&block) {
            return Some(page.clone());
        }
        let page = self.old.remove(&block)?;
        self.insert(block, page.clone());
        Some(page)
    }

    fn insert(&mut self, block: u32, page: Arc<Page>) {
        if self.young_bytes >= self.bytes_max / 2 {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += page.weight_bytes();
        self.young.insert(block, page);
    }

    fn remove(&mut self, block: u32) {
        self.young_bytes -= self.young.remove(&block).map_or(0, |page| page.weight_bytes());
        self.old.remove(&block);
    }
}
