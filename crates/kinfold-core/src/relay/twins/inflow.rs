//! What has come on the lane of rounds and needs a mailbox.
//!
//! Each mailbox's messages are handled in order, and different mailboxes' on several threads. So one that is
//! slow, as when it is compacted or read from the disk, holds up no other.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use crate::JournalId;
use crate::limits::{TWIN_INFLOW_BYTES_FULL, TWIN_WORKERS_MAX};

/// A further thread is worth its start for this many mailboxes.
const WORKER_MAILBOXES: usize = 32;

#[derive(Default)]
pub(super) struct Inflow {
    /// A mailbox is here from its first message until a worker has handled its last.
    messages: BTreeMap<JournalId, Vec<u8>>,
    /// Those that no worker has.
    ready: VecDeque<JournalId>,
    bytes: usize,
    workers: usize,
}

impl Inflow {
    pub fn add(&mut self, id: JournalId, message: &[u8]) {
        self.bytes += message.len();
        let entry = self.messages.entry(id);
        self.ready.extend(matches!(entry, Entry::Vacant(_)).then_some(id));
        entry.or_default().extend_from_slice(message);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= TWIN_INFLOW_BYTES_FULL
    }

    /// How many more workers should start, and at least `least` if there is room. Those that run may all be stuck.
    pub fn hire(&mut self, least: usize) -> usize {
        let wanted = self.ready.len().div_ceil(WORKER_MAILBOXES).max(least);
        let new = wanted.min(TWIN_WORKERS_MAX - self.workers);
        self.workers += new;
        new
    }

    /// A mailbox's messages for one worker, which has just handled so many bytes of another's. With none, it has ended.
    pub fn next(&mut self, done: Option<(JournalId, usize)>) -> Option<(JournalId, Vec<u8>)> {
        if let Some((id, bytes)) = done {
            self.bytes -= bytes;
            match self.messages.entry(id) {
                Entry::Occupied(more) if !more.get().is_empty() => self.ready.push_back(id),
                _ => drop(self.messages.remove(&id)),
            }
        }
        let Some(id) = self.ready.pop_front() else {
            self.workers = self.workers.saturating_sub(1);
            return None;
        };
        Some((id, std::mem::take(self.messages.entry(id).or_default())))
    }
}
