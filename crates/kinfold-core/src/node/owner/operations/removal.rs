//! Ending what was begun in a seat that has been removed, since a thief may have begun it.
//!
//! A phone can have a new seat by the time that it hears of its removal. The old seat's key is the
//! mark that this is still to do, and goes in the same write to the vault.

use crate::Result;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::env::record::Intent;

impl Owner<'_> {
    pub(in crate::node) fn end_removed_seats(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if journal.root.chain < record.chain || record.seats.len() < 2 {
            return Ok(());
        }
        let Some(device) = self.env.device(journal) else { return Ok(()) };
        let mut removed = Vec::new();
        for &seat in record.seats.iter().filter(|seat| **seat != device.seat.key) {
            if journal.was_seated(&mut self.env.rows, seat)?
                && !journal.has_replaced(&mut self.env.rows, &device, seat)?
            {
                removed.push(seat);
            }
        }
        if removed.is_empty() {
            return Ok(());
        }
        // They end as if the phone had no seat. A rotation or a cancel harms nobody.
        for operation in self.env.vault.own().open.clone() {
            if !matches!(
                operation.intent,
                Intent::Recover { .. } | Intent::Rotate | Intent::CancelCompactions
            ) && operation.proposed.is_none_or(|(_, seat)| removed.contains(&seat))
            {
                self.advance_change(journal, &operation, None, None)?;
            }
        }
        self.env.forget_admitted(journal)?;
        self.env.vault.record_mut(journal.id)?.end_removed_seats(&removed, journal.root.chain);
        Ok(())
    }
}
