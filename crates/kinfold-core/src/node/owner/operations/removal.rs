//! Ending what was begun in a seat that has been removed, since a thief may have begun it.
//!
//! A phone can have a new seat by the time that it hears of its removal. The old seat's key is the
//! mark that this is still to do, and goes in the same write to the vault.

use crate::Result;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::home::record::Intent;

impl Owner<'_> {
    pub(in crate::node) fn end_removed_seats(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.home.keeper.record(journal.id)?;
        if record.is_behind() || record.seats.len() < 2 {
            return Ok(());
        }
        let Some(device) = self.home.device(journal) else { return Ok(()) };
        let mut removed = Vec::new();
        for &seat in record.seats.iter().filter(|seat| **seat != device.seat.key) {
            if journal.was_seated(&mut self.home.rows, seat)?
                && !journal.has_replaced(&mut self.home.rows, &device, seat)?
            {
                removed.push(seat);
            }
        }
        if removed.is_empty() {
            return Ok(());
        }
        // They end as if the phone had no seat. A rotation or a cancel harms nobody.
        for operation in self.home.keeper.own().open.clone() {
            if !matches!(
                operation.intent,
                Intent::Recover { .. } | Intent::Rotate | Intent::CancelCompactions
            ) && operation.proposed.is_none_or(|(_, seat)| removed.contains(&seat))
            {
                self.advance_change(journal, &operation, None, None)?;
            }
        }
        self.home.forget_admitted(journal)?;
        self.home.keeper.record_mut(journal.id)?.end_removed_seats(&removed, journal.root.chain);
        Ok(())
    }
}
