//! Saving a value piece by piece.
//!
//! Its chunks wait in a spool, and become facts only once the value is whole, all in one flush. So
//! a save that is interrupted or fails leaves nothing that counts against the quota, or that any
//! other phone fetches.

use std::fmt;
use std::sync::{Arc, Weak};

use crate::crypto::DataKey;
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::rows::{Dirty, RowKey, Table, missing};
use crate::{Error, Head, JournalId, Key, Result};

/// A value that is being saved piece by piece. Nothing of it shows until it is finished.
pub struct Upload {
    pub(in crate::node) journal: Option<JournalId>,
    pub(in crate::node) key: Key,
    /// The saves that it must replace, if it names any.
    pub(in crate::node) replaces: Option<Vec<Head>>,
    pub(in crate::node) bytes: u64,
    /// What follows the chunks in the spool: a chunk at most.
    pub(in crate::node) buffer: Vec<u8>,
    pub(in crate::node) spool: Option<Spool>,
    pub(in crate::node) failed: Option<Error>,
}

impl fmt::Debug for Upload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Upload").field("key", &self.key).field("bytes", &self.bytes).finish()
    }
}

pub(in crate::node) struct Spool {
    pub(in crate::node) id: Arc<u64>,
    /// It is never stored, so nobody can read what a crash leaves behind.
    pub key: DataKey,
    pub chunks: u64,
}

/// The spools that have rows in the store.
#[derive(Default)]
pub(in crate::node) struct Spools {
    pub open: Vec<(u64, Weak<u64>)>,
    /// Whether those of earlier openings of the node are gone.
    is_swept: bool,
}

impl Spools {
    /// Whether `spool` is of this opening of the node.
    pub fn has(&self, spool: &Spool) -> bool {
        self.open.iter().any(|(id, _)| *id == *spool.id)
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
            if self.env.rows.first_bytes(&rows, &rows.clone().end())?.is_some() {
                self.env.rows.delete_range(&rows, &rows.clone().end())?;
                self.env.rows.has_dropped = true;
            }
        }
        Ok(())
    }

    /// Chunk `index` of `spool`, which stays there.
    pub(in crate::node) fn spooled(&mut self, spool: &Spool, index: u64) -> Result<Vec<u8>> {
        let row = spool_key(*spool.id).number(index);
        let (_, cipher) =
            self.env.rows.first_bytes(&row, &row.clone().next())?.ok_or_else(missing)?;
        spool.key.decrypt(&index.to_be_bytes(), &cipher).ok_or_else(missing)
    }

    pub(in crate::node) fn spool(&mut self, spool: &mut Option<Spool>, chunk: &[u8]) -> Result<()> {
        let Spool { id, key, chunks } = match spool {
            Some(spool) => spool,
            None => {
                self.sweep_spools()?;
                let id = Arc::new(self.env.rng.u64());
                self.state.spools.open.push((*id, Arc::downgrade(&id)));
                spool.insert(Spool { id, key: DataKey::generate(&mut self.env.rng), chunks: 0 })
            }
        };
        let (before, cipher) = (self.env.rows.dirty, key.encrypt(&chunks.to_be_bytes(), chunk));
        self.env.rows.put_bytes(&spool_key(**id).number(*chunks), &cipher)?;
        // It need not outlive a crash, so it is worth no sync of its own.
        self.env.rows.dirty = if before == Dirty::Yes { before } else { Dirty::Hearsay };
        *chunks += 1;
        Ok(())
    }

    /// Takes chunk `index` out of `spool`.
    pub(in crate::node) fn unspool(&mut self, spool: &Spool, index: u64) -> Result<Vec<u8>> {
        let (rows, row) = (&mut self.env.rows, spool_key(*spool.id).number(index));
        let (_, cipher) = rows.first_bytes(&row, &row.clone().next())?.ok_or_else(missing)?;
        rows.delete_range(&row, &row.clone().next())?;
        rows.has_dropped = true;
        spool.key.decrypt(&index.to_be_bytes(), &cipher).ok_or_else(missing)
    }
}

/// Adds `bytes` to `buffer`, and hands on each chunk that is full and not the last.
pub(in crate::node) fn cut_into_chunks(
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

pub(in crate::node) fn spool_key(id: u64) -> RowKey {
    RowKey::new(0, Table::Spool).number(id)
}
