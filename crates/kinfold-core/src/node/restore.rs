//! Making a new draft from a backup.
//!
//! The pages wait in a spool, as an upload's chunks do. Only once the whole file has been read does one
//! call make the draft and save every value, so one flush has all of them or none.

use super::Node;
use super::owner::values::body::Value;
use super::owner::values::upload::Spool;
use super::owner::values::write::{Lost, check_length, check_own_key};
use crate::draft_backup::pages::{Page, Reader};
use crate::ids::decode;
use crate::journal::Shares;
use crate::rows::missing;
use crate::{BackupKey, BackupSummary, Error, Lane, Result};

/// A backup that is being read. Nothing of it shows until it is finished.
pub struct Restore {
    reader: Reader,
    spool: Option<Spool>,
    failed: Option<Error>,
}

impl Node {
    /// Starts to read a backup, on a phone that could create an identity or has an empty draft.
    pub fn begin_restore(&mut self, key: &BackupKey) -> Result<Restore> {
        self.has_draft_to_fill()?;
        Ok(Restore { reader: Reader::new(key), spool: None, failed: None })
    }

    /// Reads the next `bytes` of the file. After an error, the restore only repeats it.
    pub fn restore_piece(&mut self, restore: &mut Restore, bytes: &[u8]) -> Result<()> {
        let read = self.check_restore(restore).and_then(|()| {
            restore.reader.read(bytes, |page, plain| match page {
                Page::First { .. } | Page::Last => Ok(()),
                Page::Values(values) => {
                    values.iter().try_for_each(|(key, _)| check_own_key(key))?;
                    self.owner().spool(&mut restore.spool, plain)
                }
                Page::Chunk { key, bytes, .. } => {
                    check_own_key(key).and(check_length(*bytes))?;
                    self.owner().spool(&mut restore.spool, plain)
                }
            })?;
            self.check_restore(restore)
        });
        read.inspect_err(|error| (restore.failed, restore.spool) = (Some(error.clone()), None))
    }

    /// If the file was whole, makes a draft with its values. They are pending, as any draft's are.
    pub fn finish_restore(&mut self, restore: Restore) -> Result<BackupSummary> {
        self.check_restore(&restore)?;
        let summary = restore.reader.finish()?;
        if !self.has_draft_to_fill()? {
            self.begin_draft()?;
        }
        match restore.spool.iter().try_for_each(|spool| self.save_pages(spool)) {
            Ok(()) => Ok(summary),
            Err(error @ Error::Disk(_)) => Err(error),
            Err(error) => self.leave_own("the backup could not be restored").and(Err(error)),
        }
    }

    /// Fails if a restore would mix with other data, or hide it.
    fn has_draft_to_fill(&mut self) -> Result<bool> {
        self.env.check_not_moving()?;
        if self
            .env
            .own_journal()
            .is_some_and(|id| self.env.is_draft(id) && !self.env.has_saved_in(id))
        {
            return Ok(true);
        }
        self.check_not_restored()?;
        self.check_free(None).map(|()| false)
    }

    fn check_restore(&self, restore: &Restore) -> Result<()> {
        restore.failed.clone().map_or(Ok(()), Err)?;
        self.env.check_not_moving()?;
        if !restore.spool.iter().all(|spool| self.state.spools.has(spool)) {
            return Err(Error::Refused("this restore was interrupted: start it again".into()));
        }
        let (used_bytes, quota_bytes) = (0, Shares::of(&self.env.config.limits).quota_bytes);
        match restore.reader.summary().bytes > quota_bytes {
            true => Err(Error::Full { used_bytes, quota_bytes }),
            false => Ok(()),
        }
    }

    fn save_pages(&mut self, spool: &Spool) -> Result<()> {
        let (mut spans, mut saved) = (Vec::new(), 0);
        for index in 0..spool.chunks {
            let plain = self.owner().unspool(spool, index)?;
            match decode(&plain).ok_or_else(missing)? {
                Page::Values(values) => {
                    values.iter().try_for_each(|(key, value)| self.put(key, value).map(drop))?;
                }
                Page::Chunk { key, bytes, chunk } => {
                    if saved == 0 {
                        // These were saved before, so the room that is kept for small values is theirs too.
                        self.with_unsealed(self.env.own()?, |node, journal| {
                            node.owner().check_value_fits(journal, bytes)
                        })?;
                    }
                    self.add_chunk(&key, &mut spans, chunk)?;
                    saved += chunk.len() as u64;
                    if saved == bytes {
                        let (spans, bytes) =
                            (std::mem::take(&mut spans), std::mem::take(&mut saved));
                        self.mutate(
                            &key,
                            Lane::Bulk,
                            Value::Chunks { bytes, spans },
                            Lost::Dismiss,
                        )?;
                    }
                }
                Page::First { .. } | Page::Last => {}
            }
        }
        Ok(())
    }
}
