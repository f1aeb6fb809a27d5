//! Giving a store of 0.8.0 or earlier second copies that share no block of 16 KiB with the first.
//!
//! That is one checkpoint with the same rows and the same edition, so the log's records and the vault's
//! redos still fit. On a full disk the store goes on as it is, and the next opening tries again.

use kinfold_core::DiskError;

use crate::folder::unless_full;
use crate::store::header::Header;
use crate::store::merge::Edit;
use crate::store::tree::Tree;
use crate::store::{FileStore, read};

/// Where those releases kept their copy of the pages that cross the border.
pub(in crate::store) const BORDER_FILE: &str = "store-tree-border";

impl FileStore {
    /// The store must just have been opened.
    pub(in crate::store) fn part(&mut self) -> Result<(), DiskError> {
        if !self.tree.header.is_parted {
            if !Header::read(&self.tree.blocks)?.is_copied {
                return Ok(());
            }
            match self.begin_writing().and_then(|()| self.tree.part()) {
                Err(DiskError::Full) => return self.give_up_parting(),
                parted => parted?,
            }
        }
        // Only a store that was being written can have the file left.
        if self.is_marked { self.folder.remove(BORDER_FILE) } else { Ok(()) }
    }

    fn give_up_parting(&mut self) -> Result<(), DiskError> {
        let state;
        (self.tree, _, _, state) = read(&self.folder, &self.sectors, self.cache_bytes, true)?;
        state.and_then(|()| unless_full(self.tree.cut_uncommitted()))
    }
}

impl Tree {
    fn part(&mut self) -> Result<(), DiskError> {
        let (space, mut touched) = (std::mem::take(self.space()?), Vec::new());
        self.before_border(&mut |page| {
            if page.address.extents.iter().cloned().flatten().any(|block| space.is_exposed(block)) {
                touched.push(page.first.to_vec());
            }
        })?;
        self.space = Some(space);
        self.merge(Edit { touched: &touched, ..Edit::default() })?;
        self.header.is_parted = true;
        self.save(self.header.edition)
    }
}
