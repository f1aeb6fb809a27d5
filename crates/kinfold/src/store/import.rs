//! Copying a store of 0.5.0 into today's files.
//!
//! The header notes how far the copy has come, so a phone that is killed goes on from there. The
//! old files stay untouched until all of it is on disk.

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};

use super::FileStore;
use super::sqlite::{self, OldStore};
use crate::folder::Folder;

/// The copy makes a checkpoint each time that it has come this much further.
const STEP_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Import {
    /// The rows up to this one, by SQLite's numbers, have been copied.
    Copying(u64),
    /// Only the old files are still to go.
    Copied,
}

impl Import {
    /// The start of a copy, if `folder` holds a store of 0.5.0. An older one is refused.
    pub fn begin(folder: &Folder) -> Result<Option<Self>, DiskError> {
        Ok(OldStore::open(folder)?.map(|_| Self::Copying(0)))
    }
}

impl FileStore {
    /// Finishes the copy, if one has begun.
    pub(super) fn import(&mut self) -> Result<(), DiskError> {
        if let Some(Import::Copying(copied)) = self.tree.header.import {
            let is_whole = match OldStore::open(&self.folder)? {
                Some(old) => self.copy(old, copied)?,
                None => false,
            };
            self.tree.header.is_suspect |= !is_whole;
            self.tree.header.import = Some(Import::Copied);
            self.checkpoint()?;
        }
        if self.tree.header.import.take().is_some() {
            sqlite::FILES.iter().try_for_each(|name| self.folder.remove(name))?;
            self.folder.sync()?;
            self.checkpoint()?;
        }
        Ok(())
    }

    /// Copies the rows after number `copied`, and says whether all could be read.
    fn copy(&mut self, mut old: OldStore, copied: u64) -> Result<bool, DiskError> {
        let mut bytes = 0;
        old.visit_rows(copied, &mut |number, key, value, is_whole| {
            self.set(key, Some(value))?;
            bytes += key.len() + value.len();
            if bytes >= STEP_BYTES {
                self.tree.header.is_suspect |= !is_whole;
                (self.tree.header.import, bytes) = (Some(Import::Copying(number)), 0);
                self.checkpoint()?;
            }
            Ok(())
        })?;
        for (key, value) in old.recent_changes()? {
            self.set(&key, value.as_deref())?;
        }
        Ok(old.is_whole)
    }
}
