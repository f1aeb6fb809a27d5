//! The guardians that nobody may count on any more, as far as this replica knows (R10).

use serde::{Deserialize, Serialize};

use super::Journal;
use crate::rows::Rows;
use crate::statement::{Body, Kind, Letter, Slot, Topic};
use crate::{Head, Result, Role, SeatKey};

/// Its author still has its seat, though a copy of its vault has reported that as lost. No copy can sign it (R15).
#[derive(Serialize, Deserialize)]
struct Alive;

impl Letter for Alive {
    const TOPIC: Topic = Topic(10);
    const AUTHORS: &[Role] = &[Role::Device, Role::Guardian, Role::Friend];
}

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

    /// Whether any guardian says so.
    pub fn has_guardian_behind(&self, rows: &mut Rows) -> Result<bool> {
        for seat in self.epoch.circle.guardians.iter().filter(|it| !self.is_revoked(it.key)) {
            if self.needs_of(rows, seat.key)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the sound vault of `seat` says to a report that it is lost, if one stands.
    pub fn answer_to_report(&self, rows: &mut Rows, seat: SeatKey) -> Result<Option<Body>> {
        let stands = self.has_recent(Kind::SeatLost) && self.report_stands(rows, seat)?;
        Ok(stands.then(|| Alive.body()))
    }

    /// Whether the last word is that `seat` is lost. A vault from before the seat cannot read the proofs,
    /// so its first report has version 0, and only an answer outweighs that.
    pub fn report_stands(&self, rows: &mut Rows, seat: SeatKey) -> Result<bool> {
        let Some(report) = self.item(rows, Slot::of_lost_seat(seat))? else { return Ok(false) };
        Ok((report.version == 0 && self.item(rows, Alive::TOPIC.slot(seat, None))?.is_none())
            || self.unreported_version(rows, seat)?.is_none())
    }

    /// The version for a report that `seat` is lost, unless there is one since its last proof or answer. A
    /// report takes the version of that, so a vault that is lost after a copy's report says so anew.
    pub fn unreported_version(&self, rows: &mut Rows, seat: SeatKey) -> Result<Option<u64>> {
        let mut version =
            self.item(rows, Alive::TOPIC.slot(seat, None))?.map_or(0, |it| it.version);
        for device in &self.epoch.devices {
            let proof = self.item(rows, Slot::of_proof(seat, device.seat.key))?;
            version = version.max(proof.map_or(0, |proof| proof.version));
        }
        let report = self.item(rows, Slot::of_lost_seat(seat))?;
        Ok(report.is_none_or(|report| report.version < version).then_some(version))
    }
}
