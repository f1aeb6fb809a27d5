//! Which runs a replica has room for, and which saves a device (R16). The sizes are in [shares], and the logs in [branches].
//!
//! A thief can give each replica different facts, and a take-over needs all that the guardians took. So a replica takes
//! facts on anyone's word only within its *share*. Past that a fact must come from a guardian or be
//! [proven](super::proven), and the *reserve* for such facts holds every guardian's share.
//! Each generation has logs of its own, and each recovery bytes of its own, that no earlier seat
//! can use. The logs of a generation stop counting against later ones once a base is above them.
//! Deletes have room beyond the quota too, since only they make space come back. So have devices that
//! save without having heard of each other, in their [allotments](super::allotments).

mod branches;
mod shares;
mod tails;

use serde::{Deserialize, Serialize};

pub(super) use self::branches::LogRoom;
pub(crate) use self::branches::Starter;
pub(crate) use self::shares::{Fill, Shares};
pub(crate) use self::tails::TailRoom;
use super::commits::Tenure;
use super::{Journal, Place, Verdict};
use crate::fact::Run;
use crate::limits::{DELETE_BYTES_MAX, Limits, STATEMENT_BYTES_MAX};
use crate::rows::Rows;
use crate::{FactId, Lane, Result};

/// The terms on which a replica takes facts.
#[derive(Clone, Copy)]
pub(crate) struct Admission {
    /// What the quotas have left.
    pub room_bytes: u64,
    /// The size of each seat's allotment for saves. That for its deletes has `spare_bytes`.
    pub allotment_bytes: u64,
    /// What each further writer of a seat adds to that.
    pub writer_bytes: u64,
    /// What all allotments together have left.
    pub allotted_room_bytes: u64,
    /// What the replica's share has left.
    pub share_bytes: u64,
    /// What the reserve for take-overs has left.
    pub reserve_bytes: u64,
    /// Only a phone has one.
    pub tail_room: TailRoom,
    /// What the node has left for orphans, over all journals.
    pub orphan_bytes: u64,
    /// The size of a recovery's own room for saves.
    pub recovery_bytes: u64,
    /// The size of the room beyond that for deletes.
    pub spare_bytes: u64,
    /// The size of its room for bases. The seats before the first recovery have one too.
    pub base_bytes: u64,
    /// What the node has left for bases, over all journals.
    pub disk_bytes: u64,
    pub from: Giver,
    /// Whether this replica held the facts before, or a quorum's receipts wait for them.
    pub owed: bool,
}

/// Who gives a run.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Giver {
    /// A device or a friend. A stolen device has no end of forks, and nothing shows which one a closing waits for.
    Other,
    /// A guardian, which holds no more than the guardians' shares. A mailbox may carry its [bypass](super::Bypass).
    Guardian,
    /// A mailbox, which a thief can fill anew after each wipe.
    Relay,
    /// A relay of the same cell, which may have confirmed them. They are taken beyond every bound, and count
    /// against what phones may give.
    Twin,
}

/// What the seats since the last recovery have taken beyond the quota.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    pub recoveries: u64,
    /// The epoch that the last recovery began, or 0.
    pub since: u64,
    pub base_bytes: u64,
    pub save_bytes: u64,
}

/// What a run would be to its journal.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub tenure: Tenure,
    pub starts_branch: bool,
    pub log_room: LogRoom,
    pub is_new_base: bool,
    pub last: FactId,
}

/// Where a run goes.
pub(super) enum Fit {
    /// With the journal's room once it has taken the run.
    Within(Room),
    /// The same if it is past the replica's share.
    Reserve(Room),
    /// The same if it has a tail, with what all tails then take.
    Tailed(Room, u64),
    Nowhere(Verdict),
}

impl Admission {
    pub const UNLIMITED: Self = Self {
        room_bytes: u64::MAX,
        allotment_bytes: 0,
        writer_bytes: 0,
        allotted_room_bytes: 0,
        reserve_bytes: u64::MAX,
        share_bytes: u64::MAX,
        tail_room: TailRoom::NONE,
        orphan_bytes: u64::MAX,
        recovery_bytes: u64::MAX,
        spare_bytes: 0,
        base_bytes: STATEMENT_BYTES_MAX as u64,
        disk_bytes: u64::MAX,
        from: Giver::Guardian,
        owed: false,
    };
}

