//! Making a new draft from a backup.
//!
//! The pages wait in a spool, as an upload's chunks do. Only once the whole file has been read does one
//! call make the draft and save every value, so one flush has all of them or none.

use super::Node;
use super::env::stretches::Imprint;
use super::owner::values::body::{Dismissed, Mutation, Value};
use super::owner::values::upload::Spool;
use super::owner::values::write::{Lost, check_length, check_own_key};
use crate::crypto::DataKey;
use crate::draft_backup::pages::{Page, Reader};
use crate::fact::FACT_OVERHEAD_BYTES;
use crate::ids::decode;
use crate::journal::{Journal, Shares};
use crate::limits::CHUNK_BYTES;
use crate::proposal::Span;
use crate::rows::missing;
use crate::{BackupKey, BackupSummary, Error, Key, Lane, Phase, Result};

/// A backup that is being read. Nothing of it shows until it is finished.
pub struct Restore {
    reader: Reader,
    /// The first page's.
    salt: [u8; 16],
    /// Large values, and small ones. In that order no fact names a parent, for which a full draft has no room.
    spools: [Option<Spool>; 2],
    weight: Weight,
    failed: Option<Error>,
}

/// What the pages so far will count against an empty draft's quota. No save can be undone, so they must be known to fit.
#[derive(Default)]
struct Weight {
    bytes: u64,
    /// How many facts the bulk lane will have.
    bulk_facts: u64,
    /// The chunks of the last large value, until it is whole.
    spans: Vec<Span>,
}

/// What encryption adds to a draft's fact. The quota is asked before that.
const SEALING_BYTES: u64 = 2 + DataKey::OVERHEAD_BYTES as u64;

impl Weight {
    /// `list_of` says which lost saves the write of a key lists.
    fn add(
        &mut self,
        page: &Page,
        imprint: Imprint,
        mut list_of: impl FnMut(&Key) -> Result<Option<Dismissed>>,
    ) -> Result<()> {
        let mut write = |key, value| {
            list_of(key).map(|list| Mutation::encode(key, value, imprint, list.as_ref()).len())
        };
        match page {
            Page::Values(values) => {
                for (key, value) in values {
                    self.add_fact(write(key, Value::Whole(value))?);
                }
            }
            Page::Chunk { key, bytes, chunk } => {
                self.add_fact(chunk.len());
                self.bulk_facts += 1;
                Span::extend(&mut self.spans, self.bulk_facts);
                if self.spans[0].count == bytes.div_ceil(CHUNK_BYTES as u64) {
                    let spans = std::mem::take(&mut self.spans);
                    self.add_fact(write(key, Value::Chunks { bytes: *bytes, spans })?);
                    self.bulk_facts += 1;
                }
            }
            Page::First { .. } | Page::Last => {}
        }
        Ok(())
    }

    fn add_fact(&mut self, plain_bytes: usize) {
        self.bytes += plain_bytes as u64 + SEALING_BYTES + FACT_OVERHEAD_BYTES;
    }
}

impl Node {
    /// Starts to read a backup, on a phone that could create an identity or has an empty draft.
    pub fn begin_restore(&mut self, key: &BackupKey) -> Result<Restore> {
        self.has_draft_to_fill()?;
        Ok(Restore {
            reader: Reader::new(key),
            salt: [0; 16],
            spools: [None, None],
            weight: Weight::default(),
            failed: None,
        })
    }

