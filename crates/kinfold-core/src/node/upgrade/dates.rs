//! Dates that earlier releases kept elsewhere, or not at all.

use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::record::Moment;
use crate::rows::{RowKey, Table};
use crate::{Result, SeatKey};

impl Env {
    /// What 0.6.0 kept in a row. Answers to a challenge of 0.5.0 cannot be checked, so the row counts only
    /// if some guardian has met the last one.
    pub(in crate::node) fn unanswered_before_upgrade(
        &mut self,
        journal: &Journal,
    ) -> Result<Vec<(SeatKey, u64)>> {
        let device = &self.vault.record(journal.id)?.device;
        let counts = device.proved.iter().any(|(_, at)| *at == device.challenged);
        let row = self.rows.get(&RowKey::new(0, Table::Unanswered))?;
        Ok(row.filter(|_| counts).unwrap_or_default())
    }

    /// The date that stands in for those that earlier releases did not keep. The first call sets it.
    pub(in crate::node) fn dates_since(&mut self, journal: &Journal) -> Result<Moment> {
        if let Some(since) = self.vault.record(journal.id)?.device.dates_since {
            return Ok(since);
        }
        let now = Moment { wall_s: self.now.wall_s, steady_s: self.steady_s() };
        self.vault.device_mut(journal.id)?.begin_dates(now);
        Ok(now)
    }
}
