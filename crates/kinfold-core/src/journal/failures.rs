//! The guardians that nobody may count on any more, as far as this replica knows (R10).

use super::Journal;
use crate::rows::Rows;
use crate::statement::{Body, Kind, Slot};
use crate::{Head, Result, SeatKey};

impl Journal {
    /// Whether `seat` is revoked, has dropped its copy, or has said since its last proof that it is lost.
    pub fn has_failed(&self, rows: &mut Rows, seat: SeatKey) -> Result<bool> {
        let stance = self.statement(rows, Slot::new(0, Kind::Stance, seat, 0))?.map(|it| it.body);
        Ok(self.is_revoked(seat)
            || matches!(stance, Some(Body::Stance(it)) if it.resigned_until_s == Some(0))
            || self.unreported_version(rows, seat)?.is_none())
    }

    /// The guardians that have taken over the last guardian change, and have not failed since.
    pub fn relievers(&self, rows: &mut Rows) -> Result<Vec<SeatKey>> {
        let mut seats = Vec::new();
        for (seat, stance) in self.stances(rows)? {
            if stance.taken_over >= self.epoch.dealt && !self.has_failed(rows, seat)? {
                seats.push(seat);
            }
        }
        Ok(seats)
    }

    /// What the guardian in `seat` needs, if it says that it lacks what it once held (R14).
    pub fn needs_of(&self, rows: &mut Rows, seat: SeatKey) -> Result<Option<Vec<Head>>> {
        Ok(match self.statement(rows, Slot::new(0, Kind::Behind, seat, 0))?.map(|it| it.body) {
            Some(Body::Behind(needs)) => needs,
            _ => None,
        })
    }

    /// The version for a report that `seat` is lost, unless there is one since its last proof. A
    /// report takes that proof's version, so a vault that is lost after a copy's report says so anew.
    pub fn unreported_version(&self, rows: &mut Rows, seat: SeatKey) -> Result<Option<u64>> {
        let mut version = 0;
        for device in &self.epoch.devices {
            let proof = self.item(rows, Slot::of_proof(seat, device.seat.key))?;
            version = version.max(proof.map_or(0, |proof| proof.version));
        }
        let report = self.item(rows, Slot::of_lost_seat(seat))?;
        Ok(report.is_none_or(|report| report.version < version).then_some(version))
    }
}
