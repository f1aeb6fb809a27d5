//! Looking after the store, one short step in each flush: repairing, compacting, tidying and scrubbing.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use super::env::heard::Want;
use super::env::record::Moment;
use super::env::timers::Timer;
use super::repair::damaged::STEP_WORK;
use super::{DAY_S, Env, HEARSAY_COMMIT_MS, Node};
use crate::journal::Journal;
use crate::{FactId, JournalId, Result, SeatKey};

/// A phone reads all of its store in this long. That leaves days to spare, of the 30 that it promises.
const SCRUB_PASS_S: u64 = 25 * DAY_S;
/// A phone's step takes about a millisecond, or some tens on slow flash.
const SCRUB_STEP_BYTES: u64 = 1 << 20;
/// A run's old pages are free only after a commit, so a compaction needs this much room and no more.
const COMPACT_STEP_BYTES: u64 = 1 << 20;
/// The totals leave out a device's index, which is smaller than its journal and than this.
const INDEX_BYTES_MAX: u64 = 64 << 20;
/// A wake waits this long at most for its scrub and tidying. The next goes on with what is left.
const WAKE_UPKEEP_MS: u64 = 10_000;

/// With less than this free, even a small commit may not fit.
const FULL_DISK_BYTES: u64 = 256 << 10;

/// A phone's upkeep in this wake.
#[derive(Default)]
pub(super) struct Upkeep {
    /// When the wake stops waiting for it, or `None` while the phone is offline.
    until_ms: Option<u64>,
    /// A day's scrub has begun, and is not complete.
    is_scrubbing: bool,
    /// The pages that the store has set aside have been tried since the last wake or scrub began.
    has_retried: bool,
    /// An earlier opening has found the disk too full to tidy, and nothing has been dropped since.
    pub has_failed_to_tidy: bool,
    /// The journals whose duties have left a step for the next flush.
    pub unfinished: BTreeSet<JournalId>,
    /// The journals that have not held all that is offered since the disk was found full.
    pub may_not_fit: BTreeSet<JournalId>,
    /// When this phone has first answered a report that its seat in a journal is lost, and when it may again.
    pub answered: BTreeMap<JournalId, (u64, u64)>,
    /// What the disk has free, if that is known.
    pub free_bytes: Option<u64>,
    /// The `proved` and `lacked` of a device's record, as a read on a full disk has found them.
    pub unstored_proofs: BTreeMap<JournalId, [Vec<(SeatKey, Moment)>; 2]>,
    /// The journals whose facts were turned away because that was too little, with what they need free.
    pub await_room: BTreeSet<(JournalId, u64)>,
}

impl Node {
    /// Reads about `bytes` of the store, from where the last scrub stopped, and says whether it
    /// reached the end. Damage is an error, after which a repair refetches what was hit.
    pub fn scrub(&mut self, bytes: u64) -> Result<bool> {
        let from = std::mem::take(&mut self.env.totals.scrub_from);
        self.env.upkeep.has_retried &= !from.is_empty();
        let rest = self.env.rows.read_through(from, bytes)?;
        let owed_s =
            self.env.unscrubbed_s().saturating_sub(scale(SCRUB_PASS_S, bytes, self.pass_bytes()));
        self.env.totals.scrubbed_s = self.env.now.wall_s.saturating_sub(owed_s);
        self.env.totals.scrub_from = rest.unwrap_or_default();
        Ok(self.env.totals.scrub_from.is_empty())
    }

    /// Notes that an earlier opening failed with [`DiskError::Full`](crate::DiskError::Full), which it
    /// could not write down. A guardian then tells each owner whose saves it lacks.
    pub fn note_full_disk(&mut self) {
        self.env.upkeep.may_not_fit.extend(self.env.journals());
        self.env.upkeep.has_failed_to_tidy = self.env.totals.is_untidy;
    }

