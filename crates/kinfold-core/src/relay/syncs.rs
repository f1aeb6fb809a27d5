//! Making what was stored durable, before any phone is told of it.
//!
//! Syncs are numbered. A mailbox that stores something notes which sync will cover that, and so does
//! each link that listens to it. A link's frames wait for that sync, which all links share. So a phone
//! that has seen its upload arrive can go to sleep, whatever then happens to the relay's process.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};

use super::cache::Shared;
use super::{Mailboxes, lock};
use crate::{DiskError, Error, JournalId, Result, Time};

/// A disk that takes longer over a sync counts as hung. Phones are then better off without this relay.
const HUNG_SYNC_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Syncs {
    next: Mutex<Next>,
    /// Held for as long as one runs.
    running: Mutex<()>,
    /// When that one began.
    began_ms: Mutex<Option<u64>>,
    /// The number of the last one that has ended.
    done: AtomicU64,
    /// After a write or a sync has failed, no later sync shows that anything is on the disk.
    failure: OnceLock<Error>,
}

#[derive(Default)]
struct Next {
    /// How many have begun.
    begun: u64,
    /// The mailboxes that have changed. They stay in the cache until the sync ends, loaded or not, so
    /// that a link that comes meanwhile learns which sync to wait for.
    mailboxes: BTreeMap<JournalId, Shared>,
    is_needed: bool,
}

impl Syncs {
    /// Notes a write to the depot that belongs to no mailbox in memory.
    pub fn note_write(&self) {
        lock(&self.next).is_needed = true;
    }

    pub fn is_needed(&self) -> bool {
        lock(&self.next).is_needed
    }

    pub fn has_done(&self, number: u64) -> bool {
        self.done.load(SeqCst) >= number
    }

    /// Notes a failure of the disk. Damage is none, because it costs only its mailbox.
    pub fn watch<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| {
            if !matches!(error, Error::Disk(DiskError::Damaged(_))) {
                self.failure.get_or_init(|| error.clone());
            }
        })
    }

    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl Mailboxes {
    /// Whether a sync has run for so long that no link should wait for it.
    pub fn is_disk_hung(&self, now: Time) -> bool {
        lock(&self.syncs.began_ms).is_some_and(|at_ms| at_ms + HUNG_SYNC_MS <= now.monotonic_ms)
    }

    /// Makes all that was stored so far durable. It waits for the disk.
    pub fn sync(&self, now: Time) -> Result<()> {
        let _only = lock(&self.syncs.running);
        *lock(&self.syncs.began_ms) = Some(now.monotonic_ms);
        let synced = self.sync_alone(now);
        *lock(&self.syncs.began_ms) = None;
        synced
    }

    fn sync_alone(&self, now: Time) -> Result<()> {
        self.syncs.check()?;
        let mut next = lock(&self.syncs.next);
        let number = next.begun + 1;
        let Next { mailboxes, is_needed, .. } =
            std::mem::replace(&mut *next, Next { begun: number, ..Next::default() });
        drop(next);
        let saved = mailboxes.values().try_for_each(|it| lock(it).save_or_forget(self, now));
        self.syncs.watch(saved)?;
        if is_needed {
            self.syncs.watch(self.depot.sync().map_err(Error::from))?;
            lock(&self.counters).store_commits += 1;
        }
        self.syncs.check()?;
        self.syncs.done.store(number, SeqCst);
        mailboxes.into_iter().for_each(|(id, mailbox)| self.cache.release(id, mailbox));
        Ok(())
    }

    /// Notes that a mailbox has changed, while its lock is held. Returns the sync that covers that.
    pub(super) fn note_unsaved(&self, id: JournalId) -> u64 {
        let mailbox = self.cache.mailbox(id);
        let mut next = lock(&self.syncs.next);
        next.mailboxes.insert(id, mailbox);
        next.is_needed = true;
        next.begun + 1
    }
}
