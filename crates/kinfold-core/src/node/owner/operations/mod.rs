//! A device's operations, from the queue to done or refused (R9, R12).

mod changes;
mod dropping;
mod objections;
mod overtaken;
mod recovery;
mod removal;
mod stalled;
mod stuck_base;
mod unwanted;

use crate::journal::Journal;
use crate::limits::OPERATIONS_MAX;
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::node::{Env, Owner};
use crate::roster::{Circle, Seat};
use crate::rows::{RowKey, Table};
use crate::{Event, OperationId, OperationState, PeerKey, Result};

pub(in crate::node) const NO_ROOM: &str = "the identity's commits have used their room: a guardian change, even to the \
                       same guardians, allows a few more operations";

impl Owner<'_> {
    pub(in crate::node) fn queue(&mut self, intent: Intent) -> OperationId {
        let journal = match &intent {
            Intent::Recover { request, .. } => Some(request.journal()),
            _ => self.env.own_journal(),
        };
        let chain =
            journal.and_then(|id| self.env.vault.records().get(&id)).map_or(0, |it| it.chain);
        let (nonce, own) = (self.env.rng.u64(), self.env.vault.own_mut());
        own.operations = own.operations.wrapping_add(1);
        let id = OperationId(own.operations);
        own.open.push(OpenOperation {
            id,
            nonce,
            intent,
            state: OperationState::Queued,
            proposed: None,
            chain,
        });
        id
    }

    pub(super) fn advance_operations(
        &mut self,
        journal: &mut Journal,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        self.env.dates_since(journal)?;
        may_sign.map_or(Ok(()), |_| self.repeat_unwanted(journal))?;
        self.note_own_additions(journal)?;
        may_sign.map_or(Ok(()), |_| self.remove_unwanted(journal))?;
        self.put_urgent_first();
        while let Some(operation) = self.env.vault.own().open.first().cloned() {
            // Any other operation ends the epoch by itself.
            if may_sign.is_some()
                && matches!(operation.intent, Intent::Deal(_) | Intent::Compact | Intent::Delete)
            {
                self.end_cancelled_change(journal)?;
            }
            match &operation.intent {
                Intent::Recover { request, .. } => {
                    self.advance_recovery(journal, &operation, request)?
                }
                _ => {
                    self.advance_change(journal, &operation, self.env.device(journal), may_sign)?
                }
            }
            if self.env.vault.own().open.first().is_some_and(|first| first.id == operation.id) {
                return Ok(());
            }
        }
        if may_sign.is_some() {
            self.bar_unwanted(journal)?;
            self.end_cancelled_change(journal)?;
        }
        Ok(())
    }

    /// Moves the removals of other devices to the front of the queue, since those may be stolen,
    /// and cancels behind them.
    fn put_urgent_first(&mut self) {
        let open = &self.env.vault.own().open;
        let urgent = open.iter().filter(|it| self.env.removed_by(it).is_some());
        let urgent = Vec::from_iter(urgent.map(|it| it.id));
        let can_wait = |it: &OpenOperation| {
            (!urgent.contains(&it.id), !matches!(it.intent, Intent::CancelCompactions))
        };
        if !open.is_sorted_by_key(can_wait) {
            self.env.vault.own_mut().open.sort_by_key(can_wait);
        }
    }
}

impl Env {
    /// The other phone that `operation` removes.
    fn removed_by(&self, operation: &OpenOperation) -> Option<PeerKey> {
        match operation.intent {
            Intent::RemoveDevice(phone) if phone.0 != self.vault.phone().public() => Some(phone),
            _ => None,
        }
    }

    /// Notes the time from which the guardians can count a wait for operation `id`.
    pub(in crate::node) fn note_proposed(&mut self, id: OperationId) -> Result<()> {
        self.rows.put(&RowKey::new(0, Table::Proposed), &(id, self.now.wall_s))
    }

    /// That time by the wall clock, if this data folder has it.
    pub(in crate::node) fn proposed_s(&mut self, id: OperationId) -> Result<Option<u64>> {
        let noted = self.rows.get::<(OperationId, u64)>(&RowKey::new(0, Table::Proposed))?;
        Ok(noted.filter(|(of, _)| *of == id).map(|(_, wall_s)| wall_s))
    }

    pub(in crate::node) fn refuse_all(&mut self, why: &str) {
        while let Some(operation) = self.vault.own().open.first() {
            self.set_state(operation.id, OperationState::Refused(why.into()));
        }
    }

    pub(in crate::node) fn set_state(&mut self, id: OperationId, state: OperationState) {
        let open = &self.vault.own().open;
        let Some(index) = open.iter().position(|open| open.id == id && open.state != state) else {
            return;
        };
        let own = self.vault.own_mut();
        own.open[index].state = state.clone();
        if let OperationState::Done(_) | OperationState::Refused(_) = state {
            own.open.remove(index);
            own.finished.drain(..own.finished.len().saturating_sub(OPERATIONS_MAX - 1));
            own.finished.push((id, state.clone()));
        }
        self.emit(Event::Operation(id, state));
    }
}

impl Intent {
    /// The seats that it would give or keep, but for those of other devices.
    pub(in crate::node) fn seats(&self) -> impl Iterator<Item = &Seat> + Clone {
        let (device, circle) = match self {
            Self::SeatDevice(seat, _) => (Some(seat), None),
            Self::Deal(circle) => (None, Some(circle)),
            _ => (None, None),
        };
        device.into_iter().chain(circle.into_iter().flat_map(Circle::seats))
    }
}

/// Says why `intent` would not give a valid roster now.
pub(in crate::node) fn check(journal: &Journal, intent: &Intent) -> Result<(), String> {
    let (epoch, devices) =
        (&journal.epoch, journal.epoch.devices.iter().map(|device| &device.seat));
    let without = |phone| devices.clone().filter(move |seat| seat.phone() != phone);
    match intent {
        Intent::Deal(circle) => circle.check(devices),
        Intent::SeatDevice(seat, _) => epoch.circle.check(without(seat.phone()).chain([seat])),
        Intent::RemoveDevice(phone) => epoch.circle.check(without(*phone)),
        Intent::Delete if journal.deletion().is_some() => {
            Err("a deletion is waiting already".into())
        }
        Intent::Rotate
        | Intent::Delete
        | Intent::Compact
        | Intent::CancelCompactions
        | Intent::Recover { .. }
        | Intent::Withdraw(_) => Ok(()),
    }
}
