//! What a parked run descends from (R14).
//!
//! A run names only the parents that its log lacked, so a lost run takes those names with it. But
//! each run's row also has all its ancestors, by the numbers that its replica then gave to branches.
//! A repair gives new ones. So before it moves a row, it notes what the old ones stood for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::retired::Retired;
use super::{Cut, Journal, Place, Segment};
use crate::limits::JOURNAL_BRANCHES_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{Head, LogId, Result};

/// The tip of each branch under a parked prefix.
#[derive(Default, Serialize, Deserialize)]
struct Legend(BTreeMap<usize, Head>);

/// The ancestors of a parked run.
#[derive(Clone, Default)]
pub(crate) struct Ancestry {
    /// Those that are held.
    pub held: Cut,
    /// The last position in each log that has others.
    pub lacked: BTreeMap<LogId, u64>,
    /// There may be more: the damage also hit the rows that would tell.
    pub is_partial: bool,
    /// By prefix and number: the last position in each branch whose log is unknown for that reason.
    pub unnamed: BTreeMap<(u64, usize), u64>,
}

impl Ancestry {
    pub fn lack(&mut self, log: LogId, seq: u64) {
        let last = self.lacked.entry(log).or_default();
        *last = seq.max(*last);
    }

    /// Whether it includes that position of a log which is parked there.
    pub fn lacks(&self, log: LogId, seq: u64) -> bool {
        self.lacked.get(&log).is_some_and(|last| seq <= *last)
    }
}

impl Journal {
    /// Notes the legend of this journal's rows, which are about to be parked.
    pub fn note_legend(&self, rows: &mut Rows) -> Result<()> {
        let tips = self.branches().map(|(place, branch)| (place.branch, branch.tip));
        rows.put(&self.key(Table::Legend), &Legend(tips.collect()))
    }

    /// The same for prefix `old`, if its summary was lost. Only branches with a sound row are known.
    pub fn infer_legend(rows: &mut Rows, old: u64) -> Result<()> {
        let (key, mut legend) = (RowKey::new(old, Table::Legend), Legend::default());
        if rows.first_bytes(&key, &key.clone().next())?.is_some() {
            return Ok(());
        }
        for (start, end) in Self::branches_under(rows, old)? {
            if let Some((_, Segment { run, index })) = rows.scan(&start, &end, 1)?.pop()
                && let Ok(branch) = start.after(&RowKey::new(old, Table::Segment)).try_into()
                && let Some(&fact) = index.ids.last()
            {
                let tip = Head { log: run.log, seq: run.last(), fact };
                legend.0.insert(u32::from_be_bytes(branch) as usize, tip);
            }
        }
        rows.put(&key, &legend)
    }

    /// The tip that `log` had under the parked prefix `old`, unless it had forked there.
    pub fn parked_tip(rows: &mut Rows, old: u64, log: LogId) -> Result<Option<Head>> {
        let Legend(tips) = rows.get(&RowKey::new(old, Table::Legend))?.unwrap_or_default();
        let mut tips = tips.into_values().filter(|tip| tip.log == log);
        Ok(tips.next().filter(|_| tips.next().is_none()))
    }

    /// Adds to `ancestry` that of `segment`, which is parked under prefix `old`.
    pub fn trace(
        &self,
        rows: &mut Rows,
        old: u64,
        Segment { index, run }: &Segment,
        ancestry: &mut Ancestry,
    ) -> Result<()> {
        let Legend(tips) = rows.get(&RowKey::new(old, Table::Legend))?.unwrap_or_default();
        let retired = Retired::under(rows, old)?;
        let cut = retired.unfold(&index.ancestors, JOURNAL_BRANCHES_MAX).ok();
        ancestry.is_partial |= cut.is_none();
        let cut = cut.or_else(|| index.ancestors.listed(JOURNAL_BRANCHES_MAX));
        let mut named = Vec::from_iter(run.parents.iter().map(|head| (*head, head.seq)));
        named.push((Head { log: run.log, seq: run.first - 1, fact: run.previous }, run.first - 1));
        for Place { branch, seq } in cut.iter().flat_map(Cut::places) {
            named.extend(tips.get(&branch).map(|tip| (*tip, seq)));
            if !tips.contains_key(&branch) {
                ancestry.is_partial = true;
                ancestry.unnamed.insert((old, branch), seq);
            }
        }
        for (known, seq) in named.into_iter().filter(|(_, seq)| *seq > 0) {
            // In a log that has forked, only a hash tells the branch.
            let only = self.branches().find(|(_, branch)| branch.tip.log == known.log);
            let top = match self.is_forked(known.log) {
                true => self.find(rows, &known)?,
                false => only.map(|(tip, _)| tip),
            };
            let last = top.and_then(|top| self.below(top, seq.min(top.seq)));
            if let Some(last) = last {
                ancestry.held.join(&self.closure(rows, last)?.ancestors);
            }
            if self.highest(known.log) < seq {
                ancestry.lack(known.log, seq);
            }
        }
        Ok(())
    }
}
