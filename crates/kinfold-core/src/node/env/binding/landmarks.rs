//! What the vault keeps only to judge an old data folder by (R13, R14). None of it binds the phone,
//! so the store has no copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::OpenVault;
use crate::journal::Spans;
use crate::limits::{CLOSING_DIGESTS_MAX, REPLACED_SPANS_MAX};
use crate::proposal::Span;
use crate::statement::Statement;
use crate::{Hash, JournalId, LogId};

/// Digests of a guardian's last closings, newest first. They take the same room at any age.
pub(in crate::node) type Closings = [[u8; 4]; CLOSING_DIGESTS_MAX];

#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Landmarks {
    pub closings: Closings,
    /// By log: a device's parked facts whose writes have all been replaced. They are not lost, though
    /// their rows may be gone.
    pub replaced: BTreeMap<LogId, Spans>,
    /// The logs whose tips a repair of 0.7.0 has lowered, and the latest of those whose tips it has dropped.
    pub rescued_logs: BTreeMap<LogId, RescuedLog>,
}

/// Positions in a log in which 0.7.0 has made saves again.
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

impl OpenVault {
    pub fn landmarks(&self, id: JournalId) -> Option<&Landmarks> {
        self.unbound.landmarks.get(&id)
    }

    /// Notes that settled writes have replaced those in these `spans` of a parked log.
    pub fn note_replaced(&mut self, id: JournalId, log: LogId, spans: impl Iterator<Item = Span>) {
        let saves = self.bound.records.get(&id).into_iter().flat_map(|it| it.device.saves());
        let known = BTreeSet::from_iter(saves.map(|head| head.log));
        let logs = &mut self.unbound.landmarks.entry(id).or_default().replaced;
        let all = Spans::from_iter(logs.remove(&log).unwrap_or_default().iter().chain(spans));
        logs.insert(log, all.iter().take(REPLACED_SPANS_MAX).collect());
        logs.retain(|log, _| known.contains(log));
        self.unbound_changed = true;
    }

    /// Remembers each closing. The vault must hold the records as they are, or be about to.
    /// Returns those of each journal that has a new one.
    pub(super) fn note_closings(&mut self) -> BTreeMap<JournalId, Closings> {
        let mut changed = BTreeMap::new();
        let (all, records) = (&mut self.unbound.landmarks, &self.bound.records);
        all.retain(|id, _| records.get(id).is_some_and(|record| !record.is_deleted()));
        for (id, record) in records.iter().filter(|(_, it)| !it.is_deleted()) {
            let landmarks = all.entry(*id).or_default();
            if let Some(closing) = &record.guardian.closing
                && !landmarks.has_closing(closing)
            {
                landmarks.closings.rotate_right(1);
                landmarks.closings[0] = digest(closing);
                changed.insert(*id, landmarks.closings);
            }
        }
        changed
    }
}

fn digest(statement: &Statement) -> [u8; 4] {
    (Hash::of("kinfold 1 closed", &statement.signature).short() as u32).to_le_bytes()
}
