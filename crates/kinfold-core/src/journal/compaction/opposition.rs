//! What speaks against the waits of a journal (R17, R18). Guardians hold back for it, and devices cancel.
//!
//! An *objection* is the owner's word, and stands against every wait. A *doubt* is a device's own, and
//! stands against one compaction and those after it. Both count while their seat lasts, and until a
//! new key of the same device has spoken. The chain has to speak for a seat that another device ends.

use super::Waiting;
use crate::journal::Journal;
use crate::limits::GENERATION_BRANCHES_MAX;
use crate::proposal::{Change, Motion};
use crate::roster::Device;
use crate::rows::Rows;
use crate::statement::{Body, Kind, Section};
use crate::{Hash, Result, SeatKey};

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
    /// The last epoch that began with one device taking the seat of another.
    unseated_in: u64,
    /// The last epoch that began with a new key that is silent, where the old key's word is not kept.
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
    /// What a device in `epoch` names among its objections while its cancel with `nonce` is open.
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

    /// Whether a device lost its seat during `waiting`, by another's proposal that was no removal.
    pub fn has_unseated(&self, waiting: &Waiting) -> bool {
        waiting.epoch < self.unseated_in
    }
}

impl Journal {
    pub fn opposition(&self, rows: &mut Rows) -> Result<Opposition> {
        let (mut found, waiting) = (Opposition::default(), &self.root.compactions.waiting);
        let said = self.statements(rows, Section::STANDING, Kind::Objections)?;
        let mut speakers = Vec::from_iter(self.epoch.devices.iter().map(|device| device.seat.key));
        let first = waiting.iter().map(|it| it.epoch).min().unwrap_or(u64::MAX);
        let mut number = self.epoch.removal;
        while number > first.max(found.unseated_in) {
            let before = self.epoch_at(rows, number - 1)?;
            if let Motion::Change { proposer, change: Change::SeatDevice(seat, _), .. } =
                self.winner(rows, number - 1)?.motion
            {
                if before.device(proposer).is_none_or(|it| it.seat.phone() != seat.phone()) {
                    found.unseated_in = number;
                } else if speakers.contains(&seat.key)
                    && said.iter().all(|it| it.author != seat.key)
                {
                    match self.former_device(rows, proposer)? {
                        Some(_) => speakers.push(proposer),
                        None => found.unheard_since = found.unheard_since.max(number),
                    }
                }
            }
            number = before.removal;
        }
        let mut named = Vec::new();
        for said in said.into_iter().filter(|said| speakers.contains(&said.author)) {
            if let Body::Objections(to) = said.body {
                // An honest device names one, and each may take the whole chain to be read.
                if let Some(cancel) = to.iter().find_map(Cancel::read)
                    && !self.has_carried_out(rows, &cancel)?
                {
                    found.cancel = Some(cancel.nonce);
                }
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

    fn has_carried_out(&self, rows: &mut Rows, cancel: &Cancel) -> Result<bool> {
        for number in cancel.epoch..self.epoch.number {
            if let Motion::Change { nonce, change: Change::CancelCompactions, .. } =
                self.winner(rows, number)?.motion
                && nonce == cancel.nonce
            {
                return Ok(true);
            }
        }
        Ok(false)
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
