//! Weighing a save before it is made, to ask the journal whether it has [room](crate::journal::Room).

use super::{Budget, pepper_bytes};
use crate::fact::FACT_OVERHEAD_BYTES;
use crate::journal::{Fill, Journal, Room, Shares};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::{Busy, Error, Lane, Result};

/// More than a chunk costs against the quota besides its part of the value.
pub(super) const CHUNK_OVERHEAD_BYTES: u64 = 2 * FACT_OVERHEAD_BYTES;
/// More than the fact costs that gives chunks their key.
pub(super) const LAST_FACT_BYTES_MAX: u64 = 2 << 10;

impl Owner<'_> {
    /// Fails unless a value of `bytes` that a device has accepted before fits whole, so that no chunk is written in vain.
    pub(in crate::node) fn check_value_fits(
        &mut self,
        journal: &Journal,
        bytes: u64,
    ) -> Result<()> {
        self.check_room(journal, bytes + beside_bytes(journal, bytes), 0).map(drop)
    }

    /// The same for a new save, with `large_bytes` of large values among its `bytes`. Those must leave the
    /// last of the room to small values, and fit beside this device's own that wait for an unmetered link.
    pub(in crate::node) fn check_new_save_fits(
        &mut self,
        journal: &Journal,
        bytes: u64,
        large_bytes: u64,
    ) -> Result<()> {
        if large_bytes <= CHUNK_BYTES as u64 {
            return self.check_value_fits(journal, bytes);
        }
        let kept_bytes = Shares::of(&self.env.config.limits).kept_for_small_bytes();
        let needed_bytes = bytes + beside_bytes(journal, bytes) + kept_bytes;
        self.check_room(journal, needed_bytes, 0)?;
        let device = &self.env.vault.record(journal.id)?.device;
        let tips = device.saves().filter(|tip| tip.log.lane == Lane::Bulk);
        let facts: u64 = tips.map(|tip| tip.seq.saturating_sub(journal.highest(tip.log))).sum();
        let awaited_bytes = facts * (CHUNK_BYTES as u64 + CHUNK_OVERHEAD_BYTES);
        if device.saves_meanwhile
            && self.fill(journal).with(awaited_bytes + needed_bytes).is_past_quota()
        {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        Ok(())
    }

    /// The journal's room after a save of `bytes`.
    pub(in crate::node) fn check_room(
        &mut self,
        journal: &Journal,
        bytes: u64,
        slack_bytes: u64,
    ) -> Result<Room> {
        let fill = self.fill(journal);
        let weight_bytes = bytes + FACT_OVERHEAD_BYTES + pepper_bytes(journal);
        if let Some(room) = journal.room_after_put(fill, weight_bytes, slack_bytes) {
            return Ok(room);
        }
        let may_pass_quota = match self.state.budget {
            Budget::Left => false,
            Budget::Quota => {
                !fill.with(weight_bytes).without(self.open_bytes(journal)?).is_past_quota()
            }
            Budget::Allotment => true,
        };
        if may_pass_quota && let Some(room) = self.allotted_room(journal, weight_bytes)? {
            return Ok(room);
        }
        let fill = fill.without(self.own_stranded_bytes(journal));
        if !fill.with(weight_bytes).without(self.stranded_by_next_save(journal)?).is_past_quota() {
            let why = "the parts of a value that was never finished take this device's room: replace its key";
            return Err(Error::Refused(why.into()));
        }
        Err(fill.refusal())
    }

    /// What holders count against this device.
    pub(super) fn fill(&self, journal: &Journal) -> Fill {
        let own_bytes = self.own_stranded_bytes(journal) + self.unsigned_bytes();
        journal.fill(&self.env.config.limits).with(own_bytes)
    }

    fn unsigned_bytes(&self) -> u64 {
        self.state.unsigned.as_ref().map_or(0, |unsigned| unsigned.weight_bytes)
    }

    /// These have left the quota, but holders still count them in this seat's allotment.
    fn own_stranded_bytes(&self, journal: &Journal) -> u64 {
        journal.stranded_bytes(|seat| self.env.device(journal).is_some_and(|it| it.number == seat))
    }

    fn stranded_by_next_save(&mut self, journal: &Journal) -> Result<u64> {
        let Some(device) = self.env.device(journal) else { return Ok(0) };
        let next = self.own_log(journal, &device, Lane::Bulk)?;
        journal.stranded_by(&mut self.env.rows, next)
    }

    /// The journal's room after a save of `weight_bytes`, if that leaves this seat's own saves within a quota (R16).
    fn allotted_room(&mut self, journal: &Journal, weight_bytes: u64) -> Result<Option<Room>> {
        let device = self.writer(journal)?;
        let log = self.own_log(journal, &device, Lane::Main)?;
        let bytes = weight_bytes + self.unsigned_bytes();
        let (shares, room) = (Shares::of(&self.env.config.limits), journal.root.room);
        let terms = self.env.quota().fact_terms(journal, &self.env.rows);
        let fits = bytes <= terms.allotted_room_bytes
            && journal.allotted_bytes(&mut self.env.rows, log)? + bytes <= shares.quota_bytes;
        // Holders count it against a recovery's room too.
        Ok(fits.then(|| room.with_saves(room.save_bytes + weight_bytes, shares.recovery_bytes())))
    }
}

/// The most that a value of `bytes` costs besides those and one fact.
fn beside_bytes(journal: &Journal, bytes: u64) -> u64 {
    let chunks = if bytes > CHUNK_BYTES as u64 { bytes.div_ceil(CHUNK_BYTES as u64) } else { 0 };
    // Past the quota, each chunk also pays for its row's position in each branch.
    let chunk_bytes =
        CHUNK_OVERHEAD_BYTES + pepper_bytes(journal) + journal.root.branches.len() as u64;
    let parents_bytes = journal.live_branches().count() as u64 * FACT_OVERHEAD_BYTES;
    chunks * chunk_bytes + chunks.min(1) * (parents_bytes + LAST_FACT_BYTES_MAX)
}
