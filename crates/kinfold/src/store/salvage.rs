//! Cutting damaged pages out of the tree.
//!
//! A parent knows each child's first and last key, so a salvage can say which rows it cost. It reads
//! every inner page, which is a seventieth of the file, but only the leaves near known damage. The
//! scrub finds any others.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use kinfold_core::{DiskError, KeyRange};

use super::aside::CutPage;
use super::blocks::{Address, readable};
use super::merge::Edit;
use super::page::Child;
use super::space::{Extent, Side, Space};
use super::tree::Tree;
use crate::folder::{At, Folder, open_private};

/// Exists from when damage is met until its repair is committed, so that a kill does not hide it.
/// It lists a block of each of the pages that could not be read, in 4 little-endian bytes each.
const FILE: &str = "store-damage";
/// A salvage reads this much of the leaves from the start, and from each damaged one.
const NEARBY_BYTES: u32 = 64 << 20;

struct Survey<'a> {
    tree: &'a mut Tree,
    suspects: &'a [u32],
    file_blocks: u64,
    nearby_bytes: u32,
    /// The blocks of the pages that stay.
    space: Space,
    lost: Vec<(KeyRange, Address)>,
    /// Those of them whose read failed.
    unread: Vec<CutPage>,
}

/// The blocks that were noted as damaged, or `None` if no damage awaits a repair.
pub(super) fn noted(folder: &Folder) -> Result<Option<Vec<u32>>, DiskError> {
    let path = folder.path().join(FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => Ok(Some(
            read.at(&path)?.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
        )),
    }
}

pub(super) fn note(folder: &Folder, block: u32) -> Result<(), DiskError> {
    let path = folder.path().join(FILE);
    let file = open_private(&path).at(&path)?;
    let end = file.metadata().at(&path)?.len().next_multiple_of(4);
    file.write_all_at(&block.to_le_bytes(), end).at(&path)
}

pub(super) fn forget(folder: &Folder) -> Result<(), DiskError> {
    folder.remove(FILE)
}

impl Tree {
    /// Removes the pages that cannot be read. Returns the keys that they spanned, and those of them that
    /// are to be set aside. Nothing names the blocks below a lost page, so it counts those in use afresh.
    /// It frees none if it returns such pages, or the store `has_aside` any already.
    pub fn salvage(
        &mut self,
        suspects: &[u32],
        has_aside: bool,
    ) -> Result<(Vec<KeyRange>, Vec<CutPage>), DiskError> {
        let given_up = self.blocks.given_up();
        let Survey { mut space, lost, unread, file_blocks, .. } =
            self.survey(suspects, NEARBY_BYTES)?;
        if lost.iter().any(|(keys, _)| Side::of(keys.start()) == Side::Second)
            && lost.iter().any(|(keys, _)| Side::of(keys.end()) == Side::First)
        {
            self.blocks.check_all_read(given_up)?;
        }
        if has_aside || !unread.is_empty() {
            for extent in self.listed_extents()? {
                space.take(extent.start..extent.end.min(file_blocks as u32), Side::First);
            }
        }
        space.save();
        self.space = Some(space);
        let (ranges, lost): (Vec<KeyRange>, Vec<_>) = lost.into_iter().unzip();
        let touched = Vec::from_iter(ranges.iter().map(|range| range.start().clone()));
        self.merge(Edit { touched: &touched, lost: &lost, ..Edit::default() })?;
        Ok((ranges, unread))
    }

    /// Gives up the blocks that a salvage has kept for the pages that it set aside.
    pub fn release_unnamed(&mut self) -> Result<(), DiskError> {
        let Survey { space: named, lost, .. } = self.survey(&[], 0)?;
        if !lost.is_empty() {
            return Err(self.blocks.damaged("has a page that cannot be read"));
        }
        let (space, mut end) = (self.space()?, 0);
        for extent in named.extents() {
            space.release(end..extent.start);
            end = extent.end;
        }
        space.release(end..space.end());
        Ok(())
    }

    fn survey<'a>(
        &'a mut self,
        suspects: &'a [u32],
        nearby_bytes: u32,
    ) -> Result<Survey<'a>, DiskError> {
        let (file_blocks, root, list) =
            (self.blocks.count()?, self.root(), self.header.space.clone());
        let mut space = Space::of(list.into_iter().flat_map(|list| list.extents));
        let border = self.header.border.iter().flat_map(|copy| copy.extents.clone());
        border.for_each(|extent| space.take(extent, Side::Second));
        let (lost, unread) = (Vec::new(), Vec::new());
        let mut survey =
            Survey { tree: self, suspects, file_blocks, nearby_bytes, space, lost, unread };
        root.map_or(Ok(()), |root| survey.visit(&root)).map(|()| survey)
    }

    /// The blocks that the last checkpoint has in use, or all if its list is damaged.
    fn listed_extents(&self) -> Result<Vec<Extent>, DiskError> {
        let Some(list) = &self.header.space else { return Ok(Vec::new()) };
        let listed =
            readable(self.blocks.read(list))?.and_then(|it| postcard::from_bytes(&it).ok());
        Ok(listed.unwrap_or_else(|| Vec::from_iter(std::iter::once(0..self.header.blocks))))
    }
}

impl Survey<'_> {
    fn visit(&mut self, child: &Child<'_>) -> Result<(), DiskError> {
        let address = &child.address;
        let is_suspect = self.suspects.iter().any(|block| address.has_block(*block))
            || u64::from(address.end()) > self.file_blocks;
        if child.height > 0 || is_suspect || self.nearby_bytes > 0 {
            let given_up = self.tree.blocks.given_up();
            let Some(page) = readable(self.tree.page(address))? else {
                if self.tree.blocks.given_up() != given_up {
                    self.unread.push((address.clone(), child.height));
                }
                self.lost.push((child.first.to_vec()..=child.last.to_vec(), address.clone()));
                self.nearby_bytes = NEARBY_BYTES;
                return Ok(());
            };
            self.nearby_bytes = self.nearby_bytes.saturating_sub(address.bytes);
            if child.height > 0 {
                page.children_near(&[], child.height).try_for_each(|below| self.visit(&below?))?;
            }
        }
        address
            .extents
            .iter()
            .for_each(|extent| self.space.take(extent.clone(), Side::of(child.last)));
        Ok(())
    }
}
