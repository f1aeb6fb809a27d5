//! Which peers hold a guardian's stance, while that passes on a request with a waiting period (R12).
//!
//! The period is the owner's time to object, so it counts only while she can fetch the request.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Home;
use crate::journal::Journal;
use crate::rows::Table;
use crate::statement::{Item, Kind, Slot};
use crate::{PeerKey, Result};

/// How often one stance's waits begin again, so that a mailbox which always forgets blocks no recovery.
const RESTARTS_MAX: u8 = 2;
/// The most peers that are noted.
const PEERS_MAX: usize = 8;

/// What peers have shown of one version of the stance.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct StanceHolders {
    /// Whether any peer has held it.
    pub has_left: bool,
    /// The peers that have held it, and that the owner's devices dial too.
    shared: BTreeSet<PeerKey>,
    /// Those of them that have lacked it since.
    lost: BTreeSet<PeerKey>,
    /// The steady time at which one of the others last showed it.
    pub seen_s: u64,
    restarts: u8,
}

impl StanceHolders {
    /// A peer that the devices dial too `holds` the stance, or lacks it.
    pub fn note(&mut self, peer: PeerKey, holds: bool, now_s: u64) {
        if !holds {
            self.lost.extend(self.shared.get(&peer));
        } else if !self.lost.contains(&peer) {
            self.shared.extend((self.shared.len() < PEERS_MAX).then_some(peer));
            self.seen_s = now_s;
        }
    }

    /// Whether it has been where the owner can fetch it.
    pub fn was_shared(&self) -> bool {
        !self.shared.is_empty()
    }

    /// Starts afresh if every such peer has lost it, and returns whether the waits must do so too.
    pub fn restart_if_lost(&mut self) -> bool {
        let is_lost = self.was_shared() && self.lost == self.shared && self.restarts < RESTARTS_MAX;
        if is_lost {
            *self = Self { restarts: self.restarts + 1, ..Self::default() };
        }
        is_lost
    }
}

impl Home {
    /// This guardian's stance, if a waiting period may depend on it.
    pub fn watched_stance(&mut self, journal: &Journal) -> Result<Option<Item>> {
        if journal.epoch.circle.wait_s > 0
            && let Ok(record) = self.keeper.record(journal.id)
            && record
                .guardian
                .requests
                .iter()
                .any(|(it, _)| it.generation == journal.epoch.generation)
            && let Some((_, seat)) = record.guardian_in(&journal.epoch.circle)
        {
            return journal.item(&mut self.rows, Slot::new(0, Kind::Stance, seat, 0));
        }
        Ok(None)
    }

    /// Reads what is known of that stance, and stores what `change` makes of it.
    pub fn with_stance_holders<T>(
        &mut self,
        journal: &Journal,
        change: impl FnOnce(&mut StanceHolders) -> T,
    ) -> Result<T> {
        let Some(stance) = self.watched_stance(journal)? else {
            return Ok(change(&mut StanceHolders::default()));
        };
        let row = journal.key(Table::StanceHolders);
        let stored = self.rows.get::<(u64, StanceHolders)>(&row)?;
        let before = stored.filter(|(id, _)| *id == stance.id).unwrap_or_default().1;
        let mut holders = before.clone();
        let result = change(&mut holders);
        if holders != before {
            self.rows.put(&row, &(stance.id, holders))?;
            self.due.insert(journal.id);
        }
        Ok(result)
    }
}
