//! Which devices have come and gone (R17).
//!
//! A thief can make seats without end, so only the first of each generation are looked at. Those are as many as can ever
//! start a log, and so his seats push none of the owner's out.

use std::collections::BTreeSet;

use crate::journal::Journal;
use crate::limits::GENERATION_BRANCHES_MAX;
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Device, Epoch};
use crate::rows::{Rows, missing};
use crate::statement::{Body, Kind, Slot, Statement};
use crate::{Hash, Result, SeatKey};

impl Journal {
    /// The device that has left the seat `key`, if replicas keep these `objections` of its. They keep a
    /// recent device's, and those that oppose a wait for as long as it lasts.
    pub fn former_device(
        &self,
        rows: &mut Rows,
        key: SeatKey,
        objections: &[Hash],
    ) -> Result<Option<Device>> {
        let recent = self.recent_device(rows, key)?;
        if recent.is_some() || self.epoch.seat(key).is_some() || !self.was_seated(rows, key)? {
            return Ok(recent);
        }
        for seats in self.devices_since(rows, self.first_wait().unwrap_or(self.epoch.number))? {
            let mut seat = seats.last().cloned();
            while let Some(device) = seat {
                if device.seat.key == key {
                    let is_kept = self.is_among_first(rows, &device)?
                        && self.opposes_waits(rows, objections)?;
                    return Ok(is_kept.then_some(device));
                }
                seat = self.renewed(rows, &device)?;
            }
        }
        Ok(None)
    }

    /// The device that had the seat `key` in this generation or as it began, and has left, or
    /// whose last key but one it is.
    fn recent_device(&self, rows: &mut Rows, key: SeatKey) -> Result<Option<Device>> {
        for number in self.seats_since(rows, self.epoch.generation.saturating_sub(1))? {
            if let Some(tenure) = self.tenure(rows, number)?
                && tenure.key == key
                && tenure.left.is_some()
            {
                return Ok(self.epoch_at(rows, tenure.joined)?.device(key).cloned());
            }
        }
        for device in &self.epoch.devices {
            if let former @ Some(_) = self.renewed(rows, device)?.filter(|it| it.seat.key == key) {
                return Ok(former);
            }
        }
        Ok(None)
    }

    /// The key whose objections count for `device`. It may not have heard of its new key, so that is
    /// the newest one that has stated any.
    pub fn speaker(&self, rows: &mut Rows, device: &Device) -> Result<Option<SeatKey>> {
        let said = Vec::from_iter(
            self.root.recent.iter().map(|it| it.slot).filter(|it| it.kind == Kind::Objections),
        );
        let mut seat = Some(device.clone()).filter(|_| !said.is_empty());
        while let Some(device) = seat {
            if said.contains(&Slot::new(0, Kind::Objections, device.seat.key, 0)) {
                return Ok(Some(device.seat.key));
            }
            seat = self.renewed(rows, &device)?;
        }
        Ok(None)
    }

    /// Each device of epoch `first` or a later one, as the seats that it has had by replacing its key.
    pub fn devices_since(&self, rows: &mut Rows, first: u64) -> Result<Vec<Vec<Device>>> {
        let mut numbers = self.seats_since(rows, first)?;
        numbers.extend(self.epoch.devices.iter().map(|device| device.number));
        numbers.sort_unstable();
        numbers.dedup();
        let mut devices: Vec<Vec<Device>> = Vec::new();
        for number in numbers {
            let tenure = self.tenure(rows, number)?.ok_or_else(missing)?;
            let joined = self.epoch_at(rows, tenure.joined)?;
            let device = joined.device(tenure.key).ok_or_else(missing)?.clone();
            let former = self.renewed(rows, &device)?;
            match devices.iter_mut().find(|seats| seats.last() == former.as_ref()) {
                Some(seats) => seats.push(device),
                None => devices.push(vec![device]),
            }
        }
        Ok(devices)
    }

    /// Whether `device` was seated when this generation began, if only under an earlier key.
    pub fn is_established(&self, rows: &mut Rows, device: &Device) -> Result<bool> {
        let mut device = device.clone();
        while device.joined > self.epoch.generation {
            let Some(former) = self.renewed(rows, &device)? else { return Ok(false) };
            device = former;
        }
        Ok(true)
    }

    /// Leaves out the objections that no replica takes any more, or two could never hold the same.
    pub(in crate::journal) fn forget_unheard_devices(&mut self, rows: &mut Rows) -> Result<()> {
        let is_seated = |slot| {
            let mut keys = self.epoch.devices.iter().map(|device| device.seat.key);
            keys.any(|key| slot == Slot::new(0, Kind::Objections, key, 0))
        };
        let slots = self.root.recent.iter().map(|item| item.slot);
        let others = slots.filter(|slot| slot.kind == Kind::Objections && !is_seated(*slot));
        for slot in Vec::from_iter(others) {
            let said: Statement = rows.need(&self.slot_key(slot))?;
            if let Body::Objections(to) = &said.body
                && self.former_device(rows, said.author, to)?.is_none()
            {
                self.root.recent.retain(|item| item.slot != slot);
            }
        }
        Ok(())
    }

    /// The seat that `device` had before, if it replaced its own key.
    fn renewed(&self, rows: &mut Rows, device: &Device) -> Result<Option<Device>> {
        let Some(closed) = device.joined.checked_sub(1) else { return Ok(None) };
        Ok(renewer(&self.epoch_at(rows, closed)?, &self.winner(rows, closed)?).cloned())
    }

    /// The numbers of the devices of epoch `first`, and of the first that were seated after it and
    /// after the start of this generation or of any since `first`.
    fn seats_since(&self, rows: &mut Rows, first: u64) -> Result<Vec<u32>> {
        let (mut starts, mut numbers) = (vec![first, self.epoch.generation], Vec::new());
        while let Some(&last) = starts.last().filter(|last| **last > first) {
            starts.push(self.epoch_at(rows, last - 1)?.generation.max(first));
        }
        for start in BTreeSet::from_iter(starts) {
            let epoch = self.epoch_at(rows, start)?;
            numbers.extend(epoch.devices.iter().map(|device| device.number));
            let later = epoch.devices_seated..self.epoch.devices_seated;
            numbers.extend(later.take(GENERATION_BRANCHES_MAX));
        }
        Ok(numbers)
    }

    /// Whether `device` was among the first that were seated in its generation.
    fn is_among_first(&self, rows: &mut Rows, device: &Device) -> Result<bool> {
        let generation = self.epoch_at(rows, device.joined)?.generation;
        let before = self.epoch_at(rows, generation)?.devices_seated;
        Ok((device.number.saturating_sub(before) as usize) < GENERATION_BRANCHES_MAX)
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
