//! The group commit: one sync for all mailboxes that have changed since the last began. In a cell it is a round too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use super::cache::Shared;
use super::stake::{Outcome, Settled, Stake};
use super::turn::Turn;
use super::{Mailboxes, lock};
use crate::{DiskError, Error, JournalId, Result, Time};

/// A disk that takes longer over a sync counts as hung. Phones are then better off without this relay.
const HUNG_SYNC_MS: u64 = 10_000;
/// A commit costs about the same whatever it holds. So after a burst of this many, a relay lets work gather for this
/// long between two.
const BURST_COMMITS: u64 = 8;
const PACE_MS: u64 = 15;
const PAUSE_MS_MAX: u64 = 50;

#[derive(Default)]
pub(super) struct Commits {
    queue: Mutex<Queue>,
    /// Held by the thread that commits. Under steady saves, tending must get it too.
    turn: Turn,
    /// After the disk has failed, no later sync shows that anything is on it.
    failure: OnceLock<Error>,
}

#[derive(Default)]
struct Queue {
    joined: Joined,
    /// Somebody waits for the next commit. If nobody does, it runs when the relay is next tended.
    is_urged: bool,
    /// In a cell: the next commit has a round to offer or a twin to reply to, even if nothing has changed.
    has_round: bool,
    /// The runtime has been told to commit, and has yet to finish.
    is_taken: bool,
    /// When the commit that runs began.
    began_ms: Option<u64>,
    /// When all commits so far would have begun, at the pace that is allowed.
    paced_ms: u64,
    /// The mailbox that the last commit had to itself. While that stays so, a lone relay would gather nothing by waiting.
    only: Option<JournalId>,
}

/// The mailboxes of one commit. They stay in the cache until it ends, loaded or not, so that a link that comes meanwhile
/// learns what to wait for.
pub(super) type Joined = BTreeMap<JournalId, (Shared, Arc<Stake>)>;

/// Work that must not be followed by a sync if it panics, which is when this is dropped.
pub(super) struct Fuse<'a>(pub &'a Mailboxes);

impl Drop for Fuse<'_> {
    fn drop(&mut self) {
        std::thread::panicking().then(|| self.0.note_panic());
    }
}

impl Commits {
    /// Whether there is something to commit.
    pub fn is_needed(&self) -> bool {
        lock(&self.queue).is_needed()
    }

    /// Notes a failure of the disk. Damage costs only one mailbox.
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

impl Queue {
    fn is_needed(&self) -> bool {
        !self.joined.is_empty() || self.has_round
    }

    fn is_due(&self) -> bool {
        self.is_urged || self.has_round
    }
}

impl Mailboxes {
    /// Whether somebody waits for a commit that nobody has taken. Call it after each
    /// [`Visit::take_frames`](super::Visit::take_frames), and then [`commit`](Self::commit) on a thread that may wait.
    pub fn take_due_commit(&self) -> bool {
        let mut queue = lock(&self.commits.queue);
        queue.is_due() && !std::mem::replace(&mut queue.is_taken, true)
    }

    /// How long to wait before the next [`commit`](Self::commit).
    pub fn commit_pause_ms(&self, now: Time) -> u64 {
        let ahead_ms = lock(&self.commits.queue).paced_ms.saturating_sub(now.monotonic_ms);
        ahead_ms.saturating_sub(BURST_COMMITS * PACE_MS).min(PAUSE_MS_MAX)
    }

    /// Makes the commit that was due, and waits for that. Returns whether to call it again.
    pub fn commit(&self, clock: &dyn Fn() -> Time) -> Result<bool> {
        self.sync_by(clock).map(|()| self.keep_if_due())
    }

    /// Commits all that was stored so far, and waits for that.
    pub fn sync(&self, now: Time) -> Result<()> {
        self.sync_by(&|| now)
    }

