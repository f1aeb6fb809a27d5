//! The short path for facts and receipts.
//!
//! A journal is *calm* while this phone has done all its duties, nothing is open in it, and nothing
//! but facts, receipts and peers' answers has come since. Most duties cannot have work then.

use super::Env;
use super::standing::Standing;
use crate::ids::encode;
use crate::journal::{Journal, News};
use crate::rows::Dirty;
use crate::{Result, Role};

/// A part of a phone that has duties.
pub(in crate::node) trait Dutiful {
    fn env(&mut self) -> &mut Env;

    /// Whether the journal was calm when this pass over its duties began.
    fn was_calm(&self, journal: &Journal) -> bool;

    /// Does `duties`, which must have no work in a calm journal. A debug build checks that.
    #[track_caller]
    fn unless_calm(
        &mut self,
        journal: &mut Journal,
        duties: impl FnOnce(&mut Self, &mut Journal) -> Result<()>,
    ) -> Result<()> {
        if !self.was_calm(journal)
            || !journal.news.iter().all(News::is_routine)
            || self.env().due.contains(&journal.id)
        {
            return duties(self, journal);
        }
        if cfg!(debug_assertions) {
            let rows_dirty = std::mem::replace(&mut self.env().rows.dirty, Dirty::No);
            let was_dirty = std::mem::take(&mut journal.dirty);
            let before = self.env().traces(journal);
            duties(self, journal)?;
            assert!(before == self.env().traces(journal), "a duty had work in a calm journal");
            (self.env().rows.dirty, journal.dirty) = (rows_dirty, was_dirty);
        }
        Ok(())
    }
}

impl Env {
    /// Whether this phone has a sound seat, and neither its vault nor the journal's summary shows
    /// anything that waits for facts, for a peer or for a time.
    pub(in crate::node) fn has_nothing_open(&self, journal: &Journal) -> bool {
        let Ok(record) = self.vault.record(journal.id) else { return false };
        let (root, epoch, guardian) = (&journal.root, &journal.epoch, &record.guardian);
        let is_done = match record.seat_in(epoch) {
            None => false,
            Some((Role::Device, _)) => {
                record.device.ready
                    && self.own_journal() == Some(journal.id)
                    && self.vault.own().open.is_empty()
            }
            Some((role, _)) => {
                guardian.next_closing == epoch.number
                    && (role == Role::Friend || guardian.taken_over >= epoch.dealt)
                    && guardian.requests.iter().all(|(it, _)| it.generation < epoch.generation)
                    && guardian.unheard_until_s.is_none()
                    && !record.has_resigned()
            }
        };
        is_done
            && self.standing(journal.id) == Standing::Sound
            && !(record.is_stale() || root.halted)
            && record.chain <= root.chain
            && record.unseated.is_none()
            && record.lost.is_empty()
            && root.compactions.waiting.is_empty()
    }

    /// All that a duty with work would change.
    fn traces(&self, journal: &Journal) -> impl PartialEq + use<> {
        let (id, vault) = (journal.id, &self.vault);
        let contents = || encode(&(vault.record(id).ok(), vault.grounds(id), vault.own()));
        (
            (self.rows.dirty, journal.dirty, vault.is_changed().then(contents)),
            [journal.news.len(), self.events.len(), self.outputs.len()],
            [self.due.len(), self.timers.len(), self.objecting.len()],
            self.wants.get(&id).map(Vec::len),
        )
    }
}
