//! What speaks against the waits of a journal (R17, R18).
//!
//! An *objection* stands against every wait. Guardians hold back for that of a current device, and
//! other devices carry out its cancel. No wait ends because one was lost: see [`super::consents`].

use crate::journal::Journal;
use crate::proposal::{Change, Motion, Proposal};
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
    /// Whether a current device objects to any wait.
    pub objects: bool,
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
    pub fn is_cancel(name: &Hash) -> bool {
        Cancel::read(name).is_some()
    }

    /// What a device names among its objections while its cancel with `nonce`, made in `epoch`, is open.
    pub fn name_of_cancel(epoch: u64, nonce: u64) -> Hash {
        let mut name = [0; 32];
        name.copy_from_slice(
            &[&Cancel::TAG[..], &epoch.to_be_bytes(), &nonce.to_be_bytes()].concat(),
        );
        Hash(name)
    }
}

impl Journal {
    pub fn opposition(&self, rows: &mut Rows) -> Result<Opposition> {
        let (mut found, said) = (Opposition::default(), self.objections(rows)?);
        let mut speakers = Vec::new();
        for device in self.epoch.devices.iter().filter(|_| !said.is_empty()) {
            speakers.extend(self.speaker(rows, device)?);
        }
        for (_, to) in said.iter().filter(|(author, _)| speakers.contains(author)) {
            found.cancel = self.standing_cancel(rows, to)?.or(found.cancel);
            found.objects |= self.opposes_waits(rows, to)?;
        }
        Ok(found)
    }

    /// Whether a device, seated or removed, cancels or objects to a wait, or a removal is proposed that
    /// would stop one.
    pub fn is_opposed(&self, rows: &mut Rows) -> Result<bool> {
        let removes = |it: &Proposal| matches!(it.change(), Some(Change::RemoveDevice(_)));
        let Some(first) = self.first_wait() else { return Ok(self.opposition(rows)?.objects) };
        Ok(self.opposition(rows)?.objects
            || self.removal_of_objector(rows, first)?.is_some()
            || self.poll(rows)?.proposals.values().any(removes))
    }

    /// The last epoch after `since` that began with the removal of a device, or with a recovery, while
    /// that device cancels or objects to a wait.
    pub fn removal_of_objector(&self, rows: &mut Rows, since: u64) -> Result<Option<u64>> {
        let mut last = None;
        if since >= self.epoch.removal {
            return Ok(last);
        }
        for (author, to) in self.objections(rows)? {
            if let Some(device) = self.former_device(rows, author, &to)?
                && let Some(removal) =
                    self.removal_of(rows, device.number)?.filter(|it| *it > since)
                && self.opposes_waits(rows, &to)?
            {
                last = last.max(Some(removal));
            }
        }
        Ok(last)
    }

    /// Each current or former device that has objections, with those.
    pub fn objections(&self, rows: &mut Rows) -> Result<Vec<(SeatKey, Vec<Hash>)>> {
        let said = self.statements(rows, Section::STANDING, Kind::Objections)?.into_iter();
        let named = said.filter_map(|it| match it.body {
            Body::Objections(to) if !to.is_empty() => Some((it.author, to)),
            _ => None,
        });
        Ok(named.collect())
    }

    /// Whether a device's `objections` have a cancel that still stands, or name a wait.
    pub fn opposes_waits(&self, rows: &mut Rows, objections: &[Hash]) -> Result<bool> {
        Ok(!objections.is_empty()
            && (self.standing_cancel(rows, objections)?.is_some()
                || self.names_of_waits(rows)?.iter().any(|name| objections.contains(name))))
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
