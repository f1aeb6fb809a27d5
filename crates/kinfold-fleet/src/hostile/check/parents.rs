//! No save descends from another device's pending fact (R1).
//!
//! A settled fact has been durable on a quorum. So must each parent have been, by the time that the
//! save is first durable, unless it is of the save's own seat or of one that has ended.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use kinfold_core::{FactId, JournalId, LogId, tap};

use super::Durable;
use crate::hostile::trial::Stage;
use crate::hostile::truth;
use crate::sim::HostId;

#[derive(Default)]
pub(in crate::hostile) struct Parents {
    /// The log of each fact that has been checked.
    logs: BTreeMap<FactId, LogId>,
    /// Each parent that a thief's altered software has named, with the log of the run that names it.
    forged: BTreeSet<(LogId, FactId)>,
}

impl Parents {
    /// Notes a liar's frame. The rule binds only the real software.
    pub(in crate::hostile) fn lied(&mut self, frame: &[u8], journal: JournalId) {
        for tap::Lineage { place: (log, _), parents, .. } in tap::lineages(frame, journal) {
            self.forged.extend(parents.iter().map(|it| (log, it.fact)));
        }
    }

    /// Checks the saves that no device had before this sync of `device`.
    pub(in crate::hostile) fn synced(
        &mut self,
        world: &Stage,
        (device, journal): (HostId, JournalId),
        durable: &mut Durable,
    ) -> Result<()> {
        let held = durable.held(device);
        if held.now.iter().all(|fact| self.logs.contains_key(fact)) {
            return Ok(());
        }
        let disk = held.disk.clone();
        let mut runs = truth::runs(&disk);
        // A base names what its closings do (R11).
        let is_new_save =
            |it: &tap::StoredRun| !it.is_base && !self.logs.contains_key(&it.facts[0]);
        let saves = Vec::from_iter(runs.extract_if(.., |it| is_new_save(it)));
        for run in runs.iter().chain(&saves) {
            self.logs.extend(run.facts.iter().map(|fact| (*fact, run.log)));
        }
        if let Some(status) = truth::status(&disk, journal) {
            durable.note_roster(&status, world.now_us());
        }
        let has_ended =
            |log| truth::read(&disk, |node| tap::seat_end(node, journal, log)).flatten();
        for save in &saves {
            for parent in &save.follows {
                if let Some(&log) = self.logs.get(parent).filter(|it| it.seat != save.log.seat)
                    && !self.forged.contains(&(save.log, *parent))
                    && has_ended(log).is_none()
                {
                    durable.shown(world, *parent).with_context(|| {
                        format!("{:?} descends from another device's pending fact", save.facts[0])
                    })?;
                }
            }
        }
        Ok(())
    }
}
