//! What speaks against the waits of a journal (R17, R18). Guardians hold back for it, and devices cancel.
//!
//! An *objection* is the owner's word, and stands against every wait. A *doubt* is a device's own, and
//! stands against one compaction and those after it. Both count only while their seat lasts, so
//! the chain has to speak for a seat that ends.

use super::Waiting;
use crate::journal::Journal;
use crate::limits::GENERATION_BRANCHES_MAX;
use crate::proposal::{Change, Motion};
use crate::roster::Device;
use crate::rows::Rows;
use crate::statement::{Body, Kind, Section};
use crate::{Hash, Result, SeatKey};

#[derive(Default)]
pub(crate) struct Opposition {
    /// Whether a device objects to any wait.
    pub objects: bool,
    /// The epoch of the first compaction that a device doubts.
    doubted_from: Option<u64>,
    /// The last epoch that began with one device taking the seat of another.
    unseated_in: u64,
    /// The last epoch that began with a new key of a device that has not said since what it objects to.
    unheard_since: u64,
}

impl Opposition {
    /// Whether `waiting` must not end now.
    pub fn holds_back(&self, waiting: &Waiting) -> bool {
        self.objects
            || self.has_unseated(waiting)
            || waiting.epoch < self.unheard_since
            || (!waiting.deletes && self.doubted_from.is_some_and(|from| from <= waiting.epoch))
    }

    /// Whether a device lost its seat during `waiting`, by another's proposal that was no removal.
    pub fn has_unseated(&self, waiting: &Waiting) -> bool {
        waiting.epoch < self.unseated_in
    }
}

impl Journal {
    pub fn opposition(&self, rows: &mut Rows) -> Result<Opposition> {
        let (mut found, waiting) = (Opposition::default(), &self.root.compactions.waiting);
        let Some(first) = waiting.iter().map(|it| it.epoch).min() else { return Ok(found) };
        let (mut speakers, mut named) = (Vec::new(), Vec::new());
        for said in self.statements(rows, Section::STANDING, Kind::Objections)? {
            if let Body::Objections(to) = said.body
                && self.epoch.device(said.author).is_some()
            {
                speakers.push(said.author);
                named.extend(to);
            }
        }
        if !named.is_empty() {
            found.objects = self.names_of_waits(rows)?.iter().any(|name| named.contains(name));
            let doubted = waiting.iter().filter(|it| named.contains(&it.doubt()));
            found.doubted_from = doubted.map(|it| it.epoch).min();
        }
        let mut number = self.epoch.removal;
        while number > first.max(found.unseated_in) {
            let before = self.epoch_at(rows, number - 1)?;
            if let Motion::Change { proposer, change: Change::SeatDevice(seat, _), .. } =
                self.winner(rows, number - 1)?.motion
            {
                if before.device(proposer).is_none_or(|it| it.seat.phone() != seat.phone()) {
                    found.unseated_in = number;
                } else if self.epoch.device(seat.key).is_some() && !speakers.contains(&seat.key) {
                    found.unheard_since = found.unheard_since.max(number);
                }
            }
            number = before.removal;
        }
        Ok(found)
    }

    /// The device that had the seat `key` in this generation, and has left. A thief can make seats
    /// without end, so only the first count, which are as many as can ever start a log.
    pub fn former_device(&self, rows: &mut Rows, key: SeatKey) -> Result<Option<Device>> {
        let first = self.epoch_at(rows, self.epoch.generation)?;
        let later = (first.devices_seated..self.epoch.devices_seated).take(GENERATION_BRANCHES_MAX);
        for number in first.devices.iter().map(|device| device.number).chain(later) {
            if let Some(tenure) = self.tenure(rows, number)?
                && tenure.key == key
                && tenure.left.is_some()
            {
                return Ok(self.epoch_at(rows, tenure.joined)?.device(key).cloned());
            }
        }
        Ok(None)
    }

    /// What an objection to a wait may name: the wait, or the question that began it.
    pub fn names_of_waits(&self, rows: &mut Rows) -> Result<Vec<Hash>> {
        let mut names = Vec::new();
        for waiting in &self.root.compactions.waiting {
            names.push(waiting.id());
            if !waiting.unasked {
                names.extend(self.winner(rows, waiting.epoch.saturating_sub(1))?.question());
            }
        }
        Ok(names)
    }
}
