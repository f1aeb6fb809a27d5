//! Backing a draft's values up under a printed key, and making a new draft from them.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kinfold_core::crypto::Rng;
use kinfold_core::{BACKUP_START_BYTES, Backup, BackupKey, BackupSummary, Node, Restore};

use super::Phone;
use crate::driver::Driver;
use crate::files::{cannot, entropy, follow_links, read_error};
use crate::{Error, Result};

/// How much of a file goes to the node's thread at a time. Each trip costs a flush.
const PIECE_BYTES: usize = 2 << 20;

/// A backup that is being read out of a phone.
pub struct BackingUp(Steps<Backup>);

/// A backup that is being written into a phone. Dropping it restores nothing.
pub struct Restoring {
    steps: Steps<Restore>,
    /// Less than a piece, for the next trip.
    gathered: Vec<u8>,
}

/// Work that takes several trips to the node's thread.
struct Steps<T> {
    phone: Phone,
    /// `None` during a step, and so after one that failed or was cancelled.
    state: Option<T>,
}

/// A new key for backups. Have its owner print it, or keep it in a password manager.
pub fn new_backup_key() -> Result<BackupKey> {
    Ok(BackupKey::generate(&mut Rng::new(entropy()?)))
}

/// As much of the file at `path` as [`Phone::begin_backup`] needs to replace it, or nothing if there is none.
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

impl Phone {
    /// Writes each key's preferred value to the file at `path`, as they all were when this began. The file
    /// appears whole and durable, or not at all. It replaces only a backup under the same key, and only
    /// if this phone holds its saves or has restored it. Otherwise the error is [`Error::Refused`].
    pub async fn backup(&self, key: &BackupKey, path: &Path) -> Result<BackupSummary> {
        let (own_key, path) = (key.clone(), path.to_owned());
        let open = move || Ok((PartialFile::open(&own_key, &path)?, read_backup_start(&path)?));
        let (file, replaced) = blocking(open).await?;
        let (file, mut backup) = (Arc::new(file), self.begin_backup(key, &replaced).await?);
        while let Some(piece) = backup.next_piece().await? {
            let file = file.clone();
            blocking(move || file.write(&piece)).await?;
        }
        blocking(move || file.finish()).await?;
        backup.summary()
    }

    /// Makes a new draft with all the values of the backup at `path`, or else changes nothing. The phone must
    /// have no identity, or an empty draft. A key that belongs to another backup is [`Error::Refused`].
    pub async fn restore(&self, key: &BackupKey, path: &Path) -> Result<BackupSummary> {
        let mut restore = self.begin_restore(key).await?;
        let path = Arc::<Path>::from(path);
        let name = path.clone();
        let file = Arc::new(blocking(move || File::open(&name).map_err(read_error(&name))).await?);
        loop {
            let (file, path) = (file.clone(), path.clone());
            let read = move || {
                let mut piece = Vec::with_capacity(PIECE_BYTES);
                let read = (&*file).take(PIECE_BYTES as u64).read_to_end(&mut piece);
                read.map(|_| piece).map_err(read_error(&path))
            };
            match blocking(read).await? {
                piece if piece.is_empty() => return restore.finish().await,
                piece => restore.write(&piece).await?,
            }
        }
    }

    /// Starts a [`backup`](Self::backup) whose bytes the caller puts somewhere itself. `replaced` is the
    /// backup that is there now, or its first [`BACKUP_START_BYTES`], and is empty if there is none.
    pub async fn begin_backup(&self, key: &BackupKey, replaced: &[u8]) -> Result<BackingUp> {
        let (key, start) =
            (key.clone(), replaced[..replaced.len().min(BACKUP_START_BYTES)].to_vec());
        let state = Some(self.call(move |node| node.begin_backup(&key, &start)).await?);
        Ok(BackingUp(Steps { phone: self.clone(), state }))
    }

    /// Starts a [`restore`](Self::restore) whose bytes the caller brings itself.
    pub async fn begin_restore(&self, key: &BackupKey) -> Result<Restoring> {
        let key = key.clone();
        let state = Some(self.call(move |node| node.begin_restore(&key)).await?);
        Ok(Restoring { steps: Steps { phone: self.clone(), state }, gathered: Vec::new() })
    }
}

