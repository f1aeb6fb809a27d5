//! A private folder that one store or vault has to itself.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold_core::DiskError;
use rustix::fs::{FlockOperation, Mode, OFlags, flock, renameat};
use rustix::io::Errno;

use crate::drive::Drive;

/// How often an opening that waits tries the lock.
pub(crate) const LOCK_POLL: Duration = Duration::from_millis(10);

/// A folder, locked until this is dropped or the process dies.
pub(crate) struct Folder {
    path: PathBuf,
    lock: File,
    drive: Arc<Drive>,
    pub(crate) is_read_only: bool,
}

impl Folder {
    /// Locks the folder, first making it and its parents if they are missing.
    pub(crate) fn open(path: &Path) -> Result<Self, DiskError> {
        let path = std::path::absolute(path).at(path)?;
        let lock = in_folder(&path, || open_private(&path.join("lock"))).at(&path)?;
        Self::lock(path, lock, Duration::ZERO)
    }

    /// Locks a folder whose files must stay as they are.
    pub(crate) fn open_to_read(path: &Path) -> Result<Self, DiskError> {
        let lock = File::open(path.join("lock")).at(&path.join("lock"))?;
        let mut folder = Self::lock(std::path::absolute(path).at(path)?, lock, Duration::ZERO)?;
        folder.is_read_only = true;
        Ok(folder)
    }

    /// As [`Self::open`], with the lock on the folder itself, so that it gets no file. It waits up to `patience`
    /// for another holder to let go.
    pub(crate) fn open_bare(path: &Path, patience: Duration) -> Result<Self, DiskError> {
        let path = std::path::absolute(path).at(path)?;
        let lock = in_folder(&path, || File::open(&path)).at(&path)?;
        Self::lock(path, lock, patience)
    }

    fn lock(path: PathBuf, lock: File, patience: Duration) -> Result<Self, DiskError> {
        let start = Instant::now();
        let folder =
            Self { drive: Arc::new(Drive::new(path.clone())), path, lock, is_read_only: false };
        loop {
            match folder.relock() {
                Err(DiskError::InUse(_)) if start.elapsed() < patience => {
                    std::thread::sleep(LOCK_POLL)
                }
                locked => return locked.map(|()| folder),
            }
        }
    }

    /// Lets another process have the folder. Its files are not to be used until [`Self::relock`].
    pub(crate) fn unlock(&self) {
        let _ = flock(&self.lock, FlockOperation::Unlock);
    }

    pub(crate) fn relock(&self) -> Result<(), DiskError> {
        match flock(&self.lock, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => Err(DiskError::InUse(self.path.display().to_string())),
            locked => locked.map_err(io::Error::from).at(&self.path),
        }
    }

    pub(crate) fn drive(&self) -> &Arc<Drive> {
        &self.drive
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// The file that carries the lock. It is never replaced.
    pub(crate) fn lock_file(&self) -> &File {
        &self.lock
    }

    /// Whether it has a file of this name.
    pub(crate) fn has(&self, name: &str) -> Result<bool, DiskError> {
        self.path.join(name).try_exists().at(&self.path)
    }

    /// Renames a file, replacing any of the new name, and makes that survive a power loss.
    pub(crate) fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        self.rename_unsynced(from, to).and_then(|()| self.sync())
    }

    /// The same, but that survives a power loss only after [`Self::sync`].
    pub(crate) fn rename_unsynced(&self, from: &str, to: &str) -> Result<(), DiskError> {
        let handle = self.drive.folder().at(&self.path)?;
        renameat(handle, from, handle, to).map_err(io::Error::from).at(&self.path)
    }

    /// Removes a file if it is there. That survives a power loss only after [`Self::sync`].
    pub(crate) fn remove(&self, name: &str) -> Result<(), DiskError> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.at(&self.path),
        }
    }

    /// Makes the folder's list of files survive a power loss, and flushes the drive.
    pub(crate) fn sync(&self) -> Result<(), DiskError> {
        self.drive.flush().at(&self.path)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is spawning shares the descriptor.
        self.unlock();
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

/// Fails unless `path` still names `file`. Writes and syncs of a file that was deleted or replaced
/// succeed, and keep nothing.
pub(crate) fn check_name(path: &Path, file: &File) -> Result<(), DiskError> {
    Inode::of(file).at(path)?.length_at(path).map(drop)
}

/// The device and number of an open file, for one whose name is checked often.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Inode(u64, u64);

impl Inode {
    pub(crate) fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(|found| Self::from(&found))
    }

    /// The file's length. Fails as [`check_name`] does.
    pub(crate) fn length_at(self, path: &Path) -> Result<u64, DiskError> {
        let named = fs::metadata(path).at(path)?;
        if Self::from(&named) != self {
            return Err(DiskError::Failed(format!("{} was replaced while in use", path.display())));
        }
        Ok(named.len())
    }
}

