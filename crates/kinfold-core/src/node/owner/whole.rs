//! Reading before a recovery is done.
//!
//! The closings of a recovery's commit name every fact that was acknowledged before it (R10), and the new
//! device's base descends from all that they name (R11). So once each of the base's ancestors has opened,
//! no acknowledged save is missing, whatever a relay holds back. That takes no guardian's proof.

use super::Owner;
use crate::journal::{Cut, Journal, Place};
use crate::{Event, Phase, Result, SeatKey};

impl Owner<'_> {
    /// Whether this phone has an open recovery that is whole. It tells the app the first time.
    pub(in crate::node) fn review_whole(&mut self, journal: &mut Journal) -> Result<bool> {
        let seat = self.whole_seat(journal)?;
        if std::mem::replace(&mut self.home.whole_seat, seat) != seat && seat.is_some() {
            self.home.emit(Event::RecoveryWhole);
        }
        Ok(seat.is_some())
    }

    fn whole_seat(&mut self, journal: &mut Journal) -> Result<Option<SeatKey>> {
        let requested = self.home.requested_seat(journal.id);
        let Some(device) = requested.and_then(|seat| journal.epoch.device(seat)).cloned() else {
            return Ok(None);
        };
        let record = self.home.keeper.record(journal.id)?;
        if self.home.phase(journal, self.heard.is_turned_away)? != Phase::Recovering
            || record.is_behind()
            || record.is_stale()
        {
            return Ok(None);
        }
        let mut based = Cut::default();
        for (tip, branch) in journal.branches() {
            if branch.tip.log.seat == device.number && branch.lineage.based >= device.joined {
                based.join(&journal.closure(&mut self.home.rows, tip)?.ancestors);
            }
        }
        if based == Cut::default() {
            return Ok(None);
        }
        self.open_all(journal)?;
        // Only the guardians' proofs tell a thief's garbage from a save whose key is yet to come.
        let mut unopened = self.unreadable(journal)?.into_iter();
        let is_whole = journal.root.local.keys >= device.joined + 2
            && journal.root.local.indexed.covers(&based)
            && !unopened.any(|(branch, (seq, _))| based.has(Place { branch, seq }));
        Ok(is_whole.then_some(device.seat.key))
    }
}
