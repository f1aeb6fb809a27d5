//! A guardian's receipts (R3).

use crate::journal::Journal;
use crate::node::Guardian;
use crate::node::home::heard::{Step, Want};
use crate::roster::Epoch;
use crate::statement::{Body, Kind, Slot};
use crate::sync::BEAT_MS;
use crate::{Lane, Result};

/// A long fetch is committed on each beat, and its receipts are given on every second one.
const RECEIPT_BEAT_MS: u64 = 2 * BEAT_MS;

impl Guardian<'_> {
    /// Returns whether a receipt waits for more facts. Each one costs two syncs here, and a check by
    /// every replica. All journals wait for the same beat, so that they share those syncs.
    fn put_off_receipt(&mut self, journal: &Journal, lane: Lane) -> bool {
        let step = if lane == Lane::Main { Step::MainReceipt } else { Step::BulkReceipt };
        let beat_ms = (self.home.now.monotonic_ms + 1).next_multiple_of(RECEIPT_BEAT_MS);
        self.heard.put_off(self.home, step, self.heard.expects(journal, lane), beat_ms)
    }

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
                || self.put_off_receipt(journal, lane)
            {
                continue;
            }
            if journal.has_unproven_gap(&mut self.home.rows)? {
                // What the last closings name includes the heads of each release.
                self.heard.want(self.home, Want::FetchClosed);
                return Ok(());
            }
            let heads: Vec<_> = tips().map(|(_, branch)| branch.tip).collect();
            let body = Body::Receipt { lane, heads: heads.clone() };
            let slot = || Slot::new(number, Kind::Receipt, seat, lane as u64);
            if decided.is_none()
                || journal.statement(&mut self.home.rows, slot())?.is_none_or(|s| s.body != body)
            {
                self.home.say(journal, seat, number, body)?;
                self.home.keeper.note_held(journal.id, &heads)?;
            }
        }
        Ok(())
    }
}