impl From<&Metadata> for Inode {
    fn from(found: &Metadata) -> Self {
        Self(found.dev(), found.ino())
    }
}

/// For bytes that need not be written now. Some file systems need room even to overwrite, and a full
/// disk must not stop reads.
pub(crate) fn unless_full(result: Result<(), DiskError>) -> Result<(), DiskError> {
    result.or_else(|error| if error == DiskError::Full { Ok(()) } else { Err(error) })
}

/// What the disk of `folder` has free, if it tells.
pub(crate) fn free_bytes(folder: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(folder).ok()?;
    (disk.f_blocks > 0).then(|| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// The size of the disk on which `folder` is or will be, if it tells.
pub(crate) fn disk_bytes(folder: &Path) -> Option<u64> {
    let folder = std::path::absolute(folder).ok()?;
    let disk = folder.ancestors().find_map(|it| rustix::fs::statvfs(it).ok())?;
    (disk.f_blocks > 0).then(|| disk.f_blocks.saturating_mul(disk.f_frsize))
}

/// Whether a read met a bad sector, or failed the file system's own checksum.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Opens a file to read and write. A missing one is made, readable by its owner alone. That is the
/// folder's owner, so that one command that root runs does not lock the user out.
pub(crate) fn open_private(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    match options.open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        opened => return opened,
    }
    // This follows no link, so only a file that was made here is given away.
    let file = match options.clone().create_new(true).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            return options.create(true).truncate(false).open(path);
        }
        made => made?,
    };
    give_to_folders_owner(path, &file)?;
    Ok(file)
}

/// The folder `name` of a home. A missing one is made, private to the home's owner, so that one
/// command that root runs does not lock the user out. That owner could as well have made it first.
pub fn folder_in_home(home: &Path, name: &str) -> Result<PathBuf, DiskError> {
    let path = home.join(name);
    let make = || match DirBuilder::new().mode(0o700).create(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => {
            made?;
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            give_to_folders_owner(&path, &rustix::fs::open(&path, flags, Mode::empty())?.into())?;
            sync_folder(home)
        }
    };
    make().at(&path)?;
    Ok(path)
}

/// Gives what was just made at `path` to the owner of the folder that holds it.
fn give_to_folders_owner(path: &Path, made: &File) -> io::Result<()> {
    let folder = fs::metadata(path.with_file_name("."))?;
    if folder.uid() != made.metadata()?.uid() {
        // Only root may, and not on every file system.
        fchown(made, Some(folder.uid()), Some(folder.gid())).ok();
    }
    Ok(())
}

/// Fills the blocks in `range` with zeros, so that later writes there allocate nothing.
///
/// Linux caches a file in units as large as the write or the read-ahead that brought them in, and a
/// sync works through each unit that was touched. So these go one block at a time.
pub(crate) fn lay_out(file: &File, range: Range<u64>) -> io::Result<()> {
    const BLOCK: [u8; 4096] = [0; 4096];
    range.step_by(BLOCK.len()).try_for_each(|offset| file.write_all_at(&BLOCK, offset))
}

/// Asks the system to read no more of `file` than it is asked for.
pub(crate) fn without_read_ahead(file: File) -> io::Result<File> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
    Ok(file)
}

/// Has reads leave the time of access alone, since each would otherwise change the file's inode.
pub(crate) fn without_access_times(file: File) -> File {
    // Only the file's owner may ask for that.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    rustix::fs::fcntl_setfl(&file, OFlags::NOATIME).ok();
    file
}

/// Opens something in the folder at `path`, which is made if it is missing.
fn in_folder(path: &Path, open: impl Fn() -> io::Result<File>) -> io::Result<File> {
    open().or_else(|_| create_folders(path).and_then(|()| open()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_folder_is_its_homes_owners_and_one_behind_a_link_is_left_alone() {
        let (home, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        let others = owner(other.path());
        // For any user but root this fails, and all the owners below are the same.
        std::os::unix::fs::chown(home.path(), Some(65_534), None).ok();
        std::os::unix::fs::symlink(other.path(), home.path().join("link")).unwrap();
        assert_eq!(owner(&folder_in_home(home.path(), "new").unwrap()), owner(home.path()));
        assert_eq!(owner(&folder_in_home(home.path(), "link").unwrap()), others);
    }

    #[test]
    fn a_new_file_is_its_folders_owners_and_one_behind_a_link_is_left_alone() {
        let (folder, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        // For any user but root this fails, and all the owners below are the same.
        std::os::unix::fs::chown(folder.path(), Some(65_534), None).ok();
        std::os::unix::fs::symlink(other.path().join("file"), folder.path().join("link")).unwrap();
        for (name, like) in [("new", &folder), ("link", &other)] {
            let file = open_private(&folder.path().join(name)).unwrap();
            assert_eq!(file.metadata().unwrap().uid(), fs::metadata(like).unwrap().uid());
        }
    }
}
