//! Noticing that an operation was decided on a roster that another device has changed since.
//!
//! Calls work offline, so the roster that a caller saw may be months old. Most operations mean the
//! same on any roster. But a guardian change names all the holders, and so would undo another, and
//! an addition would undo a removal. A deletion or compaction would undo the owner's cancel.

use crate::Result;
use crate::journal::Journal;
use crate::node::Node;
use crate::node::record::{Intent, OpenOperation};
use crate::proposal::{Change, Motion, Proposal};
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
            Intent::Delete | Intent::Compact => return self.cancel_since(journal, operation.chain),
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

    /// A cancel of the owner's that has won since the chain had this length. A device's own have no nonce.
    fn cancel_since(&mut self, journal: &Journal, chain: u64) -> Result<Option<Proposal>> {
        for number in chain.saturating_sub(1)..journal.epoch.number {
            let winner = journal.winner(&mut self.rows, number)?;
            if let Motion::Change { nonce: 1.., change: Change::CancelCompactions, .. } =
                winner.motion
            {
                return Ok(Some(winner));
            }
        }
        Ok(None)
    }

    /// Notes that this phone's own cancel has ended `epoch`. What is queued behind it was asked for later.
    pub(super) fn note_own_cancel(&mut self, epoch: u64) {
        for open in &mut self.keeper.own_mut().open {
            if matches!(open.intent, Intent::Delete | Intent::Compact) {
                open.chain = open.chain.max(epoch + 2);
            }
        }
    }
}
