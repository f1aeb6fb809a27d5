//! Whether the data folder holds all that the vault remembers of a journal (R14).

use super::Node;
use crate::journal::Journal;
use crate::rows::Dirty;
use crate::{Event, Result};

impl Node {
    /// Ends "catching up" once the store holds all that the vault remembers (R14).
    pub(super) fn catch_up(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.keeper.record(journal.id)?;
        let keyless = record.device.ready
            && journal.root.local.newest_key.is_none()
            && self.device(journal).is_some();
        if !record.behind || journal.root.chain < record.chain || keyless {
            return Ok(());
        }
        let shown = journal.find_all(&mut self.rows, &record.shown)?;
        if !shown.is_some_and(|shown| journal.root.settled.covers(&shown.ancestors))
            || journal.find_all(&mut self.rows, &record.guardian.held)?.is_none()
        {
            return Ok(());
        }
        self.keeper.record_mut(journal.id)?.behind = false;
        self.restore_vote(journal)?;
        self.emit(Event::Settled(journal.id));
        journal.try_commit(&mut self.rows)
    }

    /// Makes the vault remember the view that is about to be shown.
    pub(super) fn bind_view(&mut self, journal: &Journal) -> Result<()> {
        if self.index_unsynced {
            self.rows.dirty = Dirty::Yes;
        }
        let record = self.keeper.record(journal.id)?;
        // A device looks up its own saves by their logs, until it has shown all of a log.
        let own = |log| record.device.written.iter().any(|head| head.log == log);
        let shown = journal.heads_keeping(&mut self.rows, &journal.root.settled, own)?;
        if (&record.shown, record.chain) != (&shown, journal.root.chain) {
            let record = self.keeper.record_mut(journal.id)?;
            (record.shown, record.chain) = (shown, journal.root.chain);
        }
        Ok(())
    }
}
