//! Deleting an identity (R18).
//!
//! It takes two commits, as a compaction does. The first needs the guardians' yeses, and starts a
//! wait. The second is the *end*: it leaves the roster without a device, and nothing can follow it.
//! A replica that applies it keeps only the commits, which prove the end to any phone that was away.

use super::{Cut, Journal, News, Root, Waiting};
use crate::Result;
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::Epoch;
use crate::rows::{RowKey, Rows, Table};

/// What the commits need, in the order of the rows.
const KEPT: [Table; 5] =
    [Table::Epoch, Table::Beginning, Table::Tenure, Table::Seated, Table::Departed];

impl Epoch {
    /// The proposal that would end the journal in this epoch.
    pub(crate) fn end(&self) -> Option<Proposal> {
        let proposer = self.devices.first()?.seat.key;
        let motion = Motion::Change { proposer, nonce: 0, change: Change::End };
        Some(Proposal { prior: self.state, motion })
    }
}

impl Journal {
    /// The deletion that waits for its end, if there is one.
    pub fn deletion(&self) -> Option<&Waiting> {
        self.root.compactions.waiting.iter().find(|waiting| waiting.deletes)
    }

    /// The proposal that ends the journal, while a deletion waits. Every replica derives it, so no
    /// device has to outlast the wait.
    pub(super) fn end(&self) -> Option<Proposal> {
        self.deletion().and_then(|_| self.epoch.end())
    }

    /// Drops all but the commits.
    pub(super) fn erase(&mut self, rows: &mut Rows) -> Result<()> {
        let Root { number, chain, .. } = self.root;
        let mut from = RowKey::journal(number);
        for table in KEPT {
            rows.delete_range(&from, &self.key(table))?;
            from = self.key(table).end();
        }
        rows.delete_range(&from, &RowKey::journal(number + 1))?;
        self.tails().try_for_each(|tail| rows.drop_journal(tail))?;
        rows.take_growth(number);
        rows.has_dropped = true;

        let covers = vec![Cut::default(); self.epoch.circle.guardians.len()];
        self.root = Root { number, chain, covers, leavers_free: true, ..Root::default() };
        self.retired = Default::default();
        self.news.retain(|news| matches!(news, News::Epoch { .. }));
        self.recount(rows)
    }
}
