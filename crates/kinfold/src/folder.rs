//! A private folder that one store or vault has to itself.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kinfold_core::DiskError;
use rustix::fs::{FlockOperation, flock};

/// A folder, locked until this is dropped or the process dies.
pub(crate) struct Folder {
    path: PathBuf,
    lock: File,
}

impl Folder {
    /// Locks the folder, first making it and its parents if they are missing.
    pub(crate) fn open(path: &Path) -> Result<Self, DiskError> {
        let path = std::path::absolute(path).at(path)?;
        create_folders(&path).at(&path)?;
        let lock = open_private(&path.join("lock")).at(&path)?;
        match flock(&lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(Self { path, lock }),
            Err(rustix::io::Errno::WOULDBLOCK) => Err(DiskError::InUse(path.display().to_string())),
            Err(error) => Err(io::Error::from(error)).at(&path),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// The file that carries the lock. It is never replaced.
    pub(crate) fn lock_file(&self) -> &File {
        &self.lock
    }

    /// Renames a file, replacing any of the new name, and makes that survive a power loss.
    pub(crate) fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        fs::rename(self.path.join(from), self.path.join(to)).at(&self.path)?;
        self.sync()
    }

    /// Removes a file if it is there. That survives a power loss only after [`Self::sync`].
    pub(crate) fn remove(&self, name: &str) -> Result<(), DiskError> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.at(&self.path),
        }
    }

    /// Makes the folder's list of files survive a power loss.
    pub(crate) fn sync(&self) -> Result<(), DiskError> {
        sync_folder(&self.path).at(&self.path)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is spawning shares the descriptor.
        let _ = flock(&self.lock, FlockOperation::Unlock);
    }
}

/// Turns an I/O error into a [`DiskError`] that names the file.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, DiskError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                DiskError::Full
            }
            _ => DiskError::Failed(format!("{}: {error}", path.display())),
        })
    }
}

/// Whether a read met a bad sector, or failed the file system's own checksum.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// Opens a file to read and write. A missing one is made, readable by its owner alone.
pub(crate) fn open_private(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn create_folders(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    if missing > 0 {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    }
    path.ancestors().skip(1).take(missing).try_for_each(sync_folder)
}

fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