    fn sync_by(&self, clock: &dyn Fn() -> Time) -> Result<()> {
        let _turn = self.commits.turn.take();
        if let Some(joined) = self.begin_commit(clock())? {
            self.run_commit(&joined)?;
            self.end_commit(joined, clock());
        }
        Ok(())
    }

    /// Says that work on them has panicked, and returns the error with which every later commit fails.
    pub fn note_panic(&self) -> Error {
        self.commits.failure.get_or_init(|| Error::Io("the relay panicked".into())).clone()
    }

    /// Whether a sync has run for so long that no link should wait for it.
    pub fn is_disk_hung(&self, now: Time) -> bool {
        self.sync_ms(now) >= HUNG_SYNC_MS
    }

    /// For how long the present sync has run.
    pub(super) fn sync_ms(&self, now: Time) -> u64 {
        lock(&self.commits.queue).began_ms.map_or(0, |at_ms| now.monotonic_ms.saturating_sub(at_ms))
    }

    /// Has the next commit save and sync a mailbox.
    pub(super) fn join(&self, id: JournalId) -> Arc<Stake> {
        let new = || (self.cache.mailbox(id), Arc::default());
        lock(&self.commits.queue).joined.entry(id).or_insert_with(new).1.clone()
    }

    /// Says that somebody waits for `stake`.
    pub(super) fn urge(&self, stake: &Stake) {
        if stake.is_unsent() {
            lock(&self.commits.queue).is_urged = true;
        }
    }

    /// Says that the next commit is a round that somebody waits for.
    pub(super) fn urge_round(&self) {
        lock(&self.commits.queue).has_round = true;
    }

    /// Gives back the commit that was taken, unless another is due.
    pub(super) fn keep_if_due(&self) -> bool {
        let mut queue = lock(&self.commits.queue);
        queue.is_taken = queue.is_due();
        queue.is_taken
    }

    /// Returns nothing if there is nothing to do, or the last commit has yet to end.
    pub(super) fn begin_commit(&self, now: Time) -> Result<Option<Joined>> {
        self.commits.check()?;
        let mut queue = lock(&self.commits.queue);
        queue.is_urged &= queue.began_ms.is_some();
        if queue.began_ms.is_some() || !queue.is_needed() {
            return Ok(None);
        }
        (queue.began_ms, queue.has_round) = (Some(now.monotonic_ms), false);
        queue.paced_ms = queue.paced_ms.max(now.monotonic_ms);
        drop(queue);
        // First, so that the sync covers all that the digests stand for.
        self.offer_round(now)?;
        let joined = std::mem::take(&mut lock(&self.commits.queue).joined);
        for (id, (shared, stake)) in &joined {
            stake.note_sent();
            // Each round and each reply to a twin has saved what it stands for, so a cell waits for no lock.
            match if self.is_alone() { Some(lock(shared)) } else { shared.try_lock().ok() } {
                Some(mut mailbox) => self.commits.watch(mailbox.save_or_forget(self, now))?,
                None => drop(self.join(*id)),
            }
        }
        Ok(Some(joined))
    }

    pub(super) fn run_commit(&self, joined: &Joined) -> Result<()> {
        if joined.is_empty() {
            return Ok(());
        }
        self.commits.watch(self.depot.sync().map_err(Error::from))?;
        lock(&self.counters).store_commits += 1;
        self.commits.check()
    }

    pub(super) fn end_commit(&self, joined: Joined, now: Time) {
        self.note_long_sync(now);
        self.note_round_synced();
        let mut queue = lock(&self.commits.queue);
        let only = joined.keys().next().copied().filter(|_| joined.len() == 1 && self.is_alone());
        if only.is_none() || only != queue.only {
            queue.paced_ms += PACE_MS;
        }
        (queue.began_ms, queue.only) = (None, only);
        drop(queue);
        let mut settled = Settled::default();
        for (id, (shared, stake)) in joined {
            settled.join(stake.settle(Outcome::Kept));
            self.cache.release(id, shared);
        }
    }
}
