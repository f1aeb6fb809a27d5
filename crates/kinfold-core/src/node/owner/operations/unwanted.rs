//! Making a removal that found no such device hold against another device's addition of that phone.
//!
//! An addition that has lost its epoch, or has yet to leave its device, is in no poll. So the remover
//! names the phone in a letter. The adder then refuses the addition, and whoever finds that it has won
//! all the same removes the phone.

use serde::{Deserialize, Serialize};

use crate::journal::{Journal, Poll};
use crate::limits::{DEVICE_PROPOSALS_MAX, DEVICES_MAX, OPERATIONS_MAX};
use crate::node::Owner;
use crate::node::home::record::{Intent, OpenOperation};
use crate::proposal::{Change, Motion};
use crate::roster::{Device, Epoch};
use crate::rows::{RowKey, Table};
use crate::statement::{Letter, Topic};
use crate::{OperationId, PeerKey, Result, Role, SeatKey};

/// A device's own, and those of a full poll.
const ADDITIONS_MAX: usize = OPERATIONS_MAX + DEVICES_MAX * DEVICE_PROPOSALS_MAX;

/// These bits are set in an addition's nonce if no letter stood against it when it was asked for. The vault's
/// layout has no field for that, and a row could be lost or put back.
const UNOPPOSED: u64 = 0xff_ffff;

/// The last phones that its author could not remove, each with the length of the chain at that time.
#[derive(Default, Serialize, Deserialize)]
struct Unwanted(Vec<(PeerKey, u64)>);

impl Letter for Unwanted {
    const TOPIC: Topic = Topic(11);
    const AUTHORS: &[Role] = &[Role::Device];
}

/// An addition of this device's, or one that its removal has waited for.
#[derive(Serialize, Deserialize)]
struct Addition {
    nonce: u64,
    phone: PeerKey,
    adder: PeerKey,
    /// A removal that was refused with a longer chain than this was unknown when it was asked for.
    heard_chain: u64,
    /// The removal that this device has queued for it.
    undoing: Option<OperationId>,
}

