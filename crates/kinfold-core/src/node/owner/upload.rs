//! Saving a value piece by piece.
//!
//! Its chunks wait in a spool, and become facts only once the value is whole, all in one flush. So
//! a save that is interrupted or fails leaves nothing that counts against the quota, or that any
//! other phone fetches.

use std::sync::{Arc, Weak};

use super::body::Value;
use super::write::{Lost, check_own_key};
use crate::crypto::DataKey;
use crate::limits::CHUNK_BYTES;
use crate::node::Node;
use crate::node::Owner;
use crate::proposal::Span;
use crate::rows::{Dirty, RowKey, Table, missing};
use crate::{Error, Head, JournalId, Key, Lane, Result};

/// A value that is being saved piece by piece. Nothing of it shows until it is finished.
pub struct Upload {
    journal: Option<JournalId>,
    key: Key,
    /// The saves that it must replace, if it names any.
    replaces: Option<Vec<Head>>,
    bytes: u64,
    /// What follows the chunks in the spool: a chunk at most.
    buffer: Vec<u8>,
    spool: Option<Spool>,
    failed: Option<Error>,
}

struct Spool {
    id: Arc<u64>,
    /// It is never stored, so nobody can read what a crash leaves behind.
    key: DataKey,
    chunks: u64,
}

/// The spools that have rows in the store.
#[derive(Default)]
pub(in crate::node) struct Spools {
    open: Vec<(u64, Weak<u64>)>,
    /// Whether those of earlier openings of the node are gone.
    is_swept: bool,
}

impl Node {
    /// Starts to save a value of any length up to the limit.
    pub fn begin_put(&mut self, key: &Key) -> Result<Upload> {
        check_own_key(key)?;
        let (journal, key, buffer) = (self.home.own_journal(), key.clone(), Vec::new());
        Ok(Upload { journal, key, replaces: None, bytes: 0, buffer, spool: None, failed: None })
    }

    /// The same for a save that fails, now or as it finishes, where [`Self::put_if`] would.
    pub fn begin_put_if(&mut self, key: &Key, replaces: &[Head]) -> Result<Upload> {
        self.check_unchanged(key, replaces)?;
        Ok(Upload { replaces: Some(replaces.to_vec()), ..self.begin_put(key)? })
    }

    /// Adds `bytes` to the value. After an error, the upload only repeats it.
    pub fn write(&mut self, upload: &mut Upload, bytes: &[u8]) -> Result<()> {
        let written = self.grow(upload, bytes).and_then(|()| {
            cut_into_chunks(&mut upload.buffer, bytes, |chunk| {
                self.owner().spool(&mut upload.spool, chunk)
            })
        });
        written.inspect_err(|error| (upload.failed, upload.spool) = (Some(error.clone()), None))
    }

    /// Saves the value under its key.
    pub fn finish_put(&mut self, upload: Upload) -> Result<Head> {
        self.finish_put_with(upload, &[])
    }

    /// The same after adding `bytes`, which is quicker because they need no spool.
    pub fn finish_put_with(&mut self, mut upload: Upload, bytes: &[u8]) -> Result<Head> {
        self.grow(&mut upload, bytes)?;
        if let Some(replaces) = &upload.replaces {
            self.check_unchanged(&upload.key, replaces)?;
        }
        let lost = if upload.replaces.is_some() { Lost::Keep } else { Lost::Dismiss };
        if upload.bytes <= CHUNK_BYTES as u64 {
            upload.buffer.extend_from_slice(bytes);
            return self.mutate(&upload.key, Lane::Main, Value::Whole(&upload.buffer), lost);
        }
        let mut spans = Vec::new();
        if let Some(Spool { id, key, chunks }) = &upload.spool {
            for index in 0..*chunks {
                let row = spool_key(**id).number(index);
                let (_, cipher) =
                    self.home.rows.first_bytes(&row, &row.clone().next())?.ok_or_else(missing)?;
                let chunk = key.decrypt(&index.to_be_bytes(), &cipher).ok_or_else(missing)?;
                self.home.rows.delete_range(&row, &row.clone().next())?;
                self.add_chunk(&upload.key, &mut spans, &chunk)?;
            }
            self.home.rows.has_dropped = true;
        }
        cut_into_chunks(&mut upload.buffer, bytes, |chunk| {
            self.add_chunk(&upload.key, &mut spans, chunk)
        })?;
        self.add_chunk(&upload.key, &mut spans, &upload.buffer)?;
        self.mutate(&upload.key, Lane::Bulk, Value::Chunks { bytes: upload.bytes, spans }, lost)
    }

