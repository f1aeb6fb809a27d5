//! The vault's log, which makes a small change durable with one write (R13).
//!
//! The store commits such a change without a sync. The vault then appends one entry to its blob: the
//! records that changed, and the store's redo. After a power loss, the redos give the store back what
//! it has lost. So the store is synced before any write that empties the log.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::change::{Change, Encoded, decode_all};
use super::landmarks::Closings;
use super::{Bound, OpenVault, Stamp};
use crate::clock::Clock;
use crate::crypto::Erased;
use crate::ids::{encode, encode_into, encoded_bytes};
use crate::node::env::record::Grounds;
use crate::rows::Rows;
use crate::{DiskError, JournalId, Result};

/// The length of a redo takes at most this much.
const LENGTH_BYTES_MAX: usize = 5;

/// The first part of an entry. The redo follows, which is empty if the store has synced.
#[derive(Serialize, Deserialize)]
struct Entry<G> {
    stamp: Stamp,
    change: Change,
    grounds: Vec<(JournalId, Option<G>)>,
    closings: BTreeMap<JournalId, Closings>,
    clock: Option<Clock>,
}

/// What the entries hold besides their changes to [`Bound`].
#[derive(Default)]
pub(super) struct Logged {
    pub clock: Option<Clock>,
    pub closings: BTreeMap<JournalId, Closings>,
    /// One for each entry.
    pub redos: Vec<ByteBuf>,
}

/// Decodes a [`Bound`], and applies the entries that follow it.
pub(super) fn read(bytes: &[u8]) -> Result<(Bound, Logged)> {
    let (mut bound, mut rest) = take_from_bytes::<Bound>(bytes).map_err(|_| unreadable())?;
    let (mut logged, mut encoded) = (Logged::default(), Encoded::new());
    while !rest.is_empty() {
        let (entry, redo): (Entry<Grounds>, ByteBuf);
        ((entry, redo), rest) = take_from_bytes(rest).map_err(|_| unreadable())?;
        entry.change.apply(&mut encoded, &bound.records).ok_or_else(unreadable)?;
        (bound.stamp, bound.own) = (entry.stamp, entry.change.own.unwrap_or(bound.own));
        entry.grounds.into_iter().for_each(|(id, grounds)| bound.set_grounds(id, grounds));
        logged.clock = entry.clock;
        logged.closings.extend(entry.closings);
        logged.redos.push(redo);
    }
    bound.records.extend(decode_all(encoded).ok_or_else(unreadable)?);
    Ok((bound, logged))
}

pub(super) fn unreadable() -> DiskError {
    DiskError::Failed("the vault cannot be decoded".into())
}

impl OpenVault {
    /// Gives the store each logged commit that it has lost. Call it before any other use of the store.
    pub fn redo(&mut self, rows: &mut Rows) -> Result<()> {
        let redos = std::mem::take(&mut self.redos);
        redos.iter().filter(|redo| !redo.is_empty()).try_for_each(|redo| rows.redo(redo))
    }

    /// Leaves no entry in the vault, and so no byte of the rows that they held.
    pub fn empty_log(&mut self, rows: &mut Rows) -> Result<()> {
        if self.has_entries { self.store_unbound(rows) } else { Ok(()) }
    }

    /// Stores the unbound part as it is, and the bound part as it was last committed.
    pub(super) fn store_unbound(&mut self, rows: &mut Rows) -> Result<()> {
        if self.has_entries {
            rows.sync()?;
            self.stored = encode(&read(&self.stored)?.0);
        }
        self.store_vault()
    }

    /// Commits `rows` and logs `change`, unless the whole blob must be stored for that. Says whether
    /// it did. With no rows, it logs only the clock.
    pub(super) fn log(&mut self, rows: Option<&mut Rows>, change: Change) -> Result<bool> {
        let follows = rows.is_some() && !self.has_followed;
        let closings = if follows { self.follow_records() } else { BTreeMap::new() };
        if !self.may_log {
            return Ok(false);
        }
        let Bound { stamp, grounds, .. } = &self.bound;
        let grounds = self.new_grounds.iter().map(|id| (*id, grounds.get(id))).collect();
        let clock = self.unbound.clock;
        let start = Entry { stamp: *stamp, change, grounds, closings, clock };
        let needed_bytes = encoded_bytes(&start) + LENGTH_BYTES_MAX;
        let Some(room_bytes) = self.vault.room_bytes().checked_sub(needed_bytes) else {
            return Ok(false);
        };
        let redo = rows.map_or(Ok(None), |rows| rows.commit_unsynced(room_bytes))?;
        let redo = redo.unwrap_or_default();
        let mut entry = Erased(Vec::with_capacity(needed_bytes + redo.len()));
        encode_into(&mut entry.0, &(start, Bytes::new(&redo)));
        self.vault.append(&entry.0)?;
        self.stored.extend_from_slice(&entry.0);
        self.note_bound_stored();
        (self.has_entries, self.clock_stored, self.clock_changed) = (true, self.clock(), false);
        Ok(true)
    }
}
