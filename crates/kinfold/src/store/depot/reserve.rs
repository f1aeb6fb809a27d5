//! A file that holds room for giving room back. Forgetting a bin and cleaning both have to write.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use kinfold_core::DiskError;
use parking_lot::Mutex;

use crate::folder::{At, Folder, lay_out, open_private};

const FILE: &str = "reserve";

#[derive(Default)]
pub(super) struct Reserve {
    /// The file's length, [`SPENT`], or 0 until it is first laid.
    bytes: AtomicU64,
    changing: Mutex<()>,
}

const SPENT: u64 = u64::MAX;

impl Reserve {
    pub fn is_in_use(&self) -> bool {
        self.bytes.load(SeqCst) > 0
    }

    pub fn is_laid(&self) -> bool {
        self.is_in_use() && !self.is_spent()
    }

    /// Whether the disk has been full, and has yet to have room for the file again.
    pub fn is_spent(&self) -> bool {
        self.bytes.load(SeqCst) == SPENT
    }

    /// Runs `write`. If the disk is full, it deletes the file and runs it once more.
    pub fn back<T>(
        &self,
        folder: &Folder,
        mut write: impl FnMut() -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        match write() {
            Err(DiskError::Full) if self.is_in_use() => self.give_up(folder).and_then(|()| write()),
            result => result,
        }
    }

    /// Makes the file `bytes` long, unless it is nearly so, or the disk would have less than that left.
    pub fn lay(&self, folder: &Folder, bytes: u64) -> Result<(), DiskError> {
        let (_only, path) = (self.changing.lock(), folder.path().join(FILE));
        if !self.is_in_use() {
            let found = fs::metadata(&path).map_or(0, |file| file.len());
            self.bytes.store(if found > 0 { found } else { SPENT }, SeqCst);
        }
        let laid = if self.is_spent() { 0 } else { self.bytes.load(SeqCst) };
        if laid >= bytes / 4 * 3 {
            return Ok(());
        }
        let disk = rustix::fs::fstatvfs(folder.lock_file()).map_err(Into::into).at(&path)?;
        // Some file systems state no size.
        if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < 2 * bytes - laid {
            return Ok(());
        }
        let written = open_private(&path)
            .and_then(|file| lay_out(&file, laid..bytes).and_then(|()| file.sync_data()));
        match written.at(&path) {
            Err(DiskError::Full) => self.spend(folder),
            result => result.map(|()| self.bytes.store(bytes, SeqCst)),
        }
    }

    /// Spends it, while no other thread lays it.
    pub fn give_up(&self, folder: &Folder) -> Result<(), DiskError> {
        let _only = self.changing.lock();
        self.spend(folder)
    }

    pub fn spend(&self, folder: &Folder) -> Result<(), DiskError> {
        self.bytes.store(SPENT, SeqCst);
        folder.remove(FILE)
    }
}