    /// Counts `bytes` into the value, if this phone could still save all of it.
    fn grow(&mut self, upload: &mut Upload, bytes: &[u8]) -> Result<()> {
        upload.failed.clone().map_or(Ok(()), Err)?;
        let is_here = |spool: &Spool| self.state.spools.open.iter().any(|(id, _)| *id == *spool.id);
        if upload.journal.is_some_and(|id| Some(id) != self.home.own_journal())
            || !upload.spool.as_ref().is_none_or(is_here)
        {
            return Err(Error::Refused("this save was interrupted: start it again".into()));
        }
        upload.bytes += bytes.len() as u64;
        if upload.bytes > CHUNK_BYTES as u64 {
            self.with_unsealed(self.home.own()?, |node, journal| {
                node.owner().writer(journal)?;
                node.owner().check_shows_replaced(journal)
            })?;
            self.check_fits(upload.bytes)?;
        }
        Ok(())
    }

    fn add_chunk(&mut self, key: &Key, spans: &mut Vec<Span>, chunk: &[u8]) -> Result<()> {
        self.with_unsealed(self.home.own()?, |node, journal| {
            node.owner().write_chunk(journal, key, spans, chunk)
        })
    }
}

impl Owner<'_> {
    /// Deletes the spools whose uploads have been dropped.
    pub(in crate::node) fn sweep_spools(&mut self) -> Result<()> {
        let mut gone = Vec::new();
        if !std::mem::replace(&mut self.state.spools.is_swept, true) {
            gone.push(RowKey::new(0, Table::Spool));
        }
        let dropped = self.state.spools.open.extract_if(.., |(_, id)| id.strong_count() == 0);
        gone.extend(dropped.map(|(id, _)| spool_key(id)));
        for rows in gone {
            if self.home.rows.first_bytes(&rows, &rows.clone().end())?.is_some() {
                self.home.rows.delete_range(&rows, &rows.clone().end())?;
                self.home.rows.has_dropped = true;
            }
        }
        Ok(())
    }

    fn spool(&mut self, spool: &mut Option<Spool>, chunk: &[u8]) -> Result<()> {
        let Spool { id, key, chunks } = match spool {
            Some(spool) => spool,
            None => {
                self.sweep_spools()?;
                let id = Arc::new(self.home.rng.u64());
                self.state.spools.open.push((*id, Arc::downgrade(&id)));
                spool.insert(Spool { id, key: DataKey::generate(&mut self.home.rng), chunks: 0 })
            }
        };
        let (before, cipher) = (self.home.rows.dirty, key.encrypt(&chunks.to_be_bytes(), chunk));
        self.home.rows.put_bytes(&spool_key(**id).number(*chunks), &cipher)?;
        // It need not outlive a crash, so it is worth no sync of its own.
        self.home.rows.dirty = if before == Dirty::Yes { before } else { Dirty::Hearsay };
        *chunks += 1;
        Ok(())
    }
}

/// Adds `bytes` to `buffer`, and hands on each chunk that is full and not the last.
fn cut_into_chunks(
    buffer: &mut Vec<u8>,
    mut bytes: &[u8],
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    while !bytes.is_empty() {
        if buffer.len() == CHUNK_BYTES {
            take(buffer)?;
            buffer.clear();
        }
        let (now, later) = bytes.split_at(bytes.len().min(CHUNK_BYTES - buffer.len()));
        buffer.extend_from_slice(now);
        bytes = later;
    }
    Ok(())
}

fn spool_key(id: u64) -> RowKey {
    RowKey::new(0, Table::Spool).number(id)
}
