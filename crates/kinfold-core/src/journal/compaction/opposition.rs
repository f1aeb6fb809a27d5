//! What speaks against the waits of a journal (R17, R18). Guardians hold back for it, and devices cancel.
//!
//! An *objection* is the owner's word, and stands against every wait. A *doubt* is a device's own, and
//! stands against one compaction and those after it. Both count while their seat lasts, and until a
//! new key of the same device has spoken. The chain has to speak for a seat that another device ends.
//! A removed device may be a thief's, so its objection stands only against the waits from before its removal.
//! A word that is no longer kept is never taken for consent.

use super::Waiting;
use super::former::renewer;
use crate::journal::Journal;
use crate::proposal::{Change, Motion, Proposal};
use crate::rows::Rows;
use crate::statement::{Body, Kind, Section};
use crate::{Hash, Result};

/// The owner's cancel, as its device names it among its objections. That device may lack any number of
/// commits, so this stands against every wait until a cancellation with `nonce` wins after `epoch`.
struct Cancel {
    epoch: u64,
    nonce: u64,
}

#[derive(Default)]
pub(crate) struct Opposition {
    /// The nonce of a cancel that still stands.
    pub cancel: Option<u64>,
    /// Whether a device objects to any wait.
    pub objects: bool,
    /// The epoch of the first compaction that a device doubts.
    doubted_from: Option<u64>,
    /// The last epoch that began with one device taking the seat of another, or with the removal of
    /// a device that objects.
    unseated_in: u64,
    /// A device's new key is silent, and an old key's word on the waits before this epoch may be lost.
    unheard_since: u64,
}

impl Cancel {
    const TAG: [u8; 16] = *b"kinfold 1 cancel";

    fn read(name: &Hash) -> Option<Self> {
        let ([epoch, nonce], []) = name.0.strip_prefix(&Self::TAG)?.as_chunks() else {
            return None;
        };
        Some(Self { epoch: u64::from_be_bytes(*epoch), nonce: u64::from_be_bytes(*nonce) })
    }
}

impl Opposition {
    /// What a device names among its objections while its cancel with `nonce`, made in `epoch`, is open.
    pub fn name_of_cancel(epoch: u64, nonce: u64) -> Hash {
        let mut name = [0; 32];
        name.copy_from_slice(
            &[&Cancel::TAG[..], &epoch.to_be_bytes(), &nonce.to_be_bytes()].concat(),
        );
        Hash(name)
    }

    /// Whether `waiting` must not end now.
    pub fn holds_back(&self, waiting: &Waiting) -> bool {
        self.objects
            || self.has_unseated(waiting)
            || waiting.epoch < self.unheard_since
            || (!waiting.deletes && self.doubted_from.is_some_and(|from| from <= waiting.epoch))
    }

    /// Whether a device that objects, or that may have wanted to, lost its seat during `waiting`.
    pub fn has_unseated(&self, waiting: &Waiting) -> bool {
        waiting.epoch < self.unseated_in
    }
}

impl Journal {
    pub fn opposition(&self, rows: &mut Rows) -> Result<Opposition> {
        let (mut found, waiting) = (Opposition::default(), &self.root.compactions.waiting);
        let said = self.statements(rows, Section::STANDING, Kind::Objections)?;
        let first = waiting.iter().map(|it| it.epoch).min().unwrap_or(u64::MAX);
        let mut number = self.epoch.removal;
        while number > first.max(found.unseated_in) {
            let before = self.epoch_at(rows, number - 1)?;
            let winner = self.winner(rows, number - 1)?;
            if matches!(winner.change(), Some(Change::SeatDevice(..)))
                && renewer(&before, &winner).is_none()
            {
                found.unseated_in = number;
            }
            number = before.removal;
        }
        if said.is_empty() && waiting.is_empty() {
            return Ok(found);
        }
        found.unseated_in =
            found.unseated_in.max(self.removal_of_objector(rows, first)?.unwrap_or(0));
        let mut speakers = Vec::new();
        for mut device in self.epoch.devices.iter().cloned() {
            // It may not have heard of its new key, however long ago that won.
            while device.joined > 0 && said.iter().all(|it| it.author != device.seat.key) {
                let Some(former) = self.renewed(rows, &device)? else { break };
                let left = std::mem::replace(&mut device, former).joined;
                if !self.hears_former(rows, device.seat.key)? {
                    found.unheard_since = u64::MAX;
                    break;
                }
                // 0.6.0 kept its word for one generation only, but could name no later wait.
                if self.former_device(rows, device.seat.key)?.is_none() {
                    found.unheard_since = found.unheard_since.max(left);
                }
            }
            speakers.push(device.seat.key);
        }
        let mut named = Vec::new();
        for said in said.into_iter().filter(|said| speakers.contains(&said.author)) {
            if let Body::Objections(to) = said.body {
                found.cancel = self.standing_cancel(rows, &to)?.or(found.cancel);
                named.extend(to);
            }
        }
        if !named.is_empty() {
            found.objects = found.cancel.is_some()
                || self.names_of_waits(rows)?.iter().any(|name| named.contains(name));
            let doubted = waiting.iter().filter(|it| named.contains(&it.doubt()));
            found.doubted_from = doubted.map(|it| it.epoch).min();
        }
        Ok(found)
    }

