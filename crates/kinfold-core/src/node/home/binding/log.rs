//! The vault's log, which makes a small change durable with one write (R13).
//!
//! The store commits such a change without a sync. The vault then appends one entry to its blob: the
//! records that changed, and the store's redo. After a power loss, the redos give the store back what
//! it has lost. So the store is synced before any write that empties the log.

#[cfg(test)]
mod model;

use std::borrow::Cow;

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::{Bound, Keeper, Stamp};
use crate::clock::Clock;
use crate::crypto::Erased;
use crate::ids::{encode, encode_into};
use crate::node::home::record::{Own, Record};
use crate::rows::Rows;
use crate::{DiskError, EntryKind, JournalId, Result};

/// The length of a redo takes at most this much.
const LENGTH_BYTES_MAX: usize = 5;

/// The first part of an entry. The redo follows, which is empty if the store has synced.
#[derive(Serialize, Deserialize)]
struct Change<'a> {
    stamp: Stamp,
    records: Vec<(JournalId, Cow<'a, Record>)>,
    own: Option<Cow<'a, Own>>,
    clock: Option<Clock>,
}

/// What the entries hold besides their changes to [`Bound`].
#[derive(Default)]
pub(super) struct Logged {
    pub clock: Option<Clock>,
    /// One for each entry.
    pub redos: Vec<ByteBuf>,
}

/// Decodes a [`Bound`], and applies the entries that follow it.
pub(super) fn read(bytes: &[u8]) -> Result<(Bound, Logged)> {
    let (mut bound, mut rest) = take_from_bytes::<Bound>(bytes).map_err(|_| unreadable())?;
    let mut logged = Logged::default();
    while !rest.is_empty() {
        let (change, redo): (Change, ByteBuf);
        ((change, redo), rest) = take_from_bytes(rest).map_err(|_| unreadable())?;
        bound.stamp = change.stamp;
        bound.records.extend(change.records.into_iter().map(|(id, it)| (id, it.into_owned())));
        if let Some(own) = change.own {
            bound.own = own.into_owned();
        }
        logged.clock = change.clock;
        logged.redos.push(redo);
    }
    Ok((bound, logged))
}

pub(super) fn unreadable() -> DiskError {
    DiskError::Failed("the vault cannot be decoded".into())
}

impl Keeper {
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

    /// Commits the store and logs the change to these `journals`, unless the vault has no room for
    /// that. Says whether it did.
    pub(super) fn log(
        &mut self,
        rows: &mut Rows,
        journals: &[JournalId],
        has_own: bool,
        kind: EntryKind,
    ) -> Result<bool> {
        let Bound { stamp, records, own, .. } = &self.bound;
        let record = |id: &JournalId| Some((*id, Cow::Borrowed(records.get(id)?)));
        let mut entry = Erased(encode(&Change {
            stamp: *stamp,
            records: journals.iter().filter_map(record).collect(),
            own: has_own.then_some(Cow::Borrowed(own)),
            clock: self.unbound.clock,
        }));
        let needed_bytes = entry.0.len() + LENGTH_BYTES_MAX;
        let Some(room_bytes) = self.vault.room_bytes().checked_sub(needed_bytes) else {
            return Ok(false);
        };
        let redo = rows.commit_unsynced(room_bytes)?.unwrap_or_default();
        encode_into(&mut entry.0, Bytes::new(&redo));
        self.vault.append(&entry.0, kind)?;
        self.stored.extend_from_slice(&entry.0);
        (self.has_entries, self.clock_stored, self.clock_changed) = (true, self.clock(), false);
        Ok(true)
    }
}
