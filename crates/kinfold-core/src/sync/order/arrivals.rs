//! When each pending large value became whole in a mailbox. Only the order of work depends on it.

use serde::{Deserialize, Serialize};

use crate::journal::{Journal, News};
use crate::limits::{ARRIVALS_MAX, CHUNK_BYTES};
use crate::rows::{RowKey, Rows, Table};
use crate::{Lane, LogId, Result};

/// The oldest first. A phone has none.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Arrivals(Vec<Arrival>);

#[derive(Serialize, Deserialize)]
pub(super) struct Arrival {
    log: LogId,
    /// Where the value ends.
    pub seq: u64,
    pub wall_s: u64,
}

impl Arrivals {
    /// Notes the values that end in the news that `journal` has yet to announce.
    pub fn note(journal: &Journal, rows: &mut Rows, wall_s: u64) -> Result<()> {
        let new = Vec::from_iter(journal.news.iter().filter_map(|news| match news {
            News::Facts(run, _) if run.log.lane == Lane::Bulk => {
                // All of a value but its end is in full chunks.
                let end = run.bodies.iter().rposition(|it| it.weight_bytes() < CHUNK_BYTES)?;
                Some(Arrival { log: run.log, seq: run.first + end as u64, wall_s })
            }
            _ => None,
        }));
        if new.is_empty() {
            return Ok(());
        }
        let Self(mut all) = Self::get(rows)?;
        all.extend(new);
        all.retain(|it| {
            let mut branches = journal.live_branches().filter(|(_, held)| held.tip.log == it.log);
            branches.any(|(tip, _)| journal.root.settled.get(tip.branch) < it.seq)
        });
        while all.len() > ARRIVALS_MAX {
            all = all.into_iter().rev().step_by(2).rev().collect();
        }
        rows.put(&row(), &all)
    }

    pub(super) fn get(rows: &mut Rows) -> Result<Self> {
        Ok(rows.get(&row())?.unwrap_or_default())
    }

    /// The first value of `log` that ends after `seq`.
    pub(super) fn after(&self, log: LogId, seq: u64) -> Option<&Arrival> {
        self.0.iter().find(|it| it.log == log && it.seq > seq)
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Arrivals)
}
