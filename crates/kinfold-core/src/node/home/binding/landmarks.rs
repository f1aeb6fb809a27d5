//! What the vault keeps only to judge an old data folder by (R13, R14). None of it binds the phone,
//! so the store has no copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Keeper;
use crate::limits::SEAT_BRANCHES_MAX;
use crate::statement::Statement;
use crate::{Hash, JournalId, LogId};

const CLOSINGS_MAX: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Landmarks {
    /// Digests of a guardian's last closings, newest first. They take the same room at any age.
    pub closings: [[u8; 4]; CLOSINGS_MAX],
    /// A device's seat and a stream. Its parked saves of all before those have been counted as
    /// made again, so a backup that brings them back hides no loss.
    pub rescued_below: (u32, u32),
    /// The logs whose tips a rescue has lowered, and the latest of those whose tips it has dropped.
    pub rescued_logs: BTreeMap<LogId, RescuedLog>,
}

/// Positions in a log that has had saves made again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node) struct RescuedLog {
    pub real_tip: u64,
    /// All facts after this one are known to have been made again, or replaced.
    pub last_lost: u64,
}

impl Landmarks {
    /// Whether `statement` is one of the last closings that have reached this vault.
    pub fn has_closing(&self, statement: &Statement) -> bool {
        statement.closing().is_some() && self.closings.contains(&digest(statement))
    }
}

impl Keeper {
    pub fn landmarks(&self, id: JournalId) -> Option<&Landmarks> {
        self.unbound.landmarks.get(&id)
    }

    /// Commit the copies first, since this reaches the vault ahead of the store's next commit.
    pub fn note_rescued(
        &mut self,
        id: JournalId,
        below: (u32, u32),
        facts: &BTreeSet<(LogId, u64)>,
    ) {
        let landmarks = self.unbound.landmarks.entry(id).or_default();
        landmarks.rescued_below = below;
        for (log, RescuedLog { last_lost, .. }) in &mut landmarks.rescued_logs {
            while *last_lost > 0 && facts.contains(&(*log, *last_lost)) {
                *last_lost -= 1;
            }
        }
        self.unbound_changed = true;
    }

    pub fn note_real_tip(&mut self, id: JournalId, log: LogId, seq: u64) {
        let written = self.bound.records.get(&id).map_or(&[][..], |it| &it.device.written);
        let logs = &mut self.unbound.landmarks.entry(id).or_default().rescued_logs;
        logs.entry(log).or_insert(RescuedLog { real_tip: seq, last_lost: seq });
        let dropped = logs.keys().filter(|log| written.iter().all(|head| head.log != **log));
        for log in Vec::from_iter(dropped.rev().skip(SEAT_BRANCHES_MAX / 2).copied()) {
            logs.remove(&log);
        }
        self.unbound_changed = true;
    }

    /// Remembers each closing. The vault must hold the records as they are, or be about to.
    pub(super) fn note_closings(&mut self) {
        let (all, records) = (&mut self.unbound.landmarks, &self.bound.records);
        all.retain(|id, _| records.get(id).is_some_and(|record| !record.is_deleted()));
        for (id, record) in records.iter().filter(|(_, it)| !it.is_deleted()) {
            let landmarks = all.entry(*id).or_default();
            if let Some(closing) = &record.guardian.closing
                && !landmarks.has_closing(closing)
            {
                landmarks.closings.rotate_right(1);
                landmarks.closings[0] = digest(closing);
            }
        }
    }
}

fn digest(statement: &Statement) -> [u8; 4] {
    (Hash::of("kinfold 1 closed", &statement.signature).short() as u32).to_le_bytes()
}