    /// Says what the disk has free. Call it after opening and before each frame. The phone then turns large
    /// values away before they fill the disk, which would fail all its calls.
    pub fn set_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.env.upkeep.free_bytes = free_bytes;
        self.net.use_new_room(&mut self.env);
    }

    /// Whether it has turned any away. It should then be told every few seconds, also without a frame.
    pub fn awaits_room(&self) -> bool {
        !self.env.upkeep.await_room.is_empty()
    }

    pub(super) fn set_upkeep(&mut self, online: bool) {
        let until_ms = online.then(|| self.env.now.monotonic_ms.saturating_add(WAKE_UPKEEP_MS));
        (self.env.upkeep.until_ms, self.env.upkeep.is_scrubbing) = (until_ms, false);
        self.env.upkeep.has_retried &= !online;
        self.env.upkeep.answered.clear();
    }

    pub(super) fn do_upkeep(&mut self) -> Result<()> {
        if !self.env.totals.repairs.is_empty() {
            return self.repair(STEP_WORK);
        }
        if !std::mem::replace(&mut self.env.upkeep.has_retried, true) {
            self.retry_set_aside()?;
        }
        if !self.env.has_upkeep() || !self.env.totals.repairs.is_empty() {
            return Ok(());
        }
        if !self.env.upkeep.unfinished.is_empty() {
            self.env.due.append(&mut self.env.upkeep.unfinished);
        } else if self.env.must_tidy() {
            self.tidy()?;
        } else {
            self.env.upkeep.has_retried &= self.env.upkeep.is_scrubbing;
            self.env.upkeep.is_scrubbing = self.scrub_owed(SCRUB_STEP_BYTES)?;
        }
        self.env.arm(Timer::Commit, HEARSAY_COMMIT_MS);
        Ok(())
    }

    /// Drops some of the bodies that have been released, unless this flush has had its step.
    pub(super) fn drop_released(&mut self, journal: &mut Journal) -> Result<()> {
        let mut bytes = COMPACT_STEP_BYTES;
        if !self.env.upkeep.unfinished.contains(&journal.id) {
            let stripped = journal.drop_some(&mut self.env.rows, &mut bytes)?;
            if !stripped.is_empty() {
                self.refetch(journal, &stripped)?;
            }
        }
        if bytes < COMPACT_STEP_BYTES {
            self.owner().drop_parked_runs(journal)?;
            self.state.reader = Default::default();
        }
        self.env.upkeep.unfinished.extend((bytes == 0).then_some(journal.id));
        Ok(())
    }

    /// Makes the journal again without `facts`, which a peer had stripped of their bodies. What
    /// descends from them is parked until they are back.
    fn refetch(&mut self, journal: &mut Journal, facts: &[FactId]) -> Result<()> {
        journal.demand_bodies(&mut self.env.rows, facts)?;
        self.env.renumber(journal)
    }

    pub(super) fn tidy(&mut self) -> Result<()> {
        // The store commits as it tidies, and must not do so without the vault's binding.
        self.commit()?;
        self.env.totals.is_untidy = !self.env.rows.tidy()?;
        if !self.env.totals.is_untidy {
            self.env.vault.empty_log(&mut self.env.rows)?;
        }
        Ok(())
    }

    /// Reads what the time since the last scrub calls for, up to `bytes_max`. Says if more is owed.
    fn scrub_owed(&mut self, bytes_max: u64) -> Result<bool> {
        let owed_bytes =
            scale(self.pass_bytes(), self.env.unscrubbed_s(), SCRUB_PASS_S).saturating_add(1);
        self.scrub(owed_bytes.min(bytes_max))?;
        Ok(owed_bytes > bytes_max)
    }

    fn pass_bytes(&self) -> u64 {
        self.env.totals.bytes.saturating_add(self.env.totals.bytes.clamp(1, INDEX_BYTES_MAX))
    }
}

impl Env {
    /// Whether the next flush has a step to do. Only a repair goes on while the phone is offline.
    pub(super) fn has_upkeep(&self) -> bool {
        let scrubs = self.upkeep.is_scrubbing || self.unscrubbed_s() >= DAY_S;
        let is_kept = self.upkeep.until_ms.is_some() && !self.vault.moving().is_frozen();
        let goes_on = self.must_tidy() || !self.upkeep.unfinished.is_empty();
        !self.totals.repairs.is_empty() || (is_kept && (goes_on || scrubs))
    }

    /// Tidying may free room, so a full disk stops it only once it has failed.
    fn must_tidy(&self) -> bool {
        self.totals.is_untidy && !(self.upkeep.has_failed_to_tidy && self.is_disk_full())
    }

    /// Whether a read should do without writes that only spare later work.
    pub(super) fn is_disk_full(&self) -> bool {
        self.upkeep.free_bytes.is_some_and(|free| free < FULL_DISK_BYTES)
    }

    /// Whether the wake must not end yet.
    pub(super) fn awaits_upkeep(&self) -> bool {
        !self.totals.repairs.is_empty()
            || (self.has_upkeep() && Some(self.now.monotonic_ms) < self.upkeep.until_ms)
    }

    /// By the wall clock, which counts the time that a phone was off. A wrong one costs one pass.
    fn unscrubbed_s(&self) -> u64 {
        self.now.wall_s.abs_diff(self.totals.scrubbed_s).min(SCRUB_PASS_S)
    }
}

impl Env {
    /// Makes a journal again while the phone is at work on it.
    pub(super) fn renumber(&mut self, journal: &mut Journal) -> Result<()> {
        if self.vault.record(journal.id).is_ok() {
            self.vault.record_mut(journal.id)?.fall_behind();
        }
        // Their transfers go by places, which the repair numbers anew.
        self.want(journal.id, Want::CloseLinks);
        self.make_again(journal)
    }
}

/// `whole * part / of`, rounded up.
fn scale(whole: u64, part: u64, of: u64) -> u64 {
    u64::try_from((u128::from(whole) * u128::from(part)).div_ceil(of.into())).unwrap_or(u64::MAX)
}
