//! How a phone takes and loses its seats in one journal.

use super::{DeviceRecord, GuardianRecord, Recall, Record};
use crate::roster::{Circle, Epoch};
use crate::{Role, SeatKey};

impl Record {
    /// This phone's seat in `epoch`.
    pub fn seat_in(&self, epoch: &Epoch) -> Option<(Role, SeatKey)> {
        self.seats.iter().find_map(|key| Some((epoch.seat(*key)?.0, *key)))
    }

    /// This phone's seat among the guardians of `circle`, with its index.
    pub fn guardian_in(&self, circle: &Circle) -> Option<(usize, SeatKey)> {
        self.seats.iter().find_map(|key| Some((circle.guardian(*key)?, *key)))
    }

    /// Whether its phone may have shown more than it knows.
    pub fn is_stale(&self) -> bool {
        self.recall != Recall::Whole
    }

    /// The keys that the vault keeps for it. A holder that has dropped the data needs no lost one.
    pub fn keys(&self) -> impl Iterator<Item = &SeatKey> {
        let lost = self.lost.iter().filter(|_| !self.retired || self.role == Role::Device);
        self.seats.iter().chain(&self.founding).chain(lost)
    }

    /// Gives up every seat: what they said may no longer all be remembered (R15).
    pub fn lose_seats(&mut self) {
        self.lost.extend(self.seats.drain(..).chain(self.founding.take()));
        (self.unseated, self.recall) = (None, Recall::Stale);
        self.guardian = GuardianRecord::default();
        self.device = DeviceRecord { needs_base: true, ..DeviceRecord::default() };
    }
}
