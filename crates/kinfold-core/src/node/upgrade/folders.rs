//! Mending a damaged or old data folder of 0.6.0 or 0.5.0.

use crate::Result;
use crate::journal::{Journal, Segment};
use crate::node::Mending;
use crate::node::home::standing::Repair;
use crate::node::mending::unsaid::retain;
use crate::rows::Table;

impl Mending<'_> {
    /// Parks the rows that a repair of 0.6.0 had yet to take in.
    pub(in crate::node) fn park_old_repairs(&mut self) -> Result<()> {
        for Repair { journal, old } in std::mem::take(&mut self.home.totals.repairs) {
            old.map(|old| self.home.park(journal, old)).transpose()?;
            self.home.list_repair(journal);
        }
        Ok(())
    }

    /// An earlier release noted neither what a change signed nor any closing but the last. So in its
    /// folder, the closings before the vault's are trusted if nothing that it vouches for is missing.
    pub(in crate::node) fn built_on(&mut self, journal: &Journal) -> Result<u64> {
        let guardian = &self.home.keeper.record(journal.id)?.guardian;
        let closed = guardian.closing.as_ref().filter(|_| self.home.keeper.has_old_binding());
        let Some(epoch) = closed.map(|closing| closing.epoch) else { return Ok(0) };
        let mut lacking = journal.not_held(&mut self.home.rows, &guardian.held)?;
        // A repair has yet to take these in.
        for number in self.home.parked(journal.id)? {
            retain(&mut self.home.rows, number, Table::Segment, |it: Segment| {
                lacking.retain(|head| !it.index.ids.contains(&head.fact));
                true
            })?;
        }
        Ok(if lacking.is_empty() { epoch } else { 0 })
    }
}
