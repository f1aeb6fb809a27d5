//! Which logs a replica has room for (R16).
//!
//! Guardians together hold a branch for each tip that any of them has taken on anyone's word. So a share of logs bounds
//! not only the branches that a replica starts, but also those that it lets grow. Otherwise a thief would have each
//! named branch go on differently at each guardian, and multiply them with every commit.

use crate::Result;
use crate::journal::{Branch, Journal};
use crate::limits::{
    BRANCH_SHARES, BRANCHES_MAX, JOURNAL_BRANCHES_MAX, SEAT_BRANCHES_MAX, SEAT_LOGS_MAX,
};
use crate::roster::Epoch;
use crate::rows::{Rows, Table};

/// The reserve leaves this many branches for the generations to come.
const BRANCHES_KEPT: usize = 16;
/// The logs that a device needs: a main one and a bulk one.
const LANES: usize = 2;

/// Who starts a branch.
#[derive(Clone, Copy)]
pub(crate) enum Starter {
    /// This device. It stops sooner than holders do, so that they take the logs that all devices
    /// start at once.
    Here,
    Peer,
}

/// How the branch that a run starts or extends stands to the replica's share of logs.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::journal) enum LogRoom {
    Within,
    /// It began past the share, but may be [adopted](Journal::adopt). A replica that catches up can get
    /// an honest device's logs after all of a thief's.
    Adoptable(usize),
    /// It takes only facts that a guardian has named.
    Crowded,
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

impl Generation {
    fn share(&self) -> usize {
        BRANCHES_MAX.saturating_sub(self.earlier) / BRANCH_SHARES
    }
}

impl Journal {
    /// Whether `seat` may start a branch. One that is still to come counts as a current one.
    pub fn has_room_for_branch(&self, rows: &mut Rows, seat: u32, by: Starter) -> Result<bool> {
        self.has_room_beside(rows, &self.root.branches, seat, by)
    }

    /// The room for a peer's run of `seat`, which extends the branch `grows` or else starts one.
    pub(in crate::journal) fn log_room(
        &self,
        rows: &mut Rows,
        seat: u32,
        grows: Option<usize>,
    ) -> Result<LogRoom> {
        let branches = &self.root.branches;
        let older = &branches[..grows.unwrap_or(branches.len())];
        if self.has_room_beside(rows, older, seat, Starter::Peer)? {
            return Ok(LogRoom::Within);
        }
        let Some(branch) = grows.filter(|_| self.epoch.has_device(seat)) else {
            return Ok(LogRoom::Crowded);
        };
        let adopted = self.adopted(rows)?;
        if adopted.contains(&branch) {
            return Ok(LogRoom::Within);
        }
        let generation = self.generation_of(rows, branches, seat)?;
        let seats = adopted.iter().filter_map(|it| branches.get(*it)).map(|it| it.tip.log.seat);
        let seats = Vec::from_iter(seats.filter(|it| generation.own.contains(it)));
        let has_room = seats.len() < generation.share() / 2
            && seats.iter().filter(|it| **it == seat).count() < SEAT_LOGS_MAX;
        Ok(if has_room { LogRoom::Adoptable(branch) } else { LogRoom::Crowded })
    }

    /// Lets `branch` grow on anyone's word from now on.
    pub(in crate::journal) fn adopt(&self, rows: &mut Rows, branch: usize) -> Result<()> {
        let adopted = [self.adopted(rows)?, vec![branch]].concat();
        rows.put(&self.key(Table::Adopted), &adopted)
    }

    /// Whether the reserve has room for a branch of `seat` that is past its generation's share.
    pub(super) fn has_reserve_for_branch(&self, rows: &mut Rows, seat: u32) -> Result<bool> {
        let Generation { own, earlier, .. } =
            self.generation_of(rows, &self.root.branches, seat)?;
        Ok(own.len() + earlier < BRANCHES_MAX - BRANCHES_KEPT
            && self.root.branches.len() < JOURNAL_BRANCHES_MAX - BRANCHES_KEPT)
    }

    fn adopted(&self, rows: &mut Rows) -> Result<Vec<usize>> {
        Ok(rows.get(&self.key(Table::Adopted))?.unwrap_or_default())
    }

    fn has_room_beside(
        &self,
        rows: &mut Rows,
        branches: &[Branch],
        seat: u32,
        by: Starter,
    ) -> Result<bool> {
        if branches.len() < SEAT_BRANCHES_MAX {
            return Ok(true);
        }
        let generation = self.generation_of(rows, branches, seat)?;
        let (share, Generation { first, own, earlier }) = (generation.share(), generation);
        if branches.len() >= JOURNAL_BRANCHES_MAX
            || own.len() + earlier >= BRANCHES_MAX
            || own.iter().filter(|held| **held == seat).count() >= SEAT_BRANCHES_MAX
        {
            return Ok(false);
        }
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

    /// Later generations do not count. A new replica may get their logs first, and must still take
    /// the earlier ones, without which it cannot take the base that retires them.
    fn generation_of(&self, rows: &mut Rows, branches: &[Branch], seat: u32) -> Result<Generation> {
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
        let seats = branches.iter().map(|branch| branch.tip.log.seat);
        let (own, earlier): (Vec<_>, Vec<_>) = seats
            .filter(|seat| *seat < last.devices_seated)
            .partition(|seat| *seat >= first.devices_seated || first.has_device(*seat));
        let earlier = earlier.into_iter().filter(|seat| !self.has_base_for(*seat)).count();
        Ok(Generation { first, own, earlier })
    }
}