impl Room {
    pub(super) fn begin_recovery(&mut self, epoch: u64) {
        *self = Self { recoveries: self.recoveries + 1, since: epoch, ..Self::default() };
    }

    /// Counts at least `save_bytes` against a recovery's room, but leaves the deletes theirs.
    pub fn with_saves(self, save_bytes: u64, recovery_bytes: u64) -> Self {
        let most_bytes = if self.recoveries > 0 { recovery_bytes } else { 0 };
        Self { save_bytes: self.save_bytes.max(save_bytes.min(most_bytes)), ..self }
    }

    pub(super) fn refund(&mut self, bytes: u64) {
        self.save_bytes = self.save_bytes.saturating_sub(bytes);
    }
}

impl Journal {
    pub(super) fn fit(
        &self,
        rows: &mut Rows,
        (run, ids): (&Run, &[FactId]),
        offer: Offer,
        terms: Admission,
    ) -> Result<Fit> {
        let (room, weight_bytes) = (self.root.room, run.weight_bytes());
        let crowded = offer.log_room == LogRoom::Crowded;
        if !crowded && weight_bytes <= terms.room_bytes {
            return Ok(Fit::Within(room));
        }
        let fits_share = !crowded && weight_bytes <= terms.share_bytes;
        let fits_reserve = terms.from != Giver::Other
            && weight_bytes <= terms.reserve_bytes
            && (!crowded
                || !offer.starts_branch
                || self.has_reserve_for_branch(rows, run.log.seat)?);
        // A closing that names a base does not name the logs below it.
        let may_be_below_awaited = offer.tenure.left.is_some() && self.root.waiting > 0;
        let is_needed = fits_reserve
            && (terms.owed || may_be_below_awaited || self.is_awaited(rows, run.log, run.first)?);
        // Or a device would take the recovery's room for unused, and save what no holder takes.
        let used_bytes = if offer.tenure.joined < room.since { 0 } else { weight_bytes };
        let used =
            room.with_saves(room.save_bytes.saturating_add(used_bytes), terms.recovery_bytes);
        if is_needed && fits_share {
            return Ok(Fit::Within(used));
        }
        if is_needed && self.is_known_to_be_named(rows, offer, terms.from)? {
            return Ok(Fit::Reserve(used));
        }
        let base_bytes = room.base_bytes.saturating_add(self.cost_bytes(weight_bytes));
        let fits_as_base = offer.is_new_base
            && offer.tenure.joined >= room.since
            && base_bytes <= terms.base_bytes;
        if !crowded && !fits_as_base && self.fits_allotment(rows, run, offer, terms)? {
            return Ok(Fit::Within(used));
        }
        // An orphan may be a save's only copy, and a phone that lacks it has not caught up.
        let takes_orphan = terms.from != Giver::Other
            && self.has_base_for(run.log.seat)
            && weight_bytes <= terms.orphan_bytes;
        if takes_orphan && fits_reserve && fits_share {
            return Ok(Fit::Within(room));
        }
        if is_needed && let Some(bytes) = self.tails_with(rows, (run, ids), terms.tail_room)? {
            return Ok(Fit::Tailed(used, bytes));
        }
        let is_unproven = is_needed || (takes_orphan && !fits_share);
        let nowhere = Fit::Nowhere(if is_unproven { Verdict::Unproven } else { Verdict::Full });
        if crowded || offer.tenure.joined < room.since || weight_bytes > terms.disk_bytes {
            return Ok(nowhere);
        }
        if fits_as_base {
            return Ok(Fit::Within(Room { base_bytes, ..room }));
        }
        // A delete in the main log is one whose device did not know that the journal was full. It looks
        // like a small put, so those get only a part of the room.
        let is_small = run.bodies.iter().all(|body| body.weight_bytes() <= DELETE_BYTES_MAX);
        let spare_bytes = match run.log.lane {
            _ if run.log.is_spare() => terms.spare_bytes,
            Lane::Main if is_small => terms.spare_bytes / 4,
            _ => 0,
        };
        let room = self.room_after_save(weight_bytes, terms.recovery_bytes, spare_bytes);
        Ok(room.map_or(nowhere, Fit::Within))
    }

