//! Each cell's group commit, and whether the cell can be reached.
//!
//! A cell has one commit at a time. It carries the swaps and checks of all mailboxes that have joined since
//! the last one began, and is the barrier for all of them. On a relay's own disk it is one sync.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use super::cache::Shared;
use super::checkout::{Checkout, Stake, Tick};
use super::{Cell, Committed, Mailboxes, Swap, Swapped, lock};
use crate::{DiskError, Error, JournalId, Result, Time};

/// A disk that takes longer over a sync counts as hung. Phones are then better off without this relay.
const HUNG_SYNC_MS: u64 = 10_000;
/// A cell that has failed is tried this often, for as long as phones want it.
const PROBE_MS: u64 = 250;
/// A commit costs a shared store about the same whatever it holds. So after a burst of this many, a
/// relay lets work gather for this long between the commits of one cell.
const BURST_COMMITS: u64 = 8;
const PACE_MS: u64 = 10;
/// With many relays it waits this long for each, since each commit's news wakes them all.
const RELAY_PACE_MS: u64 = 2;
/// After a commit of several mailboxes it waits for longer.
const MAILBOX_PACE_MS: u64 = 5;
const PACE_MS_MAX: u64 = 50;
/// But not while more than one in so many have been changed by another relay. Their members are then online together, so
/// each save waits for four commits, and a longer wait would lose more swaps.
const LIVELY_SHARE: i64 = 4;
/// That is judged by about so many of the last mailboxes. One commit mostly has either news or the answers to it.
const LIVELY_MAILBOXES: i64 = 100;
/// Slower commits count as taking this long, so that no mailbox rests until its phones are told `busy`.
const COMMIT_MS_MAX: u64 = 100;

#[derive(Default)]
pub(super) struct Commits {
    cells: Mutex<BTreeMap<Cell, Queue>>,
    /// After the relay's own disk has failed, no later sync shows that anything is on it.
    failure: OnceLock<Error>,
}

#[derive(Default)]
struct Queue {
    /// Their mailboxes stay in the cache until the commit ends, loaded or not, so that a link that comes
    /// meanwhile learns what to wait for.
    joined: Vec<Joined>,
    /// Somebody waits for the next commit. If nobody does, it runs when the relay is next tended.
    is_urged: bool,
    /// In a cell: the next commit has a round to offer or a twin to reply to, even if nothing has changed.
    has_round: bool,
    /// The runtime has been told to commit, and has yet to finish.
    is_taken: bool,
    /// Held by the thread that commits.
    turn: Arc<Mutex<()>>,
    /// When the commit that runs began.
    began_ms: Option<u64>,
    /// When the cell last failed, unless it has committed since.
    failed_ms: Option<u64>,
    /// When all commits so far would have begun, at the pace that is allowed.
    paced_ms: u64,
    /// It is positive while more than one mailbox in [`LIVELY_SHARE`] has been changed by other relays.
    liveliness: i64,
    /// When the last commit began, if the next was due as it ended. And the last such time between two.
    followed_ms: Option<u64>,
    commit_ms: u64,
}

type Joined = (Arc<Checkout>, Shared);

/// One commit of one cell.
pub(super) struct Round {
    cell: Cell,
    joined: Vec<Joined>,
    swaps: Vec<Swap>,
    began_at: Tick,
    answer: Option<Committed>,
}

impl Commits {
    /// Whether any cell has something to commit, or has to be tried again.
    pub fn is_needed(&self) -> bool {
        lock(&self.cells).values().any(Queue::is_needed)
    }

    /// Notes a failure of the relay's own disk. The other errors cost only one mailbox, or time.
    pub fn watch<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| {
            if !is_passing(error) && !matches!(error, Error::Disk(DiskError::Damaged(_))) {
                self.failure.get_or_init(|| error.clone());
            }
        })
    }

    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn with<T>(&self, cell: Cell, work: impl FnOnce(&mut Queue) -> T) -> T {
        work(lock(&self.cells).entry(cell).or_default())
    }
}

impl Queue {
    /// Counts a commit against the pace.
    fn pace(&mut self, answer: Option<&Committed>) {
        let (swapped, relays) = answer.map_or((&[][..], 0), |it| (&it.swapped, it.relays));
        let lost = swapped.iter().filter(|it| matches!(it, Swapped::Lost(_))).count();
        let change = lost as i64 * LIVELY_SHARE - swapped.len() as i64;
        self.liveliness = (self.liveliness + change).clamp(-LIVELY_MAILBOXES, LIVELY_MAILBOXES);
        let mailboxes = if self.liveliness > 0 { 0 } else { swapped.len() as u64 };
        let pace_ms = (mailboxes * MAILBOX_PACE_MS).max(relays * RELAY_PACE_MS);
        self.paced_ms += pace_ms.clamp(PACE_MS, PACE_MS_MAX);
    }

