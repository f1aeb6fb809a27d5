//! What the chain and the devices' consents say for the end of each wait (R17, R18).

use super::Waiting;
use super::former::renewer;
use crate::Result;
use crate::consent::{Barred, Case, Consent, Signed, Witness};
use crate::journal::Journal;
use crate::limits::COMPACTIONS_MAX;
use crate::proposal::{Change, Proposal};
use crate::rows::Rows;

pub(crate) struct Consents {
    /// For each current device, whether it was seated when this generation began, and what it has signed.
    devices: Vec<(bool, Vec<Consent>)>,
    /// The last epoch that began with a device losing its seat, if that was during a wait.
    lost_device_in: u64,
}

impl Consents {
    pub fn case(&self, waiting: &Waiting) -> Case {
        let witness = |(is_established, signed): &(bool, Vec<Consent>)| {
            let found =
                signed.iter().find(|it| (it.epoch, it.deletes) == (waiting.epoch, waiting.deletes));
            let is_used = found.is_some_and(|it| it.is_used);
            Witness { consents: found.is_some(), is_used, is_established: *is_established }
        };
        Case {
            had_yeses: !waiting.unasked,
            has_lost_device: waiting.epoch < self.lost_device_in,
            devices: self.devices.iter().map(witness).collect(),
        }
    }
}

impl Journal {
    pub fn consents(&self, rows: &mut Rows) -> Result<Consents> {
        let mut devices = Vec::new();
        for device in &self.epoch.devices {
            let signed = self.letter::<Signed>(rows, device.seat.key, None)?.map(|it| it.0);
            devices.push((self.is_established(rows, device)?, signed.unwrap_or_default()));
        }
        Ok(Consents { devices, lost_device_in: self.lost_device_in(rows)? })
    }

    /// The waits that `change` would end, and whose data it would destroy.
    pub fn ended_by(&self, change: &Change) -> impl Iterator<Item = &Waiting> + Clone {
        self.root.compactions.waiting.iter().filter(move |it| match it.deletes {
            true => *change == Change::End,
            false => change.released().contains(&it.epoch),
        })
    }

    /// Whether `change` would end a wait that lacks consent, and so needs a second yes.
    pub fn lacks_consent(&self, rows: &mut Rows, change: &Change) -> Result<bool> {
        if self.ended_by(change).next().is_none() {
            return Ok(false);
        }
        let consents = self.consents(rows)?;
        Ok(self.ended_by(change).any(|it| !consents.case(it).has_consent()))
    }

    /// The waits whose end some guardian has said that it approves only with a yes.
    pub fn barred_waits(&self, rows: &mut Rows) -> Result<Vec<u64>> {
        let mut waits = Vec::new();
        for seat in &self.epoch.circle.guardians {
            let said = self.letter::<Barred>(rows, seat.key, None)?;
            waits.extend(said.into_iter().flat_map(|it| it.waits).take(COMPACTIONS_MAX + 1));
        }
        Ok(waits)
    }

    /// The waits that `proposal` would end, by the epochs that they began.
    pub fn waits_of(&self, proposal: &Proposal) -> Vec<u64> {
        proposal.change().into_iter().flat_map(|it| self.ended_by(it)).map(|it| it.epoch).collect()
    }

    /// The epoch that began the oldest wait.
    pub fn first_wait(&self) -> Option<u64> {
        self.root.compactions.waiting.iter().map(|it| it.epoch).min()
    }

    fn lost_device_in(&self, rows: &mut Rows) -> Result<u64> {
        let mut number = self.epoch.removal;
        while self.first_wait().is_some_and(|first| number > first) {
            let before = self.epoch_at(rows, number - 1)?;
            if renewer(&before, &self.winner(rows, number - 1)?).is_none() {
                return Ok(number);
            }
            number = before.removal;
        }
        Ok(0)
    }
}
