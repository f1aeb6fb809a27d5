//! Which runs a replica has room for, and which saves a device (R16). The sizes are in [shares].
//!
//! A thief can give each replica different facts, and a take-over needs all that the guardians took. So a replica takes
//! facts on anyone's word only within its *share*. Past that a fact must come from a guardian or be
//! [proven](super::proven), and the *reserve* for such facts holds every guardian's share.
//! Each generation has logs of its own, and each recovery bytes of its own, that no earlier seat
//! can use. The logs of a generation stop counting against later ones once a base is above them.
//! Deletes have room beyond the quota too, since only they make space come back. So have devices that
//! save without having heard of each other, in their [allotments](super::allotments).

mod shares;

use serde::{Deserialize, Serialize};

pub(crate) use self::shares::{Fill, Shares};
use super::commits::Tenure;
use super::{Journal, Place, Verdict};
use crate::fact::Run;
use crate::limits::{
    BRANCH_SHARES, BRANCHES_MAX, DELETE_BYTES_MAX, JOURNAL_BRANCHES_MAX, Limits, SEAT_BRANCHES_MAX,
    STATEMENT_BYTES_MAX,
};
use crate::roster::Epoch;
use crate::rows::Rows;
use crate::{FactId, Lane, Result};

/// The reserve leaves this many branches for the generations to come.
const BRANCHES_KEPT: usize = 16;
/// The logs that a device needs: a main one and a bulk one.
const LANES: usize = 2;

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
    /// A guardian, which holds no more than the guardians' shares.
    Guardian,
    /// A mailbox, which a thief can fill anew after each wipe.
    Relay,
    /// One that only a token has named, which a thief may have written.
    ForeignRelay,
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

/// Who starts a branch.
#[derive(Clone, Copy)]
pub(crate) enum Starter {
    /// This device. It stops sooner than holders do, so that they take the logs that all devices
    /// start at once.
    Here,
    Peer,
}

/// What a run would be to its journal.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub tenure: Tenure,
    pub starts_branch: bool,
    pub is_new_base: bool,
    /// The first and the last of its facts that are not held.
    pub first: FactId,
    pub last: FactId,
}

/// Where a run goes.
pub(super) enum Fit {
    /// With the journal's room once it has taken the run.
    Within(Room),
    /// The same if it is past the replica's share.
    Reserve(Room),
    Nowhere(Verdict),
}

/// The last generation in which a seat was a device, and the branches that count against it.
struct Generation {
    /// Its first epoch.
    first: Epoch,
    /// The seat of each branch of its devices.
    own: Vec<u32>,
    /// How many branches of earlier generations a closing would still name.
    earlier: usize,
}

impl Admission {
    pub const UNLIMITED: Self = Self {
        room_bytes: u64::MAX,
        allotment_bytes: 0,
        writer_bytes: 0,
        allotted_room_bytes: 0,
        reserve_bytes: u64::MAX,
        share_bytes: u64::MAX,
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
        run: &Run,
        offer: Offer,
        terms: Admission,
    ) -> Result<Fit> {
        let (room, weight_bytes) = (self.root.room, run.weight_bytes());
        let crowded =
            offer.starts_branch && !self.has_room_for_branch(rows, run.log.seat, Starter::Peer)?;
        if !crowded && weight_bytes <= terms.room_bytes {
            return Ok(Fit::Within(room));
        }
        let fits_share = !crowded && weight_bytes <= terms.share_bytes;
        let fits_reserve = terms.from != Giver::Other
            && weight_bytes <= terms.reserve_bytes
            && (!crowded || self.has_reserve_for_branch(rows, run.log.seat)?);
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

    /// Only the last fact of a run is signed. So one that goes on past a named head is taken whole, or not at all.
    fn is_known_to_be_named(&self, rows: &mut Rows, offer: Offer, from: Giver) -> Result<bool> {
        match from {
            Giver::Guardian | Giver::Twin => Ok(true),
            Giver::Relay => self.is_proven(rows, offer.first),
            Giver::ForeignRelay => self.is_proven(rows, offer.last),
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

    /// Whether `seat` may start a branch. One that is still to come counts as a current one.
    pub fn has_room_for_branch(&self, rows: &mut Rows, seat: u32, by: Starter) -> Result<bool> {
        let total = self.root.branches.len();
        if total < SEAT_BRANCHES_MAX {
            return Ok(true);
        }
        let Generation { first, own, earlier } = self.generation_of(rows, seat)?;
        if total >= JOURNAL_BRANCHES_MAX
            || own.len() + earlier >= BRANCHES_MAX
            || own.iter().filter(|held| **held == seat).count() >= SEAT_BRANCHES_MAX
        {
            return Ok(false);
        }
        let share = (BRANCHES_MAX - earlier) / BRANCH_SHARES;
        // Devices keep their logs through a guardian change, and those may fill the new share too.
        // So a log for each lane is kept for the seats that come after them.
        let stayed =
            |seat| first.devices.iter().any(|d| d.number == seat && d.joined < first.number);
        let share = if stayed(seat) { share.saturating_sub(LANES) } else { share };
        let most = match by {
            Starter::Here => share * 3 / 4,
            Starter::Peer => share,
        };
        Ok(own.len() < most.max(LANES)
            || (!stayed(seat) && own.iter().filter(|seat| !stayed(**seat)).count() < LANES))
    }

    /// Whether the reserve has room for a branch of `seat` that is past its generation's share.
    fn has_reserve_for_branch(&self, rows: &mut Rows, seat: u32) -> Result<bool> {
        let Generation { own, earlier, .. } = self.generation_of(rows, seat)?;
        Ok(own.len() + earlier < BRANCHES_MAX - BRANCHES_KEPT
            && self.root.branches.len() < JOURNAL_BRANCHES_MAX - BRANCHES_KEPT)
    }

    /// Later generations do not count. A new replica may get their logs first, and must still take
    /// the earlier ones, without which it cannot take the base that retires them.
    fn generation_of(&self, rows: &mut Rows, seat: u32) -> Result<Generation> {
        let left = self.tenure(rows, seat)?.and_then(|tenure| tenure.left);
        let mut last = self.epoch_at(rows, left.map_or(self.epoch.number, |left| left - 1))?;
        let mut after = self.epoch.number + 1;
        while last.number + 1 < after {
            match self.epoch_at(rows, last.number.midpoint(after))? {
                middle if middle.generation == last.generation => last = middle,
                middle => after = middle.number,
            }
        }
        let first = self.epoch_at(rows, last.generation)?;
        let seats = self.root.branches.iter().map(|branch| branch.tip.log.seat);
        let (own, earlier): (Vec<_>, Vec<_>) = seats
            .filter(|seat| *seat < last.devices_seated)
            .partition(|seat| *seat >= first.devices_seated || first.has_device(*seat));
        let earlier = earlier.into_iter().filter(|seat| !self.has_base_for(*seat)).count();
        Ok(Generation { first, own, earlier })
    }

    /// A run's row also has a position for each branch.
    fn cost_bytes(&self, weight_bytes: u64) -> u64 {
        weight_bytes.saturating_add(self.root.branches.len() as u64)
    }
}
