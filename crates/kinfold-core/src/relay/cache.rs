//! Which mailboxes are in memory, and which of them wait to be saved.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use super::{Mailbox, lock};
use crate::{JournalId, Result};

/// The map of mailboxes is cut into this many parts, each with a lock.
const SHARDS: usize = 64;

pub(super) type Shared = Arc<Mutex<Mailbox>>;

pub(super) struct Cache {
    /// Every mailbox that is loaded or has a listener.
    shards: Vec<Mutex<BTreeMap<JournalId, Shared>>>,
    /// The loaded ones, oldest first.
    loaded: Mutex<VecDeque<JournalId>>,
    unsaved: Mutex<Vec<JournalId>>,
    /// Whether the depot has writes that no sync has covered.
    is_unsynced: AtomicBool,
    bytes: AtomicUsize,
    count_max: usize,
    bytes_max: usize,
}

impl Cache {
    pub fn new(count_max: usize, bytes_max: usize) -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        let (loaded, unsaved, is_unsynced, bytes) = Default::default();
        Self { shards, loaded, unsaved, is_unsynced, bytes, count_max, bytes_max }
    }

    /// The mailbox of journal `id`, loaded or not. Hand it back with [`release`](Self::release).
    pub fn mailbox(&self, id: JournalId) -> Shared {
        let new = || Arc::new(Mutex::new(Mailbox::new(id)));
        lock(self.shard(id)).entry(id).or_insert_with(new).clone()
    }

    pub fn release(&self, id: JournalId, mailbox: Shared) {
        let mut shard = lock(self.shard(id));
        drop(mailbox);
        let is_unused = |it: &Shared| Arc::strong_count(it) == 1 && !lock(it).is_loaded();
        if shard.get(&id).is_some_and(is_unused) {
            shard.remove(&id);
        }
    }

    pub fn note_loaded(&self, id: JournalId) {
        lock(&self.loaded).push_back(id);
    }

    pub fn note_unsaved(&self, id: JournalId) {
        lock(&self.unsaved).push(id);
        self.note_unsynced();
    }

    pub fn note_unsynced(&self) {
        self.is_unsynced.store(true, Relaxed);
    }

    /// Changes one mailbox's share of the memory from `before` to `after`.
    pub fn charge(&self, before: usize, after: usize) {
        if before != after {
            self.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsynced.load(Relaxed)
    }

    /// Commits every mailbox that has changed, and says whether the depot needs a sync.
    pub fn save_all(&self) -> Result<bool> {
        let is_unsynced = self.is_unsynced.swap(false, Relaxed);
        let unsaved = std::mem::take(&mut *lock(&self.unsaved));
        for id in unsaved {
            let mailbox = self.mailbox(id);
            lock(&mailbox).save(self)?;
            self.release(id, mailbox);
        }
        Ok(is_unsynced)
    }

    /// Unloads mailboxes until the rest fit. One that was used again since it came has a second turn.
    pub fn shrink(&self) -> Result<()> {
        let mut turns = 2 * lock(&self.loaded).len();
        while turns > 0
            && let Some(id) = self.oldest_if_over()
        {
            turns -= 1;
            let mailbox = self.mailbox(id);
            let is_gone = match mailbox.try_lock() {
                Ok(mut mailbox) => mailbox.unload_unless_used(self)?,
                Err(_) => false,
            };
            if !is_gone {
                self.note_loaded(id);
            }
            self.release(id, mailbox);
        }
        Ok(())
    }

    fn oldest_if_over(&self) -> Option<JournalId> {
        let mut loaded = lock(&self.loaded);
        let is_over = loaded.len() > self.count_max || self.bytes.load(Relaxed) > self.bytes_max;
        loaded.pop_front_if(|_| is_over)
    }

    fn shard(&self, id: JournalId) -> &Mutex<BTreeMap<JournalId, Shared>> {
        &self.shards[usize::from(id.0[0]) % SHARDS]
    }
}
