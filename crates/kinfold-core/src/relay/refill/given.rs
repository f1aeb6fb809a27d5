//! The last stamp that a mailbox on a lone relay has given each phone.
//!
//! A relay that is resumed with its memory, and whose clocks show nothing, goes on in that run. Others may then
//! raise its version again. But it has forgotten giving that version to the phone that brings it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::STAMPED_PHONES_MAX;
use crate::rows::{RowKey, Rows};
use crate::wire::{Generation, Stamp};
use crate::{PeerKey, Result};

/// A crash may lose its last changes, so it rules a stamp out only within the generation and the run that it names.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Given {
    run: u64,
    generation: Generation,
    stamps: BTreeMap<[u8; 4], Stamp>,
}

impl Given {
    pub fn load(rows: &mut Rows) -> Result<Option<Self>> {
        rows.get(&row())
    }

    /// Call it at the first version of a generation.
    pub fn begin(mut self, rows: &mut Rows, run: u64, generation: Generation) -> Result<()> {
        if self.stamps.len() >= STAMPED_PHONES_MAX {
            self.stamps.clear();
        }
        rows.put(&row(), &Self { run, generation, ..self })
    }

    /// Whether `phone` cannot have got the stamp `seen` in this history.
    pub fn rules_out(&self, run: u64, phone: PeerKey, seen: Stamp) -> bool {
        (run, seen.generation) == (self.run, self.generation)
            && self
                .stamps
                .get(&name(phone))
                .map_or(self.stamps.len() < STAMPED_PHONES_MAX, |last| {
                    last.generation != seen.generation || last.version < seen.version
                })
            && seen.version > 0
    }

    pub fn note(mut self, rows: &mut Rows, phone: PeerKey, stamp: Stamp) -> Result<()> {
        let is_new = self.stamps.insert(name(phone), stamp) != Some(stamp);
        if is_new && self.stamps.len() <= STAMPED_PHONES_MAX {
            rows.put(&row(), &self)
        } else {
            Ok(())
        }
    }
}

fn name(PeerKey([a, b, c, d, ..]): PeerKey) -> [u8; 4] {
    [a, b, c, d]
}

fn row() -> RowKey {
    super::lineage_row().next().next()
}
