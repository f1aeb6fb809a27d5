//! Copying a store of 0.5.0 into today's files.
//!
//! The header notes how far the copy has come, so a phone that is killed goes on from there. The
//! old files stay untouched until all of it is on disk. So 0.5.0 may use them meanwhile, and the copy
//! then starts again. They stop counting in one step, when their database is renamed.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::DiskError;
use serde::{Deserialize, Serialize};

use super::sqlite::{self, DATABASE, FINISHED, OldStore};
use crate::folder::{At, Folder};
use crate::store::sectors::Sectors;
use crate::store::{FileStore, TREE, create, read, salvage};

/// The copy makes a checkpoint each time that it has come this much further.
const STEP_BYTES: usize = 16 << 20;
/// The old database, once it no longer counts.
const RETIRED: &str = "store.retired";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::store) enum Import {
    /// 0.6.0 has copied the rows up to this one, and did not note from which files.
    CopyingUnchecked(u64),
    /// Only the old files are still to go.
    Copied,
    /// The rows up to this one, by SQLite's numbers, have been copied from files with this
    /// fingerprint.
    Copying { row: u64, files: u64 },
}

impl Import {
    /// The start of a copy, if `folder` holds a store of 0.5.0. An older one is refused.
    pub fn begin(folder: &Folder, sectors: &Arc<Sectors>) -> Result<Option<Self>, DiskError> {
        folder.remove(RETIRED)?;
        let begin = |_| Ok(Self::Copying { row: 0, files: sqlite::fingerprint(folder)? });
        OldStore::open(folder, sectors)?.map(begin).transpose()
    }
}

impl FileStore {
    /// Whether this is an unfinished copy that is damaged, or that the old files may have left behind.
    /// A tree with no sound header counts as one, since it has nothing to lose.
    pub(in crate::store) fn must_import_afresh(&self, is_damaged: bool) -> Result<bool, DiskError> {
        let is_current = match self.tree.header.import {
            None => self.tree.header.serial > 0,
            Some(Import::Copying { files, .. }) => {
                !is_damaged
                    && salvage::noted(&self.folder)?.is_none()
                    && files == sqlite::fingerprint(&self.folder)?
            }
            Some(Import::CopyingUnchecked(_) | Import::Copied) => self.folder.has(RETIRED)?,
        };
        Ok(!is_current && has_database(&self.folder)?)
    }

    /// Puts an empty tree in place of an unfinished copy.
    pub(in crate::store) fn start_afresh(&mut self) -> Result<(), DiskError> {
        // The old tree goes first, since its room may be needed.
        self.folder.remove(TREE).and_then(|()| salvage::forget(&self.folder))?;
        create(&self.folder, &self.sectors)?;
        let state;
        (self.tree, self.log, self.recent, state) =
            read(&self.folder, &self.sectors, self.cache_bytes, false)?;
        self.is_marked = true;
        state
    }

    /// Whether `dir` has a store, of today or of 0.5.0.
    pub(crate) fn exists(dir: &Path) -> Result<bool, DiskError> {
        let mut names = [TREE, sqlite::DATABASE, sqlite::FINISHED].into_iter();
        names.try_fold(false, |found, name| Ok(found || dir.join(name).try_exists().at(dir)?))
    }

    /// Finishes the copy, if one has begun, and calls `fence` before the old files stop counting.
    pub(in crate::store) fn import(
        &mut self,
        fence: impl FnOnce() -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        if let Some(Import::Copying { row, .. } | Import::CopyingUnchecked(row)) =
            self.tree.header.import
        {
            let is_whole = match OldStore::open(&self.folder, &self.sectors)? {
                Some(old) => self.copy(old, row)?,
                None => false,
            };
            self.tree.header.is_suspect |= !is_whole;
            self.tree.header.import = Some(Import::Copied);
            self.checkpoint()?;
            fence()?;
            self.retire()?;
        }
        // The old files go only after this, since they are how a copy is told from the only store.
        let was_copying = self.tree.header.import.take().is_some();
        if was_copying {
            self.checkpoint()?;
        } else if !self.folder.has(RETIRED)? && !has_database(&self.folder)? {
            return Ok(());
        }
        self.refuse_a_second_store()?;
        sqlite::FILES.iter().try_for_each(|name| self.folder.remove(name))?;
        self.folder.sync().and_then(|()| self.folder.remove(RETIRED))
    }

    fn retire(&self) -> Result<(), DiskError> {
        if self.folder.has(FINISHED)? {
            self.folder.remove(DATABASE).and_then(|()| self.folder.sync())?;
            return self.folder.rename(FINISHED, RETIRED);
        }
        if self.folder.has(DATABASE)? { self.folder.rename(DATABASE, RETIRED) } else { Ok(()) }
    }

    /// A backup was unpacked here, or 0.5.0 has run here since the copy. Either store may have saves
    /// that the other lacks.
    fn refuse_a_second_store(&self) -> Result<(), DiskError> {
        let old = OldStore::open(&self.folder, &self.sectors)?;
        if old.map(|mut old| old.is_empty()).transpose()? == Some(false) {
            return Err(DiskError::Failed(format!(
                "{} holds a store of Kinfold 0.5.0 beside today's; to use the old one, move \
                 `store-tree` out of that folder, and to use today's, move `store` out",
                self.folder.path().display()
            )));
        }
        Ok(())
    }

    /// Copies the rows after number `copied`, and says whether all could be read.
    fn copy(&mut self, mut old: OldStore, copied: u64) -> Result<bool, DiskError> {
        let (mut bytes, files) = (0, sqlite::fingerprint(&self.folder)?);
        old.visit_rows(copied, &mut |number, key, value, is_whole| {
            self.set(key, Some(value))?;
            bytes += key.len() + value.len();
            if bytes >= STEP_BYTES {
                self.tree.header.is_suspect |= !is_whole;
                (self.tree.header.import, bytes) =
                    (Some(Import::Copying { row: number, files }), 0);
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

/// Whether `folder` holds a store of 0.5.0 that still counts.
fn has_database(folder: &Folder) -> Result<bool, DiskError> {
    Ok(folder.has(DATABASE)? || folder.has(FINISHED)?)
}
