//! Cutting damaged pages out of the tree.
//!
//! A parent knows each child's first and last key, so a salvage can say which rows it cost. It reads
//! every inner page, which is a seventieth of the file, but only the leaves near known damage. The
//! scrub finds any others.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use kinfold_core::{DiskError, KeyRange};

use super::blocks::{Address, readable};
use super::merge::Edit;
use super::page::Child;
use super::space::{Side, Space};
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
    /// Removes the pages that cannot be read, and returns the keys that they spanned. It counts the
    /// blocks in use afresh, since nothing names those below a lost page.
    pub fn salvage(&mut self, suspects: &[u32]) -> Result<Vec<KeyRange>, DiskError> {
        let (file_blocks, root, list) =
            (self.blocks.count()?, self.root(), self.header.space.clone());
        let mut space = Space::of(list.into_iter().flat_map(|list| list.extents));
        let border = self.header.border.iter().flat_map(|copy| copy.extents.clone());
        border.for_each(|extent| space.take(extent, Side::Second));
        let given_up = self.blocks.given_up();
        let mut survey = Survey {
            tree: self,
            suspects,
            file_blocks,
            nearby_bytes: NEARBY_BYTES,
            space,
            lost: Vec::new(),
        };
        root.map_or(Ok(()), |root| survey.visit(&root))?;
        let Survey { mut space, lost, .. } = survey;
        if lost.iter().any(|(keys, _)| Side::of(keys.start()) == Side::Second)
            && lost.iter().any(|(keys, _)| Side::of(keys.end()) == Side::First)
        {
            self.blocks.check_all_read(given_up)?;
        }
        space.save();
        self.space = Some(space);
        let (ranges, lost): (Vec<KeyRange>, Vec<_>) = lost.into_iter().unzip();
        let touched = Vec::from_iter(ranges.iter().map(|range| range.start().clone()));
        self.merge(Edit { touched: &touched, lost: &lost, ..Edit::default() })?;
        Ok(ranges)
    }
}

impl Survey<'_> {
    fn visit(&mut self, child: &Child<'_>) -> Result<(), DiskError> {
        let address = &child.address;
        let is_suspect = self.suspects.iter().any(|block| address.has_block(*block))
            || u64::from(address.end()) > self.file_blocks;
        if child.height > 0 || is_suspect || self.nearby_bytes > 0 {
            let Some(page) = readable(self.tree.page(address))? else {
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
