//! Moving the log into the database.
//!
//! Damage cuts a log short. If some of it was moved already, its first pages would mix with newer
//! ones in the database, each with a good checksum. So a damaged log is not moved, one that was
//! moved is emptied, and in between it is sealed: its file is one byte longer than its frames.

use std::path::PathBuf;

use kinfold_core::DiskError;
use rusqlite::wal::CheckpointMode;
use rusqlite::{Connection, MAIN_DB};

use super::database::Disk;
use super::pages::{FRAME_BYTES, FRAME_HEADER_BYTES, Kind, LOG_HEADER_BYTES, PAGE_BYTES, PageFile};
use crate::folder::At;

/// The log's file.
pub(super) struct Log(pub(super) PathBuf);

impl Log {
    /// Moves the log and empties it, if it is longer than `bytes_max` or a move was cut short.
    /// Returns whether it did.
    pub(super) fn move_if_over(
        &self,
        connection: &Connection,
        bytes_max: usize,
    ) -> Result<bool, DiskError> {
        let frames = checkpoint(connection, CheckpointMode::NOOP)?;
        if frames <= (bytes_max / FRAME_BYTES) as u64 && self.sealed_frames()?.is_none() {
            return Ok(false);
        }
        let mut file = PageFile::open(&self.0, Kind::Log)?;
        let mut page = [0; PAGE_BYTES];
        for frame in 0..frames {
            file.read(&mut page, frame_offset(frame) + FRAME_HEADER_BYTES as u64)?;
        }
        // SQLite syncs the log, and with it the seal, before it moves anything.
        file.truncate(frame_offset(frames) + 1)?;
        checkpoint(connection, CheckpointMode::TRUNCATE)?;
        file.sync().map(|()| true)
    }

    /// Moves a log whose last commit may be unsynced. It is synced first, or a power loss could
    /// leave the seal without the frames that it counts.
    pub(super) fn move_unsynced(&self, connection: &Connection) -> Result<bool, DiskError> {
        PageFile::open(&self.0, Kind::Log)?.sync()?;
        self.move_if_over(connection, 0)
    }

    /// Fails if a move was cut short and the log has been damaged since. No row can be trusted then.
    pub(super) fn check_seal(&self, connection: &Connection) -> Result<(), DiskError> {
        match self.sealed_frames()? {
            Some(sealed) if checkpoint(connection, CheckpointMode::NOOP)? < sealed => {
                Err(DiskError::Damaged(format!(
                    "{} lost pages while it was being moved",
                    self.0.display()
                )))
            }
            _ => Ok(()),
        }
    }

    fn sealed_frames(&self) -> Result<Option<u64>, DiskError> {
        let length = self.0.metadata().at(&self.0)?.len();
        let frames = length / FRAME_BYTES as u64;
        Ok((length == frame_offset(frames) + 1).then_some(frames))
    }
}

fn frame_offset(frame: u64) -> u64 {
    LOG_HEADER_BYTES as u64 + frame * FRAME_BYTES as u64
}

/// Returns how many committed frames the log has afterwards.
fn checkpoint(connection: &Connection, mode: CheckpointMode) -> Result<u64, DiskError> {
    let (frames, _) = connection.wal_checkpoint_v2(Some(MAIN_DB), mode).disk()?;
    Ok(frames.try_into().unwrap_or(0))
}