    fn is_needed(&self) -> bool {
        !self.joined.is_empty() || self.has_round || self.failed_ms.is_some()
    }

    fn is_due(&self, now: Time) -> bool {
        (self.is_urged || self.has_round)
            && self.failed_ms.is_none_or(|at_ms| at_ms + PROBE_MS <= now.monotonic_ms)
    }
}

impl Mailboxes {
    /// The cells that somebody waits for. Call it after each [`Visit::take_frames`](super::Visit::take_frames),
    /// and [`commit`](Self::commit) each of them on a thread of its own.
    pub fn take_due_cells(&self, now: Time) -> Vec<Cell> {
        let mut cells = lock(&self.commits.cells);
        let due = cells.iter_mut().filter(|(_, queue)| !queue.is_taken && queue.is_due(now));
        due.map(|(cell, queue)| {
            queue.is_taken = true;
            *cell
        })
        .collect()
    }

    /// How long to wait before the next [`commit`](Self::commit) of a cell.
    pub fn commit_pause_ms(&self, cell: Cell, now: Time) -> u64 {
        let ahead_ms = self.commits.with(cell, |it| it.paced_ms.saturating_sub(now.monotonic_ms));
        let pause_ms = ahead_ms.saturating_sub(BURST_COMMITS * PACE_MS).min(PACE_MS_MAX);
        if self.is_alone() { 0 } else { pause_ms }
    }

    /// Commits a cell that was due, and waits for that. Returns whether to call it again.
    pub fn commit(&self, cell: Cell, now: Time) -> Result<bool> {
        self.commit_in_turn(cell, now).map(|()| self.keep_if_due(cell, now))
    }

    /// Commits all that was stored so far, one cell after the other, and waits for that.
    pub fn sync(&self, now: Time) -> Result<()> {
        self.depot.cells().into_iter().try_for_each(|cell| self.commit_in_turn(cell, now))
    }

    /// Whether a sync of the relay's own disk has run for so long that no link should wait for it.
    pub fn is_disk_hung(&self, now: Time) -> bool {
        let is_hung = |at_ms: u64| at_ms + HUNG_SYNC_MS <= now.monotonic_ms;
        !self.depot.is_shared() && self.commits.with(0, |it| it.began_ms.is_some_and(is_hung))
    }

    /// Commits what nobody waits for, and tries the cells that have failed. It waits for at most one of those.
    pub(super) fn tend_cells(&self, now: Time) -> Result<()> {
        if !self.depot.is_shared() {
            return self.sync(now);
        }
        let mut idle = Vec::from_iter(
            lock(&self.commits.cells)
                .iter()
                .filter(|(_, queue)| queue.is_needed() && !queue.is_taken)
                .map(|(cell, queue)| (queue.failed_ms, *cell)),
        );
        idle.sort_unstable();
        for (_, cell) in idle {
            self.commit_in_turn(cell, now)?;
            if self.is_down(cell) {
                break;
            }
        }
        Ok(())
    }

    /// Has the next commit of its cell swap or check a mailbox, whose lock is held.
    pub(super) fn join(&self, checkout: &Arc<Checkout>, is_change: bool) -> Arc<Stake> {
        let (stake, is_new) = checkout.join(is_change);
        if is_new {
            let joined = (checkout.clone(), self.cache.mailbox(checkout.id));
            self.commits.with(checkout.cell, |queue| queue.joined.push(joined));
        }
        stake
    }

    /// Says that somebody waits for `stake`. Returns whether a link has yet to [take](Self::take_due_cells) its cell.
    pub(super) fn urge(&self, stake: &Stake) -> bool {
        stake.is_unsent()
            && self.commits.with(stake.cell, |queue| {
                queue.is_urged = true;
                !queue.is_taken
            })
    }

    /// Says that the next commit is a round that somebody waits for.
    pub(super) fn urge_round(&self) {
        self.commits.with(0, |queue| queue.has_round = true);
    }

    pub(super) fn is_down(&self, cell: Cell) -> bool {
        self.commits.with(cell, |queue| queue.failed_ms.is_some())
    }

    /// Whether the cell of a journal that somebody wants has failed. If so, it is soon tried again.
    pub(super) fn is_out_of_reach(&self, id: JournalId) -> bool {
        self.depot.is_shared()
            && self.commits.with(self.depot.cell_of(id), |queue| {
                queue.is_urged |= queue.failed_ms.is_some();
                queue.failed_ms.is_some()
            })
    }

    /// Gives back a cell that was taken, unless it is due again.
    pub(super) fn keep_if_due(&self, cell: Cell, now: Time) -> bool {
        self.commits.with(cell, |queue| {
            queue.is_taken = queue.is_due(now);
            queue.is_taken
        })
    }

