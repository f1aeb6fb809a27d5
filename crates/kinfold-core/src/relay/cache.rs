//! Which mailboxes are in memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use super::{Mailbox, Mailboxes, lock};
use crate::{JournalId, Result, Time};

/// The map of mailboxes is cut into parts, each with a lock. So few mailboxes to a part mostly fit one node of its tree.
const SHARD_MAILBOXES: usize = 4;
const SHARDS_MAX: usize = 1 << 16;

/// Most work holds a mailbox's lock for a moment, and this many tries outlast that.
const LOCK_TRIES: usize = 8;

pub(super) type Shared = Arc<Mutex<Mailbox>>;

pub(super) struct Cache {
    /// Every mailbox that is loaded or has a listener.
    shards: Vec<Mutex<BTreeMap<JournalId, Shared>>>,
    /// The loaded ones, oldest first.
    loaded: Mutex<VecDeque<JournalId>>,
    bytes: AtomicUsize,
    count_max: usize,
    bytes_max: usize,
}

impl Cache {
    pub fn new(count_max: usize, bytes_max: usize) -> Self {
        let count = (count_max / SHARD_MAILBOXES).clamp(1, SHARDS_MAX);
        let shards = (0..count).map(|_| Mutex::default()).collect();
        let (loaded, bytes) = Default::default();
        Self { shards, loaded, bytes, count_max, bytes_max }
    }

    /// The mailbox of journal `id`, loaded or not. Hand it back with [`release`](Self::release).
    pub fn mailbox(&self, id: JournalId) -> Shared {
        let new = || Arc::new(Mutex::new(Mailbox::new(id)));
        lock(self.shard(id)).entry(id).or_insert_with(new).clone()
    }

    /// All of those.
    #[cfg(test)]
    pub fn ids(&self) -> impl Iterator<Item = JournalId> {
        self.shards.iter().flat_map(|shard| Vec::from_iter(lock(shard).keys().copied()))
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

    /// Changes one mailbox's share of the memory from `before` to `after`.
    pub fn charge(&self, before: usize, after: usize) {
        if before != after {
            self.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    /// Whether it holds more than it should.
    pub fn is_over(&self) -> bool {
        self.is_too_many(lock(&self.loaded).len())
    }

    pub fn is_nearly_full(&self) -> bool {
        self.bytes.load(Relaxed) > self.bytes_max / 4 * 3
            || lock(&self.loaded).len() > self.count_max / 4 * 3
    }

    fn oldest_if_over(&self) -> Option<JournalId> {
        let mut loaded = lock(&self.loaded);
        let is_over = self.is_too_many(loaded.len());
        loaded.pop_front_if(|_| is_over)
    }

    fn is_too_many(&self, loaded: usize) -> bool {
        loaded > self.count_max || (loaded > 0 && self.bytes.load(Relaxed) > self.bytes_max)
    }

    fn shard(&self, id: JournalId) -> &Mutex<BTreeMap<JournalId, Shared>> {
        &self.shards[usize::from(u16::from_le_bytes([id.0[0], id.0[1]])) % self.shards.len()]
    }
}

impl Mailboxes {
    /// Runs `work` on a mailbox that no link need have open.
    pub(super) fn locked<T>(&self, id: JournalId, work: impl FnOnce(&mut Mailbox) -> T) -> T {
        let shared = self.cache.mailbox(id);
        let result = work(&mut lock(&shared));
        self.cache.release(id, shared);
        result
    }

    /// Runs `work` on each of these mailboxes that no other thread keeps locked, and returns the rest.
    pub(super) fn for_each_unless_busy<T>(
        &self,
        mut left: Vec<(JournalId, T)>,
        mut work: impl FnMut(JournalId, &T, &mut Mailbox) -> Result<()>,
    ) -> Result<Vec<(JournalId, T)>> {
        for _ in 0..LOCK_TRIES {
            for (id, item) in std::mem::take(&mut left) {
                let shared = self.cache.mailbox(id);
                let done = shared.try_lock().ok().map(|mut it| work(id, &item, &mut it));
                self.cache.release(id, shared);
                left.extend(done.transpose()?.is_none().then_some((id, item)));
            }
            if left.is_empty() {
                break;
            }
            std::thread::yield_now();
        }
        Ok(left)
    }

    /// Unloads mailboxes until the rest fit. One that was used again since it came has a second turn.
    pub(super) fn shrink(&self, now: Time) -> Result<()> {
        let cache = &self.cache;
        let mut turns = 2 * lock(&cache.loaded).len();
        while turns > 0
            && let Some(id) = cache.oldest_if_over()
        {
            turns -= 1;
            let mailbox = cache.mailbox(id);
            let is_gone = match mailbox.try_lock() {
                Ok(mut mailbox) => mailbox.unload_unless_used(self, now)?,
                Err(_) => false,
            };
            if !is_gone {
                cache.note_loaded(id);
            }
            cache.release(id, mailbox);
        }
        Ok(())
    }
}
