//! A guardian's receipts (R3).

use crate::journal::Journal;
use crate::node::Guardian;
use crate::node::home::record::advance;
use crate::roster::Epoch;
use crate::statement::{Body, Kind, Slot};
use crate::{Lane, Result};

impl Guardian<'_> {
    /// Signs a receipt for each lane in which it holds more than it has said.
    ///
    /// Once it has closed the epoch, `decided` is the next one and the receipt is given there. It
    /// counts as soon as the commit exists, so a rotation delays no save.
    pub(super) fn give_receipts(
        &mut self,
        journal: &mut Journal,
        decided: Option<&Epoch>,
    ) -> Result<()> {
        let record = self.home.keeper.record(journal.id)?;
        let Some((index, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        let number = journal.epoch.number + u64::from(decided.is_some());
        if number < record.guardian.next_closing
            || decided.is_some_and(|next| next.circle.guardian(seat).is_none())
        {
            return Ok(());
        }
        for lane in [Lane::Main, Lane::Bulk] {
            let tips = || journal.live_branches().filter(|(_, branch)| branch.tip.log.lane == lane);
            if tips().all(|(tip, _)| journal.root.covers[index].has(tip))
                || self.net.delays_receipt(self.home, journal, lane)
            {
                continue;
            }
            if journal.has_unproven_gap(&mut self.home.rows)? {
                // What the last closings name includes the heads of each release.
                return self.net.fetch_closed(self.home, journal);
            }
            let heads: Vec<_> = tips().map(|(_, branch)| branch.tip).collect();
            let body = Body::Receipt { lane, heads: heads.clone() };
            let slot = Slot::new(number, Kind::Receipt, seat, lane as u64);
            if decided.is_none()
                || journal.statement(&mut self.home.rows, slot)?.is_none_or(|s| s.body != body)
            {
                self.home.say(journal, seat, number, body)?;
                advance(&mut self.home.keeper.record_mut(journal.id)?.guardian.held, &heads);
            }
        }
        Ok(())
    }
}
