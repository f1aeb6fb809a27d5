//! What the length of the vault's lock says about its folder. A length needs no room on a full disk,
//! and a snapshot of hard links shares it. So a snapshot only reads it, to see if its original was converted.
//!
//! It needs no sync either: after a power loss, whatever name can be read is on disk.

use kinfold_core::DiskError;

use super::FileVault;
use crate::folder::{At, unless_full};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Progress {
    /// The folder is new, or was written by a release that replaced the vault's file.
    Unconverted = 0,
    /// Its file is never replaced. A power loss may have taken the names of writes that had returned.
    InPlace = 3,
    /// Each write that has returned has had its name synced. A later name may not be on disk.
    Naming = 4,
    /// The file's name is on disk.
    Named = 5,
}

impl FileVault {
    pub(super) fn progress(&self) -> Result<Progress, DiskError> {
        let length = self.folder.lock_file().metadata().at(self.folder.path())?.len();
        let steps = [Progress::Named, Progress::Naming].into_iter().filter(|_| !self.is_snapshot);
        let mut steps = steps.chain([Progress::InPlace]);
        Ok(steps.find(|step| *step as u64 <= length).unwrap_or(Progress::Unconverted))
    }

    pub(super) fn note(&self, progress: Progress) -> Result<(), DiskError> {
        if self.is_snapshot {
            return Ok(());
        }
        let noted = self.folder.lock_file().set_len(progress as u64).at(self.folder.path());
        // Without that one, the next opening only syncs the name again.
        if progress == Progress::Named { unless_full(noted) } else { noted }
    }
}
