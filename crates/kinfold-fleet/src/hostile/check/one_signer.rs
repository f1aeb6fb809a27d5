//! After a move, only the new phone signs (R19): not the old one, and no copy of either.
//!
//! They may still pass on what the person's phone signed before, and say that a seat is lost.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use kinfold_core::memory::{MemoryDisk, Snapshot};
use kinfold_core::tap::{self, Said};
use kinfold_core::{JournalId, Phase};

use super::Durable;
use crate::hostile::trial::Stage;
use crate::hostile::truth;
use crate::sim::HostId;

const TWO_PHONES: &str = "promise 3: two phones have one seat";

/// Watches the spare hosts, which play the phones that moves have left behind.
#[derive(Default)]
pub(in crate::hostile) struct OneSigner {
    /// The spares that have been switched on.
    pub(in crate::hostile) spares: BTreeSet<HostId>,
    /// The one that a move is on its way to, and the old phone once it is told to cancel. Its person
    /// takes it over before it is opened with keys.
    pub(in crate::hostile) heirs: BTreeSet<HostId>,
    /// Whose disks held what, at each step until their keys were sealed.
    rightful: Vec<(HostId, Snapshot)>,
}

impl OneSigner {
    pub(in crate::hostile) fn note_rightful(&mut self, person: HostId, disk: Snapshot) {
        self.rightful.push((person, disk.without_rot()));
    }

    /// A spare has no seat, and no fact that it could only have written itself.
    pub(in crate::hostile) fn synced(
        &self,
        spare: HostId,
        disk: &MemoryDisk,
        journal: JournalId,
        durable: &Durable,
    ) -> Result<()> {
        ensure!(!has_seat(disk, journal) || self.heirs.contains(&spare), TWO_PHONES);
        let mut new = truth::holdings(disk, journal, 0).facts;
        new.retain(|fact| !durable.was_held(*fact));
        for (_, disk) in self.rightful.iter().rev() {
            if !new.is_empty() {
                new = &new - &truth::holdings(&disk.to_disk(), journal, 0).facts;
            }
        }
        ensure!(new.is_empty(), "promise 3: a phone that was left behind has signed {new:?}");
        Ok(())
    }

    /// The two phones of a move never both have the seat, heirs or not.
    pub(in crate::hostile) fn amid_move(disks: [&Snapshot; 2], journal: JournalId) -> Result<()> {
        ensure!(!disks.iter().all(|disk| has_seat(&disk.to_disk(), journal)), TWO_PHONES);
        Ok(())
    }

    /// A spare is the first to send `said`. Returns the phone that signed it while it had the keys.
    pub(in crate::hostile) fn signer(&self, said: &Said, journal: JournalId) -> Result<HostId> {
        let has = |disk: &Snapshot| {
            tap::stored_words(disk.to_disk().store(), journal).is_ok_and(|all| all.contains(said))
        };
        let found = self.rightful.iter().rev().find(|(_, disk)| has(disk));
        found
            .map(|(person, _)| *person)
            .with_context(|| format!("promise 3: a phone that was left behind has signed {said:?}"))
    }

    /// A spare takes no save.
    pub(in crate::hostile) fn tempt(world: &mut Stage, spare: HostId) -> Result<()> {
        let saved = world.call(spare, |node| node.put(&"left-behind".into(), b"a value"));
        ensure!(!matches!(saved, Some(Ok(_))), "promise 3: a phone that was left behind saves");
        Ok(())
    }
}

fn has_seat(disk: &MemoryDisk, journal: JournalId) -> bool {
    let has_none = |phase| matches!(phase, Phase::SeatLost | Phase::Removed | Phase::Deleted);
    truth::status(disk, journal).is_some_and(|it| !has_none(it.phase))
}
