//! Noticing that an operation was decided on a roster that another device has changed since.
//!
//! Calls work offline, so the roster that a caller saw may be months old. Most operations mean the
//! same on any roster. But a guardian change names all the holders, and so would undo another, and
//! an addition would undo a removal.

use crate::Result;
use crate::journal::Journal;
use crate::node::Node;
use crate::node::record::{Intent, OpenOperation};
use crate::proposal::{Motion, Proposal};
use crate::roster::Epoch;

impl Node {
    /// The commit that `operation` would undo, if its caller could not have known of it.
    pub(super) fn overtaken_by(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
    ) -> Result<Option<Proposal>> {
        let (last, added): (fn(&Epoch) -> u64, _) = match &operation.intent {
            Intent::Deal(_) => (|epoch| epoch.dealt, None),
            Intent::SeatDevice(seat, _) => (|epoch| epoch.removal, Some(seat.phone())),
            _ => return Ok(None),
        };
        let mut number = last(&journal.epoch);
        while number >= operation.chain.max(1) {
            let before = journal.epoch_at(&mut self.rows, number - 1)?;
            let after = journal.epoch_at(&mut self.rows, number)?;
            let winner = journal.winner(&mut self.rows, number - 1)?;
            // Its caller queued that one too, and knew of it.
            let is_own = matches!(winner.motion, Motion::Change { proposer, .. } if before
                .device(proposer)
                .is_some_and(|device| device.seat.phone().0 == self.keeper.phone().public()));
            let has =
                |epoch: &Epoch, phone| epoch.devices.iter().any(|it| it.seat.phone() == phone);
            if !is_own && added.is_none_or(|phone| has(&before, phone) && !has(&after, phone)) {
                return Ok(Some(winner));
            }
            number = last(&before);
        }
        Ok(None)
    }
}
