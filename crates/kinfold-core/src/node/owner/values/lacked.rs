//! What has become of the saves that the vault remembers and the journal lacks (R14).

use crate::journal::{Ancestry, Journal, Spans};
use crate::node::Owner;
use crate::proposal::Span;
use crate::{FactId, Head, Result};

/// Counts of those facts. Orphans are in neither, nor are parked writes that have been replaced.
#[derive(Default)]
pub(in crate::node) struct Lacked {
    /// They are parked, and not orphans yet.
    pub pending: u64,
    /// They are nowhere on this phone.
    pub missing: u64,
    /// The tips of the logs in which any is missing.
    pub lost_tips: Vec<Head>,
}

impl Owner<'_> {
    pub(in crate::node) fn count_lacked(&mut self, journal: &Journal) -> Result<Lacked> {
        let tips = self.env.vault.record(journal.id)?.device.saves().copied().collect();
        self.count_lacked_up_to(journal, tips)
    }

    /// The tips of this phone's logs that it does not hold, and in which some facts are parked.
    pub(in crate::node) fn parked_tips(&mut self, journal: &Journal) -> Result<Vec<Head>> {
        let tips = Vec::from_iter(self.env.vault.record(journal.id)?.device.saves().copied());
        let mut parked = Vec::new();
        for tip in journal.not_held(&mut self.env.rows, &tips)? {
            parked.extend(self.parked_facts(journal, tip.log)?.0.iter().next().map(|_| tip));
        }
        Ok(parked)
    }

    /// Those in the logs that end at `tips`.
    pub(in crate::node) fn count_lacked_up_to(
        &mut self,
        journal: &Journal,
        tips: Vec<Head>,
    ) -> Result<Lacked> {
        let mut counts = Lacked::default();
        for tip in tips {
            if counts.lost_tips.iter().any(|it| it.log == tip.log && it.seq >= tip.seq) {
                continue;
            }
            let (parked, is_pending) = self.parked_facts(journal, tip.log)?;
            // Positions only tell how many are lacked. Another fork may have the same ones.
            let is_lacked = !journal.holds_tip(&mut self.env.rows, &tip)?
                && self.env.has_shown(journal, &tip)? != Ancestry::Yes;
            let gap = if is_lacked { self.last_gap(journal, tip)? } else { None };
            let (record, landmarks) =
                (self.env.vault.record(journal.id)?, self.env.vault.landmarks(journal.id));
            let known = journal.branches().map(|(_, branch)| &branch.tip).chain(&record.shown);
            let last = known.filter(|it| it.log == tip.log).map(|it| it.seq).max().unwrap_or(0);
            let lacked = Span::between(last + 1, tip.seq + 1);
            let replaced = landmarks.and_then(|it| it.replaced.get(&tip.log));
            let sound =
                Spans::from_iter(parked.iter().chain(replaced.into_iter().flat_map(Spans::iter)));
            // 0.7.0 lowered such a tip by the facts that it saved again. Those may come back without
            // the lost one, and then pass it.
            let rescued = landmarks.and_then(|it| it.rescued_logs.get(&tip.log));
            let is_short =
                tip.fact == FactId::default() && rescued.is_some_and(|it| it.last_lost > last);
            let has_gap = gap.is_some_and(|gap| !replaced.is_some_and(|it| it.has(gap.seq)));
            let missing =
                (lacked.count - sound.count_within(lacked)).max((is_short || has_gap).into());
            let is_parked = is_lacked && gap != Some(tip);
            counts.pending +=
                if is_pending { parked.count_within(lacked).max(is_parked.into()) } else { 0 };
            counts.missing += missing;
            counts.lost_tips.extend((missing > 0).then_some(tip));
        }
        Ok(counts)
    }
}