    /// Reads the next `bytes` of the file. After an error, the restore only repeats it.
    pub fn restore_piece(&mut self, restore: &mut Restore, bytes: &[u8]) -> Result<()> {
        let read = self.check_restore(restore).and_then(|()| {
            restore.reader.read(bytes, |page, plain| {
                let imprint = self.env.imprint(self.env.now.wall_s);
                let has_draft = self.has_draft_to_fill()?;
                restore.weight.add(page, imprint, |key| match has_draft {
                    true => self.restored_list(key),
                    false => Ok(Some(Vec::new())),
                })?;
                match page {
                    Page::First { source, .. } => {
                        restore.salt = source.salt;
                        Ok(())
                    }
                    Page::Last => Ok(()),
                    Page::Values(values) => {
                        values.iter().try_for_each(|(key, _)| check_own_key(key))?;
                        self.owner().spool(&mut restore.spools[1], plain)
                    }
                    Page::Chunk { key, bytes, .. } => {
                        check_own_key(key).and(check_length(*bytes))?;
                        self.owner().spool(&mut restore.spools[0], plain)
                    }
                }
            })?;
            self.check_restore(restore)
        });
        read.inspect_err(|error| {
            (restore.failed, restore.spools) = (Some(error.clone()), [None, None])
        })
    }

    /// If the file was whole, makes a draft with its values. They are pending, as any draft's are.
    pub fn finish_restore(&mut self, restore: Restore) -> Result<BackupSummary> {
        self.check_restore(&restore)?;
        let summary = restore.reader.finish()?;
        if !self.has_draft_to_fill()? {
            self.begin_draft()?;
        }
        match restore.spools.iter().flatten().try_for_each(|spool| self.save_pages(spool)) {
            Ok(()) => self.note_restored(restore.salt).map(|()| summary),
            Err(error @ Error::Disk(_)) => Err(error),
            Err(error) => self.leave_own("the backup could not be restored").and(Err(error)),
        }
    }

    /// Fails if a restore would mix with other data, or hide it.
    fn has_draft_to_fill(&mut self) -> Result<bool> {
        self.env.check_not_moving()?;
        // One that has lost its data folder is empty too, and needs its backup most.
        let is_empty_draft = |node: &mut Self, journal: &mut Journal| {
            Ok(node.net.phase(&node.env, journal)? == Phase::Draft && journal.fact_count() == 0)
        };
        if let Some(id) = self.env.own_journal().filter(|_| self.env.former().is_none())
            && self.with(id, is_empty_draft)?
        {
            return Ok(true);
        }
        self.check_not_restored()?;
        self.check_free(None).map(|()| false)
    }

    fn check_restore(&self, restore: &Restore) -> Result<()> {
        restore.failed.clone().map_or(Ok(()), Err)?;
        self.env.check_not_moving()?;
        if !restore.spools.iter().flatten().all(|spool| self.state.spools.has(spool)) {
            return Err(Error::Refused("this restore was interrupted: start it again".into()));
        }
        let (used_bytes, quota_bytes) = (0, Shares::of(&self.env.config.limits).quota_bytes);
        match restore.weight.bytes > quota_bytes + SEALING_BYTES {
            true => Err(Error::Full { used_bytes, quota_bytes }),
            false => Ok(()),
        }
    }

    fn restored_list(&mut self, key: &Key) -> Result<Option<Dismissed>> {
        self.with_unsealed(self.env.own()?, |node, it| node.owner().restored_list(it, key))
    }

    /// These were saved before, so each fact needs only its own room, and may use what is kept for small values.
    fn save_pages(&mut self, spool: &Spool) -> Result<()> {
        let (mut spans, mut saved) = (Vec::new(), 0);
        for index in 0..spool.chunks {
            let plain = self.owner().unspool(spool, index)?;
            match decode(&plain).ok_or_else(missing)? {
                Page::Values(values) => {
                    for (key, value) in &values {
                        self.put(key, value)?;
                    }
                }
                Page::Chunk { key, bytes, chunk } => {
                    self.add_chunk(&key, &mut spans, chunk)?;
                    saved += chunk.len() as u64;
                    if saved == bytes {
                        let (spans, bytes) =
                            (std::mem::take(&mut spans), std::mem::take(&mut saved));
                        let value = Value::Chunks { bytes, spans };
                        self.mutate(&key, Lane::Bulk, value, Lost::Dismiss)?;
                    }
                }
                Page::First { .. } | Page::Last => {}
            }
        }
        Ok(())
    }
}
