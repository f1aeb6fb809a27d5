//! A guardian's receipts (R3).

use std::collections::BTreeSet;

use crate::journal::Journal;
use crate::node::Guardian;
use crate::node::env::heard::{Step, Want};
use crate::roster::Epoch;
use crate::statement::{Body, Kind, Logs, Slot};
use crate::sync::BEAT_MS;
use crate::{Lane, Result};

/// A long fetch is committed on each beat, and its receipts are given on every second one.
const RECEIPT_BEAT_MS: u64 = 2 * BEAT_MS;

impl Guardian<'_> {
    /// Returns whether a receipt waits for more facts. Each one costs two syncs here, and a check by
    /// every replica. All journals wait for the same beat, so that they share those syncs.
    fn put_off_receipt(&mut self, journal: &Journal, lane: Lane) -> bool {
        let step = if lane == Lane::Main { Step::MainReceipt } else { Step::BulkReceipt };
        let beat_ms = (self.env.now.monotonic_ms + 1).next_multiple_of(RECEIPT_BEAT_MS);
        self.heard.put_off(self.env, step, self.heard.expects(journal, lane), beat_ms)
    }

    /// Signs a receipt for the main lane, and one for each device's bulk lane, where it holds more than it has said.
    ///
    /// Once it has closed the epoch, `decided` is the next one and the receipt is given there. It
    /// counts as soon as the commit exists, so a rotation delays no save.
    pub(super) fn give_receipts(
        &mut self,
        journal: &mut Journal,
        decided: Option<&Epoch>,
    ) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        let Some((index, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        let number = journal.epoch.number + u64::from(decided.is_some());
        if number < record.guardian.next_closing
            || decided.is_some_and(|next| next.circle.guardian(seat).is_none())
        {
            return Ok(());
        }
        let vouched = (&journal.root.covers[index], &record.guardian.held[..]);
        let places = match decided {
            Some(_) => journal.live_branches().map(|(tip, _)| tip).collect(),
            None => journal.places_to_vouch_for(&mut self.env.rows, &journal.epoch, vouched)?,
        };
        let places = places.into_iter().map(|it| (it, journal.root.branches[it.branch].tip.log));
        let places = Vec::from_iter(places);
        let unsaid = places.iter().filter(|(tip, _)| !journal.root.covers[index].has(*tip));
        let mut unsaid = BTreeSet::from_iter(unsaid.map(|(_, log)| (log.lane, Logs::of(*log))));
        for lane in [Lane::Main, Lane::Bulk] {
            if unsaid.iter().any(|it| it.0 == lane) && self.put_off_receipt(journal, lane) {
                unsaid.retain(|it| it.0 != lane);
            }
        }
        for (_, logs) in unsaid {
            let tips = || places.iter().filter(|(_, log)| Logs::of(*log) == logs).map(|it| it.0);
            // The receipt before may have covered them as ancestors.
            if tips().all(|tip| journal.root.covers[index].has(tip)) {
                continue;
            }
            if journal.has_unproven_gap(&mut self.env.rows)? {
                // What the last closings name includes the heads of each release.
                self.heard.want(self.env, Want::FetchClosed);
                return Ok(());
            }
            let heads = tips().map(|tip| journal.head_at(&mut self.env.rows, tip));
            let heads = heads.collect::<Result<Vec<_>>>()?;
            let body = Body::Receipt { logs, heads: heads.clone() };
            let slot = || Slot::new(number, Kind::Receipt, seat, logs.detail());
            if decided.is_none()
                || journal.statement(&mut self.env.rows, slot())?.is_none_or(|s| s.body != body)
            {
                self.env.say(journal, seat, number, body)?;
                self.env.vault.note_held(journal.id, &heads)?;
            }
        }
        Ok(())
    }
}
