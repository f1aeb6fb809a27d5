//! What the length of the vault's lock says about its folder. A length needs no room on a full disk,
//! and a snapshot of hard links shares it.
//!
//! It needs no sync either: after a power loss, whatever name can be read is on disk.

use kinfold_core::DiskError;

use crate::folder::{At, Folder, unless_full};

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

impl Progress {
    pub fn of(folder: &Folder) -> Result<Self, DiskError> {
        let length = folder.lock_file().metadata().at(folder.path())?.len();
        let mut steps = [Self::Named, Self::Naming, Self::InPlace].into_iter();
        Ok(steps.find(|step| *step as u64 <= length).unwrap_or(Self::Unconverted))
    }

    pub fn note(self, folder: &Folder) -> Result<(), DiskError> {
        let noted = folder.lock_file().set_len(self as u64).at(folder.path());
        // Without that one, the next opening only syncs the name again.
        if self == Self::Named { unless_full(noted) } else { noted }
    }
}
