//! The sound part of a log whose last saves are lost, while it is parked (R11, R14).
//!
//! A new key adopts only what the vault knows to be the phone's own, and the vault remembers just the
//! part of such a log that is held. So it must learn of the runs that a repair takes in later. They
//! are its own if they were parked while it had their seat, or have a second copy.
//! Any others may be a thief's, and stay orphans.

use crate::journal::Journal;
use crate::node::Owner;
use crate::rows::{RowKey, Table};
use crate::{Head, Result};

impl Owner<'_> {
    /// Notes among the parked rows that this phone still has its seat.
    pub(in crate::node) fn note_still_seated(&mut self, journal: &mut Journal) -> Result<()> {
        // With fewer commits than it has had, it cannot tell.
        if let Some(device) = self.env.device(journal)
            && journal.root.chain >= self.env.vault.record(journal.id)?.chain
        {
            for old in self.env.parked(journal.id)? {
                let row = seated_key(old, device.number);
                if self.env.rows.get::<()>(&row)?.is_none() {
                    self.env.rows.put(&row, &())?;
                }
            }
        }
        Ok(())
    }

    /// Has the vault remember those of its own among the facts that were `taken` from prefix `old`.
    pub(in crate::node) fn remember_unparked(
        &mut self,
        journal: &Journal,
        old: u64,
        taken: &[Head],
    ) -> Result<()> {
        for head in taken {
            let Ok(record) = self.env.vault.record(journal.id) else { break };
            let mut later = record.device.written.clone();
            later.retain(|it| it.log == head.log && it.seq >= head.seq);
            let mut is_known = later.is_empty();
            for tip in &later {
                is_known |= tip.seq == head.seq || journal.holds_tip(&mut self.env.rows, tip)?;
            }
            if is_known {
                continue;
            }
            if self.env.rows.get::<()>(&seated_key(old, head.log.seat))?.is_some()
                || self.env.has_second_copy(journal.id, head)?
            {
                self.env.vault.device_mut(journal.id)?.regain(*head);
            }
        }
        Ok(())
    }
}

fn seated_key(old: u64, seat: u32) -> RowKey {
    RowKey::new(old, Table::StillSeated).number(seat.into())
}
