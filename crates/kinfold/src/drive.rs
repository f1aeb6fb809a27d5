//! Getting writes out of the drive's cache and into its flash.
//!
//! Most file systems flush the drive for each sync. Android mounts F2FS with `fsync_mode=nobarrier`,
//! where only a checkpoint of the whole file system does. A folder's sync asks for one, and F2FS
//! skips it if no folder or inode has changed. `journal/flushes.md` has the measurements.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::SystemTime;

/// The drive beneath one folder.
pub(crate) struct Drive {
    folder: PathBuf,
    /// The folder and its file system, once a call has needed them.
    opened: OnceLock<(File, FileSystem)>,
}

/// The file systems that need some care of their own.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FileSystem {
    /// ext2, ext3, ext4 or XFS, which soon use a freed inode again.
    ExtOrXfs,
    /// A file's sync may leave its bytes in the drive's cache.
    F2fs,
    /// A folder's inode number may change with each mount.
    Overlay,
    Other,
}

impl Drive {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self { folder, opened: OnceLock::new() }
    }

    /// Makes the folder's list of files survive a power loss, and all that was synced on the same
    /// drive before.
    pub(crate) fn flush(&self) -> io::Result<()> {
        let (folder, system) = self.opened()?;
        if *system == FileSystem::F2fs {
            folder.set_modified(SystemTime::now())?;
        }
        folder.sync_all()
    }

    /// Makes the bytes of a file in the folder survive a power loss.
    pub(crate) fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        if self.file_system()? == FileSystem::F2fs { self.flush() } else { Ok(()) }
    }

    /// The folder itself.
    pub(crate) fn folder(&self) -> io::Result<&File> {
        self.opened().map(|(folder, _)| folder)
    }

    pub(crate) fn file_system(&self) -> io::Result<FileSystem> {
        self.opened().map(|(_, system)| *system)
    }

    fn opened(&self) -> io::Result<&(File, FileSystem)> {
        if let Some(opened) = self.opened.get() {
            return Ok(opened);
        }
        let folder = File::open(&self.folder)?;
        let system = FileSystem::of(&folder)?;
        Ok(self.opened.get_or_init(|| (folder, system)))
    }
}

impl FileSystem {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn of(folder: &File) -> io::Result<Self> {
        // The numbers of <linux/magic.h>. Their type differs from one C library to the next.
        Ok(match nix::sys::statfs::fstatfs(folder)?.filesystem_type().0 as u32 {
            0xEF53 | 0x5846_5342 => Self::ExtOrXfs,
            0xF2F5_2010 => Self::F2fs,
            0x794C_7630 => Self::Overlay,
            _ => Self::Other,
        })
    }

    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    fn of(_: &File) -> io::Result<Self> {
        Ok(Self::Other)
    }
}
