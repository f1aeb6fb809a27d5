//! Whether a device's key is on its way out, which a look-up must doubt.
//!
//! A proposal ends with its epoch, and its device may sleep for long before it makes it again. So each
//! device also says in a letter which keys its open operations will drop.

use serde::{Deserialize, Serialize};

use super::Journal;
use crate::roster::{Device, Epoch};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Kind, Letter, Slot, Topic};
use crate::{PeerKey, Result, Role};

/// A device's open operations that drop a key.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dropping(pub Vec<KeyDrop>);

impl Letter for Dropping {
    const TOPIC: Topic = Topic(7);
    const AUTHORS: &[Role] = &[Role::Device];
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyDrop {
    pub phone: PeerKey,
    /// The phone goes, under whatever key. Otherwise it gets a new key.
    pub removes: bool,
    /// The epoch in which that was asked for.
    pub since: u64,
}

impl Journal {
    /// Whether something that drops a device's key is open, and needs no further yes or wait.
    pub fn is_dropping_a_key(&self, rows: &mut Rows) -> Result<bool> {
        let (poll, epoch) = (self.poll(rows)?, &self.epoch);
        let eligible = poll.eligible(self);
        if poll.proposals.iter().any(|(id, proposal)| {
            (eligible.contains(id) || proposal.removed_phone(epoch).is_some())
                && epoch.follow(proposal).is_ok_and(|next| next.removal > epoch.number)
        }) {
            return Ok(true);
        }
        let mut drops = Vec::new();
        for device in &epoch.devices {
            drops.extend(self.dropping_by(rows, device)?.0);
        }
        for device in &epoch.devices {
            let phone = device.seat.phone();
            let last = |removes| {
                let named = drops.iter().filter(|it| (it.phone, it.removes) == (phone, removes));
                named.map(|it| it.since).max()
            };
            // In its first epoch, a new key counts only once it has its approvals.
            if last(false).is_some_and(|since| (device.joined..epoch.number).contains(&since)) {
                return Ok(true);
            }
            if let Some(since) = last(true)
                && !self.has_removed(rows, phone, since)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What `device` has last said. Its earlier seat speaks for it until it has woken in this one.
    pub fn dropping_by(&self, rows: &mut Rows, device: &Device) -> Result<Dropping> {
        let seat = device.seat.key;
        if let Some(said) = self.letter(rows, seat, None)? {
            return Ok(said);
        }
        if self.item(rows, Slot::new(0, Kind::Challenge, seat, 0))?.is_some() {
            return Ok(Dropping::default());
        }
        Ok(rows.get(&self.inherited_key(device))?.unwrap_or_default())
    }

    /// Call it as the `old` epoch ends, while its letters are there. A letter goes with its seat, but a
    /// phone that gets a new key goes on with its operations.
    pub(super) fn pass_on_dropping(&self, rows: &mut Rows, old: &Epoch) -> Result<()> {
        for before in old.devices.iter().filter(|it| !self.epoch.has_device(it.number)) {
            let said = self.statement(rows, Dropping::TOPIC.slot(before.seat.key, None))?;
            let said = match said.and_then(|said| Dropping::read(&said, old)) {
                Some(said) => said,
                None => self.dropping_by(rows, before)?,
            };
            rows.delete(&self.inherited_key(before))?;
            if let Some(device) = self.epoch.device_on(before.seat.phone())
                && said.0.iter().any(|it| it.phone != before.seat.phone())
                // A recovery ends all that the earlier seat had begun.
                && self.epoch.generation == old.generation
            {
                rows.put(&self.inherited_key(device), &said)?;
            }
        }
        Ok(())
    }

    fn inherited_key(&self, device: &Device) -> RowKey {
        self.key(Table::Dropping).number(device.number.into())
    }

    /// Whether a commit has removed or barred `phone` in epoch `since` or later.
    fn has_removed(&self, rows: &mut Rows, phone: PeerKey, since: u64) -> Result<bool> {
        for number in since..self.epoch.number {
            let (winner, epoch) = (self.winner(rows, number)?, self.epoch_at(rows, number)?);
            if winner.bars(phone) || winner.removed_phone(&epoch) == Some(phone) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
