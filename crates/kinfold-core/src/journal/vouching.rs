//! What a receipt or closing counts for, and why its author cannot take that back (R3).
//!
//! The settled facts only grow, and follow from what a replica holds. Both can be true only if
//! nothing replaces a statement that counts for more, whatever their versions say.

mod closing;
mod holds;
mod trails;

use super::{Cut, Journal, Place};
use crate::roster::Epoch;
use crate::rows::Rows;
use crate::statement::{Body, Statement};
use crate::{Head, Result};

impl Journal {
    /// Whether the fact at `place` is settled, or a current guardian has named it.
    pub(super) fn is_named(&self, place: Place) -> bool {
        self.root.settled.has(place) || self.root.covers.iter().any(|cover| cover.has(place))
    }

    /// The held facts that `statement` counts for. `epoch` is the one in which it was given.
    pub(super) fn vouched(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        statement: &Statement,
    ) -> Result<Cut> {
        Ok(self.find_held(rows, &counted_heads(epoch, statement))?.ancestors)
    }

    /// Whether the receipt that is held in the place of this one has a lower version, and counts for more.
    pub(crate) fn has_better_receipt(&self, rows: &mut Rows, receipt: &Statement) -> Result<bool> {
        let Body::Receipt { heads, .. } = &receipt.body else { return Ok(false) };
        let Some(held) = self.statement(rows, receipt.slot())? else { return Ok(false) };
        Ok(held.version < receipt.version
            && self.find_all(rows, heads)?.is_some()
            && self.vouches_for_all(rows, &self.epoch, &held, receipt)?
            && !self.vouches_for_all(rows, &self.epoch, receipt, &held)?)
    }

    /// Whether `statement` counts here for all that `other` does.
    pub(super) fn vouches_for_all(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        statement: &Statement,
        other: &Statement,
    ) -> Result<bool> {
        // A closing counts toward a take-over only while all that it names is held (R10).
        if let (Some(closing), Some(other)) = (statement.closing(), other.closing())
            && self.find_all(rows, &closing.heads)?.is_none()
            && self.find_all(rows, &other.heads)?.is_some()
        {
            return Ok(false);
        }
        let vouched = self.vouched(rows, epoch, statement)?;
        for head in counted_heads(epoch, other) {
            // Where a log has not forked, the position says enough and no row need be read.
            let mut branches = self.branches().filter(|(_, branch)| branch.tip.log == head.log);
            if !branches.all(|(tip, _)| vouched.get(tip.branch) >= head.seq)
                && self.find(rows, &head)?.is_some_and(|place| !vouched.has(place))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A receipt that was given before its epoch began may name a device that the epoch lacks. Its
/// successor will not, so that head must count for nothing.
fn counted_heads(epoch: &Epoch, statement: &Statement) -> Vec<Head> {
    match &statement.body {
        _ if statement.epoch != epoch.number => Vec::new(),
        Body::Receipt { heads, .. } => {
            heads.iter().filter(|head| epoch.has_device(head.log.seat)).copied().collect()
        }
        Body::Closing(closing) | Body::ClosingWithHandover(closing) => closing.heads.clone(),
        _ => Vec::new(),
    }
}
