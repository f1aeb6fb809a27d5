//! Driving the repair of each journal in steps, between which the phone commits (R14).

mod aside;

use super::Node;
use super::env::calm::Dutiful;
use super::env::standing::Repair;
use super::repair::damaged::STEP_WORK;
use super::repair::parked::STEP;
use crate::journal::Work;
use crate::{Error, JournalId, Result};

/// A phone does this much as it opens, which mends most journals before anyone asks for them.
const OPENING_UNITS: u64 = 5 * STEP_WORK;

impl Node {
    /// Keeps a phone from acting on the journals that are being mended, and mends what it quickly can.
    pub(super) fn resume_repairs(&mut self) -> Result<()> {
        for Repair { journal, .. } in self.env.totals.repairs.clone() {
            if self.env.vault.record(journal).is_ok_and(|record| !record.is_behind()) {
                self.env.vault.record_mut(journal)?.fall_behind();
            }
        }
        let mut units = OPENING_UNITS;
        while units > 0 && !self.env.totals.repairs.is_empty() {
            units = self.repair_step(units)?;
            self.commit()?;
        }
        Ok(())
    }

    /// Mends journals for one step, of at most `units` of [work](Work).
    pub(super) fn repair(&mut self, units: u64) -> Result<()> {
        self.repair_step(units).map(drop)
    }

    /// Returns the units that are left.
    fn repair_step(&mut self, units: u64) -> Result<u64> {
        let work = &mut Work { units, ..STEP };
        while let Some(&Repair { journal: id, .. }) =
            self.env.totals.repairs.last().filter(|_| work.is_left())
        {
            self.with(id, |node, journal| {
                let is_held = node.env.vault.record(id).is_ok();
                if is_held {
                    node.redraft(journal)?;
                }
                let is_done = node.repairer().offer_parked(journal, work)?;
                // What it held before is no news to anyone.
                journal.news.clear();
                if is_done {
                    node.env.totals.repairs.pop();
                }
                if is_done && is_held {
                    node.fall_behind(journal)?;
                    node.env.due.insert(id);
                }
                Ok(())
            })?;
            if !self.env.standing(id).is_repairing() && self.env.vault.record(id).is_ok() {
                self.mend(id)?;
            }
        }
        Ok(work.units)
    }

    /// Does a journal's duties, and looks after its parked rows.
    pub(super) fn tend(&mut self, id: JournalId) -> Result<()> {
        // A phone that was restored without its vault may just have asked for a seat.
        if self.env.own_journal() == Some(id) && !self.env.vault.record(id)?.device.ready {
            self.with(id, |node, journal| node.repairer().shed_foreign_keys(journal))?;
        }
        if self.net.is_calm(id) {
            debug_assert!(self.env.parked(id)?.is_empty(), "a calm journal has parked rows");
        } else if !self.env.standing(id).is_repairing() {
            self.offer_all_parked(id)?;
        }
        self.with(id, |node, journal| {
            node.do_duties(journal)?;
            node.forget_spread_genesis(journal)?;
            node.repairer().erase_parked(journal)
        })?;
        self.tend_own_saves(id)
    }

    /// Takes in what has become placeable.
    pub(super) fn mend(&mut self, id: JournalId) -> Result<()> {
        self.with(id, |node, journal| node.owner().note_still_seated(journal))?;
        self.offer_all_parked(id)?;
        self.tend_own_saves(id)
    }

    /// Looks after the saves that only this device may have.
    fn tend_own_saves(&mut self, id: JournalId) -> Result<()> {
        if self.env.own_journal() != Some(id) || self.env.standing(id).is_repairing() {
            return Ok(());
        }
        self.with(id, |node, journal| {
            node.unless_calm(journal, |node, journal| node.owner().tend_parked_writes(journal))?;
            let has_drained = node.heard(id).has_drained;
            node.env.tend_second_copies(journal, has_drained)?;
            node.unless_calm(journal, |node, journal| match node.owner().save_astray(journal) {
                Err(error @ Error::Disk(_)) => Err(error),
                // If it cannot save just now, a later wake does it.
                _ => node.owner().seal(journal),
            })
        })
    }

    fn offer_all_parked(&mut self, id: JournalId) -> Result<()> {
        while !self.env.parked(id)?.is_empty()
            && !self
                .with(id, |node, journal| node.repairer().offer_parked(journal, &mut { STEP }))?
        {
            self.commit()?;
        }
        Ok(())
    }
}
