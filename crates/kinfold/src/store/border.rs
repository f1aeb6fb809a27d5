//! A copy of each page that has rows from both sides of [`BORDER_KEY`].
//!
//! A device keeps each pending run once on either side (R14). The two could still share a page: the
//! root always, and at most one on each level below it. With a copy of those, no single page takes
//! both along. The copy is a page of the same checkpoint, which the header names. So no kill, power
//! loss or full disk leaves a checkpoint without it.

use kinfold_core::{BORDER_KEY, DiskError};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Address, readable};
use super::page::{Child, put_bytes, take_bytes};
use super::space::Side;
use super::tree::Tree;

impl Tree {
    /// Writes the copy for the next checkpoint: those pages, each after its length.
    pub fn copy_border(&mut self) -> Result<(), DiskError> {
        let mut pages = Vec::new();
        self.along_border(|tree, address| {
            tree.blocks.read(address).map(|page| put_bytes(&mut pages, &page))
        })?;
        if let Some((root, 0)) = self.header.root.clone()
            && self.page(&root)?.entries_near(&[]).count() == 1
        {
            // A single row lies on one side, and may be too large for the header to name twice.
            pages.clear();
        }
        if let Some(before) = self.header.border.clone() {
            self.release(&before)?;
        }
        let copy = (!pages.is_empty()).then(|| self.write(&mut pages, Side::Second));
        self.header.border = copy.transpose()?;
        Ok(())
    }

    /// Writes each of those pages again that cannot be read, if its copy is sound. A checkpoint of an
    /// earlier release has that in `earlier`.
    pub fn mend_border(&mut self, earlier: Vec<u8>) -> Result<(), DiskError> {
        let pages = match &self.header.border {
            Some(copy) => readable(self.blocks.read(copy))?.unwrap_or_default(),
            None => earlier,
        };
        let mended = self.along_border(|tree, address| {
            let mut rest = &pages[..];
            let mut copies = std::iter::from_fn(|| take_bytes(&mut rest));
            if let Some(copy) = copies.find(|copy| xxh3_64(copy) == address.checksum)
                && readable(tree.blocks.read(address))?.is_none()
            {
                tree.blocks.write(&mut copy.to_vec(), address.extents.clone())?;
            }
            Ok(())
        });
        readable(mended).map(drop)
    }

    /// Visits each page below the root that has only rows before the border, in order. It reads no leaf.
    pub fn before_border(&mut self, visit: &mut dyn FnMut(&Child)) -> Result<(), DiskError> {
        self.root().map_or(Ok(()), |root| self.before_border_below(&root, visit))
    }

    fn before_border_below(
        &mut self,
        top: &Child,
        visit: &mut dyn FnMut(&Child),
    ) -> Result<(), DiskError> {
        if Side::of(top.last) == Side::Second {
            visit(top);
        }
        if top.height == 0 || Side::of(top.first) == Side::First {
            return Ok(());
        }
        let page = self.page(&top.address)?;
        page.children_near(&[], top.height).try_for_each(|it| self.before_border_below(&it?, visit))
    }

    /// Visits each page that crosses the border, before it reads it.
    fn along_border(
        &mut self,
        mut visit: impl FnMut(&mut Self, &Address) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut next = self.header.root.clone();
        while let Some((address, height)) = next.take() {
            visit(self, &address)?;
            if height > 0 {
                let page = self.page(&address)?;
                let child = page.children_near(&BORDER_KEY, height).next().transpose()?;
                let child =
                    child.filter(|it| *it.first < BORDER_KEY[..] && BORDER_KEY[..] <= *it.last);
                next = child.map(|child| (child.address, child.height));
            }
        }
        Ok(())
    }
}