    /// Whether a device, seated or removed, cancels or objects to a wait, or a removal is proposed that
    /// would stop one.
    pub fn is_opposed(&self, rows: &mut Rows) -> Result<bool> {
        let (found, waiting) = (self.opposition(rows)?, &self.root.compactions.waiting);
        let removes = |it: &Proposal| matches!(it.change(), Some(Change::RemoveDevice(_)));
        Ok(found.objects
            || waiting.iter().any(|it| found.has_unseated(it))
            || (!waiting.is_empty() && self.poll(rows)?.proposals.values().any(removes)))
    }

    /// The last epoch after `since` that began with the removal of a device, or with a recovery, while
    /// that device cancels or objects to a wait. One whose word is no longer kept counts as objecting.
    pub fn removal_of_objector(&self, rows: &mut Rows, since: u64) -> Result<Option<u64>> {
        if since >= self.epoch.removal {
            return Ok(None);
        }
        let mut last = self.leaving_of_unheard(rows)?.filter(|it| *it > since);
        for said in self.statements(rows, Section::STANDING, Kind::Objections)? {
            if let Body::Objections(to) = said.body
                && !to.is_empty()
                && let Some(number) = self.heard_number(rows, said.author)?
                && let Some(removal) = self.removal_of(rows, number)?.filter(|it| *it > since)
                && (self.standing_cancel(rows, &to)?.is_some()
                    || self.names_of_waits(rows)?.iter().any(|name| to.contains(name)))
            {
                last = last.max(Some(removal));
            }
        }
        Ok(last)
    }

    /// The last epoch that may have begun with the leaving of a device whose word is not kept, be it
    /// that of its last key or of an earlier one.
    fn leaving_of_unheard(&self, rows: &mut Rows) -> Result<Option<u64>> {
        let mut last = self.heard_since(rows)?;
        if last == 0 {
            return Ok(None);
        }
        for device in self.epoch_at(rows, last)?.devices {
            if self.renewed(rows, &device)?.is_some() {
                last = last.max(self.removal_of(rows, device.number)?.unwrap_or(0));
            }
        }
        Ok(Some(last))
    }

    /// The nonce of the cancel among a device's `objections`, unless it has been carried out.
    fn standing_cancel(&self, rows: &mut Rows, objections: &[Hash]) -> Result<Option<u64>> {
        // An honest device names one, and each may take the whole chain to be read.
        let Some(cancel) = objections.iter().find_map(Cancel::read) else { return Ok(None) };
        Ok(self.cancelled_in(rows, cancel.epoch, cancel.nonce)?.is_none().then_some(cancel.nonce))
    }

    /// The epoch, `first` or a later one, that ended with the cancel that has `nonce`. Any device
    /// may have proposed it.
    pub fn cancelled_in(&self, rows: &mut Rows, first: u64, nonce: u64) -> Result<Option<u64>> {
        for number in first..self.epoch.number {
            if let Motion::Change { nonce: its, change: Change::CancelCompactions, .. } =
                self.winner(rows, number)?.motion
                && its == nonce
            {
                return Ok(Some(number));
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