    pub(super) fn commit_in_turn(&self, cell: Cell, now: Time) -> Result<()> {
        let turn = self.commits.with(cell, |queue| queue.turn.clone());
        let _turn = lock(&turn);
        if let Some(mut round) = self.begin_round(cell, now)? {
            self.run_round(&mut round)?;
            self.end_round(round, now);
        }
        Ok(())
    }

    /// Returns nothing if there is nothing to do, or the last round has yet to end.
    pub(super) fn begin_round(&self, cell: Cell, now: Time) -> Result<Option<Round>> {
        self.commits.check()?;
        let taken = self.commits.with(cell, |queue| {
            queue.is_urged &= queue.began_ms.is_some();
            (queue.began_ms.is_none() && queue.is_needed()).then(|| {
                queue.began_ms = Some(now.monotonic_ms);
                queue.paced_ms = queue.paced_ms.max(now.monotonic_ms);
                if let Some(at_ms) = queue.followed_ms.take() {
                    queue.commit_ms = now.monotonic_ms.saturating_sub(at_ms);
                }
                queue.has_round = false;
                queue.commit_ms.clamp(PACE_MS, COMMIT_MS_MAX)
            })
        });
        let Some(commit_ms) = taken else { return Ok(None) };
        // First, so that the sync covers all that the digests stand for.
        self.offer_round(now)?;
        let mut joined = self.commits.with(cell, |queue| std::mem::take(&mut queue.joined));
        let rests = |(checkout, _): &mut Joined| checkout.rests(commit_ms, now.monotonic_ms);
        let resting = Vec::from_iter(joined.extract_if(.., rests));
        self.commits.with(cell, |queue| {
            queue.is_urged |= !resting.is_empty();
            queue.joined.extend(resting);
        });
        joined.sort_by_key(|(checkout, _)| checkout.id);
        let mut round = Round {
            cell,
            joined: Vec::new(),
            swaps: Vec::new(),
            began_at: self.tick(),
            answer: None,
        };
        for (checkout, shared) in joined {
            // In a shared store each visit has saved its own work, and may now be waiting for a leaf.
            let mut mailbox = match self.twins {
                // Each round and each reply to a twin has saved what it stands for.
                Some(_) => shared.try_lock().ok(),
                None => (!self.depot.is_shared()).then(|| lock(&shared)),
            };
            let saved = mailbox.iter_mut().try_for_each(|it| it.save_or_forget(self, now));
            self.commits.watch(saved)?;
            let swap = checkout.send(now.monotonic_ms);
            if mailbox.take().is_none() && self.twins.is_some() {
                self.join(&checkout, false);
            }
            drop(mailbox);
            match swap {
                Some(swap) => {
                    round.swaps.push(swap);
                    round.joined.push((checkout, shared));
                }
                None => self.cache.release(checkout.id, shared),
            }
        }
        Ok(Some(round))
    }

    /// Returns whether the cell has answered.
    pub(super) fn run_round(&self, round: &mut Round) -> Result<bool> {
        if self.twins.is_some() && round.swaps.is_empty() {
            round.answer =
                Some(Committed { term: Default::default(), swapped: Vec::new(), relays: 1 });
            return Ok(true);
        }
        let committed = self.depot.commit(round.cell, std::mem::take(&mut round.swaps));
        round.answer = unless_passing(self.commits.watch(committed.map_err(Error::from)))?;
        lock(&self.counters).store_commits += 1;
        self.commits.check().map(|()| round.answer.is_some())
    }

    pub(super) fn end_round(&self, Round { cell, joined, began_at, answer, .. }: Round, now: Time) {
        let failed_ms = answer.is_none().then_some(now.monotonic_ms);
        if answer.is_some() {
            self.note_round_synced();
        }
        let before = self.commits.with(cell, |queue| {
            queue.pace(answer.as_ref().filter(|_| self.depot.is_shared()));
            queue.followed_ms = queue.began_ms.take().filter(|_| queue.is_urged);
            std::mem::replace(&mut queue.failed_ms, failed_ms)
        });
        if before.is_some() && failed_ms.is_none() {
            self.doubt_news();
        }
        let mut answers =
            answer.into_iter().flat_map(|it| std::iter::repeat(it.term).zip(it.swapped));
        for (checkout, shared) in joined {
            checkout.settle(answers.next(), began_at);
            if checkout.version().is_none() {
                self.note_void(checkout.id);
            }
            self.cache.release(checkout.id, shared);
        }
        self.hear(&[]);
    }
}

/// Whether the error says only that something has to be tried again.
pub(super) fn is_passing(error: &Error) -> bool {
    matches!(error, Error::Disk(DiskError::Unavailable(_) | DiskError::Replaced))
}

pub(super) fn unless_passing<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_passing(&error) => Ok(None),
        result => result.map(Some),
    }
}
