//! Only guardians can say that nothing is missing.
//!
//! A device is complete as of a challenge once it has taken its epoch over (R10), and holds all that a
//! quorum of that epoch's guardians have named in answer to that challenge or a later one:
//!
//! - A fact that was acknowledged in an earlier epoch is among those that it has taken over.
//! - One that was acknowledged in this epoch has a holder in every quorum, whose proof names it.
//! - None was acknowledged in a later epoch, since every quorum would have a guardian that had closed this one.

use serde::{Deserialize, Serialize};

use super::Owner;
use crate::journal::Journal;
use crate::limits::PROOF_DEALS_MAX;
use crate::node::env::record::Moment;
use crate::rows::Table;
use crate::statement::{Body, Extent, Holds};
use crate::{Result, SeatKey};

/// The challenges as of which a device is complete. They lie in the data folder with the facts that they
/// speak of, so they go back and are lost with those.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Marks {
    /// The seat that made them.
    pub seat: SeatKey,
    pub small: Option<Moment>,
    pub whole: Option<Moment>,
}

impl Owner<'_> {
    /// Moves the marks on as far as the proofs and the facts held allow.
    pub(super) fn review_completeness(&mut self, journal: &Journal) -> Result<()> {
        let device = self.env.device(journal).filter(|_| journal.root.chain > 0);
        let Some(seat) = device.map(|device| device.seat.key) else {
            self.reader(journal).complete = None;
            return Ok(());
        };
        let row = journal.key(Table::Complete);
        let before = match self.reader(journal).complete {
            None => self.env.rows.get::<Marks>(&row)?,
            known => known,
        };
        let before = before.filter(|it| it.seat == seat);
        let before = before.unwrap_or(Marks { seat, small: None, whole: None });
        self.reader(journal).complete = Some(before);
        let challenged = self.env.vault.record(journal.id)?.device.challenged;
        if before.whole == Some(challenged) {
            return Ok(());
        }
        let seen = Some(journal.sum_of_proofs());
        if self.reader(journal).proofs_used == seen {
            return Ok(());
        }
        let mut proofs = self.proofs(journal)?;
        proofs.retain(|(at, _)| before.whole.is_none_or(|whole| whole.steady_s < at.steady_s));
        if proofs.len() < journal.epoch.quorum() {
            self.reader(journal).proofs_used = seen;
            return Ok(());
        }
        // A fact that it cannot open is as good as missing.
        if journal.root.local.keys <= journal.root.chain || self.reader(journal).awaits_handovers {
            return Ok(());
        }
        let mut marks = before;
        for (mark, extent) in
            [(&mut marks.small, Extent::SmallValues), (&mut marks.whole, Extent::Everything)]
        {
            let proven = self.proven(journal, &proofs, extent)?;
            *mark = mark.take().into_iter().chain(proven).max_by_key(|at| at.steady_s);
        }
        if marks != before {
            self.env.rows.put(&row, &marks)?;
            self.reader(journal).complete = Some(marks);
        }
        Ok(())
    }

    /// Whether it is complete as of any challenge from its present seat, and so as of the commit that
    /// gave it that seat.
    pub(super) fn has_been_complete(&mut self, journal: &Journal) -> bool {
        self.reader(journal).complete.is_some_and(|marks| marks.small.is_some())
    }

    /// Whether it holds each handover that a quorum's proofs name.
    pub(super) fn holds_named_handovers(&mut self, journal: &Journal) -> Result<bool> {
        let held = journal.handovers(&mut self.env.rows)?;
        let is_held = |named: &Holds| {
            named.handovers.len() == held.len().min(PROOF_DEALS_MAX)
                && held.iter().zip(&named.handovers).all(|((_, held), named)| held.includes(*named))
        };
        let proofs = self.proofs(journal)?;
        Ok(proofs.iter().filter(|(_, named)| is_held(named)).count() >= journal.epoch.quorum())
    }

    /// The latest challenge as of which `proofs` show that it holds all within `extent`.
    fn proven(
        &mut self,
        journal: &Journal,
        proofs: &[(Moment, Holds)],
        extent: Extent,
    ) -> Result<Option<Moment>> {
        let (rows, mut times) = (&mut self.env.rows, Vec::new());
        for (at, named) in proofs {
            times.extend(journal.holds_as_much(rows, named, extent)?.then_some(*at));
        }
        times.sort_unstable_by_key(|at| std::cmp::Reverse(at.steady_s));
        match times.get(journal.epoch.quorum() - 1) {
            Some(at) if journal.take_over_within(rows, journal.epoch.number, extent)?.is_some() => {
                Ok(Some(*at))
            }
            _ => Ok(None),
        }
    }

    /// What each guardian that still counts has named to this device, with the time of the challenge.
    fn proofs(&mut self, journal: &Journal) -> Result<Vec<(Moment, Holds)>> {
        let Some(device) = self.env.device(journal) else { return Ok(Vec::new()) };
        let mut proofs = Vec::new();
        for guardian in journal.epoch.circle.guardians.iter().map(|seat| seat.key) {
            if !journal.is_revoked(guardian)
                && let Some(proof) = journal.proof(&mut self.env.rows, guardian, device.seat.key)?
                && let Body::Proof { nonce, holds, .. } = proof
                && let Some(at) = self.env.time_of(journal, nonce)
                && !journal.is_liar(&mut self.env.rows, guardian)?
            {
                proofs.push((at, holds));
            }
        }
        Ok(proofs)
    }
}