impl Owner<'_> {
    pub(super) fn say_unwanted(
        &mut self,
        journal: &mut Journal,
        author: SeatKey,
        phone: PeerKey,
    ) -> Result<()> {
        let mut phones = self.unwanted_by(journal, author)?;
        phones.retain(|it| it.0 != phone);
        phones.insert(0, (phone, journal.root.chain));
        phones.truncate(OPERATIONS_MAX);
        self.home.rows.put(&journal.key(Table::Unwanted), &phones)?;
        self.home.say(journal, author, 0, Unwanted(phones).body()).map(drop)
    }

    /// A letter goes with its seat, so a new key says it again. A row that was lost comes back from the letter.
    pub(super) fn repeat_unwanted(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(device) = self.home.device(journal) else { return Ok(()) };
        let (row, said) =
            (journal.key(Table::Unwanted), self.unwanted_by(journal, device.seat.key)?);
        match self.home.rows.get::<Unwanted>(&row)?.unwrap_or_default().0 {
            kept if kept == said => Ok(()),
            kept if said.is_empty() => {
                self.home.say(journal, device.seat.key, 0, Unwanted(kept).body()).map(drop)
            }
            _ => self.home.rows.put(&row, &said),
        }
    }

    /// Marks the operation that has just been queued, if it is an addition and [`UNOPPOSED`].
    pub(in crate::node) fn mark_if_unopposed(&mut self, journal: &Journal) -> Result<()> {
        let Some(last) = self.home.keeper.own().open.last() else { return Ok(()) };
        let heard_chain = last.first_epoch();
        if let Some(addition) = self.own_addition(last)
            && !self.is_unwanted(journal, &Addition { heard_chain, ..addition })?
            && let Some(last) = self.home.keeper.own_mut().open.last_mut()
        {
            last.nonce |= UNOPPOSED;
        }
        Ok(())
    }

    /// Notes this device's open additions, since a letter may come only when they are done.
    pub(super) fn note_own_additions(&mut self, journal: &Journal) -> Result<()> {
        let open = self.home.keeper.own().open.iter();
        let additions = Vec::from_iter(open.filter_map(|it| self.own_addition(it)));
        additions.into_iter().try_for_each(|it| self.note_addition(journal, it))
    }

    fn own_addition(&self, operation: &OpenOperation) -> Option<Addition> {
        let Intent::SeatDevice(seat, _) = &operation.intent else { return None };
        let (nonce, phone) = (operation.nonce, seat.phone());
        let adder = PeerKey(self.home.keeper.phone().public());
        let heard_chain =
            if nonce & UNOPPOSED == UNOPPOSED { operation.first_epoch() } else { operation.chain };
        (phone != adder).then_some(Addition { nonce, phone, adder, heard_chain, undoing: None })
    }

    /// Notes the additions of `phone` in `poll`. A device of 0.8.0 proposes its own again, whatever a letter says.
    pub(super) fn note_awaited_additions(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        phone: PeerKey,
    ) -> Result<()> {
        for device in &journal.epoch.devices {
            for (nonce, made) in poll.made_by(device.seat.key) {
                if matches!(made.change(), Some(Change::SeatDevice(it, _)) if it.phone() == phone) {
                    let (adder, heard_chain) = (device.seat.phone(), journal.root.chain);
                    let addition = Addition { nonce, phone, adder, heard_chain, undoing: None };
                    self.note_addition(journal, addition)?;
                }
            }
        }
        Ok(())
    }

    /// Whether `operation` adds a phone against a removal that its caller could not have known of.
    pub(super) fn adds_unwanted(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
    ) -> Result<bool> {
        let addition = self.additions(journal)?.into_iter().find(|it| it.nonce == operation.nonce);
        addition.map_or(Ok(false), |it| self.is_unwanted(journal, &it))
    }

    /// Queues the removal of each device that such an addition has seated, unless one is under way.
    pub(super) fn remove_unwanted(&mut self, journal: &Journal) -> Result<()> {
        let mut additions = self.additions(journal)?;
        for index in 0..additions.len() {
            let (addition, own) = (&additions[index], self.home.keeper.own());
            let Some(device) = device_on(&journal.epoch, addition.phone) else { continue };
            // After a crash, the row may name an operation that the vault lacks.
            if addition.undoing.is_some_and(|id| id.0 <= own.operations)
                || own.open.iter().any(|it| self.removed_by(it) == Some(addition.phone))
                || !self.is_unwanted(journal, addition)?
                || self.added_by(journal, device)? != Some(addition.nonce)
            {
                continue;
            }
            let removal = Change::RemoveDevice(device.seat.key);
            let poll = journal.poll(&mut self.home.rows)?;
            if poll.proposals.values().all(|it| it.change() != Some(&removal)) {
                additions[index].undoing = Some(self.queue(Intent::RemoveDevice(addition.phone)));
                self.home.rows.put(&additions_row(journal), &additions)?;
            }
        }
        Ok(())
    }

    /// The nonce of the addition since which the phone of `device` has had a seat, under any key.
    fn added_by(&mut self, journal: &Journal, device: &Device) -> Result<Option<u64>> {
        let mut joined = device.joined;
        while let Some(number) = joined.checked_sub(1) {
            let before = journal.epoch_at(&mut self.home.rows, number)?;
            if let Some(earlier) = device_on(&before, device.seat.phone()) {
                joined = earlier.joined;
                continue;
            }
            let motion = journal.winner(&mut self.home.rows, number)?.motion;
            return Ok(if let Motion::Change { nonce, .. } = motion { Some(nonce) } else { None });
        }
        Ok(None)
    }

    fn is_unwanted(&mut self, journal: &Journal, addition: &Addition) -> Result<bool> {
        let is_it = |it: &(PeerKey, u64)| it.0 == addition.phone && it.1 > addition.heard_chain;
        for other in journal.epoch.devices.iter().filter(|it| it.seat.phone() != addition.adder) {
            if self.unwanted_by(journal, other.seat.key)?.iter().any(is_it) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn note_addition(&mut self, journal: &Journal, addition: Addition) -> Result<()> {
        let mut additions = self.additions(journal)?;
        if additions.iter().any(|it| it.nonce == addition.nonce) {
            return Ok(());
        }
        additions.insert(0, addition);
        additions.truncate(ADDITIONS_MAX);
        self.home.rows.put(&additions_row(journal), &additions)
    }

    fn additions(&mut self, journal: &Journal) -> Result<Vec<Addition>> {
        Ok(self.home.rows.get(&additions_row(journal))?.unwrap_or_default())
    }

    fn unwanted_by(&mut self, journal: &Journal, device: SeatKey) -> Result<Vec<(PeerKey, u64)>> {
        Ok(journal.letter::<Unwanted>(&mut self.home.rows, device, None)?.unwrap_or_default().0)
    }
}

fn additions_row(journal: &Journal) -> RowKey {
    journal.key(Table::Unwanted).bytes(b"additions")
}

fn device_on(epoch: &Epoch, phone: PeerKey) -> Option<&Device> {
    epoch.devices.iter().find(|it| it.seat.phone() == phone)
}