    /// Only the last fact of a run is signed, so it is taken whole or not at all. One with a tail needs a bypass, or room for tails.
    pub(super) fn is_known_to_be_named(
        &self,
        rows: &mut Rows,
        offer: Offer,
        from: Giver,
    ) -> Result<bool> {
        match from {
            Giver::Guardian | Giver::Twin => Ok(true),
            Giver::Relay => self.is_proven(rows, offer.last),
            Giver::Other => Ok(false),
        }
    }

    fn fits_allotment(
        &self,
        rows: &mut Rows,
        run: &Run,
        offer: Offer,
        terms: Admission,
    ) -> Result<bool> {
        let weight_bytes = run.weight_bytes();
        let starting = offer.starts_branch.then_some(run.log);
        let writers = self.further_writers(|seat| seat == run.log.seat, starting);
        let save_bytes =
            terms.writer_bytes.saturating_mul(writers).saturating_add(terms.allotment_bytes);
        let most_bytes = if run.log.is_spare() { terms.spare_bytes } else { save_bytes };
        let recovery_bytes = if self.root.room.recoveries > 0 { terms.recovery_bytes } else { 0 };
        Ok(weight_bytes <= terms.allotted_room_bytes
            && self.allotted_bytes(rows, run.log)?.saturating_add(weight_bytes)
                <= most_bytes.saturating_add(recovery_bytes))
    }

    /// The journal's room once a device with this `fill` has saved `weight_bytes`, if that fits the
    /// quota or a recovery's room. It may pass either by `slack_bytes`.
    pub fn room_after_put(&self, fill: Fill, weight_bytes: u64, slack_bytes: u64) -> Option<Room> {
        if !fill.with(weight_bytes).without(slack_bytes).is_past_quota() {
            return Some(self.root.room);
        }
        let recovery_bytes = Shares { quota_bytes: fill.quota_bytes }.recovery_bytes();
        self.room_after_save(weight_bytes, recovery_bytes.saturating_add(slack_bytes), 0)
    }

    /// The same once a device has deleted beyond the quota.
    pub fn room_after_delete(&self, shares: Shares, weight_bytes: u64) -> Option<Room> {
        let recovery_bytes = shares.for_holders(shares.recovery_bytes());
        self.room_after_save(weight_bytes, recovery_bytes, shares.own_spare_bytes())
    }

    /// The journal's room with a save that is past the quota, if that fits in `spare_bytes` and, after
    /// a recovery, in `recovery_bytes` more.
    fn room_after_save(
        &self,
        weight_bytes: u64,
        recovery_bytes: u64,
        spare_bytes: u64,
    ) -> Option<Room> {
        let room = self.root.room;
        let save_bytes = room.save_bytes.saturating_add(self.cost_bytes(weight_bytes));
        let recovery_bytes = if room.recoveries > 0 { recovery_bytes } else { 0 };
        (save_bytes <= recovery_bytes.saturating_add(spare_bytes))
            .then_some(Room { save_bytes, ..room })
    }

    /// Counts again what the seats since the last recovery have saved beyond the quota. A repair
    /// forgets that, and a replica that catches up may get those saves ahead of the older ones.
    pub fn recount_room(&mut self, rows: &mut Rows, limits: &Limits) -> Result<()> {
        let room = self.root.room;
        let shares = Shares::of(limits);
        let over_bytes = self.used_bytes(limits).saturating_sub(shares.quota_bytes);
        let (most_bytes, mut bytes) = (over_bytes.min(shares.recovery_bytes()), 0);
        for (tip, branch) in self.branches().filter(|_| room.recoveries > 0) {
            let tenure = self.tenure(rows, branch.tip.log.seat)?;
            let mut seq = branch.start + 1;
            while tenure.is_some_and(|it| it.joined >= room.since)
                && seq <= tip.seq
                && bytes < most_bytes
            {
                let run = self.segment(rows, Place { seq, ..tip })?.run;
                // Bases have a room of their own.
                bytes += if run.base.is_some() { 0 } else { run.weight_bytes() };
                seq = run.last() + 1;
            }
        }
        (self.root.room, self.dirty) = (room.with_saves(bytes, most_bytes), true);
        Ok(())
    }

    /// A run's row also has a position for each branch.
    fn cost_bytes(&self, weight_bytes: u64) -> u64 {
        weight_bytes.saturating_add(self.root.branches.len() as u64)
    }
}