impl BackingUp {
    /// The file's next bytes, or `None` past its end.
    pub async fn next_piece(&mut self) -> Result<Option<Vec<u8>>> {
        self.0.step(Node::backup_piece).await
    }

    /// What the pieces so far hold.
    pub fn summary(&self) -> Result<BackupSummary> {
        self.0.state.as_ref().map(Backup::summary).ok_or_else(interrupted)
    }
}

impl Restoring {
    /// Takes the file's next bytes, cut anywhere. A later call may give the error that they cause.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        for part in bytes.chunks(PIECE_BYTES) {
            self.gathered.extend_from_slice(part);
            if self.gathered.len() >= PIECE_BYTES {
                self.hand_over().await?;
            }
        }
        Ok(())
    }

    /// Makes the draft, if the file was whole.
    pub async fn finish(mut self) -> Result<BackupSummary> {
        self.hand_over().await?;
        let (handle, restore) =
            (self.steps.phone.handle, self.steps.state.ok_or_else(interrupted)?);
        let finish = |driver: &mut Driver| driver.node()?.finish_restore(restore);
        handle.save(handle.await_place(0).await?, finish).await
    }

    async fn hand_over(&mut self) -> Result<()> {
        let piece = std::mem::take(&mut self.gathered);
        self.steps.step(move |node, restore| node.restore_piece(restore, &piece)).await
    }
}

impl<T: Send + 'static> Steps<T> {
    /// It waits when the phone is overloaded, and is never answered `busy` for that.
    async fn step<R: Send + 'static>(
        &mut self,
        step: impl FnOnce(&mut Node, &mut T) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let (handle, mut state) = (&self.phone.handle, self.state.take().ok_or_else(interrupted)?);
        let step = move |driver: &mut Driver| Ok((step(driver.node()?, &mut state)?, state));
        let (result, state) =
            handle.call(Some(handle.await_place(PIECE_BYTES).await?), step).await?;
        self.state = Some(state);
        Ok(result)
    }
}

/// A file on its way to `path`. Its name is always the same, so kills leave at most one behind.
struct PartialFile {
    file: File,
    partial: PathBuf,
    path: PathBuf,
}

impl PartialFile {
    fn open(key: &BackupKey, path: &Path) -> Result<Self> {
        let failed = || cannot(format!("write {}", path.display()));
        let path = follow_links(path).and_then(std::path::absolute).map_err(failed())?;
        let partial = path.with_added_extension("partial");
        if read_backup_start(&partial)?.iter().zip(key.header()).any(|(read, own)| *read != own) {
            return Err(is_in_the_way(&partial));
        }
        let file = File::options().append(true).create(true).mode(0o600).open(&partial);
        let file = file.map_err(failed())?;
        // Another backup may have held the lock until it gave this very file its final name.
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) || !is_at(&file, &partial) {
            return Err(Error::Refused(format!("another backup is writing {}", path.display())));
        }
        file.set_len(0).map_err(failed())?;
        Ok(Self { file, partial, path })
    }

    fn write(&self, bytes: &[u8]) -> Result<()> {
        (&self.file).write_all(bytes).map_err(cannot(format!("write {}", self.path.display())))
    }

    fn finish(&self) -> Result<()> {
        let finish = || {
            self.file.sync_all()?;
            fs::rename(&self.partial, &self.path)?;
            File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()
        };
        finish().map_err(cannot(format!("write {}", self.path.display())))
    }
}

impl Drop for PartialFile {
    fn drop(&mut self) {
        if is_at(&self.file, &self.partial) {
            fs::remove_file(&self.partial).ok();
        }
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let inode = |found: io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
    inode(file.metadata()).is_some_and(|own| Some(own) == inode(fs::symlink_metadata(path)))
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Error::Closed)?
}

fn is_in_the_way(path: &Path) -> Error {
    Error::Refused(format!(
        "{} exists, and is no backup under this key: name another",
        path.display()
    ))
}

fn interrupted() -> Error {
    Error::Refused("an earlier step failed or was cancelled: start again".into())
}
