//! Backing a draft's values up under a printed key, and making a new draft from them.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use kinfold_core::crypto::Rng;
use kinfold_core::{BACKUP_START_BYTES, Backup, BackupKey, BackupSummary, Node, Restore};

use super::{BackupFile, Phone};
use crate::driver::Driver;
use crate::files::{entropy, read_error};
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

impl Phone {
    /// Writes each key's preferred value to the file at `path`, as they all were when this began. The file
    /// appears whole and durable, or not at all. It replaces only a backup under the same key, and only
    /// if this phone holds its saves or has restored it. Otherwise the error is [`Error::Refused`].
    pub async fn backup(&self, key: &BackupKey, path: &Path) -> Result<BackupSummary> {
        let path = path.to_owned();
        let file = Arc::new(blocking(move || BackupFile::open(&path)).await?);
        let mut backup = self.begin_backup(key, file.replaced()).await?;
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
        let state = Some(self.call_to_read(move |node| node.begin_backup(&key, &start)).await?);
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

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Error::Closed)?
}

fn interrupted() -> Error {
    Error::Refused("an earlier step failed or was cancelled: start again".into())
}
