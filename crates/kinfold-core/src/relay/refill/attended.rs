//! How a service shows guardians that it may have been down amid a recovery's wait (R12).
//!
//! No relay knows whether the others were up. So each answers only for the time for which it has run and reached the cell.

use serde::{Deserialize, Serialize};

use super::Gaps;
use crate::relay::Mailboxes;
use crate::rows::{RowKey, Rows, Table};
use crate::{JournalId, Result, Time};

/// A later answer is not worth a write. An old time can only cost a needless break.
const SLACK_S: u64 = 600;

/// When a relay last answered, and in which run of the store.
#[derive(Serialize, Deserialize)]
struct Attended {
    wall_s: u64,
    run: u64,
}

impl Gaps {
    /// Begins a generation, unless this relay has had the store since the last answer. Returns whether it did.
    pub fn note_attended(
        &mut self,
        (id, rows): (JournalId, &mut Rows),
        relay: &Mailboxes,
        now: Time,
    ) -> Result<bool> {
        let reached_s = now.wall_s.saturating_sub(relay.depot.in_reach_s(id));
        let (row, since_s) =
            (RowKey::new(0, Table::Attended), relay.running_since_s(now).max(reached_s));
        let attended = Attended { wall_s: now.wall_s, run: self.run };
        let last = rows.get::<Attended>(&row)?;
        if let Some(last) = last.filter(|it| it.run == self.run && since_s <= it.wall_s) {
            if now.wall_s.saturating_sub(last.wall_s) >= SLACK_S {
                relay.note((id, rows), now, |rows| rows.put(&row, &attended))?;
            }
            return Ok(false);
        }
        rows.put(&row, &attended)?;
        self.lineage.begin(None, self.run, now.wall_s);
        self.save_lineage(rows).map(|()| true)
    }
}
