//! A copy of each page that has rows from both sides of [`BORDER_KEY`].
//!
//! A device keeps each pending run once on either side (R14). The two could still share a page: the
//! root always, and at most one on each level below it. With a copy of those, no single page takes
//! both along. The copies are never synced, and count only if they have their page's checksum.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use kinfold_core::{BORDER_KEY, DiskError};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Address, readable};
use super::page::{put_bytes, take_bytes};
use super::tree::Tree;
use crate::folder::{At, Folder, is_bad_sector, open_private, unless_full};

/// Those pages as of the last checkpoint, each after its length.
pub(super) const FILE: &str = "store-tree-border";

impl Tree {
    /// Brings the file up to date. Nothing may have changed since the last checkpoint.
    pub fn copy_border(&mut self, folder: &Folder) -> Result<(), DiskError> {
        let mut pages = Vec::new();
        let copy = |tree: &mut Self, address: &Address| {
            tree.blocks.read(address).map(|page| put_bytes(&mut pages, &page))
        };
        // The file may have the only sound copy of a page that is damaged.
        if readable(self.along_border(copy))?.is_none() {
            return Ok(());
        }
        let path = folder.path().join(FILE);
        let written = open_private(&path).and_then(|file| {
            file.write_all_at(&pages, 0).inspect_err(|_| _ = file.set_len(0))?;
            file.set_len(pages.len() as u64)
        });
        unless_full(written.at(&path))
    }

    /// Writes each of those pages again that cannot be read, if its copy is sound.
    pub fn mend_border(&mut self, folder: &Folder) -> Result<(), DiskError> {
        let path = folder.path().join(FILE);
        let pages = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_bad_sector(&error) => {
                Vec::new()
            }
            read => read.at(&path)?,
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

    /// Visits each such page before it reads it.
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
