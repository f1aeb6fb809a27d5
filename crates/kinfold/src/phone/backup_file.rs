//! The one way in which a draft's backup becomes a file.
//!
//! **Invariant.** It replaces only the file that was checked. A lock keeps other backups out from before that
//! check until the rename, and a last look finds what came by other means, as from a cloud client.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kinfold_core::{BACKUP_MAGIC, BACKUP_START_BYTES};

use crate::files::{cannot, follow_links, read_error};
use crate::{Error, Result};

/// The least that a disk writes at once.
const SECTOR_BYTES: usize = 512;

/// A backup on its way to a path. Its name until then is always the same, so kills leave at most one behind.
pub struct BackupFile {
    file: File,
    partial: PathBuf,
    path: PathBuf,
    replaced: Vec<u8>,
}

impl BackupFile {
    /// Starts one for `path`. It is [`Error::Refused`] while another is on its way there.
    pub fn open(path: &Path) -> Result<Self> {
        let failed = || cannot(format!("write {}", path.display()));
        let path = follow_links(path).and_then(std::path::absolute).map_err(failed())?;
        let partial = path.with_added_extension("partial");
        if !is_leftover(&read_backup_start(&partial)?) {
            return Err(is_in_the_way(&partial));
        }
        let file = File::options().append(true).create(true).mode(0o600).open(&partial);
        let file = file.map_err(failed())?;
        // Another backup may have held the lock until it gave this very file its final name.
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) || !is_at(&file, &partial) {
            return Err(Error::Refused(format!("another backup is writing {}", path.display())));
        }
        file.set_len(0).map_err(failed())?;
        let mut opened = Self { file, partial, path: path.clone(), replaced: Vec::new() };
        opened.replaced = read_backup_start(&path)?;
        Ok(opened)
    }

    /// What [`Phone::begin_backup`](crate::Phone::begin_backup) needs of the file that this will replace.
    pub fn replaced(&self) -> &[u8] {
        &self.replaced
    }

    /// The new file, which is for its owner alone unless the caller changes that.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Appends the backup's next bytes.
    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        (&self.file).write_all(bytes).map_err(cannot(format!("write {}", self.path.display())))
    }

    /// Puts it in its place, durably. It is [`Error::Refused`] if another file has come there.
    pub fn finish(&self) -> Result<()> {
        let Self { file, partial, path, replaced } = self;
        let failed = || cannot(format!("write {}", path.display()));
        file.sync_all().map_err(failed())?;
        // Each backup's first page has a salt of its own.
        if read_backup_start(path)? != *replaced || !is_at(file, partial) {
            let why = format!("{} has changed during this backup: start it again", path.display());
            return Err(Error::Refused(why));
        }
        fs::rename(partial, path).map_err(failed())?;
        File::open(path.parent().unwrap_or(path)).and_then(|it| it.sync_all()).map_err(failed())
    }
}

impl Drop for BackupFile {
    fn drop(&mut self) {
        if is_at(&self.file, &self.partial) {
            fs::remove_file(&self.partial).ok();
        }
    }
}

/// As much of the file at `path` as [`Phone::begin_backup`](crate::Phone::begin_backup) needs to replace it, or nothing if there is none.
pub fn read_backup_start(path: &Path) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Ok(found) if !found.is_file() => return Err(is_in_the_way(path)),
        _ => {
            let read = |file: File| file.take(BACKUP_START_BYTES as u64).read_to_end(&mut start);
            File::open(path).and_then(read).map_err(read_error(path))?;
        }
    }
    Ok(start)
}

/// Whether a backup that was cut short may have left `start`, under any key. A power cut can leave zeros.
fn is_leftover(start: &[u8]) -> bool {
    start.iter().zip(BACKUP_MAGIC).all(|(read, magic)| read == magic)
        || start.iter().take(SECTOR_BYTES).all(|read| *read == 0)
}

fn is_at(file: &File, path: &Path) -> bool {
    let inode = |found: io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
    inode(file.metadata()).is_some_and(|own| Some(own) == inode(fs::symlink_metadata(path)))
}

fn is_in_the_way(path: &Path) -> Error {
    Error::Refused(format!("{} exists, and is no backup: name another", path.display()))
}
