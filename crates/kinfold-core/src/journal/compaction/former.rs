//! The former devices whose objections replicas keep (R17).
//!
//! A thief can make seats without end, so not all are kept. The chain alone says which are, and so
//! every replica keeps the same ones, and knows where a device's word may be missing.

use crate::journal::Journal;
use crate::limits::{GENERATION_BRANCHES_MAX, HEARD_SEATS_MAX};
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Device, Epoch};
use crate::rows::{Rows, missing};
use crate::{Result, SeatKey};

impl Journal {
    /// Whether the objections of `key`, which is no device's now, are kept. A device may not have heard
    /// of its new key, so its last one can still speak, however many seats ago that was.
    pub fn hears_former(&self, rows: &mut Rows, key: SeatKey) -> Result<bool> {
        if self.heard_number(rows, key)?.is_some() {
            return Ok(true);
        }
        for device in &self.epoch.devices {
            if self.renewed(rows, device)?.is_some_and(|former| former.seat.key == key) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The objections of all who have been devices in this epoch or a later one are kept.
    pub fn heard_since(&self, rows: &mut Rows) -> Result<u64> {
        let first = self.epoch.devices_seated.saturating_sub(HEARD_SEATS_MAX);
        Ok(if first == 0 { 0 } else { self.tenure(rows, first)?.ok_or_else(missing)?.joined })
    }

    /// The number of the seat `key`, if it has left and is among the last ones or those of this generation.
    pub(super) fn heard_number(&self, rows: &mut Rows, key: SeatKey) -> Result<Option<u32>> {
        let since = self.heard_since(rows)?;
        let first = self.epoch_at(rows, since)?;
        let seated = first.devices.iter().map(|device| device.number);
        let numbers = seated.chain(first.devices_seated..self.epoch.devices_seated);
        if let Some((number, _)) = self.find_former(rows, numbers, key)? {
            return Ok(Some(number));
        }
        Ok(self.former_device(rows, key)?.map(|device| device.number))
    }

    /// The device that had the seat `key` in this generation or as it began, and has left. Only the
    /// first count, which are as many as can ever start a log, so a thief's seats push none out.
    pub fn former_device(&self, rows: &mut Rows, key: SeatKey) -> Result<Option<Device>> {
        let first = self.epoch_at(rows, self.epoch.generation)?;
        let later = (first.devices_seated..self.epoch.devices_seated).take(GENERATION_BRANCHES_MAX);
        let before = self.epoch_at(rows, first.number.saturating_sub(1))?;
        let earlier = before.devices.iter().chain(&first.devices).map(|device| device.number);
        let Some((_, joined)) = self.find_former(rows, earlier.chain(later), key)? else {
            return Ok(None);
        };
        Ok(self.epoch_at(rows, joined)?.device(key).cloned())
    }

    /// The seat that `device` had before, if it replaced its own key.
    pub(super) fn renewed(&self, rows: &mut Rows, device: &Device) -> Result<Option<Device>> {
        let Some(closed) = device.joined.checked_sub(1) else { return Ok(None) };
        Ok(renewer(&self.epoch_at(rows, closed)?, &self.winner(rows, closed)?).cloned())
    }

    /// The number and first epoch of the seat `key`, if it is among `numbers` and has left.
    fn find_former(
        &self,
        rows: &mut Rows,
        numbers: impl Iterator<Item = u32>,
        key: SeatKey,
    ) -> Result<Option<(u32, u64)>> {
        for number in numbers {
            if let Some(tenure) = self.tenure(rows, number)?
                && tenure.key == key
                && tenure.left.is_some()
            {
                return Ok(Some((number, tenure.joined)));
            }
        }
        Ok(None)
    }
}

/// The device of `epoch` that replaced its own key with `winner`, if one did.
pub(super) fn renewer<'a>(epoch: &'a Epoch, winner: &Proposal) -> Option<&'a Device> {
    let Motion::Change { proposer, change: Change::SeatDevice(seat, _), .. } = &winner.motion
    else {
        return None;
    };
    epoch.device(*proposer).filter(|device| device.seat.phone() == seat.phone())
}
