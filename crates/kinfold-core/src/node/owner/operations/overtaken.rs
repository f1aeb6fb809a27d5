//! Noticing that an operation was decided on a roster that another device has changed since.
//!
//! Calls work offline, so the roster that a caller saw may be months old. Most operations mean the
//! same on any roster. But a guardian change names all the holders, and so would undo another, and
//! an addition would undo a removal or a bar. A deletion or compaction would undo the owner's cancel, also
//! one that a removal has overtaken.

use std::ops::Range;

use crate::Result;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::env::record::{Intent, OpenOperation};
use crate::proposal::{Change, Motion, Proposal};

impl OpenOperation {
    /// The last epoch that its phone knew of when it was queued.
    pub(in crate::node) fn first_epoch(&self) -> u64 {
        self.chain.saturating_sub(1)
    }
}

impl Owner<'_> {
    /// The commit that `operation` would undo, if its caller could not have known of it.
    pub(super) fn overtaken_by(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
    ) -> Result<Option<Proposal>> {
        let added = match &operation.intent {
            Intent::Deal(_) => None,
            Intent::SeatDevice(seat, _) => Some(seat.phone()),
            Intent::Delete | Intent::Compact => {
                let cancel = self.cancel_since(journal, operation.first_epoch())?;
                let removal =
                    journal.removal_of_objector(&mut self.env.rows, operation.first_epoch())?;
                let cancel = cancel.or(removal.map(|began| began - 1));
                return cancel.map(|number| journal.winner(&mut self.env.rows, number)).transpose();
            }
            _ => return Ok(None),
        };
        for number in (operation.first_epoch()..journal.epoch.number).rev() {
            let winner = journal.winner(&mut self.env.rows, number)?;
            let before = journal.epoch_at(&mut self.env.rows, number)?;
            let is_undone = match (added, winner.change()) {
                (None, change) => matches!(change, Some(Change::Deal { .. })),
                (Some(phone), _) => {
                    let after = journal.epoch_at(&mut self.env.rows, number + 1)?;
                    winner.bars(phone)
                        || (before.device_on(phone).is_some() && after.device_on(phone).is_none())
                }
            };
            // Its caller queued that one too, and knew of it.
            let is_own = matches!(winner.motion, Motion::Change { proposer, .. } if before
                .device(proposer)
                .is_some_and(|device| device.seat.phone().0 == self.env.vault.phone().public()));
            if is_undone && !is_own {
                return Ok(Some(winner));
            }
        }
        Ok(None)
    }

    /// The first epoch from `first` on that ended with a cancel of the owner's. A device's own have no nonce.
    fn cancel_since(&mut self, journal: &Journal, first: u64) -> Result<Option<u64>> {
        for number in first..journal.epoch.number {
            if let Motion::Change { nonce: 1.., change: Change::CancelCompactions, .. } =
                journal.winner(&mut self.env.rows, number)?.motion
            {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// The first release that ended one of `epochs`.
    pub(super) fn release_in(
        &mut self,
        journal: &Journal,
        epochs: Range<u64>,
    ) -> Result<Option<Proposal>> {
        for number in epochs {
            let winner = journal.winner(&mut self.env.rows, number)?;
            if winner.change().is_some_and(|change| !change.released().is_empty()) {
                return Ok(Some(winner));
            }
        }
        Ok(None)
    }

    /// Notes that this phone's own cancel has ended `epoch`. What is queued behind it was asked for later,
    /// but stays overtaken by any other cancel that won first.
    pub(super) fn note_own_cancel(&mut self, journal: &Journal, epoch: u64) -> Result<()> {
        for (index, open) in self.env.vault.own().open.clone().iter().enumerate() {
            if matches!(open.intent, Intent::Delete | Intent::Compact)
                && self.cancel_since(journal, open.first_epoch())? == Some(epoch)
            {
                self.env.vault.own_mut().open[index].chain = epoch + 2;
            }
        }
        Ok(())
    }
}
