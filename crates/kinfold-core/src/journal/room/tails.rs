//! A phone's room for tails (R14, R16).
//!
//! Nobody may be there to sign a [bypass](crate::journal::Bypass) for a named fact: its only guardian may be this very
//! phone, which has lost it, or run an earlier release.
//! A bad relay may choose what it takes here, and a guardian passes that on. So the tails' bytes have a bound, and so
//! has their number, since each can cost a branch.

use crate::fact::{FACT_OVERHEAD_BYTES, Run};
use crate::journal::{Journal, Shares};
use crate::limits::{HOLDERS_MAX, REFETCHED_TAILS_MAX, TAKEN_OVER_TAILS_MAX};
use crate::rows::{RowKey, Rows, Table};
use crate::{FactId, Result};

/// It has `parts` of equal size, and a tail takes at least one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct TailRoom {
    pub parts: u64,
    pub part_bytes: u64,
}

impl TailRoom {
    pub const NONE: Self = Self { parts: 0, part_bytes: 0 };
}

impl Journal {
    /// All guardians may fill the room that they have for a take-over, so it needs a share that the reserve has to spare.
    pub fn tail_room(&self, shares: Shares, is_behind: bool) -> TailRoom {
        let takes_over = self.root.waiting > 0 && self.epoch.circle.guardians.len() < HOLDERS_MAX;
        let parts = match (is_behind, takes_over) {
            (true, _) => REFETCHED_TAILS_MAX,
            (false, true) => TAKEN_OVER_TAILS_MAX,
            (false, false) => 0,
        };
        TailRoom { parts, part_bytes: shares.tail_bytes() / REFETCHED_TAILS_MAX }
    }

    /// What all tails take with that of `run`, if it begins with a proven fact and they fit in `room`.
    pub(super) fn tails_with(
        &self,
        rows: &mut Rows,
        (run, ids): (&Run, &[FactId]),
        room: TailRoom,
    ) -> Result<Option<u64>> {
        let most_bytes = room.parts * room.part_bytes;
        if most_bytes == 0 || !self.is_proven(rows, ids[0])? {
            return Ok(None);
        }
        let mut bytes = 0;
        for (body, id) in run.bodies.iter().zip(ids) {
            if !self.is_proven(rows, *id)? {
                bytes += body.weight_bytes() as u64 + FACT_OVERHEAD_BYTES;
            }
        }
        let taken_bytes: u64 = rows.get(&self.tails_key())?.unwrap_or(0);
        let bytes = bytes.max(room.part_bytes);
        Ok(taken_bytes.checked_add(bytes).filter(|it| *it <= most_bytes))
    }

    pub(in crate::journal) fn note_tails(&self, rows: &mut Rows, bytes: u64) -> Result<()> {
        rows.put(&self.tails_key(), &bytes)
    }

    /// It follows the two stages of the proofs.
    fn tails_key(&self) -> RowKey {
        self.key(Table::Proven).bytes(&[2])
    }
}
